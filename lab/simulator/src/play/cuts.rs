//! The log is lost and cut: perhaps it forks first, then members stop, a cut is gathered, and hosts take it one by one.
//!
//! Whoever gathers is hostile. It takes the lowest cut that the rules accept on any branch, and corrupt members stop
//! wherever suits it. Custodians sign anything, and sometimes a rival cut too. Old replicas may go on all the while.

use std::{collections::BTreeSet, sync::Arc};

use federation::{
    Digest, Event, Planned, Position, State,
    cut::{SignedCut, Stop},
};
use follower::anchor::Anchor;
use harness::history::LogBlock;
use rand::{Rng, seq::SliceRandom};

use super::confirmation::has;
use crate::{
    scenario::{Fault, Member, name, pick},
    time::{NEVER, ms},
    world::{
        World,
        agenda::{CutStep, Due},
        log::{Block, Branch},
        signers::HostId,
    },
};

impl World {
    /// One cut follows another, and none comes before the vault is funded.
    pub fn lose_log(&mut self) -> bool {
        if self.faults.is_cutting || self.people.schedule.is_none() {
            self.faults.calm_from = self.faults.calm_from.max(self.now + ms(1_000));
            self.after(ms(500), Due::Strike(Fault::LostLog));
            return false;
        }
        self.faults.is_cutting = true;
        let mut delay = self.up_to(4 * self.scenario.latency + 2 * self.scenario.log_pace);
        if self.rng.gen_ratio(1, 3) {
            self.findings.count("cuts after a fork");
            self.lead_astray(self.log.branches[0].clone()).into_iter().for_each(|id| self.kill(id, ms(0)));
            delay += self.up_to(ms(2_000));
        }
        self.after(delay, Due::Cut(CutStep::Begin));
        true
    }

    pub fn go_on_cutting(&mut self, step: CutStep) {
        self.faults.calm_from = self.faults.calm_from.max(self.now);
        match step {
            CutStep::Begin => {
                for branch in &mut self.log.branches {
                    branch.ends_at =
                        branch.ends_at.min(self.now + ms(pick(&mut self.rng, &[0, 0, 300, 9_000])));
                }
                self.at_each_host(CutStep::Stop, CutStep::Gather);
            }
            CutStep::Stop(id) => self.signers.hosts[id].is_stopped = true,
            CutStep::Gather => self.gather(),
            CutStep::Take(id) => self.take_cut(id),
            CutStep::End => self.end_cut(),
        }
    }

    fn at_each_host(&mut self, step: fn(HostId) -> CutStep, then: CutStep) {
        let span = ms(pick(&mut self.rng, &[100, 1_000, 3_000]));
        for id in 0..self.signers.hosts.len() {
            let delay = self.up_to(span);
            self.after(delay, Due::Cut(step(id)));
        }
        self.after(span, Due::Cut(then));
    }

    /// Shows this branch to some hosts, and leaves every committee a threshold of others. More would be a split, which
    /// takes wiping.
    fn lead_astray(&mut self, branch: Branch) -> Vec<HostId> {
        let mut candidates: Vec<Member> = (0..self.scenario.signers()).collect();
        candidates.shuffle(&mut self.rng);
        let mut astray = Vec::new();
        for candidate in candidates {
            astray.push(candidate);
            let left = |members: &[Member]| members.iter().filter(|it| !astray.contains(it)).count();
            if self.scenario.committees.iter().any(|it| left(&it.members) < it.threshold) {
                astray.pop();
            }
        }
        astray.iter().for_each(|id| self.signers.hosts[*id].branch = self.log.branches.len());
        self.log.branches.push(branch);
        astray
    }

