//! When half of the machines had finished each phase, 90% and the last.

use std::{
    collections::{BTreeMap, HashSet},
    ops::Range,
};

use federation::{Event, Purpose};
use service::stages::{Point, tag};

use super::{
    Times,
    markdown::{Markdown, number},
    story::{Story, lengths, time_of_share},
    trace::{Mark, Trace},
};
use crate::{bench::percentile, history::LogBlock};

const SHARES: [usize; 3] = [50, 90, 100];

/// One machine's part in a phase.
#[derive(Clone, Copy)]
pub(super) struct Finisher {
    pub node: usize,
    /// When it had the block that asked for its part, if one did.
    pub could_begin: Option<f64>,
    pub done: f64,
}

pub(super) struct Phase {
    pub name: &'static str,
    pub start: f64,
    /// The last comes last.
    pub finishers: Vec<Finisher>,
}

/// The first stamp of each block that became final in that time.
pub(super) fn final_blocks(trace: &Trace, times: &Range<f64>) -> Vec<Mark> {
    let mut seen = HashSet::new();
    let firsts = trace.all(Point::Final).iter().filter(|it| seen.insert(it.subject));
    firsts.filter(|it| times.contains(&it.time)).copied().collect()
}

/// Those of a handover.
pub(super) fn of(story: &Story, times: &Times) -> Vec<Phase> {
    let Some(activated) = times.activated else { return Vec::new() };
    let (trace, span, mut phases) = (story.trace, &times.span, Vec::new());
    let synced = |block: &LogBlock| trace.marks(Point::Synced, tag(&block.hash));
    let mut add = |name, start, mut finishers: Vec<Finisher>| {
        finishers.sort_by(|a, b| a.done.total_cmp(&b.done));
        let mut seen = HashSet::new();
        finishers.retain(|it| seen.insert(it.node));
        phases.extend((!finishers.is_empty()).then_some(Phase { name, start, finishers }));
    };
    let steps = [
        (
            "posted its dealing",
            Point::Dealt,
            story.block_with(span, |it| matches!(it, Event::CeremonyStarted { .. })),
        ),
        (
            "posted its verdict",
            Point::Judged,
            story.block_with(span, |it| matches!(it, Event::VerdictsOpened { .. })),
        ),
        (
            "proved its share",
            Point::Proved,
            story.block_with(span, |it| matches!(it, Event::ProvingOpened { .. })),
        ),
    ];
    // The old key's bequest is a ceremony too, and begins only once the sweep has ended.
    let ceremony = span.start..times.swept.unwrap_or(span.end).max(activated);
    for (name, point, block) in steps {
        let had = |node| synced(block?).iter().find(|it| it.node == node).map(|it| it.time);
        let part = |it: &Mark| Finisher { node: it.node, could_begin: had(it.node), done: it.time };
        add(name, span.start, trace.during(point, &ceremony).iter().map(part).collect());
    }
    let activation =
        story.block_with(span, |it| matches!(it, Event::Activated { .. })).map_or(&[][..], synced);
    let read = |it: &Mark| Finisher { node: it.node, could_begin: Some(it.time), done: it.time };
    add("read the activation", span.start, activation.iter().map(read).collect());

    let (mut last, struck) = (BTreeMap::new(), trace.struck(span));
    for (taken, plan) in story.taken(Purpose::Sweep, span).iter().filter(|it| Some(it.0) <= times.swept) {
        last.extend(story.signing(plan.planned.number.0).map(|it| (it.coordinator, *taken)));
    }
    let living = last.into_iter().filter(|(node, _)| !struck.contains(node));
    let swept = living.map(|(node, done)| Finisher { node, could_begin: None, done });
    add("its last sweep was taken, from activation", activated, swept.collect());
    phases
}

fn row(name: &str, count: usize, [half, most, all]: [f64; 3]) -> Vec<String> {
    vec![name.into(), count.to_string(), number(half), number(most), number(all), number(all - most)]
}

/// For what happens again and again: the median of each share.
fn typical_row(name: &str, rounds: &[Vec<f64>]) -> Option<Vec<String>> {
    let median = |of: &dyn Fn(&Vec<f64>) -> f64| percentile(rounds.iter().map(of), 50);
    let times = SHARES.map(|share| median(&|round| percentile(round.iter().copied(), share)));
    (!rounds.is_empty()).then(|| row(name, median(&|round| round.len() as f64) as usize, times))
}

