//! Correcting the plans of releases before format 22 where decimals met whose digits were more than 38 in all.
//!
//! Those releases cast both to the greater scale, which left too few digits before the point. A correction drops places
//! instead, so whatever takes its result must know how many.

use crate::expr::{Arithmetic, Expr, Function};
use crate::value::decimal::MAX_PRECISION;
use crate::value::{Type, Value};

/// Whether its arguments have one type, apart from the conditions of a `CASE`.
pub(super) fn unifies(function: &Function) -> bool {
    use Function::{Case, Coalesce, Greatest, Least};
    is_test(function)
        || matches!(function, Case | Coalesce | Greatest | Least)
        || matches!(function, Function::Arithmetic(Arithmetic::Add | Arithmetic::Subtract, _))
}

fn is_test(function: &Function) -> bool {
    matches!(function, Function::Compare(_) | Function::IsNotDistinct)
}

/// An argument, what [`surplus_places`] gave for it, and the places that have been dropped from it.
type Operand<'a> = (&'a mut Expr, Option<u8>, u8);

/// If it is a cast that adds so many places that some values do not fit, how many of them a result should lack.
fn surplus_places(expr: &Expr) -> Option<u8> {
    let &Expr::Call(Function::Cast(from, Type::Decimal(MAX_PRECISION, to)), _) = expr else {
        return None;
    };
    let (whole, scale) = from.digits()?;
    (scale < to && whole + to > MAX_PRECISION).then(|| to - Type::decimal(whole, to).scale())
}

pub(super) fn is_widening(expr: &Expr) -> bool {
    surplus_places(expr).is_some()
}

impl Expr {
    /// Takes how many places have been dropped from each column, and gives the same for its result.
    pub fn correct_wide_decimals(&mut self, columns: &[u8]) -> u8 {
        let (function, args) = match self {
            Self::Column(at) => return columns.get(*at).copied().unwrap_or(0),
            Self::Literal(_) => return 0,
            Self::Call(function, args) => (function, args),
        };
        // A cast is judged as it was planned, before its operand is corrected.
        let widenings = Vec::from_iter(args.iter().map(surplus_places));
        let dropped = Vec::from_iter(args.iter_mut().map(|it| it.correct_wide_decimals(columns)));
        let (is_case, last) = (*function == Function::Case, args.len().saturating_sub(1));
        let operands = args.iter_mut().zip(widenings).zip(dropped).enumerate();
        let operands = operands.filter(|(at, _)| !is_case || at % 2 == 1 || *at == last);
        let operands = Vec::from_iter(operands.map(|(_, ((arg, cast), own))| (arg, cast, own)));
        match function {
            Function::Cast(Type::Decimal(_, scale), _)
            | Function::TryCast(Type::Decimal(_, scale), _) => *scale -= operands[0].2,
            Function::Abs | Function::Negate => return operands[0].2,
            Function::Round(_) if matches!(&*operands[1].0, Self::Literal(Value::Decimal(unit)) if *unit >= 10_i128.pow(operands[0].2.into())) =>
            {
                let dropped = operands[0].2;
                args[1].shift(-i32::from(dropped));
                return dropped;
            }
            _ if is_test(function) => {
                // Each goes back to its own scale, and the one with fewer places is aligned with the other.
                let lacking = |it: &Operand| match (&*it.0, it.1) {
                    (Self::Call(Function::Cast(from, to), _), Some(_)) => to.scale() - from.scale(),
                    _ => it.2,
                };
                let least = operands.iter().map(lacking).min().unwrap_or(0);
                for operand in operands {
                    let places = lacking(&operand) - least;
                    if let (Self::Call(Function::Cast(from, to), _), Some(_)) =
                        (&mut *operand.0, operand.1)
                    {
                        *to = Type::Decimal(MAX_PRECISION, from.scale());
                    }
                    if places > 0 {
                        *operand.0 = Function::Align(places).of([operand.0.clone()]);
                    }
                }
            }
            _ if unifies(function) => {
                let needed = |it: &Operand| it.1.unwrap_or(it.2);
                let all = operands.iter().map(needed).max().unwrap_or(0);
                for (arg, cast, own) in operands {
                    match (&mut *arg, cast) {
                        (Self::Call(Function::Cast(_, Type::Decimal(_, scale)), _), Some(_)) => {
                            *scale -= all
                        }
                        _ => arg.shift(i32::from(own) - i32::from(all)),
                    }
                }
                return all;
            }
            _ => operands.into_iter().for_each(|(arg, _, own)| arg.shift(own.into())),
        }
        0
    }
}
