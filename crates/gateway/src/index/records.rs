//! The index's tables. Numbers in keys are big-endian, so that they sort.

use std::{collections::BTreeMap, ops::Range};

use bitcoin::{Amount, OutPoint, Txid};
use client::api::{DepositStatus, WithdrawalStatus};
use federation::{
    AddressNumber, Epoch, Event, Height, Key, Position, Request, RequestId, Sequence, Timestamp,
    books::Tally,
    deposits::{Deposit, HoldReason},
    withdrawals::{MAX_CLOCK_LEAD_MS, Refusal},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The first byte of a key. The release of rules 2 indexes its own blocks here, so tables and records are only ever added.
#[derive(Clone, Copy)]
pub(super) enum Table {
    /// The one [`Head`].
    Head,
    /// account ‖ id → the number of the event that is a withdrawal's [`Decision`]
    Decisions,
    /// sequence → the same
    Sequences,
    /// The sequence of a payout's last payment → [`Payout`]
    Payouts,
    /// The sequence of a payout's first payment → the payout as events show it, without its payments
    Outlines,
    /// A deposit's number, which is that of its event → [`DepositRecord`]. A release has a number and a record too
    Deposits,
    /// The number of a deposit that is held now → nothing
    Held,
    /// The outpoint of a deposit that is held now → its number
    HeldNumbers,
    /// An event's [number](super::Place::number) → the event
    Events,
    /// A block's position → nothing. A hole in the index shows here
    Blocks,
    /// account ‖ a deposit's number → nothing
    AccountDeposits,
    /// txid ‖ a deposit's number → nothing
    TransactionDeposits,
    /// account ‖ id → the number of the event that is any other request's [`Decision`]
    TransferDecisions,
    /// A transfer's sequence → the same
    Transfers,
    /// The payer or the payee ‖ a transfer's sequence → the same
    AccountTransfers,
    /// A sheet's number → its header
    SheetHeaders,
    /// A sheet's number → its outline
    SheetOutlines,
    /// The position that closed a sheet → its number
    SheetsByPosition,
    /// The time before which all has expired by a sheet's end → its number
    SheetsByExpiry,
    /// account ‖ the number of the event that decided one of its withdrawals → the same number
    AccountDecisions,
    /// A sheet's number ‖ the number of one of its pages → that page
    SheetPages,
    /// The txid of an orphan that has come back → the height at which it last settled
    Resettled,
    /// The sequence of a withdrawal that is paid in parts ‖ a part's index → [`PartRecord`]. These are in no [`Self::Payouts`]
    Parts,
    /// The position of the last block that was indexed before it was confirmed.
    Unconfirmed,
    /// The number of the event after which the next two tables have all.
    Unfiled,
    /// account ‖ the number of an event that changed its balance → the balance before
    Lines,
    /// The length of a request's id, a script or our own txid ‖ that ‖ the number of an event that has it → nothing
    Mentions,
    /// An address's number → the number of the event that opened it
    Openings,
    /// Its owner ‖ an address's number → the same
    AccountOpenings,
    /// 0, or 1 ‖ account ‖ the number of an event that released to anyone, or to it, dust from before the index → nothing. The bare key has their count
    UnseenDust,
    /// account ‖ an order number → the number of the event that paid it
    Orders,
    /// account ‖ the number of an event that closed some of its order numbers → the same number
    ClosedOrders,
}

impl Table {
    pub fn key(self, parts: &[&[u8]]) -> Vec<u8> {
        std::iter::once(self as u8).chain(parts.iter().copied().flatten().copied()).collect()
    }

    pub fn numbered(self, number: u64) -> Vec<u8> {
        self.key(&[&number.to_be_bytes()])
    }
}

/// The orders of deposits that the index keeps. Each is by number.
#[derive(Clone, Copy)]
pub(crate) enum DepositList {
    All,
    Held,
    Of(Key),
    In(Txid),
}

impl DepositList {
    pub(super) fn prefix(self) -> Vec<u8> {
        match self {
            Self::All => Table::Deposits.key(&[]),
            Self::Held => Table::Held.key(&[]),
            Self::Of(account) => Table::AccountDeposits.key(&[&account.0]),
            Self::In(txid) => Table::TransactionDeposits.key(&[txid.as_ref()]),
        }
    }

    pub(super) fn key(self, number: u64) -> Vec<u8> {
        [&self.prefix()[..], &number.to_be_bytes()].concat()
    }
}

pub(super) fn decision_key(table: Table, account: &Key, id: RequestId) -> Vec<u8> {
    table.key(&[&account.0, id.as_bytes()])
}

/// The list of all transfers, or of one account's, at this sequence. Without one, it is the list's prefix.
pub(super) fn transfer_key(account: Option<Key>, sequence: Option<Sequence>) -> Vec<u8> {
    let list =
        account.map_or(Table::Transfers.key(&[]), |account| Table::AccountTransfers.key(&[&account.0]));
    list.into_iter().chain(sequence.into_iter().flat_map(|sequence| sequence.0.to_be_bytes())).collect()
}

/// The numbers for dust that the index never saw until its release. They follow those of the snapshot's deposits.
pub(crate) fn unseen_dust_places() -> Range<u64> {
    let end = super::Place::end_of(Position(0)).number();
    end / 2..end
}

pub(super) fn unseen_dust_of(account: Option<Key>) -> Vec<u8> {
    account.map_or(Table::UnseenDust.key(&[&[0]]), |account| Table::UnseenDust.key(&[&[1], &account.0]))
}

/// The prefix of the list of all openings, or of one owner's.
pub(super) fn openings_of(owner: Option<Key>) -> Vec<u8> {
    owner.map_or(Table::Openings.key(&[]), |owner| Table::AccountOpenings.key(&[&owner.0]))
}

pub(super) fn opening_key(owner: Option<Key>, number: u64) -> Vec<u8> {
    [&openings_of(owner)[..], &number.to_be_bytes()].concat()
}

pub(super) fn held_number_key(outpoint: &OutPoint) -> Vec<u8> {
    Table::HeldNumbers.key(&[&bitcoin::consensus::serialize(outpoint)])
}

pub(super) fn part_key(sequence: Sequence, index: u64) -> Vec<u8> {
    Table::Parts.key(&[&sequence.0.to_be_bytes(), &index.to_be_bytes()])
}

pub(super) fn resettled_key(txid: &Txid) -> Vec<u8> {
    Table::Resettled.key(&[txid.as_ref()])
}

/// The number that a key ends in.
pub(super) fn number_in(key: &[u8]) -> u64 {
    u64::from_be_bytes(*key.last_chunk().expect("the key ends in a number"))
}

pub(super) fn encode(record: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(record).expect("our records always encode")
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("the store checks its sums, and holds only what we wrote")
}

/// How far the index goes, and its running totals.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Head {
    pub position: Position,
    pub hash: [u8; 32],
    pub start: Start,
    /// Each epoch's coins that settled sweeps have spent.
    pub swept: BTreeMap<Epoch, Tally>,
}

