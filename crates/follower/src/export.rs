//! Saving the log for an offline audit. `docs/bulletin.md` gives the format.

use std::path::Path;

use bulletin::export;
use federation::Position;

use crate::{Error, Federation};

impl Federation {
    /// Saves the log with its certificates, from its start to `until` or its present end, and says which.
    pub async fn export(&self, until: Option<Position>, path: &Path) -> Result<Position, Error> {
        let last = match until {
            Some(last) => last,
            None => self.live_position().await?,
        };
        // The export itself would wait for ever for a block that is not there.
        let check = async {
            let end = self.live_position().await?;
            if end < last { Err(Error::NotYetFinal { wanted: last, end }) } else { Ok(()) }
        };
        tokio::select! {
            Err(error) = check => {
                let _ = std::fs::remove_file(path.with_added_extension("partial"));
                Err(error)
            }
            written = export::write(&self.cluster, 1..=last.0, path) => match written {
                Ok(()) => Ok(last),
                Err(export::Error::Fork(fork)) => Err(fork.into()),
                Err(error) => Err(Error::file(path, error)),
            },
        }
    }
}
