//! Motions, ceremonies and sweeps.

use federation::{
    CeremonyId, Digest, Epoch, Height, Key, Position,
    books::Tally,
    ceremony::{AbortReason, Exclusion},
    epochs::EpochState,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How far a rotation has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RotationPhase {
    /// A motion is collecting approvals.
    Proposed,
    /// Members deal.
    Dealing,
    /// Members check their shares.
    Verdicts,
    /// Dealers escrow the shares of members that have not answered, and members check the escrows. It is skipped if all have.
    Escrow,
    /// Members prove their shares, and sign with the key.
    Proving,
    /// The key is active. The sweep has begun, and deposits to an old address are still credited.
    Grace,
    /// The grace window has settled, and the last coins are on their way.
    Sweeping,
}

/// The newest rotation, until it has aborted or every older epoch has retired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rotation {
    /// The epoch that it makes.
    pub epoch: Epoch,
    /// How far it has come.
    pub phase: RotationPhase,
    /// Its ceremony, once that has started.
    pub ceremony: Option<CeremonyId>,
    /// The new committee's names.
    pub members: Vec<String>,
    /// The new committee's threshold.
    pub threshold: u16,
    /// Who the phase waits for: custodians, then new members, and after activation absent members of an old key.
    pub awaited: Vec<String>,
    /// How long the ceremony's phase may still last.
    pub deadline_in_ms: Option<u64>,
}

/// How far an old epoch's coins have been handed over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Sweep {
    /// The old epoch.
    pub epoch: Epoch,
    /// `grace` or `sweeping`.
    pub state: EpochState,
    /// The last block in which deposits to it are credited. It can rise while the state is `grace`, and never falls.
    pub last_grace_height: Height,
    /// How many blocks must still settle before then.
    pub grace_blocks_left: u64,
    /// Its coins that no transaction has been given, young ones included.
    pub remaining: Tally,
    /// Those of them that are young: credited, but not spent until `seasoning_blocks` more blocks have settled.
    pub young: Tally,
    /// The settled height at which its youngest coin, credited or held, can be handed over. Null if none is young.
    pub seasoned_at: Option<Height>,
    /// If the remaining coins wait for cheaper fees, the settled height at which they go whatever those are.
    pub waits_until: Option<Height>,
    /// Its coins in sweeps that have not settled.
    pub in_flight: Tally,
    /// Its coins in settled sweeps.
    pub swept: Tally,
}

/// Where a ceremony stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CeremonyPhase {
    /// Members deal.
    Dealing,
    /// Members check their shares.
    Verdicts,
    /// Dealers escrow the shares of members that have not answered, and members check the escrows. It is skipped if all have.
    Escrow,
    /// Members prove their shares, and sign with the key.
    Proving,
    /// Its key was activated.
    Activated,
    /// It ended without a key.
    Aborted,
}

/// One attempt to make a key. Members are given by name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ceremony {
    /// Its number.
    pub ceremony: CeremonyId,
    /// The epoch that its key has, or would have had.
    pub epoch: Epoch,
    /// Where it stands.
    pub phase: CeremonyPhase,
    /// Where on the log it started.
    pub started_at: Position,
    /// Its members, in the order of their indices.
    pub members: Vec<String>,
    /// How many of them it takes to sign.
    pub threshold: u16,
    /// How many must prove their share before the key activates.
    pub min_ready: u16,
    /// The dealers that count. Until proving begins, those that still may.
    pub counted: Vec<String>,
    /// The dealers that were left out for what they did, or failed to do. A member that is in neither list had dealt,
    /// but there were enough dealers without it.
    pub excluded: Vec<Excluded>,
    /// Members that complained of a good share.
    pub false_complainers: Vec<String>,
    /// Members that posted a false proof of their share or of the key.
    pub false_provers: Vec<String>,
    /// Members that have proven their share.
    pub ready: Vec<String>,
    /// Counted dealers that were proven, once the key was fixed, to have dealt a bad share. Their escrows make up for it.
    pub cheats: Vec<String>,
    /// Dealers whose escrows are kept.
    pub escrowed: Vec<String>,
    /// Members whose shares those hold, because they have not said that they got good ones.
    pub in_escrow: Vec<String>,
    /// The lists of members that sign a payout before its turn. The log names one for each payout.
    #[serde(default)]
    pub early: Vec<EarlyList>,
    /// Members that the phase still waits for.
    pub awaited: Vec<String>,
    /// How long the phase may still last.
    pub deadline_in_ms: Option<u64>,
    /// Whether the committee has signed with the key.
    pub key_proven: bool,
    /// The x-only key in the address. It is not handed out before activation.
    pub group_key: Option<Key>,
    /// Each member's share of the untweaked key times the generator, as a compressed point, in the order of
    /// `members`. Empty unless the key was activated.
    pub verification_shares: Vec<String>,
    /// Why it aborted.
    pub abort_reason: Option<AbortReason>,
    /// The members that it aborted because of: they were enough to cause that, whatever the others did. Empty after a
    /// vote, and if the committee did not sign, since the log does not show who refused.
    pub failed: Vec<String>,
    /// If the committee did not sign, the members that took no part. They are not the cause: bring them back, and try again.
    pub absent: Vec<String>,
}

/// A dealer that does not count. It is still a shareholder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Excluded {
    /// Its name.
    pub member: String,
    /// What it did.
    pub reason: Exclusion,
}

/// A motion that is collecting approvals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Motion {
    /// What approvals name it by. Recompute it from `motion` before approving.
    pub id: Digest,
    /// What it does, in one line.
    pub summary: String,
    /// The motion, as it was proposed.
    #[schema(value_type = Object)]
    pub motion: federation::governance::Motion,
    /// Whose custodian proposed it.
    pub proposer: String,
    /// Whose custodians have approved it.
    pub approvals: Vec<String>,
    /// Whose custodians have not.
    pub awaited: Vec<String>,
    /// How many approvals carry it.
    pub threshold: u16,
}

/// One choice of the members that sign a payout before its turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EarlyList {
    /// The site whose loss calls for this list. A key's first list has none, and is the usual one.
    pub without: Vec<String>,
    /// The early members.
    pub members: Vec<String>,
    /// The round trip to a quorum that a payout with this list should take.
    pub trip_ms: u64,
}
