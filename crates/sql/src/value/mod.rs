//! Values and rows. They are stored in jobs' state, so variants may only be added at the end.

pub(crate) mod cast;
pub(crate) mod decimal;
pub(crate) mod json;
pub(crate) mod time;
mod types;

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

pub(crate) use types::Type;

/// Why a row is rejected.
pub(crate) type Fault = String;
pub(crate) type Row = Vec<Value>;

/// A value means something only beside its [`Type`]. Two of one type compare as SQL compares them,
/// except that nulls are equal and come first.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Value {
    #[default]
    Null,
    Boolean(bool),
    /// An integer, or the milliseconds of a date, a timestamp or an interval.
    Integer(i64),
    /// The digits of a decimal, without its point.
    Decimal(i128),
    Double(Double),
    Text(SmolStr),
}

impl Value {
    pub fn double(number: f64) -> Result<Self, Fault> {
        match number.is_finite() {
            // The sum turns a negative zero into the other.
            true => Ok(Self::Double(Double(number + 0.0))),
            false => Err("the result is not a finite number".into()),
        }
    }

    pub fn text(text: impl AsRef<str>) -> Self {
        Self::Text(SmolStr::new(text))
    }

    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    pub fn is_true(&self) -> bool {
        matches!(self, Self::Boolean(true))
    }
}

/// A floating-point number with a total order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Double(pub f64);

impl Ord for Double {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.total_cmp(&other.0)
    }
}

impl PartialOrd for Double {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Double {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Double {}

/// The values by which rows are brought together. Its text decides its task, so that must never change.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct GroupKey(pub Row);

impl fmt::Display for GroupKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (at, value) in self.0.iter().enumerate() {
            if at > 0 {
                f.write_str(",")?;
            }
            match value {
                Value::Null => f.write_str("null"),
                Value::Boolean(value) => value.fmt(f),
                Value::Integer(value) => f.write_str(itoa::Buffer::new().format(*value)),
                Value::Decimal(value) => value.fmt(f),
                Value::Double(value) => value.0.to_bits().fmt(f),
                Value::Text(value) => f.write_str(value),
            }?;
        }
        Ok(())
    }
}
