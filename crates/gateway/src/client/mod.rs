//! A typed client of one or more gateways. `choice` finds the nearest that works, and `persist` repeats a call until
//! it has a definite answer. `docs/api.md` gives the same rules for clients in other languages.

mod choice;
mod persist;
#[cfg(test)]
mod tests;

use std::{fmt::Display, sync::Arc, time::Duration};

use bitcoin::{Address, Amount};
use federation::{Key, Position, RequestId};
use parking_lot::Mutex;
use reqwest::{RequestBuilder, Response};
use serde::{Serialize, de::DeserializeOwned};
use service::Budget;
use tokio::time::Instant;

use self::choice::Gateway;
use crate::api::*;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than a gateway waits for a decision, so that only a stalled gateway runs into it.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// Shorter than a gateway's, so that no request is sent on a connection that is just being closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// Why a call gave no result.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The gateway answered with an error.
    #[error(transparent)]
    Problem(#[from] Problem),
    /// No answer came, or it was not a gateway's.
    #[error("no answer from the gateway{}", where_and_why(.0))]
    Transport(reqwest::Error),
    /// The event stream held something else.
    #[error("the gateway sent a malformed event: {0}")]
    Event(#[from] serde_json::Error),
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        Self::Transport(error)
    }
}

/// The innermost cause is the one that says something, such as "Connection refused".
fn where_and_why(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
    let at = error.url().map(|url| format!(" at {}", url.origin().ascii_serialization()));
    format!("{}: {}", at.unwrap_or_default(), causes.last().unwrap_or(error))
}

impl Error {
    /// The gateway's answer, if there was one.
    pub fn problem(&self) -> Option<&Problem> {
        if let Self::Problem(problem) = self { Some(problem) } else { None }
    }

    /// Whether this says nothing about the request. A withdrawal may yet be paid: send the same one again.
    pub fn is_undecided(&self) -> bool {
        self.problem().is_none_or(|problem| problem.status >= 500)
    }

    /// Whether another gateway may well do better. Other errors are about the request, or the whole federation.
    fn blames_the_gateway(&self) -> bool {
        self.problem().is_none_or(|problem| matches!(&*problem.code, "busy" | "catching_up" | "undecided"))
    }

    fn retry_after(&self) -> Option<Duration> {
        Some(Duration::from_secs(self.problem()?.retry_after_s?.into()))
    }
}

/// Calls the nearest gateway that works. Keep one for as long as you can: it learns which that is, and holds back all
/// its calls together when things are slow. Clones share that, and their connections.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    knowledge: Arc<Knowledge>,
    /// If set, gateways are not probed, and are tried in their order from this one on.
    first: Option<usize>,
}

#[derive(Debug)]
struct Knowledge {
    gateways: Vec<Arc<Gateway>>,
    budget: Mutex<Budget>,
    created: Instant,
}

impl Knowledge {
    fn new(urls: impl Iterator<Item = String>) -> Arc<Self> {
        let gateways: Vec<_> = urls.map(Gateway::new).collect();
        assert!(!gateways.is_empty(), "a client needs a gateway");
        Arc::new(Self { gateways, budget: Mutex::new(persist::new_budget()), created: Instant::now() })
    }
}

impl Client {
    /// A client of the gateways at these URLs, such as `http://127.0.0.1:7001`. There must be at least one.
    pub fn new(gateways: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        let knowledge =
            Knowledge::new(gateways.into_iter().map(|url| url.as_ref().trim_end_matches('/').into()));
        let http = reqwest::Client::builder()
            .no_proxy()
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_idle_timeout(IDLE_TIMEOUT)
            .build();
        Self { http: http.expect("a plain HTTP client always builds"), knowledge, first: None }
    }

    /// A client on the same connections that knows nothing yet, and tries the gateways in their order, from the one
    /// with this index (modulo their number) on.
    pub fn in_order_from(&self, first: usize) -> Self {
        let gateways = &self.knowledge.gateways;
        let knowledge = Knowledge::new(gateways.iter().map(|gateway| gateway.url.clone()));
        Self { http: self.http.clone(), knowledge, first: Some(first % gateways.len()) }
    }

    /// Sends a request until it is decided. After `patience` it gives the last error, which
    /// [is undecided](Error::is_undecided).
    pub async fn withdraw(&self, request: &SignedRequest, patience: Duration) -> Result<Accepted, Error> {
        self.persist(patience, |gateway| self.withdraw_at(gateway, request)).await
    }

    /// Sends a request once, to one gateway.
    pub async fn withdraw_once(&self, request: &SignedRequest) -> Result<Accepted, Error> {
        self.withdraw_at(self.best(), request).await
    }

