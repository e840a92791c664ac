//! The rows that both sides of a join keep, and the pairs that a change of one side makes or undoes.

use std::ops::Range;

use tagline_stream::{Either, Out};

use super::conversion::{ByEra, Era};
use super::flow::{Change, Changes};
use super::kept_rows::{Kept, KeptRows};
use super::rejects::Rejected;
use crate::expr::Expr;
use crate::value::{GroupKey, PackedRow, Row, Value, text_bytes};

pub(super) type Joined = Either<Changes, Rejected>;

/// A change of one side, and how many partners it has found so far.
pub(super) type Counted = (Change<PackedRow>, i64);

pub(super) struct Pairer {
    pub is_outer: [bool; 2],
    pub condition: ByEra<Expr>,
    pub sides: [KeptRows; 2],
    pub widths: [usize; 2],
    /// Whether the right side is a set whose rows expire. A left row then remembers whether it is paired, so that it
    /// is not given twice if its partner comes again.
    pub has_expiring_set: bool,
    /// That of the event that is being handled.
    pub era: Era,
}

pub(super) fn bytes_of(change: &Change) -> usize {
    size_of_val(&change.row[..]) + text_bytes(&change.row)
}

/// A row of the result, of which `own` is the part of this side.
pub(super) fn pair(
    widths: [usize; 2],
    side: usize,
    own: Option<&PackedRow>,
    other: Option<&PackedRow>,
) -> Row {
    let mut both = Row::with_capacity(widths[0] + widths[1]);
    for (part, width) in if side == 0 { [own, other] } else { [other, own] }.into_iter().zip(widths)
    {
        match part {
            Some(part) => part.unpack_into(&mut both),
            None => both.resize(both.len() + width, Value::Null),
        }
    }
    both
}

impl Pairer {
    pub fn has_rows(&mut self, key: &GroupKey) -> bool {
        self.sides.iter_mut().any(|it| !it.rows.numbers(key).is_empty())
    }

    /// Pairs a change with the other side's rows that have these numbers.
    pub fn meet(
        &mut self,
        (key, side): (&GroupKey, usize),
        (Change { row, weight, .. }, partners): &mut Counted,
        numbers: Range<u64>,
        (changes, out): (&mut Changes, &mut Out<'_, Joined>),
    ) {
        let (others, weight, era) = (&mut self.sides[1 - side].rows, *weight, self.era);
        for number in numbers {
            let other = others.get(key, number).expect("it is numbered");
            let both = pair(self.widths, side, Some(row), Some(&other.row));
            let was_paired = other.partners > 0;
            drop(other);
            let tracks_pairs = self.has_expiring_set && side == 1;
            if tracks_pairs && was_paired == (weight > 0) {
                continue;
            }
            match self.condition.get(era).holds(&both) {
                Ok(true) => changes.push(Change { row: both, weight, era }),
                Err(reason) if weight > 0 => {
                    out.emit(Either::Right(Rejected::new(reason, &both)));
                    continue;
                }
                _ => continue,
            }
            *partners += 1;
            if self.is_outer[1 - side] || tracks_pairs {
                let mut other = others.get_mut(key, number).expect("it is numbered");
                if other.count_partner(weight.signum()) && self.is_outer[1 - side] {
                    let row = pair(self.widths, side, None, Some(&other.row));
                    changes.push(Change { row, weight: -weight, era });
                }
            }
        }
    }

    /// Makes a change to its own side, once it has met all rows of the other.
    pub fn finish(
        &mut self,
        (key, side): (&GroupKey, usize),
        counted: Counted,
        changes: &mut Changes,
    ) {
        let (Change { row, weight, .. }, mut partners) = counted;
        // A null equals nothing, so such a row is not kept. An inner side has none.
        let is_kept = !(self.is_outer[side] && key.has_null());
        if is_kept && weight < 0 {
            let met = std::mem::replace(&mut partners, self.sides[side].retract(key, &row));
            if self.has_expiring_set && side == 0 && met < partners {
                let expired = PackedRow::new(&[Value::Boolean(true)]);
                let row = pair(self.widths, side, Some(&row), Some(&expired));
                changes.push(Change { row, weight, era: self.era });
            }
        }
        if self.is_outer[side] && partners == 0 {
            let row = pair(self.widths, side, Some(&row), None);
            changes.push(Change { row, weight, era: self.era });
        }
        if is_kept && weight > 0 {
            self.sides[side].add(key, Kept { row, partners });
        }
    }
}
