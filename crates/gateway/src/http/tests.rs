//! What gateways with all or part of the past say of a real state machine's log.

use std::sync::Arc;

use bitcoin::OutPoint;
use client::api::{AccountName, Deposit, DepositQuery, Found, Problem, SearchQuery};
use federation::{
    AddressNumber, Entry, Epoch, Event, Key, Params, Position, Request, State,
    addresses::opening_script,
    books::Tally,
    dust::{Dust, MAX_RECORDED},
    governance::Action,
};
use follower::Update;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tempfile::TempDir;

use super::{descriptors, reads::page_of_deposits, search};
use crate::{
    index::{Index, Place, Start},
    streams::Streams,
    view::View,
    waits::WaitHistory,
    world::{BTC, World, hash_at, sats},
};

const DUST: u64 = 330;

struct Gateway {
    state: State,
    index: Index,
    _folder: TempDir,
}

impl Gateway {
    /// One that starts from a snapshot of this state.
    fn after(state: &State) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut index = Index::open(folder.path()).unwrap();
        index.begin_after(state).unwrap();
        Self { state: state.clone(), index, _folder: folder }
    }

    fn whole(world: &World) -> Self {
        let genesis = federation::Genesis::parse(&world.genesis).unwrap();
        let file = genesis.charter.balances.as_ref().unwrap();
        let accounts = federation::accounts::Accounts::opening(file, &world.balances[..]).unwrap();
        Self::after(&State::new(&genesis, accounts))
    }

    /// Reads the rest of the log.
    fn view(&mut self, world: &World) -> View {
        for (time, bytes) in &world.log[self.state.position().0 as usize..] {
            let entries = Vec::from_iter(bytes.iter().map(|it| Entry::open(it, self.state.id()).unwrap()));
            let hash = hash_at(*time);
            let events = self.state.apply(&hash, *time, federation::volume::size_of(bytes), &entries);
            let state = Arc::new(self.state.clone());
            let update = Update {
                state,
                hash,
                events,
                timings: Vec::new(),
                caught_up: true,
                synced: None,
                confirmed: true,
            };
            self.index.take(&update).unwrap();
        }
        assert_eq!(self.state.books(), world.state.books());
        View { state: Arc::new(self.state.clone()), index: self.index.snapshot(), started: true }
    }

    fn prune(&mut self, position: Position) {
        self.index.begin_at(Start { position, ..self.index.snapshot().start() }).unwrap();
        self.index.sweeper().sweep(&self.index.snapshot()).unwrap();
    }
}

/// A world in which all further dust is only counted, and the key of its one numbered address.
fn flooded() -> (World, Key) {
    let mut world = World::funded(Params::default(), &[150_000; 40]);
    let script = opening_script(&world.account());
    let max_fee = Some(world.state.quote(sats(0), &script).max_fee);
    let opening = Request { max_fee, script, ..world.request(0) };
    assert!(matches!(world.ask(&opening), Some(Event::AddressOpened { .. })));
    world.advance(2);
    world.pay(&world.address(0), &[DUST; MAX_RECORDED], None);
    world.settle();
    let numbered = world.state.active().unwrap().group_key.at(AddressNumber(1)).unwrap();
    (world, numbered)
}

fn pay(world: &mut World, key: Key, amount: u64) -> OutPoint {
    let outpoint = world.pay(&key.script(), &[amount], None);
    world.settle();
    outpoint
}

fn release_dust(world: &mut World, outpoint: OutPoint) {
    let held = world.events.iter().find_map(|event| match event {
        Event::DepositHeld { deposit, .. } if deposit.outpoint == outpoint => Some(deposit.clone()),
        _ => None,
    });
    let (federation::deposits::Deposit { amount, epoch, number, height, .. }, account) =
        (held.unwrap(), world.account());
    world.vote(Action::ReleaseDust(vec![Dust { outpoint, amount, epoch, number, height, account }]));
}

fn listed(view: &View, outpoint: OutPoint) -> Deposit {
    let query = DepositQuery { txid: Some(outpoint.txid), ..DepositQuery::default() };
    page_of_deposits(view, &query, 1).unwrap().items.remove(0)
}

