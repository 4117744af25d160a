//! The ledger, and what its blocks show of the federation. The figures and checks rest on this, not on the state.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use anyhow::{Result, anyhow};
use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};
use federation::{FeeRate, Height, Planned, Timestamp, settlement::Memo};
use ledger::model::{Entry, Guards, Ledger, Limits, Rate, Tx};

use super::{Market, Scenario};
use crate::hostile;

/// With a memo for each, this many deposits make a standard transaction.
const DEPOSITS_PER_TRANSACTION: usize = 1_000;
/// In satoshis per vbyte. Others give up above this.
const MOST_OUTBID: u64 = 100;

pub(super) struct Miner {
    pub(super) ledger: Ledger,
    /// The federation's addresses.
    pub(super) scripts: HashSet<ScriptBuf>,
    /// The other scripts whose coins may yet be spent.
    pub(super) others: HashSet<ScriptBuf>,
    /// The unspent outputs to the federation.
    pub(super) coins: HashMap<OutPoint, Amount>,
    /// What others pay now.
    pub(super) rate: Rate,
    /// What they paid as many blocks ago as the members' estimates lag.
    estimated: Rate,
    /// The tip when `rate` last rose.
    pub(super) last_rise: Height,
    /// What outbids the best payout that the last block left behind, if that is worth it.
    outbidding: Option<Rate>,
    payments: u64,
    /// The payments that no block has yet, each with the number of outputs that come before its change.
    unmined: Vec<(Arc<Tx>, usize)>,
    pruned: Height,
}

impl Miner {
    pub(super) fn new(block_vbytes: u64) -> Self {
        Self {
            ledger: Ledger::new(Limits { block_vbytes, ..Limits::default() }),
            scripts: HashSet::new(),
            others: [hostile::pinner().script().clone(), ScriptBuf::new_p2a()].into(),
            coins: HashMap::new(),
            rate: Rate::QUIET,
            estimated: Rate::QUIET,
            last_rise: Height(0),
            outbidding: None,
            payments: 0,
            unmined: Vec::new(),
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
            self.pay(amounts.iter().map(coin).chain([memo]).collect(), now)?;
        }
        Ok(())
    }

    pub(super) fn pay(&mut self, outputs: Vec<TxOut>, now: Timestamp) -> Result<()> {
        self.payments += 1;
        let (count, paid) = (outputs.len(), self.ledger.pay(self.payments, outputs, now.0 * 1_000));
        self.unmined.push((paid.map_err(|reason| anyhow!("the ledger refuses a deposit: {reason}"))?, count));
        Ok(())
    }

    /// Whoever's payment the mempool has dropped pays again, at today's rate. So the books must come to owe every deposit.
    fn repeat_lost_payments(&mut self, now: Timestamp) -> Result<()> {
        let mempool = self.ledger.mempool();
        let lost = Vec::from_iter(self.unmined.extract_if(.., |(tx, _)| mempool.get(tx.txid).is_none()));
        lost.into_iter().try_for_each(|(tx, count)| self.pay(tx.output[..count].to_vec(), now))
    }

    /// Has a hostile recipient of this payout do what it can to keep the sponsor's children out.
    pub(super) fn pin(&mut self, payout: &Planned, now: Timestamp) {
        let (market, floor) = (FeeRate::per_kvb(self.rate.0), self.ledger.mempool().min_rate());
        for pin in hostile::pin(payout, market, floor) {
            #[expect(clippy::disallowed_methods, reason = "the pinner has signed it")]
            let package = [Tx::presumed_signed(pin)];
            let _may_fail = self.ledger.submit_package("pinner", &package, Guards::default(), now.0 * 1_000);
        }
    }

    /// Whether anything that pays the federation has yet to be mined.
    pub(super) fn has_pending_coins(&self) -> bool {
        let waiting = self.ledger.mempool().entries().map(|entry| &entry.tx);
        let mut outputs = waiting.chain(self.unmined.iter().map(|(tx, _)| tx)).flat_map(|tx| &tx.output);
        outputs.any(|output| self.scripts.contains(&output.script_pubkey))
    }

    /// What the members' nodes answer when asked for a fee rate.
    pub(super) fn fee_estimate(&self) -> FeeRate {
        FeeRate::per_kvb(Rate::QUIET.max(self.estimated).max(self.ledger.mempool().min_rate()).0)
    }

    /// Moves the market to where it is after this many blocks.
    pub(super) fn move_market(&mut self, &Scenario { market, estimate_lag, .. }: &Scenario, block: u64) {
        let mut bids = market.at(block);
        self.estimated = market.at(block.saturating_sub(estimate_lag)).rate;
        if matches!(market, Market::Outbid) {
            bids.rate = self.outbidding.unwrap_or(bids.rate);
            self.estimated = bids.rate;
        }
        self.ledger.set_fee_market(bids);
        self.ledger.set_mempool_floor(market.floor(bids));
        if std::mem::replace(&mut self.rate, bids.rate) < bids.rate {
            self.last_rise = self.tip();
        }
    }

    pub(super) fn mine(&mut self, now: Timestamp) -> Result<()> {
        self.repeat_lost_payments(now)?;
        let block = self.ledger.mine(now.0 * 1_000);
        self.unmined.retain(|(tx, _)| self.ledger.chain().height_of(tx.txid).is_none());
        self.ledger.take_submissions();
        for tx in &block.transactions {
            for input in &tx.input {
                self.coins.remove(&input.previous_output);
            }
            let ours = tx.output.iter().zip(0..).filter(|(it, _)| self.scripts.contains(&it.script_pubkey));
            self.coins.extend(ours.map(|(output, vout)| (OutPoint::new(tx.txid, vout), output.value)));
        }
        let pool = self.ledger.mempool();
        let with_children = |payout: &Arc<Entry>| {
            let children = pool.children(&payout.tx).into_iter().filter_map(|txid| pool.get(txid));
            let (fee, vbytes) =
                children.chain([payout]).fold((0, 0), |sum, it| (sum.0 + it.fee, sum.1 + it.tx.vbytes));
            fee / vbytes
        };
        let is_payout = |it: &&Arc<Entry>| {
            it.tx.output.last().is_some_and(|last| last.script_pubkey == ScriptBuf::new_p2a())
                && !self.scripts.contains(&it.tx.output[0].script_pubkey)
        };
        let payouts = pool.entries().filter(is_payout);
        let best = payouts.map(with_children).max().filter(|rate| *rate <= MOST_OUTBID);
        self.outbidding = best.map(|rate| Rate((rate + 1) * 1_000));
        Ok(())
    }

    /// A quarter's blocks would not fit in memory.
    pub(super) fn prune_up_to(&mut self, settled: Height) {
        while self.pruned < settled {
            self.pruned = self.pruned + 1;
            self.ledger.prune(self.pruned.0 as u32, |script| {
                self.scripts.contains(script) || self.others.contains(script)
            });
        }
    }
}
