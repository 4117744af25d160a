//! A TCP relay that stands for distance, and can be cut.

use std::{io, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::{mpsc, watch},
    time::{Instant, sleep_until},
};

/// Listens for as long as the runtime lives, runs `handle` on each connection, and returns the address.
pub fn listen<F>(handle: impl Fn(TcpStream) -> F + Send + 'static) -> String
where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let ports = service::free_ports(1).unwrap();
    let (address, listener): (_, TcpListener) = (ports.address(0), service::bind(ports.address(0)).unwrap());
    tokio::spawn(async move {
        let _reserved = ports;
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(handle(stream));
        }
    });
    address.to_string()
}

/// The way to one or more addresses.
#[derive(Clone)]
pub struct Route {
    one_way: Duration,
    is_cut: watch::Sender<bool>,
}

impl Route {
    pub fn new(round_trip_ms: u64) -> Self {
        Self { one_way: Duration::from_millis(round_trip_ms) / 2, is_cut: watch::Sender::new(false) }
    }

    /// While it is cut nothing passes, and no one is told.
    pub fn cut(&self, is_cut: bool) {
        self.is_cut.send_replace(is_cut);
    }

    /// Replaces `address` by one that leads there over this route.
    pub fn divert(&self, address: &mut String) {
        let (route, target) = (self.clone(), address.clone());
        *address = listen(move |near| route.clone().connect(near, target.clone()));
    }

    /// Carries one connection to `target`, until it ends.
    pub async fn connect(self, near: TcpStream, target: String) -> io::Result<()> {
        let far = TcpStream::connect(target).await?;
        far.set_nodelay(true)?;
        let (near, far) = (near.into_split(), far.into_split());
        tokio::try_join!(self.carry(near.0, far.1), self.carry(far.0, near.1)).map(drop)
    }

    async fn carry(&self, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) -> io::Result<()> {
        let (sender, mut in_flight) = mpsc::channel(1024);
        let take = async move {
            let mut buffer = vec![0; 64 << 10];
            while let length @ 1.. = from.read(&mut buffer).await? {
                let _ = sender.send((Instant::now() + self.one_way, buffer[..length].to_vec())).await;
            }
            Ok(())
        };
        let give = async move {
            while let Some((due, bytes)) = in_flight.recv().await {
                sleep_until(due).await;
                let _ = self.is_cut.subscribe().wait_for(|is_cut| !is_cut).await;
                to.write_all(&bytes).await?;
            }
            to.shutdown().await
        };
        tokio::try_join!(take, give).map(drop)
    }
}
