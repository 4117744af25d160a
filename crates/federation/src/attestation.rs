//! Whether the members' states are the same as this one.
//!
//! Hashing the whole state takes too long to do often, so the state keeps a **fingerprint**: a running hash of what
//! it has decided. Each report attests its author's, and every copy of the state compares that with its own.
//!
//! | Members of the active committee who differ | This copy | Its node |
//! |---|---|---|
//! | at most n − t, who may all be liars | names them, and counts them as absent | carries on |
//! | more than n − t, so one is honest | is [disputed](State::is_disputed) | signs nothing until enough agree again |
//! | t or more | is [outvoted](State::is_outvoted) | stops |
//!
//! Only the last is final. Otherwise a few members with a bad build would leave something on the log that stopped
//! every sound node that ever replayed it.

use bitcoin::{BlockHash, OutPoint, Txid};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::{Card, Committee, Digest, Epoch, Event, Height, Key, Position, Request, Rules, State};

/// How many fingerprints are remembered. At a new one every 25 ms, a report can be checked for 25 s after it was made.
const REMEMBERED_FINGERPRINTS: usize = 1_024;

/// What a member says of its own state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The rules that it applies.
    pub rules: Rules,
    /// The start of the hash of all that it has decided under them. That is enough to show a fault, and a liar can
    /// copy any length.
    pub fingerprint: [u8; 4],
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Attestations {
    /// This state's newest fingerprints, each by the position from which it held. There is always one.
    #[serde(deserialize_with = "crate::decode_map")]
    fingerprints: OrdMap<Position, Digest>,
    /// The members whose latest attestation that could be checked was not this state's.
    differing: OrdSet<Key>,
}

impl Attestations {
    pub(crate) fn new(federation: Digest) -> Self {
        Self { fingerprints: OrdMap::unit(Position(0), federation), differing: OrdSet::new() }
    }

    fn fingerprint_at(&self, position: Position) -> Option<Digest> {
        self.fingerprints.get_prev(&position).map(|(_, fingerprint)| *fingerprint)
    }

    pub(crate) fn is_whole(&self, position: Position) -> bool {
        self.fingerprint_at(position).is_some()
    }
}

/// What the fingerprint covers of an event. It is a type of its own so that events, which the API shows, can be
/// reworded without changing the rules. The order of the variants is part of the format.
#[derive(Serialize)]
enum Decision {
    Carried(Digest),
    Activated(Key),
    Retired(Epoch),
    Settled(BlockHash),
    Halted(Height),
    Credited(OutPoint, Option<Key>),
    Accepted(Key, [u8; 16]),
    Refused(Key, [u8; 16]),
    Planned(Txid),
    Announced(Key, [u8; 16]),
}

impl Decision {
    fn of(event: &Event) -> Option<Self> {
        let named =
            |request: &Request, decision: fn(_, _) -> Self| decision(request.account, *request.id.as_bytes());
        Some(match event {
            Event::MotionCarried { motion, .. } => Self::Carried(*motion),
            Event::Activated { group_key, .. } => Self::Activated(*group_key),
            Event::Retired { epoch, .. } => Self::Retired(*epoch),
            Event::BlockSettled { hash, .. } => Self::Settled(*hash),
            Event::Halted { height, .. } => Self::Halted(*height),
            Event::DepositCredited { deposit, .. } => Self::Credited(deposit.outpoint, deposit.account),
            Event::Announced { request, .. } => named(request, Self::Announced),
            Event::Refused { request, .. } => named(request, Self::Refused),
            Event::Planned { transaction, .. } => Self::Planned(transaction.txid),
            _ => named(event.accepted()?.0, Self::Accepted),
        })
    }
}

impl State {
    /// What a member with this state reports.
    pub fn attestation(&self) -> Attestation {
        self.attestation_at(self.position).expect("there is always one")
    }

    fn attestation_at(&self, position: Position) -> Option<Attestation> {
        let fingerprint = *self.attestations.fingerprint_at(position)?.0.first_chunk()?;
        Some(Attestation { rules: self.volume_at(position).rules, fingerprint })
    }

    /// Whether the member with this identity last attested another state than this one.
    pub fn differs(&self, identity: &Key) -> bool {
        self.attestations.differing.contains(identity)
    }

    /// The committee whose attestations count. A faulty build may never see the first key activate, so the founders'
    /// count from the start.
    fn witnesses(&self) -> &Committee {
        self.active().map_or(&self.newest_ceremony().committee, |active| &active.committee)
    }

    /// The members of the active committee that [differ](Self::differs).
    pub fn dissenters(&self) -> impl Iterator<Item = &Card> {
        // This is asked before every signature, and nearly always nobody differs.
        let members =
            if self.attestations.differing.is_empty() { &[][..] } else { &self.witnesses().members };
        members.iter().filter(|card| self.differs(&card.identity))
    }

    /// Whether more members differ than can lie. Fewer than t then share this state, so nothing is lost by not signing.
    pub fn is_disputed(&self) -> bool {
        self.dissenters().count() > self.witnesses().max_faulty()
    }

    /// Whether a threshold of members differs, so that this is not the state on which the federation acts.
    pub fn is_outvoted(&self) -> bool {
        self.dissenters().count() >= self.witnesses().threshold()
    }

    /// Compares what a member attested at `position` with what this state was then, if that is remembered.
    pub(crate) fn take_attestation(&mut self, author: &Key, position: Position, theirs: Attestation) {
        let Some(ours) = self.attestation_at(position) else { return };
        if theirs == ours {
            self.attestations.differing.remove(author);
        } else {
            self.attestations.differing.insert(*author);
        }
    }

    /// Adds a block's decisions to the fingerprint, with the sums that they have left in the books.
    pub(crate) fn extend_fingerprint(&mut self, events: &[Event]) {
        let decisions: Vec<_> = events.iter().filter_map(Decision::of).collect();
        if decisions.is_empty() {
            return;
        }
        let sums = (self.accounts.total().to_sat(), self.reserve.to_sat());
        let previous = self.attestations.fingerprint_at(self.position).expect("there is always one");
        let link = (previous, self.position, decisions, sums);
        let fingerprints = &mut self.attestations.fingerprints;
        fingerprints.insert(self.position, Digest::of("custody/fingerprint/v1", &link));
        if fingerprints.len() > REMEMBERED_FINGERPRINTS {
            let oldest = *fingerprints.keys().next().expect("it is not empty");
            fingerprints.remove(&oldest);
        }
    }
}
