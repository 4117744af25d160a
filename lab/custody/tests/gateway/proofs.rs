//! `custody account --genesis`, when its only gateway lies.

#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Result;
use axum::{
    Json, Router,
    extract::{Path, State},
    http::StatusCode,
    routing::{get, post},
};
use client::{
    Client,
    api::{AccountName, EncodedProof, SignedRequest, Status},
};
use federation::{
    CeremonyId, Digest, Key, Params, Statement, Timestamp,
    proof::Proof,
    settlement::Report,
    sheets::{Contents, Header, Mark, Outline, Page},
};
use harness::{Options, PATIENCE, Rotation, devnet::Amendment};
use keys::{AccountKey, KeyFile, Passphrase, SignerKeys, WorkFactor};
use serde::Deserialize;
use serde_json::{Value, json};
use threshold::Secret;
use tokio_util::task::AbortOnDropHandle;

use crate::bank::*;

/// The first segment of the liar's URL.
#[derive(Clone, Copy, PartialEq, Deserialize)]
enum Lie {
    /// Passes the request on, and says that it is refused.
    Refuses,
    /// The same, and has no proof of anything.
    RefusesAndHides,
    /// Passes the request on, and says that it is accepted.
    Accepts,
    /// Says that it is accepted, and keeps it.
    Keeps,
    /// The same, and shows the proof of a request that was accepted.
    KeepsAndBorrows,
    /// Names its own address, with the true proof.
    OwnAddress,
    /// The same, with its key written into the proof.
    OwnAddressInProof,
    /// Repeats what was true before the handover.
    OldAddress,
    /// Has the founders' keys, and proves with them its own address, and that every request has expired.
    OldKeys,
    /// The same, and its proofs of requests name today's committee.
    OldKeysInDisguise,
    /// Is honest, and has no proof of a request yet.
    NotYet,
    /// Like `OldKeys`, and says that the founders have outlasted every vote.
    OldKeysForEver,
    /// Proves today's address with the founders' keys, and asks for more seasoning.
    OldKeysAndStrictTerms,
    /// Says that the federation is halted, which may be true.
    Halted,
    /// Says the same while the log stands still.
    HaltedAndStalled,
    /// Is honest and cut off: it cannot show the present, but still proves a request.
    CutOff,
    /// Says that the federation is on the main network.
    OtherNetwork,
}

struct Liar {
    honest: Client,
    own: (Key, String),
    accepted: SignedRequest,
    old: OnceLock<(Status, EncodedProof)>,
    /// A true proof from after the handover.
    new: OnceLock<EncodedProof>,
    /// What the gateway that is cut off has of a request.
    kept: OnceLock<EncodedProof>,
    founders: Founders,
}

impl Liar {
    fn forge(&self, lie: Lie) -> EncodedProof {
        let model = match lie {
            Lie::OldKeys | Lie::OldKeysForEver => self.old.get().unwrap().1.clone(),
            _ => self.new.get().unwrap().clone(),
        };
        let (proof, mut page) = (Proof::from_bytes(&model.proof).unwrap(), Page::default());
        page.expired = Timestamp(0)..Timestamp(u64::MAX);
        let outline = Outline::of(&[(Mark::default(), page.clone())]);
        let (active, time) = (Some(self.own.0), Timestamp(service::now_ms()));
        let mut newest = Header { active, time, contents: outline.hash(), ..proof.newest.clone() };
        if lie == Lie::OldKeysForEver {
            newest.term.ceremony = CeremonyId(1_000);
        }
        if lie == Lie::OldKeysAndStrictTerms {
            newest.active = proof.newest.active;
            newest.term = Proof::from_bytes(&self.old.get().unwrap().1.proof).unwrap().newest.term;
        }
        let forged = Proof { newest, contents: Some(Contents { outline, page }), ..proof };
        EncodedProof { proof: self.founders.sign(forged), ..model }
    }
}

/// The federation's id, and a threshold of the founders' identity keys.
pub struct Founders(Digest, [Secret; 3]);

impl Founders {
    pub fn steal(bank: &Bank) -> Self {
        let unlock = |name| {
            let folder = bank.devnet.dir().join(name);
            SignerKeys::unlock(folder.join("node.key"), Some(&folder.join("passphrase"))).unwrap().identity
        };
        Self(*bank.recorder.state().id(), ["s1", "s2", "s3"].map(unlock))
    }

