//! The profile of a hostile ledger: healthy, honest members, and everything that outsiders can do to them.

use federation::{Amount, FeeRate, Params, committee::least_threshold};
use harness::hostile::BLOCK_VBYTES;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Climate, Fault, Lineup, Phase, Scenario, pick, seasoned};

/// The load lasts about this many blocks, which is one handover or a little more.
const LOAD_BLOCKS: f64 = 25.0;

impl Scenario {
    /// The scenario of a seed on a hostile ledger. It is also held to [`harness::hostile::Guarantee`]s.
    pub fn hostile_ledger(seed: u64) -> Self {
        let (usual, rng) = (Self::draw(seed), &mut ChaCha8Rng::seed_from_u64(seed));
        rng.set_stream(2);
        let usual_params = seasoned(usual.params.clone(), pick(rng, &[2, 1, 3, 6]));
        let params = Params {
            block_interval_ms: pick(rng, &[2_000, 2_000, 3_000, 20_000]),
            block_vbytes: BLOCK_VBYTES,
            ..usual_params
        };
        // A request waits for coins as long as `genesis assemble` would have it at this pace.
        let params = Params { liquidity_patience_ms: params.clone().paced().liquidity_patience_ms, ..params };
        let committees = draw_committees(rng);
        let max_orders = pick(rng, &[40, 80, 160]);
        let faults = draw_faults(committees.len() - 1, rng);
        let scenario = Self {
            climate: Climate::Tolerable,
            is_ledger_hostile: true,
            corrupt: Vec::new(),
            operators_leave: faults.iter().all(|(.., fault)| *fault != Fault::LostDeposits),
            coins: 40,
            reserve: Amount::from_int_btc(3),
            withdrawals_per_s: max_orders as f64 / LOAD_BLOCKS / (params.block_interval_ms as f64 / 1_000.0),
            max_orders,
            committees,
            faults,
            params,
            ..usual
        };
        if rng.gen_ratio(1, 8) { scenario.lean() } else { scenario }
    }

    /// The same with the default patience, which is then how long a payout may take to be mined.
    pub fn patient_ledger(seed: u64) -> Self {
        let hostile = Self::hostile_ledger(seed);
        let fee_patience_blocks = Params::default().fee_patience_blocks;
        Self { params: Params { fee_patience_blocks, ..hostile.params }, ..hostile }
    }

    /// Fees are high from the start, and the reserve pays for the handover but not for all the dust that comes.
    fn lean(mut self) -> Self {
        self.committees.truncate(2);
        Self {
            params: Params { withdrawal_fee: Amount::from_sat(10_000), pool_coins: 20, ..self.params },
            faults: vec![(Phase::Steady, 0, Fault::Dust), (Phase::Dealing, 0, Fault::Dust)],
            usual_fee_rate: FeeRate::per_vb(20),
            reserve: Amount::from_sat(300_000),
            max_orders: 20,
            ..self
        }
    }
}

/// Mostly with no member in common, so that a split leaves each a quorum.
fn draw_committees(rng: &mut impl Rng) -> Vec<Lineup> {
    let size = pick(rng, &[4, 4, 4, 5]);
    let replaced = pick(rng, &[1, size, size]);
    let lineup = |epoch: usize| Lineup {
        members: (epoch * replaced..).take(size).collect(),
        threshold: least_threshold(size),
        lenient: true,
        hasty: false,
    };
    (0..=pick(rng, &[1, 1, 2])).map(lineup).collect()
}

fn draw_faults(handovers: usize, rng: &mut impl Rng) -> Vec<(Phase, usize, Fault)> {
    const PHASES: [Phase; 6] =
        [Phase::Steady, Phase::Dealing, Phase::Proving, Phase::Grace, Phase::Grace, Phase::Sweeping];
    let count = rng.gen_range(2..=8);
    let draw = |_| (pick(rng, &PHASES), rng.gen_range(0..handovers), pick(rng, &Fault::HOSTILE_LEDGER));
    (0..count).map(draw).collect()
}
