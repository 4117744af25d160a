//! A gateway that has no room says 503 `busy`, says when to come back, and has room again afterwards. No account
//! can take all the room.

use std::{
    collections::HashSet,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::Result;
use bitcoin::Amount;
use client::api::{Problem, SignedRequest};
use federation::Key;
use futures::future::try_join_all;
use harness::{Devnet, Options, PATIENCE, Role, eventually, patiently};
use reqwest::{Client, RequestBuilder, Response};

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

/// Keeps one account's requests from the log, and counts them.
#[derive(Clone)]
struct Sieve {
    account: Key,
    kept: Arc<Mutex<HashSet<Frame>>>,
}

impl Tamper for Sieve {
    fn intercept(&mut self, request: &Frame) -> Option<Vec<Frame>> {
        let is_kept = request[0] == APPEND && request.windows(32).any(|bytes| bytes == self.account.0);
        is_kept.then(|| self.kept.lock().unwrap().insert(request.clone())).map(|_| Vec::new())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_whose_requests_are_never_decided_leaves_room_for_the_others() -> Result<()> {
    const PLACES: usize = 8;
    let devnet = Devnet::scratch(CUSTODY, &Options::quick())?;
    let sieve = Sieve { account: devnet.depositors()?.account(0), kept: Arc::default() };
    let sift = |name: &String| {
        let sieve = sieve.clone();
        Proxy::start(&devnet, name, move || sieve.clone())
    };
    let proxies = devnet.names(Role::Bulletin).iter().map(sift).collect::<Result<Vec<_>>>()?;
    proxy::divert(&devnet, "g1", &proxies)?;
    devnet.configure("g1", |config| {
        config.insert("max_in_flight".into(), (PLACES as i64).into());
        config.insert("decision_timeout_ms".into(), (10 * PATIENCE.as_millis() as i64).into());
        Ok(())
    })?;
    devnet.up().await?;

    let (federation, depositors) = (devnet.federation().genesis.id, devnet.depositors()?);
    let request = |depositor| {
        let (secret, amount) = (depositors.secret(depositor), Amount::from_sat(10_000));
        SignedRequest::new(&federation, &secret, &ledger::sim::nobody(), amount, None)
    };
    let (http, url) =
        (Client::builder().no_proxy().build()?, format!("{}/v1/withdrawals", devnet.node("g1")?.url()));
    // Each call either holds its place for good, or is turned away and makes way for a new request.
    let (is_turned_away, mut turned_away) = tokio::sync::watch::channel(false);
    let hog = async || -> Result<()> {
        loop {
            let problem: Problem = http.post(&url).json(&request(0)).send().await?.json().await?;
            is_turned_away.send_modify(|is| *is |= problem.code == "busy");
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
    };
    let other = async {
        turned_away.wait_for(|is| *is).await?;
        Ok(devnet.gateway(0).withdraw(&request(1), PATIENCE).await?)
    };
    tokio::select! {
        Err(error) = try_join_all((0..2 * PLACES).map(|_| hog())) => return Err(error),
        accepted = patiently("the other account's withdrawal", other) => accepted?,
    };
    assert!(!sieve.kept.lock().unwrap().is_empty());
    Ok(())
}

/// Keeps from the log whatever is not this account's.
#[derive(Clone)]
struct Only(Key, Arc<AtomicBool>);

impl Tamper for Only {
    fn intercept(&mut self, request: &Frame) -> Option<Vec<Frame>> {
        let is_another = request[0] == APPEND && !request.windows(32).any(|bytes| bytes == self.0.0);
        (is_another && self.1.load(Ordering::Relaxed)).then(Vec::new)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn more_accounts_than_places_leave_room_for_one_that_pays_if_they_do_not() -> Result<()> {
    const PLACES: u64 = 8;
    let devnet = Devnet::scratch(CUSTODY, &Options::quick())?;
    let only = Only(devnet.depositors()?.account(0), Arc::default());
    let sift = |name: &String| {
        let only = only.clone();
        Proxy::start(&devnet, name, move || only.clone())
    };
    let proxies = devnet.names(Role::Bulletin).iter().map(sift).collect::<Result<Vec<_>>>()?;
    proxy::divert(&devnet, "g1", &proxies)?;
    devnet.configure("g1", |config| {
        config.insert("max_in_flight".into(), (PLACES as i64).into());
        config.insert("decision_timeout_ms".into(), (10 * PATIENCE.as_millis() as i64).into());
        Ok(())
    })?;
    devnet.up().await?;

    let (federation, depositors, client) =
        (devnet.federation().genesis.id, devnet.depositors()?, devnet.gateway(0));
    let request = |depositor, amount| {
        SignedRequest::new(&federation, &depositors.secret(depositor), &ledger::sim::nobody(), amount, None)
    };
    let (sound, too_much) = (Amount::from_sat(10_000), Amount::MAX_MONEY);
    // The odd ones have been refused, and now ask for what they have. The even ones ask for what will be refused.
    for depositor in (1..=4 * PLACES).step_by(2) {
        let refusal = client.withdraw(&request(depositor, too_much), PATIENCE).await.unwrap_err();
        assert_eq!(refusal.problem().unwrap().status, 422);
    }
    only.1.store(true, Ordering::Relaxed);
    let (is_turned_away, mut turned_away) = tokio::sync::watch::channel(false);
    let hog = async |depositor| -> Result<()> {
        loop {
            let amount = if depositor % 2 == 1 { sound } else { too_much };
            let error = client.withdraw_at(0, &request(depositor, amount)).await.unwrap_err();
            is_turned_away.send_modify(|is| *is |= error.problem().is_some_and(|it| it.code == "busy"));
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
    };
    let other = async {
        turned_away.wait_for(|is| *is).await?;
        Ok(client.withdraw(&request(0, sound), PATIENCE).await?)
    };
    tokio::select! {
        Err(error) = try_join_all((1..=4 * PLACES).map(hog)) => Err(error),
        accepted = patiently("the paying account's withdrawal", other) => accepted.map(drop),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_stream_too_many_is_turned_away_until_another_closes() -> Result<()> {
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