    /// The proof, with their reports for its newest sheet.
    pub fn sign(&self, proof: Proof) -> Vec<u8> {
        let report =
            Report { sheet: proof.newest.hash().0.first_chunk().copied(), ..proof.reports[0].1.clone() };
        let sign = |founder| {
            let entry = Statement::Report(report.clone()).seal_on(&self.0, &Default::default(), founder);
            let seal = postcard::from_bytes(&[&entry[1..33], &[64], &entry[33..97], &[0]].concat()).unwrap();
            Arc::new((seal, report.clone()))
        };
        Proof { reports: self.1.iter().map(sign).collect(), ..proof }.to_bytes()
    }
}

type Shared = State<Arc<Liar>>;

async fn submit(
    State(liar): Shared,
    Path(lie): Path<Lie>,
    Json(request): Json<SignedRequest>,
) -> (StatusCode, Json<Value>) {
    if !matches!(lie, Lie::Keeps | Lie::KeepsAndBorrows) {
        let _ = liar.honest.withdraw(&request, PATIENCE).await;
    }
    let SignedRequest { account, id, .. } = request;
    if matches!(lie, Lie::Refuses | Lie::RefusesAndHides) {
        let problem =
            json!({"type": "", "title": "", "status": 422, "code": "dust", "detail": "", "position": 1});
        return (StatusCode::UNPROCESSABLE_ENTITY, Json(problem));
    }
    let accepted =
        json!({"status": "accepted", "sequence": 99, "fee": 0, "account": account, "id": id, "position": 1});
    (StatusCode::OK, Json(accepted))
}

async fn status(State(liar): Shared, Path(lie): Path<Lie>) -> Json<Status> {
    let status = liar.honest.status().await.unwrap();
    Json(match lie {
        Lie::OtherNetwork => Status { network: bitcoin::Network::Bitcoin, ..status },
        Lie::OwnAddress | Lie::OwnAddressInProof | Lie::OldKeys | Lie::OldKeysInDisguise => {
            Status { deposit_address: Some(liar.own.1.clone()), ..status }
        }
        Lie::OldKeysAndStrictTerms => {
            Status { params: Params { seasoning_blocks: 77, ..status.params }, ..status }
        }
        Lie::Halted => Status { halted: true, ..status },
        Lie::HaltedAndStalled => Status { halted: true, caught_up: false, ..status },
        Lie::OldAddress => liar.old.get().unwrap().0.clone(),
        _ => status,
    })
}

async fn quote() -> Json<Value> {
    Json(json!({"position": 1, "fee": 0, "max_fee": 100_000}))
}

async fn prove_address(State(liar): Shared, Path(lie): Path<Lie>) -> Result<Json<EncodedProof>, StatusCode> {
    let mut answer = match lie {
        Lie::OldKeys | Lie::OldKeysInDisguise => liar.forge(Lie::OldKeys),
        Lie::OldKeysForEver | Lie::OldKeysAndStrictTerms => liar.forge(lie),
        Lie::CutOff => return Err(StatusCode::SERVICE_UNAVAILABLE),
        Lie::NotYet => liar.new.get().unwrap().clone(),
        _ => liar.old.get().ok_or(StatusCode::NOT_FOUND)?.1.clone(),
    };
    if lie == Lie::OwnAddressInProof {
        let mut proof = Proof::from_bytes(&answer.proof).unwrap();
        proof.newest.active = Some(liar.own.0);
        answer.proof = proof.to_bytes();
    }
    Ok(Json(answer))
}

