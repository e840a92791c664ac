//! Printing for people and for scripts. A reader that goes away, as `head` does, is not an error,
//! and ends only a command that does nothing but print.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::time::{Duration, UNIX_EPOCH};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;

/// Prints one line, if anybody reads.
pub fn line(text: impl Display) -> io::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome,
    }
}

/// Stored bytes as JSON: a string if they are UTF-8, and otherwise `{"base64": "…"}`.
pub fn bytes(bytes: &[u8]) -> serde_json::Value {
    match str::from_utf8(bytes) {
        Ok(text) => text.into(),
        Err(_) => serde_json::json!({ "base64": BASE64_STANDARD.encode(bytes) }),
    }
}

/// Prints a value as JSON, on one line.
pub fn json(value: &impl Serialize) -> io::Result<()> {
    line(serde_json::to_string(value)?)
}

/// Prints rows under a header, in aligned columns.
pub fn table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> io::Result<()> {
    let rows: Vec<_> = [header.map(String::from)].into_iter().chain(rows).collect();
    let widest = |column: usize| rows.iter().map(|row| row[column].chars().count()).max();
    let widths: [_; N] = std::array::from_fn(|column| widest(column).unwrap_or(0));
    rows.iter().try_for_each(|row| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        line(cells.collect::<String>().trim_end())
    })
}

/// Items with commas between, or a dash for none.
pub fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "-".into() } else { items.join(",") }
}

/// The outcome of a command that only prints, and that stops once nobody reads.
pub fn until_closed(outcome: anyhow::Result<()>) -> anyhow::Result<()> {
    let is_closed = |it: &io::Error| it.kind() == ErrorKind::BrokenPipe;
    outcome.or_else(
        |error| if error.downcast_ref().is_some_and(is_closed) { Ok(()) } else { Err(error) },
    )
}

/// A date if the time is within the years 1970 to 9999, else the number.
pub fn time(ms: i64) -> String {
    match u64::try_from(ms) {
        Ok(ms @ ..253_402_300_800_000) => {
            humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(ms)).to_string()
        }
        _ => ms.to_string(),
    }
}
