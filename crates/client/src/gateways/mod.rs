//! A typed client of one or more gateways, of which only one need be honest for a withdrawal to be accepted: see
//! `deliver`. `docs/api.md` gives the same rules for clients in other languages.

mod access;
mod deliver;
#[cfg(test)]
mod tests;

use std::{
    fmt::Display,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bitcoin::Amount;
use federation::{AddressNumber, Key, Position, RequestId};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use reqwest::{RequestBuilder, Response, StatusCode, redirect::Policy};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    sync::{Semaphore, watch},
    time::sleep,
};

pub use self::access::{Authorities, check_url};
use self::access::{Location, certificate_problem};
use crate::api::*;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A handshake takes up to two more round trips.
const TLS_CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than a gateway waits for a decision, so that only a stalled gateway runs into it.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// Shorter than a gateway's, so that no request is sent on a connection that is just being closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// A read that has had no result for this long goes to the next gateway as well.
const READ_ELSEWHERE_AFTER: Duration = Duration::from_millis(500);
/// No gateway may fill a client's memory. Thousands of withdrawals can be open at once, and their answers are short.
const MAX_ANSWER_BYTES: usize = 4 << 10;
const MAX_READ_BYTES: usize = 64 << 20;
const MAX_QUOTED_CHARS: usize = 300;

/// Why a call gave no result.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The gateway answered with an error.
    #[error("a gateway answers {}", quoted(.0))]
    Problem(Problem),
    /// No answer came.
    #[error("no answer from the gateway{}", where_and_why(.0))]
    Transport(reqwest::Error),
    /// The certificate was rejected, so nothing was sent.
    #[error("the certificate of {url} is not valid: {}", quoted(.why))]
    #[allow(missing_docs, reason = "the message says it")]
    Certificate { url: String, why: String },
    /// A proxy has answered in the gateway's place.
    #[error("{url} answers {status}: {}", meaning(*.status))]
    #[allow(missing_docs, reason = "the message says it")]
    Proxy { url: String, status: StatusCode },
    /// What came is not a gateway's answer.
    #[error("the gateway's answer is malformed: {}", quoted(.0))]
    Malformed(serde_json::Error),
    /// The request was still waiting in this client.
    #[error("too many other requests are open at the gateway")]
    Queued,
    /// One gateway's refusal may be a lie, and another gateway has not repeated it.
    #[error("{refusal}; but another has not confirmed that: {other}")]
    #[allow(missing_docs, reason = "the message says it")]
    Unconfirmed { refusal: Box<Error>, other: Box<Error> },
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        match error.url().zip(certificate_problem(&error)) {
            Some((url, why)) => Self::Certificate { url: url.origin().ascii_serialization(), why },
            None => Self::Transport(error),
        }
    }
}

// These two are no `source`, or a report of the causes would print a gateway's words as they came.
impl From<Problem> for Error {
    fn from(problem: Problem) -> Self {
        Self::Problem(problem)
    }
}

impl From<serde_json::Error> for Error {
    fn from(error: serde_json::Error) -> Self {
        Self::Malformed(error)
    }
}

/// A gateway's words may be a liar's. Quoted and escaped, they can neither steer a terminal nor pass for ours.
fn quoted(words: impl Display) -> String {
    format!("{:?}", words.to_string().chars().take(MAX_QUOTED_CHARS).collect::<String>())
}

/// The innermost cause is the one that says something, such as "Connection refused".
fn where_and_why(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
    let at = error.url().map(|url| format!(" at {}", url.origin().ascii_serialization()));
    format!("{}: {}", at.unwrap_or_default(), causes.last().unwrap_or(error))
}

/// No gateway gives these statuses, so they decide nothing, whatever body they come with.
fn is_from_a_proxy(status: StatusCode) -> bool {
    matches!(status.as_u16(), 300..=399 | 401 | 403 | 407 | 429 | 502 | 504)
}

