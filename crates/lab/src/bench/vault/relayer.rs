//! An ideal signer and relayer: it submits what is planned at once, payouts in order, and again what goes missing.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bitcoin::secp256k1::schnorr::Signature;
use federation::{PlanNumber, Planned, Purpose, State, Timestamp};
use ledger::model::{Guards, Ledger, Tx};

const USER: &str = "relayer";

#[derive(Default)]
pub(super) struct Relayer {
    /// Everything that is planned and not mined.
    unmined: BTreeMap<PlanNumber, (Arc<Planned>, Arc<Tx>)>,
    /// The payouts that the ledger has never taken, in order.
    queue: VecDeque<PlanNumber>,
    /// The first number that has not been submitted since the last block.
    unsent: PlanNumber,
}

impl Relayer {
    pub(super) fn sign(&mut self, planned: &Arc<Planned>) {
        let signature = Signature::from_slice(&[1; 64]).expect("a signature has 64 bytes");
        #[expect(clippy::disallowed_methods, reason = "the signers are ideal")]
        let tx = Tx::presumed_signed(planned.signed(&vec![signature; planned.inputs.len()]));
        self.queue.extend(planned.is_payout().then_some(planned.number));
        self.unmined.insert(planned.number, (Arc::clone(planned), tx));
    }

    /// The ledger has taken every payout below this number.
    pub(super) fn relayed(&self, state: &State) -> PlanNumber {
        self.queue.front().copied().unwrap_or(state.vault().next_number())
    }

    /// After a block: returns what it has mined. The rest is then submitted again.
    pub(super) fn take_mined(&mut self, ledger: &Ledger) -> Vec<Arc<Planned>> {
        self.unsent = PlanNumber(0);
        let mined = self.unmined.extract_if(.., |_, (_, tx)| ledger.chain().height_of(tx.txid).is_some());
        mined.map(|(_, (planned, _))| planned).collect()
    }

    /// Submits what is due, and returns the payouts that the ledger has taken for the first time.
    pub(super) fn relay(&mut self, ledger: &mut Ledger, state: &State, now: Timestamp) -> Vec<Arc<Planned>> {
        let next = state.vault().next_number();
        let from = std::mem::replace(&mut self.unsent, next);
        let mut taken = Vec::new();
        if from == next {
            return taken;
        }
        let is_queued = |planned: &Planned| self.queue.binary_search(&planned.number).is_ok();
        for (planned, tx) in self.unmined.range(from..).map(|(_, it)| it).filter(|(it, _)| !is_queued(it)) {
            // A child must not carry its parent past an earlier payout.
            let parent = self.parent_of(planned, state);
            if parent
                .is_none_or(|(parent, _)| !is_queued(parent) || self.queue.front() == Some(&parent.number))
            {
                submit(ledger, parent.map(|(_, tx)| tx), tx, now);
            }
        }
        while let Some((planned, tx)) = self.queue.front().map(|number| &self.unmined[number])
            && submit(ledger, None, tx, now)
        {
            taken.push(Arc::clone(planned));
            self.queue.pop_front();
        }
        taken
    }

    fn parent_of(&self, planned: &Planned, state: &State) -> Option<&(Arc<Planned>, Arc<Tx>)> {
        let Purpose::Child { parent, .. } = &planned.purpose else { return None };
        self.unmined.get(&state.vault().flight_of(parent)?.planned.number)
    }
}

/// Whether the mempool has `tx` afterwards.
fn submit(ledger: &mut Ledger, parent: Option<&Arc<Tx>>, tx: &Arc<Tx>, now: Timestamp) -> bool {
    if ledger.mempool().get(tx.txid).is_none() {
        let package: Vec<_> = parent.into_iter().chain([tx]).cloned().collect();
        let _judged_below = ledger.submit_package(USER, &package, Guards::default(), now.0 * 1_000);
    }
    ledger.mempool().get(tx.txid).is_some()
}
