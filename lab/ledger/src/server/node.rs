//! The ledger behind its lock, with its files.
//!
//! A payout must not wait for anything slow, so the lock is never held while signatures are verified, a block is
//! built or encoded, or a file is written. Reads share it, and so do repeats of a waiting transaction, since one ledger
//! stands in for every signer's own node. `chain` is taken before `ledger`.

use std::sync::Arc;
use std::time::Instant;

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, ScriptBuf, Txid};
use metrics::{describe_counter, describe_gauge, describe_histogram, gauge, histogram};
use parking_lot::{Mutex, RwLock};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use service::{DataDir, now_us};
use tokio::sync::{Mutex as Queue, MutexGuard, Semaphore, oneshot, watch};
use tokio::task::block_in_place;

use super::block_cache::BlockCache;
use super::budget::Budget;
use super::record_writer::RecordWriter;
use crate::Config;
use crate::model::{Block, Change, FeeMarket, Ledger, Rate, Submission, Tx, Unverified};
use crate::store::{self, ChainFile, Reports, Rows, Step};

/// More inputs than this are a sweep's, and are verified in the background.
const MAX_URGENT_INPUTS: usize = 64;
/// How many sweeps may wait for the locks at once.
const SWEEPS_AT_THE_LOCKS: usize = 2;
/// Txids share this many locks.
const TXID_LOCKS: usize = 4_096;
const ANSWER_BUDGET_BYTES: usize = 512 << 20;

/// Other people's traffic, as `sim_fee_market` gave it.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Market {
    pub sat_per_vbyte: f64,
    pub share: f64,
    pub floor: f64,
}

/// What all requests share.
pub struct Node {
    /// Or else it is a provider's node.
    pub is_miner: bool,
    ledger: RwLock<Ledger>,
    market: Mutex<Market>,
    record: RecordWriter,
    reports: Mutex<Reports>,
    /// At a provider's node: how many of its verdicts the miner has.
    pub reported: watch::Sender<u64>,
    /// How many changes the chain's file has.
    pub changes: watch::Sender<usize>,
    /// Whoever holds this is the only one who changes the chain.
    chain: Queue<ChainFile>,
    /// Low-priority threads. They take no lock, so their slowness holds up no one else.
    background: rayon::ThreadPool,
    /// Held while a sweep is judged, so that copies of one sweep that come at once are verified once.
    txid_locks: Vec<Queue<()>>,
    /// Sweeps queue here, and not at the locks, where a payout would have to queue behind them.
    sweep_gate: Semaphore,
    pub tips: watch::Sender<(BlockHash, u32)>,
    pub block_interval_ms: watch::Sender<u64>,
    pub block_cache: BlockCache,
    pub answers: Budget,
    folder: DataDir,
}

impl Node {
    pub fn open(config: &Config) -> anyhow::Result<Self> {
        describe_metrics();
        let folder = DataDir::lock(&config.data_dir)?;
        let (ledger, chain, record, reports) = store::open(&folder, config.limits())?;
        let background = rayon::ThreadPoolBuilder::new()
            .thread_name(|_| "background".into())
            .start_handler(|_| service::lower_thread_priority());
        Ok(Self {
            is_miner: config.provider.is_none(),
            market: Mutex::default(),
            reports: Mutex::new(reports),
            reported: watch::Sender::new(0),
            changes: watch::Sender::new(chain.count()),
            tips: watch::Sender::new(tip_of(&ledger)),
            ledger: RwLock::new(ledger),
            record: RecordWriter::start(record)?,
            chain: Queue::new(chain),
            background: background.build()?,
            txid_locks: (0..TXID_LOCKS).map(|_| Queue::new(())).collect(),
            sweep_gate: Semaphore::new(SWEEPS_AT_THE_LOCKS),
            block_interval_ms: watch::Sender::new(config.block_interval_ms),
            block_cache: BlockCache::default(),
            answers: Budget::new(ANSWER_BUDGET_BYTES),
            folder,
        })
    }

