//! An owner's side of a policy: its file, requests that several keys sign, and their announcement.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use federation::{
    Amount, Genesis, Key, Request, RequestId, Timestamp,
    terms::{BadTerms, Control, Orders, Policy, Terms},
};
use keys::AccountKey;
use serde::Deserialize;
use service::files;

use crate::{
    Client,
    api::{AccountName, Announced, Safeguards, SignedRequest},
    canvass::{agreed_account, until_unanimous},
    words::{date, payee, sat, span},
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PolicyFile {
    spender: Checked,
    approvers: Vec<Checked>,
    quorum: u8,
    delay_s: u64,
    daily_limit: Amount,
}

/// A key with its checksum, since a typo here could lock the account for good.
#[derive(Deserialize)]
#[serde(try_from = "String")]
struct Checked(Key);

impl TryFrom<String> for Checked {
    type Error = anyhow::Error;
    fn try_from(text: String) -> Result<Self> {
        payee(&text).map(Self)
    }
}

/// Reads a policy. An error names its line.
pub fn read_policy(file: &Path) -> Result<Policy> {
    let text = files::read_text(file)?;
    let PolicyFile { spender, approvers, quorum, delay_s, daily_limit } =
        toml::from_str(&text).with_context(|| format!("{} is no policy", file.display()))?;
    let approvers = approvers.into_iter().map(|it| it.0).collect();
    let policy = Policy { spender: spender.0, approvers, quorum, delay_s, daily_limit };
    let locate = |fault: BadTerms| {
        let fault = fault.to_string();
        let field = fault.split('`').nth(1).unwrap_or_default();
        let line =
            text.lines().position(|line| line.trim_start_matches([' ', '\t', '"', '\'']).starts_with(field));
        anyhow!("{}, line {}: {fault}", file.display(), line.unwrap_or(0) + 1)
    };
    policy.check().map_err(locate).map(|()| policy)
}

/// Fails unless these keys, which sign the change and so are not lost, could also sign the next one.
pub fn check_not_locked_out(policy: &Policy, signers: &[Key]) -> Result<()> {
    let unseen = Vec::from_iter(policy.approvers.iter().filter(|key| !signers.contains(key)).copied());
    ensure!(
        policy.is_quorum(signers),
        "this policy could lock you out for good: its quorum needs some of {}, which do not sign this change. Nobody can \
         replace a lost quorum. Check each with `custody keys show`, and then give `--confirm-approvers`",
        names(&unseen)
    );
    Ok(())
}

/// On whose authority an order is signed, and with which further terms.
#[derive(Clone, Default)]
pub struct Mandate {
    /// The account, if it is not the signing key's own.
    pub account: Option<Key>,
    /// Its `signers` are all who will sign, in any order, or none if that is only this key.
    pub terms: Terms,
    /// How much later than the delay the id is dated, to leave time for the other signers.
    pub signing_time: Duration,
    /// How much earlier it is dated, to expire sooner: see [`backdating`].
    pub backdated: Duration,
}

/// How far back to date an id, for its request to expire after `deadline`. An expiry is proven with no entry on the log, so
/// no overload holds it up.
pub fn backdating(genesis: &Genesis, deadline: Duration) -> Result<Duration> {
    let lifetime_s = genesis.charter.params.request_lifetime_s;
    let earlier = Duration::from_secs(lifetime_s).checked_sub(deadline).filter(|_| deadline.as_secs() > 0);
    earlier.with_context(|| {
        format!("a deadline is between 1 s and `request_lifetime_s`, which is {lifetime_s} s")
    })
}

impl Mandate {
    /// The account, and the terms as this key signs them first. A request that needs none has none.
    pub(crate) fn for_key(&self, key: Key) -> Result<(Key, Option<Box<Terms>>)> {
        let (account, mut terms) = (self.account.unwrap_or(key), self.terms.clone());
        let is_listed = terms.signers.is_empty() || terms.signers.contains(&key);
        ensure!(is_listed, "the key of `--key` is {}, and must be among `--approvers`", AccountName(key));
        terms.signers.retain(|other| *other != key);
        if account != key || !terms.signers.is_empty() {
            terms.signers.insert(0, key);
        }
        Ok((account, (terms != Terms::default()).then(|| terms.into())))
    }

    /// The id for a new request. That of one which needs approval is dated at the end of the delay.
    pub(crate) async fn date(&self, gateways: &Client, request: &Request) -> Result<RequestId> {
        let mut lead_ms = 0;
        if request.needs_approval() {
            let policy = safeguards(gateways, &request.account).await?.policy;
            let policy = policy.unwrap_or_else(|| Policy::of_own_key(request.account));
            ensure!(
                policy.is_quorum(request.signers()) && policy.has(request.signers()),
                "this takes {} of the approvers {}: name them with `--approvers`",
                policy.quorum,
                names(&policy.approvers)
            );
            lead_ms =
                (Duration::from_secs(policy.delay_s).saturating_add(self.signing_time)).as_millis() as u64;
        }
        let start = Timestamp(service::now_ms() - self.backdated.as_millis() as u64);
        let id = RequestId::new(start + lead_ms, rand::random());
        Ok(if request.control().is_some() { id.kept_for(&request.signer()) } else { id })
    }
}

/// What guards an account, if every gateway says the same. They need not agree on a busy account's balance for that.
pub async fn safeguards(gateways: &Client, account: &Key) -> Result<Safeguards> {
    Ok(agreed_account(gateways, account, |_| ()).await?.safeguards)
}

/// Gives a saved request, after adding this key's signature to it. It needs no gateway.
pub fn sign(file: &Path, key: Option<AccountKey>, genesis: &Genesis) -> Result<(SignedRequest, Request)> {
    let mut signed = SignedRequest::read(file)?;
    let request = signed.request(genesis.charter.network).context("the address is of another network")?;
    let message = request.message(&genesis.id);
    ensure!(request.signer().signed(&message, &signed.signature), "it is not signed for this federation");
    if let Some(key) = key {
        let (ours, signers) = (Key::from(key.0.public()), request.signers());
        ensure!(signers.contains(&ours), "its signers are {}, and this key is none", names(signers));
        signed.cosignatures.extend((ours != request.signer()).then(|| (ours, key.0.sign(&message.0))));
        files::replace(file, toml::to_string(&signed)?.as_bytes(), files::Readers::Anyone)?;
    }
    Ok((signed, request))
}

/// Sends a request until all gateways show it as announced, and gives the time from which it can be decided. `None` if it
/// has been decided.
pub async fn announce(
    gateways: &Client,
    request: &SignedRequest,
    patience: Duration,
) -> Result<Option<Timestamp>> {
    let ask = async |gateway: &Client| match gateway.withdraw_at(0, request).await {
        Err(error) if error.problem().is_some_and(|it| it.code == "delayed") => {
            let announced = gateway.account(&request.account).await?.safeguards.announced;
            let ours = announced.into_iter().find(|it| it.request.id == request.id);
            Ok(Some(ours.context("a gateway does not list it")?.due_time))
        }
        Err(error) if error.problem().is_none_or(|it| !matches!(it.status, 409 | 422)) => Err(error.into()),
        _ => Ok(None),
    };
    let times = until_unanimous(gateways, patience, ask, Option::is_some).await;
    Ok(times
        .context("not all gateways show it as announced; run the same command again")?
        .into_iter()
        .max()
        .flatten())
}

/// Keys as people write them.
pub fn names(keys: &[Key]) -> String {
    Vec::from_iter(keys.iter().map(|key| AccountName(*key).to_string())).join(", ")
}

/// What a request asks for, in words. `network` is that of a withdrawal's address.
pub fn describe(request: &Request, network: bitcoin::Network) -> String {
    let address = bitcoin::Address::from_script(&request.script, network);
    let address = address.map_or_else(|_| format!("the script {:x}", request.script), |it| it.to_string());
    let what = match (request.control(), request.opens()) {
        (Some(Control::Policy(policy)), _) => format!("takes a new policy: {}", describe_policy(policy)),
        (Some(Control::Freeze), _) => "freezes".into(),
        (Some(Control::Cancel(id)), _) => format!("cancels request {id}"),
        (Some(Control::CloseOrders(Orders { first, last })), _) => format!("closes orders {first} to {last}"),
        (None, Some(owner)) => format!("opens an address for {}", AccountName(owner)),
        (None, None) => {
            let to = request.payee().map_or(address, |payee| AccountName(payee).to_string());
            let less = if request.includes_fee() { ", less the price," } else { "" };
            let order = request.order().map(|order| format!(", as order {order}")).unwrap_or_default();
            format!("pays {}{less} to {to}{order}", sat(request.amount.to_sat()))
        }
    };
    let what = match request.priority_fee().to_sat() {
        0 => what,
        fee => format!("{what}, with {} for priority", sat(fee)),
    };
    let bound =
        request.max_fee.map(|it| format!(". Its price is at most {}", sat(it.to_sat()))).unwrap_or_default();
    format!("Request {}: account {} {what}{bound}", request.id, AccountName(request.account))
}

fn describe_policy(Policy { spender, approvers, quorum, delay_s, daily_limit }: &Policy) -> String {
    let (limit, delay) = (sat(daily_limit.to_sat()), span(delay_s.saturating_mul(1_000)));
    let (spender, approvers) = (AccountName(*spender), names(approvers));
    format!(
        "{spender} spends up to {limit} a day, and all else takes {quorum} of {approvers}, and waits {delay}"
    )
}

/// An account's safeguards, for people. `network` is that of the addresses.
pub fn show(it: &Safeguards, network: bitcoin::Network) -> String {
    let payments = match (it.frozen, it.paused) {
        (true, _) => "FROZEN until the next change of policy",
        (_, true) => "PAUSED by the members",
        _ => "allowed",
    };
    let policy = it.policy.as_ref().map_or("none: its own key may do anything".into(), describe_policy);
    let mut lines = vec![format!("Payments\t{payments}"), format!("Policy\t{policy}")];
    lines.extend(it.daily_limit_left.map(|left| format!("Left of the limit\t{}", sat(left.to_sat()))));
    let used = |it: &Orders| format!("Used orders\t{} to {}, says one gateway", it.first, it.last);
    let announced =
        |it: &Announced| format!("ANNOUNCED\tfor {}. {}", date(it.due_time), describe(&it.request, network));
    lines.extend(it.used_orders.iter().map(used).chain(it.announced.iter().map(announced)));
    lines.join("\n")
}
