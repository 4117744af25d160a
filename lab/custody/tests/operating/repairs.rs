//! Each test brings about a symptom of the runbook, and follows its entry.

use std::fs;
use std::time::Duration;

use bitcoin::{Address, Amount};
use client::Client;
use client::api::{SignedRequest, Withdrawal, WithdrawalQuery, WithdrawalStatus};
use keys::{AccountKey, KeyFile, Passphrase};

use crate::documents::step;
use crate::founders::{FIRST_BALANCE, Founders, Operator, RECIPIENT, deposit_fee};
use crate::machine::{Machine, eventually, labelled};

const BOB: usize = 1;
const CAROL: usize = 2;
const DAVE: usize = 3;
const ERIN: usize = 4;

#[tokio::test]
async fn a_stalled_ceremony_names_the_absent_member_and_is_aborted() {
    let mut founders = Founders::found().await;
    founders.operators[DAVE].hot.kill("signer").await;
    // A ceremony waits only for members that it needs, and `motion check` would have warned of this one.
    founders.alice().run("custody motion new rotate --min-ready 4").await;
    founders.vote_unchecked([0, BOB, CAROL]).await;
    founders.alice().await_json("status", "/rotation/awaited", ["dave"]).await;
    let watch = async || founders.alice().run("timeout 2 custody watch 2>&1 || true").await;
    eventually("the live view", async || watch().await.contains("3 of 4  waiting for dave").then_some(()))
        .await;

    founders.alice().step("propose-abort").await;
    founders.vote([0, BOB, DAVE]).await;
    founders.alice().await_json("status", "/rotation", ()).await;
    founders.alice().assert_fails("custody watch", "aborted").await;
    founders.assert_pays().await;
}

#[tokio::test]
async fn a_machine_is_rebuilt_from_its_key_files_and_then_brings_a_new_card() {
    let mut founders = Founders::found().await;
    let bob = &mut founders.operators[BOB];
    for role in ["signer", "bulletin"] {
        bob.hot.kill(role).await;
        fs::remove_dir_all(bob.hot.file(&format!("{role}-data"))).unwrap();
    }
    bob.hot.step("renew-card").await;
    bob.hot.step("restore").await;
    bob.hot.step("restore-replica").await;
    bob.hot.start("signer");
    bob.hot.start("bulletin");
    eventually("Bob's replica", async || bob.replica_is_ready().await.then_some(())).await;

    bob.hot.carry("bob-2.draft", &bob.cold);
    bob.cold.run("custody card sign bob-2.draft --out bob-2.card").await;
    founders.operators[BOB].cold.carry("bob-2.card", founders.alice());
    founders.operators[0].hot.set("OLD", "bob").set("NEW", "bob-2").step("propose-rotation").await;
    founders.alice().retry("review").await;
    founders.vote([0, BOB, CAROL]).await;
    founders.alice().run("custody watch --epoch 1").await;

    // Now both the log and the key need Bob.
    founders.operators[CAROL].hot.kill("signer").await;
    founders.operators[CAROL].hot.kill("bulletin").await;
    founders.assert_pays().await;
}

#[tokio::test]
async fn replicas_that_restart_beside_a_dead_one_say_for_whom_they_wait_until_t_signers_run() {
    let mut founders = Founders::found_without_money().await;
    founders.alice().await_json("status", "/replicas/margin", 1).await;
    for operator in [DAVE, CAROL] {
        founders.operators[operator].hot.kill("signer").await;
    }
    for operator in [DAVE, CAROL, BOB] {
        founders.operators[operator].hot.kill("bulletin").await;
    }
    [BOB, CAROL].into_iter().for_each(|operator| founders.operators[operator].hot.start("bulletin"));
    let status = async || Some(founders.alice().run("custody status").await);
    // Its parts are read at different moments, so one of them may show the wait first.
    let words = [
        "STALLED",
        "CRITICAL (replicas_waiting)",
        "Awaited by bob, carol: signer carol, signer dave.",
        "; waits for signer carol, signer dave",
    ];
    let says_why = |it: &String| words.iter().all(|words| it.contains(words));
    eventually("the alarm", async || status().await.filter(says_why)).await;

    founders.operators[CAROL].hot.start("signer");
    founders.alice().await_json("status", "/replicas/voting", 3).await;
    let status = async || Some(founders.alice().run("custody status").await);
    eventually("the alarm to clear", async || status().await.filter(|it| !it.contains("waits for"))).await;
}

