//! Fixed rates of bytes: one each way for every address, over all its connections, and one for every feed.
//!
//! Clients prove no identity. Without a ration, one could take the replica's whole link by reading history many times
//! over, and its processors by sending forgeries. A client that is over its rate is not refused: it is served later.

use std::{collections::HashMap, io, net::IpAddr, sync::Mutex, time::Duration};

use tokio::{
    net::TcpStream,
    time::{Instant, sleep_until},
};

use crate::lock;

/// An address that has been quiet may move this much at once, which is more than two of the largest entries.
const BURST_BYTES: usize = 512 << 10;
/// A feed gets this much of its rate in one write. One slice for every feed must fit in the link's queue.
const SLICE: Duration = Duration::from_millis(5);
/// A timer can fire this late, and a feed may make up for that.
const TIMER_ERROR: Duration = Duration::from_millis(2);

/// The client's address, unless it is on the replica's own host. That shares no link with it, and may be a whole devnet.
pub(super) fn remote_address(client: &TcpStream) -> io::Result<Option<IpAddr>> {
    let (own, other) = (client.local_addr()?.ip(), client.peer_addr()?.ip());
    Ok((other != own).then(|| service::network(other)))
}

/// The time by which all the bytes so far will have been earned.
pub(super) struct Meter(Instant);

impl Meter {
    pub fn new() -> Self {
        Self(Instant::now())
    }

    /// Charges these bytes, and says when they may move: as soon as they are no more than `burst` ahead of the rate.
    fn charge(&mut self, bytes: usize, bytes_per_s: f64, burst: Duration) -> Instant {
        let now = Instant::now();
        self.0 = self.0.max(now) + Duration::from_secs_f64(bytes as f64 / bytes_per_s);
        now + (self.0 - now).saturating_sub(burst)
    }

    /// Waits until a feed's next slice may leave at this rate, and says how many of these bytes it holds.
    ///
    /// A block goes to all readers in the same instant. Written whole, the copies overflow the queue of the replica's
    /// link, and whoever loses a packet there waits 200 ms or more for it. The kernel's own pacing is no substitute: it
    /// sends whole segments, and where those are large one holds a block.
    pub async fn next_slice(&mut self, waiting_bytes: usize, bytes_per_s: f64) -> usize {
        let bytes = waiting_bytes.min((SLICE.as_secs_f64() * bytes_per_s).ceil() as usize);
        wait_until(self.charge(bytes, bytes_per_s, SLICE + TIMER_ERROR)).await;
        bytes
    }
}

/// A timer would round up to its next tick.
async fn wait_until(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

/// Every address's ration in one direction.
#[derive(Default)]
pub(super) struct Ration {
    meters: Mutex<HashMap<IpAddr, Meter>>,
}

impl Ration {
    /// Waits until this address may move this many bytes more.
    pub async fn take(&self, address: Option<IpAddr>, bytes: usize, bytes_per_s: f64) {
        if let Some(address) = address {
            wait_until(self.charge(address, bytes, bytes_per_s)).await;
        }
    }

    fn charge(&self, address: IpAddr, bytes: usize, bytes_per_s: f64) -> Instant {
        let mut meters = lock(&self.meters);
        // Those that owe nothing are forgotten only when the map would have to grow, so each call pays little for it.
        if meters.len() == meters.capacity() {
            let now = Instant::now();
            meters.retain(|_, meter| meter.0 > now);
            let left = meters.len();
            meters.reserve(left + 1);
        }
        let burst = Duration::from_secs_f64(BURST_BYTES as f64 / bytes_per_s);
        meters.entry(address).or_insert_with(Meter::new).charge(bytes, bytes_per_s, burst)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_block_leaves_in_slices_at_the_feeds_rate_however_long_the_feed_was_idle() {
        let mut meter = Meter::new();
        tokio::time::sleep(Duration::from_secs(60)).await;
        let (started, mut left) = (Instant::now(), 100_000);
        while left > 0 {
            let slice = meter.next_slice(left, 1_000_000.0).await;
            assert!(slice <= 5_000);
            left -= slice;
        }
        assert!((90..=100).contains(&started.elapsed().as_millis()), "{:?}", started.elapsed());
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_addresses_is_forgotten_and_a_debt_is_not() {
        let (ration, started) = (Ration::default(), Instant::now());
        let address = |number: u32| IpAddr::from(number.to_be_bytes());
        assert_eq!(ration.charge(address(0), BURST_BYTES, 1_024.0), started);
        for number in 1..100_000 {
            ration.charge(address(number), 1, 1_024.0);
            tokio::time::advance(Duration::from_micros(10)).await;
        }
        assert!(lock(&ration.meters).len() < 1_000);
        assert_eq!(ration.charge(address(0), 10_240, 1_024.0) - started, Duration::from_secs(10));
    }
}
