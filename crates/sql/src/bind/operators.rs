//! The types of operators' results, and the conversions that their operands need. Decimals follow Flink's rules.

use super::{Typed, nested};
use crate::expr::{Arithmetic, Comparison, DecimalSum, Expr, Function};
use crate::value::decimal::MAX_PRECISION;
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
            (Expr::Literal(text @ Value::Text(_)), _)
                if matches!(to, Type::Zoned(_)) && self.ty == Type::Text =>
            {
                cast::cast(text, Type::Text, to).map(Expr::Literal)
            }
            (Expr::Literal(Value::Text(text)), _) if to.is_instant() && self.ty == Type::Text => {
                cast::parse(text, to).map(Expr::Literal)
            }
            (_, Some(Type::Zoned(_))) if to == Type::Timestamp => Ok(self.cast(to).expr),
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
    let typed = args.iter().filter(|it| it.ty != Type::Null);
    let digits = typed.map(|it| it.ty.digits()).try_fold((0, 0), |most, digits| {
        digits.map(|(whole, scale)| (whole.max(most.0), scale.max(most.1)))
    });
    let Some((_, scale)) = digits.filter(|it| it.0 + it.1 > MAX_PRECISION) else {
        let types = Vec::from_iter(args.iter().map(|it| it.ty).filter(|it| it.nested().is_some()));
        let (args, common) = unify(args)?;
        types.into_iter().try_for_each(|it| nested::check_exact(it, common))?;
        return Ok(Typed::call(function, args, Type::Boolean));
    };
    // No type holds them all, so they are compared in pairs, of which one keeps its digits.
    if function == Function::In {
        let equal = |it: &Typed| compare(Comparison::Equal, args[0].clone(), it.clone());
        let tests = args[1..].iter().map(equal).collect::<Checked<_>>()?;
        return uniform(Function::Or, tests, Type::Boolean, Type::Boolean);
    }
    let align = |arg: Typed| match scale - arg.ty.scale() {
        0 => arg.expr,
        places => Typed::call(Function::Align(places), [arg.into_decimal().expr], Type::Null).expr,
    };
    Ok(Typed::call(function, Vec::from_iter(args.into_iter().map(align)), Type::Boolean))
}

pub(super) fn compare(comparison: Comparison, left: Typed, right: Typed) -> Checked {
    if let Comparison::Less | Comparison::AtMost = comparison {
        nested::check_order(left.ty)?;
    }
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
        (Add, Type::Interval, Type::Date | Type::Timestamp | Type::Zoned(_), _) => {
            return arithmetic(Add, right, left);
        }
        (Add | Subtract, Type::Date, Type::Interval, _) if is_whole_days(&right.expr) => {
            call(left, right, 0, Type::Date)
        }
        (Add | Subtract, Type::Date | Type::Timestamp, Type::Interval, _) => {
            call(left, right, 0, Type::Timestamp)
        }
        (Add | Subtract, ty @ Type::Zoned(_), Type::Interval, _) => call(left, right, 0, ty),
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
            let places = i32::from(ty.scale()) - natural_scale;
            call(left.into_decimal(), right.into_decimal(), places, ty)
        }
        (.., Some(_)) => {
            let [(whole, scale), (its_whole, its_scale)] =
                [left.ty, right.ty].map(|it| it.digits().expect("it is exact"));
            let result_whole = match operator {
                Add | Subtract => whole.max(its_whole) + 1,
                _ => whole.min(its_whole),
            };
            let ty = Type::decimal(result_whole, scale.max(its_scale));
            let sum =
                DecimalSum { operator, operand_scales: [scale, its_scale], scale: ty.scale() };
            let operands = [left, right].map(|it| it.into_decimal().expr);
            Typed::call(Function::DecimalSum(sum), operands, ty)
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
