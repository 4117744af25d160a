//! The **cut**: how members and custodians open the next volume when the replicas cannot carry a vote.
//!
//! ```text
//! members freeze their anchors ─► a quorum's stops ─┬─► the cut block ─► the next volume, and the next term
//!                 t custodians approve one Cut ─────┘
//! ```
//!
//! Any quorum that has confirmed a block or signed for it shares a sound member with the quorum that stops. That member's
//! anchor is at or beyond the block, and the cut keeps every anchor. So it loses nothing that counted.
//!
//! The cut block's hash is the [cut's id](Cut::id), and the signatures stand in for its certificate. So all who gather
//! signatures for one cut make the same block.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

use bitcoin::secp256k1::schnorr::Signature;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use threshold::Secret;

use crate::{
    Amendment, Card, Committee, Digest, Epoch, Event, Key, Position, Rules, State, Term, Timestamp,
    ceremony::AbortReason,
    genesis::Replica,
    volume::{self, BadAmendment},
};

/// Where the log is cut, and how it goes on. Its encoding never changes, since one release writes what the next reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cut {
    /// The term that it ends.
    pub term: Term,
    /// The number of the volume that it ends.
    pub volume: u64,
    /// The last block that it keeps. The cut block follows that one.
    pub position: Position,
    /// That block's hash.
    pub hash: Digest,
    /// That block's time, which is the cut block's too.
    pub time: Timestamp,
    /// The rules of the next volume.
    pub rules: Rules,
    /// All the replicas of the next volume. They need not sign: if they never start, one can cut again.
    pub replicas: Vec<Replica>,
}

/// A member's word that its anchor stays at this block for the rest of this term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Stop {
    pub term: Term,
    pub position: Position,
    pub hash: Digest,
    /// The member's identity.
    pub member: Key,
    pub signature: Signature,
}

/// A custodian's signature for a cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "the types say it")]
pub struct Approval {
    pub custodian: Key,
    pub signature: Signature,
}

/// A cut with all that certifies it. Nothing in it is checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the types say it")]
pub struct SignedCut {
    pub cut: Cut,
    pub stops: Vec<Stop>,
    pub approvals: Vec<Approval>,
}

/// Why a stop does not count for a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadStop {
    #[error("it is not signed by that member for this federation")]
    Signature,
    #[error("its author is in no committee that confirms blocks")]
    Stranger,
    #[error("it was made in term {0}, and the cut would end term {1}")]
    Term(Term, Term),
    #[error("its anchor, block {0}, lies beyond the last block that the cut keeps")]
    Beyond(Position),
    #[error("its anchor, block {0}, lies on another branch")]
    Branch(Position),
    #[error("it is given twice")]
    Repeated,
}

/// Why a cut cannot follow a state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadCut {
    #[error("the cut does not follow this block")]
    Elsewhere,
    #[error("the federation has no key yet, and so no coins: found it anew")]
    Unfounded,
    #[error(transparent)]
    Amendment(#[from] BadAmendment),
    #[error("the stop of {0} does not count: {1}")]
    Stop(String, BadStop),
    #[error("a cut takes the stops of {needed} members of epoch {epoch}, and has {count}")]
    Stops { epoch: Epoch, count: usize, needed: usize },
    #[error("the approval by {0} is given twice, or is not a sitting custodian's for this cut")]
    Approval(Key),
    #[error("a cut takes the approvals of {needed} custodians, and has {count}")]
    Approvals { count: usize, needed: usize },
}

/// What the state keeps of the last cut.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LastCut {
    /// The term that it began.
    term: Term,
    position: Position,
    /// The unretired epochs that were relieved before it.
    pub(crate) relieved: Vec<Epoch>,
}

impl Cut {
    /// What custodians sign, and compare among themselves.
    pub fn id(&self, federation: &Digest) -> Digest {
        Digest::of("custody/cut/v1", &(federation, self))
    }

