//! Whether a sweep is getting too little of the processor.
//!
//! Its threads run only when nothing else wants to, so on a small host that many nodes share, following the log and
//! watching one another can leave it next to nothing. A starved member therefore reads the log in gulps, which cost
//! far less than single blocks, and allows the others for doing so. Payouts wait a little longer, and the sweep ends.

use std::time::Duration;

use crate::Time;

/// How long a starved member leaves the log unread.
pub(crate) const GULP: Duration = Duration::from_millis(250);

/// We judge after each span of this much time with jobs out.
const SPAN: Duration = Duration::from_secs(2);
/// The weight of jobs that a twenty-fifth of a core gets through in that time.
const MIN_WEIGHT: usize = 2_000;
/// Even the lightest job takes this much, so a flood of those does not look like starvation.
const JOB_WEIGHT: usize = 16;
const VERDICT_LASTS: Duration = Duration::from_secs(5);
/// Time in which we were not running ourselves does not count.
const MAX_STEP: Duration = Duration::from_millis(500);

/// The weight of some background jobs.
#[derive(Default)]
pub(crate) struct Work(usize);

impl Work {
    pub fn add_job(&mut self, weight: usize) {
        self.0 += JOB_WEIGHT + weight;
    }
}

#[derive(Default)]
pub(crate) struct Starvation {
    /// When we last looked, if jobs were out then.
    working_at: Option<Time>,
    worked: Duration,
    weight: usize,
    starved_until: Time,
    pub is_starved: bool,
}

impl Starvation {
    /// Takes note of the background work that a step has seen done, and of whether more is out at its end.
    pub fn note(&mut self, now: Time, done: Work, is_working: bool) {
        self.weight += done.0;
        let before = std::mem::replace(&mut self.working_at, is_working.then_some(now));
        self.worked += before.map_or(Duration::ZERO, |before| MAX_STEP.min(now - before));
        if self.worked >= SPAN {
            if self.weight < MIN_WEIGHT {
                self.starved_until = now + VERDICT_LASTS;
            }
            (self.worked, self.weight) = (Duration::ZERO, 0);
        }
        self.is_starved = now < self.starved_until;
    }
}