#[tokio::test]
async fn a_signer_with_an_old_backup_or_out_of_reach_passes_no_check_and_keeps_the_others_in_place() {
    let mut founders = Founders::found().await;
    let bob = &mut founders.operators[BOB];
    bob.hot.run("cp -p signer.key old.key; cp signer.toml sound.toml").await;
    bob.hot.step("renew-card").await;
    bob.hot.kill("signer").await;
    bob.hot.start("signer");
    bob.hot.carry("bob-2.draft", &bob.cold);
    bob.cold.run("custody card sign bob-2.draft --out bob-2.card").await;
    founders.operators[BOB].cold.carry("bob-2.card", founders.alice());
    founders.operators[0].hot.set("OLD", "bob").set("NEW", "bob-2").step("propose-rotation").await;
    founders.alice().retry("review").await;
    founders.vote([0, BOB, CAROL]).await;
    founders.alice().run("custody watch --epoch 1").await;
    founders.alice().await_json("status", "/keys/0/margin", 1).await;

    let elsewhere = service::free_ports(1).unwrap();
    for has_old_backup in [true, false] {
        let bob = &mut founders.operators[BOB].hot;
        bob.kill("signer").await;
        if has_old_backup {
            bob.run("cp -p signer.key newest.key; cp -p old.key signer.key").await;
            bob.assert_fails("custody config check signer signer.toml", "restore its newest backup").await;
        } else {
            bob.readdress("signer.toml", &[("listen", elsewhere.address(0))]);
        }
        bob.start("signer");
        let is_named =
            async || founders.alice().run("custody status").await.contains("CANNOT SIGN: it").then_some(());
        eventually("Bob's problem", is_named).await;
        founders.alice().await_json("status", "/keys/0/missing", ["bob"]).await;
        founders
            .alice()
            .assert_fails("custody may-leave --briefly --signer-only carol", "still needed")
            .await;
        assert!(!founders.operators[BOB].signer_is_ready().await);

        let bob = &mut founders.operators[BOB];
        bob.hot.kill("signer").await;
        bob.hot.run("cp -p newest.key signer.key; cp sound.toml signer.toml").await;
        assert!(bob.hot.step("restore").await.contains("the keys of bob\n"));
        bob.hot.start("signer");
        eventually("Bob's signer", async || bob.signer_is_ready().await.then_some(())).await;
        founders.alice().await_json("status", "/keys/0/margin", 1).await;
    }
}

#[tokio::test]
async fn a_replica_that_is_down_is_named_and_keeps_the_other_operators_in_place() {
    let mut founders = Founders::found_without_money().await;
    founders.alice().await_json("status", "/replicas/margin", 1).await;
    founders.operators[DAVE].hot.kill("bulletin").await;
    let status = async || Some(founders.alice().run("custody status").await);
    let status = eventually("the alarm", async || {
        status().await.filter(|it| it.contains("not voting: dave. If one more fails, the log stops"))
    })
    .await;
    assert!(status.contains("3 of 4 voting, 0 more may fail") && status.contains("unreachable"), "{status}");
    founders.alice().assert_fails(step("may-restart"), "alice is still needed").await;
    founders.alice().run("custody may-leave --briefly --signer-only alice").await;

    founders.operators[DAVE].hot.start("bulletin");
    founders.alice().retry("may-restart").await;
}

/// Bug 519. Each question comes at once, and is put only once.
#[tokio::test]
async fn nobody_may_leave_beside_a_replica_that_has_just_hung_or_a_signer_that_has_just_stopped() {
    let founders = Founders::found_without_money().await;
    let (alice, dave) = (founders.alice(), &founders.operators[DAVE].hot);
    let is_refused = async |question: &str| {
        let answer = alice.attempt(question).await;
        assert!(!answer.status.success(), "{question}: {}", String::from_utf8_lossy(&answer.stdout));
    };
    for question in ["custody may-leave --briefly alice", "custody may-leave --briefly alice@"] {
        alice.retry_script(question).await;
        dave.signal("bulletin", "STOP").await;
        is_refused(question).await;
        dave.signal("bulletin", "CONT").await;
    }
    let question = "custody may-leave --briefly --signer-only alice";
    alice.retry_script(question).await;
    dave.run("custody cut stop --yes --not-restored --out dave.stop").await;
    is_refused(question).await;
}

#[tokio::test]
async fn a_cut_link_between_two_replicas_is_named_and_keeps_the_other_two_in_place() {
    let mut founders = Founders::found_without_money().await;
    for (operator, peer) in [(0, "CUSTODY_PEERS__DAVE"), (DAVE, "CUSTODY_PEERS__ALICE")] {
        founders.alice().await_json("status", "/replicas/voting", 4).await;
        let operator = &mut founders.operators[operator];
        operator.hot.set(peer, "127.0.0.1:1").kill("bulletin").await;
        operator.hot.start("bulletin");
        eventually("its replica", async || operator.replica_is_ready().await.then_some(())).await;
    }
    let alarm = "The replicas alice and dave have no link to each other. If one more fails, the log stops";
    let expected = ["4 of 4 voting, 0 more may fail", "no link to dave", "no link to alice", alarm];
    eventually("the cut link", async || {
        let status = founders.alice().run("custody status").await;
        expected.iter().all(|it| status.contains(it)).then_some(())
    })
    .await;
    // On a busy host a replica can be too slow to count for a moment, which gives another reason.
    eventually("the reason to stay", async || {
        let answer = founders.alice().run("custody may-leave --briefly bob 2>&1 || true").await;
        answer.contains("to keep the log going. alice has no link to dave").then_some(())
    })
    .await;
    // The other three are all linked.
    founders.alice().retry("may-restart").await;

    // So an amendment may rely on those, but not on both ends of the cut.
    founders.add_operator().await.hot.step("replica-card").await;
    founders.hand_out("genesis.toml", 0);
    founders.hand_out("erin.replica", ERIN);
    let erin = &mut founders.operators[ERIN];
    erin.configure_replica().await;
    erin.hot.start("bulletin");
    eventually("Erin's replica", async || erin.replica_is_ready().await.then_some(())).await;
    founders.alice().run("custody motion new amend --remove-replica bob --add-replica erin.replica").await;
    founders.alice().retry("review").await;
    founders.operators[ERIN].hot.kill("bulletin").await;
    founders.await_failed_check("blocks: alice has no link to dave").await;

    // A new card for the same process mends nothing, whatever it calls the replica and its address.
    founders.clear_vote();
    let erin = &mut founders.operators[ERIN];
    erin.hot.start("bulletin");
    eventually("Erin's replica", async || erin.replica_is_ready().await.then_some(())).await;
    let card = r#"custody card replica --name david --peer "localhost:${PEER##*:}" --client "$CLIENT" --out david.replica"#;
    founders.operators[DAVE].hot.run(card).await;
    founders.hand_out("david.replica", DAVE);
    let changes =
        "--remove-replica bob --remove-replica dave --add-replica erin.replica --add-replica david.replica";
    founders.alice().run(&format!("custody motion new amend {changes}")).await;
    founders.operators[ERIN].hot.kill("bulletin").await;
    founders.await_failed_check("blocks: alice has no link to david").await;
}

