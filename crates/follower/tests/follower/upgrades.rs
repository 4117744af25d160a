//! Where a node or a command starts after a change of rules.

use std::{fs, path::Path, time::Duration};

use federation::{
    Amendment, Checkpoint, Entry, Params, Position, RULES, Rules, State, Statement, Term, Timestamp,
    cut::SignedCut, genesis::Charter,
};
use follower::{Doubt, Error, Federation, Follower, Options, snapshots::Snapshot};
use sha2::{Digest, Sha256};
use tokio::time::sleep;

use crate::{
    member::Member,
    site::{Site, eventually, follow_until, patiently, unconfirmed, until},
};

/// Saves a state as the release with these rules would. Its first byte is their version.
pub fn save(folder: &Path, state: &State, rules: Rules) {
    // From rules 4 on, the length of the credentials comes before the block's hash.
    let mut bytes = [state.snapshot(), vec![0; if rules.0 < 4 { 32 } else { 36 }]].concat();
    bytes[0] = rules.0.try_into().unwrap();
    let digest = federation::Digest(Sha256::digest(&bytes).into());
    let checkpoint = Checkpoint { position: state.position(), bytes: bytes.len() as u64, digest };
    fs::create_dir_all(folder).unwrap();
    fs::write(folder.join(checkpoint.to_string()), bytes).unwrap();
}

/// A node has a snapshot from before an upgrade, and there is a bookmark from after it.
async fn start_after_an_upgrade(from: Rules) -> Result<Follower, Error> {
    let site = Site::new();
    let charter = Charter { rules: from, ..site.federation.genesis.charter.clone() };
    fs::write(site.path("genesis.toml"), charter.to_toml()).unwrap();
    let federation = Federation::load(site.path("genesis.toml")).unwrap();
    let mut state = federation.opening_state().unwrap();
    state.apply(&[1; 32], Timestamp(1), 0, []);
    save(&site.path("node/snapshots"), &state, from);
    state.apply(&[2; 32], Timestamp(2), 0, []);
    let state = state.amended(&Amendment { rules: from.next(), ..state.amendment() });
    save(&site.path("bookmarks"), &state, from.next());
    patiently(Follower::start(&federation, site.node("node"))).await
}

#[tokio::test]
async fn a_node_that_was_down_through_an_upgrade_finds_its_bookmark_under_either_release() {
    let as_the_new = start_after_an_upgrade(Rules(RULES.0 - 1)).await;
    assert_eq!(as_the_new.unwrap().state().position(), Position(2));
    let as_the_old = start_after_an_upgrade(RULES).await;
    assert!(matches!(as_the_old, Err(Error::Rules(other)) if other.0 == RULES.next()));
}

/// Its peers may rejoin by other rules than it would.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_is_started_before_its_rules_are_in_force_starts_no_consensus() {
    let site = Site::new();
    let charter = Charter { rules: Rules(RULES.0 - 1), ..site.federation.genesis.charter.clone() };
    fs::write(site.path("genesis.toml"), charter.to_toml()).unwrap();
    let running = site.start_replica();
    eventually(|| running.is_finished()).await;
    assert!(site.path("b1/snapshots").exists(), "it has failed before it looked at the rules");
    assert!(!site.path("b1/bulletin").exists(), "it has opened the old volume");
}

#[tokio::test]
async fn a_command_starts_from_a_signers_own_snapshot_and_believes_and_deletes_no_other() {
    let (site, stranger) = (Site::new(), Member::new("stranger"));
    let (mut state, mut federation) = (site.federation.opening_state().unwrap(), site.afresh());
    for author in [&site.founder, &stranger] {
        state.apply(&[1; 32], Timestamp(1), 0, []);
        let snapshot = Snapshot { state: state.clone().into(), hash: [1; 32] };
        snapshot.save_as_signer(&site.path("signer"), &author.identity).unwrap();
    }
    for folder in ["lost", "signer"] {
        federation.borrow_snapshots(&site.path(folder), site.founder.identity.public().into());
    }
    let command = patiently(Follower::start(&federation, unconfirmed())).await.unwrap();
    assert_eq!((command.state().position(), site.snapshots("signer").len()), (Position(1), 2));
}

