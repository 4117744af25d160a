//! How long it took, beside the least that the distances, the ledger and the processors allow.

use super::{
    Times,
    collect::LOAD,
    machines::Doing,
    markdown::{Markdown, number},
    story::Story,
};
use crate::{Role, bench::handover::Figures};

/// Nodes that compute and send in no time. `delay` is one way, in ms.
struct Ideal<'a> {
    delay: &'a dyn Fn(&str, &str) -> f64,
    gateways: Vec<&'a str>,
    replicas: Vec<&'a str>,
    members: Vec<&'a str>,
    quorum: usize,
    threshold: usize,
}

/// When the `count`th has come.
fn nth(times: impl Iterator<Item = f64>, count: usize) -> f64 {
    let mut times = Vec::from_iter(times);
    times.sort_by(f64::total_cmp);
    times.get(count - 1).copied().unwrap_or(f64::NAN)
}

impl Ideal<'_> {
    /// When each of `to` has heard from `count` replicas, if each of those speaks at its time.
    fn heard(&self, times: &[f64], count: usize, to: &[&str]) -> Vec<f64> {
        let at = |to| {
            nth(self.replicas.iter().zip(times).map(|(from, time)| time + (self.delay)(from, to)), count)
        };
        to.iter().map(|to| at(to)).collect()
    }

    /// When each member has a block that this replica proposes at 0: after two rounds of votes.
    fn read(&self, leader: &str) -> Vec<f64> {
        let shown = Vec::from_iter(self.replicas.iter().map(|it| (self.delay)(leader, it)));
        let notarized = self.heard(&shown, self.quorum, &self.replicas);
        self.heard(&self.heard(&notarized, self.quorum, &self.replicas), 1, &self.members)
    }

    /// When the best coordinator has its answers, if members can begin at these times.
    fn signed(&self, read: &[f64]) -> f64 {
        let all = || self.members.iter().zip(read);
        let by = |(lead, asks): (&&str, &f64)| {
            let answer =
                |(it, has): (&&str, &f64)| has.max(asks + (self.delay)(lead, it)) + (self.delay)(it, lead);
            nth(all().map(answer), self.threshold)
        };
        nth(all().map(by), 1)
    }

    fn wait(&self) -> f64 {
        let through = |leader: &&str| {
            let ways = self.gateways.iter().map(|it| (self.delay)(LOAD, it) + (self.delay)(it, leader));
            nth(ways, 1) + self.signed(&self.read(leader))
        };
        nth(self.replicas.iter().map(through), 1)
    }

    /// Three rounds of the log, each of which waits for the furthest member, and one of signing.
    fn ceremony(&self) -> f64 {
        let round = |leader: &&str| {
            let members = self.members.iter().zip(self.read(leader));
            members.map(|(it, read)| read + (self.delay)(it, leader)).fold(0.0, f64::max)
        };
        3.0 * nth(self.replicas.iter().map(round), 1) + self.signed(&vec![0.0; self.members.len()])
    }
}

