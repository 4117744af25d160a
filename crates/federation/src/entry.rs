//! What is written on the log: `kind (1) ‖ author (32) ‖ signature (64) ‖ body`. A request's body starts with
//! 64 bytes of [`Hints`], which follow from its first signer and the signature. A statement's body ends with its [`Basis`].
//!
//! The bulletin is trusted for order and rough time only, so every node checks every signature itself. A
//! node gets an [`Entry`] only from [`Entry::open`] or [`Entry::open_all`], which do. That needs no state.

use std::convert::Infallible;

use bitcoin::secp256k1::schnorr::Signature;
use serde::{Deserialize, Serialize};
use threshold::{Claim, Hints, Secret, keygen::Complaint};

use crate::{
    CeremonyId, Checkpoint, Digest, Key, PlanNumber, Position, Request, State,
    ceremony::Findings,
    motion::Motion,
    planner::Timing,
    request::{FLAT, WITH_MAX_FEE, WITH_TERMS},
    settlement::{Chunk, Observation, Report},
};

/// No longer entry is opened.
pub const MAX_ENTRY_LEN: usize = 128 * 1024;
/// Where the signature starts, and where the body does.
const SIGNATURE_AT: usize = 1 + 32;
const BODY_AT: usize = SIGNATURE_AT + 64;

/// What a statement is [bound to](crate::basis). It is the last bytes of the entry, and at most a hash long.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Basis(#[serde(with = "hex")] pub Vec<u8>);

/// What a statement's entry has beside the statement. With it, anyone can check later who said that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seal {
    pub(crate) author: Key,
    signature: Signature,
    basis: Vec<u8>,
}

impl Seal {
    pub(crate) fn covers(&self, federation: &Digest, statement: &Statement) -> bool {
        let body = [&crate::encode(statement)[..], &self.basis].concat();
        let message = statement_message(federation, &self.author, &body);
        self.author.signed(&message, &self.signature)
            || statement.is_a_custodians() && self.author.signed_message_for(&message, &self.signature)
    }
}

/// Who speaks in an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A depositor's request.
    Request = 0,
    /// A member's or a custodian's statement.
    Statement = 1,
}

/// What an entry says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    /// An account asks to withdraw or to transfer.
    Request(Request),
    /// A member or a custodian speaks.
    Statement(Statement),
}

/// All that members and custodians can say. The order of the variants is part of the format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Statement {
    /// A custodian puts a motion, and approves it.
    Propose(Motion),
    /// A custodian approves the motion with this id.
    Approve(Digest),
    /// A member deals. The bytes are checked by the ceremony, which excludes the dealer if they are wrong.
    Dealing { ceremony: CeremonyId, dealing: Vec<u8> },
    /// A member says what it has found so far, and complains of these shares.
    Verdict { ceremony: CeremonyId, findings: Findings, complaints: Vec<Complaint> },
    /// A member proves that it holds its share. The proof covers [`Observation::to_bytes`].
    ShareProof { ceremony: CeremonyId, observation: Observation, proof: Signature },
    /// The new committee's threshold signature on the proving message.
    KeyProof { ceremony: CeremonyId, signature: Signature },
    /// A member's view of the ledger.
    Report(Report),
    /// Part of what an agreed block holds for us.
    Chunk(Chunk),
    /// A member has taken this snapshot.
    Checkpoint(Checkpoint),
    /// A dealer's escrow, for the members that have not found its shares good.
    Escrow { ceremony: CeremonyId, escrow: Vec<u8> },
    /// The signatures of the payout with this number, or of a stuck transaction.
    Signed { number: PlanNumber, signatures: Vec<Signature>, timing: Timing },
    /// A member that has seen the log up to `position` votes to pause, or withdraws that vote.
    Pause { position: Position, pause: bool },
    /// A member that has seen the log up to `position` has these round trips to a ceremony's members. 0 is unknown.
    Remoteness { position: Position, ceremony: CeremonyId, ms: Vec<u16> },
    /// A member that has seen the log up to `position` votes to pause these accounts, or withdraws those votes.
    PauseAccounts { position: Position, accounts: Vec<Key>, pause: bool },
}

impl Statement {
    /// Signs the statement as made on this state, and gives the bytes to append to the log. If it speaks of something
    /// that the state does not hold, every node will skip it.
    pub fn seal(&self, state: &State, author: &Secret) -> Vec<u8> {
        let basis = state.basis(&author.public().into(), self).unwrap_or_default();
        self.seal_on(state.id(), &basis, author)
    }

