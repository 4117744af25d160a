//! Members whose states differ, by a fault or as a lie.

use federation::{
    Entry, Event, Genesis, Params, Rules, State, Statement, accounts::Accounts, attestation::Attestation,
    settlement::Report,
};

use crate::world::{World, hash_at, sats};

fn dissenters(state: &State) -> Vec<&str> {
    state.dissenters().map(|card| card.name.as_str()).collect()
}

fn attest(world: &mut World, member: usize, change: impl Fn(&mut Attestation)) {
    let mut report = world.honest_report();
    change(&mut report.attestation);
    world.say(member, Statement::Report(report));
    world.step();
}

/// Replays the log as a build would that is wrong in one number.
fn replay_with_another_fee(world: &World) -> State {
    let mut genesis = Genesis::parse(&world.genesis).unwrap();
    genesis.charter.params.withdrawal_fee += sats(1);
    let opening = Accounts::opening(genesis.charter.balances.as_ref().unwrap(), &world.balances[..]);
    let mut state = State::new(&genesis, opening.unwrap());
    for (time, entries) in &world.log {
        let open = |bytes: &Vec<u8>| Entry::open(bytes, &genesis.id).unwrap();
        state.apply(&hash_at(*time), *time, 0, &entries.iter().map(open).collect::<Vec<_>>());
    }
    state
}

#[test]
fn a_faulty_build_is_outvoted_by_the_next_reports_and_the_others_name_it() {
    let mut world = World::small();
    assert!(dissenters(&replay_with_another_fee(&world)).is_empty(), "the fault has had no effect yet");
    world.withdraw(10_000);
    world.members[0].up = false;
    world.post_reports();
    let faulty = replay_with_another_fee(&world).attestation();
    attest(&mut world, 0, |attestation| *attestation = faulty);

    assert!(replay_with_another_fee(&world).is_outvoted());
    assert_eq!(dissenters(&world.state), ["s0"]);
    assert!(!world.state.is_present(&world.members[0].card.identity) && !world.state.is_disputed());
}

#[test]
fn only_more_than_the_possible_liars_dispute_a_state_and_only_while_they_differ() {
    let mut world = World::small();
    attest(&mut world, 0, |attestation| attestation.fingerprint = [1; 4]);
    attest(&mut world, 4, |attestation| attestation.fingerprint = [1; 4]);
    assert!(!world.state.is_disputed(), "one of them is no member");
    attest(&mut world, 1, |attestation| attestation.rules = Rules(0));
    assert!(world.state.is_disputed() && !world.state.is_outvoted());
    attest(&mut world, 1, |_| ());
    assert_eq!((dissenters(&world.state), world.state.is_disputed()), (vec!["s0"], false));
}

#[test]
fn a_late_report_is_held_against_its_own_position_or_against_none() {
    let mut world = World::small();
    let (early, identity) = (world.honest_report(), world.members[0].card.identity);
    let lie = Report { attestation: Attestation { rules: Rules(0), ..early.attestation }, ..early.clone() };
    world.withdraw(10_000);
    world.say(1, Statement::Report(early));
    world.say(2, Statement::Report(lie.clone()));
    world.step();
    assert_eq!(dissenters(&world.state), ["s2"]);

    // Their reports keep the backlog clear, so that each request below is decided, and makes a fingerprint.
    world.members[0].up = false;
    world.report();
    (0..1_100).for_each(|_| assert!(matches!(world.withdraw(1), Event::Refused { .. })));
    world.say(0, Statement::Report(lie));
    world.step();
    assert!(world.state.is_present(&identity), "it is too old to check, which is not to differ");
}

#[test]
fn a_state_that_has_missed_the_first_activation_is_outvoted_too() {
    let mut stuck = World::at_genesis(Params::default(), 0).state;
    let mut world = World::unfounded(Params::default(), 0);
    world.finish_ceremony();
    world.log.iter().for_each(|(time, _)| drop(stuck.apply(&hash_at(*time), *time, 0, [])));
    world.post_reports();
    let reports: Vec<_> = world.outbox.iter().flat_map(|bytes| Entry::open(bytes, stuck.id())).collect();
    stuck.apply(&hash_at(world.now), world.now, 0, &reports);
    assert!(stuck.active().is_none() && stuck.is_outvoted());
}
