//! What ends a signer's process.

use std::io;

/// Why a signer cannot start, or has stopped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Keys(#[from] keys::Error),
    #[error(transparent)]
    Log(#[from] follower::Error),
    #[error(transparent)]
    Ledger(#[from] chain::Error),
    #[error("the ledger node is on the network {theirs:?}, and the federation on {ours:?}")]
    WrongNetwork { ours: &'static str, theirs: String },
}
