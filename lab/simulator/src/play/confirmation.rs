//! Polls, forks between two committees, and the judge of what counts on a forked log.

use std::collections::{BTreeMap, BTreeSet};

use federation::{Card, Event, Position, State};
use follower::anchor::Anchor;
use signer::Input;

use crate::{
    scenario::{Fault, Member},
    time::ms,
    world::{
        World,
        agenda::Due,
        faults::Place,
        log::Branch,
        signers::{Host, Pid},
    },
};

impl World {
    /// A signer's question goes to a replica and on to the members, and their answers come back the same way.
    pub fn poll(&mut self, pid: Pid, wanted: Position) {
        let delay = ms(25) + 4 * self.scenario.latency;
        self.after(delay, Due::Poll(pid, wanted));
    }

    /// Tells a signer how far the members that answer have its log, and polls again if that is not far enough.
    pub fn count_answers(&mut self, pid: Pid, wanted: Position) {
        let Some(position) = self.signers.process(pid).map(|process| process.position) else { return };
        let asker = self.signers.host_of(pid).expect("it is running");
        let is_in_touch = |host: &Host| {
            let place = Place::Member(host.member);
            host.pid.is_some()
                && self.now >= host.paused_until
                && !self.faults.is_cut(self.now, place, Place::Log)
                && !self.faults.is_cut(self.now, Place::Log, place)
        };
        let branch = &self.log.branches[asker.branch];
        let state = &branch.blocks[position].state;
        let answering = self.signers.hosts.iter().filter(|host| is_in_touch(asker) && is_in_touch(host));
        let anchors: Vec<_> = answering.filter_map(|host| Some((host.member, *host.disk.last()?))).collect();
        let confirmed = self.confirmed(branch, state, &anchors);
        if confirmed < wanted {
            return self.poll(pid, wanted);
        }
        self.findings.count("polls that signers waited for");
        self.give(pid, Input::Confirmed(confirmed));
    }

    /// How far a reader with this state finds the branch confirmed. Once the log has forked, corrupt members vouch for all.
    fn confirmed(&self, branch: &Branch, state: &State, anchors: &[(Member, Anchor)]) -> Position {
        let reached = |card: &Card| {
            let member = self.people.member(&card.identity);
            if self.has_other_branches() && self.scenario.corrupt.contains(&member) {
                return Some(state.position());
            }
            let own = anchors.iter().filter(|(of, anchor)| *of == member && has(branch, anchor));
            own.map(|(_, anchor)| anchor.position.min(state.position()))
                .max()
                .filter(|it| *it >= state.term_start())
        };
        state.reached_by_quorum(reached).unwrap_or_default().max(state.confirmed_by_reports())
    }

    fn has_other_branches(&self) -> bool {
        self.log.branches.len() + self.log.dropped.len() > 1
    }

    /// An answer to a poll can be shown at any later time, so every anchor counts that a host has ever had.
    pub fn is_ever_confirmed(&self, branch: &Branch, position: Position) -> bool {
        let anchors = &self.findings.anchors;
        let own = |member| anchors.iter().filter(move |(of, anchor)| *of == member && has(branch, anchor));
        let terms = branch.blocks[position.0 as usize..].chunk_by(|a, b| a.state.term() == b.state.term());
        terms.into_iter().any(|blocks| {
            let end = blocks[blocks.len() - 1].record.position;
            let newest = |member| {
                own(member).filter(|(_, it)| it.position <= end).max_by_key(|(_, it)| it.position).copied()
            };
            let anchors: Vec<_> = (0..self.scenario.signers()).filter_map(newest).collect();
            blocks.iter().any(|block| self.confirmed(branch, &block.state, &anchors) >= position)
        })
    }

    /// At the block of a handover that the scenario names, gives one branch just enough members for a quorum of the new
    /// committee, newcomers first, and the other all the rest. Later they are moved about as after any fork.
    pub fn fork_in_handover(&mut self, state: &State) {
        let Some(delay) = self.scenario.fork_in_handover.filter(|_| self.faults.forked_at.is_none()) else {
            return;
        };
        if state.ceremonies().count() < 2 || state.active().is_none() {
            return;
        }
        if state.position() < *self.faults.handover_began.get_or_insert(state.position()) + delay {
            return;
        }
        self.findings.count(match (state.epoch_count(), state.confirmers().count()) {
            (1, _) => "forks before an activation",
            (_, 1) => "forks after a relief",
            _ => "forks while two committees confirm",
        });
        self.faults.forked_at = Some(self.now);
        self.log.branches.push(self.log.branches[0].clone());
        let (new, corrupt) = (&self.scenario.committees[1], &self.scenario.corrupt);
        let liars = new.members.iter().filter(|member| corrupt.contains(member)).count();
        let honest = new.members.iter().rev().filter(|member| !corrupt.contains(member));
        honest.take(new.threshold - liars).for_each(|member| self.signers.hosts[*member].branch = 1);
        // The liars' signers go where they are needed: to make the new key there, or else to sign with the old one.
        for liar in new.members.iter().filter(|member| corrupt.contains(member) && state.epoch_count() == 1) {
            self.signers.hosts[*liar].branch = 1;
        }
        self.after(ms(8_000), Due::Strike(Fault::Fork));
    }

    /// A branch counts once a gateway could have shown a block of it, or a transaction of its own has been signed. Only
    /// one may, and no request may be paid by two transactions.
    pub fn judge_branches(&mut self) {
        let [first, second] = &self.log.branches[..] else { return };
        let shared = first.blocks.iter().zip(&second.blocks).take_while(|(a, b)| a.hash == b.hash).count();
        let signed: BTreeSet<_> =
            self.chain.submissions.iter().map(|it| it.transaction.compute_txid()).collect();
        let (mut payers, mut plans) = (BTreeMap::<_, BTreeSet<_>>::new(), [BTreeSet::new(), BTreeSet::new()]);
        for (branch, plans) in [first, second].into_iter().zip(&mut plans) {
            let mut accepted = BTreeMap::new();
            for event in branch.blocks.iter().flat_map(|block| &block.record.events) {
                match event {
                    Event::Accepted { request, sequence, .. } => drop(accepted.insert(*sequence, request.id)),
                    Event::Planned { transaction } if signed.contains(&transaction.txid) => {
                        plans.insert(transaction.txid);
                        for payment in &transaction.payments {
                            payers.entry(accepted[&payment.sequence]).or_default().insert(transaction.txid);
                        }
                    }
                    _ => {}
                }
            }
        }
        let counts = |index: usize| {
            self.is_ever_confirmed(&self.log.branches[index], Position(shared as u64))
                || !plans[index].is_subset(&plans[1 - index])
        };
        let counted = (0..2).filter(|index| counts(*index)).count();
        if payers
            .values()
            .any(|transactions| !transactions.is_subset(&plans[0]) && !transactions.is_subset(&plans[1]))
        {
            self.findings.failures.push("P1 is broken: a withdrawal is paid on both branches".into());
        }
        match counted {
            0 => self.findings.count("forks after which no branch counted"),
            1 => self.findings.count("forks after which one branch counted"),
            _ => self.findings.failures.push("P1 is broken: each branch is confirmed or signed for".into()),
        }
    }
}

pub(super) fn has(branch: &Branch, anchor: &Anchor) -> bool {
    branch.blocks.get(anchor.position.0 as usize).is_some_and(|block| block.hash == anchor.hash)
}