fn meaning(status: StatusCode) -> &'static str {
    match status.as_u16() {
        300..=399 => "redirects are not followed, so name the gateway's own URL",
        401 => "the name or password is wrong or missing, as in https://name:password@host",
        _ => "that is its proxy, and not the gateway",
    }
}

impl Error {
    /// Whether the URL, the password or the certificate is wrong, which waiting does not mend.
    pub fn is_barred(&self) -> bool {
        matches!(self, Self::Certificate { .. })
            || matches!(self, Self::Proxy { status, .. } if status.as_u16() <= 407)
    }

    /// The gateway's answer, if there was one.
    pub fn problem(&self) -> Option<&Problem> {
        if let Self::Problem(problem) = self { Some(problem) } else { None }
    }

    /// Whether this says nothing about the request. A withdrawal may yet be paid: send the same one again.
    pub fn is_undecided(&self) -> bool {
        self.problem().is_none_or(|problem| problem.status >= 500)
    }

    /// Whether the gateway cannot show just now that it is current.
    pub fn is_catching_up(&self) -> bool {
        self.problem().is_some_and(|problem| problem.code == "catching_up")
    }

    /// Whether the gateway lacks the history to tell, so that asking it again is no use.
    pub fn is_archived(&self) -> bool {
        self.problem().is_some_and(|problem| problem.code == "archived")
    }
}

/// Sends withdrawals to all its gateways, and reads from one that works. Use one for all your requests: it holds them
/// back together when a gateway is slow. Clones share that, and their connections.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    shared: Arc<Shared>,
}

#[derive(Debug, Default)]
struct Shared {
    gateways: Vec<Gateway>,
    /// The one that answered the last read.
    read_from: AtomicUsize,
    /// Has a receiver for each request and gateway, until that gateway is no longer called about it.
    deliveries: watch::Sender<()>,
}

#[derive(Debug)]
struct Gateway {
    location: Location,
    window: Semaphore,
}

impl Client {
    /// A client of the gateways at these URLs, such as `http://127.0.0.1:7001` or `https://name:password@host`. There must
    /// be at least one.
    pub fn new(gateways: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        Self::trusting(None, gateways)
    }

