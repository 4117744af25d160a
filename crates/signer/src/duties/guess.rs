//! The fee rate that a member reports while its node has no estimate.
//!
//! A mempool's floor shows only that the market is no lower. So we go by the last known rate, or by the floor for as long
//! as that is higher. But that is a guess, and it yields to what more members report than can be lying.

use federation::{FeeRate, Height, Key, State};

use crate::ledger::Tip;

/// Nodes' floors move together. A rate that others hold far above ours for this many blocks comes from estimates.
const BLOCKS_TO_BELIEVE: u64 = 2;

#[derive(Default)]
pub(super) struct Guess {
    /// The log's rate before we reported a floor above it, until it is back there or estimates have replaced it.
    before_floors: Option<FeeRate>,
    /// The block since which others have upheld more than twice our guess.
    outbid_since: Option<Height>,
}

impl Guess {
    /// What to report, if anything.
    pub fn rate(&mut self, state: &State, me: &Key, tip: &Tip) -> Option<FeeRate> {
        let (market, logged, upheld) =
            (state.market_fee_rate(), state.estimated_fee_rate(), upheld(state, me));
        let known = self.before_floors.map_or(market, |before| before.min(market));
        let ours = known.max(tip.floor);

        let is_outbid = upheld.is_some_and(|(rate, _)| rate / 2 > ours);
        self.outbid_since = is_outbid.then(|| self.outbid_since.unwrap_or(tip.height));
        let is_outdated = self.outbid_since.is_some_and(|since| tip.height >= since + BLOCKS_TO_BELIEVE);
        self.before_floors = (ours.max(market) > known && !is_outdated).then_some(known);

        match upheld {
            _ if ours > logged => Some(ours),
            _ if known == logged => None,
            // Among equal floors, the keys decide who goes on reporting. If all fell silent, lower ones would prevail.
            Some(upheld @ (rate, _)) if rate >= logged => (upheld < (ours, *me)).then_some(ours),
            Some((rate, _)) => Some(ours.max(rate)),
            None => Some(ours),
        }
    }
}

/// The highest rate that more of the other present members report than can be lying, and the last of those members.
fn upheld(state: &State, me: &Key) -> Option<(FeeRate, Key)> {
    let committee = &state.active()?.committee;
    let others =
        committee.iter().map(|(_, card)| card.identity).filter(|it| it != me && state.is_present(it));
    let mut rates: Vec<_> =
        others.filter_map(|it| Some((state.heard(&it)?.report.observation.fee_rate?, it))).collect();
    rates.sort_unstable();
    rates.into_iter().nth_back(committee.max_faulty())
}
