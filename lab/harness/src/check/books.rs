//! The sum of all balances and the reserve, as the events alone show them.

use std::collections::HashMap;

use federation::{Amount, Event, Planned};

use super::terms::Terms;
use crate::History;

/// In satoshis.
#[derive(Clone, Copy)]
pub(crate) struct Books {
    pub balances: i64,
    pub reserve: i64,
}

/// Nothing takes the reserve below zero. It starts there, until the opening balances have been paid in.
pub(crate) fn check(history: &History) -> Vec<String> {
    let books = books(history);
    let overdrafts = history.events().zip(books.windows(2));
    let overdrafts = overdrafts.filter(|(_, books)| books[0].reserve >= 0 && books[1].reserve < 0);
    overdrafts
        .map(|((block, _), _)| format!("the reserve goes below zero at position {}", block.position))
        .collect()
}

/// Only payouts may use the reserve's floor.
pub(super) fn check_floor(history: &History, terms: &Terms) -> Vec<String> {
    let books = books(history);
    let takers = history.events().zip(&books[1..]).filter(|((block, event), after)| {
        let must_leave_it = match event {
            Event::Planned { transaction } => !transaction.is_payout(),
            _ => matches!(event, Event::Disbursed { .. }),
        };
        must_leave_it && after.reserve < terms.at(block.position).reserve_floor.to_sat() as i64
    });
    takers
        .map(|((block, _), _)| {
            format!("the reserve's floor is used at position {}, and for no payout", block.position)
        })
        .collect()
}

/// Its fee and its hook: all of its coins that it neither pays out nor gives back.
fn cost(transaction: &Planned) -> i64 {
    let spent: Amount = transaction.inputs.iter().map(|coin| coin.amount).sum();
    let paid = transaction.payments.iter().map(|payment| &payment.amount);
    spent.to_sat() as i64 - paid.chain(&transaction.change).copied().sum::<Amount>().to_sat() as i64
}

/// The books before each event of a history, and then after the last.
pub(crate) fn books(history: &History) -> Vec<Books> {
    let opening = history.opening.total().to_sat() as i64;
    let mut all = vec![Books { balances: opening, reserve: -opening }];
    let (mut prepaid, mut costs, mut left) = (HashMap::new(), HashMap::new(), HashMap::new());
    let sats = |amount: Amount| amount.to_sat() as i64;
    for (_, event) in history.events() {
        let (balances, reserve) = match event {
            Event::ReserveFunded { deposit } => (0, sats(deposit.amount)),
            Event::DepositHeld { deposit, .. } => {
                prepaid.insert(deposit.outpoint, sats(deposit.fee));
                (0, sats(deposit.fee))
            }
            Event::DepositCredited { deposit } | Event::DepositReleased { deposit, .. } => {
                let paid = prepaid.remove(&deposit.outpoint).unwrap_or(0);
                (sats(deposit.amount) - sats(deposit.fee), sats(deposit.fee) - paid)
            }
            Event::Accepted { request, fee, .. } => (-sats(request.amount) - sats(*fee), sats(*fee)),
            Event::Disbursed { amount, .. } => (sats(*amount), -sats(*amount)),
            Event::Transferred { fee, .. }
            | Event::AddressOpened { fee, .. }
            | Event::Announced { fee, .. }
            | Event::Controlled { fee, .. } => (-sats(*fee), sats(*fee)),
            Event::Planned { transaction } => {
                costs.extend(transaction.is_best_effort().then(|| (transaction.txid, cost(transaction))));
                (0, -cost(transaction))
            }
            Event::CoinLeft { coin, .. } => {
                left.insert(coin.outpoint, sats(coin.amount));
                (0, -sats(coin.amount))
            }
            Event::CoinRecovered { coin, .. } => (0, left.remove(&coin.outpoint).unwrap_or(0)),
            // What the move was planned to cost comes back once, whatever the event says.
            Event::MoveAbandoned { txid, .. } => (0, costs.remove(txid).unwrap_or(0)),
            _ => (0, 0),
        };
        let last = all[all.len() - 1];
        all.push(Books { balances: last.balances + balances, reserve: last.reserve + reserve });
    }
    all
}
