//! Each key's first rows by some order, which also deduplicates.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use tagline_stream::{Out, Process, SortedLists, Stream, Timers};

use super::flow::{Change, Changes, Flow, KeyedChanges};
use crate::plan::{SortKey, TopN};
use crate::value::{GroupKey, Row, Value};

pub(super) fn run(input: Flow, keys: usize, top: TopN, name: &str) -> Stream<Changes> {
    let has_retractions = input.is_updating();
    input.keyed(keys).process(|state| {
        state.divide_by_key();
        Ranking {
            rows: state.sorted_lists(name),
            closings: top.closes.map(|_| state.timers(&format!("{name} closings"))),
            top,
            has_retractions,
        }
    })
}

struct Ranking {
    top: TopN,
    /// With retractions it has all rows, and otherwise only the first.
    rows: SortedLists<GroupKey, Row>,
    has_retractions: bool,
    closings: Option<Timers<GroupKey>>,
}

fn compare(order: &[SortKey], one: &Row, other: &Row) -> Ordering {
    let by = |key: &SortKey| {
        let (one, other) = (&one[key.column], &other[key.column]);
        let is_reversed =
            if one.is_null() || other.is_null() { !key.are_nulls_first } else { key.is_descending };
        if is_reversed { other.cmp(one) } else { one.cmp(other) }
    };
    order.iter().map(by).find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
}

impl Ranking {
    /// Emits the changes that turn the `old` first rows into the `new` ones.
    fn emit(&self, old: Vec<Row>, new: Vec<Row>, out: &mut Out<'_, Changes>) {
        let mut weights = BTreeMap::<Row, i64>::new();
        for (rows, weight) in [(old, -1), (new, 1)] {
            for (mut row, number) in rows.into_iter().zip(1..) {
                row.push(if self.top.has_numbers { Value::Integer(number) } else { Value::Null });
                *weights.entry(row).or_default() += weight;
            }
        }
        let copies = |(row, sum): (Row, i64)| {
            std::iter::repeat_n(
                Change { row, weight: sum.signum() as i8 },
                sum.unsigned_abs() as usize,
            )
        };
        let mut changes = Changes::from_iter(weights.into_iter().flat_map(copies));
        changes.sort_by(|one, other| {
            (one.weight, one.row.last()).cmp(&(other.weight, other.row.last()))
        });
        if !changes.is_empty() {
            out.emit(changes);
        }
    }
}

impl Process for Ranking {
    type Key = GroupKey;
    type In = KeyedChanges;
    type Out = Changes;

    fn on_event(&mut self, key: &GroupKey, (_, changes): Self::In, out: &mut Out<'_, Changes>) {
        let TopN { ref order, is_newest_first, limit, closes, .. } = self.top;
        let old = self.rows.first(key, limit);
        let mut is_changed = false;
        let precedes = |it: &Row, new: &Row| match compare(order, it, new) {
            Ordering::Equal => !is_newest_first,
            unequal => unequal.is_lt(),
        };
        for change in changes {
            if self.has_retractions {
                change.apply(&mut self.rows, key, |one, other| {
                    compare(order, one, other).then_with(|| one.cmp(other))
                });
            } else if !self.rows.insert_among_first(key, limit, change.row, precedes) {
                continue;
            }
            is_changed = true;
        }
        if let Some(((at, delay_ms), closings)) = closes.zip(self.closings.as_mut()) {
            let Value::Integer(time) = key.0[at] else {
                unreachable!("a row's time is never null")
            };
            closings.set(key, time.saturating_add(delay_ms));
        } else if is_changed {
            let new = self.rows.first(key, limit);
            self.emit(old, new, out);
        }
    }

    fn on_timer(&mut self, key: &GroupKey, out: &mut Out<'_, Changes>) {
        let rows = self.rows.first(key, self.top.limit);
        rows.iter().for_each(|_| _ = self.rows.pop(key));
        self.emit(Vec::new(), rows, out);
    }
}
