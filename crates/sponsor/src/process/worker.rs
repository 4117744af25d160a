//! The thread that steps the sponsor, and tells the operator how it fares.

use std::{
    sync::{Arc, mpsc::SyncSender},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bitcoin::{Amount, BlockHash};
use federation::{FeeRate, State, estimate::TARGET_BLOCKS, transaction::MAX_VBYTES};
use follower::Progress;
use service::Probes;
use tokio::sync::watch;
use tracing::{info, warn};

use super::{Rpc, Setup, gauges, saver};
use crate::{Problem, Report, Sponsor, Wallet, cap};

const STEPS_PER_BLOCK: u64 = 8;
const MIN_PAUSE: Duration = Duration::from_millis(20);
/// This bounds how long a child that a stranger has pushed out stays out.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// A sponsor whose round takes longer is not ready.
const LONGEST_ROUND: Duration = Duration::from_secs(30);
/// Members take a moment to report a block. If the log's tip stays this far behind our node's for this long, they lack
/// their own nodes, and what the log says of fees and of stuck transactions is old.
const LAG_BLOCKS: u64 = 2;
const LAG_PATIENCE: Duration = Duration::from_secs(3);
const SAVE_INTERVAL: Duration = Duration::from_secs(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// By default a wallet is low once it cannot pay the cap for this many of the largest transactions. That is about what
/// two hours of a spike cost (journal/50-sponsors.md).
const LOW_BALANCE_CAPS: u64 = 20;

pub(super) struct Worker {
    sponsor: Sponsor,
    node: Rpc,
    probes: Probes,
    progress: Progress,
    saver: SyncSender<Wallet>,
    /// The node's estimate after a block. It is asked only while the log lags.
    estimate: (Option<(u32, BlockHash)>, Option<FeeRate>),
    /// Since when the log's tip has been [`LAG_BLOCKS`] behind.
    lags_since: Option<Instant>,
    low_balance: Option<Amount>,
    /// The block that the gauges reflect.
    measured: Option<(u32, BlockHash)>,
    /// The block of the wallet that the saver last took.
    offered: Option<(u32, BlockHash)>,
    saves: Pace,
    failures: Pace,
    unhelped: Pace,
    low: Pace,
}

/// Lets something happen at once, and then at most once in an interval.
#[derive(Default)]
struct Pace(Option<Instant>);

impl Pace {
    fn is_due(&mut self, interval: Duration) -> bool {
        self.0.take_if(|last| last.elapsed() >= interval);
        let is_due = self.0.is_none();
        self.0.get_or_insert_with(Instant::now);
        is_due
    }
}

impl Worker {
    pub fn new(
        sponsor: Sponsor,
        node: Rpc,
        setup: &Setup,
        probes: Probes,
        progress: Progress,
    ) -> Result<Self> {
        Ok(Self {
            offered: sponsor.wallet().last_block(),
            sponsor,
            node,
            probes,
            progress,
            saver: saver::start(setup.wallet_file())?,
            estimate: (None, None),
            lags_since: None,
            low_balance: setup.config.low_balance,
            measured: None,
            saves: Pace::default(),
            failures: Pace::default(),
            unhelped: Pace::default(),
            low: Pace::default(),
        })
    }

    /// Works until the follower stops.
    pub fn run(mut self, states: &watch::Receiver<Arc<State>>) {
        while states.has_changed().is_ok() {
            let why_not = self.round(states).unwrap_or_else(|error| {
                if self.failures.is_due(WARNING_INTERVAL) {
                    warn!("cannot work: {error:#}");
                }
                Some(format!("{error:#}"))
            });
            if self.probes.is_ready() != why_not.is_none() {
                info!(ready = why_not.is_none(), "readiness changed");
            }
            self.probes.set_ready_for(why_not.is_none().then_some(LONGEST_ROUND));
            self.probes.explain(why_not.unwrap_or_default() + "\n");
            self.save();
            let pause = Duration::from_millis(states.borrow().params().block_interval_ms / STEPS_PER_BLOCK);
            thread::sleep(pause.clamp(MIN_PAUSE, MAX_PAUSE));
        }
    }

    /// Says why it could not act, if so.
    fn round(&mut self, states: &watch::Receiver<Arc<State>>) -> Result<Option<String>> {
        self.node.check()?;
        let is_read = self.sponsor.read(&mut self.node)?;
        let wallet = self.sponsor.wallet();
        let height = wallet.last_block().map_or(0, |(height, _)| height);
        gauges::height(height);
        if !is_read {
            return Ok(Some(format!("the wallet is reading the ledger, at block {height}")));
        }
        if std::mem::replace(&mut self.measured, wallet.last_block()) != wallet.last_block() {
            gauges::wallet(wallet);
        }
        let is_caught_up = self.progress.is_caught_up();
        let state = Arc::clone(&states.borrow());
        let (tip, has_payouts) = (state.tip(), state.vault().flights().any(|it| it.planned.is_payout()));
        let lags = tip.0 + LAG_BLOCKS <= u64::from(height);
        self.lags_since = lags.then(|| self.lags_since.unwrap_or_else(Instant::now));
        let is_log_blind = self.lags_since.is_some_and(|since| since.elapsed() >= LAG_PATIENCE);
        if !is_caught_up || has_payouts && is_log_blind {
            let is_rate_old = has_payouts && tip.0 < u64::from(height);
            let estimate = if is_rate_old { self.estimate(&state)? } else { None };
            let report = self.sponsor.step_alone(&state, estimate, &mut self.node)?;
            self.tell(&report);
            if is_caught_up {
                return Ok(Some(format!(
                    "the members report block {tip}, and the ledger node is at block {height}, so it goes by that node"
                )));
            }
            let doubt = self.progress.doubt().map(|doubt| format!(": {doubt}")).unwrap_or_default();
            return Ok(Some(format!("it has not caught up with the log{doubt}")));
        }
        let report = self.sponsor.step(&state, &mut self.node)?;
        self.check_balance(&state);
        self.tell(&report);
        let settled = state.settled_height();
        ensure!(
            !report.is_node_behind,
            "the ledger node is behind: it is at block {height}, and the federation has settled block {settled}"
        );
        ensure!(
            !report.is_node_astray,
            "the ledger node is on another branch: its block {settled} is not the one that the federation has settled"
        );
        Ok(None)
    }

    /// Without an estimate, the mempool's floor can raise the log's rate, and never lower it. So it is for signers.
    fn estimate(&mut self, state: &State) -> Result<Option<FeeRate>> {
        let block = self.sponsor.wallet().last_block();
        if self.estimate.0 != block {
            let rate = match self.node.bounded_estimate(TARGET_BLOCKS, state.params().block_vbytes)? {
                None => Some(self.node.floor()?).filter(|floor| *floor > state.market_fee_rate()),
                estimate => estimate,
            };
            self.estimate = (block, rate);
        }
        Ok(self.estimate.1)
    }

    fn tell(&mut self, report: &Report) {
        for (parent, child, fee) in &report.children {
            info!(%parent, %child, fee = fee.to_sat(), "raised a transaction's fee");
        }
        if let Some((txid, fee)) = report.upkeep {
            info!(%txid, fee = fee.to_sat(), "split or merged the wallet's coins");
        }
        if let Some((txid, problem)) = report.unhelped.first()
            && self.unhelped.is_due(WARNING_INTERVAL)
        {
            let why = match problem {
                Problem::NoCoins => "the wallet's free, confirmed coins do not cover the fee".into(),
                Problem::KeptForPayouts => {
                    "it is a reshape, and the rest of the wallet is kept for payouts".into()
                }
                Problem::Unsigned => "the mempool lacks it, and the log lacks its signatures".into(),
                Problem::Refused(reason) => format!("the ledger node refuses the child: {reason}"),
            };
            warn!(%txid, in_all = report.unhelped.len(), "a stuck transaction has no child: {why}");
        }
        // Last, so that whoever sees the gauge finds the reason in the log.
        gauges::report(report);
    }

    fn check_balance(&mut self, state: &State) {
        let low = self.low_balance.unwrap_or(cap(state.params().max_fee_rate, MAX_VBYTES) * LOW_BALANCE_CAPS);
        gauges::low_balance(low);
        let balance = self.sponsor.wallet().balance();
        if balance < low && self.low.is_due(WARNING_INTERVAL) {
            warn!(balance = balance.to_sat(), low = low.to_sat(), "the wallet is low: pay its address");
        }
    }

    fn save(&mut self) {
        let wallet = self.sponsor.wallet();
        if wallet.last_block() != self.offered
            && self.saves.is_due(SAVE_INTERVAL)
            && self.saver.try_send(wallet.clone()).is_ok()
        {
            self.offered = wallet.last_block();
        }
    }
}
