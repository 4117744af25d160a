//! The public outcome of a ceremony, which anyone can derive from the counted dealings.

use k256::{ProjectivePoint, Scalar};
use secp256k1::{PublicKey, XOnlyPublicKey, schnorr};
use serde::{Deserialize, Serialize};

use super::polynomial::PublicPolynomial;
use super::{Combining, Context, Dealing};
use crate::arithmetic::arithmetic;
use crate::curve::Point;
use crate::hash::{Hasher, tagged_hash};
use crate::tweak::TweakedKey;
use crate::{Claim, MemberIndex, verify};

/// A committee's key, with all that is needed to check its members' work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupKey {
    pub(crate) threshold: u16,
    pub(crate) transcript_hash: [u8; 32],
    pub(crate) internal: Point,
    pub(crate) output: TweakedKey,
    #[serde(with = "uncompressed")]
    pub(crate) verification_shares: Vec<PublicKey>,
}

/// Why a list of dealings gives no key, or no share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum DeriveError {
    /// The counted dealers together know the key, so there must be at least t of them.
    #[error("only {counted} dealings are counted, and the threshold is {threshold}")]
    TooFewDealings {
        /// How many there are.
        counted: usize,
        /// How many it takes.
        threshold: u16,
    },
    /// Dealers must ascend.
    #[error("the dealing of member {0} is repeated or out of order")]
    OutOfOrder(MemberIndex),
    /// The dealing was checked in another context.
    #[error("the dealing of member {0} belongs to another ceremony")]
    OtherCeremony(MemberIndex),
    /// The secret is not this member's encryption key.
    #[error("this is not the encryption key of member {0}")]
    WrongKey(MemberIndex),
    /// Inspecting this dealer's dealing gives a true complaint.
    #[error("member {0} dealt a bad share")]
    BadShare(MemberIndex),
    /// Nobody can bring this about without breaking SHA-256.
    #[error("a key or a share is zero")]
    Degenerate,
    /// No dealings that pass [`Dealing::check`] can bring this about.
    #[error("the dealings do not add up to the key that is reshared")]
    OtherKey,
    /// No dealing that passes [`Dealing::check`] is.
    #[error("the dealing of member {0} has no place in this ceremony, or not t commitments and n shares")]
    Misshapen(MemberIndex),
}

impl GroupKey {
    /// Derives the key from the counted dealings, which must be at least t, in their dealers' order.
    ///
    /// A new key commits to its context and its dealings. A reshared one is copied from the context, and proves nothing.
    pub fn derive(context: &Context, dealings: &[&Dealing]) -> Result<Self, DeriveError> {
        if context.reshares.is_some() {
            let mut combining = Combining::new(context, dealings)?;
            loop {
                if let Some(key) = combining.step(context, dealings)? {
                    return Ok(key);
                }
            }
        }
        let transcript = Transcript::new(context, dealings)?;
        let sum = sum_of(context, dealings);
        let offset = ProjectivePoint::mul_by_generator(&transcript.offset);
        let finite = |point| Point::from_affine(point).ok_or(DeriveError::Degenerate);

        let internal = (sum.constant_term() + offset).to_affine();
        let images = sum.images(&internal, context.encryption_keys.len());
        Ok(Self {
            threshold: context.threshold,
            transcript_hash: transcript.hash,
            internal: finite(&internal)?,
            output: TweakedKey::taproot(finite(&internal)?).ok_or(DeriveError::Degenerate)?,
            verification_shares: images
                .iter()
                .map(|image| Ok(image.ok_or(DeriveError::Degenerate)?.to_key()))
                .collect::<Result<_, _>>()?,
        })
    }

    /// The key in the address, which signatures verify under: the internal key with BIP 341's tweak.
    pub fn output_key(&self) -> XOnlyPublicKey {
        self.output.point.x_only()
    }

    /// The key before the tweak.
    pub fn internal_key(&self) -> XOnlyPublicKey {
        self.internal.x_only()
    }

    /// The hash of the context and the counted dealings.
    pub fn transcript_hash(&self) -> [u8; 32] {
        self.transcript_hash
    }

    /// How many members it takes to sign.
    pub fn threshold(&self) -> u16 {
        self.threshold
    }

    /// Each member's share times the generator, in the members' order.
    pub fn verification_shares(&self) -> &[PublicKey] {
        &self.verification_shares
    }