/// The block after which the index begins: genesis, or a bookmark.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Start {
    pub position: Position,
    pub time: Timestamp,
    /// The first withdrawal that is accepted after it.
    pub sequence: Sequence,
    /// And the first transfer.
    pub transfer: Sequence,
}

impl Start {
    /// Whether a decision on this id could be older than the index. None is made while an id is from the future.
    pub fn may_lack(&self, id: RequestId) -> bool {
        self.position > Position(0) && id.time() <= self.time + MAX_CLOCK_LEAD_MS
    }
}

/// The one decision on an account's id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Decision {
    pub request: Request,
    pub outcome: Outcome,
    pub position: Position,
    pub time: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// With the fee that was paid.
    Accepted(Sequence, Amount),
    /// With the price, if that was the reason.
    Refused(Refusal, Option<Amount>),
}

impl Decision {
    /// The decision that this event announces, if it does.
    pub fn of(event: &Event, position: Position, time: Timestamp) -> Option<Self> {
        let (request, outcome) = match event {
            Event::Refused { request, reason, price } => (request, Outcome::Refused(*reason, *price)),
            _ => event
                .accepted()
                .map(|(request, sequence, fee)| (request, Outcome::Accepted(sequence, fee)))?,
        };
        Some(Self { request: request.clone(), outcome, position, time })
    }

    /// The event that announced it. `parts` counts the payouts of a withdrawal.
    pub fn into_event(self, parts: impl FnOnce(Sequence) -> u64) -> Event {
        let request = self.request;
        match self.outcome {
            Outcome::Accepted(sequence, fee) => match (request.payee(), request.opens()) {
                (Some(to), _) => Event::Transferred { request, to, sequence, fee },
                (_, Some(owner)) => {
                    Event::AddressOpened { request, owner, number: AddressNumber(sequence.0 as u32), fee }
                }
                _ if request.control().is_some() => Event::Controlled { request, fee },
                _ => Event::Accepted { request, sequence, parts: parts(sequence), fee },
            },
            Outcome::Refused(reason, price) => Event::Refused { request, reason, price },
        }
    }
}

/// A payout pays a run of sequence numbers, in order. So one record serves all of its withdrawals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Payout {
    pub txid: Txid,
    pub first: Sequence,
    pub status: WithdrawalStatus,
    /// Where it first settled.
    pub height: Option<Height>,
}

/// One of the payouts of a withdrawal that is paid in parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartRecord {
    pub payout: Payout,
    pub amount: Amount,
}

/// A deposit that was credited or held. Funding of the reserve is neither.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct DepositRecord {
    pub deposit: Deposit,
    pub held: Option<HoldReason>,
    pub release: Option<Release>,
    /// For dust that was only counted, once rules 5 or later have released it: the block that held it, or 0 if that is before the index.
    pub counted_in: Option<Position>,
}

/// A released deposit has two records: one in its old place, and one in the place of its release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Release {
    /// The account in its memo.
    pub named: Option<Key>,
    pub is_old_place: bool,
}

impl DepositRecord {
    /// The last two come last, since the records of earlier rules lack them.
    pub(super) fn stored(&self) -> impl Serialize + use<> {
        let Deposit { outpoint, amount, fee, account, epoch, height, number } = self.deposit;
        (outpoint, amount, fee, account, epoch, height, self.held, self.release, number, self.counted_in)
    }

    pub(super) fn decode(stored: &[u8]) -> Self {
        let (outpoint, amount, fee, account, epoch, height, held, release, number, counted_in) =
            decode(&[stored, &[0, 0]].concat());
        Self {
            deposit: Deposit { outpoint, amount, fee, account, epoch, height, number },
            held,
            release,
            counted_in,
        }
    }

    /// Whether a list with these filters has this record. A released deposit keeps its old place in a list that had it
    /// while it was held, and has the new one in any other. So no cursor meets it twice, or passes it unseen.
    pub fn is_listed(&self, status: Option<DepositStatus>, account: Option<Key>) -> bool {
        let passes = |is_held: bool, owner: Option<Key>| {
            status.is_none_or(|wanted| is_held == (wanted == DepositStatus::Held))
                && (account.is_none() || account == owner)
        };
        passes(self.held.is_some(), self.deposit.account)
            && self.release.is_none_or(|release| release.is_old_place == passes(true, release.named))
    }
}
