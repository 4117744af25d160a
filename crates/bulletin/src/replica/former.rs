//! What a replica owes the voters of finished volumes that do not list it.
//!
//! If they all return from old or empty disks, none of them has heard of it, so it is no [witness](super::witnesses) of theirs, and
//! they would order that volume anew. So it keeps a link to each, and shows the volumes' ends to one that does not know today's.
//! It does so always: its own volume may well go on growing, and they vote too soon for it to notice first that the members are gone.

use std::{collections::BTreeSet, convert::Infallible, future::pending, io, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{node::Node, shelf::Shelf, spare::stream};
use crate::{
    Cluster,
    resupply::SHOW_EVERY,
    survey::PATIENCE,
    wire::{self, Connection},
};

/// No longer than a replica holds a hello for a volume that it does not know, so that one is waiting when it learns of it.
const ROUND: Duration = Duration::from_secs(1);
/// Each volume takes a connection, so a disk is looked for only in the oldest, and in this many of the newest.
const NEWEST_VOLUMES: usize = 16;

pub(super) async fn keep_reminding(shelf: &Shelf) -> Infallible {
    let (mut addresses, mut tasks) = (BTreeSet::new(), FuturesUnordered::new());
    loop {
        for node in ends_to_show(shelf) {
            let replicas = node.volume.borrow().cluster.replicas.clone();
            let new =
                replicas.into_iter().map(|it| it.client_address).filter(|it| addresses.insert(it.clone()));
            tasks.extend(new.map(|address| remind(shelf, address)));
        }
        tokio::select! {
            Some(address) = tasks.next() => drop(addresses.take(&address)),
            () = sleep(ROUND) => {}
        }
    }
}

/// Oldest first. A starting replica votes only beyond what it is shown, so an end that may be a dead branch's is left out. So is
/// one that a cut has made, since the log may go on with dropped blocks.
fn ends_to_show(shelf: &Shelf) -> Vec<Arc<Node>> {
    let first_unconfirmed = shelf.admission.first_volume_without_a_confirmed_end();
    let is_owed = |node: &&Arc<Node>| {
        node.me.is_none()
            && node.number < first_unconfirmed
            && node.proven.is_cancelled()
            && !node.volume.borrow().local.has_the_end
    };
    shelf.nodes.borrow().iter().filter(is_owed).cloned().collect()
}

/// The volume as if it had no other replica than the one at this address, if it lists that.
fn only_at(node: &Node, address: &str) -> Option<Cluster> {
    let mut cluster = node.volume.borrow().cluster.clone();
    cluster.replicas.retain(|replica| replica.client_address == address);
    (!cluster.replicas.is_empty()).then_some(cluster)
}

fn owed_to(shelf: &Shelf, address: &str) -> Vec<Arc<Node>> {
    ends_to_show(shelf).into_iter().filter(|node| only_at(node, address).is_some()).collect()
}

/// Gives the address back once nothing is owed to it.
async fn remind(shelf: &Shelf, address: String) -> String {
    // The newest volume in which it has just answered. No volume is held longer than it is needed, since it may be pruned.
    let reached = watch::Sender::new(None);
    let look = async {
        while !owed_to(shelf, &address).is_empty() {
            let Some(today) = shelf.nodes.borrow().last().map(|node| node.cluster.clone()) else { return };
            let began = Instant::now();
            let Ok(mut link) = wire::connect(&address, today.namespace).await else {
                reached.send_replace(None);
                sleep(SHOW_EVERY).await;
                continue;
            };
            let show = async {
                let before = *reached.borrow();
                let now = show_the_ends(owed_to(shelf, &address), &address, before).await;
                reached.send_if_modified(|it| std::mem::replace(it, now) != now);
            };
            let knows_today = async { timeout(PATIENCE, today.ask_head(None, &mut link)).await?.map(drop) };
            tokio::select! {
                Ok(()) = knows_today => {
                    reached.send_replace(None);
                    let _ = outlast(&today, link).await;
                }
                () = show => {}
            }
            sleep_until(began + ROUND).await;
        }
    };
    let give = async {
        let mut reached = reached.subscribe();
        loop {
            let number = *reached.borrow_and_update();
            tokio::select! {
                never = give_the_end(shelf, number, &address) => match never {},
                _ = reached.changed() => {}
            }
        }
    };
    tokio::select! {
        () = look => {}
        () = give => {}
    }
    address
}

/// Gives the newest volume in which the replica answers. It learns of each from the end of the one before, so the next after the one
/// that it has `reached` is shown too.
async fn show_the_ends(owed: Vec<Arc<Node>>, address: &str, reached: Option<u64>) -> Option<u64> {
    let place = owed.iter().position(|node| Some(node.number) >= reached).unwrap_or(0);
    let is_chosen = |index| (place..place + 3).contains(&index) || index + NEWEST_VOLUMES >= owed.len();
    let show = async |node: &Arc<Node>| {
        let newest = node.log.certified()?.certified()?;
        let mut link = wire::connect(address, node.cluster.namespace).await.ok()?;
        node.cluster.show(&newest, &mut link).await.ok().map(|_| node.number)
    };
    let chosen = Vec::from_iter((0..owed.len()).filter(|index| is_chosen(*index)).map(|it| show(&owed[it])));
    join_all(chosen).await.into_iter().flatten().max()
}

async fn give_the_end(shelf: &Shelf, number: Option<u64>, address: &str) -> Infallible {
    if let Some(node) = owed_to(shelf, address).into_iter().find(|node| Some(node.number) == number)
        && let Some(cluster) = only_at(&node, address)
        && let Some(newest) = node.log.certified().and_then(|record| record.certified())
    {
        let give = async {
            node.log.persist(newest.height).await;
            // A head that moves has other sources.
            cluster
                .resupply(&newest, || true, |from| stream(Arc::clone(&node.log), from, newest.height))
                .await
        };
        tokio::select! {
            never = give => match never {},
            () = shelf.gives_up(&node) => {}
        }
    }
    pending().await
}

/// Fails once the run at the other end is over. A host that has lost power closes nothing, so it must keep answering.
async fn outlast(cluster: &Cluster, mut link: Connection) -> io::Result<Infallible> {
    loop {
        if timeout(ROUND, link.0.next()).await.is_ok() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        timeout(PATIENCE, cluster.ask_head(None, &mut link)).await??;
    }
}
