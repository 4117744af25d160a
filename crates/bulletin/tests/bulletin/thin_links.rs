//! When things are slow, nobody sends more. These tests count bytes, and no time.

use std::time::Duration;

use bulletin::{Cluster, Reader, Writer};
use futures::future::join_all;
use tokio::time::timeout;

use crate::{
    load::{eventually, until, until_all_vote, until_voting},
    testnet::{Testnet, relay::Route},
};

const ENTRY_BYTES: usize = 100_000;

fn through(route: &Route, mut cluster: Cluster) -> Cluster {
    cluster.replicas.iter_mut().for_each(|replica| route.divert(&mut replica.client_address));
    cluster
}

async fn voting(mut net: Testnet) -> Testnet {
    net.start_all();
    join_all((0..4).map(|index| until_voting(&net, index, 1))).await;
    net
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_entry_is_sent_once_through_a_stall_although_its_caller_tries_again_and_replicas_say_so() {
    let (net, route) = (voting(Testnet::new(4)).await, Route::new(0));
    let writer = Writer::new(through(&route, net.cluster.clone()));
    eventually("the connections", writer.append("first")).await.unwrap();
    // Two replicas are silent, and the others hold the entry and have no quorum.
    (2..4).for_each(|index| net.pause(index));
    for _ in 0..2 {
        assert!(timeout(Duration::from_secs(3), writer.append(vec![1; ENTRY_BYTES])).await.is_err());
    }
    assert!(route.carried_bytes() < 4 * ENTRY_BYTES + 10_000, "{}", route.carried_bytes());
    let warning =
        |line: &str| line.contains("the log stands still") && line.contains(r#"silent=["b2", "b3"]"#);
    until("a warning", || net.log(0).lines().any(warning)).await;
    (2..4).for_each(|index| net.resume(index));
    until("the all-clear", || net.log(0).contains("the log grows again")).await;
    eventually("the entry", writer.append(vec![1; ENTRY_BYTES])).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_has_lost_an_entry_is_sent_it_again() {
    let mut net = Testnet::new(4);
    (0..2).for_each(|index| net.start(index));
    let route = Route::new(0);
    let writer = Writer::new(through(&route, net.only(0)));
    let append = tokio::spawn(async move { writer.append(vec![1; ENTRY_BYTES]).await });
    until("the entry to be sent", || route.carried_bytes() > ENTRY_BYTES).await;
    net.kill(0);
    [0, 2].into_iter().for_each(|index| net.start(index));
    until_all_vote(&net, &[0, 1, 2], 1).await;
    eventually("the entry", append).await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_on_a_thin_link_take_each_block_once_and_a_small_entry_passes_the_large_ones() {
    const LARGE: usize = 10;
    // The budget is what the link can take to twelve readers.
    let (net, route) = (voting(Testnet::new(4).with_budget(200_000)).await, Route::thin(2_500_000));
    let writer = Writer::new(net.cluster.clone());
    let reader = |index: usize| Reader::new(through(&route, net.only(index % 4)), None);
    let mut readers: Vec<_> = (0..12).map(reader).collect();
    let mut all_read = async |entries: usize| {
        let read = async |reader: &mut Reader| {
            let mut sizes = Vec::new();
            while sizes.len() < entries {
                sizes.extend(reader.next().await.unwrap().entries.iter().map(|entry| entry.len()));
            }
            sizes
        };
        eventually("the readers", join_all(readers.iter_mut().map(read))).await.remove(0)
    };
    // Until every reader has its feed.
    eventually("an entry", writer.append("first")).await.unwrap();
    all_read(1).await;

    let large =
        (0..LARGE).map(|index| writer.append([&b"ctrl:"[..], &[index as u8; ENTRY_BYTES - 5]].concat()));
    let small = async {
        for index in 0..4 {
            writer.append(format!("ctrl: small {index}")).await.unwrap();
        }
    };
    let (_, (), sizes) = tokio::join!(join_all(large), small, all_read(LARGE + 4));
    assert_eq!(sizes.last(), Some(&ENTRY_BYTES), "{sizes:?}");
    let once = 12 * LARGE * ENTRY_BYTES;
    assert!(route.carried_bytes() < once * 3 / 2, "{} for {once}", route.carried_bytes());
}
