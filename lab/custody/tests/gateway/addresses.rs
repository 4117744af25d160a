//! Numbered deposit addresses, as a depositor meets them, and the descriptors that cover their coins.

#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

use std::sync::Arc;

use anyhow::Result;
use axum::{Json, Router, http::Uri};
use bitcoin::{
    Address, ScriptBuf, TxOut, XOnlyPublicKey,
    address::NetworkUnchecked,
    secp256k1::{SECP256K1, Scalar},
};
use client::api::{AccountName, AddressQuery, DepositQuery, EncodedProof, Recipient, SignedRequest};
use federation::{
    AddressNumber, Amount, Key, Sequence, State,
    proof::Proof,
    sheets::{Contents, Fate, Header, Mark, Outline, Page},
};
use harness::{Options, Rotation};
use miniscript::{Descriptor, descriptor::checksum::desc_checksum};
use serde_json::{Value, json};

use crate::{bank::*, liars::Depositor, proofs::Founders};

const NEWCOMER: u64 = 1_000_000;

/// A depositor's machine, with the key of the first account and only the genesis file.
struct Machine(Depositor);

impl Machine {
    fn new(bank: &Bank) -> Result<Self> {
        let depositor = Depositor::with(bank.devnet.depositors()?.secret(0));
        std::fs::copy(bank.devnet.dir().join("genesis.toml"), depositor.folder.path().join("genesis.toml"))?;
        Ok(Self(depositor))
    }

    async fn prints(&self, line: &str, gateways: &str) -> String {
        let (succeeded, said) = self.0.run_patiently(line, "2min", gateways).await;
        assert!(succeeded, "{line}: {said}");
        said
    }

    async fn json(&self, line: &str, gateways: &str) -> Value {
        let said = self.prints(&format!("{line} --json"), gateways).await;
        serde_json::Deserializer::from_str(&said).into_iter().next().unwrap().unwrap()
    }

    async fn is_told_to_pay(&self, line: &str, gateways: &str) -> ScriptBuf {
        let said = self.json(line, gateways).await;
        let address = said["address"].as_str().unwrap();
        assert_eq!((&said["uri"], &said["memo"]), (&json!(format!("bitcoin:{address}")), &Value::Null));
        address.parse::<Address<NetworkUnchecked>>().unwrap().assume_checked().script_pubkey()
    }

    async fn fails(&self, line: &str, gateways: &str, why: &str) {
        let (succeeded, said) = self.0.run_patiently(line, "1s", gateways).await;
        assert!(!succeeded && said.contains(why) && !said.contains("bcrt1"), "{line}: {said}");
    }
}

/// Bug 701.
#[tokio::test(flavor = "multi_thread")]
async fn a_rerun_under_a_lower_bound_reads_the_fate_of_a_transfer_or_an_opening() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let (machine, gateway) = (Machine::new(&bank)?, bank.level(0).await?.url(0));
    let other = AccountName(bank.devnet.depositors()?.account(1));
    let transfer = format!("transfer --to {other} --amount 50000 --request transfer");
    for line in [transfer, format!("open --for {other} --request opening")] {
        let receipt = machine.json(&format!("{line} --max-fee 90000"), gateway).await;
        let rerun = format!("{line} --max-fee 80000 --json");
        let (succeeded, said) = machine.0.run_patiently(&rerun, "30s", gateway).await;
        assert!(succeeded && said.contains("is not sent again"), "{said}");
        assert_eq!(serde_json::Deserializer::from_str(&said).into_iter::<Value>().next().unwrap()?, receipt);
    }
    let unpayable = SignedRequest::new(
        &bank.devnet.federation().genesis.id,
        &bank.devnet.depositors()?.secret(0),
        &other,
        Amount::ZERO,
        Some(Amount::ONE_SAT),
    );
    assert_eq!(verdict(&bank.ask(0, &unpayable).await), "422 fee_too_low");
    service::files::write(&machine.0.folder.path().join("refused"), "A request.", &unpayable)?;
    let rerun = format!("open --for {other} --request refused --max-fee 0");
    let (succeeded, said) = machine.0.run_patiently(&rerun, "30s", gateway).await;
    assert!(!succeeded && said.contains("refused for good"), "{said}");
    Ok(())
}

/// Passes every read on to a gateway, and changes the answer.
async fn liar(
    honest: &str,
    lie: impl Fn(&str, &mut Value) + Clone + Send + Sync + 'static,
) -> Result<String> {
    let (listener, honest) = (tokio::net::TcpListener::bind("127.0.0.1:0").await?, honest.to_owned());
    let (url, http) =
        (format!("http://{}", listener.local_addr()?), reqwest::Client::builder().no_proxy().build()?);
    let reply = async move |uri: Uri| {
        let answer = http.get(format!("{honest}{uri}")).send().await.unwrap();
        let (status, mut body) = (answer.status(), answer.json().await.unwrap());
        lie(uri.path(), &mut body);
        (status, Json(body))
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(reply)).into_future());
    Ok(url)
}

