//! What the miner does for the providers' nodes. It takes their word that signatures hold, and they take its word.

use std::sync::Arc;
use std::time::Duration;

use base64::prelude::*;
use chain::{RpcError, code};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use service::now_us;
use tokio::task::block_in_place;

use super::{Answer, Caller};
use crate::model::Tx;
use crate::server::node::{Market, Node};
use crate::server::params::{self, AtMost, Params, error};
use crate::sim::{Decoder, Submission};

/// A question about changes is answered by then, so a node has the market within this time.
const CHANGES_WAIT: Duration = Duration::from_secs(1);
/// An answer ends with the change that takes it past this.
const CHANGES_BYTES: usize = 4 << 20;
const MAX_ITEMS: usize = 100_000;

/// The answer to `sim_changes`.
#[derive(Serialize, Deserialize)]
pub struct News {
    /// Each as the chain's file has it, in base64.
    pub changes: Vec<String>,
    pub market: Market,
}

pub async fn changes(node: &Node, params: Params<'_>) -> Answer {
    let from: usize = params.required("from")?;
    let mut count = node.changes.subscribe();
    if from > *count.borrow() {
        return Err(error(code::INVALID_PARAMETER, "The caller's chain is longer, so it is another chain"));
    }
    let _is_news = tokio::time::timeout(CHANGES_WAIT, count.wait_for(|count| *count > from)).await.is_ok();
    let frames = node.writer().await.changes(from);
    block_in_place(|| {
        let (mut changes, mut bytes) = (Vec::new(), 0);
        for frame in frames {
            let frame =
                frame.map_err(|problem| error(code::MISC, format!("Cannot read the chain: {problem}")))?;
            changes.push(BASE64_STANDARD.encode(&frame));
            bytes += frame.len();
            if bytes > CHANGES_BYTES {
                break;
            }
        }
        Ok(json!(News { changes, market: node.market() }))
    })
}

/// The transactions that have waited this long, parents first.
pub fn inventory(node: &Node, params: Params) -> Answer {
    let since_us = now_us().saturating_sub(params.required::<u64>("waited_ms")?.saturating_mul(1_000));
    Ok(node.read(|ledger| {
        let old = ledger.mempool().entries().filter(|entry| entry.unix_us <= since_us);
        json!(Vec::from_iter(old.map(|entry| entry.tx.txid)))
    }))
}

pub fn relay(node: &Node, params: Params) -> Answer {
    let AtMost::<String, MAX_ITEMS>(list) = params.required("transactions")?;
    let txs = decode_relayed(&list)?;
    block_in_place(|| node.take_relayed(&txs, now_us()));
    Ok(Value::Null)
}

pub fn decode_relayed(list: &[String]) -> Result<Vec<Arc<Tx>>, RpcError> {
    let decode = |hex| Tx::decode_verified(&const_hex::decode(hex).ok()?).ok();
    let txs = block_in_place(|| list.iter().map(decode).collect::<Option<_>>());
    txs.ok_or_else(|| error(code::DESERIALIZATION, "TX decode failed"))
}

/// Adds the caller's verdicts to the one record, and says how many of them it has.
pub async fn report(caller: &Caller, params: Params<'_>) -> Answer {
    let from = params.required("from")?;
    let AtMost::<Submission, MAX_ITEMS>(rows) = params.required("rows")?;
    let mut decoder = Decoder::default();
    let with_tx = |row: Submission| Some((decoder.decode(&row, params::transaction)?, row));
    let rows = block_in_place(|| rows.into_iter().map(with_tx).collect::<Option<_>>());
    let rows = rows.ok_or_else(|| error(code::DESERIALIZATION, "TX decode failed"))?;
    Ok(caller.node.take_report(&caller.user, from, rows).await.into())
}

/// Returns once the miner's record has all of this node's verdicts so far.
pub async fn await_report(node: &Node) -> Answer {
    if !node.is_miner {
        let count = node.count_recorded().await;
        let _stays_open = node.reported.subscribe().wait_for(|reported| *reported >= count).await.is_ok();
    }
    Ok(Value::Null)
}
