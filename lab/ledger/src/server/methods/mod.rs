//! Every method, with its parameters' names. The answers have Core's shapes.

mod blocks;
mod mempool;
mod mining;
pub mod peers;
mod sim;
mod submit;

use std::sync::Arc;

use bytes::Bytes;
use chain::{RpcError, code};
use parking_lot::Mutex;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::body::Shares;
use super::node::Node;
use super::params::{Params, error};
use super::workers::Worker;
use crate::model::Change;

pub const SHORT_ANSWER_BYTES: usize = 1_024;

type Answer = Result<Value, RpcError>;

/// One HTTP request's sender.
pub struct Caller {
    pub node: Arc<Node>,
    pub user: String,
    /// Its thread, at a provider's node.
    pub worker: Mutex<Option<Worker>>,
    /// The request's memory stays counted for as long as anything works on it.
    pub _shares: Shares,
}

impl Caller {
    /// A provider's node stands for the nodes of all its members, whose long polls would take every thread.
    fn free_thread(&self) {
        self.worker.lock().take();
    }

    /// Takes the time of a submission.
    async fn linger(&self) {
        let time = self.worker.lock().as_ref().map(|worker| worker.submission);
        if let Some(time) = time.filter(|time| !time.is_zero()) {
            tokio::time::sleep(time).await;
        }
    }
}

/// Returns the result as JSON.
pub async fn call(caller: &Arc<Caller>, method: &str, json: Option<&RawValue>) -> Result<Bytes, RpcError> {
    let node = &*caller.node;
    let takes = |names| Params::new(json, names);
    let result = match method {
        "generatetoaddress" | "generateblock" | "invalidateblock" | "reconsiderblock" | "sim_mining"
        | "sim_fee_market" | "sim_changes" | "sim_report"
            if !node.is_miner =>
        {
            Err(error(code::MISC, "This is a provider's node: ask the miner"))
        }

        "getblockchaininfo" => takes(&[]).map(|_| blocks::info(node)),
        // Its miner stands for the network.
        "getnetworkinfo" => {
            takes(&[]).map(|_| json!({ "version": 310_000, "localrelay": true, "connections": 1 }))
        }
        "getblockcount" => takes(&[]).map(|_| node.tip().1.into()),
        "getbestblockhash" => takes(&[]).map(|_| node.tip().0.to_string().into()),
        "getblockhash" => blocks::hash_at(node, takes(&["height"])?),
        "getblockheader" => blocks::header(node, takes(&["blockhash", "verbose"])?),
        "getblock" => return blocks::block(node, takes(&["blockhash", "verbosity"])?).await,
        "waitfornewblock" => {
            caller.free_thread();
            blocks::wait(node, takes(&["timeout", "current_tip"])?).await
        }
        "gettxout" => blocks::coin(node, takes(&["txid", "n", "include_mempool"])?),

        "sendrawtransaction" => {
            submit::send(caller, takes(&["hexstring", "maxfeerate", "maxburnamount"])?).await
        }
        "submitpackage" => submit::package(caller, takes(&["package", "maxfeerate", "maxburnamount"])?).await,
        "testmempoolaccept" => submit::test(node, takes(&["rawtxs", "maxfeerate"])?).await,

        "getrawmempool" => mempool::list(node, takes(&["verbose"])?),
        "getmempoolentry" => mempool::entry(node, takes(&["txid"])?),
        "getrawtransaction" => mempool::transaction(node, takes(&["txid"])?),
        "getmempoolinfo" => takes(&[]).map(|_| mempool::info(node)),
        "estimatesmartfee" => mempool::estimate(node, takes(&["conf_target", "estimate_mode"])?),

        "generatetoaddress" => mining::from_mempool(node, takes(&["nblocks", "address", "maxtries"])?).await,
        "generateblock" => mining::from_list(caller, takes(&["output", "transactions", "submit"])?).await,
        "invalidateblock" => mining::reorganise(node, takes(&["blockhash"])?, Change::Invalidate).await,
        "reconsiderblock" => mining::reorganise(node, takes(&["blockhash"])?, Change::Reconsider).await,

        "sim_pay" => sim::pay(node, takes(&["outputs", "broadcast"])?).await,
        "sim_mining" => sim::mining(node, takes(&["interval_ms"])?).await,
        "sim_evict" => sim::evict(node, takes(&["txids"])?).await,
        "sim_fee_market" => sim::fee_market(node, takes(&["sat_per_vbyte", "share", "floor"])?),
        "sim_submissions" => return sim::submissions(node, takes(&["from", "limit", "brief"])?).await,
        "sim_clock" => takes(&[]).map(|_| service::now_us().into()),

        "sim_changes" => peers::changes(node, takes(&["from"])?).await,
        "sim_inventory" => peers::inventory(node, takes(&["waited_ms"])?),
        "sim_relay" => peers::relay(node, takes(&["transactions"])?),
        "sim_report" => peers::report(caller, takes(&["from", "rows"])?).await,
        "sim_await_report" => {
            caller.free_thread();
            peers::await_report(node).await
        }

        _ => Err(error(code::METHOD_NOT_FOUND, "Method not found")),
    };
    charge(node, result?.to_string().into_bytes())
}

/// Counts a long answer against the budget until its reader has taken it. A short one, such as a payout's,
/// is always given.
fn charge(node: &Node, json: Vec<u8>) -> Result<Bytes, RpcError> {
    match json.capacity() {
        ..=SHORT_ANSWER_BYTES => Ok(json.into()),
        cost => node.answers.charge(json, cost).ok_or_else(over_budget),
    }
}

pub fn over_budget() -> RpcError {
    error(code::MISC, "Too many answers are waiting to be read")
}

/// Satoshis as Core gives them. The shortest decimal that reads back as this float is the exact amount.
fn btc(satoshis: u64) -> f64 {
    satoshis as f64 / 1e8
}
