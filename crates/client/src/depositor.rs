//! A depositor's side: withdrawing and transferring so that no retry can pay twice.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use federation::sheets::Fate;
use federation::withdrawals::Refusal;
use federation::{AddressNumber, Amount, Digest, Key, Position, Request, RequestId, Sequence};
use futures::{StreamExt, stream::FuturesUnordered};
use keys::AccountKey;
use serde::{Deserialize, Serialize};
use service::files;
use tokio::time::Instant;

use crate::Client;
use crate::api::{
    Account, AccountName, Found, Orphaned, Quote, Recipient, RequestKind, SearchQuery, SignedRequest,
    Withdrawal, WithdrawalStatus, script_for, script_of,
};
use crate::canvass::{agreed_account, ask_each, unanimous, until_unanimous};
use crate::policies::Mandate;
use crate::trust::Trust;
use crate::words::sat;
use crate::{ownership, proven};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A gateway that is catching up is waited for this long, whatever the others quote.
const QUOTE_PATIENCE: Duration = Duration::from_secs(10);
/// A gateway may always ask for this bound. It pays for a small withdrawal at the default `max_fee_rate`.
const LEAST_CEILING: Amount = Amount::from_sat(200_000);
/// It may never ask for more than this, which is less than a payout of the most inputs costs at that rate.
const HIGHEST_CEILING: Amount = Amount::from_sat(4_000_000);
/// A priority fee is paid in full and only saves time, so by default it is at most one part in this many of the ceiling.
const PRIORITY_PARTS: u64 = 10;
const OTHER_FEDERATION: &str = "the gateway serves another federation";

/// What a depositor wants paid.
pub struct Order {
    /// An address to withdraw to, or an account to transfer to.
    pub to: Box<dyn Recipient>,
    /// What the recipient gets. 0 to an account opens a deposit address for it.
    pub amount: Amount,
    /// The highest price to pay, if not the bound of [`quote`].
    pub max_fee: Option<Amount>,
    /// What to pay for priority, if not what [`quote`] advises.
    pub priority_fee: Option<Amount>,
    /// The federation to sign for, if not the one that all the gateways name.
    pub federation: Option<Digest>,
    /// How long to wait for a quote from gateways that are catching up, or all down.
    pub patience: Duration,
    /// On whose authority it is signed.
    pub mandate: Mandate,
}

impl Order {
    /// The one signed request for this order. It is on disk before it is ever sent, and is read from there ever
    /// after: the federation pays a request at most once, so the same file can never pay twice.
    /// `tell` hears the price of a new request, and the bound that is signed. The error may be [`Withheld`].
    pub async fn request(
        self,
        gateway: &Client,
        key: &AccountKey,
        file: &Path,
        tell: impl Fn(&Price),
    ) -> Result<SignedRequest> {
        let Self { amount, max_fee, priority_fee, .. } = self;
        let saved = || {
            let request = SignedRequest::read(file)?;
            let offered = request.terms.as_ref().map_or(Amount::ZERO, |terms| terms.priority_fee);
            let draft = self.draft(key, offered)?;
            let same = (request.account, request.amount, &request.terms)
                == (draft.account, amount, &draft.terms)
                && request.address == self.to.to_string();
            ensure!(same, "{} holds another request; use a new file for each", file.display());
            if max_fee.is_some_and(|asked| request.max_fee > Some(asked))
                || priority_fee.is_some_and(|asked| offered > asked)
            {
                return Err(Withheld(request).into());
            }
            Ok(request)
        };
        if file.try_exists()? {
            return saved();
        }
        let request = self.sign(gateway, key, tell).await?;
        match files::write(
            file,
            "A signed request. However often it is sent, it is paid at most once.",
            &request,
        ) {
            // Another run of this command has been quicker. To sign into another file would pay twice.
            Err(_) if SignedRequest::read(file).is_ok_and(|other| other.id != request.id) => saved(),
            written => written.map(|()| request),
        }
    }

    /// What it asks for, but for the id and the bound.
    fn draft(&self, key: &AccountKey, priority_fee: Amount) -> Result<Request> {
        let mut mandate = self.mandate.clone();
        (mandate.terms.control, mandate.terms.priority_fee) = (self.to.control().cloned(), priority_fee);
        let (signer, amount) = (key.0.public().into(), self.amount);
        let (account, terms) = mandate.for_key(signer)?;
        let id = RequestId::new(Default::default(), [0; 10]).kept_for(&signer);
        let script = script_for(amount, self.to.script());
        let draft = Request { account, id, amount, max_fee: Some(Amount::ZERO), script, terms };
        Ok(draft.check_terms().map(|()| draft)?)
    }

