//! Statements, searches and CSV, as a bookkeeper meets them.

#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

use anyhow::Result;
use bitcoin::TxOut;
use client::api::{AccountName, LineKind, SearchQuery, StatementQuery, WithdrawalStatus};
use federation::{Amount, governance::Action};
use harness::Options;
use serde_json::json;

use crate::{bank::*, bookmark::get};

/// Its output if it succeeds, and else its complaint.
pub async fn run(bank: &Bank, gateways: &[&str], line: &str) -> Result<String, String> {
    let urls: Vec<_> = gateways.iter().map(|name| bank.devnet.node(name).unwrap().url()).collect();
    let line = format!("{line} --gateway {}", urls.join(","));
    let command = bank.devnet.custody(&line.split(' ').collect::<Vec<_>>());
    let output = tokio::process::Command::from(command).output().await.unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

/// The kinds of the results, which are read one at a time from either gateway in turn.
async fn search(bank: &Bank, text: impl ToString) -> Result<String> {
    let (mut query, mut kinds) =
        (SearchQuery { q: text.to_string(), after: None, limit: Some(1) }, Vec::new());
    loop {
        let page = bank.gateways[kinds.len() % 2].search(&query).await?;
        let Some(found) = page.items.first().map(|found| json!(found)) else { return Ok(kinds.join(" ")) };
        let (kind, found) = found.as_object().unwrap().iter().next().unwrap();
        kinds.push(found["type"].as_str().unwrap_or(kind).to_owned());
        query.after = Some(page.next);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_has_every_kind_of_change_and_a_search_finds_each() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let [account, friend] = [0, 1].map(|it| AccountName(bank.devnet.depositors().unwrap().account(it)));
    let opening = bank.gateways[0].account(&account.0).await?.balance;
    let deposit = bank.recorder.deposit(account.0, Amount::from_sat(100_000)).await?;
    let script_pubkey = bank.recorder.state().active().unwrap().group_key.script();
    bank.recorder
        .wait_for("the deposit", |state| state.accounts().balance(&account.0) > Some(opening))
        .await?;
    bank.devnet.ledger().pay(&[TxOut { value: Amount::from_sat(70_000), script_pubkey }], true).await?;
    let state = bank.recorder.wait_for("a held deposit", |state| state.held_deposits().count() == 1).await?;
    let held = state.held_deposits().next().unwrap().deposit.outpoint;
    bank.devnet.vote(Action::Release(vec![(held, account.0)])).await?;
    let sign = |from, to: &AccountName, sats| bank.sign(from, id_at(service::now_ms()), to, sats);
    let requests =
        [bank.request(0, 10_000), sign(0, &friend, 500), sign(1, &account, 700), sign(0, &friend, 0)];
    for request in &requests {
        bank.ask(0, request).await?;
    }
    let refused = bank.request(0, 1);
    assert_eq!(verdict(&bank.ask(0, &refused).await), "422 dust");
    bank.devnet.vote(Action::Disburse { account: account.0, amount: Amount::from_sat(40_000) }).await?;

    let in_pairs = StatementQuery { limit: Some(2), ..Default::default() };
    let statement = bank.level(0).await?.whole_statement(&account.0, in_pairs).await?;
    let lines = statement
        .items
        .iter()
        .map(|it| (it.kind, it.amount.to_sat(), it.fee.to_sat(), it.counterparty.clone()));
    let other = Some(friend.0.to_string());
    let expected = [
        (LineKind::Deposit, 100_000, 0, None),
        (LineKind::Release, 70_000, 0, None),
        (LineKind::Withdrawal, -10_000, 1_000, Some(requests[0].address.clone())),
        (LineKind::TransferOut, -500, 1_000, other.clone()),
        (LineKind::TransferIn, 700, 0, other.clone()),
        (LineKind::AddressOpened, 0, 1_000, other),
        (LineKind::Disbursement, 40_000, 0, None),
    ];
    assert_eq!(Vec::from_iter(lines), expected);
    let closing = bank.gateways[0].account(&account.0).await?.balance;
    assert_eq!((statement.opening_balance, statement.closing_balance), (opening, closing));
    assert_eq!(closing - opening, Amount::from_sat(197_200));
    assert_eq!(bank.gateways[1].statement(&account.0, &Default::default()).await?.items, statement.items);

    let csv = run(&bank, &["g2"], &format!("account statement {account} --csv")).await.unwrap();
    let rows: Vec<_> = csv.lines().collect();
    assert_eq!(
        (rows.len(), rows[0]),
        (8, "time,position,index,kind,reference,counterparty,number,amount,fee,balance")
    );
    let (withdrawal, line) = (&requests[0], &statement.items[2]);
    let row =
        format!("withdrawal,{},{},,-10000,1000,{}", withdrawal.id, withdrawal.address, line.balance.to_sat());
    assert!(rows[3].ends_with(&row) && rows[3].contains("Z,"), "{csv}");
    let one_moment = format!("account statement {account} --csv --from {0} --to {0}", line.time.0);
    let csv = run(&bank, &["g2"], &one_moment).await.unwrap();
    assert!(csv.contains(&row) && !csv.contains("deposit") && !csv.contains("disbursement"), "{csv}");
    for (from, to, why) in
        [("2027-02-01", "2027-01-31", "ends before it begins"), ("2027-02-30", "2027-03-01", "is no date")]
    {
        let said = run(&bank, &["g1"], &format!("account statement {account} --from {from} --to {to}")).await;
        assert!(said.unwrap_err().contains(why));
        let problem = get(&bank, "g1", &format!("accounts/{account}/statement?from={from}&to={to}")).await?;
        assert!(problem["status"] == 400 && problem["detail"].to_string().contains(why), "{problem}");
    }

    let settled = async || {
        let read = bank.gateways[0].withdrawal(&account.0, withdrawal.id).await.ok()??;
        read.txid.filter(|_| read.status == WithdrawalStatus::Settled)
    };
    let payout = eventually("the payout to settle", settled).await?;
    assert_eq!(search(&bank, payout).await?, "withdrawal planned settled");
    assert_eq!(search(&bank, &withdrawal.address).await?, "withdrawal");
    assert_eq!(search(&bank, &refused.address).await?, "");
    for (request, kind) in
        [(&refused, "withdrawal"), (&requests[1], "transfer"), (&requests[3], "address_opened")]
    {
        assert_eq!(search(&bank, request.id).await?, kind);
    }
    for txid in [deposit.txid, held.txid] {
        assert_eq!(search(&bank, txid).await?, "deposit");
    }
    assert_eq!([search(&bank, account).await?, search(&bank, account.0).await?], ["account"; 2]);
    let numbered = state.active().unwrap().group_key.at(federation::AddressNumber(1)).unwrap();
    bank.devnet
        .ledger()
        .pay(&[TxOut { value: Amount::from_sat(80_000), script_pubkey: numbered.script() }], true)
        .await?;
    let found = async || search(&bank, state.address(&numbered)).await.ok().filter(|kinds| !kinds.is_empty());
    assert_eq!(eventually("the deposit to be found", found).await?, "deposit");
    let said = run(&bank, &["g1"], &format!("search {}", withdrawal.id)).await.unwrap();
    assert!(said.contains(&format!("is settled, in output {payout}:0")), "{said}");
    assert!(run(&bank, &["g1"], "search 12ab").await.unwrap_err().contains("no whole txid"));

    let csv = run(&bank, &["g1"], &format!("list withdrawals --account {account} --csv")).await.unwrap();
    assert!(
        csv.contains(",1,0,refused,dust,") && csv.contains(&format!(",10000,1000,settled,,{payout},0,")),
        "{csv}"
    );
    let csv = run(&bank, &["g1"], &format!("list addresses --account {friend} --csv")).await;
    assert_eq!(csv.unwrap(), format!("number,account\n1,{}\n", friend.0));
    assert!(run(&bank, &["g1"], "list descriptors").await.unwrap().contains(&format!("rawtr({numbered})#")));
    bank.close(1).await
}
