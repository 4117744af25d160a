//! How anyone can check that a peer address leads to its replica. The engine's handshake cannot show that, since it
//! answers only other replicas.
//!
//! The caller sends [`RING`] and a challenge, and the replica signs that and hangs up. Any other connection is the engine's.

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
};

use bytes::{Buf, Bytes};
use commonware_codec::DecodeExt;
use commonware_cryptography::{Signer, Verifier, ed25519};
use commonware_runtime::{self as runtime, Error, IoBufs, Listener};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use crate::{
    ReplicaInfo,
    block::Malformed,
    head::{Challenge, Signature},
    lock,
    survey::PATIENCE,
};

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

/// A listener whose connections answer a ring when they are first read from.
pub(super) struct Doorbell<L> {
    port: L,
    key: Arc<ed25519::PrivateKey>,
}

impl<L: Listener> Doorbell<L> {
    pub fn new(port: L, key: Arc<ed25519::PrivateKey>) -> Self {
        Self { port, key }
    }
}

impl<L: Listener> Listener for Doorbell<L> {
    type Sink = Sink<L::Sink>;
    type Stream = Stream<L::Sink, L::Stream>;

    async fn accept(&mut self) -> Result<(SocketAddr, Self::Sink, Self::Stream), Error> {
        let (address, sink, stream) = self.port.accept().await?;
        let (sink, stream) = dialled(sink, stream);
        let unread = Some((Arc::clone(&sink.unused), Arc::clone(&self.key)));
        Ok((address, sink, Stream { unread, ..stream }))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.port.local_addr()
    }
}

/// The engine wants one type for all its connections, also for those that nobody can ring on.
pub(super) fn dialled<W, R>(sink: W, stream: R) -> (Sink<W>, Stream<W, R>) {
    (Sink { unused: Arc::new(Mutex::new(Some(sink))), inner: None }, Stream { inner: stream, unread: None })
}

/// A connection's sending half, until the engine or a ring takes it.
type Unused<W> = Arc<Mutex<Option<W>>>;

pub(super) struct Sink<W> {
    unused: Unused<W>,
    inner: Option<W>,
}

impl<W: runtime::Sink> runtime::Sink for Sink<W> {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        if self.inner.is_none() {
            self.inner = lock(&self.unused).take();
        }
        self.inner.as_mut().ok_or(Error::Closed)?.send(bytes).await
    }
}

pub(super) struct Stream<W, R> {
    inner: R,
    /// What it takes to answer a ring, until the first byte has been read.
    unread: Option<(Unused<W>, Arc<ed25519::PrivateKey>)>,
}

impl<W: runtime::Sink, R: runtime::Stream> runtime::Stream for Stream<W, R> {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        // The engine reads a length byte by byte.
        let (unread, bytes) = (self.unread.take(), self.inner.recv(len).await?);
        let Some((unused, key)) = unread.filter(|_| bytes.chunk() == [RING]) else { return Ok(bytes) };
        let challenge = self.inner.recv(size_of::<Challenge>()).await?.coalesce();
        let mut sink = lock(&unused).take().ok_or(Error::Closed)?;
        sink.send(key.sign(DOMAIN, challenge.as_ref()).to_vec()).await?;
        // The caller hangs up first, or a reset could overtake the answer.
        self.inner.recv(1).await.and(Err(Error::Closed))
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        self.inner.peek(max_len)
    }
}
