//! The two common joins. Both are ordinary [`Process`]es, and a model for writing others.

use std::marker::PhantomData;
use std::ops::RangeInclusive;

use crate::{Data, Either, Key, Keyed, Out, Process, Stream, Table, Time, Timers};

impl<K: Key, L: Data + Clone> Keyed<K, L> {
    /// Every pair of events with the same key for which the right one's time, less the left
    /// one's, is `within` this many milliseconds. Either may come first. A pair has the later of
    /// the two times, and is missed only if one of its events is behind the watermark.
    pub fn interval_join<R: Data + Clone>(
        self,
        name: &str,
        right: Keyed<K, R>,
        within: RangeInclusive<Time>,
    ) -> Stream<(L, R)> {
        self.connect(right).process(|state| IntervalJoin {
            lefts: state.table(&format!("{name} left")),
            rights: state.table(&format!("{name} right")),
            expiries: state.timers(&format!("{name} expiries")),
            within,
        })
    }
}

impl<K: Key, L: Data> Keyed<K, L> {
    /// Each event with the latest `row` of its key, if there has been one.
    ///
    /// "Latest" is in the order in which the task reads the two. Unless one of them runs
    /// [ahead](Keyed::ahead), that is the order in which they were committed to the shuffle.
    pub fn table_join<R: Data + Clone>(
        self,
        name: &str,
        rows: Keyed<K, R>,
    ) -> Stream<(L, Option<R>)> {
        self.connect(rows)
            .process(|state| TableJoin { rows: state.table(name), events: PhantomData })
    }
}

struct IntervalJoin<K, L, R> {
    lefts: Table<K, Vec<(Time, L)>>,
    rights: Table<K, Vec<(Time, R)>>,
    expiries: Timers<K>,
    within: RangeInclusive<Time>,
}

impl<K: Key, L: Data + Clone, R: Data + Clone> Process for IntervalJoin<K, L, R> {
    type Key = K;
    type In = Either<L, R>;
    type Out = (L, R);

    fn on_event(&mut self, key: &K, event: Self::In, out: &mut Out<'_, Self::Out>) {
        let time = out.time();
        let mut pair = |(left_time, left): (Time, &L), (right_time, right): (Time, &R)| {
            if self.within.contains(&right_time.saturating_sub(left_time)) {
                out.emit_at(left_time.max(right_time), (left.clone(), right.clone()));
            }
        };
        let last_partner = match event {
            Either::Left(left) => {
                if let Some(rights) = self.rights.get(key) {
                    rights.iter().for_each(|(at, right)| pair((time, &left), (*at, right)));
                }
                self.lefts.entry(key).push((time, left));
                time.saturating_add(*self.within.end())
            }
            Either::Right(right) => {
                if let Some(lefts) = self.lefts.get(key) {
                    lefts.iter().for_each(|(at, left)| pair((*at, left), (time, &right)));
                }
                self.rights.entry(key).push((time, right));
                time.saturating_sub(*self.within.start())
            }
        };
        self.expiries.set(key, last_partner.saturating_add(1));
    }

    fn on_timer(&mut self, key: &K, out: &mut Out<'_, Self::Out>) {
        forget(&mut self.lefts, key, out.time().saturating_sub(*self.within.end()));
        forget(&mut self.rights, key, out.time().saturating_add(*self.within.start()));
    }
}

fn forget<K: Key, T: Data>(events: &mut Table<K, Vec<(Time, T)>>, key: &K, through: Time) {
    let Some(mut kept) = events.get_mut(key) else { return };
    kept.retain(|&(time, _)| time > through);
    if kept.is_empty() {
        drop(kept);
        events.remove(key);
    }
}

struct TableJoin<K, L, R> {
    rows: Table<K, R>,
    events: PhantomData<L>,
}

impl<K: Key, L: 'static, R: Data + Clone> Process for TableJoin<K, L, R> {
    type Key = K;
    type In = Either<L, R>;
    type Out = (L, Option<R>);

    fn on_event(&mut self, key: &K, event: Self::In, out: &mut Out<'_, Self::Out>) {
        match event {
            Either::Left(event) => out.emit((event, self.rows.get(key).map(|row| row.clone()))),
            Either::Right(row) => self.rows.insert(key, row),
        }
    }
}
