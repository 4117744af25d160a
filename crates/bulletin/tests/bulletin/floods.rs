//! Leaders put on the log all that they can. No replica has code for lying, so a liar is one with other limits.

use std::{
    num::NonZero,
    time::{Duration, Instant},
};

use bulletin::{Block, Timing, Writer};
use tokio::{io::AsyncWriteExt, net::TcpStream, time::sleep};

use crate::{
    frames::{FOLLOW, RECEIPT, append, framed, hello, receive},
    load::{Load, eventually, read, until_voting},
    testnet::{NOWHERE, Testnet},
};

const LIAR: usize = 3;
const ENTRIES_PER_S: u32 = 1_000;
/// What the idle interval has room for.
const MAX_BLOCK: usize = 100;

/// The liar leads at once, with this many entries. The others have their usual pace, or the liar's.
fn testnet(per_turn: u32, is_paced: bool) -> Testnet {
    let mut net = Testnet::new(4);
    for (index, setup) in net.setups.iter_mut().enumerate() {
        let config = &mut setup.config;
        let (timing, rate) = match index {
            LIAR => (Timing { pace_ms: 1, idle_interval_ms: 2, ..config.timing() }, per_turn * 500),
            _ => (Timing { pace_ms: if is_paced { 25 } else { 1 }, ..config.timing() }, ENTRIES_PER_S),
        };
        (config.timing, config.limits.entries_per_s) = (Some(timing), NonZero::new(rate).unwrap());
    }
    net
}

/// The blocks made while the liar has junk and honest entries flow, and the seconds that this took.
async fn flood(mut net: Testnet) -> (Vec<Block>, f64) {
    net.start_all();
    until_voting(&net, LIAR, 1).await;
    let load = Load::start(&net.cluster).await;
    let (started, mut requests) = (Instant::now(), hello(&net.cluster.namespace));
    requests.extend((0..20_000).flat_map(|tag| append(tag, &[tag as u8])));
    let mut stream = TcpStream::connect(&net.cluster.replicas[LIAR].client_address).await.unwrap();
    stream.write_all(&requests).await.unwrap();
    load.flows(80).await;
    let (height, seconds) = (load.height(), started.elapsed().as_secs_f64());
    (read(net.cluster.clone(), height).await, seconds)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_overfull_block_never_becomes_final() {
    let (log, _) = flood(testnet(2_000, true)).await;
    let largest = log.iter().map(|block| block.entries.len()).max().unwrap();
    assert!(largest <= MAX_BLOCK, "a block has {largest} entries");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_blocks_in_quick_succession_do_not_pass_the_limit() {
    let (log, seconds) = flood(testnet(MAX_BLOCK as u32, false)).await;
    let junk = log.iter().flat_map(|block| &block.entries).filter(|entry| entry.len() == 1).count();
    let allowed = MAX_BLOCK + (seconds * f64::from(ENTRIES_PER_S)) as usize;
    assert!((1..=allowed).contains(&junk), "{junk} entries in {seconds} s");
}

/// The liar shuts the honest leaders' windows, with readers that seem to take nothing, and keeps its own blocks large.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_with_large_junk_and_slow_readers_keeps_no_large_entry_out() {
    let net = Testnet::started(4);
    let frame = |kind, number: u64| framed(&[&[kind][..], &number.to_be_bytes()].concat());
    for index in 0..4 {
        until_voting(&net, index, 1).await;
    }
    let mut readers = Vec::new();
    let mut add_readers = async || {
        for replica in net.cluster.replicas[..LIAR].iter().cycle().take(9 * LIAR) {
            let mut stream = TcpStream::connect(&replica.client_address).await.unwrap();
            stream.write_all(&[hello(&net.cluster.namespace), frame(FOLLOW, 1)].concat()).await.unwrap();
            receive(&mut stream).await.unwrap();
            stream.write_all(&frame(RECEIPT, 0)).await.unwrap();
            readers.push(stream);
        }
    };
    add_readers().await;
    let liar = Writer::new(net.only(LIAR));
    let junk = async |bytes| drop(liar.append(vec![0; bytes]).await);
    eventually("more junk than a window holds", junk(100_000)).await;

    let mut censored = net.cluster.clone();
    censored.replicas[LIAR].client_address = NOWHERE.into();
    let honest = Writer::new(censored);
    let entries = async {
        for _ in 0..3 {
            honest.append(vec![1; 5_000]).await.unwrap();
        }
    };
    let more_junk = async {
        loop {
            tokio::join!(junk(3_000), junk(3_001));
        }
    };
    // Replicas drop a stuck reader after a minute.
    let more_readers = async {
        loop {
            sleep(Duration::from_secs(30)).await;
            add_readers().await;
        }
    };
    tokio::select! {
        () = more_readers => {}
        () = eventually("the honest entries", entries) => {}
        () = more_junk => {}
    }
}
