//! Keeping a top-N of the last rows by `PROCTIME()` in each partition's order, although the clocks may have been set back.
//!
//! A row that has a later time than one after it in its partition was logged while the clocks were ahead. It takes that
//! one's time, in the column by which rows are sorted and which no query sees. So a list stays sorted by time.

use std::cmp::{Ordering, Reverse};

use tagline_stream::SortedLists;

use crate::plan::{Node, TopN};
use crate::value::{GroupKey, PackedRow, Value};

/// Where a top-N's rows have their times and [places](crate::plan::Node::append_places).
#[derive(Clone, Copy)]
pub(super) struct Places {
    time_column: usize,
    column: usize,
    /// Whether no row comes after a later one of its partition, as it can behind a join.
    are_in_order: bool,
}

impl Places {
    pub fn of(top: &TopN, node: &Node) -> Option<Self> {
        Some(Self {
            column: node.place_column()?,
            time_column: top.order[0].column,
            are_in_order: node.inputs[0].has_rows_in_order(),
        })
    }

    /// A row's partition and offset. One that release 0.5.0 has stored or sent has none, but may have its key there.
    fn place(self, row: &PackedRow) -> Option<(i64, i64)> {
        let mut values = row.values_from(self.column);
        match (values.next()?, values.next()?) {
            (Value::Integer(partition), Value::Integer(offset)) => Some((partition, offset)),
            _ => None,
        }
    }

    /// How their offsets compare, if they are of one partition.
    pub fn compare_offsets(self, one: &PackedRow, other: &PackedRow) -> Option<Ordering> {
        let (one, other) = self.place(one).zip(self.place(other))?;
        (one.0 == other.0).then(|| one.1.cmp(&other.1))
    }

    /// The order of rows that have the same time.
    pub fn break_tie(self, one: &PackedRow, other: &PackedRow) -> Ordering {
        Reverse(self.place(one)).cmp(&Reverse(self.place(other)))
    }

    /// `row` with the time of `later`, if that is after it in its partition and yet has an earlier time.
    fn set_back(self, row: &PackedRow, later: &PackedRow) -> Option<PackedRow> {
        let time = later.get(self.time_column);
        (row.get(self.time_column) > time && self.compare_offsets(row, later)?.is_lt()).then(|| {
            let mut values = Vec::from_iter(row.values());
            values[self.time_column] = time;
            PackedRow::new(&values)
        })
    }

    /// Sets back the time of a new row, or those of its key's rows, as far as their partition's order shows them to be
    /// ahead. If any of the key's rows has changed, it gives the rows that the key had before.
    pub fn admit(
        self,
        (lists, key): (&mut SortedLists<GroupKey, PackedRow>, &GroupKey),
        new: &mut PackedRow,
        precedes: impl Fn(&PackedRow, &PackedRow) -> bool,
    ) -> Option<Vec<PackedRow>> {
        let time = |row: &PackedRow| row.get(self.time_column);
        if self.are_in_order && time(lists.first(key, 1).first()?) <= time(new) {
            return None;
        }
        let rows = lists.first(key, usize::MAX);
        if let Some(earlier) = rows.iter().rev().find_map(|it| self.set_back(new, it)) {
            *new = earlier;
        }
        rows.iter().find_map(|it| self.set_back(it, new))?;
        while lists.pop(key).is_some() {}
        for row in rows.iter().rev() {
            lists.insert(key, self.set_back(row, new).unwrap_or_else(|| row.clone()), &precedes);
        }
        Some(rows)
    }
}
