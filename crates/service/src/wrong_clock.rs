//! Lets a fault test set a node's clock wrong. A production build has none of this.

use std::{fs::File, os::unix::fs::FileExt, sync::LazyLock};

// Fault tests set it to show what a wrong clock does to one node. Unset, the clock is true, and a production build has
// no such hook (journal/32-production-and-the-lab.md).
/// This environment variable names a file whose first 8 bytes (little-endian, signed) say by how many milliseconds
/// the process's clock is wrong. It is read at each look, so the clock can jump.
pub const CLOCK_ERROR_FILE: &str = "CUSTODY_TEST_CLOCK_ERROR_FILE";

pub(crate) fn error_ms() -> i64 {
    static FILE: LazyLock<Option<File>> =
        LazyLock::new(|| File::open(std::env::var_os(CLOCK_ERROR_FILE)?).ok());
    let mut bytes = [0; 8];
    FILE.as_ref()
        .and_then(|file| file.read_exact_at(&mut bytes, 0).ok())
        .map_or(0, |()| i64::from_le_bytes(bytes))
}
