//! What members say of the ledger. No member's word is used alone: only a threshold's vote, or its median.

use std::{collections::BTreeMap, sync::Arc};

use bitcoin::BlockHash;
use serde::{Deserialize, Serialize};

use super::{MAX_NOTES, Summary, Watched};
use crate::{
    Committee, Epoch, FeeRate, Height, Key, PlanNumber, Position, State, Uptime, attestation::Attestation,
    early::MAX_NAMES, sheets::SheetName, units::median,
};

/// The most blocks that one report votes on.
pub const MAX_REPORT_BLOCKS: usize = 32;
/// The most flights that one report lists, which keeps it to a few kilobytes. The rest are listed later.
pub const MAX_STUCK: usize = 1_000;

/// What a member's ledger node shows now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    /// The height of its best block.
    pub tip: Height,
    /// Its fee estimate, if it has one.
    #[serde(with = "crate::fee_rate::or_zero")]
    pub fee_rate: Option<FeeRate>,
}

impl Observation {
    /// The bytes that a share proof covers.
    pub fn to_bytes(&self) -> Vec<u8> {
        crate::encode(self)
    }
}

/// A flight that is in no block, and in trouble.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stuck {
    /// Its plan's number.
    pub number: PlanNumber,
    /// Whether it is not in the mempool either.
    pub missing: bool,
}

/// A member's whole view, which replaces its last one. So a lost or overtaken report needs no repair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The log position that the member had reached. It must grow, so that an old report cannot be replayed.
    pub position: Position,
    /// Its tip and fee estimate.
    pub observation: Observation,
    /// The ledger has taken every payout with a lower number, apart from passed ones, even if it has dropped some since.
    pub relayed: PlanNumber,
    /// What `blocks` were scanned for. Votes count only if that is [all that is watched](State::watched).
    pub watched: Watched,
    /// How many epochs the member had seen activated when it asked its node for this tip. Votes count only if that is all
    /// of them, and so does the tip for a grace window.
    pub epochs: u64,
    /// The blocks after [`State::agreed_height`] that have `confirmation_depth` confirmations, in order.
    pub blocks: Vec<Summary>,
    /// The hash of the last agreed block, if the member's node has another block at that height, as deep.
    pub lost: Option<BlockHash>,
    /// What its state was at `position`.
    pub attestation: Attestation,
    /// The flights that it sees in trouble: [`State::stuck_flights`].
    pub stuck: Vec<Stuck>,
    /// The sheet that its state wanted named: [`State::sheet_for`].
    pub sheet: Option<SheetName>,
    /// Its unretired epochs that cannot count on it now: it lacks its share, the other members do not reach it, or its
    /// ledger node does not keep up. [Notes](super::Troubles) follow them, and then [names](crate::early).
    pub unable: Vec<Epoch>,
    /// The block that its node has at the agreed height, however shallow, if that is not the agreed one. No rule reads
    /// this: it shows other members whether their own nodes have followed a reorganisation, or have strayed.
    pub replacement: Option<BlockHash>,
}

/// A member's latest report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heard {
    /// When it reached the log.
    pub at: Uptime,
    /// What it said.
    pub report: Arc<Report>,
}

impl State {
    /// The latest report of the member with this identity.
    pub fn heard(&self, identity: &Key) -> Option<&Heard> {
        self.settlement.reports.get(identity)
    }

    /// Whether the member with this identity has reported recently, and has the same state as we do.
    pub fn is_present(&self, identity: &Key) -> bool {
        let is_recent = |heard: &Heard| self.silence_ms(heard) <= self.params.presence_ms;
        self.heard(identity).is_some_and(is_recent) && !self.differs(identity)
    }

    /// The members of an epoch that have proven their shares, and are present.
    pub(crate) fn proven_and_present(&self, epoch: Epoch) -> impl Iterator<Item = &Key> {
        let ceremony = self.epoch(epoch).and_then(|record| self.ceremony(record.ceremony));
        let proven = ceremony
            .into_iter()
            .flat_map(|it| it.ready.keys().map(|seat| &it.committee.card(*seat).identity));
        proven.filter(|identity| self.is_present(identity))
    }

    /// Those of them that do not say that they cannot sign now. It is for operators, and no decision depends on it.
    pub fn able(&self, epoch: Epoch) -> impl Iterator<Item = &Key> {
        self.proven_and_present(epoch)
            .filter(move |it| self.heard(it).is_some_and(|it| !it.report.unable.contains(&epoch)))
    }

    pub(crate) fn is_stale_report(&self, author: &Key, report: &Report) -> bool {
        self.has_forgotten(report.position)
            || self.heard(author).is_some_and(|last| report.position <= last.report.position)
    }

