//! Repeats a row for each item of the array or map in its last column.
//!
//! All rows that one row gives are in one commit. So `UNNEST`s that follow each other are one step, with one limit.

use std::cell::RefCell;

use tagline_stream::Either;

use super::calculation::Calculation;
use super::conversion::{Era, Switch};
use super::flow::{Change, Flow};
use super::input::Input;
use super::rejects::Rejected;
use crate::plan::{Node, Operator, Unnest};
use crate::value::{Nested, Row, Type, Value, text_bytes};

/// The rows that are made of one row may have so many bytes together.
const MAX_BYTES: usize = 32 << 20;

/// What a row of so many columns counts for, if it starts with these values.
fn bytes_of(values: &[Value], width: usize) -> usize {
    text_bytes(values) + 8 * width
}

/// The input of a node that assigns windows, without the rows that it would make too much of.
pub(super) fn for_windows(input: Input, node: &Node) -> Flow {
    let (most, width) = (MAX_BYTES / node.window_copies(), node.width);
    if node.operator.overlap() == 1 {
        return input.into_flow();
    }
    input.convert(move |row| match bytes_of(row, width) <= most {
        true => Ok(std::mem::take(row)),
        false => Err("the row's windows would make over 32 MiB of it".into()),
    })
}

/// `UNNEST`s that follow each other.
pub(super) struct Chain {
    first: (Unnest, usize),
    /// Each with the calculation before it. The number is the width of its own rows.
    later: Vec<(Calculation, (Unnest, usize))>,
    /// Its share of the limit, since windows may copy its rows.
    max_bytes: usize,
}

/// What one row leads to.
struct Expansion {
    rows: Vec<Row>,
    rejected: Vec<Rejected>,
    bytes_left: usize,
}

impl Chain {
    /// The chain that ends in an `UNNEST`, and the node that feeds it. Later windows make so many `copies` of its rows.
    pub fn ending_in<'a>(
        mut nodes: [&'a Node; 2],
        copies: usize,
        switch: &Switch,
    ) -> (Self, [&'a Node; 2]) {
        let max_bytes = MAX_BYTES / copies.saturating_mul(nodes[0].window_copies());
        let mut later = Vec::new();
        loop {
            let Operator::Unnest(unnest) = nodes[0].operator else { unreachable!("it is one") };
            let (own, inputs) = ((unnest, nodes[0].width), nodes.map(|it| &it.inputs[0]));
            let (calculation, before) = Calculation::ending_in(inputs, switch);
            if !matches!(before[0].operator, Operator::Unnest(_)) {
                return (Self { first: own, later, max_bytes }, inputs);
            }
            later.insert(0, (calculation, own));
            nodes = before;
        }
    }

    pub fn run(self, input: Input) -> Flow {
        let (rejects, chain) = (input.rejects.clone(), RefCell::new(self));
        // Unlike a conversion, a `flat_map` takes one row at a time, and so holds the rows of only one.
        match input.into_flow() {
            Flow::Rows(rows) => Flow::Rows(rejects.divert(rows.flat_map(move |row| {
                let Expansion { rows, rejected, .. } = chain.borrow_mut().expand(&row);
                rows.into_iter().map(Either::Left).chain(rejected.into_iter().map(Either::Right))
            }))),
            Flow::Changes(all) => Flow::Changes(rejects.divert(all.flat_map(move |changes| {
                let (mut kept, mut all_rejected) = (Vec::new(), Vec::new());
                for Change { row, weight, era } in changes {
                    let Expansion { rows, rejected, .. } = chain.borrow_mut().expand(&row);
                    kept.extend(rows.into_iter().map(|row| Change { row, weight, era }));
                    all_rejected.extend(rejected.into_iter().filter(|_| weight > 0));
                }
                let kept = (!kept.is_empty()).then_some(Either::Left(kept));
                all_rejected.into_iter().map(Either::Right).chain(kept)
            }))),
        }
    }

    /// A row that passes the limit is rejected whole, and so its retraction is too.
    fn expand(&mut self, row: &Row) -> Expansion {
        let mut made =
            Expansion { rows: Vec::new(), rejected: Vec::new(), bytes_left: self.max_bytes };
        if made.add(row, self.first, &mut self.later).is_none() {
            let reason = "UNNEST would make over 32 MiB of this row";
            (made.rows, made.rejected) = (Vec::new(), vec![Rejected::new(reason.into(), row)]);
        }
        made
    }
}

impl Expansion {
    /// Gives nothing once the limit is passed.
    fn add(
        &mut self,
        row: &Row,
        (unnest, width): (Unnest, usize),
        later: &mut [(Calculation, (Unnest, usize))],
    ) -> Option<()> {
        let rows = unnest.rows(row, width, &mut self.bytes_left)?;
        let Some(((calculation, next), later)) = later.split_first_mut() else {
            self.rows.extend(rows);
            return Some(());
        };
        for mut row in rows {
            match calculation.run(&mut row, Era::Current, |it| Ok(std::mem::take(it))) {
                Ok(Some(row)) => self.add(&row, *next, later)?,
                Ok(None) => {}
                Err(rejected) => self.rejected.push(rejected),
            }
        }
        Some(())
    }
}

impl Unnest {
    /// Its rows have `width` columns. There are none if they would need more than `bytes_left`.
    fn rows(self, row: &Row, width: usize, bytes_left: &mut usize) -> Option<Vec<Row>> {
        let (whole, rest) = row.split_last().expect("it has the array");
        let parts = if let Value::Text(text) = whole { self.of.parts(text) } else { Vec::new() };
        let items = parts.chunks(self.of.part_types().len());
        let bytes = items.len() * bytes_of(rest, width) + text_bytes(&parts);
        *bytes_left = bytes_left.checked_sub(bytes)?;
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
        Some(rows)
    }
}