    /// A new request, which is kept nowhere. That is only for what can do no harm twice.
    pub async fn sign(
        &self,
        gateway: &Client,
        key: &AccountKey,
        tell: impl Fn(&Price),
    ) -> Result<SignedRequest> {
        let &Self { amount, max_fee, priority_fee, federation, patience, .. } = self;
        // A bad order is told so before any gateway is asked.
        self.draft(key, priority_fee.unwrap_or_default())?;
        let (federation, price) = terms(gateway, &*self.to, amount, federation, patience).await?;
        let priority_fee = priority_fee.unwrap_or(price.advice(amount, max_fee));
        let draft = self.draft(key, priority_fee)?;
        let (fee, limit) = (
            price.lowest_fee.min(Amount::MAX_MONEY) + priority_fee,
            max_fee.unwrap_or(ceiling(amount) + priority_fee),
        );
        ensure!(
            fee <= limit || price.unanswered == 0,
            "there is no quote from {} of the gateways, and the rest may be lying with a price of {}. Try again when all answer",
            price.unanswered,
            sat(fee.to_sat())
        );
        ensure!(
            fee <= limit,
            "the gateways say that the price is {} now, which is more than `--max-fee` ({})",
            sat(fee.to_sat()),
            sat(limit.to_sat())
        );
        let max_fee = max_fee.unwrap_or_else(|| price.max_fee + priority_fee);
        tell(&Price { max_fee, signed_priority_fee: priority_fee, ..price });
        let request =
            Request { id: self.mandate.date(gateway, &draft).await?, max_fee: Some(max_fee), ..draft };
        Ok(SignedRequest::signed_by(&key.0, &federation, request, self.to.to_string()))
    }
}

/// A saved request that must not be sent again, since it allows a higher price than the order does.
#[derive(Debug, thiserror::Error)]
#[error("The saved request is signed with a higher `--max-fee` or `--priority-fee`, so it is not sent again")]
pub struct Withheld(SignedRequest);

impl Withheld {
    /// What has become of it, with the same trust as [`send`]. No gateway gets to see the request.
    pub async fn look_up(
        &self,
        gateways: &Client,
        trust: Option<&Trust>,
        patience: Duration,
    ) -> Result<Receipt> {
        let request = &self.0;
        let unknown = |why: anyhow::Error| {
            anyhow!(
                "its fate is unknown, and it may have been paid already, so sign no other. `custody account follow` sends \
                 it as it is. With `--genesis`, this command tells its fate once it is decided or has expired: {why:#}"
            )
        };
        if let Some(trust) = trust {
            let fate = proven::fate(gateways, trust, request, patience).await.map_err(unknown)?;
            return Ok(Receipt::new(request, Some(trust), acceptance(fate)?));
        }
        let ask = async |gateway: &Client| decision(gateway, request).await;
        match until_unanimous(gateways, patience, ask, Clone::clone).await.map_err(unknown)?.remove(0) {
            Ok(accepted) => Ok(Receipt::new(request, None, accepted)),
            Err(reason) => Err(refused_on_trust(reason)),
        }
    }
}