    /// A custodian's approval.
    pub fn approve(&self, federation: &Digest, custodian: &Secret) -> Approval {
        Approval { custodian: custodian.public().into(), signature: custodian.sign(&self.id(federation).0) }
    }

    fn amendment(&self) -> Amendment {
        let Self { volume, rules, replicas, .. } = self.clone();
        Amendment { volume, rules, replicas, params: [].into(), committee: None, signatures: Vec::new() }
    }
}

impl Stop {
    /// The caller must have frozen this anchor durably.
    pub fn sign(
        federation: &Digest,
        term: Term,
        position: Position,
        hash: Digest,
        identity: &Secret,
    ) -> Self {
        let signature = identity.sign(&Self::message(federation, term, position, hash).0);
        Self { term, position, hash, member: identity.public().into(), signature }
    }

    /// Whether its member has signed it for this federation.
    pub fn is_signed(&self, federation: &Digest) -> bool {
        self.member.signed(&Self::message(federation, self.term, self.position, self.hash), &self.signature)
    }

    fn message(federation: &Digest, term: Term, position: Position, hash: Digest) -> Digest {
        Digest::of("custody/stop/v1", &(federation, term, position, hash))
    }
}

impl SignedCut {
    /// Its canonical bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        crate::encode(self)
    }

    /// The signed cut that has exactly these bytes.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        decode(bytes)
    }

    /// Fails unless a threshold of this committee's custodians has approved, and nobody else.
    pub fn check_approvals(&self, federation: &Digest, committee: &Committee) -> Result<(), BadCut> {
        let (id, mut seats) = (self.cut.id(federation), BTreeSet::new());
        for Approval { custodian, signature } in &self.approvals {
            let is_new = committee.custodian(custodian).is_some_and(|seat| seats.insert(seat));
            if !is_new || !custodian.signed_as_custodian(&id, signature) {
                return Err(BadCut::Approval(*custodian));
            }
        }
        let (count, needed) = (seats.len(), committee.threshold());
        if count >= needed { Ok(()) } else { Err(BadCut::Approvals { count, needed }) }
    }
}

/// A number can be padded, and one cut should not have two encodings.
fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok().filter(|value| crate::encode(value) == bytes)
}

impl State {
    /// How many cuts the log has had, up to and including the last block.
    pub fn term(&self) -> Term {
        self.last_cut.term
    }

    /// The last cut block, or 0. An anchor or a report on this log is of the current term if it is at or after that.
    pub fn term_start(&self) -> Position {
        self.last_cut.position
    }

    /// The cut after the last block, which has this hash. It keeps the replicas and the rules, for a proposer to edit.
    pub fn cut(&self, hash: &[u8; 32]) -> Cut {
        let Amendment { volume, rules, replicas, .. } = self.amendment();
        let (term, position, time) = (self.term(), self.position, self.now);
        Cut { term, volume, position, hash: Digest(*hash), time, rules, replicas }
    }

    /// Says why this cut cannot be the next block. `is_ancestor` tells whether a block is on this log, and is asked
    /// only about those that the state has forgotten.
    pub fn check_cut(
        &self,
        signed: &SignedCut,
        is_ancestor: impl Fn(Position, &Digest) -> bool,
    ) -> Result<(), BadCut> {
        self.check_vote_for_cut(signed)?;
        self.check_stops(&signed.stops, is_ancestor)
    }

    /// All but the stops. It looks at no money and no report.
    pub(crate) fn check_vote_for_cut(&self, signed: &SignedCut) -> Result<(), BadCut> {
        self.check_unsigned_cut(&signed.cut)?;
        signed.check_approvals(&self.id, &self.active().ok_or(BadCut::Unfounded)?.committee)
    }

