//! Reads a gateway's whole list of deposits.

use anyhow::Result;
use bitcoin::OutPoint;
use client::{
    Client,
    api::{Deposit, DepositQuery, DepositStatus},
};
use federation::Event;

use super::pages::{Guesses, numbered};
use crate::history::LogBlock;

const PAGES_AT_ONCE: usize = 48;

pub(super) fn guess_cursors(log: &[LogBlock]) -> Guesses {
    let mut guesses = Guesses::default();
    numbered(log)
        .filter(|(_, event)| matches!(event, Event::DepositCredited { .. } | Event::DepositHeld { .. }))
        .for_each(|(cursor, _)| guesses.add(cursor));
    guesses
}

/// Each deposit, and whether it is shown as credited.
type Listed = Vec<(OutPoint, bool)>;

pub(super) async fn read(gateway: &Client, guesses: &Guesses) -> Result<Listed> {
    let mut ahead = guesses.fetch(PAGES_AT_ONCE, |after| page_after(gateway.clone(), Some(after))).await;
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let (items, next) = match after.as_ref().and_then(|after| ahead.remove(after)) {
            Some(page) => page,
            None => page_after(gateway.clone(), after).await?,
        };
        if items.is_empty() {
            return Ok(all);
        }
        all.extend(items);
        after = Some(next);
    }
}

/// With the cursor that follows it.
async fn page_after(gateway: Client, after: Option<String>) -> Result<(Listed, String)> {
    let page = gateway.deposits(&DepositQuery { after, ..Default::default() }).await?;
    let describe = |it: &Deposit| (OutPoint::new(it.txid, it.vout), it.status == DepositStatus::Credited);
    Ok((page.items.iter().map(describe).collect(), page.next))
}
