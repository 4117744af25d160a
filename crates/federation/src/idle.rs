//! A federation with nothing to do should add next to nothing to its log.
//!
//! It is **idle** once `presence_ms` has passed with no ceremony, and with no event but settled blocks and signed
//! checkpoints. The replicas then make empty blocks seldom. If the ledger is slow, members report seldom too, so their
//! silence counts for less. A member that cannot reach another ends that with an early report, and whoever is gone is then
//! absent as soon as at any other time.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    Event, Key, State, Uptime,
    settlement::{Heard, Report},
};

/// The longest time between empty blocks. Readers call a log stalled after twice as long.
const MAX_IDLE_BLOCK_MS: u64 = 2_500;
/// With ledger blocks more often than this, members report often anyway.
const SLOW_LEDGER_MS: u64 = 60_000;
/// Silence counts for one part in this many. By default a heartbeat is then due later than the next sheet, which serves as one.
const SILENCE_DIVISOR: u64 = 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Idleness {
    /// When something last happened.
    pub(crate) busy_at: Uptime,
    /// The last time in which members reported seldom. Whoever has been silent since an earlier one is absent anyway.
    seldom: Range<Uptime>,
}

impl State {
    /// Whether nothing has happened for so long that all who were gone by then are absent.
    pub fn is_idle(&self) -> bool {
        self.uptime.since(self.idleness.busy_at) > self.params.presence_ms
    }

    /// How long the replicas may wait with an empty block. Stand-bys post only while the log grows, so it keeps its pace
    /// while it waits for a chunk or for signatures.
    pub fn idle_block_ms(&self) -> Option<u64> {
        let is_recent = |at| self.uptime.since(at) < 10 * self.params.presence_ms;
        let mut recent = self.vault.flights().filter(|it| is_recent(it.planned.planned_at));
        let may_wait = self.is_idle()
            && !self.is_urgent()
            && self.wanted_chunks().next().is_none()
            && recent.all(|flight| flight.signatures().is_some());
        may_wait.then(|| self.longest_idle_block_ms())
    }

    pub(crate) fn longest_idle_block_ms(&self) -> u64 {
        MAX_IDLE_BLOCK_MS.min(self.params.presence_ms / 6)
    }

    /// Whether heartbeats and sheets are rare now. They are not while presence decides if an earlier key's coins go into
    /// payouts: if its whole committee goes, nobody is left to miss a member.
    pub fn reports_seldom(&self) -> bool {
        let (free, young) = (self.vault.pools().map(|it| it.0), self.young_tallies().keys().copied());
        let arriving = self.vault.loads().map(|(route, _)| route.destination);
        self.is_idle()
            && self.params.block_interval_ms >= SLOW_LEDGER_MS
            && free
                .chain(young)
                .chain(arriving)
                .all(|epoch| epoch == self.active_epoch() || self.is_retired(epoch))
    }

    /// How much of `presence_ms` has run out since this report.
    pub fn silence_ms(&self, heard: &Heard) -> u64 {
        let Range { start, end } = self.idleness.seldom;
        let excused = end.since(start.max(heard.at));
        self.uptime.since(heard.at).saturating_sub(excused) + excused / SILENCE_DIVISOR
    }

    /// Whether the author of this report should send another, although it has no news.
    pub fn is_heartbeat_due(&self, heard: &Heard) -> bool {
        self.silence_ms(heard) >= self.params.presence_ms / 3
    }

    /// A report that neither the ledger, a sheet nor the time has called for asks all members to show themselves.
    pub(crate) fn wake_if_early(&mut self, author: &Key, report: &Report) {
        let is_early = |last: &Heard| {
            (report.observation, report.attestation) == (last.report.observation, last.report.attestation)
                && report.blocks.is_empty()
                && (report.sheet.is_none() || report.sheet == last.report.sheet)
                && !self.is_heartbeat_due(last)
        };
        if self.reports_seldom() && self.heard(author).is_some_and(is_early) {
            self.idleness.busy_at = self.uptime;
        }
    }

    /// Adds a block's time to the uptime.
    pub(crate) fn advance_uptime(&mut self, step_ms: u64) {
        if self.reports_seldom() {
            let seldom = &mut self.idleness.seldom;
            let start = if seldom.end == self.uptime { seldom.start } else { self.uptime };
            *seldom = start..self.uptime + step_ms;
        }
        self.uptime = self.uptime + step_ms;
    }

    /// Runs at the end of each block, which had these events.
    pub(crate) fn note_activity(&mut self, events: &[Event]) {
        let is_routine =
            |it: &Event| matches!(it, Event::BlockSettled { .. } | Event::CheckpointSigned { .. });
        let is_bequeathing = self.running_bequest().is_some_and(|running| running.began.is_some());
        if self.running_ceremony().is_some() || is_bequeathing || !events.iter().all(is_routine) {
            self.idleness.busy_at = self.uptime;
        }
    }
}
