//! The peer port, with room for handshakes that no stranger can use up.
//!
//! The library turns every caller away once it has too many handshakes, whoever began them. So its own limit is out of reach,
//! and each caller first takes a [seat](Seats), as on the client port. A link that outlasts the time for a handshake is a
//! replica's, and needs its seat no more.
//!
//! Anyone can check that a peer address leads to its replica, which the handshake shows only to other replicas. The caller sends
//! [`RING`] and a challenge, and the replica signs that and hangs up.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::{Buf, Bytes};
use commonware_codec::DecodeExt;
use commonware_cryptography::{Signer, Verifier, ed25519};
use commonware_runtime::{Error, IoBufs, Listener, Network, Sink, SinkOf, Stream, StreamOf, tokio::Context};
use service::{Seat, Seats};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    Admission, ReplicaInfo,
    block::{Challenge, Malformed, Signature},
    lock,
    wire::PATIENCE,
};

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// For known addresses, and as many for strangers.
const SEATS: usize = 64;

/// A handshake begins with its length, which is not 0.
const RING: u8 = 0;
/// It names no volume, since the port may be an older one's for a moment.
const DOMAIN: &[u8] = b"bulletin/peer-port/v1";

impl ReplicaInfo {
    /// Fails unless what listens at the peer address is the peer port of the replica with this key.
    pub async fn check_peer_address(&self) -> io::Result<()> {
        let (challenge, mut answer): (Challenge, Signature) = (rand::random(), [0; 64]);
        let ring = async {
            let mut socket = service::connect(&self.peer_address).await?;
            socket.write_all(&[&[RING][..], &challenge].concat()).await?;
            socket.read_exact(&mut answer).await
        };
        timeout(PATIENCE, ring).await??;
        let key = ed25519::PublicKey::decode(Bytes::copy_from_slice(&self.key));
        match (key, ed25519::Signature::decode(Bytes::copy_from_slice(&answer))) {
            (Ok(key), Ok(signature)) if key.verify(DOMAIN, &challenge, &signature) => Ok(()),
            _ => Err(Malformed("an answer that is not this replica's to this question").into()),
        }
    }
}

type Inner = <Context as Network>::Listener;
/// A connection's sending half, until the engine or a ring takes it.
type Unused = Arc<Mutex<Option<SinkOf<Context>>>>;

pub(super) struct PeerPort {
    inner: Inner,
    key: Arc<ed25519::PrivateKey>,
    admission: Arc<dyn Admission>,
    rooms: [Seats; 2],
}

impl PeerPort {
    pub fn new(inner: Inner, key: Arc<ed25519::PrivateKey>, admission: Arc<dyn Admission>) -> Self {
        Self { inner, key, admission, rooms: [(); 2].map(|()| Seats::new(SEATS)) }
    }
}

impl Listener for PeerPort {
    type Sink = Outgoing;
    type Stream = Incoming;

    async fn accept(&mut self) -> Result<(SocketAddr, Outgoing, Incoming), Error> {
        loop {
            let (from, sink, stream) = self.inner.accept().await?;
            let seats = &mut self.rooms[usize::from(self.admission.knows(from.ip()))];
            if seats.make_room(from.ip()).await {
                let (mut outgoing, mut incoming) = link(sink, stream);
                incoming.bell = Some((outgoing.unused.clone(), self.key.clone()));
                seats.seat(from.ip(), |seat| {
                    outgoing.seat = Some(seat);
                    // If the seat is taken away, this task is dropped, and that ends the link.
                    let ends_the_link = incoming.ended.token().clone().drop_guard();
                    async move {
                        ends_the_link.token().run_until_cancelled(sleep(HANDSHAKE_TIMEOUT)).await;
                        ends_the_link.disarm()
                    }
                });
                return Ok((from, outgoing, incoming));
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.inner.local_addr()
    }
}

/// The two halves of a link that has no seat, and on which nobody can ring.
pub(super) fn link(sink: SinkOf<Context>, stream: StreamOf<Context>) -> (Outgoing, Incoming) {
    let outgoing = Outgoing { unused: Arc::new(Mutex::new(Some(sink))), sink: None, seat: None };
    (outgoing, Incoming { stream, bell: None, ended: CancellationToken::new().drop_guard() })
}

pub(super) struct Outgoing {
    unused: Unused,
    sink: Option<SinkOf<Context>>,
    seat: Option<Seat>,
}

impl Sink for Outgoing {
    /// The engine answers only a caller that has shown a replica's signature.
    async fn send(&mut self, bufs: impl Into<IoBufs> + Send) -> Result<(), Error> {
        if self.sink.is_none() {
            self.sink = lock(&self.unused).take();
            self.seat.take().inspect(|seat| seat.set_in_use());
        }
        self.sink.as_mut().ok_or(Error::Closed)?.send(bufs).await
    }
}

pub(super) struct Incoming {
    stream: StreamOf<Context>,
    /// What it takes to answer a ring, until the first byte has been read.
    bell: Option<(Unused, Arc<ed25519::PrivateKey>)>,
    ended: DropGuard,
}

impl Stream for Incoming {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        let Self { stream, bell, ended } = self;
        let receive = async {
            // The engine reads a length byte by byte.
            let (bell, bytes) = (bell.take(), stream.recv(len).await?);
            let Some((unused, key)) = bell.filter(|_| bytes.chunk() == [RING]) else { return Ok(bytes) };
            let challenge = stream.recv(size_of::<Challenge>()).await?.coalesce();
            let mut sink = lock(&unused).take().ok_or(Error::Closed)?;
            sink.send(key.sign(DOMAIN, challenge.as_ref()).to_vec()).await?;
            // The caller hangs up first, or a reset could overtake the answer.
            stream.recv(1).await.and(Err(Error::Closed))
        };
        ended.token().run_until_cancelled(receive).await.unwrap_or(Err(Error::Closed))
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        self.stream.peek(max_len)
    }
}
