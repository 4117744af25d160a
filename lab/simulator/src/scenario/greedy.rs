//! The greedy profile: nothing fails, but one member and one account sign all that they can, until that member is voted out.

use federation::{Params, committee::least_threshold};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Climate, Lineup, Scenario, pick};

impl Scenario {
    /// The scenario of a seed with a greedy member and account. No ceremony may abort, and no honest request be refused.
    pub fn greedy(seed: u64) -> Self {
        let (usual, rng) = (Self::draw(seed), &mut ChaCha8Rng::seed_from_u64(seed));
        rng.set_stream(4);
        let (size, handovers, replaced) =
            (pick(rng, &[4, 4, 5, 7]), pick(rng, &[1, 2]), pick(rng, &[0, 1, 3]));
        // The greedy member is 0. It comes last, so that no vote needs its custodian.
        let lineup = |epoch: usize| {
            let honest = (1 + epoch * replaced..).take(if epoch < handovers { size - 1 } else { size });
            let members = honest.chain((epoch < handovers).then_some(0)).collect();
            Lineup { members, threshold: least_threshold(size), lenient: true, hasty: false }
        };
        Self {
            climate: Climate::Tolerable,
            // With coins enough, and time to wait for them, nothing gives a reason to refuse an honest request.
            params: Params { liquidity_patience_ms: 60_000, ..usual.params },
            coins: 40,
            committees: (0..=handovers).map(lineup).collect(),
            corrupt: vec![0],
            has_born_liars: rng.gen_bool(0.5),
            plot: Vec::new(),
            faults: Vec::new(),
            is_greedy: true,
            ..usual
        }
    }
}
