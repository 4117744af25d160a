//! Replicas and parameters are changed by vote, and an amendment that would not work is refused before it.

use crate::documents::step;
use crate::founders::Founders;
use crate::machine::eventually;

const BOB: usize = 1;
const CAROL: usize = 2;
const DAVE: usize = 3;
const ERIN: usize = 4;

#[tokio::test]
async fn one_vote_replaces_an_operator_and_its_replica_and_another_changes_the_fee() {
    let mut founders = Founders::found().await;
    founders.add_operator().await.hot.step("replica-card").await;
    founders.hand_out("genesis.toml", 0);
    founders.alice().carry("genesis.toml", &founders.operators[ERIN].cold);
    ["erin.card", "erin.replica"].iter().for_each(|card| founders.hand_out(card, ERIN));
    founders.operators[0].hot.set("OLD", "dave").set("NEW", "erin").set("FEE", 2_000);
    refuse_bad_amendments(&founders).await;
    start_erins_replica(&mut founders).await;

    let difference = founders.alice().step("propose-replacement").await;
    for expected in
        ["- dave", "+ erin", "- replica dave", "+ replica erin", "alice, bob, carol, erin; 1 -> 1"]
    {
        assert!(difference.contains(expected), "{difference}");
    }
    founders.alice().assert_fails(step("review"), "erin: 127.0.0.1").await;
    founders.operators[ERIN].configure_signer().await;
    founders.operators[ERIN].hot.start("signer");
    founders.alice().retry("review").await;
    founders.operators[DAVE].hot.assert_fails(step("may-leave"), "dave is still needed").await;
    founders.vote([0, BOB, CAROL]).await;
    founders.operators[0].hot.set("EPOCH", 1).step("watch-rotation").await;
    assert!(founders.operators[DAVE].hot.retry_script(step("may-leave")).await.starts_with("Yes, for good"));

    // With Bob's replica gone too, the log needs Erin's.
    for (operator, role) in [(DAVE, "signer"), (DAVE, "bulletin"), (BOB, "bulletin")] {
        founders.operators[operator].hot.kill(role).await;
    }
    assert!(founders.alice().step("propose-parameters").await.contains("withdrawal_fee: 1000 -> 2000"));
    founders.vote([0, BOB, ERIN]).await;
    founders.alice().await_json("status", "/volume", 2).await;
    let status = founders.alice().step("status").await;
    assert!(["volume 2", "withdrawal_fee=2000", "\nerin "].iter().all(|it| status.contains(it)), "{status}");
    assert!(founders.assert_pays().await.contains("Its price was 2,930 sat"));
}

/// The newcomer must sign for the amendment, and must be able to while the log has no replica to spare.
#[tokio::test]
async fn a_replica_that_is_dead_can_be_replaced() {
    let mut founders = Founders::found_without_money().await;
    founders.alice().await_json("status", "/replicas/voting", 4).await;
    founders.operators[DAVE].hot.kill("bulletin").await;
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
}

#[tokio::test]
async fn a_new_replica_whose_clock_is_wrong_fails_the_check() {
    let mut founders = Founders::found_without_money().await;
    founders.add_operator().await.hot.step("replica-card").await;
    founders.hand_out("genesis.toml", 0);
    founders.hand_out("erin.replica", ERIN);
    let erin = &mut founders.operators[ERIN];
    erin.configure_replica().await;
    let file = erin.hot.file("clock-error");
    let set_clock = |error_ms: i64| std::fs::write(&file, error_ms.to_le_bytes()).unwrap();
    set_clock(0);
    // Only the lab's binary can have a wrong clock.
    let (variable, binary) = (service::CLOCK_ERROR_FILE, env!("CARGO_BIN_EXE_custody"));
    let start = format!("{variable}=clock-error exec {binary} bulletin --config bulletin.toml");
    erin.hot.start_by("bulletin", &start);
    eventually("Erin's replica", async || erin.replica_is_ready().await.then_some(())).await;
    founders.alice().run("custody motion new amend --remove-replica dave --add-replica erin.replica").await;
    for (error_ms, words) in [(60_000, "s ahead of that of"), (-60_000, "s behind that of")] {
        set_clock(error_ms);
        eventually("the wrong clock", async || {
            let review = founders.alice().run(&format!("{} || true", step("review").trim())).await;
            let is_it = |line: &str| ["FAILED", "replica erin", words].iter().all(|it| line.contains(it));
            review.lines().any(is_it).then_some(())
        })
        .await;
    }
    set_clock(0);
    founders.alice().retry("review").await;
}

