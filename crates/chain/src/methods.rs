//! Core's methods, typed.

use std::collections::BTreeSet;
use std::time::Duration;

use bitcoin::consensus::{Decodable, deserialize, serialize};
use bitcoin::{Address, Block, BlockHash, FeeRate, OutPoint, Transaction, Txid, merkle_tree};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::answers::*;
use crate::client::parse;
use crate::{Client, Error};

/// As `maxfeerate`. A planned transaction is never replaced, so a wallet's guard against high fees could only
/// strand it.
const ANY_FEE_RATE: u8 = 0;
/// Decoding a longer answer would keep a runtime thread from more urgent work.
const INLINE_DECODE_BYTES: usize = 64 << 10;

/// Reading the chain.
impl Client {
    /// The network and the tip.
    pub async fn get_blockchain_info(&self) -> Result<BlockchainInfo, Error> {
        self.call("getblockchaininfo", json!([])).await
    }

    /// How the node is connected.
    pub async fn get_network_info(&self) -> Result<NetworkInfo, Error> {
        self.call("getnetworkinfo", json!([])).await
    }

    /// The best chain's block at `height`. Above the tip, the error is [`crate::code::INVALID_PARAMETER`].
    pub async fn get_block_hash(&self, height: u32) -> Result<BlockHash, Error> {
        self.call("getblockhash", json!([height])).await
    }

    /// Where a block stands, on the best chain or off it.
    pub async fn get_block_header(&self, hash: BlockHash) -> Result<HeaderInfo, Error> {
        self.call("getblockheader", json!([hash, true])).await
    }

    /// A whole block, on the best chain or off it. A large one is decoded on a blocking thread.
    pub async fn get_block(&self, hash: BlockHash) -> Result<Block, Error> {
        let body = self.post("getblock", &json!([hash, 0])).await?;
        let is_small = body.len() <= INLINE_DECODE_BYTES;
        let read = move || check_block(decode(parse(&body)?)?, hash);
        if is_small { read() } else { tokio::task::spawn_blocking(read).await.map_err(Error::malformed)? }
    }

    /// A block's consensus encoding, for a caller that decodes and [checks](check_block) it on a thread of its own choice.
    pub async fn get_block_bytes(&self, hash: BlockHash) -> Result<Vec<u8>, Error> {
        let body = self.post("getblock", &json!([hash, 0])).await?;
        const_hex::decode(parse::<&str>(&body)?).map_err(Error::malformed)
    }

    /// What the first input of each of a block's transactions spends. It needs no index. The coinbase is left out.
    pub async fn get_first_inputs(&self, hash: BlockHash) -> Result<Vec<(Txid, SpentOutput)>, Error> {
        let block: VerboseBlock = self.call("getblock", json!([hash, 3])).await?;
        Ok(block
            .tx
            .into_iter()
            .filter_map(|tx| Some((tx.txid, tx.vin.into_iter().next()?.prevout?)))
            .collect())
    }

    /// Returns the tip as soon as it is not `known`, or after `wait`. Without `known` (a parameter since
    /// Core 30) it waits for the next change, and so misses one that came just before the call.
    pub async fn wait_for_new_block(&self, wait: Duration, known: Option<BlockHash>) -> Result<Tip, Error> {
        // To Core, 0 means for ever.
        let wait_ms = wait.as_millis().clamp(1, i32::MAX as u128) as u64;
        let params = known.map_or(json!([wait_ms]), |known| json!([wait_ms, known]));
        self.with_timeout(self.timeout.saturating_add(wait)).call("waitfornewblock", params).await
    }

    /// An output, unless it is spent or unknown.
    pub async fn get_tx_out(
        &self,
        outpoint: OutPoint,
        include_mempool: bool,
    ) -> Result<Option<UnspentOutput>, Error> {
        self.call("gettxout", json!([outpoint.txid, outpoint.vout, include_mempool])).await
    }
}

/// The mempool.
impl Client {
    /// Succeeds also if the transaction is already in the mempool. [`crate::code`] lists the refusals.
    pub async fn send_raw_transaction(&self, transaction: &Transaction) -> Result<Txid, Error> {
        let (method, params) = submission(transaction);
        self.call(method, params).await
    }

    /// Submits a child, last, with its unconfirmed parents, so that its fee can pay for theirs.
    pub async fn submit_package(&self, package: &[Transaction]) -> Result<PackageResult, Error> {
        self.call("submitpackage", json!([encode_all(package), ANY_FEE_RATE])).await
    }