/// Has the founders' keys, and proves with them that address 2 is this owner's. It shows no committee.
async fn forger(bank: &Bank, owner: Key) -> Result<String> {
    let first =
        eventually("address 1", async || bank.gateways[0].address(AddressNumber(1)).await.ok()?).await?;
    let request = first.request.as_ref().unwrap().request(&owner);
    let (mark, fate) = (Mark::new(&request.account, request.id), Fate::Accepted(Sequence(2), Amount::ZERO));
    let decided = vec![(mark, request.message(bank.recorder.state().id()), fate)];
    let page: Page = postcard::from_bytes(&postcard::to_allocvec(&(decided, [0_u8; 3]))?)?;
    let contents = Contents { outline: Outline::of(&[(Mark::default(), page.clone())]), page };
    let (founders, federation) = (Arc::new(Founders::steal(bank)), *bank.recorder.state().id());
    let lie = move |path: &str, answer: &mut Value| {
        if path.starts_with("/v1/addresses/") {
            *answer = json!(first);
        } else if path == "/v1/proof" {
            answer["proof"] = json!("");
        } else if let Ok(model) = serde_json::from_value::<EncodedProof>(answer.clone()) {
            let proof = Proof::from_bytes(&model.proof).unwrap();
            let mut newest = Header { contents: contents.outline.hash(), ..proof.newest.clone() };
            newest.term.motion = federation;
            newest.term.ceremony = Default::default();
            let forged = Proof { newest, path: Vec::new(), contents: Some(contents.clone()), ..proof };
            *answer = json!(EncodedProof { proof: founders.sign(forged), ..model });
        }
    };
    liar(&bank.devnet.manifest().gateways[0], lie).await
}

