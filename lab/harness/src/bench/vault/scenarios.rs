//! The scenarios. Each starts with a funded vault at rest, and has a handover or several.

use bitcoin::Amount;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

use super::market::{DAY_BLOCKS, Market};

const SECOND_MS: u64 = 1_000;
pub(super) const TEN_MINUTES_MS: u64 = 600_000;
/// The largest that the genesis file allows, and eight times what 50 withdrawals a second need.
const UNLIMITED_VBYTES: u64 = 8_000_000;
/// The wallet that docs/operating.md recommends.
pub(super) const SPONSOR_BTC: u64 = 7;
/// The scenarios that each seed draws anew.
pub(super) const DRAWN: &str = "drawn";
/// A run starts in each of these blocks in turn, counted from activation: from before it to the final pass.
const RUN_STARTS: [i64; 8] = [-6, -1, 0, 2, 5, 7, 10, 14];

/// A ledger, a vault, and what depositors do.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// What `--scenario` calls it.
    pub name: String,
    /// The mean time between the ledger's blocks.
    pub block_interval_ms: u64,
    /// Whether blocks come at random, as Bitcoin's do, or evenly.
    pub random_blocks: bool,
    /// Their size.
    pub block_vbytes: u64,
    /// Other people's traffic.
    pub market: Market,
    /// By how many blocks the members' estimates lag behind it.
    pub estimate_lag: u64,
    /// The part of the vault that is owed to nobody, if not a tenth.
    pub reserve: Option<Amount>,
    /// What the sponsor's wallet starts with.
    pub sponsor: Amount,
    /// How many coins the vault starts with. They are worth 0.2 BTC on average, as a devnet's are.
    pub coin_count: usize,
    /// How their values are spread.
    pub coins: Coins,
    /// Withdrawals a second, at random times.
    pub withdrawal_rate: f64,
    /// Their median, in satoshis. The mean is five times that.
    pub median_withdrawal: f64,
    /// Deposits a second.
    pub deposit_rate: f64,
    /// Their median, in satoshis above `min_deposit`.
    pub median_deposit: f64,
    /// For how many block intervals depositors come. They keep coming until the handover has ended.
    pub blocks: u64,
    /// Whether they stop on time all the same, since they would have taken all their money by the end of the handover.
    pub stops_on_time: bool,
    /// After how many block intervals the new key activates.
    pub handover_at: u64,
    /// How many handovers there are. Further ones follow `blocks / handovers` apart.
    pub handovers: u64,
    /// This many more withdrawals come in the block interval before the first.
    pub burst: usize,
    /// Whether hostile clients own nearly half of the vault. The figures count only the honest clients' requests.
    pub is_attacked: bool,
    /// A run on the bridge, on top of the usual withdrawals.
    pub run: Option<Run>,
}

/// How a vault's value is spread over its coins.
#[derive(Clone, Copy, Debug)]
pub enum Coins {
    /// Evenly.
    Equal,
    /// As on a devnet: the largest 2% of the coins hold half.
    HeavyTailed,
}

/// A third of the vault's value is asked for.
#[derive(Clone, Copy, Debug)]
pub struct Run {
    /// It starts at some time in this block interval, counted from activation.
    pub start: i64,
    /// How many block intervals it takes.
    pub blocks: u64,
}

impl Scenario {
    /// Ledgerline's vault and 50 withdrawals a second, on a quiet ledger with this pace.
    pub fn ledgerline(name: &str, block_interval_ms: u64) -> Self {
        Self {
            name: name.into(),
            block_interval_ms,
            random_blocks: false,
            block_vbytes: 1_000_000,
            market: Market::Flat { share: 0.0 },
            estimate_lag: 0,
            reserve: None,
            sponsor: Amount::from_int_btc(SPONSOR_BTC),
            coin_count: 40_000,
            coins: Coins::HeavyTailed,
            withdrawal_rate: 50.0,
            median_withdrawal: 50_000.0,
            deposit_rate: 0.0,
            median_deposit: 1_000_000.0,
            blocks: 40,
            stops_on_time: false,
            handover_at: 12,
            handovers: 1,
            burst: 0,
            is_attacked: false,
            run: None,
        }
    }

