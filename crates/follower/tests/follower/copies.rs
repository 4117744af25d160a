//! Nothing is deleted but on proof that a copy exists now, and a volume that is missing or damaged holds up no other.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use federation::{Params, Position, State, Statement, Term};
use follower::{Error, Follower, Options, bound::Limit, census::Holdings, cut, snapshots::Snapshot};
use tokio::{
    task::AbortHandle,
    time::{sleep, timeout},
};

use crate::{
    dissent::report,
    member::Member,
    site::{Site, eventually, patiently, unconfirmed, until},
    volumes::{Spare, stop},
};

impl Site {
    /// Has the founder sign a checkpoint in the newest volume, which confirms all earlier ones.
    pub async fn confirm(&self) {
        let newest = || self.snapshots("b1").pop().filter(|it| it.position >= self.federation.volume().base);
        eventually(|| newest().is_some()).await;
        let state = patiently(self.federation.unconfirmed_state()).await.unwrap();
        let vote = Statement::Checkpoint(newest().unwrap()).seal(&state, &self.founder.identity);
        let _refused_if_a_running_member_was_first = patiently(self.writer.append(vote)).await;
    }

    /// Ends a volume, confirms that, and waits until the replica has a snapshot from the next.
    pub async fn end_volume(&self) -> Arc<State> {
        let end = self.amend(|_| ()).await;
        self.fill().await;
        eventually(|| self.snapshots("b1").last().is_some_and(|newest| newest.position > end.position()))
            .await;
        self.confirm().await;
        end
    }

    /// Makes the replica's newest snapshot a bookmark.
    pub fn bookmark(&self) {
        let bookmark = *self.snapshots("b1").last().unwrap();
        fs::create_dir_all(self.path("bookmarks")).unwrap();
        fs::copy(self.snapshot_path("b1", bookmark), self.path(&format!("bookmarks/{bookmark}"))).unwrap();
    }

    async fn holdings_when(&self, test: impl Fn(&Holdings) -> bool) {
        let cluster = self.federation.cluster();
        patiently(async {
            while !Holdings::of(&cluster, &cluster.replicas[0]).await.is_some_and(|it| test(&it)) {
                sleep(Duration::from_millis(20)).await;
            }
        })
        .await;
    }

    async fn stop_replica(&self, running: &AbortHandle) {
        stop(running, &self.federation.genesis.charter.replicas[0]).await;
        eventually(|| !service::DataDir::is_locked(self.path("b1"))).await;
    }

    fn engine(&self, replica: &str) -> bulletin::Config {
        bulletin::Config::new(self.path(replica).join("bulletin"))
    }

    fn archive_file(&self, volume: u64) -> PathBuf {
        self.path(&format!("archive/volume-{volume:05}.log"))
    }
}

/// Gives the state at the end of the last.
async fn with_volumes(finished: u64) -> (Site, AbortHandle, Arc<State>) {
    let site = Site::new();
    let running = site.start_replica();
    let mut end = site.make_key(&site.founder).await;
    for _ in 0..finished {
        end = site.end_volume().await;
    }
    (site, running, end)
}

fn limit(megabytes: u32) -> impl FnOnce(&mut replica::Config) {
    move |config| config.disk_limit_mb = Some(Limit(megabytes.try_into().unwrap()))
}

