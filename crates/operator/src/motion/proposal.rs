//! A motion, as a file that travels to the cold machine.
//!
//! It holds exactly what is signed and nothing else. So whoever carries it cannot make it look like something
//! that it is not.

use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use client::{
    api::AccountName,
    words::{date, sat},
};
use federation::governance::{Action, Motion};
use federation::{Basis, Committee, Digest, Rules, State, Statement, Term};
use serde::{Deserialize, Serialize};
use service::files;

use super::{Approval, Standing};
use crate::card::{Summary, replica_line};
use crate::custodian::Custodian;
use crate::genesis::check_federation;

/// Such a motion may be sound, and this command the one that reads the wrong log.
pub(super) const OTHER_LOG: &str =
    ". It may still count there: if the log was cut, install the cut's file here";

/// A motion, and the federation that it is for.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    /// The federation's id.
    pub federation: Digest,
    /// Names the log that it is for, as of its ceremony.
    pub basis: Basis,
    /// What custodians sign.
    pub motion: Motion,
}

impl Proposal {
    /// Fails if the motion could not be carried as things stand.
    pub fn new(state: &State, action: Action, lifetime: Duration) -> Result<Self> {
        let expires = state.now() + u64::try_from(lifetime.as_millis()).unwrap_or(u64::MAX);
        let motion = Motion { ceremony: state.newest_ceremony().id, expires, action };
        state.check_motion(&motion)?;
        Ok(Self::of(state, motion))
    }

    /// The proposal of a motion that was made on this state's log.
    pub fn of(state: &State, motion: Motion) -> Self {
        let basis = state.basis_of_proposal(&motion);
        Self { federation: *state.id(), basis: basis.unwrap_or_default(), motion }
    }

    /// The proposal of a motion that is open on the log.
    pub fn fetch(state: &State, id: &Digest) -> Result<Self> {
        ensure!(!state.is_carried(id), "that motion was carried, and the log's state keeps only open ones");
        let (_, open) = state.open_motions().find(|open| open.0 == id).context("no such motion is open")?;
        Ok(Self::of(state, open.motion.clone()))
    }

    /// Reads a proposal for this federation, and checks all that can be checked offline.
    pub fn read(path: &Path, federation: &Digest) -> Result<Self> {
        let proposal: Self = files::read(path, "a motion")?;
        check_federation(path, &proposal.federation, federation)?;
        if let Some(committee) = proposal.motion.action.committee() {
            committee.check().with_context(|| path.display().to_string())?;
        }
        Ok(proposal)
    }

    /// Fails if it is from before an activation, a halt, a cut or an upgrade, or names another log than this state's, on which its approvals would count instead.
    pub fn check_basis(&self, state: &State) -> Result<()> {
        // Its own effect may have overtaken it.
        if Standing::of(state, &self.motion) == Standing::Carried {
            return Ok(());
        }
        check_not_overtaken(state, &self.motion, &self.basis)?;
        let is_ours = Self::of(state, self.motion.clone()).basis == self.basis;
        ensure!(
            is_ours,
            "the file was altered, or made on another log with the same genesis file{OTHER_LOG}"
        );
        Ok(())
    }

    /// Writes a new file.
    pub fn write(&self, path: &Path) -> Result<()> {
        files::write(path, "A motion. Read it with `custody motion show`, not by eye.", self)
    }

    /// Signs the whole motion rather than its id, so that approvals can reach the log in any order.
    pub fn approve(&self, custodian: &Custodian) -> Result<Approval> {
        let statement = Statement::Propose(self.motion.clone());
        let entry =
            statement.seal_by(&self.federation, &self.basis, &custodian.key(), |it| custodian.sign(it))?;
        Ok(Approval { federation: self.federation, entry })
    }
}

