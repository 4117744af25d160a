//! A coin: an unspent output under one of our keys.

use bitcoin::{Amount, OutPoint};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// An output of ours. Coins sort by amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Coin {
    /// Its value.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// Where it is.
    #[schema(value_type = String)]
    pub outpoint: OutPoint,
}

pub(crate) fn value_of(coins: &[Coin]) -> Amount {
    coins.iter().map(|coin| coin.amount).sum()
}
