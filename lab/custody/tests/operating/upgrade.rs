//! A federation under load changes its rules, with two real builds. `lab/upgrade/run` makes the second, whose rules
//! refuse withdrawals of less than 5,000 sat, and whose state has a further field.
//!
//! No one build can follow this log, so the promises are checked on what the clients and the ledger saw.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bitcoin::{Address, Amount, ScriptBuf, Txid};
use federation::{Digest, Key, RULES, RequestId, Sequence};
use gateway::{Client, api::SignedRequest, client::Error};
use threshold::Secret;
use tokio::task::{JoinHandle, JoinSet};
use tokio_util::sync::CancellationToken;

use crate::documents::step;
use crate::founders::Founders;
use crate::machine::{Machine, eventually};

const BOB: usize = 1;
const CAROL: usize = 2;
const DAVE: usize = 3;

const NEXT_RELEASE: &str = "CUSTODY_NEXT_RELEASE";
/// Enough for the old rules, and dust under the new.
const SMALL: u64 = 2_000;
const REQUEST_EVERY: Duration = Duration::from_millis(50);

/// A withdrawal's number and amount.
type Accepted = (Sequence, u64);

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs a second build: lab/upgrade/run makes that, and runs this"]
async fn a_federation_under_load_changes_its_rules_and_a_late_operator_follows() {
    let next = std::env::var(NEXT_RELEASE).expect("lab/upgrade/run names the second build");
    let mut founders = Founders::found().await;
    let payer = Payer::funded(&founders).await;
    let (early, late) = (payer.request(SMALL), 9_000);
    let mut accepted = vec![(payer.send(&early).await.unwrap(), SMALL)];
    let load = payer.start_load(10_000);

    for operator in &mut founders.operators {
        let this = std::fs::read_link(operator.hot.file("bin/custody")).unwrap();
        operator.hot.set("RELEASE", this.display()).set("RULES", RULES).step("install-release").await;
        operator.hot.set("RELEASE", &next).set("RULES", RULES.next());
    }
    start_early_with_a_download(&mut founders.operators[BOB].hot).await;
    assert!(founders.alice().step("propose-upgrade").await.contains(&format!("Rules: {RULES} -> ")));
    install_for_all_but_dave(&founders).await;
    founders.vote_unchecked([0, BOB, CAROL]).await;

    founders.alice().await_json("status", "/rules", RULES.next().0).await;
    let refusal = payer.withdraw(SMALL + 1).await.unwrap_err();
    assert_eq!(refusal.problem().unwrap().code, "dust");
    for role in ["signer", "bulletin"] {
        let complaint = founders.operators[DAVE].hot.await_failure(role).await;
        assert!(complaint.contains(&RULES.next().release()), "{complaint}");
    }
    founders.assert_pays().await;
    accepted.extend(load.stop("the upgrade").await);

    let load = payer.start_load(20_000);
    catch_up_and_restart(&mut founders).await;
    check_without_a_bookmark(&founders).await;
    pause_without_a_bookmark(&founders).await;

    amend_under_the_new_rules(&mut founders).await;
    accepted.extend(load.stop("the restarts").await);

    let request = payer.request(late);
    accepted.push((payer.send(&request).await.unwrap(), late));
    check_the_ledger(&founders, accepted).await;
    find_with_either_release(&founders, &payer, [(early.id, SMALL), (request.id, late)]).await;
    let audit = founders.alice().step("audit-upgrade").await;
    assert!(audit.contains(&format!("version {} of the rules", RULES.next())) && audit.contains("Passed"));
    let (audit, status) =
        tokio::join!(founders.alice().json("audit --genesis genesis.toml"), payer.gateway.status());
    assert_eq!(audit["counts"]["withdrawals"], status.unwrap().next_sequence.0, "it starts at genesis");
    try_a_later_build(founders.alice(), &next).await;
}

