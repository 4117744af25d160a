//! Logs go to standard error. `CUSTODY_LOG` filters them (`info` by default; `warn,signer=debug` is an
//! example), and `CUSTODY_LOG_FORMAT=json` writes one JSON object a line.

use std::{
    fmt::Display,
    io::{self, IsTerminal, Write, stderr},
};

use serde_json::Value;
use tracing_subscriber::EnvFilter;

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
        match event.contains(&b'@') {
            true => stderr().write_all(self.censor(&String::from_utf8_lossy(event)).as_bytes())?,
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

/// Any error, warning or log line may quote a URL that is malformed, or was given in the wrong place. A password may hold anything,
/// even another URL, so all goes from the first login's start to the last `@`. A login starts at `://`, or else at a `:` in a word
/// that goes on to an `@`. The examples that messages give do not count.
pub fn without_logins(text: impl Display) -> String {
    const EXAMPLES: [&str; 2] = [" http://user:password", " https://name:password"];
    let mut text = format!("{text:#}");
    let is_example =
        |at: usize| EXAMPLES.iter().any(|it| text[..at].ends_with(it)) && text[at..].starts_with("@host");
    let ends = Vec::from_iter(text.match_indices('@').map(|(at, _)| at).filter(|at| !is_example(*at)));
    let Some(&end) = ends.last() else { return text };
    let in_its_word = |&at: &usize| {
        let word = text[..at].rsplit(char::is_whitespace).next()?;
        Some(at - word.len() + word.find(':')?)
    };
    if let Some(start) = text[..end].find("://").into_iter().chain(ends.iter().find_map(in_its_word)).min() {
        let stars = if text[start..].starts_with("://") { "://***" } else { ":***" };
        text.replace_range(start..end, stars);
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_keeps_its_examples_and_loses_every_login() {
        for kept in ["expected http://host:port or https://name:password@host", "b1: ask about b1@host:7201"]
        {
            assert_eq!(without_logins(kept), kept);
        }
        for (text, shown) in [
            ("http://a:b @/c@one, https://token@two", "http://***@two"),
            (
                "http://a:b://c@one is not http://user:password@host",
                "http://***@one is not http://user:password@host",
            ),
            ("http://a:b://user:password@host", "http://***@host"),
            ("error: alice:b@c d@one: no such file", "error: alice:***@one: no such file"),
            ("http:/alice:b://c@one", "http:***@one"),
        ] {
            assert_eq!(without_logins(text), shown);
        }
    }

    #[test]
    fn a_json_line_stays_json() {
        let line = r#"{"a":"http://one","b":"b1@two","span":{"url":"a:\"b@three"}}"#;
        assert_eq!(Lines { is_json: true }.censor(line), line.replace(r#"\"b@"#, "***@") + "\n");
    }
}
