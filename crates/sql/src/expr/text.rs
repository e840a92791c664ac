//! Functions of text. Positions count characters, from one.

use regex::{NoExpand, Regex};
use serde::{Deserialize, Serialize};

use crate::value::{Fault, Value, json};

/// A function that would make longer text fails.
const MAX_RESULT_BYTES: usize = 1 << 20;
const LIKE_START: &str = "(?s)^";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum TextFunction {
    Concat,
    Upper,
    Lower,
    Length,
    /// Removes the characters of its second argument from the start, the end or both.
    Trim {
        start: bool,
        end: bool,
    },
    Substring,
    /// Where its first argument is in its second, or zero.
    Position,
    Replace,
    SplitIndex,
    /// For `LIKE`. Otherwise it and the next two are only in plans from before format 22.
    Matches(Pattern),
    /// With the number of a group.
    Extract(Pattern, usize),
    ReplaceMatches(Pattern),
    /// With the names on the way to the value. An index ends in a bracket.
    JsonValue(Vec<String>),
}

impl TextFunction {
    pub(super) fn apply(&self, values: &[&Value]) -> Result<Value, Fault> {
        let text = |at: usize| match values[at] {
            Value::Text(text) => text.as_str(),
            _ => unreachable!("the planner has checked that it is text"),
        };
        let number = |at: usize| match values.get(at) {
            Some(Value::Integer(number)) => *number,
            _ => i64::MAX,
        };
        let first = text(0);
        Ok(match self {
            Self::Concat => {
                check_size((0..values.len()).map(|at| text(at).len()).sum())?;
                Value::Text((0..values.len()).map(text).collect())
            }
            Self::Upper => Value::text(first.to_uppercase()),
            Self::Lower => Value::text(first.to_lowercase()),
            Self::Length => Value::Integer(first.chars().count() as i64),
            &Self::Trim { start, end } => {
                let rest = first.trim_start_matches(|it| start && text(1).contains(it));
                Value::text(rest.trim_end_matches(|it| end && text(1).contains(it)))
            }
            Self::Substring => {
                let Ok(length) = usize::try_from(number(2)) else { return Ok(Value::Null) };
                let skipped = match number(1) {
                    start @ 0.. => (start - 1).max(0),
                    from_end => first.chars().count() as i64 + from_end,
                };
                let skipped = usize::try_from(skipped).unwrap_or(usize::MAX);
                Value::Text(first.chars().skip(skipped).take(length).collect())
            }
            Self::Position => Value::Integer(
                text(1).find(first).map_or(0, |at| text(1)[..at].chars().count() as i64 + 1),
            ),
            Self::Replace if text(1).is_empty() => values[0].clone(),
            Self::Replace => {
                check_size(first.matches(text(1)).count() * text(2).len())?;
                Value::text(first.replace(text(1), text(2)))
            }
            Self::SplitIndex => {
                let index = usize::try_from(number(2))
                    .ok()
                    .filter(|_| !text(1).is_empty() && !first.is_empty());
                index.and_then(|at| part(first, text(1), at)).map_or(Value::Null, Value::text)
            }
            Self::Matches(pattern) => Value::Boolean(pattern.0.is_match(first)),
            Self::Extract(pattern, group) => {
                let found = pattern.0.captures(first).and_then(|it| it.get(*group));
                found.map_or(Value::Null, |it| Value::text(it.as_str()))
            }
            Self::ReplaceMatches(pattern) => {
                check_size(pattern.0.find_iter(first).count() * text(1).len())?;
                Value::text(pattern.0.replace_all(first, NoExpand(text(1))))
            }
            Self::JsonValue(path) => json::scalar_at(first, path).unwrap_or_default(),
        })
    }
}

pub(super) fn check_size(bytes: usize) -> Result<(), Fault> {
    if bytes <= MAX_RESULT_BYTES { Ok(()) } else { Err("the text would be over 1 MiB".into()) }
}

/// The part of `text` that follows so many separators.
fn part<'a>(text: &'a str, separator: &str, index: usize) -> Option<&'a str> {
    // A search for text takes longer to set up than a short part takes to pass.
    let &[byte] = separator.as_bytes() else { return text.split(separator).nth(index) };
    let end_of =
        |start: usize| Some(start + text.as_bytes()[start..].iter().position(|&it| it == byte)?);
    let start = (0..index).try_fold(0, |start, _| Some(end_of(start)? + 1))?;
    Some(&text[start..end_of(start).unwrap_or(text.len())])
}

/// A regular expression in Rust's syntax, and its text, as which it is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct Pattern(Regex, #[serde(skip)] String);

impl Pattern {
    /// Makes its classes go by Unicode, as they did in the first version of plans.
    pub(super) fn keep_former_results(&mut self) {
        if let Ok(regex) = Regex::new(&self.1) {
            self.0 = regex;
        }
    }

    /// The pattern of `LIKE`.
    pub fn like(like: &str, escape: Option<char>) -> Result<Self, String> {
        let (mut regex, mut chars) = (String::from(LIKE_START), like.chars());
        while let Some(next) = chars.next() {
            regex += &match next {
                _ if Some(next) == escape => regex::escape(
                    &chars.next().ok_or("the pattern ends in its escape character")?.to_string(),
                ),
                '%' => ".*".into(),
                '_' => ".".into(),
                _ => regex::escape(&next.to_string()),
            };
        }
        Self::try_from(regex + "$")
    }

    /// Whether it has the form that `LIKE` gives.
    pub(super) fn is_like(&self) -> bool {
        self.1.starts_with(LIKE_START) && self.1.ends_with('$')
    }

    pub(super) fn as_str(&self) -> &str {
        &self.1
    }
}

impl TryFrom<String> for Pattern {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let (mut rewritten, mut chars) = (String::new(), text.chars());
        while let Some(next) = chars.next() {
            // These escapes mean something else in Java, and so in Flink.
            match (next == '\\').then(|| chars.next()).flatten() {
                Some('d') => rewritten += "[[:digit:]]",
                Some('D') => rewritten += "[[:^digit:]]",
                Some('s') => rewritten += "[[:space:]]",
                Some('S') => rewritten += "[[:^space:]]",
                Some('w') => rewritten += "[[:word:]]",
                Some('W') => rewritten += "[[:^word:]]",
                Some(plain @ ('<' | '>')) => rewritten.push(plain),
                escaped => rewritten.extend([next].into_iter().chain(escaped)),
            }
        }
        Ok(Self(Regex::new(&rewritten).map_err(|error| error.to_string())?, text))
    }
}

impl From<Pattern> for String {
    fn from(pattern: Pattern) -> Self {
        pattern.1
    }
}

impl PartialEq for Pattern {
    fn eq(&self, other: &Self) -> bool {
        self.0.as_str() == other.0.as_str()
    }
}
