//! Saving the log for an offline audit. `docs/bulletin.md` gives the format.

use std::{
    fs::{self, File},
    io,
    path::Path,
    time::Duration,
};

use bulletin::export;
use federation::{Position, Timestamp, Volume, succession::Succession};
use tokio::time::timeout;

use crate::{
    Error, Federation, Reader,
    genesis::PATIENCE,
    snapshots::{self, Snapshot},
};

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
    /// Saves the log with its certificates, from its start to `until` or its present end. A volume that is in the
    /// archive is copied from there, and whole.
    pub async fn export(&self, until: Option<Position>, path: &Path) -> Result<Exported, Error> {
        let Exported { position: end, growing } = self.find_end().await?;
        let wanted = until.unwrap_or(end);
        if end < wanted {
            return Err(Error::NotYetFinal { wanted, end });
        }
        let failed = |error: io::Error| Error::file(path, error);
        let (draft, part) = (path.with_added_extension("draft"), path.with_added_extension("part"));
        let (mut file, mut position) = (File::create(&draft).map_err(failed)?, Position(0));
        for volume in self.volumes().iter().take_while(|volume| volume.base < wanted) {
            let (archived, end) = (self.archived(volume), self.end_of(volume).unwrap_or(wanted));
            position = if archived.is_some() { end } else { end.min(wanted) };
            if archived.is_none() {
                self.save_volume(volume, position, &part).await?;
            }
            io::copy(&mut File::open(archived.as_ref().unwrap_or(&part)).map_err(failed)?, &mut file)
                .map_err(failed)?;
            let _ = fs::remove_file(&part);
        }
        file.sync_all().and_then(|()| fs::rename(draft, path)).map_err(failed)?;
        Ok(Exported { position, growing })
    }

    /// Saves one volume from its replicas, up to this position.
    pub(crate) async fn save_volume(
        &self,
        volume: &Volume,
        last: Position,
        path: &Path,
    ) -> Result<(), Error> {
        match export::write(&self.cluster_of(volume), 1..=last.since(volume.base), path, PATIENCE).await {
            Err(export::Error::Fork(fork)) => Err(fork.into()),
            other => other.map_err(|error| Error::file(path, error)),
        }
    }

    /// Learns every volume, how far the last goes, and whether it grows. Evidence is wanted most when the log stands
    /// still or the books are in dispute, so this follows only the [`Succession`].
    pub(crate) async fn find_end(&self) -> Result<Exported, Error> {
        self.check_replicas().await?;
        let mut unaided = self.clone();
        unaided.recovery = None;
        let Snapshot { state, hash } = snapshots::starting_point(&unaided, None, Position(u64::MAX)).await?;
        let (mut succession, mut reader) = (Succession::after(&state), Reader::after(self, &state, hash));
        let mut end = Exported { position: state.position(), growing: false };
        while !end.growing {
            let patience = if end.position == Position(0) { PATIENCE } else { STANDS_STILL_AFTER };
            let Ok(block) = timeout(patience, reader.next()).await else { break };
            let block = block?;
            succession.apply(&block.hash, Timestamp(block.timestamp_ms), &block.entries);
            reader.turn_to(succession.volume());
            end = Exported { position: Position(block.height), growing: reader.is_caught_up() };
        }
        if end.position == Position(0) { Err(Error::Unreachable) } else { Ok(end) }
    }
}
