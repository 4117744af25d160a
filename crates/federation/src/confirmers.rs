//! Whose disks a block must be on before it counts.
//!
//! The founders confirm from the start, and any other committee from the block that activates its key. A committee is
//! **relieved** once the log holds reports of t of its members from its successor's activation on. Until then a
//! **quorum** is t members of *each* committee, or the old and the new could confirm one branch each.
//!
//! A member reports only what it has on disk, and its reports only move on. So the relief follows from the latest
//! reports, and is never undone. Reports of different terms never add up, and a [cut](crate::cut) notes who was relieved.

use std::sync::Arc;

use crate::{Card, Committee, Epoch, Key, Position, Rules, State, Term, epochs::EpochRecord};

/// The first version under which members confirm.
const FIRST_RULES: Rules = Rules(3);

impl State {
    /// The committees that are not relieved, oldest first. There is always one.
    pub fn confirmers(&self) -> impl Iterator<Item = &Arc<Committee>> {
        let founders = self.active().is_none().then(|| &self.newest_ceremony().committee);
        founders.into_iter().chain(self.unrelieved_epochs().map(|record| &record.committee))
    }

    pub(crate) fn unrelieved_epochs(&self) -> impl Iterator<Item = &EpochRecord> {
        self.unretired_epochs().filter(|record| !self.is_relieved(record))
    }

    /// The card of the member with this identity, if it counts toward a quorum.
    pub fn confirmer(&self, identity: &Key) -> Option<&Card> {
        self.confirmers().find_map(|committee| Some(committee.card(committee.member(identity)?)))
    }

    /// Whether the member with this identity counts toward a quorum.
    pub fn is_confirmer(&self, identity: &Key) -> bool {
        self.confirmer(identity).is_some()
    }

    /// The highest value that a quorum has reached, given what each member has reached, if anything.
    pub fn reached_by_quorum<T: Ord>(&self, mut reached: impl FnMut(&Card) -> Option<T>) -> Option<T> {
        self.confirmers().map(|committee| reached_by_threshold(committee, &mut reached)).min().flatten()
    }

    /// The last block that the reports on the log confirm. It can fall at an activation or a cut, which takes nothing back.
    pub fn confirmed_by_reports(&self) -> Position {
        self.reached_by_quorum(|card| self.reported_position(card)).unwrap_or_default()
    }

    /// The last block that this log shows no cut can drop. A checkpoint is signed by the active committee alone, so it shows that only
    /// while no other confirms.
    pub fn confirmed_on_the_log(&self) -> Position {
        let signed = self.signed_checkpoint().filter(|_| self.confirmers().nth(1).is_none());
        self.confirmed_by_reports().max(signed.map(|it| it.position).unwrap_or_default())
    }

    /// Whether this log has activated that epoch, and relieved its committee since.
    pub fn has_relieved(&self, epoch: Epoch) -> bool {
        self.epoch(epoch).is_some_and(|record| self.is_relieved(record))
    }

    /// Whether this epoch's committee no longer confirms.
    pub fn is_relieved(&self, record: &EpochRecord) -> bool {
        if self.last_cut.relieved.contains(&record.epoch) {
            return true;
        }
        let is_reported = |activation| {
            let mut past =
                record.committee.members.iter().filter(|it| self.reported_position(it) >= Some(activation));
            past.nth(record.committee.threshold() - 1).is_some()
        };
        let successor = self.epoch(record.epoch + 1);
        let is_done = |activation| is_reported(activation) || self.is_before_confirmation(activation);
        record.retired_time.is_some() || successor.is_some_and(|next| is_done(next.activated_at))
    }

    /// Earlier rules could replace a committee that had lost its threshold, and that one will never report.
    fn is_before_confirmation(&self, position: Position) -> bool {
        self.volumes().rfind(|volume| volume.base < position).is_some_and(|it| it.rules.0 < FIRST_RULES.0)
    }

    /// The activation, or the cut after it, that this member has yet to report, if a relief waits for that.
    pub fn unreported_activation(&self, identity: &Key) -> Option<Position> {
        let own = self.unretired_epochs().filter(|it| it.committee.member(identity).is_some());
        let mut activations =
            own.filter_map(|it| Some((it, self.epoch(it.epoch + 1)?.activated_at.max(self.term_start()))));
        let reported = self.reported_in_term(identity);
        activations.rfind(|(record, at)| reported < Some(*at) && !self.is_relieved(record)).map(|(_, at)| at)
    }

    /// Tells of a member whether it may sign with this epoch's key, before its block is confirmed, a transaction that was
    /// planned in this term.
    ///
    /// A signature shows that t shares took part, and not whose: a coordinator can reweight the answers, and do without
    /// members that it has named. So each member answers for itself. If all who take part serve in every committee that
    /// confirms, and none of those has a higher threshold, then they are a quorum, and the signature confirms its block.
    /// A quorum is of one term, so members who have since moved to another wait for a poll.
    pub fn confirms_by_signing(&self, epoch: Epoch, planned_in: Term) -> impl Fn(&Key) -> bool {
        let is_own_term = planned_in == self.term();
        let threshold = self.epoch(epoch).map_or(0, |_| self.holders(epoch).committee.threshold);
        let confirmers: Vec<_> = self.confirmers().collect();
        let stands_for_all = is_own_term && confirmers.iter().all(|it| it.threshold <= threshold);
        move |identity| stands_for_all && confirmers.iter().all(|it| it.member(identity).is_some())
    }

    fn reported_position(&self, card: &Card) -> Option<Position> {
        self.reported_in_term(&card.identity)
    }

    fn reported_in_term(&self, identity: &Key) -> Option<Position> {
        self.heard(identity).map(|heard| heard.report.position).filter(|it| *it >= self.term_start())
    }
}

fn reached_by_threshold<T: Ord>(committee: &Committee, reached: impl FnMut(&Card) -> Option<T>) -> Option<T> {
    let mut values: Vec<T> = committee.members.iter().filter_map(reached).collect();
    values.sort_unstable();
    values.into_iter().nth_back(committee.threshold() - 1)
}
