//! Where a node runs, by its own card: its address, and who hosts it.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

/// Whether a text has 1 to `max_len` letters, digits and these signs.
pub(crate) fn is_plain(text: &str, max_len: usize, signs: &[u8]) -> bool {
    (1..=max_len).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || signs.contains(&byte))
}

/// Whatever can fail as one: a hosting company, or one of its regions. It is in lower case, so that equal names compare equal.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String")]
pub struct Provider(pub(crate) String);

/// A text that names no provider.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the provider {0:?} must be 1 to 32 small letters, digits, dots or dashes")]
pub struct BadProvider(String);

impl TryFrom<String> for Provider {
    type Error = BadProvider;

    fn try_from(name: String) -> Result<Self, BadProvider> {
        let is_sound = is_plain(&name, 32, b"-.") && name == name.to_ascii_lowercase();
        if is_sound { Ok(Self(name)) } else { Err(BadProvider(name.chars().take(40).collect())) }
    }
}

/// Reads a name as people type it: `Acme  Cloud` and `acme_cloud` are both `acme-cloud`.
impl FromStr for Provider {
    type Err = BadProvider;

    fn from_str(text: &str) -> Result<Self, BadProvider> {
        let text = text.to_ascii_lowercase().replace(['_', '-'], " ");
        Vec::from_iter(text.split_whitespace()).join("-").try_into()
    }
}

impl fmt::Display for Provider {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// An address with its provider, as `host:port@provider`.
pub fn place(address: &str, provider: Option<&Provider>) -> String {
    provider.map_or(address.into(), |provider| format!("{address}@{provider}"))
}

/// Undoes [`place`]. What is no provider stays in the address, which is then no sound one.
pub(crate) fn split(place: &str) -> (String, Option<Provider>) {
    match place.rsplit_once('@').map(|(address, name)| (address, name.to_owned().try_into())) {
        Some((address, Ok(provider))) => (address.into(), Some(provider)),
        _ => (place.into(), None),
    }
}

/// A card's `provider` is a field in text. In bytes it follows an address, so that cards without one keep their encoding,
/// which signatures, motions' ids and namespaces cover.
macro_rules! encode_provider_after {
    ($card:ty, $address:ident) => {
        impl Serialize for $card {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() || self.provider.is_none() {
                    return Self::serialize(self, to);
                }
                let $address = $crate::place::place(&self.$address, self.provider.as_ref());
                Self::serialize(&Self { $address, provider: None, ..self.clone() }, to)
            }
        }

        impl<'de> Deserialize<'de> for $card {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                let (is_text, mut card) = (from.is_human_readable(), Self::deserialize(from)?);
                if !is_text {
                    (card.$address, card.provider) = $crate::place::split(&card.$address);
                }
                Ok(card)
            }
        }
    };
}

pub(crate) use encode_provider_after;

pub(crate) fn only_in_text<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Provider>, D::Error> {
    if from.is_human_readable() { Option::deserialize(from) } else { Ok(None) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_has_one_spelling_and_no_markup() {
        for typed in ["Acme Cloud", " acme \t cloud ", "ACME_cloud", "acme - cloud"] {
            assert_eq!(typed.parse(), Ok(Provider("acme-cloud".into())));
        }
        for typed in ["", " ", "<b>x</b>", "a@b", "a,b", "=1+1", "bücher", "\u{1b}[2J", &"x".repeat(33)] {
            assert!(typed.parse::<Provider>().is_err(), "{typed}");
        }
        assert!(Provider::try_from("Acme".to_owned()).is_err());
    }
}
