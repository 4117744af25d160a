//! Checking many BIP 340 signatures. One random combination of all their equations is tried first, which is the BIP's batch
//! verification. If that fails, or they are few, each one's own equation decides. Both see public values only.

use std::collections::BTreeMap;

use eightfold::{Job, Processor};
use k256::{AffinePoint, ProjectivePoint, Scalar, elliptic_curve::point::AffineCoordinates};
use secp256k1::{PublicKey, XOnlyPublicKey, schnorr::Signature};

use crate::{
    Arithmetic,
    arithmetic::{Secrecy, arithmetic, xy},
    curve::{Point, PublicScalar, points},
    hash::Hasher,
    multiscalar::{sum_of_products, sum_of_products_on},
    verify,
};

/// Fewer signatures are cheaper for libsecp256k1 to check one by one.
const MIN_COMBINED: usize = 8;
/// And fewer than this for `eightfold`.
const MIN_COMBINED_EIGHTFOLD: usize = 192;

/// That a key has signed a message.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// The x-only key, which need not be on the curve.
    pub key: [u8; 32],
    /// What it is said to have signed.
    pub message: [u8; 32],
    /// The BIP 340 signature.
    pub signature: Signature,
    /// They save time if they are right, and change nothing if they are not.
    pub hints: Hints,
}

impl Claim {
    /// One whose key is at hand as a point, which saves a square root.
    pub(crate) fn by(key: Point, message: [u8; 32], signature: Signature) -> Self {
        let [x, y] = bytemuck::cast(key.with_even_y().to_bytes());
        Self { key: x, message, signature, hints: Hints([y, [0; 32]]) }
    }
}

/// The y coordinates that BIP 340 leaves out: the key's, then the nonce's. Finding one takes a square root, and
/// checking one three multiplications. So one node finds them for all the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hints(pub [[u8; 32]; 2]);

impl Hints {
    /// Leaves the square roots to whoever checks the signature.
    pub const NONE: Self = Self([[0; 32]; 2]);

    /// The right hints, as far as the key and the nonce are on the curve.
    pub fn of(key: &[u8; 32], signature: &Signature) -> Self {
        Self([key, &nonce_of(signature)].map(|x| lift(x).map_or([0; 32], |point| point.y().into())))
    }

    /// Whether the key and the nonce are on the curve, and these are their hints.
    pub fn fit(&self, key: &[u8; 32], signature: &Signature) -> bool {
        hinted(key, &self.0[0]).is_some() && hinted(&nonce_of(signature), &self.0[1]).is_some()
    }
}

/// What [`verify`] would say of each claim.
pub fn verify_each(claims: &[Claim]) -> Vec<bool> {
    arithmetic().verify_each(claims)
}

impl Arithmetic {
    /// [`verify_each`] with this arithmetic, so that one process can compare them.
    pub fn verify_each(self, claims: &[Claim]) -> Vec<bool> {
        let alone = |Claim { key, message, signature, .. }: &Claim| {
            XOnlyPublicKey::from_slice(key).is_ok_and(|key| verify(&key, message, signature))
        };
        let processor = self.processor(Secrecy::Public, claims.len());
        let min_combined = if processor.is_some() { MIN_COMBINED_EIGHTFOLD } else { MIN_COMBINED };
        match processor {
            _ if claims.len() >= min_combined && verify_all(processor, claims) => vec![true; claims.len()],
            Some(processor) => verify_side_by_side(processor, claims),
            None => claims.iter().map(alone).collect(),
        }
    }
}

