//! A replica turns a peer's call away while its own call to that peer is under way. Far apart, calls take so long
//! that two replicas could do so for ever. Consensus would go on around the missing link, only slower.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use bulletin::{Preset, Timing};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{
    load::until,
    testnet::{
        Testnet,
        relay::{self, Route},
    },
};

const REPLICAS: usize = 4;
const ROUND_TRIP_MS: u64 = 300;
/// A call that lasts this long has outlived the time allowed for a handshake.
const LINKED_AFTER: Duration = Duration::from_secs(4);
/// Calls are counted and not timed, so that a slow machine does not fail the test.
const MAX_FAILED_CALLS: usize = 20;

/// The calls between two replicas, in both directions.
#[derive(Debug, Default)]
struct Calls {
    failed: usize,
    is_linked: bool,
}

async fn carry(near: TcpStream, target: String, calls: Arc<Mutex<Calls>>) -> io::Result<()> {
    // Unlike the relay's other users, this one must also pay for opening the connection.
    sleep(Duration::from_millis(ROUND_TRIP_MS)).await;
    let mut call = Box::pin(Route::new(ROUND_TRIP_MS).connect(near, target));
    if let Ok(ended) = timeout(LINKED_AFTER, &mut call).await {
        // A replica that is still starting has not turned the call away.
        let is_unheard = ended.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused);
        calls.lock().unwrap().failed += usize::from(!is_unheard);
        return ended;
    }
    calls.lock().unwrap().is_linked = true;
    call.await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn distant_replicas_that_start_together_all_get_a_link_to_each_other() {
    let mut net = Testnet::new(REPLICAS);
    let mut pairs = BTreeMap::<_, Arc<Mutex<Calls>>>::new();
    for (from, setup) in net.setups.iter_mut().enumerate() {
        setup.config.preset = Preset::Regions;
        for (to, replica) in setup.cluster.replicas.iter_mut().enumerate().filter(|&(to, _)| to != from) {
            let calls = Arc::clone(pairs.entry((from.min(to), from.max(to))).or_default());
            let target = replica.peer_address.clone();
            replica.peer_address = relay::listen(move |near| carry(near, target.clone(), calls.clone()));
        }
    }
    net.start_all();
    until("every pair to have a link", || {
        assert!(pairs.values().all(|calls| calls.lock().unwrap().failed <= MAX_FAILED_CALLS), "{pairs:?}");
        pairs.values().all(|calls| calls.lock().unwrap().is_linked)
    })
    .await;
}

/// A leader that lacks links gets too few votes for its block, and no read is served until a later block takes that height.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_failed_call_is_made_again_however_long_the_timeouts_are() {
    let (mut net, calls) = (Testnet::new(2), Arc::<Mutex<Calls>>::default());
    let endless = Timing { leader_timeout_ms: 500_000, view_timeout_ms: 600_000, ..Preset::OneSite.timing() };
    let counted = Arc::clone(&calls);
    net.setups[0].config.timing = Some(endless);
    net.setups[0].cluster.replicas[1].peer_address = relay::listen(move |_hung_up| {
        counted.lock().unwrap().failed += 1;
        async { Ok(()) }
    });
    net.start(0);
    until("a second call", || calls.lock().unwrap().failed >= 2).await;
}
