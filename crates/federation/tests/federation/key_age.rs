//! Key files expire, so that a theft is healed by the rotations after it.

use federation::{
    Card, Epoch, Params, Statement,
    governance::{Action, Objection},
    settlement::Memo,
};
use threshold::Secret;

use crate::{members::Member, world::World};

const DAY_MS: u64 = 86_400_000;
const QUARTER_MS: u64 = 91 * DAY_MS;

fn objection(world: &World, action: Action) -> Option<Objection> {
    world.state.check_motion(&world.motion(action)).err()
}

fn expiring(world: &World) -> Vec<&str> {
    world.state.expiring_members().map(|(card, _)| card.name.as_str()).collect()
}

#[test]
fn after_five_quarterly_rotations_the_founders_files_open_no_live_share_and_settle_no_block() {
    let (mut world, mut members) = (World::small(), 0..4);
    for epoch in 0..5 {
        world.step_by(QUARTER_MS);
        // The operators keep their key files for as long as they are allowed to.
        if objection(&world, world.rotation(members.clone())).is_some() {
            members = members.end..members.end + 4;
        }
        world.rotate(members.clone());
        while !world.is_retired(epoch) {
            world.advance(1);
        }
    }

    let stolen = world.members[..4].to_vec();
    for record in world.state.unretired_epochs() {
        let ceremony = world.state.ceremony(record.ceremony).unwrap();
        let opens = |file: &Member| {
            record.committee.iter().any(|(seat, _)| ceremony.share(seat, &file.encryption).is_ok())
        };
        assert!(!stolen.iter().any(opens), "a founder's file opens a share of epoch {}", record.epoch);
    }
    world.pay(&world.address(5), &[1_000_000], Some(Memo::Account(world.account())));
    (0..10).for_each(|_| world.mine());
    let agreed = world.state.agreed_height();
    for thief in 0..stolen.len() {
        world.say(thief, Statement::Report(world.honest_report()));
    }
    world.step();
    assert_eq!(world.state.agreed_height(), agreed);
    world.report();
    assert!(world.state.agreed_height() > agreed, "the same report counts from the true members");
}

#[test]
fn an_old_key_raises_a_warning_and_then_stops_rotations_but_never_payouts() {
    let mut world = World::small();
    world.step_by(309 * DAY_MS);
    assert_eq!(expiring(&world), [""; 0]);
    world.rotate([0, 4, 5, 6]);
    world.step_by(2 * DAY_MS);
    assert_eq!(expiring(&world), ["s0"]);
    assert_eq!(objection(&world, world.rotation([0, 4, 5, 6])), None);

    world.step_by(90 * DAY_MS);
    assert_eq!(objection(&world, world.rotation([0, 4, 5, 6])), Some(Objection::ExpiredKeys("s0".into())));
    world.vote(world.rotation([0, 4, 5, 6]));
    assert_eq!(world.ceremony().epoch, Epoch(1));
    world.report();
    assert!(matches!(world.withdraw(10_000), federation::Event::Accepted { .. }));
    assert_eq!(objection(&world, world.rotation([7, 4, 5, 6])), None);
}

#[test]
fn a_key_stays_old_under_another_name_in_another_role_and_after_an_absence() {
    let mut world = World::funded(Params { max_key_age_days: 1, ..Params::default() }, &[150_000; 4]);
    world.step_by(DAY_MS / 2);
    world.rotate(4..8);
    world.step_by(DAY_MS / 2);
    let (old, new) = (world.members[0].clone(), Secret::generate(&mut world.rng));
    let pairs: [[&Secret; 2]; 4] =
        [[&old.identity, &new], [&new, &old.encryption], [&old.encryption, &new], [&new, &old.identity]];
    for [identity, encryption] in pairs {
        world.members[8].card = Card::new("newcomer", "host:1", identity, encryption, &old.custodian);
        assert_eq!(objection(&world, world.rotation(5..9)), Some(Objection::ExpiredKeys("newcomer".into())));
    }
}

/// Ages take a walk through every epoch, which one custodian could otherwise ask for as often as the log allows.
#[test]
fn a_keys_age_is_looked_at_only_when_the_last_approval_comes() {
    let mut world = World::small();
    world.step_by(400 * DAY_MS);
    let motion = world.motion(world.rotation(0..4));
    let failures = [0, 1, 2].map(|custodian| {
        world.custodian_says(custodian, Statement::Propose(motion.clone()));
        world.step().iter().any(|event| matches!(event, federation::Event::MotionFailed { .. }))
    });
    assert_eq!((failures, world.state.running_ceremony().is_none()), ([false, false, true], true));
}

#[test]
fn a_vote_to_pause_outlasts_the_renewal_of_its_key() {
    let mut world = World::small();
    world.vote_to_pause([0], true);
    let renewed = Member::new(0, &mut world.rng);
    let custodian = world.members[0].custodian.clone();
    let card = Card::new("s0", "host:1", &renewed.identity, &renewed.encryption, &custodian);
    world.members[4] = Member { card, custodian, ..renewed };
    world.rotate(1..5);
    world.vote_to_pause([1], true);
    assert!(world.state.is_paused(), "the vote is gone");
}
