//! The methods that only the stand-in has.

use bitcoin::{Amount, ScriptBuf, TxOut, Txid};
use bytes::Bytes;
use chain::{RpcError, code};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::Semaphore;
use tokio::task::block_in_place;

use super::{Answer, charge, mining::script_of};
use crate::model::{FeeMarket, Guards, Rate, faucet};
use crate::server::node::Node;
use crate::server::params::{AtMost, Params, error};

const MAX_ITEMS: usize = 100_000;
const MAX_SAT_PER_VBYTE: f64 = 1e6;
/// A page of the record ends with the row that takes it past this.
const MAX_PAGE_BYTES: usize = 128 << 20;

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
    Ok(json!(node.writer().await.evict(txids.as_ref().map(|txids| &txids.0[..]))))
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
    let rate = |sat_per_vbyte: f64| Rate((sat_per_vbyte * 1e3).round() as u64);
    node.with(|ledger| {
        ledger.set_fee_market(FeeMarket { rate: rate(sat_per_vbyte), share });
        ledger.set_mempool_floor(rate(floor));
    });
    Ok(Value::Null)
}

pub async fn submissions(node: &Node, params: Params<'_>) -> Result<Bytes, RpcError> {
    let from = params.optional("from")?.unwrap_or(0);
    let limit = params.optional("limit")?.unwrap_or(usize::MAX);
    let _builder = PAGE_BUILDERS.acquire().await;
    let page = block_in_place(|| {
        let mut page = vec![b'['];
        for row in node.submissions(from).take(limit) {
            page.extend((page.len() > 1).then_some(b','));
            serde_json::to_writer(&mut page, &row?)?;
            if page.len() > MAX_PAGE_BYTES {
                break;
            }
        }
        page.push(b']');
        page.shrink_to_fit();
        anyhow::Ok(page)
    });
    charge(node, page.map_err(|problem| error(code::MISC, format!("Cannot read the record: {problem}")))?)
}
