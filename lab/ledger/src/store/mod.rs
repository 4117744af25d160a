//! What survives a crash: two append-only files.
//!
//! - `chain` holds every change to the chain. Each is synced before it is applied, so no one ever sees a block
//!   that a power cut could take back.
//! - `record` holds every verdict. Each is written before it is answered, which survives `kill -9`, and synced
//!   within a second and before the next block, so that no submission waits for the disk.
//!
//! The mempool is lost, as it is when Core crashes: senders must send again. The faucet does so for its own.

mod changes;
mod frames;
mod record;
mod reports;

use std::collections::HashSet;

use anyhow::Context;
use service::DataDir;

pub use changes::{ChainFile, Step};
pub use frames::Syncer;
pub use record::{Record, Rows, Verdict};
pub use reports::Reports;

use crate::model::{Ledger, Limits, Tx, faucet};

/// Rebuilds the ledger from its folder.
pub fn open(folder: &DataDir, limits: Limits) -> anyhow::Result<(Ledger, ChainFile, Record, Reports)> {
    let cannot_read = |name| format!("cannot read {}", folder.join(name).display());
    let mut ledger = Ledger::new(limits);
    let mut evicted = HashSet::new();
    let chain =
        ChainFile::open(&folder.join("chain"), &mut ledger, &mut evicted).context(cannot_read("chain"))?;
    let mut reports = Reports::default();
    let record = Record::open(&folder.join("record"), |row, bytes| {
        reports.replay(row);
        let was_waiting = row.reason.is_none() && ledger.chain().height_of(row.txid).is_none();
        if let Some(bytes) = bytes
            && row.user == faucet::USER
            && was_waiting
            && !evicted.contains(&row.txid)
        {
            ledger.restore(Tx::decode(bytes)?, row.unix_us);
        }
        Ok(())
    })
    .context(cannot_read("record"))?;
    service::sync_folder(folder.path())?;
    Ok((ledger, chain, record, reports))
}

/// How much of the disk the chain takes.
pub fn chain_bytes(folder: &DataDir) -> u64 {
    folder.join("chain").metadata().map_or(0, |file| file.len())
}
