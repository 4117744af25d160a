//! The planner under Ledgerline's traffic, and in vaults too small for its rules of thumb.

use federation::{Epoch, Event, FeeRate, Params, Purpose};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::world::{BTC, STEP_MS, World};

fn log_normal(rng: &mut ChaCha20Rng, median: f64, sigma: f64) -> u64 {
    let normal =
        (-2.0 * (1.0 - rng.r#gen::<f64>()).ln()).sqrt() * (std::f64::consts::TAU * rng.r#gen::<f64>()).cos();
    (median * (sigma * normal).exp()) as u64 + 1_000
}

fn coins(count: usize, median: f64, sigma: f64, giants: &[u64]) -> Vec<u64> {
    let mut rng = ChaCha20Rng::seed_from_u64(2);
    (0..count).map(|_| log_normal(&mut rng, median, sigma)).chain(giants.iter().copied()).collect()
}

/// A block a second, and 50 withdrawals a second in bursts.
fn traffic(world: &mut World, seconds: u64) {
    for step in 0..seconds * 1_000 / STEP_MS {
        let per_second = if step % 100 < 20 { 150.0 } else { 25.0 };
        for _ in 0..STEP_MS {
            if world.rng.gen_bool(per_second / 1_000.0) {
                let amount = log_normal(&mut world.rng, 200_000.0, 1.8);
                let request = world.request(amount);
                world.post(&request);
            }
        }
        if step % 40 == 39 {
            world.mine();
            world.post_reports();
        }
        world.post_chunks();
        world.step();
    }
}

/// Each withdrawal may cost this many vbytes beyond its own output. Sweeps do not count.
fn assert_all_accepted(world: &World, max_overhead: u64) {
    let accepted = world.count(|event| matches!(event, Event::Accepted { .. }));
    assert_eq!(world.count(|event| matches!(event, Event::Refused { .. } | Event::Deferred { .. })), 0);
    let unswept = world.planned().filter(|planned| planned.purpose != Purpose::Sweep);
    let overhead: u64 = unswept.map(|planned| planned.vbytes - 31 * planned.payments.len() as u64).sum();
    assert!(overhead <= max_overhead * accepted as u64, "{overhead} vB for {accepted} withdrawals");
}

fn free_coins(world: &World) -> u64 {
    world.state.vault().pools().map(|(_, pool)| pool.count()).sum()
}

/// Rotates at these gaps under traffic, which must not notice.
fn hand_over(coins: &[u64], gaps_s: &[u64]) {
    let mut world = World::funded(Params::default(), coins);
    world.events.clear();
    for gap in gaps_s {
        traffic(&mut world, *gap);
        world.rotate(0..4);
    }
    traffic(&mut world, 25);
    assert_all_accepted(&world, 26);
    let (pool, pool_coins) = (free_coins(&world), world.state.params().pool_coins);
    // Each payout gives back one coin more than it takes.
    let payouts = world.planned().filter(|planned| planned.is_payout()).count() as u64;
    assert!((pool_coins / 2..pool_coins * 2 + payouts).contains(&pool), "{pool} coins");
    assert!((0..gaps_s.len() as u64).all(|epoch| world.is_retired(epoch)) && world.state.recount());
}

#[test]
fn heavy_tailed_coins_are_handed_over_unnoticed() {
    hand_over(&coins(40_000, 3e6, 2.0, &[4_000 * BTC; 5]), &[5]);
}

#[test]
fn five_giants_among_crumbs_are_handed_over_unnoticed() {
    hand_over(&coins(40_000, 5e4, 1.0, &[6_000 * BTC; 5]), &[5]);
}

#[test]
fn rotations_on_top_of_one_another_keep_the_pool() {
    hand_over(&coins(40_000, 3e6, 2.0, &[]), &[3, 3, 3, 8]);
}

/// Payouts add eight coins a second. Once there are too many, merging them adds an input to the cost of each payout.
#[test]
fn the_coins_that_payouts_add_do_not_pile_up() {
    let params = Params { max_coins: 2_000, ..Params::default() };
    let mut world = World::funded(params, &coins(1_000, 1e8, 2.0, &[4_000 * BTC; 5]));
    world.events.clear();
    traffic(&mut world, 300);
    assert_all_accepted(&world, 36);
    assert!(free_coins(&world) <= 2_000, "{} coins", free_coins(&world));
}

/// An empty vault stalled a rotation.
#[test]
fn chainflip_3222_empty_and_tiny_vaults_rotate() {
    for coins in [&[][..], &[50_000], &[50_000, 60_000, 70_000], &[BTC]] {
        let mut world = World::funded(Params::default(), coins);
        world.rotate(4..8);
        world.advance(24);
        assert!(world.is_retired(0), "{coins:?}");
        assert_eq!(world.count(|event| matches!(event, Event::CoinLeft { .. })), 0);
    }
}

#[test]
fn coins_worth_less_than_their_fee_are_reported_and_left() {
    let mut world = World::funded(Params::default(), &[150_000, 150_000, 400, 500]);
    world.market = FeeRate::per_vb(10);
    world.rotate(4..8);
    world.advance(24);
    assert!(world.is_retired(0));
    assert_eq!(world.count(|event| matches!(event, Event::CoinLeft { .. })), 2);
}

/// Funds moved into a wallet that was itself retiring.
#[test]
fn keep_core_3812_an_epoch_waits_for_coins_on_their_way_to_it() {
    let mut world = World::small();
    world.unsigned.insert(Epoch(0));
    world.rotate(4..8);
    world.rotate(8..12);
    world.advance(30);
    assert!(!world.is_retired(1), "it has no coin yet, but a sweep to it is planned");
    assert!(world.state.is_serving(&world.members[4].card.identity));
    world.unsigned.clear();
    world.advance(30);
    assert!(world.is_retired(0) && world.is_retired(1));
}

#[test]
fn an_old_key_pays_only_while_the_new_one_cannot_and_its_members_are_present() {
    let mut world = World::small();
    world.report();
    world.rotate(4..8);
    world.withdraw(10_000);
    let payout = world.planned().last().unwrap();
    assert_eq!((&payout.purpose, payout.signer, payout.destination), (&Purpose::Payout, Epoch(0), Epoch(1)));

    (0..2).for_each(|member| world.members[member].up = false);
    world.wait(16_000);
    world.report();
    assert!(matches!(world.withdraw(10_000), Event::Deferred { .. }));
    world.settle();
    world.withdraw(10_000);
    assert_eq!(world.planned().rfind(|planned| planned.is_payout()).unwrap().signer, Epoch(1));
}

/// A "replacement" chose other inputs, so both could confirm.
#[test]
fn fedimint_5453_a_stuck_payout_gets_a_child_and_is_never_replaced() {
    let mut world = World::small();
    world.withdraw(149_000);
    (world.market, world.sponsored) = (FeeRate::per_vb(50), false);
    world.advance(20);
    assert_eq!((world.planned().count(), world.state.bumpable().len()), (1, 1));
    world.sponsored = true;
    world.advance(10);
    assert_eq!((world.planned().count(), world.state.vault().flights().count()), (1, 0));
}

#[test]
fn a_snapshot_in_mid_handover_goes_on_exactly_as_the_state_does() {
    let mut world = World::funded(Params::default(), &coins(3_000, 3e6, 2.0, &[]));
    world.rotate(2..6);
    traffic(&mut world, 7);
    let mut restored = world.state.restore(&world.state.snapshot()).unwrap();
    for _ in 0..20 {
        let request = world.request(300_000);
        world.post(&request);
        world.mine();
        world.post_reports();
        world.post_chunks();
        world.step();
        let open = |bytes: &Vec<u8>| federation::Entry::open(bytes, restored.id()).unwrap();
        let entries: Vec<_> = world.log.last().unwrap().1.iter().map(open).collect();
        let size = federation::volume::size_of(&world.log.last().unwrap().1);
        restored.apply(&crate::world::hash_at(world.now), world.now, size, &entries);
        assert!(restored.snapshot() == world.state.snapshot());
    }
}
