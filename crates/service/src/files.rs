//! The public files that operators pass around. They are TOML, and none is ever overwritten.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, anyhow, bail};
use serde::{Serialize, de::DeserializeOwned};

use crate::disk::{self, Draft};

/// Who may read a file.
#[derive(Clone, Copy)]
pub enum Readers {
    /// It holds a password.
    Owner = 0o600,
    /// It is public.
    Anyone = 0o644,
}

impl Readers {
    /// The same as a mode.
    pub fn permissions(self) -> fs::Permissions {
        fs::Permissions::from_mode(self as u32)
    }
}

/// Reads a file that should be `what`, such as "a member's card".
pub fn read<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    let problem = |error: toml::de::Error| error.message().trim().replace('\n', "; ");
    toml::from_str(&read_text(path)?)
        .map_err(|error| anyhow!("{} is not {what}: {}", path.display(), problem(error)))
}

/// Reads a file, and names it in the error.
pub fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Writes a new public file, under a comment that says what it is.
pub fn write(path: &Path, comment: &str, value: &impl Serialize) -> Result<()> {
    create(path, format!("# {comment}\n\n{}", toml::to_string(value)?).as_bytes(), Readers::Anyone)
}

/// Creates a file, whole and durably. Finding the same bytes there is no error, so a command can be run again.
pub fn create(path: &Path, bytes: &[u8], readers: Readers) -> Result<()> {
    match draft(path, bytes, readers).and_then(Draft::create) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => match fs::read(path) {
            Ok(existing) if existing == bytes => Ok(disk::sync(path)?),
            _ => bail!("{} exists already with other contents; choose another name", path.display()),
        },
        outcome => outcome.with_context(|| format!("cannot write {}", path.display())),
    }
}

/// The same for a file that may be replaced: a configuration, or a client's memory. The same bytes leave it untouched.
pub fn replace(path: &Path, bytes: &[u8], readers: Readers) -> Result<()> {
    if fs::read(path).is_ok_and(|existing| existing == bytes) {
        return Ok(disk::sync(path)?);
    }
    draft(path, bytes, readers)
        .and_then(Draft::replace)
        .with_context(|| format!("cannot write {}", path.display()))
}

fn draft(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<Draft> {
    let draft = Draft::of(path, bytes)?;
    draft.file().set_permissions(readers.permissions()).map(|()| draft)
}
