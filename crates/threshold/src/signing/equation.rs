//! BIP 445's equations. Letters follow the BIP.

use std::iter::zip;

use k256::elliptic_curve::ops::LinearCombination;
use k256::{ProjectivePoint, Scalar};
use secp256k1::schnorr;

use super::nonce::AggregateNonce;
use super::signer_set::SignerSet;
use super::{PublicNonce, SecretNonce, hints};
use crate::arithmetic::arithmetic;
use crate::curve::{Point, SecretScalar, negate_if};
use crate::hash::Hasher;
use crate::tweak::TweakedKey;

/// What the messages of one session have in common: the signers.
pub(super) struct Binder {
    coefficient: Hasher,
    challenge: Hasher,
}

/// The public values of one signature.
#[derive(Clone, Copy, Debug)]
pub(super) struct Equation {
    /// The nonce coefficient. It ties the nonce to the signers, the key and the message.
    b: Scalar,
    /// The signature's nonce point.
    pub r: Point,
    /// BIP 340's challenge, with the sign that shares take under this message's key: `e · g · gacc`.
    share_factor: Scalar,
    /// What the key's tweaks add to the signature: `e · g · tacc`.
    public_part: Scalar,
}

impl Binder {
    pub fn new(signers: &SignerSet) -> Self {
        let count = Hasher::new("BIP0445/noncecoef").with((signers.members().len() as u32).to_be_bytes());
        Self {
            coefficient: signers.members().iter().map(|signer| signer.to_bytes()).fold(count, Hasher::with),
            challenge: Hasher::new("BIP0340/challenge"),
        }
    }

    /// `GetSessionValues` for each message, under its own key. The result is the same whatever `hints` holds.
    pub fn equations<M: AsRef<[u8]>>(
        &self,
        nonces: &[AggregateNonce],
        messages: &[(TweakedKey, M)],
        hints: &[Point],
    ) -> Vec<Equation> {
        let coefficients: Vec<_> = zip(nonces, messages)
            .map(|(nonce, (key, message))| self.coefficient(nonce, key, message.as_ref()))
            .collect();
        let points = hints::nonce_points(arithmetic(), hints, nonces, &coefficients);
        let equation = |((b, r), (key, message)): ((_, Point), &(TweakedKey, M))| {
            let e = self.challenge.clone().with(r.x()).with(key.point.x()).with(message).scalar();
            Equation {
                b,
                r,
                share_factor: negate_if(key.negates_shares(), e),
                public_part: e * key.public_part(),
            }
        };
        zip(coefficients, points).zip(messages).map(equation).collect()
    }

    fn coefficient(&self, nonce: &AggregateNonce, key: &TweakedKey, message: &[u8]) -> Scalar {
        let hasher = self.coefficient.clone().with(nonce.compressed().as_flattened()).with(key.point.x());
        // A key and its negation have the same x, and must not have the same coefficient.
        hasher.with([u8::from(key.negates_shares())]).with(message).scalar()
    }
}

impl Equation {
    /// `Sign`, given the share times its weight. Consumes the nonce: a second use would reveal the share.
    pub fn sign(&self, nonce: SecretNonce, weighted_share: &SecretScalar) -> Scalar {
        negate_if(self.r.has_odd_y(), *nonce.bind(&self.b).expose())
            + self.share_factor * weighted_share.expose()
    }

    /// `PartialSigVerify`.
    pub fn accepts(&self, partial: Scalar, nonce: &PublicNonce, share: Point, weight: Scalar) -> bool {
        let sign = negate_if(self.r.has_odd_y(), Scalar::ONE);
        let terms = [(nonce.0[0], sign), (nonce.0[1], sign * self.b), (share, self.share_factor * weight)];
        ProjectivePoint::lincomb_vartime(&terms.map(|(point, scalar)| (point.to_projective(), scalar)))
            == ProjectivePoint::mul_by_generator_vartime(&partial)
    }

    /// The same for the sums of several signers' partial signatures, nonces and weighted shares.
    pub fn accepts_sum(&self, partials: Scalar, nonces: &AggregateNonce, shares: ProjectivePoint) -> bool {
        let sign = negate_if(self.r.has_odd_y(), Scalar::ONE);
        let [first, second] =
            nonces.0.map(|sum| sum.map_or(ProjectivePoint::IDENTITY, |it| it.to_projective()));
        ProjectivePoint::lincomb_vartime(&[
            (first, sign),
            (second, sign * self.b),
            (shares, self.share_factor),
        ]) == ProjectivePoint::mul_by_generator_vartime(&partials)
    }

    /// `PartialSigAgg`.
    pub fn aggregate(&self, partials: impl Iterator<Item = Scalar>) -> schnorr::Signature {
        let s = partials.sum::<Scalar>() + self.public_part;
        schnorr::Signature::from_slice([self.r.x(), s.to_bytes().into()].as_flattened()).expect("64 bytes")
    }
}
