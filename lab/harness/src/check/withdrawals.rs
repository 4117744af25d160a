//! P4: what a client is told is final, and the ledger takes each accepted withdrawal once, in order and in time.

use std::collections::{HashMap, HashSet};

use bitcoin::Txid;
use federation::{Amount, Body, Event, Key, Request, Sequence};

use super::prices::{YoungCredit, credit_for};
use crate::{
    Answer, History,
    history::ledger::{Ledger, Seen},
};

/// The log's accepted requests, by sequence, each with its time.
type Accepted<'a> = Vec<(&'a Request, u64)>;

pub(super) fn check(history: &History, ledger: &Ledger) -> Vec<String> {
    let mut found = Vec::new();
    let [accepted, transfers, openings] = check_acceptance(history, &mut found);
    check_answers(history, [&accepted, &transfers, &openings], &mut found);
    check_balances(history, &mut found);
    check_payments(history, ledger, &accepted, &mut found);
    found
}

/// Each was signed by its account, is accepted once, and has the next number. Gives the withdrawals,
/// the transfers and the openings.
fn check_acceptance<'a>(history: &'a History, found: &mut Vec<String>) -> [Accepted<'a>; 3] {
    let (mut withdrawals, mut transfers, mut openings) = (Vec::new(), Vec::new(), Vec::new());
    let (mut decided, mut signed) = (HashSet::new(), HashMap::<_, Vec<_>>::new());
    for block in &history.log {
        for entry in &block.entries {
            if let Body::Request(request) = entry.body() {
                signed.entry(request.id).or_default().push(request);
            }
        }
        for event in &block.events {
            let (Event::Accepted { request, .. }
            | Event::Transferred { request, .. }
            | Event::AddressOpened { request, .. }
            | Event::Refused { request, .. }) = event
            else {
                continue;
            };
            if !decided.insert((request.account, request.id)) {
                found.push(format!("request {} is decided twice", request.id));
            }
            let (kind, sequence, accepted) = match event {
                Event::Accepted { sequence, .. } => ("withdrawal", *sequence, &mut withdrawals),
                Event::Transferred { sequence, .. } => ("transfer", *sequence, &mut transfers),
                Event::AddressOpened { number, .. } => {
                    ("opening", Sequence(u64::from(number.0).wrapping_sub(1)), &mut openings)
                }
                _ => continue,
            };
            if !signed.get(&request.id).is_some_and(|all| all.contains(&request)) {
                found.push(format!("{kind} {sequence} was not signed by its account"));
            }
            if sequence.0 != accepted.len() as u64 {
                found.push(format!("{kind} {sequence} is accepted where {} is next", accepted.len()));
            }
            accepted.push((request, block.time_us));
        }
    }
    [withdrawals, transfers, openings]
}

fn check_answers(
    history: &History,
    [withdrawals, transfers, openings]: [&Accepted; 3],
    found: &mut Vec<String>,
) {
    let all = withdrawals.iter().chain(transfers).chain(openings);
    let by_id: HashMap<_, _> = all.map(|(request, _)| ((request.account, request.id), *request)).collect();
    for exchange in &history.exchanges {
        let request = &exchange.request;
        let (accepted, first) = match request.opens() {
            Some(_) => (openings, 1),
            None => (if request.script.is_op_return() { transfers } else { withdrawals }, 0),
        };
        for answer in &exchange.answers {
            let is_true = match answer {
                Answer::Accepted(sequence) => accepted
                    .get(sequence.0.wrapping_sub(first) as usize)
                    .is_some_and(|(it, _)| *it == request),
                Answer::Refused(_) | Answer::Conflict => {
                    by_id.get(&(request.account, request.id)) != Some(&request)
                }
                Answer::Invalid(_) | Answer::Undecided(_) | Answer::None => true,
            };
            if !is_true {
                found.push(format!(
                    "request {} was answered with {answer:?}, which the log contradicts",
                    request.id
                ));
            }
        }
    }
}

