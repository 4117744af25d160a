//! How long withdrawals wait, and in which stage. It reads no clock.
//!
//! The log's own times give the stages from acceptance on. The last ends when the member that posts the signatures says that
//! its Bitcoin node took them, or when the reports do, if those come first. No member's word or clock can move a time beyond the blocks around it.

mod arrivals;
pub(crate) mod attempt;

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    time::Instant,
};

use client::api::{Stage, Wait, Waits, WithdrawalStatus};
use federation::{Event, Key, Planned, Sequence, State, Timestamp, settlement::Report, transaction::Payment};
use follower::Update;

use self::arrivals::Arrivals;
use crate::index::Snapshot;

const HISTORY_MS: u64 = 600_000;
/// What counts as now, beside the time for which a batch gathers, up to the longest.
const NOW_MS: u64 = 10_000;
const LONGEST_NOW_MS: u64 = 60_000;
/// A withdrawal is overdue this long after its batch should have let it go. That is twice what it takes around the world.
const OVERDUE_MS: u64 = 1_000;
/// Withdrawals are slow while a quarter were overdue in so many seconds of [`NOW_MS`]. A change of leader is over sooner.
const SLOW_SECONDS: usize = 3;
/// The requests that came here stand for all, if they are at least one in so many.
const SAMPLED: usize = 10;
const BUSIEST: usize = 3;

/// Kept in memory only. After a restart, the waits that have ended are those that the replay has brought back.
pub(crate) struct WaitHistory {
    /// The newest block's time, and when it came. So the log's clock runs on in a stall.
    clock: (Timestamp, Instant),
    gathering_ms: u64,
    arrivals: Arrivals,
    /// The state machine bounds their number.
    waiting: BTreeMap<Sequence, Accepted>,
    second: Timestamp,
    /// The waits that have just ended, each with its second.
    ended: VecDeque<(Timestamp, Sample)>,
    /// Each second, and whether it was slow.
    past: VecDeque<(Wait, bool)>,
    present: Pace,
}

/// How withdrawals fare now.
#[derive(Clone, Default)]
pub(crate) struct Pace {
    pub wait: Option<Wait>,
    /// The wait of the accounts that flood this gateway.
    pub flooding: Option<Wait>,
    pub is_slow: bool,
    /// The accounts with most of those withdrawals, each with its count. They are counted only in trouble.
    pub busiest: Vec<(Key, u64)>,
    /// Of how many in all.
    pub withdrawals: u64,
}

struct Accepted {
    time: Timestamp,
    /// The stage that it is in, and since when.
    stage: (Stage, Timestamp),
    sample: Sample,
}

/// One withdrawal's time in each stage. After a restart, its account is unknown.
#[derive(Clone, Copy, Default)]
struct Sample {
    account: Option<Key>,
    /// Whether it came to this gateway. Otherwise it counts from its acceptance.
    is_ours: bool,
    ms: [u64; Stage::ALL.len()],
}

impl Sample {
    /// Without the time that it spent behind its own account's flood.
    fn fair(mut self, arrivals: &Arrivals) -> Self {
        if arrivals.is_flooding(&self) {
            self.ms[..Stage::Batch as usize].fill(0);
        }
        self
    }
}

impl Accepted {
    fn new(time: Timestamp, sample: Sample) -> Self {
        Self { time, stage: (Stage::Batch, time), sample }
    }

    fn sample(&self, until: Timestamp) -> Sample {
        let (mut sample, (stage, since)) = (self.sample, self.stage);
        sample.ms[stage as usize] += until.since(since);
        sample
    }

    fn enter(&mut self, stage: Stage, at: Timestamp) {
        (self.sample, self.stage) = (self.sample(at), (stage, at.max(self.stage.1)));
    }
}

