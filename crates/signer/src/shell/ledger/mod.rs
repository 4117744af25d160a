//! Puts the duties' questions to the ledger node.

use std::{
    fmt::Display,
    sync::{
        Mutex, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
};

use bitcoin::{BlockHash, Network, OutPoint, Transaction, consensus::deserialize};
use chain::{Client, Error, check_block, code};
use federation::{
    FeeRate, Height,
    estimate::{Demand, TARGET_BLOCKS},
    settlement::{Chunk, Summary, Watchlist, scan},
};
use serde_json::{Value, json};
use tokio::time::Instant;

use super::complaints::Complaints;
use crate::{
    ledger::{Answer, Found, Question, TIP_WAIT, Tip, first_change},
    timing::{LOOK_AFTER, SUBMIT_TIMEOUT},
};

/// Fails on what only the operator can put right. A node that is down may yet come up, so each answer is
/// checked too.
pub(super) async fn check(client: &Client, network: Network) -> Result<(), super::Error> {
    match client.with_timeout(SUBMIT_TIMEOUT).get_blockchain_info().await {
        Ok(info) if info.chain != network.to_core_arg() => {
            Err(super::Error::WrongNetwork { ours: network.to_core_arg(), theirs: info.chain })
        }
        Err(error @ (Error::Unauthorized | Error::Forbidden(_))) => Err(error.into()),
        Err(error) => {
            tracing::warn!(%error, "the ledger node is not there yet");
            Ok(())
        }
        Ok(_) => Ok(()),
    }
}

/// What we remember of the node from one question to the next.
pub(super) struct Node {
    network: Network,
    /// The size of the last block that it gave, or 0.
    mined_vbytes: AtomicU64,
    complaints: Mutex<Complaints>,
}

impl Node {
    pub fn new(network: Network) -> Self {
        Self { network, mined_vbytes: AtomicU64::new(0), complaints: Mutex::default() }
    }

    /// Whatever goes wrong, the operator's log gets the node's own words.
    pub async fn ask(&self, client: &Client, block_vbytes: u64, question: Question) -> Answer {
        match question {
            Question::Tip { known } => {
                let tip = self.on_our_network(client, self.tip(client, block_vbytes, known).await).await;
                Answer::Tip(
                    tip.inspect_err(|why| self.complain("the ledger node has stopped answering", why)),
                )
            }
            Question::Block { height, watched } => {
                let block = self.on_our_network(client, self.block(client, height, watched).await).await;
                Answer::Block(
                    block.inspect_err(|why| self.complain("the ledger node did not give a block", why)),
                )
            }
            Question::Find(plans) => {
                let sought: Vec<_> =
                    plans.iter().map(|it| (it.inputs[0].outpoint, first_change(it))).collect();
                let found = self.on_our_network(client, find(client, &sought).await).await;
                let what = "the ledger node did not say which transactions it has";
                Answer::Find(found.inspect_err(|why| self.complain(what, why)))
            }
            Question::Submit { planned, transaction } => {
                let verdict = self.submit(client, &transaction, first_change(&planned), planned.is_payout());
                Answer::Submit(planned.number, verdict.await)
            }
        }
    }

    /// The node behind an address can be swapped at any time, so an answer counts only if it still names our network.
    async fn on_our_network<T>(&self, client: &Client, answer: Result<T, Error>) -> Result<T, Error> {
        let answer = answer?;
        match client.get_blockchain_info().await?.chain {
            chain if chain == self.network.to_core_arg() => Ok(answer),
            chain => Err(Error::Malformed(format!("it is on another network, {chain:?}"))),
        }
    }

    fn complain(&self, what: &str, why: &dyn Display) {
        let mut complaints = self.complaints.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(times) = complaints.admit(Instant::now(), &format!("{what} {why}")) {
            tracing::warn!(%why, times, "{what}");
        }
    }

    /// A node may say yes and keep nothing, as with `-privatebroadcast`. So the same round trip asks whether it has it now.
    ///
    /// If a turn waits for it, one look follows a slow submission. That can overtake it: the node may have the transaction from
    /// another member while our call waits for a thread, or be waiting only for its wallets and indexes.
    async fn submit(
        &self,
        client: &Client,
        transaction: &Transaction,
        change: OutPoint,
        is_awaited: bool,
    ) -> Result<(), Error> {
        let [pooled, mined] = traces(change);
        let (client, look) = (client.with_timeout(SUBMIT_TIMEOUT), [pooled.clone()]);
        // Each runs to its end, and so keeps its seat for as long as the node works on it.
        let (own, calls) = (client.clone(), [chain::submission(transaction), pooled, mined]);
        let submission = tokio::spawn(async move { exist(&own, &calls).await });
        let is_seen = async {
            tokio::time::sleep(LOOK_AFTER).await;
            tokio::spawn(async move { exist(&client, &look).await == Ok(vec![true]) }).await
        };
        let found = tokio::select! {
            biased;
            found = submission => found.unwrap_or_else(|error| Err(Error::Unreachable(error.to_string()))),
            Ok(true) = is_seen, if is_awaited => return Ok(()),
        };
        let verdict =
            found.and_then(|found| if found[1..].contains(&true) { Ok(()) } else { Err(Error::NotKept) });
        if let Some(why) = verdict.as_ref().err().filter(|it| it.code() != Some(code::ALREADY_IN_CHAIN)) {
            self.complain(&format!("the ledger node did not take {}", change.txid), why);
        }
        verdict
    }

    async fn tip(&self, client: &Client, block_vbytes: u64, known: Option<BlockHash>) -> Result<Tip, Error> {
        let tip = match known {
            Some(_) => client.wait_for_new_block(TIP_WAIT, known).await?,
            None => client.get_blockchain_info().await?.tip(),
        };
        // Settlement goes on without an estimate.
        let exact = |rate| FeeRate::per_kvb(chain::sat_per_kvb(rate));
        let (estimate, mempool) =
            tokio::join!(client.estimate_smart_fee(TARGET_BLOCKS), client.get_mempool_info());
        let floor = mempool.as_ref().map(|mempool| exact(mempool.floor)).unwrap_or_default();
        let answers =
            estimate.and_then(|estimate| Ok((estimate, mempool?))).map_err(|error| error.to_string());
        let estimate = answers.and_then(|(estimate, mempool)| {
            let estimate = exact(estimate.ok_or("it has seen too few blocks and transactions")?);
            let waiting_vbytes = (mempool.loaded != Some(false)).then_some(mempool.bytes);
            let mined_vbytes = Some(self.mined_vbytes.load(Ordering::Relaxed)).filter(|vbytes| *vbytes > 0);
            Ok(self.checked(estimate, &Demand { floor, waiting_vbytes, mined_vbytes }, block_vbytes))
        });
        let fee_rate =
            estimate.inspect_err(|why| self.complain("the ledger node gives no fee estimate", why)).ok();
        Ok(Tip { height: Height(tip.height.into()), hash: tip.hash, fee_rate, floor })
    }

    fn checked(&self, estimate: FeeRate, demand: &Demand, block_vbytes: u64) -> FeeRate {
        let rate = demand.bound(estimate, block_vbytes);
        if rate < estimate {
            let why = format!(
                "it says {estimate} sat/vB while its mempool and blocks have room, so we report {rate}"
            );
            self.complain("the ledger node's fee estimate is too high", &why);
        }
        rate
    }

    async fn block(
        &self,
        client: &Client,
        height: Height,
        watched: Watchlist,
    ) -> Result<(Summary, Vec<Chunk>), Error> {
        let malformed = |problem: &dyn ToString| Error::Malformed(problem.to_string());
        let hash = client.get_block_hash(height.0.try_into().map_err(|error| malformed(&error))?).await?;
        let bytes = client.get_block_bytes(hash).await?;
        let block = check_block(deserialize(&bytes).map_err(|error| malformed(&error))?, hash)?;
        drop(bytes);
        self.mined_vbytes.store(block.weight().to_vbytes_ceil(), Ordering::Relaxed);
        // A scan can take seconds, and this thread also carries the links that sweeps are signed over.
        let scanning = tokio::task::spawn_blocking(move || scan(&block, height, &watched));
        scanning.await.map_err(|error| malformed(&error))
    }
}

/// Each transaction is `sought` by its first input and its first change.
async fn find(client: &Client, sought: &[(OutPoint, OutPoint)]) -> Result<Vec<Found>, Error> {
    let inputs: Vec<_> = sought.iter().map(|(input, _)| output(*input, true)).collect();
    let are_unspent = exist(client, &inputs).await?;
    let spent = sought.iter().zip(&are_unspent).filter(|(_, is_unspent)| !**is_unspent);
    let traces: Vec<_> = spent.flat_map(|((_, change), _)| traces(*change)).collect();
    let traced = exist(client, &traces).await?;
    let mut traced = traced.chunks(2).map(|pair| Found::of_spent(pair[0], pair[1]));
    Ok(are_unspent
        .iter()
        .filter_map(|is_unspent| if *is_unspent { Some(Found::Missing) } else { traced.next() })
        .collect())
}

/// Asks for a transaction's entry in the mempool, and then for its change in a block.
fn traces(change: OutPoint) -> [(&'static str, Value); 2] {
    [("getmempoolentry", json!([change.txid])), output(change, false)]
}

fn output(outpoint: OutPoint, with_mempool: bool) -> (&'static str, Value) {
    ("gettxout", json!([outpoint.txid, outpoint.vout, with_mempool]))
}

/// Whether each of these calls gives anything. Any refusal but "not found" fails them all.
async fn exist(client: &Client, calls: &[(&str, Value)]) -> Result<Vec<bool>, Error> {
    if calls.is_empty() {
        return Ok(Vec::new());
    }
    let exists = |answer: Result<Option<serde::de::IgnoredAny>, Error>| match answer {
        Err(error) if error.code() == Some(code::NOT_FOUND) => Ok(false),
        answer => answer.map(|it| it.is_some()),
    };
    client.batch(calls).await?.into_iter().map(exists).collect()
}

#[cfg(test)]
mod tests;
