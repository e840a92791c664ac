//! Repeats a row for each item of the array or map in its last column.

use super::flow::{Change, Flow};
use super::input::Input;
use crate::plan::Unnest;
use crate::value::{Fault, Nested, Row, Type, Value, text_bytes};

/// All rows that one row gives are in one commit, so together they may have only so many bytes.
const MAX_BYTES: usize = 32 << 20;

/// Its own rows have `width` columns.
pub(super) fn run(input: Input, unnest: Unnest, width: usize) -> Flow {
    match input.convert(move |row| unnest.rows(row, width)) {
        Flow::Rows(all) => Flow::Rows(all.flat_map(|rows| rows)),
        Flow::Changes(all) => Flow::Changes(all.filter_map(|changes| {
            let each = changes.into_iter().flat_map(|Change { row: rows, weight, era }| {
                rows.into_iter().map(move |row| Change { row, weight, era })
            });
            Some(Vec::from_iter(each)).filter(|it| !it.is_empty())
        })),
    }
}

impl Unnest {
    fn rows(self, row: &Row, width: usize) -> Result<Vec<Row>, Fault> {
        let (whole, rest) = row.split_last().expect("it has the array");
        let parts = if let Value::Text(text) = whole { self.of.parts(text) } else { Vec::new() };
        let items = parts.chunks(self.of.part_types().len());
        if items.len() * (text_bytes(rest) + 8 * width) > MAX_BYTES {
            return Err("UNNEST would make over 32 MiB of this row".into());
        }
        let row_of = |(item, number): (&[Value], i64)| {
            let mut row = Row::with_capacity(width);
            row.extend_from_slice(rest);
            match (&*self.of, item) {
                (Nested::Array(Type::Nested(ty)), [Value::Text(text)])
                    if matches!(**ty, Nested::Row(_)) =>
                {
                    row.extend(ty.parts(text))
                }
                _ => row.extend_from_slice(item),
            }
            row.resize(width - usize::from(self.has_numbers), Value::Null);
            row.extend(self.has_numbers.then_some(Value::Integer(number)));
            row
        };
        let mut rows = Vec::from_iter(items.zip(1..).map(row_of));
        if rows.is_empty() && self.is_outer {
            rows.push(
                rest.iter().cloned().chain(std::iter::repeat(Value::Null)).take(width).collect(),
            );
        }
        Ok(rows)
    }
}
