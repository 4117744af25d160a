//! Retired keys go to the sitting committee, or are given up.

use std::sync::Arc;

use bitcoin::{Amount, OutPoint};
use federation::{
    Entry, Epoch, Event, MemberIndex, MemberSet, Params, Statement,
    bequests::KeyState,
    ceremony::{AbortReason, Ceremony, Phase},
    entry::Kind,
    governance::{Action, Objection},
    settlement::Memo,
    succession::Succession,
};
use threshold::keygen::{Dealing, Escrow, Share, misbehave};

use crate::{
    amendments::replicas,
    world::{BTC, World, hash_at, sats},
};

impl World {
    /// Plays until no key awaits a bequest.
    pub fn bequeath(&mut self) {
        self.bequeath_until(|world| world.state.unbequeathed().next().is_none());
    }

    fn bequeath_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..2_000 {
            if is_done(self) {
                return;
            }
            self.is_bequeathing = true;
            if let Some(bequest) = self.state.running_bequest().filter(|it| it.began.is_some()).cloned() {
                self.play_holders(&bequest);
                self.play_heirs(&bequest);
            }
            self.is_bequeathing = false;
            self.post_reports();
            self.step_by(250);
        }
        panic!("the bequest is stuck: {:?}", self.state.running_bequest().map(|it| &it.phase));
    }

    fn play_holders(&mut self, bequest: &Ceremony) {
        for (seat, member) in self.seats(bequest.dealers()) {
            let unconfirmed = bequest.unconfirmed(seat);
            if bequest.takes_dealing(seat) {
                let dealing = Dealing::reshare(&bequest.context, &self.held_share(member), &mut self.rng);
                self.say(member, Statement::Dealing { ceremony: bequest.id, dealing: dealing.to_bytes() });
            } else if matches!(bequest.phase, Phase::Escrow { .. })
                && bequest.lacks_escrow(seat)
                && unconfirmed.len() <= bequest.committee.max_faulty()
            {
                let (dealing, share) = (&bequest.dealings[&seat], self.held_share(member));
                let escrow =
                    Escrow::of_reshared(&bequest.context, dealing, unconfirmed, &share, &mut self.rng);
                self.say(
                    member,
                    Statement::Escrow { ceremony: bequest.id, escrow: escrow.unwrap().to_bytes() },
                );
            }
        }
    }

    fn play_heirs(&mut self, bequest: &Ceremony) {
        let valid = bequest.escrows.keys().copied().filter(|it| bequest.is_escrow_valid(*it)).collect();
        for (seat, member) in self.seats(&bequest.committee) {
            match bequest.phase {
                Phase::Dealing { .. } => {}
                Phase::Proving { .. } => self.prove(seat, member),
                _ => {
                    self.give_verdict(seat, member);
                    self.vouch(member, valid);
                }
            }
        }
    }

    /// The member's share of the key that is being bequeathed.
    fn held_share(&self, member: usize) -> Share {
        self.share_of(self.bequest().epoch.0, member).unwrap()
    }

    /// What a wiped signer derives from its key file and a snapshot.
    fn share_of(&self, epoch: u64, member: usize) -> Option<Share> {
        let (state, member) = (self.state.restore(&self.state.snapshot()).unwrap(), &self.members[member]);
        let sharing = state.sharing(Epoch(epoch));
        let share =
            sharing.share(sharing.committee.member(&member.card.identity)?, &member.encryption).ok()?;
        share.belongs_to(sharing.key()?).then_some(share)
    }

    fn bequest(&self) -> Arc<Ceremony> {
        Arc::clone(self.state.running_bequest().unwrap())
    }

    fn hand_over_to(&mut self, members: impl IntoIterator<Item = usize>) {
        let old = self.state.active().unwrap().epoch;
        self.rotate(members);
        self.advance(30);
        assert!(self.is_retired(old.0));
    }

    fn switch(&mut self, members: impl IntoIterator<Item = usize>, up: bool) {
        members.into_iter().for_each(|member| self.members[member].up = up);
    }

    fn pay_late(&mut self, amount: u64) -> OutPoint {
        let paid = self.pay(&self.address(0), &[amount], Some(Memo::Account(self.account())));
        self.settle();
        paid
    }

    /// Lets time pass, while no holder deals.
    pub fn fail_a_bequest(&mut self) {
        for _ in 0..2_000 {
            if self.state.unbequeathed().any(|epoch| self.state.failed_bequests(epoch).is_some()) {
                return;
            }
            self.post_reports();
            self.step_by(1_000);
        }
        panic!("no bequest has failed");
    }

    fn failures(&self) -> Vec<(AbortReason, String)> {
        let failure = |event: &Event| match event {
            Event::BequestFailed { reason, failed, .. } => Some((*reason, failed.join(" "))),
            _ => None,
        };
        self.events.iter().filter_map(failure).collect()
    }

    fn liars(&self) -> Vec<String> {
        let liars =
            |it: &Event| if let Event::Inherited { liars, .. } = it { liars.clone() } else { Vec::new() };
        self.events.iter().flat_map(liars).collect()
    }
}

