//! Every replica has lost its disk, which looks like a founding. None may begin the log a second time.

use bulletin::{Block, Cluster, Writer, block_at};
use tokio::time::{sleep, timeout};

use crate::{
    load::{eventually, until_all_vote, until_it_awaits},
    members::{EVERYONE, Members},
    restarts::{LONG, append, assert_goes_on_from, votes_cast, wipe},
    testnet::Testnet,
};

/// All nodes have stopped, and only the members have these blocks.
async fn after_the_loss() -> (Testnet, Members, Vec<Block>) {
    let mut net = Testnet::new(4);
    let mut members = Members::of(&mut net);
    members.start_all(&net.cluster).await;
    net.start_all();
    until_all_vote(&net, &[0, 1, 2, 3], 1).await;
    members.until_caught_up().await;
    let log = append(&net.cluster).await;
    members.until_all_have(&log).await;
    members.stop_all();
    net.kill_all();
    (0..4).for_each(|index| wipe(&net, index));
    (net, members, log)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_has_stopped_for_a_cut_denies_no_block_after_a_restart() {
    let (mut net, mut members, log) = after_the_loss().await;
    members.freeze(3, &net.cluster);
    for (run, member) in [(4, 0), (5, 1), (6, 2), (3, 3)] {
        members.start(run, member, &net.cluster).await;
    }
    net.start_all();
    assert_goes_on_from(&log, &net.cluster, &members).await;
}

/// Its last record may lie beyond its stop, so a cut may drop that block.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_has_stopped_for_a_cut_completes_no_quorum_of_members() {
    let (mut net, mut members, _) = after_the_loss().await;
    [2, 3].into_iter().for_each(|run| members.freeze(run, &net.cluster));
    members.start_all(&net.cluster).await;
    net.start_all();
    until_all_vote(&net, &[0, 1, 2, 3], 2).await;
    append(&net.cluster).await;
    let gateway = members.gateway(&net.cluster).await;
    sleep(2 * LONG).await;
    assert_eq!(gateway.last(), 0);
    assert!(!members.progress().any(|it| it.is_caught_up()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_whose_last_records_have_rotted_count_once_every_node_has_answered() {
    let (mut net, mut members, log) = after_the_loss().await;
    [0, 1].into_iter().for_each(|run| members.rot(run));
    for (run, member) in [(0, 0), (1, 1), (4, 2)] {
        members.start(run, member, &net.cluster).await;
    }
    net.start_all();
    until_it_awaits(&net, 0, "signer s3").await;
    sleep(2 * LONG).await;
    assert!((0..4).all(|index| votes_cast(&net, index) == 1), "a replica did not wait");
    members.start(3, 3, &net.cluster).await;
    assert_goes_on_from(&log, &net.cluster, &members).await;
}

/// A holder that no disk knows of must have had the time to call, however soon all the known nodes answer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_listen_for_two_seconds_if_no_member_has_caught_up() {
    let mut net = Testnet::new(1);
    let members = Members::of(&mut net);
    let (_members, started_ms) = (members.deny_all(&net.cluster), service::now_ms());
    net.start_all();
    let first = eventually("a block", block_at(net.cluster.clone(), 1)).await.unwrap();
    assert!(first.timestamp_ms >= started_ms + 2_000, "it did not listen");
}

/// Signers keep two volumes, so from the third on they have nothing of the first to show.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_asks_for_a_later_volume_shows_that_this_is_no_founding() {
    let (mut net, mut members, log) = after_the_loss().await;
    let _member = members.stand_at(0, &log[0], &Cluster { namespace: [3; 32], ..net.cluster.clone() });
    net.start_all();
    until_it_awaits(&net, 0, EVERYONE).await;
    sleep(2 * LONG).await;
    assert!((0..4).all(|index| votes_cast(&net, index) == 1), "a replica did not wait");
    members.start_all(&net.cluster).await;
    assert_goes_on_from(&log, &net.cluster, &members).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stranger_who_asks_for_another_volume_stops_no_founding_that_the_members_attend() {
    let mut net = Testnet::new(4);
    let mut members = Members::of(&mut net);
    let _stranger = members.deny_all(&Cluster { namespace: [3; 32], ..net.cluster.clone() });
    net.start_all();
    until_it_awaits(&net, 0, EVERYONE).await;
    sleep(LONG).await;
    members.start_all(&net.cluster).await;
    assert_goes_on_from(&[], &net.cluster, &members).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_that_have_all_lost_their_disks_wait_though_no_other_node_runs() {
    let (mut net, mut members, log) = after_the_loss().await;
    net.start_all();
    if let Ok(first) = timeout(12 * LONG, block_at(net.cluster.clone(), 1)).await {
        assert_eq!(first.unwrap().hash, log[0].hash, "a rival log has begun");
    }
    until_it_awaits(&net, 0, EVERYONE).await;
    members.start_all(&net.cluster).await;
    assert_goes_on_from(&log, &net.cluster, &members).await;
}

/// The members are down, and the replicas have lost their disks. Only a spare has the last of these blocks.
async fn beside_a_spare() -> (Testnet, Members, Vec<Block>) {
    let mut net = Testnet::new(4);
    net.add_process([9; 32]);
    let mut members = Members::of(&mut net);
    members.start_all(&net.cluster).await;
    net.start_all();
    until_all_vote(&net, &[0, 1, 2, 3], 1).await;
    members.until_caught_up().await;
    members.stop_all();
    let (log, mut spare) = (append(&net.cluster).await, net.cluster.clone());
    let address = net.setups[4].config.client_listen.unwrap().to_string();
    spare.replicas.iter_mut().for_each(|replica| replica.client_address.clone_from(&address));
    eventually("the spare to have the entry", block_at(spare, log.len() as u64)).await.unwrap();
    for index in 0..4 {
        net.kill(index);
        wipe(&net, index);
    }
    (0..4).for_each(|index| net.start(index));
    (net, members, log)
}

/// The replicas vote only beyond the certificate that the spare shows them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_spare_gives_back_the_blocks_that_it_alone_has() {
    let (net, mut members, log) = beside_a_spare().await;
    members.start_all(&net.cluster).await;
    assert_goes_on_from(&log, &net.cluster, &members).await;
}

/// Its branch may be a dead one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_spare_gives_no_block_to_a_replica_that_has_yet_to_hear_the_members() {
    let (net, ..) = beside_a_spare().await;
    until_it_awaits(&net, 0, EVERYONE).await;
    sleep(2 * LONG).await;
    let height = async {
        loop {
            if let Some(height) = net.cluster.height_of(&net.cluster.replicas[0]).await {
                break height;
            }
        }
    };
    assert_eq!(eventually("a replica's head", height).await, 0);
}

/// If they denied every block, as they once did, the replicas would vote.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_quorum_that_has_stopped_for_a_cut_lets_no_emptied_replica_vote() {
    let (mut net, mut members, _) = after_the_loss().await;
    (0..3).for_each(|run| members.freeze(run, &net.cluster));
    members.start_all(&net.cluster).await;
    net.start_all();
    until_it_awaits(&net, 0, "signer s0 (unsure), signer s1 (unsure), signer s2 (unsure)").await;
    sleep(2 * LONG).await;
    assert!((0..4).all(|index| votes_cast(&net, index) == 1), "a replica did not wait");
}

