//! Key generation on the log: `dealing → verdicts → proving → activated`, or `aborted`. It keeps P2.
//!
//! This file holds a ceremony's record. `phases` moves it along, and `activate_if_proven` there is the only way
//! for a key to become active. Everything is public, so anyone who replays the log derives the same key.

mod phases;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use threshold::keygen::{Context, Dealing, GroupKey};
use utoipa::ToSchema;

use crate::{
    CeremonyId, Committee, Epoch, Key, KeyId, MemberIndex, Position, State, Statement, Uptime,
    settlement::Observation,
};

/// The public record of one attempt to make a key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ceremony {
    /// Its number.
    pub id: CeremonyId,
    /// The epoch that its key will have.
    pub epoch: Epoch,
    /// Its members.
    pub committee: Arc<Committee>,
    /// What its dealings and complaints are bound to.
    pub context: Arc<Context>,
    /// Where on the log it started.
    pub started_at: Position,
    /// The dealings that count. Members derive their shares from these, so they are kept for ever.
    pub dealings: BTreeMap<MemberIndex, Arc<Dealing>>,
    /// The dealers that do not count.
    pub excluded: BTreeMap<MemberIndex, Exclusion>,
    /// Members that complained of a good share. They are not heard again.
    pub false_complainers: BTreeSet<MemberIndex>,
    /// Members that have proven their share of the current key, and what they saw of the ledger.
    pub ready: BTreeMap<MemberIndex, Observation>,
    /// How far it has come.
    pub phase: Phase,
}

/// Where a ceremony stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Phase {
    /// Waits for dealings. A founding ceremony has no deadline until a threshold of members has come up.
    Dealing { deadline: Option<Uptime> },
    /// Waits for each member's verdict on its shares.
    Verdicts { deadline: Uptime, answered: BTreeSet<MemberIndex> },
    /// Waits for members' proofs, and until the committee has `signed` with the key. The `excused` proved an
    /// earlier key, which a late complaint undid.
    Proving {
        deadline: Uptime,
        key_id: KeyId,
        key: Arc<GroupKey>,
        signed: bool,
        excused: BTreeSet<MemberIndex>,
    },
    /// Its key was activated. Members `without_share` proved afterwards that they were dealt a bad one.
    Activated { key: Arc<GroupKey>, without_share: BTreeSet<MemberIndex> },
    /// It ended without a key, because of the members that `failed`.
    Aborted { reason: AbortReason, failed: Vec<MemberIndex> },
}

/// Why a dealer is not counted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Exclusion {
    /// It did not deal in time.
    Silent,
    /// Its first dealing was malformed, or lacked a valid proof.
    InvalidDealing,
    /// A member proved that its share was wrong.
    BadShare,
}

/// Why a ceremony ended without a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AbortReason {
    /// The custodians voted for it.
    Vote,
    /// Fewer than a threshold of dealers could be counted.
    TooFewDealers,
    /// Fewer than `min_ready` members proved their share in time.
    TooFewReady,
    /// The committee did not sign with the key in time.
    Unsigned,
    /// The dealings sum to no usable key.
    NoKey,
}

impl Ceremony {
    /// Whether it has neither activated nor aborted.
    pub fn is_running(&self) -> bool {
        !matches!(self.phase, Phase::Activated { .. } | Phase::Aborted { .. })
    }

    /// When the current phase ends at the latest.
    pub fn deadline(&self) -> Option<Uptime> {
        match self.phase {
            Phase::Dealing { deadline } => deadline,
            Phase::Verdicts { deadline, .. } | Phase::Proving { deadline, .. } => Some(deadline),
            Phase::Activated { .. } | Phase::Aborted { .. } => None,
        }
    }

    /// The key that is being proven, or was activated.
    pub fn key(&self) -> Option<&Arc<GroupKey>> {
        match &self.phase {
            Phase::Proving { key, .. } | Phase::Activated { key, .. } => Some(key),
            _ => None,
        }
    }

