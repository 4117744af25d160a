//! What is said of a payout while a deep reorganisation has the federation halted.

use federation::{FeeRate, PlanNumber};

use crate::world::{World, ms};

/// A payout is in the mempool. Then a longer branch replaces the last four settled blocks, and its first block takes
/// the payout, unless that `is_dropped`.
fn halt_with_a_payout(is_dropped: bool) -> (World, PlanNumber) {
    let mut world = World::funded(4, 4, 400);
    world.run_for(ms(8_000));
    world.mining = false;
    world.waits_over(ms(100));
    world.run_for(ms(2_000));
    let payout = world.planned[0].1.clone();
    let fork = world.state.settled_height().0 as u32 - 3;
    world.ledger.invalidate(world.ledger.chain().at(fork).unwrap().hash());
    if is_dropped {
        world.fee_floor = Some(FeeRate::per_vb(20));
        world.ledger.evict(None);
    }
    (0..8).for_each(|_| drop(world.ledger.mine(world.now_us())));
    assert_eq!(world.ledger.chain().height_of(payout.txid), (!is_dropped).then_some(fork));
    world.run_until("the halt", |world| world.state.is_halted());
    (world, payout.number)
}

#[test]
fn a_payout_that_is_mined_below_the_settled_height_is_never_called_stuck() {
    let (mut world, number) = halt_with_a_payout(false);
    for look in 0..800 {
        if look == 400 {
            (0..4).for_each(|node| world.net.restart(node));
        }
        world.run_for(ms(25));
        assert!(!world.state.is_stuck(world.state.vault().flight(number).unwrap()), "at look {look}");
    }
}

#[test]
fn a_payout_that_the_new_branch_lacks_is_shown_as_evicted_and_sent_again() {
    let (mut world, number) = halt_with_a_payout(true);
    let is_evicted = |world: &World| world.state.is_evicted(world.state.vault().flight(number).unwrap());
    world.run_until("the eviction to show", is_evicted);
    world.fee_floor = None;
    world.run_until("the eviction to end", |world| !is_evicted(world));
}
