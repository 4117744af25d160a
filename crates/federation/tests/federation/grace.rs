//! P3: a grace window starts at the activation, however little the log then knew of the ledger.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use federation::{
    Amendment, Epoch, Event, Genesis, Height, MemberIndex, Params, State, Statement,
    epochs::EpochState,
    settlement::{Memo, Observation, Report},
};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::world::World;

const GRACE: u64 = 8;
const OUTAGE: u64 = 20;
const HOUR: i64 = 3_600;

/// Members 0 to 3 have proven their shares of the next key. Then the ledger goes on, and the log hears nothing of it.
fn proven_before_an_outage(mut world: World) -> World {
    world.vote(world.rotation(0..4));
    while world.ceremony().is_gathering() {
        world.play_phase();
    }
    (0..4).for_each(|seat| world.prove(MemberIndex(seat), seat.into()));
    world.step();
    (0..OUTAGE).for_each(|_| world.mine());
    world
}

fn activated_after_an_outage() -> World {
    let mut world = proven_before_an_outage(World::small());
    activate(&mut world);
    world
}

fn activate(world: &mut World) {
    world.prove_key();
    assert!(world.step().iter().any(|event| matches!(event, Event::Activated { .. })));
}

fn last(world: &World, epoch: u64) -> Height {
    world.state.epoch(Epoch(epoch)).unwrap().last_grace_height.unwrap()
}

fn say_tip(world: &mut World, member: usize, tip: Height) {
    let observation = Observation { tip, ..world.observation() };
    world.say(member, Statement::Report(Report { observation, blocks: Vec::new(), ..world.honest_report() }));
    world.step();
}

fn mine_a_deposit(world: &mut World) -> OutPoint {
    let paid = world.pay(&world.address(0), &[50_000], Some(Memo::Account(world.account())));
    world.mine();
    paid
}

fn is_credited(world: &World, paid: OutPoint) -> bool {
    world.count(|event| matches!(event, Event::DepositCredited { deposit } if deposit.outpoint == paid)) == 1
}

#[test]
fn an_outage_before_the_activation_uses_up_none_of_the_window() {
    let mut world = proven_before_an_outage(World::small());
    let before = mine_a_deposit(&mut world);
    activate(&mut world);
    let tip = world.tip();
    world.report();
    world.advance(GRACE - 1);
    let (just_in, just_out) = (mine_a_deposit(&mut world), mine_a_deposit(&mut world));
    world.settle();
    assert_eq!([before, just_in, just_out].map(|paid| is_credited(&world, paid)), [true, true, false]);
    assert_eq!(last(&world, 0), tip + GRACE);
}

/// The reports were made before the outage ended, and already vote on blocks above the announced height.
#[test]
fn reports_from_before_the_activation_settle_nothing_and_fix_no_window() {
    let mut world = proven_before_an_outage(World::small());
    let early = world.honest_report();
    (0..OUTAGE).for_each(|_| world.mine());
    let paid = mine_a_deposit(&mut world);
    let settled = world.state.settled_height();
    activate(&mut world);
    (0..4).for_each(|member| world.say(member, Statement::Report(early.clone())));
    world.step();
    assert_eq!(world.state.settled_height(), settled);
    world.settle();
    assert!(is_credited(&world, paid));
}

#[test]
fn a_liar_neither_shortens_the_window_nor_lengthens_it() {
    for lie in [Height(0), Height(u64::MAX)] {
        let mut world = activated_after_an_outage();
        let tip = world.tip();
        say_tip(&mut world, 0, lie);
        world.members[0].up = false;
        world.report();
        for _ in 0..40 {
            say_tip(&mut world, 0, lie);
            world.advance(1);
        }
        assert!(last(&world, 0) == tip + GRACE && world.is_retired(0));
    }
}

#[test]
fn a_liar_and_a_lagging_node_that_speak_first_do_not_shorten_the_window() {
    let mut world = activated_after_an_outage();
    let tip = world.tip();
    for (member, seen) in [Height(0), Height(tip.0 - OUTAGE), tip, tip].into_iter().enumerate() {
        say_tip(&mut world, member, seen);
    }
    assert_eq!(last(&world, 0), tip + GRACE);
}

/// Member 3 returns long after the activation, and a liar backs its tip.
#[test]
fn a_window_that_has_settled_is_never_extended() {
    let mut world = activated_after_an_outage();
    let tip = world.tip();
    say_tip(&mut world, 0, Height(u64::MAX));
    world.members[3].up = false;
    world.report();
    world.advance(GRACE + 6);
    world.members[3].up = true;
    world.advance(1);
    assert_eq!(last(&world, 0), tip + GRACE);
}

