//! Whether a key can count on us now: to sign, and with our ledger node to relay and settle. Our reports and `/readyz`
//! say so, since a margin must count only those who can.
//!
//! No duty goes by this. A member that is unable still does what it can, or a cut between signers would stop settlement
//! too, and an outage of ledger nodes would stop signing.

use std::{collections::BTreeMap, time::Duration};

use bitcoin::BlockHash;
use federation::{
    Epoch, Height, Key, State,
    settlement::{MAX_NOTES, Report, Troubles},
};
use serde::{Deserialize, Serialize};

use super::{ceremony::Ceremonies, chain::Chain, roles::Roles, signing::Signing, step::Step};
use crate::Time;

/// The newest block may take long to reach a sound node.
const TOLERATED_LAG_BLOCKS: u64 = 1;

/// Why an epoch cannot count on a signer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Inability {
    #[error("it has no share, or not yet: if that lasts, its key file is older than its card")]
    NoShare,
    #[error("no more than half of the members that are present have a link to it")]
    Unreached,
    #[error("its ledger node does not answer")]
    LedgerDown,
    #[error("its ledger node is behind those of the other members")]
    LedgerBehind,
    #[error("its ledger node has not given it the blocks up to its tip, or not yet")]
    BlocksUnread,
    #[error(
        "its ledger node has another chain than the one that the members have agreed on, or than too many of them have"
    )]
    OtherChain,
}

/// Whether our ledger node keeps up. We set it a goal, the newest block that we know of, and it has `presence_ms` to
/// give us that block. So a hiccup passes unnoticed, as a silence of our own of that length would.
pub(crate) struct LedgerCheck {
    /// The highest tip that an honest member of the active committee has.
    vouched_tip: Height,
    /// The block that a sound node has at the agreed height, if the log shows that.
    expected: Option<BlockHash>,
    /// The blocks that present members have reported at the next height, and how many of those members may lie.
    next: (Vec<BlockHash>, usize),
    /// Whether the node was found on another chain. That stands until it shows the expected block.
    has_strayed: bool,
    /// When the goal was set, and its height.
    goal: Option<(Time, Height)>,
    /// Set at the start and when a goal is missed. Only a goal that is met in time clears it.
    fault: Option<Inability>,
}

impl Default for LedgerCheck {
    fn default() -> Self {
        Self {
            vouched_tip: Height(0),
            expected: None,
            next: (Vec::new(), 0),
            has_strayed: false,
            goal: None,
            fault: Some(Inability::LedgerDown),
        }
    }
}

impl LedgerCheck {
    /// What is wrong with the node, if it does not keep up.
    pub fn fault(&self) -> Option<Inability> {
        self.fault
    }

    /// The log's own tip would not do: it is a median, which stands still once half of the nodes do.
    pub fn follow(&mut self, state: &State) {
        let Some(committee) = state.active().map(|active| &active.committee) else { return };
        let present = committee.members.iter().filter(|card| state.is_present(&card.identity));
        let reports: Vec<&Report> =
            present.filter_map(|card| Some(&*state.heard(&card.identity)?.report)).collect();
        let mut tips: Vec<Height> = reports.iter().map(|report| report.observation.tip).collect();
        tips.sort_unstable();
        self.vouched_tip = tips.into_iter().nth_back(committee.max_faulty()).unwrap_or_default();
        self.expected = common_replacement(&reports, committee.max_faulty()).or(state.agreed_hash());
        let next = reports
            .iter()
            .filter_map(|it| it.blocks.iter().find(|it| it.height == state.agreed_height() + 1));
        self.next = (next.map(|block| block.hash).collect(), committee.max_faulty());
    }

    pub fn reconcile(&mut self, step: &Step, chain: &Chain) {
        let patience = Duration::from_millis(step.state.params().presence_ms);
        let is_overdue = self.goal.is_some_and(|(set_at, _)| step.since(set_at) > patience);
        let is_judged = is_overdue || self.fault.is_some();
        let Some(tip) = chain.tip.filter(|_| chain.failure.is_none()).map(|tip| tip.height) else {
            return self.fault = is_judged.then_some(Inability::LedgerDown);
        };
        let newest = tip.max(Height(self.vouched_tip.0.saturating_sub(TOLERATED_LAG_BLOCKS)));
        // A reorganisation may have made the chain shorter than the goal.
        let goal = newest.min(self.goal.get_or_insert((step.now, newest)).1);
        if tip < goal {
            self.fault = is_judged.then_some(Inability::LedgerBehind);
        } else if !chain.has_read(goal) {
            self.fault = is_judged.then_some(Inability::BlocksUnread);
        } else if self.is_on_another_chain(step.state, chain).unwrap_or(self.has_strayed) {
            self.has_strayed = is_judged;
            self.fault = is_judged.then_some(Inability::OtherChain);
        } else {
            self.has_strayed = false;
            (self.goal, self.fault) = (Some((step.now, newest)), self.fault.filter(|_| is_overdue));
        }
    }

