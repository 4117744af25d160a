//! A signer's own copy of the log.

use std::{fs, time::Duration};

use federation::Position;
use follower::{Doubt, Follower, Options, records::Batch};
use tokio::task::JoinSet;

use crate::{
    forger::{self, Forgery},
    site::{Site, eventually, follow_until, patiently, until},
};

pub fn signer(site: &Site) -> Options {
    Options { anchored: true, ..site.node("signer") }
}

/// The heights in its files of one volume.
pub fn heights(site: &Site, volume: u64) -> Vec<u64> {
    let segments = site.segments("signer", volume).into_iter().map(|it| fs::read(it).unwrap_or_default());
    let records =
        segments.flat_map(|it| Batch::all(&it).flat_map(|batch| batch.records()).collect::<Vec<_>>());
    records.map(|record| record.height()).collect()
}

/// A signer whose only replica has these blocks.
pub async fn follow_forgery(site: &Site, forgery: &Forgery, tasks: &mut JoinSet<()>) -> Follower {
    let mut config = follower::Config::new("genesis.toml");
    config.replicas.insert("b1".into(), forger::serve(vec![forgery.clone()], tasks).await.to_string());
    patiently(Follower::start(&config.load(site.path("config.toml")).unwrap(), signer(site))).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_signer_that_starts_from_a_snapshot_fetches_the_last_two_volumes_and_keeps_no_more() {
    let site = Site::new();
    site.start_replica();
    site.make_key(&site.founder).await;
    site.start_member("founder", &site.founder).await;
    let first = site.amend(|_| ()).await;
    let signed = site.next_checkpoint_at_the_replica().await;
    let mut follower = site.recover(signer(&site), &[&site.replica_url()]).await.unwrap();
    assert!(follower.state().position() > first.position());
    tokio::spawn(async move { while follower.next().await.is_ok() {} });

    let has = |volume, blocks: u64| heights(&site, volume).starts_with(&Vec::from_iter(1..=blocks));
    eventually(|| has(0, first.position().0) && has(1, signed.position.since(first.position()) + 1)).await;
    let second = site.amend(|_| ()).await;
    // It looks for old volumes once in ten blocks.
    eventually(|| has(2, 40)).await;
    assert!(has(0, first.position().0), "a volume was dropped that no archive holds");
    site.confirm().await;
    site.afresh().archive(0).await.unwrap();
    eventually(|| heights(&site, 0).is_empty()).await;
    assert!(has(1, second.position().since(first.position())));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_torn_write_costs_its_own_blocks_and_rot_before_the_anchor_does_not_cost_that() {
    let (site, mut tasks) = (Site::new(), JoinSet::new());
    let mut forgery = Forgery::new(site.federation.genesis.id.0, &site.key.0);
    for position in 1..=3 {
        forgery.push(position, &[]);
        let mut follower = follow_forgery(&site, &forgery, &mut tasks).await;
        until(&mut follower, |update| update.state.position().0 == position).await.unwrap();
    }
    site.await_silence("signer");
    let segment = site.segments("signer", 0).remove(0);
    let sound = fs::read(&segment).unwrap();
    let (torn, mut rotten) = (sound[..sound.len() - 1].to_vec(), sound.clone());
    rotten[100] ^= 1;

    for (bytes, anchor) in [(torn, 2), (rotten, 3)] {
        fs::write(&segment, bytes).unwrap();
        let mut follower = follow_forgery(&site, &forgery, &mut tasks).await;
        assert_eq!(
            until(&mut follower, |update| update.synced.is_some()).await.unwrap().state.position().0,
            anchor
        );
        eventually(|| site.anchor_now("signer").position == Position(3)).await;
        drop(follower);
        site.await_silence("signer");
    }
}

/// Whoever can write to a signer's folder can roll it back, and cannot give it a false state.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn records_that_the_replicas_have_not_certified_are_not_applied() {
    let (site, mut tasks) = (Site::new(), JoinSet::new());
    let mut planted = Forgery::new(site.federation.genesis.id.0, &[9; 32]);
    planted.push(7, &[]);
    let record = bulletin::Record::read(&mut &planted.frames()[..]).unwrap();
    fs::create_dir_all(site.path("signer/records/0")).unwrap();
    fs::write(site.path("signer/records/0/1"), Batch::encode(&[record], None)).unwrap();

    let mut forgery = Forgery::new(site.federation.genesis.id.0, &site.key.0);
    let hash = forgery.push(1, &[]);
    assert_eq!(patiently(follow_forgery(&site, &forgery, &mut tasks).await.next()).await.unwrap().hash, hash);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_block_that_is_stamped_over_an_hour_ahead_waits_until_it_is_not() {
    let (site, mut tasks) = (Site::new(), JoinSet::new());
    let (mut forgery, due_ms) =
        (Forgery::new(site.federation.genesis.id.0, &site.key.0), service::now_ms() + 3_000);
    forgery.push(due_ms + 3_600_000, &[]);
    let mut follower = follow_forgery(&site, &forgery, &mut tasks).await;
    let progress = follower.progress();
    let told = Some(Doubt::FromTheFuture { position: Position(1) });
    // A host that is very slow may get to the block only when it is due.
    eventually(|| progress.doubt() == told || service::now_ms() >= due_ms).await;
    assert!(patiently(follower.next()).await.unwrap().synced.is_some());
    assert!(service::now_ms() >= due_ms && progress.doubt().is_none());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rotten_batch_is_fetched_again_and_the_anchor_outlasts_that() {
    let site = Site::new();
    site.start_replica();
    until(&mut site.follow(signer(&site)).await, |update| update.synced.is_some()).await.unwrap();
    site.await_silence("signer");
    let first = site.anchor_now("signer").position;
    until(&mut site.follow(signer(&site)).await, |update| update.state.position() > first).await.unwrap();
    site.await_silence("signer");
    let segment = site.segments("signer", 0).remove(0);
    let mut bytes = fs::read(&segment).unwrap();
    bytes[100] ^= 1;
    fs::write(segment, bytes).unwrap();
    assert!(!heights(&site, 0).contains(&1));

    let is_mended = || (1..=first.0).all(|height| heights(&site, 0).contains(&height));
    let anchor =
        until(&mut site.follow(signer(&site)).await, |it| it.synced.is_some() && is_mended()).await.unwrap();
    let again = until(&mut site.follow(signer(&site)).await, |update| update.synced.is_some()).await.unwrap();
    assert!(again.state.position() >= anchor.state.position());
}

/// To search that many segments for rot takes far longer than a test waits.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gap_is_filled_before_the_search_for_rot() {
    let (site, mut tasks) = (Site::new(), JoinSet::new());
    site.start_replica();
    until(&mut site.follow(signer(&site)).await, |update| update.state.position().0 >= 80).await.unwrap();
    site.await_silence("signer");
    let segment = site.segments("signer", 0).remove(0);
    let (bytes, anchor) = (fs::read(&segment).unwrap(), site.anchor_now("signer"));
    fs::remove_file(&segment).unwrap();
    for record in Batch::all(&bytes).flat_map(|batch| batch.records()).skip(1) {
        let (height, anchor) = (record.height(), Some(anchor).filter(|it| it.position.0 <= record.height()));
        fs::write(segment.with_file_name(format!("{height}-{height}")), Batch::encode(&[record], anchor))
            .unwrap();
    }
    let mut follower = site.follow(signer(&site)).await;
    tasks.spawn(async move { while follower.next().await.is_ok() {} });
    eventually(|| heights(&site, 0).contains(&1)).await;
}

/// Ends this many volumes, and gives the position at which the last of them ends.
pub async fn end_volumes(site: &Site, count: usize) -> Position {
    let mut end = Position(0);
    for _ in 0..count {
        end = site.amend(|_| ()).await.position();
    }
    end
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn archived_records_are_dropped_without_catching_up_but_only_beside_a_sound_snapshot() {
    let site = Site::new();
    let replica = site.start_replica();
    site.make_key(&site.founder).await;
    let end = end_volumes(&site, 2).await;
    let mut follower = site.follow(signer(&site)).await;
    follow_until(&mut follower, || !heights(&site, 2).is_empty()).await;
    drop(follower);
    site.await_silence("signer");
    assert!(site.snapshots("signer").iter().any(|it| it.position >= end));
    site.confirm().await;
    site.afresh().archive(0).await.unwrap();
    fs::rename(site.path("archive"), site.path("elsewhere")).unwrap();
    replica.abort();
    eventually(|| !service::DataDir::is_locked(site.path("b1"))).await;

    let mut follower = site.follow(signer(&site)).await;
    let flip_all = || {
        for checkpoint in site.snapshots("signer") {
            crate::rot::flip(&site.snapshot_path("signer", checkpoint), 40);
        }
    };
    flip_all();
    fs::rename(site.path("elsewhere"), site.path("archive")).unwrap();
    // It looks again after two seconds.
    let is_dropped = || !site.path("signer/records/0").exists();
    let dropped = tokio::time::timeout(Duration::from_secs(5), follow_until(&mut follower, is_dropped)).await;
    assert!(dropped.is_err(), "records were dropped that no snapshot replaces");
    flip_all();
    follow_until(&mut follower, is_dropped).await;
    assert!(!follower.progress().is_caught_up() && !heights(&site, 1).is_empty());
}