/// K + n·G, by another library than the product's.
fn script_at(state: &State, number: u8) -> ScriptBuf {
    let key = XOnlyPublicKey::from_slice(&state.active().unwrap().group_key.0).unwrap();
    let number =
        Scalar::from_le_bytes(std::array::from_fn(|byte| if byte == 0 { number } else { 0 })).unwrap();
    Key(key.add_tweak(SECP256K1, &number).unwrap().0.serialize()).script()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_gateway_changes_a_numbered_address_even_once_all_who_saw_it_opened_have_left() -> Result<()> {
    let bank = Bank::open(Options { signers: 4, spares: 4, ..Options::quick() }).await?;
    let [owner, thief] = [NEWCOMER, 1].map(|it| AccountName(bank.devnet.depositors().unwrap().account(it)));
    let (opener, honest) = (Machine::new(&bank)?, &bank.devnet.manifest().gateways[0]);
    let open = format!("open --for {owner} --request open.request --genesis genesis.toml");
    for _ in 0..2 {
        assert_eq!(opener.json(&open, honest).await["number"], 1);
    }
    assert_eq!(bank.ask(1, &bank.sign(1, id_at(service::now_ms()), &thief, 0)).await?.sequence.0, 2);
    let on_trust = |number| format!("deposit {owner} --number {number}");
    let deposit = |number| format!("{} --genesis genesis.toml", on_trust(number));
    let first = opener.is_told_to_pay(&deposit(1), honest).await;
    assert_eq!(first, script_at(&bank.recorder.state(), 1));
    assert!(opener.prints(&on_trust(1), honest).await.contains("█▄▄▄▄▄▄▄█"), "there is no QR code");

    let state = bank.recorder.await_handover(&bank.devnet.rotate(&Rotation::to("s5-s8")?).await?).await?;
    let (stranger, ours) = (Machine::new(&bank)?, script_at(&state, 1));
    assert_eq!(stranger.is_told_to_pay(&deposit(1), honest).await, ours);
    assert_ne!(ours, first);
    for line in [&on_trust as &dyn Fn(u8) -> String, &deposit] {
        stranger.fails(&line(2), honest, &format!("belongs to {thief}")).await;
        stranger.fails(&line(3), honest, "has not been opened").await;
        stranger.fails(&line(0), honest, "0 is not in 1..").await;
    }

    // The thief's number is passed off as the owner's: with the request that did open it, and with the owner's own.
    let says = async |changes: Value| {
        let lie = move |path: &str, answer: &mut Value| {
            if path.starts_with("/v1/addresses/") {
                answer.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
            }
        };
        liar(honest, lie).await
    };
    let owners_own = bank.gateways[0].address(AddressNumber(1)).await?;
    let is_vouched_for = async || {
        let opening = bank.gateways[0].address(AddressNumber(2)).await.ok()??.request?;
        bank.gateways[0]
            .proof_of(&format!("/{}/{}", opening.account, opening.id), Default::default())
            .await
            .ok()
    };
    eventually("the proof of the thief's opening", is_vouched_for).await?;
    for lie in [json!({"account": owner.0}), json!(owners_own)] {
        let liar = says(lie).await?;
        stranger.fails(&deposit(2), &liar, "the members do not vouch").await;
        stranger.fails(&on_trust(2), &format!("{liar},{honest}"), "belongs to").await;
    }
    let own_key = state.address(&thief.0).to_string();
    let other_key = liar(honest, move |_, answer| answer["deposit_address"] = json!(own_key)).await?;
    stranger.fails(&deposit(1), &other_key, "not the one that members vouch for").await;
    let other_address = says(json!({"address": somebody()})).await?;
    assert_eq!(Machine::new(&bank)?.is_told_to_pay(&deposit(1), &other_address).await, ours);
    let denier = says(json!({"account": thief.0})).await?;
    assert_eq!(Machine::new(&bank)?.is_told_to_pay(&deposit(1), &format!("{denier},{honest}")).await, ours);

    // The founders' keys can prove that lie, but not against a gateway that denies it, even if that shows no committee.
    let forger = forger(&bank, owner.0).await?;
    let shows_none = liar(honest, |path, answer| {
        if path == "/v1/proof" {
            answer["proof"] = json!("");
        }
    });
    let both = format!("{forger},{}", shows_none.await?);
    let (fooled, warned) = (Machine::new(&bank)?, Machine::new(&bank)?);
    let trust = client::trust::Trust::load(&fooled.0.folder.path().join("genesis.toml"))?;
    let alone = client::Client::new([forger]);
    client::ownership::check(&alone, Some(&trust), owner.0, AddressNumber(2), harness::PATIENCE).await?;
    warned.fails(&deposit(2), &both, "not known to be this account's").await;
    // One word with an honest gateway mends what the fooled machine remembers. A denial without a proof changes nothing.
    let claimer = says(json!({"account": owner.0})).await?;
    fooled.fails(&deposit(2), honest, &format!("belongs to {thief}")).await;
    fooled.fails(&deposit(2), &claimer, "the members do not vouch").await;
    opener.fails(&deposit(1), &denier, &format!("belongs to {thief}")).await;

    // This is how a gateway answers that has started from a later bookmark.
    let young = says(json!({"request": null})).await?;
    Machine::new(&bank)?.fails(&deposit(1), &young, "older than the gateway's history").await;
    assert_eq!(opener.is_told_to_pay(&deposit(1), &young).await, ours);

    // A credit, one to a number that is not opened, and one that is too late.
    let outputs = [ours, script_at(&state, 9), first]
        .map(|script_pubkey| TxOut { value: Amount::from_sat(90_000), script_pubkey });
    bank.devnet.ledger().pay(&outputs, true).await?;
    let listed = async || {
        let all = bank.gateways[1].deposits(&DepositQuery::default()).await.ok()?.items;
        let numbered =
            all.iter().filter(|it| it.number.0 > 0).map(|it| (it.number.0, it.account, json!(it.reason)));
        Some(Vec::from_iter(numbered)).filter(|it| !it.is_empty())
    };
    let expected =
        [(1, Some(owner.0), json!(null)), (9, None, json!("no_memo")), (1, Some(owner.0), json!("late"))];
    assert_eq!(eventually("the deposits", listed).await?, expected);

    let descriptors = bank.gateways[1].descriptors().await?.items;
    let watched: Vec<_> = descriptors.iter().map(|descriptor| script_of(descriptor)).collect();
    assert_eq!(watched[..2], Vec::from_iter(state.epochs().map(|epoch| epoch.group_key.script())));
    assert!(descriptors[1].starts_with("tr(") && watched.contains(&outputs[0].script_pubkey));
    for (key, coin) in bank.recorder.catch_up().await?.settled_coins() {
        assert!(watched.contains(&key.script()), "no descriptor covers {}", coin.outpoint);
    }
    bank.close(0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_later_proof_outweighs_word_of_a_halt_and_the_genesis_file_gives_the_depth() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let (machine, honest) = (Machine::new(&bank)?, &bank.devnet.manifest().gateways[0]);
    let deposit = "deposit --reserve --genesis genesis.toml";
    let halted_at = |position: u64| {
        liar(honest, move |_, it| {
            (it["halted"], it["caught_up"], it["position"]) = (json!(true), json!(false), json!(position));
        })
    };
    let (stale, ahead) = (halted_at(1).await?, halted_at(u64::MAX).await?);
    assert!(machine.prints(deposit, &format!("{honest},{stale}")).await.contains("bcrt1"));
    machine
        .fails(deposit, &format!("{honest},{ahead}"), &format!("{ahead} says that the federation is halted"))
        .await;

    let hasty = liar(honest, |_, it| it["params"]["confirmation_depth"] = json!(0)).await?;
    let depth = bank.recorder.state().params().confirmation_depth;
    assert_eq!(machine.json(deposit, &hasty).await["confirmation_depth"], depth);
    bank.close(0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quote_is_awaited_while_the_only_gateway_is_down() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let gateway = bank.devnet.manifest().gateways[0].trim_start_matches("http://").to_owned();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let restarting = format!("http://{}", listener.local_addr()?);
    tokio::spawn(async move {
        for _ in 0..5 {
            drop(listener.accept().await);
        }
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = tokio::net::TcpStream::connect(&gateway).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let owner = AccountName(bank.devnet.depositors()?.account(NEWCOMER));
    let open = format!("open --for {owner} --request open.request");
    assert_eq!(Machine::new(&bank)?.json(&open, &restarting).await["number"], 1);
    bank.close(0).await
}

/// `miniscript` reads no `rawtr`, whose key is the output's own.
fn script_of(descriptor: &str) -> ScriptBuf {
    let (body, checksum) = descriptor.split_once('#').unwrap();
    assert_eq!(desc_checksum(body).unwrap(), checksum);
    match body.strip_prefix("rawtr(") {
        Some(key) => key.trim_end_matches(')').parse::<Key>().unwrap().script(),
        None => descriptor.parse::<Descriptor<XOnlyPublicKey>>().unwrap().script_pubkey(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_opening_is_decided_once_on_its_own_path_and_is_listed_for_its_owner() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let [payer, owner] = [0, NEWCOMER].map(|it| AccountName(bank.devnet.depositors().unwrap().account(it)));
    let sign = |to: &AccountName, sats| bank.sign(0, id_at(service::now_ms()), to, sats);
    let quote = bank.gateways[0].quote(&payer, Amount::ZERO).await?;
    for (number, request) in (1..).zip([sign(&owner, 0), sign(&payer, 0), sign(&owner, 0)]) {
        let accepted = bank.ask(0, &request).await?;
        assert_eq!((accepted.sequence.0, accepted.fee), (number, quote.fee));
        assert_eq!(bank.ask(1, &request).await?, accepted);
        assert_eq!(verdict(&bank.ask(1, &bank.sign(0, request.id, &owner, 40_000)).await), "409 id_conflict");
        assert_eq!(bank.gateways[0].withdrawal(&payer.0, request.id).await?, None);
    }
    assert_eq!(verdict(&bank.ask(0, &sign(&AccountName(Key([0; 32])), 0)).await), "422 bad_destination");

    // A transfer of nothing has the same body as an opening, and another signature.
    let (nothing, federation) = (sign(&owner, 0), &bank.devnet.federation().genesis);
    let transfer = federation::Request {
        script: owner.script(),
        ..nothing.request(federation.charter.network).unwrap()
    };
    let signature = bank.devnet.depositors()?.secret(0).sign(&transfer.message(&federation.id).0);
    let nothing = SignedRequest { signature, ..nothing };
    for (path, request, expected) in [
        ("addresses", sign(&owner, 1), "400 bad_address"),
        ("addresses", bank.request(0, 0), "400 bad_address"),
        ("addresses", nothing.clone(), "400 bad_signature"),
        ("transfers", sign(&owner, 0), "400 bad_signature"),
        ("transfers", nothing, "422 dust"),
    ] {
        let url = format!("{}/v1/{path}", bank.devnet.manifest().gateways[0]);
        let decided = async || {
            let answer = reqwest::Client::new().post(&url).json(&request).send().await.ok()?;
            Some(verdict(&Err(answer.json().await.unwrap()))).filter(|it| !it.starts_with("503"))
        };
        assert_eq!(eventually("an answer", decided).await?, expected, "{path}");
    }

    let (mut query, mut listed) =
        (AddressQuery { account: Some(owner), after: None, limit: Some(1) }, Vec::new());
    for gateway in [0, 1, 0] {
        let page = bank.gateways[gateway].addresses(&query).await?;
        listed.extend(
            page.items
                .iter()
                .map(|it| (it.number.0, it.address.clone(), it.request.as_ref().unwrap().account)),
        );
        query.after = Some(page.next);
    }
    let address =
        |number| Address::from_script(&script_at(&bank.recorder.state(), number), bitcoin::Network::Regtest);
    assert_eq!(listed, [1, 3].map(|number| (number.into(), address(number).unwrap().to_string(), payer.0)));
    bank.close(0).await
}
