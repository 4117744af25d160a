//! The classic faults, while custodians also amend the federation. Further faults strike around each such vote.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Climate, Fault, Scenario, pick};

impl Scenario {
    /// The same script, in volumes so small that they end by their size every few seconds.
    pub fn with_small_volumes(mut self) -> Self {
        self.params.volume_bytes = 40_000;
        self
    }

    /// The same seed's scenario, with one to four amendments. One seed in three forks the log around the last of them.
    pub fn amendments(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(6);
        let forks = rng.gen_ratio(1, 3);
        let mut scenario = Self::draw_in(seed, |drawn| if forks { Climate::Forked } else { drawn });
        scenario.faults.retain(|(.., fault)| !forks || *fault != Fault::Fork);
        let mut kinds = Fault::CLASSIC.to_vec();
        // Whether operators may leave was drawn with the deep reorganisations in mind that there were then.
        kinds.retain(|fault| fault.suits(scenario.climate) && *fault != Fault::DeepReorg);
        for _ in 0..rng.gen_range(1..=4) {
            scenario.amendments.push((0..rng.gen_range(0..=3)).map(|_| pick(rng, &kinds)).collect());
        }
        scenario.amendments.last_mut().expect("there is one").extend(forks.then_some(Fault::Fork));
        scenario
    }
}
