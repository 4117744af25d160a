//! Signals for processes that may have ended meanwhile.

use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

/// A slow node runs for the second of these after standing still for the first.
pub(crate) const SLOW_CYCLE: [(Signal, Duration); 2] =
    [(Signal::STOP, Duration::from_millis(180)), (Signal::CONT, Duration::from_millis(20))];

pub(crate) fn signal_all(pids: &[Pid], signal: Signal) {
    for pid in pids {
        let _already_gone = kill_process(*pid, signal);
    }
}
