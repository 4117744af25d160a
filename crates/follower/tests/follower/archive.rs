//! Finished volumes go to the archive and leave the replicas, and whoever still needs them has a way back.

use std::{fs, path::PathBuf, time::Duration};

use federation::{Checkpoint, Position};
use follower::{Error, Follower, Options, anchor::Anchor};
use tokio::{task::AbortHandle, time::timeout};

use crate::{
    site::{Site, eventually, patiently, unconfirmed, until},
    wiped::source,
};

/// Waits until the replica has let go of its deleted files, and so no longer serves them.
async fn released(site: &Site) {
    let folder = site.path("b1/bulletin/log");
    let is_deleted =
        |file: PathBuf| file.to_string_lossy().starts_with(&*folder.to_string_lossy()) && !file.exists();
    let open = || fs::read_dir("/proc/self/fd").unwrap().filter_map(|fd| fs::read_link(fd.ok()?.path()).ok());
    eventually(|| !open().any(is_deleted)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_prunes_only_what_the_archive_holds_whole() {
    let site = Site::new();
    site.start_replica();
    site.make_key(&site.founder).await;
    let shorter = site.path("shorter");
    site.federation.export(None, &shorter).await.unwrap();
    site.end_volume().await;
    let log = site.path("b1/bulletin/log");
    assert_eq!(site.prune("b1").await.unwrap().reason, "the archive beside the genesis file lacks it");

    let [file] = &site.afresh().archive(0).await.unwrap()[..] else { panic!("one volume has ended") };
    let whole = fs::read(file).unwrap();
    let mut flipped = whole.clone();
    flipped[whole.len() / 2] ^= 1;
    for bad in [flipped, whole[..whole.len() - 1].to_vec(), fs::read(shorter).unwrap()] {
        fs::write(file, bad).unwrap();
        assert!(matches!(site.prune("b1").await, Err(Error::File { file: named, .. }) if named == *file));
        assert!(log.exists());
        let mut reader = patiently(Follower::start(&site.afresh(), unconfirmed())).await.unwrap();
        until(&mut reader, |it| it.state.volume().number == 1).await.expect("the replica has the volume");
    }
    fs::write(file, whole).unwrap();
    // No client keeps the files open by staying connected.
    let mut idle = bulletin::Reader::new(site.afresh().cluster(), None);
    patiently(idle.next()).await.unwrap();
    assert_eq!(site.prune("b1").await.unwrap().pruned, [0]);
    released(&site).await;
    site.end_volume().await;
    assert!(!log.exists());
    assert_eq!(site.afresh().archive(0).await.unwrap(), [site.path("archive/volume-00001.log")]);

    let mut scout = patiently(Follower::start(&site.afresh(), unconfirmed())).await.unwrap();
    let end = until(&mut scout, |update| update.state.volume().number == 2).await.unwrap();
    // A replica that holds no block needs no archive. But one whose last snapshot ends a volume keeps that.
    fs::remove_dir_all(site.path("archive")).unwrap();
    fs::create_dir_all(site.path("new/snapshots")).unwrap();
    fs::copy(site.path("b1/volumes.json"), site.path("new/volumes.json")).unwrap();
    let at_the_end = Checkpoint { position: site.federation.volume().base, ..site.snapshots("b1")[0] };
    fs::write(site.snapshot_path("new", at_the_end), []).unwrap();
    assert!(site.prune("new").await.unwrap().pruned.is_empty(), "a name is no snapshot");
    follower::snapshots::Snapshot { state: end.state, hash: end.hash }.save(&site.path("new")).unwrap();
    let done = site.prune("new").await.unwrap();
    assert_eq!((done.pruned, done.reason), (vec![0], "no snapshot has been taken since it ended"));
}

/// A replica that has stopped, with a finished volume that is not archived yet.
async fn stopped_after_a_volume() -> Site {
    let site = Site::new();
    let running = site.start_replica();
    site.make_key(&site.founder).await;
    site.end_volume().await;
    site.afresh().archive(0).await.unwrap();
    fs::rename(site.path("archive"), site.path("elsewhere")).unwrap();
    crate::volumes::stop(&running, &site.federation.genesis.charter.replicas[0]).await;
    site
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_reader_takes_a_volume_that_has_reached_its_archive() {
    let site = stopped_after_a_volume().await;
    let mut reader = follower::Reader::new(&site.afresh());
    assert!(timeout(Duration::from_secs(1), reader.next()).await.is_err());
    fs::rename(site.path("elsewhere"), site.path("archive")).unwrap();
    patiently(reader.next()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_names_a_damaged_last_copy_and_goes_on_once_that_is_replaced() {
    let site = stopped_after_a_volume().await;
    let (sound, file) = (site.path("elsewhere/volume-00000.log"), site.path("archive/volume-00000.log"));
    let whole = fs::read(&sound).unwrap();
    fs::create_dir_all(site.path("archive")).unwrap();
    fs::write(&file, &whole[..whole.len() / 2]).unwrap();
    let (mut reader, mut last) = (follower::Reader::new(&site.afresh()), 0);
    patiently(async {
        while !reader.check_file().is_err_and(|it| it.to_string().contains("cut short")) {
            if let Ok(block) = timeout(Duration::from_millis(100), reader.next()).await {
                last = block.unwrap().height;
            }
        }
    })
    .await;
    assert!(matches!(reader.check_file(), Err(Error::File { file: named, .. }) if named == file));
    fs::rename(sound, file).unwrap();
    assert_eq!(patiently(reader.next()).await.unwrap().height, last + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_goes_on_once_a_hanging_last_copy_is_replaced() {
    let site = stopped_after_a_volume().await;
    let name = "volume-00000.log";
    fs::create_dir_all(site.path("archive")).unwrap();
    assert!(
        std::process::Command::new("mkfifo").arg(site.path("archive").join(name)).status().unwrap().success()
    );
    let mut reader = follower::Reader::new(&site.afresh());
    assert!(timeout(Duration::from_secs(2), reader.next()).await.is_err());
    fs::rename(site.path("archive"), site.path("hung")).unwrap();
    fs::rename(site.path("elsewhere"), site.path("archive")).unwrap();
    assert_eq!(patiently(reader.next()).await.unwrap().height, 1);
    fs::File::options().read(true).write(true).open(site.path("hung").join(name)).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_replicas_serve_what_a_damaged_or_hanging_archive_does_not() {
    let site = Site::new();
    site.start_replica();
    site.make_key(&site.founder).await;
    let end = site.end_volume().await.position();
    let [file] = &site.afresh().archive(0).await.unwrap()[..] else { panic!("one volume has ended") };
    let whole = fs::read(file).unwrap();
    fs::write(file, &whole[..whole.len() / 2]).unwrap();
    let options = Options { anchored: true, ..site.node("signer") };
    let mut signer = patiently(Follower::start(&site.afresh(), options)).await.unwrap();
    let update = until(&mut signer, |it| it.synced.is_some() && it.state.position() > end).await.unwrap();
    drop(signer);
    site.await_silence("signer");
    site.assert_true(&update.state).await;

    // Whoever opens a pipe waits for its writer.
    fs::remove_file(file).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(file).status().unwrap().success());
    let mut reader = follower::Reader::new(&site.afresh());
    for height in 1..=end.0 {
        assert_eq!(patiently(reader.next()).await.unwrap().height, height);
    }
    let first = site.federation.volumes().remove(0);
    assert!(timeout(Duration::from_secs(1), site.federation.is_archived(&first)).await.is_err());
    let _writer = fs::File::options().read(true).write(true).open(file).unwrap();
    fs::remove_file(file).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn pruning_makes_room_on_a_full_disk_but_never_with_the_last_copy() {
    let site = stopped_after_a_volume().await;
    let (log, draft) = (site.path("b1/bulletin/log"), site.path("b1/first-volume.tmp"));
    std::os::unix::fs::symlink("/dev/full", &draft).unwrap();
    assert!(site.prune("b1").await.unwrap().pruned.is_empty() && log.exists());

    fs::rename(site.path("elsewhere"), site.path("archive")).unwrap();
    // This disk stays full, whatever is deleted.
    assert!(site.prune("b1").await.is_err());
    assert!(!log.exists(), "it has made no room");
    fs::remove_file(draft).unwrap();
    assert_eq!(site.prune("b1").await.unwrap().pruned, [0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn pruning_that_was_cut_short_is_finished_by_the_next_run_if_the_archive_has_the_volume() {
    let site = stopped_after_a_volume().await;
    let log = site.path("b1/bulletin/log");
    fs::write(site.path("b1/first-volume"), "1").unwrap();
    assert!(site.prune("b1").await.unwrap().pruned.is_empty() && log.exists());

    fs::rename(site.path("elsewhere"), site.path("archive")).unwrap();
    assert_eq!(site.prune("b1").await.unwrap().pruned, [0], "it has left the volume on the disk");
    assert!(!log.exists() && site.prune("b1").await.unwrap().pruned.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn wiped_and_anchored_nodes_rejoin_once_the_first_volumes_are_gone() {
    let site = Site::new();
    site.start_replica();
    let key = site.make_key(&site.founder).await.active().unwrap().group_key;
    site.start_member("founder", &site.founder).await;
    let signer = |name| Options { anchored: true, ..site.node(name) };
    until(&mut site.follow(signer("late")).await, |update| update.caught_up).await.unwrap();
    site.await_silence("late");
    let forked = signer("forked");
    site.write_old_anchor("forked", Anchor { hash: [9; 32], ..site.anchor_now("late") });
    site.end_volume().await;
    let end = site.end_volume().await.position();
    site.afresh().archive(0).await.unwrap();
    assert_eq!(site.prune("b1").await.unwrap().pruned, [0, 1]);
    released(&site).await;

    let start = async |options| Follower::start(&site.afresh(), options).await;
    let rejoins = async |options: Options| {
        let (anchored, mut follower) = (options.anchored, patiently(start(options)).await.unwrap());
        let from = follower.state().position();
        let update = until(&mut follower, |update| update.caught_up).await.unwrap();
        assert_eq!((update.state.volume().number, update.synced.is_some()), (2, anchored));
        from
    };
    assert_eq!(rejoins(site.node("by the archive")).await, Position(0));

    fs::rename(site.path("archive"), site.path("elsewhere")).unwrap();
    assert!(matches!(patiently(start(site.node("unaided"))).await, Err(Error::Foreign(_))));
    let bookmark = async || site.afresh().add_bookmark(&site.replica_url(), key).await.ok();
    patiently(async { while bookmark().await.is_none_or(|it| it.position < end) {} }).await;
    assert!(rejoins(signer("by a bookmark")).await >= end);
    // Nothing shows that the bookmark lies on the branch that this one has signed for.
    let waiting = site.afresh();
    let (mut lack, mut late) = (waiting.lack(), Box::pin(Follower::start(&waiting, signer("late"))));
    tokio::select! {
        _ = &mut late => panic!("it has started"),
        _ = patiently(lack.wait_for(|it| it.contains("volume-00000.log is missing"))) => {}
    }

    // The anchor's own volume is enough.
    fs::create_dir(site.path("archive")).unwrap();
    fs::copy(site.path("elsewhere/volume-00000.log"), site.path("archive/volume-00000.log")).unwrap();
    drop(patiently(late).await.unwrap());
    site.await_silence("late");
    eventually(|| lack.borrow().is_empty()).await;
    assert!(rejoins(signer("late")).await >= end);
    assert!(matches!(patiently(start(forked)).await, Err(Error::Fork(fork)) if fork.ours == [9; 32]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_goes_on_from_its_last_run_across_volumes_and_pruning() {
    let site = Site::new();
    site.start_replica();
    site.make_key(&site.founder).await;
    site.start_member("founder", &site.founder).await;
    site.next_checkpoint().await;
    let (progress, export) = (site.path("progress"), site.path("export"));
    let first = audit::live(&site.afresh(), Some(&progress)).await.unwrap();
    let saved = fs::read(&progress).unwrap();
    site.end_volume().await;
    let end = site.end_volume().await.position();
    let files = site.afresh().archive(0).await.unwrap();
    assert_eq!(site.prune("b1").await.unwrap().pruned, [0, 1]);
    released(&site).await;

    let exports = |files: &[PathBuf], progress| audit::exports(&site.afresh(), files, progress).unwrap();
    let whole = exports(&files, None);
    assert!(whole.ok && whole.position == end && whole.counts.checkpoints > 0);
    assert!(!exports(&files[1..], None).ok);
    // A failure leaves the progress as it was.
    assert!(!exports(&files[1..], Some(&progress)).ok && fs::read(&progress).unwrap() == saved);
    assert_eq!(exports(&files[..1], Some(&progress)).continued_from, first.position);
    let continued = exports(&files[1..], Some(&progress));
    assert!(continued.ok && continued.continued_from > first.position);
    assert_eq!((continued.position, continued.counts, &continued.books), (end, whole.counts, &whole.books));

    // An export joins the archive's volumes and the replica's.
    let exported = site.afresh().export(None, &export).await.unwrap().position;
    let joined = exports(&[export], None);
    assert!(joined.ok && joined.position == exported && exported > end);
    assert!(audit::live(&site.afresh(), None).await.unwrap().position >= exported);

    fs::rename(site.path("archive"), site.path("elsewhere")).unwrap();
    let live = audit::live(&site.afresh(), Some(&progress)).await.unwrap();
    assert!(live.ok && live.continued_from == end && live.position >= exported);
    fs::write(&progress, &saved[1..]).unwrap();
    assert!(matches!(audit::live(&site.afresh(), Some(&progress)).await, Err(Error::File { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_of_a_volume_that_has_ended_makes_no_bookmark() {
    let site = Site::new();
    site.start_replica();
    let key = site.make_key(&site.founder).await.active().unwrap().group_key;
    site.start_member("founder", &site.founder).await;
    let source_of_the_next_snapshot = async || {
        let signed = site.next_checkpoint().await;
        let mut file = fs::read(site.snapshot_path("founder", signed)).unwrap();
        file.truncate(signed.bytes as usize);
        source(vec![(signed, file)], vec![]).await
    };
    let stale = source_of_the_next_snapshot().await;
    site.amend(|_| ()).await;
    let refused = site.afresh().add_bookmark(&stale, key).await;
    assert!(refused.is_err_and(|error| error.to_string().contains("volume 0, which has ended")));
    assert_eq!(site.federation.bookmarks().unwrap(), []);

    let fresh = source_of_the_next_snapshot().await;
    site.afresh().add_bookmark(&fresh, key).await.unwrap();
}

/// Volume 0 has ended, and there is a bookmark after it, so that no command has to read it to find the log's end.
async fn with_a_bookmark() -> (Site, AbortHandle) {
    let site = Site::new();
    let replica = site.start_replica();
    site.make_key(&site.founder).await;
    site.end_volume().await;
    site.bookmark();
    (site, replica)
}

#[tokio::test(flavor = "multi_thread")]
async fn archive_and_export_fail_on_a_file_that_is_cut_short_and_later_volumes_are_still_saved() {
    let (site, _replica) = with_a_bookmark().await;
    let [file] = &site.afresh().archive(0).await.unwrap()[..] else { panic!("one volume has ended") };
    site.end_volume().await;
    let whole = fs::read(file).unwrap();
    fs::write(file, &whole[..whole.len() / 2]).unwrap();
    let exported = site.afresh().export(None, &site.path("export")).await;
    assert!(matches!(exported, Err(Error::File { file: named, .. }) if named == *file));
    assert!(!site.path("export").exists());

    let error = site.afresh().archive(0).await.unwrap_err();
    assert!(
        matches!(error, Error::Incomplete { saved: 1, .. }) && error.to_string().contains("volume-00000.log")
    );
    assert!(site.path("archive/volume-00001.log").exists());
    assert_eq!(site.afresh().archive(1).await.unwrap(), [] as [PathBuf; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volume_that_is_pruned_and_missing_keeps_no_later_one_from_the_archive() {
    let (site, _replica) = with_a_bookmark().await;
    site.afresh().archive(0).await.unwrap();
    site.end_volume().await;
    assert_eq!(site.prune("b1").await.unwrap().pruned, [0]);
    released(&site).await;
    fs::remove_dir_all(site.path("archive")).unwrap();
    let error = site.afresh().archive(0).await.unwrap_err();
    assert!(
        site.path("archive/volume-00001.log").exists() && error.to_string().contains("of volume 0"),
        "{error}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn archive_and_export_fail_when_no_replica_can_say_where_the_log_ends() {
    let (site, replica) = with_a_bookmark().await;
    site.afresh().archive(0).await.unwrap();
    fs::remove_dir_all(site.path("bookmarks")).unwrap();
    crate::volumes::stop(&replica, &site.federation.genesis.charter.replicas[0]).await;
    let ([one, other], file) = ([site.afresh(), site.afresh()], site.path("export"));
    let (archived, exported) = tokio::join!(one.archive(0), other.export(None, &file));
    assert!(matches!(archived, Err(Error::Incomplete { saved: 0, .. })), "{archived:?}");
    assert!(matches!(exported, Err(Error::Unreachable)), "{exported:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_and_an_audit_replace_no_file_but_their_own_kind() {
    let (site, _replica) = with_a_bookmark().await;
    let [volume] = &site.afresh().archive(0).await.unwrap()[..] else { panic!("one volume has ended") };
    for file in [volume, &site.path("b1.key")] {
        let before = fs::read(file).unwrap();
        assert!(site.afresh().export(None, file).await.is_err());
        assert!(audit::live(&site.afresh(), Some(file)).await.is_err());
        assert!(fs::read(file).unwrap() == before);
    }
    let bystanders =
        ["out.draft", "out.part", "out.part.partial", "progress.tmp"].map(|name| site.path(name));
    bystanders.iter().for_each(|file| fs::write(file, "mine").unwrap());
    for _again in 0..2 {
        site.afresh().export(None, &site.path("out")).await.unwrap();
        assert!(audit::live(&site.afresh(), Some(&site.path("progress"))).await.unwrap().ok);
    }
    assert!(bystanders.iter().all(|file| fs::read(file).is_ok_and(|it| it == b"mine")));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_replaces_no_export_that_holds_more() {
    let (site, _replica) = with_a_bookmark().await;
    let (file, base) = (site.path("evidence"), site.federation.volume().base);
    site.state_at(base + 2).await;
    let export = async |until| site.afresh().export(Some(until), &file).await;
    for until in [Position(1), base, base + 2, base + 2] {
        export(until).await.unwrap();
    }
    let longest = fs::read(&file).unwrap();
    for until in [Position(1), base, base + 1] {
        assert!(export(until).await.is_err_and(|error| error.to_string().contains("the new export lacks")));
        assert!(fs::read(&file).unwrap() == longest);
    }
    let cut = &longest[..longest.len() - 1];
    fs::write(&file, cut).unwrap();
    assert!(export(base + 2).await.is_err_and(|error| error.to_string().contains("or is damaged")));
    assert!(fs::read(&file).unwrap() == cut);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_does_not_replace_the_other_branch_of_a_fork() {
    let site = Site::new();
    let (replica, file) = (site.corrupt_replica("one history"), site.path("evidence"));
    site.state_at(Position(3)).await;
    site.afresh().export(Some(Position(3)), &file).await.unwrap();
    let first_branch = fs::read(&file).unwrap();
    drop(replica);

    let _replica = site.corrupt_replica("another");
    site.state_at(Position(5)).await;
    let second = site.afresh().export(Some(Position(5)), &file).await;
    assert!(second.is_err_and(|error| error.to_string().contains("the new export lacks")));
    assert!(fs::read(&file).unwrap() == first_branch);
}
