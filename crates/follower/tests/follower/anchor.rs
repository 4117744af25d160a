//! A signer that meets a bulletin with another history than the one that it signed for.

use std::{fs, io::Write, os::fd::AsRawFd};

use federation::{Amendment, Event, Position, RULES, Rules, Statement, Timestamp, genesis::Charter};
use follower::{Doubt, Error, Federation, Follower, Options, Update, anchor::Anchor, snapshots::Snapshot};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

use crate::{
    site::{Site, eventually, patiently, unconfirmed, until},
    upgrades::save,
    wiped::source,
};

fn signer(site: &Site) -> Options {
    Options { anchored: true, ..site.node("signer") }
}

fn on_disk(site: &Site) -> Anchor {
    site.anchor_now("signer")
}

fn opens_proving(update: &Update) -> bool {
    update.events.iter().any(|event| matches!(event, Event::ProvingOpened { .. }))
}

/// Founds the federation, and leaves a signer's folder that holds an anchor and no snapshot.
async fn anchored(site: &Site) -> Anchor {
    let mut follower = site.follow(signer(site)).await;
    let proving = async {
        let update = until(&mut follower, opens_proving).await.unwrap();
        assert!(update.synced.is_some() && on_disk(site).position >= update.state.position());
    };
    tokio::join!(site.make_key(&site.founder), proving);
    drop(follower);
    site.await_silence("signer");
    fs::remove_dir_all(site.path("signer/snapshots")).unwrap();
    on_disk(site)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_restart_nothing_is_signed_before_the_anchor() {
    let site = Site::new();
    site.start_replica();
    let anchor = anchored(&site).await;
    let first = until(&mut site.follow(signer(&site)).await, |update| update.synced.is_some()).await.unwrap();
    assert!(anchor.position > Position(1));
    assert_eq!(Anchor { position: first.state.position(), hash: first.hash }, anchor);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_branch_is_never_signed_for_by_replay_or_by_snapshot() {
    let site = Site::new();
    let replica = site.corrupt_replica("one history");
    let anchor = anchored(&site).await;
    drop(replica);
    let _replica = site.corrupt_replica("another");
    // The signer's certificate would keep it from starting that history.
    patiently(bulletin::block_at(site.federation.cluster(), 1)).await.unwrap();
    let forks_there = |error| matches!(error, Some(Error::Fork(fork)) if fork.ours == anchor.hash);

    // It gets to its anchor by its own records, or else by the other branch. Either way it stays alive, and goes no further.
    let old_release = Options { anchored: true, ..site.node("without records") };
    site.write_old_anchor("without records", anchor);
    for options in [signer(&site), old_release] {
        let mut follower = site.follow(options).await;
        let progress = follower.progress();
        let goes_on = until(&mut follower, |update| update.synced.is_some() && update.hash != anchor.hash);
        let stays = async {
            eventually(|| matches!(progress.doubt(), Some(Doubt::Forked(fork)) if fork.ours == anchor.hash))
                .await;
            site.state_at(anchor.position + 10).await;
        };
        tokio::select! {
            outcome = goes_on => panic!("it has signed for the other branch, or ended: {:?}", outcome.err()),
            () = stays => {}
        }
    }

    let mut unanchored = site.follow(unconfirmed()).await;
    let later = until(&mut unanchored, |update| update.state.position() > anchor.position + 1).await.unwrap();
    let (name, bytes) = Snapshot { state: later.state, hash: later.hash }.encode();
    // That branch has a key too, and its committee signs the snapshot, so only the anchor speaks against it.
    site.make_key(&site.founder).await;
    site.say(&site.founder.identity, Statement::Checkpoint(name)).await;
    let url = source(vec![(name, bytes)], vec![]).await;
    assert!(forks_there(site.recover(signer(&site), &[&url]).await.err()));
    // The snapshot is on its disk now, and must not be believed for that.
    assert!(site.snapshots("signer").contains(&name));
    assert!(forks_there(Follower::start(&site.federation, signer(&site)).await.err()));
    // Nor does its operator's bookmark carry it over.
    fs::remove_dir_all(site.path("signer/snapshots")).unwrap();
    let key = site.federation.unconfirmed_state().await.unwrap().active().unwrap().group_key;
    site.start_member("founder", &site.founder).await;
    let signed = site.next_checkpoint().await;
    let bytes = fs::read(site.snapshot_path("founder", signed)).unwrap()[..signed.bytes as usize].to_vec();
    site.federation.add_bookmark(&source(vec![(signed, bytes)], vec![]).await, key).await.unwrap();
    assert!(forks_there(Follower::start(&site.federation, signer(&site)).await.err()));
    assert_eq!(on_disk(&site), anchor);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn work_whose_anchor_cannot_be_written_never_reaches_the_signer() {
    let site = Site::new();
    site.start_replica();
    until(&mut site.follow(signer(&site)).await, |update| update.synced.is_some()).await.unwrap();
    site.await_silence("signer");
    // A file that can be sealed against writes while it is open.
    let segment = site.segments("signer", 0).pop().unwrap();
    let mut file = fs::File::from(memfd_create("records", MemfdFlags::ALLOW_SEALING).unwrap());
    file.write_all(&fs::read(&segment).unwrap()).unwrap();
    fs::remove_file(&segment).unwrap();
    std::os::unix::fs::symlink(format!("/proc/self/fd/{}", file.as_raw_fd()), &segment).unwrap();
    let mut follower = site.follow(signer(&site)).await;
    until(&mut follower, |update| update.synced.is_some()).await.unwrap();

    fcntl_add_seals(&file, SealFlags::WRITE).unwrap();
    let (_, work) = tokio::join!(site.make_key(&site.founder), until(&mut follower, opens_proving));
    assert!(matches!(work, Err(Error::File { file, .. }) if file == segment));
    assert!(follower.next().await.is_err());
}

/// If it handed over to the earlier release, that would find this one's snapshot and hand back, for ever.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_anchor_from_before_an_upgrade_is_checked_by_the_new_release() {
    let mut site = Site::new();
    let charter = Charter { rules: Rules(RULES.0 - 1), ..site.federation.genesis.charter.clone() };
    fs::write(site.path("genesis.toml"), charter.to_toml()).unwrap();
    site.federation = Federation::load(site.path("genesis.toml")).unwrap();
    let _replica = site.corrupt_replica("log");
    let (mut state, options) = (site.federation.opening_state().unwrap(), signer(&site));
    let block = patiently(bulletin::block_at(site.federation.cluster(), 1)).await.unwrap();
    let anchor = Anchor { position: Position(1), hash: block.hash };
    site.write_old_anchor("signer", anchor);

    // The bookmark's volume 0 ends at position 2, and not with the log's block.
    (0..2).for_each(|_| _ = state.apply(&block.hash, Timestamp(block.timestamp_ms), 0, []));
    save(&site.path("bookmarks"), &state.amended(&Amendment { rules: RULES, ..state.amendment() }), RULES);
    let error = patiently(Follower::start(&site.federation, options)).await.err().unwrap();
    assert!(matches!(&error, Error::Fork(fork) if fork.height == 2), "{error}");
}
