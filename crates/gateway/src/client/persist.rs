//! Repeats one call until some gateway gives a definite answer, without adding to an overload.
//!
//! A call goes to the best gateway. It goes to the next at once if that one fails, and as well (a *hedge*) if that one
//! falls silent or takes very long. When all have failed, the client pauses, longer after each round. A gateway at which
//! many are waiting says when to come back, and is obeyed. No gateway ever has two copies of a call to answer.

use std::{future::pending, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use service::{Backoff, Budget};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Client, Error, choice};
use crate::api::Problem;

/// A gateway that passes its probes may still sit on a request. A healthy one answers sooner, across continents too.
const HEDGE_AFTER: Duration = Duration::from_millis(750);
const PAUSES: Backoff = Backoff { first: Duration::from_millis(50), longest: Duration::from_secs(8) };
/// A gateway cannot put a client off for longer, whatever it says.
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(60);
/// How often a call that could not afford a hedge asks again.
const BUDGET_POLL: Duration = Duration::from_millis(250);

/// Enough hedges for all that a busy client has open when its gateway stalls. After those, they add a tenth at most.
pub(super) fn new_budget() -> Budget {
    Budget::new(500, Duration::from_secs(1))
}

/// Where one call stands with one gateway.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Attempt {
    Untried,
    Open { since: Instant },
    FailedThisRound,
}

/// When the next attempt starts.
#[derive(Clone, Copy)]
enum Next {
    At(Instant),
    /// When the attempt at this gateway is overdue.
    Hedge {
        gateway: usize,
        since: Instant,
    },
    Never,
}

/// One call, over all its attempts.
struct Call<'a> {
    client: &'a Client,
    seed: u64,
    started: Instant,
    patience: Duration,
    /// By gateway.
    attempts: Vec<Attempt>,
    rounds: u32,
    next: Next,
}

impl Client {
    /// Has `send` make a call at one gateway after another, given by their indices, until it gets a definite answer.
    /// After `patience` no new round starts, and the last error is given, which [is undecided](Error::is_undecided).
    pub async fn persist<T, F>(&self, patience: Duration, send: impl Fn(usize) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        self.persist_with(rand::random(), patience, send).await
    }

    /// The `seed` spreads calls over the gateways that are as good, and over time.
    pub(super) async fn persist_with<T, F>(
        &self,
        seed: u64,
        patience: Duration,
        send: impl Fn(usize) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (started, attempts) = (Instant::now(), vec![Attempt::Untried; self.knowledge.gateways.len()]);
        let mut call =
            Call { client: self, seed, started, patience, attempts, rounds: 0, next: Next::At(started) };
        let mut open = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some((gateway, answer)) = open.next() => match answer {
                    Err(error) if Error::is_undecided(&error) => {
                        call.note_failure(gateway, &error);
                        if matches!(call.next, Next::Never) && open.is_empty() {
                            return Err(error);
                        }
                    }
                    answer => {
                        call.note_answer(gateway);
                        return answer;
                    }
                },
                gateway = call.next_attempt() => open.push(send(gateway).map(move |answer| (gateway, answer))),
            }
        }
    }

    /// The best of the gateways with these indices.
    pub(super) fn choose(&self, among: impl Iterator<Item = usize>, seed: u64) -> Option<usize> {
        let gateways = &self.knowledge.gateways;
        if let Some(first) = self.first {
            return among.min_by_key(|index| (index + gateways.len() - first) % gateways.len());
        }
        if gateways.len() > 1 {
            gateways.iter().for_each(|gateway| gateway.refresh(&self.http));
        }
        choice::best(gateways, among, seed as usize)
    }

    fn afford_a_hedge(&self) -> bool {
        self.knowledge.budget.lock().spend(self.knowledge.created.elapsed())
    }
}

impl Call<'_> {
    /// Waits until another attempt is due, and gives its gateway. Nothing changes if it is dropped before.
    async fn next_attempt(&mut self) -> usize {
        let Self { client, attempts, .. } = self;
        match self.next {
            _ if !attempts.contains(&Attempt::Untried) => pending().await,
            // A timer would round up to the next millisecond.
            Next::At(time) if time <= Instant::now() => {}
            Next::At(time) => sleep_until(time).await,
            Next::Hedge { gateway, since } => {
                tokio::select! {
                    () = sleep_until(since + HEDGE_AFTER) => {}
                    () = client.knowledge.gateways[gateway].falls_silent(&client.http), if client.first.is_none() => {}
                }
                while !client.afford_a_hedge() {
                    sleep(BUDGET_POLL).await;
                }
            }
            Next::Never => pending().await,
        }
        let untried = (0..attempts.len()).filter(|gateway| attempts[*gateway] == Attempt::Untried);
        let (gateway, since) = (client.choose(untried, self.seed).expect("one is untried"), Instant::now());
        (attempts[gateway], self.next) = (Attempt::Open { since }, Next::Hedge { gateway, since });
        gateway
    }

    fn note_answer(&self, gateway: usize) {
        let knowledge = &self.client.knowledge;
        knowledge.gateways[gateway].has_answered();
        knowledge.budget.lock().earn();
        // A gateway that was called sooner, and still has not answered, is to blame for the hedge.
        for (other, attempt) in knowledge.gateways.iter().zip(&self.attempts) {
            if let (Attempt::Open { since }, Attempt::Open { since: ours }) =
                (*attempt, self.attempts[gateway])
                && since < ours
            {
                other.has_failed();
            }
        }
    }

    fn note_failure(&mut self, gateway: usize, error: &Error) {
        self.attempts[gateway] = Attempt::FailedThisRound;
        if error.blames_the_gateway() {
            self.client.knowledge.gateways[gateway].has_failed();
        }
        let (now, turn) = (Instant::now(), error.retry_after().map(|pause| with_jitter(pause, self.seed)));
        let is_shed = error.problem().is_some_and(Problem::is_shed);
        // Usually all gateways are full together. But one may be flooded alone, so the first round tries the others.
        let may_go_on = || !is_shed || self.rounds == 0 && self.client.afford_a_hedge();
        self.next = match self.next {
            // A straggler of the last round does not cut the pause short.
            Next::At(time) if time > now => self.next,
            _ if self.attempts.contains(&Attempt::Untried) && may_go_on() => Next::At(now),
            _ => {
                let time = now + self.end_round().max(turn.unwrap_or_default());
                if time - self.started <= self.patience { Next::At(time) } else { Next::Never }
            }
        };
    }

    /// Gives the pause before the next.
    fn end_round(&mut self) -> Duration {
        for attempt in self.attempts.iter_mut().filter(|attempt| **attempt == Attempt::FailedThisRound) {
            *attempt = Attempt::Untried;
        }
        self.rounds += 1;
        PAUSES.pause(self.rounds - 1, self.seed)
    }
}

/// `Retry-After` counts whole seconds, so clients spread themselves over the second that it names.
fn with_jitter(retry_after: Duration, seed: u64) -> Duration {
    retry_after.min(LONGEST_RETRY_AFTER) + Duration::from_millis(seed % 1_000)
}
