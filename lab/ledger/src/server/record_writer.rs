//! The thread that writes the record. A hundred signers submit each payout at once, and on a busy host they would take
//! turns at a lock far more slowly than one thread writes all their rows.

use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use metrics::{counter, histogram};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::model::Submission;
use crate::store::{Record, Rows, Syncer, Verdict};

const WRITABLE: &str = "the record must be writable";

enum Order {
    Append(Verdict),
    Repeat(Submission),
    /// Is answered once all earlier rows are written.
    Confirm(oneshot::Sender<()>),
    Stop,
}

/// Dropping it writes what is queued.
pub struct RecordWriter {
    record: Arc<Mutex<Record>>,
    syncer: Syncer,
    /// How many rows are written.
    pub count: watch::Receiver<u64>,
    /// Each caller waits for its own rows, which bounds this.
    orders: mpsc::Sender<Order>,
    thread: Option<JoinHandle<()>>,
}

impl RecordWriter {
    pub fn start(record: Record) -> std::io::Result<Self> {
        let (counter, count) = watch::channel(record.count());
        let (syncer, record, (orders, queue)) =
            (record.syncer(), Arc::new(Mutex::new(record)), mpsc::channel());
        let shared = Arc::clone(&record);
        let thread =
            thread::Builder::new().name("record".into()).spawn(move || write(&shared, queue, &counter))?;
        Ok(Self { record, syncer, count, orders, thread: Some(thread) })
    }

    /// Call it under the ledger's lock, so that verdicts reach the file in the order in which they were made.
    pub fn append(&self, verdict: Verdict) {
        self.orders.send(Order::Append(verdict)).expect(WRITABLE);
    }

    /// The same under the shared lock. A repeat that another has overtaken there gets that one's time.
    pub fn append_repeat(&self, submission: Submission) {
        self.orders.send(Order::Repeat(submission)).expect(WRITABLE);
    }

    /// Waits until the kernel has all rows so far.
    pub async fn written(&self) {
        let start = Instant::now();
        self.confirmation().await.expect(WRITABLE);
        histogram!("ledger_record_write_seconds").record(start.elapsed());
    }

    /// Blocks until the disk has them.
    pub fn sync(&self) {
        self.confirmation().blocking_recv().expect(WRITABLE);
        self.syncer.sync().expect(WRITABLE);
    }

    /// Blocks until all verdicts so far are among them.
    pub fn rows(&self, from: u64) -> Rows {
        self.confirmation().blocking_recv().expect(WRITABLE);
        self.record.lock().rows(from)
    }

    fn confirmation(&self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.orders.send(Order::Confirm(sender)).expect(WRITABLE);
        receiver
    }
}

impl Drop for RecordWriter {
    fn drop(&mut self) {
        let _has_panicked = (self.orders.send(Order::Stop), self.thread.take().map(JoinHandle::join));
    }
}

fn write(record: &Mutex<Record>, orders: mpsc::Receiver<Order>, count: &watch::Sender<u64>) {
    let mut last_us = 0;
    for order in orders {
        let verdict = match order {
            Order::Append(verdict) => verdict,
            Order::Repeat(repeat) => Submission { unix_us: repeat.unix_us.max(last_us), ..repeat }.into(),
            Order::Confirm(sender) => {
                let _may_have_left = sender.send(());
                continue;
            }
            Order::Stop => return,
        };
        if verdict.origin.is_none() {
            last_us = verdict.unix_us;
        }
        let word = if verdict.reason.is_none() { "accepted" } else { "rejected" };
        counter!("ledger_submissions_total", "verdict" => word).increment(1);
        record.lock().append(verdict).expect(WRITABLE);
        count.send_modify(|count| *count += 1);
    }
}