    /// Sends a request once, to the gateway with this index.
    pub async fn withdraw_at(&self, gateway: usize, request: &SignedRequest) -> Result<Accepted, Error> {
        ask(self.http.post(format!("{}/v1/withdrawals", self.url(gateway))).json(request)).await
    }

    /// The federation at a glance.
    pub async fn status(&self) -> Result<Status, Error> {
        self.get("status", &()).await
    }

    /// Every activated epoch.
    pub async fn epochs(&self) -> Result<List<EpochView>, Error> {
        self.get("epochs", &()).await
    }

    /// Every ceremony.
    pub async fn ceremonies(&self) -> Result<List<Ceremony>, Error> {
        self.get("ceremonies", &()).await
    }

    /// An account's balance.
    pub async fn account(&self, account: &Key) -> Result<Account, Error> {
        self.get(format!("accounts/{account}"), &()).await
    }

    /// The price of a withdrawal, and a `max_fee` to sign.
    pub async fn quote(&self, to: &Address, amount: Amount) -> Result<Quote, Error> {
        self.get("quote", &QuoteQuery { amount, address: to.to_string() }).await
    }

    /// A request, if it has been decided.
    pub async fn withdrawal(&self, account: &Key, id: RequestId) -> Result<Option<Withdrawal>, Error> {
        found(self.get(format!("withdrawals/{account}/{id}"), &()).await)
    }

    /// A page of withdrawals.
    pub async fn withdrawals(&self, query: &WithdrawalQuery) -> Result<Page<Withdrawal>, Error> {
        self.get("withdrawals", query).await
    }

    /// A page of deposits.
    pub async fn deposits(&self, query: &DepositQuery) -> Result<Page<Deposit>, Error> {
        self.get("deposits", query).await
    }

    /// Every deposit, or every one with this status.
    pub async fn all_deposits(&self, status: Option<DepositStatus>) -> Result<Vec<Deposit>, Error> {
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let page = self.deposits(&DepositQuery { after, status, ..Default::default() }).await?;
            if page.items.is_empty() {
                return Ok(all);
            }
            all.extend(page.items);
            after = Some(page.next);
        }
    }

    /// The books.
    pub async fn reserves(&self) -> Result<Reserves, Error> {
        self.get("reserves", &()).await
    }

    /// Every signer's health, and every key's margin.
    pub async fn members(&self) -> Result<Members, Error> {
        self.get("members", &()).await
    }

    /// The signer with this name or identity, if it has ever been a member.
    pub async fn member(&self, name: &str) -> Result<Option<Member>, Error> {
        found(self.get(format!("members/{name}"), &()).await)
    }

    /// Every replica's health, and the log's margin.
    pub async fn replicas(&self) -> Result<Replicas, Error> {
        self.get("replicas", &()).await
    }

    /// The open motions.
    pub async fn motions(&self) -> Result<List<Motion>, Error> {
        self.get("motions", &()).await
    }

    /// What an operator should look at, the most urgent first.
    pub async fn alarms(&self) -> Result<List<Alarm>, Error> {
        self.get("alarms", &()).await
    }

    /// The oldest thousand transactions in flight.
    pub async fn transactions(&self) -> Result<List<Transaction>, Error> {
        self.get("transactions", &()).await
    }

    /// How long recent withdrawals waited.
    pub async fn waits(&self) -> Result<Waits, Error> {
        self.get("waits", &()).await
    }

    /// One gateway's events after this position: first the past ones, and then as they happen.
    pub async fn events(&self, after: Position) -> Result<Events, Error> {
        let url = self.url(self.best());
        let response = send(self.http.get(format!("{url}/v1/events?after={after}"))).await?;
        Ok(Events { response, unread: Vec::new() })
    }

    /// Tries each gateway at most once. Reads keep to one while it works, so that their positions do not go back.
    async fn get<T: DeserializeOwned>(&self, path: impl Display, query: &impl Serialize) -> Result<T, Error> {
        let path = path.to_string();
        let get = |gateway| ask(self.http.get(format!("{}/v1/{path}", self.url(gateway))).query(query));
        self.persist_with(0, Duration::ZERO, get).await
    }

    fn best(&self) -> usize {
        self.choose(0..self.knowledge.gateways.len(), 0).expect("there is a gateway")
    }

    fn url(&self, gateway: usize) -> &str {
        &self.knowledge.gateways[gateway].url
    }
}

async fn ask<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, Error> {
    Ok(send(request.timeout(ANSWER_TIMEOUT)).await?.json().await?)
}

async fn send(request: RequestBuilder) -> Result<Response, Error> {
    let response = request.send().await?;
    if response.status().is_success() { Ok(response) } else { Err(Error::Problem(response.json().await?)) }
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
