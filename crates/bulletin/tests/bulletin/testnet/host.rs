//! Faults of a replica's host. They are played inside the C library, so they reach every crate, and need no root.

use std::{
    fs,
    io::Write,
    path::PathBuf,
    process::{Command, Stdio},
};

use super::Testnet;

impl Testnet {
    /// The processes that start from now on run with `host.c`.
    pub fn on_faulty_hosts(mut self) -> Self {
        let library = self.path("host.so");
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-x", "c", "-", "-ldl", "-o"]).arg(&library);
        let mut compiler = compiler.stdin(Stdio::piped()).spawn().unwrap();
        compiler.stdin.take().unwrap().write_all(include_bytes!("host.c")).unwrap();
        assert!(compiler.wait().unwrap().success());
        self.environment.push(("LD_PRELOAD", library));
        self
    }

    /// Sets the system's clock ahead of the true time, for this running replica.
    pub fn set_clock(&self, index: usize, ahead_s: u64) {
        fs::File::create(self.clock_file(index)).unwrap().set_len(ahead_s).unwrap();
    }

    /// Makes this replica's disk hang so many syncs after it next stores a block, until [`Self::mend_disk`].
    pub fn hang_disk(&self, index: usize, syncs: usize) {
        service::write_atomically(self.hang_file(index), vec![0; syncs]).unwrap();
    }

    pub fn disk_has_hung(&self, index: usize) -> bool {
        self.hang_file(index).with_extension("begun").exists()
    }

    pub fn mend_disk(&self, index: usize) {
        fs::remove_file(self.hang_file(index)).unwrap();
    }

    /// From now on, each sync of every replica takes this much longer.
    pub fn slow_disks(&self, by_ms: usize) {
        (0..self.setups.len()).for_each(|index| self.slow_disk(index, by_ms));
    }

    pub fn slow_disk(&self, index: usize, by_ms: usize) {
        service::write_atomically(self.slow_file(index), vec![0; by_ms]).unwrap();
    }

    pub(super) fn slow_file(&self, index: usize) -> PathBuf {
        self.path(&format!("slow-{index}"))
    }

    pub(super) fn hang_file(&self, index: usize) -> PathBuf {
        self.path(&format!("hang-{index}"))
    }

    pub(super) fn clock_file(&self, index: usize) -> PathBuf {
        self.path(&format!("clock-{index}"))
    }
}
