//! A stuck transaction is never replaced: it gets a child that pays for both.
//!
//! This is the only spend of an unsettled output. Nothing waits on the child, so pinning it costs us nothing.

use bitcoin::Amount;

use super::Draft;
use crate::{
    Planned, Purpose, State,
    coin::value_of,
    transaction::{DUST, Size},
    vault::Flight,
};

/// A transaction is stuck if this many blocks were mined without it, and it pays less than the market now does.
const PATIENCE_BLOCKS: u64 = 2;
/// A child can get a child in turn, until the chain is this long.
const MAX_CHAIN: usize = 8;
const MAX_CHILDREN_PER_REVIEW: usize = 256;

impl State {
    pub(super) fn plan_children(&mut self) {
        let overdue = |flight: &&Flight| {
            let ours_to_spend = !flight.orphaned && !matches!(flight.planned.purpose, Purpose::Move { .. });
            ours_to_spend
                && !self.awaits_a_retired_key(flight)
                && flight.child.is_none()
                && self.settled_height() >= flight.planned.planned_tip + PATIENCE_BLOCKS
        };
        // A child of what an orphan strands could be stranded for good too, with the coin that tops it up.
        for flight in self
            .vault
            .grounded_flights()
            .filter(overdue)
            .filter(|f| self.is_underpaid(f))
            .take(MAX_CHILDREN_PER_REVIEW)
            .cloned()
            .collect::<Vec<_>>()
        {
            if let Some(draft) = self.draft_child(&flight.planned) {
                self.vault.take(draft.signer, &draft.inputs[1..]);
                self.launch(draft);
            }
        }
    }

    fn is_underpaid(&self, flight: &Flight) -> bool {
        let (vbytes, fee) = totals(&self.package(&flight.planned));
        fee < self.sweep_fee_rate().of(vbytes)
    }

    /// A transaction and its unsettled ancestors, youngest first.
    fn package<'a>(&'a self, last: &'a Planned) -> Vec<&'a Planned> {
        let parent = |planned: &&'a Planned| match &planned.purpose {
            Purpose::Child { parent } => Some(&*self.vault.flight_of(parent)?.planned),
            _ => None,
        };
        std::iter::successors(Some(last), parent).collect()
    }

    /// Spends the parent's last output, and one settled coin of the same key if that is too small.
    fn draft_child(&self, parent: &Planned) -> Option<Draft> {
        let (package, signer) = (self.package(parent), parent.destination);
        if package.len() >= MAX_CHAIN || !self.can_sign(signer) {
            return None;
        }
        let rate = if package.last()?.is_payout() { self.payout_fee_rate() } else { self.sweep_fee_rate() };
        let (vbytes, paid) = totals(&package);
        let fee_with = |inputs| rate.of(vbytes + Size::of(inputs, 1).vbytes()) - paid;

        let mut inputs = vec![parent.change_coins().next_back()?];
        if inputs[0].amount < fee_with(1) + DUST {
            inputs.push(self.vault.pool(signer)?.best_fit(fee_with(2) + DUST - inputs[0].amount)?);
        }
        let fee = fee_with(inputs.len());
        let change = vec![value_of(&inputs) - fee];
        let purpose = Purpose::Child { parent: parent.txid };
        self.can_afford(fee).then_some(Draft { purpose, signer, inputs, payments: Vec::new(), change })
    }
}

/// A package's size and fee.
fn totals(package: &[&Planned]) -> (u64, Amount) {
    (package.iter().map(|planned| planned.vbytes).sum(), package.iter().map(|planned| planned.fee).sum())
}
