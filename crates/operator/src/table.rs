//! Tables as spreadsheets and people save them.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use federation::Amount;

/// Parses each row of a file with these columns.
///
/// Blank lines, `#` comments and the headings above the first row are skipped.
/// Fields may be quoted, and parted by commas, semicolons or tabs.
pub fn read<T, const N: usize>(
    path: &Path,
    columns: [&str; N],
    parse: impl Fn([&str; N]) -> Result<T>,
) -> Result<Vec<T>> {
    let text = fs::read(path).map_err(Into::into).and_then(decode);
    let text = text.with_context(|| format!("cannot read {}", path.display()))?;
    let lines = text.lines().map(str::trim).zip(1..);
    let (lines, numbers): (Vec<_>, Vec<u64>) =
        lines.filter(|(line, _)| !line.is_empty() && !is_comment(line)).unzip();
    let delimiter = lines.last().and_then(|line| line.bytes().find(|byte| b",;\t".contains(byte)));
    let table = lines.join("\n");
    let mut reader = csv::ReaderBuilder::new();
    reader.has_headers(false).flexible(true).trim(csv::Trim::All).delimiter(delimiter.unwrap_or(b','));
    let mut rows = Vec::new();
    for (record, &number) in reader.from_reader(table.as_bytes()).records().zip(&numbers) {
        let row = || {
            let record = record?;
            ensure!(!record.as_slice().contains('\n'), "a quotation mark is not closed");
            let mut fields: Vec<&str> = record.iter().map(|field| field.trim_matches('"')).collect();
            while fields.pop_if(|field| field.is_empty()).is_some() {}
            if fields.is_empty() {
                return Ok(None);
            }
            let found = fields.len();
            let miscounted = || format!("expected `{}`, and found {found} fields", columns.join(","));
            let names_a_column = fields[0].eq_ignore_ascii_case(columns[0]);
            let row = fields.try_into().ok().with_context(miscounted).and_then(&parse);
            let is_only_words =
                || row.is_err() && !record.as_slice().contains(|it: char| it.is_ascii_digit());
            if rows.is_empty() && (names_a_column || is_only_words()) {
                let heading = record.as_slice().to_lowercase();
                let names_coins = ["btc", "bitcoin"].iter().any(|unit| heading.contains(unit));
                ensure!(!names_coins, "the heading says BTC, but amounts must be whole satoshis");
                return Ok(None);
            }
            row.map(Some)
        };
        rows.extend(row().with_context(|| format!("{}, line {number}", path.display()))?);
    }
    Ok(rows)
}

/// A row whose first cell is a spreadsheet's error, such as `#N/A,500` or `#REF!,500`, is no comment.
fn is_comment(line: &str) -> bool {
    let Some(text) = line.strip_prefix('#') else { return false };
    let (cell, rest) = text.split_once([',', ';', '\t']).unwrap_or_default();
    let is_error = cell.len() < 16
        && cell.contains(char::is_uppercase)
        && !cell.contains(|it: char| it.is_lowercase() || it == ' ');
    !(is_error && rest.contains(|it: char| it.is_ascii_digit()))
}

/// A field that holds satoshis.
pub fn amount(text: &str) -> Result<Amount> {
    let satoshis =
        text.parse().with_context(|| format!("an amount is a whole number of satoshis, not {text:?}"))?;
    ensure!(satoshis <= Amount::MAX_MONEY.to_sat(), "the amount is more than 21 million coins");
    Ok(Amount::from_sat(satoshis))
}

/// Only comments and headings have other letters than ASCII's, so it does not matter what becomes of those.
fn decode(bytes: Vec<u8>) -> Result<String> {
    let wide = |rest: &[u8], unit: fn([u8; 2]) -> u16| {
        let (units, rest) = rest.as_chunks();
        ensure!(rest.is_empty(), "its UTF-16 text is cut short");
        Ok(String::from_utf16_lossy(&units.iter().copied().map(unit).collect::<Vec<_>>()))
    };
    let text = match &bytes[..] {
        [0xff, 0xfe, rest @ ..] => wide(rest, u16::from_le_bytes)?,
        [0xfe, 0xff, rest @ ..] => wide(rest, u16::from_be_bytes)?,
        narrow => String::from_utf8_lossy(narrow).into_owned(),
    };
    ensure!(!text.contains('\0'), "it is not text: save it as CSV");
    Ok(text.replace('\u{feff}', "").replace("\r\n", "\n").replace('\r', "\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows(bytes: impl AsRef<[u8]>) -> Result<Vec<(String, u64)>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, bytes).unwrap();
        let read =
            read(file.path(), ["name", "amount"], |[name, sat]| Ok((name.into(), amount(sat)?.to_sat())));
        read.map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn every_usual_way_to_save_a_table_reads_the_same() {
        let wide = "\u{feff}a1\t5\r\nb2\t7\r\n".encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>();
        for saved in [
            "a1,5\nb2,7".as_bytes(),
            "\u{feff}a1,5\r\nb2,7\r\n".as_bytes(),
            b"a1,5\rb2,7\r",
            b"#NAME,AMOUNT\na1,5\n#c3,9\n# TODO, 2027\n#\nb2,7",
            b"# Z\xfcrich; \"first\n\nName,Amount (sat)\n a1 , 5 \n\nb2,7\n",
            b"\"a1\",\"5\"\n\"b2\", \"7\"\n",
            b"name;amount;\na1;5;\nb2;7;\n;;\n",
            b"sep=;\nBalances, final\n;\nname;amount\na1;5\nb2;7\n",
            &wide,
        ] {
            assert_eq!(rows(saved), Ok(vec![("a1".into(), 5), ("b2".into(), 7)]), "{saved:?}");
        }
    }

    #[test]
    fn a_row_that_starts_with_a_spreadsheets_error_reaches_the_parser() {
        for cell in ["#N/A", "#REF!", "#DIV/0!", "#NAME?", "#NV"] {
            assert_eq!(rows(format!("{cell},5\nb2,7")), Ok(vec![(cell.into(), 5), ("b2".into(), 7)]));
        }
    }

    #[test]
    fn what_could_be_misread_is_refused_with_its_line() {
        for (saved, why) in [
            ("# note\n\na1,150,000", "line 3: expected `name,amount`, and found 3"),
            ("a1,\"150,000\"", "line 1: an amount is a whole number"),
            ("a1,1.5E+06", "an amount is a whole number"),
            ("a1,five\nb2,7", "line 1: an amount"),
            ("a1,5\nname,amount", "line 2: an amount"),
            ("name,Amount (BTC)\na1,5", "the heading says BTC"),
            ("name,bitcoins\na1,5", "the heading says BTC"),
            ("a1,5\n\"b2,7\nc3,9", "line 2: a quotation mark"),
            ("PK\x03\x04\0\0", "save it as CSV"),
        ] {
            let error = rows(saved).unwrap_err();
            assert!(error.contains(why), "{error}");
        }
    }
}