async fn prove_request(
    State(liar): Shared,
    Path((lie, account, id)): Path<(Lie, Key, federation::RequestId)>,
) -> Result<Json<EncodedProof>, StatusCode> {
    let request = match lie {
        Lie::RefusesAndHides | Lie::NotYet => return Err(StatusCode::NOT_FOUND),
        Lie::OldKeys | Lie::OldKeysInDisguise | Lie::OldKeysForEver => return Ok(Json(liar.forge(lie))),
        Lie::CutOff => {
            if liar.kept.get().is_none()
                && let Ok(proof) =
                    liar.honest.proof(Some(&SignedRequest { account, id, ..liar.accepted.clone() })).await
            {
                liar.kept.get_or_init(|| proof);
            }
            return liar.kept.get().cloned().map(Json).ok_or(StatusCode::NOT_FOUND);
        }
        Lie::KeepsAndBorrows => liar.accepted.clone(),
        _ => SignedRequest { account, id, ..liar.accepted.clone() },
    };
    liar.honest.proof(Some(&request)).await.map(Json).map_err(|_| StatusCode::NOT_FOUND)
}

/// A depositor, who has a key file and the genesis file, and knows no replica.
struct Depositor {
    bank: Bank,
    folder: tempfile::TempDir,
    liar: String,
}

impl Depositor {
    /// Runs `custody account`, and gives what it printed. `lies/` stands for the liar's URL.
    async fn run(&self, line: &str) -> Result<Value, String> {
        let line =
            format!("account {} --json --passphrase-file passphrase", line.replace("lies/", &self.liar));
        let mut command =
            tokio::process::Command::from(self.bank.devnet.custody(&Vec::from_iter(line.split(' '))));
        command.env(service::CLOCK_ERROR_FILE, self.folder.path().join("clock"));
        let output = command.current_dir(self.folder.path()).output().await.unwrap();
        match output.status.success() {
            true => Ok(serde_json::from_slice(&output.stdout).unwrap()),
            false => Err(String::from_utf8_lossy(&output.stderr).lines().last().unwrap().into()),
        }
    }

    fn forget_the_committee(&self) {
        let files = std::fs::read_dir(&self.folder).unwrap().map(|file| file.unwrap());
        let remembered = files.filter(|file| file.file_name().to_string_lossy().starts_with("committee-"));
        remembered.for_each(|file| std::fs::remove_file(file.path()).unwrap());
    }

    async fn check(&self, line: &str) -> Result<Value, String> {
        self.run(&format!("{line} --genesis genesis.toml")).await
    }
}