    pub(crate) fn take_report(&mut self, author: &Key, report: &Report) {
        let plausible = report.position < self.position
            && report.blocks.len() <= MAX_REPORT_BLOCKS
            && report.unable.len() <= self.epochs().count() + MAX_NOTES + MAX_NAMES
            && is_well_formed(&report.stuck);
        if plausible && self.is_serving(author) && !self.is_stale_report(author, report) {
            self.wake_if_early(author, report);
            self.settlement
                .reports
                .insert(*author, Heard { at: self.uptime, report: Arc::new(report.clone()) });
            self.take_attestation(author, report.position, report.attestation);
            self.settlement.has_news = true;
        }
    }

    pub(crate) fn reports_of<'a>(&'a self, committee: &'a Committee) -> impl Iterator<Item = &'a Report> {
        committee.members.iter().filter_map(|card| self.heard(&card.identity)).map(|heard| &*heard.report)
    }

    /// The latest reports whose tips were read after the newest activation, each with its author.
    pub(crate) fn reports_since_activation<'a>(
        &'a self,
        committee: &'a Committee,
    ) -> impl Iterator<Item = (Key, &'a Report)> {
        let heard = committee
            .members
            .iter()
            .filter_map(|card| Some((card.identity, &*self.heard(&card.identity)?.report)));
        heard.filter(|(_, report)| report.epochs == self.epoch_count())
    }

    /// Takes the medians of the members that are present, if a threshold of them is.
    pub(super) fn take_medians(&mut self, committee: &Committee) {
        let present = committee.members.iter().filter(|card| self.is_present(&card.identity));
        let reports: Vec<&Report> =
            present.filter_map(|card| Some(&*self.heard(&card.identity)?.report)).collect();
        if reports.len() < committee.threshold() {
            return;
        }
        let tip = median(reports.iter().map(|report| report.observation.tip));
        let estimates = reports.iter().filter_map(|report| report.observation.fee_rate).collect();
        let relayed = median(reports.iter().map(|report| report.relayed));
        self.settlement.stuck = tally_stuck(&reports);
        if let (Some(tip), Some(relayed)) = (tip, relayed) {
            self.settlement.observe(tip, estimates, committee);
            self.mark_relayed(relayed);
        }
    }

    /// The summary at this height that a threshold of members votes for.
    pub(super) fn agreed_summary_at(&self, committee: &Committee, height: Height) -> Option<Summary> {
        // Other rules may read a block otherwise, and anyone can hand in a report that was signed under them.
        let is_current =
            |it: &Report| it.watched == self.watched() && self.volume_at(it.position).rules == self.rules;
        let mut votes: BTreeMap<&Summary, usize> = BTreeMap::new();
        for (_, report) in self.reports_since_activation(committee).filter(|(_, it)| is_current(it)) {
            if let Some(summary) = report.blocks.iter().find(|summary| summary.height == height) {
                *votes.entry(summary).or_default() += 1;
            }
        }
        votes
            .into_iter()
            .find(|(_, count)| *count >= committee.threshold())
            .map(|(summary, _)| summary.clone())
    }

    /// Whether so many members have lost this block that one of them is honest, and the rest cannot settle.
    pub(super) fn is_lost(&self, committee: &Committee, hash: BlockHash) -> bool {
        let since_resume = self.reports_of(committee).filter(|r| r.position >= self.settlement.resumed_at);
        since_resume.filter(|report| report.lost == Some(hash)).count() > committee.max_faulty()
    }
}

/// A list names each flight once, so that its author is counted once.
fn is_well_formed(list: &[Stuck]) -> bool {
    list.len() <= MAX_STUCK && list.is_sorted_by(|a, b| a.number < b.number)
}

/// The flights that more than half of these reports list, each with whether more than half miss it.
fn tally_stuck(reports: &[&Report]) -> BTreeMap<PlanNumber, bool> {
    let is_most = |count: usize| count > reports.len() / 2;
    let mut votes: BTreeMap<PlanNumber, (usize, usize)> = BTreeMap::new();
    // Liars alone must not make us count their lists after every report.
    if is_most(reports.iter().filter(|report| !report.stuck.is_empty()).count()) {
        for stuck in reports.iter().flat_map(|report| &report.stuck) {
            let (listed, missing) = votes.entry(stuck.number).or_default();
            *listed += 1;
            *missing += usize::from(stuck.missing);
        }
    }
    let carried = votes.into_iter().filter(|(_, (listed, _))| is_most(*listed));
    carried.map(|(number, (_, missing))| (number, is_most(missing))).collect()
}
