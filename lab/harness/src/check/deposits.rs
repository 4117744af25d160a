//! P3: every payment to one of our addresses is credited once, after the confirmation depth, or held and reported.
//! Its fate is worked out afresh from the chain.

use std::collections::{BTreeMap, HashMap, HashSet};

use bitcoin::{OutPoint, ScriptBuf, Transaction, TxOut};
use federation::{
    Amount, Body, Event, Height, Key, Position, Statement,
    deposits::{Deposit, HoldReason},
};
use rayon::prelude::*;

use super::{keys::Activation, openings::Openings, terms::Terms};
use crate::{
    History,
    history::{Listing, LogBlock, addresses::OurAddress, ledger::Ledger},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Credited(Key),
    Reserve,
    Held(HoldReason),
}

/// An activated key's address. Places count the log's events, which are finer than its positions.
struct Window {
    opened: usize,
    /// Where the next key was activated, and so the last height was first given.
    replaced: usize,
    last_height: Option<Height>,
    retired: usize,
}

impl Window {
    /// Whether a deposit at this height, which was decided at this place, came too late.
    fn is_late(&self, height: Height, place: usize, is_rewound: bool) -> bool {
        // After a rewind, an activation can give a last height below a deposit that was credited while the key was active.
        let last_height = self.last_height.filter(|_| !is_rewound || self.replaced < place);
        // An epoch retires inside its window only if custodians have rewound the chain.
        last_height.is_some_and(|last| height > last) || self.retired < place
    }
}

/// What the log says became of a deposit.
struct Claim<'a> {
    deposit: &'a Deposit,
    fate: Option<Fate>,
    place: usize,
    position: Position,
}

#[derive(Default)]
struct Log<'a> {
    windows: HashMap<ScriptBuf, Window>,
    claims: BTreeMap<OutPoint, Claim<'a>>,
    /// The outputs that our own transactions made for us.
    own: HashSet<OutPoint>,
    released: HashSet<OutPoint>,
    /// The place at which each height that still stands was settled.
    settled: BTreeMap<Height, (usize, bitcoin::BlockHash)>,
    /// Whether the log ends in a halt, so that its last settled blocks may be off the chain.
    is_halted: bool,
    /// The deposits whose blocks a vote has rewound. What was decided of them stands, wherever they lie now.
    rewound: HashSet<OutPoint>,
}

pub(super) fn check(
    history: &History,
    ledger: &Ledger,
    terms: &Terms,
    activations: &[Activation],
) -> Vec<String> {
    let mut found = Vec::new();
    let log = read_log(history, terms, &mut found);
    check_grace_tips(history, terms, activations, &mut found);
    check_depth(history, &mut found);
    let ((), misreported): (_, Vec<_>) = rayon::join(
        || check_chain(history, ledger, terms, &log, &mut found),
        || history.listings.par_iter().flat_map_iter(|listing| check_listing(listing, &log)).collect(),
    );
    [found, misreported].concat()
}

