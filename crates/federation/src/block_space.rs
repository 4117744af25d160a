//! How much of the ledger's blocks payouts may take, and whose.
//!
//! Payouts outbid sweeps, so only acceptance can leave room for a handover. And room comes back only as blocks do, which
//! on Bitcoin is too seldom to wait for. So busy accounts stop short of the limit, and leave the rest to the others.

use std::cell::LazyCell;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{
    Key, PlanNumber, Purpose, State,
    outflow::{Prefix, prefix},
    vault::Flight,
};

/// Bounds the state while the ledger takes payouts but mines none.
const MAX_UNSETTLED: u64 = 500_000;
/// P4: unsettled payouts fill at most this share of `fee_patience_blocks` blocks, so the ledger can mine them in time.
const BLOCK_SHARE_PERCENT: u64 = 66;
/// Busy accounts may use this many eighths of each limit.
const BUSY_EIGHTHS: u64 = 7;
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
    /// Whether what is left is kept for accounts that are not busy.
    is_short: bool,
}

impl BlockSpace {
    pub(crate) fn count(&mut self, account: &Key, sequence: u64) {
        if sequence.is_multiple_of(RUN) {
            self.previous = std::mem::take(&mut self.current);
        }
        *self.current.entry(prefix(account)).or_default() += 1;
    }

    /// Whether this account has had its share.
    pub(crate) fn is_closed_to(&self, account: &Key) -> bool {
        let count = |run: &OrdMap<Prefix, u32>| run.get(&prefix(account)).copied().unwrap_or(0);
        self.is_short && count(&self.current) + count(&self.previous) >= BUSY_FROM
    }
}

impl State {
    /// Runs at the end of each block, and says whether there is no room for anyone.
    pub(crate) fn measure_block_space(&mut self) -> bool {
        let [is_short, is_full] = {
            let (params, unsettled) = (&self.params, self.vault.payout_vbytes());
            let room = params.fee_patience_blocks * params.block_vbytes * BLOCK_SHARE_PERCENT / 100;
            let (half, newest) =
                (params.block_vbytes / 2, LazyCell::new(|| self.vbytes_planned_at_the_tip()));
            [BUSY_EIGHTHS, 8].map(|eighths| {
                let exceeds = |used: u64, limit: u64| used * 8 > limit * eighths;
                // Beside a sweep, each block gets half a block of new payouts, unless the last blocks have had less.
                let crowds_a_sweep = || {
                    exceeds(unsettled, half * params.confirmation_depth)
                        && exceeds(*newest, half)
                        && self.vault.flights().any(|flight| self.needs_block_space(flight))
                };
                exceeds(unsettled, room)
                    || exceeds(self.withdrawals.unsettled_count, MAX_UNSETTLED)
                    || crowds_a_sweep()
            })
        };
        self.block_space.is_short = is_short;
        is_full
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
