//! Which of our transactions are not getting mined.
//!
//! Settlement tells that only `confirmation_depth` blocks later, which is too late for a fee bump. So each report lists
//! the flights that its member sees in trouble, and a flight is **stuck** while most members list it. The lists are
//! empty while all is well.

use std::{cell::LazyCell, collections::BTreeSet};

use super::reports::{MAX_STUCK, Observation, Stuck};
use crate::{Purpose, State, vault::Flight};

/// What pays enough is mined within this many blocks, unless something is wrong.
pub const MAX_BLOCKS_TO_MINE: u64 = 3;

/// Where a member's ledger node has a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sighting {
    /// In a block.
    Mined,
    /// In no block, and in the mempool.
    Pooled,
    /// In no block, and the member has yet to look in the mempool. It repeats what most members have said.
    Unknown,
    /// In neither.
    Missing,
}

/// What a rewind has undone does not count, since payouts may wait for it.
fn is_in_sweep(flight: &Flight) -> bool {
    flight.planned.purpose == Purpose::Sweep && !flight.orphaned
}

impl State {
    /// What a member reports as stuck, in order of number, given what its ledger node shows. It passes over all flights.
    pub fn stuck_flights(&self, seen: &Observation, sight: impl Fn(&Flight) -> Sighting) -> Vec<Stuck> {
        let market = seen.fee_rate.unwrap_or(self.market_fee_rate()).min(self.params.max_fee_rate);
        // The keys of which an earlier sweep lies in an unsettled block. Later ones then only wait for their turn to be signed
        // or mined. To call them late would put their signatures on the log, for every node to verify, and slow them further.
        let (mut listed, mut advancing) = (Vec::new(), BTreeSet::new());
        for flight in self.vault.flights() {
            let planned = &flight.planned;
            let (is_payout, is_underpaid) = (planned.is_payout(), planned.fee < market.of(planned.vbytes));
            // A handover's reshapes take up to this many blocks more, since they queue behind one another.
            let queue = if is_payout { 0 } else { self.params.confirmation_depth + 2 };
            let blocks = seen.tip.since(planned.planned_tip);
            let is_queued = is_in_sweep(flight) && advancing.contains(&planned.signer);
            let is_late = blocks > MAX_BLOCKS_TO_MINE + queue && !is_queued;
            if !is_payout && !is_underpaid && !is_late {
                continue;
            }
            let missing = match sight(flight) {
                Sighting::Mined => {
                    advancing.extend(is_in_sweep(flight).then_some(planned.signer));
                    continue;
                }
                Sighting::Pooled => false,
                Sighting::Missing => true,
                Sighting::Unknown if !self.is_stuck(flight) => continue,
                Sighting::Unknown => self.is_missing(flight),
            };
            let is_dropped = is_payout && missing && planned.number < self.relayed();
            if is_late || is_dropped || is_underpaid && (missing || blocks > 0) {
                // If there are too many, those that a sponsor can help come first: what a rewind has undone, then a payout
                // that holds others back, and then the other payouts. Anyone can cause moves, so those come last.
                let holds_back = missing && flight.holds_back_payouts() && planned.number >= self.relayed();
                let rank = (
                    !self.is_awaited(flight.route()),
                    !is_underpaid,
                    !flight.orphaned,
                    !holds_back,
                    !is_payout,
                );
                listed.push((rank, Stuck { number: planned.number, missing }));
            }
        }
        listed.sort_by_key(|(rank, _)| *rank);
        let mut stuck: Vec<Stuck> = listed.into_iter().take(MAX_STUCK).map(|(_, stuck)| stuck).collect();
        stuck.sort_by_key(|stuck| stuck.number);
        stuck
    }

    /// The stuck flights that a sponsor should raise now: payouts and their undone ancestors, oldest first, and then the
    /// others that have waited long enough for cheap fees.
    pub fn bumpable(&self) -> Vec<&Flight> {
        let has_orphans = self.vault.orphans().next().is_some();
        let ancestors = if has_orphans { self.vault.ancestors_of_payouts() } else { BTreeSet::new() };
        let (urgent, others): (Vec<_>, Vec<_>) = self
            .stuck()
            .map(|(flight, _)| flight)
            .partition(|flight| flight.planned.is_payout() || ancestors.contains(&flight.planned.txid));
        let waiting =
            LazyCell::new(|| [self.keys_whose_valuables_wait(), self.keys_that_hold_too_much()].concat());
        let others = others.into_iter().filter(|flight| self.may_bump_reshape(flight, &waiting));
        urgent.into_iter().chain(others).collect()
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

    /// Whether it is stuck, and missing too.
    pub(crate) fn is_missing(&self, flight: &Flight) -> bool {
        self.settlement.stuck.get(&flight.planned.number) == Some(&true)
    }

    /// Whether the ledger has taken this payout and dropped it again, as most members see it.
    pub fn is_evicted(&self, flight: &Flight) -> bool {
        flight.holds_back_payouts() && flight.planned.number < self.relayed() && self.is_missing(flight)
    }
}