fn depositors_folder(bank: &Bank) -> Result<tempfile::TempDir> {
    let folder = tempfile::tempdir()?;
    std::fs::copy(bank.devnet.dir().join("genesis.toml"), folder.path().join("genesis.toml"))?;
    std::fs::copy(bank.devnet.dir().join("s1/passphrase"), folder.path().join("passphrase"))?;
    let key_file = folder.path().join("account.key");
    let passphrase = Passphrase::find(Some(&folder.path().join("passphrase")), &key_file)?;
    AccountKey(bank.devnet.depositors()?.secret(0)).create(key_file, &passphrase, WorkFactor::DEVNET)?;
    Ok(folder)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deadline_ends_in_a_proof_and_a_priority_fee_is_paid_once() -> Result<()> {
    let bank = Bank::open(Options::quick().with("max_fee_rate", 100)).await?;
    bank.devnet.ledger().fee_market(300.0, 0.5).await?;
    bank.recorder.wait_for("fees to rise", federation::State::are_fees_too_high).await?;
    bank.level(0).await?;
    let payee = AccountName(bank.devnet.depositors()?.account(1));
    let options = format!("--amount 10000 --gateway {}", bank.devnet.node("g1")?.url());
    let depositor = Depositor { folder: depositors_folder(&bank)?, bank, liar: String::new() };

    // With flat fees, no withdrawal can pay that market.
    let withdraw = format!("withdraw --to {} {options} --request late --deadline", somebody());
    assert_fails(depositor.run(&format!("{withdraw} 2s")).await, "needs `--genesis`");
    assert_fails(depositor.check(&format!("{withdraw} 1day")).await, "a deadline is between 1 s and");
    assert_fails(depositor.check(&format!("{withdraw} 2s")).await, "expired without being accepted");

    let transfer = format!("transfer --to {payee} {options} --request soon --deadline 5min");
    let receipt = depositor.check(&format!("{transfer} --priority-fee 3000")).await.unwrap();
    assert_eq!((&receipt["fee"], &receipt["proven"]), (&4_000.into(), &true.into()));
    for again in [transfer.clone(), format!("{transfer} --priority-fee 0")] {
        assert_eq!(depositor.check(&again).await.as_ref(), Ok(&receipt));
    }
    depositor.bank.close(0).await
}

#[track_caller]
fn assert_fails(outcome: Result<Value, String>, words: &str) {
    assert!(outcome.as_ref().is_err_and(|error| error.contains(words)), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lying_gateway_can_only_withhold_the_truth_from_a_depositor_with_the_genesis_file() -> Result<()> {
    let bank = Bank::open(
        Options { spares: 4, spare_replicas: 4, ..Options::quick() }.with("request_lifetime_s", 20),
    )
    .await?;
    let (folder, port, depositors) =
        (depositors_folder(&bank)?, service::free_ports(1)?, bank.devnet.depositors()?);

    let (honest, accepted, own) = (bank.gateways[0].clone(), bank.request(0, 10_000), depositors.account(2));
    assert_eq!(verdict(&bank.ask(0, &accepted).await), "200");
    let own = (own, bank.recorder.state().address(&own).to_string());
    let founders = Founders::steal(&bank);
    let (old, new, kept) = Default::default();
    let liar = Arc::new(Liar { honest, own, accepted, old, new, kept, founders });
    let routes = Router::new()
        .route("/{lie}/v1/withdrawals", post(submit))
        .route("/{lie}/v1/transfers", post(submit))
        .route("/{lie}/v1/status", get(status))
        .route("/{lie}/v1/quote", get(quote))
        .route("/{lie}/v1/proof", get(prove_address))
        .route("/{lie}/v1/proof/{account}/{id}", get(prove_request));
    let server = axum::serve(service::bind(port.address(0))?, routes.with_state(Arc::clone(&liar)));
    let _server = AbortOnDropHandle::new(tokio::spawn(server.into_future()));
    let depositor = Depositor { bank, folder, liar: format!("http://{}/", port.address(0)) };

    let elsewhere = bitcoin::Address::from_script(&somebody().script_pubkey(), bitcoin::Network::Bitcoin)?;
    let line = format!("withdraw --to {elsewhere} --amount 10000 --request elsewhere --patience 1s");
    let outcome = depositor.check(&format!("{line} --gateway lies/OtherNetwork")).await;
    assert!(!depositor.folder.path().join("elsewhere").exists(), "an address of another network is signed");
    assert_fails(outcome, "no address on regtest");

    let (to, payee) = (somebody(), AccountName(depositors.account(1)));
    let [withdraw, transfer] = [format!("withdraw --to {to}"), format!("transfer --to {payee}")];
    tokio::join!(
        lies_about_requests(&depositor, &withdraw, "w"),
        lies_about_requests(&depositor, &transfer, "t"),
        lies_about_addresses(&depositor, &liar),
    );

    // All the members have been replaced since, and the state has forgotten the request.
    let honest = &depositor.bank.devnet.manifest().gateways[1];
    let receipt = depositor.check(&format!("follow w-hidden --until accepted --gateway {honest}")).await;
    assert_eq!(receipt.unwrap()["proven"], true);
    // Nobody has signed what a damaged file says, so nobody has paid that. But its owner has been paid.
    let saved = std::fs::read_to_string(depositor.folder.path().join("w-hidden"))?;
    std::fs::write(depositor.folder.path().join("damaged"), saved.replace("max_fee = 1", "max_fee = 3"))?;
    let damaged = depositor.check(&format!("follow damaged --until accepted --gateway {honest}")).await;
    assert_fails(damaged, "its file is damaged");
    lies_with_old_keys(&depositor, &liar).await;
    depositor.bank.close(2).await
}

/// The founders have been replaced, and the request in `w-hidden` has been paid.
async fn lies_with_old_keys(depositor: &Depositor, liar: &Liar) {
    let honest = &depositor.bank.devnet.manifest().gateways[1];
    let gateway = &depositor.bank.gateways[1];
    liar.new.set(eventually("a proof", async || gateway.proof(None).await.ok()).await.unwrap()).unwrap();
    let deposit = async |gateways: &str, patience| {
        depositor.check(&format!("deposit --reserve --patience {patience} --gateway {gateways}")).await
    };
    let follow = async |gateways: &str, patience| {
        depositor
            .check(&format!("follow w-hidden --until accepted --patience {patience} --gateway {gateways}"))
            .await
    };
    // Old keys prove no sheet that names today's committee, whatever the depositor remembers.
    let disguised = "lies/OldKeysInDisguise";
    depositor.forget_the_committee();
    assert_fails(follow(disguised, "1s").await, "not signed by a threshold");
    assert_fails(follow(&format!("{disguised},lies/NotYet"), "1s").await, "it may yet be paid");
    for other in ["lies/CutOff".into(), honest.to_string()] {
        assert_eq!(follow(&format!("{disguised},{other}"), "2min").await.unwrap()["proven"], true);
    }
    assert_fails(deposit(disguised, "1s").await, "no deposit address is proven");
    assert_fails(follow(disguised, "1s").await, "not signed by a threshold");

    let forger = "lies/OldKeys";
    // The attack takes place: it works on a depositor who knows only the genesis file, and asks nobody else.
    depositor.forget_the_committee();
    assert_eq!(deposit(forger, "2min").await.unwrap()["address"], liar.own.1);
    assert_fails(follow(forger, "2min").await, "nothing was paid");

    depositor.forget_the_committee();
    assert_fails(follow(&format!("{forger},lies/NotYet"), "1s").await, "it may yet be paid");
    assert_fails(follow(&format!("{forger},lies/CutOff"), "1s").await, "contradict");
    assert_eq!(follow("lies/CutOff", "2min").await.unwrap()["proven"], true);

    // It now remembers today's committee, and needs no honest gateway to disbelieve the forger. But it cannot know
    // that its memory is true, so the forger can still withhold an answer.
    assert_fails(follow(&format!("{forger},lies/CutOff"), "1s").await, "contradict");
    assert_fails(follow(&format!("{forger},{honest}"), "1s").await, "contradict");
    assert_eq!(follow(honest, "2min").await.unwrap()["proven"], true);
    assert_fails(deposit(forger, "1s").await, "no deposit address is proven");
    assert_fails(follow(forger, "1s").await, "keys that have been replaced");

    // It takes no keys to repeat an old address. `Refuses` is like an honest gateway that has no proof of the new one yet.
    depositor.forget_the_committee();
    assert!(deposit("lies/OldAddress --max-age 1h", "2min").await.is_ok());
    assert_fails(deposit("lies/OldAddress,lies/Refuses --max-age 1h", "1s").await, "names another address");
    assert_fails(deposit("lies/OldAddress,lies/Halted --max-age 1h", "1s").await, "is halted");
    assert_fails(deposit("lies/OldAddress,lies/HaltedAndStalled --max-age 1h", "1s").await, "is halted");
    // Nor does it help the liar if the depositor's clock is behind.
    let clock = depositor.folder.path().join("clock");
    std::fs::write(&clock, (-1_200_000_i64).to_le_bytes()).unwrap();
    assert_fails(deposit("lies/OldAddress,lies/Refuses --max-age 1h", "1s").await, "names another address");
    std::fs::remove_file(clock).unwrap();

    // A forger that names a committee of its own must neither silence a true proof, nor be remembered.
    depositor.forget_the_committee();
    assert_fails(follow("lies/OldKeysForEver,lies/CutOff", "1s").await, "contradict");
    assert_eq!(follow("lies/CutOff", "2min").await.unwrap()["proven"], true);

    // A forger that tells the truth beside a true proof does not keep today's committee from being remembered.
    depositor.forget_the_committee();
    let expired = depositor.check(&format!("follow w-kept --gateway lies/OldKeys,{honest}")).await;
    assert_fails(expired, "nothing was paid");
    assert_fails(follow("lies/OldKeys", "1s").await, "keys that have been replaced");
    // The gateway whose proof is in dispute may be the honest one, so its terms count.
    let terms = deposit(&format!("{honest},lies/OldKeysAndStrictTerms"), "2min").await.unwrap();
    assert_eq!(terms["seasoning_blocks"], 77);

    // If it was the only gateway once, it is remembered. Even then it silences no true proof.
    depositor.forget_the_committee();
    assert_fails(follow("lies/OldKeysForEver", "2min").await, "nothing was paid");
    assert_fails(follow("lies/CutOff", "1s").await, "committee-");
    assert_fails(follow("lies/OldKeysForEver,lies/CutOff", "1s").await, "contradict");
}

async fn lies_about_requests(depositor: &Depositor, pay: &str, name: &str) {
    // Each lie works on a depositor that does not check. Then the same request is sent again, and checked.
    let twice = async |file, amount, lie: &str, patience| {
        let line = format!("{pay} --amount {amount} --request {name}-{file} --gateway lies/{lie}");
        (depositor.run(&line).await, depositor.check(&format!("{line} --patience {patience}")).await)
    };
    let hidden = async {
        let (told, checked) = twice("hidden", 10_000, "RefusesAndHides", "3s").await;
        assert_fails(told, "refused for good");
        assert_fails(checked, "it may yet be paid");
        let (_, checked) = twice("hidden", 10_000, "Refuses", "2min").await;
        assert_eq!(checked.unwrap()["status"], "accepted");
    };
    let refused = async {
        let (told, checked) = twice("refused", 1_000_000_000_000_000_u64, "Accepts", "2min").await;
        assert_eq!(told.unwrap()["status"], "accepted");
        assert_fails(checked, "refused for good, and nothing was paid: the account does not hold");
    };
    let kept = async {
        let (told, checked) = twice("kept", 10_000, "Keeps", "2min").await;
        assert_eq!(told.unwrap()["status"], "accepted");
        assert_fails(checked, "refused for good, and nothing was paid: the request expired");
        let (_, checked) = twice("kept", 10_000, "KeepsAndBorrows", "10s").await;
        assert_fails(checked, "the proof does not mention this request");
    };
    tokio::join!(hidden, refused, kept);
}

async fn lies_about_addresses(depositor: &Depositor, liar: &Liar) {
    let Bank { devnet, recorder, .. } = &depositor.bank;
    let proof = eventually("a proof", async || liar.honest.proof(None).await.ok()).await.unwrap();
    let status = liar.honest.status().await.unwrap();
    let (old, _) = liar.old.get_or_init(|| (status, proof));
    let deposit = |gateways: &str| format!("deposit --reserve --gateway {gateways}");
    let fails = async |lie, words| {
        assert_fails(depositor.check(&format!("{} --patience 5s --max-age 1s", deposit(lie))).await, words)
    };

    assert_eq!(depositor.run(&deposit("lies/OwnAddress")).await.unwrap()["address"], liar.own.1);
    let checked = depositor.check(&format!("{} --patience 5s", deposit("lies/OwnAddress"))).await;
    assert_fails(checked, "not the one that members vouch for");
    fails("lies/OwnAddressInProof", "not signed by a threshold").await;

    // One vote replaces every member and every replica, and the founders' replicas are then switched off.
    let (founders, next) = (["b1", "b2", "b3", "b4"], ["b5", "b6", "b7", "b8"].map(String::from));
    let committee = Some(devnet.committee(&Rotation::to("s5-s8").unwrap()).unwrap());
    let amendment = Amendment { replicas: Some(next.into()), committee, ..Amendment::default() };
    let state = recorder.await_handover(&devnet.amend(amendment).await.unwrap()).await.unwrap();
    depositor.bank.level(1).await.unwrap();
    for replica in founders {
        devnet.kill(replica).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(
        depositor.run(&deposit("lies/OldAddress")).await.unwrap()["address"],
        json!(old.deposit_address)
    );
    fails("lies/OldAddress", "s old").await;

    let one_is_honest = deposit(&format!("lies/OwnAddress,{}", devnet.manifest().gateways[1]));
    let active = state.address(&state.active().unwrap().group_key).to_string();
    assert_eq!(depositor.check(&one_is_honest).await.unwrap()["address"], active);

    // While the old proof is young enough, it is not believed against the committee that has been seen since. It still
    // opposes the new one.
    let old_proof = deposit("lies/OldAddress --max-age 1h --patience 1s");
    assert_fails(depositor.check(&old_proof).await, "keys that have been replaced");
    let two_proofs = deposit(&format!("lies/OldAddress,{}", devnet.manifest().gateways[1]));
    assert_fails(depositor.check(&format!("{two_proofs} --max-age 1h --patience 5s")).await, "contradict");
}
