//! Tagged hashes, as in BIP 340.

use k256::elliptic_curve::ops::Reduce;
use k256::{FieldBytes, Scalar};
use sha2::{Digest, Sha256};

/// The BIP 340 tagged hash of the parts, joined as they are. The caller keeps the joining unambiguous.
pub fn tagged_hash(tag: &str, parts: &[&[u8]]) -> [u8; 32] {
    parts.iter().fold(Hasher::new(tag), Hasher::with).finish()
}

/// A tagged hash in progress. Clone it to hash a common prefix only once.
#[derive(Clone)]
pub(crate) struct Hasher(Sha256);

impl Hasher {
    pub fn new(tag: &str) -> Self {
        let tag = Sha256::digest(tag);
        Self(Sha256::new().chain_update(tag).chain_update(tag))
    }

    pub fn with(self, bytes: impl AsRef<[u8]>) -> Self {
        Self(self.0.chain_update(bytes))
    }

    pub fn finish(self) -> [u8; 32] {
        self.0.finalize().into()
    }

    /// The hash as a big-endian number, modulo the group's order.
    pub fn scalar(self) -> Scalar {
        Scalar::reduce(&FieldBytes::from(self.finish()))
    }
}

/// `secret` XOR the hash of `random`: how BIPs 374 and 445 hedge a nonce against a weak generator.
pub(crate) fn mask(tagged: &Hasher, secret: &[u8; 32], random: &[u8; 32]) -> zeroize::Zeroizing<[u8; 32]> {
    let pad = tagged.clone().with(random).finish();
    zeroize::Zeroizing::new(std::array::from_fn(|i| secret[i] ^ pad[i]))
}
