//! A typed client of one or more gateways.

use std::{
    fmt::Display,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use federation::{Key, Position, RequestId};
use reqwest::{RequestBuilder, Response};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep};

use crate::api::*;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than a gateway waits for a decision, so that only a stalled gateway runs into it.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// Shorter than a gateway's, so that no request is sent on a connection that is just being closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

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
}

/// Calls one gateway until it fails, and then the next. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Client {
    http: reqwest::Client,
    gateways: Arc<[String]>,
    preferred: Arc<AtomicUsize>,
}

impl Client {
    /// A client of the gateways at these URLs, such as `http://127.0.0.1:7001`. There must be at least one.
    pub fn new(gateways: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        let gateways: Arc<[String]> =
            gateways.into_iter().map(|url| url.as_ref().trim_end_matches('/').into()).collect();
        assert!(!gateways.is_empty(), "a client needs a gateway");
        let http = reqwest::Client::builder()
            .no_proxy()
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_idle_timeout(IDLE_TIMEOUT)
            .build();
        Self { http: http.expect("a plain HTTP client always builds"), gateways, preferred: Arc::default() }
    }

    /// Sends a request until it is decided. After `patience` it gives the last error, which
    /// [is undecided](Error::is_undecided).
    pub async fn withdraw(&self, request: &SignedRequest, patience: Duration) -> Result<Accepted, Error> {
        let (started, mut pause) = (Instant::now(), FIRST_PAUSE);
        loop {
            match self.call(|url| self.post(url, request)).await {
                Err(error) if error.is_undecided() && started.elapsed() < patience => sleep(pause).await,
                answer => return answer,
            }
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    /// Sends a request once, to one gateway.
    pub async fn withdraw_once(&self, request: &SignedRequest) -> Result<Accepted, Error> {
        self.attempt(self.preferred.load(Ordering::Relaxed), &|url| self.post(url, request)).await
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
        let url = &self.gateways[self.preferred.load(Ordering::Relaxed)];
        let response = send(self.http.get(format!("{url}/v1/events?after={after}"))).await?;
        Ok(Events { response, unread: Vec::new() })
    }

    fn post(&self, url: &str, request: &SignedRequest) -> RequestBuilder {
        self.http.post(format!("{url}/v1/withdrawals")).json(request)
    }

    async fn get<T: DeserializeOwned>(&self, path: impl Display, query: &impl Serialize) -> Result<T, Error> {
        let path = path.to_string();
        self.call(|url| self.http.get(format!("{url}/v1/{path}")).query(query)).await
    }

    /// Tries each gateway at most once, until one gives a definite answer.
    async fn call<T: DeserializeOwned>(&self, build: impl Fn(&str) -> RequestBuilder) -> Result<T, Error> {
        let first = self.preferred.load(Ordering::Relaxed);
        let mut answer = self.attempt(first, &build).await;
        for step in 1..self.gateways.len() {
            if answer.as_ref().is_err_and(Error::is_undecided) {
                answer = self.attempt((first + step) % self.gateways.len(), &build).await;
            }
        }
        answer
    }

    async fn attempt<T: DeserializeOwned>(
        &self,
        gateway: usize,
        build: &impl Fn(&str) -> RequestBuilder,
    ) -> Result<T, Error> {
        let request = build(&self.gateways[gateway]).timeout(ANSWER_TIMEOUT);
        let answer: Result<T, Error> = async { Ok(send(request).await?.json().await?) }.await;
        if answer.as_ref().is_err_and(Error::is_undecided) {
            let next = (gateway + 1) % self.gateways.len();
            // Many calls fail together, and only the first moves on.
            let _ = self.preferred.compare_exchange(gateway, next, Ordering::Relaxed, Ordering::Relaxed);
        }
        answer
    }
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
