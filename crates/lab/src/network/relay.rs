//! Carries bytes between nodes, and does to them what the rules in force say.
//!
//! To a node, a cut looks like a peer that has gone silent. What it sent meanwhile arrives late, or its connection
//! breaks.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::watch,
    task::JoinSet,
    time::sleep,
};

use crate::lock;

const BACKLOG: u32 = 4_096;
const CHUNK_BYTES: usize = 64 << 10;

/// What happens to bytes on their way.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Effect {
    /// Nothing passes. If it `breaks`, what was waiting is lost with its connection when the cut ends.
    Cut { breaks: bool },
    /// They arrive up to this much later.
    Delay(Duration),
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
}

/// The rules in force with their ids, oldest first.
type Rules = watch::Sender<Vec<(u64, Rule)>>;

/// All that has passed, by the two ends of the socket on which it came in.
pub(super) type Tape = Arc<Mutex<BTreeMap<[SocketAddr; 2], Vec<u8>>>>;

/// One process's relays. They end when it is dropped.
pub(super) struct Relays {
    rules: Rules,
    tape: Option<Tape>,
    tasks: JoinSet<()>,
}

impl Relays {
    pub(super) fn new(tape: Option<Tape>) -> Self {
        Self { rules: Rules::default(), tape, tasks: JoinSet::new() }
    }

    /// Other processes may open the same route, and then share its connections.
    pub(super) fn open(&mut self, route: Route) -> io::Result<()> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.set_reuseport(true)?;
        socket.set_nodelay(true)?;
        socket.bind(route.address)?;
        let relay = Relay { route, rules: self.rules.clone(), tape: self.tape.clone() };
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
    rules: Rules,
    tape: Option<Tape>,
}

impl Relay {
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
        let Route { caller, callee, target, .. } = &self.route;
        let diverted = self.effects(caller, callee).into_iter().find_map(|effect| match effect {
            Effect::Divert(address) if rand::random() => Some(address),
            _ => None,
        });
        let far = TcpStream::connect(diverted.unwrap_or(*target)).await;
        let mut far = far.inspect_err(assert_descriptors_suffice)?;
        far.set_nodelay(true)?;
        let (near, far) = (near.split(), far.split());
        let there = self.carry(caller, callee, near.0, far.1);
        let back = self.carry(callee, caller, far.0, near.1);
        tokio::try_join!(there, back).map(drop)
    }

    async fn carry(
        &self,
        from: &str,
        to: &str,
        mut source: ReadHalf<'_>,
        mut sink: WriteHalf<'_>,
    ) -> io::Result<()> {
        loop {
            source.peek(&mut [0]).await?;
            self.suffer(from, to).await?;
            // Thousands of links are idle, so none keeps a buffer.
            let mut chunk = Vec::with_capacity(CHUNK_BYTES);
            match source.read_buf(&mut chunk).await? {
                0 => return sink.shutdown().await,
                _ => sink.write_all(&chunk).await?,
            }
            if let Some(tape) = &self.tape {
                lock(tape).entry([source.peer_addr()?, source.local_addr()?]).or_default().extend(chunk);
            }
        }
    }

    /// Returns when the bytes that are waiting may pass, and fails if they are lost.
    async fn suffer(&self, from: &str, to: &str) -> io::Result<()> {
        let mut is_lost = false;
        for effect in self.effects(from, to) {
            match effect {
                Effect::Cut { breaks } => {
                    let mut changes = self.rules.subscribe();
                    while self.effects(from, to).iter().any(|effect| matches!(effect, Effect::Cut { .. })) {
                        let _we_hold_the_sender = changes.changed().await;
                    }
                    is_lost |= breaks;
                }
                Effect::Delay(delay) => sleep(delay).await,
                Effect::Lose(probability) => is_lost |= rand::random::<f64>() < probability,
                Effect::Divert(_) => {}
            }
        }
        if is_lost { Err(io::ErrorKind::ConnectionReset.into()) } else { Ok(()) }
    }

    fn effects(&self, from: &str, to: &str) -> Vec<Effect> {
        let rules = self.rules.borrow();
        rules
            .iter()
            .filter(|(_, rule)| rule.from.contains(from) && rule.to.contains(to))
            .map(|(_, rule)| rule.effect)
            .collect()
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

    #[tokio::test]
    async fn a_cut_holds_one_direction_until_it_ends_and_a_loss_breaks_the_connection() {
        let (port, server) =
            (service::free_ports(1).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (mut relays, address, target) =
            (Relays::new(None), port.address(0), server.local_addr().unwrap());
        relays.open(Route { caller: "a".into(), callee: "b".into(), address, target }).unwrap();
        let mut a = TcpStream::connect(address).await.unwrap();
        let mut b = server.accept().await.unwrap().0;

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
}
