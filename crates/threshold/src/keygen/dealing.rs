//! One member's contribution to the key: commitments to a polynomial, and a share of it for every member.

use k256::Scalar;
use rand::{CryptoRng, RngCore};
use secp256k1::schnorr;
use serde::{Deserialize, Serialize};

use super::Context;
use super::polynomial::{Polynomial, PublicPolynomial};
use crate::arithmetic::arithmetic;
use crate::curve::{Point, PublicScalar, SecretScalar};
use crate::hash::{Hasher, tagged_hash};
use crate::{Claim, MemberIndex, MemberSet, Secret, verify_each};

const CONSTANT_TERM_TAG: &str = "ledgerline/keygen/constant-term/v1";
const EPHEMERAL_KEY_TAG: &str = "ledgerline/keygen/ephemeral-key/v1";

/// A dealing that has passed every check that needs no secret.
///
/// Its serde form is for trusted snapshots. One from the log must go through [`Dealing::check`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dealing {
    pub(super) body: Body,
    /// Without this, the last dealer could cancel the others' commitments and own the key.
    pub(super) constant_term_proof: schnorr::Signature,
    /// Without this, a dealer could copy another's ephemeral key, and a complaint would open that one's share.
    pub(super) ephemeral_key_proof: schnorr::Signature,
}

/// What both proofs of possession sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Body {
    pub context_hash: [u8; 32],
    pub dealer: MemberIndex,
    pub commitments: Vec<Point>,
    pub ephemeral_key: Point,
    pub encrypted_shares: Vec<PublicScalar>,
}

/// A dealing that anyone can see is bad.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the dealing of member {dealer} {flaw}")]
pub struct DealingError {
    /// The culprit.
    pub dealer: MemberIndex,
    /// What is wrong.
    pub flaw: Flaw,
}

/// What can be wrong with a dealing's public part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Flaw {
    /// The dealer is not a member, or the context is not valid.
    #[error("has no place in this ceremony")]
    Stranger,
    /// More commitments would raise the threshold, and fewer would lower it.
    #[error("does not hold exactly t commitments and n shares")]
    Length,
    /// The point at infinity has no encoding, so it ends here too.
    #[error("holds a point that is not on the curve")]
    Point,
    /// An encrypted share is not below the group's order.
    #[error("holds a share that is out of range")]
    Scalar,
    /// A rogue key, or a dealing made for another ceremony or by another dealer.
    #[error("does not prove possession of its constant term")]
    ConstantTermProof,
    /// A copied ephemeral key.
    #[error("does not prove possession of its ephemeral key")]
    EphemeralKeyProof,
    /// In a resharing, any other would move the key.
    #[error("does not have the dealer's share as its constant term")]
    ConstantTerm,
}

impl Dealing {
    /// Deals a fresh polynomial, and forgets it. Only `secret`, the dealer's encryption key, brings it back.
    ///
    /// # Panics
    /// If the context is not [valid](Context::is_valid).
    pub fn deal(
        context: &Context,
        dealer: MemberIndex,
        secret: &Secret,
        rng: &mut (impl RngCore + CryptoRng),
    ) -> Self {
        Self::deal_from(context, dealer, &secret.scalar(), rng)
    }

    pub(super) fn deal_from(
        context: &Context,
        dealer: MemberIndex,
        secret: &SecretScalar,
        rng: &mut (impl RngCore + CryptoRng),
    ) -> Self {
        assert!(context.is_valid(), "a ceremony needs 1 <= t <= n <= 128");
        let (polynomial, ephemeral) = Polynomial::fresh(context, dealer, secret, rng);
        Body::new(context, dealer, &polynomial, &ephemeral).prove(&polynomial.0[0], &ephemeral, rng)
    }

