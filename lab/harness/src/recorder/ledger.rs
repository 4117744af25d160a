//! Watches the ledger during a run, and reads its record and chain at the end.

use std::{
    collections::HashMap,
    pin::pin,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use bitcoin::{Block, Transaction, Wtxid};
use chain::{Client, Error};
use federation::{FeeRate, Height, State};
use futures::{StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
use ledger::{
    clock::{Clock, Reading},
    sim::{Decoder, Sim, Submission},
};
use tokio::{sync::watch, task::spawn_blocking};

use crate::{
    eventually,
    history::{Sighting, Submitted},
    lock,
};

const RETRY: Duration = Duration::from_millis(50);
const PAGE_ROWS: u64 = 10_000;
const PAGES_AT_ONCE: usize = 8;
/// A ledger node that is silent for this long is lost with its provider.
const GONE_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Watched {
    pub(super) tips: Vec<(u64, Height)>,
    pub(super) sightings: Vec<Sighting>,
    highest_tip: Height,
}

/// Notes every tip, since a reorganisation may lower it again.
pub(super) async fn watch_tips(ledger: Client, watched: Arc<Mutex<Watched>>) {
    let mut known = None;
    loop {
        let tip = match known {
            Some(hash) => ledger.wait_for_new_block(Duration::from_secs(5), Some(hash)).await,
            None => ledger.get_blockchain_info().await.map(|info| info.tip()),
        };
        let Ok(tip) = tip else {
            tokio::time::sleep(RETRY).await;
            continue;
        };
        known = Some(tip.hash);
        let mut watched = lock(&watched);
        watched.tips.push((service::now_us(), Height(tip.height.into())));
        watched.highest_tip = watched.highest_tip.max(Height(tip.height.into()));
    }
}

pub(super) async fn watch_settlement(
    ledger: Client,
    mut states: watch::Receiver<Arc<State>>,
    watched: Arc<Mutex<Watched>>,
) {
    let mut settled = states.borrow().settled_height();
    while let Ok(height) =
        states.wait_for(|state| state.settled_height() != settled).await.map(|it| it.settled_height())
    {
        let rewound = height < std::mem::replace(&mut settled, height);
        if !rewound && let Ok(info) = ledger.get_blockchain_info().await {
            let mut watched = lock(&watched);
            let highest_tip = watched.highest_tip.max(Height(info.blocks.into()));
            watched.sightings.push(Sighting { settled, highest_tip });
        }
    }
}

/// Reads the miner's clock, throughout the run, since clocks drift.
pub(super) async fn watch_clock(ledger: Client, clock: Arc<Mutex<Clock>>) {
    loop {
        if let Ok(reading) = Reading::of(&ledger).await {
            lock(&clock).note(reading);
        }
        tokio::time::sleep(Reading::EVERY).await;
    }
}

/// Waits until the providers' nodes have given the miner all their verdicts, and names those that are gone.
pub(super) async fn await_reports(nodes: &[(String, Sim)]) -> Result<Vec<String>> {
    let gone = async |(name, node): &(String, Sim)| {
        if node
            .client()
            .with_timeout(GONE_AFTER)
            .get_network_info()
            .await
            .is_err_and(|it| matches!(it, Error::Unreachable(_)))
        {
            return Ok(Some(name.clone()));
        }
        // One that has just come back is swamped by its signers, and turns calls away.
        let what = format!("{name} to reach the miner with its verdicts");
        eventually(&what, async || Ok(node.await_report().await.ok())).await?;
        anyhow::Ok(None)
    };
    Ok(try_join_all(nodes.iter().map(gone)).await?.into_iter().flatten().collect())
}

/// The whole record, with its times on our clock.
pub(super) async fn submissions(ledger: &Sim, clock: &Mutex<Clock>) -> Result<Vec<Submitted>> {
    let (mut all, mut transactions, mut nodes) = (Vec::new(), HashMap::new(), HashMap::new());
    // A record can have a gigabyte, so each page is decoded while the next ones are fetched.
    let pages = stream::try_unfold(0, |from| async move {
        let page = ledger.brief_submissions(from, PAGE_ROWS).await?;
        let next = from + page.len() as u64;
        anyhow::Ok((next > from).then(|| (spawn_blocking(|| decode(page)).err_into(), next)))
    });
    let mut pages = pin!(pages.try_buffered(PAGES_AT_ONCE));
    while let Some(page) = pages.try_next().await? {
        all.extend(page.into_iter().map(|(it, (wtxid, transaction))| {
            Submitted {
                time_us: it.unix_us,
                user: it.user,
                transaction: Arc::clone(transactions.entry(wtxid).or_insert(transaction)),
                accepted: it.accepted,
                node: it.node.map(|name| {
                    Arc::clone(nodes.entry(name).or_insert_with_key(|name| name.as_str().into()))
                }),
                error_us: it.error_us,
            }
        }));
    }
    if !nodes.is_empty() {
        all.sort_by_key(|it| it.time_us);
    }
    let clock = lock(clock);
    for it in &mut all {
        let ours = clock.to_ours(it.time_us).context("the ledger's clock could not be read")?;
        (it.time_us, it.error_us) = (ours.unix_us, it.error_us + ours.error_us);
    }
    Ok(all)
}

/// The rows that have a transaction, each with that.
fn decode(page: Vec<Submission>) -> Vec<(Submission, (Wtxid, Arc<Transaction>))> {
    let mut decoder = Decoder::default();
    let from_hex =
        |hex: &str| chain::decode(hex).ok().map(|it: Transaction| (it.compute_wtxid(), Arc::new(it)));
    page.into_iter().filter_map(|row| decoder.decode(&row, from_hex).map(|decoded| (row, decoded))).collect()
}

/// The markets that the run has set.
pub(super) fn markets(ledger: &Sim) -> Vec<(u64, FeeRate)> {
    let exact = |(time, sat_per_vbyte): (SystemTime, f64)| {
        let time_us = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
        (time_us, FeeRate::per_kvb((sat_per_vbyte * 1_000.0).ceil() as u64))
    };
    ledger.markets().into_iter().map(exact).collect()
}

/// The best chain, up to `height` if it is that long.
pub(super) async fn chain(ledger: &Client, height: Height) -> Result<Vec<Arc<Block>>> {
    let last = ledger.get_blockchain_info().await?.blocks.min(height.0 as u32);
    let block = async |height| Ok(Arc::new(ledger.get_block(ledger.get_block_hash(height).await?).await?));
    stream::iter(0..=last).map(block).buffered(8).try_collect().await
}
