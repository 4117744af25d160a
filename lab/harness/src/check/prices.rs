//! What users are charged, by the arithmetic of `docs/protocol.md`, and that young credit stays in its account.
//!
//! The market's rate is a median of what members have reported, so it lies between the least and the most that any has.
//! While they all report the same, that leaves a price no room.

use std::collections::{BTreeMap, HashMap, HashSet};

use federation::{
    Amount, Body, Event, FeeRate, Height, Key, Params, Request, Sequence, Statement,
    deposits::{Deposit, HoldReason},
};

use super::amendments::Terms;
use super::books::{Books, books};
use super::cover::{Cover, covers, dearest_coin};
use crate::History;

const INPUT_VBYTES: u64 = 58;
/// A payout's header, its first input and two change outputs, and the input of the coin that the vault gains.
const PAYOUT_VBYTES: u64 = 11 + 57 + 2 * 43 + INPUT_VBYTES;
/// A withdrawal pays for at most one further input for each such amount, unless its payout is oversized.
const AMOUNT_PER_INPUT: u64 = 1_000_000;
/// Within that limit it also pays this for each piece that it is worth.
const SPLIT_VBYTES: u64 = 60;
/// A child with its padding, and the least change that it leaves.
const LAST_CHILD_VBYTES: u64 = 1_223;
const MIN_PIECE: u64 = 100_000;
const MAX_PAYOUT_VBYTES: u64 = 10_000;

/// The least and the most that a payout's fee rate can have been.
#[derive(Clone, Copy)]
struct Rates(FeeRate, FeeRate);

/// Every event, with its block's parameters and the rates up to its end. An amendment can move the rates by itself.
fn events<'a>(
    history: &'a History,
    terms: &'a Terms,
) -> impl Iterator<Item = (&'a Params, Rates, &'a Event)> {
    let (mut reported, mut rates) = (None::<Rates>, None::<Rates>);
    history.log.iter().flat_map(move |block| {
        for entry in &block.entries {
            let market = match entry.body() {
                Body::Statement(Statement::Report(report)) => report.observation.fee_rate,
                Body::Statement(Statement::ShareProof { observation, .. }) => observation.fee_rate,
                _ => continue,
            };
            widen(&mut reported, market);
        }
        let params = terms.at(block.position);
        for market in reported.into_iter().flat_map(|Rates(least, most)| [least, most]) {
            let market = params.clamp(market);
            widen(&mut rates, params.clamp(market + market.0 / 4 + 2));
        }
        let rates = rates.unwrap_or(Rates(FeeRate(0), FeeRate(0)));
        block.events.iter().map(move |event| (params, rates, event))
    })
}

fn widen(rates: &mut Option<Rates>, rate: FeeRate) {
    let Rates(least, most) = rates.unwrap_or(Rates(rate, rate));
    *rates = Some(Rates(least.min(rate), most.max(rate)));
}

fn cover(params: &Params, ledger_fee: Amount) -> Amount {
    ledger_fee * params.fee_cover_percent / 100
}

pub(super) fn check_deposits(history: &History, terms: &Terms) -> Vec<String> {
    let (mut prepaid, covers) = (HashMap::new(), covers(history, terms));
    let wrong =
        events(history, terms).zip(covers).filter_map(|((params, Rates(least, most), event), insured)| {
            let (deposit, paid) = match event {
                Event::DepositCredited { deposit } => (deposit, None),
                Event::DepositHeld {
                    deposit,
                    reason: HoldReason::NoMemo | HoldReason::Ambiguous | HoldReason::BadMemo,
                } if deposit.amount >= params.min_deposit => {
                    prepaid.insert(deposit.outpoint, deposit.fee);
                    (deposit, None)
                }
                Event::DepositHeld { deposit, .. } => (deposit, Some(Amount::ZERO)),
                Event::DepositReleased { deposit, .. } => {
                    (deposit, prepaid.remove(&deposit.outpoint).filter(|fee| *fee > Amount::ZERO))
                }
                _ => return None,
            };
            let &Deposit { outpoint, amount, fee, .. } = deposit;
            let due = |least: FeeRate, most: FeeRate, floor: Amount| {
                let [least, most] = [least.of(INPUT_VBYTES), most.of(INPUT_VBYTES) + amount / 20]
                    .map(|fee| paid.unwrap_or(cover(params, fee).max(floor).min(amount)));
                least..=most
            };
            let usual = due(least, most, Amount::ZERO);
            let dearest = due(params.max_fee_rate, params.max_fee_rate, dearest_coin(params));
            let is_usual = usual.contains(&fee) && !(params.are_prices_on() && insured.lacks(125));
            let is_prepaid = dearest.contains(&fee) && params.are_prices_on() && insured.may_lack(125);
            (!is_usual && !is_prepaid).then(|| {
                format!("deposit {outpoint} is charged {fee}, not {usual:?} or, uninsured, {dearest:?}")
            })
        });
    wrong.collect()
}