    /// The form that goes on the log. It names neither ceremony nor dealer, but its proofs bind both.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = self.body.to_bytes();
        bytes.extend(self.constant_term_proof.serialize());
        bytes.extend(self.ephemeral_key_proof.serialize());
        bytes
    }

    /// Reads what `dealer` posted, and checks all that can be checked without a secret.
    pub fn check(bytes: &[u8], context: &Context, dealer: MemberIndex) -> Result<Self, DealingError> {
        Self::check_all(&[(bytes, context, dealer)]).remove(0)
    }

    /// What [`Self::check`] makes of each. Their proofs are verified together, which costs less.
    pub fn check_all(posted: &[(&[u8], &Context, MemberIndex)]) -> Vec<Result<Self, DealingError>> {
        let parse =
            |&(bytes, context, dealer)| Self::parse(bytes, context, dealer)?.check_constant_term(context);
        let parsed: Vec<_> = posted.iter().map(parse).collect();
        let claims: Vec<_> = parsed.iter().flatten().flat_map(Self::claims).collect();
        let verdicts = verify_each(&claims);
        let mut verdicts = verdicts.as_chunks().0.iter();
        let mut judge = |dealing| match verdicts.next().expect("each dealing has two claims") {
            [true, true] => Ok(dealing),
            [false, _] => Err(Flaw::ConstantTermProof),
            [true, false] => Err(Flaw::EphemeralKeyProof),
        };
        let judged = parsed.into_iter().map(|dealing| dealing.and_then(&mut judge)).zip(posted);
        judged.map(|(it, &(.., dealer))| it.map_err(|flaw| DealingError { dealer, flaw })).collect()
    }

    /// Who dealt it.
    pub fn dealer(&self) -> MemberIndex {
        self.body.dealer
    }

    /// Whether `me`'s share matches the commitments, given its encryption key.
    pub fn is_good_for(&self, me: MemberIndex, secret: &Secret) -> bool {
        self.has_good_share(me, self.shared_point(secret))
    }

    /// The dealers of those dealings that are [good for](Self::is_good_for) `me`. Many at once cost less.
    pub fn good_dealers(dealings: &[&Self], me: MemberIndex, secret: &Secret) -> MemberSet {
        let shares = Self::decrypt_all(dealings, me, secret).into_iter().zip(dealings);
        let (shares, dealings): (Vec<_>, Vec<&Self>) =
            shares.filter_map(|(share, dealing)| Some((share?, *dealing))).unzip();
        let commitments: Vec<_> = dealings.iter().map(|dealing| &dealing.body.commitments[..]).collect();
        let committed = arithmetic().evaluate(me.abscissa(), &commitments);
        let dealt = arithmetic().secrets_times_generator(&shares);
        (0..dealings.len()).filter(|i| dealt[*i] == committed[*i]).map(|i| dealings[i].dealer()).collect()
    }

    /// `me`'s share of each dealing, good or bad.
    pub(super) fn decrypt_all(
        dealings: &[&Self],
        me: MemberIndex,
        secret: &Secret,
    ) -> Vec<Option<SecretScalar>> {
        let key = secret.scalar();
        let terms: Vec<_> = dealings.iter().map(|dealing| (&key, dealing.body.ephemeral_key)).collect();
        let shared_points = arithmetic().secrets_times(&terms);
        dealings.iter().zip(shared_points).map(|(dealing, point)| dealing.decrypt(me, point?)).collect()
    }

    /// The polynomial that was dealt, if `secret` is the key that it was dealt with.
    pub(super) fn polynomial(&self, context: &Context, secret: &SecretScalar) -> Option<Polynomial> {
        let polynomial = Polynomial::derive(context, self.dealer(), secret, self.body.ephemeral_key);
        (polynomial.commitments() == self.body.commitments).then_some(polynomial)
    }

    pub(super) fn commitments(&self) -> PublicPolynomial {
        PublicPolynomial::new(self.body.commitments.iter().copied().map(Some))
    }

    /// The Diffie-Hellman point of the dealer's ephemeral key and this encryption key.
    pub(super) fn shared_point(&self, secret: &Secret) -> Point {
        secret.scalar().times(self.body.ephemeral_key).expect("a key is not zero")
    }

    /// `member`'s share, if `shared_point` is the right one. `None` for an index beyond the committee.
    pub(super) fn decrypt(&self, member: MemberIndex, shared_point: Point) -> Option<SecretScalar> {
        let encrypted = self.body.encrypted_shares.get(usize::from(member))?;
        Some(SecretScalar::new(encrypted.0 - self.body.pad(member, shared_point)))
    }

    /// The test of a share that decides a complaint, for its author and for its judges alike.
    pub(super) fn has_good_share(&self, member: MemberIndex, shared_point: Point) -> bool {
        self.decrypt(member, shared_point).is_some_and(|share| self.commitments().commits_to(member, &share))
    }

    /// Whether it has a dealer of this ceremony, t commitments and n shares. Its serde form can have any.
    pub(super) fn has_the_shape_for(&self, context: &Context) -> bool {
        context.is_valid()
            && context.dealers().any(|it| it == self.dealer())
            && self.body.commitments.len() == usize::from(context.threshold)
            && self.body.encrypted_shares.len() == context.encryption_keys.len()
    }

    fn parse(mut bytes: &[u8], context: &Context, dealer: MemberIndex) -> Result<Self, Flaw> {
        let (t, n) = (usize::from(context.threshold), context.encryption_keys.len());
        if !context.is_valid() || !context.dealers().any(|it| it == dealer) {
            return Err(Flaw::Stranger);
        }
        if bytes.len() != 64 * t + 64 + 32 * n + 128 {
            return Err(Flaw::Length);
        }
        let point = |bytes: &mut &[u8]| Point::from_bytes(take(bytes)?).ok_or(Flaw::Point);
        let scalar = |bytes: &mut &[u8]| PublicScalar::from_bytes(take(bytes)?).ok_or(Flaw::Scalar);
        let proof =
            |bytes: &mut &[u8]| schnorr::Signature::from_slice(take::<64>(bytes)?).map_err(|_| Flaw::Length);
        Ok(Self {
            body: Body {
                context_hash: context.hash(),
                dealer,
                commitments: (0..t).map(|_| point(&mut bytes)).collect::<Result<_, _>>()?,
                ephemeral_key: point(&mut bytes)?,
                encrypted_shares: (0..n).map(|_| scalar(&mut bytes)).collect::<Result<_, _>>()?,
            },
            constant_term_proof: proof(&mut bytes)?,
            ephemeral_key_proof: proof(&mut bytes)?,
        })
    }

    fn check_constant_term(self, context: &Context) -> Result<Self, Flaw> {
        let owed = context.reshares.as_ref().and_then(|key| key.verification_share(self.dealer()));
        if owed.is_none_or(|owed| owed == self.body.commitments[0]) {
            Ok(self)
        } else {
            Err(Flaw::ConstantTerm)
        }
    }

    fn claims(&self) -> [Claim; 2] {
        let Body { commitments, ephemeral_key, .. } = &self.body;
        [
            Claim::by(commitments[0], self.body.hash(CONSTANT_TERM_TAG), self.constant_term_proof),
            Claim::by(*ephemeral_key, self.body.hash(EPHEMERAL_KEY_TAG), self.ephemeral_key_proof),
        ]
    }
}

