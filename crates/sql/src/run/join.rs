//! Joins by equal keys: within an interval of time, or of all rows that both sides have.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tagline_stream::{AsOf, Either, Out, Process, Queues, Stream, Time, VersionedTable};

use super::flow::{Change, Changes, Flow, KeyedChanges, Rejected, Rejects};
use crate::plan::{Join, Lookup};
use crate::value::{GroupKey, Row, Value};

pub(super) fn within(
    sides: [Flow; 2],
    keys: usize,
    interval: RangeInclusive<Time>,
    name: &str,
) -> Flow {
    let key_of = move |row: &Row| GroupKey(row[row.len() - keys..].into());
    let [left, right] = sides.map(|side| side.into_rows().key_by(key_of).ahead());
    Flow::Rows(left.interval_join(name, right, interval).unordered().map(
        move |(mut left, mut right)| {
            left.truncate(left.len() - keys);
            left.extend(right.drain(..right.len() - keys));
            left
        },
    ))
}

/// Its own rows have `width` columns.
pub(super) fn look_up(
    rows: Flow,
    table: VersionedTable<GroupKey, Row>,
    (keys, width): (usize, usize),
    Lookup { is_by_arrival, is_outer, condition }: Lookup,
    name: &str,
    rejects: &Rejects,
) -> Flow {
    let keyed = rows.into_rows().key_by(move |row| GroupKey(row[row.len() - keys..].into()));
    let as_of = if is_by_arrival { AsOf::LogOrder } else { AsOf::EventTime };
    let pairs = keyed.left_join_as_of(name, table, as_of).unordered();
    let judged = pairs.filter_map(move |(mut row, partner)| {
        let split = row.len() - keys;
        row.truncate(split);
        if let Some(partner) = partner {
            row.extend(partner);
            match condition.eval(&row).map(|it| it.is_true()) {
                Ok(true) => return Some(Either::Left(row)),
                Ok(false) => row.truncate(split),
                Err(reason) => return Some(Either::Right(Rejected::new(reason, row))),
            }
        }
        row.resize(width, Value::Null);
        is_outer.then_some(Either::Left(row))
    });
    let (joined, rejected) = judged.split();
    rejects.write(rejected);
    Flow::Rows(joined)
}

pub(super) fn run(
    sides: [Flow; 2],
    keys: usize,
    join: Join,
    widths: [usize; 2],
    name: &str,
    rejects: &Rejects,
) -> Stream<Changes> {
    let [left, right] = sides.map(|side| side.keyed(keys));
    let joined = left.connect(right).process(|state| {
        state.divide_by_key();
        Joining {
            sides: ["left", "right"].map(|side| state.queues(&format!("{name} {side}"))),
            join,
            widths,
        }
    });
    let (changes, rejected) = joined.split();
    rejects.write(rejected);
    changes
}

#[derive(Serialize, Deserialize)]
struct Kept {
    row: Row,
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
        change: Change,
        changes: &mut Changes,
        out: &mut Out<'_, Joined>,
    ) {
        let (Change { row, weight }, other_side) = (change, 1 - side);
        let pair = |own: &[Value], other: &[Value]| {
            if side == 0 { [own, other] } else { [other, own] }.concat()
        };
        let nulls = |side: usize| vec![Value::Null; self.widths[side]];
        let (others, mut partners) = (&mut self.sides[other_side], 0);
        for number in others.numbers(key) {
            let both = pair(&row, &others.get(key, number).expect("it is numbered").row);
            match self.join.condition.eval(&both).map(|it| it.is_true()) {
                Ok(true) => changes.push(Change { row: both, weight }),
                Err(reason) if weight > 0 => {
                    out.emit(Either::Right(Rejected::new(reason, both)));
                    continue;
                }
                _ => continue,
            }
            partners += 1;
            if self.join.is_outer[other_side] {
                let mut other = others.get_mut(key, number).expect("it is numbered");
                other.partners += i64::from(weight);
                if other.partners == i64::from(weight.max(0)) {
                    changes.push(Change { row: pair(&nulls(side), &other.row), weight: -weight });
                }
            }
        }
        if self.join.is_outer[side] && partners == 0 {
            changes.push(Change { row: pair(&row, &nulls(other_side)), weight });
        }
        // A null equals nothing, so such a row is not kept.
        if key.0.iter().any(Value::is_null) {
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
    type In = Either<KeyedChanges, KeyedChanges>;
    type Out = Joined;

    fn on_event(&mut self, key: &GroupKey, event: Self::In, out: &mut Out<'_, Joined>) {
        let (side, (_, input)) = match event {
            Either::Left(changes) => (0, changes),
            Either::Right(changes) => (1, changes),
        };
        let mut changes = Changes::new();
        input.into_iter().for_each(|change| self.apply(key, side, change, &mut changes, out));
        if !changes.is_empty() {
            out.emit(Either::Left(changes));
        }
    }
}
