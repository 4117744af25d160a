//! Logs go to standard error. `CUSTODY_LOG` filters them (`info` by default; `warn,signer=debug` is an
//! example), and `CUSTODY_LOG_FORMAT=json` writes one JSON object a line.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::EnvFilter;

/// The consensus engine opens dozens of `info` spans for every block.
const DEFAULT_FILTER: &str = "info,commonware=warn";

/// Starts logging. Later calls do nothing.
pub fn init() {
    let filter = std::env::var("CUSTODY_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let logger = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter))
        .with_writer(stderr)
        // Reporting that standard error is closed or full, on standard error, would panic.
        .log_internal_errors(false);
    let _already_started = match std::env::var("CUSTODY_LOG_FORMAT").as_deref() {
        Ok("json") => logger.json().flatten_event(true).try_init(),
        _ => logger.with_ansi(stderr().is_terminal()).try_init(),
    };
}
