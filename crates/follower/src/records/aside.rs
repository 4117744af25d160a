//! The records that a signer leaves behind at a cut.
//!
//! They must not be its anchor, since they may be of another branch. But they may also be the last copy of confirmed blocks. So
//! they go to `before-cut-TERM/records`, where only the commands that mend a cut's file or an archive look.

use std::path::Path;

use federation::Term;

use super::{Records, Segment, names};
use crate::Error;

const PREFIX: &str = "before-cut-";

impl Records {
    /// Those in this data folder, and then those that each cut has set aside.
    pub fn with_those_set_aside(data_dir: &Path) -> Result<Vec<Self>, Error> {
        let aside = names(data_dir)?.into_iter().filter(|name| name.starts_with(PREFIX));
        Ok([Self::at(data_dir)].into_iter().chain(aside.map(|name| Self::at(&data_dir.join(name)))).collect())
    }

    /// Copies aside each segment that [`Self::drop_after`] may shorten. `term` is the one that the cut begins. It blocks.
    pub fn copy_aside(&self, (volume, height): (u64, u64), term: Term) -> Result<(), Error> {
        let aside = Self::at(&self.folder.with_file_name(format!("{PREFIX}{term}")));
        let volumes = self.volumes()?;
        let _lock = volumes.first().map(|_| self.lock()).transpose()?;
        for number in volumes {
            for Segment { last, path, .. } in self.segments(number)? {
                let copy = aside.volume_folder(number).join(path.file_name().expect("a segment has a name"));
                let goes = (number, last.unwrap_or(u64::MAX)) > (volume, height);
                // After a crash, the copy may be the longer of the two.
                if goes && !copy.try_exists()? {
                    let bytes = std::fs::read(&path).map_err(|error| Error::file(&path, error))?;
                    service::disk::create_folder(aside.volume_folder(number))?;
                    service::disk::write_atomically(&copy, bytes)?;
                    tracing::warn!(path = %copy.display(), "these records may hold blocks that the cut's file lacks, and are set aside");
                }
            }
        }
        Ok(())
    }
}