fn covers(view: &View, key: Key) -> bool {
    descriptors::all(view, 0).items.iter().any(|it| it.starts_with(&format!("rawtr({key})")))
}

/// Reads a search to its end, one result at a time. Gives whether each deposit is released, and the cursor.
fn find(view: &View, q: &impl ToString, mut after: Option<String>) -> Result<(Vec<bool>, String), Problem> {
    let mut found = Vec::new();
    loop {
        let page = search::page(view, &SearchQuery { q: q.to_string(), after, limit: Some(1) })?;
        match &page.items[..] {
            [] => return Ok((found, page.next)),
            [Found::Deposit(deposit)] => found.push(deposit.released),
            other => panic!("{other:?}"),
        }
        after = Some(page.next);
    }
}

/// Starts a rotation, and gives its key once that is being proven.
fn prove_a_new_key(world: &mut World) -> Key {
    world.vote(world.rotation(4..8));
    world.play_phase();
    world.play_phase();
    world.ceremony().key().unwrap().output_key().into()
}

/// Bug 481.
#[test]
fn every_gateway_has_the_descriptor_of_counted_dust() {
    let (mut world, numbered) = flooded();
    assert!(!covers(&Gateway::whole(&world).view(&world), numbered));
    let older = pay(&mut world, numbered, DUST);
    let (mut whole, mut restored) = (Gateway::whole(&world), Gateway::after(&world.state));
    let start = world.state.position();
    world.step();
    whole.view(&world);
    whole.prune(start);
    let all = descriptors::all(&restored.view(&world), 0);
    assert!(covers(&restored.view(&world), numbered), "no descriptor covers it");
    assert_eq!((all.uncovered, all.history_after), (Tally::default(), Position(0)));
    assert_eq!(descriptors::all(&whole.view(&world), 0), all);
    release_dust(&mut world, older);
    assert!(!covers(&restored.view(&world), numbered));
}

/// The state is one that rules 4 wrote, with dust at address 7 of 256.
#[test]
fn older_dust_is_found_in_the_index_or_presumed_within_a_bound_or_else_given_as_a_total() {
    type Saved = (String, Vec<u8>, Vec<u8>, Vec<Vec<u8>>);
    let saved = include_bytes!("../../../federation/tests/version-4/counted-dust.bin");
    let (genesis, balances, snapshot, pages): Saved = postcard::from_bytes(saved).unwrap();
    let genesis = federation::Genesis::parse(&genesis).unwrap();
    let accounts =
        federation::accounts::Accounts::opening(genesis.charter.balances.as_ref().unwrap(), &balances[..]);
    let pages = pages.iter().map(|it| federation::page::Page::new(&it[..])).collect();
    let mut gateway =
        Gateway::after(&State::new(&genesis, accounts.unwrap()).restore_with(&snapshot, pages).unwrap());
    let key = gateway.state.active().unwrap().group_key.at(AddressNumber(7)).unwrap();
    let ask = |it: &Gateway, room| {
        let all = descriptors::all(
            &View { state: Arc::new(it.state.clone()), index: it.index.snapshot(), started: true },
            room,
        );
        (
            all.items.len(),
            all.items.iter().any(|it| it.contains(&key.to_string())),
            all.uncovered.amount.to_sat(),
        )
    };
    assert_eq!([257, 256].map(|room| ask(&gateway, room)), [(257, true, 0), (1, false, DUST)]);

    // As in an index that has seen the payment.
    let recorded = gateway.state.held_deposits().next().unwrap().clone();
    let deposit = federation::deposits::Deposit {
        outpoint: OutPoint::null(),
        number: AddressNumber(7),
        ..recorded.deposit
    };
    gateway.state.apply(&[1; 32], gateway.state.now() + 1, 0, &[]);
    let (state, events) =
        (Arc::new(gateway.state.clone()), vec![Event::DepositHeld { deposit, reason: recorded.reason }]);
    gateway
        .index
        .take(&Update {
            state,
            hash: [1; 32],
            events,
            timings: Vec::new(),
            caught_up: true,
            synced: None,
            confirmed: true,
        })
        .unwrap();
    assert_eq!(ask(&gateway, 257), (2, true, 0));
}

