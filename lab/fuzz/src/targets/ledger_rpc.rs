//! The body of a JSON-RPC request to the stand-in ledger, with every method behind it.

use std::{cell::RefCell, sync::Arc, time::Duration};

use bitcoin::{OutPoint, consensus::encode::serialize_hex};
use ledger::{Config, Wallet, fuzzing::Rpc};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::fixtures::{RUNTIME, scratch};

/// A ledger costs too much to open for each input, and would grow without end if it were never opened anew.
const INPUTS_PER_LEDGER: usize = 2_000;
/// `waitfornewblock` may wait for ever.
const PATIENCE: Duration = Duration::from_millis(20);

struct Ledger {
    rpc: Arc<Rpc>,
    _folder: TempDir,
    inputs: usize,
    examples: Vec<Value>,
}

thread_local!(static LEDGER: RefCell<Ledger> = RefCell::new(Ledger::new()));

impl Ledger {
    fn new() -> Self {
        let folder = tempfile::tempdir_in(scratch()).unwrap();
        let config = Config::new(([127, 0, 0, 1], 1).into(), "password".to_owned(), folder.path().to_owned());
        let rpc = RUNTIME.block_on(async { Rpc::open(&config) }).unwrap();
        let call = |method: &str, params: Value| {
            let body = json!({ "method": method, "params": params }).to_string();
            serde_json::from_slice::<Value>(&RUNTIME.block_on(rpc.answer(body.as_bytes()))).unwrap()["result"]
                .take()
        };
        let wallet = Wallet::new(1);
        let (address, outputs) =
            (wallet.address(), json!([{ "script": wallet.script(), "amount": 100_000 }]));
        let txid = call("sim_pay", json!([outputs, true]))["txid"].take();
        let hash = call("generatetoaddress", json!([1, address]))[0].take();
        let coin = OutPoint::new(txid.as_str().unwrap().parse().unwrap(), 0);
        let spend = serialize_hex(&wallet.spend(&[(coin, 100_000)], vec![wallet.output(99_000)]));
        let calls = json!({
            "getblockchaininfo": [], "getblockhash": [1], "getblockheader": [hash, true], "getblock": [hash, 0],
            "waitfornewblock": { "timeout": 1, "current_tip": txid }, "gettxout": [txid, 0, true],
            "sendrawtransaction": [spend, 0.1, "0"], "submitpackage": [[spend]], "testmempoolaccept": [[spend]],
            "getrawmempool": [true], "getmempoolentry": [txid], "getmempoolinfo": [], "estimatesmartfee": [2],
            "generatetoaddress": [1, address], "generateblock": [address, [spend], false],
            "invalidateblock": [hash], "reconsiderblock": [hash], "sim_pay": [outputs, false], "sim_mining": [0],
            "sim_evict": [[txid]], "sim_fee_market": [5, 0.0], "sim_submissions": [0, 10], "getrawtransaction": [txid],
        });
        let example =
            |(method, params)| json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let examples = calls.as_object().unwrap().iter().map(example).collect();
        Self { rpc: Arc::new(rpc), _folder: folder, inputs: 0, examples }
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let examples = Ledger::new().examples;
    let batch = json!(examples[..3]);
    examples.iter().chain([&batch]).map(|example| example.to_string().into()).collect()
}

pub fn run(input: &[u8]) {
    LEDGER.with_borrow_mut(|ledger| {
        ledger.inputs += 1;
        if ledger.inputs > INPUTS_PER_LEDGER {
            *ledger = Ledger::new();
        }
        // As a task, like the server's: outside one, a call that mines many blocks never yields to the timeout.
        let (rpc, body) = (Arc::clone(&ledger.rpc), input.to_vec());
        let call = RUNTIME.spawn(async move { tokio::time::timeout(PATIENCE, rpc.answer(&body)).await });
        let answer = RUNTIME.block_on(call).unwrap();
        if let Some(answer) = answer.ok().filter(|answer| !answer.is_empty()) {
            serde_json::from_slice::<serde::de::IgnoredAny>(&answer).expect("every answer is JSON");
        }
    });
}
