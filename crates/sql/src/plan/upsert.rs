//! Finding out which of a key's rows an upsert keeps.

use super::{Node, Operator, Origin, Plan};
use crate::expr::Expr;
use crate::value::Type;
use crate::value::json::Field;

impl Plan {
    /// Whether it upserts rows that are each made of one record. Of a key's rows, the last in the log then counts.
    pub fn upserts_records(&self) -> bool {
        let is_plain = |node: &&Node| {
            matches!(
                node.operator,
                Operator::Scan(_) | Operator::Filter(_) | Operator::Project(_) | Operator::Union
            )
        };
        !self.sink.primary_key.is_empty()
            && !self.root.is_updating()
            && self.root.all().iter().all(is_plain)
    }
}

impl Node {
    /// Gives each row of a plan that [upserts records](Plan::upserts_records) two last columns: its record's
    /// partition, and the time at which that was logged.
    pub fn append_arrival(&mut self) {
        match &mut self.operator {
            Operator::Scan(table) => {
                let field = Field { name: String::new(), ty: Type::BIGINT, is_required: false };
                table.columns.extend([(field.clone(), Origin::Partition), (field, Origin::Logged)]);
            }
            Operator::Project(exprs) => {
                exprs.extend([0, 1].map(|it| Expr::Column(self.inputs[0].width + it)))
            }
            _ => {}
        }
        self.width += 2;
        self.inputs.iter_mut().for_each(Self::append_arrival);
    }
}
