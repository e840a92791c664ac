//! Values and rows. They are stored in jobs' state, so their types cannot change.

pub(crate) mod cast;
pub(crate) mod decimal;
pub(crate) mod json;
mod nested;
mod packed;
pub(crate) mod time;
mod types;
pub(crate) mod zone;

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

pub(crate) use nested::{Nested, NestedType};
pub(crate) use packed::{GroupKey, PackedRow};
pub(crate) use types::Type;
pub(crate) use zone::Zone;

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
    /// A string, or the JSON of a [nested] value.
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

pub(crate) fn text_bytes(row: &[Value]) -> usize {
    row.iter().map(|it| if let Value::Text(text) = it { text.len() } else { 0 }).sum()
}
