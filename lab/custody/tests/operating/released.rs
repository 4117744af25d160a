//! All that a release has stored opens whole in this one. A federation gathers a past on each real old binary in turn,
//! and upgrades with work in flight. `lab/upgrade/run` builds the binaries, and runs this.

use std::{fs, sync::Arc};

use bitcoin::{Amount, Network, OutPoint, TxOut};
use bulletin::{AdmitAll, Cluster, Config, Reader, Replica, ReplicaInfo, ReplicaKey, Volume, block_at};
use client::api::{EncodedProof, LineKind, SignedRequest, Statement};
use federation::{Genesis, Key, RULES, Rules, proof::Proof, settlement::Memo, sheets::Fate};
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::archives::wipe;
use crate::documents::step;
use crate::founders::{Founders, Operator};
use crate::machine::eventually;
use crate::payer::{Accepted, Payer, check_the_ledger};
use crate::releases::{self, Release};
use crate::replacement::bring_in_erin;
use crate::sponsors::start_one_and_need_it;

const BOB: usize = 1;
const CAROL: usize = 2;
const DAVE: usize = 3;
const ERIN: usize = 4;

const ANN: Key = Key([1; 32]);
const BEN: Key = Key([2; 32]);
const AUDIT: &str = "custody audit --genesis genesis.toml --ledger $LEDGER";

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs earlier releases: lab/upgrade/run builds those, and runs this"]
async fn all_that_earlier_releases_have_stored_opens_whole() {
    let releases = releases::all();
    let [first, between @ .., ours] = &releases[..] else { panic!("it takes two releases") };
    let mut founders = Founders::found_with("--set snapshot_interval=100").await;
    let payer = Payer::funded(&founders).await;
    let (requests, held) = gather_a_past(&mut founders, &payer, first.rules).await;
    let mut accepted: Vec<Accepted> = vec![(0, requests[0].amount.to_sat())];
    // Depositors change their client first. It follows a request that the old one has saved, and works with an old gateway.
    // For a gateway of rules 2, the newest such client is that of rules 4.
    let client = releases.iter().rfind(|it| first.rules.0 > 2 || it.rules.0 <= 4).unwrap();
    founders.depositor.set("RELEASE", &client.binary).step("adopt-release").await;
    assert!(founders.depositor.step("withdraw").await.contains("The members vouch for that."));
    founders.depositor.step("deposit").await;
    founders.assert_pays().await;
    founders.alice().retry_script(&format!("{AUDIT} --progress old.audit")).await;
    let genesis = Genesis::parse(&fs::read_to_string(founders.alice().file("genesis.toml")).unwrap());
    let mut past = Past::read(genesis.unwrap(), &payer, &requests).await;

    founders.install(first).await;
    for release in between {
        accepted.push(upgrade_to(&mut founders, &payer, release).await);
        past.assert_is_shown(&payer, &requests, "between the upgrades").await;
        credit_a_batch(&founders, &payer, release.rules).await;
        founders.assert_pays().await;
        founders.alice().retry_script(&format!("{AUDIT} --progress between.audit")).await;
        past = Past::read(past.genesis, &payer, &requests).await;
    }
    founders.install(ours).await;
    let stuck = payer.request(77_000);
    accepted.push((make_stuck(&founders, &payer, &stuck).await, 77_000));
    founders.alice().step("propose-upgrade").await;
    founders.alice().retry("review").await;
    founders.operators[CAROL].hot.kill("signer").await;
    founders.operators[DAVE].hot.kill("bulletin").await;
    founders.vote_unchecked([0, BOB, ERIN]).await;
    payer.await_rules(RULES).await;
    founders.alice().step("adopt-release").await;
    assert_eq!(payer.get(&path_of(&stuck)).await["status"], "broadcast");
    past.assert_is_shown(&payer, &requests, "after the upgrade").await;

    founders.sim.fee_market(1.0, 0.0).await.unwrap();
    come_back_through_the_old_binary(&mut founders).await;
    accepted.push((payer.accept(&payer.request(88_000)).await, 88_000));
    check_the_ledger(&founders, accepted).await;

    // Without a bookmark the gateway must replay it all, from the archive on.
    fs::remove_dir_all(founders.alice().file("bookmarks")).unwrap();
    wipe(&mut founders.operators[0].hot, "gateway").await;
    past.assert_is_shown(&payer, &requests, "after the wipe").await;

    founders.adopt(ours).await;
    assert!(founders.assert_pays().await.contains("The members vouch for that."));
    release(&mut founders, &payer, held).await;
    // Bob now has a bookmark from after the upgrade.
    let port = service::free_ports(1).unwrap();
    start_one_and_need_it(&mut founders, &port).await;
    audit(&founders).await;
}

