//! Hardware wallets sign Bitcoin messages, and not bare digests. So a custodian may sign either.

use std::sync::LazyLock;

use bitcoin::{
    hashes::Hash,
    secp256k1::{Message, Parity, Secp256k1, VerifyOnly, ecdsa, schnorr::Signature},
    sign_message::signed_msg_hash,
};

use crate::{Digest, Key};

static CONTEXT: LazyLock<Secp256k1<VerifyOnly>> = LazyLock::new(Secp256k1::verification_only);

/// The Bitcoin message that stands for a digest.
pub fn message_for(digest: &Digest) -> String {
    format!("custody {digest}")
}

impl Key {
    /// Whether this custodian's key has signed `digest`: by BIP 340, or by ECDSA with a low S on [its message](message_for).
    pub fn signed_as_custodian(&self, digest: &Digest, signature: &Signature) -> bool {
        self.signed(digest, signature) || self.signed_message_for(digest, signature)
    }

    pub(crate) fn signed_message_for(&self, digest: &Digest, signature: &Signature) -> bool {
        let (Some(point), Ok(signature)) =
            (self.point(), ecdsa::Signature::from_compact(&signature.serialize()))
        else {
            return false;
        };
        let message = Message::from_digest(signed_msg_hash(&message_for(digest)).to_byte_array());
        let is_under = |parity| CONTEXT.verify_ecdsa(&message, &signature, &point.public_key(parity)).is_ok();
        is_under(Parity::Even) || is_under(Parity::Odd)
    }
}
