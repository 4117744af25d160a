//! Federations of real processes whose signers lie, or give their secrets to the test.
//!
//! `cargo test -p custody --features misbehave --test misbehave`

#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

mod absentees;
mod bequests;
mod liars;
mod nonces;
mod secrets;

/// The binary under test.
const CUSTODY: &str = env!("CARGO_BIN_EXE_custody");
