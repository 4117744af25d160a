//! The profile of a hostile ledger with prices on, where some depositors also ask for what they must not get.

use federation::{FeeRate, Params};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Fault, Scenario, pick};

impl Scenario {
    /// The same seed's hostile ledger, with prices. In half of the seeds the market stands still, so that the checker
    /// knows each price to the satoshi.
    pub fn priced(seed: u64) -> Self {
        let (mut scenario, rng) = (Self::hostile_ledger(seed), &mut ChaCha8Rng::seed_from_u64(seed));
        rng.set_stream(5);
        let params = Params { fee_cover_percent: pick(rng, &[100, 125, 150]), ..scenario.params };
        scenario.params = Params { min_deposit: params.least_min_deposit(), ..params };
        if rng.r#gen() {
            scenario
                .faults
                .retain(|(.., fault)| ![Fault::FeeRise, Fault::Eviction, Fault::Pin].contains(fault));
            if scenario.usual_fee_rate == FeeRate(0) {
                scenario.usual_fee_rate = FeeRate(pick(rng, &[1, 10, 100]));
            }
        }
        scenario
    }
}
