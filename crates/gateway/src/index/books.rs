//! What statements and searches need: each account's changes of balance, and the events that mention a term.
//!
//! Events are **filed** there from the newest backwards, since the state has only the balances after them. A block is
//! filed as it is added. The release of rules 2 filed nothing, so its events follow in the background.

use std::collections::HashMap;

use bitcoin::{SignedAmount, Txid};
use client::api::{LineKind, RequestKind};
use federation::{
    Amount, Key, Position, Request, State, Timestamp,
    deposits::{Deposit, HoldReason},
};
use fjall::{Result, Slice};
use serde::Deserialize;

use super::{Batch, Error, Index, Place, Snapshot, events::Stored, records::*};

/// The next block waits for no more than this many old events.
const FILED_AT_ONCE: usize = 500;

/// What an event is about, as far as the books care.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub(crate) enum Subject {
    DepositCredited {
        deposit: Deposit,
    },
    ReserveFunded {
        deposit: Deposit,
    },
    DepositHeld {
        deposit: Deposit,
        reason: HoldReason,
    },
    DepositReleased {
        deposit: Deposit,
        account: Key,
    },
    Disbursed {
        account: Key,
        amount: Amount,
    },
    #[serde(rename = "planned", alias = "settled")]
    Transaction {
        transaction: Option<Named>,
    },
    Announced {
        request: Request,
        fee: Amount,
    },
    Decided(Decision),
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
pub(crate) struct Named {
    txid: Txid,
}

/// An account gets `amount`, and pays `fee`.
pub(crate) struct Change {
    pub account: Key,
    pub kind: LineKind,
    pub amount: SignedAmount,
    pub fee: Amount,
}

impl Change {
    pub fn net_sats(&self) -> i64 {
        self.amount.to_sat() - self.fee.to_sat() as i64
    }
}

impl Subject {
    /// The changes of balance, each of another account.
    pub fn changes(&self) -> Vec<Change> {
        let change = |account, kind, sign: i64, amount: Amount, fee| Change {
            account,
            kind,
            amount: SignedAmount::from_sat(sign * amount.to_sat() as i64),
            fee,
        };
        match *self {
            Self::DepositCredited { deposit: Deposit { account: Some(account), amount, fee, .. } } => {
                vec![change(account, LineKind::Deposit, 1, amount, fee)]
            }
            Self::DepositReleased { deposit: Deposit { amount, fee, .. }, account } => {
                vec![change(account, LineKind::Release, 1, amount, fee)]
            }
            Self::Disbursed { account, amount } => {
                vec![change(account, LineKind::Disbursement, 1, amount, Amount::ZERO)]
            }
            Self::Announced { ref request, fee } => {
                vec![change(request.account, LineKind::Announcement, -1, Amount::ZERO, fee)]
            }
            Self::Decided(Decision { ref request, outcome: Outcome::Accepted(_, fee), .. }) => {
                let debit = |kind| change(request.account, kind, -1, request.paid(fee), fee);
                match request.payee() {
                    Some(payee) => vec![
                        debit(LineKind::TransferOut),
                        change(payee, LineKind::TransferIn, 1, request.paid(fee), Amount::ZERO),
                    ],
                    None if request.opens().is_some() => vec![debit(LineKind::AddressOpened)],
                    None if request.control().is_none() => vec![debit(LineKind::Withdrawal)],
                    None => Vec::from_iter((fee > Amount::ZERO).then(|| debit(LineKind::Control))),
                }
            }
            _ => Vec::new(),
        }
    }

    /// Its keys in [`Table::Mentions`].
    fn mentions(&self, number: u64, state: &State) -> Vec<Vec<u8>> {
        let key = |term: &[u8]| mention_key(term, &number.to_be_bytes());
        let address = |deposit: &Deposit| {
            Some(key(state.epoch(deposit.epoch)?.group_key.at(deposit.number)?.script().as_bytes()))
        };
        match self {
            Self::Decided(Decision { request, outcome: Outcome::Accepted(..), .. })
                if RequestKind::of(request) == RequestKind::Withdrawal =>
            {
                vec![key(request.id.as_bytes()), key(request.script.as_bytes())]
            }
            Self::Decided(Decision { request, .. }) | Self::Announced { request, .. } => {
                vec![key(request.id.as_bytes())]
            }
            Self::Transaction { transaction: Some(Named { txid }) } => vec![key(txid.as_ref())],
            // Its key may never have become that of its epoch.
            Self::DepositHeld { reason: HoldReason::Early, .. } => Vec::new(),
            Self::DepositCredited { deposit }
            | Self::DepositHeld { deposit, .. }
            | Self::DepositReleased { deposit, .. } => Vec::from_iter(address(deposit)),
            // It is in no list of deposits, so nothing else has its txid.
            Self::ReserveFunded { deposit } => {
                address(deposit).into_iter().chain([key(deposit.outpoint.txid.as_ref())]).collect()
            }
            _ => Vec::new(),
        }
    }
}

fn line_key(account: &Key, number: u64) -> Vec<u8> {
    Table::Lines.key(&[&account.0, &number.to_be_bytes()])
}

fn mention_key(term: &[u8], number: &[u8]) -> Vec<u8> {
    Table::Mentions.key(&[&[term.len() as u8], term, number])
}

/// Without a record, nothing is filed.
fn last_unfiled(record: Option<Slice>, indexed: Position) -> Place {
    record.map_or(Place::end_of(indexed), |number| Place::of_number(decode(&number)))
}

impl Stored {
    fn subject(self) -> Subject {
        match self {
            Self::Decided(decision) => Subject::Decided(decision),
            Self::Other { json, .. } => {
                serde_json::from_str(&json).expect("the store holds only what we wrote")
            }
        }
    }