/// One gateway's word on a request of any kind: its number and its price, or why it was refused.
async fn decision(gateway: &Client, request: &SignedRequest) -> Result<Result<(Sequence, Amount), String>> {
    const UNDECIDED: &str = "a gateway knows of no decision";
    let (ours, payee) =
        (|fee| (request.account, request.id, paid(request, fee)), request.address.parse().ok());
    let payee = payee.map(|AccountName(it)| it);
    let (is_ours, is_refused, sequence, fee, reason) = match request.kind() {
        RequestKind::Withdrawal => {
            let it = gateway.withdrawal(&request.account, request.id).await?.context(UNDECIDED)?;
            let is_ours = (it.account, it.id, it.amount) == ours(it.fee)
                && it.address.is_none_or(|address| address == request.address);
            (is_ours, it.status == WithdrawalStatus::Refused, it.sequence, it.fee, it.reason)
        }
        RequestKind::Transfer => {
            let it = gateway.transfer(&request.account, request.id).await?.context(UNDECIDED)?;
            let is_ours = (it.account, it.id, it.amount) == ours(it.fee) && Some(it.to) == payee;
            (is_ours, it.status == WithdrawalStatus::Refused, it.sequence, it.fee, it.reason)
        }
        RequestKind::Opening | RequestKind::Control => {
            let it = decided_opening(gateway, request).await?.context(UNDECIDED)?;
            let sequence = Sequence(it.number.map_or(0, |number| number.0.into()));
            let is_ours = (it.request.opens(), &it.request.terms) == (payee, &request.terms);
            (is_ours, it.reason.is_some(), Some(sequence), it.fee, it.reason)
        }
    };
    ensure!(is_ours, "a gateway has other contents under its id");
    if is_refused {
        return Ok(Err(reason.map(|it| it.to_string()).unwrap_or_default()));
    }
    Ok(Ok((sequence.context("a gateway names no number")?, fee)))
}

/// What a request's recipient gets at this price.
fn paid(request: &SignedRequest, fee: Amount) -> Amount {
    let included = request.terms.as_ref().filter(|terms| terms.includes_fee).map_or(Amount::ZERO, |_| fee);
    request.amount.checked_sub(included).unwrap_or_default()
}

/// The fields of the events `address_opened`, `controlled` and `refused`.
#[derive(Deserialize)]
struct DecidedOpening {
    request: Request,
    number: Option<AddressNumber>,
    #[serde(default)]
    fee: Amount,
    reason: Option<Refusal>,
}

/// Only a search finds an opening or a control by its id. Other accounts may have used the same id.
async fn decided_opening(gateway: &Client, request: &SignedRequest) -> Result<Option<DecidedOpening>> {
    let query = SearchQuery { q: request.id.to_string(), after: None, limit: Some(1_000) };
    let mut openings = gateway.search(&query).await?.items.into_iter().filter_map(|found| match found {
        Found::Event(event) if event.kind != "announced" => {
            serde_json::from_value::<DecidedOpening>(event.fields.into()).ok()
        }
        _ => None,
    });
    Ok(openings.find(|it| (it.request.account, it.request.id) == (request.account, request.id)))
}

/// What the gateways say of a price, and the bound to sign.
#[derive(Clone, Copy, Serialize)]
pub struct Price {
    position: Position,
    /// The price now, if every gateway names the same.
    fee: Option<Amount>,
    lowest_fee: Amount,
    highest_fee: Amount,
    /// How many gateways have given no quote.
    unanswered: usize,
    max_fee: Amount,
    /// The least that any gateway asks for passing those that wait.
    priority_fee: Amount,
    #[serde(skip)]
    signed_priority_fee: Amount,
}

impl Price {
    /// The priority fee to sign unasked. A liar could name any, so it takes every gateway's word.
    fn advice(&self, amount: Amount, max_fee: Option<Amount>) -> Amount {
        let is_fair = self.unanswered == 0
            && self.priority_fee <= ceiling(amount) / PRIORITY_PARTS
            && max_fee.is_none_or(|most| most.checked_sub(self.max_fee) >= Some(self.priority_fee));
        if is_fair { self.priority_fee } else { Amount::ZERO }
    }
}

impl fmt::Display for Price {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [lowest, highest, bound] =
            [self.lowest_fee, self.highest_fee, self.max_fee].map(|amount| sat(amount.to_sat()));
        let named = if lowest == highest { lowest } else { format!("from {lowest} to {highest}") };
        match self.unanswered {
            _ if self.fee.is_some() => write!(f, "The price is {named} now, and at most {bound}"),
            0 => write!(f, "The gateways name prices {named}. It is at most {bound}"),
            count => write!(
                f,
                "No quote from {count} of the gateways, and the rest say {named}. It is at most {bound}"
            ),
        }?;
        match [self.signed_priority_fee, self.priority_fee].map(Amount::to_sat) {
            [0, 0] => Ok(()),
            [0, asked] => write!(f, ". Others are waiting, and `--priority-fee {asked}` would pass them"),
            [signed, _] => write!(f, " with {} more for priority", sat(signed)),
        }
    }
}