/// As if the power had failed just after a follower had seen the last block under the old rules. No signer has it.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs earlier releases: lab/upgrade/run builds those, and runs this"]
async fn an_end_that_only_the_old_engines_hold_is_served() {
    let mut founders = Founders::found_without_money().await;
    let old = follower::Federation::load(founders.alice().file("genesis.toml")).unwrap().cluster();
    let last = Reader::live_height(old.clone()).await + 20;
    let end = block_at(old.clone(), last).await.unwrap().hash;
    block_at(old.clone(), last + 20).await.unwrap();
    founders.operators[0].hot.kill("gateway").await;
    for role in ["signer", "bulletin"] {
        for operator in &mut founders.operators {
            operator.hot.kill(role).await;
        }
    }

    let volume = |number, cluster, end: Option<_>| {
        let (last, last_hash) = end.unzip();
        Volume { number, cluster, opened_ms: 0, last, last_hash, local: Default::default() }
    };
    let new = Cluster { namespace: [1; 32], epoch: 1, ..old.clone() };
    let volumes = watch::Sender::new(vec![volume(0, old.clone(), Some((last, end))), volume(1, new, None)]);
    let start = |(operator, card): (&Operator, &ReplicaInfo)| {
        let (peer_listen, client_listen) = (card.peer_address.parse().ok(), card.client_address.parse().ok());
        let folder = operator.hot.file("bulletin-data/bulletin");
        let config = Config { peer_listen, client_listen, epoch: 1, ..Config::new(folder) };
        let [index, blocks] = ["index", "blocks"].map(|name| config.log_folder(0).join(name));
        let mut offsets = fs::read(&index).unwrap();
        offsets.truncate(8 * (last as usize - 20));
        let length = offsets.last_chunk().map_or(0, |it| u64::from_be_bytes(*it));
        fs::write(&blocks, &fs::read(&blocks).unwrap()[..length as usize]).unwrap();
        fs::write(index, offsets).unwrap();
        let key = ReplicaKey::generate(&mut rand::thread_rng());
        Replica::start_with_volumes(config, volumes.subscribe(), key, Arc::new(AdmitAll)).unwrap()
    };
    let replicas = Vec::from_iter(founders.operators.iter().zip(&old.replicas).map(start));
    let have_it = async || replicas.iter().all(|it| it.status().whole_volumes().contains(&0)).then_some(());
    eventually("the end", have_it).await;
    assert_eq!(block_at(old, last).await.unwrap().hash, end);
}

/// Upgrades with a payout in flight, which it gives.
async fn upgrade_to(founders: &mut Founders, payer: &Payer, release: &Release) -> Accepted {
    founders.install(release).await;
    let sequence = make_stuck(founders, payer, &payer.request(70_000)).await;
    founders.alice().step("propose-upgrade").await;
    founders.alice().retry("review").await;
    founders.vote_unchecked([0, BOB, ERIN]).await;
    payer.await_rules(release.rules).await;
    founders.sim.fee_market(1.0, 0.0).await.unwrap();
    founders.adopt(release).await;
    founders.bookmark_under_new_rules(payer, 0..=ERIN).await;
    (sequence, 70_000)
}