    /// The same, with these authorities in place of the machine's.
    pub fn trusting(
        authorities: Option<Authorities>,
        gateways: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Self {
        let locations: Vec<_> = gateways.into_iter().map(Location::new).collect();
        let mut http = reqwest::Client::builder()
            .no_proxy()
            .dns_resolver(Arc::new(service::Names))
            .redirect(Policy::none())
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_idle_timeout(IDLE_TIMEOUT);
        if locations.iter().any(Location::has_tls) {
            let tls = authorities.unwrap_or_else(Authorities::of_this_machine).into_tls();
            http = http.use_preconfigured_tls(tls).connect_timeout(TLS_CONNECT_TIMEOUT);
        }
        Self { http: http.build().expect("it has our version of rustls"), shared: Arc::default() }
            .at(locations)
    }

    /// A separate client, of these gateways, that shares only this one's connections.
    pub fn of(&self, urls: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        self.at(urls.into_iter().map(Location::new))
    }

    fn at(&self, locations: impl IntoIterator<Item = Location>) -> Self {
        let gateway = |location| Gateway { location, window: Semaphore::new(deliver::WINDOW) };
        let gateways: Vec<_> = locations.into_iter().map(gateway).collect();
        assert!(!gateways.is_empty(), "a client needs a gateway");
        Self { http: self.http.clone(), shared: Arc::new(Shared { gateways, ..Shared::default() }) }
    }

    /// A client of each gateway alone.
    pub fn each(&self) -> impl Iterator<Item = Self> {
        self.shared.gateways.iter().map(|gateway| self.at([gateway.location.clone()]))
    }

    /// Tries each gateway that has a certificate or a password. Fails if every gateway [bars us](Error::is_barred), and
    /// otherwise gives the errors of those that do.
    pub async fn try_access(&self) -> Result<Vec<Error>, Error> {
        let guarded = self.shared.gateways.iter().map(|it| &it.location).filter(|it| it.is_guarded());
        let calls = guarded.map(|it| send(self.http.get(it.endpoint("status")).timeout(ANSWER_TIMEOUT)));
        let errors = join_all(calls).await.into_iter().filter_map(Result::err);
        let mut bars: Vec<_> = errors.filter(Error::is_barred).collect();
        if bars.len() == self.shared.gateways.len() { Err(bars.remove(0)) } else { Ok(bars) }
    }

    /// [Delivers](Self::deliver) a request of any kind to every gateway.
    pub async fn withdraw(&self, request: &SignedRequest, patience: Duration) -> Result<Accepted, Error> {
        let (client, request) = (self.clone(), request.clone());
        self.deliver(patience, move |gateway| client.withdraw_at(gateway, &request)).await
    }

    /// Sends a request once, to the gateway with this index.
    pub fn withdraw_at(
        &self,
        gateway: usize,
        request: &SignedRequest,
    ) -> impl Future<Output = Result<Accepted, Error>> + use<> {
        let path = match request.kind() {
            RequestKind::Withdrawal => "withdrawals",
            RequestKind::Transfer => "transfers",
            RequestKind::Opening => "addresses",
            RequestKind::Control => "controls",
        };
        ask(self.http.post(self.endpoint(gateway, path)).json(request), MAX_ANSWER_BYTES)
    }

    /// The federation at a glance.
    pub async fn status(&self) -> Result<Status, Error> {
        self.get_newest("status", &(), |it: &Status| (it.caught_up, it.position)).await
    }

    /// Every activated epoch.
    pub async fn epochs(&self) -> Result<List<EpochView>, Error> {
        self.get_newest("epochs", &(), |it: &List<_>| (it.caught_up, it.position)).await
    }

    /// The same, or else an old list without the addresses, if no gateway is caught up.
    pub async fn last_known_epochs(&self) -> Result<List<EpochView>, Error> {
        let query = EpochQuery { allow_old: Some(true) };
        self.get_newest("epochs", &query, |it: &List<_>| (it.caught_up, it.position)).await
    }

    /// Every ceremony.
    pub async fn ceremonies(&self) -> Result<List<Ceremony>, Error> {
        self.get_newest("ceremonies", &(), |it: &List<_>| (it.caught_up, it.position)).await
    }

    /// The forecast of the handover under way, once the gateway has worked it out.
    pub async fn forecast(&self) -> Result<List<federation::settlement::Forecast>, Error> {
        self.get("forecast", &()).await
    }

    /// An account's balance.
    pub async fn account(&self, account: &Key) -> Result<Account, Error> {
        self.get(format!("accounts/{account}"), &()).await
    }

    /// The price of a withdrawal or a transfer, and a `max_fee` to sign.
    pub async fn quote(&self, to: &(impl Recipient + ?Sized), amount: Amount) -> Result<Quote, Error> {
        self.get("quote", &QuoteQuery { amount, address: to.to_string() }).await
    }

    /// What would be taken off a deposit of this amount.
    pub async fn deposit_quote(&self, amount: Amount) -> Result<DepositQuote, Error> {
        self.get("deposit-quote", &DepositQuoteQuery { amount }).await
    }

    /// A request, if it has been decided.
    pub async fn withdrawal(&self, account: &Key, id: RequestId) -> Result<Option<Withdrawal>, Error> {
        found(self.get(format!("withdrawals/{account}/{id}"), &()).await)
    }

    /// A proof of the deposit address, or of this request's fate. The caller must check it.
    pub async fn proof(&self, request: Option<&SignedRequest>) -> Result<EncodedProof, Error> {
        let subject = request.map(|it| format!("/{}/{}", it.account, it.id));
        self.proof_of(&subject.unwrap_or_default(), ProofQuery::default()).await
    }

    /// The proof whose path goes on with `subject`.
    pub async fn proof_of(&self, subject: &str, query: ProofQuery) -> Result<EncodedProof, Error> {
        let path = format!("proof{subject}");
        let is_rejected = |error: &Error| error.problem().is_some_and(|problem| problem.status == 400);
        match self.get(path.clone(), &query).await {
            // A gateway that has yet to be upgraded has only whole proofs.
            Err(error) if query.since.is_some() && is_rejected(&error) => self.get(path, &()).await,
            answer => answer,
        }
    }

    /// The request that has used an order number, if one has.
    pub async fn order(&self, account: &Key, order: u64) -> Result<Option<UsedOrder>, Error> {
        found(self.get(format!("orders/{account}/{order}"), &()).await)
    }

    /// A page of withdrawals.
    pub async fn withdrawals(&self, query: &WithdrawalQuery) -> Result<Page<Withdrawal>, Error> {
        self.get_newest("withdrawals", query, |it: &Page<_>| (it.caught_up, it.position)).await
    }

    /// A transfer, if it has been decided.
    pub async fn transfer(&self, account: &Key, id: RequestId) -> Result<Option<Transfer>, Error> {
        found(self.get(format!("transfers/{account}/{id}"), &()).await)
    }

    /// A page of transfers.
    pub async fn transfers(&self, query: &TransferQuery) -> Result<Page<Transfer>, Error> {
        self.get_newest("transfers", query, |it: &Page<_>| (it.caught_up, it.position)).await
    }

    /// A numbered deposit address, if it has been opened.
    pub async fn address(&self, number: AddressNumber) -> Result<Option<DepositAddress>, Error> {
        found(self.get(format!("addresses/{number}"), &()).await)
    }

    /// A page of numbered deposit addresses.
    pub async fn addresses(&self, query: &AddressQuery) -> Result<Page<DepositAddress>, Error> {
        self.get("addresses", query).await
    }

    /// A page of deposits.
    pub async fn deposits(&self, query: &DepositQuery) -> Result<Page<Deposit>, Error> {
        self.get_newest("deposits", query, |it: &Page<_>| (it.caught_up, it.position)).await
    }

    /// Every deposit, or every one with this status.
    pub async fn all_deposits(&self, status: Option<DepositStatus>) -> Result<Vec<Deposit>, Error> {
        Ok(self.deposits_to_the_end(DepositQuery { status, ..Default::default() }).await?.items)
    }

    /// The last page of this list, with the items of all its pages. They may come from different gateways, so it is
    /// `caught_up` only if each of them was, and lacks as much of the past as any did.
    pub async fn deposits_to_the_end(&self, mut query: DepositQuery) -> Result<Page<Deposit>, Error> {
        let (mut items, mut caught_up, mut history_after) = (Vec::new(), true, Position(0));
        loop {
            let page = self.deposits(&query).await?;
            caught_up &= page.caught_up;
            history_after = history_after.max(page.history_after);
            if page.items.is_empty() {
                return Ok(Page { items, caught_up, history_after, ..page });
            }
            items.extend(page.items);
            query.after = Some(page.next);
        }
    }

    /// A page of an account's statement.
    pub async fn statement(&self, account: &Key, query: &StatementQuery) -> Result<Statement, Error> {
        self.get(format!("accounts/{account}/statement"), query).await
    }

    /// All pages of a statement as one. It has every line up to its `position`, and perhaps some later ones.
    pub async fn whole_statement(
        &self,
        account: &Key,
        mut query: StatementQuery,
    ) -> Result<Statement, Error> {
        let mut whole = self.statement(account, &query).await?;
        // A busy account's statement would never end, so it stops once it has all that there was at first.
        let (asked_at, mut is_at_the_end) = (whole.position, whole.items.is_empty());
        while !is_at_the_end {
            query.after = Some(whole.next.clone());
            let page = self.statement(account, &query).await?;
            is_at_the_end = page.items.last().is_none_or(|last| last.position > asked_at);
            whole.items.extend(page.items);
            (whole.closing_balance, whole.next) = (page.closing_balance, page.next);
        }
        Ok(whole)
    }

    /// A page of results.
    pub async fn search(&self, query: &SearchQuery) -> Result<Page<Found>, Error> {
        self.get("search", query).await
    }

    /// The vault's output descriptors. They can be many megabytes, so one gateway is asked at a time, until
    /// one covers every coin. If none does, this gives those that miss least.
    pub async fn descriptors(&self) -> Result<Descriptors, Error> {
        let missed = |it: &Result<Descriptors, _>| it.as_ref().map_or(u64::MAX, |it| it.uncovered.count);
        let mut answer = Err(Error::Queued);
        for Gateway { location, .. } in &self.shared.gateways {
            if missed(&answer) > 0 {
                let call = self.http.get(location.endpoint("descriptors")).timeout(DOWNLOAD_TIMEOUT);
                let next = async { parse(send(call).await?, MAX_READ_BYTES).await }.await;
                answer = std::cmp::min_by_key(next, answer, missed);
            }
        }
        answer
    }

    /// The books.
    pub async fn reserves(&self) -> Result<Reserves, Error> {
        self.get_newest("reserves", &(), |it: &Reserves| (it.caught_up, it.position)).await
    }

    /// Every signer's health, and every key's margin.
    pub async fn members(&self) -> Result<Members, Error> {
        self.get_newest("members", &(), |it: &Members| (it.caught_up, it.position)).await
    }

    /// The signer with this name or identity, if it has ever been a member.
    pub async fn member(&self, name: &str) -> Result<Option<Member>, Error> {
        found(self.get(format!("members/{name}"), &()).await)
    }

    /// Every replica's health, and the log's margin.
    pub async fn replicas(&self) -> Result<Replicas, Error> {
        self.replicas_since(Position(0)).await
    }

    /// The same, from a gateway that has reached this position if any has. Even one that is far behind answers this.
    pub async fn replicas_since(&self, position: Position) -> Result<Replicas, Error> {
        self.get_newest("replicas", &(), |it: &Replicas| (it.position >= position, it.position)).await
    }

    /// The open motions.
    pub async fn motions(&self) -> Result<List<Motion>, Error> {
        self.get_newest("motions", &(), |it: &List<_>| (it.caught_up, it.position)).await
    }

    /// What an operator should look at, the most urgent first.
    pub async fn alarms(&self) -> Result<Alarms, Error> {
        self.get_newest("alarms", &(), |it: &Alarms| (it.caught_up, it.position)).await
    }

    /// The same, or else the few that a gateway raises before it has caught up.
    pub async fn early_alarms(&self) -> Result<Alarms, Error> {
        let query = AlarmQuery { allow_old: Some(true) };
        self.get_newest("alarms", &query, |it: &Alarms| (it.caught_up, it.position)).await
    }

    /// The oldest thousand transactions in flight.
    pub async fn transactions(&self) -> Result<List<Transaction>, Error> {
        self.get_newest("transactions", &(), |it: &List<_>| (it.caught_up, it.position)).await
    }

    /// How long recent withdrawals waited.
    pub async fn waits(&self) -> Result<Waits, Error> {
        self.get_newest("waits", &(), |it: &Waits| (it.caught_up, it.position)).await
    }

    /// One gateway's events after this position: first the past ones, and then as they happen.
    pub async fn events(&self, after: Position) -> Result<Events, Error> {
        let url = self.endpoint(self.shared.read_from.load(Relaxed), format!("events?after={after}"));
        let response = send(self.http.get(url)).await?;
        Ok(Events { response, unread: Vec::new() })
    }

    /// For a read that no gateway answers from the past.
    async fn get<T: DeserializeOwned>(&self, path: impl Display, query: &impl Serialize) -> Result<T, Error> {
        self.get_newest(path, query, |_| (true, Position(0))).await
    }

    /// Asks each gateway at most once. Reads keep to one while it works, so that their positions do not go back.
    ///
    /// `date` tells whether an answer is the present, and its position. An old one is taken only if there is no other.
    async fn get_newest<T: DeserializeOwned>(
        &self,
        path: impl Display,
        query: &impl Serialize,
        date: impl Fn(&T) -> (bool, Position),
    ) -> Result<T, Error> {
        let (path, first, count) =
            (&path.to_string(), self.shared.read_from.load(Relaxed), self.shared.gateways.len());
        let get = |others_before: usize| async move {
            if others_before > 0 {
                sleep(READ_ELSEWHERE_AFTER * others_before as u32).await;
            }
            let gateway = (first + others_before) % count;
            let call = self.http.get(self.endpoint(gateway, path)).query(query);
            (gateway, ask(call, MAX_READ_BYTES).await)
        };
        let mut calls: FuturesUnordered<_> = (0..count).map(get).collect();
        let (mut old, mut errors) = (Vec::new(), Vec::new());
        while let Some((gateway, answer)) = calls.next().await {
            match answer {
                Ok(answer) if date(&answer).0 => {
                    self.shared.read_from.store(gateway, Relaxed);
                    return Ok(answer);
                }
                Ok(answer) => old.push(answer),
                Err(error) => errors.push(error),
            }
        }
        old.into_iter().max_by_key(date).ok_or_else(|| {
            let clearest = errors.into_iter().min_by_key(|error| (error.is_undecided(), error.is_archived()));
            clearest.expect("there is a gateway")
        })
    }

    /// The gateway in this place, without its password.
    pub fn url(&self, gateway: usize) -> &str {
        &self.shared.gateways[gateway].location.public
    }

    fn endpoint(&self, gateway: usize, path: impl Display) -> String {
        self.shared.gateways[gateway].location.endpoint(path)
    }
}

/// Runs these together until one succeeds.
async fn first_success<T>(
    calls: impl Iterator<Item = impl Future<Output = Result<T, Error>>>,
) -> Result<T, Vec<Error>> {
    let (mut calls, mut errors): (FuturesUnordered<_>, _) = (calls.collect(), Vec::new());
    while let Some(answer) = calls.next().await {
        match answer {
            Ok(success) => return Ok(success),
            Err(error) => errors.push(error),
        }
    }
    Err(errors)
}

async fn ask<T: DeserializeOwned>(request: RequestBuilder, max_bytes: usize) -> Result<T, Error> {
    parse(send(request.timeout(ANSWER_TIMEOUT)).await?, max_bytes).await
}

async fn send(request: RequestBuilder) -> Result<Response, Error> {
    let (http, request) = request.build_split();
    let request = request?;
    service::Names::learn(request.url()).await;
    let response = http.execute(request).await?;
    if response.status().is_success() {
        return Ok(response);
    }
    if is_from_a_proxy(response.status()) {
        return Err(Error::Proxy {
            url: response.url().origin().ascii_serialization(),
            status: response.status(),
        });
    }
    Err(Error::Problem(parse(response, MAX_ANSWER_BYTES).await?))
}

/// A body that is too long is cut short, and so is malformed.
async fn parse<T: DeserializeOwned>(mut response: Response, max_bytes: usize) -> Result<T, Error> {
    let mut body = Vec::new();
    while body.len() <= max_bytes
        && let Some(chunk) = response.chunk().await?
    {
        body.extend_from_slice(&chunk);
    }
    Ok(serde_json::from_slice(&body)?)
}

fn found<T>(answer: Result<T, Error>) -> Result<Option<T>, Error> {
    match answer {
        Err(Error::Problem(Problem { status: 404, .. })) => Ok(None),
        answer => answer.map(Some),
    }
}

/// An open stream of events.
#[derive(Debug)]
pub struct Events {
    response: Response,
    unread: Vec<u8>,
}

impl Events {
    /// Waits for the next event. `None` means that the gateway has ended the stream.
    pub async fn next(&mut self) -> Result<Option<Event>, Error> {
        loop {
            while let Some(end) = self.unread.iter().position(|byte| *byte == b'\n') {
                let line: Vec<u8> = self.unread.drain(..=end).collect();
                if let Some(data) = line.strip_prefix(b"data:") {
                    return Ok(Some(serde_json::from_slice(data)?));
                }
            }
            let Some(chunk) = self.response.chunk().await? else { return Ok(None) };
            self.unread.extend(chunk);
        }
    }
}
