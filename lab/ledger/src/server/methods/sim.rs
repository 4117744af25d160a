//! The methods that only the stand-in has.

use bitcoin::{Amount, ScriptBuf, TxOut, Txid};
use bytes::Bytes;
use chain::{RpcError, code};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tokio::task::block_in_place;

use super::{Answer, charge, mining::script_of};
use crate::model::{Guards, faucet};
use crate::server::node::{Market, Node};
use crate::server::params::{AtMost, Params, error};

const MAX_ITEMS: usize = 100_000;
const MAX_SAT_PER_VBYTE: f64 = 1e6;
/// Of transactions in a page of the record. Hex doubles them.
const MAX_PAGE_BYTES: usize = 64 << 20;
const MAX_PAGE_ROWS: usize = 100_000;

/// A page counts against the budget only once it is whole, so few are built at a time.
static PAGE_BUILDERS: Semaphore = Semaphore::const_new(2);

pub async fn pay(node: &Node, params: Params<'_>) -> Answer {
    #[derive(Deserialize)]
    struct Output {
        script: Option<ScriptBuf>,
        address: Option<String>,
        amount: u64,
    }
    let AtMost::<Output, MAX_ITEMS>(outputs) = params.required("outputs")?;
    let broadcast = params.optional("broadcast")?.unwrap_or(true);
    let output = |to: Output| {
        let script_pubkey = match (to.script, to.address) {
            (Some(script), None) => script,
            (None, Some(address)) => script_of(&address)?,
            _ => return Err(error(code::INVALID_PARAMETER, "An output needs either a script or an address")),
        };
        Ok(TxOut { value: Amount::from_sat(to.amount), script_pubkey })
    };
    let outputs = outputs.into_iter().map(output).collect::<Result<_, RpcError>>()?;
    let rate = node.read(|ledger| ledger.fee_estimate());
    let txs = [block_in_place(|| faucet::pay(rand::random(), outputs, rate))];
    if broadcast {
        node.judge(&txs, |ledger, now_us| ledger.send(faucet::USER, &txs[0], Guards::default(), now_us))
            .await?;
    }
    Ok(json!({ "txid": txs[0].txid, "hex": const_hex::encode(txs[0].encode()) }))
}

pub async fn mining(node: &Node, params: Params<'_>) -> Answer {
    let interval_ms = params.required("interval_ms")?;
    let _no_block_under_way = node.writer().await;
    node.block_interval_ms.send_replace(interval_ms);
    Ok(Value::Null)
}

pub async fn evict(node: &Node, params: Params<'_>) -> Answer {
    let txids = params.optional::<AtMost<Txid, MAX_ITEMS>>("txids")?;
    let txids = txids.as_ref().map(|txids| &txids.0[..]);
    // The chain's file is the miner's to add to, and every node repeats what that evicts.
    if !node.is_miner {
        return Ok(json!(node.with(|ledger| ledger.evict(txids))));
    }
    Ok(json!(node.writer().await.evict(txids)))
}

pub fn fee_market(node: &Node, params: Params) -> Answer {
    let (sat_per_vbyte, share): (f64, f64) = (params.required("sat_per_vbyte")?, params.required("share")?);
    if !(0.0..=MAX_SAT_PER_VBYTE).contains(&sat_per_vbyte) || !(0.0..=1.0).contains(&share) {
        let problem = format!("sat_per_vbyte must be from 0 to {MAX_SAT_PER_VBYTE}, and share from 0 to 1");
        return Err(error(code::INVALID_PARAMETER, problem));
    }
    let floor: f64 = params.optional("floor")?.unwrap_or(0.0);
    if !(0.0..=sat_per_vbyte).contains(&floor) {
        return Err(error(code::INVALID_PARAMETER, "floor must be from 0 to sat_per_vbyte"));
    }
    node.set_market(Market { sat_per_vbyte, share, floor });
    Ok(Value::Null)
}

pub async fn submissions(node: &Node, params: Params<'_>) -> Result<Bytes, RpcError> {
    let from = params.optional("from")?.unwrap_or(0);
    let limit = params.optional("limit")?.unwrap_or(usize::MAX).min(MAX_PAGE_ROWS);
    let brief = params.optional("brief")?.unwrap_or(false);
    let _builder = PAGE_BUILDERS.acquire().await;
    let page = block_in_place(|| {
        let mut page = serde_json::to_vec(&node.submissions(from).page(limit, MAX_PAGE_BYTES, brief)?)?;
        page.shrink_to_fit();
        anyhow::Ok(page)
    });
    charge(node, page.map_err(|problem| error(code::MISC, format!("Cannot read the record: {problem}")))?)
}
