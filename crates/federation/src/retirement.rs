//! When an old key is no longer needed, and what becomes of money that reaches it later.
//!
//! An epoch **retires** once no rewind within `seasoning_blocks` can bring it a coin that we owe to an account. It waits
//! for no held deposit, since anyone can pay an old address for ever. Nor does it wait for its [bequests](crate::bequests),
//! though its operators do.
//!
//! A retired committee no longer reports, and may be gone. So whatever only it can spend is **frozen**, and covers no debt.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, Txid};

use crate::{
    Epoch, Event, Height, Planned, State,
    coin::Coin,
    deposits::Held,
    epochs::{EpochRecord, EpochState},
    steps::step,
    vault::{Flight, Route},
};

impl State {
    /// The flights that an epoch cannot retire without, oldest first.
    pub fn flights_awaited_by(&self, epoch: Epoch) -> impl Iterator<Item = &Flight> {
        self.vault.flights().filter(move |flight| self.is_awaited_by(epoch, flight.route()))
    }

    /// Whether this epoch's operators must stay for such a flight: to sign it, or to hand on what it brings them.
    fn is_awaited_by(&self, epoch: Epoch, route: Route) -> bool {
        self.is_awaited(route) && [route.signer, route.destination].contains(&epoch)
    }

    /// Nothing waits for a move, or for the sweep of coins that reached a key after it retired: its operators may have left.
    /// Nor does anything wait for a flight that has been given up.
    pub(crate) fn is_awaited(&self, route: Route) -> bool {
        !route.is_unsure && (route.is_orphan || !self.is_retired(route.signer))
    }

    /// The credited deposits to an epoch that a rewind has taken away, and that nobody has abandoned.
    pub fn deposits_awaited_by(&self, epoch: Epoch) -> impl Iterator<Item = &Txid> {
        let is_credited =
            move |(its, coin): &(Epoch, Coin)| *its == epoch && self.held.get(&coin.outpoint).is_none();
        self.vault.lost_deposits().filter(move |txid| self.vault.set_aside_for(txid).iter().any(is_credited))
    }

    /// Retires each epoch whose grace window has seasoned, and whose every coin has a seasoned spend. Coins still
    /// on their way *to* it count too.
    pub(crate) fn retire_emptied_epochs(&mut self) {
        let emptied = |record: &&EpochRecord| {
            self.epoch_state(record) == EpochState::Sweeping
                && self.is_relieved(record)
                && self.vault.pool(record.epoch).is_none()
                && !self.young_tallies().contains_key(&record.epoch)
                && !self.planner.is_batching(record.epoch)
                && !self.vault.loads().any(|(route, _)| self.is_awaited_by(record.epoch, route))
                && self.deposits_awaited_by(record.epoch).next().is_none()
                // P3: a rewind into the window can bring deposits that must be credited.
                && record.last_awaited_spend.max(record.last_grace_height).and_then(|it| self.seasons_until(it)).is_none()
        };
        for epoch in self.epochs().filter(emptied).map(|record| record.epoch).collect::<Vec<_>>() {
            self.epochs.retire(epoch, self.now);
            self.bequests.retired_at = self.position;
            self.emit(Event::Retired { epoch });
        }
    }

    /// The settled height at which this block will have seasoned, unless it has.
    pub(crate) fn seasons_until(&self, block: Height) -> Option<Height> {
        Some(block + self.params.seasoning_blocks).filter(|until| *until > self.settled_height())
    }

    /// The coins on the ledger under these retired keys, apart from held ones that are kept apart. What a lost
    /// deposit strands is missing instead.
    pub(crate) fn coins_under(&self, is_meant: fn(&Self, Epoch) -> bool) -> impl Iterator<Item = Coin> {
        let pools = self.vault.pools().filter(move |(epoch, _)| is_meant(self, *epoch));
        // Nearly always there is none, which saves a pass over the young coins and the flights.
        let has_young = self.young_tallies().keys().any(|epoch| is_meant(self, *epoch));
        let young = has_young.then(|| self.young_coins()).into_iter().flatten();
        let has_flights = self.vault.loads().any(|(route, _)| is_meant(self, route.signer));
        let flights = has_flights
            .then(|| {
                let lost = self.vault.lost_with_deposits();
                self.vault.flights().filter(move |flight| !lost.contains(&flight.planned.txid))
            })
            .into_iter()
            .flatten()
            .filter(move |flight| is_meant(self, flight.planned.signer));
        let inputs = flights.flat_map(|flight| flight.planned.inputs.iter().copied()).map(step);
        pools
            .flat_map(|(_, pool)| pool.largest_first())
            .chain(young.filter(move |(epoch, _)| is_meant(self, *epoch)).map(|(_, coin)| coin))
            .chain(inputs.filter(|coin| self.vault.flight_of(&coin.outpoint.txid).is_none()))
    }

    /// The value of the frozen coins that the books count on. A held deposit's money is left out: it cannot be released
    /// while that is frozen, and else a stranger could make us short by paying an old address.
    pub(crate) fn frozen(&self) -> Amount {
        let (mut by_source, mut own_coins) = (BTreeMap::<Txid, Amount>::new(), BTreeSet::new());
        for coin in self.coins_under(Self::is_frozen) {
            if self.held.get(&coin.outpoint).is_some() {
                own_coins.insert(coin.outpoint);
            } else {
                *by_source.entry(coin.outpoint.txid).or_default() += coin.amount;
            }
        }
        // Our outputs mix held deposits with other money, so each deposit accounts for no more than its amount.
        let carried = self.held.carried_by(by_source.keys());
        for held in carried.difference(&own_coins).filter_map(|deposit| self.held.get(deposit)) {
            let mut left = held.deposit.amount;
            for txid in held.carriers().filter(|txid| *txid != held.deposit.outpoint.txid) {
                if let Some(value) = by_source.get_mut(&txid) {
                    let its = left.min(*value);
                    (*value, left) = (*value - its, left - its);
                }
            }
        }
        by_source.into_values().sum()
    }

    /// The held money that only a retired committee can spend, or one that is not activated yet. Lost deposits are no debts.
    pub(crate) fn frozen_held(&self) -> Amount {
        let is_idle = |key| {
            self.epoch_of(key).is_none_or(|record| self.is_frozen(record.epoch)) && !self.is_forfeited(key)
        };
        let apart: Amount = self.kept_apart().filter(|(key, _)| is_idle(*key)).map(|(_, it)| it.amount).sum();
        let orphaned = self.vault.orphans().flat_map(|txid| self.held.paid_by(txid));
        let orphaned = orphaned.filter(|held| is_idle(held.key)).filter_map(Held::coin);
        apart + self.coins_under(Self::is_frozen).map(|coin| coin.amount).sum()
            - orphaned.map(|coin| coin.amount).sum()
            - self.frozen()
    }

    /// Whether this carries ordinary coins although the key that it pays may not have waited for it.
    pub(crate) fn may_reach_a_retired_key(&self, planned: &Planned) -> bool {
        if planned.is_best_effort() { planned.parent().is_some() } else { self.is_retired(planned.signer) }
    }
}
