//! A depositor's side: withdrawing and transferring so that no retry can pay twice.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use federation::sheets::Fate;
use federation::{Amount, Digest, Genesis, Key, RequestId, Sequence};
use futures::{StreamExt, stream::FuturesUnordered};
use gateway::Client;
use gateway::api::{Accepted, Quote, Recipient, SignedRequest, Withdrawal, WithdrawalStatus, script_of};
use keys::AccountKey;
use serde::Serialize;

use crate::words::sat;
use crate::{files, proven};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long the other gateways get to take a request, once one has said that it is accepted.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// What a depositor wants paid.
pub struct Order {
    /// An address to withdraw to, or an account to transfer to.
    pub to: Box<dyn Recipient>,
    /// What the recipient gets.
    pub amount: Amount,
    /// The highest price to pay, if not the highest bound that a gateway quotes.
    pub max_fee: Option<Amount>,
    /// The federation to sign for, if not the one that all the gateways name.
    pub federation: Option<Digest>,
}

impl Order {
    /// The one signed request for this order. It is on disk before it is ever sent, and is read from there ever
    /// after: the federation pays a request at most once, so the same file can never pay twice.
    /// `tell` hears the price of a new request, and the bound that is signed.
    pub async fn request(
        self,
        gateway: &Client,
        key: &AccountKey,
        file: &Path,
        tell: impl Fn(&Quote),
    ) -> Result<SignedRequest> {
        let Self { to, amount, max_fee, federation } = self;
        if file.try_exists()? {
            let request = read_request(file)?;
            let same = (request.account, request.amount) == (Key::from(key.0.public()), amount)
                && request.address == to.to_string();
            ensure!(same, "{} holds another request; use a new file for each", file.display());
            return Ok(request);
        }
        let gateways: Vec<_> = gateway.each().collect();
        let offers = newest_offers(gateways.len(), |index| offer(&gateways[index], &*to, amount)).await;
        let (federation, quote) = reconcile(offers, federation)?;
        let (fee, max_fee) = (quote.fee, max_fee.unwrap_or(quote.max_fee));
        ensure!(fee <= max_fee, "the price is {} now, which is more than `--max-fee`", sat(fee.to_sat()));
        tell(&Quote { max_fee, ..quote });
        let request = SignedRequest::new(&federation, &key.0, &*to, amount, Some(max_fee));
        files::write(file, "A signed request. However often it is sent, it is paid at most once.", &request)?;
        Ok(request)
    }
}

/// What one gateway would have us sign: for which federation, and at what price.
type Offer = (Digest, Quote);

async fn offer(gateway: &Client, to: &dyn Recipient, amount: Amount) -> Result<Offer> {
    let status = gateway.status().await?;
    ensure!(script_of(&to.to_string(), status.network).is_some(), "that is no address on {}", status.network);
    Ok((status.federation_id, gateway.quote(to, amount).await?))
}

/// An offer or an error from each gateway. Those that have answered are asked again until the last one has, so that a
/// slow liar cannot make an honest quote stale.
async fn newest_offers<F>(gateways: usize, ask: impl Fn(usize) -> F) -> Vec<Result<Offer>>
where
    F: Future<Output = Result<Offer>>,
{
    let ask = &ask;
    let ask_after = |pause, gateway| async move {
        tokio::time::sleep(pause).await;
        (gateway, ask(gateway).await)
    };
    let mut calls: FuturesUnordered<_> = (0..gateways).map(|each| ask_after(Duration::ZERO, each)).collect();
    let mut newest = BTreeMap::new();
    while newest.len() < gateways
        && let Some((gateway, offer)) = calls.next().await
    {
        if offer.is_ok() || !newest.contains_key(&gateway) {
            newest.insert(gateway, offer);
        }
        calls.push(ask_after(POLL_INTERVAL, gateway));
    }
    newest.into_values().collect()
}

