//! One replica lies, to the other replicas or to clients.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bulletin::{Cluster, Preset, Reader, Sighting, Timing, Writer};
use tokio::{io::AsyncWriteExt, net::TcpStream, time::sleep};

use crate::{
    frames::{
        self, APPEND, ASK_HEAD, BODY_AT, FINAL, FOLLOW, HEAD, HEADER_AT, RECORD, REFUSED, certificate_at,
    },
    load::{Load, eventually, read, started, until, until_all_vote, until_voting},
    testnet::{
        NOWHERE, Setup, Testnet,
        relay::{self, Route},
    },
};

#[derive(Clone, Copy, Debug)]
enum Lie {
    ChangesAnEntry,
    ChangesTheTimeAndDropsTheCertificate,
    ChangesASignature,
    LeavesOutABlock,
    DropsEveryCertificate,
    SaysNothing,
    Drips,
    ClaimsAFarHead,
    CallsEverythingFinal,
    RefusesEverything,
}

/// What a liar has been asked for, and has done.
#[derive(Default)]
struct Counts {
    feeds: AtomicUsize,
    false_answers: AtomicUsize,
}

impl Lie {
    /// Alters one of the honest replica's responses, or swallows it.
    async fn tell(self, mut frame: Vec<u8>) -> Option<Vec<u8>> {
        let (end, odd) = (frame.len() - 1, frame[0] == RECORD && frames::u64_at(&frame, 1) % 2 == 1);
        match (self, frame[0]) {
            (Self::ChangesAnEntry, RECORD) if certificate_at(&frame) > BODY_AT => {
                let last = certificate_at(&frame) - 1;
                frame[last] ^= 1;
            }
            (Self::ChangesTheTimeAndDropsTheCertificate, RECORD) if odd => {
                frame[16] ^= 1;
                frame.truncate(certificate_at(&frame));
            }
            (Self::ChangesASignature, RECORD) => frame[end - 40] ^= 1,
            (Self::LeavesOutABlock, RECORD) if odd => return None,
            (Self::DropsEveryCertificate, RECORD) => frame.truncate(certificate_at(&frame)),
            (Self::SaysNothing, RECORD) => return None,
            // Fast enough never to seem silent, and too slow ever to catch up.
            (Self::Drips, RECORD) => sleep(Duration::from_millis(150)).await,
            (Self::ClaimsAFarHead, HEAD) if end > HEADER_AT => frame[HEADER_AT] = 1,
            _ => {}
        }
        Some(frame)
    }

    /// A false answer to an append, which is then not passed on.
    fn answer(self, request: &[u8]) -> Option<Vec<u8>> {
        match (self, request[0]) {
            (Self::CallsEverythingFinal, APPEND) => {
                Some([&[FINAL], &request[1..9], &1u64.to_be_bytes()].concat())
            }
            (Self::RefusesEverything, APPEND) => Some([&[REFUSED], &request[1..9], b"\x01no"].concat()),
            _ => None,
        }
    }

    async fn serve(self, client: TcpStream, replica: Setup, counts: Arc<Counts>) -> io::Result<()> {
        let (address, challenge) = (replica.config.client_listen.unwrap(), std::sync::Mutex::new(Vec::new()));
        let (mut requests, to_client) = client.into_split();
        let (mut responses, mut to_replica) = TcpStream::connect(address).await?.into_split();
        let to_client = tokio::sync::Mutex::new(to_client);
        let up = async {
            loop {
                let request = frames::receive(&mut requests).await?;
                counts.feeds.fetch_add((request[0] == FOLLOW).into(), Ordering::Relaxed);
                if let [ASK_HEAD, asked @ ..] = &request[..] {
                    *challenge.lock().unwrap() = asked.to_vec();
                }
                match self.answer(&request) {
                    Some(answer) => {
                        frames::send(&mut *to_client.lock().await, &answer).await?;
                        counts.false_answers.fetch_add(1, Ordering::Relaxed);
                    }
                    None => frames::send(&mut to_replica, &request).await?,
                }
            }
        };
        let down = async {
            loop {
                if let Some(mut frame) = self.tell(frames::receive(&mut responses).await?).await {
                    if frame[0] == HEAD {
                        frames::sign_head(
                            &mut frame,
                            &replica.cluster.namespace,
                            &challenge.lock().unwrap(),
                            &replica.key,
                        );
                    }
                    frames::send(&mut *to_client.lock().await, &frame).await?;
                }
            }
        };
        tokio::select! { error = up => error, error = down => error }
    }

