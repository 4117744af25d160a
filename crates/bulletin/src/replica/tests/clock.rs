//! Virtual time. It stands still while any task can run, and then jumps to the next event, so computing takes no time.

use std::{
    cell::Cell,
    collections::BTreeMap,
    fmt,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::future::BoxFuture;
use tokio::{sync::oneshot, time::Instant};

use crate::{lock, replica::timer::Timer};

const FIRST_MS: u64 = 1_800_000_000_000;

thread_local! {
    static ELAPSED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

pub fn elapsed() -> Duration {
    ELAPSED.get()
}

pub fn system_ms() -> u64 {
    FIRST_MS + elapsed().as_millis() as u64
}

type Event = Box<dyn FnOnce() + Send>;

/// Events by their times, and then in the order of their making.
#[derive(Clone)]
pub struct Agenda {
    origin: Instant,
    events: Arc<Mutex<BTreeMap<Duration, Vec<Event>>>>,
}

impl Agenda {
    pub fn new() -> Self {
        ELAPSED.set(Duration::ZERO);
        Self { origin: Instant::now(), events: Arc::default() }
    }

    pub fn at(&self, time: Duration, event: impl FnOnce() + Send + 'static) {
        lock(&self.events).entry(time.max(elapsed())).or_default().push(Box::new(event));
    }

    /// Lets the next moment's events happen, unless that is after `end`.
    pub fn step(&self, end: Duration) -> bool {
        let next = lock(&self.events).first_entry().filter(|it| *it.key() <= end).map(|it| it.remove_entry());
        ELAPSED.set(next.as_ref().map_or(end, |(time, _)| *time));
        next.map(|(_, events)| events.into_iter().for_each(|event| event())).is_some()
    }

    pub fn clear(&self) {
        let events = std::mem::take(&mut *lock(&self.events));
        drop(events);
    }
}

/// One machine's view of time. While its processors are stolen, nothing happens to it.
#[derive(Clone)]
pub struct Processor {
    agenda: Agenda,
    stolen_until: Arc<Mutex<Duration>>,
}

impl Processor {
    pub fn new(agenda: Agenda) -> Self {
        Self { agenda, stolen_until: Arc::default() }
    }

    pub fn steal(&self, time: Duration) {
        let mut until = lock(&self.stolen_until);
        *until = (*until).max(elapsed() + time);
    }

    pub fn at(&self, time: Duration, event: impl FnOnce() + Send + 'static) {
        self.boxed_at(time, Box::new(event));
    }

    fn boxed_at(&self, time: Duration, event: Event) {
        let this = self.clone();
        self.agenda.at(time, move || {
            let until = *lock(&this.stolen_until);
            if until > elapsed() { this.boxed_at(until, event) } else { event() }
        });
    }
}

impl fmt::Debug for Processor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Processor")
    }
}

impl Timer for Processor {
    fn now(&self) -> Instant {
        self.agenda.origin + elapsed()
    }

    fn sleep_until(&self, at: Instant) -> BoxFuture<'static, ()> {
        let this = self.clone();
        Box::pin(async move {
            let (sender, woken) = oneshot::channel();
            if at > this.now() {
                this.at(at - this.agenda.origin, move || _ = sender.send(()));
                let _ = woken.await;
            }
        })
    }
}
