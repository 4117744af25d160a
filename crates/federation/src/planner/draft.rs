//! The one way in which a transaction comes to be: a draft is launched.

use std::sync::Arc;

use bitcoin::{Amount, Txid, hashes::Hash};

use crate::{
    Epoch, Event, Planned, Purpose, State,
    books::signed,
    coin::{Coin, value_of},
    transaction::{DUST, MAX_PAYOUT_VBYTES, Payment, Size},
};

/// Standard transactions end at 100,000 vB and clusters at 101,000. This leaves room for children.
pub(super) const MAX_VBYTES: u64 = 95_000;

/// A transaction whose coins have been taken, and whose outputs are chosen.
pub(super) struct Draft {
    pub(super) purpose: Purpose,
    pub(super) signer: Epoch,
    pub(super) inputs: Vec<Coin>,
    pub(super) payments: Vec<Payment>,
    pub(super) change: Vec<Amount>,
}

impl Draft {
    pub(super) fn fee(&self) -> Amount {
        let outputs = self.payments.iter().map(|payment| payment.amount).chain(self.change.iter().copied());
        value_of(&self.inputs) - outputs.sum()
    }

    pub(super) fn vbytes(&self) -> u64 {
        let size = Size::of(self.inputs.len(), self.change.len() as u64);
        self.payments.iter().fold(size, |size, payment| size.with_payment(&payment.script)).vbytes()
    }
}

impl State {
    /// Fixes a transaction for good, with its change under the active key.
    pub(super) fn launch(&mut self, draft: Draft) {
        self.launch_to(self.active_epoch(), draft);
    }

    /// It is never replaced, so it must be valid and standard now.
    pub(super) fn launch_to(&mut self, destination: Epoch, draft: Draft) {
        let (fee, vbytes) = (draft.fee(), draft.vbytes());
        let Draft { purpose, signer, inputs, payments, change } = draft;
        assert!(vbytes <= MAX_VBYTES && fee >= self.params.min_fee_rate.of(vbytes), "{vbytes} vB for {fee}");
        assert!(!change.is_empty() && change.iter().all(|amount| *amount >= DUST), "change of {change:?}");
        self.forget_crumbs(&inputs);
        let parent = purpose.parent().and_then(|txid| self.vault.flight_of(&txid));
        let own_version = if purpose == Purpose::Payout && vbytes <= MAX_PAYOUT_VBYTES { 3 } else { 2 };
        let mut planned = Planned {
            number: self.vault.next_number(),
            txid: Txid::all_zeros(),
            version: parent.map_or(own_version, |parent| parent.planned.version),
            purpose,
            signer,
            signer_key: self.activated(signer).group_key,
            inputs,
            payments,
            destination,
            destination_key: self.activated(destination).group_key,
            change,
            fee,
            vbytes,
            planned_at: self.uptime,
            planned_tip: self.tip().max(self.settled_height()),
        };
        planned.txid = planned.unsigned().compute_txid();
        let transaction = Arc::new(planned);
        self.reserve -= signed(fee);
        self.vault.launch(Arc::clone(&transaction));
        self.assess_risks();
        self.emit(Event::Planned { transaction });
    }
}
