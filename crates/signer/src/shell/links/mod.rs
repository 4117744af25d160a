//! Keeps a link to each peer in each lane, and accepts theirs.
//!
//! A link never drops a message: if its peer falls too far behind, the link is closed and dialled again.
//! All that a peer sends passes the `meter`.

mod door;
mod meter;
pub mod secure;

use std::{
    collections::BTreeMap,
    io,
    net::IpAddr,
    sync::{Arc, Mutex, MutexGuard},
};

use federation::{Digest, Key};
use meter::{Meter, Payer};
use secure::{Credentials, Stream};
use serde::{Serialize, de::DeserializeOwned};
use socket2::{SockRef, TcpKeepalive};
use threshold::Secret;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch},
    time::{Instant, timeout},
};

use crate::{
    Input, Lane, LinkId,
    checkup::Health,
    duties::allowance::{Limits, price_of_frame, price_of_work},
    timing::{CONNECT_TIMEOUT, HANDSHAKE_TIMEOUT, KEEPALIVE_AFTER, REDIAL, UNACKNOWLEDGED_LIMIT},
};

const MAX_QUEUED_BYTES: usize = 2 << 20;
/// Enough for all teams of a few payouts.
const MAX_WRITTEN_TOGETHER: usize = 16;
/// Beyond these, the oldest gives way, so a peer's dead links cannot keep out its new ones. There is room for both
/// lanes of two copies of a signer.
const MAX_ACCEPTED_PER_PEER: usize = 6;

pub(super) struct Links {
    shared: Arc<Shared>,
}

struct Shared {
    credentials: Credentials,
    inputs: mpsc::Sender<Input>,
    health: watch::Receiver<Health>,
    table: Mutex<Table>,
    meter: Meter,
    /// The runtime that carries each lane's links.
    carriers: [Handle; 2],
}

struct Table {
    peers: BTreeMap<Key, Peer>,
    open: BTreeMap<LinkId, Outbox>,
    next_link: LinkId,
}

struct Peer {
    endpoint: String,
    /// Where we last reached it, and where its last link came from.
    addresses: [Option<IpAddr>; 2],
    /// Wakes our diallers.
    is_back: Arc<Notify>,
    /// Dropping these ends them.
    _diallers: [oneshot::Receiver<()>; 2],
}

/// Dropping it closes the link.
struct Outbox {
    peer: Key,
    dialled: bool,
    messages: mpsc::UnboundedSender<(Vec<u8>, OwnedSemaphorePermit)>,
    /// One permit for each byte that may still be queued.
    room: Arc<Semaphore>,
    _open: oneshot::Receiver<()>,
}

impl Links {
    /// Urgent links are carried by the runtime that this is called in, and the others by `background`.
    pub fn start(
        listener: TcpListener,
        federation: Digest,
        identity: Arc<Secret>,
        inputs: mpsc::Sender<Input>,
        health: watch::Receiver<Health>,
        background: Handle,
    ) -> io::Result<Self> {
        let table =
            Mutex::new(Table { peers: BTreeMap::new(), open: BTreeMap::new(), next_link: LinkId::FIRST });
        let shared = Arc::new(Shared {
            credentials: Credentials { federation, identity },
            inputs,
            health,
            table,
            meter: Meter::default(),
            carriers: [Handle::current(), background],
        });
        door::open(listener, Arc::clone(&shared))?;
        Ok(Self { shared })
    }

    /// Dials new peers, and drops the links of those that have gone or moved.
    pub fn connect(&self, peers: BTreeMap<Key, String>) {
        let table = &mut *self.shared.table();
        table.peers.retain(|identity, peer| peers.get(identity) == Some(&peer.endpoint));
        table.open.retain(|_, outbox| table.peers.contains_key(&outbox.peer));
        for (identity, endpoint) in peers {
            table.peers.entry(identity).or_insert_with(|| {
                let is_back = Arc::new(Notify::new());
                let dial = |lane: Lane| {
                    let (wanted, handle) = oneshot::channel();
                    let shared = Arc::clone(&self.shared);
                    self.shared.carriers[lane as usize].spawn(shared.keep_dialling(
                        identity,
                        endpoint.clone(),
                        lane,
                        Arc::clone(&is_back),
                        wanted,
                    ));
                    handle
                };
                Peer { _diallers: Lane::ALL.map(dial), endpoint, addresses: [None; 2], is_back }
            });
        }
    }

    pub fn set_limits(&self, limits: [Limits; 2]) {
        self.shared.meter.set_limits(limits);
    }

    pub fn send(&self, link: LinkId, message: &impl Serialize) {
        let mut table = self.shared.table();
        let Some(outbox) = table.open.get(&link) else { return };
        let bytes = secure::encode(message);
        let cost = bytes.len() + size_of::<(Vec<u8>, OwnedSemaphorePermit)>();
        match Arc::clone(&outbox.room).try_acquire_many_owned(cost as u32) {
            Ok(permit) => drop(outbox.messages.send((bytes, permit))),
            Err(_) => drop(table.open.remove(&link)),
        }
    }
}

