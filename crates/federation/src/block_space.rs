//! How much of the ledger's blocks payouts may take, and whose.
//!
//! Payouts outbid sweeps, so only acceptance can leave room for a handover. And room comes back only as blocks do, which
//! on Bitcoin is too seldom to wait for. So **the last of the room is sold, at a price that doubles with each step.** For a busy
//! account that is the last sixteenth but one, and for the others the last. One account thus raises nobody's price, and a
//! crowd only by paying it. Nothing is sold before blocks are full anyway, so no price leaves them empty.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{
    Key, PlanNumber, Purpose, Request, State,
    outflow::{Prefix, prefix},
    prices::MAX_PRIORITY,
    vault::Flight,
};

/// Bounds the state while the ledger takes payouts but mines none.
const MAX_UNSETTLED: u64 = 500_000;
/// P4: unsettled payouts fill at most this share of `fee_patience_blocks` blocks, so the ledger can mine them in time.
const BLOCK_SHARE_PERCENT: u64 = 66;
/// A sixteenth of each limit has a step for each priority.
const STEPS: u64 = 16 * MAX_PRIORITY as u64;
/// An account is busy if it has [`BUSY_FROM`] withdrawals in this run of so many sequence numbers and the one before.
const RUN: u64 = 2_048;
const BUSY_FROM: u32 = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct BlockSpace {
    /// Each account's withdrawals in this run.
    #[serde(deserialize_with = "crate::decode_map")]
    current: OrdMap<Prefix, u32>,
    #[serde(deserialize_with = "crate::decode_map")]
    previous: OrdMap<Prefix, u32>,
    /// How far the fullest limit is beyond its seven eighths.
    steps: u8,
}

impl BlockSpace {
    pub(crate) fn count(&mut self, account: &Key, sequence: u64) {
        if sequence.is_multiple_of(RUN) {
            self.previous = std::mem::take(&mut self.current);
        }
        *self.current.entry(prefix(account)).or_default() += 1;
    }

    pub(crate) fn is_busy(&self, account: &Key) -> bool {
        let count = |run: &OrdMap<Prefix, u32>| run.get(&prefix(account)).copied().unwrap_or(0);
        count(&self.current) + count(&self.previous) >= BUSY_FROM
    }

    /// Whether this withdrawal has too low a priority for the room that is left.
    pub(crate) fn is_closed_to(&self, request: &Request) -> bool {
        let priority = request.priority();
        self.steps > priority && (self.steps > priority + MAX_PRIORITY || self.is_busy(&request.account))
    }
}

impl State {
    /// Whether this account has had many of the last few thousand withdrawals.
    pub fn is_busy(&self, account: &Key) -> bool {
        self.block_space.is_busy(account)
    }

    /// The priority that a withdrawal needs now, unless its account is busy. Above the highest, there is no room at all.
    pub fn priority_for_block_space(&self) -> u8 {
        self.block_space.steps.saturating_sub(MAX_PRIORITY)
    }

    /// Runs at the end of each block.
    pub(crate) fn measure_block_space(&mut self) {
        let steps = |used: u64, limit: u64| (used * STEPS).div_ceil(limit).saturating_sub(STEPS * 7 / 8);
        let (params, unsettled) = (&self.params, self.vault.payout_vbytes());
        let room = params.fee_patience_blocks * params.block_vbytes * BLOCK_SHARE_PERCENT / 100;
        let mut most = steps(unsettled, room).max(steps(self.withdrawals.unsettled_count, MAX_UNSETTLED));
        // Beside a sweep, each block gets half a block of new payouts, unless the last blocks have had less.
        let half = params.block_vbytes / 2;
        let in_all = steps(unsettled, half * params.confirmation_depth);
        if in_all > most {
            let beside_a_sweep = in_all.min(steps(self.vbytes_planned_at_the_tip(), half));
            if beside_a_sweep > most && self.vault.flights().any(|flight| self.needs_block_space(flight)) {
                most = beside_a_sweep;
            }
        }
        self.block_space.steps = most.try_into().unwrap_or(u8::MAX);
    }

    fn vbytes_planned_at_the_tip(&self) -> u64 {
        let newest_first = self.vault.flights_in(PlanNumber(0)..self.vault.next_number()).rev();
        let newest = newest_first.take_while(|flight| flight.planned.planned_tip >= self.tip());
        newest.filter(|flight| flight.holds_back_payouts()).map(|flight| flight.planned.vbytes).sum()
    }

    /// Whether this is a handover's sweep that miners would take, now or once a sponsor has raised it.
    fn needs_block_space(&self, flight: &Flight) -> bool {
        let planned = &flight.planned;
        planned.purpose == Purpose::Sweep
            && self.can_sign(planned.signer)
            && (planned.fee >= self.market_fee_rate().of(planned.vbytes)
                || self.may_bump_reshape(flight, &[]))
    }
}
