//! What one address may cost a replica: a fixed rate each way, over all its connections.
//!
//! Clients prove no identity. Without this, one could take the replica's whole link by reading history many times over,
//! and its processors by sending forgeries. A client that is over its rate is not refused: it is served later.

use std::{io, net::IpAddr, num::NonZeroU32};

use commonware_utils::NZU32;
use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};
use tokio::net::TcpStream;

/// An address that has been quiet may move this much at once, which is more than two of the largest entries.
const BURST_BYTES: NonZeroU32 = NZU32!(512 << 10);
/// Beyond this many addresses, those that owe nothing are forgotten.
const REMEMBERED_ADDRESSES: usize = 1 << 14;

/// The client's address, unless it is on the replica's own host. That shares no link with it, and may be a whole devnet.
pub(super) fn remote_address(client: &TcpStream) -> io::Result<Option<IpAddr>> {
    let (own, other) = (client.local_addr()?.ip(), client.peer_addr()?.ip());
    Ok((other != own).then(|| service::network(other)))
}

/// Every address's ration in one direction.
pub(super) struct Ration(DefaultKeyedRateLimiter<IpAddr>);

impl Ration {
    pub fn new(bytes_per_s: NonZeroU32) -> Self {
        Self(RateLimiter::keyed(Quota::per_second(bytes_per_s).allow_burst(BURST_BYTES)))
    }

    /// Waits until this address may move this many bytes more.
    pub async fn take(&self, address: Option<IpAddr>, bytes: usize) {
        if self.0.len() > REMEMBERED_ADDRESSES {
            self.0.retain_recent();
        }
        let bytes = NonZeroU32::new(bytes.min(BURST_BYTES.get() as usize) as u32);
        if let Some((address, bytes)) = address.zip(bytes) {
            let fits = self.0.until_key_n_ready(&address, bytes).await;
            fits.expect("it is no more than a burst");
        }
    }
}
