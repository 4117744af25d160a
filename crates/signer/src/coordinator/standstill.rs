//! Tells a sweep whose coordinator has hung from one that is waiting its turn on a busy host.
//!
//! No fixed timeout can: the same sweep takes seconds on 32 cores and minutes on 2, and signing it twice makes a
//! busy host busier. So this clock runs only while no sweep reaches the ledger and we have next to no work.

use std::{collections::BTreeMap, time::Duration};

use federation::PlanNumber;

use crate::{Time, relayer::Relayer};

/// Shorter lulls come with any sweep.
const LULL: Duration = Duration::from_secs(1);
/// Each wave of heirs steps in after this much more standstill.
const WAVE: Duration = Duration::from_secs(2);
/// Liars can keep us busy, so work only slows the clock, by this factor.
const BUSY_SLOWDOWN: u32 = 60;
/// Time in which we were not running ourselves does not count.
const MAX_STEP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Standstill {
    clock: Duration,
    advanced_at: Time,
    /// What the clock read when each flight began to wait for signatures.
    waiting: BTreeMap<PlanNumber, Duration>,
}

impl Standstill {
    /// `busy_until` is when the host may have got through its backlog of background jobs.
    pub fn advance(&mut self, now: Time, relayer: &Relayer, busy_until: Time) {
        let passed = MAX_STEP.min(now - std::mem::replace(&mut self.advanced_at, now));
        if now > relayer.tracker.progress_at + LULL {
            self.clock += if now > busy_until + LULL { passed } else { passed / BUSY_SLOWDOWN };
        }
        self.waiting.retain(|number, _| relayer.tracker.is_open(*number));
    }

    /// How many waves of heirs may have stepped in for this flight by now.
    pub fn waves(&mut self, number: PlanNumber) -> u32 {
        let waited = self.clock - *self.waiting.entry(number).or_insert(self.clock);
        (waited.as_millis() / WAVE.as_millis()) as u32
    }
}
