//! Functions as release 0.4.0 computed them, whose plans are of the first version.

use crate::expr::{Arithmetic, Expr, Function, Rounding, TextFunction};
use crate::value::{Double, Fault, Type, Value, cast};

impl Expr {
    /// Makes it round as it did in the first version.
    pub fn keep_former_rounding(&mut self) {
        self.keep_former_doubles();
        self.visit_mut(&mut |expr| {
            if let Self::Call(function @ Function::Arithmetic(Arithmetic::Multiply, ..0), _) = expr
            {
                *function = Function::Former(Box::new(function.clone()));
            }
        });
    }

    /// The same for doubles alone.
    pub fn keep_former_doubles(&mut self) {
        self.visit_mut(&mut |expr| {
            if let Self::Call(function @ Function::Round(Rounding::Nearest), args) = expr
                && let Self::Literal(Value::Double(_)) = args[1]
            {
                *function = Function::Former(Box::new(function.clone()));
            }
        });
    }

    /// Makes it read, write and match text as it did in the first version.
    pub fn keep_former_texts(&mut self) {
        self.visit_mut(&mut |expr| {
            let Self::Call(function, _) = expr else { return };
            match function {
                Function::Cast(from, to) | Function::TryCast(from, to) => {
                    if let (Type::Text, Type::Boolean | Type::Integer(_))
                    | (Type::Double, Type::Text) = (from, to)
                    {
                        *function = Function::Former(Box::new(function.clone()));
                    }
                }
                Function::Text(
                    TextFunction::Matches(pattern)
                    | TextFunction::Extract(pattern, _)
                    | TextFunction::ReplaceMatches(pattern),
                ) => pattern.keep_former_results(),
                _ => {}
            }
        });
    }
}

impl Function {
    pub(in crate::expr) fn apply_as_formerly(&self, values: &[&Value]) -> Result<Value, Fault> {
        match (self, values) {
            (Self::Arithmetic(..), [Value::Decimal(left), Value::Decimal(right)])
                if left.checked_mul(*right).is_none() =>
            {
                Err("the product has over 38 digits before it is rounded; a new job would compute it".into())
            }
            (Self::Round(_), [Value::Double(Double(value)), Value::Double(Double(unit))]) => {
                let parts = unit.recip().round();
                Value::double(match *unit < 1.0 {
                    true => (value * parts).round() / parts,
                    false => (value / unit).round() * unit,
                })
            }
            (&Self::Cast(from, to), [value]) => cast::convert(value, from, to),
            (&Self::TryCast(from, to), [value]) => Ok(cast::convert(value, from, to).unwrap_or_default()),
            _ => self.apply(values),
        }
    }
}