#[tokio::test]
async fn the_check_of_a_lost_replica_goes_by_todays_replicas_and_not_the_founders() {
    let mut founders = Founders::found_without_money().await;
    founders.add_operator().await.hot.step("replica-card").await;
    founders.hand_out("genesis.toml", 0);
    founders.hand_out("erin.replica", ERIN);
    let erin = &mut founders.operators[ERIN];
    erin.configure_replica().await;
    erin.hot.start("bulletin");
    eventually("Erin's replica", async || erin.replica_is_ready().await.then_some(())).await;
    founders.alice().run("custody motion new amend --remove-replica dave --add-replica erin.replica").await;
    founders.alice().retry("review").await;
    founders.vote([0, BOB, CAROL]).await;
    founders.alice().await_json("status", "/volume", 1).await;
    founders.alice().await_json("status", "/replicas/voting", 4).await;

    let check = "custody config check bulletin bulletin.toml";
    for lost in [DAVE, ERIN] {
        founders.operators[lost].hot.kill("bulletin").await;
        fs::remove_dir_all(founders.operators[lost].hot.file("bulletin-data")).unwrap();
    }
    let said = founders.operators[ERIN].hot.run(check).await;
    assert!(said.contains("the key of replica erin") && !said.contains("only the log can tell"), "{said}");
    assert!(said.contains("cannot reach erin"), "{said}");
    let said = founders.operators[DAVE].hot.run(check).await;
    assert!(said.contains("it is a spare") && !said.contains("replica dave"), "{said}");

    for operator in [0, BOB, CAROL] {
        founders.operators[operator].hot.kill("bulletin").await;
    }
    let said = founders.operators[DAVE].hot.run(check).await;
    assert!(said.contains("only the log can tell"), "{said}");
}

#[tokio::test]
async fn a_lost_replica_returns_at_another_address() {
    let mut founders = Founders::found().await;
    let ports = service::free_ports(2).unwrap();
    let (peer, client, bob) = (ports.address(0), ports.address(1), &mut founders.operators[BOB].hot);
    bob.kill("bulletin").await;
    fs::remove_dir_all(bob.file("bulletin-data")).unwrap();
    bob.readdress("bulletin.toml", &[("peer_listen", peer), ("client_listen", client)]);

    for (index, operator) in founders.operators.iter_mut().enumerate() {
        operator.hot.set("CUSTODY_PEERS__BOB", peer).set("CUSTODY_FOLLOWER__REPLICAS__BOB", client);
        if index != BOB {
            operator.hot.kill("bulletin").await;
        }
        operator.hot.start("bulletin");
    }
    let bob = &founders.operators[BOB];
    eventually("Bob's replica", async || bob.replica_is_ready().await.then_some(())).await;
    assert!(!bob.hot.run("custody config check signer signer.toml").await.contains("cannot reach"));
    founders.operators[CAROL].hot.kill("bulletin").await;

    // Neither the gateway nor any signer has been restarted, and a withdrawal is paid all the same.
    let gateway = Client::new([format!("http://{}", founders.gateway)]);
    let key = AccountKey::open(founders.depositor.file("account.key"), &Passphrase::new("the depositor's"));
    let federation = eventually("a status", async || gateway.status().await.ok()).await.federation_id;
    let to = RECIPIENT.parse::<Address<_>>().unwrap().assume_checked();
    let (amount, max_fee) = (Amount::from_sat(150_000), Amount::from_sat(200_000));
    let request = SignedRequest::new(&federation, &key.unwrap().0, &to, amount, Some(max_fee));
    gateway.withdraw(&request, Duration::from_secs(120)).await.unwrap();
    let first = WithdrawalQuery { limit: Some(1), ..Default::default() };
    let is_paid = |it: &Withdrawal| it.id == request.id && it.status == WithdrawalStatus::Settled;
    eventually("its payment", async || gateway.withdrawals(&first).await.ok()?.items.pop().filter(is_paid))
        .await;

    // Two replicas of four cannot show a gateway the present unless every member answers. So a quote needs the new address.
    founders.operators[DAVE].hot.kill("signer").await;
    assert!(gateway.quote(&to, amount).await.is_err());
    founders.operators[0].hot.kill("gateway").await;
    founders.operators[0].hot.start("gateway");
    founders.alice().await_json("status", "/caught_up", true).await;
    founders.assert_pays().await;
}

