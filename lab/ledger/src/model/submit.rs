//! Submitting a transaction, and the record of every verdict.

use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::{TxOut, Txid};

use super::admission::Route;
use super::coins;
use super::view::View;
use super::{Guards, Ledger, Rejection, Tx, faucet, script};

/// One verdict on one transaction.
#[derive(Clone, Debug)]
pub struct Submission {
    /// The time of the verdict.
    pub unix_us: u64,
    /// Who submitted it.
    pub user: String,
    /// What they submitted.
    pub tx: Arc<Tx>,
    /// A repeat of a waiting transaction is accepted again.
    pub verdict: Result<(), Rejection>,
}

/// A transaction whose signatures can be verified now, without the ledger.
#[derive(Debug)]
pub struct Unverified {
    tx: Arc<Tx>,
    spent: Vec<TxOut>,
}

impl Unverified {
    /// Leaves the verdict in the transaction, where the ledger will find it.
    pub fn verify(self) {
        let _remembered = script::verify(&self.tx, || self.spent);
    }
}

impl Ledger {
    /// Core's `sendrawtransaction`. It succeeds also if this txid already waits, whatever the witness.
    pub fn send(&mut self, user: &str, tx: &Arc<Tx>, guards: Guards, now_us: u64) -> Result<(), Rejection> {
        let verdict = self.admit_unless_waiting(tx, guards, now_us).map(drop);
        self.record(user, tx, verdict.clone(), now_us);
        verdict
    }

    /// Has the faucet pay `outputs`, at the estimated fee rate. `serial` must be new each time.
    pub fn pay(&mut self, serial: u64, outputs: Vec<TxOut>, now_us: u64) -> Result<Arc<Tx>, Rejection> {
        let tx = faucet::pay(serial, outputs, self.fee_estimate());
        self.send(faucet::USER, &tx, Guards::default(), now_us).map(|()| tx)
    }

    /// Drops these transactions (or all) and their descendants from the mempool, and returns what was dropped.
    pub fn evict(&mut self, txids: Option<&[Txid]>) -> BTreeSet<Txid> {
        let Some(txids) = txids else {
            return self.mempool.drain().iter().map(|entry| entry.tx.txid).collect();
        };
        let dropped = self.mempool.with_descendants(txids.iter().copied());
        self.mempool.remove(dropped.clone());
        dropped
    }

    /// The signatures that judging these transactions, in this order, might have to verify.
    pub fn unverified(&self, txs: &[Arc<Tx>]) -> Vec<Unverified> {
        let mut view = View::new(&self.chain, Some(&self.mempool));
        let mut work = Vec::new();
        for tx in txs.iter().filter(|tx| tx.well_formed.is_ok() && self.mempool.get(tx.txid).is_none()) {
            if tx.signatures.get().is_none()
                && let Ok(coins) = view.spent_by(tx)
            {
                work.push(Unverified { tx: tx.clone(), spent: coins::outputs(&coins) });
            }
            view.add(tx);
        }
        work
    }

    /// The verdicts since the last call, in order. They pile up until they are taken.
    pub fn take_submissions(&mut self) -> Vec<Submission> {
        std::mem::take(&mut self.submissions)
    }

    /// Puts back a transaction that waited before a restart, if it still can wait. That is no new submission.
    pub(crate) fn restore(&mut self, tx: Arc<Tx>, unix_us: u64) {
        let _stays_out = self.admit(&[tx], Route::Submitted(Guards::default()), unix_us);
    }

    pub(super) fn admit_unless_waiting(
        &mut self,
        tx: &Arc<Tx>,
        guards: Guards,
        now_us: u64,
    ) -> Result<BTreeSet<Txid>, Rejection> {
        match self.mempool.get(tx.txid) {
            Some(_) => Ok(BTreeSet::new()),
            None => self.admit(std::slice::from_ref(tx), Route::Submitted(guards), now_us),
        }
    }

    pub(crate) fn record(&mut self, user: &str, tx: &Arc<Tx>, verdict: Result<(), Rejection>, unix_us: u64) {
        self.submissions.push(Submission { unix_us, user: user.into(), tx: tx.clone(), verdict });
    }
}
