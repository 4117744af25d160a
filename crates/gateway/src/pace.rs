//! This gateway's share of the pace at which all gateways together should pass requests on. No I/O, and no clock.
//!
//! Gateways know nothing of one another. So each counts a request of its own as so many as the log has lately carried for
//! each of its own: one if clients send theirs to every gateway, and five if they send each of five another. Light and busy
//! accounts are counted apart. Otherwise, whenever the busy ones had paused, every gateway would take all that is left.

/// After a quiet spell, anyone may have this much of the pace at once.
const SAVED_S: f64 = 0.15;
/// An account with no other request on its way may borrow this much, and one with n a part in n + 1. Busy ones repay it.
const BORROWED_S: f64 = 0.5;
/// The work that the signers should have: beside a flood, and otherwise. Much of it may be distance or a slow member, which
/// holding back would not shorten. So the second is nearly all that the state allows.
const WANTED_WORK_MS: (f64, f64) = (60.0, 1_750.0);
/// Only accounts with nothing on their way can run up a debt beyond this. It raises the work that is wanted beside a flood.
const CROWD_FROM_S: f64 = 0.35;
/// Busy accounts are a **flood** if they ask for this many times what is served. No queue would satisfy them.
const FLOOD_FROM: f64 = 1.2;
/// With this weight, other gateways have other requests, and this one cannot tell how many.
const SPREAD_FROM: f64 = 1.5;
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
    /// The new requests that busy accounts have lately brought here.
    asked: f64,
}

impl Pace {
    /// The percentage of what turns have carried that should be passed on, if the signers have this much work. It is below
    /// 100 only beside a flood, or a low pace would confirm itself. The state's least pace then keeps the turns busy.
    pub fn percent(&self, work_ms: u64) -> u64 {
        let ([(_, light), (own, _)], (least, most)) = (self.lately, WANTED_WORK_MS);
        // If this gateway sees all that they ask, they are a flood only if they alone would overfill the turns.
        let served = if self.weight(Load::Busy) > SPREAD_FROM { own } else { own + light };
        let is_flooded = self.asked > FLOOD_FROM * served;
        let debt = ((-self.credit / self.per_s.max(1.0) - CROWD_FROM_S) / (BORROWED_S - CROWD_FROM_S))
            .clamp(0.0, 1.0);
        let wanted_ms = if is_flooded { least + debt * (most - least) } else { most };
        100 * wanted_ms as u64 / work_ms.max(1)
    }

    /// The log has gone on by this time. While it stands still, no credit comes.
    pub fn advance(&mut self, ms: u64, per_s: u64) {
        let seconds = ms as f64 / 1_000.0;
        self.per_s = per_s.max(1) as f64;
        self.credit = (self.credit + self.per_s * seconds).clamp(-2.0 * self.per_s, self.per_s * SAVED_S);
        let kept = (-seconds / LATELY_S).exp();
        self.lately = self.lately.map(|(own, all)| (own * kept, all * kept));
        self.asked *= kept;
    }

    /// A busy account has asked. What it asks again was part of a backlog, which a longer queue may yet serve.
    pub fn count_as_asked(&mut self, is_new: bool) {
        self.asked = (self.asked + if is_new { 1.0 } else { -1.0 }).max(0.0);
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
    fn the_queue_is_kept_short_only_beside_a_flood_and_only_until_light_accounts_are_in_debt() {
        let mut pace = Pace::default();
        pace.advance(0, 3_000);
        (0..3_000).for_each(|_| pace.count_on_the_log(Load::Busy, true));
        let percents = [(true, 3_500), (true, 500), (false, 500), (true, 500)].map(|(is_new, count)| {
            (0..count).for_each(|_| pace.count_as_asked(is_new));
            pace.advance(0, 3_000);
            pace.percent(250)
        });
        assert_eq!(percents, [700, 24, 700, 24]);
        (0..1_500).for_each(|_| pace.spend(Load::Light));
        assert_eq!(pace.percent(250), 700);
    }
}