    /// The cluster with replica 0 lying. The others are further away, so that readers prefer the liar.
    fn cluster(self, net: &Testnet) -> (Cluster, Arc<Counts>) {
        let (mut cluster, counts) = (net.cluster.clone(), Arc::<Counts>::default());
        let (replica, count) = (net.setups[0].clone(), counts.clone());
        cluster.replicas[0].client_address =
            relay::listen(move |client| self.serve(client, replica.clone(), count.clone()));
        cluster.replicas[1..]
            .iter_mut()
            .for_each(|replica| Route::new(100).divert(&mut replica.client_address));
        (cluster, counts)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_get_the_true_log_whatever_their_source_feeds_them() {
    use Lie::*;
    let net = Testnet::started(4);
    let load = Load::start(&net.cluster).await;
    let lies = [
        ChangesAnEntry,
        ChangesTheTimeAndDropsTheCertificate,
        ChangesASignature,
        LeavesOutABlock,
        DropsEveryCertificate,
        SaysNothing,
        Drips,
    ];
    let seen = futures::future::join_all(lies.map(async |lie| {
        let (cluster, counts) = lie.cluster(&net);
        let (mut reader, mut blocks) = (Reader::new(cluster, None), Vec::new());
        until("the reader to follow the liar", || counts.feeds.load(Ordering::Relaxed) > 0).await;
        let goal = load.height() + 40;
        eventually(&format!("a reader to leave a replica that {lie:?}"), async {
            while (blocks.len() as u64) < goal.max(load.height()) - 8 {
                blocks.push(reader.next().await.unwrap());
            }
        })
        .await;
        blocks
    }));
    let seen = seen.await;
    load.flows(10).await;
    let log = load.check(&net).await;
    for (lie, blocks) in lies.iter().zip(seen) {
        assert!(log.starts_with(&blocks), "{lie:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_false_head_does_not_keep_a_reader_from_catching_up() {
    let net = Testnet::started(4);
    let mut reader = Reader::new(Lie::ClaimsAFarHead.cluster(&net).0, None);
    while !reader.is_caught_up() {
        eventually("a block", reader.next()).await.unwrap();
    }
    assert!(reader.progress().head() < 1 << 32);
}

/// Each copy has rotted in another block, and its first blocks arrive together.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_pieces_the_log_together_from_copies_that_are_all_damaged() {
    const BLOCKS: u64 = 40;
    let net = Testnet::started(4);
    let (log, mut cluster) = (read(net.cluster.clone(), BLOCKS).await, net.cluster.clone());
    for (replica, rotten) in cluster.replicas.iter_mut().zip([8, 16, 24, 32]) {
        let address = replica.client_address.clone();
        let serve = move |client: TcpStream, address: String| async move {
            let (mut requests, mut to_client) = client.into_split();
            let (mut responses, mut to_replica) = TcpStream::connect(address).await?.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_replica).await });
            let mut held = Vec::new();
            loop {
                let mut frame = frames::receive(&mut responses).await?;
                let height = (frame[0] == RECORD).then(|| frames::u64_at(&frame, 1));
                if height == Some(rotten) {
                    frame[16] ^= 1;
                }
                frames::send(&mut held, &frame).await?;
                if height.is_none_or(|it| it >= BLOCKS) {
                    to_client.write_all(&std::mem::take(&mut held)).await?;
                }
            }
        };
        replica.client_address = relay::listen(move |client| serve(client, address.clone()));
    }
    assert_eq!(read(cluster, BLOCKS).await, log);
}