/// So it is with a gateway that has lost its index.
#[tokio::test(flavor = "multi_thread")]
async fn the_snapshot_for_the_next_release_is_kept_although_there_are_later_ones() {
    let site = Site::new();
    let _replica = site.corrupt_replica("b1");
    site.make_key(&site.founder).await;
    let end = site.amend(|it| it.rules = RULES.next()).await;
    let options = Options { no_later_than: Some(Position(0)), ..site.node("gateway") };
    let mut later = State::clone(&end);
    for _ in 0..3 {
        later.apply(&[1; 32], later.now(), 0, []);
        save(&site.path("gateway/snapshots"), &later, RULES.next());
    }
    let stopped = until(&mut Follower::start(&site.afresh(), options).await.unwrap(), |_| false).await;
    assert!(matches!(stopped, Err(Error::Rules(_))));
    assert!(site.snapshots("gateway").iter().any(|it| it.position == end.position()));
}

/// After an upgrade the `motion` commands need a bookmark, and only the active key can vouch for one.
#[tokio::test(flavor = "multi_thread")]
async fn a_bookmark_can_be_made_soon_after_a_rotation() {
    let (site, heir) =
        (Site::with(Params { phase_deadline_ms: 90_000, ..Params::default() }), Member::new("heir"));
    site.start_replica();
    site.make_key(&site.founder).await;
    site.start_member("founder", &site.founder).await;
    site.start_member("heir", &heir).await;
    site.amend(|_| ()).await;
    eventually(|| !site.snapshots("b1").is_empty()).await;
    let state = site.hand_over(&heir).await;
    let active = state.active().unwrap();
    let bookmark = patiently(async {
        loop {
            match site.afresh().add_bookmark(&site.replica_url(), active.group_key).await {
                Ok(bookmark) => break bookmark,
                Err(_) => sleep(Duration::from_millis(200)).await,
            }
        }
    });
    assert_eq!(bookmark.await.position, active.activated_at, "the new key has signed no snapshot at once");
}

/// Bug 444.
#[tokio::test(flavor = "multi_thread")]
async fn a_cut_that_drops_an_unconfirmed_upgrade_has_a_node_go_back_to_the_earlier_release() {
    let (site, earlier) = (Site::new(), Rules(RULES.0 - 1));
    let charter = Charter { rules: earlier, ..site.federation.genesis.charter.clone() };
    fs::write(site.path("genesis.toml"), charter.to_toml()).unwrap();
    let mut state = site.afresh().opening_state().unwrap();
    state.apply(&[1; 32], Timestamp(1), 0, []);
    while let Some(ceremony) = state.running_ceremony() {
        let open = |it: Statement| Entry::open(&it.seal(&state, &site.founder.identity), state.id()).unwrap();
        let entries = Vec::from_iter(site.founder.statements(ceremony).into_iter().map(open));
        state.apply(&[1; 32], state.now() + 1, 0, &entries);
    }
    let cut = state.cut(&[1; 32]);
    state.apply(&[2; 32], state.now() + 1, 0, []);
    let upgraded = state.amended(&Amendment { rules: RULES, ..state.amendment() });
    save(&site.path("node/snapshots"), &upgraded, RULES);
    let mut node = patiently(Follower::start(&site.afresh(), site.node("node"))).await.unwrap();

    let put = |approver: &Member| {
        let approvals = vec![cut.approve(state.id(), &approver.custodian)];
        let signed = SignedCut { cut: cut.clone(), stops: Vec::new(), approvals }.to_bytes();
        let file = [&b"custody-cut-v1\n\0"[..], &(signed.len() as u32).to_be_bytes(), &signed, &[0]].concat();
        service::write_atomically(site.path("cut-1"), file).unwrap();
    };
    put(&Member::new("stranger"));
    let progress = node.progress();
    follow_until(&mut node, || progress.doubt() == Some(Doubt::RefusedCut(Term(1)))).await;
    put(&site.founder);
    assert!(matches!(until(&mut node, |_| false).await, Err(Error::Rules(other)) if other.0 == earlier));
}
