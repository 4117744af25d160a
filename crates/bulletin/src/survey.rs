//! Who is at the replicas' addresses, for a client that wants to know why it hears nothing.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};

use crate::{Cluster, ReplicaInfo, wire};

const PATIENCE: Duration = Duration::from_secs(2);

/// What is at a replica's address. It is that party's own word, and proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sighting {
    /// A replica of this log.
    Ours,
    /// A replica of a log with another namespace.
    Foreign,
    /// Nothing that answers.
    Silent,
}

impl Cluster {
    /// Calls one replica.
    pub async fn sight(&self, replica: &ReplicaInfo) -> Sighting {
        let ask = async {
            wire::ask_head(&mut wire::connect(&replica.client_address, self.namespace).await?).await
        };
        match tokio::time::timeout(PATIENCE, ask).await {
            Ok(Ok(_)) => Sighting::Ours,
            Ok(Err(error)) if error.to_string() == wire::OTHER_NAMESPACE => Sighting::Foreign,
            _ => Sighting::Silent,
        }
    }

    /// Whether more replicas than can lie say that they keep another log. It returns as soon as that is decided.
    pub async fn is_foreign(&self) -> bool {
        let mut calls: FuturesUnordered<_> =
            self.replicas.iter().map(|replica| self.sight(replica)).collect();
        let mut foreign = 0;
        while foreign <= self.max_faulty() && foreign + calls.len() > self.max_faulty() {
            foreign += usize::from(calls.next().await == Some(Sighting::Foreign));
        }
        foreign > self.max_faulty()
    }
}
