//! Reads a gateway's whole list of deposits.
//!
//! A gateway proves the present for each page, which takes several round trips, and a list can have a thousand pages. So
//! they are fetched side by side, from guessed cursors. One counts only once the gateway's own `next` has led to it.

use std::collections::HashMap;

use anyhow::Result;
use client::{
    Client,
    api::{Deposit, DepositQuery, Page},
};
use federation::Event;
use futures::{StreamExt, stream};

use crate::history::LogBlock;

const PAGE_ITEMS: usize = 1_000;
const READS_AT_ONCE: usize = 16;
/// A cursor is a position, followed by this many bits for the event's place in its block.
const EVENT_BITS: u32 = 24;

/// Where each full page is likely to end. A wrong guess costs only time.
pub(super) fn guess_cursors(log: &[LogBlock]) -> Vec<String> {
    let cursors = log.iter().flat_map(|block| {
        let events = block.events.iter().zip(block.position.0 << EVENT_BITS..);
        events.filter(|(event, _)| matches!(event, Event::DepositCredited { .. } | Event::DepositHeld { .. }))
    });
    cursors.skip(PAGE_ITEMS - 1).step_by(PAGE_ITEMS).map(|(_, cursor)| cursor.to_string()).collect()
}

pub(super) async fn read(gateway: &Client, guesses: &[String]) -> Result<Vec<Deposit>> {
    let reads: Vec<_> = guesses.iter().map(|after| page_after(gateway, Some(after.clone()))).collect();
    let pages: Vec<_> = stream::iter(reads).buffered(READS_AT_ONCE).collect().await;
    let mut ahead: HashMap<_, _> = guesses.iter().cloned().map(Some).zip(pages).collect();
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let page = match ahead.remove(&after) {
            Some(Ok(page)) => page,
            _ => page_after(gateway, after).await?,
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
