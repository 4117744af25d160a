//! A client that hardly backs off. The promises must hold for such clients too, and fault tests
//! keep to this one, so that their load does not grow gentler when [`client::Client`] does.

use std::time::Duration;

use client::{Error, api::Problem};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until};

use crate::PATIENCE;

/// A request that has had no answer for this long also goes to the next gateway.
const SILENCE: Duration = Duration::from_millis(750);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// The least pause once a gateway has shed the request.
const SHED_PAUSE: Duration = Duration::from_secs(1);

/// Has `send` call one of the `gateways` after another, from `next` on, until one gives a definite answer.
pub(super) async fn insist<T, F>(mut next: usize, gateways: usize, send: impl Fn(usize) -> F)
where
    F: Future<Output = Result<T, Error>>,
{
    let (start, mut open) = (Instant::now(), FuturesUnordered::new());
    let (mut next_send, mut pause, mut failures) = (start, FIRST_PAUSE, 0);
    while start.elapsed() < PATIENCE {
        tokio::select! {
            () = sleep_until(next_send), if open.len() < gateways => {
                open.push(send(next % gateways));
                next += 1;
                next_send = Instant::now() + SILENCE;
            }
            Some(answer) = open.next() => {
                let Some(error) = answer.err().filter(Error::is_undecided) else { return };
                if error.problem().is_some_and(Problem::is_shed) {
                    pause = pause.max(SHED_PAUSE);
                }
                failures += 1;
                next_send = Instant::now();
                if failures % gateways == 0 {
                    next_send += pause;
                    pause = LONGEST_PAUSE.min(2 * pause);
                }
            }
        }
    }
}
