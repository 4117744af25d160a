//! What a running replica does while its log is at [rest](super::rest).

use std::{convert::Infallible, sync::Mutex, time::Duration};

use tokio::time::{Instant, sleep};

use super::{node::Node, slow_clock::SlowClock};
use crate::lock;

/// Leaders rest again this much later than voters, whose timeouts must have stopped by then.
const LEADERS_MARGIN: Duration = Duration::from_secs(1);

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
            rest.wake_on_disagreement(height, interval, view_timeout);
            let last = rest.last_block.map_or(now, |(at, _)| at);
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
