//! Why the last ones were last, as far as the stamps and the machines' counts show it.

use std::{collections::BTreeMap, ops::Range};

use federation::Purpose;
use service::stages::Point;

use super::{
    machines::Doing,
    markdown::{Markdown, number},
    phases::{Finisher, Phase, final_blocks},
    requests::Requests,
    story::Story,
    trace::Trace,
};
use crate::bench::percentile;

const NAMED: usize = 3;
/// A figure stands out at this many times the median.
const STANDS_OUT: f64 = 2.0;
/// A member that holds requests no longer than this beyond the usual is not itself what makes it last.
const PROMPT_MS: f64 = 5.0;

pub(super) fn write(
    story: &Story,
    span: &Range<f64>,
    phases: &[Phase],
    requests: &Requests,
    out: &mut Markdown,
) {
    let (trace, mut rows) = (story.trace, Vec::new());
    let struck = trace.struck(span);
    if !struck.is_empty() {
        let names = Vec::from_iter(struck.iter().map(|node| trace.nodes[*node].name.as_str())).join(", ");
        rows.push(vec![
            "following the log".into(),
            names,
            "*A fault.* They read no block for over 3 s".into(),
        ]);
    }
    for phase in phases {
        let last = phase.finishers[phase.finishers.len() - 1];
        rows.push(vec![phase.name.into(), trace.name(last.node), why_last(trace, phase, last)]);
    }
    let lanes = [
        ("answering for payouts", Purpose::Payout, Point::Asked),
        ("answering for sweeps", Purpose::Sweep, Point::AskedInBackground),
    ];
    for (name, purpose, asked) in lanes {
        let (plans, mut counts) = (story.taken(purpose, span), BTreeMap::<usize, usize>::new());
        for signing in plans.iter().filter_map(|(_, plan)| story.signing(plan.planned.number.0)) {
            let member = trace.nodes.iter().position(|it| it.identity == Some(signing.collected.detail));
            member.into_iter().for_each(|node| *counts.entry(node).or_default() += 1);
        }
        let mut counts = Vec::from_iter(counts);
        counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        for (node, count) in counts.into_iter().take(NAMED) {
            let why = why_last_to_answer(trace, node, asked, span);
            rows.push(vec![
                name.into(),
                trace.name(node),
                format!("It was last for {count} of {}. {why}", plans.len()),
            ]);
        }
    }
    rows.push(vec!["the slowest 1% of requests".into(), String::new(), requests.why_slowest()]);
    out.heading("Why the last ones were last");
    out.table(["Phase", "Who", "Why"], rows);
    write_gaps(trace, span, out);
}

fn why_last(trace: &Trace, phase: &Phase, last: Finisher) -> String {
    let median = |time: fn(&Finisher) -> Option<f64>| percentile(phase.finishers.iter().filter_map(time), 50);
    let late = last.done - median(|it| Some(it.done));
    let had_it_late = last.could_begin.map(|time| (time - median(|it| it.could_begin)).min(late));
    let times = phase.start..last.done;
    let cause = match (trace.struck(&times).contains(&last.node), of_its_machine(trace, last.node, &times)) {
        (true, _) => "*A fault*".into(),
        (_, Some(cause)) => cause,
        _ if had_it_late.is_some_and(|time| 2.0 * time >= late) => "*Waiting for the log*".into(),
        _ => "Its machine was like the others".into(),
    };
    let of_that = had_it_late.map(|time| format!(", and had the block {} ms after it", number(time)));
    format!("It was {} ms after the median{}. {cause}", number(late), of_that.unwrap_or_default())
}

fn why_last_to_answer(trace: &Trace, node: usize, asked: Point, span: &Range<f64>) -> String {
    let held = |by: &dyn Fn(usize) -> bool| {
        let questions = trace.during(asked, span).iter().filter(|it| by(it.node));
        percentile(questions.filter_map(|it| Some(trace.after(it, Point::Answered)?.time - it.time)), 50)
    };
    let (its, all) = (held(&|it| it == node), held(&|_| true));
    let cause = match of_its_machine(trace, node, span) {
        Some(cause) => cause,
        None if its <= all + PROMPT_MS => "*The way there and back*".into(),
        None => "Its machine was like the others".into(),
    };
    format!("Its median answer took it {} ms, against {}. {cause}", number(its), number(all))
}

/// What set its machine apart from those of its role in that time, if anything did.
fn of_its_machine(trace: &Trace, node: usize, times: &Range<f64>) -> Option<String> {
    let its = Doing::of(trace, node, times)?;
    let all =
        Vec::from_iter(trace.with_role(trace.nodes[node].role).filter_map(|it| Doing::of(trace, it, times)));
    // Below the floor a figure cannot matter, however it compares.
    let apart = |figure: fn(&Doing) -> f64, floor: f64| {
        let median = percentile(all.iter().map(figure), 50);
        let both = format!("{} against {}", number(figure(&its)), number(median));
        (figure(&its) > floor.max(STANDS_OUT * median)).then_some(both)
    };
    (apart(|it| it.stolen, 10.0).map(|both| format!("*A slower machine:* % stolen, {both}")))
        .or(apart(|it| it.computing, 0.1).map(|both| format!("*More work:* processors in use, {both}")))
        .or(apart(|it| it.queued, 0.1).map(|both| format!("*A slower machine:* threads that waited, {both}")))
}

/// The longest times in which no block became final, and what ended each.
fn write_gaps(trace: &Trace, span: &Range<f64>, out: &mut Markdown) {
    let finals = final_blocks(trace, span);
    let mut gaps = Vec::from_iter(finals.windows(2));
    gaps.sort_by(|a, b| (b[1].time - b[0].time).total_cmp(&(a[1].time - a[0].time)));
    let row = |pair: &[super::trace::Mark]| {
        let (times, proposal) = (pair[0].time..pair[1].time, trace.first(Point::Proposed, pair[1].subject)?);
        let failed = trace.during(Point::Proposed, &times).iter().filter(|it| {
            trace.first(Point::Final, it.subject).is_none()
                && trace.first(Point::Proposed, it.subject).is_some_and(|first| first.time == it.time)
        });
        let failed = failed.map(|it| format!("{} kB by {}", it.detail / 1_000, trace.name(it.node)));
        Some(vec![
            number(times.end - times.start),
            number((times.start - span.start) / 1e3),
            format!("{} kB by {}", proposal.detail / 1_000, trace.name(proposal.node)),
            number(proposal.time - times.start),
            Vec::from_iter(failed).join(", "),
        ])
    };
    out.table(
        [
            "The log's longest gaps, ms",
            "At, s",
            "The block that ended it",
            "Proposed after, ms",
            "Proposals that failed in it",
        ],
        gaps.into_iter().take(2 * NAMED).filter_map(row),
    );
}