    /// None if we cannot tell, as while a reorganisation has left our chain below the agreed height.
    fn is_on_another_chain(&self, state: &State, chain: &Chain) -> Option<bool> {
        // Agreement stops at a fork, so both branches have the agreed block. Ours can never settle against so many.
        let (reported, max_faulty) = &self.next;
        let is_outvoted = |ours| reported.iter().filter(|hash| **hash != ours).count() > *max_faulty;
        if chain.summary(state.agreed_height() + 1).is_some_and(|ours| is_outvoted(ours.hash)) {
            return Some(true);
        }
        Some(chain.summary(state.agreed_height())?.hash != self.expected?)
    }
}

/// The block that most of these reports name in the place of the agreed one, if they are too many to be all lies.
fn common_replacement(reports: &[&Report], max_faulty: usize) -> Option<BlockHash> {
    let mut counts = BTreeMap::new();
    for hash in reports.iter().filter_map(|report| report.replacement) {
        *counts.entry(hash).or_insert(0) += 1;
    }
    counts.into_iter().find(|(_, count)| *count > max_faulty.max(reports.len() / 2)).map(|(hash, _)| hash)
}

/// Our epochs that cannot count on us: those whose keys we have yet to bequeath, and then the unretired ones.
pub(crate) fn inabilities(
    state: &State,
    me: &Key,
    ceremonies: &Ceremonies,
    signing: &Signing,
    ledger: &LedgerCheck,
) -> Vec<(Epoch, Inability)> {
    // Such a share is derived only while its bequest runs.
    let is_sealed = |epoch: &Epoch| {
        let ours = state.holders(*epoch).committee.members.iter().find(|card| card.identity == *me);
        ours.is_some_and(|card| !ceremonies.has_encryption_key(&card.encryption))
    };
    let sealed = state.to_bequeath(me).filter(is_sealed).map(|epoch| (epoch, Inability::NoShare));
    let seats = seats(state, me, ceremonies, signing, ledger);
    sealed.chain(seats.into_iter().filter_map(|(epoch, why, _)| Some((epoch, why?)))).collect()
}

/// A report's `unable`, with its notes.
pub(crate) fn to_report(
    state: &State,
    me: &Key,
    ceremonies: &Ceremonies,
    signing: &Signing,
    ledger: &LedgerCheck,
    roles: &Roles,
) -> Vec<Epoch> {
    let mut seats = seats(state, me, ceremonies, signing, ledger);
    // A link whose packets are dropped stays open until TCP gives up. Our pings show it sooner.
    seats.iter_mut().for_each(|(epoch, _, troubles)| troubles.unlinked.extend(roles.missed(state, *epoch)));
    let notes = seats.iter().flat_map(|(epoch, _, troubles)| troubles.notes(*epoch)).take(MAX_NOTES);
    seats.iter().filter_map(|(epoch, why, _)| why.map(|_| *epoch)).chain(notes).collect()
}

/// Our unretired epochs, oldest first, each with why it cannot count on us, if so, and all that is amiss.
fn seats(
    state: &State,
    me: &Key,
    ceremonies: &Ceremonies,
    signing: &Signing,
    ledger: &LedgerCheck,
) -> Vec<(Epoch, Option<Inability>, Troubles)> {
    let callers = signing.callers();
    let ours = state.unretired_epochs().filter(|record| record.committee.member(me).is_some());
    ours.map(|record| {
        // A majority of those present, so that neither liars nor absentees can make a sound member look cut off.
        let present =
            record.committee.iter().filter(|(_, it)| it.identity == *me || state.is_present(&it.identity));
        let (linked, unlinked): (Vec<_>, Vec<_>) =
            present.partition(|(_, it)| callers.contains(&it.identity));
        let troubles = Troubles {
            lacks_share: !ceremonies.holds_share(record.ceremony),
            has_ledger_fault: ledger.fault.is_some(),
            unlinked: unlinked.iter().map(|(seat, _)| *seat).collect(),
        };
        let why = if troubles.lacks_share {
            Some(Inability::NoShare)
        } else if linked.len() <= unlinked.len() {
            Some(Inability::Unreached)
        } else {
            ledger.fault
        };
        (record.epoch, why, troubles)
    })
    .collect()
}
