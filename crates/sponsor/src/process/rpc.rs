//! A [`Node`] over Core's JSON-RPC. Its calls block, so they belong on a thread outside the runtime.

use anyhow::ensure;
use bitcoin::{BlockHash, Network, OutPoint, Transaction, TxOut, Txid};
use chain::{Client, Error, MempoolEntry, SpentOutput, Tip, UnspentOutput, code};
use federation::{FeeRate, estimate::Demand};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::runtime::Handle;

use crate::{Node, Wallet};

const CALLS_PER_BATCH: usize = 1_000;
const BLOCKS_PER_NOTICE: u32 = 1_000;

/// A real ledger node.
pub struct Rpc {
    client: Client,
    network: Option<Network>,
    runtime: Handle,
}

impl Rpc {
    /// This client's node, which must be on `network` if one is given.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn new(client: Client, network: Option<Network>) -> Self {
        Self { client, network, runtime: Handle::current() }
    }

    /// Fails unless the node's chain can be believed to be today's, and otherwise returns its network.
    pub fn check(&self) -> anyhow::Result<Network> {
        let info = self.runtime.block_on(self.client.get_blockchain_info())?;
        let network = Network::from_core_arg(&info.chain)?;
        let ours = self.network.unwrap_or(network);
        ensure!(network == ours, "the ledger node is on {network}, but the federation is on {ours}");
        let (blocks, headers) = (info.blocks, info.headers);
        ensure!(
            !info.initial_block_download,
            "the ledger node is downloading blocks, at {blocks} of {headers}"
        );
        Ok(network)
    }

    /// Brings a wallet up to the tip, and tells `progress` the height now and then if that takes long.
    pub fn catch_up(&mut self, wallet: &mut Wallet, progress: impl Fn(u32)) -> anyhow::Result<()> {
        self.check()?;
        while !wallet.read(self, BLOCKS_PER_NOTICE)? {
            wallet.last_block().inspect(|(height, _)| progress(*height));
        }
        Ok(())
    }

    /// The node's estimate, bounded as a signer's is.
    pub(super) fn bounded_estimate(
        &mut self,
        blocks: u16,
        block_vbytes: u64,
    ) -> Result<Option<FeeRate>, Error> {
        let (tip, exact) = (self.tip()?, |rate| FeeRate::per_kvb(chain::sat_per_kvb(rate)));
        self.runtime.block_on(async {
            let mempool = self.client.get_mempool_info().await?;
            let demand = Demand {
                floor: exact(mempool.floor),
                waiting_vbytes: (mempool.loaded != Some(false)).then_some(mempool.bytes),
                mined_vbytes: Some(self.client.get_block(tip.hash).await?.weight().to_vbytes_ceil()),
            };
            Ok(self.client.estimate_smart_fee(blocks).await?.map(|it| demand.bound(exact(it), block_vbytes)))
        })
    }

    /// The least that its mempool takes.
    pub(super) fn floor(&self) -> Result<FeeRate, Error> {
        let mempool = self.runtime.block_on(self.client.get_mempool_info())?;
        Ok(FeeRate::per_kvb(chain::sat_per_kvb(mempool.floor)))
    }

    /// See [`Client::get_first_inputs`]. A block that the node has pruned gives none.
    pub(super) fn first_inputs(&self, height: u32) -> Result<Vec<(Txid, SpentOutput)>, Error> {
        let hash = self.runtime.block_on(self.client.get_block_hash(height))?;
        Ok(if_any(self.runtime.block_on(self.client.get_first_inputs(hash)), code::MISC)?.unwrap_or_default())
    }

    fn each<T: DeserializeOwned>(
        &self,
        method: &str,
        params: impl Iterator<Item = Value>,
    ) -> Result<Vec<Result<T, Error>>, Error> {
        let calls: Vec<_> = params.map(|params| (method, params)).collect();
        let mut answers = Vec::new();
        for calls in calls.chunks(CALLS_PER_BATCH) {
            answers.extend(self.runtime.block_on(self.client.batch(calls))?);
        }
        Ok(answers)
    }
}

/// Takes the error with this code to mean that there is no such thing.
fn if_any<T>(answer: Result<T, Error>, absent: i32) -> Result<Option<T>, Error> {
    answer.map(Some).or_else(|error| if error.code() == Some(absent) { Ok(None) } else { Err(error) })
}

impl Node for Rpc {
    fn tip(&mut self) -> Result<Tip, Error> {
        Ok(self.runtime.block_on(self.client.get_blockchain_info())?.tip())
    }

    fn hash_at(&mut self, height: u32) -> Result<Option<BlockHash>, Error> {
        if_any(self.runtime.block_on(self.client.get_block_hash(height)), code::INVALID_PARAMETER)
    }

    fn read_block(&mut self, hash: BlockHash, see: &mut dyn FnMut(&Transaction)) -> Result<BlockHash, Error> {
        let block = self.runtime.block_on(self.client.get_block(hash))?;
        block.txdata.iter().for_each(see);
        Ok(block.header.prev_blockhash)
    }

    fn outputs(&mut self, outpoints: &[OutPoint], with_mempool: bool) -> Result<Vec<Option<TxOut>>, Error> {
        let params = outpoints.iter().map(|outpoint| json!([outpoint.txid, outpoint.vout, with_mempool]));
        let output = |it: UnspentOutput| TxOut { value: it.value, script_pubkey: it.script_pubkey };
        let answers = self.each::<Option<UnspentOutput>>("gettxout", params)?;
        answers.into_iter().map(|answer| Ok(answer?.map(output))).collect()
    }

    fn entries(&mut self, txids: &[Txid]) -> Result<Vec<Option<MempoolEntry>>, Error> {
        let answers = self.each("getmempoolentry", txids.iter().map(|txid| json!([txid])))?;
        answers.into_iter().map(|answer| if_any(answer, code::NOT_FOUND)).collect()
    }

    fn waiting_vbytes(&mut self) -> Result<u64, Error> {
        Ok(self.runtime.block_on(self.client.get_mempool_info())?.bytes)
    }

    fn submit(&mut self, transactions: &[Transaction]) -> Result<Result<(), String>, Error> {
        let verdict = match transactions {
            [one] => self.runtime.block_on(self.client.send_raw_transaction(one)).map(|_| Ok(())),
            _ => self.runtime.block_on(self.client.submit_package(transactions)).map(|package| {
                let reasons: Vec<&str> =
                    package.results.values().flat_map(|it| it.error.as_deref()).collect();
                package.is_success().then_some(()).ok_or(format!(
                    "{}: {}",
                    package.message,
                    reasons.join("; ")
                ))
            }),
        };
        match verdict {
            Err(Error::Rpc(refusal)) => Ok(Err(refusal.message)),
            other => other,
        }
    }
}
