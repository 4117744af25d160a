//! P3 at its edges: the end of the grace window, long-retired addresses, and the federation's own outputs.

use std::collections::HashSet;

use anyhow::{Context, Result};
use bitcoin::{Amount, OutPoint, TxOut};
use client::api::{DepositStatus, SwitchOff, WithdrawalStatus};
use federation::{Epoch, deposits::HoldReason, settlement::Memo};
use harness::{Answer, Options};
use keys::{KeyFile, Passphrase, SignerKeys, WorkFactor};
use ledger::Wallet;
use ledger::sim::nobody;

use super::{BLOCK_INTERVAL_MS, DEPOSIT, Scenario, new_account, with_spares};

/// The window's last block and the one after it change places, a block short of the confirmation depth.
#[tokio::test(flavor = "multi_thread")]
async fn a_reorganisation_moves_deposits_into_and_out_of_the_grace_window() -> Result<()> {
    let (scenario, account) = (Scenario::start(&with_spares(1)).await?, new_account());
    let ledger = scenario.ledger().client();
    scenario.ledger().mining(0).await?;
    scenario.rotate("s2-s5").await?;
    // A block that is mined before the members have given their tips may extend the window.
    let have_given_tips = |state: &federation::State| {
        let mut members = state.active().into_iter().flat_map(|active| &active.committee.members);
        members.all(|card| state.heard(&card.identity).is_some_and(|heard| heard.report.epochs == 2))
    };
    scenario.recorder.wait_for("the members' tips", have_given_tips).await?;
    let last = scenario.epoch(0).await?.last_grace_height.context("the window opens at activation")?;
    assert_eq!(last, scenario.tip().await? + scenario.recorder.state().params().grace_blocks);
    scenario.mine(last.since(scenario.tip().await?) - 1).await?;

    let pay = async |epoch| scenario.payment(epoch, Memo::Account(account)).await;
    let (pushed_out, pulled_in) = ([pay(0).await?, pay(1).await?], [pay(0).await?, pay(1).await?]);
    let first = ledger.generate_block(&nobody(), &pushed_out).await?;
    ledger.generate_block(&nobody(), &pulled_in).await?;
    scenario.await_status("the members to see both blocks", |status| status.tip == last + 1).await?;
    assert_eq!(scenario.balance(account).await?, Amount::ZERO);
    ledger.invalidate_block(first).await?;
    ledger.generate_block(&nobody(), &pulled_in).await?;
    ledger.generate_block(&nobody(), &pushed_out).await?;
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;

    for (payment, height, reason) in [
        (&pulled_in[0], last, None),
        (&pulled_in[1], last, None),
        (&pushed_out[0], last + 1, Some(HoldReason::Late)),
        (&pushed_out[1], last + 1, None),
    ] {
        let deposit = scenario.listed(OutPoint::new(payment.compute_txid(), 0)).await?;
        assert_eq!((deposit.height, deposit.reason), (height, reason), "{deposit:#?}");
        assert_eq!(deposit.status == DepositStatus::Held, reason.is_some());
    }
    scenario.await_retirement().await?;
    assert_eq!(scenario.balance(account).await?, DEPOSIT * 3);
    scenario.finish().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_three_epochs_old_is_reported_and_credited_only_by_a_vote() -> Result<()> {
    let (scenario, account) =
        (Scenario::start(&Options::quick().with("grace_blocks", 2)).await?, new_account());
    for _ in 0..3 {
        scenario.hand_over("s1-s4").await?;
    }
    let coin = scenario.deposit(0, Memo::Account(account)).await?;
    let held = scenario.listed(coin).await?;
    assert_eq!((held.status, held.reason), (DepositStatus::Held, Some(HoldReason::Late)));
    assert_eq!((held.epoch, held.account, held.amount), (Epoch(0), Some(account), DEPOSIT));
    scenario.await_alarm("deposits_held").await?;

    scenario.listed_as(coin, |deposit| deposit.releasable).await?;
    assert_eq!(scenario.balance(account).await?, Amount::ZERO);
    scenario.command(&format!("devnet vote . release --deposit {coin} --account {account}"));
    scenario.listed_as(coin, |deposit| deposit.status == DepositStatus::Credited).await?;
    assert_eq!(scenario.balance(account).await?, DEPOSIT);
    scenario.finish_with_all_paid().await
}

/// Change and sweeps pay the deposit address too. A recipient that sends its payout back is a depositor like any.
#[tokio::test(flavor = "multi_thread")]
async fn the_federations_own_outputs_are_never_credited() -> Result<()> {
    let (scenario, wallet, account) =
        (Scenario::start(&with_spares(1)).await?, Wallet::new(1), new_account());
    let epoch = scenario.hand_over("s2-s5").await?;
    let home = epoch.address.parse::<bitcoin::Address<_>>()?.assume_checked();
    let answer = scenario.recorder.withdraw(&scenario.request(&home)).await;
    assert_eq!(answer, Answer::Refused("bad_destination".into()));

    let paid = scenario.withdraw(&wallet.address(), WithdrawalStatus::Settled).await?;
    let (coin, back) = (OutPoint::new(paid.txid.unwrap(), paid.vout.unwrap()), paid.amount / 2);
    let outputs = [(back, home.script_pubkey()), (Amount::ZERO, Memo::Account(account).script())];
    let mut outputs = Vec::from(outputs.map(|(value, script_pubkey)| TxOut { value, script_pubkey }));
    outputs.push(wallet.output(back.to_sat() - 1_000));
    let returned = wallet.spend(&[(coin, paid.amount.to_sat())], outputs);
    scenario
        .listed(OutPoint::new(scenario.ledger().client().send_raw_transaction(&returned).await?, 0))
        .await?;
    assert_eq!(scenario.balance(account).await?, back);

    let listed = scenario.api.all_deposits(None).await?;
    let record = scenario.ledger().all_submissions(0).await?;
    let signers = scenario.devnet.names(harness::Role::Signer);
    let ours: HashSet<_> = record.iter().filter(|it| signers.contains(&it.user)).map(|it| it.txid).collect();
    assert!(ours.contains(&coin.txid) && listed.iter().all(|deposit| !ours.contains(&deposit.txid)));
    scenario.finish().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_of_a_retired_key_are_told_to_stay_until_it_is_inherited() -> Result<()> {
    let options = with_spares(4).with("grace_blocks", 300);
    let mut scenario = Scenario::idle(harness::Devnet::temporary(crate::CUSTODY, &options).await?).await?;
    scenario.recorder.hand_over_without(&scenario.devnet, "s5-s8", &["s1", "s2"]).await?;
    scenario.open_for_business().await?;
    let coin = scenario.deposit(0, Memo::Account(new_account())).await?;
    assert_eq!(scenario.listed(coin).await?.reason, Some(HoldReason::Late));
    let member = scenario.member("s3").await?;
    assert_eq!(member.switch_off, SwitchOff::Briefly);
    assert!(member.switch_off_reason.contains("has yet to inherit"), "{member:?}");

    scenario.devnet.wipe("s2").await?;
    scenario.devnet.start("s2").await?;
    let may_leave =
        async || Ok((scenario.member("s3").await?.switch_off == SwitchOff::ForGood).then_some(()));
    harness::eventually("its operators to be let go", may_leave).await?;
    scenario.kill(&["s2", "s3", "s4"]).await?;
    scenario.listed_as(coin, |deposit| deposit.releasable).await?;
    scenario.finish().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_former_members_backup_that_cannot_bequeath_passes_no_check() -> Result<()> {
    let options = with_spares(4).with("grace_blocks", 300);
    let scenario = Scenario::idle(harness::Devnet::temporary(crate::CUSTODY, &options).await?).await?;
    let devnet = &scenario.devnet;
    scenario.recorder.hand_over_without(devnet, "s5-s8", &["s1", "s2"]).await?;
    let (file, newest) = (devnet.dir().join("s1/node.key"), devnet.dir().join("s1/newest"));
    let passphrase = Passphrase::find(Some(&devnet.dir().join("s1/passphrase")), &file)?;
    let identity = SignerKeys::open(&file, &passphrase)?.identity;
    std::fs::rename(&file, &newest)?;
    SignerKeys { identity, ..SignerKeys::generate() }.create(&file, &passphrase, WorkFactor::DEVNET)?;

    let check = || {
        tokio::task::block_in_place(|| {
            devnet.custody(&["config", "check", "signer", "s1/config.toml"]).output()
        })
    };
    let refusal = check()?;
    let said = String::from_utf8_lossy(&refusal.stdout);
    assert!(!refusal.status.success() && said.contains("restore its newest backup"), "{refusal:?}");
    devnet.start("s1").await?;
    let (http, url) = (reqwest::Client::builder().no_proxy().build()?, devnet.node("s1")?.url() + "/readyz");
    let says_so = async || {
        let Ok(answer) = http.get(&url).send().await else { return Ok(None) };
        let is_unready = !answer.status().is_success();
        Ok((is_unready && answer.text().await?.contains("key file is older than its card")).then_some(()))
    };
    super::eventually("its /readyz", says_so).await?;

    devnet.kill("s1").await?;
    std::fs::rename(&newest, &file)?;
    assert!(check()?.status.success());
    devnet.start("s1").await?;
    scenario.assert_may_leave("s1").await
}
