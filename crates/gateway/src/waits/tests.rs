use federation::Amount;

use super::*;
use crate::{
    index::{
        Index,
        tests::{payout, request},
    },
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

    fn arrive(&mut self, number: u64, ms: u64) -> (Key, RequestId) {
        let name = (request(number).account, request(number).id);
        self.0.arrived(name, self.at(ms));
        name
    }

    /// It takes 50 ms to get here.
    fn block(&mut self, second: u64, events: Vec<Event>) {
        let ms = 1_000 * second + 50;
        self.0.take(&testing::update(second, &[], events), (self.at(ms), Timestamp(ms)), false);
    }

    fn pace_after(&mut self, seconds: std::ops::Range<u64>) -> Pace {
        seconds.for_each(|second| self.0.advance(self.at(1_000 * second + 50)));
        self.0.pace()
    }
}

fn accepted(number: u64) -> Event {
    Event::Accepted { request: request(number), sequence: Sequence(number), fee: Amount::ZERO, parts: 1 }
}

#[test]
fn a_wait_runs_from_the_first_try_and_its_stages_add_up() {
    let mut it = Clocked::new();
    let name = it.arrive(0, 100);
    it.0.left(&name, Some(it.at(110)));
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
    let (refused, given_up) = (it.arrive(0, 0), it.arrive(1, 0));
    it.0.left(&refused, None);
    it.0.left(&given_up, Some(it.at(10)));
    assert!((1..40).all(|second| it.pace_after(second..second + 1).wait.is_none()));
    assert!(it.0.arrivals.is_empty());
}
