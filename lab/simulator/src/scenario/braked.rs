//! The classic faults, while accounts transfer, the outflow limit is tight, and members pause and unpause.

use federation::{Amount, Params};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::{Scenario, pick};

impl Scenario {
    /// The same seed's scenario, with a limit that the load runs into.
    pub fn braked(seed: u64) -> Self {
        Self::draw(seed).with_brake()
    }

    pub(super) fn with_brake(self) -> Self {
        let (rng, scenario) = (&mut ChaCha8Rng::seed_from_u64(self.seed), self);
        rng.set_stream(7);
        let params = Params {
            outflow_limit: Amount::from_sat(pick(rng, &[200_000, 1_000_000, 3_000_000])),
            outflow_window_s: pick(rng, &[2, 10, 30]),
            // What the limit or a pause holds up for longer is given up.
            request_lifetime_s: 60,
            ..scenario.params
        };
        Self { params, withdrawals_per_s: scenario.withdrawals_per_s.max(3.0), ..scenario }
    }

    pub(crate) fn is_braked(&self) -> bool {
        self.params.outflow_limit > Amount::ZERO
    }
}
