//! Gives another committee shares of a key that exists, without assembling it.
//!
//! Each holder deals a polynomial whose constant term is its share. With Lagrange weights, t of those add up to a
//! polynomial whose constant term is the key. The old shares stay valid, and do not combine with the new ones.

use k256::{ProjectivePoint, Scalar};
use rand::{CryptoRng, RngCore};
use serde::{Deserialize, Serialize};

use super::dealing::pad;
use super::group_key::Transcript;
use super::polynomial::PublicPolynomial;
use super::{Context, Dealing, DeriveError, GroupKey, Share};
use crate::arithmetic::arithmetic;
use crate::curve::{Point, PublicScalar, SecretScalar};
use crate::multiscalar::sum_of_products;
use crate::{MemberIndex, Secret};

/// One [step](Combining::step) multiplies about this many points by weights, or [`IMAGE_DISCOUNT`] times as many by
/// members' small numbers.
const TERMS_PER_STEP: usize = 64;
const IMAGE_DISCOUNT: usize = 4;

impl Dealing {
    /// Deals `share` to the members of `context`, which must name the share's key. Only the share brings the polynomial back.
    ///
    /// # Panics
    /// If the context is not [valid](Context::is_valid).
    pub fn reshare(context: &Context, share: &Share, rng: &mut (impl RngCore + CryptoRng)) -> Self {
        Self::deal_from(context, share.member, &share.scalar, rng)
    }
}

/// A reshared [`GroupKey`] in the making. That takes t² multiplications, so it goes in short steps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Combining {
    transcript_hash: [u8; 32],
    offset: PublicScalar,
    weights: Vec<PublicScalar>,
    commitments: Vec<Option<Point>>,
    verification_shares: Vec<Point>,
}

impl Combining {
    /// Starts on the counted dealings, as [`GroupKey::derive`] takes them.
    pub fn new(context: &Context, dealings: &[&Dealing]) -> Result<Self, DeriveError> {
        let Transcript { hash, offset } = Transcript::new(context, dealings)?;
        Ok(Self {
            transcript_hash: hash,
            offset: PublicScalar(offset),
            weights: weights(dealings.iter().map(|it| it.dealer())),
            commitments: Vec::new(),
            verification_shares: Vec::new(),
        })
    }

    /// Goes on with the same context and dealings. The last step gives the key.
    pub fn step(
        &mut self,
        context: &Context,
        dealings: &[&Dealing],
    ) -> Result<Option<GroupKey>, DeriveError> {
        let threshold = usize::from(context.threshold);
        if self.commitments.len() < threshold {
            for degree in (self.commitments.len()..threshold).take(TERMS_PER_STEP.div_ceil(dealings.len())) {
                self.commitments.push(self.commitment(dealings, degree));
            }
            return Ok(None);
        }
        let polynomial = PublicPolynomial::new(self.commitments.iter().copied());
        let members = context.members().skip(self.verification_shares.len());
        for member in members.take((IMAGE_DISCOUNT * TERMS_PER_STEP).div_ceil(threshold)) {
            let image = Point::from_affine(&polynomial.image_of(member).to_affine());
            self.verification_shares.push(image.ok_or(DeriveError::Degenerate)?);
        }
        if self.verification_shares.len() < context.encryption_keys.len() {
            return Ok(None);
        }
        let old = context.reshares.as_ref().filter(|old| self.commitments[0] == Some(old.internal));
        Ok(Some(GroupKey {
            threshold: context.threshold,
            transcript_hash: self.transcript_hash,
            verification_shares: self.verification_shares.iter().map(|point| point.to_key()).collect(),
            ..*old.ok_or(DeriveError::OtherKey)?
        }))
    }

    fn commitment(&self, dealings: &[&Dealing], degree: usize) -> Option<Point> {
        let points = dealings.iter().map(|dealing| dealing.body.commitments[degree].to_affine());
        let sum = sum_of_products(&points.zip(self.weights.iter().map(|it| it.0)).collect::<Vec<_>>());
        // The key must not move, so the offset goes to the linear coefficient.
        let sum = if degree == 1 { sum + ProjectivePoint::mul_by_generator(&self.offset.0) } else { sum };
        Point::from_affine(&sum.to_affine())
    }
}

/// All that members need of a resharing's dealings, once each has found all its shares good.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EncryptedShares {
    ephemeral_keys: Vec<(MemberIndex, Point)>,
    /// Each member's share, plus the weighted sum of its pads.
    sums: Vec<PublicScalar>,
}

impl EncryptedShares {
    /// Adds up the ciphertexts of the counted dealings.
    pub fn new(context: &Context, dealings: &[&Dealing]) -> Result<Self, DeriveError> {
        let offset = Transcript::new(context, dealings)?.offset;
        let weights = weights(dealings.iter().map(|it| it.dealer()));
        let sum = |member| {
            let parts = dealings.iter().map(|it| &it.body.encrypted_shares[usize::from(member)].0);
            PublicScalar(share_of(member, &weights, parts, offset))
        };
        Ok(Self {
            ephemeral_keys: dealings.iter().map(|it| (it.dealer(), it.body.ephemeral_key)).collect(),
            sums: context.members().map(sum).collect(),
        })
    }

    /// `me`'s share of `key`, given its encryption key.
    pub fn open(&self, context: &Context, key: &GroupKey, me: MemberIndex, secret: &Secret) -> Option<Share> {
        let (context_hash, secret) = (context.hash(), secret.scalar());
        let terms: Vec<_> = self.ephemeral_keys.iter().map(|(_, point)| (&secret, *point)).collect();
        let dealers = self.ephemeral_keys.iter().zip(weights(self.ephemeral_keys.iter().map(|it| it.0)));
        let mut scalar = SecretScalar::new(self.sums.get(usize::from(me))?.0);
        for ((dealer, weight), shared_point) in dealers.zip(arithmetic().secrets_times(&terms)) {
            scalar = SecretScalar::new(
                *scalar.expose() - weight.0 * pad(&context_hash, *dealer, me, shared_point?),
            );
        }
        Share::new(me, scalar).filter(|share| share.belongs_to(key))
    }
}

pub(super) fn weights(dealers: impl Iterator<Item = MemberIndex>) -> Vec<PublicScalar> {
    let dealers: Vec<_> = dealers.collect();
    dealers.iter().map(|dealer| PublicScalar(dealer.weight_among(&dealers))).collect()
}

/// A member's share of the key, from its share of each dealing.
pub(super) fn share_of<'a>(
    member: MemberIndex,
    weights: &[PublicScalar],
    parts: impl Iterator<Item = &'a Scalar>,
    offset: Scalar,
) -> Scalar {
    let sum: Scalar = parts.zip(weights).map(|(part, weight)| weight.0 * part).sum();
    sum + offset * Scalar::from(member.abscissa())
}
