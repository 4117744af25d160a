//! This gateway's share of the pace at which all gateways together should pass requests on. No I/O, and no clock.
//!
//! Gateways know nothing of one another. So each counts a request of its own as so many as the log has lately carried for
//! each of its own: one if clients send theirs to every gateway, and five if they send each of five another. Light and busy
//! accounts are counted apart. Otherwise, whenever the busy ones had paused, every gateway would take all that is left.

/// After a quiet spell, anyone may have this much of the pace at once.
const SAVED_S: f64 = 0.15;
/// An account with no other request on its way may borrow this much, and one with n a part in n + 1. Busy ones repay it.
const BORROWED_S: f64 = 0.5;
/// Only more work than this is a queue. Less may be distance, a lost member or a slow one, and holding back would not shorten it.
const WANTED_WORK_MS: f64 = 350.0;
/// Light accounts that have borrowed all they may raise that to this, which the state still allows them.
const CROWDS_WORK_MS: f64 = 1_750.0;
/// Work counts as standing only as fast as this, in ms a second. So the lump that a stall leaves holds nobody back.
const STANDS_PER_S: f64 = 125.0;
/// The time over which the log's requests are counted.
const LATELY_S: f64 = 1.0;
/// A gateway counts as having passed on this much of the pace more. So one that was idle gets a share, and busy ones' shares
/// draw level. Each gateway after the first adds as much to what all pass on.
const HEAD_START: f64 = 0.01;
/// A few light requests that stood for thousands would make the pace swing.
const MAX_LIGHT_WEIGHT: f64 = 6.0;

/// Whether a request is its account's only one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Load {
    Light,
    Busy,
}

#[derive(Default)]
pub(crate) struct Pace {
    per_s: f64,
    /// In requests of all gateways.
    credit: f64,
    /// By [`Load`], what the log has lately carried: this gateway's requests, and all.
    lately: [(f64, f64); 2],
    /// The least work that the signers have lately had.
    standing_ms: f64,
}

impl Pace {
    /// The percentage of what turns have carried that should be passed on, now that the signers have had `work_ms` for `ms`.
    /// It is above 100 unless a queue stands, so a low pace cannot confirm itself.
    pub fn percent(&mut self, ms: u64, work_ms: u64) -> u64 {
        self.standing_ms = (self.standing_ms + STANDS_PER_S * ms as f64 / 1_000.0).min(work_ms as f64);
        let debt = ((-self.credit / self.per_s.max(1.0) - SAVED_S) / (BORROWED_S - SAVED_S)).clamp(0.0, 1.0);
        let wanted_ms = WANTED_WORK_MS + debt * (CROWDS_WORK_MS - WANTED_WORK_MS);
        (100.0 * wanted_ms / self.standing_ms.max(1.0)) as u64
    }

    /// The log has gone on by this time. While it stands still, no credit comes.
    pub fn advance(&mut self, ms: u64, per_s: u64) {
        let seconds = ms as f64 / 1_000.0;
        self.per_s = per_s.max(1) as f64;
        self.credit = (self.credit + self.per_s * seconds).clamp(-2.0 * self.per_s, self.per_s * SAVED_S);
        let kept = (-seconds / LATELY_S).exp();
        self.lately = self.lately.map(|(own, all)| (own * kept, all * kept));
    }

    pub fn count_on_the_log(&mut self, load: Load, is_own: bool) {
        let (own, all) = &mut self.lately[load as usize];
        (*own, *all) = (*own + f64::from(is_own), *all + 1.0);
        let (own, others) = (*own, *all - *own);
        // What its own light requests do not stand for is paid as it shows, or busy accounts would get the whole pace here.
        if load == Load::Light && !is_own && -self.credit < self.per_s * BORROWED_S / 2.0 {
            self.credit -= 1.0 - own * (self.weight(load) - 1.0) / others;
        }
    }

    pub fn spend(&mut self, load: Load) {
        self.credit -= self.weight(load);
    }

    fn weight(&self, load: Load) -> f64 {
        let (own, all) = self.lately[load as usize];
        let weight = self.ratio(all, own);
        if load == Load::Light { weight.min(MAX_LIGHT_WEIGHT) } else { weight }
    }

    fn ratio(&self, all: f64, own: f64) -> f64 {
        let head_start = (self.per_s * HEAD_START).max(1.0);
        (all + head_start) / (own + head_start)
    }

    /// An account may borrow if it has fewer requests than this on their way. `None` if nobody needs to.
    pub fn lends_below(&self) -> Option<u64> {
        (self.credit < 0.0).then(|| (self.per_s * BORROWED_S / -self.credit) as u64)
    }

    /// About how many such requests this gateway passes on in a second. Busy accounts get what light ones leave.
    pub fn own_per_s(&self, load: Load) -> u64 {
        let light = if load == Load::Busy { self.lately[Load::Light as usize].1 / LATELY_S } else { 0.0 };
        ((self.per_s - light).max(self.per_s / 16.0) / self.weight(load)).ceil() as u64
    }

    /// This gateway's part of something that all share.
    pub fn part_of(&self, whole: u64) -> u64 {
        let [(own_light, light), (own_busy, busy)] = self.lately;
        (whole as f64 / self.ratio(light + busy, own_light + own_busy)) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_work_that_stands_is_a_queue_and_a_crowd_of_light_accounts_may_build_a_longer_one() {
        let mut pace = Pace::default();
        assert!(pace.percent(60_000, 290) > 100 && pace.percent(400, 2_000) > 100);
        assert_eq!(pace.percent(60_000, 700), 50);
        pace.advance(0, 3_000);
        (0..1_500).for_each(|_| pace.spend(Load::Light));
        assert_eq!(pace.percent(0, 700), 250);
    }
}
