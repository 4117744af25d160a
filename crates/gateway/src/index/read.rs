//! Reading the index. These calls may wait for the disk. One that fails never returns, because "not found"
//! is an answer with consequences, and must never stand for "could not look".

use std::{
    ops::{Bound, Range},
    sync::Arc,
};

use bitcoin::Txid;
use federation::{
    Epoch, Height, Key, Position, RequestId, Sequence, books::Tally, terms::Control, transaction::Payment,
};
use fjall::{Keyspace, Readable, Slice};
use serde_json::{Value, json};

use super::{
    Home,
    events::{Place, Stored},
    records::*,
};

fn unreadable(home: &Home, error: fjall::Error) -> ! {
    panic!("the index cannot be read; if it is damaged, the next start rebuilds it: {}", home.fail(error))
}

/// The index at one position.
pub(crate) struct Snapshot {
    home: Home,
    store: fjall::Snapshot,
    keyspace: Keyspace,
    head: Arc<Head>,
}

impl Snapshot {
    pub(super) fn new(home: Home, store: fjall::Snapshot, keyspace: Keyspace, head: Arc<Head>) -> Self {
        Self { home, store, keyspace, head }
    }

    pub fn decision(&self, account: &Key, id: RequestId) -> Option<Decision> {
        let mut tables = [Table::Decisions, Table::TransferDecisions].into_iter();
        tables
            .find_map(|table| self.get(&decision_key(table, account, id)))
            .map(|number| self.decided_by(&number))
    }

    /// The accepted payment with this order number.
    pub fn payment_of(&self, account: &Key, order: u64) -> Option<Decision> {
        self.get(&Table::Orders.key(&[&account.0, &order.to_be_bytes()]))
            .map(|number| self.decided_by(&number))
    }

    /// The first control that closed a run with this order number.
    pub fn closing_of(&self, account: &Key, order: u64) -> Option<Decision> {
        let closes = |it: &Decision| matches!(it.request.control(), Some(Control::CloseOrders(it)) if (it.first..=it.last).contains(&order));
        let closings = self.scan(Table::ClosedOrders.key(&[&account.0]), None, false);
        closings.map(|(_, number)| self.decided_by(&number)).find(closes)
    }

    /// The decisions on an account's withdrawals, each with its event's number, beyond the number `after`.
    pub fn decisions_of(
        &self,
        account: &Key,
        after: Option<u64>,
        backwards: bool,
    ) -> impl Iterator<Item = (u64, Decision)> {
        let after = after.map(|number| Table::AccountDecisions.key(&[&account.0, &number.to_be_bytes()]));
        self.scan(Table::AccountDecisions.key(&[&account.0]), after, backwards)
            .map(|(key, number)| (number_in(&key), self.decided_by(&number)))
    }

    /// Accepted withdrawals, each with its sequence, beyond `after`.
    pub fn accepted(
        &self,
        after: Option<Sequence>,
        backwards: bool,
    ) -> impl Iterator<Item = (u64, Decision)> {
        let after = after.map(|sequence| Table::Sequences.numbered(sequence.0));
        self.scan(Table::Sequences.key(&[]), after, backwards)
            .map(|(key, number)| (number_in(&key), self.decided_by(&number)))
    }

    /// Those with these sequence numbers, each with its event's number.
    pub fn accepted_in(
        &self,
        Range { start: first, end }: Range<Sequence>,
    ) -> impl Iterator<Item = (u64, Decision)> {
        let before = first.0.checked_sub(1).map(|sequence| Table::Sequences.numbered(sequence));
        self.scan(Table::Sequences.key(&[]), before, false)
            .take_while(move |(key, _)| number_in(key) < end.0)
            .map(|(_, number)| (decode(&number), self.decided_by(&number)))
    }

    /// Accepted transfers in sequence order, beyond `after`: all, or those from or to one account.
    pub fn transfers(&self, account: Option<Key>, after: Option<Sequence>) -> impl Iterator<Item = Decision> {
        let numbers = self.scan(transfer_key(account, None), Some(transfer_key(account, after)), false);
        numbers.map(|(_, number)| self.decided_by(&number))
    }

    /// Accepted openings, each with its address's number, beyond `after`: all, or those for one owner.
    pub fn openings(&self, owner: Option<Key>, after: u64) -> impl Iterator<Item = (u64, Decision)> {
        self.scan(openings_of(owner), Some(opening_key(owner, after)), false)
            .map(|(key, number)| (number_in(&key), self.decided_by(&number)))
    }

    /// The payouts of this withdrawal in their order, if it is paid in parts.
    pub fn parts(&self, sequence: Sequence) -> impl Iterator<Item = PartRecord> {
        self.scan(Table::Parts.numbered(sequence.0), None, false).map(|(_, bytes)| decode(&bytes))
    }

    /// The one payout of any other withdrawal, once it is planned.
    pub fn payout(&self, sequence: Sequence) -> Option<Payout> {
        let before = sequence.0.checked_sub(1).map(|before| Table::Payouts.numbered(before));
        let (_, bytes) = self.scan(Table::Payouts.key(&[]), before, false).next()?;
        Some(decode(&bytes)).filter(|payout: &Payout| payout.first <= sequence)
    }

    /// The height at which a transaction last settled, given the one in its record.
    pub fn last_height(&self, txid: &Txid, recorded: Height) -> Height {
        self.get(&resettled_key(txid)).as_deref().map_or(recorded, decode)
    }

