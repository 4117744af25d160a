//! What should still hold when an assumption of SECURITY.md fails, and does not.

use std::panic::{AssertUnwindSafe, catch_unwind};

use federation::{Amendment, Event, Height, Params, RULES, governance::Action, settlement::Memo};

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
fn accepts_a_request_after_a_jump(jump_ms: u64) -> bool {
    let mut world = World::small();
    let request = world.request(10_000);
    world.step_by(jump_ms);
    world.post(&request);
    world.step_by(0).iter().any(|event| matches!(event, Event::Accepted { .. }))
}

#[test]
#[should_panic(expected = "a request with the true time is not accepted")]
fn known_bug_52_requests_are_accepted_again_once_the_replicas_clocks_are_put_right() {
    assert!(accepts_a_request_after_a_jump(1_000));
    assert!(accepts_a_request_after_a_jump(86_400_000), "a request with the true time is not accepted");
}

/// No ledger has one transaction in two blocks of a chain, so every member that reports this one lies.
#[test]
#[should_panic(expected = "a repeated deposit stops the state machine")]
fn known_bug_114_the_state_machine_outlives_a_threshold_that_reports_one_deposit_twice() {
    let mut world = World::small();
    world.pay(&world.address(0), &[50_000], Some(Memo::Account(world.account())));
    let deposit = world.mempool[0].0.clone();
    world.settle();
    world.mine_these(vec![deposit]);
    let Err(panic) = catch_unwind(AssertUnwindSafe(|| world.settle())) else { return };
    let is_this_bug = panic.downcast_ref::<String>().is_some_and(|it| it.contains("entered the pool twice"));
    assert!(!is_this_bug, "a repeated deposit stops the state machine");
    std::panic::resume_unwind(panic);
}
