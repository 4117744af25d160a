//! Submitting transactions.

use std::sync::Arc;

use bitcoin::Amount;
use chain::{RpcError, code};
use serde_json::{Map, Value, json};

use super::{Answer, Caller, btc};
use crate::model::{Guards, MAX_PACKAGE_COUNT, Mempool, PackageError, Rate, Rejection, Tx};
use crate::server::node::Node;
use crate::server::params::{self, AtMost, Params, error};

const DEFAULT_MAX_RATE: Rate = Rate(10_000_000);

impl From<Rejection> for RpcError {
    fn from(rejection: Rejection) -> Self {
        error(rejection.code(), rejection)
    }
}

pub async fn send(caller: &Arc<Caller>, params: Params<'_>) -> Answer {
    let tx = decode(&params.required::<String>("hexstring")?)?;
    let (guards, caller) = (guards(&params)?, caller.clone());
    uncancellable(async move {
        caller.linger().await;
        let txs = [tx];
        let (node, user) = (&caller.node, &caller.user);
        if !node.accept_repeat(user, &txs[0]).await {
            node.judge(&txs, |ledger, now_us| ledger.send(user, &txs[0], guards, now_us)).await?;
        }
        Ok(json!(txs[0].txid))
    })
    .await
}

pub async fn package(caller: &Arc<Caller>, params: Params<'_>) -> Answer {
    let txs = decode_package(&params, "package")?;
    let (guards, caller) = (guards(&params)?, caller.clone());
    uncancellable(async move {
        caller.linger().await;
        let judged = caller.node.judge(&txs, |ledger, now_us| {
            let (message, verdicts, replaced) =
                match ledger.submit_package(&caller.user, &txs, guards, now_us) {
                    Err(problem @ PackageError::Topology) => return Err(error(code::VERIFY, problem)),
                    Err(PackageError::Rule(rule)) => (
                        rule,
                        vec![Err(Rejection::Rule("package-not-validated")); txs.len()],
                        Default::default(),
                    ),
                    Ok(done) if done.verdicts.iter().all(Result::is_ok) => {
                        ("success", done.verdicts, done.replaced)
                    }
                    Ok(done) => ("transaction failed", done.verdicts, done.replaced),
                };
            let results: Map<_, _> = (txs.iter().zip(verdicts))
                .map(|(tx, verdict)| (tx.wtxid.to_string(), describe_member(ledger.mempool(), tx, verdict)))
                .collect();
            Ok(json!({ "package_msg": message, "tx-results": results, "replaced-transactions": replaced }))
        });
        judged.await
    })
    .await
}

/// A transaction that has reached us gets its verdict and its row in the record, even if its sender hangs up.
async fn uncancellable(submission: impl Future<Output = Answer> + Send + 'static) -> Answer {
    tokio::spawn(submission).await.unwrap_or_else(|_| Err(error(code::MISC, "Shutting down")))
}

fn describe_member(mempool: &Mempool, tx: &Tx, verdict: Result<(), Rejection>) -> Value {
    match verdict.map(|()| mempool.get(tx.txid).expect("an accepted transaction waits")) {
        Err(rejection) => json!({ "txid": tx.txid, "error": rejection.to_string() }),
        Ok(entry) if entry.tx.wtxid != tx.wtxid => json!({ "txid": tx.txid, "other-wtxid": entry.tx.wtxid }),
        Ok(entry) => json!({ "txid": tx.txid, "vsize": tx.vbytes, "fees": { "base": btc(entry.fee) } }),
    }
}

pub async fn test(node: &Node, params: Params<'_>) -> Answer {
    let txs = decode_package(&params, "rawtxs")?;
    let guards = Guards { max_rate: max_rate(&params)?, max_burn: None };
    let verdicts = node.judge(&txs, |ledger, _| ledger.test_accept(&txs, guards)).await;
    let describe = |(index, tx): (usize, &Arc<Tx>)| {
        let mut result = match verdicts.as_ref().map(|verdicts| verdicts.get(index)) {
            Err(problem) => json!({ "package-error": problem.to_string() }),
            Ok(None) => json!({}),
            Ok(Some(Err(rejection))) => {
                json!({ "allowed": false, "reject-reason": rejection.reason(), "reject-details": rejection.to_string() })
            }
            Ok(Some(&Ok(fee))) => {
                let rate = btc(Rate::of(fee, tx.vbytes).0);
                let fees =
                    json!({ "base": btc(fee), "effective-feerate": rate, "effective-includes": [tx.wtxid] });
                json!({ "allowed": true, "vsize": tx.vbytes, "fees": fees })
            }
        };
        result["txid"] = json!(tx.txid);
        result["wtxid"] = json!(tx.wtxid);
        result
    };
    Ok(txs.iter().enumerate().map(describe).collect())
}

pub fn decode(hex: &str) -> Result<Arc<Tx>, RpcError> {
    params::transaction(hex).ok_or_else(|| {
        error(code::DESERIALIZATION, "TX decode failed. Make sure the tx has at least one input.")
    })
}

fn decode_package(params: &Params, name: &str) -> Result<Vec<Arc<Tx>>, RpcError> {
    let AtMost::<String, 1_000>(list) = params.required(name)?;
    if !(1..=MAX_PACKAGE_COUNT).contains(&list.len()) {
        let problem = format!("Array must contain between 1 and {MAX_PACKAGE_COUNT} transactions.");
        return Err(error(code::INVALID_PARAMETER, problem));
    }
    list.iter().map(|hex| decode(hex)).collect()
}

fn guards(params: &Params) -> Result<Guards, RpcError> {
    Ok(Guards {
        max_rate: max_rate(params)?,
        max_burn: Some(params.amount("maxburnamount")?.unwrap_or_default()),
    })
}

fn max_rate(params: &Params) -> Result<Option<Rate>, RpcError> {
    match params.amount("maxfeerate")? {
        None => Ok(Some(DEFAULT_MAX_RATE)),
        Some(Amount::ZERO) => Ok(None),
        Some(per_kvb) if per_kvb < Amount::ONE_BTC => Ok(Some(Rate(per_kvb.to_sat()))),
        Some(_) => {
            Err(error(code::INVALID_PARAMETER, "Fee rates larger than or equal to 1BTC/kvB are not accepted"))
        }
    }
}
