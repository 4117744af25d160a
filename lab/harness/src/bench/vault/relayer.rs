//! Ideal signers and relayers: they submit what is planned at once, payouts in turn, and again what goes missing.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bitcoin::secp256k1::schnorr::Signature;
use federation::{PlanNumber, Planned, State, Timestamp};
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

fn signatures(planned: &Planned) -> Vec<Signature> {
    vec![Signature::from_slice(&[1; 64]).expect("a signature has 64 bytes"); planned.inputs.len()]
}

impl Relayer {
    pub(super) fn sign(&mut self, planned: &Arc<Planned>) {
        #[expect(clippy::disallowed_methods, reason = "the signers are ideal")]
        let tx = Tx::presumed_signed(planned.signed(&signatures(planned)));
        self.queue.extend(planned.is_payout().then_some(planned.number));
        self.unmined.insert(planned.number, (Arc::clone(planned), tx));
    }

    /// The ledger has taken every payout below this number. Also says whether it refuses that one.
    pub(super) fn relayed(&self, state: &State) -> (PlanNumber, bool) {
        (self.queue.front().copied().unwrap_or(state.vault().next_number()), !self.queue.is_empty())
    }

    /// After a block: returns what it has mined. The rest is then submitted again.
    pub(super) fn take_mined(&mut self, ledger: &Ledger) -> Vec<Arc<Planned>> {
        self.unsent = PlanNumber(0);
        let mined = self.unmined.extract_if(.., |_, (_, tx)| ledger.chain().height_of(tx.txid).is_some());
        mined.map(|(_, (planned, _))| planned).collect()
    }

    /// Gives the state the signatures of what is stuck, but of no payout before its turn.
    pub(super) fn publish_stuck(&self, state: &mut State) {
        let unsigned = state.stuck().filter(|(flight, _)| flight.signatures().is_none());
        let reshapes = unsigned.map(|(flight, _)| &flight.planned).filter(|planned| !planned.is_payout());
        reshapes.cloned().collect::<Vec<_>>().iter().for_each(|planned| publish(planned, state));
    }

    /// Submits what is due, and returns the payouts that the ledger has taken for the first time.
    pub(super) fn relay(
        &mut self,
        ledger: &mut Ledger,
        state: &mut State,
        now: Timestamp,
    ) -> Vec<Arc<Planned>> {
        let from = std::mem::replace(&mut self.unsent, state.vault().next_number());
        for (_, (_, tx)) in self.unmined.range(from..).filter(|it| self.queue.binary_search(it.0).is_err()) {
            submit(tx, ledger, now);
        }
        let mut taken = Vec::new();
        while let Some((planned, tx)) = self.queue.front().map(|number| &self.unmined[number]) {
            publish(planned, state);
            if !submit(tx, ledger, now) {
                break;
            }
            taken.push(Arc::clone(planned));
            self.queue.pop_front();
        }
        taken
    }
}

fn publish(planned: &Planned, state: &mut State) {
    #[expect(clippy::disallowed_methods, reason = "the signers are ideal")]
    state.presume_published(planned.number, signatures(planned));
}

/// Says whether the mempool has the transaction afterwards.
fn submit(tx: &Arc<Tx>, ledger: &mut Ledger, now: Timestamp) -> bool {
    if ledger.mempool().get(tx.txid).is_none() {
        let _judged_below =
            ledger.submit_package(USER, std::slice::from_ref(tx), Guards::default(), now.0 * 1_000);
    }
    ledger.mempool().get(tx.txid).is_some()
}
