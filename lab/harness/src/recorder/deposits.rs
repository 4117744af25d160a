//! Reads a gateway's whole list of deposits.

use anyhow::Result;
use client::{
    Client,
    api::{Deposit, DepositQuery, Page},
};
use federation::Event;

use super::pages::{Guesses, numbered};
use crate::history::LogBlock;

pub(super) fn guess_cursors(log: &[LogBlock]) -> Guesses {
    let mut guesses = Guesses::default();
    numbered(log)
        .filter(|(_, event)| matches!(event, Event::DepositCredited { .. } | Event::DepositHeld { .. }))
        .for_each(|(cursor, _)| guesses.add(cursor));
    guesses
}

pub(super) async fn read(gateway: &Client, guesses: &Guesses) -> Result<Vec<Deposit>> {
    let mut ahead = guesses.fetch(|after| page_after(gateway, Some(after))).await;
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let page = match after.as_ref().and_then(|after| ahead.remove(after)) {
            Some(page) => page,
            None => page_after(gateway, after).await?,
        };
        if page.items.is_empty() {
            return Ok(all);
        }
        all.extend(page.items);
        after = Some(page.next);
    }
}

async fn page_after(gateway: &Client, after: Option<String>) -> Result<Page<Deposit>> {
    Ok(gateway.deposits(&DepositQuery { after, ..Default::default() }).await?)
}
