//! What a scenario is judged by. `docs/testing.md` defines the figures.

use std::collections::HashSet;

use bitcoin::OutPoint;
use federation::{Height, Planned, Purpose, State};
use serde::Serialize;

use super::{
    clients::Clients,
    forecasts::{Comparison, Trial},
    miner::Miner,
    sponsorship::Sponsorship,
};
use crate::{bench::percentile, history::ENDLESS};

/// The figures of one scenario. Over several plays, counts add up and the rest are the worst.
#[derive(Clone, Debug, Default, Serialize)]
#[allow(missing_docs, reason = "the document says it")]
pub struct Figures {
    pub name: String,
    pub correct: bool,
    /// What went wrong, with the seed.
    pub violations: Vec<String>,
    pub sent: u64,
    pub refused: u64,
    pub fee_too_low: u64,
    pub late: u64,
    pub batch_interval_ms: u64,
    pub wait_p99_ms: f64,
    pub wait_max_ms: f64,
    pub overhead_vbytes_per_withdrawal: f64,
    pub fees_over_market: f64,
    pub payout_fees_over_market: f64,
    pub mean_price: u64,
    pub reserve_at_start: i64,
    pub reserve_least: i64,
    pub reserve_at_end: i64,
    pub sponsor_fees: u64,
    pub sponsor_month_fees: u64,
    pub sponsor_children_at_once: u64,
    pub handover_blocks: u64,
    pub sweep_p99_blocks: u64,
    pub handover_vbytes: u64,
    pub handover_overhead_vbytes: u64,
    pub handover_fees: u64,
    pub forecast_error_percent: u64,
    pub forecasts: Vec<Comparison>,
    pub coins_at_start: u64,
    pub coins_at_handover: u64,
    pub coins_at_most: u64,
    pub coins_at_end: u64,
    pub young_coins_at_end: u64,
}

impl Figures {
    pub(super) fn and(mut self, other: Self) -> Self {
        macro_rules! combine {
            ($how:expr => $($field:ident),*) => { $(self.$field = $how(self.$field, other.$field);)* };
        }
        combine!(u64::saturating_add => sent, refused, fee_too_low, late);
        combine!(f64::max => wait_p99_ms, wait_max_ms, overhead_vbytes_per_withdrawal, fees_over_market);
        combine!(f64::max => payout_fees_over_market);
        combine!(u64::max => handover_blocks, sweep_p99_blocks, handover_vbytes, handover_overhead_vbytes);
        combine!(u64::max => handover_fees, coins_at_start, coins_at_most, coins_at_end, young_coins_at_end);
        combine!(u64::max => forecast_error_percent);
        self.forecasts.extend(other.forecasts);
        // Fewer coins would make the handover easier.
        combine!(u64::min => coins_at_handover);
        combine!(u64::max => mean_price, sponsor_fees, sponsor_month_fees, sponsor_children_at_once);
        combine!(i64::min => reserve_least);
        // These two are of one play, so that they can be compared.
        if other.reserve_at_end - other.reserve_at_start < self.reserve_at_end - self.reserve_at_start {
            (self.reserve_at_start, self.reserve_at_end) = (other.reserve_at_start, other.reserve_at_end);
        }
        self.correct &= other.correct;
        self.violations.extend(other.violations);
        self
    }
}

/// Adds the figures up, as the ledger mines the federation's transactions.
#[derive(Default)]
pub(super) struct Meter {
    figures: Figures,
    overhead_vbytes: u64,
    fees: u64,
    /// What our transactions would have cost at the rate of the block that mined them.
    market_fees: u64,
    /// The same two for payouts and their children alone, which a sweep would hide.
    payout_fees: u64,
    payout_market_fees: u64,
    /// The tip at activation, while the old epoch has not retired.
    handover: Option<Height>,
    /// The coins that the ledger showed at activation, and that are not spent yet.
    unswept: HashSet<OutPoint>,
    pub(super) trial: Option<Trial>,
}

impl Meter {
    pub(super) fn new(miner: &Miner, state: &State) -> Self {
        let (coins_at_start, reserve) = (miner.coins.len() as u64, state.reserve().to_sat());
        let figures = Figures {
            coins_at_start,
            reserve_at_start: reserve,
            reserve_least: reserve,
            ..Figures::default()
        };
        Self { figures, ..Self::default() }
    }

    /// After each block of the log.
    pub(super) fn read_reserve(&mut self, state: &State) {
        self.figures.reserve_at_end = state.reserve().to_sat();
        self.figures.reserve_least = self.figures.reserve_least.min(self.figures.reserve_at_end);
    }

    pub(super) fn least_reserve(&self) -> i64 {
        self.figures.reserve_least
    }

