//! A network that can be cut, slowed and made lossy without privileges: every link runs through a relay of ours.
//!
//! Each pair of nodes gets a loopback address of its own, so a relay knows who is calling. To a node, a cut looks
//! like a peer that has gone silent. What it sent meanwhile arrives late, or its connection breaks.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::watch,
    task::JoinSet,
    time::sleep,
};

use crate::lock;

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);
const CHUNK_BYTES: usize = 64 << 10;

/// What happens to bytes on their way.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Effect {
    /// Nothing passes. If it `breaks`, what was waiting is lost with its connection when the cut ends.
    Cut { breaks: bool },
    /// They arrive up to this much later.
    Delay(Duration),
    /// With this probability they are lost, and their connection with them.
    Lose(f64),
    /// Half of the new connections go to this address instead.
    Divert(SocketAddr),
}

struct Rule {
    from: BTreeSet<String>,
    to: BTreeSet<String>,
    effect: Effect,
}

type Rules = watch::Sender<Vec<Arc<Rule>>>;

/// All that has passed, by the two ends of the socket on which it came in.
pub(super) type Tape = Arc<Mutex<BTreeMap<[SocketAddr; 2], Vec<u8>>>>;

/// The relays. They end when it is dropped.
pub(super) struct Network {
    rules: Rules,
    tape: Option<Tape>,
    port: service::Ports,
    relays: JoinSet<()>,
}

/// A rule holds until this is dropped.
pub(super) struct InForce(Rules, Arc<Rule>);

impl Drop for InForce {
    fn drop(&mut self) {
        self.0.send_modify(|rules| rules.retain(|rule| !Arc::ptr_eq(rule, &self.1)));
    }
}

impl Network {
    pub(super) fn new(tape: Option<Tape>) -> io::Result<Self> {
        Ok(Self { rules: Rules::default(), tape, port: service::free_ports(1)?, relays: JoinSet::new() })
    }

    /// The address at which `caller` reaches `callee`, which listens on `target`.
    pub(super) fn route(&mut self, caller: &str, callee: &str, target: SocketAddr) -> io::Result<SocketAddr> {
        let host = Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + self.relays.len() as u32);
        let address = SocketAddr::from((host, self.port.base()));
        let route = Route {
            rules: self.rules.clone(),
            tape: self.tape.clone(),
            caller: caller.into(),
            callee: callee.into(),
            target,
        };
        self.relays.spawn(Arc::new(route).serve(service::bind(address)?));
        Ok(address)
    }

    /// Affects all that any of `from` sends to any of `to`, whichever of them dialled.
    pub(super) fn impose(&self, from: &[String], to: &[String], effect: Effect) -> InForce {
        let set = |names: &[String]| names.iter().cloned().collect();
        let rule = Arc::new(Rule { from: set(from), to: set(to), effect });
        self.rules.send_modify(|rules| rules.push(Arc::clone(&rule)));
        InForce(self.rules.clone(), rule)
    }
}

struct Route {
    rules: Rules,
    tape: Option<Tape>,
    caller: String,
    callee: String,
    target: SocketAddr,
}

impl Route {
    async fn serve(self: Arc<Self>, listener: TcpListener) {
        let mut connections = JoinSet::new();
        loop {
            match listener.accept().await {
                Ok((near, _)) => drop(connections.spawn(Arc::clone(&self).relay(near))),
                Err(_) => sleep(Duration::from_millis(25)).await,
            }
            while connections.try_join_next().is_some() {}
        }
    }

    async fn relay(self: Arc<Self>, mut near: TcpStream) -> io::Result<()> {
        let diverted = self.effects(&self.caller, &self.callee).into_iter().find_map(|effect| match effect {
            Effect::Divert(address) if rand::random() => Some(address),
            _ => None,
        });
        let mut far = TcpStream::connect(diverted.unwrap_or(self.target)).await?;
        far.set_nodelay(true)?;
        let (near, far) = (near.split(), far.split());
        let there = self.carry(&self.caller, &self.callee, near.0, far.1);
        let back = self.carry(&self.callee, &self.caller, far.0, near.1);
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
            .filter(|rule| rule.from.contains(from) && rule.to.contains(to))
            .map(|it| it.effect)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_cut_holds_one_direction_until_it_ends_and_a_loss_breaks_the_connection() {
        let (mut network, server) =
            (Network::new(None).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let address = network.route("a", "b", server.local_addr().unwrap()).unwrap();
        let mut a = TcpStream::connect(address).await.unwrap();
        let mut b = server.accept().await.unwrap().0;

        let cut = network.impose(&["a".into()], &["b".into()], Effect::Cut { breaks: false });
        a.write_u8(1).await.unwrap();
        b.write_u8(2).await.unwrap();
        assert_eq!(a.read_u8().await.unwrap(), 2);
        assert!(timeout(Duration::from_millis(200), b.read_u8()).await.is_err());
        drop(cut);
        assert_eq!(b.read_u8().await.unwrap(), 1);

        let _loss = network.impose(&["b".into()], &["a".into()], Effect::Lose(1.0));
        b.write_u8(3).await.unwrap();
        assert!(a.read_u8().await.is_err());
    }
}
