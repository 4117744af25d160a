//! A custodian's signature on a motion, as a file that travels from the cold machine to the log.

use std::path::Path;

use anyhow::{Context, Result, bail};
use federation::governance::Motion;
use federation::{Body, Digest, Entry, Key, Statement};
use serde::{Deserialize, Serialize};
use service::files;

use crate::genesis::check_federation;

/// One custodian's vote: a log entry, which anyone may carry to the log.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub(super) federation: Digest,
    #[serde(with = "hex")]
    pub(super) entry: Vec<u8>,
}

/// An approval whose signature has been checked.
pub struct Vote {
    pub(super) custodian: Key,
    pub(super) motion: Motion,
    pub(super) entry: Entry,
    pub(super) bytes: Vec<u8>,
}

impl Vote {
    /// Whether it is this custodian's, for this motion.
    pub fn is_by(&self, custodian: &Key, motion: &Motion) -> bool {
        self.custodian == *custodian && self.motion == *motion
    }
}

impl Approval {
    /// Writes a new file.
    pub fn write(&self, path: &Path) -> Result<()> {
        files::write(
            path,
            "A custodian's approval. Anyone can hand it in with `custody motion submit`.",
            self,
        )
    }

    /// Reads an approval for this federation.
    pub fn read(path: &Path, federation: &Digest) -> Result<Vote> {
        let approval: Self = files::read(path, "an approval")?;
        check_federation(path, &approval.federation, federation)?;
        let entry = Entry::open(&approval.entry, federation).with_context(|| path.display().to_string())?;
        let Body::Statement(Statement::Propose(motion)) = entry.body() else {
            bail!("{} approves no motion", path.display())
        };
        Ok(Vote { custodian: *entry.author(), motion: motion.clone(), entry, bytes: approval.entry })
    }
}
