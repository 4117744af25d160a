//! Transactions reach a block whatever the ledger loses.

use federation::{FeeRate, Purpose};
use ledger::model::{FeeMarket, Rate};

use crate::world::{World, ms};

/// With some payouts and a whole sweep in the mempool, and no miner.
fn with_a_full_mempool() -> World {
    let mut world = World::funded(4, 4, 600);
    world.mining = false;
    world.rotate(0..4);
    world.waits_over(ms(2_000));
    assert!(
        world.planned.iter().any(|(_, planned)| planned.purpose == Purpose::Sweep) && is_all_there(&world)
    );
    world
}

fn is_all_there(world: &World) -> bool {
    world.planned.iter().all(|(_, planned)| {
        world.ledger.mempool().get(planned.txid).is_some()
            || world.ledger.chain().height_of(planned.txid).is_some()
    })
}

#[test]
fn an_emptied_mempool_is_refilled_without_signing_again() {
    let mut world = with_a_full_mempool();
    let sessions = world.net.total(|s| s.sessions);
    world.ledger.evict(None);
    assert!(world.run_until("the rebroadcast", is_all_there) < ms(2_500));
    assert_eq!(world.net.total(|s| s.sessions), sessions);
}

#[test]
fn what_is_lost_while_everyone_restarts_is_signed_again() {
    let mut world = with_a_full_mempool();
    world.ledger.evict(None);
    (0..4).for_each(|node| world.net.restart(node));
    world.run_until("new signatures", is_all_there);
}

#[test]
fn what_the_ledger_has_is_not_signed_again_after_a_restart() {
    let mut world = with_a_full_mempool();
    world.ledger.mine(world.now_us());
    world.waits_over(ms(500));
    world.run_for(ms(1_500));
    (0..4).for_each(|node| world.net.restart(node));
    world.run_for(ms(10_000));
    assert_eq!((world.net.total(|s| s.sessions), world.net.total(|s| s.unrelayed as u64)), (0, 0));
}

#[test]
fn what_a_reorganisation_drops_is_submitted_again() {
    let mut world = with_a_full_mempool();
    let block = world.ledger.mine(world.now_us());
    world.run_for(ms(2_000));
    world.ledger.invalidate(block.hash());
    world.ledger.evict(None);
    world.mining = true;
    world.settle();
}

#[test]
fn a_payout_that_is_refused_for_its_fee_goes_in_with_its_child() {
    let mut world = World::funded(4, 4, 400);
    world.fee_floor = Some(FeeRate(20));
    world.loaded = true;
    world.run_for(ms(400));
    world.loaded = false;
    world.run_for(ms(150));
    world.ledger.set_fee_market(FeeMarket { rate: Rate(20_000), share: 0.0 });
    assert!(world.taken.is_empty());
    world.waits_from(0);
    world.settle();
}

/// No block comes, so the first payout gets no child and cannot return.
#[test]
fn an_evicted_payout_holds_back_no_later_one_even_after_everyone_restarts() {
    let mut world = World::funded(4, 4, 400);
    world.mining = false;
    world.waits_over(ms(200));
    world.fee_floor = Some(FeeRate(20));
    world.ledger.set_fee_market(FeeMarket { rate: Rate(20_000), share: 1.0 });
    world.ledger.evict(None);
    world.run_for(ms(3_000));
    world.waits_over(ms(500));
    (0..4).for_each(|node| world.net.restart(node));
    world.waits_over(ms(500));
}
