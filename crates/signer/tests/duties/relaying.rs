//! Transactions reach a block whatever the ledger loses.

use federation::{FeeRate, Purpose};
use ledger::model::{FeeMarket, Rate};

use crate::{
    network::Vice,
    world::{World, ms, worst},
};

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
    let mut world = World::funded(4, 4, 400).sponsored();
    world.fee_floor = Some(FeeRate::per_vb(20));
    world.loaded = true;
    world.run_for(ms(400));
    world.loaded = false;
    world.run_for(ms(150));
    world.ledger.set_fee_market(FeeMarket { rate: Rate(20_000), share: 0.0 });
    assert!(world.taken.is_empty());
    world.waits_from(0);
    world.settle();
}

/// There is no sponsor, so the first payout cannot return.
#[test]
fn an_evicted_payout_holds_back_no_later_one_even_after_everyone_restarts() {
    let mut world = World::funded(4, 4, 400);
    world.mining = false;
    world.waits_over(ms(200));
    world.fee_floor = Some(FeeRate::per_vb(20));
    world.ledger.set_fee_market(FeeMarket { rate: Rate(20_000), share: 1.0 });
    world.ledger.evict(None);
    world.run_for(ms(3_000));
    world.waits_over(ms(500));
    (0..4).for_each(|node| world.net.restart(node));
    world.waits_over(ms(500));
}

/// A payout is out of the mempool for good, and most members have said so. Then `upset` comes.
fn an_evicted_payout_stays_shown_as_evicted(upset: impl FnOnce(&mut World)) -> World {
    let mut world = World::funded(4, 8, 400);
    world.mining = false;
    world.withdraw(1_000);
    world.run_until("a payout", |world| world.planned.iter().any(|(_, planned)| planned.is_payout()));
    let payout = world.planned.last().unwrap().1.clone();
    world.run_until("its broadcast", |world| world.state.relayed() > payout.number);
    world.fee_floor = Some(FeeRate::per_vb(20));
    world.ledger.evict(None);
    let is_shown = |world: &World| world.state.is_evicted(world.state.vault().flight(payout.number).unwrap());
    world.run_until("the eviction to show", is_shown);

    upset(&mut world);
    for _ in 0..400 {
        world.run_for(ms(25));
        assert!(world.ledger.mempool().get(payout.txid).is_none(), "the payout was not to get back in");
        assert!(is_shown(&world), "an evicted payout is shown as broadcast");
    }
    world
}

#[test]
fn an_eviction_stays_shown_while_nothing_changes() {
    an_evicted_payout_stays_shown_as_evicted(|_| {});
}

#[test]
fn an_eviction_stays_shown_when_members_restart() {
    an_evicted_payout_stays_shown_as_evicted(|world| (0..4).for_each(|node| world.net.restart(node)));
}

#[test]
fn an_eviction_stays_shown_when_a_new_committee_takes_over() {
    an_evicted_payout_stays_shown_as_evicted(|world| world.start_rotation(4..8));
}

#[test]
fn an_eviction_that_restarted_members_have_repeated_ends_when_the_payout_is_back() {
    let restart = |world: &mut World| (0..4).for_each(|node| world.net.restart(node));
    let mut world = an_evicted_payout_stays_shown_as_evicted(restart);
    world.fee_floor = None;
    world.run_until("the payout", is_all_there);
    restart(&mut world);
    let is_over = |world: &World| !world.state.vault().flights().any(|flight| world.state.is_evicted(flight));
    assert!(world.run_until("the eviction to end", is_over) < ms(3_000));
}

fn most_submissions(world: &World) -> usize {
    *world.submissions.values().max().unwrap()
}

/// By the time that the payouts are signed, every member has looked for them in vain.
#[test]
fn a_payout_that_is_merely_late_is_submitted_once_by_each_member() {
    let mut world = World::funded(25, 25, 400);
    world.loaded = true;
    for pause_ms in [200, 900, 2_000, 7_000] {
        world.net.nodes[16..].iter_mut().for_each(|node| node.paused = true);
        world.run_for(ms(pause_ms));
        world.net.nodes.iter_mut().for_each(|node| node.paused = false);
        world.run_for(ms(500));
    }
    world.waits_from(0);
    assert!(most_submissions(&world) <= 25, "{} submissions", most_submissions(&world));
}

