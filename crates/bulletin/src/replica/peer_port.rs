//! The peer port, with room for handshakes that no stranger can use up.
//!
//! The library turns every caller away once it has too many handshakes, whoever began them. So its own limit is out of reach,
//! and each caller first takes a [seat](Seats), as on the client port. A link that outlasts the time for a handshake is a
//! replica's, and needs its seat no more.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use commonware_runtime::{Error, IoBufs, Listener, Network, Sink, Stream, tokio::Context};
use service::{Seat, Seats};
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::doorbell::Doorbell;
use crate::Admission;

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// For known addresses, and as many for strangers.
const SEATS: usize = 64;

/// A ring is answered in there, so that it does not earn its caller a replica's seat.
type Inner = Doorbell<<Context as Network>::Listener>;

pub(super) struct PeerPort {
    inner: Inner,
    admission: Arc<dyn Admission>,
    rooms: [Seats; 2],
}

impl PeerPort {
    pub fn new(inner: Inner, admission: Arc<dyn Admission>) -> Self {
        Self { inner, admission, rooms: [(); 2].map(|()| Seats::new(SEATS)) }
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
                let (mut outgoing, incoming) = link(sink, stream);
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

/// The two halves of a link that has no seat.
pub(super) fn link(
    sink: <Inner as Listener>::Sink,
    stream: <Inner as Listener>::Stream,
) -> (Outgoing, Incoming) {
    (Outgoing { sink, seat: None }, Incoming { stream, ended: CancellationToken::new().drop_guard() })
}

pub(super) struct Outgoing {
    sink: <Inner as Listener>::Sink,
    seat: Option<Seat>,
}

impl Sink for Outgoing {
    /// The engine answers only a caller that has shown a replica's signature.
    async fn send(&mut self, bufs: impl Into<IoBufs> + Send) -> Result<(), Error> {
        if let Some(seat) = self.seat.take() {
            seat.set_in_use();
        }
        self.sink.send(bufs).await
    }
}

pub(super) struct Incoming {
    stream: <Inner as Listener>::Stream,
    ended: DropGuard,
}

impl Stream for Incoming {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        self.ended.token().run_until_cancelled(self.stream.recv(len)).await.unwrap_or(Err(Error::Closed))
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        self.stream.peek(max_len)
    }
}
