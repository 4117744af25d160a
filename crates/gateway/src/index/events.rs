//! Events as `/v1/events` gives them: the state machine's own, each with its place in the log.

use federation::{Event, Position, Timestamp};
use serde::Serialize;

#[derive(Serialize)]
struct Stamped<'a> {
    position: Position,
    index: u32,
    time: Timestamp,
    #[serde(flatten)]
    event: &'a Event,
}

pub(super) fn to_json(position: Position, index: u32, time: Timestamp, event: &Event) -> Vec<u8> {
    serde_json::to_vec(&Stamped { position, index, time, event }).expect("events are plain data")
}
