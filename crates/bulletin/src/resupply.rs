//! Giving final blocks back to the replicas, in case all that had them have come back with old or empty disks.

use std::{convert::Infallible, io, time::Duration};

use bytes::Bytes;
use futures::future::{join_all, pending};
use tokio::{
    io::AsyncWriteExt,
    sync::mpsc,
    time::{sleep, timeout},
};

use crate::{
    Cluster, Hash, Record,
    block::Header,
    survey::PATIENCE,
    wire::{self, Connection, Request, Response},
};

/// A replica that has started votes no sooner than three view timeouts later, which is 900 ms at least.
pub(crate) const SHOW_EVERY: Duration = Duration::from_millis(250);
/// Records are offered to a replica that has been short of them in this many looks. Till then its peers may be serving it.
const STUCK_LOOKS: u32 = 3;
/// A replica takes records from one holder at a time. This outlasts the turns of forty liars.
const TURN_TIMEOUT: Duration = Duration::from_secs(300);
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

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
        let header = (!cluster.takes_bare_certificates).then_some(self.header);
        Request::Show(header, self.certificate.clone()).frame()
    }
}

impl Cluster {
    /// Keeps showing the `newest` block to every replica, so that one which has yet to vote votes only beyond it. A replica that
    /// stays short of it gets the `records`, which are asked for from a height on. That its head moves shows nothing, since a liar
    /// may be dripping blocks. But while there `is_a_fork` these may be the losing branch's, so only a head that stands gets them.
    pub async fn resupply(
        &self,
        newest: &Certified,
        is_a_fork: impl Fn() -> bool,
        records: impl Fn(u64) -> mpsc::Receiver<Record>,
    ) -> Infallible {
        self.keep_offering(newest, Request::Offer, is_a_fork, records).await
    }

    /// The same for a holder that cannot tell whether its branch is the members'. A replica takes its records only once it
    /// votes, and so has all that the members hold.
    pub(crate) async fn resupply_voters(
        &self,
        newest: &Certified,
        records: impl Fn(u64) -> mpsc::Receiver<Record>,
    ) -> Infallible {
        self.keep_offering(newest, Request::OfferToVoter, || true, records).await
    }

    async fn keep_offering(
        &self,
        newest: &Certified,
        request: fn(Bytes) -> Request,
        is_a_fork: impl Fn() -> bool,
        records: impl Fn(u64) -> mpsc::Receiver<Record>,
    ) -> Infallible {
        let is_a_fork = &is_a_fork;
        let stuck = |address| async move {
            let (mut link, mut last) = (wire::connect(address, self.namespace).await?, (0, 0));
            loop {
                let height = self.show(newest, &mut link).await?;
                last = (height, if last.0 == height || !is_a_fork() { last.1 + 1 } else { 1 });
                if height < newest.height && last.1 >= STUCK_LOOKS {
                    return io::Result::Ok(link);
                }
                sleep(SHOW_EVERY).await;
            }
        };
        let offer = async |address| {
            hand_over(stuck(address).await?, request(newest.certificate.clone()), &records).await
        };
        let keep_offering = async |address| {
            loop {
                if let Err(error) = offer(address).await {
                    tracing::debug!(%address, %error, "cannot resupply a replica");
                }
                sleep(SHOW_EVERY).await;
            }
        };
        join_all(self.replicas.iter().map(|replica| keep_offering(&replica.client_address))).await;
        pending().await
    }

    /// Shows the `newest` block once, and gives the height of the replica's head.
    pub(crate) async fn show(&self, newest: &Certified, link: &mut Connection) -> io::Result<u64> {
        timeout(PATIENCE, link.1.write_all(&newest.show(self))).await??;
        // Only an answer shows that the link is alive. A host that has lost power closes nothing.
        let (head, _) = timeout(PATIENCE, self.ask_head(None, link)).await??;
        Ok(head.certified.map_or(0, |(header, _)| header.height))
    }

    /// Offers the replica at this address the `records` up to the `newest`, for one turn. It fails only if nobody answers there.
    pub async fn offer(
        &self,
        address: &str,
        newest: &Certified,
        records: impl Fn(u64) -> mpsc::Receiver<Record>,
    ) -> io::Result<Offered> {
        hand_over(
            wire::connect(address, self.namespace).await?,
            Request::Offer(newest.certificate.clone()),
            records,
        )
        .await
    }
}

/// What a replica has made of an offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offered {
    /// It has asked for records, and may want more in another turn.
    Taken,
    /// It has them, or takes none from here.
    Declined,
    /// It has pruned the volume, or has yet to learn of it.
    Unknown,
}

async fn hand_over(
    (mut frames, mut write): Connection,
    offer: Request,
    records: impl Fn(u64) -> mpsc::Receiver<Record>,
) -> io::Result<Offered> {
    timeout(PATIENCE, write.write_all(&offer.frame())).await??;
    let mut records = match timeout(TURN_TIMEOUT, wire::receive(&mut frames)).await?? {
        Response::Lacks { from } => records(from),
        Response::Error(reason) if reason.contains(wire::OTHER_NAMESPACE) => return Ok(Offered::Unknown),
        Response::Error(_) => return Ok(Offered::Declined),
        other => return Err(other.unexpected()),
    };
    // The replica hangs up when the turn is over.
    while let Some(record) = records.recv().await
        && let Ok(Ok(())) = timeout(WRITE_TIMEOUT, write.write_all(&record.frame())).await
    {}
    Ok(Offered::Taken)
}