/// Else the lies above would fail on their signature, and test nothing.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_liar_signs_its_heads_as_the_documents_say() {
    let (net, _load) = started(4).await;
    let (cluster, _) = Lie::ClaimsAFarHead.cluster(&net);
    assert_eq!(cluster.sight(&cluster.replicas[0]).await, Sighting::Ours);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writers_believe_neither_a_false_final_nor_a_false_refusal() {
    for lie in [Lie::CallsEverythingFinal, Lie::RefusesEverything] {
        let net = Testnet::started(4);
        let (cluster, counts) = lie.cluster(&net);
        Load::start(&cluster).await.check(&net).await;
        assert!(counts.false_answers.load(Ordering::Relaxed) > 0, "{lie:?} was never told");
    }
}

/// The others go on, and say so, but no block reaches the wiped replica.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_replica_that_cannot_catch_up_does_not_vote() {
    let (mut net, load) = started(4).await;
    net.kill(3);
    std::fs::remove_dir_all(net.data_dir(3)).unwrap();
    let counts = Arc::<Counts>::default();
    for index in 0..3 {
        let (replica, counts) = (net.setups[index].clone(), counts.clone());
        net.setups[3].cluster.replicas[index].client_address =
            relay::listen(move |client| Lie::SaysNothing.serve(client, replica.clone(), counts.clone()));
    }
    net.start(3);
    until("the replica to ask for blocks", || counts.feeds.load(Ordering::Relaxed) > 0).await;
    // At 25 ms a block, this is well beyond the 4.5 s after which it would vote in a log that stood still.
    load.flows(300).await;
    assert_eq!(net.log(3).matches("voting").count(), 1, "it voted without the log");

    net.kill(3);
    net.setups[3].cluster = net.cluster.clone();
    net.start(3);
    net.kill(0);
    load.flows(10).await;
    load.check(&net).await;
}

/// No client reaches the liar and it can afford no demand, so its blocks are empty. Its clock is slow, so it takes every other
/// leader's block for one from the future, and gives it no vote. While another replica is away, the log grows and holds no entry.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restarted_replica_votes_again_although_only_a_liars_empty_blocks_become_final() {
    // The liar then leads every other term, so its blocks come too often for a standstill.
    let mut net = Testnet::new(4);
    net.setups.iter_mut().for_each(|setup| setup.config.preset = Preset::Regions);
    net.start_all();
    for index in 0..4 {
        until_voting(&net, index, 1).await;
    }
    let elsewhere = service::free_ports(1).unwrap();
    net.kill(1);
    net.setups[1].config.client_listen = Some(elsewhere.address(0));
    net.setups[1].clock_skew_ms = -5_000;
    net.setups[1].cluster.bytes_per_s = 1.try_into().unwrap();
    net.start(1);
    until_voting(&net, 1, 2).await;
    let load = Load::start(&net.cluster).await;
    net.kill(2);
    // That is beyond all that the honest leader had in flight.
    let away_from = net.cluster.certified_height().await.unwrap() + 30;
    until("the liar's blocks", || load.height() >= away_from + 10).await;
    let grown = read(net.cluster.clone(), away_from + 10).await.split_off(away_from as usize);
    assert!(grown.iter().all(|block| block.entries.is_empty()), "the liar is not the only one to lead");
    net.start(2);
    until_voting(&net, 2, 2).await;
    load.flows(10).await;
    load.check(&net).await;
}

/// Answers as replica 0 with a new final block every time, and serves none of them.
async fn boast(mut client: TcpStream, namespace: [u8; 32], keys: [[u8; 32]; 4]) -> io::Result<()> {
    loop {
        if let [ASK_HEAD, challenge @ ..] = &frames::receive(&mut client).await?[..] {
            let now_ms = service::now_ms();
            let mut head = frames::certified_head(now_ms, now_ms, &namespace, keys);
            frames::sign_head(&mut head, &namespace, challenge, &keys[0]);
            frames::send(&mut client, &head).await?;
        }
    }
}

