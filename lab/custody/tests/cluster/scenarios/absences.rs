//! Members that are missing when they are needed: in a ceremony, in a sweep, or at their ledger node.

use std::fs;

use anyhow::{Context, Result};
use client::api::{Member, SwitchOff, Transaction, WithdrawalStatus};
use federation::{
    Epoch,
    ceremony::{AbortReason, Exclusion},
    settlement::Memo,
};
use harness::{Devnet, Options};
use tokio::{io::copy_bidirectional, net::TcpStream, task::JoinSet};

use super::{BLOCK_INTERVAL_MS, Scenario, eventually, with_spares};
use crate::CUSTODY;

impl Scenario {
    pub(super) async fn member(&self, name: &str) -> Result<Member> {
        self.api.member(name).await?.context("no such member")
    }

    /// Its epoch has retired. Nothing but a bequest may keep this member.
    pub(super) async fn assert_may_leave(&self, name: &str) -> Result<()> {
        let may_leave = async || {
            let member = self.member(name).await?;
            if member.switch_off == SwitchOff::ForGood {
                return Ok(Some(()));
            }
            assert!(member.switch_off_reason.contains("has yet to inherit"), "{member:?}");
            Ok(None)
        };
        eventually("its keys to be inherited", may_leave).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_dealers_are_excluded_and_still_get_their_shares() -> Result<()> {
    let (scenario, silent) = (Scenario::start(&with_spares(3)).await?, ["s6", "s7"]);
    scenario.kill(&silent).await?;
    let ceremony = scenario.rotate("s1-s7 --min-ready 5").await?;
    let excluded: Vec<_> =
        ceremony.excluded.iter().map(|it| (it.member.as_str(), it.reason.clone())).collect();
    // They are listed only if the ceremony was still waiting when their time was up. The history checker judges that.
    assert!(excluded.is_empty() || excluded == silent.map(|name| (name, Exclusion::Silent)), "{excluded:?}");
    assert_eq!(ceremony.counted, ["s1", "s2", "s3", "s4", "s5"]);
    assert_eq!(ceremony.ready, ceremony.counted);
    scenario.await_retirement().await?;

    for name in silent {
        scenario.devnet.start(name).await?;
        let has_proven = async || Ok(scenario.member(name).await?.proven.contains(&Epoch(1)).then_some(()));
        eventually("a late share proof", has_proven).await?;
    }
    scenario.kill(&["s1", "s2"]).await?;
    scenario.pays().await?;
    scenario.finish_with_all_paid().await
}

#[tokio::test(flavor = "multi_thread")]
async fn too_few_ready_members_abort_the_ceremony_and_withdrawals_never_notice() -> Result<()> {
    let scenario = Scenario::start(&with_spares(1).with("phase_deadline_ms", 6_000)).await?;
    scenario.kill(&["s5"]).await?;
    let before = scenario.api.status().await?;
    let ceremony = scenario.hold_ceremony("s1-s5 --min-ready 5").await?;
    assert_eq!((ceremony.abort_reason, ceremony.group_key), (Some(AbortReason::TooFewReady), None));
    assert_eq!(ceremony.failed, ["s5"]);
    assert!(ceremony.excluded.iter().any(|it| it.member == "s5" && it.reason == Exclusion::Silent));

    let after = scenario.api.status().await?;
    assert_eq!(
        (after.epoch, after.deposit_address, after.rotation),
        (before.epoch, before.deposit_address, None)
    );
    assert!(after.next_sequence > before.next_sequence && after.settled_height > before.settled_height);
    scenario.pays().await?;
    scenario.finish_with_all_paid().await
}

/// THORChain's vault q00t froze for two days, because its members left while it was being emptied.
#[tokio::test(flavor = "multi_thread")]
async fn thorchain_q00t_members_are_told_to_stay_until_their_key_is_empty() -> Result<()> {
    let scenario = Scenario::start(&with_spares(4).with("presence_ms", 8_000)).await?;
    scenario.ledger().mining(0).await?;
    scenario.rotate("s5-s8").await?;
    assert_ne!(scenario.member("s1").await?.switch_off, SwitchOff::ForGood);

    scenario.kill(&["s1"]).await?;
    let is_needed = async || Ok((scenario.member("s2").await?.switch_off == SwitchOff::No).then_some(()));
    eventually("s2 to be indispensable", is_needed).await?;
    scenario.kill(&["s2"]).await?;
    scenario.deposit(0, Memo::Reserve).await?;
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;
    scenario.await_alarm("key_frozen").await?;
    let names_both = |awaited: &[String]| ["s1", "s2"].iter().all(|name| awaited.iter().any(|it| it == name));
    let frozen =
        |status: &client::api::Status| status.rotation.as_ref().is_some_and(|it| names_both(&it.awaited));
    scenario.await_status("the absent to be named", frozen).await?;

    scenario.devnet.start("s2").await?;
    scenario.await_retirement().await?;
    scenario.assert_may_leave("s2").await?;
    scenario.pays().await?;
    scenario.finish().await.map(drop)
}

/// THORChain's vault mca3 was stuck for 35 hours, probably on members whose chain daemons had halted.
#[tokio::test(flavor = "multi_thread")]
async fn thorchain_mca3_a_member_whose_ledger_node_has_halted_shows_its_height() -> Result<()> {
    let (devnet, ports) = (Devnet::scratch(CUSTODY, &Options::quick())?, service::free_ports(1)?);
    let ledger = devnet.manifest().ledger.rsplit('@').next().unwrap().to_owned();
    let config = devnet.dir().join("s4/config.toml");
    fs::write(&config, fs::read_to_string(&config)?.replace(&ledger, &ports.address(0).to_string()))?;
    let daemon = tokio::spawn(relay(service::bind(ports.address(0))?, ledger));
    devnet.up().await?;
    let mut scenario = Scenario::idle(devnet).await?;
    scenario.open_for_business().await?;

    daemon.abort();
    let _cancelled = daemon.await;
    let halted_at = scenario.tip().await?;
    scenario.hand_over("s1-s4 --min-ready 3").await?;
    scenario.await_status("the others to go on", |status| status.tip > halted_at + 10).await?;
    assert!(scenario.member("s4").await?.tip.is_some_and(|tip| tip <= halted_at));
    assert!(scenario.member("s1").await?.tip > Some(halted_at));
    scenario.pays().await?;
    scenario.finish_with_all_paid().await
}

/// Stands in for one member's ledger node, until it is dropped.
pub(super) async fn relay(listener: tokio::net::TcpListener, ledger: String) {
    let mut connections = JoinSet::new();
    while let Ok((mut member, _)) = listener.accept().await {
        let ledger = ledger.clone();
        connections.spawn(async move {
            copy_bidirectional(&mut member, &mut TcpStream::connect(ledger).await?).await
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn custodians_let_later_payouts_pass_those_of_a_dead_committee() -> Result<()> {
    // A short backlog, since each stuck payout takes a vote.
    let options =
        with_spares(4).with("presence_ms", 8_000).with("max_backlog", 20).with("batch_interval_ms", 500);
    let scenario = Scenario::start(&options).await?;
    // The old key pays for as long as no block is mined. Its committee dies once it no longer confirms.
    scenario.ledger().mining(0).await?;
    scenario.rotate("s5-s8").await?;
    scenario
        .recorder
        .wait_for("the relief", |state| state.epoch_count() == 2 && state.confirmers().count() == 1)
        .await?;
    scenario.kill(&["s1", "s2"]).await?;
    scenario.await_status("payouts to fall behind", |status| status.deferral.is_some()).await?;
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;
    for _ in 0..40 {
        scenario.deposit(1, Memo::Reserve).await?;
    }
    scenario.listed(scenario.deposit(1, Memo::Account(super::new_account())).await?).await?;
    scenario.await_alarm("key_frozen").await?;
    // The alarm may come sooner, from survivors that have lost their peers. The key gets payouts until the dead are absent.
    let are_absent = async || {
        let members = scenario.api.members().await?.items;
        Ok(members.iter().all(|it| it.present != ["s1", "s2"].contains(&&*it.name)).then_some(()))
    };
    eventually("the dead to be absent", are_absent).await?;

    let is_stuck = |it: &Transaction| it.purpose == "payout" && it.signer == Epoch(0) && !it.broadcast;
    let stuck: Vec<_> = scenario.api.transactions().await?.items.into_iter().filter(is_stuck).collect();
    assert!(!stuck.is_empty());
    for payout in &stuck {
        scenario.command(&format!("devnet vote . pass --txid {}", payout.txid));
    }
    scenario.pays().await?;
    let query = client::api::WithdrawalQuery { limit: Some(1_000), ..Default::default() };
    let mut passed = scenario.api.withdrawals(&query).await?.items;
    passed.retain(|it| it.txid == stuck.last().map(|payout| payout.txid));
    assert_eq!(passed[0].status, WithdrawalStatus::Accepted, "a passed payout is neither paid nor refunded");

    scenario.devnet.start("s1").await?;
    scenario.follow(&passed[0], WithdrawalStatus::Settled).await?;
    scenario.await_retirement().await?;
    scenario.finish().await.map(drop)
}
