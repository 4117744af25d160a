//! Which transactions get a fee-paying child, and on whose word. `signer/tests/duties/rescues.rs` has the ledger's side.

use federation::{
    Event, FeeRate, Params, Planned, Purpose, Statement,
    governance::Action,
    settlement::{Report, Stuck},
    transaction::MAX_PAYOUT_VBYTES,
};

use crate::world::{BTC, World};

fn children(world: &World) -> Vec<&Planned> {
    world.planned().filter(|planned| planned.parent().is_some()).collect()
}

fn slow_ledger() -> World {
    World::funded(Params { block_interval_ms: 600_000, pool_coins: 20, ..Params::default() }, &[BTC; 40])
}

#[test]
fn a_payout_that_is_mined_and_not_settled_gets_no_child() {
    let mut world = World::small();
    world.withdraw(10_000);
    world.advance(1);
    world.market = FeeRate(50);
    world.advance(10);
    assert!(children(&world).is_empty());
}

/// The payout is mined, and one member of four says otherwise: once, or three times over.
#[test]
fn a_liar_buys_no_child() {
    let mut world = World::small();
    world.withdraw(10_000);
    let stuck = Stuck { number: world.planned().last().unwrap().number, missing: true };
    world.advance(1);
    world.market = FeeRate(50);
    world.report();
    for (liars, list, bought) in [(0..1, vec![stuck; 3], 0), (0..2, vec![stuck], 0), (0..3, vec![stuck], 1)] {
        let report = Report { stuck: list, ..world.honest_report() };
        liars.for_each(|liar| world.say(liar, Statement::Report(report.clone())));
        world.step();
        assert_eq!(children(&world).len(), bought);
    }
}

/// At 21 sat/vB the first child would do, but not if a recipient's larger one is keeping it out.
#[test]
fn on_a_slow_ledger_the_first_child_bids_double_and_the_second_the_maximum() {
    let mut world = slow_ledger();
    world.withdraw(10_000);
    let payout = world.planned().last().unwrap().clone();
    for (rate, count) in [(10, 1), (20, 1), (21, 2), (400, 2)] {
        world.market = FeeRate(rate);
        world.mine_these(Vec::new());
        world.report();
        assert_eq!(children(&world).len(), count);
    }
    let totals: Vec<_> = children(&world).iter().map(|child| payout.fee + child.fee).collect();
    assert_eq!(totals, [FeeRate(20).of(payout.vbytes + 1_111), FeeRate(500).of(payout.vbytes + 1_111)]);
}

#[test]
fn a_batch_pays_the_rate_at_its_close_and_stays_within_version_3() {
    let mut world = World::funded(Params { batch_interval_ms: 5_000, ..Params::default() }, &[BTC; 40]);
    world.withdraw(10_000);
    for _ in 0..700 {
        let request = world.request(10_000);
        world.post(&request);
    }
    world.step();
    world.market = FeeRate(40);
    world.report();
    world.wait(6_000);
    let payouts: Vec<_> = world.planned().filter(|planned| planned.is_payout()).collect();
    assert!(payouts.iter().all(|payout| payout.version == 3 && payout.vbytes <= MAX_PAYOUT_VBYTES));
    assert_eq!(payouts.iter().map(|payout| payout.payments.len()).sum::<usize>(), 701);
    assert!(payouts.last().is_some_and(|last| last.fee == FeeRate(52).of(last.vbytes)));
}

#[test]
fn a_sweep_waits_out_a_spike_and_not_a_rate_that_stays() {
    for (later, has_children) in [(FeeRate(1), false), (FeeRate(30), true)] {
        let mut world = slow_ledger();
        world.rotate(4..8);
        world.market = FeeRate(30);
        world.advance(6);
        world.market = later;
        world.advance(40);
        assert_eq!((!children(&world).is_empty(), world.is_retired(0)), (has_children, true));
    }
}

