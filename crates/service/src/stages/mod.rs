//! A node times its own work. Code says with [`stamp`] that something has reached a [`Point`], and two things come of it:
//!
//! - `/metrics` has the histogram `process_stage_seconds` for each stage, which runs from one point to another.
//! - `/stamps?from=N` has the newest stamps themselves, so that one request or block can be followed across nodes.
//!
//! Both are open to whoever reaches the port, so **a stamp holds only what the log or a peer is shown anyway.** Nothing is ever
//! decided by one. A process that has not installed its [`Probes`](crate::Probes) keeps none.

mod book;
mod delays;
mod machine;
mod points;

use std::{
    sync::{Mutex, MutexGuard, OnceLock, PoisonError},
    time::Instant,
};

use axum::{Json, extract::Query};
use serde::{Deserialize, Serialize};

use self::book::Book;
pub use self::{
    delays::Part,
    machine::Machine,
    points::{Point, STAGES},
};

static KEEPER: OnceLock<Keeper> = OnceLock::new();

/// When something reached a point, by its node's clock. [`Point`] says what the subject and the detail are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "see above")]
pub struct Stamp {
    pub time_us: u64,
    pub point: Point,
    pub subject: u64,
    pub detail: u64,
}

/// The answer to `/stamps?from=N`. A process numbers its stamps from 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page {
    /// The Unix time at which this process began to keep stamps. Their clock goes on evenly from there, whatever the system's does.
    pub started_us: u64,
    /// That clock, as the question was served.
    pub now_us: u64,
    /// The number of the first stamp here. If it is above N, those between have been dropped.
    pub first: u64,
    /// How many the process has made.
    pub made: u64,
    /// At most a page of them, oldest first.
    pub stamps: Vec<Stamp>,
    /// What the process and its machine have done until now, if the system tells.
    pub machine: Option<Machine>,
}

struct Keeper {
    started: Instant,
    started_us: u64,
    book: Mutex<Book>,
}

impl Keeper {
    fn now_us(&self) -> u64 {
        self.started_us + self.started.elapsed().as_micros() as u64
    }

    fn book(&self) -> MutexGuard<'_, Book> {
        self.book.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Notes that `subject` has reached `point` just now.
pub fn stamp(point: Point, subject: u64, detail: u64) {
    if let Some(keeper) = KEEPER.get() {
        let time_us = keeper.now_us();
        keeper.book().note(Stamp { time_us, point, subject, detail });
    }
}

/// A subject's short name, the same on every node. The first 128 bytes must tell it from others, as a hash, a key, an id or
/// an entry's signature does. Whoever makes two alike spoils only the timing of those two.
pub fn tag(bytes: &[u8]) -> u64 {
    let words = bytes.as_chunks().0.iter().take(16);
    words.fold(0, |tag: u64, word| tag.rotate_left(7) ^ u64::from_le_bytes(*word))
}

/// Call it once metrics are being recorded.
pub(crate) fn install() {
    metrics::describe_histogram!(book::HISTOGRAM, "How long this node saw each stage take.");
    metrics::describe_histogram!("bitcoin_call_seconds", "Calls to Bitcoin, by a batch's first method.");
    KEEPER.get_or_init(|| Keeper {
        started: Instant::now(),
        started_us: crate::now_us(),
        book: Mutex::default(),
    });
}

/// Call it before the histograms are shown.
pub(crate) fn catch_up() {
    KEEPER.get().inspect(|keeper| keeper.book().pair());
}

#[derive(Deserialize)]
pub(crate) struct Wanted {
    #[serde(default)]
    from: u64,
}

pub(crate) async fn serve(Query(Wanted { from }): Query<Wanted>) -> Json<Page> {
    let keeper = KEEPER.get().expect("probes are installed before they are served");
    let (now_us, (numbers, stamps)) = (keeper.now_us(), keeper.book().page(from));
    let (started_us, machine) = (keeper.started_us, Machine::now());
    Json(Page { started_us, now_us, first: numbers.start, made: numbers.end, stamps, machine })
}
