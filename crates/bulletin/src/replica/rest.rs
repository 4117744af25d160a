//! A log with nothing to order **rests**: its empty blocks come only as often as the application [wants](crate::Admission::rest).
//!
//! The leader waits that long, and every replica stops its engine's clock meanwhile, so that no view times out. To the engine
//! the log looks as it does at the usual pace. An entry ends the rest: the leader proposes it at once, and the others' timeouts
//! run again, so a leader gains nothing by pretending to rest.

use std::{convert::Infallible, sync::Mutex, time::Duration};

use tokio::time::{Instant, sleep};

use super::{node::Node, slow_clock::SlowClock};
use crate::lock;

/// A starting replica needs two seconds of blocks before it votes.
const AWAKE_FOR: Duration = Duration::from_secs(5);
/// Leaders rest again this much later than voters, whose timeouts must have stopped by then.
const LEADERS_MARGIN: Duration = Duration::from_secs(1);

pub(super) struct Rest {
    awake_until: Instant,
    /// When the last block was proposed or seen, and its height.
    last_block: Option<(Instant, u64)>,
}

impl Default for Rest {
    fn default() -> Self {
        Self { awake_until: Instant::now() + AWAKE_FOR, last_block: None }
    }
}

impl Rest {
    pub fn saw_block(&mut self, height: u64) {
        self.last_block = Some((Instant::now(), height));
    }

    /// Keeps the usual pace for a while.
    pub fn wake(&mut self) {
        self.awake_until = Instant::now() + AWAKE_FOR;
    }
}

/// How long after the last block a leader proposes an empty one.
pub(super) fn interval(node: &Node) -> Duration {
    let may_rest = Instant::now() >= lock(&node.rest).awake_until + LEADERS_MARGIN;
    let rest = may_rest.then(|| node.admission.rest()).flatten();
    rest.unwrap_or_default().max(Duration::from_millis(node.config.timing().idle_interval_ms))
}

/// Stops the engine's clock and the pulse whenever the leader may be resting.
pub(super) async fn stop_the_clocks(node: &Node, clock: &Mutex<SlowClock>) -> Infallible {
    let timing = node.config.timing();
    let [pace, idle, leader_timeout, view_timeout] =
        [timing.pace_ms, timing.idle_interval_ms, timing.leader_timeout_ms, timing.view_timeout_ms]
            .map(Duration::from_millis);
    // The entry that wakes us may reach the leader later, and its block has to come back.
    let round_trip = leader_timeout.min(view_timeout - leader_timeout);
    let mut stopped_until = Instant::now();
    loop {
        let (now, interval) = (Instant::now(), node.admission.rest());
        let has_work = interval.is_none() || lock(&node.pool).wants_block(&Default::default());
        let (height, interval) = (node.log.height(), interval.unwrap_or_default());
        {
            let mut rest = lock(&node.rest);
            let (last, last_height) = rest.last_block.unwrap_or((now, 0));
            // Replicas that disagree on resting can leave a block short of final.
            if height < last_height && now > last + view_timeout {
                rest.wake();
            }
            if !has_work && now >= rest.awake_until && now + pace >= last + idle {
                stopped_until = (now + round_trip).min(last + interval);
            }
        }
        let is_stopped = now < stopped_until;
        lock(clock).set_stopped(is_stopped, Instant::now());
        if is_stopped {
            lock(&node.status.pulse).rest(pace);
        }
        sleep(pace).await;
    }
}
