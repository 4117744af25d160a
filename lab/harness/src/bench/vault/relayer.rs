//! An ideal signer and relayer: it submits what is planned at once, payouts in order, and again what goes missing.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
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
        // A child goes in with its parent, until that is mined.
        let root = |planned: &Planned| {
            let parent = planned.parent().and_then(|txid| state.vault().flight_of(&txid));
            parent
                .map(|it| it.planned.number)
                .filter(|it| self.unmined.contains_key(it))
                .unwrap_or(planned.number)
        };
        let due: BTreeSet<_> = self.unmined.range(from..).map(|(_, (planned, _))| root(planned)).collect();
        for number in due.into_iter().filter(|number| self.queue.binary_search(number).is_err()) {
            self.submit(number, ledger, state, now);
        }
        while let Some(&number) = self.queue.front()
            && self.submit(number, ledger, state, now)
        {
            taken.push(Arc::clone(&self.unmined[&number].0));
            self.queue.pop_front();
        }
        taken
    }

    /// Submits a transaction, and says whether the mempool has it afterwards.
    fn submit(&self, number: PlanNumber, ledger: &mut Ledger, _: &State, now: Timestamp) -> bool {
        let (_, tx) = &self.unmined[&number];
        if ledger.mempool().get(tx.txid).is_none() {
            let _judged_below = ledger.submit_package(USER, &[tx.clone()], Guards::default(), now.0 * 1_000);
        }
        ledger.mempool().get(tx.txid).is_some()
    }
}
