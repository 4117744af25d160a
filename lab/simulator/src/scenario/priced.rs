//! The profile of a hostile ledger with other prices, and often a market that stands still.

use federation::FeeRate;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Fault, Scenario, pick, priced};

impl Scenario {
    /// The same seed's hostile ledger, with a price that is drawn. In half of the seeds the market stands still, so that the checker
    /// knows each price to the satoshi.
    pub fn priced(seed: u64) -> Self {
        let (mut scenario, rng) = (Self::hostile_ledger(seed), &mut ChaCha8Rng::seed_from_u64(seed));
        rng.set_stream(5);
        scenario.params = priced(scenario.params, pick(rng, &[100, 125, 150]));
        if rng.r#gen() {
            scenario
                .faults
                .retain(|(.., fault)| ![Fault::FeeRise, Fault::Eviction, Fault::Pin].contains(fault));
            if scenario.usual_fee_rate == FeeRate::per_vb(0) {
                scenario.usual_fee_rate = FeeRate::per_vb(pick(rng, &[1, 10, 100]));
            }
        }
        scenario
    }
}