/// Members 0 to 3 are to deal the first key to members 4 to 10.
fn bequeathing() -> World {
    let mut world = World::small();
    world.hand_over_to(4..11);
    assert!(world.bequest().began.is_some());
    world
}

#[test]
fn the_third_committee_moves_a_deposit_to_the_first_address() {
    let mut world = World::small();
    for (leavers, heirs) in [(0..4, 4..9), (4..9, 9..12)] {
        world.hand_over_to(heirs);
        assert!(
            world.state.to_bequeath(&world.members[leavers.start].card.identity).any(|it| it == Epoch(0))
        );
        world.bequeath();
        world.switch(leavers, false);
    }
    world.unsigned = [Epoch(0), Epoch(1)].into();
    assert!((0..12).all(|member| world.share_of(0, member).is_some() == (member >= 9)));
    let (balance, late) = (world.balance(world.account()), world.pay_late(50 * BTC));
    let (books, planned) = (world.state.books(), world.planned().next_back().unwrap().clone());
    assert_eq!((books.frozen_held, books.shortfall), (Amount::ZERO, Some(Amount::ZERO)));
    assert!(planned.signer == Epoch(0) && planned.is_signed_by(&world.signatures(&planned).unwrap()));
    world.settle();
    world.vote(Action::Release(vec![(late, world.account())]));
    assert_eq!(world.balance(world.account()), balance + 50 * BTC);
}

#[test]
fn the_state_keeps_one_bequest_for_each_key_and_no_dealings_of_it() {
    let mut world = World::small();
    for rotation in 1..=5 {
        world.hand_over_to(rotation..rotation + 4);
        world.bequeath();
        assert_eq!(world.state.bequests().count(), rotation);
        let all = world.state.ceremonies().chain(world.state.bequests());
        assert_eq!(all.filter(|ceremony| !ceremony.dealings.is_empty()).count(), 1);
    }
    assert_eq!(world.state.ceremonies().next().unwrap().counted_dealers().len(), 4);
    assert!((0..5).all(|epoch| world.share_of(epoch, 8).is_some()));
}

#[test]
fn a_node_that_restarts_at_any_block_of_a_bequest_comes_to_the_same_state() {
    let mut world = bequeathing();
    world.switch([10], false);
    while world.state.running_bequest().is_some() {
        world.twin = Some(world.state.restore(&world.state.snapshot()).unwrap());
        let position = world.state.position();
        world.bequeath_until(|world| world.state.position() > position);
        assert!(world.twin.as_ref().unwrap().snapshot() == world.state.snapshot());
    }
    assert_eq!(world.state.key_state(Epoch(0)), KeyState::Inherited);
}

#[test]
fn a_false_dealer_is_left_out_and_named() {
    for has_true_constant_term in [false, true] {
        let mut world = bequeathing();
        let (bequest, share) = (world.bequest(), world.held_share(0));
        let dealing = match has_true_constant_term {
            true => misbehave::bad_reshare(
                &bequest.context,
                &share,
                MemberSet::from_iter([MemberIndex(6)]),
                &mut world.rng,
            ),
            false => misbehave::negated_reshare(&bequest.context, &share, &mut world.rng),
        };
        world.say(0, Statement::Dealing { ceremony: bequest.id, dealing });
        world.bequeath();
        assert_eq!((world.liars(), world.failures()), (vec!["s0".into()], Vec::new()));
        assert!((4..11).all(|heir| world.share_of(0, heir).is_some()));
    }
}

