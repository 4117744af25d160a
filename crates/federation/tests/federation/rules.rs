//! The rules' version, and the recording that pins what it means.

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs,
    process::Command,
};

use federation::{
    Basis, Digest, FeeRate, Genesis, Height, Params, RULES, Request, Rules, Statement, genesis::BadGenesis,
    governance::Action, rules::OtherRules, settlement::Memo, state::BadSnapshot,
};
use rand::Rng;

use crate::{
    history::PLAYED,
    world::{BTC, World, sats},
};

#[test]
fn a_genesis_file_or_a_snapshot_of_other_rules_is_refused() {
    let (world, next) = (World::small(), Rules(RULES.0 + 1));
    let text = world.genesis.replace(&format!("rules = {RULES}"), &format!("rules = {next}\nnovelty = 1"));
    assert!(matches!(Genesis::parse(&text), Err(BadGenesis::Rules(OtherRules(found))) if found == next));

    let snapshot = world.state.snapshot();
    let (rules, rest) = postcard::take_from_bytes::<Rules>(&snapshot).unwrap();
    assert!(rules == RULES && world.state.restore(&snapshot).is_ok());
    // A node deletes a snapshot that it calls damaged.
    let refusal = world.state.restore(&[&postcard::to_stdvec(&next).unwrap(), rest].concat()).err();
    assert!(matches!(refusal, Some(BadSnapshot::Rules(OtherRules(found))) if found == next), "{refusal:?}");
}

/// Plays all the other tests again, and compares every history with the recording. `RECORD_RULES=1` replaces that.
#[test]
#[ignore = "it plays every other test again, so only CI runs it"]
fn the_recorded_logs_give_the_recorded_states() {
    let path = format!("{}/tests/rules-{RULES}.recording", env!("CARGO_MANIFEST_DIR"));
    let played = play_every_history();
    // This is off because a new recording accepts any change of the rules. Set it only after changing tests, or a rule
    // on purpose, as CONTRIBUTING.md says. It spares editing the file (journal/34-pinning-the-rules.md).
    if env::var_os("RECORD_RULES").is_some() {
        fs::write(&path, played.iter().map(|line| format!("{line}\n")).collect::<String>()).unwrap();
    }
    let recorded: BTreeSet<String> =
        fs::read_to_string(&path).unwrap_or_default().lines().map(Into::into).collect();
    let tests: BTreeSet<_> =
        played.symmetric_difference(&recorded).flat_map(|line| line.split(' ').next()).collect();
    assert!(
        tests.is_empty(),
        "{} tests have not played what version {RULES} recorded, so they or the rules have changed: {:#?}\n\
         See \"Changing the rules\" in CONTRIBUTING.md before you run \
         `RECORD_RULES=1 cargo test -p federation -- --ignored the_recorded_log`.",
        tests.len(),
        tests.iter().take(10).collect::<Vec<_>>()
    );
}

/// A line for each test: its name, and one digest of all its worlds, in whatever order they ended.
fn play_every_history() -> BTreeSet<String> {
    let file = format!("{}/histories-{}", env!("CARGO_TARGET_TMPDIR"), std::process::id());
    fs::write(&file, "").unwrap();
    // With one thread, tests would run on the main one, which has not their name.
    let threads = std::thread::available_parallelism().unwrap().get().max(2);
    let mut tests = Command::new(env::current_exe().unwrap());
    tests.args(["--quiet", "--skip=the_recorded_logs", &format!("--test-threads={threads}")]);
    let output = tests
        .env(PLAYED, &file)
        .env_remove("CHAOS_SEEDS")
        .env_remove("SEASONING_HISTORIES")
        .output()
        .unwrap();
    let lines = fs::read_to_string(&file).unwrap();
    fs::remove_file(file).unwrap();
    assert!(output.status.success(), "other tests fail, so nothing is compared or recorded");

    let mut digests = BTreeMap::<&str, BTreeSet<&str>>::new();
    for (test, digest) in lines.lines().flat_map(|line| line.split_once(' ')) {
        digests.entry(test).or_default().insert(digest);
    }
    assert!(!digests.is_empty());
    let line = |(test, digests)| format!("{test} {:.16}", Digest::of("test/histories", &digests).to_string());
    digests.into_iter().map(line).collect()
}

#[test]
fn a_short_life_plans_every_kind_of_transaction() {
    let world = a_short_life();
    let purposes: Vec<_> = world.planned().map(|planned| format!("{:?}", planned.purpose)).collect();
    for purpose in ["Payout", "Sweep", "Split", "Move"] {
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

    // Blocks pass a payout over until a sponsor raises it.
    world.withdraw(10_000);
    world.wait(1_000);
    world.market = FeeRate::per_vb(40);
    for _ in 0..5 {
        world.mine_these(Vec::new());
        world.report();
    }
    world.advance(6);
    world.market = FeeRate::per_vb(3);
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
