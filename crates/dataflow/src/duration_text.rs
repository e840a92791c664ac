//! Durations as people type them.
//!
//! What a job has stored is not read by these rules, since it must keep the meaning that it had when it was accepted.

use std::time::Duration;

/// Why a duration with [such a unit](has_unclear_unit) is refused.
pub const UNCLEAR_UNIT: &str = "the unit M may mean minutes or months; write min or months";

/// Whether a duration has the unit that Flink takes for minutes, and `humantime` for months.
pub fn has_unclear_unit(text: &str) -> bool {
    text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M")
}

/// Reads a duration such as `90s`, `30min` or `1h 30m`, and refuses one whose unit is unclear.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    match has_unclear_unit(text) {
        true => Err(UNCLEAR_UNIT.into()),
        false => humantime::parse_duration(text).map_err(|it| it.to_string()),
    }
}

/// Whether a job has taken a parameter's unclear unit for months. `shown` is how the job spells the value that it has read.
/// For a parameter that is no duration, such as a size, that is either the same text or no such time.
pub(crate) fn is_read_as_months(given: &str, shown: &str) -> bool {
    has_unclear_unit(given)
        && parse_duration(shown).is_ok_and(|it| humantime::parse_duration(given) == Ok(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_unit_that_has_two_meanings_is_refused() {
        for text in ["30M", "30 M", "1h30M", "1M 5s"] {
            assert_eq!(parse_duration(text), Err(UNCLEAR_UNIT.into()), "{text}");
        }
        for (text, seconds) in [("30m", 1800), ("30min", 1800), ("1month", 2_630_016)] {
            assert_eq!(parse_duration(text), Ok(Duration::from_secs(seconds)));
        }
    }
}