impl Shared {
    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("a panic ends the process")
    }

    async fn keep_dialling(
        self: Arc<Self>,
        peer: Key,
        endpoint: String,
        lane: Lane,
        is_back: Arc<Notify>,
        wanted: oneshot::Sender<()>,
    ) {
        let (mut failures, seed) = (0, rand::random());
        while !wanted.is_closed() {
            let (woken, began) = (is_back.notified(), Instant::now());
            let dial = async {
                let socket =
                    timeout(CONNECT_TIMEOUT + REDIAL.pause(failures, seed), service::connect(&endpoint))
                        .await??;
                self.table().note_address(&peer, true, socket.peer_addr()?.ip());
                timeout(HANDSHAKE_TIMEOUT, self.credentials.dial(tuned(socket)?, peer, lane)).await?
            };
            match dial.await {
                Ok(stream) if !wanted.is_closed() => {
                    self.carry(stream, true, Input::Reply).await;
                    if began.elapsed() > REDIAL.longest {
                        failures = 0;
                    }
                }
                Ok(_) => return,
                Err(error) => tracing::debug!(endpoint, %error, "a peer could not be reached"),
            }
            let _ = timeout(REDIAL.pause(failures, seed), woken).await;
            failures = failures.saturating_add(1);
        }
    }

    /// Carries messages both ways until the link ends.
    async fn carry<T: DeserializeOwned>(&self, stream: Stream, dialled: bool, input: fn(LinkId, T) -> Input) {
        let Stream { mut reader, mut writer, peer, lane } = stream;
        let ((messages, mut queue), (mut open, _open)) = (mpsc::unbounded_channel(), oneshot::channel());
        let room = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        let Some(link) = self.table().add(Outbox { peer, dialled, messages, room, _open }) else { return };
        let opened =
            if dialled { Input::Dialled { link, peer, lane } } else { Input::Accepted { link, peer, lane } };
        drop(self.inputs.send(opened).await);
        let read = async {
            let pay = |price| self.meter.pay(Payer { peer, lane, dialled }, price);
            loop {
                // Bytes are paid for before they are read, since they cost as much if they then do not decode.
                let input = input(link, reader.read_after(|bytes| pay(price_of_frame(lane, bytes))).await?);
                if let Input::Call(_, call) = &input {
                    pay(price_of_work(call)).await;
                }
                if self.inputs.send(input).await.is_err() {
                    return Ok(());
                }
            }
        };
        let write = async {
            let mut messages = Vec::new();
            while queue.recv_many(&mut messages, MAX_WRITTEN_TOGETHER).await > 0 {
                writer.write_together(messages.iter().map(|(message, _room)| &message[..])).await?;
                messages.clear();
            }
            Ok(())
        };
        let ended: io::Result<()> = tokio::select! {
            ended = read => ended,
            ended = write => ended,
            () = open.closed() => Ok(()),
        };
        tracing::debug!(%peer, ?lane, dialled, ?ended, "a link has closed");
        self.table().open.remove(&link);
        drop(self.inputs.send(Input::Closed(link)).await);
    }
}

impl Table {
    fn note_address(&mut self, peer: &Key, dialled: bool, address: IpAddr) {
        if let Some(peer) = self.peers.get_mut(peer) {
            peer.addresses[usize::from(!dialled)] = Some(address.to_canonical());
        }
    }

    fn is_a_peers(&self, address: IpAddr) -> bool {
        self.peers.values().any(|peer| peer.addresses.contains(&Some(address.to_canonical())))
    }

    fn add(&mut self, outbox: Outbox) -> Option<LinkId> {
        let peer = self.peers.get(&outbox.peer)?;
        if !outbox.dialled {
            peer.is_back.notify_waiters();
            let theirs = self.open.iter().filter(|(_, other)| other.peer == outbox.peer && !other.dialled);
            if let Some((&oldest, _)) = theirs.rev().nth(MAX_ACCEPTED_PER_PEER - 1) {
                self.open.remove(&oldest);
            }
        }
        let link = self.next_link;
        self.next_link.0 += 1;
        self.open.insert(link, outbox);
        Some(link)
    }
}

fn tuned(socket: TcpStream) -> io::Result<TcpStream> {
    socket.set_nodelay(true)?;
    let options = SockRef::from(&socket);
    options.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(KEEPALIVE_AFTER).with_interval(UNACKNOWLEDGED_LIMIT),
    )?;
    #[cfg(target_os = "linux")]
    options.set_tcp_user_timeout(Some(UNACKNOWLEDGED_LIMIT))?;
    Ok(socket)
}
