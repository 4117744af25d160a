//! A cut, as people read it.

use std::fmt;
use std::path::Path;

use anyhow::Result;
use client::words::{date, names};
use federation::cut::{Cut, SignedCut};
use federation::{Digest, Position, State};
use follower::Federation;
use serde::Serialize;

use super::number;
use crate::card::replica_line;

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
    /// The last block that neither the file nor the archive on this machine holds.
    pub(super) last_lacking: Option<Position>,
    /// Whether this check has added blocks to the file.
    pub(super) filled: bool,
}

impl Summary {
    /// What a cold machine can tell.
    pub fn unchecked(federation: Digest, cut: Cut) -> Self {
        let [stopped, custodians, approved, left_out] = Default::default();
        let (id, last_lacking, filled) = (cut.id(&federation), None, false);
        Self { id, federation, cut, stopped, custodians, approved, left_out, last_lacking, filled }
    }

    /// `state` is that after the last block that the cut in this file keeps.
    pub(super) fn checked(federation: &Federation, state: &State, path: &Path) -> Result<Self> {
        let SignedCut { cut, stops, approvals } = follower::cut::read(path)?;
        let stopped = stops.iter().filter_map(|stop| state.confirmer(&stop.member));
        let voters = state.active().into_iter().flat_map(|active| &active.committee.members);
        let approved =
            voters.clone().filter(|card| approvals.iter().any(|it| it.custodian == card.custodian));
        Ok(Self {
            last_lacking: follower::cut::last_lacking(federation, path, state)?,
            stopped: stopped.map(|card| card.name.clone()).collect(),
            custodians: voters.map(|card| card.name.clone()).collect(),
            approved: approved.map(|card| card.name.clone()).collect(),
            ..Self::unchecked(*state.id(), cut)
        })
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
        if self.filled {
            writeln!(
                f,
                "ADDED\tblocks that the file lacked. Its id is the same: have the others go on with your copy"
            )?;
        }
        if let Some(last) = self.last_lacking {
            writeln!(
                f,
                "LACKS\tblocks up to {last}, which an audit from genesis needs. Unless they are archived elsewhere, go on \
                 with the copy of a member whose check has added them"
            )?;
        }
        writeln!(f, "Federation\t{}", self.federation)?;
        writeln!(f, "Cut id\t{}", self.id)
    }
}
