//! What a replica's application [says of itself](crate::Admission::health). Operators delete disks on the strength of it, so it is
//! signed together with the asker's challenge, as a head is.

use std::io;

use bytes::Bytes;
use commonware_cryptography::ed25519;
use tokio::time::timeout;

use crate::{
    Cluster, ReplicaInfo,
    block::{Challenge, Malformed},
    head::Signed,
    wire::PATIENCE,
    wire::{self, Request, Response},
};

struct Health<'a>(&'a [u8]);

impl Signed for Health<'_> {
    const DOMAIN: &'static [u8] = b"_HEALTH";

    fn fields(&self) -> Vec<u8> {
        self.0.to_vec()
    }
}

pub(crate) fn answer(
    cluster: &Cluster,
    key: &ed25519::PrivateKey,
    challenge: &Challenge,
    health: Bytes,
) -> Response {
    Response::Health { signature: Health(&health).sign(cluster, key, challenge), health }
}

impl Cluster {
    /// This replica's own word on its health, given after the call began.
    pub async fn health_of(&self, replica: &ReplicaInfo) -> io::Result<Bytes> {
        let challenge: Challenge = rand::random();
        let ask = wire::ask(&replica.client_address, self.namespace, Request::Health { challenge });
        let (signature, health) = match timeout(PATIENCE, ask).await?? {
            Response::Health { signature, health } => (signature, health),
            other => return Err(other.unexpected()),
        };
        match Health(&health).is_signed(self, replica, &challenge, &signature) {
            true => Ok(health),
            false => Err(Malformed("an answer that is not this replica's to this question").into()),
        }
    }
}
