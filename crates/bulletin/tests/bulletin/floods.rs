//! Leaders and authors put on the log all that they can. No replica has code for lying, so a liar is one with a larger budget.

use std::time::{Duration, Instant};

use bulletin::{Block, MAX_ENTRY_BYTES, Timing, Writer};
use tokio::{io::AsyncWriteExt, net::TcpStream, task::JoinSet, time::sleep};

use crate::{
    frames::{append, hello},
    load::{Load, eventually, read, until_voting},
    testnet::{NOWHERE, Testnet},
};

const LIAR: usize = 0;
/// That is 1,000 small entries a second.
const BYTES_PER_S: u32 = 256_000;
/// Two fifths of a second of the budget, one entry that was saved up for, and a quarter of a second of one leader's share.
const MAX_BLOCK_BYTES: usize = 102_400 + MAX_ENTRY_BYTES + 12 + 16_000;

fn cost(entry: &[u8]) -> usize {
    (entry.len() + 12).max(256)
}

fn is_junk(entry: &[u8]) -> bool {
    entry.windows(4).take(6).any(|word| word == b"junk")
}

/// The liar leads at once, and has a budget this many times too large. It hurries, or lets junk gather for each block.
fn testnet(times: u32, is_paced: bool) -> Testnet {
    let mut net = Testnet::new(4).with_budget(BYTES_PER_S);
    net.setups[LIAR].cluster.bytes_per_s = (times * BYTES_PER_S).try_into().unwrap();
    let ((pace_ms, idle_interval_ms), config) =
        (if is_paced { (90, 100) } else { (1, 2) }, &mut net.setups[LIAR].config);
    config.timing = Some(Timing { pace_ms, idle_interval_ms, ..config.timing() });
    net
}

/// Keeps sending one replica entries of this size, all different, by so many authors.
fn send_junk(
    net: &Testnet,
    index: usize,
    class: &str,
    bytes: usize,
    authors: u64,
) -> impl Future<Output = ()> + use<> {
    let (address, hello) =
        (net.cluster.replicas[index].client_address.clone(), hello(&net.cluster.namespace));
    let class = class.to_owned();
    async move {
        let (mut answers, mut requests) = TcpStream::connect(address).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut answers, &mut tokio::io::sink()).await });
        requests.write_all(&hello).await.unwrap();
        let junk = |tag: u64| {
            let mut entry = format!("{class}junk{tag}").into_bytes();
            entry.resize(bytes, 0);
            entry[bytes - 1] = 128 + (tag % authors) as u8;
            append(tag, &entry)
        };
        let count = (1 << 20) / cost(&vec![0; bytes]) as u64;
        for first in (0..).step_by(count as usize) {
            requests.write_all(&(first..first + count).flat_map(junk).collect::<Vec<_>>()).await.unwrap();
            sleep(Duration::from_millis(250)).await;
        }
    }
}

/// The blocks made while the liar has junk of this size and honest entries flow, and the seconds that this took.
async fn flood(mut net: Testnet, junk_bytes: usize) -> (Vec<Block>, f64) {
    net.start_all();
    until_voting(&net, LIAR, 1).await;
    let load = Load::start(&net.cluster).await;
    let (started, _junk) = (Instant::now(), JoinSet::from_iter([send_junk(&net, LIAR, "", junk_bytes, 64)]));
    load.flows(80).await;
    // Long enough for the rate to matter, and not only what a leader has saved up.
    while started.elapsed() < Duration::from_secs(4) {
        load.flows(10).await;
    }
    let (height, seconds) = (load.height(), started.elapsed().as_secs_f64());
    (read(net.cluster.clone(), height).await, seconds)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_overfull_block_never_becomes_final() {
    let (log, _) = flood(testnet(100, true), 20).await;
    let largest = log.iter().map(|block| block.entries.iter().map(|entry| cost(entry)).sum::<usize>()).max();
    assert!(largest.unwrap() <= MAX_BLOCK_BYTES, "a block costs {largest:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_gets_no_more_than_its_share_with_small_entries_or_with_large_ones() {
    let passed_bytes = async |times, junk_bytes| {
        let (log, seconds) = flood(testnet(times, false), junk_bytes).await;
        let junk = log.iter().flat_map(|block| &block.entries).filter(|entry| is_junk(entry));
        let junk: usize = junk.map(|entry| cost(entry)).sum();
        let allowed = MAX_BLOCK_BYTES + (seconds * f64::from(BYTES_PER_S) / 4.0) as usize;
        assert!(junk <= allowed, "{junk} bytes in {seconds} s");
        junk
    };
    for junk_bytes in [20, 100_000] {
        // The greedier liar may soon lose its place for an overfull block, which shows nothing of the rate.
        let is_shown = passed_bytes(8, junk_bytes).await + passed_bytes(2, junk_bytes).await > 0;
        assert!(is_shown, "no junk of {junk_bytes} bytes reached the log");
    }
}

/// The liar never sees the honest entries, and keeps its own blocks large. One author floods every honest replica.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_and_an_author_with_junk_hold_up_another_author_only_by_their_shares() {
    let mut net = Testnet::new(4).with_budget(BYTES_PER_S);
    net.start_all();
    for index in 0..4 {
        until_voting(&net, index, 1).await;
    }
    let floods =
        (0..4).map(|index| send_junk(&net, index, "ctrl:", if index == LIAR { 100_000 } else { 1_900 }, 1));
    let _floods: JoinSet<_> = floods.collect();
    let mut censored = net.cluster.clone();
    censored.replicas[LIAR].client_address = NOWHERE.into();
    let honest = Writer::new(censored);
    let mut height = 0;
    for round in 0..10 {
        height = eventually("an honest entry", honest.append(format!("ctrl:{round:<5000}"))).await.unwrap();
    }
    // The flooder always has over a hundred entries waiting, which in order of arrival would each time go first.
    let log = read(net.cluster.clone(), height).await;
    let sizes: Vec<_> = log.iter().flat_map(|block| &block.entries).map(|entry| entry.len()).collect();
    let between = sizes.split(|size| *size == 5_005).skip(1).take(9).map(|junk| junk.len());
    assert!(sizes.contains(&1_900) && between.min().unwrap() < 100, "{sizes:?}");
}
