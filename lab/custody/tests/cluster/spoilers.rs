//! A lying leader spoils its friends' requests, so that their places in the queue cost them nothing.
//!
//! The state is a real federation's, and so are the replica and its rule of admission. The test plays the liar at its
//! luckiest: just before each honest block, it orders a refusable request with the id of each of its friends' there.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use anyhow::Result;
use bulletin::{
    Admission, Admitted, Cluster, Config, Reader, Refusal, Replica, ReplicaInfo, ReplicaKey, Writer,
};
use federation::{Amount, Body, Entry, Event, Key, Request, RequestId, State, Timestamp};
use harness::{Devnet, Options, Recorder, patiently};
use threshold::Secret;
use tokio::{sync::watch, task::JoinSet};

use crate::CUSTODY;

const REQUESTS_PER_S: usize = 100;
/// Each always has a request on its way, and that is more than the queue holds.
const FRIENDS: u64 = 450;
const AMOUNT: Amount = Amount::from_sat(10_000);

struct Hook {
    state: watch::Receiver<Arc<State>>,
    honest: Key,
    /// When the replica first saw the honest account's present request.
    seen_ms: AtomicU64,
}

impl Admission for Hook {
    fn admit(&self, entry: &[u8]) -> Result<Admitted, Refusal> {
        if Entry::claim(entry).is_ok_and(|(_, author)| author == self.honest) {
            self.seen_ms.fetch_min(service::now_ms(), Ordering::Relaxed);
        }
        let state = Arc::clone(&self.state.borrow());
        replica::admit(&state, entry)
    }
}

fn fresh(account: &Secret, amount: Amount) -> Request {
    let id = RequestId::new(Timestamp(service::now_ms()), rand::random());
    let script = ledger::sim::nobody().script_pubkey();
    Request { account: account.public().into(), id, amount, max_fee: None, script, terms: None }
}

fn seal(request: &Request, account: &Secret, state: &State) -> Vec<u8> {
    request.seal(&account.sign(&request.message(state.id()).0))
}

/// The honest leader's blocks, applied behind the liar's.
struct Log {
    reader: Reader,
    states: watch::Sender<Arc<State>>,
    friends: Vec<Secret>,
}

impl Log {
    /// The next block's time, how many free places it held, and whether it accepted a request.
    async fn next(&mut self) -> Result<(u64, usize, bool)> {
        let block = patiently("a block", async { Ok(self.reader.next().await?) }).await?;
        let mut state = State::clone(&self.states.borrow());
        let open = |bytes: &[u8]| Entry::open(bytes, state.id()).unwrap();
        let spoil = |entry: &Entry| {
            let Body::Request(request) = entry.body() else { return None };
            let friend = self.friends.iter().find(|friend| Key::from(friend.public()) == request.account)?;
            Some(open(&seal(&Request { amount: Amount::MAX_MONEY, ..request.clone() }, friend, &state)))
        };
        let entries: Vec<_> = block.entries.iter().map(|bytes| open(bytes)).collect();
        let spoilers: Vec<_> = entries.iter().filter_map(spoil).collect();
        state.apply(&[0; 32], Timestamp(block.timestamp_ms), 0, &spoilers);
        let events = state.apply(
            &block.hash,
            Timestamp(block.timestamp_ms),
            federation::volume::size_of(&block.entries),
            &entries,
        );
        self.states.send_replace(Arc::new(state));
        let has_accepted = events.iter().any(|event| matches!(event, Event::Accepted { .. }));
        Ok((block.timestamp_ms, spoilers.len(), has_accepted))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn accounts_whose_places_are_free_do_not_hold_up_one_that_pays() -> Result<()> {
    let options = Options { depositors: FRIENDS + 1, ..Options::quick() }.with("max_backlog_ms", 600_000);
    let devnet = Devnet::temporary(CUSTODY, &options).await?;
    let (state, depositors) = (Recorder::start(&devnet).await?.catch_up().await?, devnet.depositors()?);
    drop(devnet);
    let (honest, friends) = (depositors.secret(0), || (1..=FRIENDS).map(|index| depositors.secret(index)));

    let (folder, ports) = (tempfile::tempdir()?, service::free_ports(2)?);
    let key = ReplicaKey::generate(&mut rand::thread_rng());
    let [peer_address, client_address] = [0, 1].map(|port| ports.address(port).to_string());
    let replicas = vec![ReplicaInfo { name: "b1".into(), key: key.public(), peer_address, client_address }];
    let bytes_per_s = (256 * REQUESTS_PER_S as u32).try_into()?;
    let cluster = Cluster {
        namespace: [7; 32],
        replicas,
        bytes_per_s,
        mirrors: Vec::new(),
        takes_bare_certificates: false,
        epoch: 0,
    };
    let states = watch::Sender::new(Arc::clone(&state));
    let hook = Hook { state: states.subscribe(), honest: honest.public().into(), seen_ms: u64::MAX.into() };
    let hook = Arc::new(hook);
    let _replica = Replica::start(Config::new(folder.path()), cluster.clone(), key, hook.clone())?;
    let writer = Writer::new(cluster.clone());
    let mut log = Log { reader: Reader::new(cluster, None), states, friends: friends().collect() };

    // The honest account has made a mistake, and the liar replays it.
    let mistake = Entry::open(&seal(&fresh(&honest, Amount::MAX_MONEY), &honest, &state), state.id())?;
    log.states.send_modify(|state| {
        let now = state.now();
        Arc::make_mut(state).apply(&[0; 32], now, 0, [&mistake; 100]);
    });

    let mut writers = JoinSet::new();
    for friend in friends() {
        let (writer, state) = (writer.clone(), Arc::clone(&state));
        writers.spawn(async move {
            loop {
                let _ = writer.append(seal(&fresh(&friend, AMOUNT), &friend, &state)).await;
            }
        });
    }
    let mut free_places = 0;
    while free_places < 3 * FRIENDS as usize {
        free_places += log.next().await?.1;
    }

    let mut passed_by = Vec::new();
    for _ in 0..3 {
        hook.seen_ms.store(u64::MAX, Ordering::Relaxed);
        let (writer, entry) = (writer.clone(), seal(&fresh(&honest, AMOUNT), &honest, &state));
        writers.spawn(async move { drop(writer.append(entry).await) });
        let wait = async {
            let mut ahead = 0;
            while let (time_ms, free_places, false) = log.next().await? {
                ahead += if time_ms > hook.seen_ms.load(Ordering::Relaxed) { free_places } else { 0 };
            }
            Ok(ahead)
        };
        passed_by.push(patiently("the honest request to be accepted", wait).await?);
    }
    // The first matters as much as the others, but a busy host may hold any one of them up on its way to the queue.
    assert!(passed_by.iter().filter(|ahead| **ahead > REQUESTS_PER_S).count() < 2, "{passed_by:?}");
    Ok(())
}
