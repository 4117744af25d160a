//! Nonces. Using one twice reveals a share, so a secret nonce can only be made at random, and used up.

use std::{fmt, sync::LazyLock};

use k256::Scalar;
use rand::{CryptoRng, RngCore};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::Secret;
use crate::arithmetic::arithmetic;
use crate::curve::{Point, SecretScalar, random_bytes};
use crate::hash::{Hasher, mask};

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
/// They depend on `rng` alone, which must never repeat itself. A member with a real share uses [`hedged_nonces`].
pub fn nonces(count: usize, rng: &mut (impl RngCore + CryptoRng)) -> (Vec<SecretNonce>, Vec<PublicNonce>) {
    with_public_halves(
        (0..count).map(|_| SecretNonce::generate(&random_bytes(rng), None, &UNKNOWN_USE, &[])).collect(),
    )
}

/// As [`nonces`], but they stay secret if `rng` can be predicted, and differ if it repeats while `label` does not.
///
/// BIP 445 mixes in the share. Ours are made before their key is known, so `secret` is the encryption key, which
/// nobody can know without knowing the shares.
pub fn hedged_nonces(
    count: usize,
    secret: &Secret,
    label: &[u8],
    rng: &mut (impl RngCore + CryptoRng),
) -> (Vec<SecretNonce>, Vec<PublicNonce>) {
    let secret = secret.to_bytes();
    // One draw for all, since each is a call to the kernel.
    let mut random = Zeroizing::new(vec![[0; 32]; count]);
    rng.fill_bytes(random.as_flattened_mut());
    let generate = |(index, random): (u64, _)| {
        let extra = [label, &index.to_be_bytes()].concat();
        SecretNonce::generate(random, Some(&secret), &UNKNOWN_USE, &extra)
    };
    with_public_halves((0..).zip(random.iter()).map(generate).collect())
}

pub(super) fn with_public_halves(secret: Vec<SecretNonce>) -> (Vec<SecretNonce>, Vec<PublicNonce>) {
    let points = arithmetic().secrets_times_generator(secret.iter().flat_map(|nonce| &nonce.0));
    let public = |pair: &[Option<Point>; 2]| PublicNonce(pair.map(|it| it.expect("a hash is not zero")));
    (secret, points.as_chunks().0.iter().map(public).collect())
}

/// How `NonceGen` encodes the absence of the signer's id, its public share, the key and the message.
const UNKNOWN_USE: [u8; 4] = [0; 4];

impl SecretNonce {
    /// The secret half of `NonceGen`. `purpose` holds those four arguments, encoded.
    pub(super) fn generate(
        random: &[u8; 32],
        secret: Option<&[u8; 32]>,
        purpose: &[u8],
        extra: &[u8],
    ) -> Self {
        static TAGGED: LazyLock<[Hasher; 2]> =
            LazyLock::new(|| ["BIP0445/aux", "BIP0445/nonce"].map(Hasher::new));
        let [aux, nonce] = &*TAGGED;
        let masked = secret.map(|secret| mask(aux, secret, random));
        let seed = nonce.clone().with(masked.as_deref().unwrap_or(random)).with(purpose);
        let seed = seed.with((extra.len() as u32).to_be_bytes()).with(extra);
        Self([0, 1].map(|half| SecretScalar::new(seed.clone().with([half]).scalar())))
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
    /// `NonceAgg` for each message, given each signer's nonces for all the messages.
    pub fn sums(signers: &[&[PublicNonce]]) -> Vec<Self> {
        let messages = signers.first().map_or(0, |nonces| nonces.len());
        let halves =
            |message: usize| [0, 1].map(|half| signers.iter().map(|it| it[message].0[half]).collect());
        let sums = arithmetic().sums(&(0..messages).flat_map(halves).collect::<Vec<_>>());
        sums.as_chunks().0.iter().copied().map(Self).collect()
    }

    /// BIP 445's encoding, which is what gets hashed.
    pub fn compressed(&self) -> [[u8; 33]; 2] {
        self.0.map(|half| half.map_or([0; 33], Point::compressed))
    }
}