/// The signer hands back to today's release. At the upgrade it must run the installed one, since the download is gone.
async fn start_early_with_a_download(bob: &mut Machine) {
    bob.run("cp \"$RELEASE\" download").await;
    bob.kill("signer").await;
    bob.start_by("signer", "exec ./download signer --config signer.toml");
    let log = || std::fs::read_to_string(bob.file("signer.log")).unwrap();
    eventually("the way back", async || log().contains("handing over").then_some(())).await;
    bob.run("rm download").await;
}

/// The installed release of today's rules must not do the work of a build that is on trial, so here it cannot.
async fn try_a_later_build(alice: &Machine, build: &str) {
    let installed = RULES.next().release();
    let trial = format!(
        "mkdir trial; ln -s {build} trial/custody; ln -s /bin/false trial/{installed}; PATH=$PWD/trial:$PATH\n{}",
        step("try-release")
    );
    let output = alice.attempt(&trial).await;
    assert!(output.status.success(), "the trial was left to the installed release: {output:?}");
    assert!(String::from_utf8(output.stdout).unwrap().contains("Passed"));
}

/// The check fails while a release cannot convert the state, and while too few nodes have it.
async fn install_for_all_but_dave(founders: &Founders) {
    let (alice, release) = (founders.alice(), RULES.next().release());
    let install = async |machine: &Machine| {
        assert!(machine.step("install-release").await.contains(&format!("(rules {})", RULES.next())));
    };
    install(alice).await;
    // This switch of `next-rules.patch` breaks the conversion, to show that the review notices. It is off because the
    // rest of the test needs a sound release, so only this step sets it. The gain was not measured. See
    // journal/37-upgrades-and-the-decade.md for the review.
    let broken = format!("export UPGRADE_FORGETS_TO_CONVERT=1\n{}", step("review"));
    alice.assert_fails(&broken, "cannot convert the snapshot").await;
    alice.assert_fails(step("review"), "of 4 are ready, and it takes 3").await;
    for operator in [BOB, CAROL] {
        install(&founders.operators[operator].hot).await;
    }
    let passes = async || Some(alice.attempt(step("review")).await).filter(|output| output.status.success());
    let review = String::from_utf8(eventually("the check to pass", passes).await.stdout).unwrap();
    assert_eq!(
        review.matches(&format!("it has no `{release}`")).count(),
        2,
        "Dave's nodes are named: {review}"
    );
    // A node that could not open its key file again would end at the upgrade.
    for key in ["signer.key", "replica.key"] {
        founders.operators[BOB].hot.run(&format!("mv {key} away")).await;
        alice.assert_fails(step("review"), "of 4 are ready, and it takes 3").await;
        founders.operators[BOB].hot.run(&format!("mv away {key}")).await;
        eventually("the check to pass again", passes).await;
    }
}

/// Dave starts his old binary again, and Bob starts the new one with empty disks. Without Carol, both are needed.
async fn catch_up_and_restart(founders: &mut Founders) {
    founders.alice().step("adopt-release").await;
    founders.operators[DAVE].hot.step("install-release").await;
    ["signer", "bulletin"].into_iter().for_each(|role| founders.operators[DAVE].hot.start(role));
    founders.alice().await_json("status", "/replicas/voting", 4).await;
    // His search for a snapshot must stop where the rules change, or the two releases would call each other for ever.
    let (source, bob) = (founders.operators[0].replica_url(), &mut founders.operators[BOB].hot);
    bob.set("CUSTODY_FOLLOWER__RECOVERY__SOURCES", format!("[{source:?}]"));
    bob.step("adopt-release").await;
    bob.kill("signer").await;
    std::fs::remove_dir_all(bob.file("signer-data")).unwrap();
    bob.start("signer");
    for role in ["signer", "bulletin"] {
        founders.operators[CAROL].hot.kill(role).await;
    }
    founders.assert_pays().await;

    // Carol's old binary now meets snapshots that it cannot read, and must not take them for damaged.
    let carol = &mut founders.operators[CAROL];
    carol.hot.start("bulletin");
    eventually("Carol's replica", async || carol.replica_is_ready().await.then_some(())).await;
    let log = std::fs::read_to_string(carol.hot.file("bulletin.log")).unwrap();
    assert!(log.matches("handing over").count() == 2 && !log.contains("deleting a snapshot"), "{log}");
}

