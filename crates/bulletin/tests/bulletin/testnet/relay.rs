//! A TCP relay that stands for distance or a thin link, and can be cut.

use std::{
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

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
    one_way: Arc<Mutex<Duration>>,
    is_cut: watch::Sender<bool>,
    hang_ups: watch::Sender<()>,
    /// All connections share the link, in both directions.
    bytes_per_s: u32,
    /// When the link will be free, and how much it has carried.
    link: Arc<Mutex<(Instant, usize)>>,
}

impl Route {
    pub fn new(round_trip_ms: u64) -> Self {
        let (one_way, link) = (
            Arc::new(Mutex::new(Duration::from_millis(round_trip_ms) / 2)),
            Arc::new(Mutex::new((Instant::now(), 0))),
        );
        Self {
            one_way,
            is_cut: watch::Sender::new(false),
            hang_ups: watch::Sender::new(()),
            bytes_per_s: u32::MAX,
            link,
        }
    }

    pub fn thin(bytes_per_s: u32) -> Self {
        Self { bytes_per_s, ..Self::new(0) }
    }

    pub fn set_round_trip(&self, round_trip_ms: u64) {
        *self.one_way.lock().unwrap() = Duration::from_millis(round_trip_ms) / 2;
    }

    pub fn carried_bytes(&self) -> usize {
        self.link.lock().unwrap().1
    }

    /// Waits for these bytes' turn on the link.
    async fn cross(&self, bytes: usize) {
        let crossed_at = {
            let (free_at, carried) = &mut *self.link.lock().unwrap();
            *carried += bytes;
            *free_at = Instant::now().max(*free_at) + Duration::from_secs(bytes as u64) / self.bytes_per_s;
            *free_at
        };
        if self.bytes_per_s < u32::MAX {
            sleep_until(crossed_at).await;
        }
    }

    /// While it is cut nothing passes, and no one is told.
    pub fn cut(&self, is_cut: bool) {
        self.is_cut.send_replace(is_cut);
    }

    /// Ends the connections that are open now, and drops what they still carry.
    pub fn hang_up(&self) {
        self.hang_ups.send_replace(());
    }

    /// Replaces `address` by one that leads there over this route.
    pub fn divert(&self, address: &mut String) {
        let (route, target) = (self.clone(), address.clone());
        *address = listen(move |near| route.clone().connect(near, target.clone()));
    }

    /// Carries one connection to `target`, until it ends.
    pub async fn connect(self, near: TcpStream, target: String) -> io::Result<()> {
        let mut hang_ups = self.hang_ups.subscribe();
        let far = TcpStream::connect(target).await?;
        far.set_nodelay(true)?;
        let (near, far) = (near.into_split(), far.into_split());
        let (there, back) =
            (self.carry(near.0, far.1, hang_ups.clone()), self.carry(far.0, near.1, hang_ups.clone()));
        let carry = async { tokio::try_join!(there, back) };
        tokio::select! {
            biased;
            _ = hang_ups.changed() => Ok(()),
            carried = carry => carried.map(drop),
        }
    }

    async fn carry(
        &self,
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
        hang_ups: watch::Receiver<()>,
    ) -> io::Result<()> {
        let (sender, mut in_flight) = mpsc::channel(1024);
        let take = async move {
            let mut buffer = vec![0; (self.bytes_per_s as usize / 200).min(64 << 10)];
            while let length @ 1.. = from.read(&mut buffer).await? {
                self.cross(length).await;
                let due = Instant::now() + *self.one_way.lock().unwrap();
                let _ = sender.send((due, buffer[..length].to_vec())).await;
            }
            Ok(())
        };
        let give = async move {
            while let Some((due, bytes)) = in_flight.recv().await {
                sleep_until(due).await;
                let _ = self.is_cut.subscribe().wait_for(|is_cut| !is_cut).await;
                // A hang-up and the end of a cut can both come while this task is in mid-poll.
                if hang_ups.has_changed().unwrap_or(true) {
                    break;
                }
                to.write_all(&bytes).await?;
            }
            to.shutdown().await
        };
        tokio::try_join!(take, give).map(drop)
    }
}
