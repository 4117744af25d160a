//! Reads the statements that the checker holds against the log.

use std::{
    collections::{BTreeSet, HashMap},
    mem::discriminant,
};

use anyhow::{Context, Result};
use client::{Client, api::Statement};
use federation::{Event, Key};
use futures::{StreamExt, stream};

use crate::history::LogBlock;

const ACCOUNTS_PER_KIND: usize = 100;
const READS_AT_ONCE: usize = 32;

/// The first accounts that each kind of event has concerned. The busiest are sure to be among them.
pub(super) fn sample(log: &[LogBlock]) -> BTreeSet<Key> {
    let mut by_kind = HashMap::<_, BTreeSet<Key>>::new();
    for event in log.iter().flat_map(|block| &block.events) {
        let account = match event {
            Event::DepositCredited { deposit } | Event::DepositHeld { deposit, .. } => deposit.account,
            Event::DepositReleased { account, .. }
            | Event::Disbursed { account, .. }
            | Event::Transferred { to: account, .. } => Some(*account),
            _ => event.decided().map(|request| request.account),
        };
        let accounts = by_kind.entry(discriminant(event)).or_default();
        accounts.extend(account.filter(|_| accounts.len() < ACCOUNTS_PER_KIND));
    }
    by_kind.into_values().flatten().collect()
}

/// A gateway may fail, fall behind or prune meanwhile. Any other refusal is an error.
pub(super) async fn read(gateway: &Client, accounts: &BTreeSet<Key>) -> Result<Vec<Statement>> {
    let reads: Vec<_> =
        accounts.iter().map(|account| gateway.whole_statement(account, Default::default())).collect();
    let (mut answers, mut statements) = (stream::iter(reads).buffered(READS_AT_ONCE), Vec::new());
    while let Some(answer) = answers.next().await {
        match answer {
            Err(client::Error::Transport(_)) => break,
            Err(error) if error.is_catching_up() || error.is_archived() => {}
            answer => statements.push(answer.context("reading a statement")?),
        }
    }
    Ok(statements)
}
