//! When a starting replica may vote.
//!
//! Its disk may be empty or old, so it may have cast votes that it no longer knows of, and an old disk
//! cannot be told from a good one. So whenever the others can go on without it, it first appends a
//! marker, follows the log until it finds that there, and votes only in later views, which it cannot have
//! seen before.
//!
//! If the log stands still instead, the others need its vote. It then votes on what its disk says; if
//! that was wrong, it is one of the `f` faulty replicas.

use std::{io, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use tokio::{
    io::AsyncWriteExt,
    time::{sleep, timeout},
};

use super::node::Node;
use crate::{
    block::Tagged,
    lock,
    wire::{self, Request},
};

/// Present once this disk has been voted from.
const VOTED_FILE: &str = "voted";
/// For how many view timeouts the log must stand still, for a disk with votes on it.
const STANDSTILL_VIEWS: u32 = 3;
/// The same for a new disk.
const NEW_DISK_STANDSTILL_VIEWS: u32 = 15;

/// What the other replicas said.
#[derive(Default)]
struct Survey {
    answers: usize,
    any_live: bool,
    height: u64,
}

pub(super) async fn wait_until_safe(node: &Node) -> io::Result<()> {
    let voted_file = node.config.data_dir.join(VOTED_FILE);
    let has_voted = voted_file.try_exists()?;
    let view_timeout = Duration::from_millis(node.config.timing().view_timeout_ms);

    let others = survey_quorum(node, view_timeout).await;
    let lost_disk = !has_voted && others.height > 0;
    let catch_up = async {
        if others.any_live || lost_disk {
            let height = order_marker(node, view_timeout).await;
            // A certificate from here on is of a view that had not ended when this process started.
            while node.log.certified().is_none_or(|record| record.height() < height) {
                node.log.reached(node.log.height() + 1).await;
            }
        }
        node.log.reached(others.height).await;
    };
    let patience = view_timeout * if has_voted { STANDSTILL_VIEWS } else { NEW_DISK_STANDSTILL_VIEWS };
    tokio::select! {
        () = catch_up => {}
        () = standstill(node, others.height, patience) => tracing::warn!(lost_disk, "the log stands still without this replica"),
    }
    if has_voted { Ok(()) } else { service::write_atomically(voted_file, []) }
}

/// Appends a marker, and gives its height. That comes from this replica's own log, as anyone can forge "final".
async fn order_marker(node: &Node, pause: Duration) -> u64 {
    let marker = Tagged { tag: rand::random(), entry: Bytes::new() };
    let height = lock(&node.pool).watch_for(marker.id());
    let frame = Request::Append(marker).frame();
    let send = async |address| {
        let (_, mut write) = wire::connect(address, node.cluster.namespace).await?;
        write.write_all(&frame).await
    };
    let keep_sending = node.cluster.replicas.iter().map(async |replica| {
        loop {
            let _ = send(&replica.client_address).await;
            sleep(pause).await;
        }
    });
    tokio::select! {
        height = height => height.expect("the pool outlives this call"),
        _ = join_all(keep_sending) => unreachable!("the sending never ends"),
    }
}

/// Resolves once neither this replica's log nor any other's has grown for `patience`.
async fn standstill(node: &Node, mut height: u64, patience: Duration) {
    loop {
        while timeout(patience, node.log.reached(node.log.height() + 1)).await.is_ok() {}
        let latest = survey_quorum(node, patience).await.height;
        if latest <= height.max(node.log.height()) {
            return;
        }
        height = latest;
    }
}

/// Without the rest of a quorum there is nothing to vote on, nor a way to know what was missed. So silence is
/// never taken for a standstill.
async fn survey_quorum(node: &Node, patience: Duration) -> Survey {
    let others_in_quorum = node.cluster.replicas.len() - node.cluster.max_faulty() - 1;
    let mut others = survey(node, patience).await;
    if others.answers < others_in_quorum {
        tracing::info!("waiting until enough other replicas answer on their client ports");
    }
    while others.answers < others_in_quorum {
        sleep(Duration::from_millis(50)).await;
        others = survey(node, 4 * Duration::from_millis(node.config.timing().view_timeout_ms)).await;
    }
    others
}

async fn survey(node: &Node, patience: Duration) -> Survey {
    let others = node.cluster.replicas.iter().enumerate().filter(|&(index, _)| index != node.me);
    let heads = join_all(others.map(|(_, replica)| timeout(patience, node.cluster.head_of(replica)))).await;
    let mut survey = Survey::default();
    for head in heads.into_iter().flatten().flatten() {
        survey.answers += 1;
        survey.any_live |= head.live;
        if let Some((header, certificate)) = head.certified
            && node.verifier.certifies(&certificate, &header.hash())
        {
            survey.height = survey.height.max(header.height);
        }
    }
    survey
}