    pub(super) fn activated(&mut self, miner: &Miner, state: &State) {
        self.handover = Some(miner.tip());
        self.unswept = miner.coins.keys().copied().collect();
        for (_, coin) in state.young_coins() {
            self.unswept.remove(&coin.outpoint);
        }
        self.figures.coins_at_handover = self.unswept.len() as u64;
    }

    pub(super) fn retired(&mut self, miner: &Miner) {
        let blocks = self.handover.take().map_or(0, |start| miner.tip().since(start));
        self.figures.handover_blocks = self.figures.handover_blocks.max(blocks);
        if let Some(comparison) = self.trial.take().map(|trial| trial.retired(miner)) {
            self.figures.forecast_error_percent =
                self.figures.forecast_error_percent.max(comparison.error_percent());
            self.figures.forecasts.push(comparison);
        }
    }

    /// A hook counts as a fee, since it never comes back.
    pub(super) fn planned(&mut self, planned: &Planned) {
        self.trial.iter_mut().for_each(|trial| trial.planned(planned));
        self.fees += planned.cost().to_sat();
        self.payout_fees += if planned.is_payout() { planned.cost().to_sat() } else { 0 };
        if planned.purpose != Purpose::Sweep {
            let payments: usize =
                planned.unsigned().output[..planned.payments.len()].iter().map(|it| it.size()).sum();
            self.overhead_vbytes += planned.vbytes - payments as u64;
        }
        if let Some(overhead) =
            crate::bench::handover_overhead_vbytes(planned).filter(|_| self.handover.is_some())
        {
            self.figures.handover_vbytes += planned.vbytes;
            self.figures.handover_overhead_vbytes += overhead;
            self.figures.handover_fees += planned.fee.to_sat();
        }
    }

    /// After a block.
    pub(super) fn mined(
        &mut self,
        ours: &[impl AsRef<Planned>],
        miner: &Miner,
        state: &State,
        clients: &Clients,
    ) {
        self.trial.iter_mut().for_each(|trial| trial.mined(ours, miner));
        if let Some(start) =
            self.handover.filter(|_| self.unswept.len() as u64 * 100 > self.figures.coins_at_handover)
        {
            self.figures.sweep_p99_blocks = self.figures.sweep_p99_blocks.max(miner.tip().since(start));
        }
        for planned in ours.iter().map(AsRef::as_ref) {
            if planned.is_payout() {
                self.payout_market_fees += miner.rate.fee(planned.vbytes);
            }
            self.market_fees += miner.rate.fee(planned.vbytes);
            if miner.tip().since(planned.planned_tip.max(miner.last_rise))
                > state.params().fee_patience_blocks
            {
                let honest = planned.payments.iter().filter(|it| !clients.hostile.contains(&it.sequence));
                self.figures.late += honest.count() as u64;
            }
            for coin in &planned.inputs {
                self.unswept.remove(&coin.outpoint);
            }
        }
        self.figures.coins_at_most = self.figures.coins_at_most.max(miner.coins.len() as u64 - young(state));
    }

    /// Counts the coins, when depositors have stopped coming.
    pub(super) fn ended(&mut self, miner: &Miner, state: &State) {
        self.figures.young_coins_at_end = young(state);
        self.figures.coins_at_end = miner.coins.len() as u64 - young(state);
    }

    pub(super) fn figures(mut self, clients: &Clients, sponsorship: &Sponsorship) -> Figures {
        self.payout_fees += sponsorship.account(&mut self.figures);
        self.fees += self.figures.sponsor_fees;
        let unpaid = (clients.waits_ms.len() as u64..clients.sent - clients.fee_too_low).map(|_| ENDLESS);
        let waits = clients.waits_ms.iter().map(|wait_ms| *wait_ms as f64).chain(unpaid);
        let ratio = |part: u64, whole: u64| (100.0 * part as f64 / whole.max(1) as f64).round() / 100.0;
        Figures {
            sent: clients.sent,
            refused: clients.refused,
            fee_too_low: clients.fee_too_low,
            mean_price: clients.fees.to_sat() / (clients.accepted - clients.hostile.len() as u64).max(1),
            wait_p99_ms: percentile(waits.clone(), 99),
            wait_max_ms: waits.fold(0.0, f64::max),
            overhead_vbytes_per_withdrawal: ratio(self.overhead_vbytes, clients.accepted),
            fees_over_market: ratio(self.fees, self.market_fees),
            payout_fees_over_market: ratio(self.payout_fees, self.payout_market_fees),
            ..self.figures
        }
    }
}

/// No planner may touch these, so they are counted apart.
fn young(state: &State) -> u64 {
    state.young_tallies().values().map(|tally| tally.count).sum()
}
