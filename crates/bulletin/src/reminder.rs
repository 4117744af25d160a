//! Reminding replicas of a final block, in case all that voted for it have come back with old disks.

use std::{convert::Infallible, io, time::Duration};

use bytes::Bytes;
use futures::future::{join_all, pending};
use tokio::{
    io::AsyncWriteExt,
    time::{sleep, timeout},
};

use crate::{
    Cluster, Hash,
    survey::PATIENCE,
    wire::{self, Request},
};

/// A replica that has started votes no sooner than three view timeouts later, which is 900 ms at least.
const SHOW_EVERY: Duration = Duration::from_millis(250);

/// A final block, and the certificate that proves it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certified {
    /// The block's height.
    pub height: u64,
    /// Its hash.
    pub hash: Hash,
    /// As on the wire.
    pub certificate: Bytes,
}

impl Cluster {
    /// Keeps showing the certificate to every replica. One that has yet to vote will then vote only beyond that block.
    pub async fn remind(&self, Certified { certificate, .. }: &Certified) -> Infallible {
        let frame = Request::Show(certificate.clone()).frame();
        let show_until_it_fails = async |address| -> io::Result<Infallible> {
            let mut link = wire::connect(address, self.namespace).await?;
            loop {
                timeout(PATIENCE, link.1.write_all(&frame)).await??;
                // Only an answer shows that the link is alive. A host that has lost power closes nothing.
                timeout(PATIENCE, self.ask_head(None, &mut link)).await??;
                sleep(SHOW_EVERY).await;
            }
        };
        let keep_showing = async |address| {
            while show_until_it_fails(address).await.is_err() {
                sleep(SHOW_EVERY).await;
            }
        };
        join_all(self.replicas.iter().map(|replica| keep_showing(&replica.client_address))).await;
        pending().await
    }
}