    /// Checks what [`Share::prove`](super::Share::prove) made.
    pub fn verify_share_proof(&self, member: MemberIndex, extra: &[u8], proof: &schnorr::Signature) -> bool {
        self.verification_share(member)
            .is_some_and(|key| verify(&key.x_only(), &self.share_proof_message(member, extra), proof))
    }

    /// The same question, for [`verify_each`](crate::verify_each). `None` for an index beyond the committee.
    pub fn share_claim(
        &self,
        member: MemberIndex,
        extra: &[u8],
        proof: &schnorr::Signature,
    ) -> Option<Claim> {
        Some(Claim::by(self.verification_share(member)?, self.share_proof_message(member, extra), *proof))
    }

    /// What the committee signs to show that it can. Its tag keeps it apart from every transaction's hash.
    pub fn proving_message(&self) -> [u8; 32] {
        tagged_hash("ledgerline/keygen/group-proof/v1", &[&self.transcript_hash])
    }

    pub(crate) fn verification_share(&self, member: MemberIndex) -> Option<Point> {
        self.verification_shares.get(usize::from(member)).copied().map(Point::from_key)
    }

    pub(super) fn share_proof_message(&self, member: MemberIndex, extra: &[u8]) -> [u8; 32] {
        tagged_hash("ledgerline/keygen/share-proof/v1", &[&self.transcript_hash, &member.to_bytes(), extra])
    }
}

/// The counted dealings, taken together.
pub(super) struct Transcript {
    pub hash: [u8; 32],
    /// Added to the key and to every share. Without it, the last dealer could make its own share zero, and so
    /// spoil the ceremony with a dealing that nobody can complain about. A resharing adds it to the linear coefficient.
    pub offset: Scalar,
}

impl Transcript {
    pub fn new(context: &Context, dealings: &[&Dealing]) -> Result<Self, DeriveError> {
        let (context_hash, threshold) = (context.hash(), context.dealings_needed());
        if dealings.len() < usize::from(threshold).max(1) {
            return Err(DeriveError::TooFewDealings { counted: dealings.len(), threshold });
        }
        if let Some(pair) = dealings.windows(2).find(|pair| pair[0].dealer() >= pair[1].dealer()) {
            return Err(DeriveError::OutOfOrder(pair[1].dealer()));
        }
        if let Some(stray) = dealings.iter().find(|dealing| dealing.body.context_hash != context_hash) {
            return Err(DeriveError::OtherCeremony(stray.dealer()));
        }
        // The hash has no lengths in it. It is unambiguous only because the context fixes that of every part.
        if let Some(odd) = dealings.iter().find(|dealing| !dealing.has_the_shape_for(context)) {
            return Err(DeriveError::Misshapen(odd.dealer()));
        }

        let head = Hasher::new("ledgerline/keygen/transcript/v1").with(context_hash);
        let hash = dealings
            .iter()
            .fold(head, |hasher, dealing| hasher.with(dealing.dealer().to_bytes()).with(dealing.to_bytes()))
            .finish();
        let offset = Hasher::new("ledgerline/keygen/offset/v1").with(hash).scalar();
        let has_no_linear_term = context.reshares.is_some() && context.threshold == 1;
        Ok(Self { hash, offset: if has_no_linear_term { Scalar::ZERO } else { offset } })
    }
}

/// The sum of the dealings' polynomials.
pub(super) fn sum_of(context: &Context, dealings: &[&Dealing]) -> PublicPolynomial {
    let of_degree =
        |degree: usize| dealings.iter().filter_map(|it| it.body.commitments.get(degree)).copied().collect();
    PublicPolynomial::new(
        arithmetic().sums(&(0..context.threshold.into()).map(of_degree).collect::<Vec<_>>()),
    )
}

/// `PublicKey`'s own serde form is compressed, and costs a square root to read.
mod uncompressed {
    use serde::{Deserializer, Serializer};

    use super::{Deserialize, Point, PublicKey};

    pub fn serialize<S: Serializer>(keys: &[PublicKey], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(keys.iter().copied().map(Point::from_key))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<PublicKey>, D::Error> {
        Ok(Vec::<Point>::deserialize(deserializer)?.into_iter().map(Point::to_key).collect())
    }
}
