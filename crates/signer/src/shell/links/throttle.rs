//! Spreads a sweep's traffic evenly over time, so that it fills no link's queue and payouts pass it at once.
//!
//! Only a coordinator's calls wait, each for its own length and that of the reply that it asks for. All members coordinate
//! alike, so that also bounds what each is asked, and no peer can make us wait.

use std::{sync::Mutex, time::Duration};

use tokio::time::{Instant, sleep_until};

/// Time that went unused is kept for this long, which makes up for timers that fire late.
const BURST: Duration = Duration::from_millis(5);

pub(super) struct Throttle {
    bytes_per_s: u64,
    /// When the bytes of all earlier calls will have had their time.
    free_at: Mutex<Instant>,
}

impl Throttle {
    pub fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s, free_at: Mutex::new(Instant::now()) }
    }

    /// Returns when a call that causes this many bytes may leave. Calls leave in the order in which they came here.
    pub async fn wait(&self, bytes: usize) {
        let now = Instant::now();
        let leaves_at = {
            let mut free_at = self.free_at.lock().expect("a panic ends the process");
            let leaves_at = (*free_at).max(now - BURST);
            *free_at = leaves_at + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64);
            leaves_at
        };
        if leaves_at > now {
            sleep_until(leaves_at).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn calls_leave_at_the_pace_and_idle_time_is_not_saved_up() {
        let throttle = Throttle::new(1_000);
        tokio::time::sleep(Duration::from_secs(60)).await;
        let began = Instant::now();
        let left_ms = |bytes| {
            let waiting = throttle.wait(bytes);
            async move { (waiting.await, began.elapsed().as_millis()).1 }
        };
        assert_eq!(join_all([500, 100, 100].map(left_ms)).await, [0, 495, 595]);
    }
}