/// Whichever release is started, and whether or not the node has a snapshot.
async fn check_without_a_bookmark(founders: &Founders) {
    let dave = &founders.operators[DAVE].hot;
    for release in [RULES, RULES.next()].map(|rules| rules.release()) {
        for disk in ["", "CUSTODY_DATA_DIR=lost CUSTODY_LISTEN=127.0.0.1:0 CUSTODY_METRICS=127.0.0.1:0"] {
            let said = dave.run(&format!("{disk} {release} config check signer signer.toml")).await;
            assert!(said.contains("the keys of dave") && !said.contains("only the log can tell"), "{said}");
        }
        dave.run(&format!("{release} config check bulletin bulletin.toml")).await;
    }
}

/// Requests from before and after the change. Alice has a bookmark from after it, and Carol has none.
async fn find_with_either_release(founders: &Founders, payer: &Payer, requests: [(RequestId, u64); 2]) {
    let account = Key::from(payer.secret.public());
    for (operator, rules) in [(0, RULES), (0, RULES.next()), (CAROL, RULES.next())] {
        for (id, sats) in requests {
            let find = format!("{} log find --genesis genesis.toml {account} {id}", rules.release());
            let said = founders.operators[operator].hot.run(&find).await;
            assert!(said.contains(&format!("for {sats} sat")) && said.contains("pays it"), "{said}");
        }
    }
}

/// Whichever release is started, and whether or not the signer has a snapshot. One vote at a time pauses nothing.
async fn pause_without_a_bookmark(founders: &Founders) {
    let (dave, carol) = (&founders.operators[DAVE].hot, &founders.operators[CAROL].hot);
    std::fs::remove_dir_all(carol.file("signer-data")).unwrap();
    for (name, machine) in [("dave", dave), ("carol", carol)] {
        assert!(!machine.file("bookmarks").exists());
        for release in [RULES, RULES.next()].map(|rules| rules.release()) {
            for (option, is_voter) in [("", true), ("--withdraw", false)] {
                let said =
                    machine.run(&format!("{release} pause --config signer.toml --json {option}")).await;
                let said: serde_json::Value = serde_json::from_str(&said).unwrap();
                assert_eq!(said["votes"][0] == name, is_voter, "{release} {option}: {said}");
            }
        }
    }
}

/// The new release cannot read the log from its start, so the custodians' commands start from a bookmark.
async fn amend_under_the_new_rules(founders: &mut Founders) {
    let epochs = Client::new([format!("http://{}", founders.gateway)]).epochs().await.unwrap();
    let (source, alice) = (founders.operators[0].replica_url(), &mut founders.operators[0].hot);
    alice.set("FEE", 900).set("SOURCE", source).set("GROUP_KEY", epochs.items[0].group_key);
    alice.assert_fails(step("propose-parameters"), "need a bookmark").await;
    alice.retry("bookmark").await;
    alice.step("propose-parameters").await;
    founders.operators[DAVE].hot.step("adopt-release").await;
    for voter in [BOB, DAVE] {
        let copy = format!("cp -r bookmarks {}", founders.operators[voter].hot.file("").display());
        founders.alice().run(&copy).await;
    }
    for voter in [0, BOB, DAVE] {
        founders.operators[voter]
            .cold
            .set("RELEASE", std::env::var(NEXT_RELEASE).unwrap())
            .step("adopt-release")
            .await;
    }
    founders.vote([0, BOB, DAVE]).await;
    founders.alice().await_json("status", "/params/withdrawal_fee", 900).await;
}

