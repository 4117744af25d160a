//! Watches the ledger during a run, and reads its record and chain at the end.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::Result;
use bitcoin::{Block, Transaction, TxOut};
use chain::Client;
use federation::{Amount, FeeRate, Height, State};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::sim::Sim;
use tokio::sync::watch;

use crate::{
    history::{Sighting, Submitted},
    lock,
};

const RETRY: Duration = Duration::from_millis(50);
const CLOCK_PROBES: usize = 5;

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

/// The whole record, with its times on our clock.
pub(super) async fn submissions(ledger: &Sim) -> Result<Vec<Submitted>> {
    let mut probes = HashMap::new();
    for _ in 0..CLOCK_PROBES {
        let output =
            TxOut { value: Amount::from_sat(1_000), script_pubkey: ledger::sim::nobody().script_pubkey() };
        let before = service::now_us() as i64;
        probes.insert(ledger.pay(&[output], true).await?.compute_txid(), (before, service::now_us() as i64));
    }

    let (mut all, mut decoded) = (Vec::new(), HashMap::<String, Option<Arc<Transaction>>>::new());
    let (mut next, mut least_offset, mut most_offset) = (0, i64::MIN, i64::MAX);
    while let page = ledger.submissions(next, 1_000).await?
        && !page.is_empty()
    {
        next += page.len() as u64;
        for it in page {
            // The ledger's verdict on a probe fell between our two readings of the clock.
            if let Some((before, after)) = probes.get(&it.txid) {
                least_offset = least_offset.max(before - it.unix_us as i64);
                most_offset = most_offset.min(after - it.unix_us as i64);
            }
            let transaction =
                decoded.entry(it.hex.clone()).or_insert_with(|| it.transaction().ok().map(Arc::new));
            if let Some(transaction) = transaction.clone() {
                all.push(Submitted {
                    time_us: it.unix_us,
                    user: it.user,
                    transaction,
                    accepted: it.accepted,
                });
            }
        }
    }
    let offset =
        if (least_offset..=most_offset).contains(&0) { 0 } else { least_offset.midpoint(most_offset) };
    all.iter_mut().for_each(|it| it.time_us = it.time_us.saturating_add_signed(offset));
    Ok(all)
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
