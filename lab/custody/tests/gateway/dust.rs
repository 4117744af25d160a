//! Dust that the state has only counted is still listed, and the usual commands release it.

use anyhow::Result;
use bitcoin::{Amount, TxOut};
use client::api::{AccountName, DepositQuery, DepositStatus};
use federation::dust::MAX_RECORDED;
use harness::Options;
use operator::motion::Proposal;

use crate::{bank::Bank, bookmark::custody};

#[tokio::test(flavor = "multi_thread")]
async fn dust_without_a_record_is_listed_and_released_once() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let (account, state) = (bank.devnet.depositors()?.account(0), bank.recorder.catch_up().await?);
    let script_pubkey = state.active().expect("it is founded").group_key.script();
    let dust = vec![TxOut { value: Amount::from_sat(330), script_pubkey }; MAX_RECORDED + 2];
    bank.devnet.ledger().pay(&dust, true).await?;
    bank.recorder.wait_for("the dust", |state| state.has_counted_dust()).await?;

    let gateway = bank.level(0).await?;
    let query = DepositQuery { status: Some(DepositStatus::Held), ..DepositQuery::default() };
    let query = DepositQuery { after: Some(gateway.deposits(&query).await?.next), ..query };
    let counted = gateway.deposits(&query).await?.items;
    assert_eq!(Vec::from_iter(counted.iter().map(|it| it.vout as usize)), [MAX_RECORDED, MAX_RECORDED + 1]);
    let (last, url) = (&counted[1], gateway.url(0));
    let seasoned = last.height + state.params().seasoning_blocks;
    bank.recorder.wait_for("it to season", |state| state.settled_height() >= seasoned).await?;

    let folder = tempfile::tempdir()?;
    let [file, false_file] = ["true", "false"].map(|name| folder.path().join(name));
    let (deposit, payee) = (format!("{}:{}", last.txid, last.vout), AccountName(account));
    let propose = format!("motion new release {deposit}={payee} --gateway {url} --out {}", file.display());
    custody(&bank, &propose).await?;
    custody(&bank, &format!("motion check {} --gateway {url}", file.display())).await?;
    std::fs::write(&false_file, std::fs::read_to_string(&file)?.replace("= 330", "= 660"))?;
    assert!(custody(&bank, &format!("motion check {} --gateway {url}", false_file.display())).await.is_err());
    bank.devnet.vote(Proposal::read(&file, state.id())?.motion.action).await?;

    assert_eq!(bank.level(0).await?.deposits(&query).await?.items.len(), 1);
    std::fs::remove_file(&file)?;
    assert!(custody(&bank, &propose).await.is_err());
    bank.close(0).await
}