/// A large coin pays for its child itself, and a small one is topped up. A late one blocks nothing, and moves too.
#[test]
fn a_stuck_move_gets_a_child_and_its_deposit_can_be_released() {
    for (amount, is_late, outputs) in [(BTC, false, 1), (40_000, false, 2), (BTC, true, 1)] {
        let mut world = slow_ledger();
        if is_late {
            world.rotate(4..8);
            world.advance(30);
        }
        let deposit = world.pay(&world.address(0), &[amount], None);
        world.settle();
        if !is_late {
            world.rotate(4..8);
        }
        assert!(world.planned().any(|planned| matches!(planned.purpose, Purpose::Move { .. })));
        world.market = FeeRate(100);
        world.advance(60);
        let child = children(&world).into_iter().find(|it| matches!(it.purpose, Purpose::Move { .. }));
        assert_eq!((child.unwrap().change.len(), world.is_retired(0)), (outputs, true));
        assert_eq!(world.count(|event| matches!(event, Event::HeldMoved { .. })), 1);

        let before = world.balance(world.account());
        world.vote(Action::Release { deposit, account: world.account() });
        assert_eq!(world.balance(world.account()), before + amount);
    }
}

#[test]
fn the_log_keeps_a_childs_signatures_only_if_they_are_valid_and_gives_a_liar_one_try() {
    let mut world = World::funded(Params { pool_coins: 20, ..Params::default() }, &[BTC; 40]);
    world.withdraw(10_000);
    world.market = FeeRate(50);
    world.advance(1);
    let child = children(&world)[0].clone();
    let [valid, other] =
        [child.sighashes(0..1)[0], [0; 32]].map(|message| world.sign_together(message).unwrap());
    for (author, signatures, is_kept) in [
        (0, vec![other], false),
        (0, vec![valid], false),
        (1, vec![], false),
        (11, vec![valid], false),
        (2, vec![valid], true),
    ] {
        world.say(author, Statement::Signed { number: child.number, signatures });
        world.step();
        let published = &world.state.vault().flight(child.number).unwrap().published;
        assert_eq!(published.signatures, is_kept.then(|| vec![valid]));
    }
}

#[test]
fn a_payout_that_a_deep_reorganisation_undoes_gets_a_child_if_its_change_is_unspent() {
    let mut world = World::funded(Params { pool_coins: 20, ..Params::default() }, &[BTC; 40]);
    let fork = world.tip();
    world.withdraw(10_000);
    world.settle();
    let [payout] = &world.reorganise(world.tip().since(fork) as usize)[..] else { panic!("one payout") };
    world.market = FeeRate(50);
    world.mempool.push((payout.clone(), 3, None));
    while !world.state.is_halted() {
        world.advance(1);
    }
    world.vote(Action::Resume { height: fork });
    world.advance(10);
    assert_eq!(children(&world).len(), 1);
    assert!(world.state.vault().orphans().next().is_none() && world.state.vault().flights().next().is_none());
}

#[test]
fn on_a_fast_ledger_a_payout_has_a_spare_output_only_for_a_while_after_a_rise() {
    let mut world = World::funded(Params { pool_coins: 20, ..Params::default() }, &[BTC; 40]);
    for (rate, blocks, outputs) in [(1, 1, 1), (10, 1, 2), (10, 12, 1)] {
        world.market = FeeRate(rate);
        world.advance(blocks);
        world.withdraw(10_000);
        world.wait(2_000);
        assert_eq!(world.planned().rfind(|it| it.is_payout()).unwrap().change.len(), outputs);
    }
}

/// The new key's first coins are in the sweep that is stuck, and each is too small to pay for it.
#[test]
fn a_sweep_of_small_coins_pays_for_its_child_with_several_of_its_outputs() {
    let mut world = World::small();
    world.rotate(4..8);
    world.market = FeeRate(60);
    world.advance(40);
    let child = children(&world)[0];
    assert!(child.inputs.len() > 1 && child.inputs.iter().all(|it| Some(it.outpoint.txid) == child.parent()));
    assert!(world.is_retired(0));
}
