//! The cut, and what must not add up across it.

use federation::{
    Digest, Epoch, Event, Genesis, Params, Position, Rules, State, Term,
    ceremony::AbortReason,
    cut::{BadCut, BadStop, Cut, SignedCut, Stop},
    succession::Succession,
    volume::BadAmendment,
};

use crate::{
    amendments::replicas,
    world::{World, hash_at},
};

impl World {
    /// These members' stops at the last block.
    fn stops(&self, members: impl IntoIterator<Item = usize>) -> Vec<Stop> {
        let (state, hash) = (&self.state, Digest(hash_at(self.now)));
        let stop = |it: usize| {
            Stop::sign(state.id(), state.term(), state.position(), hash, &self.members[it].identity)
        };
        members.into_iter().map(stop).collect()
    }

    fn draft(&self) -> Cut {
        Cut { replicas: replicas(2..6), ..self.state.cut(&hash_at(self.now)) }
    }

    fn signed_cut(
        &self,
        cut: Cut,
        stops: Vec<Stop>,
        custodians: impl IntoIterator<Item = usize>,
    ) -> SignedCut {
        let approve = |it: usize| cut.approve(self.state.id(), &self.members[it].custodian);
        SignedCut { approvals: custodians.into_iter().map(approve).collect(), cut, stops }
    }

    /// Judges a cut after the last block.
    fn judge(&self, stops: Vec<Stop>, custodians: impl IntoIterator<Item = usize>) -> Result<(), BadCut> {
        self.state.check_cut(&self.signed_cut(self.draft(), stops, custodians), |_, _| false)
    }

    pub fn cut(&mut self) -> Vec<Event> {
        let cut = self.draft();
        self.state.check_unsigned_cut(&cut).unwrap();
        self.now = self.now + 1;
        let hash = hash_at(self.now);
        self.add_block(Vec::new(), |state| state.apply_cut(&hash, &cut))
    }

    /// Each transaction that has been planned, as its lock time.
    fn lock_times(&self) -> Vec<u32> {
        let flights = self.state.vault().flights().map(|flight| flight.planned.unsigned());
        flights
            .inspect(|it| assert!(!it.is_lock_time_enabled()))
            .map(|it| it.lock_time.to_consensus_u32())
            .collect()
    }
}

fn bad_stop(member: &str, why: BadStop) -> Result<(), BadCut> {
    Err(BadCut::Stop(member.into(), why))
}

#[test]
fn a_cut_takes_a_threshold_of_stops_and_of_approvals() {
    let world = World::small();
    assert_eq!(world.judge(world.stops(0..3), 1..4), Ok(()));
    let too_few = BadCut::Stops { epoch: Epoch(0), count: 2, needed: 3 };
    assert_eq!(world.judge(world.stops(0..2), 1..4), Err(too_few));
    assert_eq!(world.judge(world.stops([0, 1, 1]), 1..4), bad_stop("s1", BadStop::Repeated));
    assert!(matches!(world.judge(world.stops([0, 1, 5]), 1..4), Err(BadCut::Stop(_, BadStop::Stranger))));

    assert_eq!(world.judge(world.stops(0..3), 1..3), Err(BadCut::Approvals { count: 2, needed: 3 }));
    for odd in [2, 5] {
        let refusal = BadCut::Approval(world.members[odd].card.custodian);
        assert_eq!(world.judge(world.stops(0..3), [1, 2, odd]), Err(refusal));
    }
}

#[test]
fn no_signature_serves_another_cut_or_another_anchor() {
    let mut world = World::small();
    let low = world.clone();
    world.step();
    let mut lowered = world.stops(0..3);
    lowered.iter_mut().for_each(|it| (it.position, it.hash) = (low.draft().position, low.draft().hash));
    assert_eq!(low.judge(lowered, 0..3), bad_stop("s0", BadStop::Signature));

    let mut signed = world.signed_cut(world.draft(), world.stops(0..3), 0..3);
    assert_eq!(SignedCut::from_bytes(&signed.to_bytes()).as_ref(), Some(&signed));
    assert_eq!(low.state.check_cut(&signed, |_, _| true), Err(BadCut::Elsewhere));
    signed.cut.replicas = replicas(6..10);
    assert!(matches!(world.state.check_cut(&signed, |_, _| true), Err(BadCut::Approval(_))));
}