/// The prices that the gateways name, and the highest bound, as far as a gateway may be trusted with that.
pub async fn quote(
    gateways: &Client,
    to: &dyn Recipient,
    amount: Amount,
    federation: Option<Digest>,
    patience: Duration,
) -> Result<Price> {
    Ok(terms(gateways, to, amount, federation, patience).await?.1)
}

async fn terms(
    gateways: &Client,
    to: &dyn Recipient,
    amount: Amount,
    ours: Option<Digest>,
    patience: Duration,
) -> Result<(Digest, Price)> {
    let gateways: Vec<_> = gateways.each().collect();
    let started = Instant::now();
    let lags = |error: &anyhow::Error| error.downcast_ref().is_some_and(crate::Error::is_catching_up);
    let is_down = |error: &anyhow::Error| {
        error.downcast_ref().is_some_and(|it: &crate::Error| it.is_undecided() && !it.is_barred())
    };
    let is_ours = |(named, _): &Offer| ours.is_none_or(|ours| ours == *named);
    // A liar can choose the round that ends the wait, so the bounds of earlier ones count too.
    let mut highest_bound = Amount::ZERO;
    let offers = loop {
        let offers = newest_offers(gateways.len(), |index| offer(&gateways[index], to, amount, ours)).await;
        let bounds = offers.iter().flatten().filter(|it| is_ours(it)).map(|(_, quote)| quote.max_fee);
        highest_bound = bounds.fold(highest_bound, Amount::max);
        // Without the genesis file, an offer may be a liar's for another federation, and only a second one shows that.
        // A dear one may be a liar's too.
        let is_enough =
            ours.is_some() && offers.iter().flatten().any(|it| is_ours(it) && it.1.fee <= LEAST_CEILING);
        let is_enough = is_enough && started.elapsed() >= QUOTE_PATIENCE;
        let has_none = !offers.iter().any(|it| it.as_ref().map_or_else(is_refusal, is_ours));
        let is_awaited = |error: &anyhow::Error| lags(error) || has_none && is_down(error);
        let may_come = !is_enough && offers.iter().any(|it| it.as_ref().is_err_and(is_awaited));
        if !may_come || started.elapsed() >= patience {
            break offers;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let unanswered = offers.iter().filter(|offer| offer.is_err()).count();
    let highest_fee = offers.iter().flatten().filter(|it| is_ours(it)).map(|(_, quote)| quote.fee).max();
    let (federation, Quote { position, fee: lowest_fee, max_fee, priority_fee, .. }) =
        reconcile(offers, ours)?;
    let highest_fee = highest_fee.unwrap_or(lowest_fee);
    let max_fee = max_fee.max(highest_bound);
    // A gateway without an offer may be the only honest one. But anyone may have silenced it, so it asks for little.
    let max_fee = if unanswered > 0 {
        max_fee.max(lowest_fee).clamp(LEAST_CEILING, ceiling(amount))
    } else {
        max_fee.min(ceiling(amount)).max(lowest_fee)
    };
    let fee = (unanswered == 0 && lowest_fee == highest_fee).then_some(lowest_fee);
    let signed_priority_fee = Amount::ZERO;
    Ok((
        federation,
        Price {
            position,
            fee,
            lowest_fee,
            highest_fee,
            unanswered,
            max_fee,
            priority_fee,
            signed_priority_fee,
        },
    ))
}

/// The highest bound that is signed on a gateway's word. Only the depositor can allow more.
fn ceiling(amount: Amount) -> Amount {
    (amount / 100).clamp(LEAST_CEILING, HIGHEST_CEILING)
}

/// What one gateway would have us sign: for which federation, and at what price.
type Offer = (Digest, Quote);

async fn offer(gateway: &Client, to: &dyn Recipient, amount: Amount, ours: Option<Digest>) -> Result<Offer> {
    let status = gateway.status().await?;
    if let Some(control) = to.control() {
        let fee = control.price(status.withdrawal_fee.min(Amount::ONE_BTC));
        return Ok((
            status.federation_id,
            Quote {
                position: status.position,
                fee,
                max_fee: fee,
                priority_fee: Amount::ZERO,
                deferral: None,
            },
        ));
    }
    ensure!(script_of(&to.to_string(), status.network).is_some(), "that is no address on {}", status.network);
    let quote = gateway.quote(to, amount).await;
    // Its refusal would say nothing about ours.
    ensure!(quote.is_ok() || ours.is_none_or(|ours| ours == status.federation_id), OTHER_FEDERATION);
    Ok((status.federation_id, quote?))
}

/// Whether a gateway has said that no such request would be accepted. That is an answer too.
fn is_refusal(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(crate::Error::problem).is_some_and(|it| matches!(it.status, 400 | 422))
}

/// An offer or an error from each gateway. Those that have answered are asked again until the last one has, so that a
/// slow liar cannot make an honest quote stale.
async fn newest_offers<F>(gateways: usize, ask: impl Fn(usize) -> F) -> Vec<Result<Offer>>
where
    F: Future<Output = Result<Offer>>,
{
    let ask = &ask;
    let ask_after = |pause, gateway| async move {
        tokio::time::sleep(pause).await;
        (gateway, ask(gateway).await)
    };
    let mut calls: FuturesUnordered<_> = (0..gateways).map(|each| ask_after(Duration::ZERO, each)).collect();
    let mut newest = BTreeMap::new();
    while newest.len() < gateways
        && let Some((gateway, offer)) = calls.next().await
    {
        if offer.is_ok() || !newest.contains_key(&gateway) {
            newest.insert(gateway, offer);
        }
        calls.push(ask_after(POLL_INTERVAL, gateway));
    }
    newest.into_values().collect()
}

/// Terms that the log accepts if any one offer is true. The log sets the price, so a lie can only lift the bound
/// on it, which is why there is a [`ceiling`].
fn reconcile(offers: Vec<Result<Offer>>, federation: Option<Digest>) -> Result<Offer> {
    let check = |offer: Offer| {
        ensure!(federation.is_none_or(|ours| ours == offer.0), OTHER_FEDERATION);
        Ok(offer)
    };
    let mut offers: Vec<_> = offers.into_iter().map(|offer| check(offer?)).collect();
    offers.sort_by_key(|offer| offer.as_ref().err().map(|error| !is_refusal(error)));
    let (federation, mut quote) = offers.remove(0)?;
    for (named, other) in offers.into_iter().flatten() {
        ensure!(named == federation, "the gateways name different federations; give `--genesis`");
        (quote.fee, quote.max_fee) = (quote.fee.min(other.fee), quote.max_fee.max(other.max_fee));
        quote.priority_fee = quote.priority_fee.min(other.priority_fee);
    }
    Ok((federation, quote))
}

/// An accepted request.
#[derive(Serialize)]
pub struct Receipt {
    status: WithdrawalStatus,
    account: Key,
    id: RequestId,
    sequence: Sequence,
    /// The address that it has opened.
    #[serde(skip_serializing_if = "Option::is_none")]
    number: Option<AddressNumber>,
    #[serde(skip_serializing_if = "Option::is_none")]
    owner: Option<Key>,
    fee: Amount,
    /// Whether a threshold of members vouches for this, and not only a gateway.
    proven: bool,
}

impl Receipt {
    /// With `trust`, the acceptance is proven, so the owner of an opened address is remembered.
    fn new(request: &SignedRequest, trust: Option<&Trust>, (sequence, fee): (Sequence, Amount)) -> Self {
        let (&SignedRequest { account, id, .. }, proven) = (request, trust.is_some());
        let owner = request
            .address
            .parse()
            .ok()
            .filter(|_| request.kind() == RequestKind::Opening)
            .map(|AccountName(it)| it);
        let number = owner.map(|_| AddressNumber(sequence.0 as u32));
        if let (Some(trust), Some(owner), Some(number)) = (trust, owner, number) {
            ownership::remember(trust, owner, number);
        }
        Self { status: WithdrawalStatus::Accepted, account, id, sequence, number, owner, fee, proven }
    }
}

impl fmt::Display for Receipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, sequence, fee, proven, .. } = self;
        writeln!(
            f,
            "Request {id} is accepted for good, as number {sequence}. Its price was {}",
            sat(fee.to_sat())
        )?;
        if let Some((owner, number)) = self.owner.map(AccountName).zip(self.number) {
            writeln!(f, "`custody account deposit {owner} --number {number}` prints where to pay.")?;
        }
        f.write_str(if *proven {
            "The members vouch for that."
        } else {
            "That is the gateways' word: `--genesis` checks it."
        })
    }
}

