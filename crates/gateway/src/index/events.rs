//! Events as the index keeps them, and as `/v1/events` gives them: the state machine's own, each with its place in the log.
//!
//! A withdrawal appears in four events, and its payout in three. Each is kept once, and the events are put together from that.

use std::ops::Range;

use federation::{Position, Timestamp};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Snapshot, records::Decision};

/// Which event of which block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Place {
    pub position: Position,
    pub index: u32,
}

impl Place {
    /// No block has this many events.
    const INDEX_BITS: u32 = 24;

    /// After every event of this block.
    pub fn end_of(position: Position) -> Self {
        Self { position, index: (1 << Self::INDEX_BITS) - 1 }
    }

    /// One number, in the same order. It is the same at every gateway, wherever that one's history begins.
    pub fn number(self) -> u64 {
        self.position.0.saturating_mul(1 << Self::INDEX_BITS) | u64::from(self.index)
    }

    pub fn of_number(number: u64) -> Self {
        let index = (number % (1 << Self::INDEX_BITS)) as u32;
        Self { position: Position(number >> Self::INDEX_BITS), index }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Stored {
    Decided(Decision),
    /// Any other event. If `payments` has any sequence numbers, its JSON lacks the transaction that pays them.
    Other {
        time: Timestamp,
        json: String,
        payments: Range<u64>,
    },
}

impl Stored {
    /// `index` has what was left out.
    pub fn into_json(self, place: Place, index: &Snapshot) -> String {
        let parts = |sequence| index.parts(sequence).count().max(1) as u64;
        let (time, mut json) = match self {
            Self::Decided(decision) => (decision.time, json!(decision.into_event(parts))),
            Self::Other { time, json, payments } => {
                let mut json: Value = json.parse().expect("the store holds only what we wrote");
                if !payments.is_empty() {
                    json["transaction"] = index.transaction(payments);
                }
                (time, json)
            }
        };
        json["position"] = json!(place.position);
        json["index"] = json!(place.index);
        json["time"] = json!(time);
        json.to_string()
    }
}
