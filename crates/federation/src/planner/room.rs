//! How many withdrawals the signers' turns have room for. No rule depends on this: gateways hold the rest back, so that
//! the queue of payouts stays about a turn long, and those that wait can still be put in a fair order.

use super::{
    payout::{MAX_PACED_PAYOUTS, MAX_UNSIGNED_PAYOUTS, MAX_UNSIGNED_TURNS},
    turns::TROUBLE_MS,
};
use crate::State;

/// What a withdrawal adds to a payout, with the usual mix of addresses.
const PAYMENT_VBYTES: u64 = 35;
/// Requests come this much before their turn needs them, since blocks are uneven.
const SLACK_MS: u64 = 50;
/// Time for which the signers have lacked a payout makes more room, up to this.
const IDLE_MS: u64 = 130;

/// Gateways hear of the queue a trip late. If they made up all of an error at once, it would swing (journal 195).
fn damped(ms: u64) -> u64 {
    ms * 2 / 5
}

/// What the signers can take, from all gateways together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// How many withdrawals should be on their way to the log now.
    pub places: u64,
    /// How many are paid in a second, if every payout is full.
    pub per_s: u64,
}

impl State {
    /// The room for withdrawals that take `trip_ms` from a gateway until it has read their block.
    pub fn room(&self, trip_ms: u64) -> Room {
        let unsigned = Vec::from_iter(self.vault.unsigned_payouts().map(|flight| flight.planned.planned_at));
        let (due, turn_ms, age_ms) = self.turns.forecast(unsigned.iter().copied());
        let oldest_ms = unsigned.first().map_or(0, |at| self.uptime.since(*at));
        let (turn_ms, age_ms) = (turn_ms.min(age_ms).max(1), age_ms.max(oldest_ms).max(trip_ms).max(1));
        let (payout, count) = (self.params.max_vbytes() / PAYMENT_VBYTES, unsigned.len() as u64);

        // A trip's worth keeps the queue as it is, and it should be a turn long. The open batch is a part of it.
        let batched = self.batched().count() as u64;
        let queue_ms = (due + IDLE_MS).since(self.uptime) + batched * turn_ms / payout;
        let lead_ms = (trip_ms + damped(IDLE_MS + SLACK_MS + turn_ms)).saturating_sub(damped(queue_ms));
        let left = payout * count * (age_ms - trip_ms) / age_ms;
        let by_count = |most: usize| (payout * (most as u64 + 1)).saturating_sub(left + batched);
        // A member can overstate a turn. While the log itself shows prompt signatures, that is not believed. And a slow turn
        // takes as long for an empty payout as for a full one, so the batch behind the usual two may always fill.
        let least = by_count(if age_ms < TROUBLE_MS { MAX_PACED_PAYOUTS - 1 } else { MAX_UNSIGNED_TURNS });
        let places = (payout * lead_ms / turn_ms).clamp(least, by_count(MAX_UNSIGNED_PAYOUTS));
        Room { places, per_s: payout * 1_000 / turn_ms }
    }
}
