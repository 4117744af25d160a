//! A replica's word on how far its log goes now.
//!
//! A certificate proves that a block is final, not that it is the newest. So a replica signs its head together with
//! the asker's random challenge, and whoever holds the network can neither speak for it nor repeat an old answer.

use std::io;

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_cryptography::{Signer, Verifier, ed25519};
use tokio::io::AsyncWriteExt;

use crate::{
    Cluster, ReplicaInfo,
    block::{Header, Malformed},
    certificate::signing_domain,
    wire::{self, Connection, Request, Response},
};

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

    fn message(&self, challenge: &Challenge) -> Vec<u8> {
        let hash = self.certified.iter().flat_map(|(header, _)| header.hash());
        challenge.iter().copied().chain([self.live.into()]).chain(hash).collect()
    }
}

fn domain(cluster: &Cluster) -> Vec<u8> {
    [&signing_domain(cluster)[..], b"_HEAD"].concat()
}

impl Cluster {
    /// Asks this replica for its head, on a connection of its own.
    pub(crate) async fn head_of(&self, replica: &ReplicaInfo) -> io::Result<Head> {
        self.ask_head(replica, &mut wire::connect(&replica.client_address, self.namespace).await?).await
    }

    /// The answer is this replica's, and was given after the call began. Its certificate is not checked.
    pub(crate) async fn ask_head(&self, replica: &ReplicaInfo, link: &mut Connection) -> io::Result<Head> {
        let ((frames, write), challenge) = (link, rand::random());
        write.write_all(&Request::Head { challenge }.frame()).await?;
        let (head, signature) = match wire::receive(frames).await? {
            Response::Head { head, signature } => (*head, signature),
            other => return Err(other.unexpected()),
        };
        let key = ed25519::PublicKey::decode(Bytes::copy_from_slice(&replica.key));
        let signature = ed25519::Signature::decode(Bytes::copy_from_slice(&signature));
        match (key, signature) {
            (Ok(key), Ok(signature)) if key.verify(&domain(self), &head.message(&challenge), &signature) => {
                Ok(head)
            }
            _ => Err(Malformed("a head that is not this replica's answer to this question").into()),
        }
    }
}