    fn gather(&mut self) {
        let lowest = |branch: &Branch| {
            let signed = branch.blocks.iter().find_map(|block| self.cut_after(branch, block))?;
            Some((branch.blocks[..=signed.cut.position.0 as usize].to_vec(), signed))
        };
        let Some((kept, signed)) = self.log.branches.iter().rev().find_map(lowest) else {
            self.findings.failures.push("a threshold of members is on one branch, and cannot cut".into());
            return self.findings.is_over = true;
        };
        self.note(format_args!("CUT after block {} of term {}", signed.cut.position, signed.cut.term));
        if kept.len() < self.log.branches[0].blocks.len() {
            self.findings.count("cuts that dropped blocks");
        }
        if kept[kept.len() - 1].state.confirmers().count() > 1 {
            self.findings.count("cuts while two committees confirm");
        }

        let cut = self.branch_with(&kept, signed.clone());
        let (old, index) = (std::mem::replace(&mut self.log.branches[0], cut), self.log.branches.len());
        self.log.branches.push(old);
        for host in &mut self.signers.hosts {
            (host.branch, host.next_branch) = (if host.branch == 0 { index } else { host.branch }, Some(0));
        }
        self.findings.count("cuts");
        if self.rng.gen_ratio(1, 5) {
            self.findings.count("rival cuts");
            let rival = self.branch_with(&kept, signed);
            for id in self.lead_astray(rival) {
                self.signers.hosts[id].next_branch = Some(index + 1);
                self.take_cut(id);
            }
        }
        self.at_each_host(CutStep::Take, CutStep::End);
    }

    /// The cut after this block, if the rules accept it with the stops that can be had.
    fn cut_after(&self, branch: &Branch, block: &Block) -> Option<SignedCut> {
        let (state, here) = (&block.state, Anchor { position: block.record.position, hash: block.hash });
        let anchor_of = |member: Member| match self.scenario.corrupt.contains(&member) {
            true => here,
            false => *self.signers.hosts[member].disk.last().unwrap_or(&self.log.origin()),
        };
        let members = 0..self.scenario.signers();
        // To save signing, only cuts are tried that are at most a little too low.
        state.reached_by_quorum(|card| {
            (anchor_of(self.people.member(&card.identity)).position <= here.position + 3).then_some(())
        })?;
        let stop = |member: Member| {
            let anchor = anchor_of(member);
            let own = self.log.branches.iter().chain(&self.log.dropped).find(|it| has(it, &anchor))?;
            let term = own.blocks[anchor.position.0 as usize].state.term();
            let identity = &self.people.operators[member].identity;
            Some(Stop::sign(state.id(), term, anchor.position, Digest(anchor.hash), identity))
        };
        let is_ancestor = |position, hash: &Digest| has(branch, &Anchor { position, hash: hash.0 });
        let stops = members.filter_map(stop).filter(|it| state.check_stop(it, is_ancestor).is_ok());
        let unsigned =
            SignedCut { cut: state.cut(&block.hash), stops: stops.collect(), approvals: Vec::new() };
        Some(self.approved(state, unsigned)?).filter(|it| state.check_cut(it, is_ancestor).is_ok())
    }

    fn approved(&self, state: &State, unsigned: SignedCut) -> Option<SignedCut> {
        let committee = &state.active()?.committee;
        let custodians = committee.members.iter().take(committee.threshold());
        let keys =
            custodians.map(|card| &self.people.operators[self.people.member(&card.identity)].custodian);
        Some(SignedCut {
            approvals: keys.map(|key| unsigned.cut.approve(state.id(), key)).collect(),
            ..unsigned
        })
    }

    /// These blocks, and a cut to a new replica. Sometimes that never starts.
    fn branch_with(&mut self, kept: &[Arc<Block>], SignedCut { mut cut, .. }: SignedCut) -> Branch {
        cut.replicas[0].key = bulletin::ReplicaKey::generate(&mut self.rng).public();
        let parent = &kept[kept.len() - 1];
        let (mut state, hash) = (State::clone(&parent.state), cut.id(parent.state.id()).0);
        let events = state.apply_cut(&hash, &cut);
        let (position, time_us) = (state.position(), self.unix_us());
        let record =
            LogBlock { position, hash, time_us, entries: Vec::new(), events, ..parent.record.clone() };
        let (state, cut) = (Arc::new(state), Some(cut));
        let block = Block {
            hash,
            made_at: self.now,
            bytes: 0,
            size: federation::volume::size_of(&[] as &[Vec<u8>]),
            timestamp: parent.timestamp,
            state,
            record,
            cut,
        };
        let ends_at = if self.rng.gen_ratio(1, 8) { self.now } else { NEVER };
        Branch {
            blocks: [kept, &[Arc::new(block)]].concat(),
            waiting: Vec::new(),
            is_hurried: false,
            ends_at,
        }
    }

