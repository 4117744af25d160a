//! Keeps each peer within its [allowance](crate::duties::allowance). No message reaches the duties before it is paid for.
//!
//! A link whose message cannot be paid for is not read, so TCP holds the peer back, and nothing is lost.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
};

use federation::Key;
use tokio::sync::watch;

use crate::{
    Lane,
    duties::allowance::{Limits, Window},
};

/// Whose account it is. Accounts outlast links, so dialling again gains nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Payer {
    pub peer: Key,
    pub lane: Lane,
    /// A peer's replies have an account of their own, so that they never wait behind its calls.
    pub dialled: bool,
}

#[derive(Default)]
pub(super) struct Meter {
    limits: watch::Sender<[Limits; 2]>,
    accounts: Mutex<Accounts>,
}

#[derive(Default)]
struct Accounts {
    peers: BTreeMap<Payer, Account>,
    spare: [Account; 2],
}

/// The running total of what has been spent or forfeited.
#[derive(Clone, Copy, Default)]
struct Account(f64);

impl Account {
    /// The total after this charge. The charge is covered once the window's ceiling has reached it.
    fn charge(&mut self, window: Window, price: f64) -> f64 {
        self.0 = self.0.max(window.floor) + price;
        self.0
    }

    fn charge_if_covered(&mut self, window: Window, price: f64) -> bool {
        let mut charged = *self;
        let is_covered = charged.charge(window, price) <= window.ceiling;
        if is_covered {
            *self = charged;
        }
        is_covered
    }
}

impl Meter {
    pub fn set_limits(&self, limits: [Limits; 2]) {
        self.limits.send_if_modified(|old| std::mem::replace(old, limits) != limits);
    }

    /// Returns once the peer has earned the price, or the spare account has paid it instead.
    pub async fn pay(&self, payer: Payer, price: f64) {
        let (lane, mut limits) = (payer.lane as usize, self.limits.subscribe());
        let window = limits.borrow()[lane].each_peer;
        let total = self.accounts().peers.entry(payer).or_default().charge(window, price);
        let is_paid = |limits: &[Limits; 2]| {
            if total <= limits[lane].each_peer.ceiling {
                return true;
            }
            let mut accounts = self.accounts();
            let is_covered = accounts.spare[lane].charge_if_covered(limits[lane].spare, price);
            if is_covered {
                accounts.peers.entry(payer).or_default().0 -= price;
            }
            is_covered
        };
        drop(limits.wait_for(is_paid).await);
    }

    /// Pays only if that takes no waiting.
    pub fn try_pay(&self, payer: Payer, price: f64) -> bool {
        let Limits { each_peer, spare } = self.limits.borrow()[payer.lane as usize];
        let mut accounts = self.accounts();
        accounts.peers.entry(payer).or_default().charge_if_covered(each_peer, price)
            || accounts.spare[payer.lane as usize].charge_if_covered(spare, price)
    }

    fn accounts(&self) -> MutexGuard<'_, Accounts> {
        self.accounts.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const FLOODER: Payer = Payer { peer: Key([1; 32]), lane: Lane::Urgent, dialled: false };
    const HONEST: Payer = Payer { peer: Key([2; 32]), ..FLOODER };

    /// Each peer may be 10 ahead of what it has earned, and there are 5 to spare.
    fn earn(meter: &Meter, earned: f64) {
        let each_peer = Window { floor: earned, ceiling: earned + 10.0 };
        meter.set_limits([Limits { each_peer, spare: Window { floor: 0.0, ceiling: 5.0 } }; 2]);
    }

    fn paid_at_once(meter: &Meter, payer: Payer) -> usize {
        (0..1_000).take_while(|_| meter.pay(payer, 1.0).now_or_never().is_some()).count()
    }

    #[test]
    fn a_flooder_gets_its_own_and_the_spare_and_nothing_of_another_peers() {
        let meter = Meter::default();
        earn(&meter, 500.0);
        assert_eq!(paid_at_once(&meter, FLOODER), 15);
        assert!(!meter.try_pay(FLOODER, 1.0));
        assert_eq!(paid_at_once(&meter, HONEST), 10);
    }

    #[test]
    fn a_message_that_costs_more_than_can_be_saved_up_waits_until_it_is_earned() {
        let meter = Meter::default();
        earn(&meter, 0.0);
        let mut payment = Box::pin(meter.pay(HONEST, 100.0));
        for (earned, is_paid) in [(0.0, false), (89.0, false), (90.0, true)] {
            earn(&meter, earned);
            assert_eq!(payment.as_mut().now_or_never().is_some(), is_paid);
        }
    }
}
