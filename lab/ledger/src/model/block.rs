//! A block as the ledger keeps it.

use std::sync::Arc;

use bitcoin::block::Header;
use bitcoin::consensus::serialize;
use bitcoin::{BlockHash, Network, Transaction, VarInt, constants};

use super::Tx;
use super::faucet::Filler;

/// A block, whose transactions are shared with whoever else holds them.
#[derive(Debug)]
pub struct Block {
    /// Its header.
    pub header: Header,
    /// Its height.
    pub height: u32,
    /// The coinbase first. Other people's traffic, which follows these, is left out.
    pub transactions: Vec<Arc<Tx>>,
    pub(crate) fillers: Vec<Filler>,
    hash: BlockHash,
}

impl Block {
    pub(crate) fn new(
        header: Header,
        height: u32,
        transactions: Vec<Arc<Tx>>,
        fillers: Vec<Filler>,
    ) -> Arc<Self> {
        Arc::new(Self { header, height, transactions, fillers, hash: header.block_hash() })
    }

    pub(super) fn genesis() -> Arc<Self> {
        let block = constants::genesis_block(Network::Regtest);
        Self::new(block.header, 0, block.txdata.into_iter().map(Tx::new).collect(), Vec::new())
    }

    /// Its hash.
    pub fn hash(&self) -> BlockHash {
        self.hash
    }

    /// How many transactions it holds in all.
    pub fn transaction_count(&self) -> usize {
        self.transactions.len() + self.fillers.len()
    }

    /// The whole block, as a Bitcoin node would serve it.
    pub fn to_bitcoin(&self) -> bitcoin::Block {
        let ours = self.transactions.iter().map(|tx| Transaction::clone(tx));
        let txdata = ours.chain(self.fillers.iter().map(Filler::transaction)).collect();
        bitcoin::Block { header: self.header, txdata }
    }

    /// The consensus encoding of [`Self::to_bitcoin`].
    pub fn encode(&self) -> Vec<u8> {
        let mut parts = vec![serialize(&self.header), serialize(&VarInt::from(self.transaction_count()))];
        parts.extend(self.transactions.iter().map(|tx| tx.encode()));
        parts.extend(self.fillers.iter().map(|filler| serialize(&filler.transaction())));
        parts.concat()
    }
}
