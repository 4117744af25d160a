//! Tells the folder that a node last worked from apart from a new one, and from a backup that was put in its place or written over it.
//!
//! No program can set the time at which a file last *changed*, its `ctime`. So a restore that writes every file shows in that of a
//! stamp, which the node never touches. One that writes only the files that differ goes by their times of modification, and sets
//! those back, so the folder has then changed after its last write. An image of the whole disk shows neither, so an intact seal
//! proves nothing. A broken one is a reason to wait.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

/// A file that names one folder on one file system.
#[derive(Clone, Debug)]
pub struct Seal {
    /// Holds the seal. The stamp lies beside it.
    pub file: PathBuf,
    /// What it vouches for.
    pub folder: PathBuf,
}

impl Seal {
    /// Whether the folder is the very one that was sealed, as the node left it. Writes hide a restore, so this must come before them,
    /// and it removes a broken seal. It blocks.
    pub fn check(&self) -> io::Result<bool> {
        let is_intact = || {
            let (modified_s, changed_s) = newest_times(&self.folder)?;
            // A renamed file and its folder may get their times in different seconds.
            io::Result::Ok(fs::read_to_string(&self.file)? == self.identity()? && changed_s <= modified_s + 1)
        };
        if is_intact().unwrap_or(false) {
            return Ok(true);
        }
        if self.file.try_exists()? {
            tracing::warn!(folder = %self.folder.display(), "this folder was copied, restored or given other permissions");
            fs::remove_file(&self.file).map_err(|error| crate::explain(self.file.display(), error))?;
            crate::sync_folder(crate::folder_of(&self.file))?;
        }
        Ok(false)
    }

    /// Says durably that the folder lacks nothing that an earlier one had. It blocks.
    pub fn set(&self) -> io::Result<()> {
        crate::write_atomically(self.stamp(), "\n")?;
        fs::File::open(self.stamp())?.sync_all()?;
        crate::write_atomically(&self.file, self.identity()?)
    }

    fn stamp(&self) -> PathBuf {
        self.file.with_extension("stamp")
    }

    fn identity(&self) -> io::Result<String> {
        let (folder, stamp) = (fs::metadata(&self.folder)?, fs::metadata(self.stamp())?);
        // Some file systems do not record it.
        let born = folder.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
        let born = born.unwrap_or_default().as_nanos();
        Ok(format!("{} {born} {} {}\n", folder.ino(), stamp.ctime(), stamp.ctime_nsec()))
    }
}

/// The latest `mtime` and the latest `ctime` of this path and all below it.
fn newest_times(path: &Path) -> io::Result<(i64, i64)> {
    let own = fs::metadata(path)?;
    let mut newest = (own.mtime(), own.ctime());
    if own.is_dir() {
        for entry in fs::read_dir(path)? {
            let (modified, changed) = newest_times(&entry?.path())?;
            newest = (newest.0.max(modified), newest.1.max(changed));
        }
    }
    Ok(newest)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// Whether the seal of `data` outlasts this script, and a write after it.
    fn outlasts(script: &str) -> bool {
        let root = tempfile::tempdir().unwrap();
        let run = |script: &str| {
            assert!(Command::new("sh").args(["-ec", script]).current_dir(&root).status().unwrap().success());
        };
        let seal = Seal { file: root.path().join("data/seal"), folder: root.path().join("data/records") };
        run("mkdir -p data/records/0; echo old > data/records/0/1");
        assert!(!seal.check().unwrap());
        seal.set().unwrap();
        run(
            "cp -a data backup; until [ data/records/0/1 -nt data/seal ]; do echo new >> data/records/0/1; done",
        );
        run(script);
        let is_intact = seal.check().unwrap();
        run("echo later > data/records/0/9");
        assert_eq!(seal.check().unwrap(), is_intact);
        is_intact
    }

    #[test]
    fn a_seal_outlasts_writes_and_a_move_but_no_copy() {
        assert!(outlasts("mv data/records/0/1 data/records/0/1-2; mv data moved; mv moved data"));
        assert!(!outlasts("rm -r data; cp -a backup data"));
    }

    #[test]
    fn a_backup_that_is_written_over_the_folder_breaks_the_seal() {
        assert!(!outlasts("cp -a backup/. data"));
        assert!(!outlasts("cp -r backup/. data"));
        // As `rsync -a` does, with an older backup.
        assert!(!outlasts(
            "cp backup/records/0/1 data/records/0; find data/records -exec touch -t 202001010000 {} +"
        ));
    }
}