pub(super) fn check_withdrawals(history: &History, terms: &Terms) -> Vec<String> {
    let (mut found, mut unplanned) =
        (Vec::new(), HashMap::<Sequence, (&Request, Amount, Rates, [Books; 2], Cover)>::new());
    let (books, covers) = (books(history), covers(history, terms));
    for (index, (params, rates, event)) in events(history, terms).enumerate() {
        match event {
            Event::Accepted { request, sequence, fee } => {
                if *fee > request.max_fee.unwrap_or(params.withdrawal_fee) {
                    found.push(format!("withdrawal {sequence} is charged {fee}, which it has not allowed"));
                }
                // The event before may be the close of a batch, which this request caused once it had its price.
                unplanned.insert(
                    *sequence,
                    (request, *fee, rates, [books[index - 1], books[index]], covers[index]),
                );
            }
            Event::Refused { request, price: Some(price), .. }
                if *price <= request.max_fee.unwrap_or(params.withdrawal_fee) =>
            {
                found.push(format!("request {} is refused for a price that it has allowed", request.id));
            }
            Event::Planned { transaction } => {
                for (place, payment) in transaction.payments.iter().enumerate() {
                    let Some((request, fee, rates, books, insured)) = unplanned.remove(&payment.sequence)
                    else {
                        continue;
                    };
                    let own = 9 + request.script.len() as u64 + if place == 0 { PAYOUT_VBYTES } else { 0 };
                    let price = |rate: FeeRate, vbytes: u64| {
                        params.withdrawal_fee + cover(params, rate.of(own + vbytes))
                    };
                    // A lone payout is also prepaid if its change could not pay for a last child, and it leaves too
                    // little in the vault for a merge: eight pieces, each with the money for two children.
                    let last_child = params.max_fee_rate.of(transaction.vbytes + LAST_CHILD_VBYTES);
                    let vault = Amount::from_sat((books[0].balances + books[0].reserve).max(0) as u64);
                    let is_beyond_children = transaction.payments.len() == 1
                        && vault < request.amount + last_child * 20
                        && transaction.fee >= params.max_fee_rate.of(transaction.vbytes)
                        && transaction.change.iter().copied().sum::<Amount>() < last_child * 2
                        && fee > price(rates.1, request.amount.to_sat() / AMOUNT_PER_INPUT * INPUT_VBYTES);
                    let is_uninsured = transaction.payments.len() == 1
                        && insured.may_lack(100)
                        && transaction.fee >= params.max_fee_rate.of(transaction.vbytes)
                        && fee > price(rates.1, request.amount.to_sat() / AMOUNT_PER_INPUT * INPUT_VBYTES);
                    let is_prepaid = transaction.vbytes > MAX_PAYOUT_VBYTES
                        || is_beyond_children
                        || is_uninsured
                        || insured.lacks(100);
                    let (least, most) = if is_prepaid && params.fee_cover_percent >= 100 {
                        let inputs = transaction.inputs.len() as u64 - 1;
                        let vbytes = books.map(|books| further_vbytes(params, books, request.amount, inputs));
                        let prices = vbytes.map(|vbytes| price(params.max_fee_rate, vbytes));
                        (prices[0].min(prices[1]), prices[0].max(prices[1]))
                    } else {
                        let [one, other] =
                            books.map(|books| further_vbytes(params, books, request.amount, 0));
                        let most = request.amount.to_sat() / AMOUNT_PER_INPUT * INPUT_VBYTES;
                        (price(rates.0, one.min(other)), price(rates.1, most))
                    };
                    if !(least..=most).contains(&fee) {
                        let sequence = payment.sequence;
                        found.push(format!("withdrawal {sequence} is charged {fee}, not {least} to {most}"));
                    }
                }
            }
            _ => {}
        }
    }
    found
}

