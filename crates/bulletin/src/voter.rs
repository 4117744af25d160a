//! How a reader proves that it has everything that was final at a given moment.
//!
//! Heads cannot prove that, since a block is final before most replicas hold its certificate. Votes can. `n − f`
//! replicas have voted to finalize a final block or a later one, and any `n − f` replicas include an honest one of those. So once
//! `n − f` have said, after that moment, that they have cast no such vote above the reader's height, the reader lacks nothing.
//! No clock enters this, and a liar that names a great height only loses its own say.

use std::{io, num::NonZero};

use crate::{
    Cluster, ReplicaInfo,
    block::Malformed,
    head::Signed,
    wire::{self, Connection, Request, Response},
};

/// One replica, to be asked again and again for its highest vote.
pub struct Voter<'a> {
    cluster: &'a Cluster,
    replica: &'a ReplicaInfo,
    connection: Option<Connection>,
}

impl<'a> Voter<'a> {
    /// It connects when it is first asked, and after each failure.
    pub fn new(cluster: &'a Cluster, replica: &'a ReplicaInfo) -> Self {
        Self { cluster, replica, connection: None }
    }

    /// A height above which the replica had helped to make no block final, at some moment after this call began. `None` if it
    /// has approved no block since it started: it cannot then speak for its earlier runs. Cancel-safe.
    pub async fn highest_vote(&mut self) -> io::Result<Option<NonZero<u64>>> {
        let mut connection = match self.connection.take() {
            Some(open) => open,
            None => wire::connect(&self.replica.client_address, self.cluster.namespace).await?,
        };
        let challenge = rand::random();
        let (height, signature) =
            match wire::exchange(&mut connection, Request::HighestVote { challenge }).await? {
                Response::HighestVote { height, signature } => (height, signature),
                other => return Err(other.unexpected()),
            };
        if !HighestVote(height).is_signed(self.cluster, self.replica, &challenge, &signature) {
            return Err(Malformed("a vote that is not this replica's answer to this question").into());
        }
        self.connection = Some(connection);
        Ok(NonZero::new(height))
    }
}

/// A replica's answer: a height, or 0.
pub(crate) struct HighestVote(pub u64);

impl Signed for HighestVote {
    const DOMAIN: &[u8] = b"_VOTED";

    fn fields(&self) -> Vec<u8> {
        self.0.to_be_bytes().into()
    }
}