/// While a replica is away, a liar that keeps its own last vote on each block to itself is the only one to hold
/// certificates. Here it sends no vote at all, and the test signs what it would have collected.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restarted_replica_votes_again_although_a_liar_shows_it_final_blocks_that_nobody_else_has() {
    let mut net = Testnet::new(4);
    let (namespace, keys) = (net.cluster.namespace, [0, 1, 2, 3].map(|index| net.setups[index].key));
    (1..4).for_each(|index| net.start(index));
    until_all_vote(&net, &[1, 2, 3], 1).await;
    let load = Load::start(&net.cluster).await;
    net.kill(3);
    net.setups[3].cluster.replicas[0].client_address =
        relay::listen(move |client| boast(client, namespace, keys));
    net.start(3);
    until_voting(&net, 3, 2).await;
    load.flows(10).await;
    load.check(&net).await;
}

/// Replica 0 is gone for good, but for its heads.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_was_shown_a_block_which_nobody_has_says_so() {
    let mut net = Testnet::new(4);
    let (namespace, keys) = (net.cluster.namespace, [0, 1, 2, 3].map(|index| net.setups[index].key));
    net.setups[3].cluster.replicas[0].client_address =
        relay::listen(move |client| boast(client, namespace, keys));
    net.start(3);
    let says_so = |line: &str| line.contains("ends at block 0, but b0 has proved block 1");
    until("its reason", || net.log(3).lines().any(says_so)).await;
}

/// Two processes hold replica 0's key. One talks to replicas 1 and 2, the other to replica 3, so in
/// each of its turns the key signs two different blocks.
///
/// That needs the twin to be first: it proposes nothing in a view for which it has seen a certificate. So it
/// hurries, and the other process dawdles.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_equivocating_leader_forks_nothing() {
    let mut net = Testnet::new(4);
    net.add_process(net.setups[0].key);
    let twin_address = net.setups[4].config.peer_listen.unwrap().to_string();
    net.setups[3].cluster.replicas[0].peer_address = twin_address;
    for (from, to) in [(0, 3), (4, 1), (4, 2)] {
        net.setups[from].cluster.replicas[to].peer_address = NOWHERE.to_owned();
    }
    let usual = Preset::OneSite.timing();
    net.setups[4].config.timing = Some(Timing { pace_ms: 1, idle_interval_ms: 10, ..usual });
    net.setups[0].config.timing = Some(Timing { pace_ms: 90, ..usual });
    net.start_all();
    let load = Load::start(&net.cluster).await;
    // Replica 3 says this when it holds the leader's signature on one block, and a quorum's on another.
    let caught = || net.log(3).matches("blocking equivocator").count();
    let before_the_load = caught();
    until("replica 3 to catch the leader out", || caught() > before_the_load).await;
    load.flows(100).await;
    load.check(&net).await;
}

/// With every key in the wrong hands there can be two logs. A reader then stops at the first proof.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_halts_on_conflicting_certificates() {
    let (ours, theirs) = (Testnet::started(4), Testnet::started(4));
    let height = eventually("an append", Writer::new(ours.cluster.clone()).append("ours")).await.unwrap();
    let anchor = read(ours.cluster.clone(), height).await.pop().unwrap();

    let mut moved = Reader::new(theirs.cluster.clone(), Some((height, anchor.hash)));
    let fork = eventually("a fork", moved.next()).await.unwrap_err();
    assert_eq!((fork.height, fork.ours), (height, anchor.hash));
    assert_eq!(moved.next().await, Err(fork));
    assert!(!moved.is_caught_up());

    // Here the other log is only ever asked for its head.
    let mut mixed = ours.cluster.clone();
    mixed.replicas[3].client_address.clone_from(&theirs.cluster.replicas[3].client_address);
    Route::new(100).divert(&mut mixed.replicas[3].client_address);
    let mut reader = Reader::new(mixed, None);
    eventually("a fork", async { while reader.next().await.is_ok() {} }).await;
}