    /// Says why no signatures could make this cut the next block.
    pub fn check_unsigned_cut(&self, cut: &Cut) -> Result<(), BadCut> {
        self.active().ok_or(BadCut::Unfounded)?;
        if (cut.term, cut.volume, cut.position, cut.time)
            != (self.term(), self.volume().number, self.position, self.now)
            || self.remembers(cut.position, &cut.hash) != Some(true)
        {
            return Err(BadCut::Elsewhere);
        }
        self.check_amendment(&cut.amendment())?;
        Ok(cut.replicas.iter().try_for_each(|replica| volume::sound_key(replica).map(drop))?)
    }

    /// Fails unless these are a quorum's stops, and a cut after the last block would keep all their anchors.
    pub fn check_stops(
        &self,
        stops: &[Stop],
        is_ancestor: impl Fn(Position, &Digest) -> bool,
    ) -> Result<(), BadCut> {
        let mut stopped = BTreeSet::new();
        for stop in stops {
            let is_new = stopped.insert(stop.member);
            let verdict = if is_new { self.check_stop(stop, &is_ancestor) } else { Err(BadStop::Repeated) };
            let name = || self.confirmer(&stop.member).map_or(stop.member.to_string(), |it| it.name.clone());
            verdict.map_err(|why| BadCut::Stop(name(), why))?;
        }
        for record in self.unrelieved_epochs() {
            let has_stopped = |card: &&Card| stopped.contains(&card.identity);
            let count = record.committee.members.iter().filter(has_stopped).count();
            let needed = record.committee.threshold();
            if count < needed {
                return Err(BadCut::Stops { epoch: record.epoch, count, needed });
            }
        }
        Ok(())
    }

    /// How many of a quorum's stops, which come newest first, a cut should carry. For a block that the state has forgotten, every node
    /// must read the log from there on, so such a stop stays only if the quorum needs it.
    pub fn stops_to_carry(&self, stops: &[Stop]) -> usize {
        let recent = stops.iter().take_while(|it| self.block_name(it.position).is_some()).count();
        let place = |card: &Card| stops.iter().position(|it| it.member == card.identity).map(Reverse);
        self.reached_by_quorum(place).map_or(stops.len(), |Reverse(last)| recent.max(last + 1))
    }

    /// Says why this stop does not count for a cut after the last block.
    pub fn check_stop(
        &self,
        stop: &Stop,
        is_ancestor: impl Fn(Position, &Digest) -> bool,
    ) -> Result<(), BadStop> {
        let require = |holds: bool, fault| if holds { Ok(()) } else { Err(fault) };
        let Stop { term, position, hash, member, .. } = stop;
        require(self.is_confirmer(member), BadStop::Stranger)?;
        require(stop.is_signed(&self.id), BadStop::Signature)?;
        require(*term == self.term(), BadStop::Term(*term, self.term()))?;
        require(*position <= self.position, BadStop::Beyond(*position))?;
        let is_kept = self.remembers(*position, hash).unwrap_or_else(|| is_ancestor(*position, hash));
        require(is_kept, BadStop::Branch(*position))
    }

    /// Whether this block is on the log, unless that is forgotten.
    fn remembers(&self, position: Position, hash: &Digest) -> Option<bool> {
        self.block_name(position).map(|name| hash.0.starts_with(&name))
    }

    /// Applies the cut block, which has this hash. The cut must have passed [`Self::check_cut`].
    ///
    /// It does as little as it can, and takes no time, since the cut may be the way past a block that panics.
    pub fn apply_cut(&mut self, hash: &[u8; 32], cut: &Cut) -> Vec<Event> {
        let relieved = self.unretired_epochs().filter(|it| self.is_relieved(it)).map(|it| it.epoch).collect();
        self.begin_block(hash, self.now);
        self.last_cut = LastCut { term: self.term() + 1, position: self.position, relieved };
        self.emit(Event::Cut { term: self.term() });
        if self.running_ceremony().is_some() {
            self.abort_ceremony(AbortReason::Cut);
        }
        self.abort_bequest(AbortReason::Cut);
        self.motions.void_all();
        self.sheets.want_none();
        self.carried_amendment = Some(Arc::new(cut.amendment()));
        self.end_block(hash)
    }
}
