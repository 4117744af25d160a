//! A coin: an unspent output under one of our keys.

use bitcoin::{Amount, OutPoint};
use serde::{Deserialize, Serialize};

/// An output of ours. Coins sort by amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Coin {
    /// Its value.
    pub amount: Amount,
    /// Where it is.
    pub outpoint: OutPoint,
}

pub(crate) fn value_of(coins: &[Coin]) -> Amount {
    coins.iter().map(|coin| coin.amount).sum()
}
