//! Proof of reserves: every coin in the books, looked up at a ledger node of the auditor's own.
//!
//! The books are true of the last settled block, and the ledger has moved on. So a coin that is not there any more
//! must have been spent since, and by the transaction that the log gave it to.

use std::{collections::BTreeMap, fmt};

use anyhow::{Context, Result, ensure};
use bitcoin::{OutPoint, Txid};
use federation::{Height, State, books::Tally, coin::Coin};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::words::sat;

/// Bitcoin Core queues 16 calls by default, and refuses more.
const CALLS_AT_ONCE: usize = 8;

/// Where the ledger has the coins of the books.
#[derive(Debug, Default, Serialize)]
pub struct Reserves {
    /// Unspent, with the right amount and key.
    pub unspent: Tally,
    /// Spent by the transaction that the log has planned, in a block that has not settled.
    pub in_flight: Tally,
    /// Spent in a block that is newer than the log that was read. The next audit tells whether that was planned.
    pub spent_since: Tally,
    /// All others.
    pub missing: Vec<Coin>,
}

impl fmt::Display for Reserves {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [unspent, in_flight, since] = [self.unspent, self.in_flight, self.spent_since]
            .map(|coins| format!("{} coins ({})", coins.count, sat(coins.amount.to_sat())));
        writeln!(
            f,
            "  on the ledger: {unspent} unspent, {in_flight} spent as planned, {since} spent after this position"
        )?;
        let line = |coin: &Coin| writeln!(f, "  MISSING: {} of {}", coin.outpoint, sat(coin.amount.to_sat()));
        self.missing.iter().try_for_each(line)
    }
}

/// Looks up every coin of a state. `known_to` is a height that the ledger had before that state was the newest, so
/// that every transaction of ours up to there is known to it.
pub async fn check(state: &State, ledger: &chain::Client, known_to: Height) -> Result<Reserves> {
    let settled = state.settled_height();
    let hash =
        ledger.get_block_hash(settled.0 as u32).await.context("the ledger node lacks the settled block")?;
    ensure!(
        state.settled_hash(settled).is_none_or(|ours| ours == hash),
        "the ledger has another block {settled}"
    );

    let look_up = |(key, coin): (federation::Key, Coin)| async move {
        let output = ledger.get_tx_out(coin.outpoint, false).await?;
        anyhow::Ok((coin, output.map(|it| (it.value, it.script_pubkey) == (coin.amount, key.script()))))
    };
    let calls = stream::iter(state.settled_coins()).map(look_up).buffered(CALLS_AT_ONCE);
    let found: Vec<_> = calls.try_collect().await?;
    let gone = found.iter().filter(|(_, fits)| fits.is_none()).map(|(coin, _)| (coin.outpoint, None));
    let spends = find_spends(ledger, settled, gone.collect()).await?;

    let mut reserves = Reserves::default();
    for (coin, fits) in found {
        match (fits, spends.get(&coin.outpoint).copied().flatten()) {
            (Some(true), _) => reserves.unspent.add(coin.amount),
            (_, Some((_, txid))) if state.vault().flight_of(&txid).is_some() => {
                reserves.in_flight.add(coin.amount)
            }
            (_, Some((height, _))) if height > known_to => reserves.spent_since.add(coin.amount),
            _ => reserves.missing.push(coin),
        }
    }
    Ok(reserves)
}

type Spends = BTreeMap<OutPoint, Option<(Height, Txid)>>;

/// Fills in which transaction has spent each, in the blocks after `settled`.
async fn find_spends(ledger: &chain::Client, settled: Height, mut spends: Spends) -> Result<Spends> {
    let tip = if spends.is_empty() { 0 } else { ledger.get_blockchain_info().await?.tip().height };
    for height in settled.0 as u32 + 1..=tip {
        for transaction in ledger.get_block(ledger.get_block_hash(height).await?).await?.txdata {
            let txid = transaction.compute_txid();
            for input in &transaction.input {
                spends
                    .entry(input.previous_output)
                    .and_modify(|it| *it = Some((Height(height.into()), txid)));
            }
        }
    }
    Ok(spends)
}
