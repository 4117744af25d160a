use std::time::Duration;

use federation::{Epoch, Key, Position, epochs::EpochState};

use super::*;
use crate::{
    answers::{advice, alarms, signers::Signers},
    testing,
};

const A_WHILE: Option<Duration> = Some(Duration::from_secs(7));

/// The verdict on a sound federation after this change, with the alarms that its doubts raise.
fn after(change: impl FnOnce(&mut Evidence)) -> Health {
    let (items, former, leaving, missing, unbounded) = Default::default();
    let (epoch, state) = (Epoch(0), EpochState::Active);
    let mut it = Evidence {
        alarms: Vec::new(),
        doubt: Doubt {
            lags: false,
            stalled_for: None,
            unconfirmed_for: None,
            silent: BTreeSet::new(),
            unbounded,

            cause: None,
        },
        deferral: None,
        shed: None,
        keys: vec![KeyMargin { epoch, state, members: 7, threshold: 5, able: 7, margin: 2, missing }],
        unable: BTreeSet::new(),
        replicas: Replicas {
            position: Position(1),
            items,
            former,
            leaving,
            history_at_risk: None,
            history_unproven: None,
            voting: 4,
            needed: 3,
            margin: 1,
        },
        slow: BTreeSet::new(),
        pace: Pace::default(),
        lacks_a_sponsor: false,
    };
    change(&mut it);
    let raised =
        alarms::raised(&testing::state(0, &[]), &no_signers(), &it.replicas, &it.doubt, &it.pace, false);
    it.alarms.splice(..0, raised);
    it.health()
}

fn no_signers() -> Signers {
    Signers::new(&testing::state(0, &[]), Default::default())
}

fn gist(health: Health) -> (HealthLevel, Intake, Option<i32>) {
    (health.level, health.requests, health.signer_margin)
}

#[test]
fn a_gateway_in_doubt_claims_neither_health_nor_a_margin() {
    assert_eq!(gist(after(|_| ())), (Healthy, Intake::Accepted, Some(2)));
    assert_eq!(gist(after(|it| it.doubt.lags = true)), (Unknown, Intake::Unknown, None));
    assert_eq!(after(|it| it.replicas.margin = -1).level, Unknown);

    let stalled = after(|it| (it.doubt.lags, it.doubt.stalled_for) = (true, A_WHILE));
    assert!(stalled.cause.contains("no new block for 7 s"), "{stalled:?}");
    assert_eq!(gist(stalled), (Critical, Intake::TurnedAway, None));
    assert_eq!(gist(after(|it| it.doubt.unconfirmed_for = A_WHILE)), (Critical, Intake::TurnedAway, None));
    assert_eq!(
        after(|it| (it.doubt.unconfirmed_for, it.keys[0].margin) = (A_WHILE, -1)).signer_margin,
        Some(-1)
    );
}

#[test]
fn whatever_turns_requests_away_shows_even_without_an_alarm() {
    assert_eq!(
        gist(after(|it| it.deferral = Some(Deferral::Short))),
        (Critical, Intake::TurnedAway, Some(2))
    );
    assert_eq!(
        gist(after(|it| it.deferral = Some(Deferral::Founding))),
        (Warning, Intake::TurnedAway, Some(2))
    );
    assert_eq!(gist(after(|it| it.shed = Some("busy".into()))), (Warning, Intake::SomeTurnedAway, Some(2)));
}

#[test]
fn slow_replicas_explain_a_lag_and_no_stall() {
    let limping = |it: &mut Evidence| {
        let b1 = serde_json::json!({
            "name": "b1", "address": "", "reachable": true, "voting": true, "slow": {"cause": "its disk is slow", "delay_ms": 2000},
            "idle_ms": 0, "waits_for": [], "no_link_to": [], "switch_off": "no", "switch_off_reason": "",
        });
        (it.replicas.items, it.doubt.lags) = (vec![serde_json::from_value(b1).unwrap()], true);
    };
    let slow = after(limping);
    assert_eq!((slow.level, &*slow.cause), (Warning, "Slow replicas: b1 (its disk is slow)."));
    let one_liar = after(|it| {
        limping(it);
        it.replicas.needed = 0;
    });
    assert_eq!(one_liar.level, Unknown);
    let stalled = after(|it| {
        limping(it);
        it.doubt.stalled_for = A_WHILE;
    });
    assert_eq!(stalled.level, Critical);
}

#[test]
fn founders_are_not_told_to_fill_a_reserve_that_has_no_address() {
    let health = after(|it| {
        let state = testing::state(0, &[(Key([1; 32]), 1_000)]);
        (it.alarms, it.deferral) = (
            alarms::raised(&state, &no_signers(), &it.replicas, &it.doubt, &it.pace, true),
            state.deferral(),
        );
        assert_eq!(it.alarms[0].code, "reserve_low");
    });
    assert_eq!(health.title, "Being founded");
}

#[test]
fn the_margin_is_that_of_the_weakest_key() {
    let health = after(|it| {
        it.keys.insert(0, KeyMargin { margin: 1, missing: vec!["s3".into()], ..it.keys[0].clone() })
    });
    assert_eq!((health.signer_margin, health.missing_signers), (Some(1), vec!["s3".into()]));
}

#[test]
fn every_alarm_says_what_to_do() {
    after(|it| {
        let state = testing::state(0, &[]);
        for (code, ..) in
            alarms::check(&state, &state.books(), &no_signers(), &it.replicas, &it.doubt, &it.pace)
        {
            assert!(advice::of(code, &no_signers()).is_some(), "{code} has no row in advice.rs");
        }
    });
}
