//! What a hostile review got away with, once.

use bitcoin::SignedAmount;
use federation::{
    Epoch, Event, FeeRate, Height, Params, Purpose, governance::Action, settlement::Memo,
    withdrawals::Deferral,
};

use crate::world::{BTC, World};

#[test]
fn a_coin_that_reaches_a_retired_key_holds_up_no_later_retirement() {
    let mut world = World::small();
    world.rotate(4..8);
    world.advance(30);
    world.unsigned.insert(Epoch(0));
    world.pay(&world.address(0), &[40_000], None);
    world.settle();
    world.rotate(8..12);
    world.advance(30);
    // Epoch 1's operators leave. Only now is the move to their key signed.
    assert!(world.is_retired(1));
    world.unsigned = [Epoch(1)].into();
    world.settle();
    world.rotate(0..4);
    world.advance(30);
    assert!(world.is_retired(2));
}

#[test]
fn a_held_deposit_that_a_deep_reorganisation_took_away_holds_up_no_retirement() {
    let mut world = World::small();
    let fork = world.tip();
    world.pay(&world.address(0), &[40_000], None);
    world.advance(7);
    world.reorganise(7);
    world.advance(8);
    world.vote(Action::Resume { height: fork });
    world.rotate(4..8);
    world.advance(30);
    assert!(world.is_retired(0));
}

#[test]
fn no_held_deposit_is_released_while_halted() {
    let mut world = World::small();
    let deposit = world.pay(&world.address(0), &[40_000], None);
    world.advance(7);
    world.reorganise(7);
    world.advance(8);
    world.vote(Action::Release(vec![(deposit, world.account())]));
    assert_eq!(world.count(|event| matches!(event, Event::DepositReleased { .. })), 0);
}

#[test]
fn a_reorganisation_of_the_first_settled_block_can_be_rewound() {
    let mut world = World::unfounded(Params::default(), 0);
    world.finish_ceremony();
    world.advance(7);
    world.reorganise(7);
    world.advance(8);
    assert!(world.state.is_halted());
    world.vote(Action::Resume { height: Height(0) });
    world.advance(1);
    assert_eq!((world.state.is_halted(), world.state.settled_height()), (false, Height(4)));
}

/// The random histories stay within what is remembered, so this is the one test of what lies beyond.
#[test]
fn a_rewind_brings_no_forgotten_block_back_and_losing_one_halts_for_good() {
    let mut world = World::unfounded(Params { reorg_memory_blocks: 4, ..Params::default() }, 0);
    world.finish_ceremony();
    world.advance(30);
    assert_eq!(world.state.settled_height(), Height(25));
    for (fork, is_remembered) in [(Height(21), true), (Height(20), false)] {
        world.reorganise((world.tip().0 - fork.0) as usize);
        world.advance(12);
        assert!(world.state.is_halted());
        world.vote(Action::Resume { height: fork });
        assert_eq!((world.state.awaits_resume(), world.state.settled_height()), (!is_remembered, Height(21)));
    }
}

/// The sweep cut this vault into a thousand coins, at a fifth of its value and twice its reserve.
#[test]
fn a_sweep_at_high_fees_does_not_spend_the_vault_on_outputs() {
    let mut world = World::unfounded(Params::default(), BTC * 9 / 10);
    world.finish_ceremony();
    world.market = FeeRate::per_vb(499);
    world.pay(&world.address(0), &[BTC], Some(Memo::Reserve));
    world.rotate(4..8);
    world.advance(40);
    assert!(world.is_retired(0));
    assert!(world.state.books().reserve > SignedAmount::from_sat(BTC as i64 / 20));
}

#[test]
fn late_deposits_cannot_take_the_reserve_below_its_floor() {
    let mut world = World::small();
    world.rotate(4..8);
    world.advance(30);
    world.market = FeeRate::per_vb(70);
    world.pay(&world.address(0), &[50_000; 100], None);
    world.settle();
    assert!(world.planned().any(|planned| matches!(planned.purpose, Purpose::Move { .. })));
    assert!(world.state.books().reserve >= SignedAmount::ZERO);
}

#[test]
fn no_withdrawal_joins_the_batch_of_an_old_key_that_has_gone_silent() {
    let mut world = World::funded(Params { batch_interval_ms: 30_000, ..Params::default() }, &[150_000; 40]);
    world.withdraw(1_000);
    world.report();
    world.withdraw(1_000);
    world.rotate(4..8);
    world.wait(16_000);
    assert!(matches!(world.withdraw(1_000), Event::Deferred { reason: Deferral::CoinsInFlight, .. }));
}

/// Found by fuzzing: a map's decoder asked for a terabyte.
#[test]
fn a_huge_length_anywhere_in_a_snapshot_allocates_nothing() {
    let state = World::small().state;
    let snapshot = state.snapshot();
    for cut in 0..snapshot.len() - 16 {
        let two_to_the_49 = [0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x01];
        assert!(state.restore(&[&snapshot[..cut], &two_to_the_49].concat()).is_err());
    }
}

/// No free coin is set aside here, and that was all that the alarm looked at.
#[test]
fn a_lost_deposit_that_a_payout_has_already_spent_is_reported() {
    let mut world = World::funded(Params::default(), &[150_000; 4]);
    let fork = world.tip();
    world.pay(&world.address(0), &[190_000], Some(Memo::Account(world.account())));
    world.settle();
    world.unsigned.insert(Epoch(0));
    world.withdraw(160_000);
    assert_eq!(world.planned().last().unwrap().inputs[0].amount.to_sat(), 190_000);
    world.reorganise(6);
    world.advance(8);
    world.vote(Action::Resume { height: fork });
    assert_eq!((world.state.vault().orphaned_coins().count(), world.state.vault().orphans().count()), (0, 1));
}

#[test]
fn a_halt_beyond_what_is_remembered_ends_if_the_old_chain_returns() {
    let mut world = World::funded(Params { reorg_memory_blocks: 4, ..Params::default() }, &[150_000; 40]);
    world.advance(20);
    let (chain, settled) = (world.chain.clone(), world.state.settled_height());
    world.reorganise(20);
    world.advance(21);
    assert!(world.state.is_halted());
    world.chain = chain;
    world.vote(Action::Resume { height: settled });
    world.advance(2);
    assert_eq!(world.state.settled_height(), settled + 2);
    assert!(matches!(world.withdraw(10_000), Event::Accepted { .. }));
}
