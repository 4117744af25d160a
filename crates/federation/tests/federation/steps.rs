//! No entry, block or read costs the product of two sizes that others can choose.

use bitcoin::OutPoint;
use federation::{
    Epoch, Event, FeeRate, Height, Params, Statement, governance::Action, settlement::Memo, steps::taken_by,
};

use crate::world::{BTC, World, sats};

/// Each of the two sizes.
const MANY: usize = 400;
/// Enough for a few passes over everything, and far less than their product.
const FEW_PASSES: u64 = 30 * MANY as u64;

/// Many late deposits were moved to key 1, which has retired since. As many small ones to that key are in moves that nobody signs.
fn flooded() -> (World, Vec<OutPoint>) {
    let mut world = World::funded(Params { pool_coins: 20, ..Params::default() }, &[BTC; 20]);
    world.rotate(4..8);
    world.advance(30);
    let late = world.pay(&world.address(0), &[100_000; MANY], Some(Memo::Account(world.account())));
    world.advance(20);
    world.rotate(8..12);
    world.advance(40);
    world.unsigned.insert(Epoch(1));
    world.pay(&world.address(1), &[5_000; MANY], None);
    world.advance(10);
    let moving: usize = world.state.vault().flights().map(|it| it.planned.inputs.len()).sum();
    assert!(world.is_retired(1) && moving == MANY);
    (world, (0..MANY as u32).map(|vout| OutPoint { vout, ..late }).collect())
}

fn release(world: &World, deposits: &[OutPoint]) -> Action {
    Action::Release(deposits.iter().map(|deposit| (*deposit, world.account())).collect())
}

#[track_caller]
fn assert_cheap(work: impl FnOnce()) {
    let steps = taken_by(work);
    assert!((1..FEW_PASSES).contains(&steps), "{steps} steps");
}

#[test]
fn one_custodians_proposals_pass_over_nothing() {
    let (world, deposits) = flooded();
    let without = taken_by(|| drop(world.clone().step()));
    for action in [
        release(&world, &[&deposits[..], &[OutPoint::null()]].concat()),
        Action::Disburse { account: world.account(), amount: sats(100 * BTC) },
        Action::Forfeit { epoch: Epoch(1) },
    ] {
        let mut world = world.clone();
        world.custodian_says(8, Statement::Propose(world.motion(action)));
        assert_eq!(taken_by(|| drop(world.step())), without);
        assert_eq!(world.state.open_motions().count(), 1);
    }
}

#[test]
fn releases_during_a_flood_of_moves_take_a_few_passes() {
    let (world, deposits) = flooded();
    for action in [release(&world, &deposits), Action::ReleaseLate(Height(u64::MAX))] {
        let mut world = world.clone();
        assert_cheap(|| {
            world.vote(action);
            world.advance(1);
        });
        assert_eq!(world.count(|event| matches!(event, Event::DepositReleased { .. })), MANY);
    }
}

#[test]
fn a_list_of_held_deposits_takes_a_few_passes() {
    let (World { state, .. }, _) = &flooded();
    assert_cheap(|| {
        let releasable = state.releasable();
        assert_eq!(state.held_deposits().filter(|held| releasable.contains(held)).count(), MANY);
    });
}

/// Anyone can copy a deferred request.
#[test]
fn requests_that_lack_coins_do_not_each_pass_over_the_orphans() {
    let mut world = World::small();
    let fork = world.tip();
    world.pay(&world.address(0), &[150_000; MANY], Some(Memo::Account(world.account())));
    world.settle();
    world.reorganise(world.tip().since(fork) as usize);
    world.advance(8);
    world.resume(fork);
    world.pay(&world.address(0), &[BTC], Some(Memo::Reserve));
    world.advance(8);
    assert!(matches!(world.withdraw(BTC / 10), Event::Accepted { .. }));
    world.wait(1_000);
    assert_eq!(world.state.vault().orphaned_coins().count(), MANY);
    let request = world.request(BTC / 2);
    (0..MANY).for_each(|_| world.post(&request));
    assert_cheap(|| drop(world.step()));
    assert_eq!(world.count(|event| matches!(event, Event::Deferred { .. })), MANY);
}

