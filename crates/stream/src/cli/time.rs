//! Points in time, as people type them.

use std::time::SystemTime;

use jiff::civil::{DateTime, Time};
use jiff::tz::TimeZone;
use jiff::{Timestamp, Zoned};

const FORMS: &str = "write it like \"2027-01-08 09:30\", 2027-01-08T09:30:00Z, 09:30, \"yesterday 14:00\", \
    \"2h ago\", now, or as seconds or milliseconds since 1970";

/// A time without a zone is in this machine's.
pub fn parse_time(text: &str) -> Result<SystemTime, &'static str> {
    parse_at(text, &Zoned::now()).map(SystemTime::from).ok_or(FORMS)
}

fn parse_at(text: &str, now: &Zoned) -> Option<Timestamp> {
    let text = text.trim();
    let time = match text.parse::<u64>() {
        Ok(number) => since_1970(number),
        Err(_) => {
            text.parse().ok().or_else(|| relative(text, now)).or_else(|| on_a_clock(text, now))
        }
    };
    Timestamp::from_millisecond(time?.as_millisecond())
        .ok()
        .filter(|it| *it >= Timestamp::UNIX_EPOCH)
}

/// Only the digits tell seconds from milliseconds, so this takes only times from 2001 to 2286.
fn since_1970(number: u64) -> Option<Timestamp> {
    match number.checked_ilog10()? + 1 {
        10 => Timestamp::from_second(number as i64).ok(),
        13 => Timestamp::from_millisecond(number as i64).ok(),
        _ => None,
    }
}

fn relative(text: &str, now: &Zoned) -> Option<Timestamp> {
    if crate::has_unclear_unit(text) {
        return None;
    }
    let text = &*text.to_lowercase();
    let offset = text.strip_prefix("now").unwrap_or(text).trim_start();
    let duration = |text: &str| humantime::parse_duration(text.trim()).ok();
    if let Some(past) = offset.strip_prefix('-').or(offset.strip_suffix("ago")) {
        now.timestamp().checked_sub(duration(past)?).ok()
    } else if let Some(future) = offset.strip_prefix('+').or(offset.strip_prefix("in ")) {
        now.timestamp().checked_add(duration(future)?).ok()
    } else {
        (text == "now").then(|| now.timestamp())
    }
}

/// A date, a time of day or both, perhaps followed by a zone.
fn on_a_clock(text: &str, now: &Zoned) -> Option<Timestamp> {
    let (rest, last) = text.rsplit_once(' ').unwrap_or((text, ""));
    let (text, zone) = match last {
        _ if last.starts_with(['+', '-']) => return format!("{rest}{last}").parse().ok(),
        _ if ["utc", "gmt"].contains(&&*last.to_lowercase()) => (rest, TimeZone::UTC),
        _ if last.contains('/') => (rest, TimeZone::get(last).ok()?),
        _ => (text, now.time_zone().clone()),
    };
    let today = now.with_time_zone(zone.clone()).date();
    let time_of_day = |text: &str| match text.find(':')? {
        // `Time` would take an offset or a zone in brackets, and ignore it.
        _ if text.contains(['+', '-', '[']) => None,
        1 => format!("0{text}").parse::<Time>().ok(),
        _ => text.parse().ok(),
    };
    let text = &*text.to_uppercase().replace("TODAY", "today").replace("YESTERDAY", "yesterday");
    let (day, time) = text.split_once([' ', 'T']).unwrap_or((text, "00:00"));
    let civil = match day {
        _ if day.contains('[') => return None,
        "today" => today.to_datetime(time_of_day(time)?),
        "yesterday" => today.yesterday().ok()?.to_datetime(time_of_day(time)?),
        _ if day == text && day.contains(':') => today.to_datetime(time_of_day(day)?),
        _ => DateTime::from_parts(day.replace('/', "-").parse().ok()?, time_of_day(time)?),
    };
    zone.to_timestamp(civil).ok()
}

#[cfg(test)]
mod tests {
    use jiff::tz::offset;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const CASES: [(&str, &str); 25] = [
        ("2027-01-08T09:30:00Z", "2027-01-08T09:30:00Z"),
        ("2027-01-08T09:30:00.25+01:00", "2027-01-08T08:30:00.25Z"),
        ("2027-01-08 09:30:00 -0500", "2027-01-08T14:30:00Z"),
        ("2027-01-08 09:30 UTC", "2027-01-08T09:30:00Z"),
        ("2027-01-08 9:30", "2027-01-08T07:30:00Z"),
        ("2027-01-08T09:30:15.5", "2027-01-08T07:30:15.5Z"),
        ("2027-01-08", "2027-01-07T22:00:00Z"),
        ("2027/01/08", "2027-01-07T22:00:00Z"),
        ("09:30", "2027-01-10T07:30:00Z"),
        ("23:30 utc", "2027-01-09T23:30:00Z"),
        ("today", "2027-01-09T22:00:00Z"),
        ("yesterday 14:00", "2027-01-09T12:00:00Z"),
        (" now ", "2027-01-09T23:00:00Z"),
        ("2h ago", "2027-01-09T21:00:00Z"),
        ("3 days ago", "2027-01-06T23:00:00Z"),
        ("Yesterday", "2027-01-08T22:00:00Z"),
        ("NOW", "2027-01-09T23:00:00Z"),
        ("2H ago", "2027-01-09T21:00:00Z"),
        ("Today 09:30 GMT", "2027-01-09T09:30:00Z"),
        ("-90m", "2027-01-09T21:30:00Z"),
        ("now-1h", "2027-01-09T22:00:00Z"),
        ("in 5 minutes", "2027-01-09T23:05:00Z"),
        ("+1h", "2027-01-10T00:00:00Z"),
        ("1800000000", "2027-01-15T08:00:00Z"),
        ("1800000000123", "2027-01-15T08:00:00.123Z"),
    ];

    fn parse(text: &str) -> Option<String> {
        let now = "2027-01-09T23:00:00Z".parse::<Timestamp>().unwrap();
        parse_at(text, &now.to_zoned(TimeZone::fixed(offset(2)))).map(|it| it.to_string())
    }

    #[test]
    fn times_are_taken_as_people_type_them_and_doubtful_ones_are_refused() {
        for (text, time) in CASES {
            assert_eq!(parse(text).as_deref(), Some(time), "{text}");
        }
        let doubtful = [
            "",
            "2h",
            "2027",
            "20270108",
            "01/08/2027",
            "2027-02-30",
            "9:30 pm",
            "09:30+05:00",
            "1969-12-31",
            "30M ago",
            "2027-01-08T09:30[Asia/Tokyo]",
            "2027-01-08[Asia/Tokyo]",
        ];
        for text in doubtful {
            assert_eq!(parse(text), None, "{text}");
        }
    }

    #[test]
    fn spliced_forms_are_refused_or_give_a_time_that_reads_back() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..5000 {
            let [a, b] = [(); 2].map(|()| CASES[rng.random_range(0..CASES.len())].0);
            let text =
                [&a[..rng.random_range(0..=a.len())], &b[rng.random_range(0..b.len())..]].concat();
            let time = parse(&text);
            assert_eq!(time.as_deref().and_then(parse), time, "{text}");
        }
    }
}