#[tokio::test]
async fn operators_see_a_high_outflow_and_pause_until_they_withdraw_their_votes() {
    let mut founders = Founders::found_with("--set outflow_limit=600000").await;
    founders.assert_pays().await;
    let withdraw = |name: &str, amount: u64| {
        format!("custody account withdraw --to {RECIPIENT} --amount {amount} --request {name}")
    };
    let refusal =
        async |depositor: &Machine, command: &str| depositor.run(&format!("! {command} 2>&1")).await;
    assert!(
        refusal(&founders.depositor, &withdraw("large.request", 150_001)).await.contains("400 over_limit")
    );
    assert!(
        !founders.depositor.file("large.request").exists(),
        "the quote has refused it, so nothing is signed"
    );
    founders.depositor.run(&withdraw("second.request", 140_000)).await;
    let third = withdraw("third.request", 140_000) + " --patience 1s";
    let is_limited =
        async || refusal(&founders.depositor, &third).await.contains("503 limited").then_some(());
    eventually("the limit to defer it", is_limited).await;
    let seen = founders.alice().step("outflow").await;
    assert!(seen.contains("(outflow_high)") && seen.contains("left, of 600,000 sat"), "{seen}");

    assert!(founders.alice().step("pause").await.starts_with("Not paused"));
    founders.alice().await_json("status", "/pause/votes", ["alice"]).await;
    assert!(founders.alice().step("status").await.contains("warning (pause_wanted)"));
    founders.operators[BOB].hot.kill("signer").await;
    assert!(founders.operators[BOB].hot.step("pause").await.contains("PAUSED"));
    founders.alice().await_json("status", "/deferral", "paused").await;
    assert!(founders.alice().step("status").await.contains("CRITICAL (paused)"));
    let small = withdraw("small.request", 1_000);
    assert!(refusal(&founders.depositor, &format!("{small} --patience 1s")).await.contains("503 paused"));

    assert!(founders.alice().step("unpause").await.ends_with(": bob.\n"));
    founders.depositor.run(&small).await;
}

#[tokio::test]
async fn a_deep_reorganisation_halts_until_the_custodians_resume() {
    let mut founders = Founders::found().await;
    founders.alice().assert_fails(step("propose-resume"), "not halted").await;
    let settled = founders.alice().json("status").await["settled_height"].as_u64().unwrap();
    let ledger = founders.sim.client();
    ledger.invalidate_block(ledger.get_block_hash(settled as u32 - 1).await.unwrap()).await.unwrap();
    founders.alice().await_json("status", "/halted", true).await;
    assert!(founders.alice().step("status").await.contains("CRITICAL (halted)"));

    founders.alice().run(&format!("custody motion new resume --height {settled} --out high.motion")).await;
    let check = |file| format!("custody motion check {file} --ledger \"$LEDGER\"");
    founders.alice().assert_fails(&check("high.motion"), "has no settled block above").await;

    let motion = founders.alice().step("propose-resume").await;
    founders.alice().run(&check("new.motion")).await;
    assert!(motion.contains(&format!("the block after {}\n", settled - 2)), "{motion}");
    founders.vote([BOB, CAROL, DAVE]).await;
    founders.alice().await_json("status", "/alarms", [(); 0]).await;
    founders.await_balance(FIRST_BALANCE).await;
    founders.assert_pays().await;
}

#[tokio::test]
async fn a_lost_deposit_is_abandoned_and_then_payouts_go_on_and_its_epoch_retires() {
    let mut founders = Founders::found_with("--set reorg_memory_blocks=4 --set seasoning_blocks=4").await;
    founders.alice().assert_fails(step("propose-abandon"), "no such deposit").await;
    // Blocks are mined by hand, so that the fork is three deep however long each step takes.
    founders.sim.mining(0).await.unwrap();
    let deposit = founders.pay(&founders.depositor.step("deposit").await, 100_000_000).await;
    let lost_block = founders.sim.mine(3).await.unwrap()[0];
    founders.await_balance(FIRST_BALANCE + 100_000_000 - deposit_fee(100_000_000)).await;
    let withdraw =
        format!("custody account withdraw --to {RECIPIENT} --amount 50000000 --request lost.request");
    // It is young, so the fork can strand no withdrawal.
    founders.depositor.assert_fails(&format!("{withdraw} 2> >(tail -1 >&2)"), "not_available").await;
    founders.sim.client().invalidate_block(lost_block).await.unwrap();
    founders.sim.evict(Some(&[deposit.txid])).await.unwrap();
    founders.sim.mining(200).await.unwrap();
    founders.alice().await_json("status", "/halted", true).await;
    founders.alice().step("propose-resume").await;
    founders.vote([BOB, CAROL, DAVE]).await;

    let motion = founders.alice().step("propose-abandon").await;
    assert!(motion.contains(&deposit.txid.to_string()) && motion.contains("Its credit stands"), "{motion}");
    // For a moment the deposit is back in the mempool.
    founders.sim.mining(0).await.unwrap();
    let lost = founders.sim.client().get_block(lost_block).await.unwrap().txdata;
    let lost = lost.iter().find(|transaction| transaction.compute_txid() == deposit.txid).unwrap();
    founders.sim.client().send_raw_transaction(lost).await.unwrap();
    founders.alice().assert_fails(step("review-abandon"), "it is back").await;
    founders.sim.evict(Some(&[deposit.txid])).await.unwrap();
    founders.sim.mining(200).await.unwrap();
    founders.vote_after(step("review-abandon"), [BOB, CAROL, DAVE]).await;
    founders.alice().await_json("status", "/deferral", "short").await;
    founders.pay(&founders.alice().step("top-up").await, 100_000_000).await;
    founders.assert_pays().await;
    founders.alice().run("custody motion new rotate").await;
    founders.alice().retry("review").await;
    founders.vote_unchecked([BOB, CAROL, DAVE]).await;
    founders.alice().run("custody watch --epoch 1").await;
}

