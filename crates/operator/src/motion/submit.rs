//! Hands approvals to the log, and reads there what came of them.

use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use client::words::names;
use federation::{Digest, Event, MemberIndex, State};
use serde::Serialize;

use super::proposal::{OTHER_LOG, check_not_overtaken};
use super::{Proposal, Review, Standing, Vote, standing::not_now};
use crate::log::Log;

/// How a vote stands after a submission.
#[derive(Serialize)]
pub struct Submitted {
    motion: Digest,
    carried: bool,
    approvals: usize,
    awaited: Vec<String>,
}

impl Submitted {
    /// For a motion that was carried earlier.
    pub fn carried(state: &State, motion: Digest) -> Self {
        let approvals = state.active().map_or(0, |active| active.committee.threshold());
        Self { motion, carried: true, approvals, awaited: Vec::new() }
    }
}

/// Submits approvals of one motion, until it is carried. One that has been counted already is skipped.
pub async fn submit(log: &mut Log, votes: &[Vote]) -> Result<Submitted> {
    let motion = &votes.first().context("there is no approval to submit")?.motion;
    ensure!(votes.iter().all(|vote| vote.motion == *motion), "these approvals are for different motions");
    let (id, mut approvals) = (motion.id(), Review::of(log.state(), motion).approved_by.len());
    if Standing::of(log.state(), motion) == Standing::Carried {
        return Ok(Submitted::carried(log.state(), id));
    }
    votes.iter().try_for_each(|vote| check(log.state(), vote).map(drop))?;
    for vote in votes {
        if log.state().is_stale(&vote.entry) {
            continue;
        }
        // Another custodian's approval may carry the motion meanwhile, and the replicas then refuse ours.
        let appended = log.append(vote.bytes.clone()).await?;
        let mut events = Vec::new();
        match appended {
            Ok(position) => events = log.read_to(position).await?,
            // After an upgrade this release cannot reach the present, but it reads to the volume's end.
            Err(_) => drop(log.read_to_present(&mut events).await),
        }
        for event in events {
            match event {
                Event::MotionApproved { motion, approvals: count, .. } if motion == id => approvals = count,
                Event::MotionCarried { motion } if motion == id => {
                    return Ok(Submitted { motion, carried: true, approvals, awaited: Vec::new() });
                }
                Event::MotionFailed { motion, reason } if motion == id => {
                    bail!("the motion failed: {reason}")
                }
                _ => {}
            }
        }
        if let (Err(refusal), false) = (appended, log.state().is_stale(&vote.entry)) {
            return Err(refusal.into());
        }
    }
    for vote in votes {
        let seat = check(log.state(), vote)?;
        if !log.state().is_stale(&vote.entry) {
            let why = log.state().check_proposal(seat, motion).err().map(|it| format!(": {it}"));
            let (custodian, why) = (vote.custodian, why.unwrap_or_default());
            bail!(not_now(motion, format!("the log has not counted the approval of {custodian}{why}")));
        }
    }
    Ok(Submitted { motion: id, carried: false, approvals, awaited: Review::of(log.state(), motion).awaited })
}

/// Says why the log would ignore a vote, since the log itself would not. Otherwise it gives the custodian's seat.
fn check(state: &State, Vote { custodian, motion, entry, .. }: &Vote) -> Result<MemberIndex> {
    check_not_overtaken(state, motion, entry.basis())?;
    match Standing::of(state, motion) {
        Standing::Void(objection) => bail!("{objection}. Make a new one"),
        Standing::Blocked(objection) => bail!(not_now(motion, objection)),
        Standing::Open | Standing::Carried => {}
    }
    let is_for_this_log = Proposal::of(state, motion.clone()).basis == *entry.basis();
    ensure!(is_for_this_log, "the motion was made on another log with the same genesis file{OTHER_LOG}");
    let seat = state.active().and_then(|active| active.committee.custodian(custodian));
    seat.with_context(|| format!("{custodian} is not a custodian of the active committee"))
}

impl fmt::Display for Submitted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { motion, approvals, awaited, .. } = self;
        match self.carried {
            true => writeln!(f, "Motion {motion} is carried."),
            false => writeln!(
                f,
                "Motion {motion} is open. Approvals: {approvals}; not yet from {}.",
                names(awaited)
            ),
        }
    }
}
