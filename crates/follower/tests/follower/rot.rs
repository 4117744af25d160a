//! Damage in a signer's records.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use bulletin::Record;
use federation::Position;
use follower::{
    Doubt,
    anchor::Anchor,
    cut,
    records::{self, Batch},
};
use tokio::time::timeout;

use crate::{
    forger::Forgery,
    records::{end_volumes, heights, signer},
    site::{Site, eventually, follow_until, until},
};

/// Where the low byte of a batch's length is, and where its records begin.
const LENGTH: usize = 35;
const HEAD: usize = 76;

pub fn flip(file: &Path, byte: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[byte] ^= 1;
    fs::write(file, bytes).unwrap();
}

/// The batches of blocks that have one entry each.
fn batches(site: &Site, entries: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut forgery = Forgery::new(site.federation.genesis.id.0, &site.key.0);
    let hashes = Vec::from_iter(
        (1..).zip(entries).map(|(time, entry)| forgery.push(time, std::slice::from_ref(entry))),
    );
    let frames = forgery.frames();
    let mut frames = &frames[..];
    let batch = |(position, hash)| {
        Batch::encode(
            &[Record::read(&mut frames).unwrap()],
            Some(Anchor { position: Position(position), hash }),
        )
    };
    (1..).zip(hashes).map(batch).collect()
}

fn anchors(segment: &[u8]) -> Vec<u64> {
    Batch::all(segment).map(|batch| batch.anchor.unwrap().position.0).collect()
}

/// Gives the signer these records, and no others.
fn plant(site: &Site, name: &str, bytes: &[u8]) -> PathBuf {
    let _ = fs::remove_dir_all(site.path("signer"));
    let folder = site.path("signer/records/0");
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join(name), bytes).unwrap();
    folder
}

#[tokio::test]
async fn no_bad_bit_hides_another_batch_and_none_in_the_last_passes_for_a_torn_write() {
    let site = Site::new();
    let batches = batches(&site, &[vec![1], vec![2], vec![3]]);
    let sound = batches.concat();
    let file = plant(&site, "1", &sound).join("1");
    for bit in 0..8 * sound.len() {
        let mut bytes = sound.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        let (hit, place) = (1 + (bit / 8 / batches[0].len()) as u64, bit / 8 % batches[0].len());
        let left = Vec::from_iter((1..=3).filter(|it| *it != hit || (LENGTH - 3..=LENGTH).contains(&place)));
        assert_eq!(anchors(&bytes), left, "bit {bit}");
        if bit % 8 == place % 8 {
            fs::write(&file, bytes).unwrap();
            assert_eq!(
                records::doubt(&site.path("signer")).unwrap().is_some(),
                !left.contains(&3),
                "bit {bit}"
            );
        }
    }
}

/// Bug 439.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn synced_batches_that_are_zeroed_or_cut_off_raise_a_doubt() {
    let site = Site::new();
    let replica = site.corrupt_replica("b1");
    for position in [1, 5, 20] {
        site.record("signer", Position(position)).await;
    }
    drop(replica);
    let (file, folder) = (site.segments("signer", 0).pop().unwrap(), site.path("signer"));
    let sound = fs::read(&file).unwrap();
    let first = Batch::all(&sound).next().unwrap().end;
    assert_eq!(records::doubt(&folder).unwrap(), None);
    let zeroed = [&sound[..first], &vec![0; sound.len() - first]].concat();
    for bytes in [&zeroed, &sound[..sound.len() - 1], &sound[..first]] {
        fs::write(&file, bytes).unwrap();
        assert!(records::doubt(&folder).unwrap().is_some(), "they pass for a torn write");
    }

    // The doubt outlasts a start, and the operator can still end it.
    drop(site.follow(site.signer("signer")).await);
    site.await_silence("signer");
    assert!(cut::freeze(&site.federation, &folder).is_err());
    fs::remove_file(folder.join("records/rotted")).unwrap();
    assert_eq!(records::doubt(&folder).unwrap(), None);
}

