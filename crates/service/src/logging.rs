//! Logs go to standard error. `CUSTODY_LOG` filters them (`info` by default; `warn,signer=debug` is an
//! example), and `CUSTODY_LOG_FORMAT=json` writes one JSON object a line.

use std::io::{self, IsTerminal, Write, stderr};

use serde_json::Value;
use tracing_subscriber::EnvFilter;

use crate::logins::{may_show_a_login, without_logins};

/// The consensus engine opens dozens of `info` spans for every block.
const DEFAULT_FILTER: &str = "info,commonware=warn";

/// Starts logging. Later calls do nothing.
pub fn init() {
    let filter = std::env::var("CUSTODY_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let is_json = std::env::var("CUSTODY_LOG_FORMAT").as_deref() == Ok("json");
    let logger = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter))
        .with_writer(move || Lines { is_json })
        // Reporting that standard error is closed or full, on standard error, would panic.
        .log_internal_errors(false);
    let _already_started = match is_json {
        true => logger.json().flatten_event(true).try_init(),
        false => logger.with_ansi(stderr().is_terminal()).try_init(),
    };
}

/// The standard error, [without logins](without_logins). Each write is one whole event.
struct Lines {
    is_json: bool,
}

impl Write for Lines {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(event);
        match may_show_a_login(&text) {
            true => stderr().write_all(self.censor(&text).as_bytes())?,
            false => stderr().write_all(event)?,
        }
        Ok(event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        stderr().flush()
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
        assert_eq!(Lines { is_json: true }.censor(line), line.replace(r#"\"b@"#, "***@") + "\n");
    }
}