/// Each clock is near enough to Alice's and Bob's. But with Dave dead and Bob removed, every block needs both replicas.
#[tokio::test]
async fn replicas_whose_clocks_are_wrong_in_opposite_ways_fail_the_check() {
    let mut founders = Founders::found_without_money().await;
    founders.alice().await_json("status", "/replicas/voting", 4).await;
    founders.add_operator().await.hot.step("replica-card").await;
    founders.hand_out("genesis.toml", 0);
    founders.hand_out("erin.replica", ERIN);
    founders.operators[ERIN].configure_replica().await;
    founders.operators[CAROL].hot.kill("bulletin").await;
    let files = [CAROL, ERIN].map(|operator| founders.operators[operator].hot.file("clock-error"));
    let set_clocks = |errors_ms: [i64; 2]| {
        files.iter().zip(errors_ms).for_each(|(file, ms)| std::fs::write(file, ms.to_le_bytes()).unwrap())
    };
    set_clocks([0, 0]);
    let (variable, binary) = (service::CLOCK_ERROR_FILE, env!("CARGO_BIN_EXE_custody"));
    let start = format!("{variable}=clock-error exec {binary} bulletin --config bulletin.toml");
    for operator in [CAROL, ERIN] {
        let operator = &mut founders.operators[operator];
        operator.hot.start_by("bulletin", &start);
        eventually("its replica", async || operator.replica_is_ready().await.then_some(())).await;
    }
    founders.alice().run("custody motion new amend --remove-replica bob --add-replica erin.replica").await;
    founders.alice().await_json("status", "/replicas/voting", 4).await;
    founders.operators[DAVE].hot.kill("bulletin").await;
    set_clocks([900, -900]);
    founders.await_failed_check("the clocks of carol and erin are").await;
    set_clocks([900, 900]);
    founders.alice().retry("review").await;
}

/// None of them leaves a file to vote on.
async fn refuse_bad_amendments(founders: &Founders) {
    for (options, why) in [
        ("--set withdrawal_fees=1", "there is no parameter `withdrawal_fees`"),
        ("--set request_lifetime_s=900", "`request_lifetime_s` is fixed"),
        ("--set fee_cover_percent=151", "must be between 0 and 150"),
        ("--set withdrawal_fee=cheap", "must be a whole number"),
        ("--remove-replica dave", "there must be 4 to 31 replicas, not 3"),
        ("--remove-replica zoe", "has no replica zoe"),
        ("--add-replica dave.replica", "dave is a replica already"),
        ("--rules 0", "the rules cannot go back"),
    ] {
        founders.alice().assert_fails(&format!("custody motion new amend {options}"), why).await;
    }
    assert!(!founders.alice().file("new.motion").exists());
    let next = federation::RULES.next();
    founders.alice().run(&format!("custody motion new amend --rules {next}")).await;
    founders.alice().assert_fails(step("review"), &next.release()).await;
    founders.clear_vote();
}

/// No motion can be made until her replica runs with the card's key, and the check holds it up while either address is dead.
async fn start_erins_replica(founders: &mut Founders) {
    founders.alice().assert_fails(step("propose-replica"), "replica erin must sign for this amendment").await;
    assert!(!founders.alice().file("new.motion").exists());
    founders.operators[ERIN].configure_replica().await;
    let start = async |founders: &mut Founders| {
        let erin = &mut founders.operators[ERIN];
        erin.hot.start("bulletin");
        eventually("Erin's replica", async || erin.replica_is_ready().await.then_some(())).await;
    };
    start(founders).await;
    founders.alice().step("propose-replica").await;
    founders.alice().step("review").await;
    founders.operators[ERIN].hot.kill("bulletin").await;
    founders.alice().assert_fails(step("review"), "replica erin: nothing at 127.0.0.1").await;
    start(founders).await;
    founders.clear_vote();

    // A leaver that lacks the next release stops at the last block, which the others may still need from it.
    let (next, swap) = (federation::RULES.next(), "--remove-replica dave --add-replica erin.replica");
    founders.alice().run(&format!("custody motion new amend --rules {next} {swap}")).await;
    let review = founders.alice().run(&format!("{} || true", step("review").trim())).await;
    assert!(review.lines().any(|it| it.starts_with("FAILED") && it.contains("old replicas")), "{review}");
    founders.clear_vote();

    let card: toml::Table = founders.alice().run("cat erin.replica").await.parse().unwrap();
    let daves: toml::Table = founders.alice().run("cat dave.replica").await.parse().unwrap();
    let mut at_daves = card.clone();
    at_daves["peer_address"] = daves["peer_address"].clone();
    std::fs::write(founders.alice().file("wrong.replica"), at_daves.to_string()).unwrap();
    founders.alice().run("custody motion new amend --remove-replica dave --add-replica wrong.replica").await;
    founders
        .alice()
        .assert_fails(step("review"), "replica erin: it does not answer at its peer address")
        .await;
    founders.clear_vote();

    let other_key = bulletin::ReplicaKey::from_bytes([7; 32]).public();
    let write_card = |field: &str, value: String| {
        let mut wrong = card.clone();
        wrong[field] = value.into();
        std::fs::write(founders.alice().file("wrong.replica"), wrong.to_string()).unwrap();
    };
    let propose = "custody motion new amend --add-replica wrong.replica";
    write_card("peer_address", "127.0.0.1:1".into());
    founders.alice().run(propose).await;
    founders.alice().assert_fails(step("review"), "its peer address").await;
    founders.clear_vote();
    write_card("key", federation::Key(other_key).to_string());
    founders.alice().assert_fails(propose, "replica erin has not signed for this amendment").await;

    // One who stays need not sign, so only the check can tell that another key answers at its new address.
    let mut at_erins = daves;
    at_erins["client_address"] = card["client_address"].clone();
    std::fs::write(founders.alice().file("wrong.replica"), at_erins.to_string()).unwrap();
    founders.alice().run("custody motion new amend --remove-replica dave --add-replica wrong.replica").await;
    founders.alice().assert_fails(step("review"), "answers with this card's key").await;
    founders.clear_vote();
}

