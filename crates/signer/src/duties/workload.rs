//! How busy our background threads have been lately.

use crate::{
    Time,
    timing::{BACKLOG, MAX_HEAD_START},
};

#[derive(Default)]
pub(crate) struct Workload {
    /// When there last were jobs for a transaction.
    pub signed_at: Time,
    /// Other members' sweeps are not taken over before this time: they may still have the backlog that we just cleared.
    pub busy_until: Time,
    idle_at: Time,
    is_working: bool,
}

impl Workload {
    /// Takes note of the jobs that are out at the end of a step. The ledger last took a sweep at `progress_at`.
    pub fn note(&mut self, now: Time, is_signing: bool, is_stockpiling: bool, progress_at: Time) {
        if !self.is_working {
            self.idle_at = now;
        } else if now > self.idle_at + BACKLOG {
            let in_vain = now - self.idle_at.max(progress_at);
            self.busy_until = self.busy_until.max(now + in_vain.min(MAX_HEAD_START));
        }
        if is_signing {
            self.signed_at = now;
        }
        self.is_working = is_signing || is_stockpiling;
    }
}