    /// Runs something short under the lock.
    pub fn with<T>(&self, action: impl FnOnce(&mut Ledger) -> T) -> T {
        let mut ledger = self.ledger.write();
        let start = Instant::now();
        let result = action(&mut ledger);
        ledger.take_submissions().into_iter().for_each(|submission| self.record.append(submission.into()));
        drop(ledger);
        histogram!("ledger_lock_held_seconds").record(start.elapsed());
        result
    }

    /// The same, beside other readers.
    pub fn read<T>(&self, action: impl FnOnce(&Ledger) -> T) -> T {
        action(&self.ledger.read())
    }

    /// Accepts a transaction again if it is waiting, and says whether it was. Returns once that is in the record.
    pub async fn accept_repeat(&self, user: &str, tx: &Arc<Tx>) -> bool {
        let repeat = || Submission { unix_us: now_us(), user: user.into(), tx: tx.clone(), verdict: Ok(()) };
        let accepted =
            self.read(|ledger| ledger.mempool().get(tx.txid).map(|_| self.record.append_repeat(repeat())));
        if accepted.is_some() {
            self.record.written().await;
        }
        accepted.is_some()
    }

    pub fn tip(&self) -> (BlockHash, u32) {
        *self.tips.borrow()
    }

    /// Verifies the signatures of `txs` outside the lock, and then calls `decide` under it, with the time.
    /// Returns once the verdicts are in the record.
    pub async fn judge<T>(&self, txs: &[Arc<Tx>], mut decide: impl FnMut(&mut Ledger, u64) -> T) -> T {
        let is_sweep = txs.iter().map(|tx| tx.input.len()).sum::<usize>() > MAX_URGENT_INPUTS;
        let _first_copy = if is_sweep { Some(self.lock_txid(txs[0].txid).await) } else { None };
        // A parent may come while we verify, and bring more to verify. Each round verifies at least one transaction.
        loop {
            let gate = if is_sweep { Some(self.sweep_gate.acquire().await) } else { None };
            let verified = |ledger: &Ledger| match ledger.unverified(txs) {
                work if work.is_empty() => Ok(()),
                work => Err(work),
            };
            let attempt = (self.read(verified))
                .and_then(|()| self.with(|ledger| verified(ledger).map(|()| decide(ledger, now_us()))));
            match attempt {
                Ok(decision) => {
                    drop(gate);
                    self.record.written().await;
                    return decision;
                }
                Err(work) if is_sweep => {
                    drop(gate);
                    self.in_background(|| work.into_par_iter().for_each(Unverified::verify)).await
                }
                Err(work) => block_in_place(|| work.into_iter().for_each(Unverified::verify)),
            }
        }
    }

    async fn lock_txid(&self, txid: Txid) -> MutexGuard<'_, ()> {
        let [first, second, ..] = txid.to_byte_array();
        self.txid_locks[usize::from(u16::from_le_bytes([first, second])) % TXID_LOCKS].lock().await
    }

    /// Runs `work`, which must take no lock, on a low-priority thread.
    async fn in_background<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = oneshot::channel();
        self.background.spawn(move || drop(sender.send(work())));
        receiver.await.expect("the pool outlives its node's calls")
    }

    pub fn sync_record(&self) {
        self.record.sync();
    }

    pub fn submissions(&self, from: u64) -> Rows {
        self.record.rows(from)
    }

    /// How many verdicts are in the record, as that grows.
    pub fn recorded(&self) -> watch::Receiver<u64> {
        self.record.count.clone()
    }

    /// How many there are once all so far are in it.
    pub async fn count_recorded(&self) -> u64 {
        self.record.written().await;
        *self.record.count.borrow()
    }

    /// Records another node's verdicts, as [`Reports::take`] says.
    pub async fn take_report(
        &self,
        node: &str,
        from: u64,
        rows: Vec<(Arc<Tx>, crate::sim::Submission)>,
    ) -> u64 {
        let count = self.reports.lock().take(node, from, rows, |verdict| self.record.append(verdict));
        self.record.written().await;
        count
    }

    /// Takes a peer's transactions, which come parents first. Between two of them, submissions get the lock.
    pub fn take_relayed(&self, txs: &[Arc<Tx>], now_us: u64) {
        let mut underpaying = Vec::new();
        for tx in txs {
            self.with(|ledger| ledger.take_relayed(tx, &mut underpaying, now_us));
        }
    }

    pub fn market(&self) -> Market {
        *self.market.lock()
    }

    pub fn set_market(&self, market: Market) {
        let (mut known, rate) =
            (self.market.lock(), |sat_per_vbyte: f64| Rate((sat_per_vbyte * 1e3).round() as u64));
        if std::mem::replace(&mut *known, market) != market {
            self.with(|ledger| {
                ledger.set_fee_market(FeeMarket { rate: rate(market.sat_per_vbyte), share: market.share });
                ledger.set_mempool_floor(rate(market.floor));
            });
        }
    }

    pub fn size_on_disk(&self) -> u64 {
        store::chain_bytes(&self.folder)
    }

    /// Waits until no one else is changing the chain.
    pub async fn writer(&self) -> Writer<'_> {
        Writer { node: self, file: self.chain.lock().await }
    }
}

