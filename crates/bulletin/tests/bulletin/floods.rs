//! Leaders put on the log all that they can. No replica has code for lying, so a liar is one with other limits.

use std::{num::NonZero, time::Instant};

use bulletin::{Block, Timing};
use tokio::{io::AsyncWriteExt, net::TcpStream};

use crate::{
    frames::{append, hello},
    load::{Load, read, until_voting},
    testnet::Testnet,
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
