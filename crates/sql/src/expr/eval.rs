//! Evaluating an expression, with SQL's rules for nulls.

use std::borrow::Cow;

use super::{Comparison, Expr, Function, numbers};
use crate::value::{Fault, Value, cast, time};

impl Expr {
    #[inline]
    pub fn eval<'a>(&'a self, row: &'a [Value]) -> Result<Cow<'a, Value>, Fault> {
        match self {
            Self::Column(at) => Ok(Cow::Borrowed(&row[*at])),
            Self::Literal(value) => Ok(Cow::Borrowed(value)),
            Self::Call(function, args) => function.call(args, row).map(Cow::Owned),
        }
    }
}

impl Function {
    fn call(&self, args: &[Expr], row: &[Value]) -> Result<Value, Fault> {
        let mut values = args.iter().map(|arg| arg.eval(row));
        match self {
            Self::And => decide(false, values.map(|it| Ok(it?.into_owned()))),
            Self::Or => decide(true, values.map(|it| Ok(it?.into_owned()))),
            Self::Case => {
                for pair in args.chunks_exact(2) {
                    if pair[0].eval(row)?.is_true() {
                        return Ok(pair[1].eval(row)?.into_owned());
                    }
                }
                Ok(args[args.len() - 1].eval(row)?.into_owned())
            }
            Self::Coalesce => {
                let found = values.find(|it| !it.as_ref().is_ok_and(|it| it.is_null()));
                Ok(found.transpose()?.unwrap_or_default().into_owned())
            }
            Self::In => {
                let (sought, equal) = (args[0].eval(row)?, Self::Compare(Comparison::Equal));
                decide(true, args[1..].iter().map(|it| equal.apply(&[&sought, &*it.eval(row)?])))
            }
            Self::IsNotDistinct => Ok(Value::Boolean(args[0].eval(row)? == args[1].eval(row)?)),
            _ => match args {
                [only] => self.apply(&[&*only.eval(row)?]),
                [left, right] => self.apply(&[&*left.eval(row)?, &*right.eval(row)?]),
                _ => {
                    let values = values.collect::<Result<Vec<_>, _>>()?;
                    self.apply(&Vec::from_iter(values.iter().map(|it| &**it)))
                }
            },
        }
    }

    fn apply(&self, values: &[&Value]) -> Result<Value, Fault> {
        if values.iter().any(|it| it.is_null()) {
            return Ok(Value::Null);
        }
        Ok(match (self, values) {
            (Self::Not, [value]) => Value::Boolean(!value.is_true()),
            (Self::Compare(comparison), [left, right]) => Value::Boolean(match comparison {
                Comparison::Equal => left == right,
                Comparison::Unequal => left != right,
                Comparison::Less => left < right,
                Comparison::AtMost => left <= right,
            }),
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
                let text = jiff::fmt::strtime::format(pattern, time::civil(*ms)?);
                Value::text(text.map_err(|error| error.to_string())?)
            }
            (Self::Text(function), _) => function.apply(values)?,
            _ => unreachable!("the planner has checked the arguments of {self:?}"),
        })
    }
}

/// Gives `decisive` as soon as one of the values is that. Otherwise a null makes the result null.
fn decide(
    decisive: bool,
    values: impl Iterator<Item = Result<Value, Fault>>,
) -> Result<Value, Fault> {
    let mut result = Value::Boolean(!decisive);
    for value in values {
        match value? {
            Value::Boolean(value) if value == decisive => return Ok(Value::Boolean(decisive)),
            Value::Null => result = Value::Null,
            _ => {}
        }
    }
    Ok(result)
}
