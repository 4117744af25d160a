//! Dropping the index's past.
//!
//! First its [`Start`] moves on, in one batch. From then on every answer treats the time before as unknown, as after a start from
//! a bookmark. Then a **sweep** deletes that time's records, but for what is still [`Alive`]. It deletes whatever leads to a
//! record before the record itself, so it may be cut short anywhere.

use std::collections::{BTreeSet, HashSet};

use client::api::WithdrawalStatus::Settled;
use federation::{
    Position, Sequence, State, Volume,
    sheets::{Header, Mark},
};

use super::{Batch, Error, Index, Place, Snapshot, events::Stored, records::*};

/// The next block may wait for this many deletions.
const DELETED_AT_ONCE: usize = 1_000;
/// Beside the head: where the index began before it was first pruned.
const ORIGIN: &[u8] = b"origin";

impl Index {
    /// Gives up all that came before `start`, unless it has already.
    pub fn begin_at(&mut self, start: Start) -> Result<(), Error> {
        if (self.head.start.position + 1..self.position()).contains(&start.position) {
            let mut batch = Batch::new(&self.keyspace, Head { start, ..Head::clone(&self.head) }, start.time);
            batch.put(
                Table::Head.key(&[ORIGIN]),
                &self.snapshot().origin().unwrap_or(self.head.start.position),
            );
            self.head = batch.commit(&self.database).map_err(|error| self.home.fail(error))?.into();
        }
        Ok(())
    }

    /// What sweeps it, from any thread.
    pub fn sweeper(&self) -> Sweeper {
        Sweeper { database: self.database.clone(), keyspace: self.keyspace.clone() }
    }
}

impl Snapshot {
    /// Where the index once began, if it has been pruned.
    pub fn origin(&self) -> Option<Position> {
        self.get(&Table::Head.key(&[ORIGIN])).as_deref().map(decode)
    }

    /// The start of an index that begins with this volume. `state` is that of this one's last block.
    pub fn start_of(&self, volume: &Volume, state: &State) -> Start {
        let last_event = Place::end_of(volume.base).number();
        let first = |table| {
            let found = self.rows(table).find(|(_, event)| decode::<u64>(event) > last_event);
            found.map(|(key, _)| Sequence(number_in(&key)))
        };
        Start {
            position: volume.base,
            time: volume.opened,
            sequence: first(Table::Sequences).unwrap_or(state.next_sequence()),
            transfer: first(Table::Transfers).unwrap_or(state.next_transfer()),
        }
    }

    fn rows(&self, table: Table) -> impl Iterator<Item = (fjall::Slice, fjall::Slice)> + use<> {
        self.scan(table.key(&[]), None, false)
    }
}

/// What an index must keep from before its start.
struct Alive {
    start: Start,
    /// Withdrawals that have not settled, or that later events are put together from.
    sequences: HashSet<u64>,
    /// Their decisions, and those that opened addresses.
    events: HashSet<u64>,
    /// The deposits that were held at the start.
    deposits: HashSet<u64>,
    /// The sheets that prove those decisions.
    sheets: BTreeSet<u64>,
    first_sheet: u64,
    /// The keys of their pages that have those decisions.
    pages: HashSet<Vec<u8>>,
}

impl Alive {
    fn find(index: &Snapshot) -> Self {
        let start = index.start();
        let (mut sequences, mut events) = (unsettled(index), HashSet::new());
        for (key, stored) in index.rows(Table::Events) {
            match (is_after(start, number_in(&key)), decode(&stored)) {
                (true, Stored::Other { payments, .. }) => {
                    sequences.extend(payments.start..payments.end.min(start.sequence.0))
                }
                (false, Stored::Decided(Decision { request, outcome: Outcome::Accepted(..), .. })) => {
                    events.extend(request.opens().map(|_| number_in(&key)))
                }
                _ => {}
            }
        }
        let decisions =
            sequences.iter().filter_map(|sequence| index.get(&Table::Sequences.numbered(*sequence)));
        events.extend(decisions.map(|number| decode::<u64>(&number)));
        let (mut sheets, mut pages) = (BTreeSet::new(), HashSet::new());
        for Decision { request, position, .. } in events.iter().map(|event| index.decided_by(&encode(event)))
        {
            let sheet = index.sheet_covering(position);
            sheets.extend(sheet);
            pages.extend(sheet.and_then(|it| index.page_key_of(it, Mark::new(&request.account, request.id))));
        }
        let first_sheet = index.sheet_covering(start.position + 1).unwrap_or(0);
        Self { start, sequences, events, deposits: held_at_the_start(index), sheets, first_sheet, pages }
    }

    fn has_sequence(&self, sequence: u64) -> bool {
        sequence >= self.start.sequence.0 || self.sequences.contains(&sequence)
    }

    fn has_event(&self, number: u64) -> bool {
        is_after(self.start, number) || self.events.contains(&number)
    }

    fn has_deposit(&self, number: u64) -> bool {
        is_after(self.start, number) || self.deposits.contains(&number)
    }

    fn has_sheet(&self, number: u64) -> bool {
        number >= self.first_sheet || self.sheets.contains(&number)
    }

    fn has_header(&self, number: u64) -> bool {
        let nearest = self.sheets.range(..=number).next_back();
        number >= self.first_sheet || nearest.is_some_and(|sheet| Header::leads_to(number, *sheet))
    }
}

