//! Asking replicas for their heads: to learn how far the log goes, or why a client hears nothing.

use std::io;

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};

use crate::{
    Cluster, ReplicaInfo,
    block::Malformed,
    certificate::Verifier,
    head::{Head, Signed},
    wire::{self, Connection, PATIENCE, Request, Response},
};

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
    /// Asks this replica for its head, on a connection of its own. The answer is this replica's, and was given after the
    /// call began. Its certificate is not checked.
    pub(crate) async fn head_of(&self, replica: &ReplicaInfo) -> io::Result<Head> {
        let mut link = wire::connect(&replica.client_address, self.namespace).await?;
        match self.ask_head(Some(replica), &mut link).await? {
            (head, true) => Ok(head),
            _ => Err(Malformed("a head that is not this replica's answer to this question").into()),
        }
    }

    /// The head of whoever is at the other end, and whether `replica` has signed it as the answer to this question.
    pub(crate) async fn ask_head(
        &self,
        replica: Option<&ReplicaInfo>,
        link: &mut Connection,
    ) -> io::Result<(Head, bool)> {
        let challenge = rand::random();
        match wire::exchange(link, Request::Head { challenge }).await? {
            Response::Head { live, signature, certified } => {
                let head = Head { live, certified };
                let is_signed = replica.is_some_and(|it| head.is_signed(self, it, &challenge, &signature));
                Ok((head, is_signed))
            }
            other => Err(other.unexpected()),
        }
    }

    /// Calls one replica.
    pub async fn sight(&self, replica: &ReplicaInfo) -> Sighting {
        match tokio::time::timeout(PATIENCE, self.head_of(replica)).await {
            Ok(Ok(_)) => Sighting::Ours,
            Ok(Err(error)) if error.to_string() == wire::OTHER_NAMESPACE => Sighting::Foreign,
            _ => Sighting::Silent,
        }
    }

    /// Whether this replica says that it votes and has just seen the log grow, if it answers.
    pub async fn is_live(&self, replica: &ReplicaInfo) -> Option<bool> {
        Some(tokio::time::timeout(PATIENCE, self.head_of(replica)).await.ok()?.ok()?.live)
    }

    /// How far this replica says that its own copy of the log goes, if it answers.
    pub async fn height_of(&self, replica: &ReplicaInfo) -> Option<u64> {
        let head = tokio::time::timeout(PATIENCE, self.head_of(replica)).await.ok()?.ok()?;
        Some(head.certified.map_or(0, |(header, _)| header.height))
    }

    /// The highest block that any replica proves final, if one answers. It needs no quorum and no growing log, so
    /// replicas that are down may have more.
    pub async fn certified_height(&self) -> Option<u64> {
        let verifier = Verifier::new(self).ok()?;
        let calls = self.replicas.iter().map(|replica| tokio::time::timeout(PATIENCE, self.head_of(replica)));
        let heads = join_all(calls).await.into_iter().filter_map(|answer| answer.ok()?.ok()?.certified);
        let proven = heads.filter(|(header, certificate)| verifier.certifies(certificate, &header.hash()));
        proven.map(|(header, _)| header.height).max()
    }

    /// Whether more replicas than can lie say that they keep another log, and no mirror keeps this one. The replicas'
    /// addresses may have passed to anyone. It returns as soon as that is decided.
    pub async fn is_foreign(&self) -> bool {
        let mut calls: FuturesUnordered<_> =
            self.replicas.iter().map(|replica| self.sight(replica)).collect();
        let mut foreign = 0;
        while foreign <= self.max_faulty() && foreign + calls.len() > self.max_faulty() {
            foreign += usize::from(calls.next().await == Some(Sighting::Foreign));
        }
        foreign > self.max_faulty() && !self.is_mirrored().await
    }

    async fn is_mirrored(&self) -> bool {
        let ask = async |mirror| self.ask_head(None, &mut wire::connect(mirror, self.namespace).await?).await;
        let calls: FuturesUnordered<_> =
            self.mirrors.iter().map(|mirror| tokio::time::timeout(PATIENCE, ask(mirror))).collect();
        calls.any(async |answer| matches!(answer, Ok(Ok(_)))).await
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
                    socket.write_all(&Response::Error(wire::OTHER_NAMESPACE.into()).frame()).await?;
                    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await?;
                }
                io::Result::Ok(())
            });
            replicas.push(ReplicaInfo {
                name: String::new(),
                key: [0; 32],
                peer_address: String::new(),
                client_address: address,
            });
        }
        Cluster {
            namespace: [0; 32],
            replicas,
            mirrors: Vec::new(),
            takes_bare_certificates: false,
            epoch: 0,
            bytes_per_s: std::num::NonZero::<u32>::MAX,
        }
        .is_foreign()
        .await
    }

    #[tokio::test]
    async fn one_liar_in_four_cannot_turn_a_node_away() {
        assert_eq!((is_foreign_with(1).await, is_foreign_with(2).await), (false, true));
    }
}