/// What a withdrawal that takes this many further inputs pays for those, and for its pieces.
fn further_vbytes(params: &Params, books: Books, amount: Amount, inputs: u64) -> u64 {
    let (amount, vault) = (amount.to_sat(), (books.balances + books.reserve.max(0)) as u64);
    let pieces = amount * SPLIT_VBYTES / (vault.max(amount) / params.pool_coins).max(MIN_PIECE);
    let limit = amount / AMOUNT_PER_INPUT.max(books.balances as u64 / params.max_coins);
    (inputs * INPUT_VBYTES + pieces).min(limit.max(inputs) * INPUT_VBYTES)
}

/// A transfer goes to the account that was signed for, and is no cheaper than a withdrawal or a deposit.
pub(super) fn check_transfers(history: &History, terms: &Terms) -> Vec<String> {
    let (mut found, mut credited) = (Vec::new(), HashSet::new());
    for (params, Rates(least, most), event) in events(history, terms) {
        match event {
            Event::DepositCredited { deposit } => credited.extend(deposit.account),
            Event::DepositReleased { account, .. } => drop(credited.insert(*account)),
            Event::Transferred { request, to, sequence, fee } => {
                let opens = credited.insert(*to) && history.opening.balance(to).is_none();
                let vbytes = 9 + request.script.len() as u64 + if opens { PAYOUT_VBYTES } else { 0 };
                let [least, most] =
                    [least, most].map(|rate| params.withdrawal_fee + cover(params, rate.of(vbytes)));
                let most = most.min(request.max_fee.unwrap_or(params.withdrawal_fee));
                if !(least..=most).contains(fee) {
                    found.push(format!("transfer {sequence} is charged {fee}, not {least} to {most}"));
                }
                if request.script.as_bytes() != [&b"\x6a\x23LL\x01"[..], &to.0].concat() {
                    found.push(format!("transfer {sequence} goes to an account that was not signed for"));
                }
                if opens && request.amount < params.min_deposit {
                    found.push(format!("transfer {sequence} opens an account with only {}", request.amount));
                }
            }
            _ => {}
        }
    }
    found
}

/// The credits that have not waited for `seasoning_blocks` yet.
#[derive(Default)]
pub(super) struct YoungCredit {
    /// By the settled height from which they are available.
    credits: BTreeMap<Height, Vec<(Key, Amount)>>,
    sums: HashMap<Key, Amount>,
}

impl YoungCredit {
    pub(super) fn follow(&mut self, event: &Event, params: &Params) {
        match event {
            Event::BlockSettled { height, .. } => {
                let young = self.credits.split_off(&(*height + 1));
                for (account, credit) in std::mem::replace(&mut self.credits, young).into_values().flatten() {
                    *self.sums.entry(account).or_default() -= credit;
                }
            }
            Event::DepositCredited { deposit } if params.seasoning_blocks > 0 => {
                let (account, credit) = (deposit.account.unwrap_or_default(), credit_for(deposit));
                self.credits
                    .entry(deposit.height + params.seasoning_blocks)
                    .or_default()
                    .push((account, credit));
                *self.sums.entry(account).or_default() += credit;
            }
            _ => {}
        }
    }

    pub(super) fn of(&self, account: &Key) -> Amount {
        self.sums.get(account).copied().unwrap_or_default()
    }
}

pub(super) fn credit_for(deposit: &Deposit) -> Amount {
    deposit.amount.checked_sub(deposit.fee).unwrap_or_default()
}
