//! An account as people write it: with a checksum, so that a typo is caught before money is paid to it.

use std::{fmt, str::FromStr};

use bitcoin::bech32::{self, Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use federation::Key;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use utoipa::ToSchema;

/// After the first two bytes of a memo. No Bitcoin network uses it, so no wallet takes an account for an address.
const PREFIX: Hrp = Hrp::parse_unchecked("ll");

/// An account: its key in hex, or the same 32 bytes in bech32m, starting `ll1`. Answers always use hex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ToSchema)]
#[schema(value_type = String, pattern = "^([0-9a-fA-F]{64}|ll1[02-9ac-hj-np-z]{58})$")]
pub struct AccountName(pub Key);

/// Text that names no account.
#[derive(Debug, thiserror::Error)]
#[error("an account is written ll1… or in 64 hex digits, and this one is mistyped or cut short")]
pub struct BadAccountName;

impl AccountName {
    /// Reads only the checksummed form.
    pub fn checked(text: &str) -> Result<Self, BadAccountName> {
        let parsed = CheckedHrpstring::new::<Bech32m>(text).map_err(|_| BadAccountName)?;
        let bytes = parsed.byte_iter().collect::<Vec<_>>().try_into().map_err(|_| BadAccountName)?;
        // Writing it back also checks the prefix and the padding.
        Some(Self(Key(bytes)))
            .filter(|name| name.to_string().eq_ignore_ascii_case(text))
            .ok_or(BadAccountName)
    }

    /// For a field that holds a key, and takes either form.
    pub(super) fn key<'de, D: Deserializer<'de>>(from: D) -> Result<Key, D::Error> {
        Self::deserialize(from).map(|name| name.0)
    }
}

/// The checksummed form.
impl fmt::Display for AccountName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        bech32::encode_to_fmt::<Bech32m, _>(f, PREFIX, &self.0.0).map_err(|_| fmt::Error)
    }
}

/// Either form. Hex may have the `hex:` that [a payee](crate::words::payee) needs.
impl FromStr for AccountName {
    type Err = BadAccountName;
    fn from_str(text: &str) -> Result<Self, BadAccountName> {
        text.strip_prefix("hex:").unwrap_or(text).parse().map(Self).or_else(|_| Self::checked(text))
    }
}

impl Serialize for AccountName {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for AccountName {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        String::deserialize(from)?.parse().map_err(D::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_forms_are_read_and_no_single_typo_passes_the_checksum() {
        let name = AccountName(Key(std::array::from_fn(|byte| byte as u8)));
        let text = name.to_string();
        for form in [text.clone(), text.to_uppercase(), name.0.to_string(), format!("hex:{}", name.0)] {
            assert_eq!(form.parse::<AccountName>().unwrap(), name);
        }
        for (place, wrong) in (0..text.len()).flat_map(|place| ('0'..='z').map(move |c| (place, c))) {
            let typo = format!("{}{wrong}{}", &text[..place], &text[place + 1..]);
            assert!(typo == text || typo.parse::<AccountName>().is_err(), "{typo}");
        }
        let foreign = bech32::encode::<Bech32m>(Hrp::parse_unchecked("bc"), &name.0.0).unwrap();
        assert!(foreign.parse::<AccountName>().is_err());
    }
}
