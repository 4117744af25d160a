//! A bound on a port's connections that no client can use up for the others.
//!
//! While there is room, one address may take any number of seats, as a host with many nodes must. Once there is none,
//! the address with the most gives way. A connection that has said nothing yet gives way to its own address too.

use std::{
    cmp::Reverse,
    net::{IpAddr, Ipv6Addr},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use tokio::task::JoinHandle;

/// An address with no more seats than this keeps those in use, so a crowd of addresses cannot drive a node out.
const ASSURED: usize = 8;

/// The tasks that serve one port's connections.
pub struct Seats {
    limit: usize,
    /// Oldest first.
    taken: Vec<Taken>,
}

struct Taken {
    /// Shared by all its seats, which are thus counted without a search.
    network: Arc<IpAddr>,
    seat: Seat,
    task: JoinHandle<()>,
}

/// One connection's seat.
#[derive(Clone, Default)]
pub struct Seat(Arc<AtomicBool>);

impl Seat {
    /// The client has shown that it speaks the protocol.
    pub fn set_in_use(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    fn is_in_use(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

impl Seats {
    /// Room for `limit` connections.
    pub fn new(limit: usize) -> Self {
        Self { limit, taken: Vec::new() }
    }

    /// Whether a newcomer from this address can be seated. If another had to go for it, that one is closed by now.
    pub async fn make_room(&mut self, from: IpAddr) -> bool {
        if self.taken.len() >= self.limit {
            self.taken.retain(|taken| !taken.task.is_finished());
        }
        if self.taken.len() < self.limit {
            return true;
        }
        let Some(index) = self.who_gives_way(network(from)) else { return false };
        let Taken { task, .. } = self.taken.remove(index);
        task.abort();
        let _cancelled = task.await;
        true
    }

    /// Spawns a connection's task, once there is room for it.
    pub fn seat<F: Future + Send + 'static>(&mut self, from: IpAddr, serve: impl FnOnce(Seat) -> F) {
        let seat = Seat::default();
        let serving = serve(seat.clone());
        let task = tokio::spawn(async move { drop(serving.await) });
        let network = self.find(network(from)).cloned().unwrap_or_else(|| Arc::new(network(from)));
        self.taken.push(Taken { network, seat, task });
    }

    fn find(&self, network: IpAddr) -> Option<&Arc<IpAddr>> {
        self.taken.iter().rev().map(|taken| &taken.network).find(|known| ***known == network)
    }

    fn who_gives_way(&self, newcomer: IpAddr) -> Option<usize> {
        let own = self.find(newcomer).map_or(0, Arc::strong_count);
        let ranks =
            self.taken.iter().map(|taken| (Arc::strong_count(&taken.network), taken.seat.is_in_use()));
        ranks
            .enumerate()
            .filter(|&(_, (held, in_use))| if in_use { held > ASSURED.max(own + 1) } else { held >= own })
            .min_by_key(|&(_, (held, in_use))| (Reverse(held), in_use))
            .map(|(index, _)| index)
    }
}

/// What counts as one address. An IPv6 host has a whole /64 to choose from.
pub fn network(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of these clients get a seat, which they then use.
    async fn arrive(seats: &mut Seats, clients: impl IntoIterator<Item = String>) -> usize {
        let mut seated = 0;
        for from in clients.into_iter().map(|from| from.parse().unwrap()) {
            if seats.make_room(from).await {
                seated += 1;
                seats.seat(from, |seat| {
                    seat.set_in_use();
                    std::future::pending::<()>()
                });
            }
        }
        seated
    }

    #[tokio::test]
    async fn one_network_may_take_every_seat_until_another_wants_its_half() {
        let mut seats = Seats::new(64);
        assert_eq!(arrive(&mut seats, (0..100).map(|host| format!("2001:db8::{host}"))).await, 64);
        assert_eq!(arrive(&mut seats, (0..100).map(|_| "::ffff:10.0.0.1".into())).await, 32);
        assert_eq!(arrive(&mut seats, ["2001:db8::1".into(), "10.0.0.1".into()]).await, 0);
    }

    #[tokio::test]
    async fn a_crowd_of_addresses_drives_no_node_out() {
        let mut seats = Seats::new(64);
        arrive(&mut seats, (0..3).map(|_| "10.0.0.1".into())).await;
        assert_eq!(arrive(&mut seats, (0..200).map(|host| format!("10.0.1.{host}"))).await, 61);
    }
}