#[test]
fn a_window_of_no_blocks_waits_for_the_members_tips_too() {
    let params = Params { grace_blocks: 0, confirmation_depth: 1, ..Params::default() };
    let mut world = proven_before_an_outage(World::funded(params, &[150_000; 40]));
    let paid = mine_a_deposit(&mut world);
    activate(&mut world);
    world.wait(5_000);
    assert_eq!(world.state.epoch_state(world.state.epoch(Epoch(0)).unwrap()), EpochState::Grace);
    world.report();
    assert!(is_credited(&world, paid));
}

#[test]
fn the_next_activation_extends_a_window_only_if_that_has_not_had_its_tips() {
    for has_had_its_tips in [false, true] {
        let mut world = activated_after_an_outage();
        let first = world.tip();
        if has_had_its_tips {
            world.report();
        }
        world = proven_before_an_outage(world);
        activate(&mut world);
        world.report();
        let second = world.tip();
        let expected = [if has_had_its_tips { first } else { second }, second].map(|tip| tip + GRACE);
        assert_eq!([last(&world, 0), last(&world, 1)], expected);
    }
}

/// Three of four nodes answer at once after the activation, but with the tip from before the outage.
fn nearly_all_nodes_lag(from_mining_to_activation_ms: u64, grace_margin_s: u64) {
    let params = Params { grace_margin_s, ..Params::default() };
    let mut world = proven_before_an_outage(World::funded(params, &[150_000; 40]));
    let stale = Height(world.tip().0 - OUTAGE);
    let paid = mine_a_deposit(&mut world);
    world.wait(from_mining_to_activation_ms);
    activate(&mut world);
    (0..3).for_each(|member| say_tip(&mut world, member, stale));
    world.settle();
    assert!(is_credited(&world, paid), "it was mined before the activation, and is held as late");
}

#[test]
fn the_window_starts_at_the_activation_even_if_nearly_all_nodes_lag() {
    nearly_all_nodes_lag(1_000, 0);
}

/// Blocks are stamped in whole seconds, so this takes a margin of one.
#[test]
fn it_does_so_even_if_the_missed_blocks_are_of_the_activations_own_second() {
    nearly_all_nodes_lag(0, 1);
}

#[test]
fn only_regtest_may_lower_the_margin() {
    let mut world = founded_on_bitcoin();
    for (margin, is_allowed) in [(10_799, false), (10_800, true)] {
        let params = [("grace_margin_s".into(), margin)].into();
        let amendment = Amendment { params, ..world.state.amendment() };
        assert_eq!(world.state.check_amendment(&amendment).is_ok(), is_allowed);
    }
    world.genesis = world.genesis.replace("regtest", "bitcoin");
    let text = world.genesis.replace("grace_margin_s = 10800", "grace_margin_s = 10799");
    assert!(
        Genesis::parse(&text).unwrap_err().to_string().contains("`grace_margin_s` must be between 10800")
    );
}

/// Every node gives the tip from before the outage. Gives the true one.
fn activate_while_all_nodes_lag(world: &mut World, stale: Height) -> Height {
    activate(world);
    (0..4).for_each(|member| say_tip(world, member, stale));
    world.tip()
}

#[test]
fn a_window_has_its_exact_length_although_all_nodes_lag() {
    for grace_blocks in [0, 1, GRACE] {
        let params = Params { grace_blocks, confirmation_depth: 1, ..Params::default() };
        let mut world = proven_before_an_outage(World::funded(params, &[150_000; 40]));
        let stale = Height(world.tip().0 - OUTAGE);
        world.wait(1_000);
        let tip = activate_while_all_nodes_lag(&mut world, stale);
        // The nodes catch up a block at a time, so the window's end settles again and again.
        for height in stale.0 + 1..=tip.0 {
            let mut report = world.honest_report();
            report.observation.tip = Height(height);
            report.blocks.retain(|block| block.height.0 <= height);
            (0..4).for_each(|member| world.say(member, Statement::Report(report.clone())));
            world.step();
            assert_eq!(world.state.settled_height(), Height(height));
            assert_eq!(world.state.epoch_state(world.state.epoch(Epoch(0)).unwrap()), EpochState::Grace);
        }
        let paid: Vec<_> = (0..=grace_blocks).map(|_| mine_a_deposit(&mut world)).collect();
        world.settle();
        let credited = paid.iter().take_while(|paid| is_credited(&world, **paid)).count();
        assert_eq!((credited as u64, last(&world, 0)), (grace_blocks, tip + grace_blocks));
    }
}

#[test]
fn a_second_activation_does_not_close_a_window_that_lagging_nodes_have_kept_from_starting() {
    let mut world = proven_before_an_outage(World::small());
    let stale = Height(world.tip().0 - OUTAGE);
    let paid = mine_a_deposit(&mut world);
    world.wait(1_000);
    let tip = activate_while_all_nodes_lag(&mut world, stale);
    let hidden = world.chain.split_off(stale.0 as usize);
    world.rotate(0..4);
    world.report();
    world.chain.extend(hidden);
    world.settle();
    world.settle();
    assert!(is_credited(&world, paid) && last(&world, 0) == tip + GRACE);
}

