//! Who signs a sweep, how often, and what payouts notice of it.

use std::{cell::Cell, collections::BTreeSet, ops::Range, time::Duration};

use bitcoin::{Amount, TxOut};
use federation::{Epoch, Purpose};

use crate::{
    network::Vice,
    world::{World, ms, worst},
};

fn planned_inputs(world: &World) -> u64 {
    world.planned.iter().map(|(_, planned)| planned.inputs.len() as u64).sum()
}

/// Less the two that proved keys.
fn signatures(world: &World) -> u64 {
    world.net.total(|s| s.signatures) - 2
}

#[test]
fn a_sweep_is_signed_once_and_everyone_does_a_part() {
    let mut world = World::funded(7, 7, 3_000);
    world.rotate(0..7);
    world.await_retirement();
    assert_eq!(signatures(&world), planned_inputs(&world));
    let each = world.net.nodes.iter().map(|node| node.signer.as_ref().unwrap().status());
    let (answers, coordinated): (Vec<_>, Vec<_>) =
        each.map(|status| (status.answers, status.signatures)).unzip();
    assert!(coordinated.iter().all(|count| *count >= 200), "{coordinated:?}");
    assert!(answers.iter().max().unwrap() * 2 <= answers.iter().min().unwrap() * 3, "{answers:?}");
}

#[test]
fn a_saturated_host_signs_nothing_twice_and_payouts_go_first() {
    let mut world = World::funded(7, 7, 2_000);
    // The first sweep reaches the ledger after about 20 s.
    world.net.background_cost = Duration::from_micros(1_200);
    world.rotate(0..7);
    assert!(worst(&world.waits_over(ms(5_000))) <= 12);
    world.await_retirement();
    world.settle();
    assert_eq!(signatures(&world), planned_inputs(&world));
}

/// Every node would verify them, and that would slow the sweep further.
#[test]
fn a_sweep_that_is_only_slow_puts_no_signatures_on_the_log() {
    let mut world = World::funded(4, 4, 16_000);
    world.net.background_cost = Duration::from_micros(400);
    world.rotate(0..4);
    let longest = Cell::new(0);
    world.run_until("retirement", |World { state, taken, .. }| {
        for flight in state.vault().flights() {
            assert!(flight.signatures().is_none() && !state.is_stuck(flight));
            if !taken.contains_key(&flight.planned.txid) {
                longest.set(longest.get().max(state.tip().since(flight.planned.planned_tip)));
            }
        }
        state.epoch(Epoch(0)).unwrap().retired_time.is_some()
    });
    assert!(longest.get() > 8, "no part was unsigned for long enough to be late: {longest:?}");
}

#[test]
fn payouts_keep_their_order_and_pace_across_disjoint_committees() {
    let mut world = World::funded(4, 8, 1_000);
    world.loaded = true;
    world.rotate(4..8);
    world.await_retirement();
    world.run_until("the bequest", |world| world.state.unbequeathed().next().is_none());
    world.run_for(ms(500));
    assert!(worst(&world.waits_from(0)) <= 20);
    let payouts =
        || world.planned.iter().map(|(_, planned)| planned).filter(|p| p.purpose == Purpose::Payout);
    assert!(
        payouts().any(|payout| payout.signer != payout.destination)
            && payouts().any(|payout| payout.signer.0 == 1)
    );
    assert_eq!(world.net.total(|s| s.shares as u64), 4, "the old committee has forgotten its shares");
}

/// Each side has a quorum, the log and the ledger.
#[test]
fn a_split_between_the_old_and_the_new_committee_delays_nothing() {
    let mut world = World::funded(4, 8, 1_000);
    world.net.reaches = |one, other| one / 4 == other / 4;
    world.loaded = true;
    world.rotate(4..8);
    assert!(worst(&[world.await_retirement()]) < 15_000);
    world.run_for(ms(500));
    // Where one key's payout follows the other's, its relayers wait to see that one in their mempool.
    assert!(worst(&world.waits_from(0)) <= 150);
    let signers: BTreeSet<_> =
        world.planned.iter().filter(|(_, it)| it.is_payout()).map(|(_, it)| it.signer).collect();
    assert_eq!(signers.len(), 2, "both keys have paid");
}