fn is_after(start: Start, event: u64) -> bool {
    Place::of_number(event).position > start.position
}

/// The withdrawals from before the start that are not known to have settled.
fn unsettled(index: &Snapshot) -> HashSet<u64> {
    let (end, mut found, mut unplanned) = (index.start().sequence.0, HashSet::new(), 0);
    let payouts =
        index.rows(Table::Payouts).map(|(key, payout)| (decode::<Payout>(&payout), number_in(&key)));
    let parts =
        index.rows(Table::Parts).map(|(key, part)| (decode::<PartRecord>(&part).payout, first_number(&key)));
    for (payout, last) in payouts.chain(parts) {
        unplanned = unplanned.max(last + 1);
        if payout.status != Settled {
            found.extend(payout.first.0..end.min(last + 1));
        }
    }
    let newest = index.accepted(Some(Sequence(end)), true).map(|(sequence, _)| sequence);
    found.extend(newest.take_while(|sequence| *sequence >= unplanned));
    found
}

/// Their numbers. One that has been released since keeps its old place in the lists.
fn held_at_the_start(index: &Snapshot) -> HashSet<u64> {
    let (mut released, mut held) = (HashSet::new(), HashSet::new());
    for (key, record) in index.scan(Table::Deposits.key(&[]), None, true) {
        let (number, record) = (number_in(&key), DepositRecord::decode(&record));
        if is_after(index.start(), number) {
            released.extend(record.release.map(|_| record.deposit.outpoint));
        } else if record.held.is_some()
            || record.release.is_some() && released.contains(&record.deposit.outpoint)
        {
            held.insert(number);
        }
    }
    held
}

/// The number that a key begins with.
fn first_number(key: &[u8]) -> u64 {
    number_in(&key[..9])
}

/// Deletes from an index while it is in use.
pub(crate) struct Sweeper {
    database: fjall::Database,
    keyspace: fjall::Keyspace,
}

/// Whether the row with this key and value stays.
type Rule = fn(&Alive, &[u8], &[u8]) -> bool;

/// In the order in which they are swept. A table that is not here is kept whole.
const RULES: [(&[Table], Rule); 12] = {
    use Table::*;
    [
        (&[AccountDecisions, Transfers, AccountTransfers], |alive, _, event| {
            is_after(alive.start, decode(event))
        }),
        (&[Lines, Mentions], |alive, key, _| is_after(alive.start, number_in(key))),
        (&[Decisions, TransferDecisions, Sequences, Orders, ClosedOrders], |alive, _, event| {
            alive.has_event(decode(event))
        }),
        (&[Events], |alive, key, _| alive.has_event(number_in(key))),
        (&[Payouts, Outlines, Parts], |alive, key, _| alive.has_sequence(first_number(key))),
        (&[AccountDeposits, TransactionDeposits], |alive, key, _| alive.has_deposit(number_in(key))),
        (&[Deposits], |alive, key, _| alive.has_deposit(number_in(key))),
        (&[SheetsByPosition, SheetsByExpiry], |alive, _, sheet| alive.has_sheet(decode(sheet))),
        (&[SheetOutlines], |alive, key, _| alive.has_sheet(first_number(key))),
        (&[SheetPages], |alive, key, _| first_number(key) >= alive.first_sheet || alive.pages.contains(key)),
        (&[SheetHeaders], |alive, key, _| alive.has_header(number_in(key))),
        (&[Blocks], |alive, key, _| number_in(key) > alive.start.position.0),
    ]
};

impl Sweeper {
    /// The further room that pruning takes for a while: a second copy of the tables, the deletions, and what is in memory now.
    pub fn room(&self) -> u64 {
        self.keyspace.disk_space() / 4 * 5 + 2 * super::MEMTABLE_BYTES
    }

    /// Deletes what is dead in this snapshot of the index. It blocks.
    pub fn sweep(&self, index: &Snapshot) -> Result<(), Error> {
        self.delete(dead_keys(index))
    }

    pub(super) fn delete(&self, keys: impl Iterator<Item = fjall::Slice>) -> Result<(), Error> {
        let mut keys = keys.peekable();
        while keys.peek().is_some() {
            let mut batch = self.database.batch();
            keys.by_ref().take(DELETED_AT_ONCE).for_each(|key| batch.remove(&self.keyspace, key));
            batch.commit()?;
        }
        Ok(())
    }

    /// Writes the tables anew, without what has been swept and is in no snapshot. It blocks.
    pub fn compact(&self) -> Result<(), Error> {
        self.flush()?;
        Ok(self.keyspace.major_compact()?)
    }

    /// Only at a flush does the store delete the tables that no snapshot needs. It blocks.
    pub fn flush(&self) -> Result<(), Error> {
        Ok(self.keyspace.rotate_memtable_and_wait()?)
    }
}

pub(super) fn dead_keys(index: &Snapshot) -> impl Iterator<Item = fjall::Slice> {
    let alive = Alive::find(index);
    let tables =
        RULES.into_iter().flat_map(|(tables, stays)| tables.iter().map(move |table| (*table, stays)));
    let rows = tables.flat_map(|(table, stays)| index.rows(table).map(move |row| (row, stays)));
    rows.filter(move |((key, value), stays)| !stays(&alive, key, value)).map(|((key, _), _)| key)
}
