//! What a depositor believes only with a [proof](federation::proof). Gateways that lie can then only withhold it.
//!
//! The keys of a past committee can forge a proof, so one counts only as far as we [`Trust`] its signers, and is not
//! believed against another gateway's.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::Address;
use federation::{
    Entry, Key, Position, RequestId,
    proof::{Proof, Root},
    settlement::Memo,
    sheets::Fate,
};

use crate::trust::{Trust, Weight};
use crate::{Client, api::SignedRequest};
use crate::{
    canvass::unopposed,
    instructions::{Halted, Instructions},
};

/// How to make a deposit, at an address that was the active one at most `max_age` ago by this machine's clock.
pub async fn instructions(
    gateways: &Client,
    trust: &Trust,
    memo: Memo,
    max_age: Duration,
    patience: Duration,
) -> Result<Instructions> {
    // Each gateway with each address that it has named, and the position at which it first did.
    let named = Mutex::new(BTreeMap::<(String, String), Position>::new());
    // No proof refutes that, so one gateway's word is enough.
    let is_halted = AtomicBool::new(false);
    let named = || named.lock().expect("nothing panics with this lock");
    let trust = &trust.refresh(gateways).await;
    let ask = async |gateway: &Client| {
        let instructions = Instructions::fetch_at(gateway, memo).await;
        is_halted.fetch_or(instructions.as_ref().is_err_and(anyhow::Error::is::<Halted>), Relaxed);
        let instructions = instructions?;
        named().entry((gateway.url(0).into(), instructions.address.clone())).or_insert(instructions.position);
        let read = move |proof: &Proof, root: Root| {
            let sheet = proof.sheet(root)?;
            let age = Duration::from_millis(service::now_ms().abs_diff(sheet.time.0));
            ensure!(age <= max_age, "the proof is {} s old, or this machine's clock is wrong", age.as_secs());
            Ok((sheet.active.context("there is no active key yet")?, sheet.position))
        };
        let ((key, proven_at), weight) = check(gateway, None, trust, read).await?;
        let proven = Address::from_script(&key.script(), trust.genesis.charter.network)?.to_string();
        ensure!(
            instructions.address == proven,
            "the gateway's address is not the one that members vouch for"
        );
        Ok((instructions, proven_at, weight))
    };
    // Just after a handover, an honest gateway names an address that nobody can prove yet. Only a later proof refutes it.
    let is_recent = |it: &Instructions, proven_at| {
        named().iter().all(|((_, address), named_at)| *address == it.address || proven_at >= *named_at)
    };
    let is_enough =
        |(it, proven_at, weight): &(_, Position, Weight)| weight.is_full() && is_recent(it, *proven_at);
    let weigh = |(it, proven_at, weight)| match weight {
        Weight::Full(_) if !is_recent(&it, proven_at) => (
            it,
            Weight::Disputed(anyhow!("a gateway names another address, and no proof is newer than its word")),
        ),
        weight => (it, weight),
    };
    let answers = unopposed(gateways, patience, ask, |(it, ..)| it.address.clone(), is_enough).await;
    let answers =
        if is_halted.load(Relaxed) { Err(anyhow!(Halted).context("by a gateway's word")) } else { answers };
    answers
        .and_then(|it| trust.believe(it.into_iter().map(weigh).collect()))
        .map(Instructions::strictest)
        .context("no deposit address is proven, so do not pay")
}

/// What has become of a request.
pub async fn fate(
    gateways: &Client,
    trust: &Trust,
    signed: &SignedRequest,
    patience: Duration,
) -> Result<Fate> {
    let request =
        signed.request(trust.genesis.charter.network).context("the address is of another network")?;
    // The members would truly vouch that what nobody has signed was never paid.
    ensure!(
        Entry::open(&request.seal(&signed.signature), &trust.genesis.id).is_ok(),
        "the request is not signed for this federation, so its file is damaged or is another federation's"
    );
    let trust = &trust.refresh(gateways).await;
    let ask = async |gateway: &Client| {
        let request = request.clone();
        check(gateway, Some((signed.account, signed.id)), trust, move |proof, root| {
            Ok(proof.fate(root, &request)?)
        })
        .await
    };
    // A refusal is also proven as an expiry, once its time has passed.
    let acceptance = |(fate, _): &(Fate, Weight)| matches!(fate, Fate::Accepted(..)).then_some(*fate);
    Ok(trust.believe(unopposed(gateways, patience, ask, acceptance, |it| it.1.is_full()).await?)?[0])
}

/// What a gateway's proof shows, and how far we trust those who have signed it.
pub(crate) async fn check<T: Send + 'static>(
    gateway: &Client,
    request: Option<(Key, RequestId)>,
    trust: &Arc<Trust>,
    read: impl Fn(&Proof, Root) -> Result<T> + Clone + Send + 'static,
) -> Result<(T, Weight)> {
    let scales = Arc::clone(trust);
    let judge = move |proof: &Proof, root: Root| Ok((read(proof, root)?, scales.weigh(proof)));
    trust.examine(gateway, request, judge).await
}
