//! **Whoever holds blocks that a replica lacks offers them,** since all that had them may have come back with old or empty disks.
//!
//! Such a disk has not heard of a holder that joined later, so it is the holder that calls. It keeps a link to every address that
//! its volumes name, whether or not the log grows, and there the replica says each second what it [wants](wire::Want). The holder shows its
//! newest certificate to one that has yet to vote, which then votes only beyond that, and hands over what one gets nowhere else.

use std::{
    collections::BTreeSet, convert::Infallible, future::pending, io, sync::Arc, thread, time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::{
    io::AsyncWriteExt,
    sync::{Mutex, mpsc, watch},
    time::{sleep, timeout},
};

use crate::{
    Cluster, Hash, Record,
    block::Header,
    wire::PATIENCE,
    wire::{self, Request, Response},
};

/// A replica says what it wants this often, and at once when it learns of a volume.
pub(crate) const TELL_EVERY: Duration = Duration::from_secs(1);
/// No address is called or heeded more often. A starting replica [listens](crate::replica) for eight times as long.
const CALL_EVERY: Duration = Duration::from_millis(250);
/// A replica that gains this many blocks between two looks has a source. Any less could be a liar's drip.
const BRISK_BLOCKS: u64 = 50;
/// A replica takes records from one holder at a time. This outlasts the turns of forty liars.
const TURN_TIMEOUT: Duration = Duration::from_secs(300);
const QUEUED_RECORDS: usize = 8;
/// A release before rules 5 is looked for in this many of the newest volumes, and in three from where it was last found.
const PROBED_VOLUMES: usize = 16;

/// A final block, and the certificate that proves it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Certified {
    /// The block's height.
    pub height: u64,
    /// Its hash.
    pub hash: Hash,
    /// As on the wire.
    pub certificate: Bytes,
    pub(crate) header: Header,
}

impl Certified {
    /// The request that shows it to a replica of this cluster.
    pub(crate) fn show(&self, cluster: &Cluster) -> Bytes {
        match cluster.takes_bare_certificates {
            true => Request::ShowBare(self.certificate.clone()).frame(),
            false => Request::Show(self.header, self.certificate.clone()).frame(),
        }
    }
}

/// A node that keeps final blocks.
pub trait Holder: Send + Sync + 'static {
    /// What it has now, oldest volume first. It must not block.
    fn holdings(&self) -> Vec<Holding>;

    /// The consecutive records of a volume from this height on. It may block.
    fn records(&self, volume: u64, from: u64) -> impl Iterator<Item = Record>;

    /// Whether the log grows. History must then leave it the holder's link.
    fn is_live(&self) -> bool;
}

/// What a [`Holder`] has of one volume.
#[derive(Clone, Debug)]
pub struct Holding {
    /// The volume's number.
    pub volume: u64,
    /// Its replicas and mirrors, all of which are called.
    pub cluster: Cluster,
    /// The last block.
    pub newest: Certified,
    /// Whether the members may have another branch. A replica then takes this only once it votes, and so has all that they hold.
    pub may_be_dead: bool,
}

/// A holding, beside the height that a replica has of it.
type Look = (Holding, u64);

/// Does all that a holder owes the replicas.
pub async fn keep_offering(holder: Arc<impl Holder>) -> Infallible {
    let addresses = || {
        BTreeSet::from_iter(holder.holdings().iter().flat_map(|holding| holding.cluster.sources().cloned()))
    };
    let (holder, addresses, link) = (&holder, &addresses, &Mutex::new(()));
    let keep_calling = async |address: String| {
        while addresses().contains(&address) {
            let pause = sleep(CALL_EVERY);
            if let Err(error) = attend(holder, &address, link).await {
                tracing::trace!(address, %error, "cannot offer blocks to a replica");
            }
            pause.await;
        }
        address
    };
    let (mut called, mut calls) = (BTreeSet::new(), FuturesUnordered::new());
    loop {
        calls.extend(addresses().into_iter().filter(|it| called.insert(it.clone())).map(keep_calling));
        tokio::select! {
            Some(address) = calls.next() => drop(called.remove(&address)),
            () = sleep(TELL_EVERY) => {}
        }
    }
}

/// Serves one run of the replica at this address, for as long as a holding names that.
async fn attend(holder: &Arc<impl Holder>, address: &str, link: &Mutex<()>) -> io::Result<()> {
    let (owed, mut news) = watch::channel(Vec::<Holding>::new());
    let look = async {
        let (mut connection, mut before) = (wire::open(address, Request::Hold).await?, Vec::new());
        loop {
            let pause = sleep(CALL_EVERY);
            // A host that has lost power closes nothing.
            let told = timeout(2 * TELL_EVERY, wire::receive(&mut connection.0)).await??;
            let mut held = holder.holdings();
            if !held.iter().any(|it| it.cluster.sources().any(|source| source == address)) {
                return Ok(());
            }
            let is_old = matches!(&told, Response::Error(reason) if reason == crate::codec::UNKNOWN_KIND);
            let now = match told {
                Response::Wants(wants) => {
                    let want = |it: &Holding| {
                        wants.iter().find(|want| it.cluster.namespace.starts_with(&want.prefix))
                    };
                    let starting = held.iter().filter(|it| want(it).is_some_and(|want| want.is_starting));
                    join_all(starting.map(|holding| show(holding, address))).await;
                    Vec::from_iter(held.into_iter().filter_map(|it| want(&it).map(|want| (it, want.height))))
                }
                _ if is_old => {
                    held.retain(|it| {
                        it.cluster.replicas.iter().any(|replica| replica.client_address == address)
                    });
                    probe(held, address, &before).await
                }
                other => return Err(other.unexpected()),
            };
            owed.send_replace(owed_after(&before, &now));
            before = now;
            pause.await;
            if is_old {
                connection = wire::open(address, Request::Hold).await?;
            }
        }
    };
    let give = async {
        while news.changed().await.is_ok() {
            let owed = news.borrow_and_update().clone();
            for holding in owed {
                let _tried_again_while_it_is_owed = hand_over(holder, &holding, address, link).await;
            }
        }
        pending().await
    };
    tokio::select! {
        ended = look => ended,
        ended = give => ended,
    }
}

