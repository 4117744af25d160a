//! More than `f` replicas start at once, or have lost their disks. No block that a gateway was shown may be replaced.

use std::{fs, process::Command, time::Duration};

use bulletin::{Block, Cluster, Preset, Reader, Timing, Writer};
use follower::Doubt;
use futures::FutureExt;
use tokio::time::{sleep, timeout};

use crate::{
    load::{Load, eventually, read, until, until_all_vote, until_it_awaits, until_voting, waive},
    members::{EVERYONE, Members, Node},
    testnet::{NOWHERE, Testnet, relay},
};

/// Well beyond the 4.5 s that count as a standstill on a new disk.
pub const LONG: Duration = Duration::from_secs(10);

/// Starts the replicas. Each has a backup from its first moments.
pub async fn found(mut net: Testnet) -> Testnet {
    net.start_all();
    append(&net.cluster).await;
    for index in 0..4 {
        until_voting(&net, index, 1).await;
        back_up(&net, index);
    }
    net
}

fn back_up(net: &Testnet, index: usize) {
    let (data, backup) = (net.data_dir(index), net.path(&format!("backup-{index}")));
    let _ = fs::remove_dir_all(&backup);
    net.pause(index);
    assert!(Command::new("cp").arg("-r").args([data, &backup]).status().unwrap().success());
    net.resume(index);
}

/// Gives the log up to a new entry.
pub async fn append(cluster: &Cluster) -> Vec<Block> {
    let (writer, entry) = (Writer::new(cluster.clone()), rand::random::<[u8; 16]>().to_vec());
    read(cluster.clone(), eventually("an append", writer.append(entry)).await.unwrap()).await
}

/// The cluster as seen by a client that cannot reach this replica.
pub fn without(cluster: &Cluster, index: usize) -> Cluster {
    let mut cluster = cluster.clone();
    cluster.replicas[index].client_address = NOWHERE.into();
    cluster
}

/// Sees to it that `keeper` has every block of which it knows, until `paused` is resumed. Gives the log up to a new entry.
///
/// A replica that drops out at just any moment may have a certificate without its blocks, and if the others then lose those,
/// the log rightly waits for ever. Here its archive has all up to the entry, and no later block gets a quorum without it.
pub async fn make_a_keeper(net: &Testnet, keeper: usize, paused: usize) -> Vec<Block> {
    net.pause(paused);
    let log = append(&without(&net.cluster, paused)).await;
    until_archived(net, keeper, &log).await;
    log
}

async fn until_archived(net: &Testnet, replica: usize, log: &[Block]) {
    let index = net.setups[replica].config.log_folder(0).join("index");
    until("a replica to archive the log", || fs::metadata(&index).unwrap().len() / 8 >= log.len() as u64)
        .await;
}

pub fn roll_back(net: &Testnet, index: usize) {
    fs::remove_dir_all(net.data_dir(index)).unwrap();
    fs::rename(net.path(&format!("backup-{index}")), net.data_dir(index)).unwrap();
}

pub fn wipe(net: &Testnet, index: usize) {
    fs::remove_dir_all(net.data_dir(index)).unwrap();
}

pub fn votes_cast(net: &Testnet, index: usize) -> usize {
    net.log(index).matches("voting").count()
}

/// Starts the replicas, their members and a gateway.
async fn found_with_members(mut net: Testnet) -> (Testnet, Members, Node) {
    let mut members = Members::of(&mut net);
    members.start_all(&net.cluster).await;
    let gateway = members.gateway(&net.cluster).await;
    let net = found(net).await;
    members.until_caught_up().await;
    (net, members, gateway)
}

/// A new gateway is shown a new entry after these blocks, and none has ever been shown another history.
pub async fn assert_goes_on_from(before: &[Block], cluster: &Cluster, members: &Members) {
    let gateway = members.gateway(cluster).await;
    let log = members.confirm_an_entry(&gateway, cluster).await;
    assert!(log.starts_with(before), "a confirmed block was replaced");
    members.assert_one_history();
}

