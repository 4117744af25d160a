//! The parts of Core's answers that we read. Core gives amounts in bitcoin, as decimals; here they are exact.

use std::collections::BTreeMap;

use bitcoin::amount::serde::as_btc;
use bitcoin::{Amount, BlockHash, FeeRate, ScriptBuf, Txid, Wtxid};
use serde::{Deserialize, Deserializer};

/// The last block of the best chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Tip {
    /// Its hash.
    pub hash: BlockHash,
    /// Its height.
    pub height: u32,
}

/// From `getblockchaininfo`.
#[derive(Clone, Debug, Deserialize)]
pub struct BlockchainInfo {
    /// `main`, `test`, `testnet4`, `signet` or `regtest`.
    pub chain: String,
    /// The tip's height.
    pub blocks: u32,
    /// The height of the best known header, which is greater while the node catches up.
    pub headers: u32,
    /// The tip's hash.
    #[serde(rename = "bestblockhash")]
    pub best_block_hash: BlockHash,
    /// Whether the node believes that it is far behind.
    #[serde(rename = "initialblockdownload")]
    pub initial_block_download: bool,
    /// The height of the oldest block that it has.
    #[serde(rename = "pruneheight", default)]
    pub prune_height: u32,
}

impl BlockchainInfo {
    /// The tip.
    pub fn tip(&self) -> Tip {
        Tip { hash: self.best_block_hash, height: self.blocks }
    }
}

/// From `getnetworkinfo`.
#[derive(Clone, Debug, Deserialize)]
pub struct NetworkInfo {
    /// False with `-blocksonly`.
    #[serde(rename = "localrelay")]
    pub relays: bool,
    /// How many peers it has.
    pub connections: u32,
}

/// From `getblockheader`.
#[derive(Clone, Debug, Deserialize)]
pub struct HeaderInfo {
    /// 1 for the tip, and -1 for a block that is not on the best chain.
    pub confirmations: i64,
    /// Its height.
    pub height: u32,
    /// Its child on the best chain.
    #[serde(rename = "nextblockhash")]
    pub next: Option<BlockHash>,
}

/// From `testmempoolaccept`, for one transaction.
#[derive(Clone, Debug, Deserialize)]
pub struct Acceptance {
    /// False also if it was not judged, because another of its package failed.
    #[serde(default)]
    pub allowed: bool,
    /// Why it is not allowed.
    #[serde(rename = "reject-reason")]
    pub reject_reason: Option<String>,
}

/// From `submitpackage`. Some transactions may have been taken although the package failed.
#[derive(Clone, Debug, Deserialize)]
pub struct PackageResult {
    /// `success`, or what failed.
    #[serde(rename = "package_msg")]
    pub message: String,
    /// Each transaction's fate.
    #[serde(rename = "tx-results")]
    pub results: BTreeMap<Wtxid, PackageMember>,
}

impl PackageResult {
    /// Whether every transaction is in the mempool now.
    pub fn is_success(&self) -> bool {
        self.message == "success"
    }
}

/// One transaction's fate in a [`PackageResult`].
#[derive(Clone, Debug, Deserialize)]
pub struct PackageMember {
    /// Why it is not in the mempool.
    pub error: Option<String>,
}

/// From `getmempoolentry`. The count and the fees of its descendants include the transaction itself.
#[derive(Clone, Debug, Deserialize)]
pub struct MempoolEntry {
    /// Its size in vbytes.
    pub vsize: u64,
    /// Its own fee, and its descendants'.
    pub fees: EntryFees,
    /// Its vbytes with its ancestors'.
    #[serde(rename = "ancestorsize")]
    pub ancestor_vsize: u64,
    /// How many descendants it has.
    #[serde(rename = "descendantcount")]
    pub descendant_count: u64,
    /// Its children.
    #[serde(rename = "spentby")]
    pub spent_by: Vec<Txid>,
}

/// The fees of a [`MempoolEntry`].
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct EntryFees {
    /// Its own.
    #[serde(with = "as_btc")]
    pub base: Amount,
    /// With its ancestors'.
    #[serde(with = "as_btc")]
    pub ancestor: Amount,
    /// With its descendants'.
    #[serde(with = "as_btc")]
    pub descendant: Amount,
}

/// From `getmempoolinfo`.
#[derive(Clone, Debug, Deserialize)]
pub struct MempoolInfo {
    /// False while a node that has just started reads its saved mempool.
    pub loaded: Option<bool>,
    /// How many transactions wait.
    pub size: u64,
    /// Their vbytes.
    pub bytes: u64,
    /// The least that a transaction must ever pay.
    #[serde(rename = "minrelaytxfee", deserialize_with = "fee_rate")]
    pub min_relay_fee: FeeRate,
    /// The least that it must pay now, which is more while the mempool is full.
    #[serde(rename = "mempoolminfee", deserialize_with = "fee_rate")]
    pub floor: FeeRate,
}

/// From `gettxout`.
#[derive(Clone, Debug, Deserialize)]
pub struct UnspentOutput {
    /// 0 while its transaction is in the mempool.
    pub confirmations: u32,
    /// Its amount.
    #[serde(with = "as_btc")]
    pub value: Amount,
    /// Its script.
    #[serde(rename = "scriptPubKey", deserialize_with = "script")]
    pub script_pubkey: ScriptBuf,
    /// Whether a miner made it.
    pub coinbase: bool,
}

/// An output that a mined transaction has spent.
#[derive(Clone, Debug, Deserialize)]
pub struct SpentOutput {
    /// The block that made it.
    pub height: u32,
    /// Its script.
    #[serde(rename = "scriptPubKey", deserialize_with = "script")]
    pub script_pubkey: ScriptBuf,
}

/// The answer of `getblock` at verbosity 3.
#[derive(Deserialize)]
pub(crate) struct VerboseBlock {
    pub tx: Vec<VerboseTransaction>,
}

#[derive(Deserialize)]
pub(crate) struct VerboseTransaction {
    pub txid: Txid,
    pub vin: Vec<VerboseInput>,
}

#[derive(Deserialize)]
pub(crate) struct VerboseInput {
    pub prevout: Option<SpentOutput>,
}

#[derive(Deserialize)]
pub(crate) struct FeeEstimate {
    #[serde(default, deserialize_with = "some_fee_rate")]
    pub feerate: Option<FeeRate>,
}

/// Core's rates are per 1,000 vbytes, which are 4,000 weight units. Rounds up, so that a minimum is met.
fn fee_rate<'de, D: Deserializer<'de>>(input: D) -> Result<FeeRate, D::Error> {
    let per_kvb: Amount = as_btc::deserialize(input)?;
    Ok(FeeRate::from_sat_per_kwu(per_kvb.to_sat().div_ceil(4)))
}

/// A rate in the unit that Core gives it in, so that fractions of a sat/vB count.
pub fn sat_per_kvb(rate: FeeRate) -> u64 {
    rate.to_sat_per_kwu().saturating_mul(4)
}

fn some_fee_rate<'de, D: Deserializer<'de>>(input: D) -> Result<Option<FeeRate>, D::Error> {
    fee_rate(input).map(Some)
}

fn script<'de, D: Deserializer<'de>>(input: D) -> Result<ScriptBuf, D::Error> {
    #[derive(Deserialize)]
    struct Described {
        hex: ScriptBuf,
    }
    Described::deserialize(input).map(|script| script.hex)
}