/// A retired key, a pruned volume, requests of each fate, and deposits that the rules for memos now read otherwise.
/// Gives the requests, and a held deposit.
async fn gather_a_past(
    founders: &mut Founders,
    payer: &Payer,
    rules: Rules,
) -> (Vec<SignedRequest>, OutPoint) {
    let requests = vec![payer.request(55_000), payer.transfer(ANN, 66_000), payer.request(1)];
    assert_eq!(payer.accept(&requests[0]).await, 0);
    assert_eq!(payer.accept(&requests[1]).await, 0);
    assert_eq!(payer.send(&requests[2]).await["code"], "dust");
    founders.assert_pays().await;

    bring_in_erin(founders).await;
    founders.vote([0, BOB, CAROL]).await;
    founders.operators[0].hot.set("EPOCH", 1).step("watch-rotation").await;
    founders.operators[DAVE].hot.retry("may-stop-signer").await;
    founders.operators[DAVE].hot.kill("signer").await;

    let held = pay(founders, payer, &[None]).await;
    credit_a_batch(founders, payer, rules).await;

    founders.alice().step("end-volume").await;
    founders.vote_unchecked([0, BOB, CAROL]).await;
    for operator in &founders.operators {
        operator.hot.step("archive").await;
    }
    for index in 0..=DAVE {
        eventually("a pruning", async || {
            bookmark(founders, payer, index).await;
            founders.operators[index].hot.step("prune").await.contains("pruned: 1").then_some(())
        })
        .await;
    }
    (requests, held)
}

/// Pays two accounts at once, in a form that these rules credit and the next ones hold. From rules 4 on, that is one.
async fn credit_a_batch(founders: &Founders, payer: &Payer, rules: Rules) {
    let balance = async || payer.get(&format!("accounts/{BEN}")).await["balance"].take();
    let before = balance().await;
    let outputs = match rules {
        Rules(2) => [None, None, Some(BEN), Some(ANN)],
        Rules(3) => [None, Some(BEN), None, Some(ANN)],
        _ => [None, Some(BEN), None, Some(BEN)],
    };
    pay(founders, payer, &outputs).await;
    eventually("the credit of a batch", async || (balance().await != before).then_some(())).await;
}

/// One transaction to the active key. Each of its outputs is a coin, or the memo of this account.
async fn pay(founders: &Founders, payer: &Payer, outputs: &[Option<Key>]) -> OutPoint {
    let output = |memo: &Option<Key>, key: Key| match memo {
        Some(account) => TxOut { value: Amount::ZERO, script_pubkey: Memo::Account(*account).script() },
        None => TxOut { value: Amount::from_sat(500_000), script_pubkey: key.script() },
    };
    let key = payer.active_key().await;
    let outputs: Vec<_> = outputs.iter().map(|memo| output(memo, key)).collect();
    OutPoint::new(founders.sim.pay(&outputs, true).await.unwrap().compute_txid(), 0)
}

async fn bookmark(founders: &mut Founders, payer: &Payer, operator: usize) {
    let source = founders.operators[0].replica_url();
    let machine = founders.operators[operator].hot.set("SOURCE", source);
    machine.set("GROUP_KEY", payer.active_key().await).retry("bookmark").await;
}

/// Fees pass `max_fee_rate` before the payout is mined, so that it stays in flight. Rules 2 give it a child.
async fn make_stuck(founders: &Founders, payer: &Payer, request: &SignedRequest) -> u64 {
    founders.sim.mining(0).await.unwrap();
    let sequence = payer.accept(request).await;
    let is_sent = async || (payer.get(&path_of(request)).await["status"] == "broadcast").then_some(());
    eventually("the payout", is_sent).await;
    founders.sim.fee_market(5_000.0, 1.0).await.unwrap();
    founders.sim.mining(200).await.unwrap();
    let has_child = async || {
        let flights = payer.get("transactions").await;
        flights["items"].as_array().unwrap().iter().any(|it| it["purpose"] == "child").then_some(())
    };
    if payer.get("status").await["rules"] == 2 {
        eventually("its child", has_child).await;
    }
    sequence
}

