//! The numbers that the genesis file sets. An amendment can change all but the [`FIXED`] ones.

use std::collections::BTreeMap;

use bitcoin::{Amount, Network};
use serde::{Deserialize, Serialize};

use crate::{FeeRate, Height, Timestamp};

const DAY_MS: u64 = 86_400_000;
/// On a slow ledger a batch takes one part in this many of a block's time, which its recipients will hardly notice.
const BATCHES_PER_BLOCK: u64 = 60;
/// Longer batches would save next to nothing more.
const MAX_PACED_INTERVAL_MS: u64 = 10_000;
/// However few coins are free, an accepted withdrawal waits no longer than this for its payout.
pub(crate) const MAX_BATCH_INTERVAL_MS: u64 = 30_000;
/// With this many pieces for each payout in flight, payouts tie up at most a fifth of the vault.
const PIECES_PER_PAYOUT: u64 = 5;
/// Beyond this, a handover would spend more on new coins than a quarter of what it spends on the old.
const MAX_PACED_POOL_COINS: u64 = 12_000;
/// What `genesis assemble` chooses. The margin pays for handovers, and for rises after a charge is final.
const FEE_COVER_PERCENT: u64 = 125;
/// A week on Bitcoin, which is long enough to include a weekend's low fees.
const SWEEP_PATIENCE_BLOCKS: u64 = 1_008;
/// With more, the reserve would live off its users.
pub(crate) const MAX_FEE_COVER_PERCENT: u64 = 150;
/// Nobody pays more, so that no price overflows.
pub(crate) const HIGHEST_FEE_RATE: FeeRate = FeeRate::per_vb(100_000);

/// What no amendment can change, since it has been used to judge what is still in the state. A longer
/// `request_lifetime_s`, for one, would revive requests that have been paid and forgotten.
pub const FIXED: [&str; 7] = [
    "start_height",
    "confirmation_depth",
    "reorg_memory_blocks",
    "seasoning_blocks",
    "block_interval_ms",
    "block_vbytes",
    "request_lifetime_s",
];

