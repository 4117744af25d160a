//! Lists as CSV. The columns are the API's fields, amounts are satoshis, and times are dates in UTC.

use anyhow::{Result, ensure};
use client::words::date;
use federation::{Position, Timestamp};
use serde::Serialize;
use serde_json::Value;

use crate::lists::{Row, Table};

impl<T: Row + Serialize> Table<T> {
    /// A file has no place for a warning, so this fails unless the list is whole and current.
    pub fn to_csv(&self) -> Result<String> {
        ensure!(self.caught_up, "the gateway is not caught up, so the list may be old: ask another");
        ensure!(
            self.history_after == Position(0),
            "the gateway knows only what came after position {}: ask an older one",
            self.history_after
        );
        let mut file = csv::Writer::from_writer(Vec::new());
        file.write_record(T::FIELDS.split(' '))?;
        for item in &self.items {
            let item = serde_json::to_value(item)?;
            let field = |name| if item.is_object() { &item[name] } else { &item };
            file.write_record(T::FIELDS.split(' ').map(|name| cell(name, field(name))))?;
        }
        Ok(String::from_utf8(file.into_inner()?)?)
    }
}

fn cell(name: &str, value: &Value) -> String {
    match (value, value.as_u64()) {
        (_, Some(ms)) if name.ends_with("time") => date(Timestamp(ms)),
        (Value::Null, _) => String::new(),
        (Value::String(text), _) => as_text(text),
        (Value::Array(items), _) => Vec::from_iter(items.iter().map(|item| cell(name, item))).join(" "),
        _ => value.to_string(),
    }
}

/// Text may be a stranger's, and a spreadsheet runs a cell that starts like a formula. Some also start a cell at a
/// semicolon or a line break, even within quotes. An apostrophe in each such place makes it text.
fn as_text(text: &str) -> String {
    let (mut safe, mut may_start_a_cell) = (String::new(), true);
    for sign in text.chars().map(|sign| if sign.is_control() { ' ' } else { sign }) {
        if may_start_a_cell && "=+-@＝＋－＠".contains(sign) {
            safe.push('\'');
        }
        may_start_a_cell = ",;".contains(sign) || may_start_a_cell && (sign.is_whitespace() || sign == '"');
        safe.push(sign);
    }
    safe
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_text_becomes_a_formula_and_a_negative_amount_stays_a_number() {
        let items = ["=1+1", "\t@SUM(A1)", "-a", "a;\"=b", "a,b\r\n", "s-1"].map(String::from).into();
        let table = Table { caught_up: true, history_after: Position(0), items };
        assert_eq!(
            table.to_csv().unwrap(),
            "descriptor\n'=1+1\n '@SUM(A1)\n'-a\n\"a;\"\"'=b\"\n\"a,b  \"\ns-1\n"
        );
        assert_eq!(cell("amount", &Value::from(-5)), "-5");
        let stale = Table { caught_up: false, ..table };
        assert!(stale.to_csv().unwrap_err().to_string().contains("not caught up"));
    }
}
