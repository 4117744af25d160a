//! Long-term keys: identity, encryption, custodian and account keys are all of this one kind.

use std::fmt;

use rand::{CryptoRng, RngCore};
use secp256k1::{Keypair, Message, Parity, SECP256K1, XOnlyPublicKey, schnorr};
use zeroize::Zeroizing;

use crate::curve::{SecretScalar, negate_if, random_bytes};

/// A long-term secret key. It wipes itself, prints as nothing and cannot be cloned.
pub struct Secret(Box<Keypair>);

impl Secret {
    /// Draws a new key.
    pub fn generate(rng: &mut (impl RngCore + CryptoRng)) -> Self {
        loop {
            if let Some(secret) = Self::from_bytes(&random_bytes(rng)) {
                return secret;
            }
        }
    }

    /// Reads a big-endian key; `None` for zero, and from the group's order on.
    pub fn from_bytes(bytes: &[u8; 32]) -> Option<Self> {
        Keypair::from_seckey_slice(SECP256K1, bytes).ok().map(|pair| Self(Box::new(pair)))
    }

    /// The key, for its key file.
    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.0.secret_bytes())
    }

    /// The BIP 340 public key.
    pub fn public(&self) -> XOnlyPublicKey {
        self.0.x_only_public_key().0
    }

    /// A BIP 340 signature. It is deterministic, which is safe for a key that one party holds whole.
    pub fn sign(&self, message: &[u8; 32]) -> schnorr::Signature {
        SECP256K1.sign_schnorr_no_aux_rand(&Message::from_digest(*message), &self.0)
    }

    /// The discrete logarithm of the point with even y that [`Self::public`] stands for.
    pub(crate) fn scalar(&self) -> SecretScalar {
        let scalar = SecretScalar::from_bytes(&self.to_bytes()).expect("a key is a scalar other than zero");
        SecretScalar::new(negate_if(self.0.x_only_public_key().1 == Parity::Odd, *scalar.expose()))
    }
}

impl Drop for Secret {
    fn drop(&mut self) {
        // A volatile write. The name warns that, as with any wiping in Rust, copies on the stack are missed.
        self.0.non_secure_erase();
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// Checks a BIP 340 signature, with libsecp256k1.
pub fn verify(key: &XOnlyPublicKey, message: &[u8; 32], signature: &schnorr::Signature) -> bool {
    SECP256K1.verify_schnorr(signature, &Message::from_digest(*message), key).is_ok()
}