    /// Its seed draws a vault, a ledger, a load and a fee market that stays as it is from before the vote on.
    pub(super) fn drawn(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let block_interval_ms = pick(rng, [SECOND_MS, 20 * SECOND_MS, TEN_MINUTES_MS, TEN_MINUTES_MS]);
        let (block_vbytes, per_s) = (pick(rng, [250_000, 1_000_000]), 1e3 / block_interval_ms as f64);
        let rates = pick(rng, [[1, 1], [5, 5], [40, 40], [30, 8], [2, 40], [10, 150]]);
        let coin_count = (2_000.0 * 60_f64.powf(rng.r#gen())) as usize;
        // Payouts take up to three fifths of a block. In a hundred blocks they take out a tenth of the vault at most.
        let withdrawals = block_vbytes as f64 / 35.0 * pick(rng, [0.001, 0.02, 0.25, 0.6]);
        let withdrawals = withdrawals.min(1_000.0 / per_s).min(coin_count as f64);
        Self {
            random_blocks: block_interval_ms == TEN_MINUTES_MS,
            block_vbytes,
            market: Market::Step { share: pick(rng, [0.0, 0.5, 1.0, 1.0]), rates },
            coin_count,
            coins: pick(rng, [Coins::Equal, Coins::HeavyTailed, Coins::HeavyTailed]),
            withdrawal_rate: withdrawals * per_s,
            median_withdrawal: (4_000.0 * coin_count as f64 / withdrawals).min(1e6),
            deposit_rate: pick(rng, [0.0, 0.0, 5.0, 300.0]) * per_s,
            blocks: 84,
            handover_at: 24,
            ..Self::ledgerline(&format!("{DRAWN}-{seed}"), block_interval_ms)
        }
    }

    /// The scenario itself, or a copy for each start of its run.
    pub(super) fn variants(&self) -> impl Iterator<Item = Self> {
        let runs = match self.run {
            Some(run) => RUN_STARTS.map(|start| Some(Run { start, ..run })).to_vec(),
            None => vec![None],
        };
        runs.into_iter().map(|run| Self { run, ..self.clone() })
    }
}

fn pick<T: Copy, const N: usize>(rng: &mut impl Rng, choices: [T; N]) -> T {
    *choices.choose(rng).expect("there is a choice")
}

pub(super) fn all(run_blocks: u64) -> Vec<Scenario> {
    let bitcoin = |name| Scenario { random_blocks: true, ..Scenario::ledgerline(name, TEN_MINUTES_MS) };
    let fourteen_hours = |name| Scenario { blocks: 84, handover_at: 24, ..bitcoin(name) };
    let roomy =
        |name| Scenario { block_vbytes: UNLIMITED_VBYTES, stops_on_time: true, ..fourteen_hours(name) };
    let mut all = vec![
        Scenario { deposit_rate: 2.0, ..Scenario::ledgerline("fast-blocks", SECOND_MS) },
        roomy("slow-blocks"),
        Scenario { deposit_rate: 2.0, ..roomy("slow-deposits") },
        Scenario {
            market: Market::Flat { share: 0.5 },
            withdrawal_rate: 10.0,
            ..fourteen_hours("full-blocks")
        },
    ];
    for (spread, coins) in [("equal", Coins::Equal), ("heavy", Coins::HeavyTailed)] {
        // Ten-minute blocks have no room for 50 withdrawals a second.
        let paces = [("1s", SECOND_MS, 50.0), ("20s", 20 * SECOND_MS, 50.0), ("10m", TEN_MINUTES_MS, 10.0)];
        all.extend(paces.map(|(pace, interval_ms, withdrawal_rate)| Scenario {
            coins,
            withdrawal_rate,
            run: Some(Run { start: 0, blocks: run_blocks }),
            ..Scenario::ledgerline(&format!("run-{spread}-{pace}"), interval_ms)
        }));
    }
    for (shape, market) in [("", Market::Spike), ("-jump", Market::Jump), ("-climb", Market::Climb)] {
        let name = format!("fee-market{shape}");
        let slow = Scenario { name, market, withdrawal_rate: 10.0, ..fourteen_hours("") };
        let fast = [("20s", 20 * SECOND_MS), ("1s", SECOND_MS)].map(|(pace, block_interval_ms)| Scenario {
            name: format!("{}-{pace}", slow.name),
            block_interval_ms,
            random_blocks: false,
            withdrawal_rate: 50.0,
            ..slow.clone()
        });
        all.extend([slow].into_iter().chain(fast));
    }
    // Fewer and larger withdrawals take out about as much as the deposits bring.
    all.push(Scenario {
        withdrawal_rate: 0.05,
        median_withdrawal: 4_000_000.0,
        deposit_rate: 2.0,
        median_deposit: 100_000.0,
        market: Market::Daily,
        blocks: 90 * 144,
        handover_at: 45 * 144,
        ..bitcoin("quarter")
    });
    let reserve = Some(Amount::from_int_btc(20));
    all.push(Scenario {
        reserve,
        withdrawal_rate: 0.05,
        median_withdrawal: 1_000_000.0,
        deposit_rate: 0.05,
        market: Market::Year,
        blocks: 365 * DAY_BLOCKS,
        handover_at: 42 * DAY_BLOCKS,
        handovers: 4,
        ..bitcoin("year")
    });
    // It lasts long enough for what the whales pay back in to season, and be taken out again.
    all.push(Scenario {
        reserve,
        is_attacked: true,
        withdrawal_rate: 0.5,
        deposit_rate: 0.05,
        market: Market::Swell,
        blocks: 2 * DAY_BLOCKS,
        ..fourteen_hours("hostile-clients")
    });
    all.push(Scenario {
        market: Market::Outbid,
        withdrawal_rate: 10.0,
        burst: 100_000,
        ..fourteen_hours("outbid")
    });
    all
}

/// A log-normal factor with a median of 1. Its tail is cut at four standard deviations.
pub(super) fn spread(rng: &mut impl Rng, sigma: f64) -> f64 {
    (sigma * rng.sample::<f64, _>(StandardNormal).min(4.0)).exp()
}

/// Cuts `whole` into `count` log-normal shares of at least `least` each.
pub(super) fn shares(rng: &mut impl Rng, whole: u64, count: usize, sigma: f64, least: u64) -> Vec<u64> {
    let weights: Vec<f64> = (0..count).map(|_| spread(rng, sigma)).collect();
    let unit = (whole - least * count as u64) as f64 / weights.iter().sum::<f64>();
    weights.iter().map(|weight| least + (weight * unit) as u64).collect()
}
