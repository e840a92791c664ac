//! Keeping a record's position in the log while its row waits for a timer, since a later lookup goes by that.

use tagline_stream::{ClusterFormat, Out, State, Time};

use crate::value::{GroupKey, PackedRow, Row, Value};

/// Workers of earlier formats would take a position for a column.
const FORMAT: u32 = 23;

/// Appends a position to each row that is to wait, if anything needs it.
pub(super) struct Positions(Option<ClusterFormat>);

impl Positions {
    pub fn new(state: &State<GroupKey>, are_needed: bool) -> Self {
        Self(are_needed.then(|| state.cluster_format()))
    }

    /// The row of the event that is being handled, as it is to be stored.
    #[inline]
    pub fn attach<T>(&self, mut row: PackedRow, out: &Out<'_, T>) -> PackedRow {
        if self.0.as_ref().is_some_and(|it| it.has(FORMAT)) {
            row.push(&Value::Integer(out.position()));
        }
        row
    }

    /// Takes the position off a stored row that has `width` columns of its own. One that was stored without has none.
    #[inline]
    pub fn detach(row: &mut Row, width: usize) -> Option<Time> {
        match (row.len() > width).then(|| row.pop())?? {
            Value::Integer(position) => Some(position),
            _ => unreachable!("only a position follows a row"),
        }
    }
}
