//! The index on its own: what a power cut leaves of it, and how a withdrawal finds its payout.

use std::{
    fs,
    path::Path,
    sync::{Arc, LazyLock},
};

use bitcoin::{ScriptBuf, Txid, hashes::Hash};
use client::api::WithdrawalStatus;
use federation::{transaction::Payment, *};

use super::{Error, FOLDER, Index, Place, Start, Table, count_blocks, records::Payout, versions};

const BLOCKS: u64 = 40;
const PER_BLOCK: u64 = 3;

static STATE: LazyLock<Arc<State>> = LazyLock::new(|| crate::testing::state(0, &[]));

pub(crate) fn request(sequence: u64) -> Request {
    let (account, id) = (Key([0xff; 32]), RequestId::new(Timestamp(sequence), [0xff; 10]));
    Request {
        account,
        id,
        amount: Amount::from_sat(sequence),
        max_fee: None,
        script: ScriptBuf::new(),
        terms: None,
    }
}

pub(crate) fn payout(sequences: std::ops::Range<u64>) -> Arc<Planned> {
    let payment = |number| {
        let Request { amount, script, .. } = request(number);
        Payment { sequence: Sequence(number), amount, script }
    };
    Arc::new(Planned {
        version: 3,
        number: PlanNumber(0),
        txid: Txid::hash(&sequences.start.to_be_bytes()),
        purpose: Purpose::Payout,
        signer: Epoch(0),
        signer_key: Key::default(),
        inputs: Vec::new(),
        payments: sequences.map(payment).collect(),
        part: None,
        has_hook: true,
        term: Term(0),
        destination: Epoch(0),
        destination_key: Key::default(),
        change: Vec::new(),
        fee: Amount::ZERO,
        vbytes: 1,
        planned_at: Uptime(0),
        planned_tip: Height(0),
    })
}

fn add(index: &mut Index, position: u64, events: &[Event]) {
    index.add(Position(position), Timestamp(position), [position as u8; 32], events, &STATE).unwrap();
}

/// Each block accepts a few requests, and plans their payout.
fn replay(index: &mut Index) {
    for position in 1..=BLOCKS {
        let sequences = (position - 1) * PER_BLOCK..position * PER_BLOCK;
        let accept = |number| Event::Accepted {
            request: request(number),
            sequence: Sequence(number),
            fee: Amount::ZERO,
            parts: 1,
        };
        let planned = Event::Planned { transaction: payout(sequences.clone()) };
        add(index, position, &sequences.map(accept).chain([planned]).collect::<Vec<_>>());
    }
}

fn assert_holds_exactly(index: &Index, blocks: u64) {
    let snapshot = index.snapshot();
    let expected: Vec<_> = (0..blocks * PER_BLOCK).map(request).collect();
    let account = request(0).account;
    let by_account = snapshot.decisions_of(&account, None, false);
    assert_eq!(by_account.map(|(_, decision)| decision.request).collect::<Vec<_>>(), expected);
    assert_eq!(
        snapshot.accepted(None, false).map(|(_, decision)| decision.request).collect::<Vec<_>>(),
        expected
    );
    assert_eq!(snapshot.events(Place::end_of(Position(0))).count() as u64, blocks * (PER_BLOCK + 1));
    assert!((0..blocks * PER_BLOCK).all(|sequence| snapshot.payout(Sequence(sequence)).is_some()));
}

fn journal(data_dir: &Path) -> std::path::PathBuf {
    let mut files = fs::read_dir(data_dir.join(FOLDER)).unwrap().map(|file| file.unwrap().path());
    files.find(|file| file.extension().is_some_and(|extension| extension == "jnl")).unwrap()
}