impl WaitHistory {
    /// Begins with the withdrawals that wait in `state`. One that is older than the index counts from where that begins.
    pub fn resume(state: &State, index: &Snapshot, now: Instant) -> Self {
        let flights = state.vault().flights();
        let unseen = flights.filter(|it| !it.orphaned && (it.passed || it.planned.number >= state.relayed()));
        // The state does not say whether the ledger had taken a payout before the custodians let others pass it.
        let has_left = |payment: &Payment| {
            let last_part = || index.parts(payment.sequence).last().map(|part| part.payout);
            let payout = index.payout(payment.sequence).or_else(last_part);
            payout.is_some_and(|it| it.status >= WithdrawalStatus::Broadcast)
        };
        let unseen = unseen.filter(|it| !(it.passed && it.planned.payments.last().is_some_and(has_left)));
        let accepted = |&Payment { sequence, .. }: &Payment, stage| {
            let next = index.accepted(sequence.0.checked_sub(1).map(Sequence), false).next();
            let time = next.filter(|it| it.0 == sequence.0).map_or(index.start().time, |(_, it)| it.time);
            (sequence, Accepted { time, stage: (stage, time), sample: Sample::default() })
        };
        let planned = unseen.flat_map(|flight| {
            let stage = if flight.signatures().is_some() { Stage::Bitcoin } else { Stage::Signing };
            flight.planned.payments.iter().map(move |it| accepted(it, stage))
        });
        let waiting = planned.chain(state.batched().map(|it| accepted(it, Stage::Batch))).collect();
        let (gathering_ms, arrivals, second, ended, past, present) = Default::default();
        Self { clock: (state.now(), now), gathering_ms, arrivals, waiting, second, ended, past, present }
    }

    /// Takes one block, at this Unix time. Only `live` waits go to the metrics, where a replay would look like a burst.
    pub fn take(&mut self, update: &Update, (now, unix): (Instant, Timestamp), live: bool) {
        let (state, time) = (&update.state, update.state.now());
        (self.clock, self.gathering_ms) = ((time, now), state.gathering_ms());
        for event in &update.events {
            match event {
                Event::Accepted { request, sequence, .. } => {
                    let elsewhere = Sample { account: Some(request.account), ..Sample::default() };
                    let mut sample =
                        self.arrivals.accepted(&(request.account, request.id), now).unwrap_or(elsewhere);
                    // The later stages count from the block's time, so its way to us is no part of this one.
                    let acceptance = &mut sample.ms[Stage::Acceptance as usize];
                    *acceptance = acceptance.saturating_sub(unix.since(time));
                    self.waiting.insert(*sequence, Accepted::new(time, sample));
                }
                Event::Planned { transaction } => self.enter(transaction, Stage::Signing, time),
                // A payout can settle before most members have reported it.
                Event::Broadcast { transaction } | Event::Settled { transaction, .. }
                    if ends(transaction).any(|it| self.waiting.contains_key(&it)) =>
                {
                    self.end(transaction, reported_taken(state, transaction).unwrap_or(time).min(time), live)
                }
                _ => {}
            }
        }
        for (poster, number, timing) in &update.timings {
            let Some(payout) = state.vault().flight(*number).map(|flight| &flight.planned) else { continue };
            let taken = Some(timing.taken_at.min(time)).filter(|at| at.0 > 0);
            let signed = Timestamp(taken.unwrap_or(time).0.saturating_sub(timing.verdict_ms.into()));
            self.enter(payout, Stage::Bitcoin, signed);
            // All members submit it at once, so it does not wait for one slow node.
            let is_slow = |report: &Report| report.delays()[0] > 0;
            let is_outrun =
                state.heard(poster).is_some_and(|it| is_slow(&it.report)) && !reports(state).all(is_slow);
            taken.into_iter().for_each(|at| self.end(payout, if is_outrun { signed } else { at }, live));
        }
        self.advance(now);
    }

    fn enter(&mut self, payout: &Planned, stage: Stage, at: Timestamp) {
        for sequence in ends(payout) {
            self.waiting.entry(sequence).and_modify(|it| it.enter(stage, at));
        }
    }

