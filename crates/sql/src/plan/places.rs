//! Giving the rows of a top-N of the last by `PROCTIME()` their *places*: their records' partitions and offsets.
//!
//! A partition keeps its order even if the clocks are set back. Places are added when the job is built, and are not
//! stored in its plan. A top-N's state suits it with or without them, but a join's does not.

use super::{Node, Operator, Origin, Provenance, Version};
use crate::expr::Expr;
use crate::value::Type;
use crate::value::json::Field;

impl Node {
    /// Appends two columns to the rows of each such top-N, before their keys. The plan is of this version.
    pub fn append_places(&mut self, version: Version) {
        let streams = Vec::from_iter(self.tables().map(|it| it.stream.clone()));
        self.visit_mut(&mut |node| {
            let Operator::TopN(top) = &node.operator else { return };
            let input = &mut node.inputs[0];
            if let [by] = top.order[..]
                && by.is_descending
                && !input.is_updating()
                && (version >= Version::Third || input.has_rows_in_order())
                && input.is_logged_time(by.column)
            {
                input.append_place(by.column, &streams);
                input.move_before_keys(2, node.keys);
            }
        });
    }

    /// The first of the columns of this top-N's input that [`Node::append_places`] has added, if it has.
    pub fn place_column(&self) -> Option<usize> {
        (self.inputs[0].width - self.keys > self.width - 1).then_some(self.width - 1)
    }

    /// Whether it gives each partition's rows in that partition's order.
    pub fn has_rows_in_order(&self) -> bool {
        self.provenance() == Provenance::InOrder
    }

    /// Whether this column has the `PROCTIME()` of a table's record.
    fn is_logged_time(&self, column: usize) -> bool {
        match &self.operator {
            Operator::Scan(table) => table.columns[column].1 == Origin::Logged,
            Operator::Project(exprs) => {
                matches!(exprs[column], Expr::Column(at) if self.inputs[0].is_logged_time(at))
            }
            Operator::Filter(_) | Operator::Union => {
                self.inputs.iter().all(|it| it.is_logged_time(column))
            }
            _ => self
                .source_of(column)
                .is_some_and(|(input, at)| self.inputs[input].is_logged_time(at)),
        }
    }

    /// If its rows are those of its inputs side by side, which of those has this column, and where.
    fn source_of(&self, column: usize) -> Option<(usize, usize)> {
        let split = self.inputs.first()?.width - self.keys;
        match self.operator {
            Operator::Join(_) | Operator::IntervalJoin(..) => {
                Some(column.checked_sub(split).map_or((0, column), |at| (1, at)))
            }
            Operator::Lookup(_)
            | Operator::AssignWindows { .. }
            | Operator::AssignCalendar(_)
            | Operator::Unnest(_)
                if column < split =>
            {
                Some((0, column))
            }
            _ => None,
        }
    }

    /// Appends the place of the record whose `PROCTIME()` this column has. The plan reads these `streams`.
    fn append_place(&mut self, column: usize, streams: &[String]) {
        match &mut self.operator {
            Operator::Scan(table) => {
                let number = streams.iter().position(|it| *it == table.stream).expect("it is read");
                let origins =
                    [Origin::Partition { base: (number as i64 + 1) << 32 }, Origin::Offset(())];
                let field = Field { name: String::new(), ty: Type::BIGINT, is_required: false };
                table.columns.extend(origins.map(|it| (field.clone(), it)));
            }
            Operator::Project(exprs) => {
                let Expr::Column(at) = exprs[column] else { unreachable!("it is a logged time") };
                exprs.extend([0, 1].map(|it| Expr::Column(self.inputs[0].width + it)));
                self.inputs[0].append_place(at, streams);
            }
            Operator::Filter(_) | Operator::Union => {
                self.inputs.iter_mut().for_each(|it| it.append_place(column, streams))
            }
            _ => {
                let (input, at) = self.source_of(column).expect("it is a logged time");
                let end = self.inputs[..=input].iter().map(|it| it.width - self.keys).sum();
                self.inputs[input].append_place(at, streams);
                return self.pass_on(2, input, end);
            }
        }
        self.width += 2;
    }

    /// Gives its own rows the `count` columns that were just appended to an input. That input's other columns end at `end` in them.
    pub(super) fn pass_on(&mut self, count: usize, input: usize, end: usize) {
        self.widen(count, input, end);
        let columns = (0..end).chain(end + count..self.width).chain(end..end + count);
        *self = self.clone().project(columns.map(Expr::Column).collect());
    }

    /// The same, but those columns stay at `end`.
    pub(super) fn widen(&mut self, count: usize, input: usize, end: usize) {
        self.inputs[input].move_before_keys(count, self.keys);
        self.exprs().for_each(|it| it.skip_columns(end..end + count));
        self.width += count;
    }

    /// Moves its last `count` columns before the `keys` that precede them.
    fn move_before_keys(&mut self, count: usize, keys: usize) {
        let (start, mut same) =
            (self.width - count - keys, Vec::from_iter((0..self.width).map(Expr::Column)));
        if let Operator::Project(exprs) = &mut self.operator {
            exprs[start..].rotate_right(count);
        } else {
            same[start..].rotate_right(count);
            *self = self.clone().project(same);
        }
    }
}
