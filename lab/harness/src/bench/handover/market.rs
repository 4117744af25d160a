//! A fee market that swings while the load runs, and how long requests then go without an answer.

use std::{ops::Range, sync::Mutex, time::Duration};

use anyhow::Result;
use tokio::time::interval;

use crate::{Devnet, History, history::ENDLESS, lock};

/// In sat/vB.
const CALM_RATE: f64 = 2.0;
/// The market moves once a second. It is calm, climbs, stays at its peak and falls, each for so many seconds.
const STAGE_S: u32 = 15;

/// Other people's traffic, which fills every block.
pub(super) struct Market {
    peak: f64,
    max_fee_rate: f64,
    /// When it bid more than `max_fee_rate`.
    too_high_us: Mutex<Vec<Range<u64>>>,
}

impl Market {
    pub(super) fn new(devnet: &Devnet, peak: u32) -> Self {
        let max_fee_rate = devnet.federation().genesis.charter.params.max_fee_rate.whole() as f64;
        Self { peak: peak.into(), max_fee_rate, too_high_us: Mutex::default() }
    }

    /// Ends only if the ledger fails.
    pub(super) async fn swing(&self, devnet: &Devnet) -> Result<()> {
        let mut ticks = interval(Duration::from_secs(1));
        for second in 0.. {
            let (rate, from_us) = (self.rate_at(second), service::now_us());
            devnet.ledger().fee_market(rate, 1.0).await?;
            ticks.tick().await;
            if rate > self.max_fee_rate {
                lock(&self.too_high_us).push(from_us..service::now_us());
            }
        }
        Ok(())
    }

    /// It moves by equal factors.
    fn rate_at(&self, second: u32) -> f64 {
        let stages = f64::from(second % (4 * STAGE_S)) / f64::from(STAGE_S);
        let height = (stages - 1.0).min(4.0 - stages).clamp(0.0, 1.0);
        (CALM_RATE * (self.peak / CALM_RATE).powf(height)).round()
    }

    /// The longest from a request's scheduled send to its final answer, less the time in which fees were too high.
    pub(super) fn answer_max_s(&self, history: &History) -> f64 {
        let too_high = lock(&self.too_high_us);
        let waits = history.exchanges.iter().map(|it| {
            let overlap = |high: &Range<u64>| {
                high.end.min(it.answered_us).saturating_sub(high.start.max(it.scheduled_us))
            };
            let counted_us =
                it.answered_us.saturating_sub(it.scheduled_us + too_high.iter().map(overlap).sum::<u64>());
            if it.answers.iter().any(|answer| answer.is_final()) { counted_us as f64 / 1e6 } else { ENDLESS }
        });
        waits.fold(0.0, f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_swing_reaches_its_peak_and_comes_back_within_a_minute() {
        let market = Market { peak: 900.0, max_fee_rate: 500.0, too_high_us: Mutex::default() };
        let rates = [0, 15, 20, 30, 45, 55, 60].map(|second| market.rate_at(second));
        assert_eq!(rates, [2.0, 2.0, 15.0, 900.0, 900.0, 15.0, 2.0]);
    }
}