impl Body {
    /// Commits to the polynomial, and encrypts each member's share under the ephemeral key.
    pub fn new(
        context: &Context,
        dealer: MemberIndex,
        polynomial: &Polynomial,
        ephemeral: &SecretScalar,
    ) -> Self {
        let mut body = Self {
            context_hash: context.hash(),
            dealer,
            commitments: polynomial.commitments(),
            ephemeral_key: ephemeral.public().expect("random scalars are not zero"),
            encrypted_shares: Vec::new(),
        };
        let term = |member| (ephemeral, context.encryption_key(member).expect("every member has a key"));
        let terms: Vec<_> = context.members().map(term).collect();
        for (member, shared_point) in context.members().zip(arithmetic().secrets_times(&terms)) {
            let pad = body.pad(member, shared_point.expect("random scalars are not zero"));
            body.encrypted_shares.push(PublicScalar(pad + polynomial.share_of(member).expose()));
        }
        body
    }

    /// Signs the body with both secrets, which proves possession of them and binds them to this dealing.
    pub fn prove(
        self,
        constant_term: &SecretScalar,
        ephemeral: &SecretScalar,
        rng: &mut (impl RngCore + CryptoRng),
    ) -> Dealing {
        let mut prove = |tag, secret: &SecretScalar| {
            secret.sign(self.hash(tag), rng).expect("random scalars are not zero")
        };
        Dealing {
            constant_term_proof: prove(CONSTANT_TERM_TAG, constant_term),
            ephemeral_key_proof: prove(EPHEMERAL_KEY_TAG, ephemeral),
            body: self,
        }
    }

    fn pad(&self, member: MemberIndex, shared_point: Point) -> Scalar {
        pad(&self.context_hash, (self.dealer, self.ephemeral_key), member, shared_point)
    }

    fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for point in self.commitments.iter().chain([&self.ephemeral_key]) {
            bytes.extend(point.to_bytes());
        }
        for share in &self.encrypted_shares {
            bytes.extend(share.to_bytes());
        }
        bytes
    }

    fn hash(&self, tag: &str) -> [u8; 32] {
        tagged_hash(tag, &[&self.context_hash, &self.dealer.to_bytes(), &self.to_bytes()])
    }
}

/// The one-time pad that hides `member`'s share.
pub(super) fn pad(
    context_hash: &[u8; 32],
    (dealer, ephemeral_key): (MemberIndex, Point),
    member: MemberIndex,
    shared_point: Point,
) -> Scalar {
    Hasher::new("ledgerline/keygen/pad/v1")
        .with(context_hash)
        .with(dealer.to_bytes())
        .with(member.to_bytes())
        .with(ephemeral_key.to_bytes())
        .with(shared_point.to_bytes())
        .scalar()
}

fn take<'a, const N: usize>(bytes: &mut &'a [u8]) -> Result<&'a [u8; N], Flaw> {
    let (head, rest) = bytes.split_first_chunk().ok_or(Flaw::Length)?;
    *bytes = rest;
    Ok(head)
}