    /// The counted dealings, in dealer order.
    pub fn counted(&self) -> Vec<&Dealing> {
        self.dealings.values().map(|dealing| &**dealing).collect()
    }

    /// Whether the current phase still waits for this member.
    pub fn awaits(&self, member: MemberIndex) -> bool {
        match &self.phase {
            Phase::Dealing { .. } => {
                !self.dealings.contains_key(&member) && !self.excluded.contains_key(&member)
            }
            Phase::Verdicts { answered, .. } => !answered.contains(&member),
            Phase::Proving { .. } => !self.ready.contains_key(&member),
            Phase::Activated { .. } | Phase::Aborted { .. } => false,
        }
    }

    /// The members that the current phase still waits for.
    pub fn awaited(&self) -> impl Iterator<Item = MemberIndex> {
        self.committee.iter().map(|(member, _)| member).filter(|member| self.awaits(*member))
    }

    /// A member's name.
    pub fn name(&self, member: MemberIndex) -> String {
        self.committee.card(member).name.clone()
    }

    /// Whether this member's complaint of this dealer could still change anything. This bounds the work that
    /// complaints cause: each one that is judged uses up a dealer or its author.
    fn would_judge(&self, author: MemberIndex, dealer: MemberIndex) -> bool {
        let heard = match &self.phase {
            Phase::Verdicts { .. } | Phase::Proving { .. } => true,
            Phase::Activated { without_share, .. } => !without_share.contains(&author),
            Phase::Dealing { .. } | Phase::Aborted { .. } => false,
        };
        heard && self.dealings.contains_key(&dealer) && !self.false_complainers.contains(&author)
    }
}

impl State {
    /// Every ceremony so far, oldest first.
    pub fn ceremonies(&self) -> impl DoubleEndedIterator<Item = &Arc<Ceremony>> {
        self.ceremonies.iter()
    }

    /// The ceremony with this id.
    pub fn ceremony(&self, id: CeremonyId) -> Option<&Arc<Ceremony>> {
        self.ceremonies.get(usize::try_from(id.0).ok()?)
    }

    /// The last ceremony to have started.
    pub fn newest_ceremony(&self) -> &Arc<Ceremony> {
        self.ceremonies.last().expect("genesis starts a ceremony")
    }

    /// The ceremony that is running. There is at most one.
    pub fn running_ceremony(&self) -> Option<&Arc<Ceremony>> {
        Some(self.newest_ceremony()).filter(|ceremony| ceremony.is_running())
    }

    /// The ceremony that an entry names, and its author's place there.
    fn seat(&self, author: &Key, id: CeremonyId) -> Option<(&Ceremony, MemberIndex)> {
        let ceremony = self.ceremony(id)?;
        Some((ceremony, ceremony.committee.member(author)?))
    }

    pub(crate) fn is_stale_in_ceremony(&self, author: &Key, statement: &Statement) -> bool {
        let stale =
            |id: &CeremonyId, test: &dyn Fn(&Ceremony, MemberIndex) -> bool| match self.seat(author, *id) {
                Some((ceremony, member)) => {
                    matches!(ceremony.phase, Phase::Aborted { .. }) || test(ceremony, member)
                }
                None => self.ceremony(*id).is_some(),
            };
        match statement {
            Statement::Dealing { ceremony, .. } => {
                stale(ceremony, &|c, member| !matches!(c.phase, Phase::Dealing { .. }) || !c.awaits(member))
            }
            Statement::Verdict { ceremony, complaints } => stale(ceremony, &|c, member| match c.phase {
                Phase::Dealing { .. } => false,
                Phase::Verdicts { .. } if c.awaits(member) => false,
                _ => !complaints.iter().any(|complaint| c.would_judge(member, complaint.dealer())),
            }),
            // While proving, a restart can call for a second proof.
            Statement::ShareProof { ceremony, .. } => {
                stale(ceremony, &|c, member| !c.is_running() && c.ready.contains_key(&member))
            }
            Statement::KeyProof { ceremony, .. } => stale(ceremony, &|c, _| !c.is_running()),
            _ => false,
        }
    }
}
