//! Proof of reserves: every coin in the books, looked up at a ledger node of the auditor's own.
//!
//! The books are true of the last settled block, and the ledger has moved on. So a coin that is not there any more
//! must have been spent since, and by the transaction that the log gave it to. The same goes for that transaction's change,
//! since thieves can keep it from ever settling.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{OutPoint, Txid};
use chain::Tip;
use client::words::sat;
use federation::{Key, State, books::Tally, coin::Coin};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

/// Bitcoin Core queues 16 calls by default, and refuses more.
const CALLS_AT_ONCE: usize = 8;
/// How often the coins that are unaccounted for are looked up, if the ledger's tip moves each time.
const MAX_LOOKS: usize = 20;

/// Where the ledger has the coins of the books.
#[derive(Debug, Default, Serialize)]
pub struct Reserves {
    /// Unspent, with the right amount and key.
    pub unspent: Tally,
    /// Spent by the transaction that the log has planned, in a block that has not settled.
    pub in_flight: Tally,
    /// Spent in a block that is newer than the log that was read. The next audit tells whether that was planned.
    pub spent_since: Tally,
    /// Taken away by a deep reorganisation. The books know that, and the reserve must cover them.
    pub lost: Tally,
    /// All others, further copies of a coin, and change that was spent as the log has not planned.
    pub missing: Vec<Coin>,
}

impl fmt::Display for Reserves {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [unspent, in_flight, since, lost] = [self.unspent, self.in_flight, self.spent_since, self.lost]
            .map(|coins| format!("{} coins ({})", coins.count, sat(coins.amount.to_sat())));
        writeln!(
            f,
            "  on the ledger: {unspent} unspent, {in_flight} spent as planned, {since} spent after this position"
        )?;
        if self.lost.count > 0 {
            writeln!(f, "  lost to a deep reorganisation, as the books say: {lost}")?;
        }
        let line = |coin: &Coin| writeln!(f, "  MISSING: {} of {}", coin.outpoint, sat(coin.amount.to_sat()));
        self.missing.iter().try_for_each(line)
    }
}

/// Looks up every coin of a state. `known` is a block that the ledger had before that state was the newest, so
/// that every transaction of ours up to there is known to it.
pub async fn check(state: &State, ledger: &chain::Client, known: Tip) -> Result<Reserves> {
    let settled = state.settled_height();
    let hash =
        ledger.get_block_hash(settled.0 as u32).await.context("the ledger node lacks the settled block")?;
    ensure!(
        state.settled_hash(settled).is_none_or(|ours| ours == hash),
        "the ledger has another block {settled}"
    );

    let (mut reserves, lost) = (Reserves::default(), state.vault().lost_with_deposits());
    // A threshold of members can report one output in many blocks, and the ledger would bear out each copy.
    let (mut seen, mut unaccounted) = (BTreeSet::new(), coins(state));
    let copies = unaccounted.extract_if(.., |(_, coin)| !seen.insert(coin.outpoint));
    reserves.missing.extend(copies.map(|(_, coin)| coin));
    let flights = state.vault().flights();
    let change: Vec<Coin> = flights.flat_map(|flight| flight.planned.change_coins()).collect();
    let is_planned = |spend: &Spend| state.vault().flight_of(&spend.txid).is_some();
    for look in 0..MAX_LOOKS {
        let before = ledger.get_blockchain_info().await?.tip();
        let gone = look_up(ledger, unaccounted, &mut reserves).await?;
        let tip = ledger.get_blockchain_info().await?.tip();
        let watched = gone.iter().map(|(_, coin)| coin).chain(&change).map(|coin| coin.outpoint).collect();
        let spends = find_spends(ledger, Tip { hash, height: settled.0 as u32 }, tip, known, watched).await?;
        unaccounted = Vec::new();
        for (key, coin) in gone {
            match spends.get(&coin.outpoint) {
                Some(spend) if is_planned(spend) => reserves.in_flight.add(coin.amount),
                Some(spend) if spend.is_new => reserves.spent_since.add(coin.amount),
                Some(_) => reserves.missing.push(coin),
                None if lost.contains(&coin.outpoint.txid) => reserves.lost.add(coin.amount),
                // A node can also leave its branch and return to the same tip, so one look is not enough.
                None if tip == before && look > 0 => reserves.missing.push(coin),
                // A reorganisation may have undone its spend since it was looked up.
                None => unaccounted.push((key, coin)),
            }
        }
        if unaccounted.is_empty() {
            let is_stolen =
                |coin: &Coin| spends.get(&coin.outpoint).is_some_and(|it| !it.is_new && !is_planned(it));
            reserves.missing.extend(change.into_iter().filter(is_stolen));
            return Ok(reserves);
        }
    }
    bail!("{} coins are unaccounted for, and the ledger's tip moves too fast to tell why", unaccounted.len())
}

