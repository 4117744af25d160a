//! What users are charged, by the arithmetic of `docs/protocol.md`, and that young credit stays in its account.
//!
//! The market's rate is a median of what members have reported, so it lies between the least and the most that any has.
//! While they all report the same, that leaves room only for a withdrawal's further inputs and a deposit's pieces.

use std::collections::{BTreeMap, HashMap, HashSet};

use federation::{
    Amount, Body, Entry, Event, FeeRate, Height, Key, Params, Request, Sequence, Statement,
    deposits::{Deposit, HoldReason},
};

use super::terms::Terms;
use crate::History;

const INPUT_VBYTES: u64 = 58;
/// A payout's header, first input, change and hook.
const PAYOUT_VBYTES: u64 = 124;
const HOOK: Amount = Amount::from_sat(240);
/// A withdrawal pays for at most one further input for each such amount.
const AMOUNT_PER_INPUT: u64 = 1_000_000;
/// What a piece takes to make and to spend, and the least that it holds.
const PIECE_VBYTES: u64 = 43 + INPUT_VBYTES;
const LEAST_PIECE: u64 = 100_000;
const MAX_PARTS: u64 = 10;

/// The least and the most that a payout's fee rate can have been.
#[derive(Clone, Copy)]
struct Rates(FeeRate, FeeRate);

/// Every event, with its block's parameters and the rates up to its end. An amendment can move the rates by itself.
fn events<'a>(
    history: &'a History,
    terms: &'a Terms,
    bid: fn(&Params, FeeRate) -> FeeRate,
) -> impl Iterator<Item = (&'a Params, Rates, &'a Event)> {
    let (mut reported, mut rates) = (None::<Rates>, None::<Rates>);
    history.log.iter().flat_map(move |block| {
        for entry in &block.entries {
            let market = match entry.body() {
                Body::Statement(Statement::Report(report)) => report.observation.fee_rate,
                // Until enough members have an estimate, the market is taken to be at its lowest.
                Body::Statement(Statement::ShareProof { observation, .. }) => {
                    observation.fee_rate.or(Some(history.genesis.charter.params.min_fee_rate))
                }
                _ => continue,
            };
            market.into_iter().for_each(|market| widen(&mut reported, market));
        }
        let params = terms.at(block.position);
        for market in reported.into_iter().flat_map(|Rates(least, most)| [least, most]) {
            widen(&mut rates, bid(params, market));
        }
        let rates = rates.unwrap_or(Rates(FeeRate::default(), FeeRate::default()));
        block.events.iter().map(move |event| (params, rates, event))
    })
}

/// The most that the rate of payouts can ever have been.
pub(crate) fn highest_bid(history: &History) -> FeeRate {
    let (terms, _) = super::amendments::follow(history, &super::keys::activations(history));
    events(history, &terms, bid).last().map(|(_, Rates(_, most), _)| most).unwrap_or_default()
}

/// A healthy log has the members' reports of a new tip within this time.
const MOMENT_US: u64 = 1_000_000;
/// After this long without a block, a sponsor is no longer caught up.
const STANDSTILL_US: u64 = 2_000_000;

/// The bid for the ledger's highest market until then, if the log lagged at that time: fewer than t members had reported
/// the ledger's tip. That is so for a moment after every block, so it counts only if they had still not a second later, or
/// the log stood still. Tips are noted a moment late, so those before the log's next block count.
pub(crate) fn bid_in_a_lag(history: &History, time_us: u64) -> Option<FeeRate> {
    let market = history.markets.iter().filter(|(at, _)| *at <= time_us).map(|(_, rate)| *rate).max()?;
    let (before, after) = history.log.split_at(history.log.partition_point(|it| it.time_us <= time_us));
    let next_us = after.first().map_or(u64::MAX, |block| block.time_us);
    let (_, tip) = history.tips.iter().rfind(|(at, _)| *at <= next_us)?;
    let has_tip = |entry: &&Entry| matches!(entry.body(), Body::Statement(Statement::Report(report)) if report.observation.tip >= *tip);
    let stood_still = next_us.saturating_sub(before.last()?.time_us) >= STANDSTILL_US;
    let soon = after.iter().take_while(|it| !stood_still && it.time_us <= time_us + MOMENT_US);
    let abreast: HashSet<_> =
        before.iter().chain(soon).flat_map(|it| &it.entries).filter(has_tip).map(Entry::author).collect();
    let (position, activations) = (before.last()?.position, super::keys::activations(history));
    let committee = activations.iter().rfind(|it| it.activated <= position)?.committee?;
    let (terms, _) = super::amendments::follow(history, &activations);
    (abreast.len() < committee.threshold()).then(|| bid(terms.at(position), market))
}

