//! Reading the chain.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{Address, BlockHash, Network, OutPoint, Script, TxIn};
use bytes::Bytes;
use chain::{RpcError, code};
use serde_json::{Value, json};

use super::{Answer, btc, charge};
use crate::model::{Block, Blockchain};
use crate::server::node::Node;
use crate::server::params::{self, Params, error};

/// Regtest's, which never changes.
const DIFFICULTY: f64 = 4.656542373906925e-10;

pub fn info(node: &Node) -> Value {
    let mut info = node.read(|ledger| {
        work_and_time(ledger.chain(), ledger.chain().tip(), |tip| {
            json!({
                "chain": "regtest", "blocks": tip.height, "headers": tip.height, "bestblockhash": tip.hash(),
                "verificationprogress": 1, "initialblockdownload": false, "pruned": false, "warnings": [],
            })
        })
    });
    info["size_on_disk"] = node.size_on_disk().into();
    info
}

pub fn hash_at(node: &Node, params: Params) -> Answer {
    let height: i64 = params.required("height")?;
    let hash = node.read(|ledger| Some(ledger.chain().at(height.try_into().ok()?)?.hash()));
    hash.map(|hash| json!(hash)).ok_or_else(|| error(code::INVALID_PARAMETER, "Block height out of range"))
}

pub fn header(node: &Node, params: Params) -> Answer {
    let block = find(node, &params)?;
    if params.optional("verbose")? == Some(false) {
        return Ok(serialize_hex(&block.header).into());
    }
    Ok(node.read(|ledger| describe_header(ledger.chain(), &block)))
}

fn describe_header(chain: &Blockchain, block: &Block) -> Value {
    let confirmations = chain.confirmations(block);
    let mut header = work_and_time(chain, block, |block| {
        let version = block.header.version.to_consensus();
        json!({
            "hash": block.hash(), "confirmations": confirmations.map_or(-1, i64::from), "height": block.height,
            "version": version, "versionHex": format!("{version:08x}"), "merkleroot": block.header.merkle_root,
            "nonce": block.header.nonce, "nTx": block.transaction_count(),
        })
    });
    if block.height > 0 {
        header["previousblockhash"] = json!(block.header.prev_blockhash);
    }
    if let Some(next) = confirmations.and(chain.at(block.height + 1)) {
        header["nextblockhash"] = json!(next.hash());
    }
    header
}

/// Adds the fields that a header and the chain's summary share.
fn work_and_time(chain: &Blockchain, block: &Block, others: impl FnOnce(&Block) -> Value) -> Value {
    let mut fields = others(block);
    fields["time"] = block.header.time.into();
    fields["mediantime"] = chain.median_time_of(block).into();
    fields["bits"] = format!("{:08x}", block.header.bits.to_consensus()).into();
    fields["target"] = const_hex::encode(block.header.target().to_be_bytes()).into();
    fields["difficulty"] = DIFFICULTY.into();
    fields["chainwork"] = format!("{:064x}", 2 * (u64::from(block.height) + 1)).into();
    fields
}

pub async fn block(node: &Node, params: Params<'_>) -> Result<Bytes, RpcError> {
    let block = find(node, &params)?;
    let verbosity = params.optional::<&serde_json::value::RawValue>("verbosity")?;
    match verbosity.map(|json| json.get()) {
        Some("0" | "false") => {}
        Some("3") => {
            return charge(node, node.read(|it| with_prevouts(it.chain(), &block)).to_string().into_bytes());
        }
        _ => {
            return Err(error(
                code::INVALID_PARAMETER,
                "The stand-in ledger serves only verbosities 0 and 3",
            ));
        }
    }
    let encode = || charge(node, [b"\"", const_hex::encode(block.encode()).as_bytes(), b"\""].concat());
    node.block_cache
        .slot(block.hash())
        .get_or_try_init(|| async { tokio::task::block_in_place(encode) })
        .await
        .cloned()
}

/// Only the fields that tell where inputs come from. Other people's traffic is left out.
fn with_prevouts(chain: &Blockchain, block: &Block) -> Value {
    let input = |input: &TxIn| match chain.origin_of(input.previous_output) {
        Some((height, script)) => {
            json!({ "prevout": { "height": height, "scriptPubKey": { "hex": script } } })
        }
        None => json!({}),
    };
    let transactions = block
        .transactions
        .iter()
        .map(|tx| json!({ "txid": tx.txid, "vin": Vec::from_iter(tx.input.iter().map(input)) }));
    let mut fields = describe_header(chain, block);
    fields["tx"] = transactions.collect();
    fields
}

pub fn find(node: &Node, params: &Params) -> Result<Arc<Block>, RpcError> {
    let hash = params.hash("blockhash")?;
    node.read(|ledger| ledger.chain().block(hash).cloned())
        .ok_or_else(|| error(code::NOT_FOUND, "Block not found"))
}

pub async fn wait(node: &Node, params: Params<'_>) -> Answer {
    let timeout = match params.optional::<i32>("timeout")?.unwrap_or(0) {
        ..0 => return Err(error(code::MISC, "Negative timeout")),
        0 => Duration::MAX,
        milliseconds => Duration::from_millis(milliseconds as u64),
    };
    let known: BlockHash = match params.optional::<String>("current_tip")? {
        Some(hex) => params::hash("current_tip", &hex)?,
        None => node.tip().0,
    };
    let mut tips = node.tips.subscribe();
    let _changed = tokio::time::timeout(timeout, tips.wait_for(|tip| tip.0 != known)).await.is_ok();
    let (hash, height) = node.tip();
    Ok(json!({ "hash": hash, "height": height }))
}

pub fn coin(node: &Node, params: Params) -> Answer {
    let outpoint = OutPoint::new(params.hash("txid")?, params.required("n")?);
    let include_mempool = params.optional("include_mempool")?.unwrap_or(true);
    let found = node.read(|ledger| {
        let (tip, coin) = (ledger.chain().tip(), ledger.coin(outpoint, include_mempool)?);
        Some((tip.hash(), tip.height + 1 - coin.height, coin.value, coin.script.to_owned(), coin.is_coinbase))
    });
    Ok(found.map_or(Value::Null, |(tip, confirmations, value, script, is_coinbase)| {
        json!({
            "bestblock": tip, "confirmations": confirmations, "value": btc(value.to_sat()),
            "scriptPubKey": describe_script(&script), "coinbase": is_coinbase,
        })
    }))
}

fn describe_script(script: &Script) -> Value {
    let kinds = [
        (script.is_p2tr(), "witness_v1_taproot"),
        (script.is_p2wpkh(), "witness_v0_keyhash"),
        (script.is_p2wsh(), "witness_v0_scripthash"),
        (script.is_witness_program(), "witness_unknown"),
        (script.is_p2pkh(), "pubkeyhash"),
        (script.is_p2sh(), "scripthash"),
    ];
    let kind = kinds.into_iter().find(|kind| kind.0).map_or("nonstandard", |kind| kind.1);
    let mut description = json!({ "hex": script, "type": kind });
    if let Ok(address) = Address::from_script(script, Network::Regtest) {
        description["address"] = json!(address);
    }
    description
}