#[test]
fn a_torn_journal_leaves_a_prefix_of_the_log_and_a_replay_mends_it() {
    let mut survivors = Vec::new();
    // A power cut may drop the end of the file, or leave a page in the middle unwritten.
    for (lost_from, lost_bytes) in
        [(0, usize::MAX), (5_001, usize::MAX), (20_002, usize::MAX), (8_192, 4_096)]
    {
        let folder = tempfile::tempdir().unwrap();
        replay(&mut Index::open(folder.path()).unwrap());
        let mut bytes = fs::read(journal(folder.path())).unwrap();
        bytes.iter_mut().skip(lost_from).take(lost_bytes).for_each(|byte| *byte = 0);
        fs::write(journal(folder.path()), bytes).unwrap();

        let mut index = Index::open(folder.path()).unwrap();
        survivors.push(index.position().0);
        assert_holds_exactly(&index, index.position().0);
        replay(&mut index);
        assert_holds_exactly(&index, BLOCKS);
    }
    assert!(survivors[..3].is_sorted_by(|a, b| a < b) && survivors[2] < BLOCKS, "{survivors:?}");
}

/// The store drops what is damaged of one journal, and reads on in the next.
#[test]
fn rot_in_an_older_journal_leaves_no_hole() {
    let folder = tempfile::tempdir().unwrap();
    replay(&mut Index::open(folder.path()).unwrap());
    let older = journal(folder.path());
    let mut bytes = fs::read(&older).unwrap();
    let cut = bytes.iter().rposition(|byte| *byte != 0).unwrap() + 1;
    add(&mut Index::open(folder.path()).unwrap(), BLOCKS + 1, &[]);
    fs::write(older.with_file_name("1.jnl"), &fs::read(&older).unwrap()[cut..]).unwrap();
    bytes[cut / 2..].fill(0);
    fs::write(older, bytes).unwrap();

    let mut index = Index::open(folder.path()).unwrap();
    replay(&mut index);
    assert_holds_exactly(&index, BLOCKS);
}

/// No checksum covers a batch's number, and the store takes the record with the highest for the newest.
#[test]
fn rot_in_the_number_of_a_batch_brings_back_no_old_record() {
    let transaction = payout(0..1);
    let steps = [
        Event::Planned { transaction: Arc::clone(&transaction) },
        Event::Broadcast { transaction: Arc::clone(&transaction) },
        Event::Settled { transaction, height: Height(9) },
        Event::Paused { votes: 1 },
    ];
    let play =
        |index: &mut Index| (1..).zip(&steps).for_each(|(at, it)| add(index, at, std::slice::from_ref(it)));
    for (batch, number) in [(2, 0), (1, 1 << 20), (3, 1 << 63)] {
        let folder = tempfile::tempdir().unwrap();
        play(&mut Index::open(folder.path()).unwrap());
        let mut bytes = fs::read(journal(folder.path())).unwrap();
        // Each batch ends in this trailer. The next has its number after a tag and a count.
        let ends = bytes.windows(4).enumerate().filter(|(_, it)| it == b"FJL\x03");
        let at = ends.map(|(at, _)| at + 4 + 5).nth(batch - 1).unwrap();
        bytes[at..at + 8].copy_from_slice(&u64::to_le_bytes(number));
        fs::write(journal(folder.path()), bytes).unwrap();

        let mut index = Index::open(folder.path()).unwrap();
        assert_eq!(index.position(), Position(0), "the damage to batch {batch} was not noticed");
        play(&mut index);
        assert_eq!(index.snapshot().payout(Sequence(0)).unwrap().status, WithdrawalStatus::Settled);
    }
}

#[test]
fn a_sound_journal_is_in_order_after_restarts_flushes_and_a_discard() {
    let folder = tempfile::tempdir().unwrap();
    for round in 0..2 {
        for position in 1..=6 {
            let mut index = Index::open(folder.path()).unwrap();
            assert_eq!(index.position(), Position(position - 1), "round {round}");
            // An event this long is compressed in the journal.
            let long = Event::PauseVoted { member: "a".repeat(10_000), pause: true };
            add(&mut index, position, &[long]);
            if position % 2 == 0 {
                index.keyspace.rotate_memtable_and_wait().unwrap();
            }
        }
        Index::open(folder.path()).unwrap().discard().unwrap();
    }
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1, "an index was set aside");
}