#[test]
fn an_absent_heir_gets_its_share_even_from_a_dealer_that_cheated_it() {
    for victims in [MemberSet::default(), MemberSet::from_iter([MemberIndex(6)])] {
        let mut world = bequeathing();
        world.switch([10], false);
        let (bequest, share) = (world.bequest(), world.held_share(0));
        let dealing = misbehave::bad_reshare(&bequest.context, &share, victims, &mut world.rng);
        world.say(0, Statement::Dealing { ceremony: bequest.id, dealing });
        world.bequeath();
        let done = Arc::clone(world.state.sharing(Epoch(0)));
        assert!(done.keeps_escrow_for(MemberIndex(6)) && world.share_of(0, 10).is_some());

        let good_shares =
            Dealing::good_dealers(&done.counted(), MemberIndex(6), &world.members[10].encryption);
        let findings = federation::ceremony::Findings { good_shares, ..Default::default() };
        world.say(10, Statement::Verdict { ceremony: done.id, findings, complaints: Vec::new() });
        world.step();
        assert_eq!(world.state.sharing(Epoch(0)).dealings.is_empty(), victims.is_empty());
        assert!((4..11).all(|heir| world.share_of(0, heir).is_some()));
    }
}

/// Two of seven heirs may lie. Heir 0 has the index of the dealer, and has checked nothing.
#[test]
fn a_dealer_does_not_vouch_for_its_own_escrow() {
    let mut world = bequeathing();
    world.switch([10], false);
    world.bequeath_until(|world| !world.bequest().escrows.is_empty());
    world.is_bequeathing = true;
    for heir in 7..10 {
        assert!(!world.bequest().is_sound(MemberIndex(0)));
        world.vouch(heir, (0..4).map(MemberIndex).collect());
        world.step();
    }
    assert!(world.bequest().is_sound(MemberIndex(0)));
}

#[test]
fn a_bequest_that_lacks_holders_or_heirs_names_them_and_is_tried_again() {
    for (absent, failure) in
        [(0..2, (AbortReason::TooFewDealers, "s0 s1")), (8..11, (AbortReason::TooFewReady, "s8 s9 s10"))]
    {
        let mut world = bequeathing();
        world.switch(absent.clone(), false);
        world.bequeath_until(|world| world.state.running_bequest().is_none());
        assert_eq!(world.failures(), [(failure.0, failure.1.into())]);
        assert!(world.share_of(0, 0).is_some() && world.state.bequests().count() == 0);
        world.switch(absent, true);
        world.bequeath();
        assert!(world.state.failed_bequests(Epoch(0)).is_none());
    }
}

#[test]
fn a_key_whose_holders_are_gone_holds_up_no_other() {
    let mut world = bequeathing();
    world.switch(0..4, false);
    world.hand_over_to(8..12);
    world.bequeath_until(|world| world.state.key_state(Epoch(1)) == KeyState::Inherited);
    assert_eq!(world.state.key_state(Epoch(0)), KeyState::AwaitingBequest);
}

#[test]
fn a_rotation_or_a_cut_at_any_block_ends_a_bequest_and_the_next_goes_to_the_sitting_committee() {
    let mut world = bequeathing();
    while world.state.running_bequest().is_some() {
        let (mut rotated, mut cut) = (world.clone(), world.clone());
        rotated.rotate(8..12);
        cut.cut();
        for (mut world, reason, heirs) in [(rotated, AbortReason::Rotation, 2), (cut, AbortReason::Cut, 1)] {
            world.bequeath();
            assert_eq!(world.failures(), [(reason, String::new())]);
            assert_eq!(world.state.holders(Epoch(0)).epoch, Epoch(heirs));
        }
        let position = world.state.position();
        world.bequeath_until(|world| world.state.position() > position);
    }
}

#[test]
fn a_bequest_voids_no_motion_and_changes_nothing_in_the_succession() {
    let mut world = bequeathing();
    let (mut succession, seen) = (Succession::after(&world.state), world.log.len());
    let motion = world.motion(world.rotation(8..12));
    world.custodian_says(4, Statement::Propose(motion.clone()));
    world.bequeath();
    (5..9).for_each(|voter| world.custodian_says(voter, Statement::Approve(motion.id())));
    world.step();
    world.finish_ceremony();
    world.advance(30);
    world.bequeath();
    world.amend(|it| it.replicas = replicas(3..7));
    world.log[seen..].iter().for_each(|(time, entries)| succession.apply(&hash_at(*time), *time, entries));
    assert!(succession.volumes().eq(world.state.volumes()));
    assert_eq!((world.state.volume().number, world.state.holders(Epoch(0)).epoch), (1, Epoch(2)));
}

#[test]
fn a_bequest_begins_only_once_the_retirement_is_confirmed() {
    let mut world = World::small();
    world.rotate(4..8);
    while !world.is_retired(0) {
        world.advance(1);
    }
    world.wait(3 * Params::default().phase_deadline_ms);
    assert!(world.bequest().began.is_none());
    world.report();
    assert!(world.bequest().began.is_some() && world.failures().is_empty());
}

