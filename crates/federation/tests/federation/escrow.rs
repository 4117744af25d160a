//! A key outlasts n − t liars whoever was absent, and a ceremony neither waits for stragglers nor shuts them out.

use std::ops::Range;

use federation::{
    Epoch, Event, MemberIndex, MemberSet, Statement,
    ceremony::{AbortReason, Exclusion, Findings, Phase},
};
use threshold::keygen::{Escrow, misbehave};

use crate::world::World;

fn seats(range: Range<u16>) -> MemberSet {
    range.map(MemberIndex).collect()
}

impl World {
    fn set_up(&mut self, members: MemberSet, up: bool) {
        members.iter().for_each(|member| self.members[usize::from(member)].up = up);
    }

    fn deal_bad_shares(&mut self, dealers: MemberSet, victims: MemberSet) {
        let ceremony = self.ceremony();
        for dealer in dealers.iter() {
            let secret = &self.members[usize::from(dealer)].encryption;
            let dealing =
                misbehave::bad_shares_with_escrow(&ceremony.context, dealer, secret, victims, &mut self.rng);
            self.say(dealer.into(), Statement::Dealing { ceremony: ceremony.id, dealing });
        }
    }

    fn post_spoilt_escrows(&mut self, dealers: MemberSet) {
        let ceremony = self.ceremony();
        for dealer in dealers.iter() {
            let (dealing, members) = (&ceremony.dealings[&dealer], ceremony.unconfirmed(dealer));
            let secret = &self.members[usize::from(dealer)].encryption;
            let escrow = misbehave::spoilt_escrow(
                &ceremony.context,
                dealing,
                members,
                secret,
                usize::MAX,
                &mut self.rng,
            );
            self.say(
                dealer.into(),
                Statement::Escrow { ceremony: ceremony.id, escrow: escrow.unwrap().to_bytes() },
            );
        }
    }

    /// Members that lie as much as findings allow.
    fn contradict_every_escrow(&mut self, liars: MemberSet) {
        let all = self.ceremony().context.members().collect();
        let findings = Findings { valid_escrows: all, invalid_escrows: all, ..Findings::default() };
        liars.iter().for_each(|liar| self.say_verdict(liar.into(), findings, Vec::new()));
    }

    fn play_until_escrow(&mut self) {
        self.play_phase();
        self.play_phase();
        assert!(matches!(self.ceremony().phase, Phase::Escrow { .. }), "{:?}", self.ceremony().phase);
    }

    fn assert_activated(&self) {
        assert_eq!(self.state.active().unwrap().epoch, Epoch(1), "{:?}", self.ceremony().phase);
    }

    fn abort(&self) -> (AbortReason, MemberSet) {
        let Phase::Aborted { reason, failed } = &self.ceremony().phase else { panic!("it has not aborted") };
        (*reason, failed.iter().copied().collect())
    }

    fn excluded_for(&self, reason: Exclusion) -> MemberSet {
        self.ceremony().excluded.iter().filter(|it| *it.1 == reason).map(|it| *it.0).collect()
    }

    fn elapsed_ms(&self) -> u64 {
        self.state.uptime().since(self.ceremony().began.unwrap())
    }
}

#[test]
fn liars_that_cheat_the_absent_and_then_fall_silent_cannot_freeze_the_key() {
    // The first three are the default: n − t are away, and as many liars are among the t that prove their shares.
    let cases = [(4, 1, 3), (7, 2, 5), (16, 5, 11), (16, 3, 13), (16, 5, 13), (25, 8, 19)];
    for (size, liars, min_ready) in cases {
        let (mut world, liars, away) = (
            World::rotating_to_needing(size.into(), Some(min_ready)),
            seats(0..liars),
            seats(min_ready..size),
        );
        world.set_up(away, false);
        world.deal_bad_shares(liars, away);
        world.finish_ceremony();
        world.assert_activated();
        assert!(liars.iter().all(|liar| world.ceremony().dealings.contains_key(&liar)));

        world.set_up(away, true);
        world.set_up(liars, false);
        world.state = world.state.restore(&world.state.snapshot()).unwrap();
        let (key, signature) = (world.ceremony().key().unwrap().output_key(), world.sign_together([7; 32]));
        assert!(threshold::verify(&key, &[7; 32], &signature.unwrap()));
    }
}

