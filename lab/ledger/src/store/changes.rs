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

/// What one frame holds.
pub enum Step {
    Change(Change),
    Evict(Vec<Txid>),
}

impl Step {
    /// Reads the frame that follows those that made this `tip`.
    pub fn decode(payload: &[u8], (tip, height): (BlockHash, u32)) -> anyhow::Result<Self> {
        Ok(Self::Change(match postcard::from_bytes(payload)? {
            Stored::Extend { header, transactions, fillers } => {
                let transactions =
                    transactions.iter().map(|tx| Tx::decode_verified(tx)).collect::<Result<_, _>>()?;
                let block = Block::new(deserialize(&header)?, height + 1, transactions, fillers);
                ensure!(block.header.prev_blockhash == tip, "a block is out of place");
                Change::Extend(block)
            }
            Stored::Invalidate(hash) => Change::Invalidate(hash),
            Stored::Reconsider(hash) => Change::Reconsider(hash),
            Stored::Evict(txids) => return Ok(Self::Evict(txids)),
        }))
    }
}

pub struct ChainFile {
    frames: Frames,
    offsets: Vec<u64>,
}

impl ChainFile {
    /// Replays the file into an empty `ledger`, and notes every transaction that was ever evicted.
    pub(super) fn open(
        path: &Path,
        ledger: &mut Ledger,
        evicted: &mut HashSet<Txid>,
    ) -> anyhow::Result<Self> {
        let mut offsets = Vec::new();
        let frames = Frames::open(path, Torn::LastFrame, |offset, payload| {
            match Step::decode(payload, (ledger.chain().tip().hash(), ledger.chain().height()))? {
                Step::Change(change) => ledger.replay(&change),
                Step::Evict(txids) => evicted.extend(txids),
            }
            offsets.push(offset);
            Ok(())
        })?;
        Ok(Self { frames, offsets })
    }

    /// How many frames it has.
    pub fn count(&self) -> usize {
        self.offsets.len()
    }

    /// The frames from index `from` to the present end. Reading them holds up no writer.
    pub fn frames(&self, from: usize) -> impl Iterator<Item = anyhow::Result<Vec<u8>>> + use<> {
        let (reader, offsets) = (self.frames.reader(), self.offsets.get(from..).unwrap_or_default().to_vec());
        offsets.into_iter().map(move |offset| Ok(reader.frame(offset)?.0))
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
        self.offsets.push(self.frames.append(&postcard::to_stdvec(stored)?)?);
        Ok(self.frames.syncer().sync()?)
    }
}
