//! A client that behaves as the API asks: it sends the same request, to one gateway after another, until it is
//! decided.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use gateway::api::SignedRequest;
use rustix::process::{Resource, getrlimit};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep_until},
};

use crate::{Answer, PATIENCE};

/// A request that has had no answer for this long also goes to the next gateway.
const SILENCE: Duration = Duration::from_millis(750);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// What a gateway asks for when it sheds load. Coming back sooner would only add to the overload.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Fewer than there are ports to connect from.
const MAX_UNDECIDED: u64 = 20_000;

/// What a client does when it is told 503.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum On503 {
    /// It sends the request again, and all that time is part of its wait.
    Retry,
    /// It goes away, and the request counts as refused.
    GiveUp,
}

pub(crate) struct Clients {
    gateways: Vec<gateway::Client>,
    slots: Semaphore,
    turn: AtomicUsize,
}

impl Clients {
    pub(crate) fn new(urls: &[String]) -> Self {
        // A request may hold a connection to every gateway, and the rest of the process needs descriptors too.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 4 * 3;
        let slots = (descriptors / urls.len().max(1) as u64).clamp(1, MAX_UNDECIDED);
        Self {
            gateways: urls.iter().map(|url| gateway::Client::new([url])).collect(),
            slots: Semaphore::new(slots as usize),
            turn: AtomicUsize::new(0),
        }
    }

    pub(crate) fn gateways(&self) -> impl Iterator<Item = &gateway::Client> {
        self.gateways.iter()
    }

    /// Room for one more undecided request. The time spent queueing for it is part of that request's wait.
    pub(crate) async fn slot(&self) -> SemaphorePermit<'_> {
        self.slots.acquire().await.expect("the semaphore is never closed")
    }

    /// Every answer, up to the first final one. Each request starts at the next gateway, dead or not, as
    /// depositors know nothing of one another's luck.
    pub(crate) async fn withdraw(&self, request: &SignedRequest, on_503: On503) -> Vec<Answer> {
        let (mut turn, count) = (self.turn.fetch_add(1, Ordering::Relaxed), self.gateways.len());
        let (mut answers, mut open) = (Vec::new(), FuturesUnordered::new());
        let (start, mut pause) = (Instant::now(), FIRST_PAUSE);
        let mut next_send = start;
        while start.elapsed() < PATIENCE {
            tokio::select! {
                () = sleep_until(next_send), if open.len() < count => {
                    open.push(self.send(turn % count, request));
                    turn += 1;
                    next_send = Instant::now() + SILENCE;
                }
                Some(answer) = open.next() => {
                    let gives_up = on_503 == On503::GiveUp && matches!(answer, Answer::Undecided(_));
                    let is_last = answer.is_final() || gives_up;
                    if matches!(&answer, Answer::Undecided(code) if code == "busy" || code == "overloaded") {
                        pause = pause.max(RETRY_AFTER);
                    }
                    answers.push(answer);
                    if is_last {
                        break;
                    }
                    next_send = Instant::now();
                    if answers.len() % count == 0 {
                        next_send += pause;
                        pause = LONGEST_PAUSE.min(2 * pause);
                    }
                }
            }
        }
        answers
    }

    async fn send(&self, gateway: usize, request: &SignedRequest) -> Answer {
        let error = match self.gateways[gateway].withdraw_once(request).await {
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
}
