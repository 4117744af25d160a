//! Fee rates, in the unit that Bitcoin Core counts them in.

use std::{
    fmt,
    ops::{Add, Div},
};

use bitcoin::Amount;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Satoshis per 1,000 virtual bytes. It prints as satoshis per virtual byte. Its sums saturate, since members report it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FeeRate(u64);

impl FeeRate {
    /// This many satoshis per virtual byte.
    pub const fn per_vb(satoshis: u64) -> Self {
        Self(satoshis.saturating_mul(1_000))
    }

    /// This many satoshis per 1,000 virtual bytes.
    pub const fn per_kvb(satoshis: u64) -> Self {
        Self(satoshis)
    }

    /// What a transaction with this fee and size pays, rounded down.
    pub fn paid(fee: Amount, vbytes: u64) -> Self {
        Self(fee.to_sat().saturating_mul(1_000) / vbytes.max(1))
    }

    /// Satoshis per 1,000 virtual bytes.
    pub const fn kvb(self) -> u64 {
        self.0
    }

    /// Satoshis per virtual byte, rounded up.
    pub const fn whole(self) -> u64 {
        self.0.div_ceil(1_000)
    }

    /// The fee for a transaction of this size, rounded up.
    pub fn of(self, vbytes: u64) -> Amount {
        Amount::from_sat(self.0.saturating_mul(vbytes).div_ceil(1_000))
    }
}

impl Add for FeeRate {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl Div<u64> for FeeRate {
    type Output = Self;
    fn div(self, parts: u64) -> Self {
        Self(self.0 / parts)
    }
}

impl fmt::Display for FeeRate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = format!("{}.{:03}", self.0 / 1_000, self.0 % 1_000);
        f.pad(text.trim_end_matches('0').trim_end_matches('.'))
    }
}

/// Parameters give a rate in whole satoshis per virtual byte.
pub(crate) mod whole {
    use super::*;

    pub(crate) fn serialize<S: Serializer>(rate: &FeeRate, to: S) -> Result<S::Ok, S::Error> {
        rate.whole().serialize(to)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<FeeRate, D::Error> {
        u64::deserialize(from).map(FeeRate::per_vb)
    }
}

/// The log gives an unknown rate as 0.
pub(crate) mod or_zero {
    use super::*;

    pub(crate) fn serialize<S: Serializer>(rate: &Option<FeeRate>, to: S) -> Result<S::Ok, S::Error> {
        rate.unwrap_or_default().serialize(to)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<FeeRate>, D::Error> {
        FeeRate::deserialize(from).map(|rate| (rate.0 > 0).then_some(rate))
    }
}
