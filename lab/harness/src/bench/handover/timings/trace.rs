//! All nodes' stamps on the benchmark's clock, in ms, and indexed.

use std::{collections::HashMap, ops::Range};

use rayon::prelude::*;
use service::stages::{Machine, Point, tag};

use super::{
    clock::Clock,
    collect::{LOAD, Told, ms},
};
use crate::{Devnet, Role};

/// A node that has read no block for this long, while the log grew, was struck by a fault.
const SILENCE_MS: f64 = 3_000.0;

/// One stamp.
#[derive(Clone, Copy, Debug)]
pub(super) struct Mark {
    pub time: f64,
    /// The place of its node in [`Trace::nodes`].
    pub node: usize,
    /// Which of that node's processes made it. Each numbers its sessions anew.
    pub life: usize,
    pub subject: u64,
    pub detail: u64,
}

#[derive(Default)]
pub(super) struct Traced {
    pub name: String,
    /// `None` for the benchmark itself.
    pub role: Option<Role>,
    /// Its provider, or else empty.
    pub place: String,
    pub host: String,
    /// The tag of a signer's identity.
    pub identity: Option<u64>,
    pub readings: Vec<(f64, usize, Machine)>,
    pub offset: f64,
    pub bound: f64,
    pub dropped: u64,
    pub is_whole: bool,
}

#[derive(Default)]
pub(in super::super) struct Trace {
    pub(super) nodes: Vec<Traced>,
    /// Each in the order of time.
    by_point: HashMap<Point, Vec<Mark>>,
    /// Each in the order of subject, and then of time.
    by_subject: HashMap<Point, Vec<Mark>>,
}

impl Trace {
    pub(super) fn of(devnet: &Devnet, mut told: Vec<(String, Told)>) -> Self {
        told.sort_by_key(|(name, _)| (name.chars().next(), name.len(), name.clone()));
        let (cards, mut nodes, mut marks) =
            (devnet.cards().unwrap_or_default(), Vec::new(), HashMap::<_, Vec<_>>::new());
        let running = devnet.processes();
        for (name, told) in told {
            let node = devnet.node(&name).ok();
            let is_here = name == LOAD || running.iter().any(|(it, _)| it.name == name);
            let mut traced = Traced {
                role: node.map(|it| it.role),
                place: node.and_then(|it| it.provider).map(|it| it.to_string()).unwrap_or_default(),
                host: node.map(|it| it.host.clone()).unwrap_or_default(),
                identity: cards.iter().find(|card| card.name == name).map(|card| tag(&card.identity.0)),
                is_whole: told.is_whole,
                name,
                ..Traced::default()
            };
            for (life, told) in told.lives.into_iter().enumerate() {
                let probes = Vec::from_iter(told.readings.iter().map(|(probe, _)| *probe));
                let clock = if is_here { Clock::OURS } else { Clock::measured(&probes) };
                let (offset, bound) = clock.worst();
                (traced.offset, traced.bound) = (traced.offset.max(offset), traced.bound.max(bound));
                traced.dropped += told.dropped;
                let readings = told.readings.into_iter();
                traced
                    .readings
                    .extend(readings.filter_map(|(at, it)| Some((clock.to_ours(at.theirs), life, it?))));
                for it in told.stamps {
                    let time = clock.to_ours(ms(it.time_us));
                    let mark = Mark { time, node: nodes.len(), life, subject: it.subject, detail: it.detail };
                    marks.entry(it.point).or_default().push(mark);
                }
            }
            nodes.push(traced);
        }
        marks.values_mut().for_each(|marks| marks.par_sort_by(|a, b| a.time.total_cmp(&b.time)));
        let mut by_subject = marks.clone();
        by_subject.values_mut().for_each(|marks| marks.par_sort_by_key(|it| it.subject));
        Self { nodes, by_point: marks, by_subject }
    }

    pub(super) fn all(&self, point: Point) -> &[Mark] {
        self.by_point.get(&point).map_or(&[], Vec::as_slice)
    }

    pub(super) fn during(&self, point: Point, times: &Range<f64>) -> &[Mark] {
        let all = self.all(point);
        let all = &all[..all.partition_point(|it| it.time < times.end)];
        &all[all.partition_point(|it| it.time < times.start)..]
    }

    pub(super) fn marks(&self, point: Point, subject: u64) -> &[Mark] {
        let all = self.by_subject.get(&point).map_or(&[][..], Vec::as_slice);
        let all = &all[all.partition_point(|it| it.subject < subject)..];
        &all[..all.partition_point(|it| it.subject == subject)]
    }

    /// The earliest, at any node.
    pub(super) fn first(&self, point: Point, subject: u64) -> Option<Mark> {
        self.marks(point, subject).first().copied()
    }

    /// The earliest at this node.
    pub(super) fn at(&self, node: usize, point: Point, subject: u64) -> Option<Mark> {
        self.marks(point, subject).iter().find(|it| it.node == node).copied()
    }

    /// What came of `mark`: the next with its subject in its process.
    pub(super) fn after(&self, mark: &Mark, point: Point) -> Option<Mark> {
        let follows = |it: &&Mark| (it.node, it.life) == (mark.node, mark.life) && it.time >= mark.time;
        self.marks(point, mark.subject).iter().find(follows).copied()
    }

    /// The name, with the provider if there is one.
    pub(super) fn name(&self, node: usize) -> String {
        let Traced { name, place, .. } = &self.nodes[node];
        if place.is_empty() { name.clone() } else { format!("{name} ({place})") }
    }

    pub(super) fn with_role(&self, role: Option<Role>) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(move |node| self.nodes[*node].role == role)
    }

    /// The nodes that fell out of the log in that time.
    pub(super) fn struck(&self, times: &Range<f64>) -> Vec<usize> {
        let (mut last, mut struck) = (vec![times.start; self.nodes.len()], Vec::new());
        let follows = |node: &usize| !matches!(self.nodes[*node].role, None | Some(Role::Ledger));
        let (marks, mut previous) = (self.during(Point::Applied, times), times.start);
        for mark in marks {
            // A log that stands still is no node's fault.
            if mark.time - previous > SILENCE_MS / 3.0 {
                last.iter_mut().for_each(|it| *it += mark.time - previous);
            }
            if mark.time - last[mark.node] > SILENCE_MS {
                struck.push(mark.node);
            }
            (last[mark.node], previous) = (mark.time, mark.time);
        }
        struck.extend((0..last.len()).filter(follows).filter(|node| previous - last[*node] > SILENCE_MS));
        struck.sort_unstable();
        struck.dedup();
        struck
    }
}
