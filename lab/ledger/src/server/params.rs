//! A call's parameters, by position or by name, with Core's errors for bad ones.

use std::fmt;
use std::marker::PhantomData;
use std::str::FromStr;
use std::sync::Arc;

use bitcoin::Amount;
use chain::{RpcError, code};
use serde::de::{self, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::model::Tx;

/// Longer input is not worked on by a thread that other requests are waiting for.
const MAX_INLINE_BYTES: usize = 128 << 10;
/// Errors quote the input, but not at any length.
const MAX_MESSAGE_CHARS: usize = 300;

/// An error of Core's, with its message cut to a bounded length.
pub fn error(code: i32, message: impl fmt::Display) -> RpcError {
    RpcError { code, message: message.to_string().chars().take(MAX_MESSAGE_CHARS).collect() }
}

/// Runs `work`, whose time is in proportion to `bytes`. Long work first hands this thread's other tasks to another.
pub fn block_if_long<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    if bytes <= MAX_INLINE_BYTES { work() } else { tokio::task::block_in_place(work) }
}

pub fn parse<'a, T: Deserialize<'a>>(json: &'a [u8]) -> serde_json::Result<T> {
    block_if_long(json.len(), || serde_json::from_slice(json))
}

pub fn transaction(hex: &str) -> Option<Arc<Tx>> {
    let bytes = const_hex::decode(hex).ok().filter(|_| !hex.starts_with("0x"))?;
    block_if_long(hex.len(), || Tx::decode(&bytes).ok())
}

/// A txid or a block hash.
pub fn hash<T: FromStr>(name: &str, hex: &str) -> Result<T, RpcError> {
    hex.parse().map_err(|_| {
        let problem = match hex.len() {
            64 => format!("{name} must be hexadecimal string (not '{hex}')"),
            length => format!("{name} must be of length 64 (not {length}, for '{hex}')"),
        };
        error(code::INVALID_PARAMETER, problem)
    })
}

/// The parameters of one call. A null counts as left out.
pub struct Params<'a> {
    names: &'static [&'static str],
    values: Vec<Option<&'a RawValue>>,
}

impl<'a> Params<'a> {
    /// `names` lists all that the method takes, in order.
    pub fn new(json: Option<&'a RawValue>, names: &'static [&'static str]) -> Result<Self, RpcError> {
        let json = json.map_or("[]", RawValue::get);
        let code = match json.bytes().next() {
            Some(b'[') => code::MISC,
            Some(b'{') => code::INVALID_PARAMETER,
            _ => return Err(error(code::INVALID_REQUEST, "Params must be an array or object")),
        };
        let empty = Self { names, values: vec![None; names.len()] };
        block_if_long(json.len(), || serde_json::Deserializer::from_str(json).deserialize_any(empty))
            .map_err(|problem| error(code, problem))
    }

    pub fn optional<T: Deserialize<'a>>(&self, name: &str) -> Result<Option<T>, RpcError> {
        let position =
            self.names.iter().position(|known| *known == name).expect("the method lists this name");
        let value = self.values[position].map(|json| parse(json.get().as_bytes())).transpose();
        value.map_err(|problem| error(code::TYPE, format!("Wrong type passed for {name}: {problem}")))
    }

    pub fn required<T: Deserialize<'a>>(&self, name: &str) -> Result<T, RpcError> {
        self.optional(name)?.ok_or_else(|| error(code::MISC, format!("Missing parameter {name}")))
    }

    pub fn hash<T: FromStr>(&self, name: &str) -> Result<T, RpcError> {
        hash(name, &self.required::<String>(name)?)
    }

    /// An amount in bitcoin, as a number or a string.
    pub fn amount(&self, name: &str) -> Result<Option<Amount>, RpcError> {
        let convert = |json: &RawValue| {
            let amount = json.get().trim_matches('"').parse().ok().and_then(|btc| Amount::from_btc(btc).ok());
            amount
                .filter(|amount| *amount <= Amount::MAX_MONEY)
                .ok_or_else(|| error(code::TYPE, "Invalid amount"))
        };
        self.optional(name)?.map(convert).transpose()
    }
}

impl<'a> Visitor<'a> for Params<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("parameters")
    }

    fn visit_seq<A: SeqAccess<'a>>(mut self, mut list: A) -> Result<Self, A::Error> {
        for value in &mut self.values {
            *value = list.next_element()?.flatten();
        }
        match list.next_element::<IgnoredAny>()? {
            Some(_) => Err(de::Error::custom(format!("Too many parameters; it takes {:?}", self.names))),
            None => Ok(self),
        }
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some((name, value)) = map.next_entry::<String, _>()? {
            let position = self.names.iter().position(|known| *known == name);
            self.values
                [position.ok_or_else(|| de::Error::custom(format!("Unknown named parameter {name}")))?] =
                value;
        }
        Ok(self)
    }
}

/// A list that is refused as soon as it is too long, before it has taken the memory.
pub struct AtMost<T, const MAX: usize>(pub Vec<T>);

impl<'de, T: Deserialize<'de>, const MAX: usize> Deserialize<'de> for AtMost<T, MAX> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        struct Items<T, const MAX: usize>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>, const MAX: usize> Visitor<'de> for Items<T, MAX> {
            type Value = Vec<T>;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                write!(f, "an array of at most {MAX} items")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<T>, A::Error> {
                let mut items = Vec::new();
                while let Some(item) = list.next_element()? {
                    if items.len() == MAX {
                        return Err(de::Error::invalid_length(MAX + 1, &self));
                    }
                    items.push(item);
                }
                Ok(items)
            }
        }

        input.deserialize_seq(Items::<T, MAX>(PhantomData)).map(Self)
    }
}
