//! Repeats one call until some gateway gives a definite answer, without adding to an overload.
//!
//! A call goes to the best gateway. It goes to the next at once if that one fails, and as well (a *hedge*) if that one
//! falls silent or takes very long. When all have failed, the client pauses, longer after each round. A gateway that
//! sheds load says when to come back, and is obeyed. No gateway ever has two copies of a call to answer.

use std::{future::pending, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use service::{Backoff, Budget};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Client, Error, choice};

/// A gateway that passes its probes may still sit on a request. A healthy one answers sooner, across continents too.
const HEDGE_AFTER: Duration = Duration::from_millis(750);
const PAUSES: Backoff = Backoff { first: Duration::from_millis(50), longest: Duration::from_secs(2) };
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
    Open,
    /// In this round.
    Failed,
}

/// When the next attempt starts.
enum Next {
    At(Instant),
    /// When the gateway with this index, which was called at that time, is overdue.
    Hedge(usize, Instant),
    Never,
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
        let (started, gateways) = (Instant::now(), &self.knowledge.gateways);
        let mut attempts = vec![Attempt::Untried; gateways.len()];
        let (mut open, mut next, mut rounds) = (FuturesUnordered::new(), Next::At(started), 0);
        let mut called_at = vec![started; gateways.len()];
        loop {
            tokio::select! {
                biased;
                Some((index, answer)) = open.next() => {
                    let (index, answer): (usize, Result<T, Error>) = (index, answer);
                    let error = match answer {
                        Err(error) if error.is_undecided() => error,
                        answer => {
                            // A gateway that was called first and answers last is to blame for the hedge.
                            let is_beaten = |&other: &usize| attempts[other] == Attempt::Open && called_at[other] < called_at[index];
                            (0..gateways.len()).filter(is_beaten).for_each(|other| gateways[other].has_failed());
                            gateways[index].has_answered();
                            self.knowledge.budget.lock().earn();
                            return answer;
                        }
                    };
                    attempts[index] = Attempt::Failed;
                    if error.blames_the_gateway() {
                        gateways[index].has_failed();
                    }
                    let asked_for = error.retry_after().map(|pause| with_jitter(pause, seed));
                    // Usually all gateways are full together. But one may be flooded alone, so try once.
                    let may_go_on = || asked_for.is_none() || rounds == 0 && self.afford_a_hedge();
                    if matches!(next, Next::At(time) if time > Instant::now()) {
                        // A straggler of the last round does not cut the pause short.
                    } else if attempts.contains(&Attempt::Untried) && may_go_on() {
                        next = Next::At(Instant::now());
                    } else if started.elapsed() < patience {
                        let pause = PAUSES.pause(rounds, seed).max(asked_for.unwrap_or_default());
                        (next, rounds) = (Next::At(Instant::now() + pause), rounds + 1);
                        attempts.iter_mut().filter(|it| **it == Attempt::Failed).for_each(|it| *it = Attempt::Untried);
                    } else if open.is_empty() {
                        return Err(error);
                    } else {
                        next = Next::Never;
                    }
                }
                () = self.is_due(&next), if attempts.contains(&Attempt::Untried) => {
                    let untried = (0..gateways.len()).filter(|index| attempts[*index] == Attempt::Untried);
                    let index = self.choose(untried, seed).expect("one is untried");
                    (attempts[index], called_at[index]) = (Attempt::Open, Instant::now());
                    next = Next::Hedge(index, called_at[index]);
                    let answer = send(index);
                    open.push(async move { (index, answer.await) });
                }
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

    async fn is_due(&self, next: &Next) {
        match *next {
            // A timer would round up to the next millisecond.
            Next::At(time) if time <= Instant::now() => {}
            Next::At(time) => sleep_until(time).await,
            Next::Hedge(index, called_at) => {
                tokio::select! {
                    () = sleep_until(called_at + HEDGE_AFTER) => {}
                    () = self.knowledge.gateways[index].falls_silent(&self.http), if self.first.is_none() => {}
                }
                while !self.afford_a_hedge() {
                    sleep(BUDGET_POLL).await;
                }
            }
            Next::Never => pending().await,
        }
    }

    fn afford_a_hedge(&self) -> bool {
        self.knowledge.budget.lock().spend(self.knowledge.created.elapsed())
    }
}

/// `Retry-After` counts whole seconds, so clients spread themselves over the second that it names.
fn with_jitter(retry_after: Duration, seed: u64) -> Duration {
    retry_after.min(LONGEST_RETRY_AFTER) + Duration::from_millis(seed % 1_000)
}
