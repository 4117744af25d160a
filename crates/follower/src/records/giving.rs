//! A signer gives replicas what they have lost, from any volume that it holds.

use std::{convert::Infallible, num::NonZeroU32, sync::Arc, thread, time::Duration};

use bulletin::{Certified, Offered, Record};
use federation::Volume;
use futures::future::{join, join_all, pending};
use tokio::{
    sync::{mpsc, watch},
    time::sleep,
};

use super::Records;
use crate::{Federation, census::Census, reader::Sight};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A replay stores many certificates, and to show a newer one opens new connections.
const SHOW_ONE_FOR: Duration = Duration::from_secs(1);
const QUEUED_RECORDS: usize = 4;
/// How often the replicas are asked which volumes they have, while the log stands still or one is scarce.
const ASK_SOON: Duration = Duration::from_secs(1);
/// The same otherwise.
const ASK_EVERY: Duration = Duration::from_secs(15);

/// Whenever the log is not seen to grow, shows the replicas of the last two volumes what this signer has, and hands over what they lack.
pub(crate) async fn resupply(
    federation: Federation,
    records: Records,
    sight: watch::Receiver<Sight>,
) -> Infallible {
    let until_live_is = async |wanted| {
        while sight.borrow().is_live() != wanted {
            sleep(LOOK_EVERY).await;
        }
    };
    let (records, is_a_fork) = (&records, || sight.borrow().fork().is_some());
    loop {
        until_live_is(false).await;
        let (newest, volumes) = (records.newest.lock().clone(), federation.volumes());
        let show = |(&number, newest)| {
            let cluster = federation.cluster_of(volumes.get(number as usize)?);
            let from_height = move |from| stream(records.clone(), number, from, None);
            Some(async move { cluster.resupply(newest, is_a_fork, from_height).await })
        };
        let has_news = async {
            sleep(SHOW_ONE_FOR).await;
            while *records.newest.lock() == newest && federation.volumes().len() == volumes.len() {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            _ = join(join_all(newest.iter().rev().take(2).filter_map(show)), pending::<()>()) => {}
            () = has_news => {}
            () = until_live_is(true) => {}
        }
    }
}

/// A finished volume that no honest replica is known to have.
#[derive(Clone)]
struct Scarce {
    volume: Arc<Volume>,
    newest: Certified,
    /// For each of today's replicas, whether it has not said that it has the volume, or has given it up.
    may_want: Vec<bool>,
}

/// Offers today's replicas each finished volume that they cannot count on getting from one another, whether or not the log grows.
pub(crate) async fn give_back(
    federation: Federation,
    records: Records,
    sight: watch::Receiver<Sight>,
) -> Infallible {
    loop {
        let (current, scarce) = (federation.volume(), watch::Sender::new(Vec::new()));
        let keep_asking = async {
            loop {
                let (is_quiet, mut waited) = (scarce.borrow().is_empty(), Duration::ZERO);
                while waited.is_zero() || is_quiet && waited < ASK_EVERY && sight.borrow().is_live() {
                    sleep(ASK_SOON).await;
                    waited += ASK_SOON;
                }
                // The last two volumes may be a losing branch's, and `resupply` has a rule for those.
                let before = current.number.saturating_sub(sight.borrow().fork().is_some().into());
                scarce.send_replace(find_scarce(&federation, &records, before).await);
            }
        };
        let replicas = federation.cluster_of(&current).replicas;
        let serve = async |(place, replica): (usize, bulletin::ReplicaInfo)| {
            let mut news = scarce.subscribe();
            while news.changed().await.is_ok() {
                let mut wanted = news.borrow_and_update().clone();
                wanted.retain(|it| it.may_want.get(place) == Some(&true));
                offer_in_order(&federation, &records, &sight, &replica.client_address, wanted).await;
            }
        };
        tokio::select! {
            _ = join(keep_asking, join_all(replicas.into_iter().enumerate().map(serve))) => {}
            _ = federation.volume_after(&current) => {}
        }
    }
}

/// Oldest first, of those that this signer holds `before` that number.
async fn find_scarce(federation: &Federation, records: &Records, before: u64) -> Vec<Scarce> {
    let held =
        Vec::from_iter(records.newest.lock().range(..before).map(|(number, it)| (*number, it.clone())));
    if held.is_empty() {
        return Vec::new();
    }
    let (census, volumes) = (Census::take(federation, None).await, federation.volumes());
    let describe = |(number, newest): (u64, Certified)| {
        // A replica that has lost its disk knows only old volumes, and so gives no answer.
        let may_want = census.answers.iter().map(|answer| {
            answer.as_ref().is_none_or(|holdings| number >= holdings.first_kept && !holdings.has(number))
        });
        Some(Scarce { volume: volumes.get(number as usize)?.clone(), newest, may_want: may_want.collect() })
    };
    let scarce = held.into_iter().filter(|(number, _)| !census.has_an_honest_holder(*number));
    scarce.filter_map(describe).filter(|it| it.may_want.contains(&true)).collect()
}

/// A replica learns of each volume from the end of the one before, so those that it knows are consecutive.
async fn offer_in_order(
    federation: &Federation,
    records: &Records,
    sight: &watch::Receiver<Sight>,
    address: &str,
    wanted: Vec<Scarce>,
) {
    let mut knows_one = false;
    for Scarce { volume, newest, .. } in wanted {
        let cluster = federation.cluster_of(&volume);
        // History must leave the link to a log that grows.
        let bytes_per_s = sight.borrow().is_live().then_some(cluster.bytes_per_s);
        let from_height = |from| stream(records.clone(), volume.number, from, bytes_per_s);
        match cluster.offer(address, &newest, from_height).await {
            Ok(Offered::Taken | Offered::Declined) => knows_one = true,
            Ok(Offered::Unknown) if !knows_one => {}
            Ok(Offered::Unknown) | Err(_) => return,
        }
    }
}

fn stream(
    records: Records,
    volume: u64,
    from: u64,
    bytes_per_s: Option<NonZeroU32>,
) -> mpsc::Receiver<Record> {
    let (sender, receiver) = mpsc::channel(QUEUED_RECORDS);
    thread::spawn(move || {
        records.read(volume, from).try_for_each(|record| {
            if let Some(bytes_per_s) = bytes_per_s {
                thread::sleep(Duration::from_secs(record.frame().len() as u64) / bytes_per_s.get());
            }
            sender.blocking_send(record).ok()
        })
    });
    receiver
}
