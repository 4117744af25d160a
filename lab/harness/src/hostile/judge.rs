//! What a federation guarantees beyond the five promises while its members are healthy, its reserve can pay, blocks
//! have room, a sponsor is funded, and fees stay within `max_fee_rate`. Like [`crate::check`], it shares no logic with the state machine.

use std::{
    collections::{HashMap, HashSet},
    fmt,
};

use bitcoin::{OutPoint, Txid};
use federation::{Event, Height, Planned, withdrawals::Refusal};

use crate::{History, history::ledger::Ledger};

/// A block counts toward a payout's patience only this long after the upset or the block before. Seeing a block, reporting it,
/// and a sponsor's child takes a few round trips, and random blocks can come at any moment.
const REACTION_US: u64 = 1_500_000;
/// What a taproot input adds to a transaction.
const INPUT_VBYTES: u64 = 58;
/// One bug can cause a million.
const MAX_BREACHES_PER_GUARANTEE: usize = 5;

/// The guarantees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guarantee {
    /// Every payout is mined within `fee_patience_blocks` of its planning, or of the last rise in fees or eviction.
    Inclusion,
    /// No request is refused for lack of coins or of reserve.
    Liquidity,
    /// Every credited deposit covers its own sweeping, and the reserve does not go below zero.
    Solvency,
    /// Nothing spends or releases a deposit's coin, or the coin that it was moved to, before `seasoning_blocks` more blocks have settled.
    Seasoning,
    /// No payout is said to be broadcast before a ledger has taken it.
    Truth,
    /// Every payout's signatures reach the log, and a sponsor's child keeps to its wallet and its cap.
    Sponsorship,
}

/// One way in which a history breaks a guarantee.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Breach {
    /// The guarantee.
    pub guarantee: Guarantee,
    /// What happened.
    pub detail: String,
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} is broken: {}", self.guarantee, self.detail)
    }
}

/// The first few breaches of each guarantee. `upsets_us` are the times, in order, at which fees rose, transactions were
/// evicted or blocks replaced. Pins, dust and splits are not among them: they may delay nothing.
pub fn judge(history: &History, upsets_us: &[u64]) -> Vec<Breach> {
    let ledger = Ledger::of(history);
    let parts = [
        (Guarantee::Inclusion, inclusion(history, &ledger, upsets_us)),
        (Guarantee::Liquidity, liquidity(history)),
        (Guarantee::Solvency, solvency(history)),
        (Guarantee::Seasoning, seasoning(history, &ledger)),
        (Guarantee::Truth, truth(history, &ledger)),
        (Guarantee::Sponsorship, super::sponsors::check(history, &ledger)),
    ];
    let label = |(guarantee, found): (Guarantee, Vec<String>)| {
        found.into_iter().take(MAX_BREACHES_PER_GUARANTEE).map(move |detail| Breach { guarantee, detail })
    };
    parts.into_iter().flat_map(label).collect()
}

fn inclusion(history: &History, ledger: &Ledger, upsets_us: &[u64]) -> Vec<String> {
    let patience = history.genesis.charter.params.fee_patience_blocks;
    let late = |planned_us, payout: &Planned| {
        let mined = ledger.get(&payout.txid).and_then(|seen| seen.mined);
        let without = blocks_without(&history.tips, planned_us, mined);
        let (mut counted, mut last_us) = (0, planned_us);
        for &(time_us, height) in without {
            let upset_us = upsets_us[..upsets_us.partition_point(|at| *at <= time_us)].last();
            if let Some(&upset_us) = upset_us.filter(|at| **at > last_us) {
                (counted, last_us) = (0, upset_us);
            }
            if time_us >= last_us + REACTION_US {
                (counted, last_us) = (counted + 1, time_us);
            }
            if counted == patience {
                let (number, txid) = (payout.number, payout.txid);
                return Some(format!(
                    "payout #{number} {txid} is not mined by block {height}, after {patience} in a calm"
                ));
            }
        }
        None
    };
    let payouts = history.events().filter_map(|(block, event)| match event {
        Event::Planned { transaction } if transaction.is_payout() => Some((block.time_us, transaction)),
        _ => None,
    });
    payouts.filter_map(|(planned_us, payout)| late(planned_us, payout)).collect()
}

