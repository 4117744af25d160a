//! A log with nothing to order **rests**: its empty blocks come only as often as the application [wants](crate::Admission::rest).
//!
//! The leader waits that long, and every replica stops its engine's clock meanwhile, so that no view times out. To the engine
//! the log looks as it does at the usual pace. An entry ends the rest: the leader proposes it at once, and the others' timeouts
//! run again, so a leader gains nothing by pretending to rest.

use std::time::Duration;

use tokio::time::Instant;

/// A starting replica needs two seconds of blocks before it votes.
const AWAKE_FOR: Duration = Duration::from_secs(5);

pub(super) struct Rest {
    pub awake_until: Instant,
    /// When the last block was proposed or seen, and its height.
    pub last_block: Option<(Instant, u64)>,
    /// When the final log last grew, and to which height.
    grown: (Instant, u64),
}

impl Default for Rest {
    fn default() -> Self {
        let now = Instant::now();
        Self { awake_until: now + AWAKE_FOR, last_block: None, grown: (now, 0) }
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

    /// Replicas that are awake give up on a resting leader, whose block then stays short of final. Those that rest see that
    /// block, and the others only that the log is overdue. Both must wake now, or they would take turns to rest for ever.
    pub fn wake_on_disagreement(&mut self, height: u64, interval: Duration, view_timeout: Duration) {
        let now = Instant::now();
        if height != self.grown.1 {
            self.grown = (now, height);
        }
        let is_short = self.last_block.is_some_and(|(at, seen)| height < seen && now > at + view_timeout);
        let is_overdue = now < self.awake_until && now > self.grown.0 + interval + view_timeout;
        if is_short || is_overdue {
            self.wake();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const INTERVAL: Duration = Duration::from_secs(1);
    const VIEW_TIMEOUT: Duration = Duration::from_millis(300);

    #[tokio::test(start_paused = true)]
    async fn replicas_that_disagree_on_resting_wake_together_and_so_rest_together() {
        let mut all = [Rest::default(), Rest::default()];
        advance(2 * AWAKE_FOR).await;
        all[0].wake();
        all.iter_mut().for_each(|rest| rest.wake_on_disagreement(1, INTERVAL, VIEW_TIMEOUT));
        advance(INTERVAL).await;
        all[1].saw_block(2);
        advance(2 * VIEW_TIMEOUT).await;
        all.iter_mut().for_each(|rest| rest.wake_on_disagreement(1, INTERVAL, VIEW_TIMEOUT));
        assert_eq!(all.map(|rest| rest.awake_until), [Instant::now() + AWAKE_FOR; 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_replica_that_is_awake_alone_joins_a_log_that_rests_without_it() {
        let mut rest = Rest::default();
        for height in 1..10 {
            rest.wake_on_disagreement(height, INTERVAL, VIEW_TIMEOUT);
            advance(INTERVAL + VIEW_TIMEOUT / 2).await;
            rest.wake_on_disagreement(height, INTERVAL, VIEW_TIMEOUT);
        }
        assert!(rest.awake_until < Instant::now());
    }
}
