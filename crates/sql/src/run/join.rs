//! Joins by equal keys: within an interval of time, or of all rows that both sides have.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use tagline_stream::{AsOf, Either, Keyed, Out, Process, Stream, Time, Unfinished, VersionedTable};

use super::conversion::{ByEra, Conversion, Era, Switch};
use super::expiry::{ExpiryNotices, RowExpiry, Ttl, reached, timer_time};
use super::flow::{Change, Changes, EXPIRED, Flow};
use super::input::{KeyedRows, KeyedUpdate, Update};
use super::join_conversion::{KeyConversion, era_told_by};
use super::kept_rows::KeptRows;
use super::pairer::{Counted, Joined, Pairer, bytes_of};
use super::rejects::Rejected;
use crate::expr::Expr;
use crate::plan::{Join, Lookup, Node};
use crate::value::{GroupKey, PackedRow, Row, Value};

/// An event that may make more pairs than this is handled in steps, between which the task can commit.
const MAX_PAIRS_AT_ONCE: u64 = 32;
/// A step ends only once its changes are so large. So an event with few partners takes effect at once, however many
/// rows it has to try.
pub(super) const STEP_BYTES: usize = 256 << 10;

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
    Lookup { is_by_arrival, is_outer, .. }: Lookup,
    condition: ByEra<Expr>,
    name: &str,
) -> Stream<Either<Row, Rejected>> {
    let as_of = if is_by_arrival { AsOf::LogOrder } else { AsOf::EventTime };
    rows.left_join_as_of(name, table, as_of).unordered().filter_map(move |((_, row), partner)| {
        let mut row = row.unpack(width);
        let split = row.len();
        if let Some(partner) = partner {
            partner.unpack_into(&mut row);
            match condition.get(Era::Current).holds(&row) {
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
    (node, &Join { is_outer, has_right_set, .. }): (&Node, &Join),
    (ttl, notices): (Ttl, ExpiryNotices),
    (condition, switch): (ByEra<Expr>, Option<Switch>),
    name: &str,
) -> Stream<Joined> {
    let widths = [0, 1].map(|side| node.inputs[side].width - node.keys);
    let retracts = [0, 1].map(|side| node.inputs[side].is_updating());
    left.connect(right).process(|state| {
        state.divide_by_key();
        let names = ["left", "right"].map(|side| format!("{name} {side}"));
        let sides =
            [0, 1].map(|side| KeptRows::new(state, &names[side], retracts[side] || ttl.is_some()));
        Joining {
            pairer: Pairer {
                is_outer,
                condition,
                sides,
                widths,
                has_expiring_set: has_right_set && ttl.is_some(),
                era: Era::Current,
            },
            keys: node.keys,
            retracts,
            has_growing_set: has_right_set && !retracts[1],
            expiry: RowExpiry::new(state, name, ttl),
            notices,
            unfinished: state.unfinished(&names[0]),
            converting: switch.is_some().then(|| state.unfinished(&names[0])),
            conversion: Conversion::new(state, &names[0], switch, false),
        }
    })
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
    /// How many values a key has, and whether each side may retract rows.
    keys: usize,
    retracts: [bool; 2],
    has_growing_set: bool,
    /// Each row comes with its side.
    expiry: RowExpiry<GroupKey, (usize, PackedRow)>,
    notices: ExpiryNotices,
    /// It has at most one event, since those come straight from a shuffle, and its lane takes none meanwhile. Rows that
    /// have expired may come before that.
    unfinished: Unfinished<Pairing>,
    converting: Option<Unfinished<KeyConversion>>,
    conversion: Conversion,
}

fn emit(changes: Changes, out: &mut Out<'_, Joined>) {
    if !changes.is_empty() {
        out.emit(Either::Left(changes));
    }
}

impl Joining {
    fn forget(
        &mut self,
        key: &GroupKey,
        expired: Vec<((usize, PackedRow), usize)>,
        out: &mut Out<'_, Joined>,
    ) {
        for ((side, row), count) in expired {
            // A left row can still retract its pair with a set.
            if !self.notices.are_given() || side == 1 && self.pairer.has_expiring_set {
                (0..count).for_each(|_| _ = self.pairer.sides[side].retract(key, &row));
                continue;
            }
            for done in (0..count).step_by(MAX_PAIRS_AT_ONCE as usize) {
                let copies = (count - done).min(MAX_PAIRS_AT_ONCE as usize);
                let changes = vec![Change::new(row.clone(), EXPIRED); copies];
                self.take(key, side, Update::Changes(changes), out);
            }
        }
    }

    /// Pairs an update with the other side's rows, at once or in steps.
    #[inline]
    fn take(&mut self, key: &GroupKey, side: usize, update: Update, out: &mut Out<'_, Joined>) {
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
        self.conversion.forget_unless(key, || self.pairer.has_rows(key));
        emit(changes, out);
    }

    /// What is left of an update without the retractions of rows that have expired, and without right rows that
    /// it only renews. A pair lasts no longer than its left row, so it is enough that this gives it again.
    #[inline]
    fn admit(&mut self, key: &GroupKey, side: usize, update: Update, now: Time) -> Option<Update> {
        let is_repeat =
            self.has_growing_set && side == 1 && !self.pairer.sides[1].rows.numbers(key).is_empty();
        if !is_repeat && (!self.expiry.is_on() || key.has_null()) {
            return Some(update);
        }
        let is_only_in_pairs = side == 1 && !self.pairer.is_outer[1];
        let mut admit =
            |row: &PackedRow, weight| self.expiry.admit(key, || (side, row.clone()), weight, now);
        match update {
            Update::Insert(row) => {
                (admit(&row, (!is_repeat).into()) && !is_repeat).then_some(Update::Insert(row))
            }
            Update::Changes(mut changes) => {
                if is_only_in_pairs
                    && let [old, new] = &changes[..]
                    && (old.weight, new.weight, &old.row) == (-1, 1, &new.row)
                    && admit(&new.row, 0)
                {
                    return None;
                }
                changes.retain(|it| admit(&it.row, it.weight));
                Some(Update::Changes(changes))
            }
        }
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
        let expired = self.expiry.expire(key, reached(out));
        self.forget(key, expired, out);
        let Some(update) = self.admit(key, side, update, out.time()) else { return };
        self.pairer.era = match self.converting.is_some() && key.has_null() {
            true if self.retracts[side] => era_told_by(key, self.keys),
            true => Era::Current,
            false => self.conversion.era(key, || self.pairer.has_rows(key)),
        };
        self.take(key, side, update, out);
    }

    fn on_timer(&mut self, key: &GroupKey, out: &mut Out<'_, Joined>) {
        let expired = self.expiry.expire_at_timer(key, timer_time(out));
        self.forget(key, expired, out);
    }

    fn has_background_work(&mut self) -> bool {
        self.conversion.is_under_way()
    }

    fn do_background_work(&mut self, out: &mut Out<'_, Joined>) {
        let keys = || {
            let [left, right] = self.pairer.sides.each_ref().map(|it| it.rows.keys());
            Box::new(left.chain(right)) as _
        };
        let Some(key) = self.conversion.step(keys) else { return };
        self.conversion.forget_unless(&key, || self.pairer.has_rows(&key));
        let mut work = KeyConversion { key, done: 0 };
        if !work.go_on(&mut self.pairer, out) {
            self.converting.as_mut().expect("it has anything to convert").push(work, out);
        }
    }

    fn has_unfinished(&mut self) -> bool {
        self.unfinished.has_any() || self.converting.as_mut().is_some_and(Unfinished::has_any)
    }

    fn go_on(&mut self, out: &mut Out<'_, Joined>) {
        if let Some(converting) = &mut self.converting
            && converting.has_any()
        {
            return converting.go_on(out, |work, out| work.go_on(&mut self.pairer, out));
        }
        self.unfinished.go_on(out, |Pairing { key, side, input, rest }, out| {
            self.pairer.era = self.conversion.era(key, || true);
            // Rows may have expired since it was added. Each that goes frees its side's first number.
            let kept = self.pairer.sides[1 - *side].rows.numbers(key);
            *rest = if kept.is_empty() { kept } else { rest.start.max(kept.start)..rest.end };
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
                bytes += changes[before..].iter().map(bytes_of).sum::<usize>();
            }
            let is_finished = rest.start == rest.end;
            if is_finished {
                input.drain(..).for_each(|it| self.pairer.finish((key, *side), it, &mut changes));
                self.conversion.forget_unless(key, || self.pairer.has_rows(key));
            }
            emit(changes, out);
            is_finished
        });
    }
}
