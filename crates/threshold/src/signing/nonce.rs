//! Nonces. Using one twice reveals a share, so a secret nonce can only be made at random, and used up.

use std::fmt;

use k256::Scalar;
use rand::{CryptoRng, RngCore};
use serde::{Deserialize, Serialize};

use crate::curve::{Point, SecretScalar, random_bytes};
use crate::hash::Hasher;

/// The secret half of a nonce. It cannot be cloned or serialised, and signing takes it by value.
///
/// ```compile_fail,E0277
/// fn copy<T: Clone>() {}
/// copy::<threshold::signing::SecretNonce>();
/// ```
/// ```compile_fail,E0277
/// fn store<T: serde::Serialize>() {}
/// store::<threshold::signing::SecretNonce>();
/// ```
pub struct SecretNonce(pub(super) [SecretScalar; 2]);

/// The public half of a nonce: 130 bytes under postcard. Decoding checks that both points are on the curve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicNonce(pub(super) [Point; 2]);

/// The sum of all signers' nonces for one message. A liar can make either half the point at infinity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct AggregateNonce(pub [Option<Point>; 2]);

/// Makes `count` nonces; the two lists match by position.
///
/// They depend on `rng` alone, which must never repeat itself: outside tests, seed it from the system.
pub fn nonces(count: usize, rng: &mut (impl RngCore + CryptoRng)) -> (Vec<SecretNonce>, Vec<PublicNonce>) {
    (0..count).map(|_| SecretNonce::from_random(&random_bytes(rng))).unzip()
}

impl SecretNonce {
    /// `NonceGen` with none of its optional arguments, since key and message are not known yet.
    pub(super) fn from_random(random: &[u8; 32]) -> (Self, PublicNonce) {
        const ABSENT_ARGUMENTS: [u8; 8] = [0; 8];
        let seed = Hasher::new("BIP0445/nonce").with(random).with(ABSENT_ARGUMENTS);
        let secret = [0, 1].map(|half| SecretScalar::new(seed.clone().with([half]).scalar()));
        let public = secret.each_ref().map(|k| k.public().expect("a hash is not zero"));
        (Self(secret), PublicNonce(public))
    }

    /// `k1 + b·k2`. This is the only reader of a secret nonce, and it wipes what it has read.
    pub(super) fn bind(self, b: &Scalar) -> SecretScalar {
        let [k1, k2] = self.0;
        SecretScalar::new(*k1.expose() + b * k2.expose())
    }
}

#[cfg(feature = "misbehave")]
impl SecretNonce {
    /// The public half, so that a test can tell which nonce a signer really uses.
    pub fn public(&self) -> PublicNonce {
        PublicNonce(self.0.each_ref().map(|k| k.public().expect("a hash is not zero")))
    }
}

impl fmt::Debug for SecretNonce {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SecretNonce(..)")
    }
}

impl AggregateNonce {
    /// `NonceAgg`.
    pub fn sum<'a>(nonces: impl Iterator<Item = &'a PublicNonce> + Clone) -> Self {
        Self([0, 1].map(|half| Point::sum(nonces.clone().map(|nonce| &nonce.0[half]))))
    }

    /// BIP 445's encoding, which is what gets hashed.
    pub fn compressed(&self) -> [[u8; 33]; 2] {
        self.0.map(|half| half.map_or([0; 33], Point::compressed))
    }

    /// `R1 + b·R2`.
    pub fn bind(&self, b: &Scalar) -> Option<Point> {
        let [r1, r2] = self.0;
        Point::sum(r1.iter().chain(&r2.and_then(|r2| r2.times(b))))
    }
}