/// Leaves Alice with a motion to pass a payout that nobody can sign. Signers that were down would confirm no acceptance,
/// so the other three run where no peer finds them.
async fn propose_to_pass_a_frozen_payout() -> Founders {
    let mut founders = Founders::found().await;
    let elsewhere = service::free_ports(3).unwrap();
    for (index, Operator { hot, .. }) in founders.operators[BOB..].iter_mut().enumerate() {
        hot.kill("signer").await;
        hot.run("cp signer.toml reachable.toml").await;
        hot.readdress("signer.toml", &[("listen", elsewhere.address(index))]);
        hot.start("signer");
    }
    eventually("them to listen", async || {
        (0..3).all(|index| std::net::TcpStream::connect(elsewhere.address(index)).is_ok()).then_some(())
    })
    .await;
    let withdraw = format!("custody account withdraw --to {RECIPIENT} --amount 9000 --request stuck.request");
    founders.depositor.run(&withdraw).await;
    let txid = eventually("the payout", async || {
        founders.alice().json("list withdrawals").await["items"][0]["txid"].as_str().map(str::to_owned)
    });
    let txid = txid.await;
    assert_eq!(founders.alice().step("withdrawals").await.matches(&txid).count(), 2);

    founders.operators[0].hot.set("TXID", &txid).step("propose-pass").await;
    founders
}

/// Makes one of those signers reachable again.
async fn thaw(Operator { hot, .. }: &mut Operator) {
    hot.kill("signer").await;
    hot.run("mv reachable.toml signer.toml").await;
    hot.start("signer");
}

#[tokio::test]
async fn a_motion_to_pass_a_payout_fails_its_check_while_the_active_key_cannot_sign() {
    let mut founders = propose_to_pass_a_frozen_payout().await;
    founders.alice().await_json("status", "/keys/0/margin", -2).await;
    founders.alice().assert_fails(step("review"), "active key: 1 members can sign").await;
    // With no more blocks, the payout stays in flight once it is signed.
    founders.sim.mining(0).await.unwrap();
    thaw(&mut founders.operators[CAROL]).await;
    founders.alice().await_json("status", "/keys/0/margin", -1).await;
    founders.alice().assert_fails(step("review"), "active key: 2 members can sign").await;
    thaw(&mut founders.operators[DAVE]).await;
    founders.alice().retry("review").await;
}

#[tokio::test]
async fn a_payout_that_nobody_can_sign_is_passed_and_paid_when_the_signers_return() {
    let mut founders = propose_to_pass_a_frozen_payout().await;
    founders.vote_unchecked([0, CAROL, DAVE]).await;
    eventually("the vote", async || {
        founders.alice().step("transactions").await.contains("passed").then_some(())
    })
    .await;
    thaw(&mut founders.operators[CAROL]).await;
    thaw(&mut founders.operators[DAVE]).await;
    founders.depositor.run("custody account follow stuck.request").await;
}

#[tokio::test]
async fn the_evidence_is_saved_while_the_log_stands_still() {
    let mut founders = Founders::found().await;
    founders.assert_pays().await;
    founders.operators[CAROL].hot.kill("bulletin").await;
    founders.operators[DAVE].hot.kill("bulletin").await;
    let alice = founders.alice();
    // For two seconds after its last block, a replica still says that the log is growing.
    alice.await_json("log export --genesis genesis.toml --out evidence.log", "/growing", false).await;
    let report = alice.step("evidence").await;
    assert!(report.contains(" 1 withdrawals") && report.contains("Passed"), "{report}");
}