/// Terms that the log accepts if any one offer is true. The log sets the price, so a lie can only lift the bound
/// on it. A user who fears that gives its own.
fn reconcile(offers: Vec<Result<Offer>>, federation: Option<Digest>) -> Result<Offer> {
    let check = |offer: Offer| {
        ensure!(federation.is_none_or(|ours| ours == offer.0), "the gateway serves another federation");
        Ok(offer)
    };
    let mut offers: Vec<_> = offers.into_iter().map(|offer| check(offer?)).collect();
    offers.sort_by_key(Result::is_err);
    let (federation, mut quote) = offers.remove(0)?;
    for (named, other) in offers.into_iter().flatten() {
        ensure!(named == federation, "the gateways name different federations; give `--genesis`");
        (quote.fee, quote.max_fee) = (quote.fee.min(other.fee), quote.max_fee.max(other.max_fee));
    }
    Ok((federation, quote))
}

/// Reads a request that [`Order::request`] wrote.
pub fn read_request(file: &Path) -> Result<SignedRequest> {
    files::read(file, "a signed request")
}

/// An accepted request.
#[derive(Serialize)]
pub struct Receipt {
    status: WithdrawalStatus,
    account: Key,
    id: RequestId,
    sequence: Sequence,
    fee: Amount,
    /// Whether a threshold of members vouches for this, and not only a gateway.
    proven: bool,
}

impl fmt::Display for Receipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, sequence, fee, proven, .. } = self;
        writeln!(
            f,
            "Request {id} is accepted for good, as number {sequence}. Its price was {}",
            sat(fee.to_sat())
        )?;
        f.write_str(if *proven {
            "The members vouch for that."
        } else {
            "That is a gateway's word: `--genesis` checks it."
        })
    }
}

/// Sends a request until it is decided, and otherwise says what is safe to do next. With the genesis file, no
/// gateway's answer is believed.
pub async fn send(
    gateway: &Client,
    genesis: Option<&Arc<Genesis>>,
    request: &SignedRequest,
    patience: Duration,
) -> Result<Receipt> {
    let (&SignedRequest { account, id, .. }, proven) = (request, genesis.is_some());
    let (sequence, fee) = match genesis {
        Some(genesis) => send_until_proven(gateway, genesis, request, patience).await?,
        None => send_on_trust(gateway, request, patience).await.map(|it| (it.sequence, it.fee))?,
    };
    Ok(Receipt { status: WithdrawalStatus::Accepted, account, id, sequence, fee, proven })
}

async fn send_until_proven(
    gateway: &Client,
    genesis: &Arc<Genesis>,
    request: &SignedRequest,
    patience: Duration,
) -> Result<(Sequence, Amount)> {
    let deliver = async {
        let answer = gateway.withdraw(request, patience).await;
        eprintln!("Not proven yet: {}", answer.map_or_else(|error| error.to_string(), |_| "accepted".into()));
        std::future::pending().await
    };
    let fate = tokio::select! {
        fate = proven::fate(gateway, genesis, request, patience) => fate,
        never = deliver => never,
    };
    match fate.map_err(|error| undecided(format!("nothing is proven: {error}")))? {
        Fate::Accepted(sequence, fee) => Ok((sequence, fee)),
        Fate::Refused(reason, price) => Err(refused(reason, price)),
        Fate::Displaced => Err(refused("the account has used this id for other contents", None)),
        Fate::Expired => Err(refused("the request expired without being accepted", None)),
    }
}

fn undecided(why: impl fmt::Display) -> anyhow::Error {
    anyhow!("undecided, and it may yet be paid: {why}. Run the same command again, with the same file")
}

fn refused(why: impl fmt::Display, price: Option<Amount>) -> anyhow::Error {
    let price = price.map(|price| format!(". The price was {}", sat(price.to_sat())));
    anyhow!("refused for good, and nothing was paid: {why}{}", price.unwrap_or_default())
}

