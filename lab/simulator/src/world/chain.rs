//! The one ledger node, and the record of what it was sent.

use bitcoin::{BlockHash, Transaction, Txid};
use chain::{Error, RpcError};
use federation::{FeeRate, Height, Params};
use harness::history::Submitted;
use ledger::model::{Guards, Ledger, Limits, Tx};
use rand::Rng;
use signer::ledger::Tip;
use sponsor_model::Modelled;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::signers::Pid;
use crate::time::ms;

/// Mempools never forget a transaction sooner than the classic faults end, or the founders' own payment could expire.
const LEAST_EXPIRY: Duration = Duration::from_secs(60);
/// The sponsor's user name at the ledger.
const SPONSOR: &str = "p1";
/// As many as fit a payment in the smallest block.
pub(crate) const SPONSOR_COINS: u64 = 60;

pub(crate) struct Chain {
    pub ledger: Ledger,
    /// Every block that was ever mined, as signers read it.
    pub blocks: BTreeMap<BlockHash, Arc<bitcoin::Block>>,
    pub submissions: Vec<Submitted>,
    /// The transactions that signers have submitted, by witness id, so that each is verified once.
    pub known: BTreeMap<bitcoin::Wtxid, Arc<Tx>>,
    /// When the ledger first took each transaction.
    pub taken_us: BTreeMap<Txid, u64>,
    pub highest_tip: Height,
    /// Who waits for the tip to change, by the number of the question.
    pub waiting: BTreeMap<u64, Pid>,
    pub payments: u64,
    pub sponsor: Modelled,
}

impl Chain {
    pub fn new(params: &Params, expiry_blocks: u64) -> Self {
        let mempool_expiry = ms(params.block_interval_ms * expiry_blocks).max(LEAST_EXPIRY);
        let ledger =
            Ledger::new(Limits { block_vbytes: params.block_vbytes, mempool_expiry, ..Limits::default() });
        let genesis = ledger.chain().tip();
        Self {
            blocks: BTreeMap::from([(genesis.hash(), Arc::new(genesis.to_bitcoin()))]),
            ledger,
            submissions: Vec::new(),
            known: BTreeMap::new(),
            taken_us: BTreeMap::new(),
            highest_tip: Height(0),
            waiting: BTreeMap::new(),
            payments: 0,
            sponsor: Modelled::keeping(SPONSOR, 1, SPONSOR_COINS),
        }
    }

    pub fn tip(&self) -> Tip {
        self.tip_at(self.ledger.chain().tip().hash())
    }

    pub fn tip_at(&self, hash: BlockHash) -> Tip {
        let height = self.ledger.chain().block(hash).expect("the ledger keeps every block").height;
        let fee_rate = Some(FeeRate::per_kvb(self.ledger.fee_estimate().0));
        Tip {
            height: Height(height.into()),
            hash,
            fee_rate,
            floor: FeeRate::per_kvb(self.ledger.mempool().min_rate().0),
        }
    }

    pub fn ancestor(&self, tip: Tip, height: Height) -> Option<&Arc<bitcoin::Block>> {
        let parent = |block: &&Arc<bitcoin::Block>| self.blocks.get(&block.header.prev_blockhash);
        let depth = tip.height.0.checked_sub(height.0)?;
        std::iter::successors(self.blocks.get(&tip.hash), parent).nth(depth as usize)
    }

    /// The hash of the best chain's block at this height.
    pub fn hash_at(&self, height: Height) -> Option<BlockHash> {
        Some(self.ledger.chain().at(height.0.try_into().ok()?)?.hash())
    }

    pub fn block_at(&self, height: Height) -> Option<&Arc<bitcoin::Block>> {
        self.blocks.get(&self.hash_at(height)?)
    }

    /// Forgets every transaction of the federation's that is not mined, or a random half of them.
    pub fn lose_mempool(&mut self, rng: &mut impl Rng) {
        let share = if rng.gen_bool(0.5) { 1.0 } else { 0.5 };
        let lost: Vec<Txid> = self.known.values().map(|tx| tx.txid).filter(|_| rng.gen_bool(share)).collect();
        let pooled: Vec<Txid> =
            lost.into_iter().filter(|txid| self.ledger.mempool().get(*txid).is_some()).collect();
        self.ledger.evict(Some(&pooled));
    }

    pub fn submit(&mut self, user: &str, transaction: Transaction, now_us: u64) -> Result<(), Error> {
        let tx = self.known.entry(transaction.compute_wtxid()).or_insert_with(|| Tx::new(transaction));
        Ok(self.ledger.send(user, tx, Guards::default(), now_us).map_err(RpcError::from)?)
    }
}

pub(crate) fn refusal(code: i32) -> Error {
    RpcError { code, message: "refused".into() }.into()
}
