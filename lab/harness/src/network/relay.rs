//! Carries bytes between nodes: through both their links, over the distance between them, and past the rules in
//! force.
//!
//! To a node, a cut looks like a peer that has gone silent. What it sent meanwhile arrives late, or its connection
//! breaks.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::FutureExt;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, Interest},
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use super::links::{Links, PACKET_BYTES};
use crate::lock;

const BACKLOG: u32 = 4_096;
const MAX_PIECE_BYTES: usize = 64 << 10;
/// The most that one direction of a connection has on its way: Linux's largest send buffer, by default.
const WINDOW_BYTES: usize = 4 << 20;
/// Timers fire up to a millisecond late, so a connection queues its next piece this long before the last has left.
const READ_AHEAD: Duration = Duration::from_millis(2);
/// For the same reason pieces are due this much early. That makes delays right on average.
const TIMER_LATENESS: Duration = Duration::from_micros(500);
/// How often a connection that cannot be made is looked at again.
const CONNECT_RETRY: Duration = Duration::from_millis(250);

/// What happens to bytes on their way.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Effect {
    /// Nothing passes. If it `breaks`, what was waiting is lost with its connection when the cut ends.
    Cut { breaks: bool },
    /// New connections are not made until this ends. The callee never hears of one that its caller has given up.
    Unreachable,
    /// They arrive up to this much later.
    Delay(Duration),
    /// They arrive exactly this much later, and as many pass as before.
    Lag(Duration),
    /// With this probability they are lost, and their connection with them.
    Lose(f64),
    /// Half of the new connections go to this address instead.
    Divert(SocketAddr),
}

/// It affects all that any of `from` sends to any of `to`, whichever of them dialled.
#[derive(Serialize, Deserialize)]
pub(super) struct Rule {
    from: BTreeSet<String>,
    to: BTreeSet<String>,
    effect: Effect,
}

impl Rule {
    pub(super) fn new(from: &[String], to: &[String], effect: Effect) -> Self {
        Self { from: from.iter().cloned().collect(), to: to.iter().cloned().collect(), effect }
    }
}

/// `caller` dials `address` to reach `callee`, which listens on `target`.
#[derive(Serialize, Deserialize)]
pub(super) struct Route {
    pub(super) caller: String,
    pub(super) callee: String,
    pub(super) address: SocketAddr,
    pub(super) target: SocketAddr,
    /// The address that the callee sees, if it must be able to tell callers apart.
    pub(super) source: Option<Ipv4Addr>,
    /// One way.
    pub(super) delay: Duration,
}

/// The rules in force with their ids, oldest first.
type Rules = watch::Sender<Vec<(u64, Rule)>>;

/// All that has passed, by the two ends of the socket on which it came in.
pub(super) type Tape = Arc<Mutex<BTreeMap<[SocketAddr; 2], Vec<u8>>>>;

/// One process's relays. They end when it is dropped.
pub(super) struct Relays {
    links: Arc<Links>,
    rules: Rules,
    tape: Option<Tape>,
    tasks: JoinSet<()>,
}

impl Relays {
    pub(super) fn new(links: Links, tape: Option<Tape>) -> Self {
        Self { links: Arc::new(links), rules: Rules::default(), tape, tasks: JoinSet::new() }
    }

    /// Other processes may open the same route, and then share its connections.
    pub(super) fn open(&mut self, route: Route) -> io::Result<()> {
        let relay = Relay {
            route,
            links: Arc::clone(&self.links),
            rules: self.rules.clone(),
            tape: self.tape.clone(),
        };
        let socket = relay.socket()?;
        socket.set_reuseaddr(true)?;
        socket.set_reuseport(true)?;
        socket.bind(relay.route.address)?;
        self.tasks.spawn(Arc::new(relay).serve(socket.listen(BACKLOG)?));
        Ok(())
    }

    pub(super) fn impose(&self, id: u64, rule: Rule) {
        self.rules.send_modify(|rules| rules.push((id, rule)));
    }

