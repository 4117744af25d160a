//! Making blocks. A [`Draft`] stays valid until the chain changes, whatever happens to the mempool meanwhile.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::Arc;

use bitcoin::block::{Header, Version};
use bitcoin::hashes::Hash;
use bitcoin::script::Builder;
use bitcoin::{
    Amount, ScriptBuf, Transaction, TxIn, TxOut, Witness, Wtxid, absolute, merkle_tree, transaction,
};

use super::cluster::{Chunk, Cluster};
use super::coins;
use super::consensus::{self, MAX_BLOCK_SIGOP_COST};
use super::faucet::Filler;
use super::rejection::require;
use super::view::View;
use super::{Block, Ledger, Rate, Rejection, Tx, script};

/// Room for the header and the coinbase.
const RESERVED_VBYTES: u64 = 300;
const RESERVED_SIGOP_COST: u64 = 400;
const MAX_BLOCK_VBYTES: u64 = 1_000_000;
/// `OP_RETURN`, a push of 36 bytes, and BIP 141's marker.
const COMMITMENT_PREFIX: [u8; 6] = [0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed];

/// What other people bid for block space. Whatever pays at least their rate goes before them.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeeMarket {
    /// What they pay.
    pub rate: Rate,
    /// How much of each block they want, from 0 to 1.
    pub share: f64,
}

/// The next block, in the making.
#[derive(Debug)]
pub struct Draft {
    parent: Arc<Block>,
    time: u32,
    /// Differs for every block, so that one mined in place of an invalidated one has another hash.
    serial: u64,
    market: FeeMarket,
    block_vbytes: u64,
    candidates: Vec<Arc<Cluster>>,
    transactions: Vec<Arc<Tx>>,
    fillers: Vec<Filler>,
    vbytes: u64,
    sigop_cost: u64,
    fees: u64,
}

impl Ledger {
    /// An empty block on the tip, which can be filled from the mempool as it is now.
    pub fn draft(&self, now_us: u64) -> Draft {
        let now = u32::try_from(now_us / 1_000_000).unwrap_or(u32::MAX);
        Draft {
            parent: self.chain.tip().clone(),
            time: now.max(self.chain.median_time(self.chain.height()).saturating_add(1)),
            serial: self.chain.block_count(),
            market: self.market,
            block_vbytes: self.block_vbytes,
            candidates: self.mempool.clusters().cloned().collect(),
            transactions: Vec::new(),
            fillers: Vec::new(),
            vbytes: RESERVED_VBYTES,
            sigop_cost: RESERVED_SIGOP_COST,
            fees: 0,
        }
    }

    /// Core's `generateblock`: a block of exactly these transactions, held to the consensus rules alone.
    pub fn draft_with(&self, txs: &[Arc<Tx>], now_us: u64) -> Result<Draft, Rejection> {
        let mut draft = Draft { candidates: Vec::new(), market: FeeMarket::default(), ..self.draft(now_us) };
        let mut view = View::new(&self.chain, None);
        let mut spent = HashSet::new();
        for tx in txs {
            // The mempool's copy has had its signatures verified.
            let waiting = self.mempool.get(tx.txid).map(|entry| &entry.tx);
            let tx = waiting.filter(|waiting| waiting.wtxid == tx.wtxid).unwrap_or(tx);
            tx.well_formed.clone()?;
            require(consensus::is_final(tx, &self.chain), "bad-txns-nonfinal")?;
            if !tx.input.iter().all(|input| spent.insert(input.previous_output)) {
                return Err(Rejection::MissingInputs);
            }
            let coins = view.spent_by(tx)?;
            draft.push(tx, consensus::fee(tx, &coins, &self.chain)?);
            require(draft.vbytes <= MAX_BLOCK_VBYTES, "bad-blk-weight")?;
            require(draft.sigop_cost <= MAX_BLOCK_SIGOP_COST, "bad-blk-sigops")?;
            require(consensus::is_old_enough(tx, &coins, &self.chain), "bad-txns-nonfinal")?;
            script::verify(tx, || coins::outputs(&coins))?;
            view.add(tx);
        }
        Ok(draft)
    }
}

impl Draft {
    /// Stamps it no later than the clock. Bitcoin's rule would push a burst of blocks into the future, and a devnet has no
    /// `grace_margin_s` to allow for that.
    pub fn stamped_by(mut self, now_us: u64) -> Self {
        self.time = self.time.min(u32::try_from(now_us / 1_000_000).unwrap_or(u32::MAX));
        self
    }