pub(super) fn write(story: &Story, times: &Times, phases: &[Phase], out: &mut Markdown) {
    let (trace, span) = (story.trace, &times.span);
    out.heading("When the machines finished");
    let rows = phases.iter().map(|Phase { name, start, finishers }| {
        let at = |share| (percentile(finishers.iter().map(|it| it.done), share) - start) / 1e3;
        row(name, finishers.len(), SHARES.map(at))
    });
    let sweeps = story.taken(Purpose::Sweep, span);
    let coins = times.activated.filter(|_| !sweeps.is_empty()).map(|activated| {
        let at = |share| time_of_share(&sweeps, share).map_or(f64::NAN, |time| (time - activated) / 1e3);
        row(
            "the same for all coins",
            sweeps.iter().map(|(_, it)| it.planned.inputs.len()).sum(),
            SHARES.map(at),
        )
    });
    out.table(
        ["From the last approval, s", "How many", "Half", "90%", "Last", "Long tail"],
        rows.chain(coins),
    );

    let struck = trace.struck(span);
    let since = |start: f64, marks: &[Mark]| {
        Vec::from_iter(marks.iter().filter(|it| !struck.contains(&it.node)).map(|it| it.time - start))
    };
    let blocks = |point| {
        let round = |it: &Mark| {
            Some(since(trace.first(Point::Proposed, it.subject)?.time, trace.marks(point, it.subject)))
        };
        Vec::from_iter(final_blocks(trace, span).iter().filter_map(round))
    };
    let answers = |purpose| {
        let round = |(_, plan): (f64, &super::story::Plan)| {
            let signing = story.signing(plan.planned.number.0)?;
            let session = trace.nodes[signing.coordinator].identity?.wrapping_add(signing.collected.subject);
            Some(since(signing.opened[1], trace.marks(Point::Answered, session)))
        };
        Vec::from_iter(story.taken(purpose, span).into_iter().filter_map(round))
    };
    let rows = [
        typical_row("a replica has a block as final, from its proposal", &blocks(Point::Final)),
        typical_row("a signer has synced it", &blocks(Point::Synced)),
        typical_row(
            "a member has answered for a payout, from the session's opening",
            &answers(Purpose::Payout),
        ),
        typical_row("the same for a sweep", &answers(Purpose::Sweep)),
    ];
    out.table(
        ["The median round, ms", "How many", "Half", "90%", "Last", "Long tail"],
        rows.into_iter().flatten(),
    );
    write_sweeps(story, times, out);
}

fn write_sweeps(story: &Story, times: &Times, out: &mut Markdown) {
    const STAGES: [&str; 6] = [
        "from its proposal to its coordinator's disk",
        "in that one's queue, and for nonces",
        "earlier parts, and sessions that failed",
        "until the last part's answers are in",
        "added up",
        "submitted and taken",
    ];
    let sweeps = story.taken(Purpose::Sweep, &times.span);
    let Some(most) = time_of_share(&sweeps, 90) else { return };
    let mean = |is_late: bool| {
        let path = |(_, plan): &(f64, &super::story::Plan)| {
            let it = story.signing(plan.planned.number.0)?;
            let synced = story.trace.at(it.coordinator, Point::Synced, tag(&plan.block.hash))?.time;
            let ends = [synced, it.opened[0], it.opened[1], it.collected.time, it.signed, it.taken];
            Some(lengths(story.proposal(plan.block)?.time, ends.map(Some)))
        };
        let paths =
            Vec::from_iter(sweeps.iter().filter(|(taken, _)| (*taken > most) == is_late).filter_map(path));
        move |stage: usize| number(paths.iter().map(|it| it[stage]).sum::<f64>() / paths.len() as f64)
    };
    let (early, late) = (mean(false), mean(true));
    let rows =
        STAGES.iter().enumerate().map(|(stage, name)| vec![name.to_string(), early(stage), late(stage)]);
    out.table(["The mean sweep, ms", "The first 90% of coins", "The rest"], rows);
}
