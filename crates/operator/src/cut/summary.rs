//! A cut, as people read it.

use std::fmt;

use federation::cut::{Cut, SignedCut};
use federation::{Digest, State};
use serde::Serialize;

use super::number;
use crate::card::replica_line;
use crate::words::{date, names};

/// All that an approval covers, and what a check has found beside that.
#[derive(Serialize)]
pub struct Summary {
    /// What custodians sign.
    pub id: Digest,
    pub(super) federation: Digest,
    pub(super) cut: Cut,
    /// The members whose stops it has.
    pub(super) stopped: Vec<String>,
    /// The members whose custodians may approve.
    pub(super) custodians: Vec<String>,
    /// The members whose custodians have approved.
    pub(super) approved: Vec<String>,
    /// The files that did not count, each with the reason.
    pub(super) left_out: Vec<String>,
}

impl Summary {
    /// What a cold machine can tell.
    pub fn unchecked(federation: Digest, cut: Cut) -> Self {
        let [stopped, custodians, approved, left_out] = Default::default();
        Self { id: cut.id(&federation), federation, cut, stopped, custodians, approved, left_out }
    }

    /// `state` is that after the last block kept.
    pub(super) fn checked(state: &State, SignedCut { cut, stops, approvals }: &SignedCut) -> Self {
        let stopped = stops.iter().filter_map(|stop| state.confirmer(&stop.member));
        let voters = state.active().into_iter().flat_map(|active| &active.committee.members);
        let approved =
            voters.clone().filter(|card| approvals.iter().any(|it| it.custodian == card.custodian));
        Self {
            stopped: stopped.map(|card| card.name.clone()).collect(),
            custodians: voters.map(|card| card.name.clone()).collect(),
            approved: approved.map(|card| card.name.clone()).collect(),
            ..Self::unchecked(*state.id(), cut.clone())
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Cut { volume, position, hash, time, rules, replicas, .. } = &self.cut;
        writeln!(
            f,
            "Cut {}: end volume {volume} after block {position}, and drop any later block",
            number(&self.cut)
        )?;
        writeln!(f, "  rules {rules}")?;
        replicas.iter().try_for_each(|card| writeln!(f, "  replica {}", replica_line(card)))?;
        writeln!(f)?;
        writeln!(f, "Last block\t{hash}, of {}", date(*time))?;
        for (label, members) in
            [("Stopped", &self.stopped), ("Custodians", &self.custodians), ("Approved", &self.approved)]
        {
            if !members.is_empty() {
                writeln!(f, "{label}\t{}", names(members))?;
            }
        }
        self.left_out.iter().try_for_each(|file| writeln!(f, "Left out\t{file}"))?;
        writeln!(f, "Federation\t{}", self.federation)?;
        writeln!(f, "Cut id\t{}", self.id)
    }
}