    pub(super) fn lift(&self, id: u64) {
        self.rules.send_modify(|rules| rules.retain(|(other, _)| *other != id));
    }
}

struct Relay {
    route: Route,
    links: Arc<Links>,
    rules: Rules,
    tape: Option<Tape>,
}

impl Relay {
    /// On loopback, packets are huge and the kernel buffers megabytes. That would hide a thin link from a sender.
    fn socket(&self) -> io::Result<TcpSocket> {
        let (socket, Route { caller, callee, .. }) = (TcpSocket::new_v4()?, &self.route);
        socket.set_nodelay(true)?;
        if self.links.of(caller).piece_bytes(self.links.of(callee), 0).is_some() {
            SockRef::from(&socket).set_tcp_mss(PACKET_BYTES as u32)?;
            socket.set_recv_buffer_size(MAX_PIECE_BYTES as u32)?;
        }
        Ok(socket)
    }

    async fn serve(self: Arc<Self>, listener: TcpListener) {
        let mut connections = JoinSet::new();
        loop {
            match listener.accept().await.inspect_err(assert_descriptors_suffice) {
                Ok((near, _)) => drop(connections.spawn(Arc::clone(&self).relay(near))),
                Err(_) => sleep(Duration::from_millis(25)).await,
            }
            while connections.try_join_next().is_some() {}
        }
    }

    async fn relay(self: Arc<Self>, mut near: TcpStream) -> io::Result<()> {
        let Route { caller, callee, target, delay, .. } = &self.route;
        // Callers dial a lost machine again and again, and no relay has descriptors enough to keep all those calls.
        while self.effects(caller, callee).contains(&Effect::Unreachable) {
            if matches!(near.ready(Interest::READABLE).now_or_never(), Some(Ok(it)) if it.is_read_closed()) {
                return Ok(());
            }
            sleep(CONNECT_RETRY).await;
        }
        // The kernel has answered the call at once. Over the distance, TCP's handshake takes a round trip.
        if !delay.is_zero() {
            sleep(2 * *delay).await;
        }
        let diverted = self.effects(caller, callee).into_iter().find_map(|effect| match effect {
            Effect::Divert(address) if rand::random() => Some(address),
            _ => None,
        });
        let far = self.socket().inspect_err(assert_descriptors_suffice)?;
        if let Some(source) = self.route.source {
            far.bind((source, 0).into())?;
        }
        let mut far = far.connect(diverted.unwrap_or(*target)).await?;
        let (near, far) = (near.split(), far.split());
        let there = self.carry(caller, callee, near.0, far.1);
        let back = self.carry(callee, caller, far.0, near.1);
        tokio::try_join!(there, back).map(drop)
    }

    /// One direction of a connection. While the receiver takes nothing, nothing is taken from the sender.
    async fn carry(
        &self,
        from: &str,
        to: &str,
        mut source: ReadHalf<'_>,
        mut sink: WriteHalf<'_>,
    ) -> io::Result<()> {
        let (sender, receiver) = (self.links.of(from), self.links.of(to));
        // Pieces with their times of arrival. An empty one is the end of the stream.
        let mut on_way: VecDeque<(Instant, Vec<u8>)> = VecDeque::new();
        let (mut bytes_on_way, mut next_read, mut has_ended) = (0, Instant::now(), false);
        loop {
            let arrival = on_way.front().map(|(arrival, _)| *arrival);
            let readable = async {
                until(next_read).await;
                source.peek(&mut [0]).await
            };
            tokio::select! {
                biased;
                () = until(arrival.unwrap_or(next_read)), if arrival.is_some() => {
                    let (_, piece) = on_way.pop_front().expect("it has arrived");
                    if piece.is_empty() {
                        return sink.shutdown().await;
                    }
                    sink.write_all(&piece).await?;
                    bytes_on_way -= piece.len();
                    if let Some(tape) = &self.tape {
                        lock(tape).entry([source.peer_addr()?, source.local_addr()?]).or_default().extend(piece);
                    }
                }
                readable = readable, if !has_ended && bytes_on_way < WINDOW_BYTES => {
                    readable?;
                    let lag = self.suffer(from, to).await?;
                    let now_ns = service::now_us() * 1_000;
                    let most = sender.piece_bytes(receiver, now_ns).unwrap_or(usize::MAX).min(MAX_PIECE_BYTES);
                    // Thousands of links are idle, so none keeps a buffer.
                    let mut piece = Vec::with_capacity(most);
                    has_ended = source.read_buf(&mut piece).await? == 0;
                    piece.shrink_to_fit();
                    let through = Instant::now() + sender.send(receiver, piece.len(), now_ns);
                    (bytes_on_way, next_read) = (bytes_on_way + piece.len(), through - READ_AHEAD);
                    on_way.push_back((through + self.route.delay + lag - TIMER_LATENESS, piece));
                }
            }
        }
    }

