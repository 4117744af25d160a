//! A gateway that lacks some blocks denies nothing that another has confirmed, and strangers' reads flood no replica.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use anyhow::Result;
use bitcoin::Amount;
use client::{Client, api::SignedRequest};
use federation::{RequestId, Timestamp};
use futures::future::{join_all, try_join_all};
use harness::{Devnet, Options, PATIENCE, Role, eventually};
use serde_json::{Value, json};

use crate::{
    CUSTODY,
    proxy::{self, Frame, HEAD, Proxy, RECORD, Tamper},
};

const ASK_HIGHEST_VOTE: u8 = 0x08;
const HIGHEST_VOTE: u8 = 0x88;

/// Whoever holds the network between g2 and the replicas.
#[derive(Default)]
struct Network {
    withholds_blocks: AtomicBool,
    withholds_heads: AtomicBool,
    lowers_votes: AtomicBool,
    questions: AtomicU64,
}

impl Tamper for Arc<Network> {
    fn intercept(&mut self, request: &Frame) -> Option<Vec<Frame>> {
        self.questions.fetch_add((request[0] == ASK_HIGHEST_VOTE).into(), Relaxed);
        None
    }

    fn replace(&mut self, mut response: Frame) -> Vec<Frame> {
        match response[0] {
            RECORD if self.withholds_blocks.load(Relaxed) => return Vec::new(),
            HEAD if self.withholds_heads.load(Relaxed) => return Vec::new(),
            HIGHEST_VOTE if self.lowers_votes.load(Relaxed) => {
                response[1..9].copy_from_slice(&1_u64.to_be_bytes())
            }
            _ => {}
        }
        vec![response]
    }
}

