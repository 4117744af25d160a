//! What goes into nonces beside randomness, so that a weak generator alone does not give a share away.

use std::sync::Arc;

use federation::Position;
use rand::{CryptoRng, RngCore};
use threshold::{
    Secret,
    signing::{self, PublicNonce, SecretNonce},
};

use crate::Time;

/// The salt of one job's nonces.
pub struct Salt {
    secret: Option<Arc<Secret>>,
    /// The job's number in this process. The log's position and our clock tell most processes apart.
    label: [u64; 3],
}

impl Salt {
    pub(crate) fn nonces(
        self,
        count: usize,
        rng: &mut (impl RngCore + CryptoRng),
    ) -> (Vec<SecretNonce>, Vec<PublicNonce>) {
        match self.secret {
            Some(secret) => {
                signing::hedged_nonces(count, &secret, self.label.map(u64::to_be_bytes).as_flattened(), rng)
            }
            None => signing::nonces(count, rng),
        }
    }
}

/// Gives each job another salt.
#[derive(Default)]
pub(crate) struct Salts {
    /// Our newest encryption key. A key file always has one.
    pub secret: Option<Arc<Secret>>,
    given: u64,
}

impl Salts {
    pub fn next(&mut self, position: Position, now: Time) -> Salt {
        self.given += 1;
        Salt { secret: self.secret.clone(), label: [self.given, position.0, now.as_nanos() as u64] }
    }
}
