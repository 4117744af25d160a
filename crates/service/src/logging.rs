//! Logs go to standard error. `CUSTODY_LOG` filters them (`info` by default; `warn,signer=debug` is an
//! example), and `CUSTODY_LOG_FORMAT=json` writes one JSON object a line.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::EnvFilter;

/// Starts logging. Later calls do nothing.
pub fn init() {
    // The consensus engine opens dozens of `info` spans for every block.
    init_with("info,commonware=warn");
}

/// Like [`init`], with another filter for when `CUSTODY_LOG` is not set.
pub fn init_with(default_filter: &str) {
    let filter = std::env::var("CUSTODY_LOG").unwrap_or_else(|_| default_filter.into());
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
