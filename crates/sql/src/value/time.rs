//! Timestamps, which are milliseconds since 1970 in UTC.

use jiff::SignedDuration;
use jiff::civil::DateTime;
use jiff::fmt::temporal::Pieces;
use serde::{Deserialize, Serialize};

use super::Fault;

pub(crate) const DAY_MS: i64 = 86_400_000;
/// A `jiff::Timestamp` ends before 9999-12-31, which often stands for "never".
const EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Unit {
    Year,
    Quarter,
    Month,
    Week,
    Day,
    Hour,
    Minute,
    Second,
    DayOfWeek,
    DayOfYear,
}

impl Unit {
    pub fn named(name: &str) -> Option<Self> {
        Some(match name.to_ascii_uppercase().trim_end_matches('S') {
            "YEAR" => Self::Year,
            "QUARTER" => Self::Quarter,
            "MONTH" => Self::Month,
            "WEEK" => Self::Week,
            "DAY" | "DAYOFMONTH" => Self::Day,
            "HOUR" => Self::Hour,
            "MINUTE" => Self::Minute,
            "SECOND" => Self::Second,
            "DOW" | "DAYOFWEEK" => Self::DayOfWeek,
            "DOY" | "DAYOFYEAR" => Self::DayOfYear,
            _ => return None,
        })
    }

    /// Its length, for a day or less.
    pub fn length_ms(self) -> Option<i64> {
        match self {
            Self::Day => Some(DAY_MS),
            Self::Hour => Some(3_600_000),
            Self::Minute => Some(60_000),
            Self::Second => Some(1000),
            _ => None,
        }
    }

    pub fn extract(self, time_ms: i64) -> Result<i64, Fault> {
        let time = civil(time_ms)?;
        Ok(match self {
            Self::Year => time.year().into(),
            Self::Quarter => ((time.month() + 2) / 3).into(),
            Self::Month => time.month().into(),
            Self::Week => time.iso_week_date().week().into(),
            Self::Day => time.day().into(),
            Self::Hour => time.hour().into(),
            Self::Minute => time.minute().into(),
            Self::Second => time.second().into(),
            Self::DayOfWeek => time.weekday().to_sunday_one_offset().into(),
            Self::DayOfYear => time.day_of_year().into(),
        })
    }
}

pub(crate) fn civil(time_ms: i64) -> Result<DateTime, Fault> {
    EPOCH
        .checked_add(SignedDuration::from_millis(time_ms))
        .map_err(|_| "the time is out of range".into())
}

/// Reads SQL's form or ISO 8601. A time without an offset is in UTC, so it may not name a zone.
pub(crate) fn parse(text: &str) -> Option<i64> {
    let pieces = Pieces::parse(text).ok()?;
    let offset_s = match (pieces.to_numeric_offset(), pieces.time_zone_annotation()) {
        (Some(offset), _) => i64::from(offset.seconds()),
        (None, None) => 0,
        (None, Some(_)) => return None,
    };
    let since = pieces.date().to_datetime(pieces.time().unwrap_or_default()).duration_since(EPOCH);
    Some(
        (since.as_secs() - offset_s) * 1000 + i64::from(since.subsec_nanos().div_euclid(1_000_000)),
    )
}

/// Turns a pattern of Java's, such as `yyyy-MM-dd`, into one for `strftime`, or gives the part that is not known.
pub(crate) fn strftime_pattern(mut java: &str) -> Result<String, &str> {
    let mut pattern = String::new();
    while let Some(first) = java.chars().next() {
        if let Some(quoted) = java.strip_prefix('\'') {
            let (text, rest) = quoted.split_once('\'').filter(|it| !it.0.is_empty()).ok_or(java)?;
            pattern += &text.replace('%', "%%");
            java = rest;
            continue;
        }
        let (run, rest) = java.split_at(java.find(|it| it != first).unwrap_or(java.len()));
        let escaped = run.replace('%', "%%");
        pattern += match run {
            "yyyy" => "%Y",
            "yy" => "%y",
            "MM" => "%m",
            "dd" => "%d",
            "HH" => "%H",
            "mm" => "%M",
            "ss" => "%S",
            "SSS" => "%3f",
            _ if first.is_ascii_alphabetic() => return Err(run),
            _ => &escaped,
        };
        java = rest;
    }
    Ok(pattern)
}