/// P1 and P4: no coin has two signed spends, and the ledger took each withdrawal once, in the order of acceptance.
async fn check_the_ledger(founders: &Founders, mut accepted: Vec<Accepted>) {
    founders.alice().await_json("status", "/reserves/unsettled/count", 0).await;
    let (mut spent, mut taken, mut paid) = (HashMap::new(), Vec::<Txid>::new(), Vec::new());
    for submission in founders.sim.all_submissions(0).await.unwrap() {
        let transaction = submission.transaction().unwrap();
        let txid = transaction.compute_txid();
        for coin in transaction.input.iter().map(|input| input.previous_output) {
            assert_eq!(*spent.entry(coin).or_insert(txid), txid, "{coin} has two signed spends");
        }
        if submission.accepted && !taken.contains(&txid) {
            taken.push(txid);
            let to_us = transaction.output.iter().filter(|output| output.script_pubkey == Payer::script());
            paid.extend(to_us.map(|output| output.value.to_sat()));
        }
    }
    accepted.sort();
    assert_eq!(paid, accepted.iter().map(|(_, amount)| *amount).collect::<Vec<_>>());
}

/// A depositor of the test's own.
#[derive(Clone)]
struct Payer {
    gateway: Client,
    federation: Digest,
    secret: std::sync::Arc<Secret>,
}

impl Payer {
    async fn funded(founders: &Founders) -> Self {
        let (gateway, secret) =
            (Client::new([format!("http://{}", founders.gateway)]), Secret::generate(&mut rand::rngs::OsRng));
        let account = Key::from(secret.public());
        // The recommended reserve for this load. The founders' own insures only a few payouts.
        founders.pay(&founders.alice().step("top-up").await, Amount::from_int_btc(3).to_sat()).await;
        let instructions = founders.depositor.run(&format!("custody account deposit hex:{account}")).await;
        founders.pay(&instructions, Amount::from_int_btc(10).to_sat()).await;
        let has_pieces =
            async || Some(gateway.reserves().await.ok()?).filter(|it| it.assets > Amount::from_int_btc(10));
        eventually("the load's money", has_pieces).await;
        Self { federation: gateway.status().await.unwrap().federation_id, gateway, secret: secret.into() }
    }

    fn script() -> ScriptBuf {
        Key([9; 32]).script()
    }

    async fn withdraw(&self, sats: u64) -> Result<Sequence, Error> {
        self.send(&self.request(sats)).await
    }

    fn request(&self, sats: u64) -> SignedRequest {
        let address = Address::from_script(&Self::script(), bitcoin::Network::Regtest).unwrap();
        let (amount, max_fee) = (Amount::from_sat(sats), Some(Amount::from_sat(50_000)));
        SignedRequest::new(&self.federation, &self.secret, &address, amount, max_fee)
    }

    async fn send(&self, request: &SignedRequest) -> Result<Sequence, Error> {
        Ok(self.gateway.withdraw(request, harness::PATIENCE).await?.sequence)
    }

    /// Each request is for one satoshi more than the last, which tells them apart on the ledger.
    fn start_load(&self, first_amount: u64) -> Load {
        let (payer, stop) = (self.clone(), CancellationToken::new());
        let is_stopped = stop.clone();
        let requests = tokio::spawn(async move {
            let (mut requests, mut ticks) = (JoinSet::new(), tokio::time::interval(REQUEST_EVERY));
            for sats in (first_amount..).take_while(|_| !is_stopped.is_cancelled()) {
                ticks.tick().await;
                let (payer, sent) = (payer.clone(), Instant::now());
                requests.spawn(async move { ((payer.withdraw(sats).await.unwrap(), sats), sent.elapsed()) });
            }
            requests.join_all().await
        });
        Load { stop, requests }
    }
}

struct Load {
    stop: CancellationToken,
    requests: JoinHandle<Vec<(Accepted, Duration)>>,
}

impl Load {
    /// Every request must have been accepted.
    async fn stop(self, during: &str) -> Vec<Accepted> {
        self.stop.cancel();
        let (accepted, waits): (_, Vec<_>) = self.requests.await.unwrap().into_iter().unzip();
        println!("{} requests in {during} waited at most {:?}", waits.len(), waits.iter().max().unwrap());
        accepted
    }
}