#[test]
fn the_log_takes_nothing_from_a_retired_member_but_its_part_in_the_running_bequest() {
    let mut world = bequeathing();
    let dealing = Statement::Dealing { ceremony: world.bequest().id, dealing: Vec::new() };
    let admits = |world: &World, statement: &Statement| {
        let state = &world.state;
        let entry = Entry::open(&statement.seal(state, &world.members[0].identity), state.id()).unwrap();
        state.knows(Kind::Statement, entry.author()) && state.may_say(&entry) && !state.is_stale(&entry)
    };
    assert!(admits(&world, &dealing) && !admits(&world, &Statement::Report(world.honest_report())));
    world.bequeath();
    assert!(!admits(&world, &dealing));
}

#[test]
fn a_late_fortune_is_no_shortfall_until_its_keys_holders_have_failed() {
    let mut world = bequeathing();
    world.unsigned.insert(Epoch(0));
    world.pay_late(50 * BTC);
    let books = world.state.books();
    assert!(books.frozen_held > sats(49 * BTC) && world.failures().is_empty());
    assert_eq!(books.shortfall, Some(Amount::ZERO));
    world.fail_a_bequest();
    assert!(world.state.books().shortfall > Some(sats(49 * BTC)));
    world.bequeath();
    assert_eq!(world.state.books().shortfall, Some(Amount::ZERO));
}

#[test]
fn deposits_to_a_forfeited_key_are_held_and_lost_and_neither_assets_nor_debts() {
    let mut world = bequeathing();
    world.unsigned.insert(Epoch(0));
    let before = world.state.books();
    let first = world.pay_late(50 * BTC);
    world.fail_a_bequest();
    assert!(
        world.state.books().shortfall > Some(sats(49 * BTC)) && world.state.vault().flights().count() == 1
    );
    world.vote(Action::Forfeit { epoch: Epoch(0) });
    let second = world.pay_late(BTC);
    world.hand_over_to(8..12);
    world.bequeath();

    let books = world.state.books();
    assert_eq!((books.lost.count, books.lost.amount, books.held.count), (2, sats(51 * BTC), 0));
    assert_eq!((books.liabilities(), books.shortfall), (before.liabilities(), Some(Amount::ZERO)));
    assert!(books.assets() <= before.assets() && books.frozen_held == Amount::ZERO && world.state.recount());
    assert_eq!(
        (world.state.key_state(Epoch(0)), world.state.vault().flights().count()),
        (KeyState::Forfeited, 0)
    );
    assert!(world.share_of(0, 0).is_none());
    for held in [first, second].map(|deposit| world.state.held_deposit(&deposit).unwrap()) {
        assert!(
            world.state.is_lost_deposit(&held.deposit, held.reason)
                && !world.state.releasable().contains(held)
        );
    }
}

#[test]
fn no_key_is_forfeited_that_a_committee_holds_or_that_other_money_needs() {
    let mut world = bequeathing();
    let objection = |world: &World, epoch| {
        world.state.check_motion(&world.motion(Action::Forfeit { epoch: Epoch(epoch) })).err()
    };
    world.unsigned.insert(Epoch(0));
    world.pay_late(BTC);
    world.hand_over_to(8..12);
    assert_eq!(objection(&world, 0), None);
    assert_eq!(objection(&world, 1), Some(Objection::NotEmptied(Epoch(1))), "a move is on its way there");
    world.bequeath();
    for epoch in 0..4 {
        assert_eq!(objection(&world, epoch), Some(Objection::NotForfeitable(Epoch(epoch))));
    }
}

/// Its holders had signed it, and had kept that from the log.
#[test]
fn a_cancelled_move_that_is_mined_after_all_is_held_and_counted_once() {
    let mut world = bequeathing();
    world.unsigned.insert(Epoch(0));
    let late = world.pay_late(BTC);
    let planned = world.planned().next_back().unwrap().clone();
    world.vote(Action::ReleaseLate(federation::Height(u64::MAX)));
    world.vote(Action::Forfeit { epoch: Epoch(0) });
    let before = world.state.books();
    world.mine_these(vec![planned.unsigned()]);
    world.advance(20);
    let (after, arrived) = (world.state.books(), sats(BTC) - planned.cost());
    assert_eq!((after.balances, after.held.amount), (before.balances, arrived));
    assert!(
        !world.state.releasable().contains(world.state.held_deposit(&late).unwrap()) && world.state.recount()
    );
}
