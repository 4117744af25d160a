//! A coin: an unspent output under one of our keys. A deposit is one that someone else has made.

use bitcoin::{Amount, OutPoint, Txid, hashes::Hash};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AddressNumber, Epoch, Height, Key, paged_set::Record};

/// An output of ours. Coins sort by amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Coin {
    /// Its value.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// Where it is.
    #[schema(value_type = String)]
    pub outpoint: OutPoint,
    /// Which of its key's addresses it is at. Events of rules 2 lack this.
    #[serde(default)]
    pub number: AddressNumber,
}

impl Coin {
    /// A coin at a key's own address.
    pub fn new(amount: Amount, outpoint: OutPoint) -> Self {
        Self { amount, outpoint, number: AddressNumber(0) }
    }
}

impl Record<48> for Coin {
    fn to_bytes(self) -> [u8; 48] {
        let mut bytes = [0; 48];
        bytes[..8].copy_from_slice(&self.amount.to_sat().to_le_bytes());
        bytes[8..40].copy_from_slice(self.outpoint.txid.as_byte_array());
        bytes[40..44].copy_from_slice(&self.outpoint.vout.to_le_bytes());
        bytes[44..].copy_from_slice(&self.number.0.to_le_bytes());
        bytes
    }

    fn from_bytes(bytes: &[u8; 48]) -> Self {
        fn at<const N: usize>(bytes: &[u8; 48], start: usize) -> [u8; N] {
            *bytes[start..].first_chunk().expect("each field is within the record")
        }
        Self {
            amount: Amount::from_sat(u64::from_le_bytes(at(bytes, 0))),
            outpoint: OutPoint::new(Txid::from_byte_array(at(bytes, 8)), u32::from_le_bytes(at(bytes, 40))),
            number: AddressNumber(u32::from_le_bytes(at(bytes, 44))),
        }
    }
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
    /// The account in its memo, or its address's owner.
    pub account: Option<Key>,
    /// The epoch of the address that it paid.
    pub epoch: Epoch,
    /// The height of its block.
    pub height: Height,
    /// The number of the address that it paid. Events of rules 2 lack this.
    #[serde(default)]
    pub number: AddressNumber,
}

impl Deposit {
    /// The coin that it made.
    pub fn coin(&self) -> Coin {
        Coin { amount: self.amount, outpoint: self.outpoint, number: self.number }
    }
}

/// The output key of each of these coins under an epoch's key.
pub(crate) fn output_keys<'a>(key: Key, coins: impl IntoIterator<Item = &'a Coin>) -> Vec<Key> {
    let numbers: Vec<_> = coins.into_iter().map(|coin| coin.number).collect();
    key.at_each(&numbers).expect("a ceremony has made the key")
}

pub(crate) fn value_of(coins: &[Coin]) -> Amount {
    coins.iter().map(|coin| coin.amount).sum()
}
