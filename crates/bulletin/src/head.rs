//! A replica's word on how far its log goes now.
//!
//! A certificate proves that a block is final, not that it is the newest. So a replica signs its head together with
//! the asker's random challenge, and whoever holds the network can neither speak for it nor repeat an old answer.

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_cryptography::{Signer, Verifier, ed25519};

use crate::{Cluster, ReplicaInfo, block::Header, certificate::signing_domain};

pub(crate) type Challenge = [u8; 16];
pub(crate) type Signature = [u8; 64];

/// How far a replica's log goes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Head {
    /// The replica says that it has just seen consensus extend its log.
    pub live: bool,
    /// Its newest block that has a certificate.
    pub certified: Option<(Header, Bytes)>,
}

impl Head {
    pub fn sign(&self, cluster: &Cluster, key: &ed25519::PrivateKey, challenge: &Challenge) -> Signature {
        let signature = key.sign(&domain(cluster), &self.message(challenge));
        signature.as_ref().try_into().expect("an Ed25519 signature has 64 bytes")
    }

    /// Whether this is what `replica` answered to `challenge`.
    pub fn is_signed(
        &self,
        cluster: &Cluster,
        replica: &ReplicaInfo,
        challenge: &Challenge,
        signature: &Signature,
    ) -> bool {
        let key = ed25519::PublicKey::decode(Bytes::copy_from_slice(&replica.key));
        let signature = ed25519::Signature::decode(Bytes::copy_from_slice(signature));
        let (Ok(key), Ok(signature)) = (key, signature) else { return false };
        key.verify(&domain(cluster), &self.message(challenge), &signature)
    }

    fn message(&self, challenge: &Challenge) -> Vec<u8> {
        let hash = self.certified.iter().flat_map(|(header, _)| header.hash());
        challenge.iter().copied().chain([self.live.into()]).chain(hash).collect()
    }
}

fn domain(cluster: &Cluster) -> Vec<u8> {
    [&signing_domain(cluster)[..], b"_HEAD"].concat()
}
