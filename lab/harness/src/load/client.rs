//! The load's clients: [`client::Client`], as users get it, with a record of every answer.

use std::{
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use client::{
    Error,
    api::{Accepted, SignedRequest},
};
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::insistent::insist;
use crate::{Answer, PATIENCE, lock};

/// Fewer than there are ports to connect from.
const MAX_OPEN_CALLS: u64 = 20_000;
const QUEUEING_REPEATS: usize = 16;

/// How the load's clients behave.
#[derive(Clone, Copy, Debug, Default)]
pub struct Habits {
    /// Whether they act together.
    pub choice: GatewayChoice,
    /// What they do when no gateway decides.
    pub on_503: On503,
    /// Whether they sign for any price, and keep enough in their accounts for the highest. Otherwise they sign a quote.
    pub pay_any_price: bool,
    /// Where they use numbered addresses, whether they also pay what only looks like one, and withdraw to them.
    pub stray: bool,
}

/// Whose client sends a request to the gateways.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum GatewayChoice {
    /// One long-lived client, as at an exchange. The nearest gateway that works is the first to answer it.
    Nearest,
    /// A new client for each request, as for depositors who know nothing of one another.
    #[default]
    InTurn,
}

/// What a client does when it is told 503.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum On503 {
    /// It sends the request again, and all that time is part of its wait.
    Retry,
    /// The same, but it calls one gateway after another, and pauses for 2 s at most. Fault tests do this, as the harder load.
    #[default]
    Insist,
    /// It goes away after one call to each gateway, and the request counts as refused.
    GiveUp,
}

pub(crate) struct Clients {
    urls: Vec<String>,
    client: client::Client,
    /// By gateway.
    slots: Arc<[Slots]>,
    requests: AtomicUsize,
}

struct Slots {
    /// One for each call that may be open. A request that is pausing holds none.
    open: Semaphore,
    /// Only so many repeats queue for a slot at once, so that a backlog does not make new requests late.
    queueing_repeats: Semaphore,
}

/// One request, and what has happened to it.
struct Record {
    client: client::Client,
    slots: Arc<[Slots]>,
    request: SignedRequest,
    sent_us: OnceLock<u64>,
    answers: Mutex<Vec<Answer>>,
}

impl Clients {
    pub(crate) fn new(urls: &[String]) -> Self {
        // Connections stay open to every gateway, and the rest of the process needs descriptors too.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4 * 3;
        let slots = (descriptors / urls.len().max(1) as u64).clamp(1, MAX_OPEN_CALLS);
        let slots = |_| Slots {
            open: Semaphore::new(slots as usize),
            queueing_repeats: Semaphore::new(QUEUEING_REPEATS),
        };
        Self {
            urls: urls.to_vec(),
            client: client::Client::new(urls),
            slots: urls.iter().map(slots).collect(),
            requests: AtomicUsize::new(0),
        }
    }

    /// A client of each gateway alone.
    pub(crate) fn gateways(&self) -> impl Iterator<Item = client::Client> {
        self.client.each()
    }

    /// When the request was first sent, and every answer until the client returned. The last is its result.
    pub(crate) async fn withdraw(&self, request: &SignedRequest, habits: Habits) -> (u64, Vec<Answer>) {
        let number = self.requests.fetch_add(1, Ordering::Relaxed);
        let client = match habits.choice {
            GatewayChoice::Nearest => self.client.clone(),
            GatewayChoice::InTurn => self.client.of(&self.urls),
        };
        let record = Arc::new(Record {
            client: client.clone(),
            slots: Arc::clone(&self.slots),
            request: request.clone(),
            sent_us: OnceLock::new(),
            answers: Mutex::default(),
        });
        let sender = Arc::clone(&record);
        let send = move |gateway| Arc::clone(&sender).send(gateway);
        let result = match habits.on_503 {
            On503::Retry => Some(client.deliver(PATIENCE, send).await),
            On503::GiveUp => Some(client.deliver(Duration::ZERO, send).await),
            On503::Insist => {
                insist(number, self.urls.len(), send).await;
                None
            }
        };
        let mut answers = std::mem::take(&mut *lock(&record.answers));
        answers.extend(result.as_ref().map(describe).filter(|result| answers.last() != Some(result)));
        (*record.sent_us.get_or_init(service::now_us), answers)
    }
}

impl Slots {
    async fn take(&self, is_repeat: bool) -> SemaphorePermit<'_> {
        let _in_the_queue = if is_repeat { Some(self.queueing_repeats.acquire().await) } else { None };
        self.open.acquire().await.expect("the semaphore is never closed")
    }
}

impl Record {
    async fn send(self: Arc<Self>, gateway: usize) -> Result<Accepted, Error> {
        let _slot = self.slots[gateway].take(self.sent_us.get().is_some()).await;
        self.sent_us.get_or_init(service::now_us);
        let answer = self.client.withdraw_at(gateway, &self.request).await;
        lock(&self.answers).push(describe(&answer));
        answer
    }
}

pub(super) fn describe(answer: &Result<Accepted, Error>) -> Answer {
    let error = match answer {
        Ok(accepted) => return Answer::Accepted(accepted.sequence),
        Err(error) => error,
    };
    match error.problem().map(|problem| (problem.status, problem.code.clone())) {
        Some((409, _)) => Answer::Conflict,
        Some((422, code)) => Answer::Refused(code),
        Some((..500, code)) => Answer::Invalid(code),
        Some((_, code)) => Answer::Undecided(code),
        None => Answer::None,
    }
}