    /// The same, for an author that has no state, such as a custodian's cold machine.
    pub fn seal_on(&self, federation: &Digest, basis: &Basis, author: &Secret) -> Vec<u8> {
        let sign = |message: &Digest| Ok::<_, Infallible>(author.sign(&message.0));
        let Ok(bytes) = self.seal_by(federation, basis, &author.public().into(), sign);
        bytes
    }

    /// The same, for an author whose secret is elsewhere.
    pub fn seal_by<E>(
        &self,
        federation: &Digest,
        basis: &Basis,
        author: &Key,
        sign: impl FnOnce(&Digest) -> Result<Signature, E>,
    ) -> Result<Vec<u8>, E> {
        let body = [&crate::encode(self)[..], &basis.0].concat();
        Ok(frame(Kind::Statement as u8, author, &sign(&statement_message(federation, author, &body))?, &body))
    }

    fn is_a_custodians(&self) -> bool {
        matches!(self, Self::Propose(_) | Self::Approve(_))
    }
}

impl Request {
    /// The bytes to append to the log, given its one signer's signature on [`Request::message`].
    pub fn seal(&self, signature: &Signature) -> Vec<u8> {
        self.seal_with(signature, &[])
    }

    /// The same, given also the further signers' signatures in their order.
    pub fn seal_with(&self, signature: &Signature, further: &[u8]) -> Vec<u8> {
        let hints = Hints::of(&self.signer().0, signature);
        frame(
            self.version().0,
            &self.account,
            signature,
            &[hints.0.as_flattened(), &self.body(), further].concat(),
        )
    }
}

/// Whether these bytes claim to be a statement other than a report, a chunk, a transaction's signatures or a step in a
/// bequest, by the variant's number and the field after it.
pub(crate) fn concerns_succession(bytes: &[u8]) -> bool {
    const OF_MONEY: [u8; 3] = [6, 7, 10];
    const OF_CEREMONIES: [u8; 5] = [2, 3, 4, 5, 9];
    let Some((variant, fields)) = bytes.get(BODY_AT..).and_then(<[u8]>::split_first) else { return false };
    let names_a_bequest = || postcard::from_bytes(fields).is_ok_and(CeremonyId::is_bequest);
    bytes[0] == Kind::Statement as u8
        && !(OF_MONEY.contains(variant) || OF_CEREMONIES.contains(variant) && names_a_bequest())
}

fn frame(kind: u8, author: &Key, signature: &Signature, body: &[u8]) -> Vec<u8> {
    [&[kind][..], &author.0, &signature.serialize(), body].concat()
}

fn statement_message(federation: &Digest, author: &Key, body: &[u8]) -> Digest {
    Digest(threshold::tagged_hash("custody/statement/v1", &[&federation.0, &author.0, body]))
}

/// An entry whose signature has been checked. Whether its author may say this is for the state to decide.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    author: Key,
    signature: Signature,
    body: Body,
    /// Empty for a request.
    basis: Basis,
}

/// Why bytes on the log are junk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadEntry {
    #[error("the entry is malformed")]
    Malformed,
    #[error("the entry is not signed by its author for this federation")]
    Signature,
}

impl Entry {
    /// The kind and author that some bytes claim, unchecked: enough to turn a stranger away cheaply.
    pub fn claim(bytes: &[u8]) -> Result<(Kind, Key), BadEntry> {
        let kind = match bytes.first() {
            Some(&(FLAT | WITH_MAX_FEE | WITH_TERMS)) => Kind::Request,
            Some(1) => Kind::Statement,
            _ => return Err(BadEntry::Malformed),
        };
        let author = bytes[1..].first_chunk().filter(|_| bytes.len() <= MAX_ENTRY_LEN);
        Ok((kind, Key(*author.ok_or(BadEntry::Malformed)?)))
    }

    /// Decodes an entry and checks its signature.
    pub fn open(bytes: &[u8], federation: &Digest) -> Result<Self, BadEntry> {
        let (entry, claim) = Self::decode(bytes, federation)?;
        let is_signed = Key(claim.key).signed(&Digest(claim.message), &entry.signature);
        entry.judge(&claim, is_signed)
    }

    /// Takes the verdict of BIP 340. A custodian's [device](crate::hardware) signs otherwise.
    fn judge(self, claim: &Claim, is_signed: bool) -> Result<Self, BadEntry> {
        let is_by_a_device = || {
            matches!(&self.body, Body::Statement(statement) if statement.is_a_custodians())
                && self.author.signed_message_for(&Digest(claim.message), &self.signature)
        };
        if is_signed || is_by_a_device() { Ok(self) } else { Err(BadEntry::Signature) }
    }