#[test]
fn an_index_that_cannot_be_opened_just_now_is_kept() {
    let folder = tempfile::tempdir().unwrap();
    let mut index = Index::open(folder.path()).unwrap();
    replay(&mut index);
    assert!(matches!(Index::open(folder.path()), Err(Error::Unopened(..))), "it is locked");
    drop(index);

    // The system refuses to follow a link to itself, even for root.
    let (marker, aside) = (folder.path().join(FOLDER).join("version"), folder.path().join("aside"));
    fs::rename(&marker, &aside).unwrap();
    std::os::unix::fs::symlink(&marker, &marker).unwrap();
    assert!(matches!(Index::open(folder.path()), Err(Error::Unopened(..))));
    fs::rename(&aside, &marker).unwrap();
    assert_holds_exactly(&Index::open(folder.path()).unwrap(), BLOCKS);
}

/// The store calls itself unrecoverable if it finds a file that it does not know, as a backup tool may leave one.
#[test]
fn an_index_that_is_taken_for_damaged_is_set_aside_and_never_deleted() {
    let folder = tempfile::tempdir().unwrap();
    replay(&mut Index::open(folder.path()).unwrap());
    let stray = "keyspaces/1/tables/.7.partial";
    fs::write(folder.path().join(FOLDER).join(stray), []).unwrap();
    assert_eq!(Index::open(folder.path()).unwrap().position(), Position(0));

    let mut folders = fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().path());
    let aside = folders.find(|it| !it.ends_with(FOLDER)).expect("a sound index was deleted");
    fs::remove_file(aside.join(stray)).unwrap();
    fs::remove_dir_all(folder.path().join(FOLDER)).unwrap();
    fs::rename(aside, folder.path().join(FOLDER)).unwrap();
    assert_holds_exactly(&Index::open(folder.path()).unwrap(), BLOCKS);
}

fn files_under(folder: &Path) -> Vec<std::path::PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// A power cut can do that to any file that was not synced, and the gateway must come back unaided.
#[test]
fn an_index_that_has_lost_any_one_file_or_its_contents_is_still_opened() {
    let harms: [fn(&Path); 2] = [|file| fs::remove_file(file).unwrap(), |file| fs::write(file, []).unwrap()];
    for harm in harms {
        for victim in 0.. {
            let folder = tempfile::tempdir().unwrap();
            replay(&mut Index::open(folder.path()).unwrap());
            let mut files = files_under(folder.path());
            files.sort();
            let Some(file) = files.get(victim) else { break };
            harm(file);
            let mut index = Index::open(folder.path()).unwrap_or_else(|error| panic!("{file:?}: {error}"));
            replay(&mut index);
            assert_holds_exactly(&index, BLOCKS);
        }
    }
}

/// A data folder whose index is all in one table.
fn flushed() -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    let mut index = Index::open(folder.path()).unwrap();
    replay(&mut index);
    index.keyspace.rotate_memtable_and_wait().unwrap();
    folder
}

#[test]
fn an_index_that_has_tables_and_has_lost_its_journal_hides_nothing() {
    let folder = flushed();
    fs::remove_file(journal(folder.path())).unwrap();
    let mut index = Index::open(folder.path()).unwrap();
    replay(&mut index);
    assert_holds_exactly(&index, BLOCKS);
}

fn flip(file: &Path, at: usize, bits: u8) {
    let mut bytes = fs::read(file).unwrap();
    bytes[at] ^= bits;
    fs::write(file, bytes).unwrap();
}

/// The file that lists a keyspace's tables now.
fn list_of_tables(keyspace: &Path) -> std::path::PathBuf {
    let current = fs::read(keyspace.join("current")).unwrap();
    keyspace.join(format!("v{}", u64::from_le_bytes(*current.first_chunk().unwrap())))
}