/// Sends a request until it is decided, and otherwise says what is safe to do next. With the genesis file, no
/// gateway's answer is believed. Without it, only one that they all give is.
pub async fn send(
    gateway: &Client,
    trust: Option<&Trust>,
    request: &SignedRequest,
    patience: Duration,
) -> Result<Receipt> {
    let accepted = match trust {
        Some(trust) => send_until_proven(gateway, trust, request, patience).await?,
        None => send_on_trust(gateway, request, patience).await?,
    };
    Ok(Receipt::new(request, trust, accepted))
}

async fn send_until_proven(
    gateway: &Client,
    trust: &Trust,
    request: &SignedRequest,
    patience: Duration,
) -> Result<(Sequence, Amount)> {
    let deliver = async {
        let answer = gateway.withdraw(request, patience).await;
        eprintln!(
            "Not proven yet: {}",
            answer.map_or_else(|error| error.to_string(), |_| "a gateway accepts it".into())
        );
        std::future::pending().await
    };
    let fate = tokio::select! {
        fate = proven::fate(gateway, trust, request, patience) => fate,
        never = deliver => never,
    };
    acceptance(fate.map_err(|error| undecided(format!("nothing is proven: {error:#}")))?)
}

fn acceptance(fate: Fate) -> Result<(Sequence, Amount)> {
    match fate {
        Fate::Accepted(sequence, fee) => Ok((sequence, fee)),
        Fate::Refused(reason, price) => Err(refused(reason, price)),
        Fate::Displaced => Err(refused("the account has used this id for other contents", None)),
        Fate::Expired => Err(refused("the request expired without being accepted", None)),
    }
}