/// The fault strikes at activation, and in a second run once the owners have asked for their signatures.
fn sweep_despite(fault: impl Fn(&mut World, usize)) -> [Duration; 2] {
    [0, 100].map(|strikes_ms| sweep_struck_at(strikes_ms, &fault))
}

fn sweep_struck_at(strikes_ms: u64, fault: impl Fn(&mut World, usize)) -> Duration {
    let mut world = World::funded(7, 7, 1_600);
    world.net.background_cost = Duration::from_micros(20);
    world.rotate(0..7);
    world.run_for(ms(strikes_ms));
    [2, 3].into_iter().for_each(|node| fault(&mut world, node));
    world.run_for(ms(100 - strikes_ms));
    let sweeps: Vec<_> = world.planned.iter().map(|(_, planned)| planned.txid).collect();
    let took = world.run_until("the sweep", |world| sweeps.iter().all(|txid| world.taken.contains_key(txid)));
    world.await_retirement();
    assert!(world.net.total(|s| s.signatures) <= planned_inputs(&world) * 3 / 2);
    took
}

#[test]
fn dead_members_sweeps_are_taken_over() {
    assert!(worst(&sweep_despite(|world, node| world.net.kill(node))) < 2_500);
}

#[test]
fn paused_members_sweeps_are_taken_over() {
    assert!(worst(&sweep_despite(|world, node| world.net.nodes[node].paused = true)) < 4_000);
}

#[test]
fn hung_coordinators_sweeps_are_taken_over() {
    assert!(
        worst(&sweep_despite(|world, node| world.net.nodes[node].vice = Some(Vice::NeverCoordinates)))
            < 12_000
    );
}

#[test]
fn a_sweep_gets_past_members_that_withhold_or_lie() {
    for vice in [Vice::WithholdsAnswers, Vice::CorruptsAnswers] {
        assert!(worst(&sweep_despite(|world, node| world.net.nodes[node].vice = Some(vice))) < 6_000);
    }
}

/// The partial signatures that a sweep asks for among five liars of two kinds, and those that it needs.
fn cost_among_liars(pass_trials: bool) -> (u64, u64) {
    let mut world = World::funded(16, 16, 3_200);
    world.net.liars_pass_trials = pass_trials;
    world.rotate(0..16);
    for (node, vice) in
        [1, 4, 7, 10, 13].into_iter().zip([Vice::WithholdsAnswers, Vice::CorruptsAnswers].repeat(3))
    {
        world.net.nodes[node].vice = Some(vice);
    }
    let before = world.net.partials_asked;
    world.await_retirement();
    (world.net.partials_asked - before, 11 * planned_inputs(&world))
}

/// Chaos seed 407 at full size.
#[test]
fn liars_that_always_fail_cost_next_to_nothing() {
    let (asked, needed) = cost_among_liars(false);
    assert!(asked * 10 <= needed * 11, "{asked} partial signatures for {needed}");
}

/// Chaos seed 42 at full size. Each coordinator has one transaction, and can lose no more than that.
#[test]
fn liars_that_pass_the_trial_cost_each_coordinator_one_whole_session() {
    let (asked, needed) = cost_among_liars(true);
    assert!(asked * 4 <= needed * 9, "{asked} partial signatures for {needed}");
}

/// THORChain's vault mca3. To this member, every sweep that has been mined looks missing.
#[test]
fn a_member_whose_ledger_node_is_stuck_does_not_sign_the_sweep_again() {
    let mut world = World::funded(4, 4, 1_000);
    world.net.nodes[3].stuck_at = Some(world.ledger.chain().height());
    world.run_for(ms(3_000));
    world.mining = false;
    world.run_for(ms(1_500));
    world.rotate(0..4);
    world.run_for(ms(300));
    world.ledger.mine(world.now_us());
    world.run_for(ms(15_000));
    assert_eq!(signatures(&world), planned_inputs(&world));
}

/// There are so many that the first is forgiven before the last has had its turn.
#[test]
fn liars_that_take_turns_to_refuse_cannot_hold_up_a_sweep_for_ever() {
    let mut world = World::funded(40, 40, 20);
    world.rotate(0..40);
    (1..40).step_by(3).for_each(|node| world.net.nodes[node].vice = Some(Vice::RefusesLate));
    world.await_retirement();
}

