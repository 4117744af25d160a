//! Load on a running federation: a pure [`Schedule`], and the thread that keeps to it.

pub(crate) mod client;
mod schedule;

use std::{
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    time::Duration,
};

pub use schedule::{BUSY_ACCOUNTS, Order, Profile, Schedule};
use tokio::runtime::Handle;
use tokio_util::task::TaskTracker;

use crate::recorder::Depositor;

/// A load that is being sent. Dropping it stops it.
pub struct Load {
    rates: mpsc::Sender<f64>,
    orders: TaskTracker,
}

impl Load {
    /// The schedule has a thread of its own, so that neither slow answers nor a busy runtime can hold it back.
    pub(crate) fn start(mut schedule: Schedule, depositor: Arc<Depositor>) -> Self {
        let ((rates, commands), orders, runtime) = (mpsc::channel(), TaskTracker::new(), Handle::current());
        let tracker = orders.clone();
        std::thread::spawn(move || {
            'sending: while let Some((time_us, order)) = schedule.next() {
                loop {
                    match commands
                        .recv_timeout(Duration::from_micros(time_us.saturating_sub(service::now_us())))
                    {
                        Ok(rate) => schedule.set_rate(rate),
                        Err(RecvTimeoutError::Timeout) => break,
                        Err(RecvTimeoutError::Disconnected) => break 'sending,
                    }
                }
                tracker.spawn_on(Arc::clone(&depositor).carry_out(time_us, order), &runtime);
            }
            tracker.close();
        });
        Self { rates, orders }
    }

    /// Changes the rate of withdrawals.
    pub fn set_rate(&self, rate: f64) {
        let _run_dry = self.rates.send(rate);
    }

    /// Whether the load has ended early, because the accounts have nothing left.
    pub fn has_run_dry(&self) -> bool {
        self.orders.is_closed()
    }

    /// Sends nothing new, and waits until every request is decided or given up.
    pub async fn stop(self) {
        drop(self.rates);
        self.orders.wait().await;
    }
}
