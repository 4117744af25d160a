//! The ledger, and what its blocks show of the federation. The figures and checks rest on this, not on the state.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, anyhow};
use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};
use federation::{Height, Timestamp, settlement::Memo};
use ledger::model::{Ledger, Limits, Rate};

use super::market::Market;

/// With a memo for each, this many deposits make a standard transaction.
const DEPOSITS_PER_TRANSACTION: usize = 1_000;

pub(super) struct Miner {
    pub(super) ledger: Ledger,
    /// The federation's addresses.
    pub(super) scripts: HashSet<ScriptBuf>,
    /// The unspent outputs to them.
    pub(super) coins: HashMap<OutPoint, Amount>,
    /// What others pay now.
    pub(super) rate: Rate,
    /// The tip when that last rose.
    pub(super) last_rise: Height,
    payments: u64,
    pruned: Height,
}

impl Miner {
    pub(super) fn new(block_vbytes: u64) -> Self {
        Self {
            ledger: Ledger::new(Limits { block_vbytes, ..Limits::default() }),
            scripts: HashSet::new(),
            coins: HashMap::new(),
            rate: Rate::QUIET,
            last_rise: Height(0),
            payments: 0,
            pruned: Height(0),
        }
    }

    pub(super) fn tip(&self) -> Height {
        Height(self.ledger.chain().height().into())
    }

    /// Pays these amounts to `script`, a thousand to a transaction.
    pub(super) fn deposit(
        &mut self,
        script: &ScriptBuf,
        amounts: &[u64],
        memo: Memo,
        now: Timestamp,
    ) -> Result<()> {
        for amounts in amounts.chunks(DEPOSITS_PER_TRANSACTION) {
            let coin =
                |amount: &u64| TxOut { value: Amount::from_sat(*amount), script_pubkey: script.clone() };
            let memo = TxOut { value: Amount::ZERO, script_pubkey: memo.script() };
            self.payments += 1;
            let outputs = amounts.iter().map(coin).chain([memo]).collect();
            let paid = self.ledger.pay(self.payments, outputs, now.0 * 1_000);
            paid.map_err(|reason| anyhow!("the ledger refuses a deposit: {reason}"))?;
        }
        Ok(())
    }

    /// Moves the market to where it is after this many blocks.
    pub(super) fn move_market(&mut self, market: Market, block: u64) {
        let bids = market.at(block);
        self.ledger.set_fee_market(bids);
        self.ledger.set_mempool_floor(market.floor(bids));
        if std::mem::replace(&mut self.rate, bids.rate) < bids.rate {
            self.last_rise = self.tip();
        }
    }

    pub(super) fn mine(&mut self, now: Timestamp) {
        let block = self.ledger.mine(now.0 * 1_000);
        self.ledger.take_submissions();
        for tx in &block.transactions {
            for input in &tx.input {
                self.coins.remove(&input.previous_output);
            }
            let ours = tx.output.iter().zip(0..).filter(|(it, _)| self.scripts.contains(&it.script_pubkey));
            self.coins.extend(ours.map(|(output, vout)| (OutPoint::new(tx.txid, vout), output.value)));
        }
    }

    /// A quarter's blocks would not fit in memory.
    pub(super) fn prune_up_to(&mut self, settled: Height) {
        while self.pruned < settled {
            self.pruned = self.pruned + 1;
            self.ledger.prune(self.pruned.0 as u32, |script| self.scripts.contains(script));
        }
    }
}
