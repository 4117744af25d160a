//! Where a command prepares its output. A draft with a fixed name could be some other file of the operator's, or of another run.

use std::{
    fs,
    path::{Path, PathBuf},
};

use crate::Error;

/// A new folder beside the output, which goes when this is dropped.
pub struct Drafts {
    folder: PathBuf,
    output: PathBuf,
    lock: Option<fs::File>,
}

impl Drafts {
    /// A folder for one run of a command.
    pub fn beside(output: &Path) -> Result<Self, Error> {
        Self::numbered(output, rand::random())
    }

    /// The folder of the node with this key, which thus leaves no more than one behind however often it is killed.
    pub fn of_node(output: &Path, key: &[u8; 32]) -> Result<Self, Error> {
        Self::numbered(output, u64::from_be_bytes(*key.first_chunk().expect("a key is longer")))
    }

    fn numbered(output: &Path, number: u64) -> Result<Self, Error> {
        let folder = service::folder_of(output).join(format!("drafts-{number:016x}"));
        let _left_behind = service::disk::remove(&folder);
        // A mistyped path, or an archive that is not mounted, must not come into being.
        service::folder_of(output).metadata().map_err(|error| Error::file(output, error))?;
        service::disk::create_folder(&folder).map_err(|error| Error::file(output, error))?;
        Ok(Self { folder, output: output.into(), lock: None })
    }

    /// Waits until no other run is alone in the output's folder, and keeps them waiting until this is dropped. What this run then
    /// finds at the output is what it replaces. It blocks.
    pub fn alone(mut self) -> Result<Self, Error> {
        let folder = fs::File::open(service::disk::folder_of(&self.output));
        let locked = folder.and_then(|folder| folder.lock().map(|()| folder));
        self.lock = Some(locked.map_err(|error| Error::file(&self.output, error))?);
        Ok(self)
    }

    /// Where to write a draft.
    pub fn file(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }

    /// Makes these bytes the output.
    pub fn write(&self, bytes: &[u8]) -> Result<(), Error> {
        let draft = self.file("whole");
        service::write_atomically(&draft, bytes)?;
        self.publish(&draft)
    }

    /// Makes this draft the output: whole, durable and public.
    pub fn publish(&self, draft: &Path) -> Result<(), Error> {
        Ok(service::disk::publish(draft, &self.output)?)
    }
}

impl Drop for Drafts {
    fn drop(&mut self) {
        let _best_effort = service::disk::remove(&self.folder);
    }
}
