//! What a field is read into. That decides the JSON of the values which only a schema explains, in every format.

use std::sync::Arc;

/// What a field is read into. It matters only for the types that JSON lacks, and holds for an array's items too.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Reading {
    /// Dates and times are ISO 8601, enums are names, and bytes are base64. What only Kafka Connect names a date, a time
    /// or a decimal stays as it is written.
    #[default]
    Plain,
    /// The same, also for what Connect names in its envelope. In Avro that stays as it is written, since it may be a key.
    Text,
    /// The same, also in Avro. A date outside the years 1 to 9999 is an error, unless its number counts milliseconds.
    Time,
    /// A date, a time or a Protobuf enum is the number that stands for it. Protobuf's times count milliseconds.
    Number,
    /// A date or a time is a number of milliseconds, rounded down, whatever its schema's unit.
    Milliseconds,
    /// Bytes are `\x` and hexadecimal digits.
    Bytes,
    /// Each of these fields of a record is read in its own way.
    Fields(Arc<[(String, Self)]>),
    /// Each value of a map is read this way.
    Values(Arc<Self>),
}

impl Reading {
    /// How a member of a record or a map is read. Failing its very name, one in another case counts.
    pub fn of_member(&self, name: &str) -> &Self {
        match self {
            Self::Fields(fields) => {
                let alike = || fields.iter().find(|it| is_same_in_any_case(&it.0, name));
                fields
                    .iter()
                    .find(|it| it.0 == name)
                    .or_else(alike)
                    .map_or(&Self::Plain, |it| &it.1)
            }
            Self::Values(values) => values,
            _ => &Self::Plain,
        }
    }

    /// Whether it is for a value with named members.
    pub fn has_members(&self) -> bool {
        matches!(self, Self::Fields(_) | Self::Values(_))
    }
}

/// Whether two names differ at most in their case.
pub fn is_same_in_any_case(one: &str, other: &str) -> bool {
    match one.is_ascii() && other.is_ascii() {
        true => one.eq_ignore_ascii_case(other),
        false => one.to_lowercase() == other.to_lowercase(),
    }
}