/// A flip in any of these bytes made every start fail or panic.
#[test]
fn rot_in_a_list_of_tables_rebuilds_the_index() {
    for at in [0, 8, 9, 10, 55] {
        let folder = flushed();
        flip(&list_of_tables(&folder.path().join(FOLDER).join("keyspaces/1")), at, 1);
        let mut index = Index::open(folder.path()).unwrap();
        assert_eq!(index.position(), Position(0), "the damaged index was kept");
        replay(&mut index);
        assert_holds_exactly(&index, BLOCKS);
    }
}

#[test]
fn a_flip_in_any_byte_of_a_list_of_tables_is_noticed_and_a_sound_index_is_kept() {
    let folder = flushed();
    let store = folder.path().join(FOLDER);
    for keyspace in fs::read_dir(store.join("keyspaces")).unwrap() {
        let list = list_of_tables(&keyspace.unwrap().path());
        for at in 0..fs::read(&list).unwrap().len() {
            flip(&list, at, 1 << (at % 8));
            assert!(!versions::match_their_checksums(&store).unwrap(), "byte {at} of {list:?}");
            flip(&list, at, 1 << (at % 8));
        }
    }
    for _ in 0..3 {
        let index = Index::open(folder.path()).unwrap();
        assert_holds_exactly(&index, BLOCKS);
        index.keyspace.major_compact().unwrap();
    }
    Index::open(folder.path()).unwrap().discard().unwrap();
    assert!(versions::match_their_checksums(&store).unwrap());
}

/// A data folder with rot in a part of a table that no start reads.
fn with_rot_in_a_table() -> tempfile::TempDir {
    let folder = flushed();
    let table = files_under(&folder.path().join(FOLDER).join("keyspaces/1/tables")).remove(0);
    flip(&table, fs::read(&table).unwrap().len() / 3, 4);
    folder
}

#[test]
fn rot_that_a_compaction_finds_is_mended_by_the_next_start() {
    let folder = with_rot_in_a_table();
    let mut index = Index::open(folder.path()).unwrap();
    let has_failed = (1..=12_000).any(|block| {
        let position = index.position() + 1;
        let failed = index.add(position, Timestamp(position.0), [0; 32], &[], &STATE).is_err();
        // Four new tables start a compaction, which fails in the background, and so fails a later write.
        if block <= 8 {
            let _ = index.keyspace.rotate_memtable_and_wait();
        }
        std::thread::sleep(std::time::Duration::from_millis(10));
        failed
    });
    assert!(has_failed, "no compaction met the rot");
    drop(index);
    let position = Index::open(folder.path()).map(|index| index.position());
    assert_eq!(position.ok(), Some(Position(0)), "the index that ended the gateway was kept");
}

#[test]
fn a_sound_index_is_kept_after_a_failure_that_proves_nothing() {
    let folder = flushed();
    let store = folder.path().join(FOLDER);
    super::note_failure(&store, fjall::Error::Poisoned);
    assert!(store.join(super::SUSPECT).exists());
    assert_holds_exactly(&Index::open(folder.path()).unwrap(), BLOCKS);
    assert!(!store.join(super::SUSPECT).exists(), "every start would read all of it");
}

#[test]
fn rot_that_a_read_finds_in_a_table_is_mended_by_the_next_start() {
    let folder = with_rot_in_a_table();
    let read_all = || {
        let snapshot = Index::open(folder.path()).unwrap().snapshot();
        snapshot.scan(Vec::new(), None, false).count()
    };
    assert!(std::panic::catch_unwind(read_all).is_err(), "no read met the rot");

    let mut index = Index::open(folder.path()).unwrap();
    assert_eq!(index.position(), Position(0), "the damaged index was kept");
    replay(&mut index);
    assert_holds_exactly(&index, BLOCKS);
}

#[test]
fn any_one_missing_block_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let mut index = Index::open(folder.path()).unwrap();
    replay(&mut index);
    // The span is shared among threads, and need not divide evenly.
    let (first, span) = (2, BLOCKS - 1);
    for key in (first..first + span).map(|position| Table::Blocks.numbered(position)) {
        index.keyspace.remove(&key).unwrap();
        assert_eq!(count_blocks(&index.keyspace, first, span).unwrap(), span - 1);
        index.keyspace.insert(&key, []).unwrap();
    }
}

