//! The stand-in ledger's methods for tests. Core has none of them, and no federation node may call them.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::SystemTime,
};

use bitcoin::{Address, BlockHash, Network, ScriptBuf, Transaction, TxOut, Txid};
use chain::{Client, Error, decode};
use serde::{Deserialize, Serialize};
use serde_json::json;

/// One verdict of the ledger on one transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submission {
    /// Its place in the record, from 0.
    pub index: u64,
    /// The time of the verdict.
    pub unix_us: u64,
    /// Who submitted it.
    pub user: String,
    /// The transaction's id.
    pub txid: Txid,
    /// The bytes that were submitted.
    pub hex: String,
    /// Whether the mempool held it afterwards, so a repeat of a waiting transaction is accepted too.
    pub accepted: bool,
    /// Why it was rejected.
    pub reason: Option<String>,
    /// The provider's node that gave the verdict, if the miner did not. Such rows are in the order of their arrival at the
    /// miner, so sort by [`Self::unix_us`], which is on the miner's clock and never falls for one node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub node: Option<String>,
    /// How far off that time may be.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub error_us: u64,
    /// In a brief page: the index of an earlier row of that page, whose bytes this one leaves out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub same_as: Option<u64>,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

/// Decodes the transactions of one brief page, each once.
pub struct Decoder<T>(HashMap<u64, Option<T>>);

impl<T> Default for Decoder<T> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<T: Clone> Decoder<T> {
    /// The next row's transaction, which `from_hex` makes unless an earlier row had it.
    pub fn decode(&mut self, row: &Submission, from_hex: impl FnOnce(&str) -> Option<T>) -> Option<T> {
        self.0.entry(row.same_as.unwrap_or(row.index)).or_insert_with(|| from_hex(&row.hex)).clone()
    }
}

impl Submission {
    /// Decodes [`Self::hex`].
    pub fn transaction(&self) -> Result<Transaction, Error> {
        decode(&self.hex)
    }
}

/// A handle on the stand-in's test methods.
#[derive(Clone, Debug)]
pub struct Sim {
    client: Client,
    markets: Arc<Mutex<Vec<(SystemTime, f64)>>>,
}

impl Sim {
    /// Calls through `client`.
    pub fn new(client: Client) -> Self {
        Self { client, markets: Arc::default() }
    }

    /// The client, for Core's methods.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Has the faucet pay `outputs`, which come first in the transaction and in this order. To be broadcast
    /// it must be standard: up to 2,300 taproot outputs, and no dust. If it is not broadcast, it can be
    /// submitted or mined at any later time.
    pub async fn pay(&self, outputs: &[TxOut], broadcast: bool) -> Result<Transaction, Error> {
        #[derive(Deserialize)]
        struct Paid {
            hex: String,
        }
        let describe =
            |output: &TxOut| json!({ "script": output.script_pubkey, "amount": output.value.to_sat() });
        let outputs: Vec<_> = outputs.iter().map(describe).collect();
        decode(&self.client.call::<Paid>("sim_pay", json!([outputs, broadcast])).await?.hex)
    }

    /// Sets the block interval; 0 stops the miner. No block of the old schedule comes after this returns.
    pub async fn mining(&self, interval_ms: u64) -> Result<(), Error> {
        self.client.call("sim_mining", json!([interval_ms])).await
    }

    /// Mines blocks from the mempool, with their rewards to [`nobody`].
    pub async fn mine(&self, blocks: u32) -> Result<Vec<BlockHash>, Error> {
        self.client.generate_to_address(blocks, &nobody()).await
    }

    /// Drops these transactions (or all) and their descendants from the mempool, and returns what was dropped.
    pub async fn evict(&self, txids: Option<&[Txid]>) -> Result<Vec<Txid>, Error> {
        self.client.call("sim_evict", json!([txids])).await
    }

    /// Has other people bid `sat_per_vbyte` for `share` (0 to 1) of each block, and moves the fee estimate.
    pub async fn fee_market(&self, sat_per_vbyte: f64, share: f64) -> Result<(), Error> {
        self.note_market(sat_per_vbyte);
        self.client.call("sim_fee_market", json!([sat_per_vbyte, share])).await
    }

    /// Other people fill every block and the mempool at this rate, so that what pays less is evicted and refused.
    pub async fn crowd(&self, sat_per_vbyte: f64) -> Result<(), Error> {
        self.note_market(sat_per_vbyte);
        self.client.call("sim_fee_market", json!([sat_per_vbyte, 1, sat_per_vbyte])).await
    }

    /// When this handle or a clone of it asked for which market, in sat/vB.
    pub fn markets(&self) -> Vec<(SystemTime, f64)> {
        self.markets.lock().expect("nothing panics with this lock").clone()
    }

    fn note_market(&self, sat_per_vbyte: f64) {
        self.markets.lock().expect("nothing panics with this lock").push((SystemTime::now(), sat_per_vbyte));
    }

    /// One page of the record. It may be shorter than `limit`; only an empty page means the end.
    pub async fn submissions(&self, from: u64, limit: u64) -> Result<Vec<Submission>, Error> {
        self.client.call("sim_submissions", json!([from, limit])).await
    }

    /// The same, with each transaction's bytes only once. A [`Decoder`] reads it.
    pub async fn brief_submissions(&self, from: u64, limit: u64) -> Result<Vec<Submission>, Error> {
        self.client.call("sim_submissions", json!([from, limit, true])).await
    }

    /// Returns once the miner's record has all the verdicts that this node has given so far.
    pub async fn await_report(&self) -> Result<(), Error> {
        self.client.call("sim_await_report", json!([])).await
    }

    /// The record from index `from` to its end.
    pub async fn all_submissions(&self, from: u64) -> Result<Vec<Submission>, Error> {
        let mut all = Vec::new();
        loop {
            let page = self.submissions(from + all.len() as u64, 1_000).await?;
            if page.is_empty() {
                return Ok(all);
            }
            all.extend(page);
        }
    }
}

/// A regtest address that no one can spend from, for block rewards.
pub fn nobody() -> Address {
    Address::p2wsh(&ScriptBuf::new_op_return([]), Network::Regtest)
}
