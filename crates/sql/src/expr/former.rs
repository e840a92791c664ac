//! Functions as plans of the first version computed them.
//!
//! A retraction must give what its row gave, even if an earlier release computed that row. So a function whose results
//! are corrected stays here as it was, for the [plans that need it](crate::plan::StoredPlan).

use super::{Arithmetic, Expr, Function, Rounding};
use crate::value::{Double, Fault, Value};

impl Expr {
    /// Makes it give what it gave in the first version.
    pub fn keep_former_results(&mut self) {
        let Self::Call(function, args) = self else { return };
        args.iter_mut().for_each(Self::keep_former_results);
        if matches!(
            (&*function, &args[..]),
            (Function::Arithmetic(Arithmetic::Multiply, ..0), _)
                | (Function::Round(Rounding::Nearest), [_, Self::Literal(Value::Double(_))])
        ) {
            *function = Function::Former(Box::new(function.clone()));
        }
    }
}

impl Function {
    pub(super) fn apply_as_formerly(&self, values: &[&Value]) -> Result<Value, Fault> {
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
            _ => self.apply(values),
        }
    }
}
