//! A client that behaves as the API asks: it sends the same request, to one gateway after another, until it is
//! decided.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use gateway::api::SignedRequest;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};

use crate::{Answer, PATIENCE};

/// A request that has had no answer for this long also goes to the next gateway.
const SILENCE: Duration = Duration::from_millis(750);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Each needs a connection. Further requests queue here, which counts toward their wait.
const MAX_OPEN_PER_GATEWAY: usize = 12_000;

pub(crate) struct Clients {
    gateways: Vec<(gateway::Client, Semaphore)>,
    turn: AtomicUsize,
}

impl Clients {
    pub(crate) fn new(urls: &[String]) -> Self {
        let connect = |url| (gateway::Client::new([url]), Semaphore::new(MAX_OPEN_PER_GATEWAY));
        Self { gateways: urls.iter().map(connect).collect(), turn: AtomicUsize::new(0) }
    }

    pub(crate) fn gateways(&self) -> impl Iterator<Item = &gateway::Client> {
        self.gateways.iter().map(|(gateway, _)| gateway)
    }

    /// Every answer, up to the first final one. Each request starts at the next gateway, dead or not, as
    /// depositors know nothing of one another's luck.
    pub(crate) async fn withdraw(&self, request: &SignedRequest) -> Vec<Answer> {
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
                    answers.push(answer);
                    if answers.last().is_some_and(Answer::is_final) {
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
        let (gateway, connections) = &self.gateways[gateway];
        let _connection = connections.acquire().await;
        let error = match gateway.withdraw_once(request).await {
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
