//! Tells the folder that a node last worked from apart from a new one, and from a backup that was put in its place.
//!
//! A copy cannot have the original's inode and time of birth. An image of the whole disk does, and so does a folder whose files
//! were overwritten in place, so an intact seal proves nothing. A broken one is a reason to wait.

use std::{fs, io, os::unix::fs::MetadataExt, path::PathBuf, time::UNIX_EPOCH};

/// A file that names one folder on one file system.
#[derive(Clone, Debug)]
pub struct Seal {
    /// Holds the seal.
    pub file: PathBuf,
    /// What it vouches for.
    pub folder: PathBuf,
}

impl Seal {
    /// Whether the folder is the very one that was sealed. It blocks.
    pub fn is_intact(&self) -> bool {
        matches!((fs::read_to_string(&self.file), self.identity()), (Ok(sealed), Ok(found)) if sealed == found)
    }

    /// Says durably that the folder lacks nothing that an earlier one had. It blocks.
    pub fn set(&self) -> io::Result<()> {
        if self.is_intact() { Ok(()) } else { crate::write_atomically(&self.file, self.identity()?) }
    }

    fn identity(&self) -> io::Result<String> {
        let folder =
            fs::metadata(&self.folder).map_err(|error| crate::explain(self.folder.display(), error))?;
        // Some file systems do not record it.
        let born = folder.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(format!("{} {}\n", folder.ino(), born.unwrap_or_default().as_nanos()))
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_seal_outlasts_writes_and_a_move_but_no_copy() {
        let root = tempfile::tempdir().unwrap();
        let [data, moved, copy] = ["data", "moved", "copy"].map(|name| root.path().join(name));
        let seal = |at: &PathBuf| Seal { file: at.join("seal"), folder: at.join("records") };
        fs::create_dir_all(data.join("records")).unwrap();
        assert!(!seal(&data).is_intact());
        seal(&data).set().unwrap();
        fs::write(data.join("records/1"), "block").unwrap();
        fs::rename(&data, &moved).unwrap();
        assert!(Command::new("cp").arg("-a").args([&moved, &copy]).status().unwrap().success());
        assert!(seal(&moved).is_intact() && !seal(&copy).is_intact());
    }
}
