//! The steady clock by which a replica takes part in consensus. The simulation gives it a virtual one.

use std::time::Duration;

use futures::future::BoxFuture;
use tokio::time::Instant;

pub(super) trait Timer: std::fmt::Debug + Send + Sync {
    fn now(&self) -> Instant;

    fn sleep_until(&self, at: Instant) -> BoxFuture<'static, ()>;

    fn sleep(&self, time: Duration) -> BoxFuture<'static, ()> {
        self.sleep_until(self.now() + time)
    }
}

#[derive(Debug)]
pub(super) struct RealTime;

impl Timer for RealTime {
    fn now(&self) -> Instant {
        Instant::now()
    }

    fn sleep_until(&self, at: Instant) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep_until(at))
    }
}