    fn end(&mut self, payout: &Planned, at: Timestamp, live: bool) {
        let histogram = live.then(|| metrics::histogram!("federation_withdrawal_wait_seconds"));
        for sample in ends(payout).filter_map(|it| Some(self.waiting.remove(&it)?.sample(at))) {
            histogram
                .iter()
                .for_each(|it| it.record(sample.fair(&self.arrivals).ms.iter().sum::<u64>() as f64 / 1e3));
            self.ended.push_back((self.second, sample));
        }
    }

    fn time(&self, now: Instant) -> Timestamp {
        self.clock.0 + (now - self.clock.1).as_millis() as u64
    }

    /// Sums the last second up, once it is over.
    pub fn advance(&mut self, now: Instant) {
        let time = self.time(now);
        if time.since(self.second) < 1_000 {
            return;
        }
        let asking = Vec::from_iter(self.arrivals.waiting(now));
        let unpaid = self.waiting.values().map(|it| it.sample(time)).chain(asking);
        let (flood, others): (Vec<_>, Vec<_>) =
            unpaid.filter(|it| self.is_overdue(it)).partition(|it| self.arrivals.is_flooding(it));
        let fair = flood.iter().map(|it| it.fair(&self.arrivals)).filter(|it| self.is_overdue(it));
        let overdue = Vec::from_iter(fair.chain(others.iter().copied()));

        let last = self.ended.iter().rev().take_while(|it| it.0 == self.second).map(|it| &it.1);
        self.past.extend(self.typical(last, &overdue));
        while self.past.pop_front_if(|(second, _)| time.since(second.time) > HISTORY_MS).is_some() {}
        let span_ms = LONGEST_NOW_MS.min(NOW_MS + self.gathering_ms);
        while self.ended.pop_front_if(|(second, _)| self.second.since(*second) + 1_000 > span_ms).is_some() {}

        let recent = self.past.iter().rev().take_while(|(it, _)| self.second.since(it.time) < NOW_MS);
        let (ended, mut counts) = (self.ended.iter().map(|it| &it.1), HashMap::<Key, u64>::new());
        let is_slow = recent.filter(|(_, is_slow)| *is_slow).count() >= SLOW_SECONDS;
        if is_slow || self.arrivals.is_crowded() {
            let accounts = ended.clone().chain(&flood).chain(&others).filter_map(|it| it.account);
            accounts.for_each(|it| *counts.entry(it).or_default() += 1);
        }
        let wait = self.typical(ended.clone(), &overdue).map(|(wait, _)| wait);
        let flooding = ended.filter(|it| self.arrivals.is_flooding(it));
        let counts_of_flood = (flooding.clone().count(), flood.len());
        let flooding = self.sum_up(flooding.chain(&flood).filter(|it| it.is_ours).copied(), counts_of_flood);
        let withdrawals = counts.values().sum();
        self.present = Pace {
            wait,
            flooding: flooding.map(|(wait, _)| wait),
            is_slow,
            withdrawals,
            busiest: busiest(counts),
        };
        self.second = Timestamp(time.0 - time.0 % 1_000);
    }

    /// Its time in each stage, less what its batch was meant to take.
    fn excess(&self, &Sample { mut ms, .. }: &Sample) -> [u64; Stage::ALL.len()] {
        ms[Stage::Batch as usize] = ms[Stage::Batch as usize].saturating_sub(self.gathering_ms);
        ms
    }

    fn is_overdue(&self, sample: &Sample) -> bool {
        self.excess(sample).iter().sum::<u64>() > OVERDUE_MS
    }

