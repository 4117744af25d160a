//! Replicas die, stall, and lose their disks, under load.
//!
//! That a replica has really come back is shown by killing another: the log then needs its vote.

use std::{fs, io::Write, path::Path, process::Command};

use bulletin::{Preset, Timing};

use crate::{
    load::{Load, eventually, read, started, until, until_all_vote, until_voting},
    testnet::Testnet,
};

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_replica_is_killed_in_turn() {
    let (mut net, load) = started(4).await;
    for index in 0..4 {
        net.kill(index);
        load.flows(20).await;
        // The next is killed at once, before this one has caught up.
        net.start(index);
    }
    load.check(&net).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_replica_is_paused_in_turn() {
    let (net, load) = started(4).await;
    for (index, blocks) in [10, 30, 100, 10].into_iter().enumerate() {
        net.pause(index);
        load.flows(blocks).await;
        net.resume(index);
    }
    load.check(&net).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_replica_is_wiped_in_turn_and_catches_up_before_it_votes() {
    let (mut net, load) = started(4).await;
    for index in 0..4 {
        net.kill(index);
        fs::remove_dir_all(net.data_dir(index)).unwrap();
        load.flows(10).await;
        let height_at_start = load.height();
        net.start(index);
        until_voting(&net, index, 2).await;
        let log = net.log(index);
        let (_, rest) = log.rsplit_once("voting height=").unwrap();
        assert!(rest.split_whitespace().next().unwrap().parse::<u64>().unwrap() > height_at_start);
    }
    load.check(&net).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_replica_is_rolled_back_in_turn() {
    let (mut net, load) = started(4).await;
    for index in 0..4 {
        let backup = net.path("backup");
        net.pause(index);
        copy(net.data_dir(index), &backup);
        net.resume(index);
        load.flows(20).await;
        net.kill(index);
        fs::remove_dir_all(net.data_dir(index)).unwrap();
        fs::rename(backup, net.data_dir(index)).unwrap();
        net.start(index);
        until_voting(&net, index, 2).await;
    }
    net.kill(0);
    load.flows(10).await;
    load.check(&net).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_are_killed_together_and_their_archives_torn() {
    let (mut net, load) = started(4).await;
    for blocks in [1, 50, 5, 20] {
        net.kill_all();
        // What a power cut leaves of a write: a longer file, with zeros or part of the data.
        for (index, file, tail) in
            [(0, "index", [0; 20]), (1, "blocks", [0xff; 20]), (2, "index", [0xff; 20])]
        {
            let path = net.data_dir(index).join("log").join(file);
            fs::File::options().append(true).open(path).unwrap().write_all(&tail).unwrap();
        }
        net.start_all();
        load.flows(blocks).await;
    }
    load.check(&net).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_has_lost_its_index_keeps_every_block_that_is_proven() {
    let (mut net, load) = started(4).await;
    let [blocks, index] = ["blocks", "index"].map(|name| net.data_dir(0).join("log").join(name));
    until("30 blocks on disk", || fs::metadata(&index).unwrap().len() >= 30 * 8).await;
    net.kill_all();
    drop(load);
    let (stored, ends) = (fs::read(&blocks).unwrap(), fs::read(&index).unwrap());
    let end_of = |height: usize| u64::from_be_bytes(ends.as_chunks().0[height - 1]) as usize;

    // It is the only copy now. A torn write may have left an old frame at its end, or a damaged one.
    let (repeated, mut torn) = ([&stored[..], &stored[..end_of(1)]].concat(), stored.clone());
    *torn.last_mut().unwrap() ^= 1;
    for (kept_entries, damaged) in [(None, &repeated), (Some(0), &torn), (Some(5), &repeated)] {
        fs::write(&blocks, damaged).unwrap();
        match kept_entries {
            None => fs::remove_file(&index).unwrap(),
            Some(entries) => fs::write(&index, &ends[..entries * 8]).unwrap(),
        }
        net.start(0);
        assert_eq!(read(net.only(0), 10).await.len(), 10);
        net.kill(0);
        let (blocks, index) = (fs::read(&blocks).unwrap(), fs::read(&index).unwrap());
        assert!(index.starts_with(&ends[..10 * 8]) && blocks.starts_with(&stored[..end_of(10)]));
        assert!(!blocks.starts_with(damaged), "it has kept what nothing proves");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rot_in_the_index_costs_no_block_and_rot_in_the_last_block_is_set_aside() {
    let (mut net, load) = started(4).await;
    let [blocks, index] = ["blocks", "index"].map(|name| net.data_dir(0).join("log").join(name));
    until("30 blocks on disk", || fs::metadata(&index).unwrap().len() >= 30 * 8).await;
    net.kill_all();
    drop(load);
    let (stored, ends) = (fs::read(&blocks).unwrap(), fs::read(&index).unwrap());
    let end_of = |height: usize| u64::from_be_bytes(ends.as_chunks().0[height - 1]) as usize;
    let record = |height: usize| bulletin::Record::read(&mut &stored[end_of(height - 1)..]).unwrap();
    let last = (2..=ends.len() / 8).rfind(|height| record(*height).certified().is_some()).unwrap();
    let (sound, ends) = (&stored[..end_of(last)], &ends[..last * 8]);

    for height in [last, 10] {
        let mut rotted = ends.to_vec();
        let without_a_bit = (end_of(height) & (end_of(height) - 1)) as u64;
        rotted.as_chunks_mut().0[height - 1] = without_a_bit.to_be_bytes();
        fs::write(&blocks, sound).unwrap();
        fs::write(&index, rotted).unwrap();
        net.start(0);
        for from in [11, last] {
            let mut reader = bulletin::Reader::from_height(net.only(0), from as u64);
            let block = eventually("a block", reader.next()).await.unwrap();
            assert_eq!(block, record(from).to_block());
        }
        net.kill(0);
        assert!(fs::read(&blocks).unwrap().starts_with(sound));
    }

    let rotted = [&sound[..end_of(last - 1)], &vec![0; end_of(last) - end_of(last - 1)]].concat();
    fs::write(&blocks, &rotted).unwrap();
    fs::write(&index, ends).unwrap();
    net.start_all();
    assert_eq!(read(net.only(0), last as _).await.pop(), Some(record(last).to_block()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sound_blocks_behind_a_damaged_one_outlive_a_lost_index() {
    let (mut net, load) = started(1).await;
    let folder = net.data_dir(0).join("log");
    let [blocks, index] = ["blocks", "index"].map(|name| folder.join(name));
    until("10 blocks on disk", || fs::metadata(&index).unwrap().len() >= 10 * 8).await;
    net.kill(0);
    drop(load);
    let mut stored = fs::read(&blocks).unwrap();
    stored[..4].fill(0xff);
    fs::write(&blocks, &stored).unwrap();
    fs::remove_file(&index).unwrap();

    net.start(0);
    until_voting(&net, 0, 2).await;
    net.kill(0);
    let mut files = fs::read_dir(folder).unwrap().map(|file| fs::read(file.unwrap().path()).unwrap());
    assert!(files.any(|bytes| bytes == stored), "sound blocks were destroyed");
}

/// The second kill comes while they are still recovering from the first.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_are_killed_again_as_soon_as_they_vote() {
    let (mut net, load) = started(4).await;
    for round in 1..=3 {
        load.flows(15).await;
        net.kill_all();
        net.start_all();
        for index in 0..4 {
            until_voting(&net, index, 2 * round).await;
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        net.kill_all();
        net.start_all();
        for index in 0..4 {
            until_voting(&net, index, 2 * round + 1).await;
        }
    }
    load.flows(10).await;
    load.check(&net).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_are_killed_together_and_only_a_quorum_returns_with_one_disk_lost() {
    let (mut net, load) = started(4).await;
    net.kill_all();
    fs::remove_dir_all(net.data_dir(2)).unwrap();
    (0..3).for_each(|index| net.start(index));
    until_all_vote(&net, &[0, 1, 2], 2).await;
    load.flows(20).await;
    load.check(&net).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn seven_go_on_without_two_and_wait_without_three() {
    let (mut net, load) = started(7).await;
    net.kill(1);
    net.pause(4);
    load.flows(20).await;

    let mut reader = bulletin::Reader::new(net.cluster.clone(), None);
    let progress = reader.progress();
    tokio::spawn(async move { while reader.next().await.is_ok() {} });
    until("a reader to catch up", || progress.is_caught_up()).await;
    net.kill(6);
    until("the reader to notice that the log stands still", || !progress.is_caught_up()).await;

    net.start(1);
    load.flows(20).await;
    until("the reader to catch up again", || progress.is_caught_up()).await;
    net.resume(4);
    load.check(&net).await;
}

/// The engine keeps at most 3,072 blocks, so these come from the other replicas' archives.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "makes 3,500 blocks; .ci/run runs it"]
async fn a_replica_sleeps_through_more_blocks_than_the_engine_keeps() {
    let mut net = Testnet::new(4);
    for setup in &mut net.setups {
        setup.config.timing = Some(Timing { pace_ms: 1, ..Preset::OneSite.timing() });
    }
    net.start_all();
    let load = Load::start(&net.cluster).await;
    net.pause(3);
    for _ in 0..35 {
        load.flows(100).await;
    }
    net.resume(3);
    net.kill(0);
    eventually("the sleeper's votes", load.flows(50)).await;
    net.kill_all();
    net.start_all();
    load.flows(50).await;
    load.check(&net).await;
}
