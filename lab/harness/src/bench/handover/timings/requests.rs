//! Single requests, stage by stage. Every stage runs between two stamps, and the wait comes from the ledger's record, so the
//! two can disagree.

use std::{collections::HashMap, ops::Range};

use federation::{Event, Purpose, RequestId, Sequence};
use service::stages::{Point, tag};

use super::{
    collect::ms,
    markdown::{Markdown, number},
    story::{Plan, Story, lengths},
    trace::Mark,
};
use crate::{
    bench::percentile,
    history::{ENDLESS, LogBlock, Wait},
};

const STAGES: [&str; 20] = [
    "in the client",
    "to a gateway",
    "in the gateway",
    "deferred, and sent again",
    "to the leader that proposes it",
    "admitted",
    "until a proposal that holds",
    "its batch waits for a block",
    "notarized",
    "final",
    "delivered to the coordinator",
    "applied",
    "synced",
    "earlier payouts are taken",
    "until a session opens",
    "sessions that did not finish first",
    "until the answers are in",
    "added up",
    "until it is submitted",
    "Bitcoin's node takes it",
];
const STEP_MS: f64 = 5_000.0;

/// The lengths of [`STAGES`], and the measured wait.
type Path = ([f64; STAGES.len()], f64);

/// The mean paths of the middle fifth of the waits, and of the slowest hundredth.
pub(super) struct Requests {
    typical: Path,
    slowest: Path,
    paid: usize,
    unpaid: usize,
}

#[derive(Default)]
struct Joined<'a> {
    accepted: HashMap<Sequence, (RequestId, &'a LogBlock)>,
    /// The last block that did so.
    deferred: HashMap<RequestId, &'a LogBlock>,
    /// The payout, or the last of them, and the number of the one before it.
    paid: HashMap<Sequence, (&'a Plan<'a>, Option<u64>)>,
}

impl Requests {
    pub fn of(story: &Story, waits: &[Wait]) -> Self {
        let (mut joined, mut before) = (Joined::default(), None);
        for (block, event) in story.history.events() {
            match event {
                Event::Accepted { request, sequence, .. } => {
                    joined.accepted.insert(*sequence, (request.id, block));
                }
                Event::Deferred { request, .. } => _ = joined.deferred.insert(request.id, block),
                _ => {}
            }
        }
        for (number, plan) in story.plans.iter().filter(|(_, it)| it.planned.purpose == Purpose::Payout) {
            joined.paid.extend(plan.planned.payments.iter().map(|it| (it.sequence, (plan, before))));
            before = Some(*number);
        }
        let mut paid = Vec::from_iter(waits.iter().filter(|it| it.wait_ms < ENDLESS));
        paid.sort_by(|a, b| a.wait_ms.total_cmp(&b.wait_ms));
        let mean = |from: usize, to: usize| {
            let some = &paid[paid.len() * from / 100..(paid.len() * to).div_ceil(100)];
            let (mut stages, mut wait, count) = ([0.0; STAGES.len()], 0.0, some.len() as f64);
            for it in some {
                let own = joined.stages(story, it).unwrap_or_default();
                stages.iter_mut().zip(own).for_each(|(sum, length)| *sum += length / count);
                wait += it.wait_ms / count;
            }
            (stages, wait)
        };
        Self {
            typical: mean(40, 60),
            slowest: mean(99, 100),
            paid: paid.len(),
            unpaid: waits.len() - paid.len(),
        }
    }

    pub fn write(&self, out: &mut Markdown) {
        out.heading("Single requests");
        out.say(format!(
            "These are means in ms, over the middle fifth of the {} waits and over the slowest 1%. Another {} requests were refused or \
             never paid. Each stage runs between two stamps, and counts from when all above it have ended. The wait is from the \
             ledger's record. Time beside a missing stamp is unexplained.",
            self.paid, self.unpaid
        ));
        let both = |name: &str, cell: &dyn Fn(&Path) -> String| {
            vec![name.into(), cell(&self.typical), cell(&self.slowest)]
        };
        let sum = |path: &Path| path.0.iter().sum::<f64>();
        let left = |path: &Path| {
            format!("{} ({:.1}%)", number(path.1 - sum(path)), 100.0 * (1.0 - sum(path) / path.1))
        };
        let stages = STAGES.iter().enumerate().map(|(stage, name)| both(name, &|path| number(path.0[stage])));
        let totals = [
            both("**all stages**", &|path| number(sum(path))),
            both("**the measured wait**", &|path| number(path.1)),
            both("unexplained", &left),
        ];
        out.table(["Stage", "Typical", "Slowest 1%"], stages.chain(totals));
    }

    /// The stages in which the slowest lost most against the typical.
    pub fn why_slowest(&self) -> String {
        let mut lost =
            Vec::from_iter((0..STAGES.len()).map(|it| (self.slowest.0[it] - self.typical.0[it], STAGES[it])));
        lost.sort_by(|a, b| b.0.total_cmp(&a.0));
        let worst = lost[..3].iter().map(|(length, name)| format!("{} in \"{name}\"", number(*length)));
        format!(
            "They waited {} ms more than the typical: {}",
            number(self.slowest.1 - self.typical.1),
            Vec::from_iter(worst).join(", ")
        )
    }
}

