//! Which committees confirm a block, and when the old one is relieved.

use std::sync::Arc;

use federation::{
    Amendment, Committee, Epoch, Genesis, Position, Rules, State, Statement, accounts::Accounts,
    genesis::Charter, governance::Action,
};

use crate::world::World;

impl World {
    pub fn reports_of(&mut self, members: impl IntoIterator<Item = usize>) {
        let report = self.honest_report();
        members.into_iter().for_each(|member| self.say(member, Statement::Report(report.clone())));
        self.step();
    }

    pub fn confirming_sizes(&self) -> Vec<usize> {
        self.state.confirmers().map(|committee| committee.members.len()).collect()
    }

    fn vote_of_founders(&mut self, action: Action) {
        let motion = self.motion(action);
        (0..4).for_each(|founder| self.custodian_says(founder, Statement::Propose(motion.clone())));
        self.step();
    }

    fn may_sign_at_once(&self, epoch: u64) -> Vec<usize> {
        let may_sign = self.state.confirms_by_signing(Epoch(epoch), self.state.term());
        (0..self.members.len()).filter(|member| may_sign(&self.members[*member].card.identity)).collect()
    }
}

#[test]
fn the_founders_confirm_before_they_have_a_key() {
    let world = World::at_genesis(Default::default(), 0);
    assert_eq!((world.confirming_sizes(), world.state.confirmed_by_reports()), (vec![4], Position(0)));
}

/// Only an epoch's committee is ever relieved, so the founders must stay until they have one.
#[test]
fn no_vote_replaces_the_founders_before_they_have_a_key() {
    let mut world = World::unfounded(Default::default(), 0);
    let founders = Arc::clone(&world.state.newest_ceremony().committee);
    let others = Committee::new(world.members[4..9].iter().map(|it| it.card.clone()).collect(), None, None);
    let amend = Action::Amend(Amendment { committee: Some(others.into()), ..world.state.amendment() }.into());
    for action in [Action::Abort, amend.clone()] {
        world.vote_of_founders(action);
    }
    assert!(world.state.confirmers().eq([&founders]) && world.state.volumes().count() == 1);

    world.finish_ceremony();
    world.vote_of_founders(amend);
    assert_eq!(world.state.volumes().count(), 2, "with a key, the same vote is carried");
}

#[test]
fn both_committees_confirm_until_a_threshold_of_the_old_one_has_reported_the_activation() {
    let mut world = World::small();
    world.vote(world.rotation(4..9));
    let early = world.honest_report();
    assert_eq!(world.confirming_sizes(), [4], "a proposed committee does not confirm");
    world.finish_ceremony();
    let (activation, s1) = (world.state.position(), world.members[0].card.identity);
    assert_eq!(world.state.unreported_activation(&s1), Some(activation));

    (0..4).for_each(|member| world.say(member, Statement::Report(early.clone())));
    world.step();
    world.reports_of([0, 1, 4, 5, 6, 7, 8]);
    assert_eq!(world.confirming_sizes(), [4, 5]);
    assert_eq!(world.state.confirmed_by_reports(), early.position);
    assert_eq!(world.state.unreported_activation(&s1), None);

    world.reports_of([2]);
    assert_eq!(world.confirming_sizes(), [5]);
    assert!(world.state.confirmed_by_reports() > activation && !world.state.is_confirmer(&s1));
}

#[test]
fn an_old_committee_that_is_silent_neither_retires_nor_lets_a_sheet_be_named() {
    let mut world = World::small();
    world.vote(world.rotation(4..8));
    (0..4).for_each(|member| world.members[member].up = member < 2);
    world.finish_ceremony();
    // The stand-in for the signers still sweeps the old key.
    (0..4).for_each(|member| world.members[member].up = true);
    for _ in 0..60 {
        world.mine();
        world.reports_of([0, 1, 4, 5, 6, 7]);
        world.post_chunks();
        world.step_by(1_000);
        assert_eq!(world.state.wanted_sheet(), None);
    }
    assert!(world.state.vault().pool(Epoch(0)).is_none() && !world.is_retired(0));

    world.reports_of([2]);
    world.step_by(5_000);
    let names = |member: usize| world.state.sheet_for(&world.members[member].card.identity).is_some();
    assert_eq!([names(0), names(4)], [false, true]);
    world.advance(1);
    assert!(world.is_retired(0));
}

#[test]
fn an_old_key_confirms_only_through_members_that_stay_and_with_no_lower_threshold() {
    let mut world = World::small();
    assert_eq!(world.may_sign_at_once(0), [0, 1, 2, 3]);
    world.rotate(1..5);
    assert_eq!([world.may_sign_at_once(0), world.may_sign_at_once(1)], [[1, 2, 3]; 2]);
    world.report();
    assert_eq!(world.may_sign_at_once(1), [1, 2, 3, 4]);

    // From 3 of 4 to 5 of 7.
    world.rotate(1..8);
    assert_eq!((world.may_sign_at_once(1), world.may_sign_at_once(2)), (vec![], vec![1, 2, 3, 4]));
    world.report();
    assert_eq!((world.may_sign_at_once(1), world.may_sign_at_once(2)), (vec![], Vec::from_iter(1..8)));
}

/// Version 2 let the custodians vote out a committee that had lost its threshold, and its epoch then never retires.
#[test]
fn a_committee_that_was_replaced_before_members_confirmed_need_not_come_back() {
    let mut world = World::at_genesis(Default::default(), 0);
    let charter = Charter { rules: Rules(2), ..Genesis::parse(&world.genesis).unwrap().charter };
    let accounts = Accounts::opening(charter.balances.as_ref().unwrap(), &world.balances[..]).unwrap();
    world.state = State::new(&Genesis::parse(&charter.to_toml()).unwrap(), accounts);
    world.step();
    world.finish_ceremony();
    world.vote(world.rotation(4..9));
    (0..4).for_each(|member| world.members[member].up = false);
    world.finish_ceremony();
    world.vote(Action::Amend(Amendment { rules: Rules(3), ..world.state.amendment() }.into()));
    world.reports_of(4..9);
    assert_eq!((world.state.rules(), world.is_retired(0)), (Rules(3), false));
    assert_eq!(world.confirming_sizes(), [5], "the upgrade has stopped the federation");

    world.rotate(9..12);
    assert_eq!(world.confirming_sizes(), [5, 3]);
}
