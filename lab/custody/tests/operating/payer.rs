//! A depositor for the tests of upgrades. It reads untyped JSON, since it talks to gateways of two releases.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bitcoin::{Address, Amount, ScriptBuf, Txid};
use client::api::{AccountName, SignedRequest};
use federation::{Digest, Key, Rules};
use reqwest::{RequestBuilder, StatusCode};
use serde_json::Value;
use threshold::Secret;
use tokio::task::{JoinHandle, JoinSet};
use tokio_util::sync::CancellationToken;

use crate::founders::Founders;
use crate::machine::eventually;

const REQUEST_EVERY: Duration = Duration::from_millis(50);
const MAX_FEE: Option<Amount> = Some(Amount::from_sat(50_000));

/// A withdrawal's number and amount.
pub type Accepted = (u64, u64);

#[derive(Clone)]
pub struct Payer {
    http: reqwest::Client,
    url: String,
    federation: Digest,
    secret: Arc<Secret>,
}

impl Payer {
    pub async fn new(founders: &Founders) -> Self {
        let mut payer = Self {
            http: reqwest::Client::builder().no_proxy().timeout(harness::PATIENCE).build().unwrap(),
            url: format!("http://{}/v1", founders.gateway),
            federation: Digest([0; 32]),
            secret: Secret::generate(&mut rand::rngs::OsRng).into(),
        };
        payer.federation = serde_json::from_value(payer.get("status").await["federation_id"].take()).unwrap();
        payer
    }

    pub async fn funded(founders: &Founders) -> Self {
        let payer = Self::new(founders).await;
        // The founders' own reserve is too small for this load.
        founders.pay(&founders.alice().step("top-up").await, Amount::from_int_btc(3).to_sat()).await;
        let deposit = format!("custody account deposit hex:{}", payer.account());
        let money = Amount::from_int_btc(10).to_sat();
        founders.pay(&founders.depositor.run(&deposit).await, money).await;
        let has_money = async || (payer.get("reserves").await["assets"].as_u64() > Some(money)).then_some(());
        eventually("the load's money", has_money).await;
        payer
    }

    pub fn account(&self) -> Key {
        self.secret.public().into()
    }

    fn script() -> ScriptBuf {
        Key([9; 32]).script()
    }

    pub fn request(&self, sats: u64) -> SignedRequest {
        let address = Address::from_script(&Self::script(), bitcoin::Network::Regtest).unwrap();
        SignedRequest::new(&self.federation, &self.secret, &address, Amount::from_sat(sats), MAX_FEE)
    }

    pub fn transfer(&self, to: Key, sats: u64) -> SignedRequest {
        SignedRequest::new(&self.federation, &self.secret, &AccountName(to), Amount::from_sat(sats), MAX_FEE)
    }

    /// The first answer that is not a 503.
    async fn answer(&self, call: RequestBuilder) -> reqwest::Response {
        let attempt = || {
            let sent = call.try_clone().unwrap().send();
            async { sent.await.ok().filter(|it| it.status() != StatusCode::SERVICE_UNAVAILABLE) }
        };
        let started = Instant::now();
        loop {
            if let Some(answer) = attempt().await {
                return answer;
            }
            assert!(started.elapsed() < harness::PATIENCE, "no answer to {call:?}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    pub async fn get(&self, path: &str) -> Value {
        let answer = self.answer(self.http.get(format!("{}/{path}", self.url))).await;
        answer.error_for_status().unwrap().json().await.unwrap()
    }

    pub async fn active_key(&self) -> Key {
        let epochs = self.get("epochs").await;
        serde_json::from_value(epochs["items"].as_array().unwrap().last().unwrap()["group_key"].clone())
            .unwrap()
    }

    pub async fn await_rules(&self, rules: Rules) {
        eventually("new rules", async || (self.get("status").await["rules"] == rules.0).then_some(())).await;
    }

    /// The answer's body, be that a decision or a problem.
    pub async fn send(&self, request: &SignedRequest) -> Value {
        let path = if request.is_transfer() { "transfers" } else { "withdrawals" };
        self.answer(self.http.post(format!("{}/{path}", self.url)).json(request)).await.json().await.unwrap()
    }

    /// Gives the sequence number.
    pub async fn accept(&self, request: &SignedRequest) -> u64 {
        let answer = self.send(request).await;
        answer["sequence"].as_u64().unwrap_or_else(|| panic!("not accepted: {answer}"))
    }

    /// Every event up to this position, which must be followed by another.
    pub async fn events(&self, last: u64) -> Vec<Value> {
        let mut stream = self.answer(self.http.get(format!("{}/events?after=0", self.url))).await;
        let (mut bytes, mut events) = (Vec::new(), Vec::new());
        loop {
            bytes.extend(stream.chunk().await.unwrap().expect("the stream goes on"));
            while let Some(end) = bytes.iter().position(|byte| *byte == b'\n') {
                let line: Vec<u8> = bytes.drain(..=end).collect();
                let Some(data) = line.strip_prefix(b"data:") else { continue };
                let event: Value = serde_json::from_slice(data).unwrap();
                if event["position"].as_u64().unwrap() > last {
                    return events;
                }
                events.push(event);
            }
        }
    }

    /// Each request is for one satoshi more than the last, which tells them apart on the ledger.
    pub fn start_load(&self, first_amount: u64) -> Load {
        let (payer, stop) = (self.clone(), CancellationToken::new());
        let is_stopped = stop.clone();
        let requests = tokio::spawn(async move {
            let (mut requests, mut ticks) = (JoinSet::new(), tokio::time::interval(REQUEST_EVERY));
            for sats in (first_amount..).take_while(|_| !is_stopped.is_cancelled()) {
                ticks.tick().await;
                let (payer, sent) = (payer.clone(), Instant::now());
                requests
                    .spawn(async move { ((payer.accept(&payer.request(sats)).await, sats), sent.elapsed()) });
            }
            requests.join_all().await
        });
        Load { stop, requests }
    }
}

pub struct Load {
    stop: CancellationToken,
    requests: JoinHandle<Vec<(Accepted, Duration)>>,
}

impl Load {
    /// Every request must have been accepted.
    pub async fn stop(self, during: &str) -> Vec<Accepted> {
        self.stop.cancel();
        let (accepted, waits): (_, Vec<_>) = self.requests.await.unwrap().into_iter().unzip();
        println!("{} requests in {during} waited at most {:?}", waits.len(), waits.iter().max().unwrap());
        accepted
    }
}

/// P1 and P4: no coin has two signed spends, and the ledger took each withdrawal once, in the order of acceptance.
pub async fn check_the_ledger(founders: &Founders, mut accepted: Vec<Accepted>) {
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
