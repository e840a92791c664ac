//! The standard messages that stand for one plain value, as Protobuf's JSON and Kafka Connect read them.

use jiff::civil::{Date, date};

use super::Protobuf;
use crate::DecodeError;
use crate::layout::{Nested, Pass, Result, Time, TimeKind, Unit, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WellKnown {
    /// It is whichever of its fields is not null.
    Wrapper,
    /// Seconds and nanoseconds.
    Time(TimeKind),
    Date,
    TimeOfDay,
    Decimal,
}

impl WellKnown {
    pub fn of(full_name: &str) -> Option<Self> {
        Some(match full_name.rsplit_once('.')? {
            ("google.protobuf", "Timestamp") => Self::Time(TimeKind::Instant),
            ("google.protobuf", "Duration") => Self::Time(TimeKind::Length),
            (
                "google.protobuf",
                "BoolValue" | "BytesValue" | "DoubleValue" | "FloatValue" | "Int32Value"
                | "Int64Value" | "StringValue" | "UInt32Value" | "UInt64Value" | "Struct"
                | "ListValue" | "Value",
            )
            | ("google.type", "Decimal") => Self::Wrapper,
            ("google.type", "Date") => Self::Date,
            ("google.type", "TimeOfDay") => Self::TimeOfDay,
            ("confluent.type", "Decimal") => Self::Decimal,
            _ => return None,
        })
    }

    #[inline(never)]
    pub fn read<'a>(self, of: &'a Protobuf, it: Nested<'a>, pass: &Pass<'a>) -> Result<Value<'a>> {
        use Value::{Bytes, Null, Signed};
        let value = match (self, of.first_fields::<6>(it, pass)?) {
            (Self::Wrapper, fields) => {
                Some(fields.into_iter().find(|it| !matches!(it, Null)).unwrap_or(Null))
            }
            (Self::Time(kind), [Signed(seconds), Signed(nanos), ..]) => time(kind, seconds, nanos),
            (
                Self::TimeOfDay,
                [Signed(hour), Signed(minute), Signed(second), Signed(nanos), ..],
            ) => {
                let seconds =
                    |hour: i64| hour.checked_mul(60)?.checked_add(minute)?.checked_mul(60);
                let seconds = seconds(hour).and_then(|it| it.checked_add(second));
                seconds.and_then(|it| time(TimeKind::Length, it, nanos))
            }
            // A month of some year, or a day of every year, is no date.
            (Self::Date, [Signed(year), Signed(month), Signed(day), ..]) => {
                days(year, month, day).or(Some(Value::Nested(it)))
            }
            (Self::Decimal, [Bytes(unscaled), _, Signed(scale), ..]) => {
                Some(Value::Decimal(if unscaled.is_empty() { &[0] } else { unscaled }, scale))
            }
            // The schema has given the name to a message of its own.
            _ => Some(Value::Nested(it)),
        };
        value.ok_or(DecodeError::OutOfRange)
    }
}

fn time(kind: TimeKind, seconds: i64, nanos: i64) -> Option<Value<'static>> {
    let count = seconds.checked_mul(1000)?.checked_add(nanos.div_euclid(1_000_000))?;
    let nanos = nanos.rem_euclid(1_000_000) as i32;
    Some(Value::Time(Time { kind, unit: Unit::Millis, count, nanos }))
}

fn days(year: i64, month: i64, day: i64) -> Option<Value<'static>> {
    let year = year.try_into().ok().filter(|&it| it > 0)?;
    let day = Date::new(year, month.try_into().ok()?, day.try_into().ok()?).ok()?;
    let count = day.duration_since(date(1970, 1, 1)).as_hours() / 24;
    Some(Value::Time(Time { kind: TimeKind::Date, unit: Unit::Days, count, nanos: 0 }))
}
