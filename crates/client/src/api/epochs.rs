//! An epoch as the outside sees it. The gateway and the audit print this same type.

use federation::{
    Epoch, Height, Key, Position, State, Timestamp,
    bequests::KeyState,
    epochs::{EpochRecord, EpochState},
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One activated key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EpochView {
    /// Its number, from 0.
    pub epoch: Epoch,
    /// `active`, `grace`, `sweeping` or `retired`.
    pub state: EpochState,
    /// Its members' names, in the order of their shares.
    pub members: Vec<String>,
    /// How many of them it takes to sign.
    pub threshold: u16,
    /// The x-only key in the address.
    pub group_key: Key,
    /// Its deposit address.
    pub address: String,
    /// The position of the log at which it was activated.
    pub activated_at: Position,
    /// The last ledger block in which deposits to it are credited. Null while it is active. It can rise while the state
    /// is `grace`, and never falls.
    #[schema(required)]
    pub last_grace_height: Option<Height>,
    /// When it was activated, in Unix milliseconds.
    pub activated_time: Timestamp,
    /// When it retired.
    pub retired_time: Option<Timestamp>,
    /// Who can sign for its key.
    pub key_state: KeyState,
    /// The epoch whose members hold the key's shares now. Null once it is forfeited.
    pub holders: Option<Epoch>,
}

impl EpochView {
    /// Every activated epoch, oldest first.
    pub fn all(state: &State) -> Vec<Self> {
        state.epochs().map(|record| Self::of(state, record)).collect()
    }

    /// One of them.
    pub fn of(state: &State, record: &EpochRecord) -> Self {
        let key_state = state.key_state(record.epoch);
        Self {
            epoch: record.epoch,
            state: state.epoch_state(record),
            members: record.committee.members.iter().map(|card| card.name.clone()).collect(),
            threshold: record.committee.threshold,
            group_key: record.group_key,
            address: state.address(&record.group_key).to_string(),
            activated_at: record.activated_at,
            last_grace_height: record.last_grace_height,
            activated_time: record.activated_time,
            retired_time: record.retired_time,
            key_state,
            holders: (key_state != KeyState::Forfeited).then(|| state.holders(record.epoch).epoch),
        }
    }
}