fn undecided(why: impl fmt::Display) -> anyhow::Error {
    anyhow!("undecided, and it may yet be paid: {why}. Run the same command again, with the same file")
}

fn refused(why: impl fmt::Display, price: Option<Amount>) -> anyhow::Error {
    anyhow!("refused for good, and nothing was paid: {why}{}", mention(price))
}

fn mention(price: Option<Amount>) -> String {
    price.map(|price| format!(". The price was {}", sat(price.to_sat()))).unwrap_or_default()
}

async fn send_on_trust(
    gateways: &Client,
    request: &SignedRequest,
    patience: Duration,
) -> Result<(Sequence, Amount)> {
    let ask = async |gateway: &Client| match gateway.withdraw(request, patience).await {
        Ok(accepted) => Ok(Ok((accepted.sequence, accepted.fee))),
        Err(error) if error.problem().is_some_and(|it| matches!(it.status, 409 | 422)) => Ok(Err(error)),
        // Even a 400 is not final: whoever has seen the request can send it once the account has money.
        Err(error) => Err(error.into()),
    };
    let answers = ask_each(gateways, ask).await;
    if let Some(urls) = without_the_past(gateways, &answers) {
        bail!(
            "it may have been paid, so sign no other. The answer of {urls} is `archived`, and will stay so: ask other \
             gateways, with `--genesis` unless you trust them, or ask `custody log find`"
        );
    }
    let answers = unanimous(answers, |answer| answer.as_ref().ok().copied());
    let advice = "Without `--genesis`, every gateway must give the same answer";
    let mut reasons = BTreeSet::new();
    for answer in answers.map_err(|error| undecided(format!("{error}. {advice}")))? {
        match answer {
            Ok(accepted) => return Ok(accepted),
            Err(why) => reasons.insert(format!("{why}{}", mention(why.problem().and_then(|it| it.price)))),
        };
    }
    Err(refused_on_trust(Vec::from_iter(reasons).join("; or, by another gateway's word: ")))
}

fn refused_on_trust(why: String) -> anyhow::Error {
    anyhow!(
        "refused for good, unless every gateway lies, so check with `--genesis` before you sign another: {why}"
    )
}

/// The gateways that lack the history to answer, if any do. They can never agree with the others.
fn without_the_past<T>(gateways: &Client, answers: &[Result<T>]) -> Option<String> {
    let is_archived = |error: &anyhow::Error| error.downcast_ref().is_some_and(crate::Error::is_archived);
    let lacking = answers.iter().enumerate().filter(|(_, answer)| answer.as_ref().is_err_and(is_archived));
    let urls: Vec<_> = lacking.map(|(index, _)| gateways.url(index)).collect();
    (!urls.is_empty()).then(|| urls.join(" and "))
}

