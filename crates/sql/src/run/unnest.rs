//! Repeats a row for each item of the array or map in its last column.
//!
//! All rows that one row gives are in one commit. So `UNNEST`s that follow each other are one step, with one limit.
//!
//! A job's layout lists each sink of its rejects, so a stored plan must always get the same number of those.

use std::cell::RefCell;

use tagline_stream::{Either, Stream};

use super::calculation::Calculation;
use super::conversion::{Era, Switch};
use super::flow::{Change, Flow};
use super::input::Input;
use super::rejects::{Rejected, Rejects};
use crate::plan::{Node, Operator, Unnest};
use crate::value::{Nested, Row, Type, Value, text_bytes};

/// The rows that are made of one row may have so many bytes together.
const MAX_BYTES: usize = 32 << 20;

/// What a row of so many columns counts for, if it starts with these values.
fn bytes_of(values: &[Value], width: usize) -> usize {
    text_bytes(values) + 8 * width
}

/// The input of a node that assigns windows, without the rows that it would make too much of.
/// Up to the third version of plans, it can reject them only if it has a calculation.
pub(super) fn for_windows(input: Input, node: &Node, is_of_fourth_version: bool) -> Flow {
    let (most, width) = (MAX_BYTES / node.window_copies(), node.width);
    if node.operator.overlap() == 1 || input.calculation.is_empty() && !is_of_fourth_version {
        return input.into_flow();
    }
    input.convert(move |row| match bytes_of(row, width) <= most {
        true => Ok(std::mem::take(row)),
        false => Err("the row's windows would make over 32 MiB of it".into()),
    })
}

/// `UNNEST`s that follow each other.
pub(super) struct Chain {
    levels: Vec<Level>,
    /// Its share of the limit, since windows may copy its rows.
    max_bytes: usize,
}

/// One of them, with the calculation before it and the width of its own rows.
struct Level {
    calculation: Calculation,
    unnest: Unnest,
    width: usize,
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
        let mut levels = Vec::new();
        while let Operator::Unnest(unnest) = nodes[0].operator {
            let (calculation, before) =
                Calculation::ending_in(nodes.map(|it| &it.inputs[0]), switch);
            levels.insert(0, Level { calculation, unnest, width: nodes[0].width });
            nodes = before;
        }
        (Self { levels, max_bytes }, nodes)
    }

    /// Takes the rows of the node that feeds it. Its own first calculation checks their sums.
    pub fn run(self, Input { flow, rejects, .. }: Input) -> Flow {
        let (count, chain) = (self.levels.len(), RefCell::new(self));
        // Unlike a conversion, a `flat_map` takes one row at a time, and so holds the rows of only one.
        match flow {
            Flow::Rows(rows) => Flow::Rows(divert(
                &rejects,
                count,
                rows.flat_map(move |row| {
                    let Expansion { rows, rejected, .. } = chain.borrow_mut().expand(row);
                    rows.into_iter()
                        .map(Either::Left)
                        .chain(rejected.into_iter().map(Either::Right))
                }),
            )),
            Flow::Changes(all) => Flow::Changes(divert(
                &rejects,
                count,
                all.flat_map(move |changes| {
                    let (mut kept, mut all_rejected) = (Vec::new(), Vec::new());
                    for Change { row, weight, era } in changes {
                        let Expansion { rows, rejected, .. } = chain.borrow_mut().expand(row);
                        kept.extend(rows.into_iter().map(|row| Change { row, weight, era }));
                        all_rejected.extend(rejected.into_iter().filter(|_| weight == 1));
                    }
                    let kept = (!kept.is_empty()).then_some(Either::Left(kept));
                    all_rejected.into_iter().map(Either::Right).chain(kept)
                }),
            )),
        }
    }

    /// A row that passes the limit is rejected whole, and so its retraction is too.
    fn expand(&mut self, row: Row) -> Expansion {
        let mut made =
            Expansion { rows: Vec::new(), rejected: Vec::new(), bytes_left: self.max_bytes };
        if let Err(rejected) = made.add(row, &mut self.levels) {
            (made.rows, made.rejected) = (Vec::new(), vec![rejected]);
        }
        made
    }
}

/// Writes the rejected rows, and gives the rest. It makes one sink for each of so many `UNNEST`s.
fn divert<T: 'static>(
    rejects: &Rejects,
    count: usize,
    judged: Stream<Either<T, Rejected>>,
) -> Stream<T> {
    (1..count).fold(rejects.divert(judged), |rest, _| rejects.divert(rest.map(Either::Left)))
}

impl Expansion {
    /// Fails once the limit is passed.
    fn add(&mut self, mut row: Row, levels: &mut [Level]) -> Result<(), Rejected> {
        let Some((Level { calculation, unnest, width }, later)) = levels.split_first_mut() else {
            self.rows.push(row);
            return Ok(());
        };
        match calculation.run(&mut row, Era::Current, |it| Ok(std::mem::take(it))) {
            Ok(Some(row)) => {
                let rows = unnest.rows(&row, *width, &mut self.bytes_left);
                if rows.is_none_or(|rows| rows.into_iter().any(|it| self.add(it, later).is_err())) {
                    return Err(Rejected::new(
                        "UNNEST would make over 32 MiB of this row".into(),
                        &row,
                    ));
                }
            }
            Ok(None) => {}
            Err(rejected) => self.rejected.push(rejected),
        }
        Ok(())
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
