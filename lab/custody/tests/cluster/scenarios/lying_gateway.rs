//! One of two gateways alters, repeats and withholds the requests that it is given. One replica of four is its
//! accomplice, and puts whatever it sends on the log, so only the state machine stands in its way.

use std::{
    collections::HashSet,
    future::pending,
    str::FromStr,
    sync::{Arc, Mutex},
};

use anyhow::Result;
use axum::{Json, Router, extract::State, http::StatusCode, routing::post};
use bitcoin::{Address, Amount, ScriptBuf, WPubkeyHash, hashes::Hash};
use bulletin::{AdmitAll, Replica, Writer};
use client::api::SignedRequest;
use federation::{Event, Request, RequestId};
use futures::future::try_join_all;
use harness::{Answer, Devnet, Recorder, patiently};
use keys::KeyFile;
use tokio_util::task::AbortOnDropHandle;

use super::{Scenario, eventually, with_spares};
use crate::CUSTODY;

const ACCOMPLICE: &str = "b1";
/// Short, so that the liar can keep requests until the state machine has forgotten them.
const REQUEST_LIFETIME_S: u64 = 10;

#[derive(Clone, Copy)]
enum Lie {
    PaysItself,
    RaisesTheAmount,
    PaysTwiceUnderAnotherId,
    SendsItTwice,
    Withholds,
}

impl Lie {
    const ALL: [Self; 5] = [
        Self::PaysItself,
        Self::RaisesTheAmount,
        Self::PaysTwiceUnderAnotherId,
        Self::SendsItTwice,
        Self::Withholds,
    ];

    /// What goes on the log in place of the request, with its signature.
    fn tell(self, request: Request) -> Vec<Request> {
        match self {
            Self::PaysItself => {
                vec![Request { script: ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros()), ..request }]
            }
            Self::RaisesTheAmount => vec![Request { amount: request.amount + Amount::ONE_SAT, ..request }],
            Self::PaysTwiceUnderAnotherId => {
                vec![Request { id: RequestId::new(request.id.time(), rand::random()), ..request }]
            }
            Self::SendsItTwice => vec![request.clone(), request],
            Self::Withholds => vec![],
        }
    }
}

struct Liar {
    accomplice: Writer,
    /// Every request that it was given.
    hoard: Mutex<Vec<SignedRequest>>,
}

impl Liar {
    /// Returns once they are all in final blocks.
    async fn append(&self, requests: Vec<Request>, signed: &SignedRequest) -> Result<()> {
        let entries = requests.iter().map(|request| self.accomplice.append(request.seal(&signed.signature)));
        Ok(try_join_all(entries).await.map(drop)?)
    }
}

/// The client hears nothing that it can use, and goes on to the honest gateway, often after the lie is on the log.
async fn withdraw(State(liar): State<Arc<Liar>>, Json(signed): Json<SignedRequest>) -> StatusCode {
    let lie = {
        let mut hoard = liar.hoard.lock().unwrap();
        hoard.push(signed.clone());
        Lie::ALL[hoard.len() % Lie::ALL.len()]
    };
    liar.append(lie.tell(read(&signed)), &signed).await.expect("the accomplice refuses nothing");
    if matches!(lie, Lie::Withholds) { pending().await } else { StatusCode::SERVICE_UNAVAILABLE }
}

fn read(signed: &SignedRequest) -> Request {
    let script = Address::from_str(&signed.address).unwrap().assume_checked().script_pubkey();
    Request {
        account: signed.account,
        id: signed.id,
        amount: signed.amount,
        max_fee: signed.max_fee,
        script,
        terms: None,
    }
}

/// Replaces a replica by one with the same key and no admission, and gives a writer that talks to it alone.
async fn corrupt(devnet: &Devnet, data: &std::path::Path) -> Result<(Replica, Writer)> {
    devnet.kill(ACCOMPLICE).await?;
    let folder = devnet.dir().join(ACCOMPLICE);
    let key = keys::ReplicaKey::unlock(folder.join("node.key"), Some(&folder.join("passphrase")))?;
    let (key, mut cluster) = (bulletin::ReplicaKey::from_bytes(*key.0), devnet.federation().cluster());
    let replica = Replica::start(bulletin::Config::new(data), cluster.clone(), key, Arc::new(AdmitAll))?;
    let node = devnet.node(ACCOMPLICE)?;
    cluster.replicas.iter_mut().for_each(|it| it.client_address = node.address(node.ports[1]));
    Ok((replica, Writer::new(cluster)))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_and_a_replica_that_alter_replay_and_withhold_requests_move_no_money() -> Result<()> {
    let devnet =
        Devnet::temporary(CUSTODY, &with_spares(2).with("request_lifetime_s", REQUEST_LIFETIME_S)).await?;
    let (data, port) = (tempfile::tempdir()?, service::free_ports(1)?);
    let (_replica, accomplice) = corrupt(&devnet, data.path()).await?;
    let liar = Arc::new(Liar { accomplice, hoard: Mutex::default() });
    let routes = Router::new().route("/v1/withdrawals", post(withdraw)).with_state(Arc::clone(&liar));
    let server = axum::serve(service::bind(port.address(0))?, routes);
    let _server = AbortOnDropHandle::new(tokio::spawn(server.into_future()));
    let gateways = [format!("http://{}", port.address(0)), devnet.manifest().gateways[0].clone()];
    let mut scenario = Scenario::recorded_by(Recorder::through(&devnet, &gateways).await?, devnet);
    scenario.open_for_business().await?;

    // Only the liar has this one. Its owner is told, for good, that it has expired.
    let withheld = scenario.request(&ledger::sim::nobody());
    let is_enough = async || Ok((liar.hoard.lock().unwrap().len() >= 10 * Lie::ALL.len()).then_some(()));
    eventually("every lie to be told", is_enough).await?;
    scenario.hand_over("s3-s6").await?;
    scenario
        .recorder
        .wait_for("its expiry", |state| withheld.id.expired(state.now(), state.params()))
        .await?;
    let refusal = scenario.api.withdraw(&withheld, harness::PATIENCE).await.expect_err("it has expired");
    assert_eq!(refusal.problem().map(|problem| problem.code.as_str()), Some("expired"));

    // Some of these are remembered as decided, and the older ones are forgotten.
    let hoard = [vec![withheld], liar.hoard.lock().unwrap().clone()].concat();
    let replays = hoard.iter().map(|signed| liar.append(vec![read(signed)], signed));
    patiently("the replays to be on the log", try_join_all(replays)).await?;

    let history = scenario.finish().await?;
    let asked: HashSet<_> =
        history.exchanges.iter().map(|it| it.request.message(&history.genesis.id)).collect();
    for (_, event) in history.events() {
        if let Event::Accepted { request, .. } | Event::Refused { request, .. } = event {
            assert!(asked.contains(&request.message(&history.genesis.id)), "no client sent {request:?}");
        }
    }
    for exchange in &history.exchanges {
        let is_late = |answer: &Answer| *answer == Answer::Refused("expired".into());
        let last = exchange.answers.last().unwrap();
        assert!(matches!(last, Answer::Accepted(_)) || is_late(last), "{exchange:#?}");
    }
    Ok(())
}