/// Mines a block that is stamped this many seconds after the log's time.
fn mine_stamped(world: &mut World, ahead_s: i64) {
    world.mine();
    let header = &mut world.chain.last_mut().unwrap().header;
    header.time = (i64::from(header.time) + ahead_s) as u32;
}

fn founded_on_bitcoin() -> World {
    let params = Params { grace_blocks: GRACE, grace_margin_s: 10_800, ..Params::recommended(&[]).unwrap() };
    let mut world = World::at_genesis(params, 0);
    let mut charter = Genesis::parse(&world.genesis).unwrap().charter;
    charter.network = bitcoin::Network::Bitcoin;
    world.state = State::new(&Genesis::parse(&charter.to_toml()).unwrap(), Default::default());
    world.step_by(0);
    world.finish_ceremony();
    world
}

#[test]
fn on_bitcoin_miners_cannot_shorten_a_window_or_keep_it_open_with_false_timestamps() {
    let mut world = founded_on_bitcoin();
    let stale = world.tip();
    world.rotate(0..4);
    // These were mined before the activation, and stamped as far ahead as Bitcoin allows.
    (0..OUTAGE).for_each(|_| mine_stamped(&mut world, 2 * HOUR));
    (0..4).for_each(|member| say_tip(&mut world, member, stale));
    let tip = world.tip();
    // Hours later, one miner tells the time, and all the others backdate their blocks.
    mine_stamped(&mut world, 3 * HOUR);
    for _ in 0..OUTAGE {
        mine_stamped(&mut world, -HOUR);
        world.report();
    }
    assert_eq!(last(&world, 0), tip + GRACE);
    assert_ne!(world.state.epoch_state(world.state.epoch(Epoch(0)).unwrap()), EpochState::Grace);
}

/// The activating block has its time when it is proposed, and nobody hears of it until the log's outage has ended. A liar
/// who knew of it, and reports in a block that was proposed as early, changes nothing.
#[test]
fn on_bitcoin_an_outage_before_the_activation_is_final_uses_up_none_of_the_window() {
    let mut world = founded_on_bitcoin();
    let stale = world.tip();
    world.rotate(0..4);
    say_tip(&mut world, 0, stale);
    world.now = world.now + 5 * HOUR as u64 * 1_000;
    (0..OUTAGE).for_each(|_| mine_stamped(&mut world, 2 * HOUR));
    let paid = mine_a_deposit(&mut world);
    (1..4).for_each(|member| say_tip(&mut world, member, stale));
    let tip = world.tip();
    mine_stamped(&mut world, 3 * HOUR + 1);
    world.advance(OUTAGE);
    assert!(
        is_credited(&world, paid),
        "it was mined before anyone knew of the activation, and is held as late"
    );
    assert_eq!(last(&world, 0), tip + GRACE);
    assert_ne!(world.state.epoch_state(world.state.epoch(Epoch(0)).unwrap()), EpochState::Grace);
}

/// Timestamps jump both ways, members give any tips, and rotations follow each other closely.
#[test]
fn whatever_the_timestamps_no_window_grows_once_a_block_above_it_has_settled_and_a_true_one_ends_it() {
    for seed in 0..40 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let params = Params { grace_blocks: seed % 3, confirmation_depth: 1 + seed % 2, ..Params::default() };
        let mut world = World::funded(params, &[150_000; 4]);
        // The window of each old epoch, from when a block above it had settled.
        let mut passed = BTreeMap::new();
        for _ in 0..40 {
            match rng.gen_range(0..8) {
                0 if world.state.epochs().count() < 4 => world.rotate(0..4),
                1 | 2 => {
                    let tip = Height(world.tip().0.saturating_sub(rng.gen_range(0..6)));
                    say_tip(&mut world, rng.gen_range(0..4), tip);
                }
                3 => world.report(),
                _ => mine_stamped(&mut world, [-3_600, -3_600, -1, 0, 3_600][rng.gen_range(0..5)]),
            }
            for record in world.state.epochs() {
                let Some(last) = record.last_grace_height else { continue };
                if world.state.settled_height() > last || passed.contains_key(&record.epoch) {
                    assert_eq!(*passed.entry(record.epoch).or_insert(last), last, "seed {seed}");
                }
            }
        }
        world.report();
        (0..6).for_each(|index| mine_stamped(&mut world, if index == 0 { 0 } else { -3_600 }));
        world.report();
        let is_open = |record| world.state.epoch_state(record) == EpochState::Grace;
        assert!(!world.state.epochs().any(is_open), "seed {seed}");
    }
}
