//! All fuzz targets, in one program. `FUZZ_TARGET` picks one, and `lab/fuzz/run` does the rest.
//!
//! Each target makes valid inputs at start-up, so that the search begins behind the signatures and checksums.

#![no_main]

mod fixtures;
mod targets;

// The ideal members and ledger of the state machine's own tests, which check the books and P1 after every block.
#[allow(dead_code)]
#[path = "../../../crates/federation/tests/federation/history.rs"]
mod history;
#[allow(dead_code)]
#[path = "../../../crates/federation/tests/federation/members.rs"]
mod members;
#[allow(dead_code)]
#[path = "../../../crates/federation/tests/federation/world.rs"]
mod world;

use std::{env, fs, path::Path, sync::LazyLock};

// For `targets::link`, which borrows a module that is private to the signer.
use signer::Lane;

use crate::targets::Target;

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").expect("FUZZ_TARGET is set");
    targets::ALL.iter().find(|target| target.name == name).expect("FUZZ_TARGET names a target")
});

fn sow() {
    let Some(corpus) = env::var_os("FUZZ_CORPUS") else { return };
    for (index, seed) in (TARGET.seeds)().into_iter().enumerate() {
        fs::write(Path::new(&corpus).join(format!("seed-{index}")), seed).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(init: sow(), |bytes: &[u8]| (TARGET.run)(bytes));
