//! Curve arithmetic, which the driver runs away from the duties. All of a signer's randomness is drawn here.

use std::sync::Arc;

use bitcoin::secp256k1::schnorr::Signature;
use federation::{
    CeremonyId, MemberIndex, MemberSet, PlanNumber, Statement, ceremony::Ceremony, settlement::Observation,
};
use rand::{CryptoRng, RngCore};
use threshold::{
    Secret,
    keygen::{Complaint, Dealing, Escrow, GroupKey, Share, Tables},
    signing::{self, Answer, PublicNonce, Request, SecretNonce, Session},
};

use crate::{LinkId, Mandate, Refusal, Salt, SessionId};

/// Who deals, with the secret that its polynomial is derived from.
#[derive(Clone)]
pub enum Dealer {
    /// A member that helps to make a key, with its encryption key.
    Member(MemberIndex, Arc<Secret>),
    /// A holder that bequeaths this share.
    Holder(Arc<Share>),
}

impl Dealer {
    pub(crate) fn index(&self) -> MemberIndex {
        match self {
            Self::Member(me, _) => *me,
            Self::Holder(share) => share.member(),
        }
    }
}

/// A computation that needs nothing but its own fields.
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Job {
    /// Makes our dealing.
    Deal { ceremony: Arc<Ceremony>, dealer: Dealer },
    /// Checks our share from each of these dealers.
    Inspect { ceremony: Arc<Ceremony>, dealers: MemberSet, me: MemberIndex, secret: Arc<Secret> },
    /// Makes the escrow of our dealing.
    Escrow { ceremony: Arc<Ceremony>, dealer: Dealer },
    /// Checks this dealer's escrow.
    CheckEscrow { ceremony: Arc<Ceremony>, dealer: MemberIndex, tables: Tables },
    /// Derives our share of `key`.
    Derive { ceremony: Arc<Ceremony>, key: Arc<GroupKey>, me: MemberIndex, secret: Arc<Secret> },
    /// Proves that we hold it.
    Prove { ceremony: CeremonyId, key: Arc<GroupKey>, share: Arc<Share>, observation: Observation },
    /// Fills a coordinator's order.
    Nonces { link: LinkId, count: usize, salt: Salt },
    /// Makes partial signatures, which uses up the nonces.
    Sign {
        link: LinkId,
        session: SessionId,
        mandate: Mandate,
        share: Arc<Share>,
        request: Request,
        nonces: Vec<SecretNonce>,
    },
    /// Adds up the nonces of one of our sessions.
    Start { session: SessionId, mandate: Mandate, nonces: Vec<(MemberIndex, Vec<PublicNonce>)> },
    /// Checks these members' answers, since the session has stalled.
    Check { session: SessionId, stalled: Box<Session>, members: Vec<MemberIndex> },
    /// Adds up its answers, and verifies the result.
    Finish { session: SessionId, answered: Box<Session> },
    /// Verifies the signatures that a peer has shared.
    Verify { link: LinkId, number: PlanNumber, mandate: Mandate, signatures: Vec<Signature> },
}

/// The result of the [`Job`] in the same place.
#[allow(missing_docs, reason = "the fields are those of the job")]
pub enum Done {
    Dealt { ceremony: CeremonyId, dealing: Vec<u8> },
    Inspected { ceremony: CeremonyId, good: MemberSet, complaints: Vec<Complaint> },
    Escrowed { ceremony: CeremonyId, escrow: Option<Vec<u8>> },
    CheckedEscrow { ceremony: CeremonyId, dealer: MemberIndex, is_valid: bool },
    Derived { ceremony: CeremonyId, key: Arc<GroupKey>, share: Option<Arc<Share>> },
    Proved(Statement),
    Nonces { link: LinkId, secret: Vec<SecretNonce>, public: Vec<PublicNonce> },
    Signed { link: LinkId, session: SessionId, mandate: Mandate, answer: Result<Answer, Refusal> },
    Started { session: SessionId, started: Result<Box<Session>, signing::Error> },
    Checked { session: SessionId, members: Vec<MemberIndex>, verdict: Result<(), signing::Error> },
    Finished { session: SessionId, signatures: Result<Vec<Signature>, signing::Error> },
    Verified { link: LinkId, number: PlanNumber, signatures: Option<Vec<Signature>> },
}