fn read_log<'a>(history: &'a History, terms: &Terms, found: &mut Vec<String>) -> Log<'a> {
    let (mut log, mut scripts) = (Log::default(), Vec::new());
    // Since the newest activation. A rewind changes no class, so it does not lower this.
    let mut highest_settled = Height(0);
    for (place, (block, event)) in history.events().enumerate() {
        let params = terms.at(block.position);
        let mut claim = |deposit: &'a Deposit, fate| {
            if log
                .claims
                .insert(deposit.outpoint, Claim { deposit, fate, place, position: block.position })
                .is_some()
            {
                found.push(format!("deposit {} is counted twice", deposit.outpoint));
            }
        };
        match event {
            Event::DepositCredited { deposit } => claim(deposit, deposit.account.map(Fate::Credited)),
            Event::ReserveFunded { deposit } => claim(deposit, Some(Fate::Reserve)),
            Event::DepositHeld { deposit, reason } => claim(deposit, Some(Fate::Held(*reason))),
            Event::DepositReleased { deposit: Deposit { outpoint, .. }, .. } => {
                let held =
                    log.claims.get(outpoint).is_some_and(|claim| matches!(claim.fate, Some(Fate::Held(_))));
                if !held || !log.released.insert(*outpoint) {
                    found.push(format!("deposit {outpoint} is released, but it is not held"));
                }
            }
            Event::Activated { epoch, group_key, last_grace_height } => {
                if let Some(old) = scripts.last().and_then(|script| log.windows.get_mut(script)) {
                    (old.replaced, old.last_height) = (place, *last_grace_height);
                    let least = lowest_proven_tip(history, block.position) + params.grace_blocks;
                    if last_grace_height.is_none_or(|last| last < least) {
                        found.push(format!(
                            "the grace window before epoch {epoch} ends before height {least}"
                        ));
                    }
                }
                highest_settled = log.settled.last_key_value().map_or(Height(0), |(last, _)| *last);
                scripts.push(group_key.script());
                log.windows.insert(
                    group_key.script(),
                    Window { opened: place, replaced: usize::MAX, last_height: None, retired: usize::MAX },
                );
            }
            Event::GraceExtended { epoch, last_grace_height } => {
                let window = scripts.get(epoch.0 as usize).and_then(|script| log.windows.get_mut(script));
                let highest = Some(highest_settled);
                match window.filter(|it| it.retired == usize::MAX && highest <= it.last_height) {
                    Some(window) if window.last_height < Some(*last_grace_height) => {
                        window.last_height = Some(*last_grace_height)
                    }
                    _ => found
                        .push(format!("the grace window of epoch {epoch} is cut, or changed after its end")),
                }
            }
            Event::Retired { epoch } => {
                if let Some(window) =
                    scripts.get(epoch.0 as usize).and_then(|script| log.windows.get_mut(script))
                {
                    window.retired = place;
                }
            }
            Event::Planned { transaction } => {
                log.own.extend(transaction.change_coins().map(|coin| coin.outpoint))
            }
            Event::BlockSettled { height, hash } => {
                let last = log.settled.last_key_value().map_or(params.start_height, |(last, _)| *last);
                if *height != last + 1 {
                    found.push(format!("block {height} is settled after block {last}"));
                }
                log.settled.insert(*height, (place, *hash));
                highest_settled = highest_settled.max(*height);
            }
            Event::Halted { .. } => log.is_halted = true,
            Event::Resumed { height } => {
                log.is_halted = false;
                log.settled.split_off(&(*height + 1));
                let lost = log.claims.iter().filter(|(_, claim)| claim.deposit.height > *height);
                log.rewound.extend(lost.map(|(coin, _)| *coin));
            }
            _ => {}
        }
    }
    log
}

/// The lowest tip in the share proofs for the ceremony that was activated at this position.
fn lowest_proven_tip(history: &History, activated: Position) -> Height {
    let entries =
        history.log.iter().take_while(|block| block.position <= activated).flat_map(|block| &block.entries);
    let proofs = entries.filter_map(|entry| match entry.body() {
        Body::Statement(Statement::ShareProof { ceremony, observation, .. }) if !ceremony.is_bequest() => {
            Some((std::cmp::Reverse(*ceremony), observation.tip))
        }
        _ => None,
    });
    proofs.min().map_or(Height(0), |(_, tip)| tip)
}

