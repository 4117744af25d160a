//! Audits of the live log, of its export, and of exports that someone has changed.

use std::{fs, time::Duration};

use client::api::EpochView;
use federation::{Checkpoint, Digest, Position, Statement};
use follower::{Error, Exported};

use crate::{
    member::Member,
    site::{Site, patiently, until},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_changed_or_shortened_export_fails_where_it_was_changed() {
    let (site, heir) = (Site::new(), Member::new("heir"));
    site.start_replica();
    site.make_key(&site.founder).await;
    let state = site.hand_over(&heir).await;
    let request = site.request(&site.depositor);
    let marked = Position(patiently(site.writer.append(request.clone())).await.unwrap());
    site.state_at(marked + 2).await;

    let file = site.path("export");
    let end = site.federation.export(None, &file).await.unwrap().position;
    let (whole, live) = (
        audit::exports(&site.federation, &[&file], None).unwrap(),
        audit::live(&site.federation, None).await.unwrap(),
    );
    assert!(whole.ok && live.ok && whole.position == end && live.position >= end);
    assert_eq!((&whole.epochs, &live.epochs), (&EpochView::all(&state), &whole.epochs));

    let bytes = fs::read(&file).unwrap();
    let fails_at = |bytes: &[u8]| {
        fs::write(&file, bytes).unwrap();
        let report = audit::exports(&site.federation, &[&file], None).unwrap();
        assert!(!report.ok);
        report.failure.unwrap().position
    };
    let flipped = |at: usize| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat();
    let at = bytes.windows(request.len()).position(|window| window == request).unwrap() + 50;
    assert_eq!((fails_at(&flipped(at)), fails_at(&bytes[..at])), (marked, marked));
    // No part of the file goes unchecked.
    for at in (0..64).chain((64..bytes.len()).step_by(bytes.len() / 100)) {
        fails_at(&flipped(at));
        fails_at(&bytes[..at]);
    }

    let too_far = site.federation.export(Some(end + 1_000_000), &site.path("other")).await;
    assert!(matches!(too_far, Err(Error::NotYetFinal { .. })));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_committee_that_signs_a_false_snapshot_is_found_out() {
    let site = Site::new();
    let _replica = site.corrupt_replica("b1");
    site.make_key(&site.founder).await;
    let lie = Checkpoint { position: Position(1), bytes: 1, digest: Digest([1; 32]) };
    let told = site.say(&site.founder.identity, Statement::Checkpoint(lie)).await;
    assert_eq!(audit::live(&site.federation, None).await.unwrap().failure.unwrap().position, told);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_audit_does_not_go_on_in_another_branch_that_starts_at_its_next_block() {
    let site = Site::new();
    let (progress, file) = (site.path("progress"), site.path("export"));
    let replica = site.corrupt_replica("one history");
    site.state_at(Position(3)).await;
    let audited = audit::live(&site.federation, Some(&progress)).await.unwrap().position;
    drop(replica);

    let _replica = site.corrupt_replica("another");
    site.state_at(audited + 2).await;
    let (cluster, next) = (site.federation.cluster(), audited.0 + 1);
    bulletin::export::write(&cluster, next..=next, &file, Duration::from_secs(60)).await.unwrap();
    let report = audit::exports(&site.federation, &[&file], Some(&progress)).unwrap();
    assert!(report.failure.is_some_and(|it| it.to_string().contains("audited before")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_is_called_confirmed_only_once_the_members_have_its_very_blocks() {
    let site = Site::new();
    site.start_replica();
    site.make_key(&site.founder).await;
    let exported = site.federation.export(None, &site.path("export")).await.unwrap();
    let first_answer_but = async |unwanted| loop {
        if let Some(last) = site.federation.confirmed_in(&exported).await.filter(|it| Some(*it) != unwanted) {
            break last;
        }
    };
    assert_eq!(patiently(first_answer_but(None)).await, Position(0));

    let mut member = site.follow(site.signer("founder")).await;
    until(&mut member, |update| update.state.position() > exported.position).await.unwrap();
    tokio::spawn(async move { while member.next().await.is_ok() {} });
    assert_eq!(patiently(first_answer_but(Some(Position(0)))).await, exported.position);
    assert_eq!(site.federation.confirmed_in(&Exported { hash: [9; 32], ..exported }).await, None);
}
