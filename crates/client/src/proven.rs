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
use bitcoin::{Address, OutPoint};
use federation::{
    Entry, Key, Position,
    proof::{Proof, Root},
    settlement::Memo,
    sheets::{Credit, Fate},
    terms::Control,
};

use crate::trust::{Trust, Weight};
use crate::{
    Client,
    api::{SignedRequest, UsedOrder},
};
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
        let ((key, proven_at), weight) = check(gateway, "", trust, read).await?;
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
        Entry::open(&request.seal_with(&signed.signature, &signed.further()), &trust.genesis.id).is_ok(),
        "the request is not signed for this federation, so its file is damaged or is another federation's"
    );
    let trust = &trust.refresh(gateways).await;
    let ask = async |gateway: &Client| {
        let request = request.clone();
        check(gateway, &format!("/{}/{}", signed.account, signed.id), trust, move |proof, root| {
            Ok(proof.fate(root, &request)?)
        })
        .await
    };
    // A refusal is also proven as an expiry, once its time has passed.
    let acceptance = |(fate, _): &(Fate, Weight)| matches!(fate, Fate::Accepted(..)).then_some(*fate);
    Ok(trust.believe(unopposed(gateways, patience, ask, acceptance, |it| it.1.is_full()).await?)?[0])
}

/// What a deposit has added to which account.
pub async fn credit(
    gateways: &Client,
    trust: &Trust,
    deposit: OutPoint,
    patience: Duration,
) -> Result<Credit> {
    let (trust, subject) =
        (&trust.refresh(gateways).await, format!("/deposits/{}/{}", deposit.txid, deposit.vout));
    let ask = async |gateway: &Client| {
        let claimed = gateway.proof_of(&subject, Default::default()).await?.credit;
        let credit = Credit { deposit, ..claimed.context("a gateway names no credit")? };
        check(gateway, &subject, trust, move |proof, root| {
            Ok(proof.check_credit(root, &credit).map(|()| credit)?)
        })
        .await
    };
    let answers = unopposed(gateways, patience, ask, |it| it.0, |it| it.1.is_full()).await;
    Ok(answers.and_then(|it| trust.believe(it)).context("no credit is proven, so mint nothing for it")?[0])
}

/// The request that has used an account's order number.
pub async fn order(
    gateways: &Client,
    trust: &Trust,
    account: Key,
    order: u64,
    patience: Duration,
) -> Result<UsedOrder> {
    let trust = &trust.refresh(gateways).await;
    let ask = async |gateway: &Client| {
        let used = gateway.order(&account, order).await?.context("a gateway says that it is unused")?;
        let closes = matches!(used.request.control(), Some(Control::CloseOrders(it)) if [it.first, it.last].contains(&order));
        ensure!(
            used.request.account == account && (closes || used.request.order() == Some(order)),
            "a gateway names no request that proves its use. Of a closed run, only the ends are proven to be unpaid"
        );
        let subject = format!("/{account}/{}", used.request.id);
        let read = move |proof: &Proof, root: Root| {
            let is_true = proof.fate(root, &used.request)? == Fate::Accepted(used.sequence, used.fee);
            is_true.then(|| used.clone()).context("the members do not vouch for the gateway's word")
        };
        check(gateway, &subject, trust, read).await
    };
    let answers = unopposed(gateways, patience, ask, |it| it.0.request.clone(), |it| it.1.is_full()).await;
    Ok(answers.and_then(|it| trust.believe(it)).context("no use of this order number is proven")?.remove(0))
}

/// What a gateway's proof shows, and how far we trust those who have signed it.
pub(crate) async fn check<T: Send + 'static>(
    gateway: &Client,
    subject: &str,
    trust: &Arc<Trust>,
    read: impl Fn(&Proof, Root) -> Result<T> + Clone + Send + 'static,
) -> Result<(T, Weight)> {
    let scales = Arc::clone(trust);
    let judge = move |proof: &Proof, root: Root| Ok((read(proof, root)?, scales.weigh(proof)));
    trust.examine(gateway, subject, judge).await
}