fn bid(params: &Params, market: FeeRate) -> FeeRate {
    bid_of_withdrawals(params, market).min(params.max_fee_rate)
}

/// Only they pay a market that is above the maximum.
fn bid_of_withdrawals(params: &Params, market: FeeRate) -> FeeRate {
    let bid = (market + market / 4 + FeeRate::per_vb(2)).max(params.min_fee_rate);
    if market > params.max_fee_rate { bid } else { bid.min(params.max_fee_rate) }
}

fn widen(rates: &mut Option<Rates>, rate: FeeRate) {
    let Rates(least, most) = rates.unwrap_or(Rates(rate, rate));
    *rates = Some(Rates(least.min(rate), most.max(rate)));
}

fn cover(params: &Params, ledger_fee: Amount) -> Amount {
    ledger_fee * params.fee_cover_percent / 100
}

pub(super) fn check_deposits(history: &History, terms: &Terms) -> Vec<String> {
    let (mut prepaid, mut debited) = (HashMap::new(), 0u64);
    let wrong = events(history, terms, bid).filter_map(|(params, Rates(least, most), event)| {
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
            Event::Accepted { request, fee, .. }
            | Event::Transferred { request, fee, .. }
            | Event::AddressOpened { request, fee, .. } => {
                debited = debited.saturating_add(request.amount.to_sat()).saturating_add(fee.to_sat());
                return None;
            }
            _ => return None,
        };
        let &Deposit { outpoint, amount, fee, .. } = deposit;
        // The vault holds no less than the deposit, or than what is left of the opening balances.
        let vault = history.opening.total().to_sat().saturating_sub(debited).max(amount.to_sat());
        let piece = (vault / params.pool_coins).max(LEAST_PIECE);
        let pieces = most.of(amount.to_sat() * PIECE_VBYTES / piece);
        let [least, most] = [(least, Amount::ZERO), (most, pieces)].map(|(rate, pieces)| {
            let input = rate.max(params.max_fee_rate / 10).of(INPUT_VBYTES);
            paid.unwrap_or(
                cover(params, input + pieces).min(cover(params, input) + amount / 1_000).min(amount),
            )
        });
        (!(least..=most).contains(&fee))
            .then(|| format!("deposit {outpoint} is charged {fee}, not {least} to {most}"))
    });
    wrong.collect()
}

/// The price of a request that starts so many `payouts`, and pays for so many inputs beside their first.
fn price(params: &Params, rate: FeeRate, request: &Request, payouts: u64, inputs: u64) -> Amount {
    let outputs = payouts.max(1) * (9 + request.script.len() as u64);
    let vbytes = outputs + payouts * PAYOUT_VBYTES + inputs * INPUT_VBYTES;
    params.withdrawal_fee + cover(params, rate.of(vbytes) + HOOK * payouts) + request.priority_fee()
}