/// Two nodes were down at the vote, and two lose their disks. In the end the federation needs all four.
async fn come_back_through_the_old_binary(founders: &mut Founders) {
    founders.operators[CAROL].hot.start("signer");
    founders.operators[DAVE].hot.start("bulletin");
    eventually("Carol's signer", async || founders.operators[CAROL].signer_is_ready().await.then_some(()))
        .await;
    eventually("Dave's replica", async || founders.operators[DAVE].replica_is_ready().await.then_some(()))
        .await;
    let bob = &mut founders.operators[BOB];
    wipe(&mut bob.hot, "signer").await;
    wipe(&mut bob.hot, "bulletin").await;
    let is_ready = async || (bob.signer_is_ready().await && bob.replica_is_ready().await).then_some(());
    eventually("Bob's nodes", is_ready).await;
    founders.alice().await_json("status", "/replicas/voting", 4).await;
    founders.operators[ERIN].hot.kill("signer").await;
    founders.operators[CAROL].hot.kill("bulletin").await;
}

/// A deposit that the old rules have held is released under the new.
async fn release(founders: &mut Founders, payer: &Payer, deposit: OutPoint) {
    for voter in [0, BOB, CAROL] {
        eventually("a bookmark under the new rules", async || {
            bookmark(founders, payer, voter).await;
            let propose = format!("custody motion new release {deposit}=hex:{ANN} --out tried.motion");
            founders.operators[voter].hot.attempt(&propose).await.status.success().then_some(())
        })
        .await;
    }
    let before = payer.get(&format!("accounts/{ANN}")).await["balance"].as_u64().unwrap();
    let fee = payer.get("deposits?status=held").await["items"][0]["fee"].as_u64().unwrap();
    founders.operators[0].hot.set("DEPOSIT", format!("{deposit}=hex:{ANN}")).step("propose-release").await;
    founders.vote([0, BOB, CAROL]).await;
    assert_eq!(payer.get(&format!("accounts/{ANN}")).await["balance"], before + 500_000 - fee);
}

/// Every settled block is found true, by the rule for memos that it settled under.
async fn audit(founders: &Founders) {
    let alice = founders.alice();
    alice.step("archive").await;
    assert!(alice.run("custody audit --genesis genesis.toml --log archive/*.log").await.contains("Passed"));
    let old_progress = fs::read(alice.file("old.audit")).unwrap();
    let between = alice.file("between.audit").exists().then_some("--progress between.audit");
    for progress in ["", "--progress old.audit"].into_iter().chain(between) {
        let said = alice.retry_script(&format!("{AUDIT} {progress}")).await;
        assert!(said.contains("Passed") && said.contains("pay what the members reported"), "{said}");
        assert!(!said.contains("could not be compared"), "{said}");
    }
    assert_ne!(fs::read(alice.file("old.audit")).unwrap(), old_progress);
    assert!(alice.run(step("audit-upgrade")).await.contains(&format!("version {RULES} of the rules")));
}

fn path_of(request: &SignedRequest) -> String {
    let kind = if request.is_transfer() { "transfers" } else { "withdrawals" };
    format!("{kind}/{}/{}", request.account, request.id)
}

/// What the old gateway has shown.
struct Past {
    genesis: Genesis,
    fates: Vec<Fate>,
    reads: Vec<(String, Value)>,
    answers: Vec<Value>,
    position: u64,
    events: Vec<Value>,
}