/// What to offer after two looks. A replica copies its newest volume first, and the older ones wait while that has a source.
/// A holding that still grows has one, since the holder reads only from replicas.
fn owed_after(before: &[Look], now: &[Look]) -> Vec<Holding> {
    let gain = |(holding, height): &Look| {
        let (_, earlier) = before.iter().find(|(it, _)| it.newest == holding.newest)?;
        (*height < holding.newest.height).then(|| (holding.clone(), height.saturating_sub(*earlier)))
    };
    let lacking = now.iter().rev().filter_map(gain);
    lacking.take_while(|(_, gain)| *gain < BRISK_BLOCKS).map(|(holding, _)| holding).collect()
}

/// Backups may bring back a release that tells no wants, so it is shown each volume that it may know. It holds a hello for a second,
/// and so the next volume's certificate is waiting when it learns of that.
async fn probe(held: Vec<Holding>, address: &str, before: &[Look]) -> Vec<Look> {
    let reached = held.partition_point(|it| before.last().is_some_and(|(last, _)| it.volume < last.volume));
    let newest = held.len().saturating_sub(PROBED_VOLUMES);
    let chosen =
        (0..).zip(held).filter(|(place, _)| (reached..reached + 3).contains(place) || *place >= newest);
    let look = async |(_, holding)| show(&holding, address).await.ok().map(|height| (holding, height));
    join_all(chosen.map(look)).await.into_iter().flatten().collect()
}

/// Shows the newest block, and gives the height of the replica's head.
async fn show(Holding { cluster, newest, .. }: &Holding, address: &str) -> io::Result<u64> {
    let mut connection = wire::connect(address, cluster.namespace).await?;
    timeout(PATIENCE, connection.1.write_all(&newest.show(cluster))).await??;
    let (head, _) = timeout(PATIENCE, cluster.ask_head(None, &mut connection)).await??;
    Ok(head.certified.map_or(0, |(header, _)| header.height))
}

/// Sends records for one [turn](crate::replica), after which the replica hangs up. While the log grows, all replicas together get no
/// more than its budget of the holder's `link`, whatever they claim to lack.
async fn hand_over(
    holder: &Arc<impl Holder>,
    Holding { volume, cluster, newest, may_be_dead }: &Holding,
    address: &str,
    link: &Mutex<()>,
) -> io::Result<()> {
    let (mut frames, mut write) = wire::connect(address, cluster.namespace).await?;
    let offer = if *may_be_dead { Request::OfferToVoter } else { Request::Offer };
    timeout(PATIENCE, write.write_all(&offer(newest.certificate.clone()).frame())).await??;
    let from = match timeout(TURN_TIMEOUT, wire::receive(&mut frames)).await?? {
        Response::Lacks { from } => from,
        other => return Err(other.unexpected()),
    };
    let ((sender, mut queued), own, volume) = (mpsc::channel(QUEUED_RECORDS), Arc::clone(holder), *volume);
    thread::spawn(move || {
        own.records(volume, from.max(1)).try_for_each(|it| sender.blocking_send(it.frame()))
    });
    let mut records = Vec::new();
    while queued.recv_many(&mut records, QUEUED_RECORDS).await > 0 {
        let chunk = std::mem::take(&mut records).concat();
        timeout(TURN_TIMEOUT, write.write_all(&chunk)).await??;
        if holder.is_live() {
            let _link = link.lock().await;
            sleep(Duration::from_secs(chunk.len() as u64) / cluster.bytes_per_s.get()).await;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each volume comes as the holder's height and the replica's, at one look and at the next.
    fn owed(volumes: &[[(u64, u64); 2]]) -> Vec<u64> {
        let cluster = Cluster {
            namespace: [0; 32],
            replicas: Vec::new(),
            bytes_per_s: std::num::NonZero::<u32>::MAX,
            mirrors: Vec::new(),
            takes_bare_certificates: false,
            epoch: 0,
        };
        let [before, now] = [0, 1].map(|look| {
            Vec::from_iter((0..).zip(volumes).map(|(volume, looks)| {
                let (held, height) = looks[look];
                let newest = Certified { height: held, hash: [volume as u8; 32], ..Certified::default() };
                (Holding { volume, cluster: cluster.clone(), newest, may_be_dead: false }, height)
            }))
        });
        owed_after(&before, &now).iter().map(|holding| holding.volume).collect()
    }

    #[test]
    fn a_replica_is_owed_what_it_gets_nowhere_else_newest_first() {
        let (stuck, dripping, brisk) = ([(900, 5), (900, 5)], [(900, 5), (900, 54)], [(900, 5), (900, 55)]);
        let (level, growing) = ([(900, 899), (900, 900)], [(900, 5), (901, 5)]);
        assert_eq!(owed(&[stuck, dripping, level, growing]), [1, 0]);
        assert_eq!(owed(&[stuck, brisk, stuck]), [2]);
    }
}
