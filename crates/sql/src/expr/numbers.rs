//! Functions of numbers. A result that does not fit is a fault, and never wraps round.

use serde::{Deserialize, Serialize};

use crate::value::decimal::{self, MAX_PRECISION};
use crate::value::{Double, Fault, Value, time};

const BY_ZERO: &str = "division by zero";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
}

impl Arithmetic {
    pub(super) fn apply(self, left: &Value, right: &Value, places: i32) -> Result<Value, Fault> {
        let is_by_zero =
            matches!(right, Value::Integer(0) | Value::Decimal(0) | Value::Double(Double(0.0)));
        if is_by_zero && matches!(self, Self::Divide | Self::Remainder) {
            return Err(BY_ZERO.into());
        }
        match (left, right) {
            (&Value::Integer(left), &Value::Integer(right)) => integer(match self {
                Self::Add => left.checked_add(right),
                Self::Subtract => left.checked_sub(right),
                Self::Multiply => left.checked_mul(right),
                Self::Divide => left.checked_div(right),
                Self::Remainder => Some(left.wrapping_rem(right)),
            }),
            (&Value::Decimal(left), &Value::Decimal(right)) => decimal(match self {
                Self::Add => left.checked_add(right),
                Self::Subtract => left.checked_sub(right),
                Self::Multiply => decimal::multiply(left, right, places.unsigned_abs()),
                Self::Divide => decimal::divide(left, right, places),
                Self::Remainder => left.checked_rem(right),
            }),
            (&Value::Double(Double(left)), &Value::Double(Double(right))) => {
                Value::double(match self {
                    Self::Add => left + right,
                    Self::Subtract => left - right,
                    Self::Multiply => left * right,
                    Self::Divide => left / right,
                    Self::Remainder => left % right,
                })
            }
            _ => unreachable!("the planner has converted both to one kind of number"),
        }
    }
}

/// A sum, a difference or a remainder of decimals. It is exact until it is rounded to its own scale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DecimalSum {
    pub operator: Arithmetic,
    pub operand_scales: [u8; 2],
    pub scale: u8,
}

impl DecimalSum {
    pub(super) fn apply(self, operands: [i128; 2]) -> Result<Value, Fault> {
        let Self { operator, operand_scales, scale } = self;
        if operator == Arithmetic::Remainder && operands[1] == 0 {
            return Err(BY_ZERO.into());
        }
        decimal(decimal::at_one_scale(
            operands,
            operand_scales,
            scale,
            |left, right| match operator {
                Arithmetic::Add => left + right,
                Arithmetic::Subtract => left - right,
                _ => left % right,
            },
        ))
    }
}

/// Parts of a millisecond are dropped.
pub(super) fn epoch_time(count: &Value, places: i32) -> Value {
    let exactly = |digits: i128| match places {
        0.. => decimal::shift(digits, places),
        _ => Some(digits / 10_i128.pow(places.unsigned_abs())),
    };
    let ms = match *count {
        Value::Integer(count) => exactly(count.into()),
        Value::Decimal(digits) => exactly(digits),
        Value::Double(Double(count)) => Some((count * 10_f64.powi(places)) as i128),
        _ => unreachable!("the planner has checked that it is a number"),
    };
    let ms = ms.and_then(|it| it.try_into().ok()).filter(|it| time::RANGE_MS.contains(it));
    ms.map_or(Value::Null, Value::Integer)
}

fn integer(result: Option<i64>) -> Result<Value, Fault> {
    result.map(Value::Integer).ok_or_else(|| "the result does not fit BIGINT".into())
}

fn decimal(result: Option<i128>) -> Result<Value, Fault> {
    let result = result.filter(|&it| decimal::fits(it, MAX_PRECISION)).map(Value::Decimal);
    result.ok_or_else(|| format!("the result has over {MAX_PRECISION} digits"))
}

pub(super) fn negate(value: &Value) -> Result<Value, Fault> {
    match value {
        Value::Integer(value) => integer(value.checked_neg()),
        Value::Decimal(digits) => decimal(digits.checked_neg()),
        Value::Double(Double(value)) => Value::double(-value),
        _ => unreachable!("the planner has checked that it is a number"),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Rounding {
    Down,
    Up,
    Nearest,
}

impl Rounding {
    pub(super) fn apply(self, value: &Value, unit: &Value) -> Result<Value, Fault> {
        let exactly = |value: i128, unit: i128| {
            unit.checked_mul(match self {
                Self::Down => value.div_euclid(unit),
                Self::Up => -(-value).div_euclid(unit),
                Self::Nearest => decimal::divide(value, unit, 0)?,
            })
        };
        match (value, unit) {
            (&Value::Integer(value), &Value::Integer(unit)) => {
                integer(exactly(value.into(), unit.into()).and_then(|it| it.try_into().ok()))
            }
            (&Value::Decimal(digits), &Value::Decimal(unit)) => match exactly(digits, unit) {
                // It may have a digit too many, until the cast that follows drops its places.
                Some(whole) if self != Self::Nearest => Ok(Value::Decimal(whole)),
                result => decimal(result),
            },
            (&Value::Double(Double(value)), &Value::Double(Double(unit))) => {
                Value::double(match self {
                    Self::Down => (value / unit).floor() * unit,
                    Self::Up => (value / unit).ceil() * unit,
                    Self::Nearest => round_as_text(value, -unit.log10().round() as i32),
                })
            }
            _ => unreachable!("the planner has given the unit the value's type"),
        }
    }
}

/// Rounds the shortest decimal that stands for `value`. The double itself may be just below a half, as 0.285 is.
fn round_as_text(value: f64, places: i32) -> f64 {
    // With over 38 digits before that place, a double has none after it.
    decimal::parse(&format!("{value}e{places}"), 0).map_or(value, |(digits, _)| {
        format!("{digits}e{}", -places).parse().expect("it is a number")
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Math {
    Power,
    Sqrt,
    Exp,
    Ln,
    Log10,
}

impl Math {
    pub(super) fn apply(self, values: &[&Value]) -> Result<Value, Fault> {
        let arg = |at: usize| match values[at] {
            Value::Double(Double(value)) => *value,
            _ => unreachable!("the planner has converted it to a double"),
        };
        Value::double(match self {
            Self::Power => arg(0).powf(arg(1)),
            Self::Sqrt => arg(0).sqrt(),
            Self::Exp => arg(0).exp(),
            Self::Ln => arg(0).ln(),
            Self::Log10 => arg(0).log10(),
        })
    }
}
