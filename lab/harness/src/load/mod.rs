//! Load on a running federation: a pure [`Schedule`], and the thread that keeps to it.

pub(crate) mod client;
mod insistent;
mod schedule;
pub mod storm;

use std::{
    sync::mpsc::{self, RecvTimeoutError},
    time::Duration,
};

pub use client::{GatewayChoice, Habits, On503};
pub use schedule::{Order, Pen, Profile, RUN_TIME, Schedule, quoted};
use tokio::runtime::Handle;
use tokio_util::task::TaskTracker;

/// A load that is being sent. Dropping it stops it at once.
pub struct Load {
    /// Each change has a time, and takes effect when the *schedule* gets there. A sender that has fallen behind
    /// therefore still sends all that was due, and its lateness shows in the waits.
    changes: mpsc::Sender<(u64, Change)>,
    orders: TaskTracker,
}

#[derive(Clone, Copy)]
enum Change {
    Rate(f64),
    Burst(u32),
    Crowd(u32),
    Run(u8),
    Stop,
}

impl Load {
    /// The schedule has a thread of its own, so that neither slow answers nor a busy runtime can hold it back.
    pub(crate) fn start<F>(schedule: Schedule, carry_out: impl Fn(u64, Order) -> F + Send + 'static) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let ((changes, inbox), orders, runtime) = (mpsc::channel(), TaskTracker::new(), Handle::current());
        let tracker = orders.clone();
        std::thread::spawn(move || {
            favour_this_thread();
            keep_to(schedule, &inbox, |time_us, order| {
                tracker.spawn_on(carry_out(time_us, order), &runtime);
            });
            tracker.close();
        });
        Self { changes, orders }
    }

    /// Changes the rate of withdrawals.
    pub fn set_rate(&self, rate: f64) {
        let _run_dry = self.changes.send((service::now_us(), Change::Rate(rate)));
    }

    /// Adds this many withdrawals, spread evenly over the coming second.
    pub fn burst(&self, count: u32) {
        let _run_dry = self.changes.send((service::now_us(), Change::Burst(count)));
    }

    /// Adds this many withdrawals a second, evenly and from many accounts, until it is called with 0.
    pub fn set_crowd(&self, rate: u32) {
        let _run_dry = self.changes.send((service::now_us(), Change::Crowd(rate)));
    }

    /// Adds withdrawals of this share of all balances, spread evenly over the coming minute.
    pub fn run_on_the_vault(&self, percent: u8) {
        let _run_dry = self.changes.send((service::now_us(), Change::Run(percent)));
    }

    /// How many requests and deposits have fallen due, and are not yet decided or given up.
    pub fn undecided(&self) -> usize {
        self.orders.len()
    }

    /// Whether the load has ended early, because the accounts have nothing left.
    pub fn has_run_dry(&self) -> bool {
        self.orders.is_closed()
    }

    /// Ends the schedule now, and waits until every request that was due is decided or given up.
    pub async fn stop(self) {
        let _run_dry = self.changes.send((service::now_us(), Change::Stop));
        self.orders.wait().await;
    }
}

fn keep_to(
    mut schedule: Schedule,
    changes: &mpsc::Receiver<(u64, Change)>,
    mut send: impl FnMut(u64, Order),
) {
    let mut coming = None;
    while let Some((time_us, order)) = schedule.next() {
        loop {
            let early = Duration::from_micros(time_us.saturating_sub(service::now_us()));
            match coming.take().map_or_else(|| changes.recv_timeout(early), Ok) {
                Ok((at_us, change)) if at_us > time_us => break coming = Some((at_us, change)),
                Ok((_, Change::Rate(rate))) => schedule.set_rate(rate),
                Ok((_, Change::Burst(count))) => schedule.add_burst(time_us, count),
                Ok((_, Change::Crowd(rate))) => schedule.set_crowd(time_us, rate),
                Ok((_, Change::Run(percent))) => schedule.add_run(time_us, percent),
                Ok((_, Change::Stop)) | Err(RecvTimeoutError::Disconnected) => return,
                Err(RecvTimeoutError::Timeout) => break,
            }
        }
        send(time_us, order);
    }
}

/// Real depositors do not queue for the federation's processors. Where this process may, it puts the calling
/// thread ahead of the nodes. Processes that the thread starts would inherit that.
pub fn favour_this_thread() {
    #[cfg(target_os = "linux")]
    let _unprivileged = rustix::process::setpriority_process(Some(rustix::thread::gettid()), -10);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Devnet, Options};

    #[test]
    fn a_sender_that_is_late_still_sends_all_that_was_due() {
        let dir = tempfile::tempdir().unwrap();
        let devnet = Devnet::init("custody", dir.path(), &Options::quick()).unwrap();
        let profile = Profile { rate: 8.0, bursty: false, deposit_rate: 0.0, seed: 1 };
        let state = devnet.federation().opening_state().unwrap();
        let (changes, inbox) = mpsc::channel();
        changes.send((1_999_999, Change::Rate(16.0))).unwrap();
        changes.send((3_999_999, Change::Stop)).unwrap();
        let mut sent = 0;
        keep_to(Schedule::new(profile, devnet.depositors().unwrap(), &state, 0), &inbox, |_, _| sent += 1);
        assert_eq!(sent, 2 * 8 + 2 * 16 - 1, "the gap that was running at the change keeps its length");
    }
}
