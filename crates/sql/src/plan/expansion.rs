//! The operators that make many rows of one. All that they make of a record before the next shuffle is in one commit.

use super::{Node, Operator};

/// A row may be in so many windows.
pub(crate) const MAX_OVERLAP: i64 = 100_000;

const TWO_UNNESTS: &str = "UNNEST cannot follow a UNION or windows of rows that another UNNEST has made, since one record \
     could then make any number of rows. Put each UNNEST before the UNION or the windows";
const TOO_MANY_WINDOWS: &str =
    "a row may be in at most 100000 windows, also if those are windows of windows";

impl Operator {
    /// In how many windows it puts a row at most.
    pub fn overlap(&self) -> usize {
        let count =
            |size_ms: i64, step_ms: i64| size_ms.unsigned_abs().div_ceil(step_ms.unsigned_abs());
        let windows = match self {
            &Self::AssignWindows { size_ms, slide_ms } => count(size_ms, slide_ms),
            Self::AssignCalendar(it) => count(it.size_ms, it.slide_ms.min(it.step_ms)),
            _ => 1,
        };
        usize::try_from(windows).unwrap_or(usize::MAX)
    }
}

impl Node {
    /// The first node at or before it that is no filter or projection.
    pub fn before_calculation(&self) -> &Self {
        match self.operator {
            Operator::Filter(_) | Operator::Project(_) => self.inputs[0].before_calculation(),
            _ => self,
        }
    }

    /// How many copies of a row its windows make at most, since the last operator with state.
    pub fn window_copies(&self) -> usize {
        let inputs = self.inputs.iter().filter(|_| self.is_stateless());
        inputs.map(Self::window_copies).max().unwrap_or(1).saturating_mul(self.operator.overlap())
    }

    /// Whether its windows overlap, and no filter or projection before it could reject a row that is too large for them.
    pub(super) fn copies_unchecked_rows(&self) -> bool {
        self.operator.overlap() > 1
            && std::ptr::eq(self.inputs[0].before_calculation(), &self.inputs[0])
    }

    fn unnests_in_this_step(&self) -> bool {
        matches!(self.operator, Operator::Unnest(_))
            || self.is_stateless() && self.inputs.iter().any(Self::unnests_in_this_step)
    }

    /// Only those `UNNEST`s that follow each other directly can share one limit.
    pub(super) fn check_expansion(&self) -> Result<(), &'static str> {
        if let Operator::Unnest(_) = self.operator
            && let before = self.inputs[0].before_calculation()
            && !matches!(before.operator, Operator::Unnest(_))
            && before.unnests_in_this_step()
        {
            return Err(TWO_UNNESTS);
        }
        let is_stacked = self.operator.assigns_windows() && self.inputs[0].window_copies() > 1;
        match is_stacked && self.window_copies() > MAX_OVERLAP as usize {
            true => Err(TOO_MANY_WINDOWS),
            false => Ok(()),
        }
    }
}
