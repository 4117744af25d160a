//! The table of where a run's time went, from the stamps that every node keeps (`service::stages`).
//!
//! `collect` reads them, `clock` and `trace` put them on one clock, and `story` joins them to the log. The other modules each
//! write one part of the table.

mod clock;
mod collect;
mod last;
mod limits;
mod machines;
mod markdown;
mod phases;
mod requests;
mod story;
mod trace;

use std::{collections::HashMap, fs::File, io::Write, ops::Range};

use anyhow::{Context, Result};
use federation::{Event, Purpose};

use self::{
    collect::{Collector, LOAD, ms},
    markdown::{Markdown, number},
    requests::Requests,
    story::{Story, time_of_share},
    trace::{Trace, Traced},
};
use super::{Figures, Plan, figures::Run};
use crate::{
    Devnet,
    devnet::Carried,
    history::Wait,
    network::{Places, Shape},
};

/// On the benchmark's clock, in ms. A block's time is that of its proposal.
struct Times {
    span: Range<f64>,
    activated: Option<f64>,
    /// When the ledger had taken 99% of the swept coins.
    swept: Option<f64>,
}

impl Times {
    fn of(story: &Story, waits: &[Wait], rotation: Option<&Carried>) -> Self {
        let scheduled = |wait: Option<&Wait>| wait.map_or(0.0, |it| ms(it.scheduled_us));
        let all = scheduled(waits.first())..scheduled(waits.last()) + 1.0;
        let Some(rotation) = rotation else { return Self { span: all, activated: None, swept: None } };
        let when = |test: &dyn Fn(&Event) -> bool| {
            story.block_with(&(0.0..f64::MAX), test).map(|it| story.time_of(it))
        };
        let approved =
            when(&|it| matches!(it, Event::MotionCarried { motion } if *motion == rotation.motion));
        let retired = when(&|it| matches!(it, Event::Retired { epoch } if epoch.0 + 1 == rotation.epoch.0));
        let span = approved.unwrap_or(all.start)..retired.unwrap_or(all.end);
        Self {
            activated: when(&|it| matches!(it, Event::Activated { epoch, .. } if *epoch == rotation.epoch)),
            swept: time_of_share(&story.taken(Purpose::Sweep, &span), 99),
            span,
        }
    }
}

/// What `--timings` asks for, if anything: first a [`Collector`], and then what that has found.
pub(super) struct Timings<T>(Option<(File, Shape, T)>);

impl Timings<Collector> {
    pub async fn start(devnet: &Devnet, plan: &Plan) -> Result<Self> {
        let Some(path) = &plan.timings else { return Ok(Self(None)) };
        let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self(Some((file, plan.shape, Collector::start(devnet).await?))))
    }

    pub async fn stop(self, devnet: &Devnet) -> Timings<Trace> {
        let Some((file, shape, collector)) = self.0 else { return Timings(None) };
        Timings(Some((file, shape, Trace::of(devnet, collector.stop().await))))
    }
}

impl Timings<Trace> {
    /// A table for each handover, or one for a steady run.
    pub fn write(self, devnet: &Devnet, run: &Run, spans: &[(Option<&Carried>, &Figures)]) -> Result<()> {
        let Some((mut file, shape, trace)) = self.0 else { return Ok(()) };
        // Hosts are taken to be as far apart as the relays would put their providers, unless one has answered sooner than that.
        let spread = Shape { places: Some(Places::Providers), ..shape };
        let is_as_far =
            |it: &Traced| it.bound >= 0.9 * spread.one_way_delay(devnet, LOAD, &it.name).as_secs_f64() * 1e3;
        let is_spread = shape.places.is_none() && devnet.has_providers() && trace.nodes.iter().all(is_as_far);
        let shape = if is_spread { spread } else { shape };
        let names = || trace.nodes.iter().map(|it| it.name.as_str());
        let pairs = names().flat_map(|from| names().map(move |to| (from, to)));
        let delays: HashMap<_, _> =
            pairs.map(|it| (it, shape.one_way_delay(devnet, it.0, it.1).as_secs_f64() * 1e3)).collect();
        let (story, mut out) = (Story::new(run.history, &run.ledger, &trace), Markdown::default());
        for span in spans {
            write_table(&story, &run.waits, *span, &|from, to| delays[&(from, to)], &mut out);
        }
        writeln!(file, "{}", out.0.trim_end()).context("cannot write the timings")
    }
}

fn write_table(
    story: &Story,
    waits: &[Wait],
    (rotation, figures): (Option<&Carried>, &Figures),
    delay: &dyn Fn(&str, &str) -> f64,
    out: &mut Markdown,
) {
    let (trace, times) = (story.trace, Times::of(story, waits, rotation));
    let waits = Vec::from_iter(waits.iter().filter(|it| times.span.contains(&ms(it.scheduled_us))).copied());
    out.say(match rotation {
        Some(it) => format!("# Where the time went in the handover to epoch {}", it.epoch),
        None => "# Where the time went".into(),
    });
    out.say(sources(trace));
    limits::write(story, &times, figures, delay, out);
    requests::write_series(story, &waits, &times.span, out);
    let (phases, requests) = (phases::of(story, &times), Requests::of(story, &waits));
    phases::write(story, &times, &phases, out);
    requests.write(out);
    match times.activated.zip(time_of_share(&story.taken(Purpose::Sweep, &times.span), 90)) {
        Some((from, to)) => {
            machines::write(trace, &(from..to), "from activation until 90% of the coins were swept", out)
        }
        None => machines::write(trace, &times.span, "of the load", out),
    }
    last::write(story, &times.span, &phases, &requests, out);
}

/// How far the stamps can be trusted.
fn sources(trace: &Trace) -> String {
    let worst = |figure: fn(&Traced) -> f64| trace.nodes.iter().map(figure).fold(0.0, f64::max);
    let clocks = match worst(|it| it.bound) {
        0.0 => "All nodes read one clock.".into(),
        bound => format!(
            "Clocks were up to {} ms from the benchmark's. Each offset is measured, by the middle of the quickest round trip to that \
             node. It is exact if both ways are as long, and otherwise wrong by at most {} ms, which moves time between stages.",
            number(worst(|it| it.offset)),
            number(bound)
        ),
    };
    let lacking = trace.nodes.iter().filter(|it| !it.is_whole || it.dropped > 0).map(|it| it.name.as_str());
    match Vec::from_iter(lacking).join(", ").as_str() {
        "" => format!("{clocks} No stamp was dropped."),
        names => format!("{clocks} **Some stamps of {names} are missing.**"),
    }
}