    /// Asks whether these would be taken, in this order, and submits nothing.
    pub async fn test_mempool_accept(&self, transactions: &[Transaction]) -> Result<Vec<Acceptance>, Error> {
        self.call("testmempoolaccept", json!([encode_all(transactions), ANY_FEE_RATE])).await
    }

    /// Every transaction that waits.
    pub async fn get_raw_mempool(&self) -> Result<Vec<Txid>, Error> {
        self.call("getrawmempool", json!([])).await
    }

    /// A waiting transaction, or `None` if the mempool does not hold it.
    pub async fn get_mempool_entry(&self, txid: Txid) -> Result<Option<MempoolEntry>, Error> {
        match self.call("getmempoolentry", json!([txid])).await {
            Err(error) if error.code() == Some(crate::code::NOT_FOUND) => Ok(None),
            other => other.map(Some),
        }
    }

    /// A transaction in the mempool, for which Core needs no index. Otherwise the error is [`crate::code::NOT_FOUND`].
    pub async fn get_raw_transaction(&self, txid: Txid) -> Result<Transaction, Error> {
        let transaction: Transaction =
            decode(&self.call::<String>("getrawtransaction", json!([txid])).await?)?;
        if transaction.compute_txid() != txid {
            return Err(Error::malformed("it holds another transaction"));
        }
        Ok(transaction)
    }

    /// The mempool's size and fee floor.
    pub async fn get_mempool_info(&self) -> Result<MempoolInfo, Error> {
        self.call("getmempoolinfo", json!([])).await
    }

    /// The rate that should confirm within `blocks`, or `None` if the node has seen too little to say. The mode is
    /// named because Core's default has changed.
    pub async fn estimate_smart_fee(&self, blocks: u16) -> Result<Option<FeeRate>, Error> {
        Ok(self
            .call::<FeeEstimate>("estimatesmartfee", json!([blocks, "economical"]))
            .await?
            .feerate
            .filter(|rate| *rate > FeeRate::ZERO))
    }
}

/// Mining and reorganising, on regtest.
impl Client {
    /// Mines blocks from the mempool, with their rewards to `address`.
    pub async fn generate_to_address(&self, blocks: u32, address: &Address) -> Result<Vec<BlockHash>, Error> {
        self.call("generatetoaddress", json!([blocks, address])).await
    }

    /// Mines one block that holds exactly these transactions, which need not be in the mempool or standard.
    pub async fn generate_block(
        &self,
        address: &Address,
        transactions: &[Transaction],
    ) -> Result<BlockHash, Error> {
        #[derive(Deserialize)]
        struct Generated {
            hash: BlockHash,
        }
        Ok(self.call::<Generated>("generateblock", json!([address, encode_all(transactions)])).await?.hash)
    }

    /// Takes a block and its descendants off the best chain. Their transactions return to the mempool.
    pub async fn invalidate_block(&self, hash: BlockHash) -> Result<(), Error> {
        self.call("invalidateblock", json!([hash])).await
    }

    /// Undoes [`Self::invalidate_block`]. The block's branch becomes the best chain if it is the longest.
    pub async fn reconsider_block(&self, hash: BlockHash) -> Result<(), Error> {
        self.call("reconsiderblock", json!([hash])).await
    }
}

/// Passes a block only if its header has this hash, and commits to exactly its transactions. Witnesses are not checked.
pub fn check_block(block: Block, hash: BlockHash) -> Result<Block, Error> {
    if block.block_hash() != hash {
        return Err(Error::malformed("it holds another block"));
    }
    let txids: Vec<Txid> = block.txdata.iter().map(Transaction::compute_txid).collect();
    // Repeating the last transactions can leave the root as it is.
    let has_repeats = txids.iter().collect::<BTreeSet<_>>().len() < txids.len();
    let root = merkle_tree::calculate_root(txids.into_iter().map(Txid::to_raw_hash));
    if has_repeats || root != Some(block.header.merkle_root.to_raw_hash()) {
        return Err(Error::malformed("the block's transactions do not match its header"));
    }
    Ok(block)
}

/// The call of [`Client::send_raw_transaction`], for a [batch](Client::batch).
pub fn submission(transaction: &Transaction) -> (&'static str, Value) {
    ("sendrawtransaction", json!([encode(transaction), ANY_FEE_RATE]))
}

fn encode(transaction: &Transaction) -> Value {
    const_hex::encode(serialize(transaction)).into()
}

fn encode_all(transactions: &[Transaction]) -> Value {
    transactions.iter().map(encode).collect()
}

/// Reads a block or a transaction from the hex in which Core gives it.
pub fn decode<T: Decodable>(hex: &str) -> Result<T, Error> {
    deserialize(&const_hex::decode(hex).map_err(Error::malformed)?).map_err(Error::malformed)
}