#[test]
fn a_returning_victim_names_the_cheat_once_and_only_that_escrow_is_kept() {
    let mut world = World::rotating_to(16);
    world.set_up(seats(15..16), false);
    world.deal_bad_shares(seats(2..3), seats(15..16));
    world.finish_ceremony();
    let key = world.state.active().unwrap().group_key;
    assert_eq!(world.ceremony().escrows.len(), 15);
    world.give_verdict(MemberIndex(15), 15);
    world.give_verdict(MemberIndex(15), 15);
    world.prove(MemberIndex(15), 15);
    world.step();
    assert_eq!(
        world.count(|event| matches!(event, Event::DealerCheated { dealer, .. } if dealer == "s2")),
        1
    );
    let ceremony = world.ceremony();
    assert_eq!((ceremony.ready.len(), world.state.active().unwrap().group_key), (16, key));
    assert_eq!(Vec::from_iter(ceremony.escrows.keys()), [&MemberIndex(2)]);
    assert!(ceremony.share(MemberIndex(15), &world.members[15].encryption).is_ok());
}

#[test]
fn a_member_that_accuses_itself_at_the_last_moment_undoes_no_proof() {
    let mut world = World::rotating_to(7);
    world.deal_bad_shares(seats(6..7), seats(6..7));
    world.play_phase();
    world.set_up(seats(6..7), false);
    world.say_verdict(6, Findings { good_shares: seats(0..7), ..Findings::default() }, Vec::new());
    world.play_phase();
    (0..6).for_each(|seat| world.prove(MemberIndex(seat), seat.into()));
    world.wait(9_500);
    world.give_verdict(MemberIndex(6), 6);
    world.step();
    assert_eq!((world.ceremony().ready.len(), world.state.watched_keys().len()), (6, 2));
    world.prove_key();
    world.step();
    world.assert_activated();
    assert_eq!(world.ceremony().cheats, [MemberIndex(6)].into());
}

#[test]
fn with_everyone_present_there_is_no_escrow_and_every_dealer_counts() {
    let mut world = World::rotating_to(16);
    world.finish_ceremony();
    assert_eq!(world.count(|event| matches!(event, Event::EscrowOpened { .. })), 0);
    assert_eq!(world.ceremony().dealings.len(), 16);
}

#[test]
fn absent_members_cost_no_deadline() {
    for away in [15..16, 13..16] {
        let mut world = World::rotating_to(16);
        world.set_up(seats(away), false);
        world.finish_ceremony();
        world.assert_activated();
        assert!(world.elapsed_ms() < world.state.params().phase_deadline_ms / 4, "{}", world.elapsed_ms());
    }
}

#[test]
fn a_dealer_that_withholds_its_escrow_holds_nothing_up() {
    let mut world = World::rotating_to(16);
    world.set_up(seats(15..16), false);
    world.play_until_escrow();
    world.set_up(seats(0..1), false);
    world.finish_ceremony();
    world.assert_activated();
    assert!(world.elapsed_ms() < world.state.params().phase_deadline_ms / 4, "{}", world.elapsed_ms());
    assert!(!world.ceremony().dealings.contains_key(&MemberIndex(0)));
}

#[test]
fn liars_neither_pass_a_bad_escrow_nor_fail_a_good_one() {
    let (mut world, liars) = (World::rotating_to(16), seats(0..5));
    world.set_up(seats(15..16), false);
    world.deal_bad_shares(seats(0..4), seats(15..16));
    world.play_until_escrow();
    world.post_spoilt_escrows(seats(0..4));
    (4..15).for_each(|seat| world.escrow(MemberIndex(seat), seat.into()));
    world.contradict_every_escrow(liars);
    world.wait(1_000);
    let ceremony = world.ceremony();
    assert!(ceremony.excluded.is_empty() && !seats(0..5).iter().any(|liar| ceremony.is_sound(liar)));
    world.finish_ceremony();
    world.assert_activated();
    assert_eq!(world.excluded_for(Exclusion::InvalidEscrow), seats(0..4));
    assert_eq!(world.ceremony().dealings.len(), 11);
}

#[test]
fn liars_that_leave_too_few_dealers_are_named() {
    let (mut world, away) = (World::rotating_to(16), seats(13..16));
    world.set_up(away, false);
    world.deal_bad_shares(seats(0..4), away);
    world.play_until_escrow();
    world.post_spoilt_escrows(seats(0..2));
    world.set_up(seats(0..4), false);
    world.finish_ceremony();
    assert_eq!(world.excluded_for(Exclusion::InvalidEscrow), seats(0..2));
    assert_eq!(world.excluded_for(Exclusion::NoEscrow), seats(2..4));
    assert_eq!(world.abort(), (AbortReason::TooFewDealers, seats(0..4).iter().chain(away.iter()).collect()));
    assert!(matches!(world.withdraw(10_000), Event::Accepted { .. }));
}