/// Chaos seed 42 at full size, again. Nothing could be signed for a while, and that was no fault of any owner.
#[test]
fn after_an_outage_each_transaction_is_still_signed_by_its_owner_alone() {
    let mut world = World::funded(7, 7, 5_600);
    world.net.background_cost = Duration::from_micros(20);
    world.rotate(0..7);
    (0..4).for_each(|node| world.net.nodes[node].vice = Some(Vice::WithholdsAnswers));
    world.run_for(ms(12_000));
    let before = world.net.partials_asked;
    for node in 0..4 {
        world.net.nodes[node].vice = None;
        world.net.restart(node);
    }
    world.await_retirement();
    // Five sign each input, and its coordinator is one of them.
    let (asked, needed) = (world.net.partials_asked - before, 4 * planned_inputs(&world));
    assert!(asked * 10 <= needed * 11, "{asked} partial signatures for {needed}");
}

/// It owes nothing when it hangs up, since the session's nonces are still being added up.
#[test]
fn a_liar_that_hangs_up_just_before_it_is_asked_is_left_out() {
    let mut world = World::funded(7, 7, 20);
    world.net.background_cost = Duration::from_micros(200);
    world.net.nodes[1].vice = Some(Vice::HangsUpAfterOrders);
    world.rotate(0..7);
    let before = world.net.total(|s| s.sessions);
    world.await_retirement();
    let sessions = world.net.total(|s| s.sessions) - before;
    assert!(sessions <= 10, "{sessions} sessions");
}

/// Anyone can pay a retired address, and each block's late deposits are moved.
#[test]
fn a_stream_of_late_deposits_does_not_hide_a_hung_coordinator() {
    let mut world = World::unfounded(4, 4, 1_000);
    world.run_until("a key", |world| world.state.active().is_some());
    let retired = world.state.active().unwrap().group_key.script();
    world.rotate(0..4);
    world.await_retirement();
    world.fund(1_000);
    world.net.nodes[2].vice = Some(Vice::NeverCoordinates);
    world.mining = false;
    for block in 0..60 {
        if block == 10 {
            world.start_rotation(0..4);
        }
        let late = TxOut { value: Amount::from_sat(10_000 + block), script_pubkey: retired.clone() };
        world.ledger.pay(world.now_us(), vec![late; 101], world.now_us()).unwrap();
        world.ledger.mine(world.now_us());
        world.run_for(ms(500));
    }
    let planned = world.planned.iter().map(|(_, planned)| planned);
    let sweeps: Vec<_> = planned.filter(|it| it.purpose == Purpose::Sweep && it.signer == Epoch(1)).collect();
    assert!(sweeps.iter().any(|sweep| sweep.number.0 % 4 == 2), "the hung member owns one");
    assert!(sweeps.iter().all(|sweep| world.taken.contains_key(&sweep.txid)));
}

/// Chaos seed 403 at full size. The others had been delivering all along, so they need no more time at the end.
#[test]
fn a_long_sweep_on_a_saturated_host_does_not_put_off_taking_over_from_a_hung_coordinator() {
    let mut world = World::funded(7, 7, 8_400);
    world.net.background_cost = Duration::from_micros(600);
    world.rotate(0..7);
    world.net.nodes[2].vice = Some(Vice::NeverCoordinates);
    world.run_for(ms(500));
    let sweeps = world.planned.iter().map(|(_, planned)| planned).filter(|p| p.purpose == Purpose::Sweep);
    let (hung, others): (Vec<_>, Vec<_>) = sweeps.cloned().partition(|sweep| sweep.number.0 % 7 == 2);
    world.run_until("the others", |world| others.iter().all(|sweep| world.taken.contains_key(&sweep.txid)));
    let took =
        world.run_until("the rest", |world| hung.iter().all(|sweep| world.taken.contains_key(&sweep.txid)));
    assert!(worst(&[took]) < 30_000, "the longest head start, which a backlog alone used to bring about");
}

