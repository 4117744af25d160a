//! How long the queue of payouts may grow. The state bounds it by time, and gateways keep to a pace that stays within that bound.
//!
//! Turns are a member's word. So both believe them only as far as the log's own count and ages of unsigned payouts allow.

use super::payout::MAX_UNSIGNED_PAYOUTS;
use crate::{Key, State};

/// What a withdrawal adds to a payout, with the usual mix of addresses.
const PAYMENT_VBYTES: u64 = 35;
/// This many full payouts may always queue. Else a burst that meets slow turns is deferred, though it would lengthen no queue.
const FREE_PAYOUTS: u64 = 5;
/// Beyond its own turn, a busy account's withdrawal may find this long a queue. A shorter one would defer honest bursts.
const BUSY_QUEUE_MS: u64 = 500;
/// The same for any other account's that needs a new batch.
const QUEUE_MS: u64 = 2_000;
/// The pace keeps between this many full payouts unsigned.
const PACED_PAYOUTS: (u64, u64) = (6, MAX_UNSIGNED_PAYOUTS as u64 - 2);

impl State {
    /// The time that the signers need for the unsigned payouts, a turn, and the log's age of a payout that is being signed.
    fn queue_ms(&self) -> (u64, u64, u64) {
        let (due, turn_ms, age_ms) =
            self.turns.forecast(self.vault.unsigned_payouts().map(|flight| flight.planned.planned_at));
        (due.since(self.uptime), turn_ms.min(age_ms), age_ms.max(self.oldest_unsigned_ms()))
    }

    fn oldest_unsigned_ms(&self) -> u64 {
        self.vault.unsigned_payouts().next().map_or(0, |flight| self.uptime.since(flight.planned.planned_at))
    }

    /// Whether the queue is too long for a withdrawal of this account, which `starts` a batch or joins one. That never lasts for
    /// more than two turns after a payout, so a long queue shrinks while acceptance goes on.
    pub(super) fn is_queue_too_long(&self, account: &Key, starts: bool) -> bool {
        let is_busy = self.is_busy(account);
        if !is_busy && !starts {
            return false;
        }
        let whole = self.vault.unsigned_payouts().filter(|flight| flight.planned.part.is_none());
        let (count, vbytes) =
            whole.fold((0, 0), |(count, vbytes), it| (count + 1, vbytes + it.planned.vbytes));
        let (queue_ms, turn_ms, _) = self.queue_ms();
        let is_long = vbytes > FREE_PAYOUTS * self.params.max_vbytes()
            && queue_ms > turn_ms + if is_busy { BUSY_QUEUE_MS } else { QUEUE_MS };
        (is_long || is_busy && count >= MAX_UNSIGNED_PAYOUTS - 1)
            && self.planner.last_close.is_some_and(|last| self.uptime.since(last) < 2 * turn_ms)
    }

    /// The time that the signers need for all that is accepted. No rule depends on it.
    pub fn work_ms(&self) -> u64 {
        self.queue_ms().0 + self.batched().count() as u64 * self.turns.usual_ms() / self.full_payout()
    }

    fn full_payout(&self) -> u64 {
        self.params.max_vbytes() / PAYMENT_VBYTES
    }

    /// How many withdrawals a second all gateways together should pass on, if they want this percentage of what turns have
    /// lately carried. No rule depends on it.
    ///
    /// Turns show only the least that the signers can do: while a needed member lags, each lasts until the next payout comes.
    pub fn pace(&self, percent: u64) -> u64 {
        let ((least, most), per_turn) = (PACED_PAYOUTS, 1_000 * self.full_payout());
        (per_turn * percent / 100 / self.turns.usual_ms().max(1)).clamp(
            least * per_turn / self.queue_ms().2.max(1),
            most * per_turn / self.oldest_unsigned_ms().max(1),
        )
    }
}