/// No account spends more than is available, and each balance that was read is the sum of what the log shows up to its position.
fn check_balances(history: &History, found: &mut Vec<String>) {
    let mut young = YoungCredit::default();
    let opening = |account: &Key| history.opening.balance(account).unwrap_or_default();
    let mut changes: HashMap<Key, Vec<_>> = HashMap::new();
    for (block, event) in history.events() {
        young.follow(event, &history.genesis.charter.params);
        let (account, credit, debit) = match event {
            Event::DepositCredited { deposit } => {
                (deposit.account.unwrap_or_default(), credit_for(deposit), Amount::ZERO)
            }
            Event::DepositReleased { deposit, account } => (*account, credit_for(deposit), Amount::ZERO),
            Event::Disbursed { account, amount } => (*account, *amount, Amount::ZERO),
            Event::Accepted { request, fee, .. } | Event::AddressOpened { request, fee, .. } => {
                (request.account, Amount::ZERO, request.amount + *fee)
            }
            Event::Transferred { request, to, fee, .. } => {
                let changes = changes.entry(*to).or_default();
                let before = changes.last().map_or_else(|| opening(to), |(_, balance)| *balance);
                changes.push((block.position, before + request.amount));
                (request.account, Amount::ZERO, request.amount + *fee)
            }
            _ => continue,
        };
        let changes = changes.entry(account).or_default();
        let before = changes.last().map_or_else(|| opening(&account), |(_, balance)| *balance);
        let after = (before + credit).checked_sub(debit);
        if after.is_none() {
            found.push(format!("account {account} is overdrawn at position {}", block.position));
        } else if debit > Amount::ZERO && after < Some(young.of(&account)) {
            found.push(format!("account {account} withdraws young credit at position {}", block.position));
        }
        changes.push((block.position, after.unwrap_or_default()));
    }
    super::statements::check(history, &changes, found);
    for read in &history.readings {
        let all = changes.get(&read.account).map_or(&[][..], Vec::as_slice);
        let last = all[..all.partition_point(|(at, _)| *at <= read.position)].last();
        let due = last.map_or_else(|| opening(&read.account), |(_, balance)| *balance);
        if read.balance != due {
            found.push(format!(
                "account {} showed {} at position {}, not {due}",
                read.account, read.balance, read.position
            ));
        }
    }
}

/// Every output of ours that leaves the federation must be a hook, one accepted withdrawal, or a part of one.
fn check_payments(history: &History, ledger: &Ledger, accepted: &Accepted, found: &mut Vec<String>) {
    let (mut payouts, mut passed) = (HashMap::<Txid, Vec<Sequence>>::new(), HashSet::new());
    let mut counts = Vec::new();
    for (_, event) in history.events() {
        match event {
            Event::Accepted { parts, .. } => counts.push(*parts as usize),
            Event::Planned { transaction } => {
                payouts.insert(transaction.txid, transaction.payments.iter().map(|it| it.sequence).collect());
            }
            Event::PayoutPassed { txid } => passed.extend(payouts.get(txid).into_iter().flatten().copied()),
            _ => {}
        }
    }

    let mut paid = vec![Paid::default(); accepted.len()];
    for seen in ledger.signed() {
        let mut sequences = payouts.get(&seen.txid).into_iter().flatten();
        for (vout, output) in ledger.payments(seen.transaction()) {
            let index = sequences.next().map_or(usize::MAX, |sequence| sequence.0 as usize);
            let Some((request, _)) = accepted.get(index).filter(|(it, _)| it.script == output.script_pubkey)
            else {
                found.push(format!("output {}:{vout} pays what no accepted request asks for", seen.txid));
                continue;
            };
            let Paid { parts, amount } = &mut paid[index];
            parts.push((seen, vout));
            *amount += output.value;
            let is_last = parts.len() == counts[index];
            if parts.len() > counts[index] {
                found.push(format!("withdrawal {index} is paid twice"));
            } else if *amount > request.amount || is_last != (*amount == request.amount) {
                found.push(format!(
                    "withdrawal {index} of {} is paid {amount} in {} of {} parts",
                    request.amount,
                    parts.len(),
                    counts[index]
                ));
            }
        }
    }

    // The parts of one withdrawal share a turn, and so may be taken in any order.
    let (mut latest, mut skipped) = (None, None);
    for (index, (Paid { parts, .. }, (_, accepted_us))) in paid.iter().zip(accepted).enumerate() {
        let sequence = Sequence(index as u64);
        if passed.contains(&sequence) {
            continue;
        }
        // A block that was mined by hand may hold a payout that nobody submitted.
        let taken = || {
            parts.iter().filter_map(|(seen, vout)| seen.taken.map(|(index, time_us)| (index, *vout, time_us)))
        };
        if let Some((first, last @ (.., taken_us))) = taken().min().zip(taken().max()) {
            if let Some(earlier) = skipped.take() {
                found.push(format!("the ledger took withdrawal {sequence}, but not {earlier}"));
            }
            if latest.replace(last) > Some(first) {
                found.push(format!("the ledger took withdrawal {sequence} ahead of the one before it"));
            }
            let waited_ms = taken_us.saturating_sub(*accepted_us) / 1_000;
            if history.max_wait_ms.is_some_and(|limit| waited_ms > limit) {
                found.push(format!("withdrawal {sequence} waited {waited_ms} ms for the ledger"));
            }
        }
        if parts.iter().filter(|(seen, _)| seen.is_valid()).count() < counts[index].max(1) {
            skipped.get_or_insert(sequence);
            if sequence < history.due {
                found.push(format!("withdrawal {sequence} was accepted, but the ledger never took it"));
            }
        }
    }
}

/// The signed outputs that pay one withdrawal, and their sum.
#[derive(Clone, Default)]
struct Paid<'a> {
    parts: Vec<(&'a Seen<'a>, usize)>,
    amount: Amount,
}