#[tokio::test]
async fn a_rotation_that_the_reserve_cannot_pay_for_fails_its_check_until_it_is_topped_up() {
    let founders = Founders::found_without_money().await;
    founders.pay(&founders.depositor.step("deposit").await, 1_000_000).await;
    // Its fee is all the reserve, which does not pay for a sweep once fees have risen.
    founders.await_balance(FIRST_BALANCE).await;
    founders.sim.fee_market(50.0, 0.0).await.unwrap();
    founders.alice().await_json("status", "/fee_rate", 50).await;
    let instructions = founders.alice().step("top-up").await;
    founders.alice().run("custody motion new rotate").await;
    founders.alice().assert_fails(step("review"), "reserve: the sweep costs").await;
    founders.pay(&instructions, 10_000_000).await;
    founders.alice().retry("review").await;

    // An amendment that also rotates must pay for its sweep under its own parameters.
    founders.clear_vote();
    founders.alice().run("custody motion new amend --set reserve_floor=10000000 --threshold 3").await;
    founders.await_failed_check("the sweep costs").await;
}

/// With `max_key_age_days` at 0 the founders' keys have expired at once, so all four renew in one rotation.
#[tokio::test]
async fn expired_keys_are_renewed_with_one_command_and_a_second_signer() {
    let mut founders = Founders::found_with("--set max_key_age_days=0").await;
    assert!(founders.alice().step("status").await.contains("The keys of bob have expired"));
    founders.alice().assert_fails("custody motion new rotate", "alice, bob, carol, dave are older").await;

    let (ports, mut rotation) = (service::free_ports(8).unwrap(), "custody motion new rotate".to_owned());
    let mut second_signers = Vec::new();
    for index in 0..4 {
        let Operator { name, hot, cold, .. } = &mut founders.operators[index];
        hot.set("NEXT_ENDPOINT", ports.address(2 * index)).set("CUSTODY_NEW_PASSPHRASE", "next year's");
        let old_identity = labelled(&hot.step("renew-keys").await, "4.");
        hot.set("OLD_IDENTITY", old_identity).assert_fails(step("renew-keys"), "exists already").await;
        let mut second = Machine::new(hot.file("signer-2"));
        second.set("CUSTODY_PASSPHRASE", "next year's").start("signer");
        second.carry(&format!("{name}.draft"), cold);
        cold.run(&format!("custody card sign {name}.draft --out {name}-2.card")).await;
        let card = format!("{name}-2.card");
        rotation += &format!(" --remove {name} --add {card}");
        founders.operators[index].cold.carry(&card, founders.alice());
        second_signers.push(second);
    }
    founders.alice().run(&rotation).await;
    founders.alice().retry("review").await;
    founders.alice().assert_fails(step("may-retire-keys"), "still needed").await;
    founders.vote([0, BOB, CAROL]).await;
    founders.alice().run("custody watch --epoch 1").await;
    for operator in &mut founders.operators {
        operator.hot.retry("may-retire-keys").await;
        operator.hot.kill("signer").await;
    }
    founders.assert_pays().await;

    // Bug 523.
    second_signers[BOB].kill("signer").await;
    let bob = &mut founders.operators[BOB].hot;
    bob.run("rm -rf signer-data && mv signer-2/signer-data .").await;
    bob.step("replace-signer").await;
    bob.set("CUSTODY_PASSPHRASE", "next year's").start("signer");
    second_signers[CAROL].kill("signer").await;
    founders.assert_pays().await;
    let bob = &founders.operators[BOB].hot;
    bob.run("custody keys show replica.key").await;
    bob.retry("restore").await;
    bob.run("test -e sponsor.key || custody keys new sponsor --out sponsor.key").await;
    bob.run(&format!("{} --name bob && test -e sponsor.toml", step("join").trim())).await;
    bob.run(&format!("{} --yes --not-restored", step("cut-stop").trim())).await;
}

#[tokio::test]
async fn a_signer_starts_under_a_changed_passphrase_that_systemd_hands_it() {
    let mut founders = Founders::found().await;
    let bob = &mut founders.operators[BOB].hot;
    bob.assert_fails(step("change-passphrase"), "CUSTODY_NEW_PASSPHRASE").await;
    bob.set("CUSTODY_NEW_PASSPHRASE", "changed").step("change-passphrase").await;
    bob.assert_fails("custody keys show signer.key", "wrong passphrase").await;
    // Bug 522. The released guide named only the signer's file.
    if crate::documents::released().is_none() {
        bob.run("CUSTODY_PASSPHRASE=changed custody keys show replica.key").await;
    }
    bob.kill("signer").await;
    // As systemd leaves it: the access list for the service's user shows in the group's bits.
    bob.run("mkdir unsealed && printf changed > unsealed/passphrase && chmod 440 unsealed/passphrase").await;
    bob.set("CREDENTIALS_DIRECTORY", bob.file("unsealed").display()).start("signer");
    founders.operators[CAROL].hot.kill("signer").await;
    founders.assert_pays().await;
}

#[tokio::test]
async fn a_live_audit_checks_what_there_is_while_the_log_stands_still() {
    let mut founders = Founders::found_without_money().await;
    founders.operators[CAROL].hot.kill("bulletin").await;
    founders.operators[DAVE].hot.kill("bulletin").await;
    let alice = founders.alice();
    alice.await_json("log export --genesis genesis.toml --out evidence.log", "/growing", false).await;
    let report = alice.run("custody audit --genesis genesis.toml || true").await;
    assert!(report.contains(" 0 withdrawals"), "a live audit checks nothing while the log stands still");
    assert!(report.contains("this may be old") && report.contains("Passed"), "{report}");
    // The replicas that answer may be hiding the blocks with the coins that were stolen.
    alice
        .assert_fails("custody audit --genesis genesis.toml --ledger $LEDGER", "the reserves are not proven")
        .await;
}