impl Joined<'_> {
    fn stages(&self, story: &Story, wait: &Wait) -> Option<[f64; STAGES.len()]> {
        let (trace, time) = (story.trace, |mark: Option<Mark>| mark.map(|it| it.time));
        let ((id, accepted), (plan, before)) =
            (self.accepted.get(&wait.sequence?)?, self.paid.get(&wait.sequence?)?);
        let (request, block, scheduled) = (tag(id.as_bytes()), tag(&plan.block.hash), ms(wait.scheduled_us));

        let passes = trace.marks(Point::PassedOn, request);
        let deferred = self.deferred.get(id).filter(|it| it.position < accepted.position);
        let since = deferred.map_or(f64::MIN, |block| story.time_of(block));
        let passed = passes.iter().find(|it| it.time >= since).or(passes.last()).copied();
        let proposal = story.proposal(accepted);
        let at_leader = |point| {
            let is_before = |it: &&Mark| proposal.is_some_and(|at| it.node == at.node && it.time <= at.time);
            trace.marks(point, passed?.detail).iter().rfind(is_before).map(|it| it.time)
        };

        let is_final = time(trace.first(Point::Final, block));
        let signing = story.signing(plan.planned.number.0);
        let at_coordinator = |point| time(trace.at(signing?.coordinator, point, block));
        // The first payout that we saw had no other to wait for.
        let turn = time(before.and_then(|number| trace.first(Point::Taken, number))).unwrap_or(scheduled);
        let ends = [
            Some(scheduled + wait.send_lag_ms),
            time(trace.first(Point::Received, request)),
            time(passes.first().copied()),
            time(passed),
            at_leader(Point::Arrived),
            at_leader(Point::Admitted),
            time(proposal),
            time(story.proposal(plan.block)),
            // A block can become final as another's parent.
            time(trace.first(Point::Notarized, block)).into_iter().chain(is_final).reduce(f64::min),
            is_final,
            at_coordinator(Point::Delivered),
            at_coordinator(Point::Applied),
            at_coordinator(Point::Synced),
            signing.map(|it| turn.min(it.submitted)),
            signing.map(|it| it.opened[0]),
            signing.map(|it| it.opened[1]),
            signing.map(|it| it.collected.time),
            signing.map(|it| it.signed),
            signing.map(|it| it.submitted),
            signing.map(|it| it.taken),
        ];
        Some(lengths(scheduled, ends))
    }
}

/// The waits and the log, five seconds at a time. The last step takes what is over.
pub(super) fn write_series(story: &Story, waits: &[Wait], span: &Range<f64>, out: &mut Markdown) {
    let (payouts, sweeps) =
        (story.taken(Purpose::Payout, &(0.0..f64::MAX)), story.taken(Purpose::Sweep, span));
    let finals = super::phases::final_blocks(story.trace, span);
    let accepted = story.history.events().filter_map(|(block, event)| match event {
        Event::Accepted { sequence, .. } => Some((*sequence, tag(&block.hash))),
        _ => None,
    });
    let (accepted, threshold) =
        (HashMap::<_, _>::from_iter(accepted), story.history.genesis.charter.committee.threshold());
    let until_held = |wait: &Wait| {
        let synced = story.trace.marks(Point::Synced, *accepted.get(&wait.sequence?)?);
        Some(synced.get(threshold - 1)?.time - ms(wait.scheduled_us))
    };
    let row = |step: usize| {
        let from = span.start + step as f64 * STEP_MS;
        let times = from..if from + 1.5 * STEP_MS > span.end { span.end } else { from + STEP_MS };
        let per_s = |count: usize| number(count as f64 * 1e3 / (times.end - times.start));
        let requests = || waits.iter().filter(|it| times.contains(&ms(it.scheduled_us)));
        let sent = || requests().map(|it| it.wait_ms);
        let count = |taken: &[(f64, &Plan)], size: fn(&Plan) -> usize| {
            per_s(taken.iter().filter(|(time, _)| times.contains(time)).map(|(_, plan)| size(plan)).sum())
        };
        let gaps =
            finals.windows(2).filter(|it| times.contains(&it[1].time)).map(|it| it[1].time - it[0].time);
        vec![
            format!("{:.0}", step as f64 * STEP_MS / 1e3),
            per_s(sent().count()),
            count(&payouts, |it| it.planned.payments.len()),
            count(&payouts, |_| 1),
            number(percentile(sent(), 50)),
            number(percentile(sent(), 99)),
            number(percentile(gaps, 100)),
            count(&sweeps, |it| it.planned.inputs.len()),
            number(percentile(requests().map(|it| until_held(it).unwrap_or(ENDLESS)), 99)),
        ]
    };
    out.table(
        [
            "From, s",
            "Sent a second",
            "Paid",
            "Payouts",
            "Median wait, ms",
            "p99",
            "The log's longest gap",
            "Coins swept a second",
            "p99 until t signers have synced the block that accepts it",
        ],
        (0..((span.end - span.start) / STEP_MS).round().max(1.0) as usize).map(row),
    );
}
