//! A gateway that has no room says 503 `busy`, says when to come back, and has room again afterwards.

use std::{
    collections::HashSet,
    sync::{Arc, Mutex},
};

use anyhow::Result;
use bitcoin::Amount;
use futures::future::try_join_all;
use gateway::api::{Problem, SignedRequest};
use harness::{Devnet, Options, PATIENCE, Role, eventually};
use reqwest::{Client, RequestBuilder, Response};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::{
    CUSTODY,
    proxy::{self, APPEND, Frame, Proxy, Tamper},
};

/// As `docs/api.md` has it.
const MAX_STREAMS: usize = 512;
const MAX_IN_FLIGHT: usize = 3;

/// The appends that have been kept from the log. `None` lets them pass.
#[derive(Clone)]
struct Dam(Arc<Mutex<Option<HashSet<Frame>>>>);

impl Tamper for Dam {
    fn intercept(&mut self, request: &Frame) -> Option<Vec<Frame>> {
        self.0.lock().unwrap().as_mut().filter(|_| request[0] == APPEND)?.insert(request.clone());
        Some(Vec::new())
    }
}

async fn assert_busy(call: RequestBuilder) -> Result<()> {
    let answered = async || {
        let response = call.try_clone().unwrap().timeout(PATIENCE).send().await?;
        assert_eq!(response.status(), 503);
        assert_eq!(response.headers()["retry-after"], "1");
        // On a slow machine a gateway may fall behind for a moment.
        Ok(Some(response.json::<Problem>().await?.code).filter(|code| code != "catching_up"))
    };
    assert_eq!(eventually("an answer", answered).await?, "busy");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn one_undecided_request_too_many_is_turned_away_and_served_later() -> Result<()> {
    let devnet = Devnet::scratch(CUSTODY, &Options::quick())?;
    let dam = Dam(Arc::new(Mutex::new(Some(HashSet::new()))));
    let dam_up = |name: &String| {
        let dam = dam.clone();
        Proxy::start(&devnet, name, move || dam.clone())
    };
    let proxies = devnet.names(Role::Bulletin).iter().map(dam_up).collect::<Result<Vec<_>>>()?;
    proxy::divert(&devnet, "g1", &proxies)?;
    devnet.configure("g1", |config| {
        config.insert("max_in_flight".into(), (MAX_IN_FLIGHT as i64).into());
        config.insert("decision_timeout_ms".into(), (PATIENCE.as_millis() as i64).into());
        Ok(())
    })?;
    devnet.up().await?;

    let (federation, account) = (devnet.federation().genesis.id, devnet.depositors()?.secret(0));
    let request =
        || SignedRequest::new(&federation, &account, &ledger::sim::nobody(), Amount::from_sat(10_000), None);
    let (http, url) =
        (Client::builder().no_proxy().build()?, format!("{}/v1/withdrawals", devnet.node("g1")?.url()));
    let accepted = async |request: SignedRequest| {
        let send = async || Ok(http.post(&url).json(&request).send().await?.error_for_status().ok());
        eventually("a request to be accepted", send).await
    };
    let extra = request();
    let turned_away = async {
        let is_full =
            async || Ok(dam.0.lock().unwrap().as_ref().filter(|it| it.len() == MAX_IN_FLIGHT).map(drop));
        eventually("the gateway to pass them on", is_full).await?;
        assert_busy(http.post(&url).json(&extra)).await?;
        assert_eq!(
            dam.0.lock().unwrap().take().unwrap().len(),
            MAX_IN_FLIGHT,
            "it was passed on all the same"
        );
        Ok(())
    };
    tokio::try_join!(try_join_all([(); MAX_IN_FLIGHT].map(|()| accepted(request()))), turned_away)?;
    accepted(extra).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn one_stream_too_many_is_turned_away_until_another_closes() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    let (http, url) =
        (Client::builder().no_proxy().build()?, format!("{}/v1/events", devnet.node("g1")?.url()));
    let open = async || {
        eventually("a stream", async || Ok(http.get(&url).send().await?.error_for_status().ok())).await
    };
    let mut streams: Vec<Response> = try_join_all((0..MAX_STREAMS).map(|_| open())).await?;
    assert_busy(http.get(&url)).await?;
    streams.pop();
    open().await.map(drop)
}
