//! The ledger as a deterministic value: the same calls, with the same times, give the same blocks.
//!
//! ```
//! use ledger::model::{Ledger, Limits, Wallet};
//!
//! let mut ledger = Ledger::new(Limits::default());
//! let (serial, now_us) = (1, 1_800_000_000_000_000);
//! let deposit = ledger.pay(serial, vec![Wallet::new(7).output(50_000)], now_us).unwrap();
//! let block = ledger.mine(now_us);
//! assert_eq!(block.to_bitcoin().txdata[1], **deposit);
//!
//! ledger.invalidate(block.hash());
//! assert!(ledger.mempool().get(deposit.txid).is_some());
//! assert_eq!(ledger.take_submissions().len(), 1);
//! ```
//!
//! A transaction meets the rules in `consensus` and `script` wherever it goes, and those in `policy`, `truc`
//! and `admission` on its way into the `mempool`. The `miner` moves it from there to the `blockchain`.
//!
//! The two slow steps can be taken out of a lock. Signatures: [`Ledger::unverified`], then [`Unverified::verify`],
//! then submit. Blocks: [`Ledger::draft`], then [`Draft::fill`] and [`Draft::seal`], then [`Ledger::apply`].

mod admission;
mod block;
mod blockchain;
mod cluster;
mod coins;
mod consensus;
pub mod faucet;
mod mempool;
mod miner;
mod package;
mod policy;
mod rejection;
mod relay;
mod script;
mod submit;
mod truc;
mod tx;
mod view;
mod wallet;

use std::sync::Arc;
use std::time::Duration;

use bitcoin::{BlockHash, Script, ScriptBuf};

pub use admission::Guards;
pub use block::Block;
pub use blockchain::{Blockchain, Change};
pub use cluster::Entry;
pub use coins::Coin;
pub use mempool::Mempool;
pub use miner::{Draft, FeeMarket};
pub use package::{MAX_PACKAGE_COUNT, Outcome, PackageError};
pub use policy::Rate;
pub use rejection::Rejection;
pub use submit::{Submission, Unverified};
pub use tx::Tx;
pub use wallet::Wallet;

/// The limits that an operator chooses.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The miner's limit on a block.
    pub block_vbytes: u64,
    /// The limit on the mempool's memory.
    pub mempool_bytes: u64,
    /// How long a transaction may wait. The first block after that drops it, by the times that the caller gives.
    pub mempool_expiry: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            block_vbytes: 1_000_000,
            mempool_bytes: 300_000_000,
            mempool_expiry: Duration::from_secs(336 * 3_600),
        }
    }
}

/// A regtest chain that starts at the genesis block, and its mempool.
#[derive(Debug)]
pub struct Ledger {
    chain: Blockchain,
    mempool: Mempool,
    market: FeeMarket,
    block_vbytes: u64,
    mempool_expiry: Duration,
    submissions: Vec<Submission>,
}

impl Ledger {
    /// An empty ledger.
    pub fn new(limits: Limits) -> Self {
        Self {
            chain: Blockchain::new(),
            mempool: Mempool::new(limits.mempool_bytes),
            market: FeeMarket::default(),
            block_vbytes: limits.block_vbytes,
            mempool_expiry: limits.mempool_expiry,
            submissions: Vec::new(),
        }
    }

    /// The blocks.
    pub fn chain(&self) -> &Blockchain {
        &self.chain
    }

    /// What waits for a block.
    pub fn mempool(&self) -> &Mempool {
        &self.mempool
    }

    /// Sets what other people bid for block space.
    pub fn set_fee_market(&mut self, market: FeeMarket) {
        self.market = market;
    }

    /// Acts as if other people had filled the mempool at this rate: what pays less is evicted, and refused.
    pub fn set_mempool_floor(&mut self, floor: Rate) {
        self.mempool.crowd(floor);
    }

    /// A rate that gets ahead of other people's traffic, which may be a fraction of a satoshi for a vbyte.
    pub fn fee_estimate(&self) -> Rate {
        let others = if self.market.rate == Rate(0) { Rate::QUIET } else { self.market.rate };
        others.max(self.mempool.min_rate())
    }

    /// The vbytes that wait for a block. Other people's count as one block's worth while they bid.
    pub fn waiting_vbytes(&self) -> u64 {
        let others = if self.market.rate > Rate(0) { self.block_vbytes } else { 0 };
        others + self.mempool.entries().map(|entry| entry.tx.vbytes).sum::<u64>()
    }

    /// Mines a block from the mempool, with a reward that no one can spend.
    pub fn mine(&mut self, now_us: u64) -> Arc<Block> {
        self.mine_to(crate::sim::nobody().script_pubkey(), now_us)
    }

    /// Mines a block from the mempool.
    pub fn mine_to(&mut self, reward: ScriptBuf, now_us: u64) -> Arc<Block> {
        let block = self.draft(now_us).fill().seal(reward);
        self.apply(&Change::Extend(block.clone()), now_us);
        block
    }

    /// Bars a block and its descendants from the best chain. Their transactions return to the mempool.
    pub fn invalidate(&mut self, hash: BlockHash) {
        self.apply(&Change::Invalidate(hash), self.tip_time_us());
    }

    /// Lifts the bar on a block, its ancestors and its descendants.
    pub fn reconsider(&mut self, hash: BlockHash) {
        self.apply(&Change::Reconsider(hash), self.tip_time_us());
    }

    /// Changes the chain, and brings the mempool into line with it. A change to an unknown block does nothing.
    pub fn apply(&mut self, change: &Change, now_us: u64) {
        let old_tip = self.chain.tip().hash();
        let disconnected = self.chain.apply(change);
        match change {
            Change::Extend(block) => {
                self.mempool.confirm(&block.transactions);
                let expiry_us = u64::try_from(self.mempool_expiry.as_micros()).unwrap_or(u64::MAX);
                self.mempool.expire(now_us.saturating_sub(expiry_us));
            }
            _ if self.chain.tip().hash() == old_tip => {}
            _ => self.readmit(&disconnected, now_us),
        }
    }

    /// Frees the memory of the block at `height`, and of the transactions that it leaves with no coin whose script
    /// `matters`. The caller must not reorganise the chain afterwards, nor spend the other coins.
    pub fn prune(&mut self, height: u32, matters: impl Fn(&Script) -> bool) {
        self.chain.prune(height, matters);
    }

    /// Applies a change from before a restart. What it disconnects is forgotten, as the old mempool is.
    pub(crate) fn replay(&mut self, change: &Change) {
        self.chain.apply(change);
    }

    fn tip_time_us(&self) -> u64 {
        u64::from(self.chain.tip().header.time) * 1_000_000
    }
}