/// BIP 340's `Verify`: `s·G − e·P` must be finite, and have an even y and the signature's x.
fn verify_side_by_side(processor: Processor, claims: &[Claim]) -> Vec<bool> {
    let challenges = Hasher::new("BIP0340/challenge");
    let term = |claim: &Claim| {
        let key = hinted(&claim.key, &claim.hints.0[0]).or_else(|| lift(&claim.key))?;
        let s = PublicScalar::from_bytes(claim.signature.serialize().last_chunk()?)?;
        let challenge =
            challenges.clone().with(nonce_of(&claim.signature)).with(claim.key).with(claim.message);
        Some((-challenge.scalar(), xy(Point::from_affine(&key)), s.0))
    };
    // A key or a number that is out of range gives infinity, which fails.
    let terms: Vec<_> =
        claims.iter().map(|it| term(it).unwrap_or((Scalar::ZERO, xy(None), Scalar::ZERO))).collect();
    let fits = |(nonce, claim): (Option<Point>, &Claim)| {
        nonce.is_some_and(|nonce| !nonce.has_odd_y() && nonce.x() == nonce_of(&claim.signature))
    };
    points(processor.run(Job::TimesPlusGenerator(&terms))).zip(claims).map(fits).collect()
}

/// Whether [`verify`] would pass every claim. It errs with a chance of 2^-128, and only to say yes.
pub(crate) fn verify_all(processor: Option<Processor>, claims: &[Claim]) -> bool {
    holds(processor, claims, weights(claims)).unwrap_or(false)
}

/// Hashed from all that they test, so that nobody can choose errors that cancel. Short ones halve the nonces' cost.
fn weights(claims: &[Claim]) -> impl Iterator<Item = Scalar> + use<> {
    let seed = claims.iter().fold(Hasher::new("custody/batch/v1"), |hasher, claim| {
        hasher.with(claim.key).with(claim.message).with(claim.signature.serialize())
    });
    let seeded = Hasher::new("custody/batch-weight/v1").with(seed.finish());
    (0u64..).map(move |index| {
        let hash = seeded.clone().with(index.to_be_bytes()).finish();
        Scalar::from(u128::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes")))
    })
}

/// `Σ a·s · G = Σ a·R + Σ a·e·P`. `None` if a point or a number is out of range.
fn holds(
    processor: Option<Processor>,
    claims: &[Claim],
    weights: impl Iterator<Item = Scalar>,
) -> Option<bool> {
    let challenges = Hasher::new("BIP0340/challenge");
    let (mut total, mut terms) = (Scalar::ZERO, Vec::with_capacity(2 * claims.len()));
    // A busy account's key is read and multiplied once.
    let mut keys = BTreeMap::new();
    for (claim, weight) in claims.iter().zip(weights) {
        let signature = claim.signature.serialize();
        let (nonce, s) = (signature.first_chunk()?, PublicScalar::from_bytes(signature.last_chunk()?)?);
        let challenge = challenges.clone().with(nonce).with(claim.key).with(claim.message).scalar();
        total += weight * s.0;
        let [key_y, nonce_y] = &claim.hints.0;
        terms.push((hinted(nonce, nonce_y).or_else(|| lift(nonce))?, weight));
        keys.entry(&claim.key).or_insert((key_y, Scalar::ZERO)).1 += weight * challenge;
    }
    for (key, (y, factor)) in keys {
        terms.push((hinted(key, y).or_else(|| lift(key))?, factor));
    }
    let sum = processor.map_or_else(|| sum_of_products(&terms), |it| sum_of_products_on(it, &terms));
    Some(sum == ProjectivePoint::mul_by_generator(&total))
}

fn nonce_of(signature: &Signature) -> [u8; 32] {
    *signature.serialize().first_chunk().expect("a signature has 64 bytes")
}

/// What [`lift`] gives, or nothing: an x has only one y that is even, in the field and on the curve.
fn hinted(x: &[u8; 32], hint: &[u8; 32]) -> Option<AffinePoint> {
    let point = AffinePoint::from_coordinates(&(*x).into(), &(*hint).into()).into_option();
    point.filter(|_| hint[31].is_multiple_of(2))
}

/// The point with this x and an even y.
fn lift(x: &[u8; 32]) -> Option<AffinePoint> {
    let mut compressed = [2; 33];
    compressed[1..].copy_from_slice(x);
    Some(Point::from_key(PublicKey::from_slice(&compressed).ok()?).to_affine())
}

#[cfg(test)]
mod tests;
