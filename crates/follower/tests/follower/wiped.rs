//! A node with an empty folder, among sources and former members that lie.

use std::{collections::BTreeMap, sync::Arc};

use axum::{Router, extract::Path, routing::get};
use federation::{
    Amount, Checkpoint, Key, Position, State, Statement, accounts::Accounts, genesis::BalancesFile,
};
use follower::{Options, snapshots::Snapshot};

use crate::{
    member::Member,
    site::{Site, patiently, unconfirmed, until},
};

/// A source that offers these files and one that it lacks, and answers any other name with `otherwise`.
pub async fn source(files: Vec<(Checkpoint, Vec<u8>)>, otherwise: Vec<u8>) -> String {
    let files: BTreeMap<_, _> = files.into_iter().map(|(name, bytes)| (name.to_string(), bytes)).collect();
    let list = files.keys().map(|name| format!("{name}\n")).collect::<String>();
    let list = format!("{list}{}-1-{}", u64::MAX, "00".repeat(32));
    let file = move |Path(name): Path<String>| async move { files.get(&name).cloned().unwrap_or(otherwise) };
    let routes = Router::new().route("/snapshots", get(async || list)).route("/snapshots/{name}", get(file));
    let ports = service::free_ports(1).unwrap();
    let (url, listener) = (format!("http://{}", ports.address(0)), service::bind(ports.address(0)).unwrap());
    tokio::spawn(async move { (axum::serve(listener, routes).await, ports) });
    url
}

/// Puts a member's word for a checkpoint on the log. A starting node reads only up to the head, so this waits for that.
pub async fn sign(site: &Site, member: &Member, checkpoint: Checkpoint) {
    let position = site.say(&member.identity, Statement::Checkpoint(checkpoint)).await;
    let cluster = site.federation.cluster();
    patiently(async { while cluster.certified_height().await < Some(position.0) {} }).await;
}

