//! The forks that no rule of the replicas can prevent. `journal/bugs/01-old-disks-fork-the-log.md` shows why.
//!
//! Each test first checks that a reader of the old history halts on the new one, and then fails as expected.

use bulletin::{Block, Cluster, Reader};

use crate::{
    load::{eventually, override_until_voting, until_it_awaits_only, until_voting},
    testnet::{NOWHERE, Testnet, relay::Route},
    witnesses::{append, found, make_a_keeper, roll_back, wipe, without},
};

/// `before` ends with an entry that was confirmed, and `cluster` must still have it.
async fn assert_kept(before: &[Block], cluster: &Cluster) {
    let after = append(cluster).await;
    let is_kept = after.starts_with(before);
    if !is_kept {
        let last = before.last().unwrap();
        let mut reader = Reader::new(cluster.clone(), Some((last.height, last.hash)));
        let halt = eventually("a reader to halt", reader.next()).await;
        assert!(halt.is_err() && !reader.is_caught_up(), "a reader went on across the fork");
    }
    assert!(is_kept, "a confirmed entry is gone from the log");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a confirmed entry is gone from the log")]
async fn known_bug_01_an_entry_outlives_the_disks_of_all_replicas_that_had_it() {
    let mut net = found(Testnet::new(4)).await;
    make_a_keeper(&net, 3, 0).await;
    net.kill(3);
    net.resume(0);
    let before = append(&net.cluster).await;
    net.kill_all();
    (0..3).for_each(|index| roll_back(&net, index));
    net.start_all();
    assert_kept(&before, &net.cluster).await;
}

/// Replica 0 lies: it denies its last votes, and calls itself a witness. An old disk and an override make it do just that.
/// Replica 1 has forgotten, replica 2 was cut off, and replica 3 is now down.
async fn a_liar_denies_an_entry(forget: fn(&Testnet, usize)) {
    let (mut net, route) = (Testnet::new(4), Route::new(0));
    net.route_peers_of(2, &route);
    net.route_clients_of(2, &route);
    let mut net = found(net).await;
    make_a_keeper(&net, 2, 3).await;
    route.cut(true);
    net.resume(3);
    let before = append(&without(&net.cluster, 2)).await;
    [0, 1, 3].into_iter().for_each(|index| net.kill(index));
    // What is still on its way to replica 2 is lost.
    route.hang_up();
    route.cut(false);
    roll_back(&net, 0);
    forget(&net, 1);
    [0, 1].into_iter().for_each(|index| net.start(index));
    // If it had not heard replica 2, it could contradict a vote that replica 2 holds, and be banned.
    until_it_awaits_only(&net, 0, "b3").await;
    override_until_voting(&net, &[0], 2).await;
    assert_kept(&before, &net.cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a confirmed entry is gone from the log")]
async fn known_bug_01_an_entry_outlives_a_liar_and_an_old_disk_while_its_third_voter_is_down() {
    a_liar_denies_an_entry(roll_back).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a confirmed entry is gone from the log")]
async fn known_bug_01_an_entry_outlives_a_liar_and_an_empty_disk_while_its_third_voter_is_down() {
    a_liar_denies_an_entry(wipe).await;
}

/// Replica 1 sees just the same as in the test above. Here the liar is replica 3, which only keeps silent.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_liars_silence_does_not_stop_the_log_when_a_disk_is_replaced() {
    let mut net = found(Testnet::new(4)).await;
    net.kill(3);
    let before = append(&net.cluster).await;
    net.kill(1);
    wipe(&net, 1);
    net.start(1);
    assert_kept(&before, &net.cluster).await;
}

/// Replicas 0 and 1 run twice. After a split, the first runs are with replica 2, and the second with replica 3.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a confirmed entry is gone from the log")]
async fn known_bug_03_two_replicas_that_run_twice_fork_nothing() {
    let (mut net, mut twins) = (Testnet::new(4), Testnet::new(4));
    let [old_peers, old_clients, new_peers] = [0; 3].map(Route::new);
    new_peers.cut(true);
    net.route_peers_of(3, &old_peers);
    net.route_clients_of(3, &old_clients);
    let mut net = found(net).await;
    twins.cluster.replicas[2..].clone_from_slice(&net.cluster.replicas[2..]);
    let mut seen_by_twins = twins.cluster.clone();
    seen_by_twins.replicas[2].peer_address = NOWHERE.into();
    old_clients.divert(&mut seen_by_twins.replicas[2].client_address);
    new_peers.divert(&mut seen_by_twins.replicas[3].peer_address);
    for index in [0, 1] {
        twins.setups[index].cluster = seen_by_twins.clone();
        twins.start(index);
    }
    for index in [0, 1] {
        until_voting(&twins, index, 1).await;
    }

    make_a_keeper(&net, 3, 2).await;
    old_peers.cut(true);
    // Its engine must forget the first runs' last votes, or it may ban the second runs again and again for contradicting them.
    net.kill(3);
    net.start(3);
    until_voting(&net, 3, 2).await;
    old_clients.cut(true);
    new_peers.cut(false);
    net.resume(2);
    let before = append(&without(&net.cluster, 3)).await;
    assert_kept(&before, &without(&twins.cluster, 2)).await;
}
