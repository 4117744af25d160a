//! The one way in which a transaction comes to be: a draft is launched.

use std::sync::Arc;

use bitcoin::{Amount, Txid, hashes::Hash};

use crate::{
    Epoch, Event, Planned, Purpose, State,
    books::signed,
    coin::{Coin, value_of},
    transaction::{DUST, HOOK, MAX_INPUTS, MAX_VBYTES, Part, Payment, Size, VERSION},
};

/// A transaction whose coins have been taken, and whose outputs are chosen, apart from the hook.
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
        value_of(&self.inputs) - outputs.sum() - HOOK
    }

    pub(super) fn vbytes(&self) -> u64 {
        let size = Size::of(self.inputs.len(), self.change.len() as u64);
        self.payments.iter().fold(size, |size, payment| size.with_payment(&payment.script)).vbytes()
    }
}

impl State {
    /// Fixes a transaction for good, with its change under the active key.
    pub(super) fn launch(&mut self, draft: Draft) {
        self.launch_as(None, draft);
    }

    /// It is never replaced, so it must be valid and standard now.
    pub(super) fn launch_as(&mut self, part: Option<Part>, draft: Draft) {
        let (fee, vbytes, destination) = (draft.fee(), draft.vbytes(), self.active_epoch());
        let Draft { purpose, signer, inputs, payments, change } = draft;
        assert!(vbytes <= MAX_VBYTES && fee >= self.params.min_fee_rate.of(vbytes), "{vbytes} vB for {fee}");
        assert!(!change.is_empty() && change.iter().all(|amount| *amount >= DUST), "change of {change:?}");
        assert!(inputs.len() <= MAX_INPUTS, "{} inputs", inputs.len());
        let mut planned = Planned {
            number: self.vault.next_number(),
            txid: Txid::all_zeros(),
            version: VERSION,
            purpose,
            signer,
            signer_key: self.activated(signer).group_key,
            inputs,
            payments,
            part,
            destination,
            destination_key: self.activated(destination).group_key,
            change,
            has_hook: true,
            fee,
            vbytes,
            planned_at: self.uptime,
            planned_tip: self.tip().max(self.settled_height()),
            term: self.term(),
        };
        planned.txid = planned.unsigned().compute_txid();
        let transaction = Arc::new(planned);
        if transaction.is_payout() {
            self.fix_cue(&transaction);
        }
        self.reserve -= signed(transaction.cost());
        if transaction.purpose == Purpose::Sweep {
            self.highs.excuse(transaction.cost());
        }
        self.vault.launch(Arc::clone(&transaction));
        self.emit(Event::Planned { transaction });
    }
}
