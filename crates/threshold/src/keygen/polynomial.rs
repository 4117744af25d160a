//! A dealer's secret polynomial, and Feldman's commitments to it. Coefficients run from the constant term up.

use eightfold::affine::Finite;
use k256::{AffinePoint, ProjectivePoint, Scalar};
use rand::{CryptoRng, RngCore};

use super::Context;
use crate::MemberIndex;
use crate::arithmetic::{arithmetic, horner};
use crate::curve::{Point, SecretScalar, random_bytes};
use crate::hash::Hasher;
use crate::multiscalar::{polynomials, to_points};

pub(super) struct Polynomial(pub Vec<SecretScalar>);

impl Polynomial {
    /// A new polynomial, and the ephemeral key to deal it under. That key opens every share, so it does not rest on
    /// the generator alone.
    pub fn fresh(
        context: &Context,
        dealer: MemberIndex,
        secret: &SecretScalar,
        rng: &mut (impl RngCore + CryptoRng),
    ) -> (Self, SecretScalar) {
        let hasher = keyed("ledgerline/keygen/ephemeral/v1", context, dealer, secret);
        let ephemeral = SecretScalar::new(hasher.with(random_bytes(rng)).scalar());
        let ephemeral_key = ephemeral.public().expect("random scalars are not zero");
        (Self::derive(context, dealer, secret, ephemeral_key), ephemeral)
    }

    /// The coefficients are hashed from the dealer's `secret`, so that it can make an escrow after a restart. That is
    /// its encryption key, or in a resharing its share, which is then the constant term too.
    /// The ephemeral key makes those of each dealing different.
    pub fn derive(
        context: &Context,
        dealer: MemberIndex,
        secret: &SecretScalar,
        ephemeral_key: Point,
    ) -> Self {
        let seeded =
            keyed("ledgerline/keygen/coefficient/v1", context, dealer, secret).with(ephemeral_key.to_bytes());
        let coefficient = |degree: u32| match degree {
            0 if context.reshares.is_some() => SecretScalar::new(*secret.expose()),
            _ => SecretScalar::new(seeded.clone().with(degree.to_be_bytes()).scalar()),
        };
        Self((0..context.threshold.into()).map(coefficient).collect())
    }

    #[cfg(feature = "misbehave")]
    pub fn random(coefficients: usize, rng: &mut (impl RngCore + CryptoRng)) -> Self {
        Self((0..coefficients).map(|_| SecretScalar::random(rng)).collect())
    }

    pub fn share_of(&self, member: MemberIndex) -> SecretScalar {
        let x = Scalar::from(member.abscissa());
        SecretScalar::new(self.0.iter().rev().fold(Scalar::ZERO, |sum, next| sum * x + next.expose()))
    }

    pub fn commitments(&self) -> Vec<Point> {
        let points = arithmetic().secrets_times_generator(&self.0);
        points.into_iter().map(|point| point.expect("random scalars are not zero")).collect()
    }
}

/// The start of a hash that only this dealer can compute, and only for this ceremony.
fn keyed(tag: &str, context: &Context, dealer: MemberIndex, secret: &SecretScalar) -> Hasher {
    Hasher::new(tag).with(secret.to_bytes()).with(context.hash()).with(dealer.to_bytes())
}

/// A polynomial "in the exponent". A sum of commitments may hold the point at infinity, and so may this.
pub(super) struct PublicPolynomial(Vec<AffinePoint>);

impl PublicPolynomial {
    pub fn new(commitments: impl IntoIterator<Item = Option<Point>>) -> Self {
        let affine = |point: Option<Point>| point.map_or(AffinePoint::IDENTITY, Point::to_affine);
        Self(commitments.into_iter().map(affine).collect())
    }

    pub fn constant_term(&self) -> ProjectivePoint {
        self.0.first().map_or(ProjectivePoint::IDENTITY, ProjectivePoint::from)
    }

    /// The member's share times the generator. With Horner's rule, every multiplier is at most 128.
    pub fn image_of(&self, member: MemberIndex) -> ProjectivePoint {
        horner(member.abscissa(), self.0.iter().copied())
    }

    /// The first `count` members' images, if the constant term were this one.
    pub fn images(&self, constant_term: &AffinePoint, count: usize) -> Vec<Option<Point>> {
        let coefficients = std::iter::once(constant_term).chain(self.0.iter().skip(1)).map(Finite::new);
        to_points(polynomials::images(&Vec::from_iter(coefficients)).take(count).collect())
    }

    /// Feldman's check: whether `share` is the committed polynomial's value for this member.
    pub fn commits_to(&self, member: MemberIndex, share: &SecretScalar) -> bool {
        self.image_of(member) == share.public().map_or(ProjectivePoint::IDENTITY, Point::to_projective)
    }
}
