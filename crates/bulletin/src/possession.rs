//! A replica's proof that it holds its key, for an amendment that would hand it the next volume.
//!
//! It signs any digest for anyone who names a volume that it keeps. That shows no consent, and under a domain of its own
//! it can pass for nothing else.

use std::io;

use commonware_cryptography::{Signer, ed25519};
use tokio::time::timeout;

use crate::{
    Cluster, Hash, ReplicaKey,
    block::Signature,
    wire::PATIENCE,
    wire::{self, Request, Response},
};

pub(crate) fn sign(key: &ed25519::PrivateKey, namespace: &Hash, digest: &Hash) -> Signature {
    let domain = [b"bulletin/v1/".as_slice(), namespace, b"_AMENDMENT"].concat();
    key.sign(&domain, digest).as_ref().try_into().expect("an Ed25519 signature has 64 bytes")
}

impl ReplicaKey {
    /// What this replica answers to [`Cluster::signature_for_amendment`] in the volume with this namespace.
    pub fn sign_for_amendment(&self, namespace: &Hash, digest: &Hash) -> [u8; 64] {
        sign(&self.signer(), namespace, digest)
    }
}

impl Cluster {
    /// Asks whoever is at this address to sign for the amendment with this digest. The caller checks the answer.
    pub async fn signature_for_amendment(&self, address: &str, digest: Hash) -> io::Result<[u8; 64]> {
        let ask = wire::ask(address, self.namespace, Request::Possession { digest });
        match timeout(PATIENCE, ask).await?? {
            Response::Possession { signature } => Ok(signature),
            other => Err(other.unexpected()),
        }
    }
}