    /// Takes the mempool's chunks by fee rate, the oldest first among equals, as long as they fit.
    pub fn fill(mut self) -> Self {
        let clusters = std::mem::take(&mut self.candidates);
        let mut queue = Vec::new();
        for (index, cluster) in clusters.iter().enumerate() {
            // A chunk is as young as the youngest before it, which keeps a cluster in its order.
            let mut arrival = 0;
            for chunk in &cluster.chunks {
                arrival = chunk.entries[0].arrival.max(arrival);
                queue.push((chunk, arrival, index));
            }
        }
        queue.sort_by_key(|&(chunk, arrival, _)| (Reverse(chunk.rate()), arrival));

        let mut is_cut_off = vec![false; clusters.len()];
        for (chunk, _, cluster) in queue {
            if chunk.rate() < self.market.rate {
                self.serve_market();
            }
            if !is_cut_off[cluster] && RESERVED_VBYTES + chunk.vbytes > self.block_vbytes {
                self.push_front_of(chunk);
                is_cut_off[cluster] = true;
            }
            let sigop_cost: u64 = chunk.entries.iter().map(|entry| entry.tx.sigop_cost).sum();
            is_cut_off[cluster] |= self.vbytes + chunk.vbytes > self.block_vbytes
                || self.sigop_cost + sigop_cost > MAX_BLOCK_SIGOP_COST;
            if !is_cut_off[cluster] {
                chunk.entries.iter().for_each(|entry| self.push(&entry.tx, entry.fee));
            }
        }
        self.serve_market();
        self
    }

    /// Core's clusters are smaller than its blocks, but ours may be set smaller still. A chunk that no block can
    /// hold is then mined a part at a time, or it would wait for ever.
    fn push_front_of(&mut self, chunk: &Chunk) {
        for entry in &chunk.entries {
            if self.vbytes + entry.tx.vbytes > self.block_vbytes
                || self.sigop_cost + entry.tx.sigop_cost > MAX_BLOCK_SIGOP_COST
            {
                return;
            }
            self.push(&entry.tx, entry.fee);
        }
    }

    fn push(&mut self, tx: &Arc<Tx>, fee: u64) {
        self.transactions.push(tx.clone());
        self.vbytes += tx.vbytes;
        self.sigop_cost += tx.sigop_cost;
        self.fees = self.fees.saturating_add(fee);
    }

    /// Gives other people their share, or what is left of it. Does nothing the second time.
    fn serve_market(&mut self) {
        let share = (std::mem::take(&mut self.market.share) * self.block_vbytes as f64) as u64;
        let mut room = share.min(self.block_vbytes.saturating_sub(self.vbytes));
        self.vbytes += room;
        while room >= Filler::MIN_VBYTES {
            let vbytes = room.min(Filler::MAX_VBYTES);
            let fee = self.market.rate.fee(vbytes);
            self.fillers.push(Filler { serial: self.serial << 8 | self.fillers.len() as u64, vbytes, fee });
            self.fees = self.fees.saturating_add(fee);
            room -= vbytes;
        }
    }

    /// Adds the coinbase, which pays `reward`, and finds the proof of work.
    pub fn seal(self, reward: ScriptBuf) -> Arc<Block> {
        let fillers = self.fillers.iter().map(Filler::transaction);
        let (txids, wtxids): (Vec<_>, Vec<_>) = (self.transactions.iter().map(|tx| (tx.txid, tx.wtxid)))
            .chain(fillers.map(|tx| (tx.compute_txid(), tx.compute_wtxid())))
            .unzip();
        let coinbase = self.coinbase(reward, wtxids);
        let merkle_root = merkle_tree::calculate_root([coinbase.txid].into_iter().chain(txids));
        let mut header = Header {
            version: Version::NO_SOFT_FORK_SIGNALLING,
            prev_blockhash: self.parent.hash(),
            merkle_root: merkle_root.expect("there is a coinbase").into(),
            time: self.time,
            bits: self.parent.header.bits,
            nonce: 0,
        };
        // On regtest every second try succeeds.
        while !header.target().is_met_by(header.block_hash()) {
            header.nonce += 1;
        }
        Block::new(header, self.parent.height + 1, [vec![coinbase], self.transactions].concat(), self.fillers)
    }

    fn coinbase(&self, reward: ScriptBuf, wtxids: Vec<Wtxid>) -> Arc<Tx> {
        let height = self.parent.height + 1;
        let reserved = [0; 32];
        let root = merkle_tree::calculate_root([Wtxid::all_zeros()].into_iter().chain(wtxids));
        let commitment =
            bitcoin::Block::compute_witness_commitment(&root.expect("there is a coinbase").into(), &reserved);
        let earned = Amount::from_sat(consensus::subsidy(height).saturating_add(self.fees));
        Tx::new(Transaction {
            version: transaction::Version::TWO,
            lock_time: absolute::LockTime::ZERO,
            input: vec![TxIn {
                script_sig: Builder::new()
                    .push_int(height.into())
                    .push_slice(self.serial.to_le_bytes())
                    .into_script(),
                witness: Witness::from_slice(&[reserved]),
                ..TxIn::default()
            }],
            output: vec![
                TxOut { value: earned.min(Amount::MAX_MONEY), script_pubkey: reward },
                TxOut {
                    value: Amount::ZERO,
                    script_pubkey: [&COMMITMENT_PREFIX[..], commitment.as_ref()].concat().into(),
                },
            ],
        })
    }
}