    /// Returns when the bytes that are waiting may pass, with their lag, and fails if they are lost.
    async fn suffer(&self, from: &str, to: &str) -> io::Result<Duration> {
        let (mut is_lost, mut lag) = (false, Duration::ZERO);
        for effect in self.effects(from, to) {
            if matches!(effect, Effect::Cut { .. } | Effect::Lag(_)) {
                self.links.of(from).hinder(self.links.of(to));
            }
            match effect {
                Effect::Cut { breaks } => {
                    let mut changes = self.rules.subscribe();
                    while self.effects(from, to).iter().any(|effect| matches!(effect, Effect::Cut { .. })) {
                        let _we_hold_the_sender = changes.changed().await;
                    }
                    is_lost |= breaks;
                }
                Effect::Delay(delay) => sleep(delay).await,
                Effect::Lag(more) => lag += more,
                Effect::Lose(probability) => is_lost |= rand::random::<f64>() < probability,
                Effect::Unreachable | Effect::Divert(_) => {}
            }
        }
        if is_lost { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(lag) }
    }

    fn effects(&self, from: &str, to: &str) -> Vec<Effect> {
        let rules = self.rules.borrow();
        rules
            .iter()
            .filter(|(_, rule)| rule.from.contains(from) && rule.to.contains(to))
            // What a replica sends to itself does not leave its machine.
            .filter(|(_, rule)| from != to || !matches!(rule.effect, Effect::Lag(_)))
            .map(|(_, rule)| rule.effect)
            .collect()
    }
}

