//! Reading the mempool.

use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{Transaction, Txid};
use chain::code;
use serde_json::{Value, json};

use super::{Answer, btc};
use crate::model::{Mempool, Rate};
use crate::server::node::Node;
use crate::server::params::{Params, block_if_long, error};

pub fn list(node: &Node, params: Params) -> Answer {
    let verbose = params.optional("verbose")?.unwrap_or(false);
    let txids: Vec<_> = node.read(|ledger| ledger.mempool().entries().map(|entry| entry.tx.txid).collect());
    if !verbose {
        return Ok(block_if_long(64 * txids.len(), || json!(txids)));
    }
    // The lock is taken for each entry, and one that has left meanwhile is skipped.
    let entry = |txid: Txid| Some((txid.to_string(), node.read(|ledger| describe(ledger.mempool(), txid))?));
    Ok(tokio::task::block_in_place(|| txids.into_iter().filter_map(entry).collect()))
}

pub fn entry(node: &Node, params: Params) -> Answer {
    let txid = params.hash("txid")?;
    node.read(|ledger| describe(ledger.mempool(), txid))
        .ok_or_else(|| error(code::NOT_FOUND, "Transaction not in mempool"))
}

/// Like Core without its index of transactions, this finds only what is in the mempool.
pub fn transaction(node: &Node, params: Params) -> Answer {
    let txid = params.hash("txid")?;
    let tx = node.read(|ledger| ledger.mempool().get(txid).map(|entry| Arc::clone(&entry.tx)));
    let tx = tx.ok_or_else(|| error(code::NOT_FOUND, "No such mempool transaction"))?;
    Ok(block_if_long(tx.size as usize, || serialize_hex::<Transaction>(&tx).into()))
}

fn describe(mempool: &Mempool, txid: Txid) -> Option<Value> {
    let entry = mempool.get(txid)?;
    let totals = |txids: BTreeSet<Txid>| {
        let entries = txids.iter().filter_map(|&txid| mempool.get(txid));
        entries.fold((0, 0, 0), |(count, vbytes, fee), entry| {
            (count + 1, vbytes + entry.tx.vbytes, fee + entry.fee)
        })
    };
    let (ancestors, ancestor_vbytes, ancestor_fee) = totals(mempool.with_ancestors([txid]));
    let (descendants, descendant_vbytes, descendant_fee) = totals(mempool.with_descendants([txid]));
    Some(json!({
        "vsize": entry.tx.vbytes, "weight": entry.tx.weight().to_wu(), "wtxid": entry.tx.wtxid,
        "time": entry.unix_us / 1_000_000, "height": entry.height,
        "ancestorcount": ancestors, "ancestorsize": ancestor_vbytes,
        "descendantcount": descendants, "descendantsize": descendant_vbytes,
        "fees": {
            "base": btc(entry.fee), "modified": btc(entry.fee),
            "ancestor": btc(ancestor_fee), "descendant": btc(descendant_fee),
        },
        "depends": mempool.parents(&entry.tx), "spentby": mempool.children(&entry.tx),
        "bip125-replaceable": entry.tx.is_explicitly_rbf(), "unbroadcast": false,
    }))
}

pub fn info(node: &Node) -> Value {
    node.read(|ledger| {
        let mempool = ledger.mempool();
        let (usage, max) = mempool.usage_and_max_bytes();
        json!({
            "loaded": true, "size": mempool.count(), "usage": usage, "maxmempool": max,
            "bytes": ledger.waiting_vbytes(),
            "total_fee": btc(mempool.entries().map(|entry| entry.fee).fold(0, u64::saturating_add)),
            "mempoolminfee": btc(mempool.min_rate().0), "minrelaytxfee": btc(Rate::MIN_RELAY.0),
            "incrementalrelayfee": btc(Rate::MIN_RELAY.0), "unbroadcastcount": 0, "fullrbf": true,
        })
    })
}

pub fn estimate(node: &Node, params: Params) -> Answer {
    let target: i64 = params.required("conf_target")?;
    if !(1..=1008).contains(&target) {
        return Err(error(code::INVALID_PARAMETER, "Invalid conf_target, must be between 1 and 1008"));
    }
    let mode = params.optional::<String>("estimate_mode")?.map(|mode| mode.to_lowercase());
    if !matches!(mode.as_deref(), None | Some("unset" | "economical" | "conservative")) {
        return Err(error(code::INVALID_PARAMETER, "Invalid estimate_mode parameter"));
    }
    Ok(json!({ "feerate": btc(node.read(|ledger| ledger.fee_estimate()).0), "blocks": target.max(2) }))
}
