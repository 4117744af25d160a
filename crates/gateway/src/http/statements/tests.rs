//! Statements of a made-up history, whose first half was indexed by a release that filed nothing.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::{OutPoint, Txid, hashes::Hash};
use federation::{
    Epoch, Event, Height, Position, Request, RequestId, Sequence, State, Timestamp, deposits,
    settlement::Memo,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;
use crate::{index::Index, testing};

const ACCOUNTS: [Key; 3] = [Key([1; 32]), Key([2; 32]), Key([3; 32])];
const OPENING: u64 = 1_000_000;
const UPGRADE: u64 = 10;
const PER_BLOCK: u64 = 120;

/// Each with the position of its block before it.
type Balances = Vec<(u64, u64)>;

/// Gives each account's true balances. The last account is idle after the upgrade.
fn play(index: &mut Index) -> (Arc<State>, BTreeMap<Key, Balances>) {
    let mut truth = BTreeMap::from(ACCOUNTS.map(|account| (account, vec![(0, OPENING)])));
    let (mut random, mut state) = (StdRng::seed_from_u64(1), testing::state(0, &[]));
    for position in 1..=2 * UPGRADE {
        let mut events = Vec::new();
        for number in position * PER_BLOCK..(position + 1) * PER_BLOCK {
            let busy = if position <= UPGRADE { 3 } else { 2 };
            let (first, sats, fee) =
                (random.gen_range(0..busy), random.gen_range(10..900), Amount::from_sat(3));
            let (account, to, amount) =
                (ACCOUNTS[first], ACCOUNTS[(first + 1) % busy], Amount::from_sat(sats as u64));
            let (id, sequence) = (RequestId::new(Timestamp(number), [0; 10]), Sequence(number));
            let request = |script| Request { account, id, amount, max_fee: None, script, terms: None };
            let outpoint = OutPoint::new(Txid::all_zeros(), number as u32);
            let deposit = deposits::Deposit {
                outpoint,
                amount,
                fee,
                account: Some(account),
                epoch: Epoch(0),
                height: Height(1),
                number: AddressNumber(0),
            };
            let (event, changes) = match random.gen_range(0..4) {
                0 => (
                    Event::Accepted { request: request(to.script()), sequence, parts: 1, fee },
                    vec![(account, -sats - 3)],
                ),
                1 => (
                    Event::Transferred { request: request(Memo::Account(to).script()), to, sequence, fee },
                    vec![(account, -sats - 3), (to, sats)],
                ),
                2 => (Event::DepositCredited { deposit }, vec![(account, sats - 3)]),
                _ => (Event::Disbursed { account, amount }, vec![(account, sats)]),
            };
            events.push(event);
            for (account, change) in changes {
                let balances = truth.get_mut(&account).unwrap();
                balances.push((position, balances.last().unwrap().1.checked_add_signed(change).unwrap()));
            }
        }
        let balances: Vec<_> = truth.iter().map(|(account, all)| (*account, all.last().unwrap().1)).collect();
        let update = testing::update(position, &balances, events);
        index.take(&update).unwrap();
        if position == UPGRADE {
            index.unfile();
        }
        state = update.state;
    }
    (state, truth)
}

/// The opening balance, and each line's position and balance.
fn read(view: &View, account: Key, mut query: StatementQuery) -> Result<(u64, Balances), String> {
    let (mut opening, mut lines) = (None, Vec::new());
    loop {
        let page = page(view, account, &StatementQuery { limit: Some(97), ..query.clone() })
            .map_err(|it| it.code)?;
        let opening = *opening.get_or_insert(page.opening_balance.to_sat());
        lines.extend(page.items.iter().map(|line| (line.position.0, line.balance.to_sat())));
        assert_eq!(page.closing_balance.to_sat(), lines.last().map_or(opening, |last| last.1));
        if page.items.is_empty() {
            return Ok((opening, lines));
        }
        query.after = Some(page.next);
    }
}

#[test]
fn a_statement_is_true_or_refused_at_every_step_of_filing_an_earlier_releases_events() {
    let folder = tempfile::tempdir().unwrap();
    let (state, truth) = play(&mut Index::open(folder.path()).unwrap());
    let mut known_after = Vec::new();
    while known_after.last() != Some(&0) {
        let mut index = Index::open(folder.path()).unwrap();
        let view = View { state: Arc::clone(&state), index: index.snapshot(), started: true };
        let Position(known) = view.index.filed_after();
        for (&account, truth) in &truth {
            let between = |first, last| {
                let (start, end) =
                    (truth.partition_point(|it| it.0 < first), truth.partition_point(|it| it.0 <= last));
                if first <= known {
                    Err("archived".into())
                } else {
                    Ok((truth[start - 1].1, truth[start..end].to_vec()))
                }
            };
            assert_eq!(read(&view, account, StatementQuery::default()), between(known + 1, u64::MAX));
            let whole = StatementQuery { after: Some("-1".into()), ..Default::default() };
            assert_eq!(read(&view, account, whole), between(1, u64::MAX));
            for (first, last) in [(1, 1), (3, 7), (8, 14), (11, 11), (15, 59), (40, 50)] {
                let [from, to] =
                    [first, last].map(|second| format!("1970-01-01T00:00:{second:02}Z").parse().ok());
                let read = read(&view, account, StatementQuery { from, to, ..Default::default() });
                assert_eq!(read, between(first, last), "from {first} to {last}, with all after {known}");
            }
        }
        known_after.push(known);
        index.file_older(&state).unwrap();
    }
    assert_eq!(known_after, [UPGRADE, 6, 2, 0]);
    let first_id = (PER_BLOCK..2 * PER_BLOCK).map(|number| RequestId::new(Timestamp(number), [0; 10]));
    let index = Index::open(folder.path()).unwrap();
    assert!(first_id.into_iter().any(|id| index.snapshot().mentions(id.as_bytes(), 0).count() == 1));
}
