//! Functions as release 0.5.0 computed them, and all releases before it.

use super::wide_decimals::{is_widening, unifies};
use crate::expr::{Arithmetic, Expr, Function, Regexp, RegexpFunction, Rounding, TextFunction};
use crate::value::decimal::MAX_PRECISION;
use crate::value::{Fault, Type, Value, cast, decimal};

impl Expr {
    /// Makes it give what it gave in format 21.
    pub fn keep_format_21(&mut self) {
        let keep = |function: &mut Function| {
            *function = Function::FormerIn21(Box::new(function.clone()));
        };
        self.visit_mut(&mut |expr| {
            let Self::Call(function, args) = expr else { return };
            if unifies(function) {
                for arg in args.iter_mut().filter(|it| is_widening(it)) {
                    if let Self::Call(cast, _) = arg {
                        keep(cast);
                    }
                }
            } else if function.was_corrected_after_format_21() {
                keep(function);
            } else if let Function::Cast(Type::Decimal(_, scale), Type::Decimal(whole, 0)) =
                *function
                && whole + scale > MAX_PRECISION
                && let Self::Call(round @ Function::Round(Rounding::Down | Rounding::Up), _) =
                    &mut args[0]
            {
                // Only this cast's types tell that the operand has 38 digits.
                keep(round);
            }
        });
    }

    /// Gives Java's meaning to each of its patterns that has one. Unless `all` are to get it, one that was written for
    /// Rust's meaning keeps that.
    pub fn correct_patterns(&mut self, all: bool) {
        self.visit_mut(&mut |expr| {
            if let Self::Call(function, _) = expr
                && let Some((kind, text)) = function.former_pattern()
                && (all || !relies_on_rusts_syntax(text))
                && let Ok(regexp) = Regexp::try_from(text.to_string())
            {
                *function = Function::Regexp((kind, Box::new(regexp)));
            }
        });
    }
}

/// Whether a pattern has classes, boundaries or flags that match other letters in Java's syntax than in Rust's.
fn relies_on_rusts_syntax(pattern: &str) -> bool {
    [r"\p", r"\P", r"\b", r"\B", "--", "~~"].iter().any(|it| pattern.contains(it))
        || pattern.contains("(?") && !pattern.is_ascii()
}

impl Function {
    fn was_corrected_after_format_21(&self) -> bool {
        match *self {
            // With no further places, it could not fail where it does not fail now.
            Self::Arithmetic(Arithmetic::Divide, places) => places != 0,
            Self::Cast(Type::Text, to) | Self::TryCast(Type::Text, to) => to.is_instant(),
            Self::ParseTime(()) => true,
            _ => self.former_pattern().is_some(),
        }
    }

    /// What it does with a regular expression in Rust's syntax, and that expression. `LIKE` has not changed.
    fn former_pattern(&self) -> Option<(RegexpFunction, &str)> {
        let (kind, pattern) = match self {
            Self::Text(TextFunction::Matches(it)) if !it.is_like() => (RegexpFunction::Matches, it),
            Self::Text(TextFunction::Extract(it, group)) => (RegexpFunction::Extract(*group), it),
            Self::Text(TextFunction::ReplaceMatches(it)) => (RegexpFunction::Replace, it),
            _ => return None,
        };
        Some((kind, pattern.as_str()))
    }

    pub(in crate::expr) fn apply_as_in_format_21(&self, values: &[&Value]) -> Result<Value, Fault> {
        match (self, values) {
            (&Self::Arithmetic(_, places), [Value::Decimal(left), Value::Decimal(right)])
                if *right != 0 && long_division(*left, *right, places).is_none() =>
            {
                Err("the operands are too large for this job; a new job would divide them".into())
            }
            (Self::Round(_), _) => match self.apply(values)? {
                Value::Decimal(digits) if !decimal::fits(digits, MAX_PRECISION) => {
                    Err(format!("the result has over {MAX_PRECISION} digits"))
                }
                whole => Ok(whole),
            },
            (&Self::Cast(from, to), [value]) => cast::convert(value, from, to),
            (&Self::TryCast(from, to), [value]) => {
                Ok(cast::convert(value, from, to).unwrap_or_default())
            }
            (Self::ParseTime(()), [value]) => {
                Ok(cast::convert(value, Type::Text, Type::Timestamp).unwrap_or_default())
            }
            _ => self.apply(values),
        }
    }
}

/// The last remainder of a division in 128 bits, unless that overflowed on the way.
fn long_division(dividend: i128, divisor: i128, places: i32) -> Option<u128> {
    let divisor = decimal::shift(divisor, (-places).max(0))?.unsigned_abs();
    let (mut rest, mut places) = (dividend.unsigned_abs(), places.max(0) as u32);
    while places > 0 {
        let step = places.min((u128::MAX / rest.max(1)).ilog10().max(1));
        (rest, places) = (rest.checked_mul(10_u128.pow(step))? % divisor, places - step);
    }
    Some(rest)
}