/// A window is extended only as far as more than n − t members have seen the ledger since the activation, or as it
/// settles a block that is stamped before t members reported the activation. And nothing settles above it until t members have said where the
/// ledger then was, or with less room than all of them would leave.
fn check_grace_tips(history: &History, terms: &Terms, activations: &[Activation], found: &mut Vec<String>) {
    // The lowest and the highest tip of each member, and the newest window's length and last height.
    let mut tips = BTreeMap::<Key, (Height, Height)>::new();
    let (mut epochs, mut longest, mut window) = (0_usize, 0, None);
    // For each epoch, the time from which blocks are later than its activation, and `grace_blocks` then.
    let mut starts: Vec<(Option<u64>, u64)> = Vec::new();
    // The position in each member's last report, and the members whose word on the activation the log has taken.
    let (mut attested, mut heard) = (BTreeMap::new(), HashSet::new());
    let committee_of = |epochs: usize| activations.get(epochs.checked_sub(1)?)?.committee;
    for block in &history.log {
        for event in &block.events {
            if let Event::Activated { last_grace_height, .. } = event {
                let blocks = terms.at(block.position).grace_blocks;
                (epochs, longest) = (epochs + 1, blocks.max(longest));
                window = last_grace_height.map(|last| (blocks, last));
                starts.push((None, blocks));
                heard.clear();
                tips.clear();
            }
        }
        let Some(committee) = committee_of(epochs) else { continue };
        for entry in block.entries.iter().filter(|entry| committee.member(entry.author()).is_some()) {
            if let Body::Statement(Statement::Report(report)) = entry.body()
                && report.epochs >= epochs as u64
            {
                let tip = report.observation.tip;
                let (lowest, highest) = tips.entry(*entry.author()).or_insert((tip, tip));
                (*lowest, *highest) = (tip.min(*lowest), tip.max(*highest));
            }
        }
        for entry in &block.entries {
            if let Body::Statement(Statement::Report(report)) = entry.body()
                && attested.get(entry.author()).is_none_or(|last| *last < report.position)
            {
                attested.insert(*entry.author(), report.position);
                if report.epochs == epochs as u64 && committee.member(entry.author()).is_some() {
                    heard.insert(*entry.author());
                }
            }
        }
        if heard.len() >= committee.threshold() {
            let later_us = block.stamp_us + terms.at(block.position).grace_margin_s * 1_000_000;
            starts.iter_mut().for_each(|(later, _)| *later = later.or(Some(later_us)));
        }
        for event in &block.events {
            match (event, &mut window) {
                (&Event::GraceExtended { epoch, last_grace_height }, Some((_, last))) => {
                    let backers =
                        tips.values().filter(|(_, highest)| *highest + longest >= last_grace_height);
                    let is_by_stamp = starts.get(epoch.0 as usize + 1).is_some_and(|&(later_us, blocks)| {
                        let height = Height(last_grace_height.0.saturating_sub(blocks));
                        settled_stamp_us(history, block, height)
                            .is_some_and(|stamp| later_us.is_none_or(|later| stamp < later))
                    });
                    if backers.count() <= committee.max_faulty() && !is_by_stamp {
                        found.push(format!(
                            "the grace window of epoch {epoch} is extended on too few members' word"
                        ));
                    }
                    *last = last_grace_height.max(*last);
                }
                (Event::BlockSettled { height, .. }, &mut Some((blocks, last))) if *height > last => {
                    // The state machine may have skipped the reports of all but t members.
                    let further = tips.values().filter(|(lowest, _)| *lowest + blocks > last).count();
                    let skipped = tips.len().checked_sub(committee.threshold());
                    if skipped.is_none_or(|skipped| further > committee.max_faulty() + skipped) {
                        found.push(format!(
                            "the grace window that ends at {last} did not start at the activation"
                        ));
                    }
                    window = None;
                }
                _ => {}
            }
        }
    }
}

/// The timestamp of the ledger's block at `height`, if this block of the log settles it. Members' votes give that of
/// a block that has left the chain.
fn settled_stamp_us(history: &History, block: &LogBlock, height: Height) -> Option<u64> {
    let hash = block.events.iter().find_map(|event| match event {
        Event::BlockSettled { height: settled, hash } if *settled == height => Some(*hash),
        _ => None,
    })?;
    let mined = history.chain.get(height.0 as usize).filter(|mined| mined.block_hash() == hash);
    let mut votes =
        history.log.iter().flat_map(|block| &block.entries).flat_map(|entry| match entry.body() {
            Body::Statement(Statement::Report(report)) => &report.blocks[..],
            _ => &[],
        });
    let voted = || votes.find(|vote| vote.hash == hash).map(|vote| vote.time_s);
    Some(u64::from(mined.map(|mined| mined.header.time).or_else(voted)?) * 1_000_000)
}

fn check_depth(history: &History, found: &mut Vec<String>) {
    let depth = history.genesis.charter.params.confirmation_depth;
    for early in history.sightings.iter().filter(|seen| seen.settled + (depth - 1) > seen.highest_tip) {
        found.push(format!("block {} was settled while the tip was {}", early.settled, early.highest_tip));
    }
}

