//! The load's clients: [`gateway::Client`], as users get it, with a record of every answer.

use std::{
    sync::{
        Mutex, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use gateway::{
    api::{Accepted, SignedRequest},
    client::Error,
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
    /// Which gateway they call first.
    pub choice: GatewayChoice,
    /// What they do when no gateway decides.
    pub on_503: On503,
}

/// Which gateway a request goes to first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum GatewayChoice {
    /// The nearest that works, as one long-lived client finds it.
    Nearest,
    /// Each in turn, dead or not, as for depositors who know nothing of one another's luck.
    #[default]
    InTurn,
}

/// What a client does when it is told 503.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum On503 {
    /// It sends the request again, and all that time is part of its wait.
    Retry,
    /// The same, but it ignores the turn that it is given, and pauses for 2 s at most. Fault tests do this, as the harder load.
    #[default]
    Insist,
    /// It goes away after one round of the gateways, and the request counts as refused.
    GiveUp,
}

pub(crate) struct Clients {
    urls: Vec<String>,
    client: gateway::Client,
    /// One for each call that may be open. A request that is pausing holds none.
    slots: Semaphore,
    /// Only so many repeats queue for a slot at once, so that a backlog does not make new requests late.
    queueing_repeats: Semaphore,
    turn: AtomicUsize,
}

impl Clients {
    pub(crate) fn new(urls: &[String]) -> Self {
        // Connections stay open to every gateway, and the rest of the process needs descriptors too.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4 * 3;
        let slots = (descriptors / urls.len().max(1) as u64).clamp(1, MAX_OPEN_CALLS);
        Self {
            urls: urls.to_vec(),
            client: gateway::Client::new(urls),
            slots: Semaphore::new(slots as usize),
            queueing_repeats: Semaphore::new(QUEUEING_REPEATS),
            turn: AtomicUsize::new(0),
        }
    }

    /// A client of each gateway alone.
    pub(crate) fn gateways(&self) -> impl Iterator<Item = gateway::Client> {
        self.urls.iter().map(|url| gateway::Client::new([url]))
    }

    async fn slot(&self, is_repeat: bool) -> SemaphorePermit<'_> {
        let _in_the_queue = if is_repeat { Some(self.queueing_repeats.acquire().await) } else { None };
        self.slots.acquire().await.expect("the semaphore is never closed")
    }

    /// When the request was first sent, and every answer up to the first final one.
    pub(crate) async fn withdraw(&self, request: &SignedRequest, habits: Habits) -> (u64, Vec<Answer>) {
        let turn = self.turn.fetch_add(1, Ordering::Relaxed);
        let client = match habits.choice {
            GatewayChoice::Nearest => self.client.clone(),
            GatewayChoice::InTurn => self.client.in_order_from(turn),
        };
        let (sent_us, answers) = (OnceLock::new(), Mutex::new(Vec::new()));
        let send = async |gateway| {
            let _slot = self.slot(sent_us.get().is_some()).await;
            sent_us.get_or_init(service::now_us);
            let answer = client.withdraw_at(gateway, request).await;
            lock(&answers).push(describe(&answer));
            answer
        };
        // The outcome is among the answers.
        match habits.on_503 {
            On503::Retry => drop(client.persist(PATIENCE, &send).await),
            On503::GiveUp => drop(client.persist(Duration::ZERO, &send).await),
            On503::Insist => insist(turn, self.urls.len(), &send).await,
        }
        (*sent_us.wait(), std::mem::take(&mut lock(&answers)))
    }
}

fn describe(answer: &Result<Accepted, Error>) -> Answer {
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
