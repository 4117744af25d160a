//! Where the federation's own nodes call from. A replica keeps connections apart for them, which no crowd of strangers
//! can use up.

use std::{
    collections::{BTreeSet, HashSet},
    convert::Infallible,
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use federation::State;
use follower::Federation;
use futures::future::join_all;
use tokio::{sync::watch, time::timeout};

const LOOK_UP_EVERY: Duration = Duration::from_secs(10);
/// A member chooses its name, and so how long that takes to look up.
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// A member chooses what its name stands for, and must not bring a crowd in with it.
const ADDRESSES_PER_HOST: usize = 2;

/// Keeps `known` at the addresses of the replicas, of the serving members, and of the operator's `others`.
pub(super) async fn keep_current(
    federation: &Federation,
    others: &[IpAddr],
    states: watch::Receiver<Option<Arc<State>>>,
    known: watch::Sender<HashSet<IpAddr>>,
) -> Infallible {
    loop {
        let volume = federation.volume();
        let replicas = federation.cluster_of(&volume).replicas;
        let mut hosts: BTreeSet<_> =
            replicas.into_iter().flat_map(|it| [it.client_address, it.peer_address]).collect();
        if let Some(state) = &*states.borrow() {
            let holders = state.unbequeathed().map(|epoch| &state.holders(epoch).committee);
            let members = state.serving_committees().chain(holders).flat_map(|committee| &committee.members);
            hosts.extend(members.map(|card| card.endpoint.clone()));
        }
        let found = join_all(hosts.iter().map(|host| timeout(LOOK_UP_TIMEOUT, service::look_up(host)))).await;
        let found =
            found.into_iter().flatten().flatten().flat_map(|all| all.into_iter().take(ADDRESSES_PER_HOST));
        let addresses = found.map(|address| address.ip()).chain(others.iter().copied());
        known.send_replace(addresses.map(service::network).collect());
        let _ = timeout(LOOK_UP_EVERY, federation.volume_after(&volume)).await;
    }
}
