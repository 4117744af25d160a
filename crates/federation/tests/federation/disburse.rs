//! Custodians pay out of the reserve, and never out of depositors' money.

use federation::{
    Event, Height, Key, Params,
    governance::{Action, Objection},
    succession::Succession,
    withdrawals::Refusal,
};

use crate::world::{BTC, World, hash_at, sats};

/// Its reserve is 2 BTC, of which the floor keeps one.
fn vault() -> World {
    let params = Params { pool_coins: 20, seasoning_blocks: 4, reorg_memory_blocks: 4, ..Params::default() };
    World::funded(Params { reserve_floor: sats(BTC), ..params }, &[BTC; 20])
}

fn disburse(account: Key, amount: u64) -> Action {
    Action::Disburse { account, amount: sats(amount) }
}

fn objection(world: &World, action: Action) -> Option<Objection> {
    world.state.check_motion(&world.motion(action)).err()
}

#[test]
fn the_reserve_disburses_down_to_its_floor_and_not_one_satoshi_more() {
    let mut world = vault();
    let (_, account) = world.stranger();
    for amount in [0, BTC + 1, u64::MAX] {
        assert_eq!(objection(&world, disburse(account, amount)), Some(Objection::Reserve(sats(BTC))));
        world.vote(disburse(account, amount));
    }
    assert_eq!(objection(&world, disburse(Key([3; 32]), 1)), Some(Objection::NoKey(Key([3; 32]))));
    assert_eq!(world.balance(account), 0);
    world.vote(disburse(account, BTC));
    assert_eq!((world.balance(account), world.state.reserve().to_sat()), (BTC, BTC as i64));
    assert!(world.state.recount());
}

#[test]
fn the_credit_seasons_and_then_leaves_as_an_ordinary_withdrawal() {
    let mut world = vault();
    let (secret, account) = world.stranger();
    world.vote(disburse(account, BTC / 2));
    world.advance(3);
    let request = world.request(BTC / 4);
    let answer = world.ask_as(&secret, &request);
    assert!(matches!(answer, Some(Event::Refused { reason: Refusal::NotAvailable, .. })), "{answer:?}");
    world.advance(1);
    let request = world.request(BTC / 4);
    assert!(matches!(world.ask_as(&secret, &request), Some(Event::Accepted { .. })));
}

#[test]
fn a_replay_of_the_vote_pays_nothing() {
    let mut world = vault();
    let (from, (_, account)) = (world.log.len(), world.stranger());
    world.vote(disburse(account, 1_000));
    let vote: Vec<_> = world.log[from..].iter().flat_map(|(_, entries)| entries.clone()).collect();
    for ms in [0, 31 * 86_400_000] {
        world.step_by(ms);
        world.outbox.extend(vote.clone());
        world.step();
    }
    assert_eq!(world.balance(account), 1_000);
}

/// A node that follows only the votes sees no reserve, so for it the motion fails.
#[test]
fn it_works_during_a_handover_and_changes_no_succession() {
    let mut world = vault();
    let mut succession = Succession::after(&World::at_genesis(world.state.params().clone(), 18 * BTC).state);
    world.rotate(4..8);
    world.advance(1);
    assert!(world.state.vault().flights().count() > 0);
    world.vote(disburse(world.account(), 1_000));
    assert_eq!(world.count(|event| matches!(event, Event::Disbursed { .. })), 1);
    world.rotate(8..12);
    world.vote(Action::Amend(world.state.amendment().into()));
    for (time, entries) in &world.log {
        succession.apply(&hash_at(*time), *time, entries);
    }
    assert!(
        succession.volume().number == 1 && succession.volume().namespace == world.state.volume().namespace
    );
}

#[test]
fn nothing_is_disbursed_during_a_halt_or_of_what_covers_a_lost_deposit() {
    let mut world = vault();
    let (fork, account) = (Height(world.tip().0), world.account());
    world.pay(&world.address(0), &[BTC / 4], Some(federation::settlement::Memo::Account(account)));
    world.advance(7);
    world.reorganise(7);
    world.advance(8);
    assert_eq!(objection(&world, disburse(account, 1)), Some(Objection::Halted));
    world.vote(Action::Resume { height: fork });
    world.advance(1);
    assert_eq!(objection(&world, disburse(account, BTC)), Some(Objection::Reserve(sats(3 * BTC / 4))));
}
