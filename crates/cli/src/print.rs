//! Results on standard output, for people or as JSON.

use std::fmt::Display;
use std::io::{self, Write};

use operator::lists::{Row, Table};
use serde::Serialize;
use tabwriter::TabWriter;

/// Whether a result is printed for people or for programs.
#[derive(Clone, Copy, clap::Args)]
pub struct Format {
    /// Print one JSON value.
    #[arg(long, global = true)]
    pub json: bool,
}

impl Format {
    /// Prints a value that knows both forms.
    pub fn print(self, value: &(impl Serialize + Display)) -> anyhow::Result<()> {
        self.print_as(value, value)
    }

    /// Prints `value` as JSON, or else `text`.
    pub fn print_as(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        let text = if self.json { serde_json::to_string_pretty(value)? } else { aligned(text) };
        to_stdout(&format!("{text}\n"))
    }
}

/// The same for a list, which may also go to a spreadsheet.
#[derive(Clone, Copy, clap::Args)]
pub(crate) struct ListFormat {
    #[command(flatten)]
    format: Format,
    /// Print CSV, with amounts in satoshis. It fails if the list may be old or incomplete.
    #[arg(long, global = true, conflicts_with = "json")]
    csv: bool,
}

impl ListFormat {
    pub fn print<T: Row + Serialize>(self, table: &Table<T>) -> anyhow::Result<()> {
        if self.csv { to_stdout(&table.to_csv()?) } else { self.format.print(table) }
    }
}

/// Drops whatever a terminal would take as a command.
pub fn harmless(text: impl Display) -> String {
    text.to_string().replace(|c: char| c.is_control() && !matches!(c, '\n' | '\t'), "?")
}

/// Lines up the columns of text, and makes it [`harmless`].
pub fn aligned(text: impl Display) -> String {
    let mut table = TabWriter::new(Vec::new()).padding(2);
    table.write_all(harmless(text).as_bytes()).expect("memory takes any write");
    let table = table.into_inner().expect("memory takes any write");
    String::from_utf8_lossy(&table).lines().map(str::trim_end).collect::<Vec<_>>().join("\n")
}

/// Asks the person at the terminal to type this word.
pub(crate) fn is_answered(question: &str, word: &str) -> io::Result<bool> {
    eprint!("{question}");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(answer.trim() == word)
}

/// A reader that has had enough, as `head` does, is no error.
pub fn to_stdout(text: &str) -> anyhow::Result<()> {
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}