/// A state in which the depositor is rich, and which fits the certified block at `position` in every other way.
async fn invent(site: &Site, position: Position) -> (Checkpoint, Vec<u8>) {
    let rich = vec![(site.depositor.public().into(), Amount::MAX_MONEY)];
    let (described, bytes) = BalancesFile::encode("", rich).unwrap();
    let mut state = State::new(&site.federation.genesis, Accounts::opening(&described, &bytes[..]).unwrap());
    let block = bulletin::block_at(site.federation.cluster(), position.0).await.unwrap();
    (0..position.0)
        .for_each(|_| drop(state.apply(&block.hash, federation::Timestamp(block.timestamp_ms), 0, [])));
    Snapshot { state: Arc::new(state), hash: block.hash }.encode()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trust_in_the_founders_leads_through_a_handover_and_past_lying_sources() {
    let (site, heir) = (Site::new(), Member::new("heir"));
    site.start_replica();
    site.make_key(&site.founder).await;
    site.start_member("heir", &heir).await;
    site.hand_over(&heir).await;
    let signed = site.next_checkpoint_at_the_replica().await;

    let liar = source(vec![], invent(&site, signed.position).await.1).await;
    let flood = source(vec![], vec![0; 1 << 24]).await;
    let sources = [&*liar, &flood, "http://127.0.0.1:1", &site.replica_url()];
    let mut wiped = site.recover(site.node("wiped"), &sources).await.unwrap();
    let start = wiped.state().position();
    assert!(start >= signed.position);
    assert!(site.snapshots("wiped").iter().any(|kept| kept.position == start));
    site.assert_true(&until(&mut wiped, |update| update.caught_up).await.unwrap().state).await;

    let among_liars = site.recover(unconfirmed(), &[&liar, &flood]).await.unwrap();
    assert_eq!(among_liars.state().position(), Position(0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_retired_committee_cannot_vouch_even_with_its_word_on_the_log() {
    let (site, heir) = (Site::new(), Member::new("heir"));
    let _replica = site.corrupt_replica("b1");
    site.make_key(&site.founder).await;
    let handed_over = site.hand_over(&heir).await.position();
    let (name, bytes) = invent(&site, Position(handed_over.0 - 1)).await;
    sign(&site, &site.founder, name).await;

    let url = source(vec![(name, bytes)], vec![]).await;
    let start = async || site.recover(unconfirmed(), &[&url]).await.unwrap().state().position();
    assert_eq!(start().await, Position(0));
    // Only its author was wrong: from the active committee, the same word is taken.
    sign(&site, &heir, name).await;
    assert_eq!(start().await, name.position);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bookmark_takes_the_place_of_genesis() {
    let site = Site::new();
    site.start_replica();
    let key = site.make_key(&site.founder).await.active().unwrap().group_key;
    site.start_member("founder", &site.founder).await;
    let signed = site.next_checkpoint_at_the_replica().await;

    let url = site.replica_url();
    assert_eq!(site.start_by_bookmark(&url, Key([9; 32])).await, Position(0));
    let bookmark = site.federation.add_bookmark(&url, key).await.unwrap();
    assert!(bookmark.position >= signed.position);
    let mut new = site.follow(site.node("new")).await;
    assert_eq!(new.state().position(), bookmark.position);
    site.assert_true(&until(&mut new, |update| update.caught_up).await.unwrap().state).await;
    let indexed = Options { no_later_than: Some(Position(1)), ..unconfirmed() };
    assert_eq!(site.recover(indexed, &[&url]).await.unwrap().state().position(), Position(0));

    // An old bookmark leads through a handover to a newer snapshot, as genesis does.
    let heir = Member::new("heir");
    site.start_member("heir", &heir).await;
    site.hand_over(&heir).await;
    let later = site.next_checkpoint_at_the_replica().await;
    assert!(site.recover(unconfirmed(), &[&url]).await.unwrap().state().position() >= later.position);

    std::fs::write(site.path(&format!("bookmarks/{bookmark}")), "damaged").unwrap();
    assert_eq!(site.follow(unconfirmed()).await.state().position(), Position(0));
}

/// The true state with the first of each pair replaced by the second wherever it stands, and as its source would serve it.
async fn alter(site: &Site, state: &State, changes: &[(&[u8], &[u8])]) -> (Checkpoint, Vec<u8>) {
    let mut bytes = state.snapshot();
    for (true_bytes, false_bytes) in changes {
        let places: Vec<_> = (0..bytes.len()).filter(|at| bytes[*at..].starts_with(true_bytes)).collect();
        places.into_iter().for_each(|at| bytes[at..][..false_bytes.len()].copy_from_slice(false_bytes));
    }
    assert!(bytes != state.snapshot());
    let block = bulletin::block_at(site.federation.cluster(), state.position().0).await.unwrap();
    Snapshot { state: Arc::new(state.restore(&bytes).unwrap()), hash: block.hash }.encode()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_named_checkpoint_counts_only_once_the_keys_true_holders_have_signed_it() {
    let (site, forger) = (Site::new(), Member::new("founder"));
    let _replica = site.corrupt_replica("b1");
    let state = site.make_key(&site.founder).await;
    let group_key = state.active().unwrap().group_key;
    let starts = async |(checkpoint, bytes): (Checkpoint, Vec<u8>)| {
        let url = source(vec![(checkpoint, bytes)], vec![]).await;
        let fetched = site.recover(unconfirmed(), &[&url]).await.unwrap().state().position();
        [fetched, site.start_by_bookmark(&url, group_key).await]
    };

    // The forger puts itself in the founder's place, by its identity alone or by its whole card, and signs that.
    let [true_card, false_card] = [&site.founder, &forger].map(|member| &member.committee.members[0]);
    let encoded = |card| postcard::to_stdvec(card).unwrap();
    for forged in [
        alter(&site, &state, &[(&true_card.identity.0, &false_card.identity.0)]).await,
        alter(&site, &state, &[(&encoded(true_card), &encoded(false_card))]).await,
    ] {
        sign(&site, &forger, forged.0).await;
        assert_eq!(starts(forged).await, [Position(0); 2]);
    }

    let dealing = state.newest_ceremony().counted()[0].to_bytes();
    let (kept, end) = dealing.split_at(dealing.len() - 32);
    let digests = [&dealing, &[kept, &[1; 32]].concat()].map(|it| federation::ceremony::digest_of(it).0);
    let forged = alter(&site, &state, &[(end, &[1; 32]), (&digests[0], &digests[1])]).await;
    assert_eq!(starts(forged).await, [Position(0); 2]);

    // A true snapshot is no better until it is signed.
    let block = bulletin::block_at(site.federation.cluster(), state.position().0).await.unwrap();
    let genuine = Snapshot { state: Arc::clone(&state), hash: block.hash }.encode();
    assert_eq!(starts(genuine.clone()).await, [Position(0); 2]);
    sign(&site, &site.founder, genuine.0).await;
    assert_eq!(starts(genuine).await, [state.position(); 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_that_looks_for_a_snapshot_does_not_wait_for_ever_for_a_silent_log() {
    let site = Site::new();
    let command = site.recover(unconfirmed(), &[&source(vec![], vec![]).await]).await.unwrap();
    assert_eq!(command.state().position(), Position(0));
}
