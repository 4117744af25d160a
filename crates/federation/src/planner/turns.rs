//! When the signers will be ready for another payout.
//!
//! Signatures reach the log several turns after they were made, so waiting for them would leave the signers idle. Closing
//! batches by a fixed clock builds a queue whenever a turn outlasts it. So each payout's signatures say where the signers'
//! queue then stood, and we add a usual turn for each payout since. An error thus lasts only until the next signatures.

use serde::{Deserialize, Serialize};

use crate::Uptime;

/// No longer span is believed.
const MAX_MS: u64 = 5_000;
/// A payout is planned this long before it can be signed, which is about a round trip to a quorum across regions.
const NOTICE_MS: u64 = 130;

/// A payout that takes this long has met liars or faults, which no measure of turns foretells.
const TROUBLE_MS: u64 = 1_000;

/// What a member has measured of a payout. Only the closing of batches goes by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// From when its log showed the payout, until it had the signatures.
    pub total_ms: u16,
    /// From the signatures of the payout before until the last answer that waited for those, or 0 if it found no queue.
    pub turn_ms: u16,
    /// How long its Bitcoin node took over the payout.
    pub verdict_ms: u16,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Turns {
    /// When the newest payout would have been signed, if members saw blocks at once.
    signed_at: Uptime,
    /// Whether that took so long that batches must go by signatures on the log alone.
    is_troubled: bool,
    /// What the next turns should take.
    turn_ms: u64,
    /// Moving averages of the turns in a queue, and of the time from planning a payout to its signatures on the log.
    queued_ms: u64,
    age_ms: u64,
}

impl Turns {
    /// The log has taken the signatures of a payout that was planned then.
    pub(crate) fn measured(&mut self, now: Uptime, planned_at: Uptime, timing: Timing) {
        let age_ms = now.since(planned_at);
        let [total_ms, turn_ms, verdict_ms] =
            [timing.total_ms, timing.turn_ms, timing.verdict_ms].map(|ms| MAX_MS.min(ms.into()));
        (self.signed_at, self.is_troubled) = (planned_at + age_ms.min(total_ms), total_ms >= TROUBLE_MS);
        self.queued_ms = match turn_ms {
            // A payout that found no queue says only that turns may have become shorter, and are no longer than it took.
            0 => (self.queued_ms * 15 / 16).min(total_ms + verdict_ms),
            _ => (3 * self.queued_ms + turn_ms).div_ceil(4).max(turn_ms / 2),
        };
        self.turn_ms = self.queued_ms.max(verdict_ms);
        self.age_ms = (3 * self.age_ms + MAX_MS.min(age_ms)) / 4;
    }

    /// Whether a payout of this age should have been signed, so that past turns say nothing of the present.
    pub(super) fn is_overdue(&self, age_ms: u64) -> bool {
        self.is_troubled || age_ms >= self.age_ms * 3 / 2
    }

    /// When to plan a payout behind the unsigned ones, which were planned at these times.
    pub(super) fn due(&self, unsigned: impl Iterator<Item = Uptime>) -> Uptime {
        if self.is_troubled {
            return Uptime(0);
        }
        let last =
            unsigned.fold(self.signed_at, |before, planned_at| (before + self.turn_ms).max(planned_at));
        Uptime((last + self.turn_ms).0.saturating_sub(NOTICE_MS))
    }
}