pub(super) fn write(
    story: &Story,
    times: &Times,
    figures: &Figures,
    delay: &dyn Fn(&str, &str) -> f64,
    out: &mut Markdown,
) {
    let (trace, charter) = (story.trace, &story.history.genesis.charter);
    let struck = trace.struck(&times.span);
    let ideal = |without: &[usize]| {
        let names = |role| {
            trace.with_role(Some(role)).filter(|it| !without.contains(it)).map(|it| &trace.nodes[it].name[..])
        };
        Ideal {
            delay,
            gateways: names(Role::Gateway).collect(),
            replicas: names(Role::Bulletin)
                .filter(|name| charter.replicas.iter().any(|it| it.name == *name))
                .collect(),
            members: names(Role::Signer)
                .filter(|name| charter.committee.members.iter().any(|it| it.name == *name))
                .collect(),
            quorum: charter.replicas.len() - (charter.replicas.len() - 1) / 3,
            threshold: charter.committee.threshold(),
        }
    };
    let (whole, left) = (ideal(&[]), ideal(&struck));
    let row = |name: &str, took: f64, limit: f64, how: &str| {
        vec![name.into(), number(took), number(limit), how.into()]
    };
    let mut rows = vec![
        row(
            "The median wait, ms",
            figures.wait_p50_ms,
            whole.wait(),
            "the delays alone: to the best leader, two rounds of votes, and the best coordinator's round trip to a quorum",
        ),
        row(
            "The p99 of the worst 5 s, ms",
            figures.worst_5s_p99_ms,
            left.wait(),
            "the same, without the nodes that a fault struck",
        ),
    ];
    if let Some(activated) = times.activated {
        let (params, sweeping) = (&charter.params, activated..times.swept.unwrap_or(activated));
        let block_s = params.block_interval_ms as f64 / 1e3;
        let (keygen_s, sweep_s) = (whole.ceremony() / 1e3, figures.sweep_limit_s);
        let how = "the vbytes of ours that the ledger took meanwhile, at the pace of its blocks";
        let (computed_s, processors) = arithmetic(story, &sweeping, &struck);
        let arithmetic =
            format!("the {} s that signers computed, on their {processors} processors", number(computed_s));
        let ends_s = sweep_s.max((params.grace_blocks + params.seasoning_blocks) as f64 * block_s)
            + params.confirmation_depth as f64 * block_s;
        rows.extend([
            row(
                "Key generation, s",
                figures.keygen_s,
                keygen_s,
                "three rounds of the log to the furthest member, and one of signing",
            ),
            row("The sweep, s", figures.sweep_s, sweep_s, how),
            row(
                "The sweep, if the ledger set no limit",
                figures.sweep_s,
                computed_s / processors,
                &arithmetic,
            ),
            row(
                "The handover, s",
                figures.handover_s,
                keygen_s + ends_s,
                "key generation, the longer of the sweep and the grace window with its deposits' seasoning, and the blocks that bury both",
            ),
        ]);
    }
    out.heading("How long it took, and the limit");
    out.table(["", "Took", "Limit", "How the limit is counted"], rows);
}

/// The signers' processor time, and the processors of the machines that are left to them.
fn arithmetic(story: &Story, times: &std::ops::Range<f64>, struck: &[usize]) -> (f64, f64) {
    let (mut computed_s, mut hosts) = (0.0, std::collections::BTreeMap::new());
    for node in story.trace.with_role(Some(Role::Signer)) {
        let Some(doing) = Doing::of(story.trace, node, times) else { continue };
        computed_s += doing.computing * (times.end - times.start) / 1e3;
        hosts.extend((!struck.contains(&node)).then_some((&story.trace.nodes[node].host, doing.processors)));
    }
    (computed_s, hosts.values().sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Worked by hand: final in the east after 155 ms, and the fourth nearest provider is 120 ms away.
    #[test]
    fn five_providers_allow_275_ms_and_too_few_replicas_allow_nothing() {
        let round_trips = [
            [0, 70, 90, 170, 120],
            [70, 0, 150, 110, 170],
            [90, 150, 0, 210, 190],
            [170, 110, 210, 0, 250],
            [120, 170, 190, 250, 0],
        ];
        let place = |name: &str| name.parse::<usize>().unwrap_or(0);
        let delay = |from: &str, to: &str| f64::from(round_trips[place(from)][place(to)]) / 2.0;
        let dealt = |count| Vec::from_iter(["0", "1", "2", "3", "4"].into_iter().cycle().take(count));
        let ideal = |replicas| Ideal {
            delay: &delay,
            gateways: dealt(5),
            replicas: dealt(replicas),
            members: dealt(100),
            quorum: 5,
            threshold: 67,
        };
        assert_eq!(ideal(7).wait(), 275.0);
        assert!(ideal(4).wait().is_nan());
    }
}