/// The tips from `since_us` on that certainly lacked a transaction that ended up at height `mined`. One that came
/// before a reorganisation may have held it.
fn blocks_without(tips: &[(u64, Height)], since_us: u64, mined: Option<Height>) -> &[(u64, Height)] {
    let below = tips.iter().rposition(|(_, height)| mined.is_none_or(|mined| *height < mined));
    let tips = &tips[..below.map_or(0, |last| last + 1)];
    let replaced = tips.windows(2).rposition(|pair| pair[1].1 <= pair[0].1).map_or(0, |last| last + 1);
    &tips[replaced.max(tips.partition_point(|(time_us, _)| *time_us < since_us))..]
}

fn liquidity(history: &History) -> Vec<String> {
    let refusals = history.events().filter_map(|(block, event)| match event {
        Event::Refused {
            request,
            reason: reason @ (Refusal::InsufficientLiquidity | Refusal::ReserveLow),
            ..
        } => Some(format!(
            "a request for {} is refused at position {}: {reason}",
            request.amount, block.position
        )),
        _ => None,
    });
    refusals.collect()
}

fn solvency(history: &History) -> Vec<String> {
    let params = &history.genesis.charter.params;
    let too_small = history.events().filter_map(|(_, event)| match event {
        Event::DepositCredited { deposit } if deposit.amount <= params.max_fee_rate.of(INPUT_VBYTES) => {
            Some(format!("deposit {} is credited, but cannot pay for its sweeping", deposit.outpoint))
        }
        _ => None,
    });
    too_small.chain(crate::check::books::check(history)).collect()
}

fn seasoning(history: &History, ledger: &Ledger) -> Vec<String> {
    let blocks = history.genesis.charter.params.seasoning_blocks;
    let (mut found, mut highest) = (Vec::new(), Height(0));
    let mut deposited: HashMap<Txid, Height> = HashMap::new();
    // A payout to a numbered address makes a deposit, but its change is none.
    let mut payouts_change = HashSet::new();
    for (_, event) in history.events() {
        let used: Vec<OutPoint> = match event {
            Event::BlockSettled { height, .. } => {
                highest = highest.max(*height);
                continue;
            }
            Event::DepositCredited { deposit }
            | Event::ReserveFunded { deposit }
            | Event::DepositHeld { deposit, .. } => {
                // One that was mined again after a rewind waits afresh, and one that never was waits for ever.
                let (txid, never) = (deposit.outpoint.txid, Height(u64::MAX));
                deposited.insert(txid, ledger.get(&txid).and_then(|seen| seen.mined).unwrap_or(never));
                continue;
            }
            Event::Settled { transaction, height } if transaction.is_best_effort() => {
                deposited.insert(transaction.txid, *height);
                continue;
            }
            // A move that is mined again after a rewind seasons from its new block, be that later or earlier.
            Event::Resettled { txid, height } => {
                deposited.entry(*txid).and_modify(|at| *at = *height);
                continue;
            }
            Event::Planned { transaction } => {
                payouts_change.extend(
                    transaction.change_coins().filter(|_| transaction.is_payout()).map(|coin| coin.outpoint),
                );
                let inputs = transaction.inputs.iter().map(|coin| coin.outpoint);
                inputs.filter(|coin| !payouts_change.contains(coin)).collect()
            }
            Event::DepositReleased { deposit, .. } => vec![deposit.outpoint],
            _ => continue,
        };
        let is_young = |coin: &&OutPoint| deposited.get(&coin.txid).is_some_and(|at| *at + blocks > highest);
        found.extend(
            used.iter().find(is_young).map(|coin| format!("{coin} is used at settled height {highest}")),
        );
    }
    found
}

fn truth(history: &History, ledger: &Ledger) -> Vec<String> {
    let untrue = history.events().filter_map(|(block, event)| {
        let Event::Broadcast { transaction } = event else { return None };
        let taken = ledger.get(&transaction.txid).and_then(|seen| seen.taken);
        // The log's time and the ledger's are read from different clocks.
        let is_true = taken.is_some_and(|(_, taken_us)| taken_us <= block.time_us + REACTION_US);
        (!is_true)
            .then(|| format!("payout #{} is called broadcast before any ledger took it", transaction.number))
    });
    untrue.collect()
}
