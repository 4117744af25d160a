//! The life of a federation: founding, a change of operator, and a late deposit.

use bitcoin::OutPoint;

use crate::documents::step;
use crate::founders::{FIRST_BALANCE, Founders, RECIPIENT, bid, deposit_fee};
use crate::machine::{eventually, labelled};

const BOB: usize = 1;
const CAROL: usize = 2;
const DAVE: usize = 3;
const ERIN: usize = 4;

/// What a withdrawal costs on a quiet ledger.
const PRICE: u64 = 1_000 + (bid(124 + 31) + 240) * 125 / 100;

#[tokio::test]
async fn founders_replace_an_operator_offline_and_release_a_late_deposit() {
    let mut founders = Founders::found().await;
    let old_instructions = founders.depositor.step("deposit").await;
    mistype_the_account(&founders).await;
    founders.alice().step("completions").await;
    withdraw_twice_and_be_paid_once(&founders).await;

    bring_in_erin(&mut founders).await;
    founders.operators[DAVE].hot.assert_fails(step("may-leave"), "dave is still needed").await;
    founders.operators[DAVE].hot.retry("may-restart").await;
    vote_one_by_one(&mut founders).await;
    founders.operators[0].hot.set("EPOCH", 1).step("watch-rotation").await;
    founders.operators[DAVE].hot.assert_fails(step("may-leave"), "dave is still needed").await;
    assert!(
        founders.operators[DAVE].hot.retry_script(step("may-stop-signer")).await.starts_with("Yes, for good")
    );
    founders.operators[DAVE].hot.kill("signer").await;

    // With Bob gone too, both keys need Erin.
    founders.operators[BOB].hot.kill("signer").await;
    let late = founders.pay(&old_instructions, 70_000).await;
    let held = founders.alice().await_json("list held", "/items/0/releasable", true).await;
    assert_eq!(held["items"][0]["reason"], "late");
    let listed = founders.alice().step("held").await;
    let deposit = listed.lines().nth(1).unwrap().split(' ').next().unwrap();
    assert_eq!(deposit.parse::<OutPoint>().unwrap(), late);
    founders.await_balance(FIRST_BALANCE - 150_000 - PRICE).await;
    let all = founders.alice().run("custody motion new release --all --out all.motion").await;
    assert!(all.contains(&format!("{late} is 70,000 sat, held as `late`")), "{all}");
    founders.alice().assert_fails(&format!("custody motion new release {late} {late}"), "only once").await;
    founders.operators[0].hot.set("DEPOSIT", deposit).step("propose-release").await;
    founders.vote([0, BOB, ERIN]).await;
    founders.await_balance(FIRST_BALANCE - 150_000 - PRICE + 70_000 - deposit_fee(70_000)).await;

    founders.assert_pays().await;
    founders.alice().step("evidence").await;
    assert!(founders.alice().step("try-release").await.contains(&format!("(rules {})", federation::RULES)));
}

/// One of the heirs is gone too.
#[tokio::test]
async fn a_late_deposit_is_released_although_a_leaver_has_destroyed_its_keys() {
    let mut founders = Founders::found().await;
    let old_instructions = founders.depositor.step("deposit").await;
    bring_in_erin(&mut founders).await;
    founders.vote([0, BOB, CAROL]).await;
    founders.operators[0].hot.set("EPOCH", 1).step("watch-rotation").await;
    founders.operators[DAVE].hot.retry("may-stop-signer").await;
    for operator in &mut founders.operators[CAROL..=DAVE] {
        operator.hot.kill("signer").await;
        operator.hot.run("rm -r signer-data signer.toml signer.key").await;
    }
    founders.operators[DAVE].cold.run("rm custodian.key").await;

    let late = founders.pay(&old_instructions, 70_000).await;
    assert!(founders.alice().run("custody status").await.contains("retired, inherited by epoch 1"));
    founders.alice().await_json("list held", "/items/0/releasable", true).await;
    founders.operators[0].hot.set("DEPOSIT", late).step("propose-release").await;
    founders.vote([0, BOB, ERIN]).await;
    founders.alice().await_json("list held", "/items", serde_json::json!([])).await;
    let balance = founders.depositor.json(&format!("account balance {}", founders.account)).await;
    assert!(balance["balance"].as_u64() > Some(FIRST_BALANCE), "{balance}");
}

