//! Stands in front of a replica's client port, and tampers with the frames of `docs/protocol.md`.

use std::{io, sync::Mutex, time::Duration};

use anyhow::{Context, Result};
use harness::Devnet;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
};

pub const APPEND: u8 = 0x02;
pub const RECORD: u8 = 0x81;
pub const HEAD: u8 = 0x82;
pub const FINAL: u8 = 0x83;
pub const REFUSED: u8 = 0x84;

/// A frame without its length. Its first byte is its kind.
pub type Frame = Vec<u8>;

/// What becomes of the frames of one connection. By default, nothing.
pub trait Tamper: Send + 'static {
    /// How much further away the replica seems to those who ask for its head.
    const DISTANCE: Duration = Duration::ZERO;

    /// `Some` keeps a request from the replica, and gives the frames that answer it.
    fn intercept(&mut self, _request: &Frame) -> Option<Vec<Frame>> {
        None
    }

    /// What the client gets in place of a response.
    fn replace(&mut self, response: Frame) -> Vec<Frame> {
        vec![response]
    }
}

/// It ends when it is dropped.
pub struct Proxy {
    replica: String,
    port: service::Ports,
    _server: JoinSet<()>,
}

impl Proxy {
    pub fn start<T: Tamper>(
        devnet: &Devnet,
        name: &str,
        tamper: impl Fn() -> T + Send + 'static,
    ) -> Result<Self> {
        let (replica, port, mut server) = (devnet.node(name)?, service::free_ports(1)?, JoinSet::new());
        let (target, listener) = (replica.address(replica.ports[1]), service::bind(port.address(0))?);
        server.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                connections.spawn(serve(client, target.clone(), tamper()));
            }
        });
        Ok(Self { replica: name.into(), port, _server: server })
    }
}

/// From its next start, a node reaches these replicas through their proxies.
pub fn divert(devnet: &Devnet, node: &str, proxies: &[Proxy]) -> Result<()> {
    let addresses = proxies.iter().map(|it| (it.replica.clone(), it.port.address(0).to_string().into()));
    devnet.configure(node, |config| {
        let follower = config["follower"].as_table_mut().context("the node follows the log")?;
        follower.insert("replicas".into(), toml::Table::from_iter(addresses).into());
        Ok(())
    })
}

async fn serve<T: Tamper>(client: TcpStream, replica: String, tamper: T) -> io::Result<()> {
    let replica = TcpStream::connect(replica).await?;
    replica.set_nodelay(true)?;
    let ((mut requests, to_client), (mut responses, mut to_replica)) =
        (client.into_split(), replica.into_split());
    let (tamper, to_client) = (Mutex::new(tamper), tokio::sync::Mutex::new(to_client));
    let up = async {
        loop {
            let request = receive(&mut requests).await?;
            let answers = tamper.lock().unwrap().intercept(&request);
            match answers {
                Some(answers) => send(&mut *to_client.lock().await, &answers).await?,
                None => send(&mut to_replica, &[request]).await?,
            }
        }
    };
    let down = async {
        loop {
            let response = receive(&mut responses).await?;
            if response[0] == HEAD {
                tokio::time::sleep(T::DISTANCE).await;
            }
            let frames = tamper.lock().unwrap().replace(response);
            send(&mut *to_client.lock().await, &frames).await?;
        }
    };
    tokio::select! { ended = up => ended, ended = down => ended }
}

async fn receive(input: &mut (impl AsyncRead + Unpin)) -> io::Result<Frame> {
    let mut frame = vec![0; input.read_u32().await? as usize];
    input.read_exact(&mut frame).await.map(|_| frame)
}

async fn send(output: &mut (impl AsyncWrite + Unpin), frames: &[Frame]) -> io::Result<()> {
    let framed = frames.iter().map(|frame| [&(frame.len() as u32).to_be_bytes(), &frame[..]].concat());
    output.write_all(&framed.collect::<Vec<_>>().concat()).await
}
