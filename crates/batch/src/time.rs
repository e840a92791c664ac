//! Dates and times that a schema encodes as counts, whichever language the schema is in.

use jiff::SignedDuration;

use crate::plain_text;

/// A count of some unit, from midnight or from the start of 1970.
#[derive(Clone, Copy, Debug)]
pub struct Time {
    /// What it stands for.
    pub kind: TimeKind,
    /// What is counted.
    pub unit: Unit,
    /// How many.
    pub count: i64,
    /// What is left over, below the unit.
    pub nanos: i32,
}

/// What a [`Time`] stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeKind {
    /// A day.
    Date,
    /// A time of day, or an interval.
    Length,
    /// A date and a time in UTC.
    Instant,
    /// A date and a time in no zone.
    Local,
}

/// What a [`Time`] counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names describe each")]
pub enum Unit {
    Days,
    Millis,
    Micros,
    Nanos,
}

/// The meaning of a number whose schema in Kafka Connect has this name, if it is a date or a time.
pub fn named_by_connect(name: &str) -> Option<(TimeKind, Unit)> {
    let packages = ["org.apache.kafka.connect.data.", "io.debezium.time."];
    let name = packages.iter().find_map(|it| name.strip_prefix(it))?;
    let (name, unit) = match (name.strip_prefix("Micro"), name.strip_prefix("Nano")) {
        (Some(name), _) => (name, Unit::Micros),
        (_, Some(name)) => (name, Unit::Nanos),
        _ => (name, Unit::Millis),
    };
    match (name, unit) {
        ("Date", Unit::Millis) => Some((TimeKind::Date, Unit::Days)),
        ("Time" | "Duration", _) => Some((TimeKind::Length, unit)),
        ("Timestamp", _) => Some((TimeKind::Instant, unit)),
        _ => None,
    }
}

/// The count that a number with a fraction stands for, if that fraction is zero.
pub fn whole_count(number: f64) -> Option<i64> {
    (number.fract() == 0.0 && number.abs() < i64::MAX as f64).then_some(number as i64)
}

impl Time {
    /// Its text, unless it is a date outside the years 1 to 9999.
    pub fn iso_8601(self) -> Option<String> {
        let whole = match self.unit {
            Unit::Days => SignedDuration::from_secs(self.count.checked_mul(86_400)?),
            Unit::Millis => SignedDuration::from_millis(self.count),
            Unit::Micros => SignedDuration::from_micros(self.count),
            Unit::Nanos => SignedDuration::from_nanos(self.count),
        };
        let length = whole.checked_add(SignedDuration::from_nanos(self.nanos.into()))?;
        Some(match self.kind {
            TimeKind::Date => plain_text::after_1970(length)?.date().to_string(),
            TimeKind::Length => plain_text::hours_and_minutes(length),
            TimeKind::Instant => format!("{}Z", plain_text::after_1970(length)?),
            TimeKind::Local => plain_text::after_1970(length)?.to_string(),
        })
    }
}
