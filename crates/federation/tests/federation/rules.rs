//! The rules' version, and the recorded log that pins what it means.

use std::{fs, path::PathBuf};

use federation::{
    Basis, Entry, FeeRate, Genesis, Height, Params, RULES, Request, Rules, State, Statement, Timestamp,
    accounts::Accounts, genesis::BadGenesis, governance::Action, rules::OtherRules, settlement::Memo,
};
use rand::Rng;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::world::{BTC, World, hash_at, sats};

#[test]
fn a_genesis_file_or_a_snapshot_of_other_rules_is_refused() {
    let (world, next) = (World::small(), Rules(RULES.0 + 1));
    let text = world.genesis.replace(&format!("rules = {RULES}"), &format!("rules = {next}\nnovelty = 1"));
    assert!(matches!(Genesis::parse(&text), Err(BadGenesis::Rules(OtherRules(found))) if found == next));

    let snapshot = world.state.snapshot();
    let (rules, rest) = postcard::take_from_bytes::<Rules>(&snapshot).unwrap();
    assert!(rules == RULES && world.state.restore(&snapshot).is_ok());
    assert!(world.state.restore(&[&postcard::to_stdvec(&next).unwrap(), rest].concat()).is_err());
}

#[derive(Serialize, Deserialize)]
struct Recording {
    genesis: String,
    balances: Vec<u8>,
    log: Vec<(Timestamp, Vec<Vec<u8>>)>,
    /// The start of the hash of the whole state, after each block.
    states: Vec<[u8; 8]>,
}

impl Recording {
    fn path() -> PathBuf {
        PathBuf::from(env!("CARGO_MANIFEST_DIR")).join(format!("tests/rules-{RULES}.recording"))
    }

    fn replay(&self) -> impl Iterator<Item = [u8; 8]> {
        let genesis = Genesis::parse(&self.genesis).expect("the genesis file's format is part of the rules");
        let opening = Accounts::opening(genesis.charter.balances.as_ref().unwrap(), &self.balances[..]);
        let mut state = State::new(&genesis, opening.unwrap());
        self.log.iter().map(move |(time, entries)| {
            let entries: Vec<_> = entries.iter().flat_map(|bytes| Entry::open(bytes, &genesis.id)).collect();
            state.apply(&hash_at(*time), *time, &entries);
            *Sha256::digest(state.snapshot()).first_chunk().unwrap()
        })
    }
}

/// With `RECORD_RULES=1` it first records the log of a version that has none. It never replaces one.
#[test]
fn the_recorded_log_gives_the_recorded_states() {
    let path = Recording::path();
    if std::env::var_os("RECORD_RULES").is_some() && !path.exists() {
        let World { genesis, balances, log, .. } = a_short_life();
        let mut recording = Recording { genesis, balances, log, states: Vec::new() };
        recording.states = recording.replay().collect();
        fs::write(&path, postcard::to_stdvec(&recording).unwrap()).unwrap();
    }
    let advice = "see \"Changing the rules\" in CONTRIBUTING.md";
    let bytes = fs::read(&path).unwrap_or_else(|_| panic!("version {RULES} has no recorded log: {advice}"));
    let recording: Recording = postcard::from_bytes(&bytes).unwrap();
    for (position, (replayed, recorded)) in (1..).zip(recording.replay().zip(&recording.states)) {
        assert!(replayed == *recorded, "block {position} no longer does what version {RULES} did: {advice}");
    }
}

/// Keeps the script in working order for whoever has to record it next.
#[test]
fn the_script_of_the_recording_plans_every_kind_of_transaction() {
    let world = a_short_life();
    let purposes: Vec<_> = world.planned().map(|planned| format!("{:?}", planned.purpose)).collect();
    for purpose in ["Payout", "Sweep", "Split", "Child", "Move"] {
        assert!(purposes.iter().any(|planned| planned.starts_with(purpose)), "no {purpose}");
    }
}

/// A little of everything. Coins and payments are of many sizes, so that a small change in how coins are chosen shows.
fn a_short_life() -> World {
    let params = Params {
        confirmation_depth: 2,
        grace_blocks: 2,
        pool_coins: 200,
        seasoning_blocks: 1,
        fee_patience_blocks: 5,
        fee_cover_percent: 125,
        min_deposit: sats(40_000),
        snapshot_interval: 200,
        outflow_limit: sats(24 * BTC),
        outflow_window_s: 10,
        ..Params::default()
    };
    let coins: Vec<_> = (1..=120).map(|size| 20_000 + 1_000 * size * size).chain([5 * BTC]).collect();
    let mut world = World::funded(params, &coins);
    let (old, memo) = (world.address(0), Some(Memo::Account(world.account())));
    world.pay(&old, &[300_000, 1], memo);
    let held = world.pay(&old, &[400_000], None);
    pay_for_a_while(&mut world, 2);

    // Blocks pass a payout over until it has had both of its children.
    world.withdraw(10_000);
    world.wait(1_000);
    world.market = FeeRate(40);
    for _ in 0..5 {
        world.mine_these(Vec::new());
        world.report();
    }
    world.advance(6);
    world.market = FeeRate(3);
    world.vote(world.rotation(1..6));
    (0..2).for_each(|_| world.play_phase());
    let (ceremony, signature) = (world.ceremony().id, world.depositor.sign(&[0; 32]));
    world.say(5, Statement::KeyProof { ceremony, signature });
    let report = Statement::Report(world.honest_report());
    world.outbox.push(report.seal_on(world.state.id(), &Basis(vec![0; 16]), &world.members[0].identity));
    world.vote(Action::Abort);
    // The pause outlasts a voter's seat.
    world.vote_to_pause([0, 1], true);
    world.rotate(1..6);
    world.withdraw(10_000);
    world.vote_to_pause(1..5, false);
    pay_for_a_while(&mut world, 2);
    while !world.is_retired(0) {
        assert!(world.tip() < Height(100), "the old epoch does not retire");
        world.advance(1);
    }
    world.vote(Action::Release(vec![(held, world.account())]));
    world.pay(&old, &[500_000, 600_000], memo);
    world.advance(1);
    world.withdraw(1);
    world.withdraw(1_000 * BTC);
    let unbounded = Request { max_fee: None, ..world.request(10_000) };
    world.ask(&unbounded);
    let (_, payee) = world.stranger();
    for amount in [39_999, 40_000, 1] {
        let transfer = world.transfer(payee, amount);
        world.ask(&transfer);
    }
    world.settle();
    // The vault shrinks by more than half, and its pieces are not split for that.
    assert!(matches!(world.withdraw(6 * BTC), federation::Event::Accepted { .. }));
    world.wait(1_000);
    world.advance(4);

    let params = [("withdrawal_fee".into(), 1_500)].into();
    world.withdraw(10_000);
    world.vote(Action::Amend(federation::Amendment { params, ..world.state.amendment() }.into()));
    world.withdraw(10_000);

    world.reorganise(3);
    world.advance(5);
    world.vote(Action::Resume { height: Height(world.state.settled_height().0 - 2) });
    world.advance(1);
    world
}

fn pay_for_a_while(world: &mut World, ledger_blocks: u64) {
    for _ in 0..ledger_blocks {
        for _ in 0..25 {
            let amount = 1_000 << world.rng.gen_range(0..11);
            world.withdraw(amount);
            world.step_by(50);
        }
        world.advance(1);
    }
}
