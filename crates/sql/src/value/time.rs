//! Timestamps, which are milliseconds since 1970 in UTC.

use std::ops::Range;

use jiff::civil::{Date, DateTime};
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use smol_str::SmolStr;

use super::Fault;

pub(crate) const DAY_MS: i64 = 86_400_000;
/// The times of the years 0 to 9999, which a `TIMESTAMP` can hold.
pub(crate) const RANGE_MS: Range<i64> = -62_167_219_200_000..253_402_300_800_000;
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
    (Timestamp::from_millisecond(time_ms).map(|it| Offset::UTC.to_datetime(it)))
        .or_else(|_| EPOCH.checked_add(SignedDuration::from_millis(time_ms)))
        .map_err(|_| "the time is out of range".into())
}

/// Reads SQL's form or ISO 8601. A time without an offset is in UTC, so it may not name a zone.
pub(crate) fn parse(text: &str) -> Option<i64> {
    parse_usual(text.as_bytes()).or_else(|| parse_any(text))
}

/// The same, and also `2027-1-4 9:05:00`, which lacks leading zeros.
pub(crate) fn parse_loosely(text: &str) -> Option<i64> {
    parse(text).or_else(|| {
        let (whole, fraction) = text.split_at(text.find('.').unwrap_or(text.len()));
        let parts = whole.split_inclusive(['-', ' ', ':']).map(|part| {
            let digits = part.bytes().take_while(u8::is_ascii_digit).count();
            [if digits == 1 { "0" } else { "" }, part]
        });
        parse(&String::from_iter(parts.flatten().chain([fraction])))
    })
}

/// Whether the text of a time says in which zone it is.
pub(crate) fn has_offset(text: &str) -> bool {
    Pieces::parse(text.trim_ascii()).is_ok_and(|it| it.offset().is_some())
}

/// Reads `2027-01-04 10:00:00.000`, also with a `T`, with a `Z` or without the fraction.
#[inline]
fn parse_usual(text: &[u8]) -> Option<i64> {
    let number = |digits: &[u8]| {
        let add =
            |sum, digit: &u8| digit.is_ascii_digit().then(|| 10 * sum + i64::from(digit - b'0'));
        digits.iter().try_fold(0, add)
    };
    let (text, rest) = text.split_first_chunk::<19>()?;
    let [b'-', b'-', b' ' | b'T', b':', b':'] = [text[4], text[7], text[10], text[13], text[16]]
    else {
        return None;
    };
    let ms = match *rest {
        [] | [b'Z'] => 0,
        [b'.', a, b, c] | [b'.', a, b, c, b'Z'] => number(&[a, b, c])?,
        _ => return None,
    };
    let pair = |at: usize, end| number(&text[at..at + 2]).filter(|&it| it < end);
    let date =
        Date::new(number(&text[..4])? as i16, pair(5, 13)? as i8, pair(8, 32)? as i8).ok()?;
    let seconds = pair(11, 24)? * 3600 + pair(14, 60)? * 60 + pair(17, 60)?;
    Some((date.duration_since(EPOCH.date()).as_secs() + seconds) * 1000 + ms)
}

