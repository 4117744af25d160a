//! What a provider's node does with the miner, which stands for the rest of the network.
//!
//! The node makes every call, and no verdict waits for one. Each of the three loops outlasts any outage of the miner or
//! of the way to it. `journal/125-a-ledger-node-at-each-provider.md` has the reasons for what is delayed and what is not.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use base64::prelude::*;
use bitcoin::Txid;
use chain::Client;
use serde_json::{Value, json};
use service::now_us;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::methods::peers::{News, decode_relayed};
use super::node::Node;
use crate::clock::{Clock, Reading};
use crate::{BlockTiming, ProviderNode};

const RETRY: Duration = Duration::from_millis(200);
/// Between two reports, so that the copies of one payout travel together.
const GATHER: Duration = Duration::from_millis(10);
/// Of transactions in one report. Hex doubles them, and they go to the mempool as well as to the record.
const REPORT_BYTES: usize = 1 << 20;
const REPORT_ROWS: usize = 2_000;
const FETCHED_AT_ONCE: usize = 100;

pub fn start(node: &Arc<Node>, config: &ProviderNode) -> Result<()> {
    let miner = Client::new(&config.miner)?;
    let uplink = || Uplink { node: node.clone(), miner: miner.clone() };
    let mut reporter = Reporter {
        clock: Clock::at(&config.miner),
        read_at: None,
        opened_with: Some(*node.recorded().borrow()),
        uplink: uplink(),
    };
    let (blocks, transactions, relay_ms) = (uplink(), uplink(), config.relay_ms);
    tokio::spawn(async move {
        let mut outage = Outage::of("get blocks from");
        loop {
            outage.bear(blocks.follow_chain().await).await;
        }
    });
    tokio::spawn(async move {
        let mut outage = Outage::of("get transactions from");
        loop {
            outage.bear(transactions.hear(relay_ms).await).await;
        }
    });
    tokio::spawn(async move {
        let mut outage = Outage::of("report to");
        loop {
            outage.bear(reporter.report().await).await;
        }
    });
    Ok(())
}

/// Says once that a loop fails, and slows it.
struct Outage {
    doing: &'static str,
    is_told: bool,
}

impl Outage {
    fn of(doing: &'static str) -> Self {
        Self { doing, is_told: false }
    }

    async fn bear(&mut self, outcome: Result<()>) {
        let was_told = std::mem::replace(&mut self.is_told, outcome.is_err());
        if let Err(error) = outcome {
            if !was_told {
                tracing::warn!("cannot {} the miner: {error:#}", self.doing);
            }
            sleep(RETRY).await;
        }
    }
}

struct Uplink {
    node: Arc<Node>,
    miner: Client,
}

impl Uplink {
    /// Makes the miner's next changes to the chain. Both keep the same list of them, so its length is our place.
    async fn follow_chain(&self) -> Result<()> {
        let from = *self.node.changes.borrow();
        let News { changes, market } = self.miner.call("sim_changes", json!([from])).await?;
        self.node.set_market(market);
        for change in changes {
            self.node.writer().await.repeat(&BASE64_STANDARD.decode(change)?)?;
        }
        Ok(())
    }

    /// Waits for the next announcement to us, and takes what had left its own node by then. Both come at random times, with
    /// no memory, so the time since the last of the one is drawn as the time to the next of the other is.
    async fn hear(&self, relay_ms: [u64; 2]) -> Result<()> {
        let draw = |mean_ms| {
            BlockTiming::Exponential.next_gap(Duration::from_millis(mean_ms), &mut rand::thread_rng())
        };
        let [outbound, inbound] = relay_ms.map(draw);
        sleep(inbound).await;
        let mut txids: Vec<Txid> = self.miner.call("sim_inventory", json!([outbound.as_millis()])).await?;
        self.node.read(|ledger| txids.retain(|&txid| ledger.mempool().get(txid).is_none()));
        let mut txs = Vec::new();
        for txids in txids.chunks(FETCHED_AT_ONCE) {
            let calls = Vec::from_iter(txids.iter().map(|txid| ("getrawtransaction", json!([txid]))));
            // One that has been mined meanwhile is not found.
            let found = Vec::from_iter(self.miner.batch::<String>(&calls).await?.into_iter().flatten());
            txs.extend(decode_relayed(&found)?);
        }
        block_in_place(|| self.node.take_relayed(&txs, now_us()));
        Ok(())
    }
}

struct Reporter {
    uplink: Uplink,
    clock: Clock,
    read_at: Option<Instant>,
    /// How many verdicts our record had at the start, until the miner has been told.
    opened_with: Option<u64>,
}

impl Reporter {
    /// Gives the miner our next verdicts, on its clock, and with them what they have let into our mempool.
    async fn report(&mut self) -> Result<()> {
        let Uplink { node, miner } = &self.uplink;
        if let Some(count) = self.opened_with {
            node.reported.send_replace(miner.call("sim_report", json!([count, []])).await?);
            self.opened_with = None;
        }
        let from = *node.reported.borrow();
        let mut recorded = node.recorded();
        recorded.wait_for(|count| *count > from).await.map(drop)?;
        if self.read_at.is_none_or(|at| at.elapsed() >= Reading::EVERY) {
            self.clock.note(Reading::of(miner).await?);
            self.read_at = Some(Instant::now());
        }
        let calls = block_in_place(|| {
            let mut rows = node.submissions(from).page(REPORT_ROWS, REPORT_BYTES, true)?;
            for row in &mut rows {
                let time = self.clock.to_theirs(row.unix_us).context("the clock has not been read")?;
                (row.unix_us, row.error_us) = (time.unix_us, time.error_us);
            }
            let taken = rows.iter().filter(|row| row.accepted).map(|row| row.txid);
            let waiting = node.read(|ledger| ledger.to_relay(taken));
            let waiting = Vec::from_iter(waiting.iter().map(|tx| const_hex::encode(tx.encode())));
            anyhow::Ok([("sim_report", json!([from, rows])), ("sim_relay", json!([waiting]))])
        })?;
        let answers = miner.batch::<Value>(&calls).await?.into_iter().collect::<Result<Vec<_>, _>>()?;
        node.reported.send_replace(answers[0].as_u64().context("the miner gave no count")?);
        sleep(GATHER).await;
        Ok(())
    }
}
