//! The sum of all balances and the reserve, as the events alone show them.

use std::collections::HashMap;

use federation::{Amount, Event};

use crate::History;

/// In satoshis.
#[derive(Clone, Copy)]
pub(crate) struct Books {
    pub balances: i64,
    pub reserve: i64,
}

/// The books before each event of a history, and then after the last.
pub(crate) fn books(history: &History) -> Vec<Books> {
    let opening = history.opening.total().to_sat() as i64;
    let mut all = vec![Books { balances: opening, reserve: -opening }];
    let mut prepaid = HashMap::new();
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
            Event::Transferred { fee, .. } => (-sats(*fee), sats(*fee)),
            Event::Planned { transaction } => (0, -sats(transaction.fee)),
            Event::CoinLeft { coin, .. } => (0, -sats(coin.amount)),
            _ => (0, 0),
        };
        let last = all[all.len() - 1];
        all.push(Books { balances: last.balances + balances, reserve: last.reserve + reserve });
    }
    all
}