/// Waits until `status`, which has to fail, shows all these words.
async fn await_status_of_the_log(founders: &Founders, words: &[&str]) {
    let says = async || {
        let output = founders.alice().attempt("custody status").await;
        let said = String::from_utf8(output.stdout).unwrap();
        words.iter().all(|words| said.contains(words)).then_some(output.status.code())
    };
    assert_eq!(eventually("the status of the log", says).await, Some(1));
}

#[tokio::test]
async fn after_a_power_cut_status_names_the_signers_that_the_replicas_wait_for() {
    let mut founders = Founders::found_without_money().await;
    founders.operators[0].hot.kill("gateway").await;
    for operator in &mut founders.operators {
        operator.hot.kill("bulletin").await;
    }
    for operator in [DAVE, CAROL] {
        founders.operators[operator].hot.kill("signer").await;
    }
    [0, BOB, CAROL].into_iter().for_each(|operator| founders.operators[operator].hot.start("bulletin"));
    founders.operators[0].hot.start("gateway");
    let words =
        ["CRITICAL (log_stalled)", "CRITICAL (replicas_waiting)", "; waits for signer carol, signer dave\n"];
    await_status_of_the_log(&founders, &words).await;
}

#[tokio::test]
async fn after_a_power_cut_an_operator_who_stays_away_is_named_and_can_be_waived() {
    let mut founders = Founders::found().await;
    founders.operators[0].hot.kill("gateway").await;
    for operator in &mut founders.operators {
        operator.hot.kill("bulletin").await;
        operator.hot.kill("signer").await;
    }
    for operator in &mut founders.operators[..DAVE] {
        operator.hot.start("bulletin");
        operator.hot.start("signer");
    }
    founders.operators[0].hot.start("gateway");
    let words = [
        "critical: The replicas cannot start voting",
        "Awaited by alice, bob, carol: dave, signer dave.",
        "bulletin/vote-without-witnesses",
    ];
    await_status_of_the_log(&founders, &words).await;

    founders.operators[BOB].hot.set("AWAITED", "dave").step("waive").await;
    let words =
        ["It waits for signer dave:", "bulletin/vote-without-witnesses. That file is there, but lacks"];
    let says_so = |said: &String| words.iter().all(|words| said.contains(words));
    eventually("Bob's /readyz", async || founders.operators[BOB].replica_says().await.filter(says_so)).await;
    for operator in &mut founders.operators[..DAVE] {
        operator.hot.set("AWAITED", "dave, signer dave").step("waive").await;
    }
    founders.alice().await_json("status", "/caught_up", true).await;
    founders.assert_pays().await;
}

#[tokio::test]
async fn a_signer_that_restarts_beside_too_few_others_is_not_called_absent() {
    let mut founders = Founders::found_with("--set presence_ms=6000").await;
    for operator in [DAVE, CAROL, BOB] {
        founders.operators[operator].hot.kill("signer").await;
    }
    founders.operators[BOB].hot.start("signer");
    let words = ["Absent: carol, dave.", "runs, but posts nothing until enough signers do"];
    let says_so = |said: &String| words.iter().all(|words| said.contains(words));
    eventually("the status", async || Some(founders.alice().run("custody status").await).filter(says_so))
        .await;
    founders.alice().await_json("status", "/health/missing_signers", vec!["carol", "dave"]).await;
}

#[tokio::test]
async fn a_gateway_that_starts_while_the_log_stands_still_in_a_halt_tells_depositors_of_the_halt() {
    let mut founders = Founders::found().await;
    let settled = founders.alice().json("status").await["settled_height"].as_u64().unwrap();
    let ledger = founders.sim.client();
    ledger.invalidate_block(ledger.get_block_hash(settled as u32 - 1).await.unwrap()).await.unwrap();
    founders.alice().await_json("status", "/halted", true).await;
    founders.operators[CAROL].hot.kill("bulletin").await;
    founders.operators[DAVE].hot.kill("bulletin").await;
    founders.operators[0].hot.kill("gateway").await;
    eventually("the stall", async || (!founders.operators[0].replica_is_ready().await).then_some(())).await;
    founders.operators[0].hot.start("gateway");
    let deposit = "custody account deposit --reserve --genesis genesis.toml --patience 1s";
    let is_told = async || {
        let said = founders.alice().attempt(deposit).await.stderr;
        String::from_utf8(said).unwrap().contains("is halted").then_some(())
    };
    eventually("word of the halt", is_told).await;
}