#[test]
fn a_cut_keeps_every_anchor_that_it_counts() {
    let mut world = World::small();
    let (low, mut fork) = (world.clone(), world.clone());
    world.step();
    fork.step_by(1);
    assert_eq!(world.judge([low.stops(0..2), world.stops([2])].concat(), 0..3), Ok(()));
    let position = world.state.position();
    let verdict = low.judge([low.stops(0..2), world.stops([2])].concat(), 0..3);
    assert_eq!(verdict, bad_stop("s2", BadStop::Beyond(position)));
    let verdict = world.judge([world.stops(0..2), fork.stops([2])].concat(), 0..3);
    assert_eq!(verdict, bad_stop("s2", BadStop::Branch(position)));
}

#[test]
fn an_anchor_that_the_state_has_forgotten_counts_only_if_the_log_shows_it() {
    let mut world = World::small();
    let old = world.stops([0]);
    (0..4_100).for_each(|_| drop(world.step_by(1)));
    let signed = world.signed_cut(world.draft(), [old.clone(), world.stops(1..3)].concat(), 0..3);
    assert_eq!(
        world.state.check_cut(&signed, |_, _| false),
        bad_stop("s0", BadStop::Branch(old[0].position))
    );
    assert_eq!(
        world.state.check_cut(&signed, |at, hash| (at, *hash) == (old[0].position, old[0].hash)),
        Ok(())
    );
}

/// Its member has moved on since, and may have confirmed more.
#[test]
fn a_stop_of_an_earlier_term_does_not_count() {
    let mut world = World::small();
    let old = world.stops([0]);
    world.cut();
    let verdict = world.judge([old, world.stops(1..3)].concat(), 0..3);
    assert_eq!(verdict, bad_stop("s0", BadStop::Term(Term(0), Term(1))));
    assert_eq!(world.judge(world.stops(0..3), 0..3), Ok(()), "replicas that never start can be cut away");
}

#[test]
fn a_cut_is_held_to_what_an_amendment_may_change() {
    let world = World::small();
    let judge = |cut| world.state.check_unsigned_cut(&cut).unwrap_err();
    assert_eq!(judge(Cut { volume: 1, ..world.draft() }), BadCut::Elsewhere);
    let skipping = judge(Cut { rules: Rules(9), ..world.draft() });
    assert!(matches!(skipping, BadCut::Amendment(BadAmendment::SkippedRules(_))));
    let empty = judge(Cut { replicas: Vec::new(), ..world.draft() });
    assert!(matches!(empty, BadCut::Amendment(BadAmendment::Size { .. })));
    let mut weak = world.draft();
    weak.replicas[0].key = [0; 32];
    assert!(matches!(judge(weak), BadCut::Amendment(BadAmendment::Key(_))));

    let unfounded = World::unfounded(Params::default(), 0);
    assert_eq!(unfounded.judge(unfounded.stops(0..4), 0..4), Err(BadCut::Unfounded));
}

#[test]
fn what_was_accepted_is_paid_and_a_lock_time_is_the_term_of_its_plan() {
    let mut world = World::small();
    world.wait(2_000);
    for _ in 0..2 {
        world.withdraw(10_000);
        world.step();
    }
    assert_eq!((world.lock_times(), world.state.books().unsettled.count), (vec![0], 2));
    let (time, params) = (world.state.now(), world.state.params().clone());
    world.cut();
    assert_eq!((world.state.term(), world.state.term_start()), (Term(1), world.state.position()));
    assert_eq!((world.state.now(), world.state.params()), (time, &params));
    assert_eq!((world.state.volume().number, &world.state.volume().replicas), (1, &replicas(2..6)));
    assert_eq!(world.lock_times(), [0, 1]);

    let at_once =
        |term| world.state.confirms_by_signing(Epoch(0), Term(term))(&world.members[0].card.identity);
    assert_eq!([at_once(0), at_once(1)], [false, true]);
    assert!(world.state.is_snapshot_due());
    world.state = world.state.restore(&world.state.snapshot()).unwrap();
    world.settle();
    assert_eq!((world.state.term(), world.state.books().unsettled.count), (Term(1), 0));
}

