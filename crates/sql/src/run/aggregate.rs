//! Grouping without a window. Each change of a group retracts its row, and gives the new one.

use tagline_stream::{Keyed, Out, Process, Stream, Table};

use super::conversion::{Conversion, Switch};
use super::counted_rows::CountedRows;
use super::expiry::{KeyExpiry, reached, timer_time};
use super::flow::{Change, ChangeMode, Changes, replacement};
use super::groups::{Accumulating, Group};
use super::input::{KeySplitter, KeyedUpdate};
use crate::plan::Aggregate;
use crate::value::{GroupKey, Row, Value};

pub(super) fn run(
    input: Keyed<GroupKey, KeyedUpdate>,
    mode: ChangeMode,
    aggregates: Vec<Aggregate>,
    (splitter, switch): (KeySplitter, Option<Switch>),
    name: &str,
) -> Stream<Changes> {
    input.process(|state| {
        let (accumulating, groups) =
            Accumulating::new(state, aggregates, mode.takes_retractions, mode.ttl, name);
        Grouping {
            accumulating,
            groups: groups.on_demand(),
            expiry: KeyExpiry::new(state, name, mode.ttl),
            counted: CountedRows::new(state, name, mode.ttl.filter(|_| mode.takes_retractions)),
            mode,
            key_values: Row::new(),
            splitter,
            conversion: Conversion::new(state, name, switch, mode.gives_upserts),
        }
    })
}

impl Group {
    /// Its result, if its key has these values.
    #[inline]
    fn row(&self, key_values: &[Value], aggregates: &[Aggregate]) -> Option<Row> {
        // Without GROUP BY, even no rows have a result.
        let exists = self.rows > 0 || key_values.is_empty() && !self.accumulators.is_empty();
        exists.then(|| {
            let mut row = Row::with_capacity(key_values.len() + aggregates.len());
            row.extend_from_slice(key_values);
            row.extend(self.results(aggregates));
            row
        })
    }
}

struct Grouping {
    accumulating: Accumulating,
    groups: Table<GroupKey, Group>,
    expiry: KeyExpiry<GroupKey>,
    counted: Option<CountedRows>,
    mode: ChangeMode,
    /// Those of the key that is being handled.
    key_values: Row,
    splitter: KeySplitter,
    conversion: Conversion,
}

impl Process for Grouping {
    type Key = GroupKey;
    type In = KeyedUpdate;
    type Out = Changes;

    fn prefetch(&mut self, key: &GroupKey, _: &Self::In) {
        self.groups.prefetch(key);
    }

    fn on_event(&mut self, key: &GroupKey, (_, update): Self::In, out: &mut Out<'_, Changes>) {
        let Self { accumulating, groups, expiry, counted, mode, key_values, conversion, .. } = self;
        let now = out.time();
        accumulating.expire(key, reached(out));
        if expiry.expires(key, reached(out)) {
            groups.remove(key);
            counted.iter_mut().for_each(|it| it.restart(key));
        }
        let era = conversion.era(key, || groups.get(key).is_some());
        // A key that is a record's text has left its values in the rows.
        key_values.clear();
        key_values.extend(update.first_row().values_from(accumulating.aggregates.len()));
        if key_values.is_empty() {
            key.0.unpack_into(key_values);
        }
        let mut group = groups.entry(key);
        let needs_old = !mode.gives_upserts || mode.takes_retractions;
        let old = needs_old.then(|| group.row(key_values, &accumulating.aggregates)).flatten();
        // A DISTINCT of rows that only grow gives each once, so it must not outlast the state that this has led to.
        let renews =
            expiry.is_on() && (mode.takes_retractions || !accumulating.aggregates.is_empty());
        if renews || group.rows == 0 {
            expiry.touch(key, now);
        }
        update.for_each(|change| {
            if counted.as_mut().is_none_or(|it| it.admit(key, &change, now)) {
                accumulating.add(key, &mut group, &change.row, change.weight, now);
            }
        });
        let new = group.row(key_values, &accumulating.aggregates);
        drop(group);
        conversion.forget_unless(key, || new.is_some());
        if new.is_none() {
            groups.remove(key);
        }
        let old = old.filter(|_| !mode.gives_upserts || new.is_none());
        replacement(old, new, era, renews).into_iter().for_each(|changes| out.emit(changes));
    }

    fn prefetch_timer(&mut self, key: &GroupKey) {
        self.groups.prefetch(key);
    }

    fn on_timer(&mut self, key: &GroupKey, out: &mut Out<'_, Changes>) {
        let now = timer_time(out);
        self.accumulating.expire_at_timer(key, now);
        let has_expired = self.expiry.expires_at_timer(key, now);
        self.counted.iter_mut().for_each(|it| it.expire_at_timer(key, now, has_expired));
        if has_expired {
            self.groups.remove(key);
        }
    }

    fn has_background_work(&mut self) -> bool {
        self.conversion.is_under_way()
    }

    fn do_background_work(&mut self, out: &mut Out<'_, Changes>) {
        let Some(key) = self.conversion.step(|| self.groups.keys()) else { return };
        let found = self.groups.get(&key).zip(self.splitter.values_of(&key));
        let row =
            found.and_then(|(group, values)| group.row(&values, &self.accumulating.aggregates));
        self.conversion.forget_unless(&key, || row.is_some());
        row.into_iter().for_each(|row| out.emit(vec![Change::converting(row)]));
    }
}
