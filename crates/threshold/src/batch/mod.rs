//! BIP 340's batch verification: one random combination of many signatures' equations. It sees public values only.

use std::collections::BTreeMap;

use k256::{AffinePoint, ProjectivePoint, Scalar};
use secp256k1::{PublicKey, schnorr::Signature};

use crate::{
    curve::{Point, PublicScalar},
    hash::Hasher,
    multiscalar::sum_of_products,
};

/// That a key has signed a message.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// The x-only key, which need not be on the curve.
    pub key: [u8; 32],
    /// What it is said to have signed.
    pub message: [u8; 32],
    /// The BIP 340 signature.
    pub signature: Signature,
}

/// Whether [`verify`](crate::verify) would pass every claim. It errs with a chance of 2^-128, and only to say yes.
pub fn verify_all(claims: &[Claim]) -> bool {
    holds(claims, weights(claims)).unwrap_or(false)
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
fn holds(claims: &[Claim], weights: impl Iterator<Item = Scalar>) -> Option<bool> {
    let challenges = Hasher::new("BIP0340/challenge");
    let (mut total, mut terms) = (Scalar::ZERO, Vec::with_capacity(2 * claims.len()));
    // A busy account's key is read and multiplied once.
    let mut keys = BTreeMap::<[u8; 32], Scalar>::new();
    for (claim, weight) in claims.iter().zip(weights) {
        let signature = claim.signature.serialize();
        let (nonce, s) = (signature.first_chunk()?, PublicScalar::from_bytes(signature.last_chunk()?)?);
        let challenge = challenges.clone().with(nonce).with(claim.key).with(claim.message).scalar();
        total += weight * s.0;
        terms.push((lift(nonce)?, weight));
        *keys.entry(claim.key).or_default() += weight * challenge;
    }
    for (key, factor) in keys {
        terms.push((lift(&key)?, factor));
    }
    Some(sum_of_products(&terms) == ProjectivePoint::mul_by_generator(&total))
}

/// The point with this x and an even y.
fn lift(x: &[u8; 32]) -> Option<AffinePoint> {
    let mut compressed = [2; 33];
    compressed[1..].copy_from_slice(x);
    Some(Point(PublicKey::from_slice(&compressed).ok()?).to_affine())
}

#[cfg(test)]
mod tests;
