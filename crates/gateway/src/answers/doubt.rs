//! Why a gateway's answers are old, for its operator.

use std::{collections::BTreeSet, time::Duration};

use federation::{Card, State};

/// What a gateway knows of its own hold on the log.
#[derive(Clone, Debug)]
pub(crate) struct Doubt {
    /// The log stands still, or it lacks recent blocks, or cannot tell.
    pub lags: bool,
    /// For how long no replica has shown it a new block, once that is a stall.
    pub stalled_for: Option<Duration>,
    /// For how long the members have confirmed none of the blocks that it has.
    pub unconfirmed_for: Option<Duration>,
    /// The members that then answer no poll.
    pub silent: BTreeSet<String>,
    /// The nodes that cannot keep their disks within their limits.
    pub unbounded: Vec<String>,
    /// What its follower has found.
    pub cause: Option<follower::Doubt>,
}

impl Doubt {
    /// Whether the gateway has the present, on a log that grows.
    pub fn is_none(&self) -> bool {
        !self.lags && self.unconfirmed_for.is_none()
    }

    pub fn unconfirmed(&self, state: &State) -> Option<String> {
        let who = self.who_fails_to_confirm(state)?;
        Some(format!("{who} The other alarms, and the members' health, are from unconfirmed blocks."))
    }

    /// `state` is the newest.
    pub fn who_fails_to_confirm(&self, state: &State) -> Option<String> {
        let seconds = self.unconfirmed_for?.as_secs();
        let mut text =
            format!("The members have confirmed no block for {seconds} s, so requests and reads get 503.");
        // Polls that fall short come late, so their count flickers. The roll call names the absent.
        if let Some(cause) = self.cause.filter(|it| !matches!(it, follower::Doubt::TooFew { .. })) {
            text += &format!(" The cause: {cause}.");
        }
        for committee in state.confirmers() {
            let is_absent = |card: &&Card| self.silent.contains(&card.name);
            let absent: Vec<_> = committee.members.iter().filter(is_absent).map(|card| &*card.name).collect();
            let (threshold, size) = (committee.threshold, committee.members.len());
            text += &format!(" It takes {threshold} of {size} signers.");
            if !absent.is_empty() {
                text += &format!(" Absent: {}.", absent.join(", "));
            }
        }
        Some(text)
    }

    pub fn disks(&self) -> Option<String> {
        let names = Some(self.unbounded.join(", ")).filter(|names| !names.is_empty())?;
        Some(format!(
            "These cannot archive or prune, so their disks will fill up: {names}. Their logs say why."
        ))
    }

    pub fn forked(&self) -> Option<String> {
        let Some(follower::Doubt::Forked(fork)) = &self.cause else { return None };
        let position = fork.height;
        Some(format!(
            "The replicas have certified two blocks at position {position}. Only what the members confirm is shown."
        ))
    }
}
