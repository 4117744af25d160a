//! Who is at the replicas' addresses, for a client that wants to know why it hears nothing.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};

use crate::{Cluster, ReplicaInfo, wire};

const PATIENCE: Duration = Duration::from_secs(5);

/// What is at a replica's address. Only `Ours` is proven.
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
        match tokio::time::timeout(PATIENCE, self.head_of(replica)).await {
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

#[cfg(test)]
mod tests {
    use tokio::{io::AsyncWriteExt, net::TcpListener};

    use super::*;

    /// Four addresses, of which the first `foreign` disown us and the others hang up.
    async fn is_foreign_with(foreign: usize) -> bool {
        let ports = service::free_ports(4).unwrap();
        let mut replicas = Vec::new();
        for index in 0..4 {
            let address = ports.address(index).to_string();
            let listener = TcpListener::bind(&address).await.unwrap();
            tokio::spawn(async move {
                let (mut socket, _) = listener.accept().await?;
                if index < foreign {
                    socket.write_all(&wire::Response::Error(wire::OTHER_NAMESPACE.into()).frame()).await?;
                    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await?;
                }
                std::io::Result::Ok(())
            });
            replicas.push(ReplicaInfo {
                name: String::new(),
                key: [0; 32],
                peer_address: String::new(),
                client_address: address,
            });
        }
        Cluster { namespace: [0; 32], replicas }.is_foreign().await
    }

    #[tokio::test]
    async fn one_liar_in_four_cannot_turn_a_node_away() {
        assert_eq!((is_foreign_with(1).await, is_foreign_with(2).await), (false, true));
    }
}
