use std::{ops::Range, time::Duration};

use federation::{Amount, Request};
use parking_lot::Mutex;

use super::{
    arrivals::{End, Id},
    attempt::Attempt,
    *,
};
use crate::{
    index::{
        Index,
        tests::{payout, request},
    },
    problem::Fault,
    testing,
};

/// A history whose log makes a block at each second, and the time at which that began.
struct Clocked(WaitHistory, Instant);

impl Clocked {
    fn new() -> Self {
        let (folder, start) = (tempfile::tempdir().unwrap(), Instant::now());
        let index = Index::open(folder.path()).unwrap();
        Self(WaitHistory::resume(&testing::state(0, &[]), &index.snapshot(), start), start)
    }

    fn at(&self, ms: u64) -> Instant {
        self.1 + Duration::from_millis(ms)
    }

    fn arrive(&mut self, number: u64, ms: u64) {
        self.0.arrivals.valid(id(number), name(number), self.at(ms));
    }

    /// A try that came at that time ends 10 ms later.
    fn leave(&mut self, number: u64, ms: u64, end: End) {
        self.0.arrivals.left(id(number), name(number), (self.at(ms), self.at(ms + 10)), end);
    }

    /// Accepts these in the block of that second, and pays them in the next.
    fn pay(&mut self, numbers: Range<u64>, second: u64) -> Pace {
        self.block(second, numbers.clone().map(accepted).collect());
        self.block(second + 1, vec![Event::Broadcast { transaction: payout(numbers) }]);
        self.pace_after(second + 2..second + 3)
    }

    /// It takes 50 ms to get here.
    fn block(&mut self, second: u64, events: Vec<Event>) {
        let ms = 1_000 * second + 50;
        self.0.take(&testing::update(second, &[], events), (self.at(ms), Timestamp(ms)), false);
    }

    fn pace_after(&mut self, seconds: Range<u64>) -> Pace {
        seconds.for_each(|second| self.0.advance(self.at(1_000 * second + 50)));
        self.0.pace()
    }
}

/// Those from 100 on have an account each, and all others share one.
fn asked(number: u64) -> Request {
    let account = if number < 100 { request(number).account } else { Key([number as u8; 32]) };
    Request { account, ..request(number) }
}

fn id(number: u64) -> Id {
    (asked(number).account, asked(number).id)
}

fn name(number: u64) -> [u8; 32] {
    [number as u8; 32]
}

fn accepted(number: u64) -> Event {
    Event::Accepted { request: asked(number), sequence: Sequence(number), fee: Amount::ZERO, parts: 1 }
}

fn figures(wait: Option<Wait>) -> Option<(u64, u64, u64)> {
    wait.map(|it| (it.count, it.p50_ms, it.p99_ms))
}

#[test]
fn a_wait_runs_from_the_first_try_and_its_stages_add_up() {
    let mut it = Clocked::new();
    it.leave(0, 100, End::NoRoom);
    it.arrive(0, 700);
    it.block(1, vec![accepted(0)]);
    it.block(2, vec![Event::Planned { transaction: payout(0..1) }]);
    it.block(3, Vec::new());
    it.block(4, vec![Event::Broadcast { transaction: payout(0..1) }]);
    let Pace { wait, busiest, .. } = it.pace_after(5..8);
    let Wait { count, p50_ms, stages_ms, stage, .. } = wait.unwrap();
    assert_eq!(Vec::from_iter(stages_ms.into_values()), [600, 300, 1_000, 2_000, 0]);
    assert_eq!((count, p50_ms, stage, busiest), (1, 3_900, Stage::Signing, vec![(request(0).account, 1)]));
}

#[test]
fn waits_grow_while_no_block_comes_and_the_alarm_ends_after_them() {
    let mut it = Clocked::new();
    it.block(1, vec![accepted(0)]);
    assert!(!it.pace_after(2..4).is_slow);
    let Pace { wait, is_slow, .. } = it.pace_after(4..22);
    assert_eq!((wait.map(|it| (it.overdue, it.p99_ms)), is_slow), (Some((1, 20_000)), true));
    it.block(22, vec![Event::Broadcast { transaction: payout(0..1) }]);
    assert!(!it.pace_after(23..33).is_slow && it.pace_after(33..35).wait.is_none());
}

