//! Commands say "none" or "all", and give figures, only on evidence.

use anyhow::Result;
use bitcoin::{Amount, TxOut};
use federation::{State, dust::MAX_RECORDED, settlement::Memo};
use harness::Options;

use crate::{bank::*, bookmark::custody, books::run};

#[tokio::test(flavor = "multi_thread")]
async fn a_list_that_lacks_counted_dust_is_not_called_whole() -> Result<()> {
    let bank = Bank::open(Options::quick().with("snapshot_interval", 200)).await?;
    let key = bank.recorder.catch_up().await?.active().expect("it is founded").group_key;
    let dust = vec![TxOut { value: Amount::from_sat(330), script_pubkey: key.script() }; MAX_RECORDED + 2];
    bank.devnet.ledger().pay(&dust, true).await?;
    let held = bank.recorder.wait_for("the dust", |state| state.has_counted_dust()).await?.position();
    let is_signed = |state: &State| state.signed_checkpoint().is_some_and(|signed| signed.position > held);
    bank.recorder.wait_for("a checkpoint", is_signed).await?;
    let add = format!("log bookmark --from {} --key {key}", bank.devnet.node("b1")?.url());
    let added =
        async || custody(&bank, &add).await.ok()?["bookmark"]["position"].as_u64().filter(|at| *at > held.0);
    eventually("a bookmark", added).await?;
    bank.devnet.wipe("g2").await?;
    bank.devnet.start("g2").await?;
    bank.devnet.await_ready("g2").await?;

    assert!(run(&bank, &["g2"], "list held").await.unwrap().contains("INCOMPLETE"));
    let whole = run(&bank, &["g2", "g1"], "list held").await.unwrap();
    assert!(!whole.contains("INCOMPLETE"));
    assert_eq!(whole.matches("330 sat").count(), dust.len());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_search_finds_a_payment_to_the_reserve() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let state = bank.recorder.catch_up().await?;
    let key = state.active().expect("it is founded").group_key;
    let payment = TxOut { value: Amount::from_sat(7_654_321), script_pubkey: key.script() };
    let memo = TxOut { value: Amount::ZERO, script_pubkey: Memo::Reserve.script() };
    bank.devnet.ledger().pay(&[payment, memo], true).await?;
    let find = async |text: &str| {
        let page = crate::bookmark::get(&bank, "g1", &format!("search?q={text}&limit=1000")).await.ok()?;
        let found =
            page["items"].as_array()?.iter().find(|it| it["event"]["deposit"]["amount"] == 7_654_321)?;
        Some(found["event"]["deposit"]["outpoint"].as_str()?.split_once(':')?.0.to_owned())
    };
    let address = state.address(&key).to_string();
    let txid = eventually("the payment to be found", async || find(&address).await).await?;
    assert_eq!(find(&txid).await.as_ref(), Some(&txid));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_genesis_file_keeps_another_federations_figures_out() -> Result<()> {
    let (ours, other) = (Bank::open(Options::quick()).await?, Bank::open(Options::quick()).await?);
    let account = ours.devnet.depositors()?.account(0);
    let (right, wrong) = (ours.level(0).await?.url(0), other.level(0).await?.url(0));
    for command in ["balance", "statement"] {
        let ask =
            async |url: &str| custody(&ours, &format!("account {command} {account} --gateway {url}")).await;
        assert!(ask(wrong).await.unwrap_err().to_string().contains("serves another federation"));
        eventually("our own figures", async || ask(right).await.ok()).await?;
    }
    Ok(())
}