#[tokio::test]
async fn no_torn_write_raises_a_doubt_or_uncovers_a_batch_in_an_entry() {
    let site = Site::new();
    let false_batch = Batch::encode(&[], Some(Anchor { position: Position(99), hash: [9; 32] }));
    let batches = batches(&site, &[vec![1], false_batch.repeat(20)]);
    let (sound, synced) = (batches.concat(), batches[0].len());
    let file = plant(&site, "1", &sound).join("1");
    let ending_early = (synced..sound.len()).step_by(7).map(|end| sound[..end].to_vec());
    let with_zeros = (synced..sound.len()).filter(|it| *it == synced || it % 512 == 0);
    for bytes in
        ending_early.chain(with_zeros.map(|end| [&sound[..end], &vec![0; sound.len() - end]].concat()))
    {
        assert_eq!(anchors(&bytes), [1]);
        fs::write(&file, bytes).unwrap();
        assert_eq!(records::doubt(&site.path("signer")).unwrap(), None);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_keeps_every_byte_of_a_rotted_end_and_no_cut_is_told_the_lower_anchor() {
    let site = Site::new();
    let batches = batches(&site, &[vec![1], vec![2], vec![3]]);
    let (sound, length) = (batches.concat(), batches[0].len());
    let overwritten =
        |start: usize, byte| [&sound[..start], &[byte; HEAD + 8], &sound[start + HEAD + 8..]].concat();
    let cases = [
        ("1", overwritten(0, 0)),
        ("1", overwritten(length, 0)),
        ("1", overwritten(length, 0xa5)),
        ("1-3", sound[..sound.len() - 1].to_vec()),
    ];
    for (name, bytes) in cases {
        let folder = plant(&site, name, &bytes);
        for _start in 0..2 {
            let refusal = cut::freeze(&site.federation, &site.path("signer")).unwrap_err();
            assert!(refusal.to_string().contains("has rotted"), "{refusal}");
            assert_eq!(site.follow(signer(&site)).await.progress().doubt(), Some(Doubt::Rotted));
            site.await_silence("signer");
            let mut files = Vec::from_iter(fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path()));
            files.sort();
            assert_eq!(Vec::from_iter(files.iter().flat_map(|file| fs::read(file).unwrap())), bytes);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_signer_whose_end_has_rotted_lets_no_replica_start_and_is_itself_again_once_the_log_grows() {
    let site = Site::new();
    let replica = site.start_replica();
    let position = site.make_key(&site.founder).await.position();
    site.record("signer", position).await;
    site.record("twin", position).await;
    site.stop_the_stand_ins();
    replica.abort();
    eventually(|| !service::DataDir::is_locked(site.path("b1"))).await;
    let segment = site.segments("signer", 0).pop().unwrap();
    flip(&segment, fs::read(&segment).unwrap().len() - 70);

    site.start_replica();
    let mut follower = site.follow(site.signer("signer")).await;
    let progress = follower.progress();
    let went_on = timeout(Duration::from_secs(8), follow_until(&mut follower, || progress.is_live())).await;
    assert!(went_on.is_err(), "the replica took the word of a signer that cannot read its last records");
    assert_eq!(progress.doubt(), Some(Doubt::Rotted));

    let mut twin = site.follow(site.signer("twin")).await;
    tokio::spawn(async move { while twin.next().await.is_ok() {} });
    follow_until(&mut follower, || progress.is_caught_up() && progress.doubt().is_none()).await;
    assert_eq!(records::doubt(&site.path("signer")).unwrap(), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rot_in_an_old_volume_that_no_archive_holds_deletes_nothing_and_is_mended() {
    let site = Site::new();
    site.start_replica();
    site.record("signer", Position(0)).await;
    site.make_key(&site.founder).await;
    site.record("signer", end_volumes(&site, 2).await).await;
    let (segment, all) = (site.segments("signer", 0).remove(0), heights(&site, 0));
    flip(&segment, LENGTH);
    until(&mut site.follow(site.signer("signer")).await, |update| update.synced.is_some()).await.unwrap();
    site.await_silence("signer");
    assert_eq!(heights(&site, 0), all);

    flip(&segment, HEAD + 20);
    assert!(!heights(&site, 0).contains(&1));
    let mut follower = site.follow(site.signer("signer")).await;
    follow_until(&mut follower, || all.iter().all(|height| heights(&site, 0).contains(height))).await;
}
