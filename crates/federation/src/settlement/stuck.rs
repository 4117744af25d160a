//! Which of our transactions are not getting mined.
//!
//! Settlement tells that only `confirmation_depth` blocks later, which is too late for a fee bump. So each report lists
//! the flights that its member sees in trouble, and a flight is **stuck** while most members list it. The lists are
//! empty while all is well.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Observation, Report};
use crate::{PlanNumber, State, vault::Flight};

/// The most flights that one report lists, which keeps it to a few kilobytes. The rest get their turn later.
const MAX_STUCK: usize = 1_000;
/// What pays enough is mined within this many blocks, unless something is wrong.
pub const MAX_BLOCKS_TO_MINE: u64 = 3;

/// Where a member's ledger node has a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sighting {
    /// In a block.
    Mined,
    /// In no block, and in the mempool as far as the member knows.
    Pooled,
    /// In neither.
    Missing,
}

/// A flight that is in no block, and in trouble.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stuck {
    /// Its plan's number.
    pub number: PlanNumber,
    /// Whether it is not in the mempool either.
    pub missing: bool,
}

impl State {
    /// What a member reports as stuck, in order of number, given what its ledger node shows.
    pub fn stuck_flights(&self, seen: &Observation, sight: impl Fn(&Flight) -> Sighting) -> Vec<Stuck> {
        let (mut listed, stranded) = (Vec::new(), self.vault.lost_with_deposits());
        for flight in self.vault.flights() {
            let planned = &flight.planned;
            let (is_payout, is_underpaid) =
                (planned.is_payout(), self.pays_less_than(flight, seen.fee_rate, true));
            if !is_payout && !is_underpaid {
                continue;
            }
            let (sighting, blocks) = (sight(flight), seen.tip.since(planned.planned_tip));
            let missing = sighting == Sighting::Missing;
            let is_in_trouble = (is_underpaid && (missing || blocks > 0))
                || (is_payout && (blocks > MAX_BLOCKS_TO_MINE || missing && planned.number < self.relayed()));
            // A child shares its parent's fate until that is mined.
            let parent = planned.parent().and_then(|txid| self.vault.flight_of(&txid));
            if is_in_trouble
                && sighting != Sighting::Mined
                && parent.is_none_or(|it| sight(it) == Sighting::Mined)
            {
                let may_stay = planned.is_best_effort()
                    || self.awaits_a_retired_key(flight)
                    || stranded.contains(&planned.txid);
                let priority = (may_stay, !is_underpaid, !is_payout, !self.blocks_payouts(flight, missing));
                listed.push((priority, Stuck { number: planned.number, missing }));
            }
        }
        // If there are too many, those that a child would help come first: the payouts that hold others back, the other
        // payouts, and then the rest.
        // Those that may stay for ever come last, since anyone can make more by paying a retired key.
        listed.sort_by_key(|(priority, _)| *priority);
        let mut stuck: Vec<Stuck> = listed.into_iter().take(MAX_STUCK).map(|(_, stuck)| stuck).collect();
        stuck.sort_by_key(|stuck| stuck.number);
        stuck
    }

    /// The flights that most members report as stuck, each with whether most miss it in their mempools.
    pub fn stuck(&self) -> impl Iterator<Item = (&Flight, bool)> {
        let stuck = self.settlement.stuck.iter();
        stuck.filter_map(|(number, missing)| Some((self.vault.flight(*number)?, *missing)))
    }

    /// Whether this is one of them.
    pub fn is_stuck(&self, flight: &Flight) -> bool {
        self.settlement.stuck.contains_key(&flight.planned.number)
    }

    /// Whether the ledger has taken this payout and dropped it again, as most members see it.
    pub fn is_evicted(&self, flight: &Flight) -> bool {
        let number = flight.planned.number;
        flight.holds_back_payouts()
            && number < self.relayed()
            && self.settlement.stuck.get(&number) == Some(&true)
    }
}

/// A list names each flight once, so that its author is counted once.
pub(super) fn is_well_formed(list: &[Stuck]) -> bool {
    list.len() <= MAX_STUCK && list.is_sorted_by(|a, b| a.number < b.number)
}

/// The flights that more than half of these reports list, each with whether more than half miss it.
pub(super) fn tally(reports: &[&Report]) -> BTreeMap<PlanNumber, bool> {
    let is_most = |count: usize| count > reports.len() / 2;
    let mut votes: BTreeMap<PlanNumber, (usize, usize)> = BTreeMap::new();
    // Liars alone must not make us count their lists after every report.
    if is_most(reports.iter().filter(|report| !report.stuck.is_empty()).count()) {
        for stuck in reports.iter().flat_map(|report| &report.stuck) {
            let (listed, missing) = votes.entry(stuck.number).or_default();
            *listed += 1;
            *missing += usize::from(stuck.missing);
        }
    }
    let carried = votes.into_iter().filter(|(_, (listed, _))| is_most(*listed));
    carried.map(|(number, (_, missing))| (number, is_most(missing))).collect()
}
