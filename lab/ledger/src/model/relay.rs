//! Transactions that pass between nodes.

use std::sync::Arc;

use bitcoin::Txid;

use super::admission::Route;
use super::{Entry, Guards, Ledger, Rejection, Tx};

impl Ledger {
    /// Those of `txids` that wait, with their waiting ancestors, parents first.
    pub fn to_relay(&self, txids: impl IntoIterator<Item = Txid>) -> Vec<Arc<Tx>> {
        let family = self.mempool.with_ancestors(txids);
        let mut entries: Vec<&Arc<Entry>> =
            family.iter().filter_map(|&txid| self.mempool.get(txid)).collect();
        entries.sort_by_key(|entry| entry.arrival);
        entries.into_iter().map(|entry| entry.tx.clone()).collect()
    }

    /// Takes a peer's transaction if it can, which is no submission. As in Core, one that pays too little is kept among the
    /// `underpaying`, for a second try together with its child.
    pub fn take_relayed(&mut self, tx: &Arc<Tx>, underpaying: &mut Vec<Arc<Tx>>, now_us: u64) {
        match self.admit_unless_waiting(tx, Guards::default(), now_us) {
            Err(Rejection::Fee { .. }) => underpaying.push(tx.clone()),
            Err(Rejection::MissingInputs) => {
                if let Some(parent) = underpaying.iter().find(|parent| tx.parents.contains(&parent.txid)) {
                    let package = [parent.clone(), tx.clone()];
                    let _stays_out = self.admit(&package, Route::Submitted(Guards::default()), now_us);
                }
            }
            _ => {}
        }
    }
}
