//! Distance, partitions and wrong clocks.

use std::time::Duration;

use bulletin::{Preset, Reader, Timing, Writer};

use crate::{
    load::{Load, eventually, read, started, until, until_all_vote, until_voting},
    testnet::{NOWHERE, Testnet, relay::Route},
};

/// Puts every link between two replicas on the route that `route` gives for them.
fn divert(net: &mut Testnet, route: impl Fn(usize, usize) -> Option<Route>) {
    for (from, setup) in net.setups.iter_mut().enumerate() {
        for (to, replica) in setup.cluster.replicas.iter_mut().enumerate().filter(|&(to, _)| to != from) {
            if let Some(route) = route(from, to) {
                route.divert(&mut replica.peer_address);
                route.divert(&mut replica.client_address);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_is_cut_off_and_then_the_cluster_is_cut_in_half() {
    let mut net = Testnet::new(4);
    let (to_replica_0, between_0_and_1, from_1) = (Route::new(0), Route::new(0), Route::new(0));
    divert(&mut net, |a, b| match (a.min(b), a.max(b)) {
        (0, 1) => Some(between_0_and_1.clone()),
        (0, _) => Some(to_replica_0.clone()),
        (1, _) => Some(from_1.clone()),
        _ => None,
    });
    net.start_all();
    let load = Load::start(&net.cluster).await;

    // Clients still reach replica 0, whose log no longer grows.
    to_replica_0.cut(true);
    between_0_and_1.cut(true);
    load.flows(100).await;

    between_0_and_1.cut(false);
    from_1.cut(true);
    tokio::time::sleep(Duration::from_secs(3)).await;
    to_replica_0.cut(false);
    load.flows(20).await;
    from_1.cut(false);
    load.check(&net).await;
}

/// No message arrives within any timeout, as on a machine that is badly overloaded.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_grows_although_every_timeout_is_too_short() {
    let mut net = Testnet::new(4);
    divert(&mut net, |_, _| Some(Route::new(500)));
    net.start_all();
    Load::start(&net.cluster).await.check(&net).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn four_regions_go_on_without_one() {
    let mut net = Testnet::new(4);
    divert(&mut net, |a, b| Some(Route::new(70 * a.abs_diff(b) as u64)));
    net.setups.iter_mut().for_each(|setup| setup.config.preset = Preset::Regions);
    net.start_all();
    let load = Load::start(&net.cluster).await;
    net.kill(1);
    load.flows(10).await;
    load.check(&net).await;
}

/// The last replica reaches neither the first leader nor any client port, so it must fetch that leader's blocks. Then it loses the
/// peer that has served them all. Its engine's own timeout for a fetch is longer than this test waits.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_lacks_blocks_does_not_wait_for_a_lost_peer() {
    let (mut net, routes) = (Testnet::new(4), [(); 3].map(|()| Route::new(0)));
    divert(&mut net, |a, b| (a.max(b) == 3).then(|| routes[a.min(b)].clone()));
    net.route_clients_of(3, &routes[0]);
    net.setups.iter_mut().for_each(|setup| setup.config.preset = Preset::Regions);
    net.setups[3].config.timing = Some(Timing { view_timeout_ms: 600_000, ..Preset::Regions.timing() });
    net.start_all();
    until_all_vote(&net, &[0, 1, 2, 3], 1).await;
    let load = Load::start(&net.cluster).await;
    for source in [1, 2, 1] {
        routes.iter().enumerate().for_each(|(peer, route)| route.cut(peer != source));
        load.flows(20).await;
        read(net.only(3), load.height()).await;
    }
    load.check(&net).await;
}

/// The leader's blocks reach only the next leader, which votes for them and finds no fault with it. It must not build on them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn across_regions_a_leader_that_shows_its_blocks_only_to_the_next_cannot_spoil_all_of_that_ones() {
    let (mut net, to_the_voters) = (Testnet::new(4), Route::new(0));
    divert(&mut net, |a, b| (a.min(b) == 0 && a.max(b) > 1).then(|| to_the_voters.clone()));
    net.setups.iter_mut().for_each(|setup| setup.config.preset = Preset::Regions);
    net.start_all();
    let load = Load::start(&net.cluster).await;
    load.flows(100).await;
    to_the_voters.cut(true);
    // That is more than it can have in flight.
    load.flows(40).await;
    assert!(
        net.log(1).lines().any(|it| it.contains("a term begins") && it.contains("b1")),
        "the next never led"
    );
    to_the_voters.cut(false);
    load.check(&net).await;
}

/// A leader that never gets an entry is one that censors it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn across_regions_an_entry_passes_a_leader_that_leaves_it_out_within_a_few_blocks() {
    let mut net = Testnet::new(4);
    net.setups.iter_mut().for_each(|setup| setup.config.preset = Preset::Regions);
    net.start_all();
    for index in 0..4 {
        until_voting(&net, index, 1).await;
    }
    for censor in 0..2 {
        let mut cluster = net.cluster.clone();
        cluster.replicas[censor].client_address = NOWHERE.into();
        let (writer, mut heights) = (Writer::new(cluster), Vec::new());
        for _ in 0..20 {
            heights.push(eventually("an entry", writer.append("censored")).await.unwrap());
        }
        assert!(heights[19] - heights[0] < 200, "{heights:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_clock_that_is_an_hour_off_neither_stops_the_log_nor_moves_its_time() {
    let started_ms = service::now_ms();
    let mut net = Testnet::started(4);
    let load = Load::start(&net.cluster).await;
    for skew_ms in [3_600_000, -3_600_000] {
        net.kill(2);
        net.setups[2].clock_skew_ms = skew_ms;
        net.start(2);
        load.flows(80).await;
    }
    let log = load.check(&net).await;
    assert!(log.iter().all(|block| (started_ms..=service::now_ms()).contains(&block.timestamp_ms)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_gets_the_same_log_catches_up_and_outlives_its_source() {
    let (mut net, load) = started(4).await;
    let (mut reader, mut blocks) = (Reader::new(net.cluster.clone(), None), Vec::new());
    for replica in 0..4 {
        net.kill(replica);
        let goal = load.height() + 20;
        eventually("the reader to catch up", async {
            while (blocks.len() as u64) < goal || !reader.is_caught_up() {
                blocks.push(reader.next().await.unwrap());
            }
        })
        .await;
        net.start(replica);
        until_voting(&net, replica, 2).await;
    }
    until("the other readers", || load.height() >= blocks.len() as u64).await;
    load.flows(10).await;
    assert!(load.check(&net).await.starts_with(&blocks));
}

/// Its own reader keeps its log fresh in both cases. Operators would otherwise let another replica go, and stop the log.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_reads_the_log_but_cannot_vote_is_not_live() {
    let (mut net, route) = (Testnet::new(4), Route::new(0));
    net.route_peers_of(3, &route);
    net.start_all();
    let (load, cluster) = (Load::start(&net.cluster).await, net.cluster.clone());
    let only_it = net.only(3);
    let says = async |is_live: bool| {
        while cluster.is_live(&cluster.replicas[3]).await != Some(is_live) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let reads_on_and_is_not_live = async || {
        for _ in 0..5 {
            load.flows(10).await;
            read(only_it.clone(), load.height()).await;
            assert_eq!(cluster.is_live(&cluster.replicas[3]).await, Some(false));
        }
    };
    eventually("it to be live", says(true)).await;
    route.cut(true);
    eventually("it to notice the cut", says(false)).await;
    reads_on_and_is_not_live().await;
    route.cut(false);
    eventually("it to be live again", says(true)).await;

    net.kill(3);
    net.setups[3].clock_skew_ms = -60_000;
    net.start(3);
    until_voting(&net, 3, 2).await;
    reads_on_and_is_not_live().await;
}
