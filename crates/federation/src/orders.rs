//! The order numbers that accounts have used. Each is accepted once, ever, so a bridge that has forgotten what it has
//! paid can simply ask again.
//!
//! They are kept as runs. An account that numbers its orders in a row has one, however many it has paid.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{
    Key, Request, State,
    terms::{Control, Orders},
    withdrawals::{Deferral, Refusal, Rejection},
};

/// The most runs of one account. Each was paid for, and four full windows of requests may arrive in any order.
pub const MAX_RUNS: usize = 1 << 14;

/// For each account that has used any.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UsedOrders(#[serde(deserialize_with = "crate::decode_map")] OrdMap<Key, Runs>);

/// Each run's last number, by its first. No two touch.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Runs(#[serde(deserialize_with = "crate::decode_map")] OrdMap<u64, u64>);

impl Runs {
    /// The last run that overlaps these numbers or is next to them.
    fn touching(&self, Orders { first, last }: Orders) -> Option<Orders> {
        let (&start, &end) = self.0.get_prev(&last.saturating_add(1))?;
        (end.saturating_add(1) >= first).then_some(Orders { first: start, last: end })
    }
}

impl UsedOrders {
    /// Whether this number has been paid or closed.
    pub fn contains(&self, account: &Key, order: u64) -> bool {
        self.0.get(account).and_then(|runs| runs.0.get_prev(&order)).is_some_and(|(_, last)| order <= *last)
    }

    /// An account's runs, from the lowest.
    pub fn runs(&self, account: &Key) -> impl Iterator<Item = Orders> {
        self.0.get(account).into_iter().flat_map(|runs| &runs.0).map(|(&first, &last)| Orders { first, last })
    }

    /// Counts these numbers as used.
    pub fn insert(&mut self, account: Key, mut orders: Orders) {
        let runs = self.0.entry(account).or_default();
        while let Some(Orders { first, last }) = runs.touching(orders) {
            runs.0.remove(&first);
            orders = Orders { first: first.min(orders.first), last: last.max(orders.last) };
        }
        runs.0.insert(orders.first, orders.last);
    }
}

impl State {
    /// The order numbers that accounts have used.
    pub fn used_orders(&self) -> &UsedOrders {
        &self.used_orders
    }

    pub(crate) fn check_order(&self, request: &Request) -> Result<(), Rejection> {
        let orders = match (request.order(), request.control()) {
            (Some(order), _) => Orders { first: order, last: order },
            (_, Some(Control::CloseOrders(orders))) => *orders,
            _ => return Ok(()),
        };
        // So the proof of a closing shows that its ends were never paid. Between them it may swallow a thief's runs.
        if [orders.first, orders.last].into_iter().any(|end| self.used_orders.contains(&request.account, end))
        {
            return Err(Refusal::OrderUsed.into());
        }
        let is_full = |runs: &Runs| runs.0.len() >= MAX_RUNS && runs.touching(orders).is_none();
        let is_full = self.used_orders.0.get(&request.account).is_some_and(is_full);
        if is_full { Err(Deferral::OrderGaps.into()) } else { Ok(()) }
    }

    pub(crate) fn use_order(&mut self, request: &Request) {
        if let Some(order) = request.order() {
            self.used_orders.insert(request.account, Orders { first: order, last: order });
        }
    }
}