#[tokio::test]
async fn a_handover_is_forecast_and_watched_and_the_next_vote_counts_the_signers_of_both_keys() {
    let mut founders = Founders::found_with("--set grace_blocks=2000").await;
    bring_in_erin(&mut founders).await;
    let checks = founders.alice().retry_script("custody motion check new.motion --json").await;
    let forecast = &serde_json::from_str::<serde_json::Value>(&checks).unwrap()["forecast"];
    let blocks = |name: &str| forecast[name].as_u64().unwrap() - forecast["tip"].as_u64().unwrap();
    assert!(blocks("value_moved") < 10 && (2_000..2_010).contains(&blocks("retired")), "{forecast}");
    founders.vote([0, BOB, CAROL]).await;

    eventually("the forecast", async || {
        let progress = founders.alice().json("watch --epoch 1 --until active").await;
        let step = progress["steps"].as_array()?.iter().find(|step| step["name"] == "forecast blocks")?;
        let blocks = step["total"].as_u64().unwrap();
        assert!((1_800..2_010).contains(&blocks) && step["waiting"].as_str()?.starts_with("99%"), "{step}");
        Some(())
    })
    .await;

    founders.operators[DAVE].hot.kill("signer").await;
    founders.alice().run("custody motion new rotate").await;
    eventually("the log to miss Dave", async || {
        let review = founders.alice().retry_script(step("review")).await;
        let line =
            |epoch| review.lines().find(|line| line.contains(&format!("margin of epoch {epoch}"))).unwrap();
        (line(0).contains("One more loss would freeze") && line(1).starts_with("ok")).then_some(())
    })
    .await;
}

async fn mistype_the_account(Founders { depositor, account, .. }: &Founders) {
    let typo =
        format!("{}{}{}", &account[..20], if &account[20..21] == "q" { "p" } else { "q" }, &account[21..]);
    let key = depositor.json("keys show account.key").await["key"].as_str().unwrap().to_owned();
    for (text, why) in [(&typo, "mistyped"), (&key, "hex has no checksum")] {
        let refusal = depositor.attempt(&format!("custody account deposit {text}")).await;
        assert!(refusal.status.code() == Some(2) && String::from_utf8_lossy(&refusal.stderr).contains(why));
    }
    assert!(depositor.run(&format!("custody account deposit hex:{key}")).await.contains(&key));
    for form in [key.clone(), format!("hex:{key}")] {
        assert_eq!(depositor.json(&format!("account balance {form}")).await["account"], key);
        assert_eq!(depositor.json(&format!("account statement {form}")).await["account"], key);
    }
}

async fn withdraw_twice_and_be_paid_once(founders: &Founders) {
    let first = founders.assert_pays().await;
    assert_eq!(founders.depositor.step("withdraw").await, first);
    assert!(first.ends_with(&format!("\n{}\n", FIRST_BALANCE - 150_000 - PRICE)), "{first}");
    assert!(first.contains("Its price was 1,930 sat\nThe members vouch for that."), "{first}");
    assert!(founders.depositor.step("quote").await.starts_with("The price is 1,930 sat now"));
    let thrifty = format!(
        "custody account withdraw --to {RECIPIENT} --amount 5000 --max-fee 1910 --request no.request"
    );
    founders.depositor.assert_fails(&thrifty, "more than `--max-fee`").await;
    let output: OutPoint = labelled(first.lines().nth(2).unwrap(), "Withdrawal").parse().unwrap();
    let paid = founders.sim.client().get_tx_out(output, false).await.unwrap().unwrap();
    assert_eq!(paid.value.to_sat(), 150_000);
    let other = format!("custody account withdraw --to {RECIPIENT} --amount 5000 --request rent.request");
    founders.depositor.assert_fails(&other, "holds another request").await;
}

/// The check holds the motion up until her signer is there.
pub async fn bring_in_erin(founders: &mut Founders) {
    founders.add_operator().await;
    founders.hand_out("genesis.toml", 0);
    founders.alice().carry("genesis.toml", &founders.operators[ERIN].cold);
    founders.hand_out("erin.card", ERIN);
    let difference =
        founders.operators[0].hot.set("OLD", "dave").set("NEW", "erin").step("propose-rotation").await;
    for expected in ["- dave", "+ erin", "= alice, bob, carol", "1 -> 1 members may fail"] {
        assert!(difference.contains(expected), "{difference}");
    }
    founders.alice().assert_fails(step("review"), "erin: 127.0.0.1").await;
    founders.operators[ERIN].configure_signer().await;
    founders.operators[ERIN].hot.start("signer");
    founders.alice().retry("review").await;
}

/// Alice's approval opens the motion, and the others fetch it from the log.
async fn vote_one_by_one(founders: &mut Founders) {
    founders.approve(0).await;
    let open = founders.alice().step("submit").await;
    assert!(open.contains("not yet from bob, carol, dave"), "{open}");
    let motions = founders.alice().await_json("list motions", "/items/0/proposer", "alice").await;
    for (voter, expected) in [(BOB, "Approvals: 2"), (2, "is carried")] {
        founders.operators[voter]
            .hot
            .set("MOTION", motions["items"][0]["id"].as_str().unwrap())
            .step("fetch")
            .await;
        founders.approve(voter).await;
        assert!(founders.alice().step("submit").await.contains(expected));
    }
    founders.clear_vote();
}
