//! Errors that point at their place in a statement.

use std::fmt;

use sqlparser::tokenizer::{Location, Span};

/// So many characters of a long line are shown on each side of the place.
const CONTEXT_CHARS: usize = 70;

pub(crate) type Result<T> = std::result::Result<T, SqlError>;

/// Why a statement is refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SqlError {
    message: String,
    place: Location,
    /// The line of that place.
    line: String,
}

impl SqlError {
    pub(crate) fn new(span: Span, message: impl Into<String>) -> Self {
        Self { message: message.into(), place: span.start, line: String::new() }
    }

    /// The same at `span`, unless it has a place already.
    pub(crate) fn or_at(self, span: Span) -> Self {
        if self.place.line == 0 { Self { place: span.start, ..self } } else { self }
    }

    pub(crate) fn within(self, text: &str) -> Self {
        let line = text.lines().nth((self.place.line as usize).saturating_sub(1));
        Self { line: line.unwrap_or_default().replace(char::is_control, " "), ..self }
    }
}

pub(crate) fn refuse<T>(span: Span, message: impl Into<String>) -> Result<T> {
    Err(SqlError::new(span, message))
}

/// Refuses the first of these clauses that is present.
pub(crate) fn refuse_any(span: Span, clauses: &[(&str, bool)]) -> Result<()> {
    match clauses.iter().find(|(_, is_present)| *is_present) {
        Some((clause, _)) => {
            refuse(span, format!("{clause} is not supported; docs/sql.md lists what is"))
        }
        None => Ok(()),
    }
}

impl fmt::Display for SqlError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Location { line, column } = self.place;
        let before = (column as usize).saturating_sub(1);
        let shown = before.min(CONTEXT_CHARS);
        let text =
            String::from_iter(self.line.chars().skip(before - shown).take(shown + CONTEXT_CHARS));
        write!(f, "line {line}, column {column}: {}\n  {text}\n  {:shown$}^", self.message, "")
    }
}

impl std::error::Error for SqlError {}
