//! A transaction's signatures, published on the log, and the turns in which payouts get theirs.
//!
//! With them any node can submit the transaction, and a sponsor can send it together with a child.
//! P4: a member signs a payout only once its ledger node has taken the one before, so no liar
//! ever holds a later payout that could overtake it. The parts of one withdrawal share a turn.

use std::sync::Arc;

use bitcoin::secp256k1::schnorr::Signature;

use crate::{Key, PlanNumber, State, planner::Timing, vault::Flight};

impl State {
    pub(crate) fn take_signatures(
        &mut self,
        author: &Key,
        number: PlanNumber,
        signatures: &[Signature],
        timing: Timing,
    ) {
        if !self.is_serving(author) || !self.takes_signatures(author, number) {
            return;
        }
        self.vault.update(number, |Flight { planned, published, .. }| {
            if planned.is_signed_by(signatures) {
                published.signatures = Some(Arc::new(signatures.to_vec()));
            } else {
                published.liars.insert(*author);
            }
        });
        let taken = self.vault.flight(number).filter(|flight| flight.signatures().is_some());
        if let Some(payout) = taken.map(|it| Arc::clone(&it.planned)).filter(|it| it.is_payout()) {
            self.end_turn(&payout, timing);
        }
    }

    /// Takes signatures unchecked, for models whose signers are ideal. No node may use this, and `clippy.toml` sees to that.
    #[cfg(feature = "unsigned-entries")]
    pub fn presume_published(&mut self, number: PlanNumber, signatures: Vec<Signature>) {
        self.vault.update(number, |flight| flight.published.signatures = Some(Arc::new(signatures)));
    }

    /// Whether the log lacks this flight's signatures and needs them: it is a payout or a move, or is stuck. No
    /// retirement waits for a move, so its signers may have left when a reorganisation undoes it.
    pub fn wants_signatures(&self, flight: &Flight) -> bool {
        flight.signatures().is_none()
            && (flight.planned.is_payout() || flight.planned.is_best_effort() || self.is_stuck(flight))
    }

    /// Whether the log wants the signatures of the flight with this number, and would look at this author's.
    pub fn takes_signatures(&self, author: &Key, number: PlanNumber) -> bool {
        let flight = self.vault.flight(number);
        flight.is_some_and(|it| self.wants_signatures(it) && !it.published.liars.contains(author))
    }
}
