//! Statements that were made on another log with the same genesis file, and copied to this one.

use federation::{Checkpoint, Digest, Entry, Epoch, Event, MemberIndex, Params, Statement, ceremony::Phase};
use threshold::keygen::misbehave;

use crate::world::World;

/// The genesis file is started again, a minute later.
fn second_start() -> World {
    let mut world = World::at_genesis(Params::default(), 0);
    world.step_by(60_000);
    world
}

/// Puts another log's entries in this one's next block.
fn copy(world: &mut World, entries: Vec<Vec<u8>>) -> Vec<Event> {
    world.outbox.extend(entries);
    world.step()
}

/// Three members check good shares on one branch. On the other they are away, and a dealer cheats them.
#[test]
fn a_verdict_on_other_dealings_confirms_nothing() {
    let (mut world, away) = (World::rotating_to(16), 13..16);
    let mut elsewhere = world.clone();
    elsewhere.play_phase();
    away.clone().for_each(|seat| elsewhere.give_verdict(MemberIndex(seat), seat.into()));

    away.clone().for_each(|seat| world.members[usize::from(seat)].up = false);
    let (ceremony, victims) = (world.ceremony(), Vec::from_iter(away.map(MemberIndex)));
    let dealing = misbehave::bad_shares(&ceremony.context, MemberIndex(0), &victims, &mut world.rng);
    // Every other dealing is the same on both branches.
    world.say(0, Statement::Dealing { ceremony: ceremony.id, dealing });
    let dealt = elsewhere.log.iter().skip(world.log.len()).flat_map(|(_, entries)| entries.clone());
    let entries = dealt.chain(elsewhere.outbox.clone()).collect();
    copy(&mut world, entries);
    assert_eq!((world.ceremony().dealings.len(), world.ceremony().findings.len()), (16, 0));
    world.finish_ceremony();

    assert_eq!(world.state.active().unwrap().epoch, Epoch(1));
    for seat in victims {
        assert!(world.ceremony().share(seat, &world.members[usize::from(seat)].encryption).is_ok());
    }
}

#[test]
fn an_escrow_or_a_proof_from_another_branch_is_not_held_against_its_author() {
    let mut world = World::rotating_to(16);
    world.members[15].up = false;
    let mut elsewhere = world.clone();
    elsewhere.rng.set_stream(1);
    let fork = world.log.len();
    elsewhere.finish_ceremony();
    let entries: Vec<_> = elsewhere.log[fork..].iter().flat_map(|(_, entries)| entries.clone()).collect();

    world.play_phase();
    while world.ceremony().is_running() {
        let before = (world.ceremony().escrows.len(), world.ceremony().findings.clone());
        assert!(copy(&mut world, entries.clone()).is_empty());
        assert_eq!((world.ceremony().escrows.len(), world.ceremony().findings.clone()), before);
        world.play_phase();
    }
    assert!(matches!(world.ceremony().phase, Phase::Activated { .. }));
}

/// Or both logs would have one key, and each could spend the other's coins.
#[test]
fn the_first_starts_ceremony_is_not_repeated_by_copies() {
    let (mut first, mut second) = (World::unfounded(Params::default(), 0), second_start());
    first.finish_ceremony();
    for (_, entries) in first.log {
        assert!(copy(&mut second, entries).is_empty());
    }
}

#[test]
fn the_first_starts_reports_checkpoints_and_votes_change_nothing() {
    let (mut first, mut second) = (World::unfounded(Params::default(), 0), second_start());
    second.rng.set_stream(1);
    first.finish_ceremony();
    second.finish_ceremony();
    first.post_reports();
    let checkpoint = Checkpoint { position: first.state.position(), bytes: 1, digest: Digest([1; 32]) };
    for member in 0..4 {
        first.say(member, Statement::Checkpoint(checkpoint));
        first.custodian_says(member, Statement::Propose(first.motion(first.rotation(1..5))));
    }
    for bytes in &first.outbox {
        assert!(second.state.is_stale(&Entry::open(bytes, second.state.id()).unwrap()), "replicas refuse it");
    }
    assert!(copy(&mut second, first.outbox.clone()).is_empty());
    assert!(!second.state.is_disputed() && second.state.signed_checkpoint().is_none());

    first.step();
    assert!(first.state.signed_checkpoint().is_some() && first.ceremony().is_running());
}

/// Every replica is restored from a backup, and the reports of the lost branch come round again.
#[test]
fn a_report_from_a_lost_branch_disputes_nothing() {
    let mut world = World::small();
    let mut lost = world.clone();
    lost.withdraw(10_000);
    lost.post_reports();
    while world.state.position() < lost.state.position() {
        world.step_by(30);
    }
    copy(&mut world, lost.outbox);
    assert_eq!(world.state.dissenters().count(), 0);
}

#[test]
fn a_snapshot_whose_dealing_is_not_the_one_that_it_names_is_refused() {
    let world = World::small();
    let (mut snapshot, dealings) = (world.state.snapshot(), &world.ceremony().dealings);
    let [own, other] = [0, 1].map(|dealer| postcard::to_stdvec(&dealings[&MemberIndex(dealer)]).unwrap());
    let at = snapshot.windows(own.len()).position(|window| window == own).unwrap();
    snapshot.splice(at..at + own.len(), other);
    assert!(world.state.restore(&snapshot).is_err());
}