#[test]
fn counted_dust_under_a_new_key_is_covered_while_that_is_proven_and_lost_once_it_has_aborted() {
    let (mut world, _) = flooded();
    let mut gateway = Gateway::whole(&world);
    let aborted = prove_a_new_key(&mut world);
    let before = pay(&mut world, aborted, DUST);
    assert!(!listed(&gateway.view(&world), before).lost);
    assert!(covers(&gateway.view(&world), aborted), "no descriptor covers it");
    world.vote(Action::Abort);
    assert!(listed(&gateway.view(&world), before).lost, "it is not marked");

    let next = prove_a_new_key(&mut world);
    let sound = pay(&mut world, next, DUST);
    let view = gateway.view(&world);
    assert_eq!([before, sound].map(|it| listed(&view, it).lost), [true, false]);
    assert_eq!([aborted, next].map(|key| covers(&view, key)), [false, true]);

    world.finish_ceremony();
    let after = pay(&mut world, aborted, DUST);
    let view = gateway.view(&world);
    let marks = [before, sound, after].map(|it| listed(&view, it)).map(|it| (it.lost, it.releasable));
    assert_eq!(marks, [(true, false), (false, true), (true, false)]);
}

#[test]
fn a_search_finds_what_was_held_where_the_history_begins() {
    let (mut world, numbered) = flooded();
    let (recorded, counted) = (pay(&mut world, numbered, 5_000), pay(&mut world, numbered, DUST));
    let (mut whole, mut restored) = (Gateway::whole(&world), Gateway::after(&world.state));
    let (start, address) = (world.state.position(), world.state.address(&numbered));
    pay(&mut world, numbered, 6_000);
    let (found, early) = find(&restored.view(&world), &counted.txid, None).unwrap();
    assert_eq!(found, [false; 0]);

    world.vote(Action::Release(vec![(recorded, world.account())]));
    release_dust(&mut world, counted);
    whole.view(&world);
    whole.prune(start);
    let (pruned, restored) = (whole.view(&world), restored.view(&world));
    for view in [&pruned, &restored] {
        for outpoint in [recorded, counted] {
            assert_eq!(find(view, &outpoint.txid, None).unwrap().0, [true]);
        }
    }
    assert_eq!(find(&pruned, &address, None).unwrap().0, [true, true, false]);
    assert_eq!(find(&restored, &address, None).unwrap().0, [true, true, false]);
    for view in [&pruned, &restored] {
        assert_eq!(find(view, &counted.txid, Some(early.clone())).unwrap().0, [true]);
        assert_eq!(find(view, &address, Some(early.clone())).unwrap().0, [true]);
    }
    assert_eq!(find(&restored, &recorded.txid, Some(early)).unwrap().0, [false; 0]);
}

/// Bug 703.
#[test]
fn released_dust_keeps_the_number_of_its_address() {
    let (mut world, numbered) = flooded();
    let dust = pay(&mut world, numbered, DUST);
    let restored = Gateway::after(&world.state);
    release_dust(&mut world, dust);
    for mut gateway in [Gateway::whole(&world), restored] {
        assert_eq!(listed(&gateway.view(&world), dust).number, AddressNumber(1));
    }
    let numbers = world.events.iter().filter_map(|event| match event {
        Event::DepositReleased { deposit, .. } => Some(deposit.number),
        Event::CoinLeft { coin, .. } if coin.outpoint == dust => Some(coin.number),
        _ => None,
    });
    assert_eq!(Vec::from_iter(numbers), [AddressNumber(1); 2]);
}