/// Every node must use the same values, so the first ones are part of the federation's id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Params {
    /// The last ledger block that is not scanned for deposits.
    pub start_height: Height,
    /// Confirmations that a block needs before members report it. The tip has one.
    pub confirmation_depth: u64,
    /// Blocks after activation in which deposits to the old address are still credited.
    pub grace_blocks: u64,
    /// A block counts toward those only once one is stamped this long after the members reported the activation.
    #[serde(default)]
    pub grace_margin_s: u64,
    /// Settled blocks that custodians can rewind after a deep reorganisation.
    pub reorg_memory_blocks: u64,
    /// Blocks that must settle after a deposit's before its coin is spent, moved or released. Off regtest it is at least
    /// `reorg_memory_blocks`, so that no rewind undoes a deposit that we have spent.
    pub seasoning_blocks: u64,
    /// The ledger's usual time between blocks: a first guess, until settlements have been timed.
    pub block_interval_ms: u64,
    /// The ledger's block size, which bounds our transactions and paces the sweep.
    pub block_vbytes: u64,
    /// Smaller deposits are held as dust. It must cover its own sweeping at `max_fee_rate`.
    pub min_deposit: Amount,
    /// Members watch further deposit addresses this many at a time, and take at most one such step for each ledger block.
    #[serde(default = "usual_address_step")]
    pub address_step: u64,
    /// What an account pays the reserve for each withdrawal, whatever the market.
    pub withdrawal_fee: Amount,
    /// Withdrawals and deposits also pay this share of the ledger fees that they cause. With 0 the reserve pays them all.
    pub fee_cover_percent: u64,
    /// Only a payout whose fee has risen since its acceptance takes the reserve below this.
    pub reserve_floor: Amount,
    /// The most that withdrawals may take at once, and in each `outflow_window_s`. With 0 there is no limit.
    pub outflow_limit: Amount,
    /// The time in which the outflow limit is renewed.
    pub outflow_window_s: u64,
    /// The lowest fee rate that we pay.
    #[serde(with = "crate::fee_rate::whole")]
    pub min_fee_rate: FeeRate,
    /// The highest fee rate that the reserve and sponsors pay. Above it, withdrawals pay the whole fee.
    #[serde(with = "crate::fee_rate::whole")]
    pub max_fee_rate: FeeRate,
    /// A payout is mined within this many blocks of its planning, or of the last rise in fees. Fewer cost more.
    pub fee_patience_blocks: u64,
    /// The longest that a sweep or a merge waits for cheap fees. With 0 it goes at once, as an emergency demands.
    #[serde(default = "usual_sweep_patience")]
    pub sweep_patience_blocks: u64,
    /// How long a batch gathers requests, from its first on. It gathers for longer when few coins are free.
    pub batch_interval_ms: u64,
    /// The time allowed for each phase of a ceremony.
    pub phase_deadline_ms: u64,
    /// No rotation may use a signer's key that was first activated this long ago.
    pub max_key_age_days: u64,
    /// How long a request can be decided, from the time in its id.
    pub request_lifetime_s: u64,
    /// How long a request that needs too many coins may wait for merges, before it is refused.
    pub liquidity_patience_ms: u64,
    /// A member counts as present for this long after each report.
    pub presence_ms: u64,
    /// New requests are turned away while a payout has waited this long for the ledger.
    pub max_backlog_ms: u64,
    /// New requests are turned away while this many withdrawals wait for the ledger. Reports tell of that up to 1.2 s late.
    pub max_backlog: u64,
    /// The coins that the planner makes are one part in this many of the vault.
    pub pool_coins: u64,
    /// The planner merges free coins beyond this many, when fees allow.
    pub max_coins: u64,
    /// Blocks and entries between two snapshots, which is what a restart replays.
    pub snapshot_interval: u64,
    /// The log's budget. Every replica must be able to send this much to each of its readers, and they to check it.
    pub log_bytes_per_s: u64,
    /// A volume of the log ends at this size, or at up to twice as much around a handover.
    #[serde(default = "usual_volume_bytes")]
    pub volume_bytes: u64,
    /// A payout may be signed while the ledger lacks fewer than this many before it. Above 1, a liar can reorder those.
    #[serde(default = "usual_payouts_per_turn")]
    pub payouts_per_turn: u64,
}

// Off, since with more a single lying member can have a payout mined before earlier ones. Honest members still submit in
// order. Vote for 8 if distant members must pay over 2,500 withdrawals a second, and nobody relies on their order: a payout
// then waits for one answer of a Bitcoin node, and for no hop between providers (journal/186-payouts-that-share-a-turn.md).
fn usual_payouts_per_turn() -> u64 {
    1
}

/// About a day at 50 withdrawals a second. The state lists every volume, at a kilobyte each.
fn usual_volume_bytes() -> u64 {
    2_000_000_000
}

fn usual_address_step() -> u64 {
    65_536
}

fn usual_sweep_patience() -> u64 {
    SWEEP_PATIENCE_BLOCKS
}

