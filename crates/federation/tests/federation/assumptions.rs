//! What should still hold when an assumption of SECURITY.md fails. Not all of it does.

use bitcoin::Amount;
use federation::{Amendment, Event, Height, Params, RULES, governance::Action, settlement::Memo};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::world::World;

/// The ledger replaces this many settled blocks, none of which holds anything of ours, and the federation remembers four.
fn goes_on_after_losing(settled_blocks: u64) -> bool {
    let mut world = World::funded(Params { reorg_memory_blocks: 4, ..Params::default() }, &[150_000; 40]);
    world.advance(30);
    let fork = Height(world.state.settled_height().0 - settled_blocks);
    world.reorganise((world.tip().0 - fork.0) as usize);
    world.advance(20);
    assert!(world.state.is_halted());
    world.vote(Action::Resume { height: fork });
    world.advance(20);
    matches!(world.withdraw(10_000), Event::Accepted { .. })
}

#[test]
#[should_panic(expected = "no vote ends the halt")]
fn known_bug_52_a_vote_ends_the_halt_after_a_reorganisation_of_any_depth() {
    assert!(goes_on_after_losing(4));
    assert!(goes_on_after_losing(5), "no vote ends the halt");
}

/// The runbook's two ways out: the old chain returns, or a new release mends the state, which takes a vote during the halt.
#[test]
fn a_halt_beyond_memory_ends_when_the_old_chain_returns_and_leaves_the_way_to_new_rules_open() {
    let mut world = World::funded(Params { reorg_memory_blocks: 4, ..Params::default() }, &[150_000; 40]);
    world.advance(30);
    let (old_chain, settled) = (world.chain.clone(), world.state.settled_height());
    world.reorganise((world.tip().0 - settled.0) as usize + 5);
    world.advance(20);
    world.vote(Action::Resume { height: Height(settled.0 - 5) });
    assert!(world.state.is_halted());

    let mut upgraded = world.clone();
    upgraded.vote(Action::Amend(Amendment { rules: RULES.next(), ..world.state.amendment() }.into()));
    assert_eq!(upgraded.state.volume().rules, RULES.next());

    world.chain = old_chain;
    world.advance(30);
    world.vote(Action::Resume { height: settled });
    world.advance(20);
    assert!(world.state.settled_height() > settled);
    assert!(matches!(world.withdraw(10_000), Event::Accepted { .. }));
}

/// A quorum started with clocks that were ahead, made one block, and has been put right. No block may be earlier than its
/// parent, so the log's time stands at that block's.
fn accepts_a_request_after_a_jump(request_lifetime_s: u64, jump_ms: u64) -> bool {
    let mut world = World::funded(Params { request_lifetime_s, ..Params::default() }, &[150_000; 40]);
    let request = world.request(10_000);
    world.step_by(jump_ms);
    world.post(&request);
    world.step_by(0).iter().any(|event| matches!(event, Event::Accepted { .. }))
}

#[test]
fn with_the_lifetime_for_real_coins_no_confirmed_leap_expires_a_fresh_request() {
    assert!(accepts_a_request_after_a_jump(Params::LEAP_PROOF_LIFETIME_S, Params::MAX_LEAD_MS));
}

/// A devnet has this lifetime, and so may a federation on a fast chain that an earlier release has founded.
#[test]
#[should_panic(expected = "a request with the true time is not accepted")]
fn known_bug_52_requests_are_accepted_again_once_the_replicas_clocks_are_put_right() {
    assert!(accepts_a_request_after_a_jump(600, 1_000));
    assert!(
        accepts_a_request_after_a_jump(600, Params::MAX_LEAD_MS),
        "a request with the true time is not accepted"
    );
}

/// No ledger has one transaction in two blocks of a chain, so every member that reports this one lies.
#[test]
fn the_state_machine_outlives_a_threshold_that_reports_one_deposit_twice() {
    let mut world = World::small();
    world.is_deceived = true;
    let paid = world.pay(&world.address(0), &[50_000], Some(Memo::Account(world.account())));
    let deposit = world.mempool[0].0.clone();
    world.settle();
    let assets = world.state.books().assets();
    world.mine_these(vec![deposit]);
    world.settle();
    assert_eq!(world.count(|it| matches!(it, Event::CoinLeft { coin, .. } if coin.outpoint == paid)), 1);
    assert!(world.state.books().assets() == assets && world.state.recount());
    assert!(matches!(world.withdraw(10_000), Event::Accepted { .. }));
}

#[test]
fn more_money_than_exists_is_neither_credited_nor_held() {
    let mut world = World::small();
    let (books, most) = (world.state.books(), Amount::MAX_MONEY.to_sat());
    for memo in [None, Some(Memo::Reserve), Some(Memo::Account(world.account()))] {
        world.pay(&world.address(0), &[most, u64::MAX], memo);
    }
    world.settle();
    assert_eq!(world.state.books(), books);
}

/// The members report old transactions again, ours too, and amounts of any size. Life goes on around that.
#[test]
fn no_report_of_a_threshold_of_liars_stops_the_state_machine() {
    for seed in 0..24 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut params =
            Params { confirmation_depth: 1, grace_blocks: 1, pool_coins: 20, ..Params::default() };
        (params.seasoning_blocks, params.reorg_memory_blocks) = (4, 4);
        (params.fee_cover_percent, params.min_deposit) = (125, Amount::from_sat(100_000));
        let mut world = World::funded(params, &[50_000_000; 20]);
        world.is_deceived = true;
        world.advance(8);
        for _ in 0..120 {
            let active = world.state.active().unwrap().epoch.0;
            match rng.gen_range(0..12) {
                0..=2 => {
                    let memo = [None, Some(Memo::Reserve), Some(Memo::Account(world.account()))];
                    let amount = u64::MAX >> rng.gen_range(0..64);
                    let address = world.address(rng.gen_range(0..=active));
                    world.pay(&address, &[amount, 400_000], *memo.choose(rng).unwrap());
                }
                3..=6 => {
                    let all: Vec<_> = world.chain.iter().flat_map(|block| block.txdata.clone()).collect();
                    let again = all.choose(rng).unwrap();
                    world.mine_these(vec![again.clone(), all.choose(rng).unwrap().clone(), again.clone()]);
                }
                7 if active < 2 => world.rotate(0..4),
                8 => {
                    let held =
                        world.state.held_deposits().find(|held| world.state.releasable().contains(held));
                    if let Some(deposit) = held.map(|held| held.deposit.outpoint) {
                        world.vote(Action::Release(vec![(deposit, world.account())]));
                    }
                }
                9 if !world.state.is_halted() => {
                    let height = Height(world.state.settled_height().0.saturating_sub(2));
                    world.reorganise((world.tip().0 - height.0) as usize);
                    world.advance(3);
                    world.vote(Action::Resume { height });
                }
                _ => {
                    let request = world.request(rng.gen_range(10_000..100_000_000));
                    world.post(&request);
                }
            }
            world.advance(1);
        }
        assert!(world.state.books().assets() <= Amount::MAX_MONEY, "seed {seed}");
        assert!(world.count(|it| matches!(it, Event::CoinLeft { .. })) > 0, "seed {seed} made no copy");
    }
}