#[test]
fn an_evicted_payout_is_not_brought_back_by_everyone_at_once() {
    let mut world = World::funded(25, 25, 400);
    world.mining = false;
    world.waits_over(ms(1_000));
    world.run_for(ms(2_000));
    world.submissions.clear();
    world.ledger.evict(None);
    world.run_until("the rebroadcast", is_all_there);
    world.run_for(ms(5_000));
    assert!(most_submissions(&world) <= 8, "{} submissions", most_submissions(&world));
}

#[test]
fn rebroadcasts_of_a_rejected_payout_back_off_and_never_stop() {
    let mut world = World::funded(16, 16, 400);
    (world.mining, world.fee_floor) = (false, Some(FeeRate::per_vb(20)));
    world.withdraw(1_000);
    world.run_for(ms(120_000));
    world.submissions.clear();
    world.run_for(ms(60_000));
    // The members that are on call try every few seconds, and the others once or twice a minute.
    assert!((20..=110).contains(&most_submissions(&world)), "{} submissions", most_submissions(&world));
    world.fee_floor = None;
    assert!(world.run_until("the payout", is_all_there) <= ms(3_100));
}

#[test]
fn a_payout_gets_past_members_on_call_that_never_submit() {
    let mut world = World::funded(10, 10, 400);
    world.net.nodes[..3].iter_mut().for_each(|node| node.vice = Some(Vice::NeverSubmits));
    assert!(worst(&world.waits_over(ms(8_000))) < 3_500);
}

/// Our own ledger node holds it all along, but others may have dropped it.
#[test]
fn a_stuck_payout_is_announced_again_after_each_block() {
    let mut world = World::funded(4, 4, 400);
    world.mining = false;
    world.waits_over(ms(100));
    let payout = world.planned[0].1.clone();
    world.ledger.set_fee_market(FeeMarket { rate: Rate(100_000_000), share: 1.0 });
    let mut mine = |blocks| {
        for _ in 0..blocks {
            world.ledger.mine(world.now_us());
            world.run_for(ms(2_000));
        }
        assert!(world.ledger.mempool().get(payout.txid).is_some());
        world.submissions[&payout.txid]
    };
    let before = mine(8);
    let again = mine(5) - before;
    assert!((5..=10).contains(&again), "{again} submissions");
}

/// Every node verifies what is posted, and payouts wait meanwhile.
#[test]
fn a_stuck_sweep_reaches_the_log_a_few_transactions_at_a_time_without_signing_again() {
    let mut world = World::funded(7, 7, 6_000);
    world.mining = false;
    world.rotate(0..7);
    world.run_for(ms(3_000));
    let (sweeps, sessions) = (world.state.vault().flights().count(), world.net.total(|s| s.sessions));
    let published =
        |world: &World| world.state.vault().flights().filter(|it| it.signatures().is_some()).count();
    assert!(sweeps >= 15 && published(&world) == 0 && is_all_there(&world));
    world.ledger.set_fee_market(FeeMarket { rate: Rate(20_000), share: 1.0 });
    world.ledger.mine(world.now_us());
    for _ in 0..80 {
        let before = published(&world);
        world.run_for(ms(100));
        assert!(published(&world) - before <= 3);
    }
    assert_eq!((published(&world), world.net.total(|s| s.sessions)), (sweeps, sessions));
}

#[test]
fn a_stuck_sweep_whose_makers_have_restarted_is_signed_again_for_the_log() {
    let mut world = with_a_full_mempool();
    (0..4).for_each(|node| world.net.restart(node));
    world.ledger.set_fee_market(FeeMarket { rate: Rate(20_000), share: 1.0 });
    world.ledger.mine(world.now_us());
    let is_published = |world: &World| world.state.vault().flights().all(|it| it.signatures().is_some());
    assert!(!is_published(&world) && world.run_until("the signatures", is_published) < ms(5_000));
}
