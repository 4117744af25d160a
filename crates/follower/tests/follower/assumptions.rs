//! What should still hold when more than f replicas fail. With one replica, f is 0.

use std::fs;

use federation::{
    Statement,
    governance::{Action, Motion},
};
use follower::{Error, Follower, snapshots::Snapshot};

use crate::{
    member::Member,
    site::{Site, patiently, unconfirmed, until},
    volumes::Spare,
};

/// The replica is gone, with its disk. The vote is carried by a cut, and the new replica then carries an ordinary one.
#[tokio::test(flavor = "multi_thread")]
async fn custodians_can_replace_more_than_f_replicas_that_are_lost() {
    let site = Site::new();
    let replica = site.corrupt_replica("lost");
    let founded = site.make_key(&site.founder).await.position();
    site.record("signer", founded).await;
    drop(replica);

    let spare = Spare::start(&site, "b2");
    let (file, last_kept) = site.write_cut_with("signer", |cut| cut.replicas = vec![spare.card.clone()]);
    // Only a replica that has a process of its own can start anew by itself.
    spare.stop().await;
    follower::cut::install(&site.afresh(), &file).unwrap();
    site.run_replica("b2", &spare.key, &spare.ports, |_| ());

    let mut follower = site.follow(site.signer("signer")).await;
    let state = until(&mut follower, |it| it.state.position() > last_kept.position + 1).await.unwrap().state;
    let (ceremony, expires) = (state.newest_ceremony().id, state.now() + 600_000);
    let motion = Motion { ceremony, expires, action: Action::Amend(state.amendment().into()) };
    let vote = Statement::Propose(motion.clone()).seal(&state, &site.founder.custodian);
    let federation = site.afresh();
    patiently(federation.unconfirmed_state()).await.unwrap();
    patiently(federation.writer().append(vote)).await.unwrap();
    let carried = until(&mut follower, |it| it.state.is_carried(&motion.id())).await.unwrap();
    assert_eq!(carried.state.volume().replicas, [spare.card]);
}

/// The founder has handed over. A thief then gets the founder's old keys and the replica's, and plays the log again.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a wiped node believes the forged history")]
async fn known_bug_52_old_custodian_keys_and_lying_replicas_forge_no_history() {
    let mut site = Site::new();
    let (heir, thief) = (Member::new("heir"), Member::new("thief"));
    let replica = site.corrupt_replica("true");
    site.make_key(&site.founder).await;
    let truth = site.hand_over(&heir).await;
    assert_eq!(truth.active().unwrap().committee.members[0].name, "heir");
    drop(replica);

    let _replica = site.corrupt_replica("forged");
    site.federation = site.afresh();
    site.writer = site.federation.writer();
    site.make_key(&site.founder).await;
    let forged = site.hand_over(&thief).await;

    let mut wiped = patiently(Follower::start(&site.afresh(), unconfirmed())).await.unwrap();
    let read = until(&mut wiped, |update| update.state.position() >= forged.position()).await;
    let is_fooled = read.is_ok_and(|it| it.state.active().unwrap().committee.members[0].name == "thief");
    assert!(!is_fooled, "a wiped node believes the forged history");
}

/// The remedy for the same attack.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_a_later_bookmark_halts_at_the_forged_history() {
    let mut site = Site::new();
    let replica = site.corrupt_replica("true");
    site.make_key(&site.founder).await;
    let handed_over = site.hand_over(&Member::new("heir")).await.position();
    let mut honest = site.follow(unconfirmed()).await;
    let truth = until(&mut honest, |update| update.state.position() >= handed_over).await.unwrap();
    drop((honest, replica));

    let _replica = site.corrupt_replica("forged");
    site.federation = site.afresh();
    site.writer = site.federation.writer();
    site.make_key(&site.founder).await;
    site.hand_over(&Member::new("thief")).await;
    site.state_when(|state| state.position() > truth.state.position()).await;

    let (checkpoint, bytes) = Snapshot { state: truth.state, hash: truth.hash }.encode();
    fs::create_dir(site.path("bookmarks")).unwrap();
    fs::write(site.path("bookmarks").join(checkpoint.to_string()), bytes).unwrap();
    let mut wiped = patiently(Follower::start(&site.afresh(), unconfirmed())).await.unwrap();
    assert!(matches!(until(&mut wiped, |_| true).await, Err(Error::Fork(_))), "it applied a forged block");
}
