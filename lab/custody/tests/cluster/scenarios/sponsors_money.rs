//! What `sponsor drain` leaves and pays, and what `sponsor statement` asks for.

use std::fs;

use anyhow::{Context, Result};
use bitcoin::{
    Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, absolute::LockTime, transaction::Version,
};
use federation::Params;
use harness::{Devnet, Options};
use ledger::{Wallet, sim::nobody};
use serde_json::Value;

use super::{CUSTODY, eventually};
use crate::{json, run};

const STATEMENT: &str = "sponsor statement --config p1/config.toml";

fn ask(devnet: &Devnet, line: &str) -> Value {
    json(&mut devnet.custody(&Vec::from_iter(line.split(' '))))
}

fn refusal(devnet: &Devnet, line: &str) -> String {
    String::from_utf8_lossy(&run(&mut devnet.custody(&Vec::from_iter(line.split(' '))), 1).stderr).into()
}

fn drain(options: &str) -> String {
    format!("sponsor drain --config p1/config.toml --to {}{options}", nobody())
}

fn sum(drained: &Value, field: &str) -> u64 {
    drained["items"].as_array().unwrap().iter().map(|item| item[field].as_u64().unwrap()).sum()
}

/// Gives the sponsor a node that has this result for each fee estimate, and is right in all else.
pub(super) async fn set_estimate(devnet: &Devnet, result: &'static str) -> Result<()> {
    let (url, http) = (devnet.manifest().ledger.clone(), reqwest::Client::builder().no_proxy().build()?);
    let pass_on = move |call: String| async move {
        if call.contains("estimatesmartfee") {
            return format!(r#"{{"jsonrpc":"2.0","result":{result},"id":0}}"#);
        }
        let answer = http.post(url).header("content-type", "application/json").body(call).send().await;
        answer.unwrap().text().await.unwrap()
    };
    let (listener, file) =
        (tokio::net::TcpListener::bind("127.0.0.1:0").await?, devnet.dir().join("p1/config.toml"));
    let mut config: toml::Table = fs::read_to_string(&file)?.parse()?;
    config["ledger"] = format!("http://user:password@{}", listener.local_addr()?).into();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(pass_on)).into_future());
    Ok(fs::write(file, config.to_string())?)
}

