//! Joins by equal keys: within an interval of time, or of all rows that both sides have.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use tagline_stream::{AsOf, Either, Keyed, Out, Process, Stream, Time, Unfinished, VersionedTable};

use super::flow::{Change, Changes, Flow};
use super::input::{KeyedRows, KeyedUpdate};
use super::kept_rows::{Kept, KeptRows};
use super::rejects::Rejected;
use crate::plan::{Join, Lookup};
use crate::value::{GroupKey, PackedRow, Row, Value, text_bytes};

/// An event that may make more pairs than this is handled in steps, between which the task can commit.
const MAX_PAIRS_AT_ONCE: u64 = 32;
/// A step ends only once its changes are so large. So an event with few partners takes effect at once, however many
/// rows it has to try.
const STEP_BYTES: usize = 256 << 10;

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

/// Each side has a width, and may retract rows or not.
pub(super) fn run(
    [left, right]: [Keyed<GroupKey, KeyedUpdate>; 2],
    join: Join,
    (widths, retracts): ([usize; 2], [bool; 2]),
    name: &str,
) -> Stream<Joined> {
    left.connect(right).process(|state| {
        state.divide_by_key();
        let names = ["left", "right"].map(|side| format!("{name} {side}"));
        let sides = [0, 1].map(|side| KeptRows::new(state, &names[side], retracts[side]));
        Joining { pairer: Pairer { join, sides, widths }, unfinished: state.unfinished(&names[0]) }
    })
}

type Joined = Either<Changes, Rejected>;

/// A change of one side, and how many partners it has found so far.
type Counted = (Change<PackedRow>, i64);

struct Pairer {
    join: Join,
    sides: [KeptRows; 2],
    widths: [usize; 2],
}

/// A row of the result, of which `own` is the part of this side.
fn pair(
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
    /// Pairs a change with the other side's rows that have these numbers.
    fn meet(
        &mut self,
        (key, side): (&GroupKey, usize),
        (Change { row, weight }, partners): &mut Counted,
        numbers: Range<u64>,
        (changes, out): (&mut Changes, &mut Out<'_, Joined>),
    ) {
        let (others, weight) = (&mut self.sides[1 - side].rows, *weight);
        for number in numbers {
            let other = others.get(key, number).expect("it is numbered");
            let both = pair(self.widths, side, Some(row), Some(&other.row));
            drop(other);
            match self.join.condition.holds(&both) {
                Ok(true) => changes.push(Change { row: both, weight }),
                Err(reason) if weight > 0 => {
                    out.emit(Either::Right(Rejected::new(reason, &both)));
                    continue;
                }
                _ => continue,
            }
            *partners += 1;
            if self.join.is_outer[1 - side] {
                let mut other = others.get_mut(key, number).expect("it is numbered");
                other.partners += i64::from(weight);
                if other.partners == i64::from(weight.max(0)) {
                    let row = pair(self.widths, side, None, Some(&other.row));
                    changes.push(Change { row, weight: -weight });
                }
            }
        }
    }

    /// Makes a change to its own side, once it has met all rows of the other.
    fn finish(&mut self, (key, side): (&GroupKey, usize), counted: Counted, changes: &mut Changes) {
        let (Change { row, weight }, partners) = counted;
        if self.join.is_outer[side] && partners == 0 {
            changes.push(Change { row: pair(self.widths, side, Some(&row), None), weight });
        }
        // A null equals nothing, so such a row is not kept. An inner side has none.
        if self.join.is_outer[side] && key.0.values().any(|it| it.is_null()) {
            return;
        }
        match weight > 0 {
            true => self.sides[side].add(key, Kept { row, partners }),
            false => self.sides[side].retract(key, &row),
        }
    }
}

/// An event that is handled in steps. In each, all of its changes meet some of the other side's rows, so an
/// update still replaces each pair at once.
#[derive(Serialize, Deserialize)]
struct Pairing {
    key: GroupKey,
    side: usize,
    input: Vec<Counted>,
    /// The numbers of the rows that they have yet to meet.
    rest: Range<u64>,
}

struct Joining {
    pairer: Pairer,
    /// It has at most one, since events come straight from a shuffle, and its lane takes none meanwhile.
    unfinished: Unfinished<Pairing>,
}

fn emit(changes: Changes, out: &mut Out<'_, Joined>) {
    if !changes.is_empty() {
        out.emit(Either::Left(changes));
    }
}

impl Process for Joining {
    type Key = GroupKey;
    type In = Either<KeyedUpdate, KeyedUpdate>;
    type Out = Joined;

    fn on_event(&mut self, key: &GroupKey, event: Self::In, out: &mut Out<'_, Joined>) {
        assert!(!self.unfinished.has_any(), "a lane is settled before each shuffled event");
        let (side, (_, update)) = match event {
            Either::Left(changes) => (0, changes),
            Either::Right(changes) => (1, changes),
        };
        let rest = self.pairer.sides[1 - side].rows.numbers(key);
        let others = rest.end - rest.start;
        if self.unfinished.must_take(others > 1 && others * update.count() > MAX_PAIRS_AT_ONCE) {
            let mut input = Vec::new();
            update.for_each(|change| input.push((change, 0)));
            return self.unfinished.push(Pairing { key: key.clone(), side, input, rest }, out);
        }
        let mut changes = Changes::new();
        update.for_each(|change| {
            let mut counted = (change, 0);
            self.pairer.meet((key, side), &mut counted, rest.clone(), (&mut changes, out));
            self.pairer.finish((key, side), counted, &mut changes);
        });
        emit(changes, out);
    }

    fn has_unfinished(&mut self) -> bool {
        self.unfinished.has_any()
    }

    fn go_on(&mut self, out: &mut Out<'_, Joined>) {
        self.unfinished.go_on(out, |Pairing { key, side, input, rest }, out| {
            let (mut changes, mut bytes) = (Changes::new(), 0);
            while bytes < STEP_BYTES
                && let Some(number) = rest.next()
            {
                let before = changes.len();
                for counted in &mut *input {
                    self.pairer.meet(
                        (key, *side),
                        counted,
                        number..number + 1,
                        (&mut changes, out),
                    );
                }
                let bytes_of = |it: &Change| size_of_val(&it.row[..]) + text_bytes(&it.row);
                bytes += changes[before..].iter().map(bytes_of).sum::<usize>();
            }
            let is_finished = rest.start == rest.end;
            if is_finished {
                input.drain(..).for_each(|it| self.pairer.finish((key, *side), it, &mut changes));
            }
            emit(changes, out);
            is_finished
        });
    }
}
