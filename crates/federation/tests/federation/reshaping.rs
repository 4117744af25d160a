//! Reshaping ends, waits for cheap fees but not for ever, and leaves withdrawals their coins.

use bitcoin::Amount;
use federation::{
    Amendment, Epoch, Event, FeeRate, Params, Planned, Purpose, Request, governance::Action, settlement::Memo,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::{
    chaos::{magnitude, run_each_seed},
    world::{BTC, World, sats},
};

const PATIENCE: u64 = 60;
const SPIKE: FeeRate = FeeRate::per_vb(200);

fn coins(world: &World, epoch: u64) -> Vec<Amount> {
    let pool = world.state.vault().pool(Epoch(epoch));
    pool.into_iter().flat_map(|pool| pool.largest_first()).map(|coin| coin.amount).collect()
}

fn reshapes(world: &World) -> impl Iterator<Item = &Planned> {
    world.planned().filter(|planned| !planned.is_payout())
}

fn come_to_rest(world: &mut World) {
    let mut calm = 0;
    for _ in 0..3_000 {
        world.advance(1);
        while world.state.is_review_due() {
            world.step();
        }
        calm = if world.state.vault().flights().next().is_none() { calm + 1 } else { 0 };
        if calm > world.state.params().sweep_patience_blocks + 2 {
            return;
        }
    }
    panic!("reshaping goes on");
}

#[test]
fn reshaping_ends_from_any_vault_and_leaves_it_in_shape() {
    run_each_seed(|seed| {
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        let pool_coins = 20 + magnitude(rng, 1_000);
        let params = Params {
            confirmation_depth: 2,
            pool_coins,
            max_coins: 2 * pool_coins + magnitude(rng, 1_000),
            block_vbytes: 2_000 + magnitude(rng, 1_000_000),
            ..Params::default()
        };
        let mut amounts = vec![BTC];
        for _ in 0..rng.gen_range(1..4) {
            let (each, spread) = (30_000 + magnitude(rng, 100 * BTC), magnitude(rng, 10 * BTC));
            amounts.extend((0..magnitude(rng, 3_000)).map(|_| each + magnitude(rng, spread)));
        }
        let mut world = World::funded(params, &amounts);
        for epoch in 0..2 {
            world.market = FeeRate::per_kvb(100 + magnitude(rng, 20_000));
            come_to_rest(&mut world);
            let coins = coins(&world, epoch);
            let vault: Amount = coins.iter().copied().sum();
            let piece = (vault / pool_coins).max(sats(100_000));
            let in_shape = coins.iter().copied().filter(|coin| (piece / 2..=piece * 3).contains(coin));
            assert!(in_shape.sum::<Amount>() >= vault / 2, "pieces of {piece}: {coins:?}");
            assert!(coins.len() as u64 <= world.state.params().max_coins);
            world.rotate(0..4);
        }
        let is_idle = |it: &Planned| it.signer == it.destination && it.inputs.len() == it.change.len();
        assert!(!reshapes(&world).any(is_idle));
        // Small blocks take several rounds, each of which leaves an eighth of the coins.
        let inputs: usize = reshapes(&world).map(|it| it.inputs.len()).sum();
        assert!(inputs <= 4 * (amounts.len() + 2 * pool_coins as usize), "{inputs} inputs");
    });
}

/// Twenty valuable coins and 2,000 that are not, and hold under a hundredth of the vault, after a long calm.
fn calm_vault() -> World {
    let params = Params { pool_coins: 20, sweep_patience_blocks: PATIENCE, ..Params::default() };
    let mut world = World::funded(params, &[vec![11 * BTC; 20], vec![100_000; 2_000]].concat());
    world.advance(300);
    world.events.clear();
    world
}

fn handing_over_in_a_spike() -> World {
    let mut world = calm_vault();
    world.market = SPIKE;
    world.advance(1);
    world.rotate(4..8);
    world.advance(30);
    world
}

#[test]
fn nothing_waits_under_a_key_that_one_more_loss_would_freeze_but_a_restart_hurries_nothing() {
    let mut world = handing_over_in_a_spike();
    let lost_after_s =
        (world.state.params().confirmation_depth + 2) * world.state.params().block_interval_ms / 1_000;
    assert!(lost_after_s < 15, "so a member is lost after `presence_ms`");
    world.members[3].up = false;
    world.wait(10_000);
    world.advance(1);
    assert!(coins(&world, 0).len() == 2_000 && world.state.sweep_waits_until(Epoch(0)).is_some());
    world.wait(6_000);
    world.advance(1);
    assert!(coins(&world, 0).len() < 2_000 && world.state.sweep_waits_until(Epoch(0)).is_none());

    // Sponsors see those sweeps through a further rise.
    world.market = SPIKE + FeeRate::per_vb(20);
    world.advance(25);
    assert!(world.is_retired(0));
}

#[test]
fn valuable_coins_go_at_once_and_the_small_change_waits_out_a_spike() {
    let mut world = handing_over_in_a_spike();
    assert_eq!(coins(&world, 0), [sats(100_000); 2_000]);
    assert!(world.state.sweep_waits_until(Epoch(0)) > Some(world.state.settled_height()));
    let before = world.state.reserve();
    world.market = FeeRate::per_vb(1);
    world.advance(20);
    assert!(world.is_retired(0) && world.state.sweep_waits_until(Epoch(0)).is_none());
    assert!((before - world.state.reserve()).to_sat() < 2_000 * 58 * 3);
}

#[test]
fn fees_that_stay_high_hold_up_a_handover_for_no_longer_than_the_patience() {
    let mut world = handing_over_in_a_spike();
    let until = world.state.sweep_waits_until(Epoch(0)).unwrap();
    world.advance(until.since(world.state.settled_height()) + 10);
    assert!(world.is_retired(0));
    assert_eq!(world.count(|event| matches!(event, Event::CoinLeft { .. })), 0);
}

#[test]
fn an_amendment_that_ends_the_patience_is_an_emergency_handover() {
    let mut world = handing_over_in_a_spike();
    let params = [("sweep_patience_blocks".into(), 0)].into();
    world.vote(Action::Amend(Amendment { params, ..world.state.amendment() }.into()));
    world.wait(1_000);
    assert_eq!(coins(&world, 0), []);
}

/// A quarter of the history is at 1 sat/vB, and a quarter at 10.
#[test]
fn work_grows_less_choosy_the_longer_it_waits() {
    let waits = [1, 10, 50].map(|rate| {
        let params = Params { pool_coins: 20, sweep_patience_blocks: PATIENCE, ..Params::default() };
        let mut world = World::funded(params, &[[BTC; 20], [100_000; 20]].concat());
        for block in 0..400 {
            world.market = FeeRate::per_vb([1, 10, 50, 50][block % 4]);
            world.advance(1);
        }
        world.market = FeeRate::per_vb(rate);
        world.advance(1);
        world.rotate(4..8);
        let has_gone = |_: &u64| {
            let has_gone = reshapes(&world).flat_map(|it| &it.inputs).any(|it| it.amount == sats(100_000));
            world.advance(1);
            has_gone
        };
        (0..2 * PATIENCE).find(has_gone).unwrap()
    });
    assert!(waits[0] == 0 && (13..=17).contains(&waits[1]) && (27..=31).contains(&waits[2]), "{waits:?}");
}

#[test]
fn nothing_goes_above_the_highest_fee_rate() {
    let mut world = calm_vault();
    world.market = FeeRate::per_vb(501);
    world.advance(1);
    world.rotate(4..8);
    world.advance(2 * PATIENCE);
    assert_eq!(reshapes(&world).count(), 0);
    world.market = FeeRate::per_vb(500);
    world.advance(30);
    assert!(world.is_retired(0));
}

/// The members' nodes are cut off for 3,000 blocks, and come back in a spike.
#[test]
fn blocks_that_settle_together_do_not_make_a_spike_look_usual() {
    let mut world = calm_vault();
    (0..3_000).for_each(|_| world.mine());
    world.market = SPIKE;
    while world.state.settled_height() + 6 <= world.tip() {
        world.report();
    }
    world.rotate(4..8);
    world.advance(30);
    assert_eq!(coins(&world, 0).len(), 2_000);
}

#[test]
fn a_request_that_lacks_coins_hurries_no_dust() {
    let mut world = handing_over_in_a_spike();
    world.pay(&world.address(1), &[100 * BTC], Some(Memo::Account(world.account())));
    world.settle();
    assert!(matches!(world.withdraw(20 * BTC), Event::Accepted { .. }));
    world.wait(1_000);
    assert!(matches!(world.withdraw(250 * BTC), Event::Deferred { .. }));
    world.advance(1);
    assert!(world.state.lacks_liquidity() && coins(&world, 0).len() == 2_000);
}

#[test]
fn a_request_that_lacks_coins_hurries_the_merges_that_can_help_it() {
    let params = Params { pool_coins: 20, sweep_patience_blocks: PATIENCE, ..Params::default() };
    let mut world = World::funded(params, &[BTC; 20]);
    world.advance(300);
    world.market = SPIKE;
    world.pay(&world.address(0), &[1_000_000; 4_000], Some(Memo::Account(world.account())));
    world.advance(8);
    assert_eq!(reshapes(&world).count(), 0, "the merges wait");
    assert!(matches!(world.withdraw(50 * BTC), Event::Deferred { .. }));
    world.advance(30);
    assert!(matches!(world.withdraw(45 * BTC), Event::Accepted { .. }));
}

/// The reserve holds ten handovers in the calm, and a tenth of one in the spike. No request is accepted, so they cost
/// their account nothing.
#[test]
fn requests_that_lack_coins_in_a_spike_leave_the_reserve_a_handover() {
    for is_handing_over in [true, false] {
        let params = Params { fee_cover_percent: 125, pool_coins: 20, ..Params::default() };
        let params =
            Params { min_deposit: params.least_min_deposit(), sweep_patience_blocks: PATIENCE, ..params };
        let reserve = params.reserve_floor.to_sat() + 5_000_000;
        let mut world = World::unfounded(params, 40 * BTC - reserve);
        world.finish_ceremony();
        world.advance(300);
        world.market = SPIKE;
        world.pay(&world.address(0), &[1_000_000; 4_000], Some(Memo::Reserve));
        world.advance(8);
        if is_handing_over {
            world.rotate(4..8);
        }
        world.advance(1);
        assert_eq!(reshapes(&world).count(), 0, "the work waits");
        for _ in 0..10 {
            let request = Request { max_fee: Some(sats(100_000)), ..world.request(39 * BTC) };
            assert!(!matches!(world.ask(&request), Some(Event::Accepted { .. })));
            world.advance(1);
        }
        assert!(reshapes(&world).count() > 0, "what the reserve can spare is still spent on requests");

        world.market = FeeRate::per_vb(1);
        if !is_handing_over {
            world.rotate(4..8);
        }
        world.advance(2 * PATIENCE);
        assert!(world.is_retired(0), "{} coins stay, with {}", coins(&world, 0).len(), world.state.reserve());
    }
}

#[test]
fn a_stuck_sweep_is_raised_at_once_only_if_its_coins_are_valuable() {
    let mut world = calm_vault();
    world.rotate(4..8);
    world.wait(1_000);
    world.market = SPIKE;
    world.advance(30);
    let is_valuable = |it: &Planned| it.inputs[0].amount == sats(11 * BTC);
    assert!(reshapes(&world).any(is_valuable));
    let stuck: Vec<_> = world.state.stuck().map(|(flight, _)| &flight.planned).collect();
    assert!(
        stuck.len() >= 10 && !stuck.iter().any(|it| is_valuable(it)) && world.state.bumpable().is_empty(),
        "{}",
        stuck.len()
    );
    assert_eq!(coins(&world, 0), []);
    world.advance(PATIENCE);
    assert!(world.is_retired(0));
}

/// Fees rise as soon as the handover has begun, and a depositor goes on paying the old address the least that it may.
#[test]
fn a_handover_that_begins_with_sweep_cost_ends_whatever_depositors_and_fees_do() {
    let vault = |reserve| {
        let params =
            Params { fee_cover_percent: 125, pool_coins: 100, grace_blocks: 40, ..Params::default() };
        let params = Params { min_deposit: params.least_min_deposit(), ..params };
        let mut world = World::unfounded(params, 100 * BTC - reserve);
        world.finish_ceremony();
        world.pay(&world.address(0), &[BTC; 100], Some(Memo::Reserve));
        world.settle();
        world
    };
    let start = vault(vault(0).state.sweep_cost().to_sat());
    let least = start.state.params().min_deposit.to_sat();
    for rates in [&[5, 13, 29, 500][..], &[200, 400, 500], &[500]] {
        for (count, memo) in [(1, Memo::Account(start.account())), (100, Memo::Reserve)] {
            let mut world = start.clone();
            world.rotate(4..8);
            for block in 0..30 {
                world.pay(&world.address(0), &vec![least; count], Some(memo));
                world.market = FeeRate::per_vb(rates[block.min(rates.len() - 1)]);
                world.advance(1);
            }
            world.advance(60);
            assert!(world.is_retired(0), "{count} coins a block, and rises to {rates:?}");
        }
    }
}

/// Five old keys have gone silent, and their moves fill more than a sweep's window.
#[test]
fn moves_that_nobody_signs_hold_up_no_sweep() {
    let params = Params { block_vbytes: 2_000, pool_coins: 20, ..Params::default() };
    let mut world = World::funded(params, &[BTC; 20]);
    for epoch in 0..5 {
        world.rotate(4..8);
        world.advance(30);
        world.unsigned.insert(Epoch(epoch));
        world.pay(&world.address(epoch), &[500_000; 120], None);
        world.advance(20);
    }
    assert!(world.state.vault().flights().map(|it| it.planned.vbytes).sum::<u64>() > 8 * 2_000);
    world.rotate(8..12);
    world.advance(30);
    assert!(world.is_retired(5));
}

/// No block of the log plans more than its share, and the ledger is never given more than its window.
/// `VAULT_COINS=1000000` plays it with more.
#[test]
fn many_coins_are_handed_over_while_payouts_go_on() {
    hand_over_many_coins(70, 8);
    hand_over_many_coins(250, 31);
}

fn hand_over_many_coins(block_ms: u64, share: usize) {
    let count = std::env::var("VAULT_COINS").map_or(60_000, |count| count.parse().unwrap());
    let params = Params { block_vbytes: 100_000, max_coins: 2 * count, ..Params::default() };
    let mut world = World::unfounded(params, count * 900_000);
    world.finish_ceremony();
    for _ in 0..count / 5_000 {
        world.pay(&world.address(0), &[1_000_000; 5_000], Some(Memo::Reserve));
        world.advance(1);
    }
    (0..2).for_each(|_| world.settle());
    world.rotate(4..8);
    while !world.is_retired(0) {
        assert!(world.tip().0 < count / 200);
        for _ in 0..4 {
            let request = world.request(500_000);
            world.post(&request);
            let events = world.step_by(block_ms);
            assert!(events.iter().any(|it| matches!(it, Event::Accepted { .. })));
            assert!(events.iter().filter(|it| matches!(it, Event::Planned { .. })).count() <= share + 1);
        }
        let sweeps = world.state.vault().flights().filter(|it| it.planned.purpose == Purpose::Sweep);
        assert!(sweeps.map(|it| it.planned.vbytes).sum::<u64>() <= 10 * 100_000);
        world.advance(1);
    }
}

#[test]
fn a_slower_log_plans_more_reshapes_in_a_block_up_to_a_limit() {
    let params =
        Params { block_vbytes: 4_000, confirmation_depth: 100, pool_coins: 12_000, ..Params::default() };
    let mut world = World::funded(params, &[BTC; 12_000]);
    world.rotate(0..4);
    for (block_ms, expected) in [(0, 8), (71, 8), (72, 9), (270, 33), (3_600_000, 48), (25, 8)] {
        world.events.clear();
        world.step_by(block_ms);
        assert_eq!(reshapes(&world).count(), expected, "in a block of {block_ms} ms");
        assert!(world.state.is_review_due());
    }
}
