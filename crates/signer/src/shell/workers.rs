//! The threads that run jobs. Their queues need no bound here: the duties bound the jobs that they have out.

use std::{
    io,
    num::NonZero,
    sync::{Arc, Mutex, mpsc as queue},
    thread,
};

use rand::rngs::OsRng;
use tokio::sync::mpsc;

use crate::{Input, Job, Lane};

/// More would not help: a member's part of a whole sweep is a few core-seconds.
const MAX_THREADS_PER_LANE: usize = 4;
/// So that payouts have a thread while one makes an escrow and another checks one, however few cores there are.
const MIN_THREADS_PER_LANE: usize = 3;

pub(super) struct Workers {
    queues: Vec<queue::Sender<Job>>,
}

/// P5: nonces come straight from the operating system, so no generator's state lingers in memory or could be copied.
pub(super) fn run(job: Job) -> Input {
    Input::Done(job.run(&mut OsRng))
}

impl Workers {
    pub fn start(results: &mpsc::Sender<Input>) -> io::Result<Self> {
        let threads = thread::available_parallelism()
            .map_or(1, NonZero::get)
            .clamp(MIN_THREADS_PER_LANE, MAX_THREADS_PER_LANE);
        let mut queues = Vec::new();
        for lane in Lane::ALL {
            let (sender, jobs) = queue::channel();
            let jobs = Arc::new(Mutex::new(jobs));
            for _ in 0..threads {
                let (jobs, results) = (Arc::clone(&jobs), results.clone());
                let name = format!("{lane:?}").to_lowercase();
                thread::Builder::new().name(name).spawn(move || work(lane, &jobs, &results))?;
            }
            queues.push(sender);
        }
        Ok(Self { queues })
    }

    pub fn queue(&self, lane: Lane, job: Job) {
        self.queues[lane as usize].send(job).expect("workers outlive their queue");
    }
}

fn work(lane: Lane, jobs: &Mutex<queue::Receiver<Job>>, results: &mpsc::Sender<Input>) {
    if lane == Lane::Background {
        service::lower_thread_priority();
    }
    let next = || jobs.lock().ok()?.recv().ok();
    while let Some(job) = next() {
        if results.blocking_send(run(job)).is_err() {
            return;
        }
    }
}