#[test]
fn a_cursor_among_the_deposits_that_pruning_kept_skips_no_released_dust() {
    let (mut world, numbered) = flooded();
    let dust = pay(&mut world, numbered, DUST);
    let mut gateway = Gateway::after(&world.state);
    for _ in 0..2 {
        pay(&mut world, numbered, 5_000);
    }
    let start = world.state.position();
    world.step();
    gateway.view(&world);
    gateway.prune(start);
    let page = |view: &View, after, size| {
        page_of_deposits(view, &DepositQuery { after, ..DepositQuery::default() }, size)
    };
    let early = page(&gateway.view(&world), None, MAX_RECORDED + 1).unwrap().next;
    assert_eq!(page(&gateway.view(&world), Some(early.clone()), 9).unwrap().items.len(), 1);

    release_dust(&mut world, dust);
    let view = gateway.view(&world);
    assert!(page(&view, Some(early), 9).is_err_and(|it| it.code == "archived"), "the dust is skipped");
    let anew = page(&view, None, MAX_RECORDED + 2).unwrap();
    assert!(anew.items[MAX_RECORDED].released);
    assert_eq!(page(&view, Some(anew.next), 9).unwrap().items.len(), 1);
}

/// Bug 621.
#[test]
fn a_restored_gateways_cursor_skips_no_released_dust_at_a_whole_one() {
    let (mut world, numbered) = flooded();
    let dust = pay(&mut world, numbered, DUST);
    let restored = Gateway::after(&world.state).view(&world);
    let query = DepositQuery { txid: Some(dust.txid), ..DepositQuery::default() };
    let query = DepositQuery { after: Some(page_of_deposits(&restored, &query, 9).unwrap().next), ..query };
    release_dust(&mut world, dust);
    let page = page_of_deposits(&Gateway::whole(&world).view(&world), &query, 9);
    assert_eq!(page.unwrap().items.len(), 1, "the dust is skipped");
}

