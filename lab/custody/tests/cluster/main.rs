//! Whole federations of real processes, seen from outside. `docs/testing.md` describes the harness.

#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

mod bench;
mod busy;
mod checker;
mod confirmation;
mod demo;
mod devnet;
mod hardening;
mod keys;
mod present;
mod proxy;
mod recovery;
mod scenarios;
mod spoilers;

use std::process::{Command, Output};

use serde_json::Value;

/// The binary under test.
const CUSTODY: &str = env!("CARGO_BIN_EXE_custody");

/// Runs a command to its end, which must be the given exit code.
fn run(command: &mut Command, code: i32) -> Output {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(code), "{command:?}:\n{}", String::from_utf8_lossy(&output.stderr));
    output
}

/// What a successful command prints with `--json`.
fn json(command: &mut Command) -> Value {
    serde_json::from_slice(&run(command.arg("--json"), 0).stdout).unwrap()
}