    /// As a node does, it starts anew. A backup from before the cut would find the cut's file again.
    fn take_cut(&mut self, id: HostId) {
        let host = &mut self.signers.hosts[id];
        let Some(index) = host.next_branch.take() else { return };
        let branch = &self.log.branches[index];
        let position = branch.head().state.term_start();
        let anchor = Anchor { position, hash: branch.blocks[position.0 as usize].hash };
        (host.branch, host.is_stopped, host.disk) = (index, false, vec![anchor]);
        self.findings.anchors.push((host.member, anchor));
        self.kill(id, ms(0));
    }

    /// Those who took a rival cut, or one whose replicas never start, need another.
    fn end_cut(&mut self) {
        (0..self.signers.hosts.len()).for_each(|id| self.take_cut(id));
        if self.log.branches[0].ends_at != NEVER || self.signers.hosts.iter().any(|host| host.branch != 0) {
            return self.go_on_cutting(CutStep::Begin);
        }
        self.log.dropped.extend(self.log.branches.drain(1..));
        self.faults.is_cutting = false;
    }

    /// Partial signatures of two terms could make up a signature that no quorum of one term stands behind.
    pub fn judge_partial_signature(
        &mut self,
        member: Member,
        branch: usize,
        state: &State,
        planned: &Planned,
    ) {
        if state.term().0 == 0 || self.scenario.corrupt.contains(&member) || !self.faults.is_cutting {
            return;
        }
        let plans = |block: &&Arc<Block>| {
            let is_it = |event: &Event| matches!(event, Event::Planned { transaction } if transaction.txid == planned.txid);
            block.record.events.iter().any(is_it)
        };
        let mut everywhere = self.log.branches.iter().filter_map(|it| it.blocks.iter().rfind(plans));
        if everywhere.any(|block| block.state.term() != state.term()) {
            let own = &self.log.branches[branch];
            let position = own.blocks.iter().rfind(plans).expect("it has a mandate").record.position;
            if !self.is_ever_confirmed(own, position) {
                self.findings.failures.push(format!(
                    "P1 is broken: {} signs #{}, which another term has planned, before it is confirmed",
                    name(member),
                    planned.number
                ));
            }
            self.findings.count("partial signatures for a plan of an earlier term");
        }
    }

    /// No cut has dropped a block that was confirmed, and no committee was relieved by members of different terms.
    pub fn judge_cuts(&mut self) {
        let (kept, mut failures) = (&self.log.branches[0], Vec::new());
        for dropped in &self.log.dropped {
            let shared =
                kept.blocks.iter().zip(&dropped.blocks).take_while(|(a, b)| a.hash == b.hash).count();
            if self.is_ever_confirmed(dropped, Position(shared as u64)) {
                failures.push(format!("P1 is broken: a cut has dropped block {shared}, which was confirmed"));
            }
        }
        for record in kept.head().state.epochs().filter(|_| !self.log.dropped.is_empty()) {
            let Some(relief) = kept.blocks.iter().find(|it| it.state.has_relieved(record.epoch)) else {
                continue;
            };
            let since = relief.state.term_start();
            let said = kept.blocks[since.0 as usize..=relief.record.position.0 as usize].iter();
            let reports = said.flat_map(|block| &block.record.entries).filter(|entry| {
                matches!(entry.body(), federation::Body::Statement(federation::Statement::Report(it)) if it.position >= since)
            });
            let seats: BTreeSet<_> =
                reports.filter_map(|entry| record.committee.member(entry.author())).collect();
            if seats.len() < record.committee.threshold() {
                failures.push(format!(
                    "P1 is broken: epoch {} is relieved by reports of two terms",
                    record.epoch
                ));
            }
        }
        self.findings.failures.extend(failures);
    }
}