/// The right to change the chain. Its methods block until the disk has the change.
pub struct Writer<'a> {
    node: &'a Node,
    file: MutexGuard<'a, ChainFile>,
}

impl Writer<'_> {
    pub fn mine(&mut self, reward: ScriptBuf) -> Arc<Block> {
        let block = block_in_place(|| {
            self.node.with(|ledger| ledger.draft(now_us())).stamped_by(now_us()).fill().seal(reward)
        });
        self.commit(&Change::Extend(block.clone()));
        block
    }

    /// Makes the change durable, and only then visible.
    pub fn commit(&mut self, change: &Change) {
        block_in_place(|| {
            // Even after a power cut, the record says who submitted each mined transaction.
            self.node.sync_record();
            self.file.append(change).expect("the chain must be writable");
            let (tip, waiting) = self.node.with(|ledger| {
                ledger.apply(change, now_us());
                (tip_of(ledger), ledger.mempool().count())
            });
            self.node.tips.send_replace(tip);
            self.node.changes.send_replace(self.file.count());
            gauge!("ledger_height").set(tip.1);
            gauge!("ledger_mempool_transactions").set(waiting as f64);
        });
    }

    pub fn evict(&mut self, txids: Option<&[Txid]>) -> Vec<Txid> {
        block_in_place(|| {
            let dropped = Vec::from_iter(self.node.with(|ledger| ledger.evict(txids)));
            self.file.note_evicted(dropped.clone()).expect("the chain must be writable");
            self.node.changes.send_replace(self.file.count());
            dropped
        })
    }

    /// The changes from index `from` on, as the file has them. They can be read after this right is given up.
    pub fn changes(&self, from: usize) -> impl Iterator<Item = anyhow::Result<Vec<u8>>> + use<> {
        self.file.frames(from)
    }

    /// Makes the miner's next change.
    pub fn repeat(&mut self, frame: &[u8]) -> anyhow::Result<()> {
        match block_in_place(|| Step::decode(frame, self.node.tip()))? {
            Step::Change(change) => self.commit(&change),
            Step::Evict(txids) => drop(self.evict(Some(&txids))),
        }
        Ok(())
    }
}

fn tip_of(ledger: &Ledger) -> (BlockHash, u32) {
    (ledger.chain().tip().hash(), ledger.chain().height())
}

fn describe_metrics() {
    describe_gauge!("ledger_height", "The height of the best chain.");
    describe_gauge!("ledger_mempool_transactions", "Transactions that the last block left waiting.");
    describe_counter!("ledger_submissions_total", "Verdicts on submitted transactions.");
    describe_counter!("ledger_requests_refused_total", "Requests that found a provider's node's queue full.");
    describe_histogram!("ledger_queue_seconds", "How long a request waited there for a thread.");
    describe_histogram!("ledger_lock_held_seconds", "How long each writer kept the ledger's lock.");
    describe_histogram!(
        "ledger_record_write_seconds",
        "How long an answer waited for the record to be written."
    );
}
