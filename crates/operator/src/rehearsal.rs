//! An upgrade, tried before the vote. This release makes the snapshot that the amendment would end the volume with, and
//! [asks](ask) the next release to take it over. That one [answers](answer) with its books.
//!
//! The two are different builds, so the command and the answer's form never change. The command's input is the
//! snapshot. Then, if that names pages, each follows with its length after it, as 4 big-endian bytes.

use std::io::{Seek, Write};
use std::path::Path;
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use federation::{
    Amendment, State,
    page::{self, Page},
    state::BadSnapshot,
};
use follower::Federation;

/// Runs the release that the amendment names, which must be on the path.
pub(crate) fn ask(genesis: &Path, state: &State, amendment: &Amendment) -> Result<String> {
    let (release, last) = (amendment.rules.release(), state.amended(amendment));
    let mut snapshot = tempfile::tempfile()?;
    write_question(&last, &mut snapshot)?;
    snapshot.rewind()?;
    let output = Command::new(&release).arg("rehearse").arg(genesis).stdin(snapshot).output();
    let Output { status, stdout, stderr } = output.with_context(|| format!("cannot run `{release}`"))?;
    let complaint = String::from_utf8_lossy(&stderr);
    ensure!(status.success(), "`{release}` cannot take the state over: {}", complaint.trim());
    let (ours, theirs) = (books(&last), String::from_utf8_lossy(&stdout));
    ensure!(theirs.trim() == ours, "`{release}` turns the books {ours} into {}", theirs.trim());
    Ok(format!("`{release}` converts today's state, and finds the same books"))
}

/// Writes the command's input.
pub fn write_question(state: &State, input: &mut impl Write) -> Result<()> {
    input.write_all(&state.snapshot())?;
    for page in state.pages() {
        input.write_all(page.bytes())?;
        input.write_all(&(page.bytes().len() as u32).to_be_bytes())?;
    }
    Ok(())
}

/// Takes the snapshot over as a node would, and gives its books. A node must take over any state, so this is the only
/// place that can warn of a bad moment for it.
pub fn answer(federation: &Federation, input: &[u8]) -> Result<String> {
    let (snapshot, pages) = split(input).ok_or(BadSnapshot::Damaged)?;
    let state = federation.opening_state()?.restore_with(snapshot, pages)?;
    state.volume().rules.check()?;
    ensure!(state.recount(), "the converted books differ from a recount of accounts and coins");
    ensure!(!state.is_halted(), "the federation is halted; vote to resume first");
    Ok(books(&state))
}

fn split(mut input: &[u8]) -> Option<(&[u8], Vec<Page>)> {
    let mut pages = Vec::new();
    for _ in page::named_in(input)? {
        let (rest, length) = input.split_last_chunk()?;
        let (rest, page) = rest.split_at(rest.len().checked_sub(u32::from_be_bytes(*length) as usize)?);
        pages.push(Page::new(page));
        input = rest;
    }
    pages.reverse();
    Some((input, pages))
}

fn books(state: &State) -> String {
    let books = state.books();
    let sums = [books.assets(), books.balances, books.liabilities()].map(|sum| sum.to_sat());
    format!("{sums:?} after withdrawal {}", state.next_sequence())
}
