//! Nodes and audits whose state is not the one that the members attest.

use federation::{
    Amendment, Committee, FeeRate, Height, PlanNumber, Position, RULES, State, Statement,
    governance::{Action, Motion},
    settlement::{Observation, Report},
};
use follower::{Error, Federation, Options};

use crate::{
    member::Member,
    site::{Site, follow_until, until},
};

pub fn report(state: &State) -> Report {
    Report {
        position: state.position(),
        observation: Observation { tip: Height(0), fee_rate: Some(FeeRate::per_vb(1)) },
        relayed: PlanNumber(0),
        stuck: Vec::new(),
        watched: 1.into(),
        epochs: state.epoch_count(),
        blocks: Vec::new(),
        lost: None,
        attestation: state.attestation(),
        sheet: state.wanted_sheet(),
        unable: Vec::new(),
        replacement: None,
    }
}

/// The committee is of one, so its word is a threshold's.
async fn attest_another_state(site: &Site) -> Position {
    let mut report = report(&site.federation.unconfirmed_state().await.unwrap());
    report.attestation.fingerprint = [7; 4];
    site.say(&site.founder.identity, Statement::Report(report)).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_outvoted_node_stops_and_an_outvoted_audit_fails() {
    let site = Site::new();
    let _replica = site.corrupt_replica("b1");
    let founded = site.make_key(&site.founder).await;
    let mut follower = site.follow(site.node("n")).await;
    site.fill().await;
    follow_until(&mut follower, || !site.snapshots("n").is_empty()).await;
    let stale = site.snapshots("n")[0];
    site.say(&site.founder.identity, Statement::Report(report(&founded))).await;
    assert!(audit::live(&site.federation, None).await.unwrap().ok);

    let told = attest_another_state(&site).await;
    assert!(matches!(until(&mut follower, |_| false).await, Err(Error::Outvoted(at)) if at == told));
    assert!(!site.snapshots("n").contains(&stale));
    let audit = audit::live(&site.federation, None).await.unwrap();
    assert_eq!((audit.failure.unwrap().position, audit.differing), (told, vec!["founder".to_owned()]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_outvoted_member_keeps_following_so_that_it_can_report() {
    let site = Site::new();
    let _replica = site.corrupt_replica("b1");
    site.make_key(&site.founder).await;
    let identity = Some(site.founder.identity.clone());
    let mut member = site.follow(Options { identity, ..site.node("n") }).await;
    let told = attest_another_state(&site).await;
    let later = until(&mut member, |update| update.state.position() > told).await.unwrap();
    assert!(later.state.is_disputed());
}

#[tokio::test]
async fn a_genesis_file_of_other_rules_says_which_release_it_needs() {
    let site = Site::new();
    let text = std::fs::read_to_string(site.path("genesis.toml")).unwrap();
    let other = text.replace(&format!("rules = {RULES}"), "rules = 999");
    std::fs::write(site.path("other.toml"), other).unwrap();
    let error = Federation::load(site.path("other.toml")).unwrap_err().to_string();
    assert!(error.contains("says \"rules 999\""), "{error}");
}

/// Of two members, one disputes a state and does not outvote it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_audit_leaves_a_dispute_at_a_change_of_rules_to_the_next_release() {
    let (site, pair) = (Site::new(), ["one", "other"].map(Member::new));
    let _replica = site.corrupt_replica("b1");
    let motion = |state: &State, action| Motion {
        ceremony: state.newest_ceremony().id,
        expires: state.now() + 600_000,
        action,
    };
    let state = site.make_key(&site.founder).await;
    let committee =
        Committee::new(pair.iter().map(|it| it.committee.members[0].clone()).collect(), Some(2), None);
    let rotate = Action::Rotate { parent: state.active().unwrap().epoch, committee: committee.into() };
    let mut last = site.say(&site.founder.custodian, Statement::Propose(motion(&state, rotate))).await;
    while let Some(ceremony) = site.state_at(last).await.running_ceremony() {
        for (author, statement) in Member::together(&pair.each_ref(), ceremony) {
            last = site.say(&author.identity, statement).await;
        }
    }

    let (state, progress) = (site.state_at(last).await, site.path("progress"));
    let mut report = report(&state);
    report.attestation.fingerprint = [7; 4];
    site.say(&pair[1].identity, Statement::Report(report)).await;
    let at_the_end = audit::live(&site.federation, Some(&progress)).await.unwrap();
    assert!(at_the_end.failure.unwrap().reason.contains("other attest another state") && !progress.exists());

    let upgrade =
        motion(&state, Action::Amend(Amendment { rules: RULES.next(), ..state.amendment() }.into()));
    site.say(&pair[0].custodian, Statement::Propose(upgrade.clone())).await;
    site.say(&pair[1].custodian, Statement::Approve(upgrade.id())).await;
    assert!(site.state_when(|state| state.volume().number == 1).await.is_disputed());
    let outcome = audit::live(&site.afresh(), Some(&progress)).await;
    assert!(matches!(outcome, Err(Error::Rules(_))) && progress.exists(), "the audit is not handed over");
}