    /// An entry that nobody signed, for models whose millions of entries all come from ideal authors. No node may
    /// use this, and `clippy.toml` sees to that.
    #[cfg(feature = "unsigned-entries")]
    pub fn presumed_signed(author: Key, body: Body, basis: Basis) -> Self {
        Self { author, body, basis, signature: Signature::from_slice(&[1; 64]).expect("it has 64 bytes") }
    }

    /// What [`Self::open`] makes of each. Many signatures are checked at once, which costs less.
    pub fn open_all(entries: &[&[u8]], federation: &Digest) -> Vec<Result<Self, BadEntry>> {
        let decoded: Vec<_> = entries.iter().map(|bytes| Self::decode(bytes, federation)).collect();
        let claims: Vec<_> = decoded.iter().flatten().map(|(_, claim)| *claim).collect();
        let mut verdicts = threshold::verify_each(&claims).into_iter();
        let judge = |decoded: Result<(Self, Claim), _>| {
            let (entry, claim) = decoded?;
            entry.judge(&claim, verdicts.next() == Some(true))
        };
        decoded.into_iter().map(judge).collect()
    }

    /// The entry, not yet checked, and what must hold for it to count.
    fn decode(bytes: &[u8], federation: &Digest) -> Result<(Self, Claim), BadEntry> {
        let (kind, author) = Self::claim(bytes)?;
        let (signature, body) = bytes[SIGNATURE_AT..].split_at_checked(64).ok_or(BadEntry::Malformed)?;
        let signature = Signature::from_slice(signature).map_err(|_| BadEntry::Malformed)?;
        let (signer, message, hints, body, basis) = match kind {
            Kind::Request => {
                let (key_y, body) = body.split_first_chunk().ok_or(BadEntry::Malformed)?;
                let (nonce_y, body) = body.split_first_chunk().ok_or(BadEntry::Malformed)?;
                let hints = Hints([*key_y, *nonce_y]);
                let (request, further) =
                    Request::from_body(author, bytes[0], body).ok_or(BadEntry::Malformed)?;
                let (signer, message) = (request.signer(), request.message(federation));
                let has_signed = |(key, bytes): (&Key, &[u8])| {
                    Signature::from_slice(bytes).is_ok_and(|signature| key.signed(&message, &signature))
                };
                // So nobody can alter an entry, nor make every follower take the square roots after all.
                if !hints.fit(&signer.0, &signature)
                    || !request.signers()[1..].iter().zip(further.chunks(64)).all(has_signed)
                {
                    return Err(BadEntry::Signature);
                }
                (signer, message, hints, Body::Request(request), Basis::default())
            }
            Kind::Statement => {
                let parts = postcard::take_from_bytes(body).ok().filter(|(_, basis)| basis.len() <= 32);
                let (statement, basis) = parts.ok_or(BadEntry::Malformed)?;
                // A number can be padded. Its author's seal would then not fit the statement that the state keeps.
                if body.strip_suffix(basis) != Some(&crate::encode(&statement)) {
                    return Err(BadEntry::Malformed);
                }
                let message = statement_message(federation, &author, body);
                (author, message, Hints::NONE, Body::Statement(statement), Basis(basis.into()))
            }
        };
        Ok((
            Self { author, signature, body, basis },
            Claim { key: signer.0, message: message.0, signature, hints },
        ))
    }

    /// Who signed it, or a request's account, for which other [signers](Request::signers) may have.
    pub fn author(&self) -> &Key {
        &self.author
    }

    /// What it says.
    pub fn body(&self) -> &Body {
        &self.body
    }

    /// What its author was looking at, if it is a statement.
    pub fn basis(&self) -> &Basis {
        &self.basis
    }

    pub(crate) fn seal(&self) -> Seal {
        Seal { author: self.author, signature: self.signature, basis: self.basis.0.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn junk_in_a_batch_is_turned_down_and_its_neighbours_are_not() {
        let (federation, author) = (Digest([1; 32]), Secret::from_bytes(&[2; 32]).unwrap());
        let genuine =
            |index| Statement::Approve(Digest([index; 32])).seal_on(&federation, &Basis::default(), &author);
        let foreign = Statement::Approve(federation).seal_on(&Digest([3; 32]), &Basis::default(), &author);
        for junk in [vec![1; 40], foreign] {
            let mut entries: Vec<_> = (0..32).map(genuine).collect();
            entries[22] = junk;
            let entries: Vec<_> = entries.iter().map(Vec::as_slice).collect();
            let singly: Vec<_> = entries.iter().map(|bytes| Entry::open(bytes, &federation)).collect();
            assert_eq!(singly.iter().flatten().count(), entries.len() - 1);
            assert_eq!(Entry::open_all(&entries, &federation), singly);
        }
    }
}
