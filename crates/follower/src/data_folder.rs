//! A data folder belongs to one federation, so a node with the wrong genesis file cannot spoil it.

use std::{fs, path::Path};

use crate::{Error, Federation, cut, files::blocking};

/// An empty file in a data folder has this name, followed by the federation's id.
const MARK: &str = "federation-";

impl Federation {
    /// Marks a data folder as this federation's. With the wrong genesis file it fails, and touches nothing.
    pub async fn claim(&self, data_dir: &Path) -> Result<(), Error> {
        self.check_folder(data_dir)?;
        let mark = data_dir.join(format!("{MARK}{}", self.genesis.id));
        // Only a first start asks, so that nothing the replicas say can stop a node from coming back.
        if !mark.exists() {
            self.check_replicas().await?;
            self.check_cuts_of_the_bookmark().await?;
            cut::notes::note_all(self, data_dir)?;
        }
        Ok(service::disk::open(mark).map(drop)?)
    }

    /// Only a new folder takes a cut with no way to replay to it, so a start that lacks the file must leave the folder new.
    async fn check_cuts_of_the_bookmark(&self) -> Result<(), Error> {
        if self.bookmarks()?.is_empty() {
            return Ok(());
        }
        let federation = self.clone();
        blocking(move || {
            // Whoever starts from the bookmark tells of its other faults.
            let newest = federation.open_bookmark(|_| true, &federation.opening_state()?).ok().flatten();
            newest.map_or(Ok(()), |it| federation.check_cuts_of(&it.state))
        })
        .await
    }

    /// Fails if a data folder is another federation's.
    pub fn check_folder(&self, data_dir: &Path) -> Result<(), Error> {
        let own = format!("{MARK}{}", self.genesis.id);
        let failed = |error| Error::file(data_dir, error);
        for file in fs::read_dir(data_dir).map_err(failed)? {
            let name = file.map_err(failed)?.file_name().to_string_lossy().into_owned();
            if let Some(other) = name.strip_prefix(MARK).filter(|_| name != own) {
                return Err(Error::file(
                    data_dir,
                    format!("it holds the data of another federation, {other}"),
                ));
            }
        }
        Ok(())
    }

    /// Fails if the replicas say that they serve another federation. It does not wait for those that are down.
    pub async fn check_replicas(&self) -> Result<(), Error> {
        // Replicas say the same of a volume that they have pruned.
        let needs_them = self.cuts.is_empty() && self.starting_files()?.is_empty();
        // The archive comes last, since its storage may hang.
        if needs_them && self.cluster().is_foreign().await && !self.has_archive() {
            Err(Error::Foreign(self.genesis.id))
        } else {
            Ok(())
        }
    }
}
