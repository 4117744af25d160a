//! Whether a replica's clock agrees with those of today's replicas. If not, they would refuse one another's blocks.
//!
//! The asker's own clock only times the calls, so it may be wrong. A slow answer widens what counts as agreement, so no delay
//! makes a right clock look wrong.

use std::time::Instant;

use bulletin::{Cluster, Preset, ReplicaInfo};
use follower::census::Health;
use futures::{StreamExt, stream::FuturesUnordered};

/// Why a replica's clock cannot be relied on.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadClock {
    #[error("it does not tell the time")]
    Silent,
    #[error("too few of today's replicas tell the time, to compare its clock with")]
    Unknown,
    #[error(
        "its clock is {:.1} s {} that of {other}, and agrees with too few of today's replicas",
        ahead_ms.unsigned_abs() as f64 / 1e3,
        if *ahead_ms > 0 { "ahead of" } else { "behind" }
    )]
    Apart { other: String, ahead_ms: i128 },
}

/// The least and the most that a replica's clock can have shown at some instant.
#[derive(Clone, Copy)]
pub struct Clock {
    least_ms: i128,
    most_ms: i128,
}

impl Clock {
    /// How far it is ahead at least, if that is more than replicas allow either way. Both must be of the same instant.
    pub fn too_far_ahead_ms(self, other: Self) -> Option<i128> {
        let ahead_ms = 0.clamp(self.least_ms - other.most_ms, self.most_ms - other.least_ms);
        (ahead_ms.abs() > Preset::default().timing().max_clock_skew_ms.into()).then_some(ahead_ms)
    }
}

/// Passes if this replica's clock may be within the allowed skew of those of f + 1 of the cluster's, of which one is honest.
/// Gives what it showed at `began`.
pub async fn check_clock(
    cluster: &Cluster,
    replica: &ReplicaInfo,
    began: Instant,
) -> Result<Clock, BadClock> {
    let read = async |replica| {
        let asked_ms = began.elapsed().as_millis() as i128;
        let clock_ms = i128::from(Health::of(cluster, replica).await?.clock_ms?);
        Some(Clock { least_ms: clock_ms - began.elapsed().as_millis() as i128, most_ms: clock_ms - asked_ms })
    };
    let clock = read(replica).await.ok_or(BadClock::Silent)?;
    let mut answers = FuturesUnordered::new();
    for other in &cluster.replicas {
        answers.push(async move { (other, read(other).await) });
    }
    let (mut agreeing, mut problem) = (0, BadClock::Unknown);
    while agreeing <= cluster.max_faulty() {
        let Some((other, answer)) = answers.next().await else { return Err(problem) };
        let Some(others) = answer else { continue };
        match clock.too_far_ahead_ms(others) {
            None => agreeing += 1,
            Some(ahead_ms) => problem = BadClock::Apart { other: other.name.clone(), ahead_ms },
        }
    }
    Ok(clock)
}