#[test]
fn a_request_that_is_refused_or_given_up_counts_for_nothing() {
    let mut it = Clocked::new();
    for (number, end) in [(0, End::Answered), (1, End::Pending)] {
        it.arrive(number, 0);
        it.leave(number, 0, end);
    }
    assert!((1..40).all(|second| it.pace_after(second..second + 1).wait.is_none()));
    assert!(it.0.arrivals.is_empty());
}

#[test]
fn junk_that_keeps_coming_back_never_waits() {
    let (Clocked(history, start), knows_no_account) = (Clocked::new(), testing::state(0, &[]));
    let (waits, busy) = (Mutex::new(history), Fault::Busy.at(knows_no_account.position()));
    for came in (0..20).map(|second| start + Duration::from_secs(second)) {
        let (mut unchecked, mut signed) = (Attempt::new(&waits, came), Attempt::new(&waits, came));
        unchecked.begin(&asked(0), name(0));
        unchecked.end(Some(&busy));
        signed.begin(&asked(1), name(1));
        signed.is_signed(&asked(1), &knows_no_account);
        waits.lock().advance(came + Duration::from_secs(1));
        signed.end(Some(&busy));
        assert_eq!(waits.lock().pace().wait, None);
    }
}

#[test]
fn no_copy_or_forgery_of_a_request_changes_its_wait() {
    let mut it = Clocked::new();
    let forged = |it: &mut Clocked, ms, end| it.0.arrivals.left(id(0), name(1), (it.at(ms), it.at(ms)), end);
    forged(&mut it, 0, End::NoRoom);
    it.arrive(0, 1_400);
    // Nor do forgeries make a flood of its account.
    (10..20).for_each(|number| it.leave(number, 1_450, End::NoRoom));
    forged(&mut it, 1_500, End::Answered);
    // Whoever sent this copy hangs up.
    it.arrive(0, 1_600);
    it.leave(0, 1_600, End::Pending);
    let Pace { wait, flooding, .. } = it.pay(0..1, 2);
    assert_eq!((figures(wait), flooding), (Some((1, 1_600, 1_600)), None));
}

#[test]
fn a_flood_waits_apart_from_the_others() {
    let flooded = || {
        let mut it = Clocked::new();
        it.arrive(0, 0);
        it.leave(0, 0, End::NoRoom);
        (0..100).for_each(|number| it.arrive(number, 0));
        it
    };
    let mut it = flooded();
    assert!(!it.pace_after(1..5).is_slow);
    it.arrive(100, 4_900);
    let Pace { wait, flooding, busiest, withdrawals, .. } = it.pay(0..101, 5);
    assert_eq!((figures(wait), figures(flooding)), (Some((101, 1_100, 1_100)), Some((100, 6_000, 6_000))));
    assert_eq!((busiest[0], withdrawals), ((asked(0).account, 100), 101));

    // If nobody else asks, it still shows that nothing is signed.
    let mut it = flooded();
    it.block(5, (0..100).map(accepted).collect());
    let Pace { wait, is_slow, .. } = it.pace_after(6..12);
    assert_eq!((figures(wait), is_slow), (Some((0, 6_000, 6_000)), true));
}

#[test]
fn an_account_floods_only_in_a_crowd_and_by_asking_often() {
    for (end, gap_ms, floods) in
        [(End::NoRoom, 100, true), (End::Pending, 100, false), (End::NoRoom, 3_000, false)]
    {
        let mut it = Clocked::new();
        it.arrive(100, 0);
        it.leave(100, 0, end);
        (0..6).for_each(|number| it.arrive(number, number * gap_ms));
        assert_eq!(it.pay(0..6, 16).flooding.is_some(), floods);
    }
}

#[test]
fn requests_that_came_here_stand_for_all_unless_they_are_few() {
    for (ours, expected) in [(10, (50, 1_400, 1_400)), (1, (50, 1_000, 1_400))] {
        let mut it = Clocked::new();
        (100..100 + ours).for_each(|number| it.arrive(number, 600));
        assert_eq!(figures(it.pay(100..150, 1).wait), Some(expected));
    }
}
