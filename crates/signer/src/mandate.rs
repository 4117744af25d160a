//! What may be signed. With the state machine's vault, this keeps P1.
//!
//! A share signs only the messages of a [`Mandate`], and a mandate can only be had from the signer's own state. Even
//! if the log forks, a transaction gets its signatures only once a quorum has its block: see [`Mandate::signers`].

use std::{ops::Range, sync::Arc};

use federation::{
    Key, MemberIndex, PlanNumber, Planned, State,
    ceremony::{Ceremony, Phase},
    planner::Cue,
};
use threshold::{keygen::GroupKey, signing::Message};

use crate::{Lane, Refusal, Subject};

/// The log's order to sign something.
#[derive(Clone, Debug)]
pub struct Mandate {
    ceremony: Arc<Ceremony>,
    key: Arc<GroupKey>,
    /// None for a key's proof.
    planned: Option<Arc<Planned>>,
    /// None unless it is for a payout.
    cue: Option<Cue>,
    /// Which of its inputs, or the one proving message.
    part: Range<usize>,
}

impl Mandate {
    /// The mandate for a transaction that is in flight, or a key that is being proven, in this state. A state that
    /// too many members dispute gives none.
    pub fn find(state: &State, subject: Subject) -> Result<Self, Refusal> {
        let (ceremony, planned) = match subject {
            Subject::Proof(id) if id.0 >= state.watched_keys().len() as u64 => return Err(Refusal::Behind),
            Subject::Proof(id) => {
                let proving =
                    |c: &&Arc<Ceremony>| matches!(c.phase, Phase::Proving { key_id, .. } if key_id == id);
                (state.running_ceremony().filter(proving), None)
            }
            Subject::Transaction(number, _) if number >= state.vault().next_number() => {
                return Err(Refusal::Behind);
            }
            Subject::Transaction(number, txid) => {
                let flight = state.vault().flight(number).filter(|flight| flight.planned.txid == txid);
                let planned = Arc::clone(&flight.ok_or(Refusal::NoMandate)?.planned);
                // The key that signs is the coins' own, never "the current one".
                (Some(state.sharing(planned.signer)), Some(planned))
            }
        };
        let ceremony = Arc::clone(ceremony.filter(|_| !state.is_disputed()).ok_or(Refusal::NoMandate)?);
        let key = Arc::clone(ceremony.key().ok_or(Refusal::NoMandate)?);
        let part = 0..planned.as_ref().map_or(1, |planned| planned.inputs.len());
        let cue = planned.as_ref().filter(|it| it.is_payout()).map(|it| state.cue(it));
        Ok(Self { ceremony, key, planned, cue, part })
    }

    /// Tells of a member whether it may sign now, given that the transactions below number `confirmed` lie in confirmed
    /// blocks. For a later one, the signature must [itself confirm](State::confirms_by_signing) the block. A key's proof
    /// moves no coin, and waits for nothing.
    pub fn signers(&self, state: &State, confirmed: PlanNumber) -> impl Fn(&Key) -> bool {
        let unconfirmed = self.planned.as_ref().filter(|planned| planned.number >= confirmed);
        let confirms = unconfirmed.map(|planned| state.confirms_by_signing(planned.signer, planned.term));
        move |identity| confirms.as_ref().is_none_or(|confirms| confirms(identity))
    }

    /// The mandate for just these of its messages.
    pub fn part(&self, part: Range<usize>) -> Result<Self, Refusal> {
        let is_within = !part.is_empty() && self.part.start <= part.start && part.end <= self.part.end;
        is_within.then(|| Self { part, ..self.clone() }).ok_or(Refusal::BadRequest)
    }

    /// The messages to sign, each with its coin's address number. No coordinator has a say in either.
    pub fn messages(&self) -> Vec<Message> {
        match &self.planned {
            Some(planned) => planned.messages(self.part.clone()),
            None => vec![self.key.proving_message().into()],
        }
    }

    /// How many messages there are.
    pub fn message_count(&self) -> usize {
        self.part.len()
    }

    /// The key to sign them with.
    pub fn key(&self) -> &GroupKey {
        &self.key
    }

    /// The ceremony that made the key, or last bequeathed it.
    pub fn ceremony(&self) -> &Ceremony {
        &self.ceremony
    }

    /// The transaction, unless it is for a key's proof.
    pub fn planned(&self) -> Option<&Planned> {
        self.planned.as_deref()
    }

    /// The turn that it waits for, if it is for a payout.
    pub(crate) fn turn(&self) -> Option<PlanNumber> {
        self.cue.map(|cue| cue.turn)
    }

    /// P4: the turn for which this member must hold its answer, unless it is early or this is no payout.
    pub(crate) fn turn_for(&self, member: MemberIndex) -> Option<PlanNumber> {
        self.cue.filter(|cue| !cue.early.contains(member)).map(|cue| cue.turn)
    }

    pub(crate) fn lane(&self) -> Lane {
        self.planned.as_deref().map_or(Lane::Urgent, lane_of)
    }
}

pub(crate) fn lane_of(planned: &Planned) -> Lane {
    if planned.is_payout() { Lane::Urgent } else { Lane::Background }
}
