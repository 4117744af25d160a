//! The tree of blocks, its best branch, and that branch's coins.
//!
//! Coins are kept by transaction, with one flag an output. A block then costs one step for each transaction and
//! input however many outputs it makes, and undoing it needs nothing but the block.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bitcoin::{BlockHash, OutPoint, Script, Txid};

use super::{Block, Coin, Tx, faucet};

const MEDIAN_TIME_SPAN: usize = 11;

/// Everything that can happen to the chain. Applying the same changes again rebuilds it.
#[derive(Clone, Debug)]
pub enum Change {
    /// A block that was drafted on the present tip.
    Extend(Arc<Block>),
    /// Bars a block and its descendants from the best chain.
    Invalidate(BlockHash),
    /// Lifts that bar.
    Reconsider(BlockHash),
}

/// Every block that was ever mined here.
#[derive(Debug)]
pub struct Blockchain {
    /// In the order of mining, so a parent comes before its children.
    nodes: Vec<Node>,
    by_hash: HashMap<BlockHash, usize>,
    /// The best branch, by height.
    best: Vec<Arc<Block>>,
    mined: HashMap<Txid, Mined>,
    spent_faucet_coins: HashSet<OutPoint>,
}

#[derive(Debug)]
struct Node {
    block: Arc<Block>,
    parent: Option<usize>,
    is_barred: bool,
}

#[derive(Debug)]
struct Mined {
    tx: Arc<Tx>,
    height: u32,
    is_spent: Vec<bool>,
}

impl Blockchain {
    pub(super) fn new() -> Self {
        let genesis = Block::genesis();
        Self {
            by_hash: [(genesis.hash(), 0)].into(),
            nodes: vec![Node { block: genesis.clone(), parent: None, is_barred: false }],
            best: vec![genesis],
            mined: HashMap::new(),
            spent_faucet_coins: HashSet::new(),
        }
    }

    /// The best branch's last block.
    pub fn tip(&self) -> &Arc<Block> {
        &self.best[self.best.len() - 1]
    }

    /// The tip's height.
    pub fn height(&self) -> u32 {
        self.tip().height
    }

    /// The best branch's block at `height`.
    pub fn at(&self, height: u32) -> Option<&Arc<Block>> {
        self.best.get(height as usize)
    }

    /// A block on any branch.
    pub fn block(&self, hash: BlockHash) -> Option<&Arc<Block>> {
        self.by_hash.get(&hash).map(|&index| &self.nodes[index].block)
    }

    /// 1 for the tip, and `None` off the best branch.
    pub fn confirmations(&self, block: &Block) -> Option<u32> {
        (self.at(block.height)?.hash() == block.hash()).then(|| self.height() - block.height + 1)
    }

    /// The height at which the best branch holds a transaction.
    pub fn height_of(&self, txid: Txid) -> Option<u32> {
        self.mined.get(&txid).map(|mined| mined.height)
    }

    /// An output that the best branch has made, spent or not: its block's height, and its script.
    pub fn origin_of(&self, outpoint: OutPoint) -> Option<(u32, &Script)> {
        let coin = match self.mined.get(&outpoint.txid) {
            Some(mined) => Coin::of(&mined.tx, outpoint.vout, mined.height),
            None => faucet::coin(outpoint),
        };
        coin.map(|coin| (coin.height, coin.script))
    }

    /// The median timestamp of a known block and the ten before it.
    pub fn median_time_of(&self, block: &Block) -> u32 {
        let lineage = self.lineage(self.by_hash[&block.hash()]).take(MEDIAN_TIME_SPAN);
        let mut times: Vec<_> = lineage.map(|index| self.nodes[index].block.header.time).collect();
        times.sort_unstable();
        times[times.len() / 2]
    }

    pub(super) fn median_time(&self, height: u32) -> u32 {
        self.median_time_of(&self.best[height as usize])
    }

    pub(super) fn block_count(&self) -> u64 {
        self.nodes.len() as u64
    }