fn check_chain(history: &History, ledger: &Ledger, terms: &Terms, log: &Log, found: &mut Vec<String>) {
    let openings = Openings::of(history, terms);
    let first_heights: HashMap<_, _> =
        log.rewound.iter().map(|coin| (coin.txid, log.claims[coin].deposit.height)).collect();
    let (mut on_chain, mut lost_heights) = (HashSet::new(), HashSet::new());
    for (&height, &(place, hash)) in &log.settled {
        let Some(block) = history.chain.get(height.0 as usize) else { break };
        if block.block_hash() != hash {
            if log.is_halted {
                lost_heights.insert(height);
            } else {
                found.push(format!("settled block {height} is not on the chain, and nothing is halted"));
            }
            continue;
        }
        for transaction in &block.txdata {
            let txid = transaction.compute_txid();
            // A transaction that a rewind has taken away is not classified again.
            let last_watched = first_heights
                .get(&txid)
                .map_or(openings.watched_in(&hash), |it| openings.first_watched_at(*it));
            let claim_to = |vout: usize| log.claims.get(&OutPoint::new(txid, vout as u32));
            // A key that never activated is known only from the log's claim. An early one is watched from proving on.
            let watched_number =
                |vout: usize| match ledger.addresses.get(&transaction.output[vout].script_pubkey) {
                    Some(OurAddress { group_key, number, .. }) => {
                        let is_due =
                            number <= last_watched && log.windows[&group_key.script()].opened < place;
                        (is_due || claim_to(vout).is_some()).then_some(number)
                    }
                    None => claim_to(vout).map(|claim| claim.deposit.number.0),
                };
            let by_address = (0..transaction.output.len()).filter_map(|vout| {
                let number = watched_number(vout).filter(|number| *number > 0)?;
                let (place, height) =
                    claim_to(vout).map_or((place, height), |it| (it.place, it.deposit.height));
                let owner = openings.owner(number, &txid, place, height);
                Some((vout, owner.map_or(Fate::Held(HoldReason::NoMemo), Fate::Credited)))
            });
            for (vout, owner) in
                owners(transaction, |vout| watched_number(vout) == Some(0)).into_iter().chain(by_address)
            {
                let (coin, output) = (OutPoint::new(txid, vout as u32), &transaction.output[vout]);
                let claim = log.claims.get(&coin);
                let address = ledger.addresses.get(&output.script_pubkey);
                let window = address.and_then(|it| log.windows.get(&it.group_key.script()));
                if claim.is_none() && log.own.contains(&coin) {
                    continue;
                }
                on_chain.insert(coin);
                let Some(claim) = claim else {
                    found.push(format!("deposit {coin} in block {height} is neither credited nor held"));
                    continue;
                };
                let is_rewound = log.rewound.contains(&coin);
                let decided_at = if is_rewound { claim.deposit.height } else { height };
                let open = window.filter(|window| window.opened < claim.place);
                let is_late = open.map(|window| window.is_late(decided_at, claim.place, is_rewound));
                let due = fate(transaction, output, owner, is_late, terms.at(claim.position).min_deposit);
                if log.own.contains(&coin) {
                    found.push(format!("our own output {coin} is taken for a deposit"));
                } else if address.is_some_and(|it| {
                    it.number != claim.deposit.number.0
                        || it.number > 0
                            && openings.owner(it.number, &txid, claim.place, decided_at)
                                != claim.deposit.account
                }) {
                    found.push(format!(
                        "deposit {coin} is taken for a payment to another address: {:?}",
                        claim.deposit
                    ));
                } else if (claim.fate, claim.deposit.amount, claim.deposit.height)
                    != (Some(due), output.value, decided_at)
                {
                    found.push(format!(
                        "deposit {coin} of {} in block {height} should be {due:?}, not {:?} as {:?}",
                        output.value, claim.fate, claim.deposit
                    ));
                }
            }
        }
    }
    let known = |Claim { deposit, .. }: &&Claim| {
        let is_lost = log.rewound.contains(&deposit.outpoint) || lost_heights.contains(&deposit.height);
        !is_lost && (deposit.height.0 as usize) < history.chain.len()
    };
    for claim in log.claims.values().filter(known).filter(|claim| !on_chain.contains(&claim.deposit.outpoint))
    {
        found.push(format!("deposit {} is in no settled block", claim.deposit.outpoint));
    }
}

