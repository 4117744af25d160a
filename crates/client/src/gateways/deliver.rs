//! Gets a request to every gateway, so that one honest gateway is enough.
//!
//! Any answer may be a lie, even "accepted". So each gateway is called, and called again, on a schedule of its own, and
//! **nothing that one gateway says or withholds changes what another is sent.** The log decides a request once, however
//! many pass it on.

use std::{sync::Arc, time::Duration};

use service::Backoff;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout_at},
};

use super::{Client, Error, first_success};
use crate::api::Problem;

/// How many requests a client works on at each gateway. The rest wait in the client, in order, where they cost the
/// gateway nothing. It allows for 20,000 a second, with answers after 0.2 s. A larger one moves through the log in lumps.
pub(super) const WINDOW: usize = 4_096;
const PAUSES: Backoff = Backoff { first: Duration::from_millis(50), longest: Duration::from_secs(8) };
/// For a gateway that has no room, and does not say when it will have.
const PAUSES_WHILE_FULL: Backoff = Backoff { first: Duration::from_secs(1), ..PAUSES };

impl Client {
    /// Has `send` make a call at every gateway, given by its index, until that one has a definite answer or `patience`
    /// has run out.
    ///
    /// The first success is returned at once, while the other gateways are still called: see [`Client::delivered`].
    /// A refusal is returned only if all refuse. Any other error [is undecided](Error::is_undecided).
    pub async fn deliver<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send>(
        &self,
        patience: Duration,
        send: impl Fn(usize) -> F + Send + Sync + 'static,
    ) -> Result<T, Error> {
        let (send, deadline) = (Arc::new(send), Instant::now() + patience);
        let start = |gateway: usize| {
            let (shared, send) = (Arc::clone(&self.shared), Arc::clone(&send));
            let is_open = shared.deliveries.subscribe();
            let task = tokio::spawn(async move {
                let _is_open = is_open;
                repeat(&shared.gateways[gateway].window, deadline, || send(gateway)).await
            });
            async { task.await.expect("a delivery is never aborted") }
        };
        first_success((0..self.shared.gateways.len()).map(start)).await.map_err(verdict)
    }

    /// Waits until no gateway is being called about any request. A program that ends sooner has only the word of those
    /// that have answered.
    pub async fn delivered(&self) {
        self.shared.deliveries.closed().await;
    }
}

/// Calls one gateway until it gives a definite answer, or the next call would be too late.
async fn repeat<T, F: Future<Output = Result<T, Error>>>(
    window: &Semaphore,
    deadline: Instant,
    send: impl Fn() -> F,
) -> Result<T, Error> {
    let (seed, mut repeats, mut slot) = (rand::random(), 0, None);
    loop {
        if slot.is_none() {
            slot = Some(timeout_at(deadline, window.acquire()).await.map_err(|_| Error::Queued)?);
        }
        let error = match send().await {
            Err(error) if error.is_undecided() && !error.is_archived() => error,
            answer => return answer,
        };
        // A request keeps its slot while the gateway is in trouble, so that the calls do not grow with the backlog.
        slot.take_if(|_| error.problem().is_some_and(Problem::is_premature));
        let pauses = if error.problem().is_some_and(Problem::is_shed) { PAUSES_WHILE_FULL } else { PAUSES };
        let pause = match error.problem().and_then(|problem| problem.retry_after_s) {
            // It keeps the request's place, which a growing pause would sleep through.
            Some(seconds) => {
                Duration::from_secs(seconds.into()).clamp(PAUSES_WHILE_FULL.first, PAUSES.longest)
            }
            None => pauses.pause(repeats, seed),
        };
        if Instant::now() + pause > deadline {
            return Err(error);
        }
        sleep(pause).await;
        repeats += 1;
    }
}

/// What is known of a request that no gateway has accepted. Of several refusals, the one that claims least is true.
fn verdict(errors: Vec<Error>) -> Error {
    let (mut undecided, refusals): (Vec<_>, Vec<_>) = errors.into_iter().partition(Error::is_undecided);
    let refusal = refusals.into_iter().min_by_key(|error| error.problem().map(|problem| problem.status));
    match (refusal, undecided.pop()) {
        (Some(refusal), Some(other)) => Error::Unconfirmed { refusal: refusal.into(), other: other.into() },
        (refusal, other) => refusal.or(other).expect("there is a gateway"),
    }
}
