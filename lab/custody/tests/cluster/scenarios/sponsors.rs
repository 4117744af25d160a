//! Sponsors as real processes. `lab/sponsor-model` plays many more cases on the ledger's model.

use std::{collections::BTreeSet, fs};

use anyhow::{Context, Result};
use bitcoin::{
    Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, absolute::LockTime, transaction::Version,
};
use client::api::{
    Withdrawal,
    WithdrawalStatus::{Broadcast, Settled},
};
use harness::{Devnet, Options, devnet::Metrics};
use ledger::{Wallet, sim::nobody};
use serde_json::Value;

use super::{
    BLOCK_INTERVAL_MS, CUSTODY, Scenario, absences::relay, eventually, sponsors_money::set_estimate,
};
use crate::{json, run};

impl Scenario {
    /// Stops the miner. A payout reaches the mempool, the market rises, and a block passes the payout over.
    async fn overtake(&self, sat_per_vbyte: f64) -> Result<(Withdrawal, Txid)> {
        self.ledger().mining(0).await?;
        let payout = self.withdraw(&nobody(), Broadcast).await?;
        self.ledger().fee_market(sat_per_vbyte, 1.0).await?;
        self.ledger().mine(1).await?;
        let txid = payout.txid.context("it was broadcast")?;
        Ok((payout, txid))
    }

    /// Waits until the transaction pays this much with a child, and returns the child.
    async fn await_child(&self, parent: Txid, sat_per_vbyte: u64) -> Result<Txid> {
        let ledger = self.ledger().client();
        eventually("a child", async || {
            let children = ledger.get_mempool_entry(parent).await?.map(|entry| entry.spent_by);
            let Some(&[child]) = children.as_deref() else { return Ok(None) };
            let entry = ledger.get_mempool_entry(child).await?;
            Ok(entry
                .filter(|it| it.fees.ancestor.to_sat() >= sat_per_vbyte * it.ancestor_vsize)
                .map(|_| child))
        })
        .await
    }

    async fn await_gauge(&self, sponsor: &str, name: &str, test: impl Fn(f64) -> bool) -> Result<()> {
        let node = self.devnet.node(sponsor)?;
        eventually(name, async || Ok(Metrics::of(node).await?.value(name).filter(|it| test(*it)).map(drop)))
            .await
    }

    fn statement(&self, sponsor: &str) -> Value {
        self.command(&format!("sponsor statement --config {sponsor}/config.toml"))
    }