    /// The deposits of this list with numbers above `after`.
    pub fn deposits(&self, list: DepositList, after: u64) -> impl Iterator<Item = (u64, DepositRecord)> {
        let records = self.scan(list.prefix(), Some(list.key(after)), false).map(move |(key, bytes)| {
            let number = number_in(&key);
            let is_record = matches!(list, DepositList::All);
            (
                number,
                DepositRecord::decode(&if is_record {
                    bytes
                } else {
                    self.follow(&DepositList::All.key(number))
                }),
            )
        });
        // A sweep may have yet to reach the others.
        records.filter(|(number, record): &(u64, DepositRecord)| {
            Place::of_number(*number).position > self.start().position
                || record.held.is_some()
                || record.release.is_some_and(|release| release.is_old_place)
        })
    }

    /// The address that was paid by the deposit which this event has released. Before rules 5 the event did not tell for dust
    /// that was only counted, so it is unknown if the index never saw that dust.
    pub fn address_of_released(&self, event: u64) -> Option<federation::AddressNumber> {
        let is_unseen = self.get(&[unseen_dust_of(None), event.to_be_bytes().into()].concat()).is_some();
        let record = DepositRecord::decode(&self.get(&DepositList::All.key(event))?);
        (!is_unseen || record.counted_in.is_some()).then_some(record.deposit.number)
    }

    /// The number of the last event that has released dust which the index never saw, to this account or to any.
    pub fn last_unseen_dust(&self, account: Option<Key>) -> Option<u64> {
        self.scan(unseen_dust_of(account), None, true).next().map(|(key, _)| number_in(&key))
    }

    /// Whether it began with several deposits, and numbered them by age. Earlier releases went by their outpoints.
    pub fn began_by_age(&self) -> bool {
        self.get(&Table::Head.key(&[super::BY_AGE])).is_some()
    }

    /// The events after this one, as JSON.
    pub fn events(&self, after: Place) -> impl Iterator<Item = (Place, String)> {
        let after = Some(Table::Events.numbered(after.number()));
        self.scan(Table::Events.key(&[]), after, false).map(|(key, bytes)| {
            let place = Place::of_number(number_in(&key));
            (place, decode::<Stored>(&bytes).into_json(place, self))
        })
    }

    /// The JSON of the payout with these payments.
    pub(super) fn transaction(&self, sequences: Range<u64>) -> Value {
        let outline: String = decode(&self.follow(&Table::Outlines.numbered(sequences.start)));
        let mut outline: Value = outline.parse().expect("the store holds only what we wrote");
        let accepted = self.accepted(sequences.start.checked_sub(1).map(Sequence), false);
        let payment = |(sequence, Decision { request, outcome, .. })| Payment {
            sequence: Sequence(sequence),
            amount: if let Outcome::Accepted(_, fee) = outcome { request.paid(fee) } else { request.amount },
            script: request.script,
        };
        outline["payments"] = json!(Vec::from_iter(accepted.take(sequences.count()).map(payment)));
        outline
    }

    /// Where the index begins.
    pub fn start(&self) -> Start {
        self.head.start
    }

    /// This epoch's coins that settled sweeps have spent.
    pub fn swept(&self, epoch: Epoch) -> Tally {
        self.head.swept.get(&epoch).copied().unwrap_or_default()
    }

    /// Every block up to this one is indexed.
    pub fn position(&self) -> Position {
        self.head.position
    }

    /// The last block that was indexed before it was confirmed, or 0. Any block that follows it confirms it.
    pub fn last_unconfirmed(&self) -> Position {
        self.get(&Table::Unconfirmed.key(&[])).as_deref().map(decode).unwrap_or_default()
    }

    /// The decision in the event with this number.
    pub(super) fn decided_by(&self, number: &[u8]) -> Decision {
        match decode(&self.follow(&Table::Events.numbered(decode(number)))) {
            Stored::Decided(decision) => decision,
            Stored::Other { .. } => unreachable!("only decisions are pointed to"),
        }
    }

    pub(super) fn get(&self, key: &[u8]) -> Option<Slice> {
        self.store.get(&self.keyspace, key).unwrap_or_else(|error| unreadable(&self.home, error))
    }

    pub(super) fn follow(&self, key: &[u8]) -> Slice {
        self.get(key).expect("a record is written together with what points to it")
    }

    /// The entries with this prefix that lie beyond `after`, in either direction.
    pub(super) fn scan(
        &self,
        prefix: Vec<u8>,
        after: Option<Vec<u8>>,
        backwards: bool,
    ) -> impl Iterator<Item = (Slice, Slice)> + use<> {
        // No key goes on for more than 48 bytes after its prefix.
        let (first, last) = (prefix.clone(), [&prefix[..], &[0xff; 49]].concat());
        let (low, high) =
            if backwards { (first, after.unwrap_or(last)) } else { (after.unwrap_or(first), last) };
        let mut entries = self.store.range(&self.keyspace, (Bound::Excluded(low), Bound::Excluded(high)));
        let home = self.home.clone();
        std::iter::from_fn(move || if backwards { entries.next_back() } else { entries.next() })
            .map(move |entry| entry.into_inner().unwrap_or_else(|error| unreadable(&home, error)))
    }
}
