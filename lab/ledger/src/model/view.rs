//! Finding the coins that a transaction spends.

use std::collections::HashMap;

use bitcoin::{OutPoint, Txid};

use super::{Blockchain, Coin, Ledger, Mempool, Rejection, Tx};

/// The chain's unspent outputs, and on top of them the outputs of some unconfirmed transactions. It does not
/// know of unconfirmed spends: those are conflicts, which the caller judges.
pub(super) struct View<'a> {
    chain: &'a Blockchain,
    mempool: Option<&'a Mempool>,
    earlier: HashMap<Txid, &'a Tx>,
}

impl<'a> View<'a> {
    pub fn new(chain: &'a Blockchain, mempool: Option<&'a Mempool>) -> Self {
        Self { chain, mempool, earlier: HashMap::new() }
    }

    /// Lets later transactions of the same package or block spend this one's outputs.
    pub fn add(&mut self, tx: &'a Tx) {
        self.earlier.insert(tx.txid, tx);
    }

    pub fn coin(&self, outpoint: OutPoint) -> Option<Coin<'a>> {
        self.chain.coin(outpoint).or_else(|| {
            let waiting = || Some(&*self.mempool?.get(outpoint.txid)?.tx);
            let tx = self.earlier.get(&outpoint.txid).copied().or_else(waiting)?;
            Coin::of(tx, outpoint.vout, self.chain.height() + 1)
        })
    }

    pub fn spent_by(&self, tx: &Tx) -> Result<Vec<Coin<'a>>, Rejection> {
        tx.input
            .iter()
            .map(|input| self.coin(input.previous_output).ok_or(Rejection::MissingInputs))
            .collect()
    }
}

impl Ledger {
    /// An unspent output, either as the chain has it or as it would be if the whole mempool were mined.
    pub fn coin(&self, outpoint: OutPoint, include_mempool: bool) -> Option<Coin<'_>> {
        let mempool = include_mempool.then_some(&self.mempool);
        let is_spent = mempool.is_some_and(|mempool| mempool.spender(outpoint).is_some());
        View::new(&self.chain, mempool).coin(outpoint).filter(|_| !is_spent)
    }
}
