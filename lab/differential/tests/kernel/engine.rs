//! Core's engine and our ledger, side by side.

use std::sync::{Arc, Once};

use bitcoin::consensus::serialize;
use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Transaction};
use bitcoinkernel::prelude::*;
use bitcoinkernel::{ChainType, ChainstateManager, Context};
use ledger::model::{Block, Change, Limits};
use ledger::{Ledger, Wallet};

/// An output of the wallet, with its satoshis.
pub type Coin = (OutPoint, u64);

pub fn coins_of(tx: &Transaction) -> impl Iterator<Item = Coin> + use<> {
    let txid = tx.compute_txid();
    (0..).zip(tx.output.clone()).map(move |(vout, output)| (OutPoint::new(txid, vout), output.value.to_sat()))
}

pub struct Pair {
    pub ours: Ledger,
    pub wallet: Wallet,
    pub now_us: u64,
    core: ChainstateManager,
    _context: Context,
    _folder: tempfile::TempDir,
}

impl Pair {
    pub fn new() -> Self {
        static QUIET: Once = Once::new();
        QUIET.call_once(bitcoinkernel::disable_logging);
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().to_str().unwrap();
        let context = Context::builder().chain_type(ChainType::Regtest).build().unwrap();
        let builder = ChainstateManager::builder(&context, path, &format!("{path}/blocks")).unwrap();
        Self {
            ours: Ledger::new(Limits::default()),
            wallet: Wallet::new(1),
            now_us: 1_600_000_000_000_000,
            core: builder.block_tree_db_in_memory(true).chainstate_db_in_memory(true).build().unwrap(),
            _context: context,
            _folder: folder,
        }
    }

    /// Whether the block is Core's tip afterwards. `process_block` itself also welcomes one with invalid spends.
    pub fn core_takes(&self, encoded: &[u8], hash: BlockHash) -> bool {
        let Ok(block) = bitcoinkernel::Block::new(encoded) else { return false };
        let _ = self.core.process_block(&block);
        self.core.active_chain().tip().block_hash().to_bytes() == hash.to_byte_array()
    }

    /// Mines from our mempool, and says whether Core follows.
    pub fn try_mine(&mut self) -> (Arc<Block>, bool) {
        let block = self.ours.mine_to(self.wallet.script().clone(), self.now_us);
        let taken = self.core_takes(&block.encode(), block.hash());
        (block, taken)
    }

    #[track_caller]
    pub fn mine(&mut self) -> Arc<Block> {
        let (block, taken) = self.try_mine();
        assert!(taken, "Core refuses our block at height {}", block.height);
        block
    }

    /// Block rewards that can be spent in the next block.
    pub fn rewards(&mut self, count: usize) -> Vec<Coin> {
        let blocks: Vec<_> = (0..count + 99).map(|_| self.mine()).collect();
        blocks[..count].iter().flat_map(|block| coins_of(&block.transactions[0]).next()).collect()
    }

    /// Asks both whether the next block may hold `tx`, insists that they agree, and returns our verdict.
    #[track_caller]
    pub fn judge(&mut self, tx: &Transaction, what: &str) -> Result<(), String> {
        // Through the encoding, as a client's transaction would come.
        let ours = ledger::model::Tx::decode(&serialize(tx)).map_err(|_| "undecodable".to_string());
        let draft = ours.and_then(|tx| self.ours.draft_with(&[tx], self.now_us).map_err(|why| why.reason()));
        match draft {
            Ok(draft) => {
                let block = draft.seal(self.wallet.script().clone());
                assert!(self.core_takes(&block.encode(), block.hash()), "only we accept {what}: {tx:?}");
                self.ours.apply(&Change::Extend(block), self.now_us);
                Ok(())
            }
            Err(reason) => {
                let block = self.forced_block(tx);
                assert!(
                    !self.core_takes(&serialize(&block), block.block_hash()),
                    "only we refuse {what} ({reason}): {tx:?}"
                );
                Err(reason)
            }
        }
    }

    /// A next block that holds `tx` whatever we think of it, and has no other fault.
    pub fn forced_block(&self, tx: &Transaction) -> bitcoin::Block {
        let mut block = self.ours.draft(self.now_us).seal(self.wallet.script().clone()).to_bitcoin();
        block.txdata.push(tx.clone());
        let commitment = bitcoin::Block::compute_witness_commitment(&block.witness_root().unwrap(), &[0; 32]);
        block.txdata[0].output[1].script_pubkey.as_mut_bytes()[6..].copy_from_slice(commitment.as_ref());
        block.header.merkle_root = block.compute_merkle_root().unwrap();
        while block.header.validate_pow(block.header.target()).is_err() {
            block.header.nonce += 1;
        }
        block
    }
}
