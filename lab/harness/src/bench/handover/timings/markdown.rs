//! Headings, paragraphs and tables.

use crate::history::ENDLESS;

#[derive(Default)]
pub(super) struct Markdown(pub String);

impl Markdown {
    pub fn say(&mut self, paragraph: impl AsRef<str>) {
        self.0 += &format!("{}\n\n", paragraph.as_ref());
    }

    pub fn heading(&mut self, text: &str) {
        self.say(format!("## {text}"));
    }

    /// A table with no rows is left out.
    pub fn table<const N: usize>(&mut self, head: [&str; N], rows: impl IntoIterator<Item = Vec<String>>) {
        let rows: String = rows.into_iter().map(|row| format!("\n| {} |", row.join(" | "))).collect();
        if !rows.is_empty() {
            self.say(format!("| {} |\n{}|{rows}", head.join(" | "), "|---".repeat(N)));
        }
    }
}

/// With about three digits, and no more than two after the point.
pub(super) fn number(value: f64) -> String {
    match value.abs() {
        size if size >= ENDLESS => "never".into(),
        size if size.is_nan() => "unknown".into(),
        size if size < 0.005 => "0".into(),
        size if size.fract() == 0.0 => value.to_string(),
        size => format!("{value:.*}", usize::from(size < 100.0) + usize::from(size < 10.0)),
    }
}
