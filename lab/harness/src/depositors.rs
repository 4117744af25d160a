//! Generated depositors, whose keys all follow from one seed.

use federation::{Digest, Key};
use k256::{
    AffinePoint, ProjectivePoint,
    elliptic_curve::{BatchNormalize, PrimeField, point::AffineCoordinates},
};
use rayon::prelude::*;
use secp256k1::{Scalar, SecretKey};
use serde::{Deserialize, Serialize};
use threshold::Secret;

/// The first few depositors are exchanges, which send three requests in ten.
pub const BUSY_ACCOUNTS: u64 = 8;
/// Accounts that one thread derives from one multiplication and one inversion.
const RUN: u64 = 4_096;

/// Depositor `i` has the secret `seed + i`. That makes an account cost a point addition rather than a
/// multiplication. It also lets each of them compute the others' keys, so it is for test money only.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Depositors {
    /// The first depositor's secret key.
    pub seed: Digest,
    /// How many have an opening balance. Later ones have keys too, and get an account with a deposit.
    pub count: u64,
}

impl Depositors {
    /// The key that signs this depositor's requests.
    pub fn secret(&self, index: u64) -> Secret {
        Secret::from_bytes(&self.secret_key(index).secret_bytes()).expect("it was a valid key")
    }

    /// This depositor's account.
    pub fn account(&self, index: u64) -> Key {
        self.secret(index).public().into()
    }

    /// The accounts that have an opening balance, in order.
    pub fn accounts(&self) -> Vec<Key> {
        let run = |run: u64| {
            let first = k256::Scalar::from_repr(self.secret_key(run * RUN).secret_bytes().into());
            let first = ProjectivePoint::GENERATOR * first.expect("it is a key");
            let points = std::iter::successors(Some(first), |point| Some(*point + AffinePoint::GENERATOR));
            let points = Vec::from_iter(points.take(RUN.min(self.count - run * RUN) as usize));
            ProjectivePoint::batch_normalize(points.as_slice()).into_iter().map(|it| Key(it.x().into()))
        };
        (0..self.count.div_ceil(RUN)).into_par_iter().flat_map_iter(run).collect()
    }

    fn secret_key(&self, index: u64) -> SecretKey {
        let mut step = [0; 32];
        step[24..].copy_from_slice(&index.to_be_bytes());
        let step = Scalar::from_be_bytes(step).expect("it is far below the group's order");
        let first = SecretKey::from_slice(&self.seed.0);
        first.and_then(|first| first.add_tweak(&step)).expect("a random seed is far from the group's order")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn added_points_are_the_secrets_accounts() {
        let depositors = Depositors { seed: Digest([7; 32]), count: RUN + 3 };
        let one_by_one: Vec<Key> = (0..depositors.count).map(|index| depositors.account(index)).collect();
        assert_eq!(depositors.accounts(), one_by_one);
    }
}