/// A plain devnet's parameters. [`Params::recommended`] gives those for real coins.
impl Default for Params {
    fn default() -> Self {
        Self {
            start_height: Height(0),
            confirmation_depth: 6,
            grace_blocks: 8,
            grace_margin_s: 0,
            reorg_memory_blocks: 64,
            // Off here so that a devnet's timings stay comparable. `genesis assemble` turns it on; keep it on for
            // real coins. In 300 histories that end with a rewind of 10 blocks, 0 left 154 of 9,000 withdrawals
            // unpaid, and 10 left none. A deposit's coin and a retirement wait for it (journal/10-seasoning.md).
            seasoning_blocks: 0,
            block_interval_ms: 1_000,
            block_vbytes: 1_000_000,
            min_deposit: Amount::from_sat(30_000),
            address_step: 256,
            withdrawal_fee: Amount::from_sat(1_000),
            // Off here, which gives a devnet flat fees and trusts its depositors. `genesis assemble` chooses 125, and
            // only regtest may have less than 100. In a simulated year the reserve lost 178 BTC with 0 and gained 20
            // BTC with 100, while the mean price rose from 1,000 to 10,847 sat (journal/31-prices.md).
            fee_cover_percent: 0,
            // A floor keeps part of the reserve from sweeps, for payouts whose fees rise. It has no use with play money.
            reserve_floor: Amount::ZERO,
            // A limit buys operators time to pause in an emergency. It is off because the sum is the founders' choice,
            // which `genesis assemble` demands off regtest. Its price is that one owner of many accounts can use it up.
            // With real coins, set it to what you could bear to lose before a pause, and to at least twice your busiest
            // day (journal/41-the-brake.md, docs/operating.md).
            outflow_limit: Amount::ZERO,
            outflow_window_s: DAY_MS / 1_000,
            min_fee_rate: FeeRate::per_vb(1),
            max_fee_rate: FeeRate::per_vb(500),
            fee_patience_blocks: 12,
            sweep_patience_blocks: 4,
            batch_interval_ms: 85,
            phase_deadline_ms: 10_000,
            max_key_age_days: 400,
            request_lifetime_s: 600,
            liquidity_patience_ms: 20_000,
            presence_ms: 15_000,
            max_backlog_ms: 10_000,
            max_backlog: 60_000,
            pool_coins: 500,
            max_coins: 46_000,
            snapshot_interval: 40_000,
            log_bytes_per_s: 8_000_000,
            volume_bytes: usual_volume_bytes(),
            payouts_per_turn: usual_payouts_per_turn(),
        }
    }
}

/// A parameter outside the range in which the promises hold and no sum can overflow.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{name}` must be between {min} and {max}, not {value}")]
pub struct OutOfRange {
    name: &'static str,
    value: u64,
    min: u64,
    max: u64,
}

/// A `NAME=VALUE` that is no parameter's.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadSetting {
    #[error("there is no parameter `{0}`")]
    Name(String),
    #[error("`{0}` must be a whole number, not {1:?}")]
    Value(String, String),
    #[error("`{0}` is fixed for the life of the federation")]
    Fixed(&'static str),
}

impl Params {
    /// A signer leaves a block alone that is stamped further ahead of its own clock, since the log's time never comes back.
    pub const MAX_LEAD_MS: u64 = 3_600_000;
    /// With this `request_lifetime_s`, no leap of the log's time that signers confirm expires a fresh request. Only a founding
    /// can demand it, since no amendment can bring it about.
    pub const LEAP_PROOF_LIFETIME_S: u64 = 2 * Self::MAX_LEAD_MS / 1_000;

    /// What `genesis assemble` chooses: these settings, and for the rest what suits the ledger that they describe.
    pub fn recommended(settings: &[(String, String)]) -> Result<Self, BadSetting> {
        let (fee_cover_percent, sweep_patience_blocks) = (FEE_COVER_PERCENT, SWEEP_PATIENCE_BLOCKS);
        let chosen = Self {
            fee_cover_percent,
            sweep_patience_blocks,
            address_step: usual_address_step(),
            ..Self::default()
        }
        .with(settings)?;
        let min_deposit = chosen.min_deposit.max(chosen.least_min_deposit());
        // Every rewind that custodians can vote for then loses its deposits and no more.
        Self { seasoning_blocks: chosen.reorg_memory_blocks, min_deposit, ..chosen.paced() }.with(settings)
    }