#[inline(never)]
fn parse_any(text: &str) -> Option<i64> {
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

/// The last two digits of a number that is not negative.
#[inline]
fn two_digits(number: impl Into<i16>) -> [u8; 2] {
    let number = number.into() as u16;
    [b'0' + (number / 10 % 10) as u8, b'0' + (number % 10) as u8]
}

/// Adds a time as `2027-01-04 10:00:00.000`.
pub(crate) fn write(time_ms: i64, out: &mut String) -> Result<(), Fault> {
    let (time, mut text) = (civil(time_ms)?, *b"0000-00-00 00:00:00.000");
    if time.year() < 0 {
        out.push_str(&format!("{} {:.3}", time.date(), time.time()));
        return Ok(());
    }
    let mut put = |at: usize, digits: [u8; 2]| text[at..at + 2].copy_from_slice(&digits);
    put(0, two_digits(time.year() / 100));
    put(2, two_digits(time.year()));
    put(5, two_digits(time.month()));
    put(8, two_digits(time.day()));
    put(11, two_digits(time.hour()));
    put(14, two_digits(time.minute()));
    put(17, two_digits(time.second()));
    put(20, two_digits(time.millisecond() / 10));
    put(21, two_digits(time.millisecond()));
    out.push_str(str::from_utf8(&text).expect("it is ASCII"));
    Ok(())
}

/// A time by a pattern that [`strftime_pattern`] has made.
pub(crate) fn format(time_ms: i64, pattern: &str) -> Result<SmolStr, Fault> {
    let (time, mut text, mut rest) =
        (civil(time_ms)?, SmallVec::<[u8; 32]>::new(), pattern.bytes());
    if time.year() < 0 {
        let text = jiff::fmt::strtime::format(pattern, time);
        return text.map(SmolStr::new).map_err(|error| error.to_string());
    }
    while let Some(byte) = rest.next() {
        let digits = match if byte == b'%' { rest.next() } else { None } {
            Some(b'Y') => {
                two_digits(time.year() / 100).into_iter().for_each(|it| text.push(it));
                two_digits(time.year())
            }
            Some(b'y') => two_digits(time.year()),
            Some(b'm') => two_digits(time.month()),
            Some(b'd') => two_digits(time.day()),
            Some(b'H') => two_digits(time.hour()),
            Some(b'M') => two_digits(time.minute()),
            Some(b'S') => two_digits(time.second()),
            Some(b'3') if rest.next() == Some(b'f') => {
                text.push(two_digits(time.millisecond() / 10)[0]);
                two_digits(time.millisecond())
            }
            _ => {
                text.push(byte);
                continue;
            }
        };
        digits.into_iter().for_each(|it| text.push(it));
    }
    Ok(str::from_utf8(&text).expect("only ASCII was replaced").into())
}

/// Turns a pattern of Java's, such as `yyyy-MM-dd`, into one for `strftime`, or gives the part that is not known.
pub(crate) fn strftime_pattern(mut java: &str) -> Result<String, &str> {
    let mut pattern = String::new();
    while let Some(first) = java.chars().next() {
        if let Some(quoted) = java.strip_prefix('\'') {
            let (text, rest) = quoted.split_once('\'').filter(|it| !it.0.is_empty()).ok_or(java)?;
            pattern += &text.replace('%', "%%");
            // Two quotes within quoted text stand for one.
            pattern.extend(rest.starts_with('\'').then_some('\''));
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
            // Brackets enclose what is written if the time has it, and a timestamp has all.
            _ if matches!(first, '[' | ']') => "",
            _ => &escaped,
        };
        java = rest;
    }
    Ok(pattern)
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn the_shortcuts_read_and_write_times_as_the_library_does() {
        let (mut rng, mut taken) = (SmallRng::seed_from_u64(1), 0);
        let pattern = strftime_pattern("yyyy-MM-dd'é%Y'HH:mm:ss.SSS%").unwrap();
        for _ in 0..20_000 {
            let ms = rng.random_range(-70_000_000_000_000..253_402_300_800_000);
            let (time, mut text) = (EPOCH + SignedDuration::from_millis(ms), String::new());
            write(ms, &mut text).unwrap();
            assert_eq!(text, std::format!("{} {:.3}", time.date(), time.time()));
            assert_eq!(format(ms, &pattern).unwrap(), time.strftime(&pattern).to_string());
            assert_eq!(parse(&text), Some(ms));
            let at = rng.random_range(0..=text.len());
            let end = text.len().min(at + [1, 1, 9].choose(&mut rng).unwrap());
            text.replace_range(
                at..end,
                ["", "0", "2", "3", "6", "T", "Z", "-", ":"].choose(&mut rng).unwrap(),
            );
            assert_eq!(parse(&text), parse_any(&text), "{text}");
            taken += u32::from(parse_usual(text.as_bytes()).is_some());
        }
        assert!(taken > 3000, "{taken}");
    }
}