#[test]
fn a_cut_aborts_the_ceremony_and_another_can_follow() {
    let mut world = World::small();
    world.vote(world.rotation(4..8));
    world.play_phase();
    let events = world.cut();
    assert!(events.iter().any(|it| matches!(it, Event::CeremonyAborted { reason: AbortReason::Cut, .. })));
    world.rotate(4..8);
    assert_eq!(world.state.active().unwrap().epoch, Epoch(1));
}

#[test]
fn in_a_handover_a_cut_takes_both_committees_and_the_relief_takes_reports_of_one_term() {
    let mut world = World::small();
    world.rotate(4..9);
    world.reports_of([0, 1]);
    assert_eq!(
        world.judge(world.stops(4..9), 4..8),
        Err(BadCut::Stops { epoch: Epoch(0), count: 0, needed: 3 })
    );
    assert_eq!(
        world.judge(world.stops(0..7), 4..8),
        Err(BadCut::Stops { epoch: Epoch(1), count: 3, needed: 4 })
    );
    assert!(matches!(world.judge(world.stops(1..8), 0..4), Err(BadCut::Approval(_))));
    assert_eq!(world.judge(world.stops(1..8), 4..8), Ok(()));

    world.cut();
    let due = world.state.unreported_activation(&world.members[0].card.identity);
    assert_eq!(due, Some(world.state.position()), "it must report again");
    world.reports_of([2, 3]);
    assert_eq!(world.confirming_sizes(), [4, 5]);
    world.reports_of([0]);
    assert_eq!(world.confirming_sizes(), [5]);

    world.cut();
    assert!(world.state.has_relieved(Epoch(0)), "a relief outlasts a cut");
    assert_eq!(world.judge(world.stops(4..8), 4..8), Ok(()));
}

#[test]
fn reports_of_two_terms_confirm_nothing_and_prove_no_sheet() {
    let mut world = World::small();
    let genesis = Genesis::parse(&world.genesis).unwrap();
    let proven = |world: &World| world.state.proof().map(|it| it.sheet(&genesis).unwrap().position);
    world.report();
    world.step_by(5_000);
    assert!(world.state.wanted_sheet().is_some());
    let (before, late) = (proven(&world), world.honest_report());
    world.reports_of([0, 1]);
    world.cut();
    assert_eq!(world.state.wanted_sheet(), None);
    world.say(3, federation::Statement::Report(late));
    world.reports_of([2]);
    assert_eq!((world.state.confirmed_by_reports(), proven(&world)), (Position(0), before));

    world.step_by(5_000);
    world.reports_of(0..3);
    assert!(world.state.confirmed_by_reports() > world.state.term_start());
    assert!(proven(&world) > Some(world.state.term_start()), "a depositor needs nothing new");
}

#[test]
fn the_succession_follows_a_cut_by_its_vote() {
    let mut world = World::small();
    world.vote(world.rotation(4..8));
    let genesis = State::new(&Genesis::parse(&world.genesis).unwrap(), Default::default());
    let mut succession = Succession::after(&genesis);
    world.log.iter().for_each(|(time, entries)| succession.apply(&hash_at(*time), *time, entries));

    assert!(matches!(
        succession.check_cut(&world.signed_cut(world.draft(), vec![], 4..8)),
        Err(BadCut::Approval(_))
    ));
    let signed = world.signed_cut(world.draft(), vec![], 0..3);
    assert_eq!(succession.check_cut(&signed), Ok(()));
    world.cut();
    succession.apply_cut(&hash_at(world.now), &signed.cut);

    let seen = world.log.len();
    world.rotate(4..8);
    world.amend(|it| it.replicas = replicas(3..7));
    world.log[seen..].iter().for_each(|(time, entries)| succession.apply(&hash_at(*time), *time, entries));
    assert!(succession.volumes().eq(world.state.volumes()) && world.state.volume().number == 2);
}