    /// Stretches the settings that depend on the ledger's pace. Those for a block a second or faster stay as they are.
    pub fn paced(self) -> Self {
        let usual = Self::default();
        let settle_ms = self.settle_ms().min(DAY_MS);
        let paced_interval_ms = (self.block_interval_ms / BATCHES_PER_BLOCK)
            .clamp(usual.batch_interval_ms, MAX_PACED_INTERVAL_MS);
        let in_flight = settle_ms / paced_interval_ms;
        let pool_coins = (in_flight * PIECES_PER_PAYOUT).clamp(usual.pool_coins, MAX_PACED_POOL_COINS);
        // Random blocks take longer than this to settle a transaction less than once in a thousand times.
        let patience_ms = (settle_ms * 5 / 2).clamp(usual.liquidity_patience_ms, DAY_MS / 2);
        Self {
            batch_interval_ms: paced_interval_ms,
            pool_coins,
            liquidity_patience_ms: patience_ms,
            request_lifetime_s: usual.request_lifetime_s.max(patience_ms / 1_000 * 5 / 4),
            ..self
        }
    }

    /// About how long a transaction takes from its planning to its settlement.
    pub(crate) fn settle_ms(&self) -> u64 {
        self.confirmation_depth.saturating_add(2).saturating_mul(self.block_interval_ms)
    }

    /// These parameters with an amendment's changes. Their ranges are not checked.
    pub fn amended(&self, changes: &BTreeMap<String, u64>) -> Result<Self, BadSetting> {
        if let Some(fixed) = FIXED.into_iter().find(|name| changes.contains_key(*name)) {
            return Err(BadSetting::Fixed(fixed));
        }
        self.with(&Vec::from_iter(changes.iter().map(|(name, value)| (name.clone(), value.to_string()))))
    }

    fn with(&self, settings: &[(String, String)]) -> Result<Self, BadSetting> {
        let mut table = toml::Table::try_from(self).expect("the parameters are plain numbers");
        for (name, text) in settings {
            let known =
                table.get_mut(name).ok_or_else(|| BadSetting::Name(name.chars().take(40).collect()))?;
            let number = text.parse::<i64>().ok().filter(|number| *number >= 0);
            *known = number.ok_or_else(|| BadSetting::Value(name.clone(), text.clone()))?.into();
        }
        Ok(table.try_into().expect("every parameter is a whole number"))
    }

    /// Checks every range.
    pub fn check(&self) -> Result<(), OutOfRange> {
        let coin = Amount::ONE_BTC.to_sat();
        let ranges = [
            ("start_height", self.start_height.0, 0, u32::MAX.into()),
            ("confirmation_depth", self.confirmation_depth, 1, 1_000),
            ("grace_blocks", self.grace_blocks, 0, 1_000_000),
            ("grace_margin_s", self.grace_margin_s, 0, DAY_MS / 1_000),
            ("reorg_memory_blocks", self.reorg_memory_blocks, 1, 10_000),
            ("seasoning_blocks", self.seasoning_blocks, 0, 10_000),
            ("block_interval_ms", self.block_interval_ms, 0, DAY_MS),
            ("block_vbytes", self.block_vbytes, 2_000, 8_000_000),
            ("address_step", self.address_step, 1, 1 << 25),
            ("withdrawal_fee", self.withdrawal_fee.to_sat(), 0, coin),
            ("fee_cover_percent", self.fee_cover_percent, 0, MAX_FEE_COVER_PERCENT),
            ("reserve_floor", self.reserve_floor.to_sat(), 0, Amount::MAX_MONEY.to_sat()),
            ("outflow_limit", self.outflow_limit.to_sat(), 0, Amount::MAX_MONEY.to_sat()),
            ("outflow_window_s", self.outflow_window_s, 1, 30 * DAY_MS / 1_000),
            ("min_fee_rate", self.min_fee_rate.whole(), 1, HIGHEST_FEE_RATE.whole()),
            ("max_fee_rate", self.max_fee_rate.whole(), self.min_fee_rate.whole(), HIGHEST_FEE_RATE.whole()),
            ("min_deposit", self.min_deposit.to_sat(), self.least_min_deposit().to_sat(), coin),
            ("fee_patience_blocks", self.fee_patience_blocks, 3, 1_000),
            ("sweep_patience_blocks", self.sweep_patience_blocks, 0, 100_000),
            ("batch_interval_ms", self.batch_interval_ms, 0, MAX_BATCH_INTERVAL_MS),
            ("phase_deadline_ms", self.phase_deadline_ms, 100, DAY_MS),
            ("max_key_age_days", self.max_key_age_days, 0, 3_650),
            ("request_lifetime_s", self.request_lifetime_s, 1, DAY_MS / 1_000),
            ("liquidity_patience_ms", self.liquidity_patience_ms, 0, DAY_MS),
            ("presence_ms", self.presence_ms, 1_000, DAY_MS),
            ("max_backlog_ms", self.max_backlog_ms, 1_000, DAY_MS),
            ("max_backlog", self.max_backlog, 1, 10_000_000),
            ("snapshot_interval", self.snapshot_interval, 10, 1 << 40),
            ("log_bytes_per_s", self.log_bytes_per_s, 40_000, 100_000_000),
            ("volume_bytes", self.volume_bytes, 10_000, 1 << 50),
            ("payouts_per_turn", self.payouts_per_turn, 1, 12),
            ("pool_coins", self.pool_coins, 20, 100_000),
            ("max_coins", self.max_coins, 20, 100_000_000),
        ];
        check_ranges(ranges)
    }