/// `is_late` is `None` if the key had not been activated.
fn fate(
    transaction: &Transaction,
    output: &TxOut,
    owner: Fate,
    is_late: Option<bool>,
    least: Amount,
) -> Fate {
    match (is_late, owner) {
        _ if transaction.is_coinbase() => Fate::Held(HoldReason::Coinbase),
        (None, _) => Fate::Held(HoldReason::Early),
        (Some(true), _) => Fate::Held(HoldReason::Late),
        (_, Fate::Credited(_)) if output.value < least => Fate::Held(HoldReason::Dust),
        _ => owner,
    }
}

/// The fate that the transaction's memos give each of its watched outputs.
fn owners(transaction: &Transaction, is_watched: impl Fn(usize) -> bool) -> Vec<(usize, Fate)> {
    let (mut memos, mut ours) = (Vec::new(), Vec::new());
    for (vout, output) in transaction.output.iter().enumerate() {
        let bytes = output.script_pubkey.as_bytes();
        let is_meant = bytes.first() == Some(&0x6a)
            && (if bytes.len() == 79 { 3 } else { 1 }..=3).any(|at| bytes.get(at..at + 2) == Some(b"LL"));
        match memo(output).or(is_meant.then_some(Fate::Held(HoldReason::NoMemo))) {
            Some(memo) => memos.push(memo),
            None if is_watched(vout) => ours.push(vout),
            None => {}
        }
    }
    memos.dedup();
    let common = match memos[..] {
        [] => Fate::Held(HoldReason::NoMemo),
        [Fate::Credited(account)] if account.point().is_none() => Fate::Held(HoldReason::BadMemo),
        [only] => only,
        _ => Fate::Held(HoldReason::Ambiguous),
    };
    ours.into_iter().map(|vout| (vout, common)).collect()
}

fn memo(output: &TxOut) -> Option<Fate> {
    let instructions: Vec<_> = output.script_pubkey.instructions().collect::<Result<_, _>>().ok()?;
    let [_, push] = instructions.as_slice() else { return None };
    match push.push_bytes().filter(|_| output.script_pubkey.is_op_return())?.as_bytes().strip_prefix(b"LL")? {
        [0] => Some(Fate::Reserve),
        [1, account @ ..] => Some(Fate::Credited(Key(account.try_into().ok()?))),
        _ => None,
    }
}

/// What gateways show must be what the log decided, and no held deposit may go unreported.
fn check_listing(listing: &Listing, log: &Log) -> Vec<String> {
    let (mut found, mut listed) = (Vec::new(), HashSet::new());
    for &(coin, credited) in &listing.deposits {
        let held = log.claims.get(&coin).map(|claim| matches!(claim.fate, Some(Fate::Held(_))));
        if !listed.insert(coin) || (held != Some(!credited) && !log.released.contains(&coin)) {
            found.push(format!("a gateway lists deposit {coin} twice, or not as the log has it"));
        }
    }
    let is_known = |claim: &&Claim| {
        let is_held =
            matches!(claim.fate, Some(Fate::Held(_))) && !log.released.contains(&claim.deposit.outpoint);
        claim.position > listing.history_after || is_held
    };
    let due = log.claims.values().filter(|claim| claim.position <= listing.position).filter(is_known);
    for claim in
        due.filter(|claim| claim.fate != Some(Fate::Reserve) && !listed.contains(&claim.deposit.outpoint))
    {
        found.push(format!("a gateway does not list deposit {}", claim.deposit.outpoint));
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_rewound_deposit_from_before_the_activation_may_lie_above_its_window() {
        let window = Window { opened: 0, replaced: 100, last_height: Some(Height(20)), retired: 200 };
        assert!(!window.is_late(Height(21), 99, true));
        assert!(window.is_late(Height(21), 99, false) && window.is_late(Height(21), 101, true));
        assert!(!window.is_late(Height(20), 101, true) && window.is_late(Height(20), 201, true));
    }
}
