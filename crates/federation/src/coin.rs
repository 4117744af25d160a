//! A coin: an unspent output under one of our keys. A deposit is one that someone else has made.

use bitcoin::{Amount, OutPoint};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Epoch, Height, Key};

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

/// A payment to one of our addresses, in a settled block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = SettledDeposit)]
pub struct Deposit {
    /// Its name, for good.
    #[schema(value_type = String)]
    pub outpoint: OutPoint,
    /// Its value.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// What the reserve has taken of that. A held one whose coin is kept apart pays when it is released.
    #[schema(value_type = u64)]
    pub fee: Amount,
    /// The account in its memo.
    pub account: Option<Key>,
    /// The epoch of the address that it paid.
    pub epoch: Epoch,
    /// The height of its block.
    pub height: Height,
}

pub(crate) fn value_of(coins: &[Coin]) -> Amount {
    coins.iter().map(|coin| coin.amount).sum()
}