    /// The sponsor's statement lists just those of its submissions that were mined, and explains its balance.
    async fn assert_true_statement(&self, sponsor: &str) -> Result<usize> {
        self.ledger().mining(0).await?;
        // Empty blocks bury all that is mined, and change no balance.
        let (ledger, params) = (self.ledger().client(), &self.devnet.federation().genesis.charter.params);
        for _ in 1..params.confirmation_depth + params.seasoning_blocks {
            ledger.generate_block(&nobody(), &[]).await?;
        }
        let statement = self.statement(sponsor);
        let record = self.ledger().all_submissions(0).await?;
        let sent: BTreeSet<Txid> = record.iter().filter(|it| it.user == sponsor).map(|it| it.txid).collect();
        let mut mined = BTreeSet::new();
        for height in 1..=ledger.get_blockchain_info().await?.blocks {
            let block = ledger.get_block(ledger.get_block_hash(height).await?).await?;
            let children = block.txdata.iter().filter(|it| it.output.len() == 1 && it.version == Version(3));
            mined.extend(children.map(Transaction::compute_txid).filter(|txid| sent.contains(txid)));
        }
        let items = statement["items"].as_array().context("no items")?;
        let listed = items.iter().map(|item| serde_json::from_value(item["txid"].clone()));
        assert_eq!(listed.collect::<Result<BTreeSet<Txid>, _>>()?, mined);
        let [received, spent, balance] =
            ["received", "spent", "balance"].map(|it| statement[it].as_u64().unwrap());
        assert_eq!(received - spent, balance);
        self.ledger().mining(BLOCK_INTERVAL_MS).await?;
        Ok(mined.len())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sponsor_that_is_killed_and_then_wiped_in_a_rise_loses_nothing_and_replaces_its_child() -> Result<()>
{
    let scenario = Scenario::start(&Options::quick()).await?;
    let (payout, txid) = scenario.overtake(30.0).await?;
    let first = scenario.await_child(txid, 30).await?;

    scenario.devnet.kill("p1").await?;
    scenario.ledger().fee_market(80.0, 1.0).await?;
    scenario.ledger().mine(1).await?;
    assert_eq!(scenario.await_child(txid, 30).await?, first);
    scenario.devnet.start("p1").await?;
    scenario.await_child(txid, 80).await?;

    scenario.devnet.kill("p1").await?;
    fs::remove_dir_all(scenario.devnet.data_dir("p1"))?;
    scenario.ledger().fee_market(200.0, 1.0).await?;
    scenario.devnet.start("p1").await?;
    let last = scenario.await_child(txid, 200).await?;
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;
    assert_eq!(scenario.follow(&payout, Settled).await?.txid, Some(txid));
    assert!(scenario.assert_true_statement("p1").await? > 0);
    assert!(scenario.statement("p1").to_string().contains(&last.to_string()));
    scenario.finish_with_all_paid().await
}

/// Bug 492.
#[tokio::test(flavor = "multi_thread")]
async fn a_sponsor_raises_a_payout_while_the_log_stands_still() -> Result<()> {
    let scenario = Scenario::start(&Options::quick()).await?;
    let (payout, txid) = scenario.overtake(30.0).await?;
    scenario.await_child(txid, 30).await?;
    scenario.kill(&["b3", "b4"]).await?;
    scenario.await_gauge("p1", "sponsor_ready", |ready| ready < 1.0).await?;
    scenario.ledger().fee_market(80.0, 1.0).await?;
    scenario.ledger().mine(1).await?;
    scenario.await_child(txid, 80).await?;

    scenario.devnet.start("b3").await?;
    scenario.devnet.start("b4").await?;
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;
    scenario.follow(&payout, Settled).await?;
    scenario.finish_with_all_paid().await
}

/// Bug 704.
#[tokio::test(flavor = "multi_thread")]
async fn a_sponsor_raises_a_payout_while_the_log_runs_and_half_the_members_lack_their_ledger_nodes()
-> Result<()> {
    let (devnet, ports) = (Devnet::scratch(CUSTODY, &Options::quick())?, service::free_ports(1)?);
    let ledger = devnet.manifest().ledger.rsplit('@').next().unwrap().to_owned();
    for member in ["s3", "s4"] {
        let config = devnet.dir().join(member).join("config.toml");
        fs::write(&config, fs::read_to_string(&config)?.replace(&ledger, &ports.address(0).to_string()))?;
    }
    let daemon = tokio::spawn(relay(service::bind(ports.address(0))?, ledger.clone()));
    devnet.up().await?;
    let mut scenario = Scenario::idle(devnet).await?;
    scenario.open_for_business().await?;
    scenario.ledger().mining(0).await?;
    let payout = scenario.withdraw(&nobody(), Broadcast).await?;
    let txid = payout.txid.context("it was broadcast")?;

    daemon.abort();
    let _cancelled = daemon.await;
    scenario.ledger().fee_market(80.0, 1.0).await?;
    scenario.ledger().mine(2).await?;
    scenario.await_child(txid, 80).await?;
    scenario.await_gauge("p1", "sponsor_ready", |ready| ready < 1.0).await?;

    tokio::spawn(relay(service::bind(ports.address(0))?, ledger));
    scenario.devnet.await_ready("p1").await?;
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;
    scenario.follow(&payout, Settled).await?;
    scenario.finish_with_all_paid().await
}

/// Bug 705.
#[tokio::test(flavor = "multi_thread")]
async fn a_sponsor_without_the_log_or_an_estimate_pays_its_mempools_floor() -> Result<()> {
    let scenario = Scenario::start(&Options::quick()).await?;
    scenario.devnet.kill("p1").await?;
    set_estimate(&scenario.devnet, r#"{"errors":["Insufficient data or no feerate found"],"blocks":0}"#)
        .await?;
    scenario.devnet.start("p1").await?;
    scenario.devnet.await_ready("p1").await?;
    scenario.ledger().mining(0).await?;
    let payout = scenario.withdraw(&nobody(), Broadcast).await?;
    let txid = payout.txid.context("it was broadcast")?;
    // To put it back, the sponsor must have read its signatures.
    scenario.ledger().crowd(30.0).await?;
    scenario.await_child(txid, 30).await?;

    scenario.kill(&["b3", "b4"]).await?;
    scenario.await_gauge("p1", "sponsor_ready", |ready| ready < 1.0).await?;
    scenario.ledger().crowd(80.0).await?;
    scenario.ledger().mine(1).await?;
    scenario.await_child(txid, 80).await?;

    scenario.devnet.start("b3").await?;
    scenario.devnet.start("b4").await?;
    scenario.devnet.await_ready("p1").await?;
    scenario.await_status("the log to go on", |status| status.caught_up).await?;
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;
    scenario.follow(&payout, Settled).await?;
    scenario.finish_with_all_paid().await
}

#[tokio::test(flavor = "multi_thread")]
async fn two_sponsors_put_back_what_full_mempools_drop_and_one_carries_on_alone() -> Result<()> {
    let scenario = Scenario::start(&Options { sponsors: 2, ..Options::quick() }).await?;
    for (rate, victim) in [(40.0, Some("p1")), (150.0, None)] {
        scenario.ledger().mining(0).await?;
        let payout = scenario.withdraw(&nobody(), Broadcast).await?;
        scenario.ledger().crowd(rate).await?;
        scenario.await_child(payout.txid.unwrap(), rate as u64).await?;
        scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;
        scenario.follow(&payout, Settled).await?;
        scenario.kill(victim.as_slice()).await?;
    }
    scenario.assert_true_statement("p1").await?;
    assert!(scenario.assert_true_statement("p2").await? > 0);
    scenario.finish_with_all_paid().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_strangers_pin_on_the_hook_is_evicted_once_the_patience_ends_and_within_the_cap() -> Result<()> {
    const PATIENCE_BLOCKS: u64 = 8;
    let scenario = Scenario::start(&Options::quick().with("fee_patience_blocks", PATIENCE_BLOCKS)).await?;
    let (ledger, stranger) = (scenario.ledger().client(), Wallet::new(1));
    let coin = stranger.output(1_000_000);
    let funding = scenario.ledger().pay(std::slice::from_ref(&coin), true).await?.compute_txid();
    scenario.ledger().mining(0).await?;
    scenario.mine(1).await?;
    let payout = scenario.withdraw(&nobody(), Broadcast).await?;
    let parent = ledger.get_raw_transaction(payout.txid.unwrap()).await?;
    let (txid, vbytes) = (parent.compute_txid(), parent.vsize() as u64);
    let own_fee = ledger.get_mempool_entry(txid).await?.context("it waits")?.fees.base.to_sat();

    // Together they pay 90 sat/vB, in a market of 100.
    let inputs = [OutPoint::new(txid, parent.output.len() as u32 - 1), OutPoint::new(funding, 0)];
    let left = 1_000_240 + own_fee - 90 * (vbytes + 970);
    let mut pin = Transaction {
        version: Version(3),
        lock_time: LockTime::ZERO,
        input: inputs.map(|previous_output| TxIn { previous_output, ..TxIn::default() }).into(),
        output: vec![stranger.output(left / 20); 20],
    };
    stranger
        .sign(&mut pin, &[TxOut { value: Amount::from_sat(240), script_pubkey: ScriptBuf::new_p2a() }, coin]);
    pin.input[0].witness.clear();
    let pin = ledger.send_raw_transaction(&pin).await?;
    let control = scenario.overtake(100.0).await?.1;
    scenario.await_child(control, 100).await?;
    assert_eq!(scenario.await_child(txid, 89).await?, pin);

    scenario.mine(PATIENCE_BLOCKS - 3).await?;
    let child = scenario.await_child(txid, 100).await?;
    let paid = ledger.get_mempool_entry(child).await?.context("it waits")?.fees.ancestor.to_sat();
    assert!((90 * (vbytes + 970)..=127 * (vbytes + 1_153)).contains(&paid), "{paid}");
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;
    scenario.follow(&payout, Settled).await?;
    scenario.finish_with_all_paid().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drained_sponsor_raises_its_alarms_and_one_coin_from_anyone_puts_it_back_to_work() -> Result<()> {
    const UNHELPED: &str = r#"sponsor_unhelped_transactions{kind="payout"}"#;
    let scenario = Scenario::start(&Options::quick()).await?;
    let owner = Wallet::new(2).address().to_string();
    let drain = ["sponsor", "drain", "--config", "p1/config.toml", "--to", &owner];
    let refusal = run(&mut scenario.devnet.custody(&drain), 1).stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("stop it first"));
    scenario.devnet.kill("p1").await?;
    let to_itself = [&drain[..5], &[scenario.devnet.manifest().sponsors[0].as_str()]].concat();
    let refusal = run(&mut scenario.devnet.custody(&to_itself), 1).stderr;
    assert!(String::from_utf8_lossy(&refusal).contains("the sponsor's own address"));
    let drained = json(&mut scenario.devnet.custody(&drain))["items"][0]["amount"].as_u64().unwrap();
    assert!(drained > 100 * Amount::ONE_BTC.to_sat() - 20_000);
    scenario.mine(1).await?;
    scenario.devnet.start("p1").await?;
    scenario.devnet.await_ready("p1").await?;
    scenario.await_gauge("p1", "sponsor_balance_sats", |balance| balance == 0.0).await?;

    let (payout, txid) = scenario.overtake(60.0).await?;
    scenario.await_gauge("p1", UNHELPED, |count| count > 0.0).await?;
    let log = fs::read_to_string(scenario.devnet.dir().join("p1/log"))?;
    assert!(log.contains("the wallet is low") && log.contains("coins do not cover the fee"), "{log}");

    let address = scenario.command("sponsor address --config p1/config.toml")["address"].clone();
    assert_eq!(address, scenario.devnet.manifest().sponsors[0]);
    let script_pubkey = scenario.devnet.sponsor_scripts()?.remove(0);
    scenario.ledger().pay(&[TxOut { value: Amount::ONE_BTC, script_pubkey }], true).await?;
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;
    assert_eq!(scenario.follow(&payout, Settled).await?.txid, Some(txid));
    scenario.await_gauge("p1", UNHELPED, |count| count == 0.0).await?;

    scenario.ledger().mining(0).await?;
    let (address, ledger) = (address.as_str().unwrap(), &scenario.devnet.manifest().ledger);
    let checked = scenario.command(&format!(
        "sponsor statement --address {address} --ledger {ledger} --first-block 0 --genesis genesis.toml"
    ));
    assert_eq!(checked, scenario.statement("p1"));
    assert_eq!(checked["withdrawn"], 100 * Amount::ONE_BTC.to_sat());
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;
    scenario.finish_with_all_paid().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sponsor_outlasts_a_damaged_wallet_file_and_a_ledger_that_is_down_and_says_why_it_waits()
-> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    let (sponsor, file) = (devnet.node("p1")?, devnet.data_dir("p1").join("wallet-1"));
    let balance = || {
        json(&mut devnet.custody(&["sponsor", "statement", "--config", "p1/config.toml"]))["balance"].clone()
    };
    let before = balance();
    eventually("a saved wallet", async || Ok(fs::metadata(&file).ok().filter(|it| it.len() > 5_000))).await?;
    devnet.kill("p1").await?;
    devnet.kill("ledger").await?;
    let mut bytes = fs::read(&file)?;
    bytes[2_000] ^= 1;
    fs::write(&file, bytes)?;

    devnet.start("p1").await?;
    let http = reqwest::Client::builder().no_proxy().build()?;
    eventually("the reason", async || {
        let Ok(answer) = http.get(format!("{}/readyz", sponsor.url())).send().await else { return Ok(None) };
        Ok((answer.status() == 503 && answer.text().await?.contains("the ledger did not answer"))
            .then_some(()))
    })
    .await?;
    devnet.start("ledger").await?;
    devnet.await_ready("p1").await?;
    assert_eq!(balance(), before);
    assert_eq!(Metrics::of(sponsor).await?.value("sponsor_balance_sats"), before.as_f64());
    json(&mut devnet.custody(&["config", "check", "sponsor", "p1/config.toml"]));
    Ok(())
}

#[test]
fn bad_usage_of_the_sponsors_commands_is_named() {
    let fails = |line: &str, code, words: &str| {
        let error = run(std::process::Command::new(CUSTODY).args(line.split(' ')), code).stderr;
        assert!(
            String::from_utf8_lossy(&error).contains(words),
            "{line}: {}",
            String::from_utf8_lossy(&error)
        );
    };
    fails("sponsor", 2, "--config");
    fails("sponsor statement", 2, "--config");
    fails(&format!("sponsor statement --address {}", nobody()), 2, "--ledger");
    fails("sponsor drain --config x --to nonsense", 2, "--to");
    fails(&format!("sponsor drain --config x --to {} --fee-rate nan", nobody()), 2, "--fee-rate");
    fails("sponsor address --config no-such.toml", 1, "no-such.toml");
}