fn flip_the_middle(path: PathBuf) {
    let mut bytes = fs::read(&path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::os::unix::fs::FileExt::write_all_at(&fs::File::options().write(true).open(path).unwrap(), &bytes, 0)
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volume_that_replicas_gave_up_is_not_archived_until_it_is_taken_from_a_signer() {
    let (site, _running, end) = with_volumes(1).await;
    site.record("signer", end.position()).await;
    site.bookmark();
    fs::write(site.path("b1/first-volume"), "1").unwrap();
    site.holdings_when(|it| it.first_kept == 1).await;
    let is_archived = async || site.federation.is_archived(&site.federation.volumes()[0]).await.unwrap();
    assert!(!is_archived().await, "signers would delete the last copies");

    let mistyped = site.afresh().archive_beside(0, Some(&site.path("singer"))).await;
    assert!(matches!(mistyped, Err(Error::File { file, .. }) if file == site.path("singer/records")));
    let saved = site.afresh().archive_beside(0, Some(&site.path("signer"))).await;
    assert_eq!(saved.unwrap(), [site.archive_file(0)]);
    assert!(is_archived().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_vouches_for_a_pruned_volume_only_while_its_file_is_there_and_sound() {
    let (site, _running, _) = with_volumes(3).await;
    site.afresh().archive(0).await.unwrap();
    assert_eq!(site.prune("b1").await.unwrap().pruned, [0, 1, 2]);
    let has = |wanted: [bool; 3]| {
        move |it: &Holdings| it.first_kept == 3 && [0, 1, 2].map(|volume| it.has(volume)) == wanted
    };
    site.holdings_when(has([true; 3])).await;
    flip_the_middle(site.archive_file(1));
    fs::rename(site.archive_file(0), site.path("elsewhere")).unwrap();
    site.holdings_when(has([false, false, true])).await;
    // The newer file is read first, so it has been judged by the time that this one counts.
    fs::rename(site.path("elsewhere"), site.archive_file(0)).unwrap();
    site.holdings_when(has([true, false, true])).await;
}

/// The former replica has lost its disk and its archive, and the stand-in denies every block, as a restored signer would.
#[tokio::test(flavor = "multi_thread")]
async fn a_later_replica_gives_back_a_volume_that_it_has_pruned() {
    let site = Site::new();
    let (running, later) = (site.start_replica(), Spare::start(&site, "later"));
    site.make_key(&site.founder).await;
    let end = site.end_volume().await;
    site.afresh().archive(0).await.unwrap();
    later.has_copied(&site, &end).await;
    patiently(async {
        while site.prune("later").await.unwrap().first_kept == 0 {
            site.fill().await;
        }
    })
    .await;
    let (cluster, info) = (site.federation.cluster(), later.info());
    let has_only_the_file = |it: Holdings| it.first_kept == 1 && it.in_archive.contains(0);
    patiently(async {
        while !Holdings::of(&cluster, &info).await.is_some_and(has_only_the_file) {
            sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
    site.stop_replica(&running).await;
    fs::remove_dir_all(site.path("b1")).unwrap();

    fs::create_dir(site.path("apart")).unwrap();
    for file in ["genesis.toml", "balances"] {
        fs::copy(site.path(file), site.path("apart").join(file)).unwrap();
    }
    site.start_replica_as(|config| config.follower = follower::Config::new("apart/genesis.toml"));
    let last = patiently(bulletin::block_at(site.afresh().cluster(), end.position().0)).await.unwrap();
    assert_eq!(last.hash, end.volume().parent.0, "a rival log has begun");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volume_is_archived_only_once_its_end_is_confirmed() {
    let (site, _running, _) = with_volumes(1).await;
    site.amend(|_| ()).await;
    let refusal = site.afresh().archive(0).await.unwrap_err().to_string();
    assert!(refusal.contains("not seen to confirm the end of volume 1"), "{refusal}");
    assert!(site.archive_file(0).exists() && !site.archive_file(1).exists());
    site.confirm().await;
    assert_eq!(site.afresh().archive(0).await.unwrap(), [site.archive_file(1)]);
}

/// Bug 511. The founder could still cut the log before the heir's activation.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_committees_checkpoint_has_nothing_archived_until_the_old_one_is_relieved() {
    let (site, heir) = (Site::with(Params { volume_bytes: 20_000, ..Site::params() }), Member::new("heir"));
    fs::create_dir(site.path("archive")).unwrap();
    site.start_replica_as(limit(100));
    site.make_key(&site.founder).await;
    let activated = site.hand_over(&heir).await;
    site.start_member("heir", &heir).await;
    let number = activated.volume().number;
    while site.next_checkpoint().await.position
        <= site.federation.end_of(activated.volume()).unwrap_or(Position(u64::MAX))
    {}
    site.holdings_when(|it| it.whole.contains(&number)).await;
    let refusal = site.afresh().archive(0).await.unwrap_err().to_string();
    assert!(refusal.contains(&format!("not seen to confirm the end of volume {number},")), "{refusal}");
    assert!(!site.archive_file(number).exists(), "the replica has archived it");

    let now = site.federation.unconfirmed_state().await.unwrap();
    site.say(&site.founder.identity, Statement::Report(report(&now))).await;
    site.holdings_when(|it| it.in_archive.contains(number)).await;
}

/// Bug 511. Such is the branch that a cut has dropped, to a machine without its file.
#[tokio::test(flavor = "multi_thread")]
async fn an_archive_is_not_called_whole_by_a_log_that_grows_without_its_members() {
    let (site, _running, _) = with_volumes(1).await;
    let refusal = site.afresh().archive_to_the_present(0, None).await.unwrap_err();
    assert!(matches!(refusal, Error::Incomplete { saved: 1, .. }), "{refusal}");
    site.stop_the_stand_ins();
    let mut signer = site.follow(site.signer("signer")).await;
    tokio::spawn(async move { while signer.next().await.is_ok() {} });
    site.afresh().archive_to_the_present(0, None).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volume_that_only_a_cuts_file_holds_is_archived_too() {
    let (site, running, _) = with_volumes(0).await;
    site.record("signer", site.fill().await).await;
    let (file, last_kept) = site.write_cut_with("signer", |_| ());
    site.stop_replica(&running).await;
    cut::install(&site.afresh(), &file).unwrap();
    let mut signer = site.follow(site.signer("signer")).await;
    tokio::spawn(async move { while signer.next().await.is_ok() {} });
    site.start_replica();
    site.state_at(last_kept.position + 5).await;
    assert_eq!(site.afresh().archive(0).await.unwrap(), [site.archive_file(0)]);
    let report = audit::exports(&site.afresh(), &[site.archive_file(0)], None).unwrap();
    assert!(report.ok && report.position >= last_kept.position);

    // Bug 520.
    flip_the_middle(site.path("cut-1"));
    let mut reader = patiently(Follower::start(&site.afresh(), unconfirmed())).await.unwrap();
    until(&mut reader, |it| it.state.term() == Term(1)).await.unwrap();
    assert_eq!(site.afresh().archived(&site.federation.volumes()[0]), Some(site.archive_file(0)));
    let damage = site.afresh().archive(0).await.unwrap_err().to_string();
    assert!(damage.contains("cut-1") && damage.contains("leave it there"), "{damage}");
}

/// The file of a cut in volume 1, and one of the same cut that lacks volume 0, which is archived.
async fn with_a_full_and_a_thin_cut() -> (Site, PathBuf, PathBuf) {
    let (site, running, _) = with_volumes(1).await;
    site.record("signer", site.fill().await).await;
    site.afresh().archive(0).await.unwrap();
    let ((full, _), thin) = (site.write_cut_with("signer", |_| ()), site.path("thin"));
    site.stop_replica(&running).await;
    fs::remove_dir_all(site.path("signer/records/0")).unwrap();
    let (key, signed) = (site.founder.identity.public().into(), cut::read(&full).unwrap());
    cut::write(&site.afresh(), &site.path("signer"), key, &signed, &thin).unwrap();
    (site, full, thin)
}

/// Bug 520.
#[tokio::test(flavor = "multi_thread")]
async fn installing_a_cut_over_a_damaged_file_loses_none_of_that_ones_blocks() {
    let (site, full, thin) = with_a_full_and_a_thin_cut().await;
    let (sound, place) = (fs::read(&full).unwrap(), site.path("cut-1"));
    let damaged_at = |at: usize| [&sound[..at], &[!sound[at]], &sound[at + 1..]].concat();
    let of_volume_1 = thin.metadata().unwrap().len() as usize;

    fs::write(&place, damaged_at(sound.len() - of_volume_1 / 2)).unwrap();
    cut::install(&site.afresh(), &thin).unwrap();
    assert!(fs::read(&place).unwrap() == sound, "it has dropped a sound volume");

    let rotten = damaged_at((sound.len() - of_volume_1) / 2);
    fs::write(&place, &rotten).unwrap();
    cut::install(&site.afresh(), &thin).unwrap();
    assert!(fs::read(&place).unwrap() == fs::read(&thin).unwrap());
    let mut files = fs::read_dir(site.path("")).unwrap().map(|file| fs::read(file.unwrap().path()));
    assert!(files.any(|it| it.is_ok_and(|bytes| bytes == rotten)), "it has kept no copy");
}

/// Bug 520.
#[tokio::test(flavor = "multi_thread")]
async fn a_cut_lacks_the_blocks_of_an_archives_file_that_is_empty_or_cut_short() {
    let (site, _, thin) = with_a_full_and_a_thin_cut().await;
    let parent = cut::verify(&site.afresh(), &thin).unwrap().state;
    let lacking = || cut::last_lacking(&site.afresh(), &thin, &parent).unwrap();
    assert_eq!(lacking(), None);
    let whole = fs::read(site.archive_file(0)).unwrap();
    for length in [0, whole.len() / 2] {
        fs::write(site.archive_file(0), &whole[..length]).unwrap();
        assert_eq!(lacking(), Some(parent.volume().base));
    }
}

/// Bug 519. The damage is in a volume whose end only a replay shows.
#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_node_reads_from_the_archive_what_has_rotted_in_a_cuts_file() {
    let (site, full, thin) = with_a_full_and_a_thin_cut().await;
    let mut bytes = fs::read(&full).unwrap();
    let in_volume_0 = (bytes.len() - thin.metadata().unwrap().len() as usize) / 2;
    bytes[in_volume_0] ^= 1;
    fs::write(site.path("cut-1"), bytes).unwrap();
    let mut node = patiently(Follower::start(&site.afresh(), site.node("emptied"))).await.unwrap();
    until(&mut node, |it| it.state.term() == Term(1)).await.unwrap();
    assert!(names_the_cuts_file(cut::check_installed(&site.afresh(), &site.path("emptied"))));
    fs::remove_dir_all(site.path("archive")).unwrap();
    assert!(names_the_cuts_file(cut::check_installed(&site.afresh(), &site.path("emptied"))));
}

fn names_the_cuts_file<T>(outcome: Result<T, Error>) -> bool {
    outcome.is_err_and(|error| error.to_string().contains("cut-1"))
}

/// Bug 519. The bits are in the cut's position, its hash and its time.
#[tokio::test(flavor = "multi_thread")]
async fn a_cut_whose_head_is_damaged_is_called_that_and_gives_way_to_the_right_file() {
    let (site, running, _) = with_volumes(0).await;
    site.record("signer", site.fill().await).await;
    let (file, last_kept) = site.write_cut_with("signer", |_| ());
    site.stop_replica(&running).await;
    let sound = fs::read(&file).unwrap();
    let hash = sound.windows(32).position(|it| it == last_kept.hash).unwrap();
    for at in [hash - 1, hash, hash + 31, hash + 32] {
        let damaged = [&sound[..at], &[sound[at] ^ 2], &sound[at + 1..]].concat();
        fs::write(site.path("cut-1"), damaged).unwrap();
        let name = format!("new-{at}");
        let mut node = patiently(Follower::start(&site.afresh(), site.node(&name))).await.unwrap();
        assert!(names_the_cuts_file(Follower::start(&site.afresh(), unconfirmed()).await), "at byte {at}");

        cut::install(&site.afresh(), &file).unwrap();
        assert!(matches!(until(&mut node, |_| false).await, Err(Error::Cut(_))));
        drop(node);
        let mut node = patiently(Follower::start(&site.afresh(), site.node(&name))).await.unwrap();
        until(&mut node, |it| it.state.term() == Term(1)).await.unwrap();
        assert_eq!(cut::check_installed(&site.afresh(), &site.path(&name)).unwrap(), Term(1));
    }
}

/// Bug 625. The cut drops the end of volume 0, and the same replica takes it.
#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_lacks_a_cuts_file_is_told_so() {
    let (site, running, _) = with_volumes(0).await;
    site.record("signer", site.fill().await).await;
    let (file, last_kept) = site.write_cut_with("signer", |_| ());
    let (unaware, auditor, end) = (site.afresh(), site.afresh(), site.amend(|_| ()).await);
    let progress = site.path("progress");
    assert!(audit::live(&auditor, Some(&progress)).await.unwrap().position >= end.position());
    site.stop_replica(&running).await;
    cut::install(&site.afresh(), &file).unwrap();
    let mut signer = site.follow(site.signer("signer")).await;
    tokio::spawn(async move { while signer.next().await.is_ok() {} });
    site.start_replica();
    site.state_at(last_kept.position + 5).await;

    let mut reader = follower::Reader::after(&unaware, &end, end.volume().parent.0);
    let (lack, words) = (unaware.lack(), "get the file cut-1");
    tokio::select! {
        block = reader.next() => panic!("{:?}", block.map(|it| it.height)),
        () = eventually(|| lack.borrow().contains(words)) => {}
    }
    let refusal = audit::live(&auditor, Some(&progress)).await.map(drop).unwrap_err().to_string();
    assert!(refusal.contains(words), "{refusal}");
}

/// Bug 511. Nothing leads to the cut any more, and only a later bookmark vouches for it.
#[tokio::test(flavor = "multi_thread")]
async fn a_start_without_a_cuts_file_keeps_no_node_from_taking_it() {
    let (site, _, thin) = with_a_full_and_a_thin_cut().await;
    let place = cut::install(&site.afresh(), &thin).unwrap();
    let mut signer = site.follow(site.signer("signer")).await;
    let after = until(&mut signer, |it| it.state.term() == Term(1)).await.unwrap();
    for folder in ["bookmarks", "archive"] {
        fs::remove_dir_all(site.path(folder)).unwrap();
    }
    site.federation.save_bookmark(&Snapshot { state: after.state, hash: after.hash }).unwrap();
    fs::remove_file(place).unwrap();

    let start = async || patiently(Follower::start(&site.afresh(), site.signer("restored"))).await;
    assert!(matches!(start().await, Err(Error::NoCutFile(_))));
    cut::install(&site.afresh(), &thin).unwrap();
    assert_eq!(start().await.unwrap().state().term(), Term(1));
}

/// As an earlier release did it.
#[tokio::test(flavor = "multi_thread")]
async fn archiving_and_pruning_beyond_a_cut_are_undone() {
    let (site, running, _) = with_volumes(0).await;
    site.record("signer", site.fill().await).await;
    let (file, last_kept) = site.write_cut_with("signer", |_| ());
    let end = site.amend(|_| ()).await.position();
    site.afresh().export(Some(end), &site.path("stale")).await.unwrap();
    fs::create_dir(site.path("archive")).unwrap();
    fs::copy(site.path("stale"), site.archive_file(0)).unwrap();
    site.stop_replica(&running).await;
    fs::write(site.path("b1/first-volume"), "2").unwrap();

    cut::install(&site.afresh(), &file).unwrap();
    let mut signer = site.follow(site.signer("signer")).await;
    tokio::spawn(async move { while signer.next().await.is_ok() {} });
    site.start_replica();
    site.state_at(last_kept.position + 5).await;
    assert!(
        fs::read(site.path("b1/first-volume")).unwrap().starts_with(b"1 "),
        "it has given up the new volume"
    );
    assert_eq!(site.afresh().archive(0).await.unwrap(), [site.archive_file(0)]);
    let report = audit::exports(&site.afresh(), &[site.archive_file(0)], None).unwrap();
    assert!(report.ok && report.position >= last_kept.position);

    flip_the_middle(site.archive_file(0));
    let damage = site.afresh().archive(0).await.unwrap_err().to_string();
    assert!(damage.contains("volume-00000.log"), "{damage}");
}

/// Only `early` has volume 0 and the start of volume 1. It has no snapshot, and nothing shows it that its anchor leads to the cut.
#[tokio::test(flavor = "multi_thread")]
async fn a_signer_that_takes_a_cut_across_a_gap_deletes_no_block_that_the_cut_may_keep() {
    let (site, _running, first) = with_volumes(1).await;
    site.record("early", first.position()).await;
    site.end_volume().await;
    site.record("late", site.fill().await).await;
    fs::remove_dir_all(site.path("early/snapshots")).unwrap();
    for volume in ["0", "1"] {
        fs::remove_dir_all(site.path("late/records").join(volume)).unwrap();
    }
    let own = site
        .snapshots("b1")
        .into_iter()
        .rfind(|it| it.position <= cut::freeze(&site.afresh(), &site.path("late")).unwrap().1.position)
        .unwrap();
    fs::create_dir(site.path("bookmarks")).unwrap();
    fs::copy(site.snapshot_path("b1", own), site.path(&format!("bookmarks/{own}"))).unwrap();
    cut::install(&site.afresh(), &site.write_cut_with("late", |_| ()).0).unwrap();

    let read = |node, volume| {
        Vec::from_iter(site.segments(node, volume).iter().flat_map(|it| fs::read(it).unwrap()))
    };
    let (finished, begun) = (read("early", 0), read("early", 1));
    assert!(!finished.is_empty() && !begun.is_empty());
    let mut early = site.follow(Options { anchored: true, ..site.node("early") }).await;
    until(&mut early, |it| it.state.term() == Term(1)).await.unwrap();
    assert!(read("early", 0) == finished, "it has deleted a finished volume");
    assert!(read("early/before-cut-1", 1) == begun, "it has deleted blocks that may be confirmed");
    assert!(read("early", 1).is_empty(), "its anchor may be of another branch");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_does_not_replace_a_longer_one_that_another_run_is_just_saving() {
    let (site, _running, founded) = with_volumes(0).await;
    let (out, federation) = (site.path("evidence"), site.afresh());
    let other = follower::Drafts::beside(&out).unwrap().alone().unwrap();
    site.afresh().export(Some(founded.position()), &other.file("longer")).await.unwrap();
    let longer = fs::read(other.file("longer")).unwrap();

    let mut shorter = std::pin::pin!(federation.export(Some(Position(1)), &out));
    assert!(timeout(Duration::from_secs(3), &mut shorter).await.is_err(), "it has not waited for the other");
    other.publish(&other.file("longer")).unwrap();
    drop(other);
    assert!(shorter.await.is_err_and(|error| error.to_string().contains("the new export lacks")));
    assert!(fs::read(&out).unwrap() == longer);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_with_a_part_of_a_volume_that_nobody_serves_keeps_that_and_prunes_on() {
    let (site, running, _) = with_volumes(3).await;
    site.stop_replica(&running).await;
    let log = site.engine("b1").log_folder(0);
    let index = fs::read(log.join("index")).unwrap()[..16].to_vec();
    let bytes = u64::from_be_bytes(*index.last_chunk().unwrap());
    fs::write(log.join("index"), index).unwrap();
    fs::File::options().write(true).open(log.join("blocks")).unwrap().set_len(bytes).unwrap();
    fs::create_dir(site.path("archive")).unwrap();
    fs::write(site.path("b1/ballast"), vec![1; 1 << 20]).unwrap();

    site.start_replica_as(limit(1));
    site.holdings_when(|it| it.first_kept == 2 && it.in_archive.contains(1) && it.in_archive.contains(2))
        .await;
    eventually(|| !site.engine("b1").has_blocks_of(1)).await;
    assert!(site.engine("b1").has_blocks_of(0), "it has deleted the last copy of those blocks");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_own_copy_has_rotted_archives_that_of_another() {
    let (site, _running, end) = with_volumes(2).await;
    Spare::start_as(&site, "b2", limit(100)).has_copied(&site, &end).await;
    flip_the_middle(site.engine("b2").log_folder(0).join("blocks"));
    fs::create_dir(site.path("archive")).unwrap();
    site.holdings_when(|it| it.in_archive.contains(0) && it.in_archive.contains(1)).await;
}

/// Each kind of byte rots: in a block, in a certificate, in a frame's length, and in the index.
#[tokio::test(flavor = "multi_thread")]
async fn a_rotten_copy_does_not_count_until_the_replica_has_mended_it_from_another() {
    let (site, running, end) = with_volumes(1).await;
    let spare = Spare::start(&site, "b2");
    spare.has_copied(&site, &end).await;
    spare.stop().await;
    site.stop_replica(&running).await;
    let [blocks, index] = ["blocks", "index"].map(|name| site.engine("b1").log_folder(0).join(name));
    let sound = [&blocks, &index].map(|file| fs::read(file).unwrap());
    let end_of = |height: usize| u64::from_be_bytes(sound[1].as_chunks().0[height - 1]) as usize;
    let [mut rotten, mut entries] = sound.clone();
    [20, end_of(1) + 3, end_of(3) - 1].into_iter().for_each(|place| rotten[place] ^= 1);
    entries[5 * 8 - 1] ^= 1;
    fs::write(&blocks, rotten).and_then(|()| fs::write(&index, entries)).unwrap();

    let running = site.start_replica();
    site.holdings_when(|it| !it.has(0)).await;
    site.stop_replica(&running).await;
    fs::write(site.path(follower::MIRRORS), &spare.card.client_address).unwrap();
    site.run_replica("b2", &spare.key, &spare.ports, |_| ());
    let mut at_the_spare = site.federation.cluster_of(&site.federation.volumes()[0]);
    at_the_spare.replicas[0].client_address.clone_from(&spare.card.client_address);
    patiently(bulletin::block_at(at_the_spare, 1)).await.unwrap();
    site.start_replica();
    eventually(|| [&blocks, &index].map(|file| fs::read(file).unwrap()) == sound).await;
    site.holdings_when(|it| it.has(0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_with_a_limit_replaces_a_rotten_file_of_its_archive() {
    let (site, running, _) = with_volumes(1).await;
    site.afresh().archive(0).await.unwrap();
    site.stop_replica(&running).await;
    flip_the_middle(site.archive_file(0));
    site.start_replica_as(limit(100));
    site.holdings_when(|it| it.in_archive.contains(0)).await;
    assert!(audit::exports(&site.afresh(), &[site.archive_file(0)], None).unwrap().ok);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_an_archive_reads_pruned_volumes_from_a_replicas() {
    let (site, end) = with_only_an_archive().await;
    site.holdings_when(|it| (0..3).all(|volume| it.in_archive.contains(volume))).await;
    fs::create_dir(site.path("afar")).unwrap();
    for name in ["genesis.toml", "balances"] {
        fs::copy(site.path(name), site.path("afar").join(name)).unwrap();
    }
    let afar = follower::Federation::load(site.path("afar/genesis.toml")).unwrap();
    let mut node = patiently(Follower::start(&afar, unconfirmed())).await.unwrap();
    let replayed = until(&mut node, |it| it.state.position() == end.position()).await.unwrap();
    assert!(replayed.state.snapshot() == end.snapshot());

    let [first, second] = [0, 1].map(|number| Arc::clone(&afar.volumes()[number]));
    let last = patiently(bulletin::block_at(afar.cluster_of(&first), second.base.0)).await.unwrap();
    assert_eq!(last.hash, second.parent.0);
}

/// Three volumes are in the archive, and nowhere else.
async fn with_only_an_archive() -> (Site, Arc<State>) {
    let (site, _running, end) = with_volumes(3).await;
    site.afresh().archive(0).await.unwrap();
    site.prune("b1").await.unwrap();
    site.holdings_when(|it| it.first_kept == 3).await;
    (site, end)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_with_a_limit_takes_back_only_the_archives_last_volume() {
    let (site, _) = with_only_an_archive().await;
    site.bookmark();
    Spare::start_as(&site, "b2", limit(100)).await_readiness(true).await;
    eventually(|| site.engine("b2").has_blocks_of(2)).await;
    assert_eq!([0, 1].map(|volume| site.engine("b2").has_blocks_of(volume)), [false; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_disk_without_a_limit_copies_each_volume_that_it_learns_of_from_the_archive() {
    let (site, end) = with_only_an_archive().await;
    Spare::start(&site, "b2").has_copied(&site, &end).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volume_that_nobody_has_keeps_no_older_one_from_being_copied() {
    let (site, running, _) = with_volumes(3).await;
    site.bookmark();
    site.stop_replica(&running).await;
    fs::remove_dir_all(site.engine("b1").log_folder(1)).unwrap();
    site.start_replica();
    Spare::start(&site, "b2").await_readiness(true).await;
    assert!(site.engine("b2").reaches(0, site.federation.volumes()[1].base.0));
}