async fn start() -> Result<(Devnet, Arc<Network>, Vec<Proxy>)> {
    let devnet = Devnet::scratch(CUSTODY, &Options { gateways: 2, ..Options::quick() })?;
    let network = Arc::<Network>::default();
    let hold = |name: &String| {
        let network = Arc::clone(&network);
        Proxy::start(&devnet, name, move || Arc::clone(&network))
    };
    let proxies = devnet.names(Role::Bulletin).iter().map(hold).collect::<Result<Vec<_>>>()?;
    proxy::divert(&devnet, "g2", &proxies)?;
    devnet.up().await?;
    Ok((devnet, network, proxies))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_lacks_blocks_never_gives_the_past_as_the_present() -> Result<()> {
    let (devnet, network, _proxies) = start().await?;
    let (federation, secret) = (devnet.federation().genesis.id, devnet.depositors()?.secret(0));
    let sign =
        |sats| SignedRequest::new(&federation, &secret, &ledger::sim::nobody(), Amount::from_sat(sats), None);
    let (refused, paid, account) = (sign(1), sign(10_000), sign(1).account);
    let (http, urls) = (reqwest::Client::builder().no_proxy().build()?, &devnet.manifest().gateways);
    let get = async |path: &str| {
        let response = http.get(format!("{}/v1/{path}", urls[1])).send().await.unwrap();
        response.json::<Value>().await.unwrap()
    };
    let refusal = devnet.gateway(1).withdraw(&refused, PATIENCE).await.unwrap_err();
    assert_eq!(refusal.problem().unwrap().code, "dust");

    // A deep reorganisation can undo even a settled withdrawal.
    let settled = sign(20_000);
    devnet.gateway(1).withdraw(&settled, PATIENCE).await?;
    let settled = format!("withdrawals/{account}/{}", settled.id);
    eventually("a settlement", async || Ok((get(&settled).await["status"] == "settled").then_some(())))
        .await?;

    network.withholds_blocks.store(true, Relaxed);
    let accepted = devnet.gateway(0).withdraw(&paid, PATIENCE).await?;
    let unknowable = [
        settled,
        format!("withdrawals/{account}/{}", paid.id),
        format!("transfers/{account}/{}", paid.id),
        format!("proof/{account}/{}", paid.id),
        format!("accounts/{account}"),
        format!("quote?amount=10000&address={}", paid.address),
        format!("withdrawals?account={account}"),
        format!("withdrawals?account={account}&newest_first=true&limit=1"),
    ];
    let unknowable = unknowable.iter().map(String::as_str);
    let unknowable =
        unknowable.chain(["withdrawals", "transfers", "deposits", "epochs", "proof", "members/s1"]);
    let refuses = async |path| assert_eq!(get(path).await["code"], "catching_up", "{path}");
    let says_old = async |path| {
        let answer = get(path).await;
        assert_eq!(answer["caught_up"], false, "{path}");
        assert!(path.starts_with("withdrawals") || !answer.to_string().contains("bcrt1"), "{answer}");
    };
    let full_page = format!("withdrawals?account={account}&limit=1");
    let views = "status ceremonies reserves members motions alarms transactions waits epochs?allow_old=true \
                 deposits?status=held&allow_old=true withdrawals?newest_first=true&allow_old=true";
    tokio::join!(
        join_all(unknowable.map(refuses)),
        join_all(views.split(' ').chain([&*full_page]).map(says_old))
    );
    assert_eq!(get(&format!("withdrawals/{account}/{}", refused.id)).await["status"], "refused");

    // Each of these clients begins at the gateway that lacks the blocks.
    let client = || Client::new(urls.iter().rev());
    let moves_on = async || Ok(client().status().await.ok().filter(|it| it.position >= accepted.position));
    eventually("the client to ask the other gateway", moves_on).await?;
    network.lowers_votes.store(true, Relaxed);
    refuses("epochs").await;

    network.withholds_blocks.store(false, Relaxed);
    network.lowers_votes.store(false, Relaxed);
    let path = format!("withdrawals/{account}/{}", paid.id);
    let answer = async || Ok(Some(get(&path).await).filter(|it| it["code"] != "catching_up"));
    assert_eq!(eventually("the gateway to catch up", answer).await?["sequence"], json!(accepted.sequence));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_share_their_questions_to_the_replicas_and_need_no_answer_from_a_dead_one() -> Result<()> {
    let (devnet, network, proxies) = start().await?;
    devnet.kill("b1").await?;
    let (gateway, account) = (devnet.gateway(1), devnet.depositors()?.account(0));
    let (began, before) = (Instant::now(), network.questions.load(Relaxed));
    let read = async |_| {
        for _ in 0..10 {
            eventually("a balance", async || Ok(gateway.account(&account).await.ok())).await?;
        }
        anyhow::Ok(())
    };
    try_join_all((0..200).map(read)).await?;
    let asked = network.questions.load(Relaxed) - before;
    let allowed = proxies.len() as u64 * (began.elapsed().as_millis() as u64 / 10 + 2);
    assert!((1..=allowed).contains(&asked), "{asked} questions, where {allowed} are allowed");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_is_not_ready_passes_requests_on_while_the_log_decides_them() -> Result<()> {
    let (devnet, network, _proxies) = start().await?;
    network.withholds_heads.store(true, Relaxed);
    let (http, url) = (reqwest::Client::builder().no_proxy().build()?, &devnet.manifest().gateways[1]);
    let is_ready = async || anyhow::Ok(http.get(format!("{url}/readyz")).send().await?.status().is_success());
    eventually("its readiness to lapse", async || Ok((!is_ready().await?).then_some(()))).await?;

    let (federation, secret) = (devnet.federation().genesis.id, devnet.depositors()?.secret(0));
    let request =
        SignedRequest::new(&federation, &secret, &ledger::sim::nobody(), Amount::from_sat(10_000), None);
    devnet.gateway(1).withdraw(&request, PATIENCE).await?;
    assert!(!is_ready().await?);

    // Its view may be of any age, so it gives no reason for a deferral.
    let id = RequestId::new(Timestamp(service::now_ms() + 3_600_000), [0; 10]);
    let (nobody, amount) = (ledger::sim::nobody(), Amount::from_sat(10_000));
    let early = SignedRequest::with_id(&federation, &secret, id, &nobody, amount, None);
    let error = devnet.gateway(1).withdraw_at(0, &early).await.unwrap_err();
    assert!(error.is_catching_up(), "{error}");
    Ok(())
}