/// Readers of every list take each page from any of three gateways, while dust is paid and released.
#[test]
fn a_reader_meets_each_released_deposit_once_at_whichever_gateways_it_reads() {
    let (mut world, numbered) = flooded();
    let (mut gateways, mut held, mut released) = (vec![Gateway::whole(&world)], Vec::new(), Vec::new());
    let (mut rng, mut readers, mut before_its_history) =
        (ChaCha20Rng::seed_from_u64(621), Vec::new(), vec![0]);
    let (common, owner) = (world.state.active().unwrap().group_key, AccountName(world.account()));
    let read = |view: &View, (query, met): &mut (DepositQuery, Vec<OutPoint>), size| {
        let page =
            page_of_deposits(view, query, size).inspect_err(|it| assert_eq!(it.code, "archived")).ok()?;
        met.extend(page.items.iter().map(|it| OutPoint::new(it.txid, it.vout)));
        query.after = Some(page.next);
        Some(page.items.len())
    };
    for round in 0..24 {
        held.push(pay(&mut world, if rng.r#gen() { numbered } else { common }, DUST));
        if [5, 11].contains(&round) {
            gateways.push(Gateway::after(&world.state));
            before_its_history.push(released.len());
        }
        if round > 5 && rng.r#gen() {
            released.push(held.swap_remove(rng.gen_range(0..held.len())));
            release_dust(&mut world, released[released.len() - 1]);
        }
        let views = Vec::from_iter(gateways.iter_mut().map(|it| it.view(&world)));
        for (home, view) in views.iter().enumerate() {
            for account in [None, Some(owner)] {
                let mut reader = (DepositQuery { account, ..DepositQuery::default() }, Vec::new());
                read(view, &mut reader, if account.is_none() { MAX_RECORDED + 1 } else { 1 }).unwrap();
                readers.push((home, reader));
            }
        }
        for (_, reader) in &mut readers {
            read(&views[rng.gen_range(0..views.len())], reader, rng.gen_range(1..4));
        }
    }
    let views = Vec::from_iter(gateways.iter_mut().map(|it| it.view(&world)));
    for (home, mut reader) in readers {
        while [0, home].into_iter().find_map(|at| read(&views[at], &mut reader, 3)).expect("it cannot go on")
            > 0
        {}
        let times = |dust| reader.1.iter().filter(|it| *it == dust).count();
        let due = Vec::from_iter((0..released.len()).map(|at| usize::from(at >= before_its_history[home])));
        assert_eq!(Vec::from_iter(released.iter().map(times)), due, "{:?}", reader.0);
    }
}

/// The forms that rules 4 gave out.
#[test]
fn cursors_without_a_mark_go_on_or_are_refused_as_before() {
    let (mut world, numbered) = flooded();
    let dust = pay(&mut world, numbered, DUST);
    let mut gateway = Gateway::after(&world.state);
    let before = Place::end_of(world.state.position()).number();
    let later = pay(&mut world, numbered, 5_000);
    let page = |view: &View, after: String| {
        let page = page_of_deposits(view, &DepositQuery { after: Some(after), ..DepositQuery::default() }, 9);
        page.map(|it| Vec::from_iter(it.items.iter().map(|it| it.txid))).map_err(|it| it.code)
    };
    assert_eq!(page(&gateway.view(&world), before.to_string()), Ok(vec![later.txid]));
    release_dust(&mut world, dust);
    let view = gateway.view(&world);
    let release = view.index.last_unseen_dust(None).unwrap();
    assert_eq!(page(&view, format!("{release}-0.{before}")), Ok(vec![later.txid]));
    assert_eq!(page(&view, before.to_string()), Err("archived".into()));
    assert_eq!(page(&view, release.to_string()), Ok(vec![]));
}

#[test]
fn after_a_restart_a_passed_payout_waits_only_if_the_ledger_never_took_it() {
    for is_taken in [true, false] {
        let mut world = World::funded(Params::default(), &[BTC; 4]);
        world.unsigned.extend((!is_taken).then_some(Epoch(0)));
        world.withdraw(50_000);
        world.wait(5_000);
        world.report();
        assert_eq!(world.count(|event| matches!(event, Event::Broadcast { .. })), usize::from(is_taken));
        let txid = world.planned().rfind(|it| it.is_payout()).unwrap().txid;
        world.vote(Action::Pass { txid });
        world.report();
        let View { state, index, .. } = Gateway::whole(&world).view(&world);
        let now = std::time::Instant::now();
        assert_eq!(
            WaitHistory::resume(&state, &index, now).show(&state, true, now).waiting,
            u64::from(!is_taken)
        );
    }
}

#[tokio::test]
async fn streams_that_join_at_any_place_and_pace_share_their_pages_and_miss_nothing() {
    use futures::StreamExt;

    let mut world = World::funded(Params::default(), &[BTC; 40]);
    let (mut gateway, streams) = (Gateway::whole(&world), Streams::new(12));
    let views = tokio::sync::watch::Sender::new(Arc::new(gateway.view(&world)));
    let open =
        |after: u64| streams.open(views.subscribe(), Place::end_of(Position(after))).map(StreamExt::boxed);
    let starts = [0, 3, world.state.position().0];
    let mut readers = starts.map(|after| (open(after).unwrap(), Vec::new()));
    assert!(open(0).is_none(), "they have a quarter of the connections");
    for round in 0..7 {
        // Many pages to a block, or many blocks to a page.
        for _ in 0..if round % 2 == 1 { 600 } else { 1 } {
            let request = world.request(1_000);
            world.post(&request);
        }
        world.wait(300);
        world.withdraw(1_000);
        views.send_replace(Arc::new(gateway.view(&world)));
        let end = format!("id: {}\n\n", world.state.position());
        for (_, (stream, pages)) in (1..).zip(&mut readers).filter(|(pace, _)| round % pace == 0) {
            while !pages.last().is_some_and(|page: &axum::body::Bytes| page.ends_with(end.as_bytes())) {
                pages.push(stream.next().await.unwrap());
            }
        }
    }
    for (after, (_, pages)) in starts.iter().zip(&readers) {
        let text = String::from_utf8(pages.concat()).unwrap();
        let given = text.lines().filter_map(|line| line.strip_prefix("data: "));
        assert!(given.eq(views.borrow().index.events(Place::end_of(Position(*after))).map(|(_, json)| json)));
        assert_eq!(pages.last().unwrap().as_ptr(), readers[0].1.last().unwrap().as_ptr());
    }
}
