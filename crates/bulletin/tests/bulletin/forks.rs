//! Forks of replicas that run twice or ask no member, which the members make harmless.
//!
//! Each test checks that the fork has really come about, and that no gateway is shown a block of the other branch.

use std::{sync::Arc, time::Duration};

use bulletin::{AdmitAll, Block, Cluster, MAX_ENTRY_BYTES, Reader, Replica, ReplicaKey, Writer};
use follower::{Doubt, Follower, Options};
use tokio::time::sleep;

use crate::{
    load::{eventually, until, until_all_vote, until_it_awaits, until_voting, waive},
    members::{EVERYONE, Members},
    restarts::{append, assert_goes_on_from, found, make_a_keeper, roll_back, wipe, without},
    testnet::{NOWHERE, Setup, Testnet, relay::Route},
};

/// Grows `cluster`'s log beyond `before`, which it must not extend. A bare reader of the old history halts on it.
async fn assert_forked(before: &[Block], cluster: &Cluster) {
    let last = before.last().unwrap();
    assert!(!append(cluster).await.starts_with(before), "the log has not forked");
    let mut reader = Reader::new(cluster.clone(), Some((last.height, last.hash)));
    let halt = eventually("a reader to halt", reader.next()).await;
    assert!(halt.is_err() && !reader.is_caught_up(), "a reader went on across the fork");
}

/// The members come back to a log that has lost a confirmed entry. The first `holders` of them have it, and stay on their branch.
/// Nothing of the other is shown. Once the replicas have been emptied, the holders give them the true log back.
async fn assert_outlived(before: &[Block], mut net: Testnet, mut members: Members, holders: usize) {
    assert_forked(before, &net.cluster).await;
    members.start_all(&net.cluster).await;
    let wiped = members.gateway(&net.cluster).await;
    until("every holder to raise the alarm", || {
        members.progress().take(holders).all(|member| matches!(member.doubt(), Some(Doubt::Forked(_))))
    })
    .await;
    let is_astray = |run| members.run(run).last() >= before.len() as u64;
    until("the others to follow the false branch", || (holders..4).all(is_astray)).await;
    until("the gateway to miss the members", || wiped.progress.doubt().is_some()).await;
    assert!(!wiped.progress.is_caught_up() && wiped.present_within(3).await.is_none());
    members.assert_one_history();

    (holders..4).for_each(|run| members.stop(run));
    net.running().into_iter().for_each(|index| net.kill(index));
    (0..4).for_each(|index| wipe(&net, index));
    net.ignores_the_members = false;
    net.start_all();
    if holders == 3 {
        waive(&net, &[0, 1, 2, 3], "signer s3").await;
    }
    assert!(members.confirm_an_entry(&wiped, &net.cluster).await.starts_with(before));
    members.assert_one_history();
}

/// Gives the log up to the entry.
async fn confirm_without_the_last_replica(net: &mut Testnet, members: &Members) -> Vec<Block> {
    let gateway = members.gateway(&net.cluster).await;
    make_a_keeper(net, 3, 0).await;
    net.kill(3);
    net.resume(0);
    members.confirm_an_entry(&gateway, &net.cluster).await
}

/// Only the members have that entry then.
fn lose_the_entry(net: &mut Testnet) {
    net.kill_all();
    (0..3).for_each(|index| roll_back(net, index));
}

