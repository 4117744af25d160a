//! Where a wiped node may get a snapshot, and what its operator vouches for. `snapshots/fetch.rs` acts on it.

use federation::{Checkpoint, Key};
use serde::{Deserialize, Serialize};

/// Where a wiped node may get a snapshot, and why it may believe it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recovery {
    /// Replicas' metrics addresses, as `http://host:port`. They are not trusted.
    pub sources: Vec<String>,
    /// What the operator vouches for.
    pub trust: Trust,
}

/// Whose signatures make a wiped node believe a snapshot. None is believed without a threshold of them on the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Trust {
    /// Epoch 0's committee, and whoever the certified log shows to have succeeded it. The node reads the whole
    /// log, but checks only the entries that change the committee.
    Founders,
    /// The same, but the log must have activated this key, and before the snapshot.
    GroupKey(Key),
    /// The same as `Founders`, but only for this one snapshot.
    Checkpoint(#[serde(with = "as_text")] Checkpoint),
    /// The holders of the key that is active today, for this one snapshot. The log before it is not read.
    Recent {
        /// The snapshot.
        #[serde(with = "as_text")]
        checkpoint: Checkpoint,
        /// The key that the operator knows to be the active one.
        group_key: Key,
    },
}

mod as_text {
    use serde::{Deserializer, Serializer, de::Error};

    use super::{Checkpoint, Deserialize};

    pub fn serialize<S: Serializer>(checkpoint: &Checkpoint, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(checkpoint)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Checkpoint, D::Error> {
        String::deserialize(from)?.parse().map_err(Error::custom)
    }
}

impl Recovery {
    /// Recovery under [`Trust::Founders`], which never goes out of date.
    pub fn from_founding(sources: Vec<String>) -> Self {
        Self { sources, trust: Trust::Founders }
    }
}
