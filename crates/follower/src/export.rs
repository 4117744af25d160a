//! Saving the log for an offline audit. `docs/bulletin.md` gives the format.

use std::{path::Path, time::Duration};

use bulletin::export;
use federation::Position;

use crate::{Error, Federation, genesis::PATIENCE};

/// A log that has not been seen to grow for this long is saved as it stands.
const STANDS_STILL_AFTER: Duration = Duration::from_secs(5);

/// What an export holds.
#[derive(Clone, Copy, Debug)]
pub struct Exported {
    /// Its last position.
    pub position: Position,
    /// Whether the log was seen to grow. If not, replicas that did not answer may have more of it.
    pub growing: bool,
}

impl Federation {
    /// Saves the log with its certificates, from its start to `until` or its present end.
    pub async fn export(&self, until: Option<Position>, path: &Path) -> Result<Exported, Error> {
        let (end, growing) = self.end().await?;
        let position = until.unwrap_or(end);
        if end < position {
            return Err(Error::NotYetFinal { wanted: position, end });
        }
        match export::write(&self.cluster(), 1..=position.0, path, PATIENCE).await {
            Ok(()) => Ok(Exported { position, growing }),
            Err(export::Error::Fork(fork)) => Err(fork.into()),
            Err(error) => Err(Error::file(path, error)),
        }
    }

    /// How far the log goes, and whether it grows. Evidence is wanted most when it does not.
    async fn end(&self) -> Result<(Position, bool), Error> {
        let as_it_stands = async {
            tokio::time::sleep(STANDS_STILL_AFTER).await;
            self.cluster().certified_height().await
        };
        tokio::select! {
            live = self.live_position() => Ok((live?, true)),
            Some(height) = as_it_stands => Ok((Position(height), false)),
        }
    }
}