async fn an_entry_outlives_the_replicas_disks(holders: usize) {
    let mut net = Testnet::new(4);
    let mut members = Members::of(&mut net);
    net.ignores_the_members = true;
    let mut net = found(net).await;
    members.start_all(&net.cluster).await;
    for run in holders..4 {
        members.until_caught_up().await;
        members.stop(run);
    }
    let before = confirm_without_the_last_replica(&mut net, &members).await;
    members.until_all_have(&before).await;
    members.stop_all();
    let true_height = net.cluster.certified_height().await;
    lose_the_entry(&mut net);
    // The last replica may hold a notarization for a view that the others will run again. Two false branches can then become
    // final, and all halt, which is bug 640. The members are to meet one that grows.
    std::fs::remove_dir_all(net.data_dir(3).join("engine")).unwrap();
    net.start_all();
    // Holders that have seen no head beyond their own can catch up beside emptied replicas, which then rightly await nobody.
    for replica in net.cluster.replicas.iter().filter(|_| holders == 3) {
        let outgrows = async {
            while net.cluster.height_of(replica).await <= true_height {
                sleep(Duration::from_millis(10)).await
            }
        };
        eventually("the false branch to outgrow the true one", outgrows).await;
    }
    assert_outlived(&before, net, members, holders).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_confirmed_entry_outlives_the_disks_of_all_replicas_that_had_it() {
    an_entry_outlives_the_replicas_disks(4).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_confirmed_entry_outlives_those_disks_although_one_member_never_had_it() {
    an_entry_outlives_the_replicas_disks(3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_that_keep_running_give_old_disks_the_entry_back_and_the_log_goes_on() {
    let mut net = Testnet::new(4);
    let mut members = Members::of(&mut net);
    members.start_all(&net.cluster).await;
    let mut net = found(net).await;
    let before = confirm_without_the_last_replica(&mut net, &members).await;
    lose_the_entry(&mut net);
    net.start_all();
    let gateway = members.gateway(&net.cluster).await;
    assert!(members.confirm_an_entry(&gateway, &net.cluster).await.starts_with(&before));
    members.assert_one_history();
}

/// Replica 0 lies: it denies its last votes, and asks no member. An old disk makes it do just that.
/// Replica 1 has forgotten, replica 2 was cut off, and replica 3 is now down. Only the members can keep replica 1 from helping to fork.
async fn a_liar_denies_an_entry(forget: fn(&Testnet, usize), asks_the_members: bool) {
    let (mut net, route) = (Testnet::new(4), Route::new(0));
    let mut members = Members::of(&mut net);
    net.ignores_the_members = true;
    net.route_peers_of(2, &route);
    net.route_clients_of(2, &route);
    let mut net = found(net).await;
    members.start_all(&without(&net.cluster, 2)).await;
    let gateway = members.gateway(&without(&net.cluster, 2)).await;
    make_a_keeper(&net, 2, 3).await;
    route.cut(true);
    net.resume(3);
    let before = members.confirm_an_entry(&gateway, &without(&net.cluster, 2)).await;
    if !asks_the_members {
        members.until_all_have(&before).await;
    }
    // They would show the replicas what those have lost.
    members.stop_all();
    drop(gateway);
    [0, 1, 3].into_iter().for_each(|index| net.kill(index));
    // What is still on its way to replica 2 is lost.
    route.hang_up();
    route.cut(false);
    roll_back(&net, 0);
    forget(&net, 1);
    net.start(0);
    net.ignores_the_members = !asks_the_members;
    net.start(1);
    until_all_vote(&net, &[0], 2).await;
    if !asks_the_members {
        return assert_outlived(&before, net, members, 4).await;
    }
    until_it_awaits(&net, 1, &format!("b3, {EVERYONE}")).await;
    members.start_all(&net.cluster).await;
    waive(&net, &[1], "b3").await;
    assert_goes_on_from(&before, &net.cluster, &members).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_liar_gets_no_help_to_fork_from_an_old_disk() {
    a_liar_denies_an_entry(roll_back, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_liar_gets_no_help_to_fork_from_an_empty_disk() {
    a_liar_denies_an_entry(wipe, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_confirmed_entry_outlives_a_liar_and_an_old_disk_while_its_third_voter_is_down() {
    a_liar_denies_an_entry(roll_back, false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_confirmed_entry_outlives_a_liar_and_an_empty_disk_while_its_third_voter_is_down() {
    a_liar_denies_an_entry(wipe, false).await;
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
    assert!(append(&net.cluster).await.starts_with(&before));
}

/// Replicas 0 and 1 run twice. After a split, the first runs are with replica 2, and the second with replica 3.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_replicas_that_run_twice_get_only_one_branch_confirmed() {
    let (mut net, mut twins) = (Testnet::new(4), Testnet::new(4));
    let mut members = Members::of(&mut net);
    net.ignores_the_members = true;
    twins.set_namespace(net.cluster.namespace);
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
    let (first, mut second) = (without(&net.cluster, 3), without(&twins.cluster, 2));
    let before = append(&first).await;
    assert_forked(&before, &second).await;

    // Member 0 runs twice too, and member 3 is on the second side, which is still one short of a quorum.
    for (run, member, side) in
        [(0, 0, &first), (1, 1, &first), (2, 2, &first), (3, 3, &second), (4, 0, &second)]
    {
        members.start(run, member, side).await;
    }
    // A starting member vouches for nothing. So a third lies for a moment, which lets those two catch up with their branch.
    let helper = members.stand_at(1, &before[0], &second);
    members.until_caught_up().await;
    drop(helper);
    let (way_out, confirming) = (Route::new(0), members.gateway(&first).await);
    way_out.cut(true);
    second.replicas[2].client_address.clone_from(&net.cluster.replicas[2].client_address);
    way_out.divert(&mut second.replicas[2].client_address);
    let astray = members.gateway(&second).await;
    assert!(members.confirm_an_entry(&confirming, &first).await.starts_with(&before));
    let too_few = Some(Doubt::TooFew { answered: 2, needed: 3 });
    until("the second side to be two members", || astray.progress.doubt() == too_few).await;
    assert!(astray.present_within(3).await.is_none());
    members.assert_one_history();

    // The split ends. No process does, the first side goes on, and the other gateway comes over to it.
    [&way_out, &old_clients].into_iter().for_each(|route| route.cut(false));
    until("a replica to see the fork", || net.log(2).contains("on another branch")).await;
    assert!(members.confirm_an_entry(&astray, &first).await.starts_with(&before));
    members.assert_one_history();
}

/// Replica 0 restarts. Its follower hears replica 1 first, which is on a dead branch.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replicas_follower_takes_the_branch_of_its_own_log() {
    let (mut net, mut dead) = (Testnet::new(4), Testnet::new(4));
    let members = Members::of(&mut net);
    net.ignores_the_members = true;
    dead.set_namespace(net.cluster.namespace);
    dead.start_all();
    eventually("an append", Writer::new(dead.cluster.clone()).append(vec![1; MAX_ENTRY_BYTES]))
        .await
        .unwrap();
    let mut net = found(net).await;
    let own = make_a_keeper(&net, 0, 1).await;
    net.kill_all();
    let Setup { config, cluster, key, .. } = net.setups[0].clone();
    let replica = Replica::start(config, cluster, ReplicaKey::from_bytes(key), Arc::new(AdmitAll)).unwrap();

    let (mut seen, [to_itself, to_the_dead]) = (net.cluster.clone(), [0; 2].map(Route::new));
    seen.replicas[1] = dead.cluster.replicas[1].clone();
    to_itself.divert(&mut seen.replicas[0].client_address);
    to_the_dead.divert(&mut seen.replicas[1].client_address);
    to_itself.cut(true);
    let options = Options { is_replica: true, own_log: Some(replica.own_log()), ..Options::default() };
    let mut follower = Follower::start(&members.federation(&seen), options).await.unwrap();
    until("the dead branch to be served", || to_the_dead.carried_bytes() > MAX_ENTRY_BYTES).await;
    to_itself.cut(false);
    for block in own {
        let update = eventually("a block", follower.next()).await.unwrap();
        assert_eq!(update.hash, block.hash, "the follower has left its replica's log");
    }
}
