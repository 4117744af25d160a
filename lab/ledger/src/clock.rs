//! Another machine's clock, as round trips show it. Nothing here assumes that two clocks agree.

use std::collections::VecDeque;
use std::time::Duration;

use chain::{Client, Error};
use serde_json::json;
use service::now_us;

/// Two clocks are taken to drift apart by at most one part in this many: 500 ppm, several times a poor crystal's.
const DRIFT: u64 = 2_000;
/// A time is translated by the best of this many readings on either side of it.
const NEIGHBOURS: usize = 16;
/// Seven hours' worth.
const MAX_READINGS: usize = 100_000;

/// The other clock showed `theirs_us` at some moment between two readings of ours.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    before_us: u64,
    theirs_us: u64,
    after_us: u64,
}

impl Reading {
    /// Readings this far apart keep the drift between them near a tenth of a millisecond.
    pub const EVERY: Duration = Duration::from_millis(250);

    /// Asks a stand-in ledger for the time.
    pub async fn of(ledger: &Client) -> Result<Self, Error> {
        let before_us = now_us();
        let theirs_us = ledger.call("sim_clock", json!([])).await?;
        Ok(Self { before_us, theirs_us, after_us: now_us() })
    }

    fn ours_us(&self) -> u64 {
        self.before_us.midpoint(self.after_us)
    }

    fn error_us(&self) -> u64 {
        self.after_us.abs_diff(self.before_us).div_ceil(2)
    }
}

/// A time that has been moved to another clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Estimate {
    /// The best guess.
    pub unix_us: u64,
    /// The truth is no further from it than this.
    pub error_us: u64,
}

/// Translates between our clock and one other.
#[derive(Debug)]
pub struct Clock {
    readings: VecDeque<Reading>,
    /// It runs on this machine, and no reading says otherwise.
    is_ours: bool,
}

impl Clock {
    /// The clock of the ledger at this URL. It needs a reading before it can translate, unless that is on loopback.
    pub fn at(url: &str) -> Self {
        let host = url.rsplit(['@', '/']).find(|part| !part.is_empty()).unwrap_or_default();
        let is_loopback = host.parse().is_ok_and(|address: std::net::SocketAddr| address.ip().is_loopback());
        Self { readings: VecDeque::new(), is_ours: is_loopback }
    }

    /// Adds the newest reading.
    pub fn note(&mut self, reading: Reading) {
        self.is_ours &= (reading.before_us..=reading.after_us).contains(&reading.theirs_us);
        if self.readings.len() == MAX_READINGS {
            self.readings.pop_front();
        }
        self.readings.push_back(reading);
    }

    /// What the other clock showed when ours showed `unix_us`.
    pub fn to_theirs(&self, unix_us: u64) -> Option<Estimate> {
        self.translate(unix_us, |reading| (reading.ours_us(), reading.theirs_us))
    }

    /// What ours showed when the other showed `unix_us`.
    pub fn to_ours(&self, unix_us: u64) -> Option<Estimate> {
        self.translate(unix_us, |reading| (reading.theirs_us, reading.ours_us()))
    }

    fn translate(&self, unix_us: u64, from_to: impl Fn(&Reading) -> (u64, u64)) -> Option<Estimate> {
        if self.is_ours {
            return Some(Estimate { unix_us, error_us: 0 });
        }
        let by = |reading: &Reading| {
            let (from_us, to_us) = from_to(reading);
            let error_us = reading.error_us() + unix_us.abs_diff(from_us).div_ceil(DRIFT);
            Estimate { unix_us: unix_us.saturating_add(to_us).saturating_sub(from_us), error_us }
        };
        let place = self.readings.partition_point(|reading| from_to(reading).0 < unix_us);
        let around = |count: usize| {
            self.readings.range(place.saturating_sub(count)..(place + count).min(self.readings.len())).map(by)
        };
        let best = around(NEIGHBOURS).min_by_key(|estimate| estimate.error_us)?;
        // If the readings just before and after contradict it, a clock has been set meanwhile, and either may be right.
        let gaps = around(1).map(|near| (near.unix_us.abs_diff(best.unix_us), near.error_us));
        let doubts = gaps.filter(|(gap, error)| *gap > error + best.error_us).map(|(gap, error)| gap + error);
        Some(Estimate { error_us: doubts.fold(best.error_us, u64::max), ..best })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const START_US: u64 = 1_800_000_000_000_000;

    /// A minute of readings, over a path whose ways there and back differ, and on which most packets queue.
    fn read(url: &str, theirs: impl Fn(u64) -> u64) -> Clock {
        let (mut clock, mut rng) = (Clock::at(url), ChaCha8Rng::seed_from_u64(1));
        for before_us in (START_US..START_US + 60_000_000).step_by(250_000) {
            let [there, back] =
                [200, 1_800].map(|least| least + rng.gen_range(0..3) * rng.gen_range(0..20_000));
            clock.note(Reading {
                before_us,
                theirs_us: theirs(before_us + there),
                after_us: before_us + there + back,
            });
        }
        clock
    }

    fn times() -> impl Iterator<Item = u64> {
        (START_US..START_US + 60_000_000).step_by(77_777)
    }

    #[test]
    fn the_bound_holds_and_is_tight_for_a_clock_that_is_off_and_drifts() {
        let theirs = |ours: u64| ours - 83_000 + (ours - START_US) / 5_000;
        let clock = read("http://user:password@10.0.0.1:7000", theirs);
        for ours in times() {
            let (there, back) = (clock.to_theirs(ours).unwrap(), clock.to_ours(theirs(ours)).unwrap());
            assert!(
                there.unix_us.abs_diff(theirs(ours)) <= there.error_us && there.error_us < 6_000,
                "{there:?}"
            );
            assert!(back.unix_us.abs_diff(ours) <= back.error_us && back.error_us < 6_000, "{back:?}");
        }
    }

    #[test]
    fn the_bound_holds_when_a_clock_is_set() {
        let theirs = |ours: u64| ours + if ours < START_US + 30_100_000 { 0 } else { 118_000 };
        let clock = read("http://user:password@10.0.0.1:7000", theirs);
        for ours in times() {
            let estimate = clock.to_theirs(ours).unwrap();
            assert!(estimate.unix_us.abs_diff(theirs(ours)) <= estimate.error_us, "{estimate:?}");
        }
    }

    #[test]
    fn only_a_clock_on_loopback_that_always_agrees_is_ours() {
        let error_us = |url, off_us| read(url, |ours| ours + off_us).to_ours(START_US).unwrap().error_us;
        assert_eq!(error_us("http://user:password@127.0.0.1:7000", 0), 0);
        assert!(error_us("http://user:password@127.0.0.1:7000", 50_000) > 0);
        assert!(error_us("http://user:password@10.0.0.1:7000", 0) > 0);
        assert_eq!(Clock::at("http://user:password@10.0.0.1:7000").to_ours(START_US), None);
    }
}