    fn time(&self) -> Timestamp {
        let (Self::Decided(Decision { time, .. }) | Self::Other { time, .. }) = self;
        *time
    }
}

impl Batch<'_> {
    /// Files these events, which come newest first. `balance_after` gives an account's balance after them all.
    pub fn file(
        &mut self,
        events: impl Iterator<Item = (u64, Stored)>,
        state: &State,
        balance_after: impl Fn(&Key) -> Result<Option<Amount>>,
    ) -> Result<()> {
        let mut balances = HashMap::new();
        for (number, stored) in events {
            let subject = self.subject(stored)?;
            subject.mentions(number, state).into_iter().for_each(|key| self.put(key, &()));
            for change in subject.changes() {
                let after: u64 = match balances.get(&change.account) {
                    Some(balance) => *balance,
                    None => balance_after(&change.account)?.unwrap_or_default().to_sat(),
                };
                // A statement checks its sums, so lines that do not add up stop nothing else.
                let before = after.saturating_add_signed(-change.net_sats());
                balances.insert(change.account, before);
                self.put(line_key(&change.account, number), &Amount::from_sat(before));
            }
        }
        Ok(())
    }

    /// A payout's events are stored without its txid.
    fn subject(&self, stored: Stored) -> Result<Subject> {
        let last_payment =
            if let Stored::Other { payments, .. } = &stored { payments.clone().next_back() } else { None };
        Ok(match (stored.subject(), last_payment) {
            (Subject::Transaction { .. }, Some(last)) => {
                let payout: Option<Payout> = self.get(&Table::Payouts.numbered(last))?;
                Subject::Transaction { transaction: payout.map(|payout| Named { txid: payout.txid }) }
            }
            (subject, _) => subject,
        })
    }
}

impl Index {
    pub(super) fn last_unfiled(&self) -> Result<Place> {
        Ok(last_unfiled(self.keyspace.get(Table::Unfiled.key(&[]))?, self.position()))
    }

    /// Files some of the old events, and says whether any are left. `state` is that of the last block in the index.
    pub fn file_older(&mut self, state: &State) -> std::result::Result<bool, Error> {
        assert_eq!(state.position(), self.position(), "the balances would be those of another time");
        self.try_to_file_older(state).map_err(|error| self.home.fail(error))
    }

    fn try_to_file_older(&self, state: &State) -> Result<bool> {
        let (first, last) =
            (Place::end_of(self.head.start.position).number() + 1, self.last_unfiled()?.number());
        if last < first {
            return Ok(false);
        }
        let records = self.keyspace.range(Table::Events.numbered(first)..=Table::Events.numbered(last));
        let read =
            |record: fjall::Guard| record.into_inner().map(|(key, event)| (number_in(&key), decode(&event)));
        let events = records.rev().take(FILED_AT_ONCE).map(read).collect::<Result<Vec<_>>>()?;
        let left = events.get(FILED_AT_ONCE - 1).map_or(0, |(oldest, _)| oldest - 1);

        let mut batch = Batch::new(&self.keyspace, Head::clone(&self.head), state.now());
        batch.file(events.into_iter(), state, |account| {
            match self.keyspace.prefix(Table::Lines.key(&[&account.0])).next() {
                Some(oldest_line) => Ok(Some(decode(&oldest_line.value()?))),
                None => Ok(state.accounts().balance(account)),
            }
        })?;
        batch.put(Table::Unfiled.key(&[]), &left);
        batch.commit(&self.database).map(|_| left >= first)
    }
}

/// An event that changed an account's balance.
pub(crate) struct LineRecord {
    pub place: Place,
    pub time: Timestamp,
    pub subject: Subject,
    pub balance_before: Amount,
}

impl Snapshot {
    /// Statements and searches have every block after this one.
    pub fn filed_after(&self) -> Position {
        let unfiled = last_unfiled(self.get(&Table::Unfiled.key(&[])), self.position());
        unfiled.position.max(self.start().position)
    }

    /// An account's lines after the event with this number.
    pub fn lines(&self, account: &Key, after: u64) -> impl Iterator<Item = LineRecord> {
        self.scan(Table::Lines.key(&[&account.0]), Some(line_key(account, after)), false).map(
            |(key, before)| {
                let (place, stored) = (Place::of_number(number_in(&key)), self.stored(number_in(&key)));
                LineRecord {
                    place,
                    time: stored.time(),
                    subject: stored.subject(),
                    balance_before: decode(&before),
                }
            },
        )
    }

    /// The events that mention a term, each with its number, beyond the number `after`.
    pub fn mentions(&self, term: &[u8], after: u64) -> impl Iterator<Item = (u64, Subject)> + use<'_> {
        let keys = self.scan(mention_key(term, &[]), Some(mention_key(term, &after.to_be_bytes())), false);
        keys.map(|(key, _)| (number_in(&key), self.stored(number_in(&key)).subject()))
    }

    /// The first block after which no event is earlier than `time`. `None` if that is not among those that are filed.
    pub fn last_block_before(&self, time: Timestamp) -> Option<Position> {
        let Start { position: first, time: began, .. } = self.start();
        let (mut low, mut high) = (first.0, self.position().0);
        while low < high {
            let middle = low.midpoint(high);
            let after = Table::Events.numbered(Place::end_of(Position(middle)).number());
            match self.scan(Table::Events.key(&[]), Some(after), false).next() {
                Some((_, next)) if decode::<Stored>(&next).time() < time => low = middle + 1,
                _ => high = middle,
            }
        }
        Some(Position(low)).filter(|block| *block >= self.filed_after() && (first.0 == 0 || time > began))
    }

    fn stored(&self, number: u64) -> Stored {
        decode(&self.follow(&Table::Events.numbered(number)))
    }
}
