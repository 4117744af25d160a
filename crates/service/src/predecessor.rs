//! Waiting for a killed node to let go of its folder and its ports.
//!
//! A process keeps them until its last thread has ended, and a thread must run in order to end. On a busy host one of
//! [the lowest priority](crate::lower_thread_priority) can wait minutes for that, so no fixed patience is enough.

use std::{
    fs, io,
    thread::sleep,
    time::{Duration, Instant},
};

const PAUSE: Duration = Duration::from_millis(50);
/// Reading every process's status takes processor time, which is just what a dying one lacks.
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Repeats `attempt` while it fails as `busy`: for `patience`, and then for as long as any node is dying.
pub(crate) fn outwait<T>(
    patience: Duration,
    busy: io::ErrorKind,
    attempt: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    repeat(patience, busy, attempt, is_any_node_dying)
}

fn repeat<T>(
    patience: Duration,
    busy: io::ErrorKind,
    mut attempt: impl FnMut() -> io::Result<T>,
    mut is_any_dying: impl FnMut() -> bool,
) -> io::Result<T> {
    let mut look_at = Instant::now() + patience;
    loop {
        match attempt() {
            Err(error) if error.kind() == busy => {}
            outcome => return outcome,
        }
        if Instant::now() >= look_at {
            if !is_any_dying() {
                // It may have ended just now.
                return attempt();
            }
            // No warning: that node may have nothing to do with us, and a refusal must stay one clear line.
            tracing::debug!("waiting for a node that was stopped to end; this host is short of processors");
            look_at = Instant::now() + LOOK_EVERY;
        }
        sleep(PAUSE);
    }
}

/// Whether a process of this program has lost its main thread, and not yet its others. Only Linux tells.
fn is_any_node_dying() -> bool {
    let (Ok(ours), Ok(processes)) = (fs::read_to_string("/proc/self/status"), fs::read_dir("/proc")) else {
        return false;
    };
    let mut statuses = processes.flatten().flat_map(|it| fs::read_to_string(it.path().join("status")));
    statuses.any(|status| is_dying_namesake(&ours, &status))
}

fn is_dying_namesake(ours: &str, theirs: &str) -> bool {
    let is_namesake = ours.lines().next() == theirs.lines().next();
    is_namesake && theirs.contains("\nState:\tZ") && !theirs.contains("\nThreads:\t1\n")
}

#[cfg(test)]
mod tests {
    use io::ErrorKind::{AddrInUse, PermissionDenied};

    use super::*;

    /// The outcome of attempts of which the first five fail in this way.
    fn after_five_failures(failure: io::ErrorKind, is_any_dying: bool) -> io::Result<()> {
        let mut failures = std::iter::repeat_n(failure, 5);
        let attempt = || failures.next().map_or(Ok(()), |kind| Err(kind.into()));
        repeat(Duration::ZERO, AddrInUse, attempt, || is_any_dying)
    }

    #[test]
    fn only_a_dying_node_is_waited_for_beyond_the_patience() {
        assert!(after_five_failures(AddrInUse, true).is_ok());
        assert!(after_five_failures(AddrInUse, false).is_err());
        assert!(after_five_failures(PermissionDenied, true).is_err());
    }

    #[test]
    fn a_stranger_that_is_dying_adds_no_line_to_a_refusal() {
        let log = tempfile::NamedTempFile::new().unwrap();
        let logger = tracing_subscriber::fmt().with_writer(log.reopen().unwrap()).finish();
        let mut looks = [true, false].into_iter();
        let outcome: io::Result<()> = tracing::subscriber::with_default(logger, || {
            repeat(Duration::ZERO, AddrInUse, || Err(AddrInUse.into()), || looks.next().unwrap())
        });
        assert_eq!(outcome.unwrap_err().kind(), AddrInUse);
        assert_eq!(fs::read_to_string(log.path()).unwrap(), "");
    }

    #[test]
    fn a_node_is_dying_from_the_end_of_its_main_thread_to_that_of_its_last() {
        let status = |name, state, threads| format!("Name:\t{name}\nState:\t{state}\nThreads:\t{threads}\n");
        let ours = status("custody", "R (running)", 3);
        assert!(is_dying_namesake(&ours, &status("custody", "Z (zombie)", 12)));
        assert!(!is_dying_namesake(&ours, &status("custody", "Z (zombie)", 1)));
        assert!(!is_dying_namesake(&ours, &status("custody", "T (stopped)", 12)));
        assert!(!is_dying_namesake(&ours, &status("other", "Z (zombie)", 12)));
    }
}
