//! Whatever all the replicas do, no answer is ever contradicted, since a block counts only once the members have it.

mod clients;
mod cuts;
mod replicas;

use std::time::Duration;

use anyhow::Result;
use client::api::SignedRequest;
use clients::Clients;
use federation::{Amount, Epoch};
use harness::{Devnet, Options, PATIENCE, Role, Rotation, devnet::Metrics, eventually};
use ledger::sim::nobody;
use replicas::{Backup, PeerLinks};
use tokio::{task::block_in_place, time::sleep};

use crate::{CUSTODY, json};

const OLD: [&str; 4] = ["s1", "s2", "s3", "s4"];
const NEW: [&str; 4] = ["s5", "s6", "s7", "s8"];

fn names(names: &[&str]) -> Vec<String> {
    names.iter().map(ToString::to_string).collect()
}

async fn under_load(spares: u16) -> Result<(Devnet, Clients)> {
    let options = Options { gateways: 2, spares, ..Options::quick() }.with("presence_ms", 6_000);
    let devnet = Devnet::temporary(CUSTODY, &options).await?;
    let clients = Clients::start(&devnet)?;
    clients.are_served_by(0).await?;
    Ok((devnet, clients))
}

async fn await_alarm(devnet: &Devnet, gateway: usize, code: &str, words: &str) -> Result<()> {
    let is_raised = async || {
        let alarms = devnet.gateway(gateway).early_alarms().await.map_or(Vec::new(), |list| list.items);
        Ok(alarms.iter().any(|it| it.code == code && it.message.contains(words)).then_some(()))
    };
    eventually(&format!("the alarm {code} to say {words:?}"), is_raised).await
}

async fn await_metric(devnet: &Devnet, node: &str, name: &str, least: f64) -> Result<f64> {
    let read =
        async || anyhow::Ok(Metrics::of(devnet.node(node)?).await.ok().and_then(|all| all.value(name)));
    eventually(&format!("{name} of {node}"), async || Ok(read().await?.filter(|it: &f64| *it >= least))).await
}

/// Returns once the new committee is active. The ledger is paused, so the handover lasts until it is resumed.
async fn begin_handover(devnet: &Devnet) -> Result<()> {
    devnet.pause("ledger")?;
    devnet.rotate(&Rotation::to("s5-s8")?).await?;
    let is_active =
        async || Ok(devnet.gateway(0).status().await.ok().filter(|it| it.epoch == Some(Epoch(1))));
    assert!(!eventually("the activation", is_active).await?.sweeps.is_empty());
    Ok(())
}

