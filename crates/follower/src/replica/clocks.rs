//! Whether a replica's clock agrees with those of today's replicas. If not, they would refuse one another's blocks.
//!
//! The asker's own clock only times the calls, so it may be wrong. A slow answer widens what counts as agreement, so no delay
//! makes a right clock look wrong.

use std::time::Instant;

use bulletin::{Cluster, Preset, ReplicaInfo};
use futures::{StreamExt, stream::FuturesUnordered};

use super::Health;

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

/// Passes if this replica's clock may be within the allowed skew of those of f + 1 of the cluster's, of which one is honest.
pub async fn check_clock(cluster: &Cluster, replica: &ReplicaInfo) -> Result<(), BadClock> {
    let began = Instant::now();
    // The least and the most that a replica's clock can have shown when we began.
    let read = async |replica| {
        let asked_ms = began.elapsed().as_millis() as i128;
        let clock_ms = i128::from(Health::of(cluster, replica).await?.clock_ms?);
        Some((clock_ms - began.elapsed().as_millis() as i128, clock_ms - asked_ms))
    };
    let (least, most) = read(replica).await.ok_or(BadClock::Silent)?;
    let mut answers = FuturesUnordered::new();
    for other in &cluster.replicas {
        answers.push(async move { (other, read(other).await) });
    }
    let skew_ms = Preset::default().timing().max_clock_skew_ms.into();
    let (mut agreeing, mut problem) = (0, BadClock::Unknown);
    while agreeing <= cluster.max_faulty() {
        let Some((other, answer)) = answers.next().await else { return Err(problem) };
        let Some((other_least, other_most)) = answer else { continue };
        let ahead_ms = 0.clamp(least - other_most, most - other_least);
        if ahead_ms.abs() <= skew_ms {
            agreeing += 1;
        } else {
            problem = BadClock::Apart { other: other.name.clone(), ahead_ms };
        }
    }
    Ok(())
}
