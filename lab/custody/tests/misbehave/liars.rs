//! 43-of-64 with 21 liars: every honest member is needed.

use std::collections::BTreeSet;

use anyhow::Result;
use federation::{
    Event,
    ceremony::{Ceremony, Exclusion, Phase},
};
use harness::{Devnet, History, Options, Recorder, Role, Rotation, evidence, load::Profile};

use crate::CUSTODY;

pub const LIARS: usize = 21;
const THRESHOLD: u16 = 43;

/// A funded federation of 64, whose first 21 members tell these lies between them.
pub async fn with_liars(coins: u64, lies: &[&[&str]]) -> Result<Devnet> {
    let devnet = Devnet::scratch(CUSTODY, &Options { signers: 64, coins, ..Options::default() })?;
    let signers = devnet.names(Role::Signer);
    for name in &signers {
        evidence::misbehave(&devnet, name, &[""; 0])?;
    }
    devnet.up().await?;
    for (name, lies) in signers[..LIARS].iter().zip(lies.iter().cycle()) {
        evidence::misbehave(&devnet, name, lies)?;
        devnet.restart(name).await?;
    }
    for name in &signers {
        devnet.await_ready(name).await?;
    }
    Ok(devnet)
}

/// Hands over under load, among liars. The checker holds the history to every promise, the two minutes of P4 among them.
async fn hand_over(coins: u64, lies: &[&[&str]]) -> Result<(Ceremony, History)> {
    let devnet = with_liars(coins, lies).await?;
    let recorder = Recorder::start(&devnet).await?;
    let load = recorder.load(Profile { seed: 1, ..Profile::default() }).await?;
    let rotation = devnet.rotate(&Rotation { min_ready: Some(THRESHOLD), ..Rotation::to("s1-s64")? }).await?;
    recorder.await_handover(&rotation).await?;
    load.stop().await;
    let history = evidence::complete(recorder.finish().await?, &devnet)?;
    assert_eq!(harness::check(&history), []);
    let longest_ms = harness::bench::handover::overall(&history).wait_max_ms;
    assert!(
        longest_ms <= harness::history::MAX_WAIT_MS as f64,
        "a request was refused, or waited {longest_ms} ms"
    );
    assert!(history.exchanges.len() > 100 && history.nonce_uses.len() as u64 > coins);

    let ceremony = Ceremony::clone(recorder.state().ceremony(rotation.ceremony).unwrap());
    let time_ms = |test: fn(&Event) -> bool| {
        history.events().filter(|(_, event)| test(event)).last().unwrap().0.time_us / 1_000
    };
    let activated_ms = time_ms(|event| matches!(event, Event::Activated { .. }));
    let keygen_ms = activated_ms - time_ms(|event| matches!(event, Event::CeremonyStarted { .. }));
    let retired_ms = time_ms(|event| matches!(event, Event::Retired { .. })) - activated_ms;
    eprintln!("activated after {keygen_ms} ms, retired {retired_ms} ms later, longest wait {longest_ms} ms");
    assert!(keygen_ms <= 3 * history.genesis.charter.params.phase_deadline_ms);

    assert!(matches!(&ceremony.phase, Phase::Activated { .. }));
    for (member, card) in ceremony.committee.iter().skip(LIARS) {
        assert!(ceremony.ready.contains_key(&member), "{} has not proven a share", card.name);
        assert!(!ceremony.excluded.contains_key(&member), "{} was blamed", card.name);
    }
    Ok((ceremony, history))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ceremony_with_21_silent_dealers_activates_within_three_deadlines() -> Result<()> {
    let (ceremony, _) = hand_over(2_000, &[&["silent"]]).await?;
    assert!(ceremony.dealings.keys().all(|dealer| usize::from(*dealer) >= LIARS));
    // They are listed only if the ceremony was still waiting when their time was up. The history checker judges that.
    let excluded: Vec<_> = ceremony.excluded.into_values().collect();
    assert!(excluded.is_empty() || excluded == vec![Exclusion::Silent; LIARS], "{excluded:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ceremony_with_21_lying_dealers_activates_within_three_deadlines() -> Result<()> {
    let lies: [&[&str]; 10] = [
        &["bad_shares", "withheld_proof"],
        &["bad_shares", "last_moment"],
        &["wrong_degree", "false_proof"],
        &["rogue_key", "withheld_proof"],
        &["copied_ephemeral_key", "false_proof"],
        &["replayed_dealing", "withheld_proof"],
        &["two_dealings", "withheld_proof"],
        &["false_complaints", "false_proof"],
        &["malformed_entries", "withheld_proof"],
        &["silent"],
    ];
    let (ceremony, _) = hand_over(2_000, &lies).await?;
    for reason in [Exclusion::InvalidDealing, Exclusion::BadShare] {
        assert!(ceremony.excluded.values().any(|it| *it == reason), "nobody is excluded for {reason:?}");
    }
    assert_ne!(ceremony.false_complainers, BTreeSet::new());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sweep_with_21_signers_that_stall_or_lie_ends_and_withdrawals_go_on() -> Result<()> {
    let lies: [&[&str]; 6] = [
        &["withheld_partials", "idle_coordinator"],
        &["bad_partials", "unplanned_spends"],
        &["slow_partials", "reused_nonces"],
        &["bad_partials", "false_reports"],
        &["withheld_partials"],
        &["bad_partials"],
    ];
    let (_, history) = hand_over(40_000, &lies).await?;
    assert!(!history.baits.is_empty(), "nobody answered a request without a mandate");
    Ok(())
}

/// The checker holds the order in which the ledger took the payouts against that of the withdrawals.
#[tokio::test(flavor = "multi_thread")]
async fn payouts_keep_their_order_among_21_members_who_would_change_it() -> Result<()> {
    hand_over(2_000, &[&["reordered_payouts"]]).await.map(drop)
}
