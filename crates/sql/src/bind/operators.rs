//! The types of operators' results, and the conversions that their operands need. Decimals follow Flink's rules.

use super::Typed;
use crate::expr::{Arithmetic, Comparison, Expr, Function};
use crate::value::time::DAY_MS;
use crate::value::{Type, Value, cast};

/// A result, or why the operands do not fit.
pub(super) type Checked<T = Typed> = Result<T, String>;

/// The quotient of decimals has at least so many digits after its point.
const QUOTIENT_SCALE: u8 = 6;

impl Typed {
    /// Converts it where that loses nothing and needs no `CAST`.
    pub(super) fn widen(self, to: Type) -> Checked<Expr> {
        match (&self.expr, self.ty.common(to)) {
            (Expr::Literal(Value::Text(text)), _) if to.is_instant() => {
                cast::parse(text, to).map(Expr::Literal)
            }
            (_, Some(common)) if common == to => Ok(self.cast(to).expr),
            _ => Err(format!("{to} is needed here, and not {}; CAST may convert it", self.ty)),
        }
    }

    pub(super) fn negated_if(self, is_negated: bool) -> Self {
        if is_negated { Self::call(Function::Not, [self.expr], Type::Boolean) } else { self }
    }
}

/// Converts all to one type.
fn unify(all: Vec<Typed>) -> Checked<(Vec<Expr>, Type)> {
    let has_instant = all.iter().any(|it| it.ty.is_instant());
    let is_time_as_text =
        |it: &Typed| has_instant && matches!(it.expr, Expr::Literal(Value::Text(_)));
    let ty = all.iter().try_fold(Type::Null, |ty, it| {
        let next = if is_time_as_text(it) { Type::Timestamp } else { it.ty };
        ty.common(next)
            .ok_or_else(|| format!("{ty} and {next} do not go together; CAST one of them"))
    })?;
    let convert =
        |it: Typed| if is_time_as_text(&it) { it.widen(ty) } else { Ok(it.cast(ty).expr) };
    Ok((all.into_iter().map(convert).collect::<Checked<_>>()?, ty))
}

/// The same for values of which one is chosen. Beside a date, a text that is only a date is no timestamp.
pub(super) fn unify_choices(mut all: Vec<Typed>) -> Checked<(Vec<Expr>, Type)> {
    if all.iter().any(|it| it.ty == Type::Date) {
        for choice in &mut all {
            if matches!(&choice.expr, Expr::Literal(Value::Text(it)) if it.len() == "yyyy-MM-dd".len())
            {
                *choice = choice.clone().widen(Type::Date).map(|it| Typed::new(it, Type::Date))?;
            }
        }
    }
    unify(all)
}

/// A test of values of one type.
pub(super) fn test(function: Function, args: Vec<Typed>) -> Checked {
    Ok(Typed::call(function, unify(args)?.0, Type::Boolean))
}

pub(super) fn compare(comparison: Comparison, left: Typed, right: Typed) -> Checked {
    test(Function::Compare(comparison), vec![left, right])
}

/// A call whose arguments all have the type `of`.
pub(super) fn uniform(function: Function, args: Vec<Typed>, of: Type, result: Type) -> Checked {
    Ok(Typed::call(
        function,
        args.into_iter().map(|it| it.widen(of)).collect::<Checked<Vec<_>>>()?,
        result,
    ))
}

/// The result of the first condition that holds, or else the last result.
pub(super) fn case(conditions: Vec<Typed>, results: Vec<Typed>) -> Checked {
    let ((results, ty), mut conditions) = (unify_choices(results)?, conditions.into_iter());
    let mut args = Vec::new();
    for result in results {
        args.extend(conditions.next().map(|it| it.widen(Type::Boolean)).transpose()?);
        args.push(result);
    }
    Ok(Typed::call(Function::Case, args, ty))
}

pub(super) fn arithmetic(operator: Arithmetic, left: Typed, right: Typed) -> Checked {
    use Arithmetic::{Add, Divide, Multiply, Subtract};
    let call = |left: Typed, right: Typed, places, ty| {
        Typed::call(Function::Arithmetic(operator, places), [left.expr, right.expr], ty)
    };
    let common = left.ty.common(right.ty).filter(|it| it.is_number());
    Ok(match (operator, left.ty, right.ty, common) {
        (_, Type::Null, ty, _) | (_, ty, Type::Null, _) => Typed::new(Expr::NULL, ty),
        (Add, Type::Interval, Type::Date | Type::Timestamp, _) => {
            return arithmetic(Add, right, left);
        }
        (Add | Subtract, Type::Date, Type::Interval, _) if is_whole_days(&right.expr) => {
            call(left, right, 0, Type::Date)
        }
        (Add | Subtract, Type::Date | Type::Timestamp, Type::Interval, _) => {
            call(left, right, 0, Type::Timestamp)
        }
        (Add | Subtract, Type::Interval, Type::Interval, _)
        | (Multiply, Type::Interval, Type::Integer(_), _)
        | (Multiply, Type::Integer(_), Type::Interval, _) => call(left, right, 0, Type::Interval),
        (.., Some(Type::Integer(_))) => call(left, right, 0, Type::BIGINT),
        (.., Some(Type::Double)) => {
            call(left.cast(Type::Double), right.cast(Type::Double), 0, Type::Double)
        }
        (Multiply | Divide, .., Some(_)) => {
            let [(whole, scale), (its_whole, its_scale)] =
                [left.ty, right.ty].map(|it| it.digits().expect("it is exact"));
            let (ty, natural_scale) = match operator {
                Multiply => (
                    Type::decimal(whole + its_whole + 1, scale + its_scale),
                    i32::from(scale + its_scale),
                ),
                _ => {
                    let wanted = QUOTIENT_SCALE.max(scale + its_whole + its_scale + 1);
                    (
                        Type::decimal(whole + its_scale, wanted),
                        i32::from(scale) - i32::from(its_scale),
                    )
                }
            };
            let (left, right) = (
                left.cast(Type::decimal(whole, scale)),
                right.cast(Type::decimal(its_whole, its_scale)),
            );
            call(left, right, i32::from(ty.scale()) - natural_scale, ty)
        }
        (.., Some(common)) => {
            let (whole, scale) = common.digits().expect("it is a decimal");
            let ty = Type::decimal(whole + 1, scale).common(common).expect("both are decimals");
            call(left.cast(common), right.cast(common), 0, ty)
        }
        (Subtract, Type::Timestamp, Type::Timestamp, _) => {
            return Err("use TIMESTAMPDIFF for the time between two timestamps".into());
        }
        (_, left, right, None) => {
            return Err(format!(
                "this arithmetic does not take {left} and {right}; CAST them to numbers"
            ));
        }
    })
}

fn is_whole_days(interval: &Expr) -> bool {
    match interval {
        Expr::Literal(Value::Integer(ms)) => ms % DAY_MS == 0,
        Expr::Call(Function::Arithmetic(Arithmetic::Multiply, _) | Function::Negate, args) => {
            args.iter().any(is_whole_days)
        }
        _ => false,
    }
}
