//! What each event changes in the index.

use std::{collections::BTreeMap, sync::Arc};

use client::api::{RequestKind, WithdrawalStatus};
use federation::{
    Amount, Event, Height, Key, Planned, Purpose, State, Timestamp,
    deposits::{Deposit, HoldReason},
    terms::Control,
};
use fjall::{Database, Keyspace, Result, Slice};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::json;

use super::{
    events::{Place, Stored},
    records::*,
};

/// One block's changes. Later events of the block see those of earlier ones.
pub(super) struct Batch<'a> {
    keyspace: &'a Keyspace,
    head: Head,
    time: Timestamp,
    changes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl<'a> Batch<'a> {
    pub fn new(keyspace: &'a Keyspace, head: Head, time: Timestamp) -> Self {
        Self { keyspace, head, time, changes: BTreeMap::new() }
    }

    /// Adds a block's events. `state` is the one after them.
    pub fn add_all(&mut self, events: &[Event], state: &State, last_unfiled: Place) -> Result<()> {
        let added = (0..)
            .zip(events)
            .map(|(index, event)| self.add(index, event, events.get(index as usize + 1)))
            .collect::<Result<Vec<_>>>()?;
        if self.get::<u64>(&Table::Unfiled.key(&[]))?.is_none() {
            self.put(Table::Unfiled.key(&[]), &last_unfiled.number());
        }
        self.file(added.into_iter().rev(), state, |account| Ok(state.accounts().balance(account)))
    }

    fn add(&mut self, index: u32, event: &Event, next: Option<&Event>) -> Result<(u64, Stored)> {
        let number = Place { position: self.head.position, index }.number();
        let stored = match Decision::of(event, self.head.position, self.time) {
            Some(decision) => self.decide(decision, number),
            None => self.store_other(event),
        };
        self.put(Table::Events.numbered(number), &stored);
        match event {
            Event::Planned { transaction } => {
                self.advance_payout(transaction, WithdrawalStatus::Accepted, None)?
            }
            Event::Broadcast { transaction } => {
                self.advance_payout(transaction, WithdrawalStatus::Broadcast, None)?
            }
            Event::Settled { transaction, height } => {
                self.advance_payout(transaction, WithdrawalStatus::Settled, Some(*height))?;
                self.count_swept(transaction);
            }
            Event::Resettled { txid, height } => self.put(resettled_key(txid), height),
            Event::DepositCredited { deposit } => self.add_deposit(number, deposit, None),
            Event::DepositHeld { deposit, reason } => self.add_deposit(number, deposit, Some(*reason)),
            Event::DepositReleased { deposit, account } => {
                // Only the release of counted dust leaves its coin.
                let was_counted =
                    matches!(next, Some(Event::CoinLeft { coin, .. }) if coin.outpoint == deposit.outpoint);
                self.release(number, deposit, *account, was_counted)?
            }
            _ => {}
        }
        Ok((number, stored))
    }

    /// The state machine decides an id once: it remembers the id until it has expired. So this overwrites nothing.
    fn decide(&mut self, decision: Decision, number: u64) -> Stored {
        let (request, payer) = (&decision.request, decision.request.account);
        if RequestKind::of(request) == RequestKind::Withdrawal {
            self.put(decision_key(Table::Decisions, &payer, request.id), &number);
            self.put(Table::AccountDecisions.key(&[&payer.0, &number.to_be_bytes()]), &number);
        } else {
            self.put(decision_key(Table::TransferDecisions, &payer, request.id), &number);
        }
        if let Outcome::Accepted(sequence, _) = decision.outcome {
            let lists = match (request.payee(), request.opens()) {
                _ if matches!(request.control(), Some(Control::CloseOrders(_))) => {
                    vec![Table::ClosedOrders.key(&[&payer.0, &number.to_be_bytes()])]
                }
                _ if request.control().is_some() => Vec::new(),
                (None, None) => vec![Table::Sequences.numbered(sequence.0)],
                (None, owner) => [None, owner].map(|list| opening_key(list, sequence.0)).into(),
                (payee, _) => {
                    [None, Some(payer), payee].map(|list| transfer_key(list, Some(sequence))).into()
                }
            };
            let order = request.order().map(|order| Table::Orders.key(&[&payer.0, &order.to_be_bytes()]));
            lists.into_iter().chain(order).for_each(|key| self.put(key, &number));
        }
        Stored::Decided(decision)
    }

    /// A payout that is planned from decisions in this index goes in a table of its own, without its payments.
    /// A part's amount follows from no decision, so its events stay whole.
    fn store_other(&mut self, event: &Event) -> Stored {
        let (mut event, mut payments) = (event.clone(), 0..0);
        if let Event::Planned { transaction }
        | Event::Broadcast { transaction }
        | Event::Settled { transaction, .. } = &mut event
            && transaction.part.is_none()
            && let Some(first) =
                transaction.payments.first().filter(|it| it.sequence >= self.head.start.sequence)
        {
            payments = first.sequence.0..first.sequence.0 + transaction.payments.len() as u64;
            Arc::make_mut(transaction).payments.clear();
        }
        let mut json = json!(event);
        if !payments.is_empty() {
            let mut outline = json["transaction"].take();
            outline["payments"].take();
            if matches!(event, Event::Planned { .. }) {
                self.put(Table::Outlines.numbered(payments.start), &outline.to_string());
            }
        }
        Stored::Other { time: self.time, json: json.to_string(), payments }
    }

    fn advance_payout(
        &mut self,
        planned: &Planned,
        status: WithdrawalStatus,
        height: Option<Height>,
    ) -> Result<()> {
        let (Some(first), Some(last)) = (planned.payments.first(), planned.payments.last()) else {
            return Ok(());
        };
        assert_eq!(
            last.sequence.since(first.sequence) + 1,
            planned.payments.len() as u64,
            "a payout has a gap"
        );
        let payout = Payout { txid: planned.txid, first: first.sequence, status, height };
        // After a rewind a settled payout may be broadcast again, but the books still count it as settled.
        if let Some(part) = planned.part {
            let key = part_key(first.sequence, part.index);
            if self.get::<PartRecord>(&key)?.is_none_or(|known| known.payout.status < status) {
                self.put(key, &PartRecord { payout, amount: first.amount });
            }
        } else {
            let key = Table::Payouts.numbered(last.sequence.0);
            if self.get::<Payout>(&key)?.is_none_or(|known| known.status < status) {
                self.put(key, &payout);
            }
        }
        Ok(())
    }

    fn count_swept(&mut self, planned: &Planned) {
        if planned.purpose == Purpose::Sweep {
            let swept = self.head.swept.entry(planned.signer).or_default();
            swept.count += planned.inputs.len() as u64;
            swept.amount += planned.inputs.iter().map(|coin| coin.amount).sum::<Amount>();
        }
    }

    pub fn add_deposit(&mut self, number: u64, deposit: &Deposit, held: Option<HoldReason>) {
        self.put_deposit(
            number,
            &DepositRecord { deposit: deposit.clone(), held, release: None, counted_in: None },
        );
    }

    fn put_deposit(&mut self, number: u64, record: &DepositRecord) {
        if record.held.is_some() {
            self.put(DepositList::Held.key(number), &());
            self.put(held_number_key(&record.deposit.outpoint), &number);
        }
        if let Some(account) = record.deposit.account {
            self.put(DepositList::Of(account).key(number), &());
        }
        self.put(DepositList::In(record.deposit.outpoint.txid).key(number), &());
        self.put(DepositList::All.key(number), &record.stored());
    }

    fn release(&mut self, number: u64, deposit: &Deposit, account: Key, was_counted: bool) -> Result<()> {
        let key = held_number_key(&deposit.outpoint);
        // For counted dust, the event has only the custodians' word for the address.
        let (old_number, named, address) = match self.get(&key)? {
            Some(old_number) => {
                let held = self.bytes(&DepositList::All.key(old_number))?.expect("it has a number");
                let held = DepositRecord::decode(&held).deposit;
                (old_number, held.account, held.number)
            }
            None => (self.place_unseen_dust(number, account)?, Some(account), deposit.number),
        };
        self.changes.extend([(key, None), (DepositList::Held.key(old_number), None)]);
        self.changes.extend(named.map(|named| (DepositList::Of(named).key(old_number), None)));
        let counted_in = was_counted.then(|| Place::of_number(old_number).position);
        for (number, is_old_place) in [(old_number, true), (number, false)] {
            let deposit = Deposit { account: Some(account), number: address, ..deposit.clone() };
            self.put_deposit(
                number,
                &DepositRecord {
                    deposit,
                    held: None,
                    release: Some(Release { named, is_old_place }),
                    counted_in,
                },
            );
        }
        Ok(())
    }

    /// An index that began at a snapshot lacks the dust that the state had only counted. When some is released, it gets an
    /// old place after the snapshot's deposits, so no cursor that has met it elsewhere meets it again.
    fn place_unseen_dust(&mut self, release: u64, account: Key) -> Result<u64> {
        let earlier: u64 = self.get(&Table::UnseenDust.key(&[]))?.unwrap_or(0);
        self.put(Table::UnseenDust.key(&[]), &(earlier + 1));
        for list in [None, Some(account)] {
            self.put([unseen_dust_of(list), release.to_be_bytes().into()].concat(), &());
        }
        Ok(unseen_dust_places().start + earlier)
    }

    pub fn get<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>> {
        Ok(self.bytes(key)?.as_deref().map(decode))
    }

    fn bytes(&self, key: &[u8]) -> Result<Option<Slice>> {
        match self.changes.get(key) {
            Some(changed) => Ok(changed.as_deref().map(Slice::from)),
            None => self.keyspace.get(key),
        }
    }

    pub fn put(&mut self, key: Vec<u8>, record: &impl Serialize) {
        self.changes.insert(key, Some(encode(record)));
    }

    /// Writes all of the block or none of it, and gives the new head.
    pub fn commit(self, database: &Database) -> Result<Head> {
        let mut batch = database.batch();
        batch.insert(self.keyspace, Table::Head.key(&[]), encode(&self.head));
        batch.insert(self.keyspace, Table::Blocks.numbered(self.head.position.0), []);
        for (key, value) in self.changes {
            match value {
                Some(value) => batch.insert(self.keyspace, key, value),
                None => batch.remove(self.keyspace, key),
            }
        }
        batch.commit()?;
        Ok(self.head)
    }
}
