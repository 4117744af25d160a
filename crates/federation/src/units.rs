//! Numbers and names that must not be mistaken for one another.

use std::{cmp::Ordering, fmt, ops::Add, str::FromStr};

use bitcoin::{
    ScriptBuf, WitnessProgram, WitnessVersion,
    secp256k1::{XOnlyPublicKey, schnorr::Signature},
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

macro_rules! number {
    ($($(#[$doc:meta])* $name:ident;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[derive(ToSchema)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        /// Saturates, since some of these numbers are reported from outside.
        impl Add<u64> for $name {
            type Output = Self;
            fn add(self, step: u64) -> Self {
                Self(self.0.saturating_add(step))
            }
        }

        impl $name {
            /// How far this is past `earlier`, or 0.
            pub fn since(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

number! {
    /// One activated key and its committee. An aborted ceremony uses up no epoch.
    Epoch;
    /// Counts ceremonies from 0, aborted ones too.
    CeremonyId;
    /// Counts, from 0, the keys that ever reached proving. All of them are watched for ever.
    KeyId;
    /// The height of a block of the log. Position 0 is genesis.
    Position;
    /// How many cuts the log has had.
    Term;
    /// The height of a block of the ledger.
    Height;
    /// A withdrawal's place in acceptance order, from 0.
    Sequence;
    /// A transaction's place in planning order, from 0.
    PlanNumber;
    /// The log's wall clock, in Unix milliseconds. Expiry uses it.
    Timestamp;
    /// The log's running time in milliseconds, which stands still while the log does. Deadlines use it.
    Uptime;
}

macro_rules! bytes32 {
    ($($(#[$doc:meta])* $name:ident;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, Hash, ToSchema)]
        #[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
        pub struct $name(pub [u8; 32]);

        /// The order of the bytes. The first eight nearly always decide it, without a call to `memcmp`.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                let head = |name: &Self| u64::from_be_bytes(name.0.as_chunks().0[0]);
                head(self).cmp(&head(other)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $name {
            type Err = hex::FromHexError;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { hex::serialize(self.0, to) } else { self.0.serialize(to) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() { hex::deserialize(from) } else { Deserialize::deserialize(from) }
                    .map(Self)
            }
        }
    )*};
}

bytes32! {
    /// A SHA-256 hash.
    Digest;
    /// A BIP 340 public key: an account, a member's key, or the key in an address. It is parsed only when used.
    Key;
}

/// The first half of the hash of a block of the log. Every report carries one, and only a second preimage could forge it.
pub type BlockName = [u8; 16];

impl Digest {
    /// The tagged hash of a value's canonical bytes.
    pub fn of(tag: &str, value: &impl Serialize) -> Self {
        Self(threshold::tagged_hash(tag, &[&crate::encode(value)]))
    }
}

impl Key {
    /// The curve point, if these bytes are one.
    pub fn point(&self) -> Option<XOnlyPublicKey> {
        XOnlyPublicKey::from_slice(&self.0).ok()
    }

    /// Whether this key signed `message`.
    pub fn signed(&self, message: &Digest, signature: &Signature) -> bool {
        self.point().is_some_and(|point| threshold::verify(&point, &message.0, signature))
    }

    /// The taproot output script with this as its output key.
    pub fn script(&self) -> ScriptBuf {
        let program = WitnessProgram::new(WitnessVersion::V1, &self.0).expect("32 bytes are a valid program");
        ScriptBuf::new_witness_program(&program)
    }
}

impl From<XOnlyPublicKey> for Key {
    fn from(point: XOnlyPublicKey) -> Self {
        Self(point.serialize())
    }
}

/// The lower median. While fewer than half of the values are lies, it lies between two honest ones.
pub(crate) fn median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    values.get(values.len().checked_sub(1)? / 2).copied()
}

/// Names one snapshot. As text it is `position-bytes-digest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Checkpoint {
    /// The last block that it reflects.
    pub position: Position,
    /// Its length, which bounds what a liar can make a node download.
    pub bytes: u64,
    /// Its SHA-256 hash.
    pub digest: Digest,
}

/// Text that does not name a checkpoint.
#[derive(Debug, thiserror::Error)]
#[error("a checkpoint is written position-bytes-digest")]
pub struct BadCheckpoint;

impl fmt::Display for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.position, self.bytes, self.digest)
    }
}

impl FromStr for Checkpoint {
    type Err = BadCheckpoint;
    fn from_str(text: &str) -> Result<Self, BadCheckpoint> {
        let parse = || {
            let (position, rest) = text.split_once('-')?;
            let (bytes, digest) = rest.split_once('-')?;
            let position = Position(position.parse().ok()?);
            Some(Self { position, bytes: bytes.parse().ok()?, digest: digest.parse().ok()? })
        };
        parse().ok_or(BadCheckpoint)
    }
}
