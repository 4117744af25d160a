//! Reads the statements that the checker holds against the log.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    mem::discriminant,
};

use anyhow::{Context, Result};
use client::{
    Client,
    api::{Statement, StatementQuery},
};
use federation::{Event, Key};
use futures::{StreamExt, stream};

use super::pages::{Guesses, numbered};
use crate::history::LogBlock;

const ACCOUNTS_PER_KIND: usize = 100;
const READS_AT_ONCE: usize = 64;
/// For each of those.
const PAGES_AT_ONCE: usize = 16;

fn concerned(event: &Event) -> Option<Key> {
    match event {
        Event::DepositCredited { deposit } | Event::DepositHeld { deposit, .. } => deposit.account,
        Event::DepositReleased { account, .. }
        | Event::Disbursed { account, .. }
        | Event::Transferred { to: account, .. } => Some(*account),
        _ => event.decided().map(|request| request.account),
    }
}

/// The first accounts that each kind of event has concerned. The busiest are sure to be among them.
pub(super) fn sample(log: &[LogBlock]) -> BTreeMap<Key, Guesses> {
    let mut by_kind = HashMap::<_, BTreeSet<Key>>::new();
    for (_, event) in numbered(log) {
        let accounts = by_kind.entry(discriminant(event)).or_default();
        accounts.extend(concerned(event).filter(|_| accounts.len() < ACCOUNTS_PER_KIND));
    }
    let mut sample = BTreeMap::from_iter(by_kind.into_values().flatten().map(|it| (it, Guesses::default())));
    for (cursor, event) in numbered(log) {
        let accounts = match event {
            Event::DepositHeld { .. } | Event::Refused { .. } => [None, None],
            Event::Transferred { request, to, .. } => [Some(request.account), Some(*to)],
            _ => [concerned(event), None],
        };
        for account in accounts.into_iter().flatten() {
            sample.entry(account).and_modify(|guesses| guesses.add(cursor));
        }
    }
    sample
}

/// A gateway may fail, fall behind or prune meanwhile. Any other refusal is an error.
pub(super) async fn read(gateway: &Client, sample: &BTreeMap<Key, Guesses>) -> Result<Vec<Statement>> {
    let reads = Vec::from_iter(sample.iter().map(|(account, guesses)| whole(gateway, account, guesses)));
    let (mut answers, mut statements) = (stream::iter(reads).buffer_unordered(READS_AT_ONCE), Vec::new());
    while let Some(answer) = answers.next().await {
        match answer {
            Err(client::Error::Transport(_)) => break,
            Err(error) if error.is_catching_up() || error.is_archived() => {}
            answer => statements.push(answer.context("reading a statement")?),
        }
    }
    Ok(statements)
}

/// All that there was at the first page's position. No other page is fetched before that one, so none is older.
async fn whole(gateway: &Client, account: &Key, guesses: &Guesses) -> Result<Statement, client::Error> {
    let page_after = |after| {
        let (gateway, account) = (gateway.clone(), *account);
        async move { gateway.statement(&account, &StatementQuery { after, ..Default::default() }).await }
    };
    let mut whole = page_after(None).await?;
    let (mut ahead, mut is_at_the_end) =
        (guesses.fetch(PAGES_AT_ONCE, |after| page_after(Some(after))).await, whole.items.is_empty());
    while !is_at_the_end {
        let page = match ahead.remove(&whole.next) {
            Some(page) => page,
            None => page_after(Some(whole.next.clone())).await?,
        };
        is_at_the_end = page.items.last().is_none_or(|last| last.position > whole.position);
        whole.items.extend(page.items);
        (whole.closing_balance, whole.next) = (page.closing_balance, page.next);
    }
    Ok(whole)
}
