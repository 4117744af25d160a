//! What a depositor believes only with a [proof](federation::proof). Gateways that lie can then only withhold it.
//!
//! The keys of a past committee can forge a proof, so one counts only as far as we [`Trust`] its signers, and is not
//! believed against another gateway's.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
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

/// The block at which an address is proven.
#[derive(Clone, Copy)]
struct Moment {
    position: Position,
    /// Whether it is proven too that there was no halt.
    is_running: bool,
}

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
    // The gateways whose last word is of a halt. One is enough, until a proof shows a later block without a halt.
    let halts = Mutex::new(BTreeMap::<String, Halted>::new());
    let halts = || halts.lock().expect("nothing panics with this lock");
    let named = || named.lock().expect("nothing panics with this lock");
    let trust = &trust.refresh(gateways).await;
    let ask = async |gateway: &Client| {
        let instructions = Instructions::fetch_at(gateway, memo).await.inspect_err(|error| {
            halts().extend(error.downcast_ref().cloned().map(|halted| (gateway.url(0).into(), halted)));
        })?;
        halts().remove(gateway.url(0));
        named().entry((gateway.url(0).into(), instructions.address.clone())).or_insert(instructions.position);
        let read = move |proof: &Proof, root: Root| {
            let sheet = proof.sheet(root)?;
            let age = Duration::from_millis(service::now_ms().abs_diff(sheet.time.0));
            ensure!(age <= max_age, "the proof is {} s old, or this machine's clock is wrong", age.as_secs());
            let key = sheet.active.context("the members vouch that the federation is halted")?;
            Ok((key, Moment { position: sheet.position, is_running: proof.rules_out_a_halt() }))
        };
        let ((key, proven_at), weight) = check(gateway, None, trust, read).await?;
        let proven = Address::from_script(&key.script(), trust.genesis.charter.network)?.to_string();
        ensure!(
            instructions.address == proven,
            "the gateway's address is not the one that members vouch for"
        );
        Ok((instructions.with_fixed_terms(&trust.genesis), proven_at, weight))
    };
    let unrefuted_halt = |proven_at: Option<Moment>| {
        let running_at = proven_at.filter(|it| it.is_running).map(|it| it.position);
        halts().values().find(|halted| running_at < Some(halted.position)).cloned().map(anyhow::Error::msg)
    };
    // Just after a handover, an honest gateway names an address that nobody can prove yet. Only a later proof refutes it.
    let objection = |it: &Instructions, proven_at: Moment| {
        let is_old =
            named().iter().any(|((_, address), at)| *address != it.address && proven_at.position < *at);
        let rival = || anyhow!("a gateway names another address, and no proof is newer than its word");
        unrefuted_halt(Some(proven_at)).or(is_old.then(rival))
    };
    let is_enough = |(it, proven_at, weight): &(_, Moment, Weight)| {
        weight.is_full() && objection(it, *proven_at).is_none()
    };
    let weigh = |(it, proven_at, weight): (_, _, Weight)| {
        let objection = objection(&it, proven_at).filter(|_| weight.is_full());
        (it, objection.map_or(weight, Weight::Disputed))
    };
    let answers = unopposed(gateways, patience, ask, |(it, ..)| it.address.clone(), is_enough).await;
    answers
        .map_err(|error| unrefuted_halt(None).unwrap_or(error))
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
