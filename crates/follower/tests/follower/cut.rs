//! Freezing a signer, and what a node does with a cut's file.

use std::{fs, path::PathBuf, sync::Arc};

use federation::{
    Digest, Position, Statement, Term,
    cut::{Cut, SignedCut, Stop},
};
use follower::{Doubt, Error, Follower, Options, anchor::Anchor, cut};

use crate::{
    dissent::report,
    member::Member,
    site::{Site, eventually, follow_until, patiently, unconfirmed, until},
    volumes::stop,
};

impl Site {
    pub fn signer(&self, name: &str) -> Options {
        Options { anchored: true, identity: Some(Arc::clone(&self.founder.identity)), ..self.node(name) }
    }

    /// Runs a signer of the founder's until it has passed this position.
    pub async fn record(&self, name: &str, position: Position) {
        until(&mut self.follow(self.signer(name)).await, |it| it.state.position() > position).await.unwrap();
        self.await_silence(name);
    }

    /// Freezes this signer, and writes the founder's cut at its anchor.
    fn write_cut(&self, name: &str) -> (PathBuf, Anchor) {
        self.write_cut_with(name, |_| ())
    }

    pub fn write_cut_with(&self, name: &str, edit: impl FnOnce(&mut Cut)) -> (PathBuf, Anchor) {
        let (federation, folder, Member { identity, custodian, .. }) =
            (self.afresh(), self.path(name), &self.founder);
        let ((term, anchor), key) = (cut::freeze(&federation, &folder).unwrap(), identity.public().into());
        let state = cut::state_at(&federation, &folder, key, anchor).unwrap().state;
        let stops = vec![Stop::sign(state.id(), term, anchor.position, Digest(anchor.hash), identity)];
        let mut cut = state.cut(&anchor.hash);
        edit(&mut cut);
        let signed = SignedCut { approvals: vec![cut.approve(state.id(), custodian)], cut, stops };
        cut::write(&federation, &folder, key, &signed, &self.path("proposed")).unwrap();
        (self.path("proposed"), anchor)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_signer_that_is_frozen_as_it_runs_acts_on_no_later_block_even_after_a_restart() {
    let site = Site::new();
    site.start_replica();
    for name in (0..8).map(|round| format!("signer-{round}")) {
        let options = || Options { anchored: true, ..site.node(&name) };
        let mut follower = site.follow(options()).await;
        let mut acted =
            until(&mut follower, |update| update.synced.is_some()).await.unwrap().state.position();
        let (term, anchor) = cut::freeze(&site.federation, &site.path(&name)).unwrap();
        for _run in 0..2 {
            let progress = follower.progress();
            follow_until(&mut follower, || progress.doubt() == Some(Doubt::Stopped(term + 1))).await;
            acted = acted.max(progress.newest().position());
            drop(follower);
            follower = site.follow(options()).await;
        }
        assert!(acted <= anchor.position, "it has stated {anchor:?}, and acted on {acted}");
    }
}

/// So no block of a dropped branch can make a node panic again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_of_a_dropped_branch_is_kept_or_applied_although_it_has_opened_a_volume() {
    let site = Site::new();
    let replica = site.start_replica();
    site.make_key(&site.founder).await;
    site.record("signer", site.fill().await).await;
    let (file, last_kept) = site.write_cut("signer");
    site.amend(|_| ()).await;
    site.record("ahead", site.fill().await).await;
    eventually(|| site.snapshots("ahead").iter().any(|it| it.position > last_kept.position)).await;
    stop(&replica, &site.federation.genesis.charter.replicas[0]).await;

    cut::install(&site.afresh(), &file).unwrap();
    let mut ahead = site.follow(site.signer("ahead")).await;
    assert!(ahead.state().position() <= last_kept.position && site.segments("ahead", 1).is_empty());
    let next = until(&mut ahead, |it| it.synced.is_some() || it.state.position() > last_kept.position)
        .await
        .unwrap();
    assert_eq!(
        (next.state.position(), next.state.term(), next.synced.is_some()),
        (last_kept.position + 1, Term(1), true)
    );

    site.start_replica();
    let later = until(&mut ahead, |it| it.state.position() > last_kept.position + 5).await.unwrap();
    site.assert_true(&later.state).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_audit_whose_end_a_cut_has_dropped_goes_on_from_a_confirmed_one_or_from_genesis() {
    let site = Site::new();
    let replica = site.start_replica();
    site.make_key(&site.founder).await;
    let audit = async |name| audit::live(&site.afresh(), Some(&site.path(name))).await.unwrap();
    let first = audit("regular").await;
    let attested = site.state_at(first.position).await;
    let said = site.say(&site.founder.identity, Statement::Report(report(&attested))).await;
    site.record("signer", said).await;
    let (file, last_kept) = site.write_cut("signer");
    site.state_at(last_kept.position + 3).await;
    for name in ["regular", "only"] {
        assert!(audit(name).await.position > last_kept.position);
    }
    stop(&replica, &site.federation.genesis.charter.replicas[0]).await;
    cut::install(&site.afresh(), &file).unwrap();
    site.start_replica();
    site.start_member("signer", &site.founder).await;
    for (name, from) in [("regular", first.position), ("only", Position(0))] {
        let report = audit(name).await;
        assert_eq!((&report.failure, report.continued_from, report.state.term()), (&None, from, Term(1)));
    }
}

/// A replica that has missed the cut can give a signer such records, as it fills a gap.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_signer_without_snapshots_replays_none_of_its_records_that_a_cut_has_dropped() {
    let site = Site::new();
    let replica = site.start_replica();
    site.record("signer", site.make_key(&site.founder).await.position()).await;
    let (file, last_kept) = site.write_cut("signer");
    site.record("ahead", last_kept.position + 2).await;
    stop(&replica, &site.federation.genesis.charter.replicas[0]).await;
    cut::install(&site.afresh(), &file).unwrap();
    site.record("signer", last_kept.position).await;

    for folder in ["signer/snapshots", "signer/records/0"] {
        fs::remove_dir_all(site.path(folder)).unwrap();
    }
    fs::rename(site.path("ahead/records/0"), site.path("signer/records/0")).unwrap();
    let mut signer = site.follow(site.signer("signer")).await;
    let next = until(&mut signer, |it| it.state.position() > last_kept.position).await.unwrap();
    assert_eq!(next.state.term(), Term(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_signer_whose_records_end_before_its_snapshot_gives_no_stop() {
    let site = Site::new();
    site.start_replica();
    let check = || cut::check_memory(&site.federation, &site.path("signer"));
    site.record("old", site.make_key(&site.founder).await.position()).await;
    let (old, mut signer) = (site.anchor_now("old").position, site.follow(site.signer("signer")).await);
    site.fill().await;
    let is_ahead = || site.snapshots("signer").iter().any(|it| it.position > old) && check().is_ok();
    follow_until(&mut signer, is_ahead).await;
    drop(signer);
    site.await_silence("signer");

    fs::remove_dir_all(site.path("signer/records")).unwrap();
    fs::rename(site.path("old/records"), site.path("signer/records")).unwrap();
    let refusal = check().unwrap_err().to_string();
    assert!(refusal.contains(&format!("but its records end at block {old}")), "{refusal}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_reads_on_in_the_cut_file_that_it_has_opened_when_another_takes_its_place() {
    let site = Site::new();
    let replica = site.corrupt_replica("b1");
    site.record("signer", site.make_key(&site.founder).await.position()).await;
    let (file, last_kept) = site.write_cut("signer");
    drop(replica);
    let place = cut::install(&site.afresh(), &file).unwrap();
    let federation = site.afresh();
    service::write_atomically(place, "other offsets").unwrap();
    let mut reader = follower::Reader::new(&federation);
    while patiently(reader.next()).await.unwrap().hash != last_kept.hash {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_takes_no_cut_from_a_committee_that_its_own_log_has_relieved() {
    let (site, heir) = (Site::new(), Member::new("heir"));
    let _replica = site.corrupt_replica("b1");
    let founded = site.make_key(&site.founder).await.position();
    site.record("retired", founded).await;
    let activated = site.hand_over(&heir).await;
    let relieved = site.say(&site.founder.identity, Statement::Report(report(&activated))).await;
    let options = || Options { anchored: true, ..site.node("witness") };
    let mut witness = site.follow(options()).await;
    until(&mut witness, |it| it.state.position() > relieved).await.unwrap();

    cut::install(&site.afresh(), &site.write_cut("retired").0).unwrap();
    for _run in 0..2 {
        let progress = witness.progress();
        let has_refused = || progress.doubt() == Some(Doubt::RefusedCut(Term(1)));
        let update = until(&mut witness, |it| it.synced.is_some() && has_refused()).await.unwrap();
        assert_eq!(update.state.term(), Term(0));
        drop(witness);
        witness = site.follow(options()).await;
    }
    // The file is sound, and only the relief tells against it.
    until(&mut site.follow(site.signer("retired")).await, |it| it.state.term() == Term(1)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cut_can_be_made_when_the_start_of_the_log_is_nowhere_to_be_had() {
    let site = Site::new();
    let replica = site.corrupt_replica("doomed");
    site.make_key(&site.founder).await;
    site.record("signer", site.fill().await).await;
    eventually(|| !site.snapshots("signer").is_empty()).await;
    site.record("signer", site.fill().await).await;
    let rotten_to = site.anchor_now("signer");
    site.record("signer", site.fill().await).await;
    eventually(|| site.snapshots("signer").iter().any(|it| it.position > rotten_to.position)).await;
    drop(replica);
    let segment = site.segments("signer", 0).remove(0);
    let mut bytes = fs::read(&segment).unwrap();
    bytes[100] ^= 1;
    fs::write(segment, bytes).unwrap();

    let (file, last_kept) = site.write_cut("signer");
    let mut federation = site.afresh();
    assert!(matches!(cut::install(&federation, &file), Err(Error::NoWayTo(_))));
    federation.borrow_snapshots(&site.path("signer"), site.founder.identity.public().into());
    let parent = cut::verify(&federation, &file).unwrap();
    let is_ancestor = |block| cut::is_ancestor(&federation, &site.path("signer"), block, &parent);
    assert!(is_ancestor(rotten_to) && !is_ancestor(Anchor { hash: [9; 32], ..rotten_to }));
    cut::install(&federation, &file).unwrap();
    site.start_replica();
    let mut new = site.follow(unconfirmed()).await;
    until(&mut new, |it| it.state.position() > last_kept.position + 5).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_file_is_not_installed_and_a_node_does_not_go_back_when_its_file_is_gone() {
    let site = Site::new();
    let _replica = site.corrupt_replica("b1");
    site.record("signer", site.make_key(&site.founder).await.position()).await;
    let (file, _) = site.write_cut("signer");
    let sound = fs::read(&file).unwrap();
    for place in (0..sound.len()).step_by(sound.len() / 100) {
        let mut flipped = sound.clone();
        flipped[place] ^= 1;
        for damaged in [&flipped, &sound[..place]] {
            fs::write(site.path("damaged"), damaged).unwrap();
            assert!(cut::install(&site.afresh(), &site.path("damaged")).is_err(), "at byte {place}");
        }
    }
    assert!(!site.path("cut-1").exists());

    let mut signer = site.follow(site.signer("signer")).await;
    cut::install(&site.afresh(), &file).unwrap();
    assert!(matches!(until(&mut signer, |_| false).await, Err(Error::Cut(_))));
    drop(signer);
    until(&mut site.follow(site.signer("signer")).await, |it| it.synced.is_some()).await.unwrap();
    fs::remove_file(site.path("cut-1")).unwrap();
    let start = patiently(Follower::start(&site.afresh(), site.signer("signer"))).await;
    assert!(matches!(start, Err(Error::NoCutFile(_))));
}