/// Its certificate has a later view than any of theirs, and a replica that went on from there would never vote.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_spare_that_returns_with_a_dead_branch_takes_no_restarted_replicas_vote() {
    let mut net = Testnet::new(4);
    net.add_process([9; 32]);
    let mut members = Members::of(&mut net);
    members.start_all(&net.cluster).await;
    net.start_all();
    until_all_vote(&net, &[0, 1, 2, 3], 1).await;
    members.until_caught_up().await;
    members.stop_all();
    let (writer, mut dead) = (Writer::new(net.cluster.clone()), 0u64);
    while dead < 200 {
        dead = eventually("an append", writer.append(dead.to_be_bytes().to_vec())).await.unwrap();
    }
    drop(writer);
    let mut spare = net.cluster.clone();
    let address = net.setups[4].config.client_listen.unwrap().to_string();
    spare.replicas.iter_mut().for_each(|replica| replica.client_address.clone_from(&address));
    eventually("the spare to have the branch", block_at(spare, dead)).await.unwrap();
    net.kill_all();
    for index in 0..4 {
        wipe(&net, index);
        net.start(index);
    }
    members.start_all(&net.cluster).await;
    let log = append(&net.cluster).await;
    members.until_all_have(&log).await;
    (0..4).for_each(|index| net.kill(index));
    assert!((log.len() as u64) < dead, "the new branch has outgrown the dead one");

    net.start(4);
    // The spare is calling by the time that they start.
    sleep(LONG / 2).await;
    (0..4).for_each(|index| net.start(index));
    assert_goes_on_from(&log, &net.cluster, &members).await;
}
