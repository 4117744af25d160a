//! How one honest gateway protects a depositor from all the others: every gateway is asked, and **nothing is shown
//! that one of them contradicts.** A liar can then leave a depositor without an answer, but not with a false one.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use federation::Key;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::{Client, api::Account};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// Honest gateways differ about a balance only while one lags, or while the account is busy.
const BALANCE_PATIENCE: Duration = Duration::from_secs(5);

/// Each gateway's answer. The quickest is not enough, since a liar can always be that.
pub async fn ask_each<T>(gateways: &Client, ask: impl AsyncFn(&Client) -> T) -> Vec<T> {
    join_all(gateways.each().map(async |gateway| ask(&gateway).await)).await
}

/// The answers of all gateways, if each has one and they are the same by `gist`. This is for what money depends on and
/// nothing proves: the gateway without an answer may be the only honest one.
pub fn unanimous<T, G: PartialEq>(answers: Vec<Result<T>>, gist: impl Fn(&T) -> G) -> Result<Vec<T>> {
    let answers = answers.into_iter().collect::<Result<Vec<_>>>()?;
    ensure!(
        answers.windows(2).all(|two| gist(&two[0]) == gist(&two[1])),
        "the gateways contradict each other"
    );
    Ok(answers)
}

/// Asks until one round's answers are [`unanimous`].
pub(crate) async fn until_unanimous<T, G: PartialEq>(
    gateways: &Client,
    patience: Duration,
    ask: impl AsyncFn(&Client) -> Result<T>,
    gist: impl Fn(&T) -> G,
) -> Result<Vec<T>> {
    let deadline = Instant::now() + patience;
    loop {
        match unanimous(ask_each(gateways, &ask).await, &gist) {
            Err(_) if Instant::now() + ASK_EVERY < deadline => sleep(ASK_EVERY).await,
            answers => return answers,
        }
    }
}

/// For what is proven. Asks until the answers that there are agree by `gist`, and one of them `is_enough`. An answer stands
/// until its gateway gives another, so a liar cannot wait for an honest one to miss a round. When the time is up, it may
/// give answers of which none is enough.
pub(crate) async fn unopposed<T, G: PartialEq>(
    gateways: &Client,
    patience: Duration,
    ask: impl AsyncFn(&Client) -> Result<T>,
    gist: impl Fn(&T) -> G,
    is_enough: impl Fn(&T) -> bool,
) -> Result<Vec<T>> {
    let deadline = Instant::now() + patience;
    let mut answers = ask_each(gateways, &ask).await;
    loop {
        let gists: Vec<_> = answers.iter().flatten().map(&gist).collect();
        let is_agreed =
            answers.iter().flatten().any(&is_enough) && gists.windows(2).all(|two| two[0] == two[1]);
        if is_agreed || Instant::now() + ASK_EVERY >= deadline {
            answers.retain(|answer| answer.is_ok() || gists.is_empty());
            return unanimous(answers, gist);
        }
        sleep(ASK_EVERY).await;
        for (old, new) in answers.iter_mut().zip(ask_each(gateways, &ask).await) {
            if new.is_ok() || old.is_err() {
                *old = new;
            }
        }
    }
}

/// An account, once all gateways agree on what guards it and on its `funds`.
pub(crate) async fn agreed_account<T: PartialEq>(
    gateways: &Client,
    account: &Key,
    funds: impl Fn(&Account) -> T,
) -> Result<Account> {
    let ask = async |gateway: &Client| Ok(gateway.account(account).await?);
    let gist = |answer @ Account { account, safeguards: it, .. }: &Account| {
        let announced = Vec::from_iter(it.announced.iter().map(|it| it.request.clone()));
        (*account, funds(answer), it.policy.clone(), it.frozen, it.paused, announced)
    };
    let answers = until_unanimous(gateways, BALANCE_PATIENCE, ask, gist).await;
    let advice =
        "the account is not known until every gateway gives the same, so ask only those that you trust";
    let answers = answers.context(advice)?;
    // These grow with time, so honest gateways differ.
    let mut least = answers[0].clone();
    least.outflow_room = answers.iter().filter_map(|it| it.outflow_room).min();
    least.safeguards.daily_limit_left = answers.iter().filter_map(|it| it.safeguards.daily_limit_left).min();
    Ok(least)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_liar_cannot_wait_for_an_honest_gateway_to_miss_a_round() {
        let calls = Cell::new(0);
        let ask = async |_: &Client| match calls.replace(calls.get() + 1) {
            0 => Ok("true"),
            call if call % 2 == 1 => Ok("false"),
            _ => anyhow::bail!("no answer"),
        };
        let answer = unopposed(&Client::new(["", ""]), Duration::from_secs(5), ask, |it| *it, |_| true).await;
        assert!(answer.is_err_and(|error| error.to_string().contains("contradict")));
    }
}