    /// Checks every range. Only on regtest may the reserve pay users' fees, or a rewind reach a deposit that we have spent.
    pub fn check_for(&self, network: Network) -> Result<(), OutOfRange> {
        self.check_on(network)?;
        let for_real_coins = [
            ("fee_cover_percent", self.fee_cover_percent, 100, MAX_FEE_COVER_PERCENT),
            ("seasoning_blocks", self.seasoning_blocks, self.reorg_memory_blocks, 10_000),
            // Or whoever fills the log could stop it every few seconds.
            ("volume_bytes", self.volume_bytes, 200_000_000, 1 << 50),
        ];
        check_ranges(for_real_coins.into_iter().filter(|_| network != Network::Regtest))
    }

    /// The least `grace_margin_s` on a network. Bitcoin takes a block that is stamped up to two hours ahead, and the third
    /// hour is for the clocks of its nodes and of the log. On regtest nobody mines against us, and tests cannot wait.
    pub fn least_grace_margin_s(network: Network) -> u64 {
        if network == Network::Regtest { 0 } else { 3 * 3_600 }
    }

    /// Checks every range, and those that are narrower on this network.
    pub fn check_on(&self, network: Network) -> Result<(), OutOfRange> {
        let (value, min) = (self.grace_margin_s, Self::least_grace_margin_s(network));
        if value < min {
            return Err(OutOfRange { name: "grace_margin_s", value, min, max: DAY_MS / 1_000 });
        }
        self.check()
    }

    /// Whether a request made at `time` can no longer be decided.
    pub(crate) fn has_expired(&self, time: Timestamp, now: Timestamp) -> bool {
        time < self.expired_before(now)
    }

    pub(crate) fn expired_before(&self, now: Timestamp) -> Timestamp {
        Timestamp(now.0.saturating_sub(self.request_lifetime_s * 1_000))
    }

    /// Brings a fee rate inside the bounds.
    pub fn clamp(&self, rate: FeeRate) -> FeeRate {
        rate.clamp(self.min_fee_rate, self.max_fee_rate)
    }

    /// What a payout bids at this market rate, and a sponsor for whatever is stuck.
    pub fn bid(&self, market: FeeRate) -> FeeRate {
        self.clamp(outbid(market))
    }
}

/// Enough for miners to take a transaction first.
pub(crate) fn outbid(market: FeeRate) -> FeeRate {
    market + market / 4 + FeeRate::per_vb(2)
}

fn check_ranges(ranges: impl IntoIterator<Item = (&'static str, u64, u64, u64)>) -> Result<(), OutOfRange> {
    match ranges.into_iter().find(|(_, value, min, max)| !(min..=max).contains(&value)) {
        Some((name, value, min, max)) => Err(OutOfRange { name, value, min, max }),
        None => Ok(()),
    }
}
