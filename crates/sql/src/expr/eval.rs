//! Evaluating an expression, with SQL's rules for nulls.

use std::borrow::Cow;

use super::{Comparison, Expr, Function, numbers};
use crate::value::{Fault, Value, cast, decimal, time, zone};

impl Expr {
    #[inline]
    pub fn eval<'a>(&'a self, row: &'a [Value]) -> Result<Cow<'a, Value>, Fault> {
        match self {
            Self::Column(at) => Ok(Cow::Borrowed(&row[*at])),
            Self::Literal(value) => Ok(Cow::Borrowed(value)),
            Self::Call(function, args) => function.call(args, row).map(Cow::Owned),
        }
    }

    /// The value of a condition, unless that is null.
    fn test(&self, row: &[Value]) -> Result<Option<bool>, Fault> {
        match self {
            Self::Call(function, args) if function.is_logical() => function.test(args, row),
            _ => self.eval(row).map(|it| (!it.is_null()).then(|| it.is_true())),
        }
    }

    /// Whether a condition is true, and neither false nor null.
    #[inline]
    pub fn holds(&self, row: &[Value]) -> Result<bool, Fault> {
        Ok(self.test(row)? == Some(true))
    }
}

impl Function {
    pub(super) fn is_logical(&self) -> bool {
        matches!(
            self,
            Self::And | Self::Or | Self::Not | Self::In | Self::IsNotDistinct | Self::Compare(_)
        )
    }

    /// Calls a logical function.
    #[inline]
    fn test(&self, args: &[Expr], row: &[Value]) -> Result<Option<bool>, Fault> {
        match self {
            Self::Compare(comparison) => {
                Ok(comparison.test(&*args[0].eval(row)?, &*args[1].eval(row)?))
            }
            Self::IsNotDistinct => Ok(Some(args[0].eval(row)? == args[1].eval(row)?)),
            Self::Not => Ok(args[0].test(row)?.map(|it| !it)),
            Self::In => {
                let sought = args[0].eval(row)?;
                decide(
                    true,
                    args[1..].iter().map(|it| Ok(Comparison::Equal.test(&sought, &*it.eval(row)?))),
                )
            }
            _ => decide(matches!(self, Self::Or), args.iter().map(|it| it.test(row))),
        }
    }

    fn call(&self, args: &[Expr], row: &[Value]) -> Result<Value, Fault> {
        let mut values = args.iter().map(|arg| arg.eval(row));
        match self {
            _ if self.is_logical() => Ok(self.test(args, row)?.map_or(Value::Null, Value::Boolean)),
            Self::Case => {
                for pair in args.chunks_exact(2) {
                    if pair[0].holds(row)? {
                        return Ok(pair[1].eval(row)?.into_owned());
                    }
                }
                Ok(args[args.len() - 1].eval(row)?.into_owned())
            }
            Self::Coalesce => {
                let found = values.find(|it| !it.as_ref().is_ok_and(|it| it.is_null()));
                Ok(found.transpose()?.unwrap_or_default().into_owned())
            }
            _ => match args {
                [only] => self.apply(&[&*only.eval(row)?]),
                [left, right] => self.apply(&[&*left.eval(row)?, &*right.eval(row)?]),
                [a, b, c] => self.apply(&[&*a.eval(row)?, &*b.eval(row)?, &*c.eval(row)?]),
                _ => {
                    let values = values.collect::<Result<Vec<_>, _>>()?;
                    self.apply(&Vec::from_iter(values.iter().map(|it| &**it)))
                }
            },
        }
    }

    pub(super) fn apply(&self, values: &[&Value]) -> Result<Value, Fault> {
        if values.iter().any(|it| it.is_null()) {
            return match *self {
                Self::Nested((function, ty)) => function.apply(ty, values),
                _ => Ok(Value::Null),
            };
        }
        Ok(match (self, values) {
            (&Self::Cast(from, to), [value]) => cast::cast(value, from, to)?,
            (&Self::TryCast(from, to), [value]) => cast::cast(value, from, to).unwrap_or_default(),
            (Self::Arithmetic(operator, places), [left, right]) => {
                operator.apply(left, right, *places)?
            }
            (Self::Round(rounding), [value, unit]) => rounding.apply(value, unit)?,
            (Self::Abs, [value]) => numbers::negate(value)?.max(Value::clone(value)),
            (Self::Negate, [value]) => numbers::negate(value)?,
            (Self::Math(function), _) => function.apply(values)?,
            (Self::Greatest, _) => values.iter().copied().max().cloned().unwrap_or_default(),
            (Self::Least, _) => values.iter().copied().min().cloned().unwrap_or_default(),
            (Self::Extract(unit), [Value::Integer(ms)]) => Value::Integer(unit.extract(*ms)?),
            (Self::FormatTime(pattern), [Value::Integer(ms)]) => {
                Value::Text(time::format(*ms, pattern)?)
            }
            (Self::Text(function), _) => function.apply(values)?,
            (Self::ParseTime(()), [Value::Text(text)]) => {
                time::parse_loosely(text.trim_ascii()).map_or(Value::Null, Value::Integer)
            }
            (Self::WholeAverage(()), [Value::Decimal(sum), Value::Integer(count)]) => {
                Value::Integer((sum / i128::from(*count)) as i64)
            }
            (Self::DecimalSum(sum), [Value::Decimal(left), Value::Decimal(right)]) => {
                sum.apply([*left, *right])?
            }
            (&Self::Align(places), [Value::Decimal(digits)]) => {
                let beyond = digits.signum() * i128::MAX;
                Value::Decimal(decimal::shift(*digits, places.into()).unwrap_or(beyond))
            }
            (&Self::EpochTime(places), [count]) => numbers::epoch_time(count, places),
            (Self::Regexp((function, regexp)), _) => regexp.apply(function, values)?,
            (Self::Hash(hash), [Value::Text(text)]) => hash.apply(text),
            (Self::ConvertZone(()), [Value::Text(time), Value::Text(from), Value::Text(to)]) => {
                zone::convert(time, from, to)?.map_or(Value::Null, Value::text)
            }
            (&Self::Nested((function, ty)), _) => function.apply(ty, values)?,
            (Self::Former(function), _) => function.apply_as_formerly(values)?,
            (Self::FormerIn21(function), _) => function.apply_as_in_format_21(values)?,
            _ => unreachable!("the planner has checked the arguments of {self:?}"),
        })
    }
}

impl Comparison {
    #[inline]
    fn test(self, left: &Value, right: &Value) -> Option<bool> {
        let order = match (left, right) {
            (Value::Integer(left), Value::Integer(right)) => left.cmp(right),
            (Value::Null, _) | (_, Value::Null) => return None,
            _ => left.cmp(right),
        };
        Some(match self {
            Self::Equal => order.is_eq(),
            Self::Unequal => order.is_ne(),
            Self::Less => order.is_lt(),
            Self::AtMost => order.is_le(),
        })
    }
}

/// Gives `decisive` as soon as one of the values is that. Otherwise a null makes the result null.
fn decide(
    decisive: bool,
    values: impl Iterator<Item = Result<Option<bool>, Fault>>,
) -> Result<Option<bool>, Fault> {
    let mut result = Some(!decisive);
    for value in values {
        match value? {
            Some(value) if value == decisive => return Ok(Some(decisive)),
            None => result = None,
            Some(_) => {}
        }
    }
    Ok(result)
}
