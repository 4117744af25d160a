//! How custodians give up held money that nobody can reach: a key whose holders have left, or a move that cannot be mined.
//!
//! P1: no coin of a cancelled transaction is given to another. If it is mined after all, its outputs are deposits with no memo.

use std::{collections::BTreeSet, sync::Arc};

use bitcoin::{Amount, OutPoint, Txid};

use crate::{
    Epoch, Event, Planned, Purpose, State,
    bequests::KeyState,
    books::signed,
    coin::{Coin, value_of},
    deposits::{Held, Place},
    governance::Objection,
    vault::Flight,
};

impl Flight {
    /// Whether it is a move or a sweep that no block has had, and that nothing builds on.
    fn is_cancellable(&self) -> bool {
        matches!(self.planned.purpose, Purpose::Move { parent: None, .. } | Purpose::Sweep)
            && self.given == 0
            && !self.orphaned
    }
}

impl State {
    /// Whether this is a move that the custodians can abandon: most members see it in no block, and in trouble.
    pub(crate) fn is_stuck_move(&self, txid: &Txid) -> bool {
        let flight = self.vault.flight_of(txid);
        flight.is_some_and(|it| it.planned.is_best_effort() && it.is_cancellable() && self.is_stuck(it))
    }

    pub(crate) fn abandon_move(&mut self, txid: Txid) {
        let planned = Arc::clone(&self.vault.flight_of(&txid).expect("the motion was checked").planned);
        self.cancel(&planned, Place::Lost);
        self.vault.end_landings();
        self.emit(Event::MoveAbandoned { txid, refund: planned.cost() });
    }

    /// The reserve gets the cost back, and a move's deposits get this place.
    fn cancel(&mut self, planned: &Planned, place: Place) {
        self.vault.land(&planned.txid);
        self.reserve += signed(planned.cost());
        if let Purpose::Move { deposits, .. } = &planned.purpose {
            deposits.iter().for_each(|deposit| self.held.update(deposit, |held| held.place = place));
        }
    }

    /// Says why a key cannot be forfeited now. Nothing may lie under it but held deposits' money, since a forfeit is final.
    pub(crate) fn check_forfeit(&self, epoch: Epoch) -> Result<(), Objection> {
        let record = self.epoch(epoch).filter(|_| self.key_state(epoch) == KeyState::AwaitingBequest);
        let record = record.ok_or(Objection::NotForfeitable(epoch))?;
        let is_needed = |flight: &Flight| {
            let is_stranded = flight.is_given_up() && !flight.planned.is_best_effort();
            flight.planned.destination == epoch
                || flight.planned.signer == epoch
                    && (!flight.is_cancellable() || flight.signatures().is_some() || is_stranded)
        };
        let is_emptied = !self.young_tallies().contains_key(&epoch)
            && !self.vault.flights().any(is_needed)
            && !self
                .vault
                .orphaned_coins()
                .any(|(its, coin)| *its == epoch && !self.vault.is_abandoned(&coin.outpoint.txid))
            && self.seasons_until(record.last_spend_height).is_none()
            && !self.is_halted()
            && self.moved_to(epoch).is_some();
        if is_emptied { Ok(()) } else { Err(Objection::NotEmptied(epoch)) }
    }

    /// The held deposits that moves have brought to this retired key, and what those moves cost. `None` if its ordinary
    /// coins hold any other money, or only a part of a deposit's.
    pub fn moved_to(&self, epoch: Epoch) -> Option<(Vec<OutPoint>, Amount)> {
        let free = self.vault.pool(epoch).into_iter().flat_map(|pool| pool.largest_first());
        let planned = self.vault.flights().map(|flight| &flight.planned);
        let sweeps = planned.filter(|it| it.signer == epoch && !it.is_best_effort());
        let coins: Vec<Coin> = free.chain(sweeps.flat_map(|it| it.inputs.iter().copied())).collect();
        let (sources, key) =
            (BTreeSet::from_iter(coins.iter().map(|it| it.outpoint.txid)), self.epoch(epoch)?.key_id);
        let is_here = |held: &&Held| match Vec::from_iter(held.carriers())[..] {
            [only] => held.key == key && only != held.deposit.outpoint.txid && sources.contains(&only),
            _ => false,
        };
        let here: Vec<&Held> = self
            .held
            .carried_by(sources.iter())
            .iter()
            .filter_map(|it| self.held.get(it))
            .filter(is_here)
            .collect();
        let owed: Amount = here.iter().map(|held| held.deposit.amount - held.deposit.fee).sum();
        let is_all = BTreeSet::from_iter(here.iter().flat_map(|held| held.carriers())) == sources;
        let cost = owed.checked_sub(value_of(&coins)).filter(|_| is_all)?;
        Some((here.iter().map(|held| held.deposit.outpoint).collect(), cost))
    }

    /// Calls off all that its holders never signed. What was moved to it is lost as a whole, with the cost of its move.
    pub(crate) fn forfeit(&mut self, epoch: Epoch) {
        let (moved, mut refund) = self.moved_to(epoch).expect("the motion was checked");
        moved.iter().for_each(|deposit| self.held.update(deposit, |held| held.place = Place::Lost));
        let free = Vec::from_iter(self.vault.pool(epoch).into_iter().flat_map(|pool| pool.largest_first()));
        self.vault.take(epoch, &free);
        self.reserve += signed(refund);
        let unsigned = self.vault.flights().filter(|flight| flight.planned.signer == epoch);
        let unsigned: Vec<_> = unsigned.map(|flight| Arc::clone(&flight.planned)).collect();
        for planned in &unsigned {
            self.cancel(planned, Place::Apart);
            refund += planned.cost();
        }
        self.vault.end_landings();
        self.give_up_key(epoch);
        self.emit(Event::Forfeited { epoch, cancelled: unsigned.iter().map(|it| it.txid).collect(), refund });
    }
}
