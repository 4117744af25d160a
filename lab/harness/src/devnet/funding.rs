//! Gives a new federation its coins. It mines the blocks itself, so the ledger's own pace does not matter.

use std::{
    collections::HashSet,
    fs,
    num::NonZero,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bitcoin::{
    OutPoint, Transaction, TxOut, Txid,
    consensus::{deserialize, serialize},
};
use federation::{Amount, Epoch, Height, Key, Position, State, settlement::Memo, transaction::DUST};
use follower::{Follower, Update};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::{Devnet, Node, Role, addresses::are_deposits, follow, layout::COINS, money};
use crate::{eventually, history::key_at, patiently};

/// The faucet's transactions, saved before any is sent: an interrupted funding resends the same ones.
const TRANSACTIONS: &str = "funding.bin";
const FUNDED: &str = "funded";
/// A sponsor gets as many coins as it keeps, so that it sends nothing until something is stuck.
pub(super) const SPONSOR_COINS: NonZero<u16> = NonZero::new(200).expect("it is not zero");
const SPONSOR_COIN: Amount = Amount::from_sat(50_000_000);
const OUTPUT_VBYTES: u64 = 43;
/// A waiting transaction takes twice its bytes, and the planner's splits need room too. By default that is 580,000 coins.
const MEMPOOL_PER_INSTALMENT: u64 = 12;
const GATEWAY_PATIENCE: Duration = Duration::from_secs(20);
const FOUNDERS_PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(50);

impl Devnet {
    /// Fills the sponsors' wallets, pays the coins to epoch 0 under the reserve memo, and waits until those and the
    /// planner's splits of them have settled and seasoned. It does nothing if that has been done.
    pub async fn fund(&self) -> Result<()> {
        let one_at_a_time = fs::File::create(self.dir.join(".funding.lock"))?;
        ensure!(one_at_a_time.try_lock().is_ok(), "another command is funding this devnet");
        if self.dir.join(FUNDED).exists() {
            return Ok(());
        }
        let coins = money::read_coins(&self.dir.join(COINS))?;
        eventually("the ledger to answer", async || {
            Ok(self.ledger.client().get_blockchain_info().await.ok())
        })
        .await?;
        let mut follower = follow::caught_up(&self.federation).await?;
        let state =
            follow::until(&mut follower, "the founding ceremony", |it| it.state.active().is_some()).await?;
        // The key activates with a threshold of proofs. Whoever uses a new devnet expects it to have a margin too.
        let all_ready = |it: &Update| {
            let ceremony = it.state.newest_ceremony();
            ceremony.ready.len() >= crate::with_margin(&ceremony.committee).into()
        };
        let _some_are_absent =
            timeout(FOUNDERS_PATIENCE, follow::until(&mut follower, "more founders", all_ready)).await;
        let key = state.active().context("no key is active")?.group_key;
        self.open_addresses(&state).await?;
        self.pay_in(&self.funding_transactions(&coins, key).await?, &mut follower).await?;
        let position = self.settle_pool(&mut follower).await?;
        join_all(self.with_role(Role::Gateway).map(|gateway| await_position(gateway, position))).await;
        Ok(service::write_atomically(self.dir.join(FUNDED), "")?)
    }

    async fn funding_transactions(&self, coins: &[Amount], key: Key) -> Result<Vec<Transaction>> {
        let file = self.dir.join(TRANSACTIONS);
        if let Ok(saved) = fs::read(&file) {
            return Ok(deserialize(&saved)?);
        }
        let block_vbytes = self.federation.genesis.charter.params.block_vbytes;
        let memo = TxOut { value: Amount::ZERO, script_pubkey: Memo::Reserve.script() };
        let mut transactions = Vec::new();
        let at_once = (block_vbytes / 2 / OUTPUT_VBYTES).min(2_000) as usize;
        for script_pubkey in self.sponsor_scripts()? {
            let wallet = vec![TxOut { value: SPONSOR_COIN, script_pubkey }; SPONSOR_COINS.get().into()];
            for outputs in wallet.chunks(at_once) {
                transactions.push(self.ledger.pay(outputs, false).await?);
            }
        }
        let numbered =
            Vec::from_iter((1..=self.addresses()).map(|number| key_at(&key, number.into()).script()));
        let (mut numbered, plain) = (numbered.iter().cycle(), key.script());
        let output = |(&value, is_deposit): (&Amount, bool)| {
            let script = is_deposit.then(|| numbered.next()).flatten().unwrap_or(&plain);
            TxOut { value, script_pubkey: script.clone() }
        };
        let coins: Vec<TxOut> = coins.iter().zip(are_deposits(coins, self.addresses())).map(output).collect();
        for coins in coins.chunks(at_once) {
            let outputs = [coins, std::slice::from_ref(&memo)].concat();
            transactions.push(self.ledger.pay(&outputs, false).await?);
        }
        service::write_atomically(file, serialize(&transactions))?;
        Ok(transactions)
    }

    /// Millions of coins would overflow the mempool, and outlast our patience. So each instalment is mined while the one
    /// before it settles, and no sooner.
    async fn pay_in(&self, transactions: &[Transaction], follower: &mut Follower) -> Result<()> {
        let info: Value = self.ledger.client().call("getmempoolinfo", json!([])).await?;
        let most = info["maxmempool"].as_u64().context("the mempool has no limit")? / MEMPOOL_PER_INSTALMENT;
        let (mut bytes, mut buried) = (0, Height(0));
        for transaction in transactions {
            if bytes > most {
                let height = std::mem::replace(&mut buried, self.bury_mempool().await?);
                follow::until(follower, "an instalment to settle", |it| it.state.settled_height() >= height)
                    .await?;
                bytes = 0;
            }
            self.submit(transaction).await?;
            bytes += transaction.total_size() as u64;
        }
        Ok(())
    }

    /// A coins file may list dust, which only a miner can let in.
    async fn submit(&self, transaction: &Transaction) -> Result<()> {
        let (ledger, txid) = (self.ledger.client(), transaction.compute_txid());
        let faucet_coin = transaction.input.first().context("the faucet spent nothing")?.previous_output;
        if transaction.output.iter().any(|output| output.script_pubkey.is_p2tr() && output.value < DUST) {
            if ledger.get_tx_out(faucet_coin, true).await?.is_some() {
                ledger.generate_block(&ledger::sim::nobody(), std::slice::from_ref(transaction)).await?;
            }
            return Ok(());
        }
        match ledger.send_raw_transaction(transaction).await {
            Err(error) if error.code() != Some(chain::code::ALREADY_IN_CHAIN) => {
                Err(error).with_context(|| format!("the ledger does not take the funding transaction {txid}"))
            }
            _ => Ok(()),
        }
    }

    /// Buries all that waits, and then all that the planner makes of it, until it makes nothing more.
    async fn settle_pool(&self, follower: &mut Follower) -> Result<Position> {
        loop {
            let height = self.bury_mempool().await?;
            let settled = |it: &Update| it.state.settled_height() >= height && !it.state.is_urgent();
            let state = follow::until(follower, "the coins to settle", settled).await?;
            if let Some(seasoned) = state.seasoned_at(Epoch(0)) {
                self.ledger.mine(seasoned.since(state.settled_height()) as u32).await?;
                continue;
            }
            if state.vault().flights().next().is_none() {
                return Ok(state.position());
            }
            patiently("the signers to split large coins", self.await_flights(&state)).await?;
        }
    }

    /// Mines what is in the mempool now to the confirmation depth, and returns the height that must then settle.
    async fn bury_mempool(&self) -> Result<Height> {
        let ledger = self.ledger.client();
        let mut waiting: HashSet<Txid> = ledger.get_raw_mempool().await?.into_iter().collect();
        while !waiting.is_empty() {
            self.ledger.mine(1).await?;
            let before = std::mem::take(&mut waiting);
            waiting.extend(ledger.get_raw_mempool().await?.into_iter().filter(|txid| before.contains(txid)));
            ensure!(waiting.len() < before.len(), "the ledger mines none of the waiting transactions");
        }
        let height = ledger.get_blockchain_info().await?.blocks;
        self.ledger.mine(self.federation.genesis.charter.params.confirmation_depth as u32 - 1).await?;
        Ok(Height(height.into()))
    }

    /// Waits until the ledger has taken every transaction in flight.
    async fn await_flights(&self, state: &State) -> Result<()> {
        for flight in state.vault().flights() {
            let (planned, ledger) = (&flight.planned, self.ledger.client());
            let (input, output) = (planned.inputs[0].outpoint, OutPoint::new(planned.txid, 0));
            while ledger.get_tx_out(output, true).await?.is_none()
                && ledger.get_tx_out(input, true).await?.is_some()
            {
                tokio::time::sleep(POLL).await;
            }
        }
        Ok(())
    }
}

/// So that a client's first read shows the funded federation. A dead gateway is not waited for.
async fn await_position(gateway: &Node, position: Position) {
    let (start, api) = (Instant::now(), client::Client::new([gateway.url()]));
    while start.elapsed() < GATEWAY_PATIENCE
        && gateway.probe("healthz").await.is_ok()
        && !api.status().await.is_ok_and(|status| status.position >= position)
    {
        tokio::time::sleep(POLL).await;
    }
}