/// Waits until only this epoch is left.
async fn await_handover(devnet: &Devnet, epoch: u64) -> Result<()> {
    let is_done = async || {
        let status = devnet.gateway(0).status().await.ok();
        Ok(status.filter(|it| it.epoch == Some(Epoch(epoch)) && it.sweeps.is_empty()).map(drop))
    };
    eventually("the handover", is_done).await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_is_lost_when_all_replicas_are_rolled_back_and_then_all_are_wiped() -> Result<()> {
    let (devnet, clients) = under_load(0).await?;
    let backup = Backup::take(&devnet, || Ok(()))?;
    clients.are_served_by(0).await?;
    backup.restore()?;
    clients.are_served_by(0).await?;

    // Nobody is left running who could remind the replicas of anything.
    let all = [Role::Bulletin, Role::Signer, Role::Gateway].map(|role| devnet.names(role)).concat();
    devnet.kill_together(&all)?;
    for name in devnet.names(Role::Bulletin).iter().chain(&names(&["g2"])) {
        devnet.wipe(name).await?;
    }
    devnet.start_together(&all)?;
    clients.are_served_by(1).await?;
    clients.finish(&devnet).await
}

#[tokio::test(flavor = "multi_thread")]
async fn after_each_power_cut_payouts_resume_once_the_missing_nodes_are_waived() -> Result<()> {
    let (devnet, clients) = under_load(0).await?;
    let running = devnet.processes().into_iter().filter(|(node, _)| node.role != Role::Ledger);
    let all: Vec<_> = running.map(|(node, _)| node.name.clone()).collect();
    let cuts =
        [(&["b1"][..], None, "b1"), (&["b2", "s2"], None, "b2, signer s2"), (&["b3"], Some("b4"), "b3")];
    for (missing, wiped, awaited) in cuts {
        devnet.kill_together(&all)?;
        if let Some(name) = wiped {
            devnet.wipe(name).await?;
        }
        let back = all.iter().filter(|name| !missing.contains(&name.as_str()));
        devnet.start_together(&Vec::from_iter(back.cloned()))?;
        let replicas = devnet.names(Role::Bulletin).into_iter().filter(|name| name != missing[0]);
        devnet.waive(&Vec::from_iter(replicas), awaited).await?;
        clients.are_served_by(0).await?;
        clients.are_served_by(1).await?;
    }
    clients.finish(&devnet).await
}

#[tokio::test(flavor = "multi_thread")]
async fn all_replicas_are_rolled_back_across_a_handover_between_disjoint_committees() -> Result<()> {
    let (devnet, clients) = under_load(4).await?;
    let backup = Backup::take(&devnet, || Ok(()))?;
    devnet.rotate(&Rotation::to("s5-s8")?).await?;
    let is_active =
        async || Ok(devnet.gateway(0).status().await.ok().filter(|it| it.epoch == Some(Epoch(1))));
    eventually("the activation", is_active).await?;
    backup.restore()?;
    clients.are_served_by(1).await?;
    await_handover(&devnet, 1).await?;
    devnet.kill_together(&names(&OLD))?;
    clients.are_served_by(0).await?;
    clients.finish(&devnet).await
}

#[tokio::test(flavor = "multi_thread")]
async fn all_replicas_are_wiped_in_a_handover_between_disjoint_committees() -> Result<()> {
    let (devnet, clients) = under_load(4).await?;
    begin_handover(&devnet).await?;
    let replicas = devnet.names(Role::Bulletin);
    devnet.kill_together(&replicas)?;
    for replica in &replicas {
        devnet.wipe(replica).await?;
    }
    devnet.start_together(&replicas)?;
    devnet.resume("ledger")?;
    clients.are_served_by(1).await?;
    await_handover(&devnet, 1).await?;
    devnet.kill_together(&names(&OLD))?;
    clients.are_served_by(0).await?;
    clients.finish(&devnet).await
}

#[tokio::test(flavor = "multi_thread")]
async fn when_all_replicas_run_twice_only_the_branch_with_a_quorum_answers() -> Result<()> {
    let (devnet, clients) = under_load(0).await?;
    let twins = Backup::take(&devnet, || devnet.kill_together(&names(&["s4"])))?.run_too()?;
    twins.deceive(&devnet).await?;
    twins.attract(&devnet, "s4")?;
    devnet.start("s4").await?;
    // A new gateway, which has seen nothing of either branch.
    devnet.wipe("g2").await?;
    twins.attract(&devnet, "g2")?;
    devnet.start("g2").await?;
    await_alarm(&devnet, 1, "unconfirmed", "It takes 3 of 4 signers. Absent: s1, s2, s3.").await?;
    clients.are_served_by(0).await?;

    // The gateway has shown nothing of the losing branch, and so can leave it. The signer cannot, and says so.
    drop(twins);
    for node in ["s4", "g2"] {
        replicas::release(&devnet, node)?;
        devnet.restart(node).await?;
    }
    clients.are_served_by(1).await?;
    await_metric(&devnet, "s4", "signer_log_forked", 1.0).await?;
    devnet.wipe("s4").await?;
    devnet.start("s4").await?;
    devnet.kill("s1").await?;
    clients.are_served_by(0).await?;
    clients.finish(&devnet).await
}

/// The new committee makes its key on one branch, and the old one carries on with the other. Each is a threshold.
#[tokio::test(flavor = "multi_thread")]
async fn a_new_committee_cannot_take_over_on_a_branch_that_the_old_one_lacks() -> Result<()> {
    let (devnet, clients) = under_load(4).await?;
    devnet.kill_together(&names(&NEW))?;
    devnet.rotate(&Rotation::to("s5-s8")?).await?;
    let twins = Backup::take(&devnet, || Ok(()))?.run_too()?;
    devnet.wipe("g2").await?;
    for node in NEW.into_iter().chain(["g2"]) {
        twins.attract(&devnet, node)?;
        devnet.start(node).await?;
    }
    // The ceremony's deadlines run on as soon as the twins vote.
    for node in NEW {
        await_metric(&devnet, node, "follower_position", 1.0).await?;
    }
    twins.deceive(&devnet).await?;
    replicas::let_catch_up(&devnet, &twins.cluster(&devnet)?, &NEW, &OLD).await?;
    let both = "It takes 3 of 4 signers. Absent: s1, s2, s3, s4. It takes 3 of 4 signers.";
    await_alarm(&devnet, 1, "unconfirmed", both).await?;
    clients.are_served_by(0).await?;
    assert!(devnet.gateway(1).epochs().await.unwrap_err().is_catching_up());

    drop(twins);
    for node in NEW.into_iter().chain(["g2"]) {
        replicas::release(&devnet, node)?;
        if node != "g2" {
            devnet.wipe(node).await?;
        }
        devnet.restart(node).await?;
    }
    clients.are_served_by(1).await?;
    // On the winning branch the ceremony has aborted, or ends now.
    let has_ended = async || Ok(devnet.gateway(0).status().await.ok().filter(|it| it.rotation.is_none()));
    if eventually("the ceremony to end", has_ended).await?.epoch == Some(Epoch(0)) {
        for node in NEW {
            devnet.await_ready(node).await?;
        }
        devnet.rotate(&Rotation::to("s5-s8")?).await?;
    }
    await_handover(&devnet, 1).await?;
    clients.are_served_by(0).await?;
    clients.finish(&devnet).await
}

#[tokio::test(flavor = "multi_thread")]
async fn with_too_few_signers_nothing_is_acknowledged_until_they_return() -> Result<()> {
    let (devnet, clients) = under_load(0).await?;
    let (gateway, depositors) = (devnet.gateway(0), devnet.depositors()?);
    devnet.kill_together(&names(&["s3", "s4"]))?;
    // They confirmed no block that was made after this.
    let last = devnet.federation().unconfirmed_state().await?.position();
    let amount = Amount::from_sat(1);
    let request =
        SignedRequest::new(&devnet.federation().genesis.id, &depositors.secret(20), &nobody(), amount, None);
    assert!(gateway.withdraw_at(0, &request).await.unwrap_err().is_undecided(), "a refusal is an answer too");

    await_alarm(&devnet, 0, "unconfirmed", "Absent: s3, s4.").await?;
    await_alarm(&devnet, 0, "key_frozen", "s3, s4").await?;
    assert!(gateway.alarms().await?.items.iter().all(|alarm| alarm.code != "log_stalled"));
    await_metric(&devnet, "g1", "gateway_unconfirmed", 1.0).await?;
    let status = gateway.status().await?;
    assert!(status.unconfirmed_ms.is_some() && !status.caught_up && status.position <= last, "{status:#?}");
    let members = gateway.members().await?;
    assert!(members.unconfirmed && members.position > last, "{members:#?}");
    assert!(gateway.account(&depositors.account(0)).await.unwrap_err().is_catching_up());
    assert!(gateway.withdrawal(&request.account, request.id).await.unwrap_err().is_catching_up());

    let vote = |line: &str| block_in_place(|| json(&mut devnet.custody(&Vec::from_iter(line.split(' ')))));
    let config = devnet.node("s1")?.command.last().unwrap().clone();
    let paused = vote(&format!("pause --config {config}"));
    assert_eq!((&paused["votes"][0], &paused["confirmed"]), (&"s1".into(), &false.into()), "{paused:#}");

    // Nor does a gateway that starts now take the log's word.
    devnet.restart("g2").await?;
    await_alarm(&devnet, 1, "unconfirmed", "Absent: s3, s4.").await?;
    assert!(devnet.gateway(1).withdraw_at(0, &request).await.unwrap_err().is_undecided());
    sleep(Duration::from_secs(1)).await;
    assert!(clients.acknowledged_up_to(0).max(clients.acknowledged_up_to(1)) <= last);

    devnet.start("s3").await?;
    clients.are_served_by(0).await?;
    clients.are_served_by(1).await?;
    assert_eq!(gateway.withdraw(&request, PATIENCE).await.unwrap_err().problem().unwrap().code, "dust");
    assert_eq!(vote(&format!("pause --withdraw --config {config}"))["confirmed"], true);
    clients.finish(&devnet).await
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_go_on_while_blocks_are_twenty_seconds_apart() -> Result<()> {
    let devnet = Devnet::scratch(CUSTODY, &Options { gateways: 2, ..Options::quick() })?;
    let links = PeerLinks::insert(&devnet)?;
    devnet.up().await?;
    let clients = Clients::start(&devnet)?;
    clients.are_served_by(0).await?;
    let (gateway, account) = (devnet.gateway(0), devnet.depositors()?.account(0));
    links.set_open(false);
    let is_far_apart =
        async || Ok(gateway.status().await.ok().filter(|it| it.log_stalled_ms >= Some(20_000)));
    let position = eventually("the log to stand still", is_far_apart).await?.position;
    await_alarm(&devnet, 0, "log_stalled", "").await?;
    for gateway in [devnet.gateway(0), devnet.gateway(1)] {
        let read = eventually("a balance", async || Ok(gateway.account(&account).await.ok())).await?;
        assert_eq!(read.position, position);
    }
    assert!(position >= clients.acknowledged_up_to(0).max(clients.acknowledged_up_to(1)));
    links.set_open(true);
    clients.are_served_by(0).await?;
    clients.finish(&devnet).await
}
