//! Why a gateway did not start, or had to stop.

use crate::index;

/// Every one of these ends the process.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each says it in its own words")]
pub enum Error {
    #[error(transparent)]
    Config(#[from] service::config::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Follower(#[from] follower::Error),
    #[error(transparent)]
    Index(#[from] index::Error),
}
