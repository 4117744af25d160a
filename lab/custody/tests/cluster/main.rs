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
mod ledger_nodes;
mod present;
mod proxy;
mod recovery;
mod scenarios;
mod spoilers;
mod strains;

use std::process::{Command, Output};

use anyhow::Result;
use harness::{Devnet, eventually};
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

/// An audit of the live log, which must pass and list the same epochs as the first gateway. A retired key may be inherited
/// at any moment, so the lists are compared only if the gateway's stayed the same while the audit ran.
async fn audit(devnet: &Devnet) -> Result<Value> {
    let epochs = async || anyhow::Ok(serde_json::to_value(devnet.gateway(0).epochs().await?.items)?);
    let attempt = async || {
        let before = epochs().await?;
        let report = json(&mut devnet.custody(&["audit", "--genesis", "genesis.toml"]));
        assert_eq!(report["ok"], true, "{report:#}");
        Ok((epochs().await? == before).then_some((report, before)))
    };
    let (report, epochs) = eventually("an audit during which no epoch changes", attempt).await?;
    assert_eq!(report["epochs"], epochs, "{report:#}");
    Ok(report)
}