/// The miner and the sponsor have stopped, and its wallet holds just these coins.
async fn with_coins(coins: &[u64]) -> Result<Devnet> {
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    let (ledger, script) = (devnet.ledger(), devnet.sponsor_scripts()?.remove(0));
    devnet.kill("p1").await?;
    ledger.mining(0).await?;
    ledger.mine(1).await?;
    ask(&devnet, &drain(""));
    for coins in coins.chunks(1_000) {
        let output = |sats: &u64| TxOut { value: Amount::from_sat(*sats), script_pubkey: script.clone() };
        ledger.pay(&Vec::from_iter(coins.iter().map(output)), true).await?;
        ledger.mine(1).await?;
    }
    assert_eq!(ask(&devnet, STATEMENT)["balance"], coins.iter().sum::<u64>());
    Ok(devnet)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_takes_any_number_of_coins_and_names_all_that_it_leaves() -> Result<()> {
    let devnet = with_coins(&[vec![100_000; 5_000], vec![330]].concat()).await?;
    let address = devnet.manifest().sponsors[0].parse::<bitcoin::Address<_>>()?.assume_checked();
    devnet.ledger().client().generate_block(&address, &[]).await?;
    let drained = ask(&devnet, &drain(""));
    assert_eq!(drained["items"].as_array().map(Vec::len), Some(5));
    assert_eq!(sum(&drained, "amount") + sum(&drained, "fee"), 500_000_000);
    assert!(drained["uneconomic"] == 330 && drained["immature"].as_u64() > Some(0), "{drained}");
    assert_eq!(ask(&devnet, &drain(""))["waiting"], 500_000_000);
    devnet.ledger().mine(1).await?;
    assert_eq!(ask(&devnet, STATEMENT)["balance"], 330);
    Ok(())
}

/// Bug 902.
#[tokio::test(flavor = "multi_thread")]
async fn a_drain_takes_coins_back_from_a_transaction_that_fees_have_overtaken() -> Result<()> {
    let devnet = with_coins(&[400_000]).await?;
    let (ledger, script) = (devnet.ledger(), devnet.sponsor_scripts()?.remove(0));
    ledger.fee_market(8.0, 1.0).await?;
    ask(&devnet, &drain(" --fee-rate 2"));
    ledger.pay(&[TxOut { value: Amount::from_sat(500_000), script_pubkey: script }], true).await?;
    ledger.mine(1).await?;
    assert_eq!(ask(&devnet, STATEMENT)["balance"], 900_000);
    let drained = ask(&devnet, &drain(""));
    assert_eq!((sum(&drained, "amount") + sum(&drained, "fee"), &drained["waiting"]), (900_000, &0.into()));
    ledger.mine(1).await?;
    assert_eq!(ask(&devnet, STATEMENT)["balance"], 0);
    Ok(())
}

/// Bug 902.
#[tokio::test(flavor = "multi_thread")]
async fn a_drain_takes_overtaken_coins_back_from_a_wallet_that_has_no_other() -> Result<()> {
    let devnet = with_coins(&[400_000]).await?;
    devnet.ledger().fee_market(8.0, 1.0).await?;
    ask(&devnet, &drain(" --fee-rate 2"));
    devnet.ledger().mine(1).await?;
    assert_eq!(ask(&devnet, &drain(""))["waiting"], 0);
    devnet.ledger().mine(1).await?;
    assert_eq!(ask(&devnet, STATEMENT)["balance"], 0);
    Ok(())
}

/// Bug 706.
#[tokio::test(flavor = "multi_thread")]
async fn a_drain_leaves_a_payouts_coin_until_that_has_settled_unless_it_pays_the_highest_rate() -> Result<()>
{
    let devnet = with_coins(&[400_000]).await?;
    let (ledger, script) = (devnet.ledger(), devnet.sponsor_scripts()?.remove(0));
    let repay = async |sats| {
        let hook = TxOut { value: Amount::from_sat(240), script_pubkey: ScriptBuf::new_p2a() };
        ledger
            .pay(&[TxOut { value: Amount::from_sat(sats), script_pubkey: script.clone() }, hook], true)
            .await?;
        ledger.mine(1).await
    };
    let taken_and_left = |options| {
        let drained = ask(&devnet, &drain(options));
        (sum(&drained, "amount") + sum(&drained, "fee"), drained["unsettled"].as_u64())
    };
    repay(500_000).await?;
    assert_eq!(taken_and_left(""), (400_000, Some(500_000)));
    ledger.mine((devnet.federation().genesis.charter.params.confirmation_depth - 2).try_into()?).await?;
    assert_eq!(taken_and_left(" --fee-rate 8"), (0, Some(500_000)));
    repay(600_000).await?;
    assert_eq!(taken_and_left(""), (500_000, Some(600_000)));
    assert_eq!(taken_and_left(" --fee-rate 500"), (600_000, Some(0)));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_pays_a_dear_estimate_only_on_the_operators_word_and_none_while_blocks_have_room()
-> Result<()> {
    let devnet = with_coins(&[400_000; 600]).await?;
    let ledger = devnet.ledger();
    // The first is above `max_fee_rate`, and the second would take 4% of the wallet.
    for rate in [1_600.0, 300.0] {
        ledger.fee_market(rate, 1.0).await?;
        ledger.mine(1).await?;
        assert!(refusal(&devnet, &drain("")).contains("give --fee-rate"));
    }
    ledger.fee_market(0.0, 0.0).await?;
    ledger.mine(1).await?;
    set_estimate(&devnet, r#"{"feerate":0.016,"blocks":6}"#).await?;
    let calm = ask(&devnet, &drain(""));
    assert!(calm["fee_rate_kvb"] == 10_000 && calm["waiting"] == 0, "{calm}");
    ledger.evict(None).await?;
    let chosen = ask(&devnet, &drain(" --fee-rate 600.5"));
    let txid = serde_json::from_value(chosen["items"][0]["txid"].clone())?;
    let paid = ledger.client().get_mempool_entry(txid).await?.context("it waits")?.fees.base.to_sat();
    assert_eq!((sum(&chosen, "fee"), paid / sum(&calm, "fee")), (paid, 60));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_is_of_todays_key_file_and_needs_no_passphrase_once_the_sponsor_has_run() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options { sponsors: 2, ..Options::quick() }).await?;
    eventually("a saved wallet", async || Ok(fs::metadata(devnet.data_dir("p1").join("wallet-1")).ok()))
        .await?;
    devnet.kill("p1").await?;
    let addresses = &devnet.manifest().sponsors;
    fs::remove_file(devnet.dir().join("p1/passphrase"))?;
    let old = ask(&devnet, STATEMENT);

    let script_pubkey = devnet.sponsor_scripts()?.remove(1);
    devnet.ledger().mining(0).await?;
    devnet.ledger().pay(&[TxOut { value: Amount::ONE_BTC, script_pubkey }], true).await?;
    devnet.ledger().mine(1).await?;
    for file in ["node.key", "passphrase"] {
        fs::copy(devnet.dir().join("p2").join(file), devnet.dir().join("p1").join(file))?;
    }
    let new = ask(&devnet, STATEMENT);
    assert_eq!(new, ask(&devnet, "sponsor statement --config p2/config.toml"));
    assert!(old["address"] == addresses[0] && new["address"] == addresses[1]);
    Ok(())
}

/// The miner has stopped. Gives the command for a wallet's statement, and its unmined spend that costs it 0.1 BTC.
async fn dear_spend(devnet: &Devnet, is_a_child: bool) -> Result<(String, Transaction)> {
    let wallet = Wallet::new(1);
    let hook = TxOut { value: Amount::from_sat(240), script_pubkey: ScriptBuf::new_p2a() };
    let spent = Vec::from_iter(is_a_child.then_some(hook).into_iter().chain([wallet.output(50_000_000)]));
    // Like the federation's own transactions, the parent pays the vault.
    let key = devnet.gateway(0).epochs().await?.items[0].group_key;
    let change = TxOut { value: Amount::from_sat(100_000), script_pubkey: key.script() };
    devnet.ledger().mining(0).await?;
    let parent = devnet.ledger().pay(&[spent.clone(), vec![change]].concat(), true).await?.compute_txid();
    devnet.ledger().mine(1).await?;
    let input = |vout| TxIn { previous_output: OutPoint::new(parent, vout), ..TxIn::default() };
    let mut spend = Transaction {
        version: Version(3),
        lock_time: LockTime::ZERO,
        input: (0..spent.len() as u32).map(input).collect(),
        output: vec![wallet.output(40_000_000)],
    };
    wallet.sign(&mut spend, &spent);
    spend.input[..spent.len() - 1].iter_mut().for_each(|hook| hook.witness.clear());
    let (address, ledger) = (wallet.address(), &devnet.manifest().ledger);
    Ok((format!("sponsor statement --address {address} --ledger {ledger} --first-block 0"), spend))
}

/// Mines until statements count the block that is now the last. Without a genesis file they take the default depth.
async fn bury(devnet: &Devnet) -> Result<()> {
    let depth = |params: &Params| params.confirmation_depth + params.seasoning_blocks;
    let deeper = depth(&devnet.federation().genesis.charter.params).max(depth(&Params::default()));
    devnet.ledger().mine((deeper - 1).try_into()?).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fee_that_a_reorganisation_moves_to_a_later_block_is_on_one_statement() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    let ((statement, spend), ledger) = (dear_spend(&devnet, false).await?, devnet.ledger().client());
    bury(&devnet).await?;
    let replaced = ledger.generate_block(&nobody(), std::slice::from_ref(&spend)).await?;
    let first = ask(&devnet, &statement);
    ledger.invalidate_block(replaced).await?;
    ledger.generate_block(&nobody(), &[]).await?;
    ledger.generate_block(&nobody(), &[spend]).await?;
    bury(&devnet).await?;
    let until = first["until"].as_u64().unwrap();
    let second = ask(&devnet, &format!("{statement} --from {}", until + 1));
    assert_eq!([&first["spent"], &second["spent"]], [0, 10_000_000]);

    assert_eq!(ask(&devnet, &format!("{statement} --until {until}")), first);
    let too_late = second["until"].as_u64().unwrap() + 1;
    assert!(refusal(&devnet, &format!("{statement} --until {too_late}")).contains("confirmations"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_asks_nothing_for_the_child_of_a_strangers_transaction() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    let (statement, child) = dear_spend(&devnet, true).await?;
    let txid = child.compute_txid().to_string();
    devnet.ledger().client().generate_block(&nobody(), &[child]).await?;
    bury(&devnet).await?;
    for (option, list, sum) in
        [("", "unproven", "unproven_cost"), (" --genesis genesis.toml", "foreign", "withdrawn")]
    {
        let shown = ask(&devnet, &format!("{statement}{option}"));
        assert!(shown["spent"] == 0 && shown[list][0]["txid"] == txid && shown[sum] == 10_000_000, "{shown}");
    }
    Ok(())
}
