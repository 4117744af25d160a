//! Mining and reorganising on request.

use std::sync::Arc;

use bitcoin::{Address, BlockHash, Network, ScriptBuf};
use chain::{RpcError, code};
use serde_json::{Value, json};
use tokio::task::block_in_place;

use super::{Answer, Caller, blocks, submit};
use crate::model::{Change, Ledger, Rejection, Tx};
use crate::server::node::Node;
use crate::server::params::{AtMost, Params, error};

const MAX_BLOCKS: u32 = 100_000;
/// More than fit in a block.
const MAX_TRANSACTIONS: usize = 20_000;

pub async fn from_mempool(node: &Node, params: Params<'_>) -> Answer {
    let count: u32 = params.required("nblocks")?;
    let reward = script_of(&params.required::<String>("address")?)?;
    if count > MAX_BLOCKS {
        return Err(error(code::INVALID_PARAMETER, format!("At most {MAX_BLOCKS} blocks at a time")));
    }
    let mut hashes = Vec::new();
    for _ in 0..count {
        hashes.push(node.writer().await.mine(reward.clone()).hash());
    }
    Ok(json!(hashes))
}

pub async fn from_list(caller: &Caller, params: Params<'_>) -> Answer {
    let node = &caller.node;
    let reward = script_of(&params.required::<String>("output")?)?;
    let AtMost::<String, MAX_TRANSACTIONS>(list) = params.required("transactions")?;
    let keep = params.optional("submit")?.unwrap_or(true);
    let txs: Vec<_> =
        block_in_place(|| list.iter().map(|item| resolve(node, item)).collect::<Result<_, _>>())?;

    let mut writer = node.writer().await;
    let judge = |ledger: &mut Ledger, now_us| {
        let draft = ledger.draft_with(&txs, now_us).map(|draft| draft.stamped_by(now_us));
        // A transaction that comes this way is a submission too, unless it was only named.
        for (tx, _) in txs.iter().zip(&list).filter(|(_, item)| keep && !is_txid(item)) {
            ledger.record(&caller.user, tx, draft.as_ref().map(drop).map_err(Clone::clone), now_us);
        }
        draft
    };
    let draft = node.judge(&txs, judge).await.map_err(invalid_block)?;
    let block = block_in_place(|| draft.seal(reward));
    if !keep {
        return Ok(json!({ "hash": block.hash(), "hex": const_hex::encode(block.encode()) }));
    }
    writer.commit(&Change::Extend(block.clone()));
    Ok(json!({ "hash": block.hash() }))
}

fn is_txid(item: &str) -> bool {
    item.len() == 64
}

fn resolve(node: &Node, item: &str) -> Result<Arc<Tx>, RpcError> {
    let Ok(txid) = item.parse() else { return submit::decode(item) };
    node.read(|ledger| ledger.mempool().get(txid).map(|entry| entry.tx.clone()))
        .ok_or_else(|| error(code::NOT_FOUND, format!("Transaction {txid} not in mempool.")))
}

fn invalid_block(rejection: Rejection) -> RpcError {
    let reason = match rejection {
        Rejection::Script(problem) => format!("block-script-verify-flag-failed ({problem})"),
        other => other.to_string(),
    };
    error(code::VERIFY, format!("TestBlockValidity failed: {reason}"))
}

pub async fn reorganise(node: &Node, params: Params<'_>, change: fn(BlockHash) -> Change) -> Answer {
    let block = blocks::find(node, &params)?;
    node.writer().await.commit(&change(block.hash()));
    Ok(Value::Null)
}

pub(super) fn script_of(address: &str) -> Result<ScriptBuf, RpcError> {
    let address = address.parse::<Address<_>>().and_then(|address| address.require_network(Network::Regtest));
    address
        .map(|address| address.script_pubkey())
        .map_err(|_| error(code::NOT_FOUND, "Error: Invalid address"))
}