async fn send_on_trust(gateway: &Client, request: &SignedRequest, patience: Duration) -> Result<Accepted> {
    match gateway.withdraw(request, patience).await {
        Ok(accepted) => {
            if tokio::time::timeout(CONFIRMATION_TIMEOUT, gateway.delivered()).await.is_err() {
                eprintln!(
                    "Not every gateway has answered. Unless you trust those that did, run this again later."
                );
            }
            Ok(accepted)
        }
        Err(error) if error.is_undecided() => Err(undecided(error)),
        Err(error) if error.problem().is_some_and(|problem| problem.status == 422) => {
            eprintln!(
                "This is the gateways' word. Before you sign another request, check it with `--genesis`."
            );
            Err(refused(&error, error.problem().and_then(|problem| problem.price)))
        }
        Err(error) => bail!("no gateway passed the request on: {error}"),
    }
}

/// Waits until an accepted request has come this far. `tell` hears of each step on the way.
pub async fn follow(
    gateway: &Client,
    request: &SignedRequest,
    goal: WithdrawalStatus,
    mut tell: impl FnMut(&Withdrawal),
) -> Result<Withdrawal> {
    let mut told = None;
    loop {
        match gateway.withdrawal(&request.account, request.id).await {
            Ok(Some(withdrawal)) if withdrawal.status >= goal && !withdrawal.orphaned => {
                return Ok(withdrawal);
            }
            Ok(Some(withdrawal)) if told < Some(withdrawal.status) => {
                told = Some(withdrawal.status);
                tell(&withdrawal);
            }
            Err(error) if !error.is_undecided() || error.is_archived() => return Err(error.into()),
            // Another gateway may not have heard of it yet, or none may answer for a while.
            _ => {}
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// A quote in one line.
pub fn describe_price(quote: &Quote) -> String {
    format!("The price is {} now, and at most {}", sat(quote.fee.to_sat()), sat(quote.max_fee.to_sat()))
}

/// A withdrawal in one line.
pub fn describe(withdrawal: &Withdrawal) -> String {
    let Withdrawal { id, amount, .. } = withdrawal;
    let output =
        withdrawal.txid.zip(withdrawal.vout).map(|(txid, vout)| format!(", in output {txid}:{vout}"));
    let state = match (withdrawal.status, withdrawal.reason) {
        _ if withdrawal.orphaned => "UNPAID, as a deep reorganisation has undone its payout".into(),
        (WithdrawalStatus::Accepted, _) => "accepted, and will be paid".into(),
        _ if withdrawal.evicted => "evicted from the ledger's mempool, and being sent again".into(),
        (WithdrawalStatus::Broadcast, _) => "broadcast".into(),
        (WithdrawalStatus::Settled, _) => "settled".into(),
        (WithdrawalStatus::Refused, reason) => {
            format!("refused: {}", reason.map(|r| r.to_string()).unwrap_or_default())
        }
    };
    format!("Withdrawal {id} of {} is {state}{}", sat(amount.to_sat()), output.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer(federation: u8, fee: u64) -> Offer {
        let (fee, max_fee) = (Amount::from_sat(fee), Amount::from_sat(2 * fee));
        (Digest([federation; 32]), Quote { position: Default::default(), fee, max_fee })
    }

    #[test]
    fn no_lying_gateway_has_a_request_signed_that_the_log_would_refuse() {
        let truth = offer(1, 100);
        for lie in [Ok(offer(1, 0)), Ok(offer(1, 9_000)), Ok(offer(2, 100)), Err(anyhow::anyhow!("no"))] {
            let (federation, quote) = reconcile(vec![lie, Ok(truth)], Some(truth.0)).unwrap();
            assert!(federation == truth.0 && quote.fee <= truth.1.fee && quote.max_fee >= truth.1.max_fee);
        }
        assert!(reconcile(vec![Ok(offer(2, 100)), Ok(truth)], None).is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_gateway_cannot_make_an_honest_quote_stale() {
        let start = tokio::time::Instant::now();
        let ask = |gateway| async move {
            if gateway == 0 {
                tokio::time::sleep(Duration::from_secs(5)).await;
                bail!("no answer");
            }
            Ok(offer(1, if start.elapsed() < Duration::from_secs(3) { 100 } else { 900 }))
        };
        let (_, quote) = reconcile(newest_offers(2, ask).await, None).unwrap();
        assert_eq!(quote.max_fee, offer(1, 900).1.max_fee);
    }
}