#[test]
fn an_escrow_that_leaves_a_member_out_or_is_for_too_many_is_invalid() {
    let mut world = World::rotating_to(16);
    world.set_up(seats(14..16), false);
    world.play_until_escrow();
    let ceremony = world.ceremony();
    for (dealer, members) in [(0, seats(15..16)), (1, seats(10..16))] {
        let (dealing, secret) =
            (&ceremony.dealings[&MemberIndex(dealer)], &world.members[usize::from(dealer)].encryption);
        let escrow =
            Escrow::new(&ceremony.context, dealing, members, secret, &mut world.rng).unwrap().to_bytes();
        world.say(dealer.into(), Statement::Escrow { ceremony: ceremony.id, escrow });
    }
    world.say(2, Statement::Escrow { ceremony: ceremony.id, escrow: vec![0; 100] });
    world.finish_ceremony();
    world.assert_activated();
    assert_eq!(world.excluded_for(Exclusion::InvalidEscrow), seats(0..3));
}

/// The first `min_ready` to answer include five liars, which leaves eight good dealers of the eleven that it takes.
#[test]
fn liars_that_answer_first_shut_no_slow_dealer_out() {
    let (mut world, slow) = (World::rotating_to_needing(16, Some(13)), seats(13..16));
    world.set_up(slow, false);
    world.deal_bad_shares(seats(0..5), seats(5..6));
    world.play_until_escrow();
    world.wait(9_700 - world.elapsed_ms());
    world.set_up(slow, true);
    world.finish_ceremony();
    world.assert_activated();
    let ceremony = world.ceremony();
    assert_eq!(ceremony.excluded.keys().copied().collect::<MemberSet>(), seats(0..5));
    assert_eq!((ceremony.dealings.len(), ceremony.ready.len()), (11, 16));
}

#[test]
fn a_slow_member_whose_proof_is_needed_has_all_the_time_that_it_would_have_had() {
    let (mut world, slow) = (World::rotating_to_needing(16, Some(13)), seats(13..16));
    world.set_up(slow, false);
    world.play_until_escrow();
    world.play_phase();
    world.set_up(seats(0..3), false);
    world.wait(29_500 - world.elapsed_ms());
    world.set_up(slow, true);
    world.finish_ceremony();
    world.assert_activated();
}

/// Otherwise they could confirm their shares at the last moment, and honest dealers would seem to withhold escrows.
#[test]
fn members_that_withhold_their_verdicts_are_named_and_no_dealer_is() {
    let mut world = World::rotating_to(16);
    world.play_phase();
    world.set_up(seats(10..16), false);
    world.finish_ceremony();
    assert_eq!(world.abort(), (AbortReason::TooFewReady, seats(10..16)));
    assert!(world.ceremony().excluded.is_empty());
}

#[test]
fn no_dealer_is_given_up_on_while_escrows_are_still_coming() {
    let mut world = World::rotating_to(16);
    world.set_up(seats(13..16), false);
    world.play_until_escrow();
    for seat in 0..11 {
        world.wait(9_000);
        world.escrow(MemberIndex(seat), seat.into());
    }
    world.finish_ceremony();
    world.assert_activated();
}

#[test]
fn members_that_check_no_escrow_are_named() {
    let mut world = World::rotating_to(16);
    world.set_up(seats(13..16), false);
    world.play_until_escrow();
    (0..13).for_each(|seat| world.escrow(MemberIndex(seat), seat.into()));
    world.set_up(seats(4..13), false);
    world.finish_ceremony();
    assert_eq!(world.abort(), (AbortReason::TooFewReady, seats(4..16)));
}

#[test]
fn the_time_for_checking_grows_with_the_work() {
    let mut world = World::rotating_to(16);
    world.set_up(seats(13..16), false);
    world.play_until_escrow();
    let before = world.ceremony().deadline().unwrap();
    (0..13).for_each(|seat| world.escrow(MemberIndex(seat), seat.into()));
    world.step();
    assert_eq!(world.ceremony().deadline(), Some(before + 13 * 3 * 20));
}