#[test]
fn a_discarded_index_starts_again_from_genesis() {
    let folder = tempfile::tempdir().unwrap();
    let mut index = Index::open(folder.path()).unwrap();
    replay(&mut index);
    index.discard().unwrap();
    drop(index);
    let index = Index::open(folder.path()).unwrap();
    assert_eq!(index.position(), Position(0));
    assert_holds_exactly(&index, 0);
}

#[test]
fn events_come_back_as_they_were_although_a_withdrawal_is_kept_once() {
    let folder = tempfile::tempdir().unwrap();
    let mut index = Index::open(folder.path()).unwrap();
    // Withdrawals 0 and 1 are older than this index.
    Arc::make_mut(&mut index.head).start.sequence = Sequence(2);
    let accept = |number| Event::Accepted {
        request: request(number),
        sequence: Sequence(number),
        fee: Amount::ONE_SAT,
        parts: 1,
    };
    let (reason, price) = (withdrawals::Refusal::FeeTooLow, Some(Amount::ONE_BTC));
    let mut events: Vec<_> = (2..6).map(accept).collect();
    events.extend([
        Event::Refused { request: request(9), reason, price },
        Event::Planned { transaction: payout(0..3) },
        Event::Planned { transaction: payout(3..6) },
        Event::Broadcast { transaction: payout(3..6) },
        Event::Settled { transaction: payout(0..3), height: Height(7) },
        Event::Settled { transaction: payout(3..6), height: Height(7) },
        Event::Planned { transaction: payout(0..0) },
    ]);
    add(&mut index, 1, &events);

    let stored: Vec<_> = index.snapshot().events(Place::end_of(Position(0))).collect();
    assert_eq!(stored.len(), events.len());
    for (number, (event, (_, json))) in events.iter().zip(stored).enumerate() {
        let mut expected = serde_json::json!(event);
        let stamp = [("position", 1), ("index", number), ("time", 1)];
        stamp.into_iter().for_each(|(name, value)| expected[name] = value.into());
        assert_eq!(json.parse::<serde_json::Value>().unwrap(), expected);
    }
}

#[test]
fn an_id_from_just_after_the_start_may_have_been_decided_before_it() {
    let start = Start { position: Position(7), time: Timestamp(1_000), ..Start::default() };
    let latest = start.time.0 + withdrawals::MAX_CLOCK_LEAD_MS;
    assert!(start.may_lack(request(latest).id) && !start.may_lack(request(latest + 1).id));
    assert!(!Start::default().may_lack(request(0).id));
}

#[test]
fn another_log_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let mut index = Index::open(folder.path()).unwrap();
    replay(&mut index);
    assert!(matches!(
        index.add(Position(BLOCKS), Timestamp(0), [0xee; 32], &[], &STATE),
        Err(Error::Fork(_))
    ));
}

#[test]
fn a_payout_never_goes_back_and_a_snapshot_never_moves() {
    let folder = tempfile::tempdir().unwrap();
    let mut index = Index::open(folder.path()).unwrap();
    let transaction = payout(2..5);
    add(&mut index, 1, &[Event::Planned { transaction: Arc::clone(&transaction) }]);
    let planned = index.snapshot();
    let settled = Event::Settled { transaction: Arc::clone(&transaction), height: Height(9) };
    add(&mut index, 2, &[settled, Event::Broadcast { transaction }]);

    let status = |payout: Option<Payout>| payout.map(|payout| payout.status);
    let now: Vec<_> = (1..=5).map(|sequence| status(index.snapshot().payout(Sequence(sequence)))).collect();
    let settled = Some(WithdrawalStatus::Settled);
    assert_eq!(now, [None, settled, settled, settled, None]);
    assert_eq!(status(planned.payout(Sequence(2))), Some(WithdrawalStatus::Accepted));
}

