//! Functions as earlier releases computed them.
//!
//! A retraction must give what its row gave, and a key must be what it was, even if an earlier release computed that row.
//! So a function whose results are corrected stays here as it was, for the [plans that need it](crate::plan::StoredPlan).

mod format_20;
mod format_21;
mod wide_decimals;

use super::{Expr, Function};

impl Expr {
    /// Whether any of its functions is computed as an earlier release did.
    pub fn has_former_function(&self) -> bool {
        let Self::Call(function, args) = self else { return false };
        matches!(function, Function::Former(_) | Function::FormerIn21(_))
            || args.iter().any(Self::has_former_function)
    }

    fn visit_mut(&mut self, visit: &mut impl FnMut(&mut Self)) {
        if let Self::Call(_, args) = self {
            args.iter_mut().for_each(|it| it.visit_mut(visit));
        }
        visit(self);
    }
}
