//! The folder in which one release leaves its work for another, where the rules change.

use std::path::{Path, PathBuf};

use anyhow::{Error, Result};
use federation::rules::OtherRules;
use tempfile::TempDir;

/// How the folder's name begins. No other folder is deleted.
const PREFIX: &str = "custody-scratch-";

/// It is made only when there is something to leave.
#[derive(clap::Args)]
pub struct Scratch {
    /// The folder in which one release leaves its work for another.
    #[arg(long = "scratch", id = "scratch", hide = true, overrides_with = "scratch")]
    folder: Option<PathBuf>,
}

impl Scratch {
    /// The folder, if there is one yet.
    pub fn path(&self) -> Option<&Path> {
        self.folder.as_deref()
    }

    /// The folder, which is made if need be.
    pub fn create(&mut self) -> Result<&Path> {
        let folder =
            self.folder.take().map_or_else(|| TempDir::with_prefix(PREFIX).map(TempDir::keep), Ok)?;
        Ok(self.folder.insert(folder))
    }

    /// For the release that ends the command.
    pub fn remove(self) {
        let is_ours =
            |folder: &PathBuf| folder.file_name().is_some_and(|it| it.to_string_lossy().starts_with(PREFIX));
        let _best_effort = self.folder.filter(is_ours).map(service::disk::remove);
    }
}

/// Whether this failed only because another release must go on.
pub fn needs_another_release<T>(outcome: &Result<T>) -> bool {
    outcome.as_ref().is_err_and(|error: &Error| error.chain().any(|cause| cause.is::<OtherRules>()))
}
