//! The replicas are lost, perhaps after they have forked the log, and people cut it.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Climate, Fault, Phase, Scenario, pick};

/// Mostly just after an activation, while two committees confirm.
const PHASES: [Phase; 8] = [
    Phase::Steady,
    Phase::Dealing,
    Phase::Proving,
    Phase::Proving,
    Phase::Grace,
    Phase::Grace,
    Phase::Grace,
    Phase::Sweeping,
];

impl Scenario {
    /// The classic faults, with one to three losses of the log. Fewer than 2t−n signers lie or lose their disks, and all
    /// work must get done in the end.
    pub fn cuts(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(11);
        let mut scenario = Self::draw_in(seed, |_| Climate::Forked);
        scenario.faults.retain(|(.., fault)| *fault != Fault::Fork);
        for _ in 0..rng.gen_range(1..=3) {
            let time = rng.gen_range(0..scenario.committees.len() - 1);
            scenario.faults.push((pick(rng, &PHASES), time, Fault::LostLog));
        }
        // Here operators would go by a retirement that is not confirmed.
        Self { operators_leave: false, withdrawals_per_s: pick(rng, &[1.0, 3.0, 8.0]), ..scenario }
    }
}
