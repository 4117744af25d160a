//! What should still hold when more than f replicas fail, and does not. With one replica, f is 0.

use std::{fs, time::Duration};

use federation::{
    Statement,
    governance::{Action, Motion},
};
use follower::{Error, snapshots::Snapshot};
use tokio::time::timeout;

use crate::{
    member::Member,
    site::{Site, patiently, unconfirmed, until},
};

/// Only the log can carry a vote, so not even all the custodians can end its volume and name other replicas.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the custodians' amendment is never carried")]
async fn known_bug_52_custodians_can_amend_once_more_than_f_replicas_are_lost() {
    let site = Site::new();
    let replica = site.corrupt_replica("lost");
    let state = site.make_key(&site.founder).await;
    drop(replica);

    let (ceremony, expires) = (state.newest_ceremony().id, state.now() + 600_000);
    let motion = Motion { ceremony, expires, action: Action::Amend(state.amendment().into()) };
    let vote = site.writer.append(Statement::Propose(motion).seal(&state, &site.founder.custodian));
    let outcome = timeout(Duration::from_secs(3), vote).await;
    assert!(matches!(outcome, Ok(Ok(_))), "the custodians' amendment is never carried");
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

    let mut wiped = patiently(follower::Follower::start(&site.afresh(), unconfirmed())).await.unwrap();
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
    let mut wiped = patiently(follower::Follower::start(&site.afresh(), unconfirmed())).await.unwrap();
    assert!(matches!(until(&mut wiped, |_| true).await, Err(Error::Fork(_))), "it applied a forged block");
}