#[tokio::test]
async fn a_member_is_known_by_its_name_although_an_aborted_ceremony_gave_it_another() {
    let mut founders = Founders::found_without_money().await;
    let Operator { hot, cold, .. } = &mut founders.operators[DAVE];
    let draft = r#"custody card draft --name dave-inc --endpoint "$ENDPOINT" --custodian "$CUSTODIAN" --out inc.draft"#;
    hot.run(draft).await;
    hot.carry("inc.draft", cold);
    cold.run("custody card sign inc.draft --out inc.card").await;
    hot.kill("signer").await;
    founders.operators[DAVE].cold.carry("inc.card", founders.alice());
    founders.alice().run("custody motion new rotate --remove dave --add inc.card --min-ready 4").await;
    founders.vote_unchecked([0, BOB, CAROL]).await;
    founders.alice().await_json("status", "/rotation/awaited", ["dave-inc"]).await;
    let is_about_the_signer = async |founders: &Founders, words: &str| {
        let answer = founders.alice().await_json("may-leave --signer-only dave", "/may_leave", false).await;
        assert!(answer["reason"].as_str().unwrap().contains(words), "it is not about the signer: {answer}");
    };
    is_about_the_signer(&founders, "in the running ceremony").await;

    founders.alice().step("propose-abort").await;
    founders.vote([0, BOB, CAROL]).await;
    founders.alice().await_json("status", "/rotation", ()).await;
    is_about_the_signer(&founders, "epoch 0").await;
    assert!(!founders.alice().json("status").await["members"].to_string().contains("dave-inc"));
}

#[tokio::test]
async fn a_former_member_keeps_its_custodians_key_while_a_motion_brings_it_back_with_new_keys() {
    let mut founders = Founders::found_without_money().await;
    founders.add_operator().await;
    founders.hand_out("erin.card", ERIN);
    let Operator { hot, cold, .. } = &mut founders.operators[DAVE];
    let ports = service::free_ports(2).unwrap();
    hot.set("NEXT_ENDPOINT", ports.address(0)).set("CUSTODY_NEW_PASSPHRASE", "next year's");
    let old_identity = labelled(&hot.step("renew-keys").await, "4.");
    Machine::new(hot.file("signer-2")).carry("dave.draft", cold);
    cold.run("custody card sign dave.draft --out dave-2.card").await;
    founders.operators[DAVE].cold.carry("dave-2.card", founders.alice());
    founders.alice().run("custody motion new rotate --remove dave --add erin.card").await;
    founders.vote_unchecked([0, BOB, CAROL]).await;
    founders.alice().await_json("may-leave --signer-only dave", "/may_leave", true).await;

    founders.alice().run("custody motion new rotate --remove erin --add dave-2.card").await;
    founders.hand_out("new.motion", 0);
    founders.approve_after("custody motion show new.motion", BOB).await;
    founders.alice().run("custody motion submit bob.approval").await;
    founders.alice().assert_fails("custody may-leave --signer-only dave", "still needed").await;
    // The old signer itself is not wanted again.
    founders.alice().run(&format!("custody may-leave --signer-only {old_identity}")).await;
}

#[tokio::test]
async fn custodians_disburse_from_the_reserve_once_and_never_below_its_floor() {
    let mut founders = Founders::found_with("--set reserve_floor=1000000").await;
    let account = founders.account.clone();
    let balance = async |founders: &Founders| {
        founders.depositor.json(&format!("account balance {account}")).await["balance"].as_u64().unwrap()
    };
    let before = balance(&founders).await;
    let reserve = founders.alice().json("status").await["reserves"]["reserve"].as_u64().unwrap();
    founders.operators[0].hot.set("ACCOUNT", &account).set("AMOUNT", reserve - 999_999);
    founders.alice().assert_fails(step("propose-disbursement"), "reserve").await;

    let shown = founders.operators[0].hot.set("AMOUNT", 700_000).step("propose-disbursement").await;
    assert!(shown.contains(&format!("Pay 700,000 sat from the reserve to account {account}")), "{shown}");
    assert!(founders.alice().step("review").await.contains("reserve afterwards"));
    founders.approve(0).await;
    founders.alice().run("mv alice.approval kept-approval").await;
    founders.operators[0].cold.discard(".approval");
    founders.vote([0, 1, 2]).await;
    assert!(founders.alice().run("custody motion submit kept-approval").await.contains("is carried"));
    assert_eq!(balance(&founders).await, before + 700_000);
    founders.assert_pays().await;
    founders.alice().run("custody audit --genesis genesis.toml --ledger \"$LEDGER\"").await;
}

#[tokio::test]
async fn a_disbursement_that_the_reserve_cannot_pay_just_now_is_not_called_void() {
    let mut founders = Founders::found_with("--set reserve_floor=1000000").await;
    let account = founders.account.clone();
    let reserve = founders.alice().json("status").await["reserves"]["reserve"].as_u64().unwrap();
    let hot = founders.operators[0].hot.set("ACCOUNT", &account).set("AMOUNT", (reserve - 1_000_000) * 2 / 3);
    hot.step("propose-disbursement").await;
    founders.approve(0).await;
    founders.alice().run("mv new.motion kept; mv alice.approval kept-approval").await;
    founders.alice().run("custody motion submit kept-approval").await;
    founders.clear_vote();
    assert!(founders.alice().step("propose-disbursement").await.contains("does the same"));
    founders.vote([0, 1, 2]).await;

    let shown = founders.alice().run("custody motion show kept").await;
    assert!(shown.contains("Not now") && shown.contains("1 of 3") && !shown.contains("Void"), "{shown}");
    for command in ["check kept", "submit kept-approval"] {
        founders.alice().assert_fails(&format!("custody motion {command}"), "make no second motion").await;
    }
}