/// The same for a gateway that also hears replica 0, which alone may have a last block that was never confirmed.
async fn assert_the_others_go_on_from(before: &[Block], cluster: &Cluster, members: &Members) {
    let gateway = members.gateway(cluster).await;
    members.confirm_an_entry(&gateway, &without(cluster, 0)).await;
    assert_goes_on_from(before, &without(cluster, 0), members).await;
}

async fn three_wait_for_the_members(forget: fn(&Testnet, usize)) {
    let (mut net, mut members, gateway) = found_with_members(Testnet::new(4)).await;
    sleep(Duration::from_secs(1)).await;
    let before = make_a_keeper(&net, 0, 1).await;
    until("the entry to be confirmed", || gateway.last() >= before.len() as u64).await;
    members.stop_all();
    drop(gateway);
    net.pause(0);
    (1..4).for_each(|index| net.kill(index));
    (1..4).for_each(|index| forget(&net, index));
    (1..4).for_each(|index| net.start(index));
    until_it_awaits(&net, 1, &format!("b0, {EVERYONE}")).await;
    sleep(LONG).await;
    assert!((1..4).all(|index| votes_cast(&net, index) == 1), "a replica did not wait");
    let three = without(&net.cluster, 0);
    members.start_all(&three).await;
    waive(&net, &[1, 2, 3], "b0").await;
    assert_goes_on_from(&before, &three, &members).await;
    net.resume(0);
    assert_the_others_go_on_from(&before, &net.cluster, &members).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_old_disks_wait_for_the_members() {
    three_wait_for_the_members(roll_back).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_empty_disks_are_no_founding() {
    three_wait_for_the_members(wipe).await;
}

/// Only replica 0 still has the entry, and it is paused. To the others, this looks like a power cut.
async fn all_but_one_replica_forget(are_wiped: bool) {
    let (mut net, mut members, gateway) = found_with_members(Testnet::new(4)).await;
    if !are_wiped {
        members.stop_all();
        (0..4).for_each(|run| members.copy(run, 4 + run));
        members.start_all(&net.cluster).await;
    }
    let before = make_a_keeper(&net, 0, 1).await;
    until("the entry to be confirmed", || gateway.last() >= before.len() as u64).await;
    members.stop_all();
    drop(gateway);
    net.pause(0);
    (1..4).for_each(|index| net.kill(index));
    // Replica 1 has its own disk, and never saw the entry.
    (2..4).for_each(|index| if are_wiped { wipe(&net, index) } else { roll_back(&net, index) });
    (1..4).for_each(|index| net.start(index));
    for member in 0..4 {
        members.start(4 + member, member, &net.cluster).await;
    }
    until_it_awaits(&net, 2, "b0").await;
    sleep(LONG).await;
    assert!((2..4).all(|index| votes_cast(&net, index) == 1), "a replica did not wait");
    net.resume(0);
    assert_goes_on_from(&before, &net.cluster, &members).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_disks_wait_for_the_last_replica_if_the_members_disks_are_old_too() {
    all_but_one_replica_forget(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn empty_disks_wait_for_the_last_replica_if_the_members_disks_are_empty_too() {
    all_but_one_replica_forget(true).await;
}

async fn assert_the_others_wait_for_replica_0(net: &Testnet) {
    tokio::select! {
        () = until_it_awaits(net, 2, "b0").then(|()| sleep(LONG)) => {}
        () = until("a vote", || (1..4).any(|index| votes_cast(net, index) > 1)) => panic!("a replica did not wait"),
    }
}

/// The replicas' old files come back into the very folders that they last worked from.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn images_of_replicas_wait_for_the_last_one_if_the_members_disks_are_empty() {
    let (mut net, mut members, gateway) = found_with_members(Testnet::new(4)).await;
    let before = make_a_keeper(&net, 0, 1).await;
    until("the entry to be confirmed", || gateway.last() >= before.len() as u64).await;
    members.stop_all();
    drop(gateway);
    net.pause(0);
    (1..4).for_each(|index| net.kill(index));
    for index in 1..4 {
        let script = r#"rm -r "$1"/engine/* "$1"/log; cp -r "$2"/. "$1""#;
        let folders = [net.data_dir(index), &net.path(&format!("backup-{index}"))];
        assert!(Command::new("sh").args(["-ec", script, "sh"]).args(folders).status().unwrap().success());
        net.start(index);
    }
    for member in 0..4 {
        members.start(4 + member, member, &net.cluster).await;
    }
    assert_the_others_wait_for_replica_0(&net).await;
    net.resume(0);
    assert_goes_on_from(&before, &net.cluster, &members).await;
}

/// Two members have kept their folders, and one of them starts late.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_member_is_awaited_beside_a_dead_replica() {
    let (mut net, mut members, gateway) = found_with_members(Testnet::new(4)).await;
    net.kill(0);
    let before = members.confirm_an_entry(&gateway, &net.cluster).await;
    members.stop_all();
    (1..4).for_each(|index| net.kill(index));
    (1..3).for_each(|index| wipe(&net, index));
    (1..4).for_each(|index| net.start(index));
    for (run, member) in [(4, 0), (5, 1), (2, 2)] {
        members.start(run, member, &net.cluster).await;
    }
    until_it_awaits(&net, 1, "b0, signer s3").await;
    members.start(3, 3, &net.cluster).await;
    waive(&net, &[1, 2, 3], "b0").await;
    assert_goes_on_from(&before, &net.cluster, &members).await;
}

/// Every disk but replica 0's goes back. That one is killed as soon as its engine has served the last confirmed block.
/// The last writes to its folders with these prefixes have not happened.
async fn only_the_last_replica_keeps_its_disk(lagging: &[&str]) {
    let (mut net, route) = (Testnet::new(4), relay::Route::new(0));
    net.route_clients_of(0, &route);
    let (mut net, mut members, gateway) = found_with_members(net).await;
    // A backup with a certificate whose block only replica 0 has would make them wait by luck.
    make_a_keeper(&net, 3, 0).await;
    (1..4).for_each(|index| back_up(&net, index));
    net.resume(0);
    make_a_keeper(&net, 0, 1).await;
    back_up(&net, 0);
    // What it read from the others would be in its memory only.
    route.cut(true);
    let before = members.confirm_an_entry(&gateway, &without(&net.cluster, 1)).await;
    members.stop_all();
    drop(gateway);
    // Blocks after the entry were confirmed too.
    eventually("replica 0 to serve all that was confirmed", async {
        while net.cluster.height_of(&net.cluster.replicas[0]).await < Some(members.highest_shown()) {
            sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
    net.kill_all();
    route.hang_up();
    route.cut(false);
    for prefix in lagging {
        let script = r#"rm -r "$1/$3"*; cp -r "$2/$3"* "$(dirname "$1/$3")""#;
        let arguments = [net.data_dir(0), &net.path("backup-0"), prefix.as_ref()];
        assert!(Command::new("sh").args(["-ec", script, "sh"]).args(arguments).status().unwrap().success());
    }
    (1..4).for_each(|index| roll_back(&net, index));
    // An image may even hold the waiver of an earlier day.
    (1..4).for_each(|index| fs::write(net.setups[index].config.waiver_file(), "b0").unwrap());
    (1..4).for_each(|index| net.start(index));
    for member in 0..4 {
        members.start(4 + member, member, &net.cluster).await;
    }
    assert_the_others_wait_for_replica_0(&net).await;
    net.start(0);
    assert_goes_on_from(&before, &net.cluster, &members).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_disks_wait_for_the_last_replica_if_the_members_come_from_images() {
    only_the_last_replica_keeps_its_disk(&[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_disks_go_on_from_blocks_that_only_the_last_replicas_engine_holds() {
    only_the_last_replica_keeps_its_disk(&["log"]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn beside_a_dead_replica_another_can_be_wiped_with_all_the_members() {
    let (mut net, mut members, gateway) = found_with_members(Testnet::new(4)).await;
    net.kill(0);
    let before = members.confirm_an_entry(&gateway, &net.cluster).await;
    members.stop_all();
    net.kill(1);
    wipe(&net, 1);
    net.start(1);
    for member in 0..4 {
        members.start(4 + member, member, &net.cluster).await;
    }
    waive(&net, &[1], "b0").await;
    assert_goes_on_from(&before, &net.cluster, &members).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn four_empty_disks_wait_for_a_quorum_of_members_that_are_starting_too() {
    let (mut net, mut members, gateway) = found_with_members(Testnet::new(4)).await;
    let before = members.confirm_an_entry(&gateway, &net.cluster).await;
    until("a member to have the entry", || members.run(0).last() >= before.len() as u64).await;
    members.stop_all();
    drop(gateway);
    net.kill_all();
    (0..4).for_each(|index| wipe(&net, index));
    for member in 0..2 {
        members.start(member, member, &net.cluster).await;
    }
    net.start_all();
    until_it_awaits(&net, 0, "signer s2, signer s3").await;
    sleep(2 * LONG).await;
    assert!((0..4).all(|index| votes_cast(&net, index) == 1), "a replica did not wait");
    for member in 2..4 {
        members.start(member, member, &net.cluster).await;
    }
    assert_goes_on_from(&before, &net.cluster, &members).await;
}

/// No disk is lost, so even the blocks that were only final must stay.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_each_power_cut_the_log_goes_on_once_a_missing_replica_and_member_are_waived() {
    let mut net = Testnet::new(4);
    let mut members = Members::of(&mut net);
    net.start_all();
    members.start_all(&net.cluster).await;
    let gateway = members.gateway(&net.cluster).await;
    let load = Load::start(&net.cluster).await;
    until_all_vote(&net, &[0, 1, 2, 3], 1).await;
    members.until_caught_up().await;
    for missing in 0..4 {
        net.kill_all();
        members.stop_all();
        for index in (0..4).filter(|index| *index != missing) {
            net.start(index);
            members.start(index, index, &net.cluster).await;
        }
        waive(&net, &net.running(), &format!("b{missing}, signer s{missing}")).await;
        load.flows(10).await;
        let height = load.height();
        until("the new blocks to be confirmed", || gateway.last() >= height).await;
    }
    load.check(&net).await;
    members.assert_one_history();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn beside_a_dead_replica_one_restart_goes_on_and_so_do_two() {
    let (mut net, members, gateway) = found_with_members(Testnet::new(4)).await;
    net.kill(0);
    for index in 1..4 {
        net.kill(index);
        net.start(index);
        append(&net.cluster).await;
    }
    let before = members.confirm_an_entry(&gateway, &net.cluster).await;
    (1..3).for_each(|index| net.kill(index));
    (1..3).for_each(|index| net.start(index));
    assert_goes_on_from(&before, &net.cluster, &members).await;
}

/// Replica 0 keeps its disk. It is far away, so it crashes while the other votes on the last block are on their way to it, and
/// its head never shows that block. Its engine is not heard at first.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_block_outlives_two_old_disks_and_a_crash_of_its_third_voter() {
    let (mut net, peers, clients) = (Testnet::new(4), relay::Route::new(0), relay::Route::new(0));
    net.route_peers_of(0, &peers);
    net.route_clients_of(0, &clients);
    let slow = Timing { leader_timeout_ms: 1_500, view_timeout_ms: 2_000, ..Preset::OneSite.timing() };
    net.setups.iter_mut().for_each(|setup| setup.config.timing = Some(slow));
    let (mut net, mut members, gateway) = found_with_members(net).await;
    net.kill(3);
    peers.set_round_trip(600);
    clients.cut(true);
    let before = members.confirm_an_entry(&gateway, &without(&net.cluster, 0)).await;
    net.kill_all();
    members.stop_all();
    drop(gateway);

    (1..3).for_each(|index| roll_back(&net, index));
    net.setups.iter_mut().for_each(|setup| setup.config.timing = None);
    [&peers, &clients].into_iter().for_each(relay::Route::hang_up);
    peers.set_round_trip(0);
    peers.cut(true);
    clients.cut(false);
    net.start_all();
    until_it_awaits(&net, 1, EVERYONE).await;
    members.start_all(&net.cluster).await;
    until_all_vote(&net, &[0, 1, 2, 3], 2).await;
    sleep(Duration::from_secs(3)).await;
    peers.cut(false);
    assert_the_others_go_on_from(&before, &net.cluster, &members).await;
}

/// Replica 0 has the two other votes to finalize a block, and its disk hangs before it has sent its own. It completes the
/// certificate only after the two have come back with old disks, and gone on without that block.
async fn a_late_vote_undoes_nothing(syncs_after_a_block: usize) {
    let (mut net, route) = (Testnet::new(4).on_faulty_hosts(), relay::Route::new(0));
    net.route_peers_of(0, &route);
    (1..4).for_each(|other| route.divert(&mut net.setups[0].cluster.replicas[other].client_address));
    let (mut net, members, gateway) = found_with_members(net).await;
    net.kill(3);
    let before = members.confirm_an_entry(&gateway, &net.cluster).await;
    net.hang_disk(0, syncs_after_a_block);
    until("the disk to hang", || net.disk_has_hung(0)).await;
    sleep(Duration::from_millis(500)).await;
    route.cut(true);
    (1..3).for_each(|index| net.kill(index));
    (1..3).for_each(|index| roll_back(&net, index));
    (1..4).for_each(|index| net.start(index));
    until_all_vote(&net, &[1, 2, 3], 2).await;
    sleep(Duration::from_secs(2)).await;
    let theirs = members.confirm_an_entry(&gateway, &without(&net.cluster, 0)).await;
    assert!(theirs.starts_with(&before));
    net.mend_disk(0);
    sleep(Duration::from_secs(1)).await;
    route.hang_up();
    route.cut(false);
    assert_the_others_go_on_from(&theirs, &net.cluster, &members).await;
}

/// A block is synced with the first vote, the notarization with the second, and then the certificate.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_hangs_under_a_vote_to_finalize_undoes_nothing() {
    a_late_vote_undoes_nothing(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_hangs_under_a_certificate_undoes_nothing() {
    a_late_vote_undoes_nothing(2).await;
}

/// A lying member names a block that it never hands over. While it is needed for a quorum, that block may be confirmed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_skip_no_block_that_may_be_confirmed_until_a_quorum_denies_it() {
    let (mut net, mut members, gateway) = found_with_members(Testnet::new(4)).await;
    let before = members.confirm_an_entry(&gateway, &net.cluster).await;
    net.kill_all();
    members.stop_all();
    let _liar = members.stand_at(0, &Block { height: 16_383, ..before[0].clone() }, &net.cluster);
    (1..4).for_each(|index| net.start(index));
    for member in 1..3 {
        members.start(member, member, &net.cluster).await;
    }
    until_it_awaits(&net, 1, "b0, signer s0 (ahead), signer s3").await;
    let grows = timeout(Duration::from_secs(8), append(&net.cluster)).await;
    assert!(grows.is_err(), "they went on without a block that may be confirmed");
    members.start(3, 3, &net.cluster).await;
    waive(&net, &[1, 2, 3], "b0, signer s0 (ahead)").await;
    assert_goes_on_from(&before, &net.cluster, &members).await;
}

/// No replica and no member has the last blocks any more, so only the reader can tell them that these exist.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_reader_keeps_the_replicas_from_replacing_blocks_that_all_have_lost() {
    let (mut net, mut members, _) = found_with_members(Testnet::new(4)).await;
    members.stop_all();
    net.kill(3);
    sleep(Duration::from_secs(1)).await;
    let height = append(&net.cluster).await.len() as u64;
    let mut reader = Reader::new(net.cluster.clone(), None);
    while eventually("a block", reader.next()).await.unwrap().height < height {}
    net.kill_all();
    (0..3).for_each(|index| roll_back(&net, index));
    net.start_all();
    for index in 0..4 {
        until_it_awaits(&net, index, EVERYONE).await;
    }
    let _members = members.deny_all(&net.cluster);
    until_all_vote(&net, &[0, 1, 2, 3], 2).await;
    let grows = timeout(Duration::from_secs(6), append(&net.cluster)).await;
    assert!(grows.is_err(), "final blocks were replaced");
    assert!((0..4).all(|index| !net.log(index).contains("forked")));
}

/// Every replica has an old disk, and a whole quorum of members has none. The only holder of the entry is slower to answer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn starting_members_hide_no_block_by_answering_sooner_than_its_only_holder() {
    let (mut net, mut members, gateway) = found_with_members(Testnet::new(4)).await;
    let before = members.confirm_an_entry(&gateway, &net.cluster).await;
    until("a member to have the entry", || members.run(3).last() >= before.len() as u64).await;
    net.kill_all();
    members.stop_all();
    drop(gateway);
    (0..4).for_each(|index| roll_back(&net, index));
    net.start_all();
    until_it_awaits(&net, 0, EVERYONE).await;
    for member in 0..3 {
        members.start(4 + member, member, &net.cluster).await;
    }
    // Beyond the 0.9 s that count as a standstill.
    sleep(Duration::from_millis(1_500)).await;
    members.start(3, 3, &net.cluster).await;
    assert_goes_on_from(&before, &net.cluster, &members).await;
}

/// Each is wiped beside the false log, where it must not become ready: its operator would then wipe the next.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_that_are_wiped_in_turn_beside_a_forked_log_lose_nothing() {
    let (net, mut members, gateway) = found_with_members(Testnet::new(4)).await;
    let mut twins = Testnet::new(4);
    twins.set_namespace(net.cluster.namespace);
    twins.start_all();
    let astray = members.gateway(&twins.cluster).await;
    for member in 0..4 {
        let before = members.confirm_an_entry(&gateway, &net.cluster).await;
        members.stop(member);
        members.start(4 + member, member, &twins.cluster).await;
        let (wiped, height) = (members.run(4 + member), append(&twins.cluster).await.len() as u64);
        let is_alone = || wiped.progress.doubt() == Some(Doubt::TooFew { answered: 1, needed: 3 });
        until("it to miss the others", || {
            assert!(!wiped.progress.is_caught_up(), "it has caught up with a false log");
            wiped.last() >= height && is_alone()
        })
        .await;
        members.stop(4 + member);
        members.start(8 + member, member, &net.cluster).await;
        until("it to catch up", || members.run(8 + member).progress.is_caught_up()).await;
        assert!(members.run(8 + member).progress.newest().position().0 >= before.len() as u64);
        assert_goes_on_from(&before, &net.cluster, &members).await;
    }
    assert_eq!(astray.last(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_founding_waits_for_every_replica_and_every_member() {
    let mut net = Testnet::new(4);
    let mut members = Members::of(&mut net);
    (0..3).for_each(|index| net.start(index));
    members.start_all(&net.cluster).await;
    for index in 0..3 {
        until_it_awaits(&net, index, "b3").await;
    }
    assert!((0..3).all(|index| votes_cast(&net, index) == 0));
    members.stop_all();
    net.kill_all();
    net.start_all();
    until_it_awaits(&net, 0, EVERYONE).await;
    for member in 0..3 {
        members.start(member, member, &net.cluster).await;
    }
    waive(&net, &[0, 1, 2, 3], "signer s3").await;
    assert_goes_on_from(&[], &net.cluster, &members).await;
}