    /// What a client meets that floods nothing. Only a request that came here shows its whole wait, so those stand for all if they can.
    fn typical<'a>(
        &self,
        ended: impl Iterator<Item = &'a Sample> + Clone,
        overdue: &'a [Sample],
    ) -> Option<(Wait, bool)> {
        let (counts, all) = ((ended.clone().count(), overdue.len()), ended.chain(overdue));
        let modest = Vec::from_iter(all.clone().filter(|it| !self.arrivals.is_flooding(it)));
        let needs_all = SAMPLED * modest.iter().filter(|it| it.is_ours).count() < modest.len();
        let chosen = modest.into_iter().filter(|it| it.is_ours || needs_all).copied();
        self.sum_up(chosen, counts).or_else(|| self.sum_up(all.map(|it| it.fair(&self.arrivals)), counts))
    }

    /// The figures of these samples, which stand for so many ended and overdue waits, and whether a quarter of them are late.
    fn sum_up(
        &self,
        samples: impl Iterator<Item = Sample>,
        (count, overdue): (usize, usize),
    ) -> Option<(Wait, bool)> {
        let (mut waits, mut sums, mut late) = (Vec::new(), [(0, 0); Stage::ALL.len()], 0);
        for sample in samples {
            waits.push(sample.ms.iter().sum::<u64>());
            late += usize::from(self.is_overdue(&sample));
            for (sum, (ms, excess)) in sums.iter_mut().zip(sample.ms.iter().zip(self.excess(&sample))) {
                *sum = (sum.0 + ms, sum.1 + excess);
            }
        }
        let (all, max_ms) = (waits.len(), *waits.iter().max()?);
        let mut rank = |percent: usize| *waits.select_nth_unstable((all * percent).div_ceil(100) - 1).1;
        let wait = Wait {
            time: self.second,
            count: count as u64,
            overdue: overdue as u64,
            p50_ms: rank(50),
            p99_ms: rank(99),
            max_ms,
            stages_ms: Stage::ALL.map(|it| (it, sums[it as usize].0 / all as u64)).into(),
            stage: Stage::ALL.into_iter().max_by_key(|it| sums[*it as usize].1)?,
        };
        Some((wait, 4 * late >= all))
    }

    pub fn pace(&self) -> Pace {
        self.present.clone()
    }

    pub fn show(&self, state: &State, caught_up: bool, now: Instant) -> Waits {
        Waits {
            position: state.position(),
            caught_up,
            waiting: self.waiting.len() as u64,
            oldest_waiting_ms: self.waiting.values().next().map_or(0, |it| self.time(now).since(it.time)),
            now: self.present.wait.clone(),
            flooding: self.present.flooding.clone(),
            items: self.past.iter().map(|(second, _)| second.clone()).collect(),
        }
    }
}

/// The withdrawals whose waits end with this transaction. One in parts waits for its last.
fn ends(payout: &Planned) -> impl Iterator<Item = Sequence> {
    let is_last = payout.part.is_none_or(|part| part.index + 1 == part.count);
    payout.payments.iter().filter(move |_| is_last).map(|payment| payment.sequence)
}

/// Those of the active members that are present.
fn reports(state: &State) -> impl Iterator<Item = &Report> {
    let members = state.active().into_iter().flat_map(|it| &it.committee.members).map(|card| &card.identity);
    members.filter(|it| state.is_present(it)).filter_map(|it| Some(&*state.heard(it)?.report))
}

/// The median of the times at which the members say that their nodes took this payout.
fn reported_taken(state: &State, payout: &Planned) -> Option<Timestamp> {
    let mut times = Vec::from_iter(reports(state).filter_map(|it| it.taken_at(payout.number, state.now())));
    times.sort_unstable();
    times.get(times.len() / 2).copied()
}

/// The few highest counts, in falling order.
fn busiest(counts: HashMap<Key, u64>) -> Vec<(Key, u64)> {
    let mut most = Vec::new();
    for (account, count) in counts {
        most.insert(most.partition_point(|(other, its)| (its, other) > (&count, &account)), (account, count));
        most.truncate(BUSIEST);
    }
    most
}

#[cfg(test)]
mod tests;
