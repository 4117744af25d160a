//! Logs go to standard error. `CUSTODY_LOG` filters them (`info` by default; `warn,signer=debug` is an
//! example), and `CUSTODY_LOG_FORMAT=json` writes one JSON object a line.
//!
//! A node never waits for a reader of its log that hangs. Lines queue, and beyond a bound are lost and counted.

use std::{
    io::{self, IsTerminal, Write, stderr},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread,
    time::Duration,
};

use serde_json::Value;
use tracing_subscriber::EnvFilter;

use crate::logins::{may_show_a_login, without_logins};

/// The consensus engine opens dozens of `info` spans for every block.
const DEFAULT_FILTER: &str = "info,commonware=warn";
const QUEUED_LINES: usize = 4_096;
/// A caller waits this long for its line to be written, so that an exit or a kill just afterwards loses nothing.
const WRITTEN_WITHIN: Duration = Duration::from_millis(100);
/// What a process says as it ends is worth a longer wait.
pub(crate) const LAST_WORDS_WITHIN: Duration = Duration::from_secs(3);

/// Writes a line just before the process ends or is replaced, which a reader that hangs must not prevent.
pub fn say_at_last(line: &str) {
    let (line, (written, is_written)) = (format!("{line}\n"), sync_channel(1));
    let write = move || drop((stderr().write_all(line.as_bytes()), written.send(())));
    match thread::Builder::new().spawn(write.clone()) {
        Ok(_) => drop(is_written.recv_timeout(LAST_WORDS_WITHIN)),
        Err(_) => write(),
    }
}

/// Starts logging. Later calls do nothing.
pub fn init() {
    let filter = std::env::var("CUSTODY_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let is_json = std::env::var("CUSTODY_LOG_FORMAT").as_deref() == Ok("json");
    let outlet = Outlet::to(stderr());
    let logger = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter))
        .with_writer(move || Lines { is_json, outlet: outlet.clone() })
        // Reporting that standard error is closed or full, on standard error, would panic.
        .log_internal_errors(false);
    let _already_started = match is_json {
        true => logger.json().flatten_event(true).try_init(),
        false => logger.with_ansi(stderr().is_terminal()).try_init(),
    };
}

/// A line, and who waits until it is written.
type Queued = (Vec<u8>, SyncSender<()>);

/// The way to the one thread that writes.
#[derive(Clone)]
struct Outlet {
    queue: SyncSender<Queued>,
    /// From a line that was late until the queue is empty. Nobody waits meanwhile.
    is_behind: Arc<AtomicBool>,
    lost: Arc<AtomicU64>,
}

impl Outlet {
    fn to(output: impl Write + Send + 'static) -> Self {
        let (queue, lines) = sync_channel(QUEUED_LINES);
        let outlet = Self { queue, is_behind: Arc::default(), lost: Arc::default() };
        let (is_behind, lost) = (Arc::clone(&outlet.is_behind), Arc::clone(&outlet.lost));
        let writer = thread::Builder::new().name("log".into());
        writer
            .spawn(move || Self::drain(&lines, output, &is_behind, &lost))
            .expect("a thread can be started");
        outlet
    }

    fn drain(lines: &Receiver<Queued>, mut output: impl Write, is_behind: &AtomicBool, lost: &AtomicU64) {
        while let Ok(first) = lines.recv() {
            for (line, written) in [first].into_iter().chain(lines.try_iter()) {
                let (_may_be_closed, _may_have_gone) = (output.write_all(&line), written.send(()));
            }
            if let lines @ 1.. = lost.swap(0, Relaxed) {
                // This thread must not wait for itself.
                is_behind.store(true, Relaxed);
                tracing::warn!(lines, "lines of this log were lost, since its reader did not keep up");
            }
            is_behind.store(false, Relaxed);
        }
    }

    fn send(&self, line: Vec<u8>) {
        let (written, is_written) = sync_channel(1);
        if self.queue.try_send((line, written)).is_err() {
            self.lost.fetch_add(1, Relaxed);
            metrics::counter!("process_lost_log_lines_total").increment(1);
        } else if !self.is_behind.load(Relaxed) && is_written.recv_timeout(WRITTEN_WITHIN).is_err() {
            self.is_behind.store(true, Relaxed);
        }
    }
}

/// The standard error, [without logins](without_logins). Each write is one whole event.
struct Lines {
    is_json: bool,
    outlet: Outlet,
}

impl Write for Lines {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(event);
        self.outlet.send(if may_show_a_login(&text) { self.censor(&text).into() } else { event.into() });
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Lines {
    fn censor(&self, event: &str) -> String {
        fn censor_strings(value: &mut Value) {
            match value {
                Value::String(text) => *text = without_logins(&text),
                Value::Array(items) => items.iter_mut().for_each(censor_strings),
                Value::Object(fields) => fields.values_mut().for_each(censor_strings),
                _ => {}
            }
        }
        let json = self.is_json.then(|| serde_json::from_str(event).ok()).flatten();
        let Some(mut json) = json else { return without_logins(event) };
        censor_strings(&mut json);
        format!("{json}\n")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_json_line_stays_json() {
        let line = r#"{"a":"http://one","b":"b1@two","span":{"url":"a:\"b@three"}}"#;
        assert_eq!(
            Lines { is_json: true, outlet: Outlet::to(io::sink()) }.censor(line),
            line.replace(r#"\"b@"#, "***@") + "\n"
        );
    }
}
