//! Why a replica could not start, or has stopped.

use std::io;

use crate::{Fork, InvalidCluster};

/// Every one of these ends the replica.
#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {
    /// The cluster is unusable.
    #[error(transparent)]
    Cluster(#[from] InvalidCluster),
    /// The cluster does not list this replica's key.
    #[error("the replica's key is not one of the cluster's")]
    NotInCluster,
    /// The timing is out of order.
    #[error("timing must have 0 < pace_ms < idle_interval_ms < leader_timeout_ms < view_timeout_ms")]
    Timing,
    /// A port could not be opened.
    #[error(transparent)]
    Listen(io::Error),
    /// The disk failed, or holds something else.
    #[error("the replica's data: {0}")]
    Disk(io::Error),
    /// More than `f` replicas are faulty.
    #[error(transparent)]
    Fork(#[from] Fork),
    /// The engine has failed. The text names its folder.
    #[error("{0}")]
    Engine(String),
    /// The engine has logged why.
    #[error("the consensus engine has stopped")]
    EngineStopped,
}

/// It is not given as the source too, or its words would be printed twice.
impl From<io::Error> for ReplicaError {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}