/// A withdrawal pays for no more block space than its payouts take, and for no more inputs than its amount should need.
pub(super) fn check_withdrawals(history: &History, terms: &Terms) -> Vec<String> {
    // For each withdrawal, the payouts that it starts, and the further inputs of all that pay it.
    let mut shapes = HashMap::<Sequence, (u64, u64)>::new();
    for (_, event) in history.events() {
        let Event::Planned { transaction } = event else { continue };
        for (place, payment) in transaction.payments.iter().enumerate() {
            let (starts, inputs) = shapes.entry(payment.sequence).or_default();
            *starts += u64::from(place == 0);
            *inputs += (transaction.inputs.len() as u64).saturating_sub(1);
        }
    }
    let mut found = Vec::new();
    for (params, Rates(least, most), event) in events(history, terms, bid_of_withdrawals) {
        match event {
            Event::Accepted { request, sequence, fee, .. } => {
                if *fee > request.max_fee.unwrap_or(params.withdrawal_fee) {
                    found.push(format!("withdrawal {sequence} is charged {fee}, which it has not allowed"));
                }
                let Some(&(starts, inputs)) = shapes.get(sequence) else { continue };
                let least = price(params, least, request, starts.min(1), 0);
                let most = price(
                    params,
                    most,
                    request,
                    starts,
                    inputs.min(request.amount.to_sat() / AMOUNT_PER_INPUT),
                );
                if !(least..=most).contains(fee) {
                    found.push(format!("withdrawal {sequence} is charged {fee}, not {least} to {most}"));
                }
            }
            Event::Refused { request, price: Some(asked), .. } => {
                if *asked <= request.max_fee.unwrap_or(params.withdrawal_fee) {
                    found.push(format!("request {} is refused for a price that it has allowed", request.id));
                }
                // A transfer of any amount may pay for one further input.
                let full = params.max_inputs() as u64;
                let inputs = (request.amount.to_sat() / AMOUNT_PER_INPUT).clamp(1, MAX_PARTS * full - 1);
                let most = price(params, most, request, inputs / full + 1, inputs);
                if *asked > most {
                    found
                        .push(format!("request {} is asked for {asked}, and not {most} at most", request.id));
                }
            }
            _ => {}
        }
    }
    found
}

/// A transfer or an address goes to the account that was signed for, and is no cheaper than a withdrawal or a deposit.
pub(super) fn check_transfers(history: &History, terms: &Terms) -> Vec<String> {
    let (mut found, mut credited) = (Vec::new(), HashSet::new());
    for (params, Rates(least, most), event) in events(history, terms, bid) {
        match event {
            Event::DepositCredited { deposit } => credited.extend(deposit.account),
            Event::DepositReleased { account, .. } | Event::Disbursed { account, .. } => {
                credited.insert(*account);
            }
            Event::AddressOpened { request, owner, number, fee, .. } => {
                let [least, most] = [least, most].map(|rate| price(params, rate, request, 0, 0));
                let most = most.min(request.max_fee.unwrap_or(params.withdrawal_fee));
                if !(least..=most).contains(fee) {
                    found.push(format!("address {number} is charged {fee}, not {least} to {most}"));
                }
                if request.script.as_bytes() != [&b"\x6a\x23LL\x02"[..], &owner.0].concat()
                    || request.amount > Amount::ZERO
                {
                    found.push(format!("address {number} is not opened as it was signed for"));
                }
            }
            Event::Transferred { request, to, sequence, fee } => {
                let opens = credited.insert(*to) && history.opening.balance(to).is_none();
                let [least, most] =
                    [least, most].map(|rate| price(params, rate, request, opens.into(), opens.into()));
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
    settled: Height,
}

impl YoungCredit {
    pub(super) fn follow(&mut self, event: &Event, params: &Params) {
        match event {
            Event::BlockSettled { height, .. } => {
                self.settled = *height;
                let young = self.credits.split_off(&(*height + 1));
                for (account, credit) in std::mem::replace(&mut self.credits, young).into_values().flatten() {
                    *self.sums.entry(account).or_default() -= credit;
                }
            }
            Event::Resumed { height } => self.settled = *height,
            Event::DepositCredited { deposit } => {
                self.add(deposit.height, deposit.account.unwrap_or_default(), credit_for(deposit), params);
            }
            Event::Disbursed { account, amount } => self.add(self.settled, *account, *amount, params),
            _ => {}
        }
    }

    fn add(&mut self, height: Height, account: Key, credit: Amount, params: &Params) {
        if params.seasoning_blocks > 0 {
            self.credits.entry(height + params.seasoning_blocks).or_default().push((account, credit));
            *self.sums.entry(account).or_default() += credit;
        }
    }

    pub(super) fn of(&self, account: &Key) -> Amount {
        self.sums.get(account).copied().unwrap_or_default()
    }
}

pub(super) fn credit_for(deposit: &Deposit) -> Amount {
    deposit.amount.checked_sub(deposit.fee).unwrap_or_default()
}
