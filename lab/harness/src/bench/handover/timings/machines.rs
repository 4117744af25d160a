//! What the machines did, and what the nodes waited for.

use std::{collections::BTreeMap, ops::Range};

use service::stages::{Machine, STAGES};

use super::{
    markdown::{Markdown, number},
    trace::Trace,
};
use crate::{Role, bench::percentile};

const ROLES: [(&str, Option<Role>); 5] = [
    ("Signer", Some(Role::Signer)),
    ("Replica", Some(Role::Bulletin)),
    ("Gateway", Some(Role::Gateway)),
    ("Ledger", Some(Role::Ledger)),
    ("Load", None),
];

/// One node and its machine over some time. Shares are in percent.
#[derive(Clone, Copy, Default)]
pub(super) struct Doing {
    pub processors: f64,
    /// The node's own threads, in processors.
    pub computing: f64,
    pub queued: f64,
    busy: f64,
    pub stolen: f64,
    disk_wait: f64,
    idle: f64,
    disk: f64,
    sent_mb: f64,
    received_mb: f64,
    loopback_mb: f64,
}

impl Doing {
    /// Between the two readings of one process that lie nearest around that time.
    pub fn of(trace: &Trace, node: usize, times: &Range<f64>) -> Option<Self> {
        let readings = &trace.nodes[node].readings;
        let (from, life, before) = readings.iter().rfind(|it| it.0 <= times.start).or(readings.first())?;
        let later = || readings.iter().filter(|it| it.1 == *life && it.0 > *from);
        let (to, _, after) = later().find(|it| it.0 >= times.end).or(later().next_back())?;
        let grown =
            |count: fn(&Machine) -> u64| count(after).saturating_sub(count(before)) as f64 / (to - from);
        let parts = [
            grown(|it| it.busy_ms),
            grown(|it| it.stolen_ms),
            grown(|it| it.disk_wait_ms),
            grown(|it| it.idle_ms),
        ];
        let [busy, stolen, disk_wait, idle] = parts.map(|part| 100.0 * part / parts.iter().sum::<f64>());
        Some(Self {
            processors: after.processors as f64,
            computing: grown(|it| it.process_us) / 1e3,
            queued: grown(|it| it.queued_us) / 1e3,
            busy,
            stolen,
            disk_wait,
            idle,
            disk: 100.0 * grown(|it| it.disk_ms),
            sent_mb: grown(|it| it.sent_bytes) / 1e3,
            received_mb: grown(|it| it.received_bytes) / 1e3,
            loopback_mb: grown(|it| it.loopback_bytes) / 1e3,
        })
    }
}

/// The median, and the highest if there are several.
fn spread(values: &[f64]) -> String {
    let [median, most] = [50, 100].map(|it| number(percentile(values.iter().copied(), it)));
    match values.len() {
        0 => String::new(),
        1 => median,
        _ => format!("{median}; {most}"),
    }
}

pub(super) fn write(trace: &Trace, times: &Range<f64>, until: &str, out: &mut Markdown) {
    let struck = trace.struck(times);
    let sound = |role| Vec::from_iter(trace.with_role(role).filter(|node| !struck.contains(node)));
    out.heading("What the machines did");
    out.say(format!(
        "This is for the {} s {until}. Cells give the median node and the highest, of those that no fault struck. \
         Nodes that share a machine share its figures.",
        number((times.end - times.start) / 1e3)
    ));
    let doing = ROLES.map(|(_, role)| {
        Vec::from_iter(sound(role).into_iter().filter_map(|it| Doing::of(trace, it, times)))
    });
    let row = |name: &str, figure: fn(&Doing) -> f64| {
        let cells = doing.iter().map(|all| spread(&Vec::from_iter(all.iter().map(figure))));
        [name.into()].into_iter().chain(cells).collect()
    };
    let [a, b, c, d, e] = ROLES.map(|(name, _)| name);
    let rows = [
        row("the node computed, in processors", |it| it.computing),
        row("its threads waited for one", |it| it.queued),
        row("the machine has processors", |it| it.processors),
        row("they were busy, %", |it| it.busy),
        row("stolen by other tenants, %", |it| it.stolen),
        row("waiting for a disk, %", |it| it.disk_wait),
        row("idle, %", |it| it.idle),
        row("its disk was busy, %", |it| it.disk),
        row("it sent, MB/s", |it| it.sent_mb),
        row("it received, MB/s", |it| it.received_mb),
        row("over its loopback, MB/s", |it| it.loopback_mb),
    ];
    out.table(["", a, b, c, d, e], rows);

    out.say("These are the stages of `/metrics`, each on one node's clock. A node is in a stage while anything there is.");
    let mut rows = Vec::new();
    for (role_name, role) in ROLES {
        let nodes = sound(role);
        for (name, from, to) in STAGES {
            let (mut lengths, mut inside) = (Vec::new(), BTreeMap::<usize, (f64, f64)>::new());
            for began in trace.during(from, times).iter().filter(|it| nodes.contains(&it.node)) {
                let Some(ended) = trace.after(began, to) else { continue };
                lengths.push(ended.time - began.time);
                let (sum, reached) = inside.entry(began.node).or_insert((0.0, times.start));
                let end = ended.time.clamp(*reached, times.end);
                (*sum, *reached) = (*sum + end - began.time.max(*reached), end);
            }
            let shares =
                Vec::from_iter(inside.values().map(|(sum, _)| 100.0 * sum / (times.end - times.start)));
            let [median, p99] = [50, 99].map(|it| number(percentile(lengths.iter().copied(), it)));
            let row = vec![
                role_name.into(),
                format!("`{name}`"),
                inside.len().to_string(),
                median,
                p99,
                spread(&shares),
            ];
            rows.extend((!lengths.is_empty()).then_some(row));
        }
    }
    out.table(["Role", "Stage", "Nodes", "Median, ms", "p99", "In it, % of the time"], rows);
}
