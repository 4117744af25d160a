//! A reader's sockets: one feed of blocks, and one poll of each replica's head.

use std::{io, time::Duration};

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tokio::{
    io::AsyncWriteExt,
    sync::mpsc,
    time::{Instant, MissedTickBehavior, interval_at, timeout},
};

use super::Progress;
use crate::{
    Cluster, Hash,
    block::Record,
    head::Head,
    wire::{self, Request, Response},
};

/// Some replica may be asked this often. With the patience, it bounds how long a silent source goes unnoticed.
const POLL_SLOT: Duration = Duration::from_millis(75);
/// While blocks keep coming, only one slot in three is used. More replicas than this would then be asked too seldom
/// to show that the reader is caught up.
const FEW_REPLICAS: usize = 7;
const POLL_TIMEOUT: Duration = Duration::from_secs(3);

/// Unverified records. It never ends without an error.
pub(super) type Feed = BoxStream<'static, io::Result<Record>>;

pub(super) fn open(address: String, namespace: Hash, from: u64) -> Feed {
    let connect = async move {
        let mut connection = wire::connect(&address, namespace).await?;
        connection.1.write_all(&Request::Follow { from }.frame()).await?;
        io::Result::Ok(stream::try_unfold(connection, async |mut connection| {
            match wire::receive(&mut connection.0).await? {
                Response::Record(record) => Ok(Some((*record, connection))),
                other => Err(other.unexpected()),
            }
        }))
    };
    stream::once(connect).try_flatten().boxed()
}

/// A replica's own word on its head, which may be a lie.
pub(super) struct Answer {
    pub replica: usize,
    /// The answer is no older than this, however long it then lay in a buffer.
    pub asked_at: Instant,
    pub round_trip: Duration,
    pub head: Head,
}

/// Asks one replica for its head: at once, and then in its slot.
///
/// Each answer costs a signature at both ends, so most slots are let pass while the source is delivering.
pub(super) async fn poll(
    cluster: Cluster,
    replica: usize,
    progress: Progress,
    answers: mpsc::Sender<Answer>,
) {
    let (info, replicas) = (&cluster.replicas[replica], cluster.replicas.len());
    let first_slot = Instant::now() + POLL_SLOT * (replica as u32 + 1);
    let mut slots = interval_at(first_slot, POLL_SLOT * replicas as u32);
    slots.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut slot = replica;
    loop {
        if let Ok(mut connection) = wire::connect(&info.client_address, cluster.namespace).await {
            loop {
                let asked_at = Instant::now();
                let Ok(Ok(head)) = timeout(POLL_TIMEOUT, cluster.ask_head(info, &mut connection)).await
                else {
                    break;
                };
                let answer = Answer { replica, asked_at, round_trip: asked_at.elapsed(), head };
                if answers.send(answer).await.is_err() {
                    return;
                }
                loop {
                    slots.tick().await;
                    slot += 1;
                    if slot.is_multiple_of(3) || replicas > FEW_REPLICAS || !progress.is_fed(POLL_SLOT) {
                        break;
                    }
                }
            }
        }
        slots.tick().await;
    }
}