/// Proposes a card for Dave's replica that has this peer address. Gives what the check says.
async fn check_daves_card_at(founders: &Founders, peer_address: &str) -> String {
    let mut card: toml::Table = founders.alice().run("cat dave.replica").await.parse().unwrap();
    card["peer_address"] = peer_address.into();
    std::fs::write(founders.alice().file("wrong.replica"), card.to_string()).unwrap();
    founders.alice().run("custody motion new amend --remove-replica dave --add-replica wrong.replica").await;
    let review = founders.alice().run("custody motion check new.motion || true").await;
    review.lines().find(|line| line.contains("replica dave")).unwrap().into()
}

#[tokio::test]
async fn a_peer_address_at_which_a_stranger_listens_fails_the_check() {
    let founders = Founders::found_without_money().await;
    founders.alice().await_json("status", "/replicas/voting", 4).await;
    let stranger = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = stranger.local_addr().unwrap().to_string();
    // Until the replica has caught up, the check fails for that.
    let found = eventually("a verdict on the address", async || {
        founders.clear_vote();
        let found = check_daves_card_at(&founders, &address).await;
        (!found.contains("it is still")).then_some(found)
    });
    let found = found.await;
    assert!(!found.starts_with("ok"), "a stranger's port passes for a replica's: {found}");

    let card: toml::Table = founders.alice().run("cat dave.replica").await.parse().unwrap();
    let port = card["peer_address"].as_str().unwrap().rsplit(':').next().unwrap();
    // The true port passes, also under another name.
    eventually("the true port's answer", async || {
        founders.clear_vote();
        check_daves_card_at(&founders, &format!("localhost:{port}")).await.starts_with("ok").then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_member_is_told_of_its_new_replica_that_an_open_amendment_adds() {
    let mut founders = Founders::found_without_money().await;
    founders.add_operator().await.hot.step("replica-card").await;
    // The name tells whose it is.
    let erin = &founders.operators[ERIN].hot;
    erin.run(r#"custody card replica --name dave --peer "$PEER" --client "$CLIENT" --out second.replica"#)
        .await;
    founders.hand_out("genesis.toml", 0);
    founders.hand_out("second.replica", ERIN);
    let erin = &mut founders.operators[ERIN];
    erin.configure_replica().await;
    erin.hot.start("bulletin");
    eventually("the new replica", async || erin.replica_is_ready().await.then_some(())).await;
    let line = "custody motion new amend --remove-replica dave --add-replica second.replica";
    eventually("a motion", async || founders.alice().attempt(line).await.status.success().then_some(()))
        .await;
    founders.alice().retry("review").await;
    founders.hand_out("new.motion", 0);
    founders.approve(BOB).await;
    founders.alice().run("custody motion submit bob.approval").await;
    eventually("the reason", async || {
        let answer = founders.alice().json("may-leave dave").await;
        answer["reason"].as_str()?.contains("An open motion proposes the replica dave").then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_former_replica_may_not_leave_while_an_open_amendment_adds_it_again() {
    let mut founders = Founders::found_without_money().await;
    founders.add_operator().await.hot.step("replica-card").await;
    founders.hand_out("genesis.toml", 0);
    founders.hand_out("erin.replica", ERIN);
    let erin = &mut founders.operators[ERIN];
    erin.configure_replica().await;
    erin.hot.start("bulletin");
    eventually("Erin's replica", async || erin.replica_is_ready().await.then_some(())).await;
    let propose = async |founders: &Founders, change: &str| {
        let line = format!("custody motion new amend {change}");
        eventually("a motion", async || founders.alice().attempt(&line).await.status.success().then_some(()))
            .await;
        founders.alice().retry("review").await;
    };
    for change in ["--add-replica erin.replica", "--remove-replica erin"] {
        propose(&founders, change).await;
        founders.vote_unchecked([0, BOB, CAROL]).await;
    }
    founders.alice().await_json("may-leave erin", "/may_leave", true).await;

    propose(&founders, "--remove-replica dave --add-replica erin.replica").await;
    founders.hand_out("new.motion", 0);
    founders.approve(BOB).await;
    founders.alice().run("custody motion submit bob.approval").await;
    let answer = founders.alice().json("may-leave erin").await;
    assert_eq!(answer["may_leave"], false, "a replica that may be voted in again is let go");
    assert!(answer["reason"].as_str().unwrap().contains("An open motion proposes"), "{answer}");
}
