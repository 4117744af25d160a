//! What a depositor believes only with a [proof](federation::proof). Gateways that lie can then only withhold it.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bitcoin::Address;
use federation::{Genesis, proof::Proof, settlement::Memo, sheets::Fate};
use futures::{StreamExt, stream::FuturesUnordered};
use gateway::{Client, api::SignedRequest};
use tokio::time::{Instant, sleep, timeout_at};

use crate::instructions::Instructions;

const ASK_EVERY: Duration = Duration::from_millis(500);

/// How to make a deposit, at an address that was the active one at most `max_age` ago by this machine's clock.
pub async fn instructions(
    gateways: &Client,
    genesis: &Arc<Genesis>,
    memo: Memo,
    max_age: Duration,
    patience: Duration,
) -> Result<Instructions> {
    let ask = async |gateway: &Client| {
        let instructions = Instructions::fetch(gateway, memo).await?;
        let sheet = check(gateway, None, genesis, |proof, genesis| Ok(proof.sheet(genesis)?.clone())).await?;
        let age = Duration::from_millis(service::now_ms().abs_diff(sheet.time.0));
        ensure!(age <= max_age, "the proof is {} s old, or this machine's clock is wrong", age.as_secs());
        let key = sheet.active.context("there is no active key yet")?;
        let proven = Address::from_script(&key.script(), genesis.charter.network)?.to_string();
        ensure!(
            instructions.address == proven,
            "the gateway's address is not the one that members vouch for"
        );
        Ok(instructions)
    };
    from_any(gateways, patience, ask)
        .await
        .context("no gateway has proven its deposit address, so do not pay")
}

/// What has become of a request.
pub async fn fate(
    gateways: &Client,
    genesis: &Arc<Genesis>,
    signed: &SignedRequest,
    patience: Duration,
) -> Result<Fate> {
    let request = signed.request(genesis.charter.network).context("the address is of another network")?;
    let ask = async |gateway: &Client| {
        let request = request.clone();
        check(gateway, Some(signed), genesis, move |proof, genesis| Ok(proof.fate(genesis, &request)?)).await
    };
    from_any(gateways, patience, ask).await
}

/// Fetches a proof, and judges it on another thread, so that a liar's long one holds up no other gateway's.
async fn check<T: Send + 'static>(
    gateway: &Client,
    request: Option<&SignedRequest>,
    genesis: &Arc<Genesis>,
    judge: impl FnOnce(Proof, &Genesis) -> Result<T> + Send + 'static,
) -> Result<T> {
    let (bytes, genesis) = (gateway.proof(request).await?.proof, Arc::clone(genesis));
    tokio::task::spawn_blocking(move || judge(Proof::from_bytes(&bytes)?, &genesis)).await?
}

/// Asks each gateway, again and again, until one has an answer that holds. The error is the last one.
async fn from_any<T>(
    gateways: &Client,
    patience: Duration,
    ask: impl AsyncFn(&Client) -> Result<T>,
) -> Result<T> {
    let ask_after = async |pause, gateway: Client| {
        sleep(pause).await;
        (ask(&gateway).await, gateway)
    };
    let mut calls: FuturesUnordered<_> = gateways.each().map(|it| ask_after(Duration::ZERO, it)).collect();
    let (deadline, mut last) = (Instant::now() + patience, Err(anyhow::anyhow!("no gateway answers")));
    while last.is_err()
        && let Ok(Some((answer, gateway))) = timeout_at(deadline, calls.next()).await
    {
        last = answer;
        calls.push(ask_after(ASK_EVERY, gateway));
    }
    last
}