impl Job {
    /// Roughly how many curve multiplications it takes.
    pub fn weight(&self) -> usize {
        match self {
            Job::Deal { ceremony, .. } | Job::Derive { ceremony, .. } => 2 * ceremony.committee.members.len(),
            Job::Inspect { dealers, .. } => 10 * dealers.len(),
            Job::Escrow { ceremony, dealer } => {
                Escrow::WEIGHT_PER_MEMBER * ceremony.unconfirmed(dealer.index()).len()
            }
            Job::CheckEscrow { ceremony, dealer, .. } => {
                Escrow::WEIGHT_PER_MEMBER * ceremony.escrows[dealer].members().len()
            }
            Job::Prove { .. } => 2,
            Job::Nonces { count, .. } => *count,
            Job::Sign { mandate, .. } | Job::Verify { mandate, .. } => mandate.message_count(),
            Job::Start { mandate, .. } => 2 * mandate.message_count(),
            Job::Check { stalled, members, .. } => 3 * stalled.request().message_count() + members.len(),
            Job::Finish { answered, .. } => answered.request().message_count(),
        }
    }

    /// Runs it. `rng` must never repeat itself, in this process or any other.
    pub fn run(self, rng: &mut (impl RngCore + CryptoRng)) -> Done {
        match self {
            Job::Deal { ceremony, dealer } => {
                let dealing = match dealer {
                    Dealer::Member(me, secret) => Dealing::deal(&ceremony.context, me, &secret, rng),
                    Dealer::Holder(share) => Dealing::reshare(&ceremony.context, &share, rng),
                };
                Done::Dealt { ceremony: ceremony.id, dealing: dealing.to_bytes() }
            }
            Job::Inspect { ceremony, dealers, me, secret } => {
                let dealing = |dealer| &*ceremony.dealings[&dealer];
                let good =
                    Dealing::good_dealers(&dealers.iter().map(dealing).collect::<Vec<_>>(), me, &secret);
                let bad = dealers.iter().filter(|dealer| !good.contains(*dealer)).map(dealing);
                let complaints = bad.filter_map(|it| it.inspect(&ceremony.context, me, &secret, rng).err());
                Done::Inspected { ceremony: ceremony.id, good, complaints: complaints.collect() }
            }
            Job::Escrow { ceremony, dealer } => {
                let (context, me) = (&ceremony.context, dealer.index());
                let (dealing, members) = (&ceremony.dealings[&me], ceremony.unconfirmed(me));
                let escrow = match dealer {
                    Dealer::Member(_, secret) => Escrow::new(context, dealing, members, &secret, rng),
                    Dealer::Holder(share) => Escrow::of_reshared(context, dealing, members, &share, rng),
                };
                Done::Escrowed { ceremony: ceremony.id, escrow: escrow.as_ref().map(Escrow::to_bytes) }
            }
            Job::CheckEscrow { ceremony, dealer, tables } => {
                let is_valid = ceremony.is_escrow_valid_by(&tables, dealer);
                Done::CheckedEscrow { ceremony: ceremony.id, dealer, is_valid }
            }
            Job::Derive { ceremony, key, me, secret } => {
                let share = ceremony.share(me, &secret);
                Done::Derived { ceremony: ceremony.id, key, share: share.ok().map(Arc::new) }
            }
            Job::Prove { ceremony, key, share, observation } => {
                let proof = share.prove(&key, &observation.to_bytes(), rng);
                Done::Proved(Statement::ShareProof { ceremony, observation, proof })
            }
            Job::Nonces { link, count, salt } => {
                let (secret, public) = salt.nonces(count, rng);
                Done::Nonces { link, secret, public }
            }
            Job::Sign { link, session, mandate, share, request, nonces } => {
                let answer = signing::sign(&share, mandate.key(), &request, &mandate.messages(), nonces);
                Done::Signed { link, session, mandate, answer: answer.map_err(|_| Refusal::BadRequest) }
            }
            Job::Start { session, mandate, nonces } => {
                let started = Session::start(mandate.key(), mandate.messages(), nonces).map(Box::new);
                Done::Started { session, started }
            }
            Job::Check { session, stalled, members } => {
                Done::Checked { session, verdict: stalled.check(&members), members }
            }
            Job::Finish { session, answered } => Done::Finished { session, signatures: answered.finish() },
            Job::Verify { link, number, mandate, signatures } => {
                let valid = mandate.planned().is_some_and(|planned| planned.is_signed_by(&signatures));
                Done::Verified { link, number, signatures: valid.then_some(signatures) }
            }
        }
    }
}
