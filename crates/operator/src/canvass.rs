//! How one honest gateway protects a depositor from all the others: every gateway is asked, and **nothing is shown
//! that one of them contradicts.** A liar can then leave a depositor without an answer, but not with a false one.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use gateway::Client;
use tokio::time::{Instant, sleep};

const ASK_EVERY: Duration = Duration::from_millis(500);

/// Each gateway's answer. The quickest is not enough, since a liar can always be that.
pub(crate) async fn ask_each<T>(gateways: &Client, ask: impl AsyncFn(&Client) -> T) -> Vec<T> {
    join_all(gateways.each().map(async |gateway| ask(&gateway).await)).await
}

/// The answers of all gateways, if each has one and they are the same by `gist`. This is for what money depends on and
/// nothing proves: the gateway without an answer may be the only honest one.
pub(crate) fn unanimous<T, G: PartialEq>(answers: Vec<Result<T>>, gist: impl Fn(&T) -> G) -> Result<Vec<T>> {
    let answers = answers.into_iter().collect::<Result<Vec<_>>>()?;
    ensure!(
        answers.windows(2).all(|two| gist(&two[0]) == gist(&two[1])),
        "the gateways contradict each other"
    );
    Ok(answers)
}

/// Asks until some gateways have an answer, and those are the same by `gist`. The error is of the last try.
pub(crate) async fn unopposed<T, G: PartialEq>(
    gateways: &Client,
    patience: Duration,
    ask: impl AsyncFn(&Client) -> Result<T>,
    gist: impl Fn(&T) -> G,
) -> Result<Vec<T>> {
    let deadline = Instant::now() + patience;
    loop {
        let mut answers = ask_each(gateways, &ask).await;
        if answers.iter().any(Result::is_ok) {
            answers.retain(Result::is_ok);
        }
        match unanimous(answers, &gist) {
            Err(_) if Instant::now() + ASK_EVERY < deadline => sleep(ASK_EVERY).await,
            outcome => return outcome,
        }
    }
}