/// Fails if this is a basis that the motion had before its ceremony's key was activated, or before the last halt, cut or upgrade.
pub(super) fn check_not_overtaken(state: &State, motion: &Motion, basis: &Basis) -> Result<()> {
    let Some(ceremony) = state.ceremony(motion.ceremony) else { return Ok(()) };
    if state.basis_of_proposal(motion).as_ref() == Some(basis) {
        return Ok(());
    }
    let rules = state.volume().rules;
    let stems_from = |of_votes: Option<Basis>, rules: Rules, term: Term| {
        of_votes.map(|it| state.under_rules(it, rules).in_term(term)).is_some_and(|it| {
            (0..=state.halts()).any(|halts| motion.basis_after(halts, it.clone()) == *basis)
        })
    };
    let is_of = |rules, term| {
        stems_from(ceremony.basis_of_votes(), rules, Term(term))
            || stems_from(ceremony.basis_before_activation(), rules, Term(term))
    };
    let first = state.volumes().next().map_or(rules, |volume| volume.rules);
    ensure!(
        !(first.0..rules.0).any(|earlier| (0..=state.term().0).any(|term| is_of(Rules(earlier), term))),
        "the motion is stale: it was made before the upgrade to rules {rules}. Make a new one"
    );
    ensure!(
        !(0..state.term().0).any(|term| is_of(rules, term)),
        "the motion is stale: it was made before the last cut. Make a new one"
    );
    ensure!(
        !stems_from(ceremony.basis_of_votes(), rules, state.term()),
        "the motion is stale: it was made before the last halt. Make a new one"
    );
    ensure!(
        !stems_from(ceremony.basis_before_activation(), rules, state.term()),
        "the motion is stale: it was made before epoch {} was activated. Make a new one",
        ceremony.epoch
    );
    Ok(())
}

/// Everything that an approval covers.
impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", describe(&self.motion))?;
        if let Action::Amend(amendment) = &self.motion.action {
            writeln!(f, "  rules {}", amendment.rules)?;
            amendment.replicas.iter().try_for_each(|card| writeln!(f, "  replica {}", replica_line(card)))?;
            for (name, value) in &amendment.params {
                writeln!(f, "  {} = {value}", name.escape_debug())?;
            }
        }
        if let Some(committee) = self.motion.action.committee() {
            committee.members.iter().try_for_each(|card| writeln!(f, "  {}", Summary::of(card)))?;
            writeln!(f, "The key activates once {} members have proven their shares.", committee.min_ready)?;
        }
        if let Action::Release(releases) = &self.motion.action {
            for (deposit, account) in releases {
                writeln!(f, "  {deposit} to account {}", AccountName(*account))?;
            }
        }
        if let Action::ReleaseDust(all) = &self.motion.action {
            for dust in all {
                let amount = sat(dust.amount.to_sat());
                writeln!(f, "  {} of {amount} to account {}", dust.outpoint, AccountName(dust.account))?;
            }
        }
        writeln!(f, "Federation\t{}", self.federation)?;
        writeln!(f, "Basis\t{}", hex::encode(&self.basis.0))?;
        let Motion { expires, ceremony, action } = &self.motion;
        let halt = if action.is_about_succession() { "" } else { ", or until the next halt" };
        writeln!(
            f,
            "Valid\tuntil {}, or until the log is cut, a key is activated or ceremony {} starts{halt}",
            date(*expires),
            *ceremony + 1
        )?;
        writeln!(f, "Motion id\t{}", self.motion.id())
    }
}

/// A motion in one sentence.
pub(super) fn describe(motion: &Motion) -> String {
    let successor =
        |new: &Committee| format!("a new committee of {}-of-{}", new.threshold, new.members.len());
    match &motion.action {
        Action::Rotate { parent, committee } => {
            format!("Hand all coins from epoch {parent} to {}", successor(committee))
        }
        Action::Amend(amendment) => {
            let rotation =
                amendment.committee.as_ref().map(|new| format!(", and hand all coins to {}", successor(new)));
            format!(
                "End volume {} of the log, amend the next{}",
                amendment.volume,
                rotation.unwrap_or_default()
            )
        }
        Action::Abort => format!("Abort ceremony {}", motion.ceremony),
        Action::Resume { height } => format!("End the halt, and settle again from the block after {height}"),
        Action::Release(releases) => format!("Credit held deposits: {}", releases.len()),
        Action::ReleaseLate(height) => {
            format!("Credit all late deposits up to block {height} to the accounts that they name")
        }
        Action::ReleaseDust(all) => format!("Credit held dust: {}", all.len()),
        Action::ReleaseUnnumberedDust(all) => format!("Credit held dust: {}", all.len()),
        Action::Forfeit { epoch } => {
            format!("Give up the key of epoch {epoch}, and all deposits to it, for good")
        }
        Action::Pass { txid } => format!("Let later payouts pass payout {txid}"),
        Action::Abandon { txid } => format!("Stop waiting for lost deposit or move {txid}"),
        Action::Disburse { account, amount } => {
            format!("Pay {} from the reserve to account {}", sat(amount.to_sat()), AccountName(*account))
        }
    }
}