/// Rotates to the same members, and gives the time from activation until the ledger has the first sweeps of `epoch`.
fn time_sweep(world: &mut World, members: Range<usize>, epoch: Epoch) -> Duration {
    world.rotate(members);
    world.run_for(ms(100));
    let planned = world.planned.iter().map(|(_, planned)| planned);
    let sweeps = planned.filter(|it| it.purpose == Purpose::Sweep && it.signer == epoch);
    let sweeps: Vec<_> = sweeps.map(|sweep| sweep.txid).collect();
    assert!(!sweeps.is_empty());
    ms(100) + world.run_until("the sweep", |world| sweeps.iter().all(|txid| world.taken.contains_key(txid)))
}

/// Epoch 0 has retired, and a late deposit to it waits for a member that has been expelled, and may still answer pings.
fn sweep_beside_a_late_deposit(expelled_answers: bool) -> Duration {
    let mut world = World::unfounded(4, 6, 1_000);
    world.run_until("a key", |world| world.state.active().is_some());
    let retired = world.state.active().unwrap().group_key.script();
    world.rotate(2..6);
    world.await_retirement();
    world.fund(1_000);
    world.net.kill(0);
    world.net.nodes[1].vice = Some(Vice::WithholdsAnswers);
    world.net.nodes[1].paused = !expelled_answers;
    let late = TxOut { value: Amount::from_sat(1_500), script_pubkey: retired };
    world.ledger.pay(world.now_us(), vec![late], world.now_us()).unwrap();
    world.run_for(ms(400_000));
    world.net.nodes[4].vice = Some(Vice::NeverCoordinates);
    time_sweep(&mut world, 2..6, Epoch(1))
}

#[test]
fn an_expelled_member_cannot_slow_the_sweep_of_a_key_that_it_never_held() {
    let [without, with] = [false, true].map(|answers| worst(&[sweep_beside_a_late_deposit(answers)]));
    assert!(with <= 2 * without, "{with} ms with the expelled member, and {without} ms without");
}

#[test]
fn owners_that_are_idle_from_the_start_are_taken_over() {
    let mut world = World::funded(7, 7, 1_600);
    [2, 3].into_iter().for_each(|node| world.net.nodes[node].vice = Some(Vice::NeverCoordinates));
    assert!(worst(&[time_sweep(&mut world, 0..7, Epoch(0))]) < 6_000);
}

/// They own twelve transactions, and the ledger never goes a whole second without one.
#[test]
fn owners_that_deliver_a_trickle_are_taken_over() {
    let mut world = World::funded(7, 7, 8_400);
    [2, 3].into_iter().for_each(|node| world.net.nodes[node].vice = Some(Vice::Trickles));
    assert!(worst(&[time_sweep(&mut world, 0..7, Epoch(0))]) < 6_000);
}

#[test]
fn liars_that_answer_one_after_another_cannot_push_back_a_sessions_deadline() {
    let mut world = World::funded(16, 16, 20);
    (1..16).step_by(3).for_each(|node| world.net.nodes[node].vice = Some(Vice::AnswersEverLater));
    assert!(worst(&[time_sweep(&mut world, 0..16, Epoch(0))]) < 8_000);
}

/// Forty members, each of which has a sweep of its own to sign for some seconds.
fn large_committee_at_work() -> World {
    let mut world = World::funded(40, 40, 15_000);
    world.rotate(0..40);
    world.net.background_cost = Duration::from_micros(25);
    world.run_for(ms(100));
    world
}

#[test]
fn members_that_are_busy_with_a_sweep_do_not_all_keep_pinging_one_another() {
    let mut world = large_committee_at_work();
    let before = world.net.pings;
    world.run_for(ms(6_000));
    let rounds = (world.net.pings - before) as f64 / (40.0 * 39.0);
    assert!(rounds < 3.0, "each has pinged each {rounds} times");
}

#[test]
fn busy_members_get_past_a_quarter_that_falls_silent_together() {
    let mut world = large_committee_at_work();
    (10..20).for_each(|node| world.net.nodes[node].paused = true);
    let sweeps: Vec<_> = world.planned.iter().map(|(_, planned)| planned.txid).collect();
    let took = world.run_until("the sweep", |world| sweeps.iter().all(|txid| world.taken.contains_key(txid)));
    assert!(worst(&[took]) < 23_600, "slower than if all kept pinging all");
}