/// Alarms ask this, for anyone.
#[test]
fn stuck_sweeps_do_not_each_pass_over_the_others() {
    let params = Params { pool_coins: 20, block_vbytes: 2_000, confirmation_depth: 100, ..Params::default() };
    let mut world = World::funded(params, &[vec![100_000; 3_000], vec![4 * BTC]].concat());
    world.sponsored = false;
    world.rotate(4..8);
    world.wait(10_000);
    world.market = FeeRate::per_vb(20);
    world.advance(2);
    assert!(world.state.stuck().count() > 80 && world.state.vault().pool(Epoch(0)).is_some());
    let flights = world.state.vault().flights().count() as u64;
    let steps = taken_by(|| drop(world.state.bumpable()));
    assert!(steps < 3 * flights, "{steps} steps for {flights} flights");
}

/// Ten times as many small deposits are held: late and moved, late and too small to move, and under the active key.
#[test]
fn no_block_and_no_reading_of_the_books_passes_over_the_held_deposits() {
    let [few, many] = [MANY / 10, MANY].map(|count| {
        let mut world = World::funded(Params { pool_coins: 20, ..Params::default() }, &[BTC; 20]);
        let memo = Some(Memo::Account(world.account()));
        world.vote(Action::ReleaseLate(Height(u64::MAX)));
        world.rotate(4..8);
        world.advance(30);
        world.pay(&world.address(0), &vec![5_000; count], memo);
        world.pay(&world.address(0), &vec![2_000; count], memo);
        world.advance(20);
        world.pay(&world.address(1), &vec![2_000; count], None);
        let fork = world.tip() + 6;
        world.settle();
        // A lost deposit has each block work out what is missing.
        world.pay(&world.address(1), &[100_000], memo);
        world.settle();
        world.reorganise(world.tip().since(fork) as usize);
        world.advance(8);
        world.resume(fork);
        world.advance(2);
        assert!(world.state.held_deposits().count() == 3 * count && world.state.books().missing > sats(0));
        // The world reads the books after each block.
        let steps = taken_by(|| {
            world.withdraw(50_000);
            world.wait(500);
            world.settle();
        });
        assert!(world.state.recount());
        steps
    });
    assert!(many < few + MANY as u64 / 2, "{few} steps, and {many} with ten times the deposits");
}

#[test]
fn a_flood_of_held_deposits_leaves_the_ledger_to_a_handover_and_is_moved_after_it() {
    let params = Params { pool_coins: 20, block_vbytes: 40_000, ..Params::default() };
    let mut world = World::funded(params, &[BTC; 20]);
    world.pay(&world.address(0), &[5_000; 10 * MANY], None);
    world.settle();
    world.rotate(4..8);
    world.report();
    let moving = |world: &World| -> u64 {
        let planned = world.state.vault().flights().map(|flight| &flight.planned);
        planned.filter(|it| it.is_best_effort()).map(|it| it.vbytes).sum()
    };
    while !world.is_retired(0) {
        assert!(moving(&world) <= 40_000 / 8 + 10_000, "{} vB", moving(&world));
        world.advance(1);
    }
    world.bequeath();

    // While nobody signs them, small moves fill their room. A valuable coin still gets its own.
    world.unsigned.insert(Epoch(1));
    let valuable = world.pay(&world.address(0), &[BTC], None);
    world.advance(8);
    assert!((40_000..51_000).contains(&moving(&world)), "{} vB", moving(&world));
    assert!(world.planned().any(|it| it.inputs[0].outpoint == valuable));
    world.unsigned.clear();
    world.advance(50);
    assert!(world.state.held_deposits().all(|held| held.coin().is_none()) && moving(&world) == 0);
}
