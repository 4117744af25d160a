//! The file of changes to the chain.

use std::collections::HashSet;
use std::path::Path;

use anyhow::ensure;
use bitcoin::consensus::{deserialize, serialize};
use bitcoin::{BlockHash, Txid};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::frames::{Frames, Torn};
use crate::model::faucet::Filler;
use crate::model::{Block, Change, Ledger, Tx};

#[derive(Serialize, Deserialize)]
enum Stored {
    Extend {
        header: Bytes,
        transactions: Vec<Bytes>,
        fillers: Vec<Filler>,
    },
    Invalidate(BlockHash),
    Reconsider(BlockHash),
    /// So that the faucet does not send again, after a restart, what a test has dropped on purpose.
    Evict(Vec<Txid>),
}

pub struct ChainFile(Frames);

impl ChainFile {
    /// Replays the file into an empty `ledger`, and notes every transaction that was ever evicted.
    pub(super) fn open(
        path: &Path,
        ledger: &mut Ledger,
        evicted: &mut HashSet<Txid>,
    ) -> anyhow::Result<Self> {
        let frames = Frames::open(path, Torn::LastFrame, |_, payload| {
            match postcard::from_bytes(payload)? {
                Stored::Extend { header, transactions, fillers } => {
                    let transactions =
                        transactions.iter().map(|tx| Tx::decode_verified(tx)).collect::<Result<_, _>>()?;
                    let block =
                        Block::new(deserialize(&header)?, ledger.chain().height() + 1, transactions, fillers);
                    ensure!(
                        block.header.prev_blockhash == ledger.chain().tip().hash(),
                        "a block is out of place"
                    );
                    ledger.replay(&Change::Extend(block));
                }
                Stored::Invalidate(hash) => ledger.replay(&Change::Invalidate(hash)),
                Stored::Reconsider(hash) => ledger.replay(&Change::Reconsider(hash)),
                Stored::Evict(txids) => evicted.extend(txids),
            }
            Ok(())
        })?;
        Ok(Self(frames))
    }

    /// Durable once this returns.
    pub fn append(&mut self, change: &Change) -> anyhow::Result<()> {
        self.write(&match change {
            Change::Extend(block) => Stored::Extend {
                header: serialize(&block.header).into(),
                transactions: block.transactions.iter().map(|tx| tx.encode().into()).collect(),
                fillers: block.fillers.clone(),
            },
            Change::Invalidate(hash) => Stored::Invalidate(*hash),
            Change::Reconsider(hash) => Stored::Reconsider(*hash),
        })
    }

    /// Durable once this returns.
    pub fn note_evicted(&mut self, txids: Vec<Txid>) -> anyhow::Result<()> {
        self.write(&Stored::Evict(txids))
    }

    fn write(&mut self, stored: &Stored) -> anyhow::Result<()> {
        self.0.append(&postcard::to_stdvec(stored)?)?;
        Ok(self.0.syncer().sync()?)
    }
}