/// Waits until the gateways agree that an accepted request has come this far. `tell` hears of each step on the way.
/// It waits for an orphaned payout to return, but not for one that is given up, or for a halt to end, which may take days.
/// Nothing proves a payout's progress, so it gives up once they have not all said the same for `patience`.
pub async fn follow(
    gateways: &Client,
    request: &SignedRequest,
    receipt: &Receipt,
    goal: WithdrawalStatus,
    patience: Duration,
    mut tell: impl FnMut(&Withdrawal),
) -> Result<Withdrawal> {
    let fits_receipt = |it: &Withdrawal| {
        it.status != WithdrawalStatus::Refused
            && (it.account, it.id, it.amount) == (request.account, request.id, paid(request, receipt.fee))
            && (it.sequence, it.fee) == (Some(receipt.sequence), receipt.fee)
    };
    let (mut told, mut agreed_at) = (None, Instant::now());
    loop {
        let answers =
            ask_each(gateways, async |it| Ok(it.withdrawal(&request.account, request.id).await?)).await;
        if let Some(urls) = without_the_past(gateways, &answers) {
            bail!(
                "it is accepted, so sign no other. About its payout the answer of {urls} is `archived`, and will stay \
                 so: ask other gateways that you trust, or ask `custody log find`"
            );
        }
        // A gateway that denies the receipt is lying. One that has no word may be the only honest one.
        let words =
            answers.into_iter().map(|it| it.ok().flatten()).filter(|it| it.as_ref().is_none_or(fits_receipt));
        let words = words.map(|word| word.context("no answer")).collect();
        let all_but_its_age =
            |it: &Withdrawal| Withdrawal { position: Position(0), address: None, ..it.clone() };
        let Some(word) = unanimous(words, all_but_its_age).ok().and_then(|mut words| words.pop()) else {
            ensure!(
                agreed_at.elapsed() < patience,
                "it is accepted and will be paid, so sign no other. But not all gateways answer the same about its \
                 payout: ask only those that you trust, or look for it with your own Bitcoin node"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
            continue;
        };
        match (Withdrawal { address: Some(request.address.clone()), ..word }) {
            withdrawal if withdrawal.orphaned == Orphaned::UNKNOWN => bail!(
                "{}. Sign no other request: ask again once the federation has resumed, or ask your own Bitcoin node",
                describe(&withdrawal)
            ),
            withdrawal if withdrawal.given_up => bail!(
                "{}. It is still paid if that deposit settles again, so ask the custodians before you sign another",
                describe(&withdrawal)
            ),
            withdrawal if withdrawal.status >= goal && withdrawal.orphaned == Orphaned::NO => {
                return Ok(withdrawal);
            }
            withdrawal if told != Some((withdrawal.status, withdrawal.orphaned)) => {
                told = Some((withdrawal.status, withdrawal.orphaned));
                tell(&withdrawal);
            }
            _ => {}
        }
        agreed_at = Instant::now();
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// An account's balance, if every gateway gives it. Nothing proves one.
pub async fn balance(gateways: &Client, account: &Key) -> Result<Account> {
    agreed_account(gateways, account, |it| (it.balance, it.available)).await
}

/// A withdrawal in one line.
pub fn describe(withdrawal: &Withdrawal) -> String {
    let Withdrawal { id, amount, .. } = withdrawal;
    let plural = if withdrawal.parts.is_empty() { "" } else { "s" };
    let output = crate::words::outputs(withdrawal).map(|outputs| format!(", in output{plural} {outputs}"));
    let state = match (withdrawal.status, withdrawal.reason) {
        _ if withdrawal.given_up => "UNPAID, as its payout spends a deposit that is lost".into(),
        _ if withdrawal.orphaned == Orphaned::YES => {
            "UNPAID, as a deep reorganisation has undone its payout".into()
        }
        _ if withdrawal.orphaned == Orphaned::UNKNOWN => {
            "IN DOUBT, as a deep reorganisation may have undone its payout".into()
        }
        (WithdrawalStatus::Accepted, _) => "accepted, and will be paid".into(),
        _ if withdrawal.evicted => "evicted from the ledger's mempool, and being sent again".into(),
        (WithdrawalStatus::Broadcast, _) => "broadcast".into(),
        (WithdrawalStatus::Settled, _) => "settled".into(),
        (WithdrawalStatus::Refused, reason) => {
            format!("refused: {}", reason.map(|r| r.to_string()).unwrap_or_default())
        }
    };
    format!("Withdrawal {id} of {} is {state}{}", sat(amount.to_sat()), output.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(federation: u8, fee: u64) -> Offer {
        let (fee, max_fee) = (Amount::from_sat(fee), Amount::from_sat(2 * fee));
        (
            Digest([federation; 32]),
            Quote { position: Default::default(), fee, max_fee, priority_fee: Amount::ZERO, deferral: None },
        )
    }

    #[test]
    fn no_lying_gateway_has_a_request_signed_that_the_log_would_refuse() {
        let truth = offer(1, 100);
        for lie in [Ok(offer(1, 0)), Ok(offer(1, 9_000)), Ok(offer(2, 100)), Err(anyhow::anyhow!("no"))] {
            let (federation, quote) = reconcile(vec![lie, Ok(truth)], Some(truth.0)).unwrap();
            assert!(federation == truth.0 && quote.fee <= truth.1.fee && quote.max_fee >= truth.1.max_fee);
        }
        assert!(reconcile(vec![Ok(offer(2, 100)), Ok(truth)], None).is_err());
    }

    #[test]
    fn a_priority_fee_is_signed_unasked_only_if_it_is_small_and_every_gateway_asks_for_it() {
        let sat = Amount::from_sat;
        let advice = |asked: [u64; 2], unanswered, bound: Option<u64>| {
            let offers =
                asked.map(|it| Ok((offer(1, 100).0, Quote { priority_fee: sat(it), ..offer(1, 100).1 })));
            let (_, Quote { position, fee, max_fee, priority_fee, .. }) =
                reconcile(offers.into(), None).unwrap();
            let (lowest_fee, highest_fee, signed_priority_fee) = (fee, fee, Amount::ZERO);
            let price = Price {
                position,
                fee: None,
                lowest_fee,
                highest_fee,
                unanswered,
                max_fee,
                priority_fee,
                signed_priority_fee,
            };
            price.advice(sat(50_000), bound.map(sat)).to_sat()
        };
        assert_eq!([advice([16_000, u64::MAX], 0, None), advice([16_000, 0], 0, None)], [16_000, 0]);
        assert_eq!([advice([32_000; 2], 0, None), advice([1_000; 2], 1, None)], [0, 0]);
        assert_eq!([1_200, 1_199].map(|bound| advice([1_000; 2], 0, Some(bound))), [1_000, 0]);
    }

    #[tokio::test]
    async fn a_saved_request_is_not_sent_under_a_lower_bound_than_its_own() {
        let (folder, key) = (tempfile::tempdir().unwrap(), <AccountKey as keys::KeyFile>::generate());
        let (file, amount) = (folder.path().join("request"), Amount::from_sat(50_000));
        let to = || AccountName(key.0.public().into());
        let saved =
            SignedRequest::new(&Digest([1; 32]), &key.0, &to(), amount, Some(Amount::from_sat(9_000)));
        files::write(&file, "A request.", &saved).unwrap();
        for (bound, is_sent) in [(None, true), (Some(9_000), true), (Some(8_999), false)] {
            let max_fee = bound.map(Amount::from_sat);
            let order = Order {
                to: Box::new(to()),
                amount,
                max_fee,
                priority_fee: None,
                federation: None,
                patience: Duration::ZERO,
                mandate: Mandate::default(),
            };
            let request = order.request(&Client::new([""]), &key, &file, |_| {}).await;
            assert_eq!(request.ok().map(|it| it.id), is_sent.then_some(saved.id), "{bound:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_gateway_cannot_make_an_honest_quote_stale() {
        let start = Instant::now();
        let ask = |gateway| async move {
            if gateway == 0 {
                tokio::time::sleep(Duration::from_secs(5)).await;
                anyhow::bail!("no answer");
            }
            Ok(offer(1, if start.elapsed() < Duration::from_secs(3) { 100 } else { 900 }))
        };
        let (_, quote) = reconcile(newest_offers(2, ask).await, None).unwrap();
        assert_eq!(quote.max_fee, offer(1, 900).1.max_fee);
    }
}