    pub(super) fn coin(&self, outpoint: OutPoint) -> Option<Coin<'_>> {
        match self.mined.get(&outpoint.txid) {
            Some(mined) if *mined.is_spent.get(outpoint.vout as usize)? => None,
            Some(mined) => Coin::of(&mined.tx, outpoint.vout, mined.height),
            None => faucet::coin(outpoint).filter(|_| !self.spent_faucet_coins.contains(&outpoint)),
        }
    }

    /// Core has no index of transactions: it knows a mined one only while one of its outputs is unspent.
    pub(super) fn has_coin_of(&self, tx: &Tx) -> bool {
        self.mined.contains_key(&tx.txid)
            && (0..tx.output.len() as u32).any(|vout| self.coin(OutPoint::new(tx.txid, vout)).is_some())
    }

    pub(super) fn prune(&mut self, height: u32, matters: impl Fn(&Script) -> bool) {
        let Some(block) = self.at(height).cloned() else { return };
        let bare = Block::new(block.header, height, Vec::new(), Vec::new());
        self.nodes[self.by_hash[&block.hash()]].block = bare.clone();
        self.best[height as usize] = bare;
        for txid in block.transactions.iter().flat_map(|tx| tx.parents.iter().chain([&tx.txid])) {
            let is_needed = |Mined { tx, is_spent, .. }: &Mined| {
                tx.output.iter().zip(is_spent).any(|(output, spent)| !spent && matters(&output.script_pubkey))
            };
            if !self.mined.get(txid).is_some_and(is_needed) {
                self.mined.remove(txid);
            }
        }
    }

    /// Returns the blocks that left the best branch, lowest first.
    pub(super) fn apply(&mut self, change: &Change) -> Vec<Arc<Block>> {
        match change {
            Change::Extend(block) => {
                let parent = Some(self.by_hash[&block.header.prev_blockhash]);
                self.by_hash.insert(block.hash(), self.nodes.len());
                self.nodes.push(Node { block: block.clone(), parent, is_barred: false });
                self.connect(block.clone());
                return Vec::new();
            }
            Change::Invalidate(hash) => self.set_barred(*hash, true),
            Change::Reconsider(hash) => self.set_barred(*hash, false),
        }
        self.switch_to_best()
    }

    /// Marks a block and its descendants. A block cannot stand without its ancestors, so lifting frees them too.
    fn set_barred(&mut self, hash: BlockHash, is_barred: bool) {
        let Some(&root) = self.by_hash.get(&hash).filter(|&&root| root > 0 || !is_barred) else { return };
        let mut affected = HashSet::from([root]);
        for index in root + 1..self.nodes.len() {
            if self.nodes[index].parent.is_some_and(|parent| affected.contains(&parent)) {
                affected.insert(index);
            }
        }
        if !is_barred {
            affected.extend(self.lineage(root));
        }
        affected.into_iter().for_each(|index| self.nodes[index].is_barred = is_barred);
    }

    /// All blocks have the same work, so the highest wins. As in Core, a tie goes to the one that came first.
    fn switch_to_best(&mut self) -> Vec<Arc<Block>> {
        let allowed = (0..self.nodes.len()).rev().filter(|&index| !self.nodes[index].is_barred);
        let tip = allowed.max_by_key(|&index| self.nodes[index].block.height).unwrap_or(0);
        let branch: Vec<_> = (self.lineage(tip).map(|index| self.nodes[index].block.clone()))
            .take_while(|block| self.confirmations(block).is_none())
            .collect();

        let fork_height = self.nodes[tip].block.height as usize - branch.len();
        let disconnected = self.best.split_off(fork_height + 1);
        for tx in disconnected.iter().flat_map(|block| &block.transactions).rev() {
            self.mined.remove(&tx.txid);
            self.set_inputs_spent(tx, false);
        }
        branch.into_iter().rev().for_each(|block| self.connect(block));
        disconnected
    }

    fn connect(&mut self, block: Arc<Block>) {
        assert_eq!(block.header.prev_blockhash, self.tip().hash(), "a block must extend the tip");
        for tx in &block.transactions {
            self.set_inputs_spent(tx, true);
            let mined =
                Mined { tx: tx.clone(), height: block.height, is_spent: vec![false; tx.output.len()] };
            self.mined.insert(tx.txid, mined);
        }
        self.best.push(block);
    }

    fn set_inputs_spent(&mut self, tx: &Tx, is_spent: bool) {
        for outpoint in tx.input.iter().map(|input| input.previous_output).filter(|_| !tx.is_coinbase()) {
            let changed = match self.mined.get_mut(&outpoint.txid) {
                Some(mined) => {
                    std::mem::replace(&mut mined.is_spent[outpoint.vout as usize], is_spent) != is_spent
                }
                None if is_spent => {
                    faucet::coin(outpoint).is_some() && self.spent_faucet_coins.insert(outpoint)
                }
                None => self.spent_faucet_coins.remove(&outpoint),
            };
            assert!(changed, "a branch spends {outpoint} twice, or before it exists");
        }
    }

    /// A block and its ancestors, back to the genesis block.
    fn lineage(&self, index: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(index), |&index| self.nodes[index].parent)
    }
}
