//! Joins by equal keys: within an interval of time, or of all rows that both sides have.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tagline_stream::{AsOf, Either, Keyed, Out, Process, Queues, Stream, Time, VersionedTable};

use super::flow::{Change, Changes, Flow};
use super::input::{KeyedRows, KeyedUpdate};
use super::rejects::Rejected;
use crate::plan::{Join, Lookup};
use crate::value::{GroupKey, PackedRow, Row, Value};

/// Its own rows have `width` columns.
pub(super) fn within(
    [left, right]: [KeyedRows; 2],
    width: usize,
    interval: RangeInclusive<Time>,
    name: &str,
) -> Flow {
    let pairs = left.ahead().interval_join(name, right.ahead(), interval).unordered();
    Flow::Rows(pairs.map(move |((_, left), (_, right))| {
        let mut row = left.unpack(width);
        right.unpack_into(&mut row);
        row
    }))
}

/// Its own rows have `width` columns.
pub(super) fn look_up(
    rows: KeyedRows,
    table: VersionedTable<GroupKey, PackedRow>,
    width: usize,
    Lookup { is_by_arrival, is_outer, condition }: Lookup,
    name: &str,
) -> Stream<Either<Row, Rejected>> {
    let as_of = if is_by_arrival { AsOf::LogOrder } else { AsOf::EventTime };
    rows.left_join_as_of(name, table, as_of).unordered().filter_map(move |((_, row), partner)| {
        let mut row = row.unpack(width);
        let split = row.len();
        if let Some(partner) = partner {
            partner.unpack_into(&mut row);
            match condition.holds(&row) {
                Ok(true) => return Some(Either::Left(row)),
                Ok(false) => row.truncate(split),
                Err(reason) => return Some(Either::Right(Rejected::new(reason, &row))),
            }
        }
        row.resize(width, Value::Null);
        is_outer.then_some(Either::Left(row))
    })
}

pub(super) fn run(
    [left, right]: [Keyed<GroupKey, KeyedUpdate>; 2],
    join: Join,
    widths: [usize; 2],
    name: &str,
) -> Stream<Joined> {
    left.connect(right).process(|state| {
        state.divide_by_key();
        Joining {
            sides: ["left", "right"].map(|side| state.queues(&format!("{name} {side}"))),
            join,
            widths,
        }
    })
}

#[derive(Serialize, Deserialize)]
struct Kept {
    row: PackedRow,
    /// Counted only on an outer side.
    partners: i64,
}

struct Joining {
    join: Join,
    sides: [Queues<GroupKey, Kept>; 2],
    widths: [usize; 2],
}

type Joined = Either<Changes, Rejected>;

impl Joining {
    fn apply(
        &mut self,
        key: &GroupKey,
        side: usize,
        change: Change<PackedRow>,
        changes: &mut Changes,
        out: &mut Out<'_, Joined>,
    ) {
        let (Change { row, weight }, other_side) = (change, 1 - side);
        let widths = self.widths;
        let pair = |own: Option<&PackedRow>, other: Option<&PackedRow>| {
            let mut both = Row::with_capacity(widths[0] + widths[1]);
            for (part, width) in
                if side == 0 { [own, other] } else { [other, own] }.into_iter().zip(widths)
            {
                match part {
                    Some(part) => part.unpack_into(&mut both),
                    None => both.resize(both.len() + width, Value::Null),
                }
            }
            both
        };
        let (others, mut partners) = (&mut self.sides[other_side], 0);
        for number in others.numbers(key) {
            let both =
                pair(Some(&row), Some(&others.get(key, number).expect("it is numbered").row));
            match self.join.condition.holds(&both) {
                Ok(true) => changes.push(Change { row: both, weight }),
                Err(reason) if weight > 0 => {
                    out.emit(Either::Right(Rejected::new(reason, &both)));
                    continue;
                }
                _ => continue,
            }
            partners += 1;
            if self.join.is_outer[other_side] {
                let mut other = others.get_mut(key, number).expect("it is numbered");
                other.partners += i64::from(weight);
                if other.partners == i64::from(weight.max(0)) {
                    changes.push(Change { row: pair(None, Some(&other.row)), weight: -weight });
                }
            }
        }
        if self.join.is_outer[side] && partners == 0 {
            changes.push(Change { row: pair(Some(&row), None), weight });
        }
        // A null equals nothing, so such a row is not kept. An inner side has none.
        if self.join.is_outer[side] && key.0.values().any(|it| it.is_null()) {
            return;
        }
        let own = &mut self.sides[side];
        if weight > 0 {
            return own.push(key, Kept { row, partners });
        }
        let found =
            own.numbers(key).find(|&it| own.get(key, it).is_some_and(|kept| kept.row == row));
        let number = found.expect("a row is added before it is retracted");
        // The first row takes its place, so that no other moves.
        let first = own.pop_if(key, |_| true).expect("there is a row");
        own.get_mut(key, number)
            .into_iter()
            .zip([first])
            .for_each(|(mut place, first)| *place = first);
    }
}

impl Process for Joining {
    type Key = GroupKey;
    type In = Either<KeyedUpdate, KeyedUpdate>;
    type Out = Joined;

    fn on_event(&mut self, key: &GroupKey, event: Self::In, out: &mut Out<'_, Joined>) {
        let (side, (_, input)) = match event {
            Either::Left(changes) => (0, changes),
            Either::Right(changes) => (1, changes),
        };
        let mut changes = Changes::new();
        input.for_each(|change| self.apply(key, side, change, &mut changes, out));
        if !changes.is_empty() {
            out.emit(Either::Left(changes));
        }
    }
}