impl Index {
    /// Leaves what the release of rules 2 would have written.
    pub(crate) fn unfile(&self) {
        for table in [Table::Unfiled, Table::Lines, Table::Mentions] {
            for record in self.keyspace.prefix(table.key(&[])) {
                self.keyspace.remove(record.key().unwrap()).unwrap();
            }
        }
    }
}

/// Blocks 1 to 40 have each planned a payout. The index then begins after block 41, which has settled all but the first two.
#[test]
fn a_sweep_that_is_cut_short_anywhere_leaves_each_answer_as_it_was_or_gone() {
    let folder = tempfile::tempdir().unwrap();
    let mut index = Index::open(folder.path()).unwrap();
    replay(&mut index);
    let settled = |block: u64| Event::Settled {
        transaction: payout(block * PER_BLOCK..(block + 1) * PER_BLOCK),
        height: Height(1),
    };
    add(&mut index, BLOCKS + 1, &Vec::from_iter((2..BLOCKS).map(settled)));
    add(&mut index, BLOCKS + 2, &[settled(1)]);
    let (position, all) = (Position(BLOCKS + 1), BLOCKS * PER_BLOCK);
    let answer = |index: &Index, sequence| {
        let (snapshot, Request { account, id, .. }) = (index.snapshot(), request(sequence));
        Some((snapshot.decision(&account, id)?, snapshot.payout(Sequence(sequence))))
    };
    let events = |index: &Index| Vec::from_iter(index.snapshot().events(Place::end_of(position)));
    let before = (Vec::from_iter((0..all).map(|it| answer(&index, it))), events(&index));

    index.begin_at(Start { position, sequence: Sequence(all), ..Start::default() }).unwrap();
    for key in super::prune::dead_keys(&index.snapshot()) {
        index.sweeper().delete([key].into_iter()).unwrap();
        assert!(
            (0..all).all(|it| answer(&index, it).is_none_or(|found| Some(found) == before.0[it as usize]))
        );
        assert_eq!(events(&index), before.1);
    }
    index.sweeper().compact().unwrap();
    assert!(index.keyspace.approximate_len() < 30, "{} records are left", index.keyspace.approximate_len());
    drop(index);
    let index = Index::open(folder.path()).unwrap();
    assert_eq!((index.position(), events(&index)), (position + 1, before.1));
    assert!((0..all).filter(|it| answer(&index, *it).is_some()).eq(0..2 * PER_BLOCK));
}

#[test]
fn a_sweep_keeps_of_an_old_sheet_only_the_page_of_an_opening() {
    let folder = tempfile::tempdir().unwrap();
    let mut index = Index::open(folder.path()).unwrap();
    let marks = [0, 1, 2].map(request).map(|it| sheets::Mark::new(&it.account, it.id));
    for (number, position) in [(0, Position(1)), (1, Position(2))] {
        let (none, time) = (Digest([0; 32]), Timestamp(0));
        let term = sheets::Tenure { motion: none, ceremony: CeremonyId(0) };
        let header = sheets::Header {
            number,
            position,
            block: none,
            time,
            active: None,
            term,
            contents: none,
            links: [none; 6],
        };
        let pages = marks.map(|mark| (mark, sheets::Page::default()));
        let (outline, pages) = (sheets::Outline::of(&pages), pages.map(|(_, page)| page).into());
        index.add_sheet(&sheets::Sheet { header, outline, pages }).unwrap();
    }
    let owner = STATE.newest_ceremony().committee.members[0].identity;
    let request = Request { script: addresses::opening_script(&owner), amount: Amount::ZERO, ..request(1) };
    add(
        &mut index,
        1,
        &[Event::AddressOpened { request, owner, number: AddressNumber(1), fee: Amount::ZERO }],
    );
    add(&mut index, 2, &[]);

    index.begin_at(Start { position: Position(1), ..Start::default() }).unwrap();
    index.sweeper().sweep(&index.snapshot()).unwrap();
    let kept = |sheet| marks.map(|mark| index.snapshot().sheet_contents(sheet, mark).is_some());
    assert_eq!([0, 1].map(kept), [[false, true, false], [true; 3]]);
}