impl Past {
    async fn read(genesis: Genesis, payer: &Payer, requests: &[SignedRequest]) -> Self {
        let account = payer.account();
        let mut paths = vec!["epochs".into(), format!("accounts/{ANN}"), format!("accounts/{BEN}")];
        paths.extend(requests.iter().map(path_of));
        let lists = ["deposits?", "deposits?status=held&", "withdrawals?", "transfers?"].map(String::from);
        let mut reads = Vec::new();
        for list in lists.into_iter().chain([format!("withdrawals?account={account}&")]) {
            // One item to a page, so that each cursor is tried.
            let mut path = format!("{list}limit=1");
            while let page = payer.get(&path).await
                && page["items"] != json!([])
            {
                let next = format!("{list}limit=1&after={}", page["next"].as_str().unwrap());
                reads.push((std::mem::replace(&mut path, next), json!({ "items": page["items"] })));
            }
        }
        assert!(reads.len() >= 10, "{reads:?}");
        for path in paths {
            reads.push((path.clone(), payer.get(&path).await));
        }
        let mut answers = Vec::new();
        for request in requests {
            answers.push(payer.send(request).await);
        }
        let position = payer.get("status").await["position"].as_u64().unwrap();
        let fates = proven_fates(payer, &genesis, requests).await;
        Self { genesis, reads, answers, fates, position, events: payer.events(position).await }
    }

    async fn assert_is_shown(&self, payer: &Payer, requests: &[SignedRequest], when: &str) {
        for (path, then) in &self.reads {
            assert_holds(&payer.get(path).await, then, &format!("{path} {when}"));
        }
        assert_eq!(proven_fates(payer, &self.genesis, requests).await, self.fates, "{when}");
        assert_has_books(payer, requests, when).await;
        for (request, then) in requests.iter().zip(&self.answers) {
            assert_holds(&payer.send(request).await, then, &format!("a repeated request {when}"));
        }
        assert_holds(
            &json!(payer.events(self.position).await),
            &json!(self.events),
            &format!("events {when}"),
        );
    }
}

/// Statements and searches reach back through what the old gateway has indexed.
async fn assert_has_books(payer: &Payer, requests: &[SignedRequest], when: &str) {
    let path = format!("accounts/{}/statement", payer.account());
    let is_whole = async || Some(payer.get(&path).await).filter(|it| it["history_after"] == 0);
    let statement: Statement = serde_json::from_value(eventually("the old lines", is_whole).await).unwrap();
    let kinds: Vec<_> = statement.items.iter().map(|line| line.kind).collect();
    assert_eq!(kinds[..3], [LineKind::Deposit, LineKind::Withdrawal, LineKind::TransferOut], "{when}");
    assert!(statement.adds_up() && statement.opening_balance == Amount::ZERO, "{statement:?} {when}");

    let txid = payer.get(&path_of(&requests[0])).await["txid"].take();
    for text in [&requests[0].id.to_string(), &requests[0].address, txid.as_str().unwrap()] {
        let found = payer.get(&format!("search?q={text}")).await;
        assert_eq!(found["items"][0]["withdrawal"]["id"], json!(requests[0].id), "{text} {when}");
    }
}

/// This build checks the proofs of either release's gateway.
async fn proven_fates(payer: &Payer, genesis: &Genesis, requests: &[SignedRequest]) -> Vec<Fate> {
    let mut fates = Vec::new();
    for request in requests {
        let answer = payer.get(&format!("proof/{}/{}", request.account, request.id)).await;
        let proof = Proof::from_bytes(&serde_json::from_value::<EncodedProof>(answer).unwrap().proof);
        fates.push(proof.unwrap().fate(genesis, &request.request(Network::Regtest).unwrap()).unwrap());
    }
    fates
}

/// An answer may have gained fields, and may reflect a later position.
fn assert_holds(now: &Value, then: &Value, what: &str) {
    match (now, then) {
        (Value::Object(now), Value::Object(then)) => {
            for (name, then) in
                then.iter().filter(|(name, _)| *name != "position" || then.contains_key("index"))
            {
                assert_holds(now.get(name).unwrap_or(&json!("missing")), then, &format!("{what}: {name}"));
            }
        }
        (Value::Array(now), Value::Array(then)) => {
            assert_eq!(now.len(), then.len(), "{what}");
            now.iter().zip(then).for_each(|(now, then)| assert_holds(now, then, what));
        }
        _ => assert_eq!(now, then, "{what}"),
    }
}