/// A timer would round a time that has just passed up to the next millisecond.
async fn until(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

/// A relay that dropped connections for lack of them would be a fault that no script asked for.
fn assert_descriptors_suffice(error: &io::Error) {
    assert_ne!(Errno::from_io_error(error), Some(Errno::MFILE), "a relay is out of file descriptors");
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    /// The two ends of a connection from `a` to `b`.
    async fn connect(delay: Duration, mbit_of_b: Option<u32>) -> (Relays, TcpStream, TcpStream) {
        let (relays, address, server) = listen(delay, mbit_of_b).await;
        (relays, TcpStream::connect(address).await.unwrap(), server.accept().await.unwrap().0)
    }

    /// The address that `a` dials to reach `b`, and where `b` listens.
    async fn listen(delay: Duration, mbit_of_b: Option<u32>) -> (Relays, SocketAddr, TcpListener) {
        let (port, server) =
            (service::free_ports(1).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let links = Links::map(&tempfile::tempfile().unwrap(), vec!["a".into(), "b".into()]).unwrap();
        links.of("b").cap(mbit_of_b);
        let (mut relays, address, target) =
            (Relays::new(links, None), port.address(0), server.local_addr().unwrap());
        relays
            .open(Route { caller: "a".into(), callee: "b".into(), address, target, source: None, delay })
            .unwrap();
        (relays, address, server)
    }

    /// Only the least times are asserted, which no busy machine can break.
    #[tokio::test]
    async fn a_far_thin_link_delivers_everything_but_no_sooner_than_it_can_and_holds_its_sender_back() {
        let start = Instant::now();
        let (relays, mut a, mut b) = connect(Duration::from_millis(50), Some(80)).await;
        // Left to itself, the kernel may give the sender megabytes.
        SockRef::from(&a).set_send_buffer_size(64 << 10).unwrap();
        let sent: Vec<u8> = (0..4_000_000).map(|index: u32| (index % 251) as u8).collect();
        let send = async {
            a.write_all(&sent).await.unwrap();
            a.shutdown().await.unwrap();
            relays.links.of("b").traffic().received_bytes
        };
        let mut received = Vec::new();
        let (crossed_when_written, _) = tokio::join!(send, b.read_to_end(&mut received));
        assert!(received == sent);
        assert!(start.elapsed() > Duration::from_millis(3 * 50 + 400), "{:?}", start.elapsed());
        assert!(crossed_when_written > 3_500_000, "{crossed_when_written}");
    }

    #[tokio::test]
    async fn a_cut_holds_one_direction_until_it_ends_and_a_loss_breaks_the_connection() {
        let (relays, mut a, mut b) = connect(Duration::ZERO, None).await;
        relays.impose(1, Rule::new(&["a".into()], &["b".into()], Effect::Cut { breaks: false }));
        a.write_u8(1).await.unwrap();
        b.write_u8(2).await.unwrap();
        assert_eq!(a.read_u8().await.unwrap(), 2);
        assert!(timeout(Duration::from_millis(200), b.read_u8()).await.is_err());
        relays.lift(1);
        assert_eq!(b.read_u8().await.unwrap(), 1);

        relays.impose(2, Rule::new(&["b".into()], &["a".into()], Effect::Lose(1.0)));
        b.write_u8(3).await.unwrap();
        assert!(a.read_u8().await.is_err());
    }

    #[tokio::test]
    async fn a_lag_holds_back_every_byte_of_one_direction_and_is_counted() {
        let (relays, mut a, mut b) = connect(Duration::ZERO, None).await;
        relays.impose(1, Rule::new(&["a".into()], &["b".into()], Effect::Lag(Duration::from_millis(100))));
        let mut sent_at = Vec::new();
        for byte in 0..3 {
            sent_at.push(Instant::now());
            a.write_u8(byte).await.unwrap();
            sleep(Duration::from_millis(30)).await;
        }
        for (byte, sent_at) in (0..).zip(sent_at) {
            assert_eq!(b.read_u8().await.unwrap(), byte);
            assert!(sent_at.elapsed() > Duration::from_millis(99));
        }
        b.write_u8(9).await.unwrap();
        assert_eq!(a.read_u8().await.unwrap(), 9);
        let [of_a, of_b] = ["a", "b"].map(|name| relays.links.of(name).hindered());
        assert!(of_a.sent > 0 && of_b.received == of_a.sent, "{of_a:?} {of_b:?}");
        assert_eq!((of_a.received, of_b.sent), (0, 0));
    }

    #[tokio::test]
    async fn a_call_to_an_unreachable_node_waits_and_leaves_nothing_behind_if_it_is_given_up() {
        let (relays, address, server) = listen(Duration::ZERO, None).await;
        relays.impose(1, Rule::new(&["a".into()], &["b".into()], Effect::Unreachable));
        let call = async |byte| {
            let mut socket = TcpStream::connect(address).await.unwrap();
            socket.write_u8(byte).await.unwrap();
            socket
        };
        let (mut given_up, _patient) = (call(1).await, call(2).await);
        given_up.shutdown().await.unwrap();
        timeout(crate::PATIENCE, given_up.read_u8()).await.expect("the relay lets go of it").unwrap_err();
        relays.lift(1);
        assert_eq!(server.accept().await.unwrap().0.read_u8().await.unwrap(), 2);
    }
}