/// The coins that the ledger must have had at the settled block. A transaction of ours that a deep reorganisation has undone
/// is in flight again, so its inputs stand for its change.
fn coins(state: &State) -> Vec<(Key, Coin)> {
    let undone = state.vault().flights().filter(|flight| flight.orphaned).map(|flight| &flight.planned);
    let inputs =
        undone.flat_map(|planned| planned.input_keys().into_iter().zip(planned.inputs.iter().copied()));
    let all = state.settled_coins().chain(inputs);
    all.filter(|(_, coin)| state.vault().flight_of(&coin.outpoint.txid).is_none()).collect()
}

/// Counts those of these coins that the ledger has, and gives the others.
async fn look_up(
    ledger: &chain::Client,
    coins: Vec<(Key, Coin)>,
    reserves: &mut Reserves,
) -> Result<Vec<(Key, Coin)>> {
    let call = async |(key, coin): (Key, Coin)| {
        anyhow::Ok((key, coin, ledger.get_tx_out(coin.outpoint, false).await?))
    };
    let (mut answers, mut gone) = (stream::iter(coins).map(call).buffered(CALLS_AT_ONCE), Vec::new());
    while let Some((key, coin, output)) = answers.try_next().await? {
        match output.map(|it| (it.value, it.script_pubkey) == (coin.amount, key.script())) {
            Some(true) => reserves.unspent.add(coin.amount),
            Some(false) => reserves.missing.push(coin),
            None => gone.push((key, coin)),
        }
    }
    Ok(gone)
}

struct Spend {
    txid: Txid,
    /// Whether its block came after the `known` one, or has replaced one up to that.
    is_new: bool,
}

/// Which transaction has spent each of `watched`, in the blocks from `tip` back to the one after `settled`. It goes by their
/// hashes, so it reads one branch whatever happens meanwhile. It fails if `settled` is not on that branch, since the books say
/// nothing of another.
async fn find_spends(
    ledger: &chain::Client,
    settled: Tip,
    tip: Tip,
    mut known: Tip,
    watched: BTreeSet<OutPoint>,
) -> Result<BTreeMap<OutPoint, Spend>> {
    let (mut spends, mut hash) = (BTreeMap::new(), tip.hash);
    if watched.is_empty() {
        return Ok(spends);
    }
    for height in (settled.height + 1..=tip.height).rev() {
        while known.height > height {
            let parent = ledger.get_block(known.hash).await?.header.prev_blockhash;
            known = Tip { hash: parent, height: known.height - 1 };
        }
        let (block, is_new) = (ledger.get_block(hash).await?, hash != known.hash);
        for transaction in &block.txdata {
            let spent =
                transaction.input.iter().map(|input| input.previous_output).filter(|it| watched.contains(it));
            spends
                .extend(spent.map(|outpoint| (outpoint, Spend { txid: transaction.compute_txid(), is_new })));
        }
        if !is_new {
            known = Tip { hash: block.header.prev_blockhash, height: height - 1 };
        }
        hash = block.header.prev_blockhash;
    }
    ensure!(
        hash == settled.hash,
        "the settled block {} has left the ledger during the audit",
        settled.height
    );
    Ok(spends)
}
