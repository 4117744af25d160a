//! An owner guards an account, and follows the runbook when its spender's key is stolen.

use std::fs;

use crate::documents::step;
use crate::founders::{Founders, RECIPIENT};

#[tokio::test]
async fn an_account_with_a_policy_survives_a_stolen_spender() {
    let mut founders = Founders::found().await;
    let (account, owner) = (founders.account.trim().to_owned(), &mut founders.depositor);
    for (variable, file) in [("SPENDER", "spender"), ("ANN", "ann"), ("BEN", "ben"), ("CAI", "cai")] {
        let key = owner.run(&format!("custody account new --out {file}.key")).await;
        owner.set(variable, key);
    }
    owner.set("DELAY_S", 3).step("write-policy").await;
    let policy = fs::read_to_string(owner.file("policy.toml")).unwrap();
    fs::write(owner.file("bad.toml"), policy.replace("quorum = 2", "quorum = 4")).unwrap();
    owner
        .assert_fails("custody account policy bad.toml --request bad.request", "bad.toml, line 3: `quorum`")
        .await;
    owner
        .assert_fails("custody account policy policy.toml --request bad.request", "could lock you out")
        .await;
    owner.step("set-policy").await;

    assert!(owner.step("pay-order").await.contains("accepted for good"));
    let used = owner.run(&format!("custody account order {account} 7 --genesis genesis.toml")).await;
    assert!(used.contains("pays 150,000 sat, less the price,"), "{used}");
    owner.discard("order-7.request");
    let again = owner.attempt(step("pay-order")).await;
    assert!(String::from_utf8(again.stderr).unwrap().contains("already paid or closed this order number"));
    assert!(owner.step("approve-payment").await.contains("It is announced"));
    let shown = owner.json(&format!("account show {account}")).await;
    owner.set("ID", shown["announced"][0]["request"]["id"].as_str().unwrap());

    let withdraw = |key: &str, file: &str| {
        format!(
            "custody account withdraw --account {account} --key {key} --to {RECIPIENT} --amount 5000 --request {file}"
        )
    };
    assert!(owner.step("freeze-account").await.contains("FROZEN"));
    owner.step("freeze-account").await;
    let theft = owner.attempt(&withdraw("spender.key", "theft.request")).await;
    assert!(String::from_utf8(theft.stderr).unwrap().contains("422 frozen"));
    owner.step("cancel-request").await;

    let key = owner.run("custody account new --out new-spender.key").await;
    owner.set("SPENDER", key).step("write-policy").await;
    owner.step("replace-account-key").await;
    owner.step("finish-replacement").await;

    for voter in &mut founders.operators[..2] {
        voter.hot.set("ACCOUNTS", &account).step("pause-accounts").await;
    }
    let (owner, payment) = (&founders.depositor, withdraw("new-spender.key", "later.request"));
    owner.await_json(&format!("account show {account}"), "/paused", true).await;
    founders.alice().run(&format!("{} --withdraw", step("pause-accounts").trim())).await;
    assert!(owner.run(&payment).await.contains("accepted for good"));

    let deposit = founders.pay(&owner.step("deposit").await, 200_000).await;
    let proven = founders.depositor.set("DEPOSIT", deposit).step("prove-credit").await;
    assert!(proven.contains(&account), "{proven}");
}
