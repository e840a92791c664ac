//! The two common joins. Both are [`Process`]es.

use std::cell::Cell;
use std::iter::successors;
use std::marker::PhantomData;
use std::ops::RangeInclusive;
use std::rc::Rc;

use tagline_state::{Data, ExpiringLists, Grace, Key, Moment, Table, Time};

use crate::api::{Either, Keyed, Out, Process, State, Stream, Timers};
use crate::watermark::{Watermark, floor};

const BUCKETS_PER_INTERVAL: Time = 4;

impl<K: Key, L: Data + Clone> Keyed<K, L> {
    /// Every pair of events with the same key for which the right one's time, less the left
    /// one's, is `within` this many milliseconds. Either may come first. A pair has the later of
    /// the two times.
    ///
    /// A pair is missed only if the watermark had passed its second event for longer than the job's
    /// [grace](crate::api::Job::grace), and its first was logged longer ago than the grace and the interval
    /// together. So no producer's clock or delay costs another its pairs.
    pub fn interval_join<R: Data + Clone>(
        self,
        name: &str,
        right: Keyed<K, R>,
        within: RangeInclusive<Time>,
    ) -> Stream<(L, R)> {
        let (least, most) = (*within.start(), *within.end());
        let interval = (format!("join {name:?}"), format!("within {within:?} ms"));
        self.stream.graph.borrow_mut().constants.push(interval);
        let width = most.saturating_sub(least).max(0) / BUCKETS_PER_INTERVAL + 1;
        let mut clocks = [self.stream.clock.clone(), right.stream.clock.clone()];
        if self.stream.stage == right.stream.stage {
            let both = Watermark::least(clocks.to_vec());
            self.stream.graph.borrow_mut().merges.push(both.clone());
            clocks.fill(both);
        }
        let (left, right) = (self.stamped(&clocks[0]), right.stamped(&clocks[1]));
        let grace = left.stream.graph.borrow().grace.clone();
        left.connect(right).process_in_any_order(|state| IntervalJoin {
            lefts: Buckets::new(state, &format!("{name} left"), width, most, &grace),
            rights: Buckets::new(
                state,
                &format!("{name} right"),
                width,
                least.saturating_neg(),
                &grace,
            ),
            _expiries: state.timers(&format!("{name} expiries")),
            moment: state.moment.clone(),
            within,
        })
    }
}

/// An event, and the watermark that its partition had before it. The join's own is no further
/// when the event arrives.
type Stamped<T> = (T, Time);

impl<K: Key, L: Data> Keyed<K, L> {
    fn stamped(self, clock: &Watermark) -> Keyed<K, Stamped<L>> {
        self.stream.graph.borrow_mut().read_stamps(clock);
        let Self { stream, key_of, shuffle, sides } = self;
        let next = stream.sibling();
        let (outlet, clock) = (next.outlet.clone(), clock.clone());
        stream
            .outlet
            .attach_in_order(move |step, event| outlet.push(step, (event, step.stamp(&clock))));
        let key_of = Rc::new(move |event: &Stamped<L>| key_of(&event.0));
        Keyed { stream: next, key_of, shuffle, sides }
    }

    /// Each event with the latest `row` of its key, if there has been one.
    ///
    /// "Latest" is in the order in which the task reads the two. Those of one input partition keep
    /// its order. Unless both run [ahead](Keyed::ahead), the rest come in the order in which they were
    /// committed to the shuffle.
    pub fn table_join<R: Data + Clone>(
        self,
        name: &str,
        rows: Keyed<K, R>,
    ) -> Stream<(L, Option<R>)> {
        self.connect(rows).process(|state| {
            state.divide_by_key();
            TableJoin { rows: state.table(name).on_demand(), events: PhantomData }
        })
    }
}

/// One side's events, in a list for each key and stretch of time. So however many events a key
/// has, each is logged once, and is looked at by few others than those that it pairs with.
struct Buckets<K, T> {
    /// By key, and by the start of the stretch.
    events: ExpiringLists<(K, Time), (Time, Stamped<T>)>,
    width: Time,
    /// How long after an event its last partner may be.
    reach: Time,
    grace: Grace,
}

impl<K: Key, T: Data> Buckets<K, T> {
    fn new(state: &mut State<K>, name: &str, width: Time, reach: Time, grace: &Grace) -> Self {
        let events = state.expiring_lists(name, reach.max(0));
        state.note_stamped::<(Time, T)>(name);
        state.divide_by_key();
        state.divide_by(name, |(key, _): (K, Time)| key);
        Self { events, width, reach, grace: grace.clone() }
    }

    /// The watermark from which only late events can pair with one of this time.
    fn expiry(&self, time: Time) -> Time {
        floor(time, self.width).saturating_add(self.width).saturating_add(self.reach)
    }

    fn keep(&mut self, key: &K, time: Time, event: Stamped<T>) {
        self.events.push(
            &(key.clone(), floor(time, self.width)),
            &(time, event),
            self.expiry(time),
        );
    }

    /// The starts of the stretches that have any of these times.
    fn starts(&self, times: &RangeInclusive<Time>) -> impl Iterator<Item = Time> + use<K, T> {
        let (first, last, width) = (floor(*times.start(), self.width), *times.end(), self.width);
        let next = move |start: &Time| start.checked_add(width).map(|it| floor(it, width));
        successors(Some(first), next).take_while(move |&start| start <= last)
    }

    /// Visits the partners of an event that has this stamp and expiry.
    ///
    /// With no grace, those are only the ones for which neither of the two could have been let go before
    /// the other came. So even then the order in which they came does not matter.
    fn visit(
        &mut self,
        key: &K,
        times: RangeInclusive<Time>,
        (stamp, expiry): (Time, Time),
        mut visit: impl FnMut(Time, &T, Time),
    ) {
        let has_grace = self.grace.get() > 0;
        for start in self.starts(&times) {
            if !has_grace && self.expiry(start) <= stamp {
                continue;
            }
            self.events.for_each(&(key.clone(), start), |(time, (event, its_stamp))| {
                if times.contains(time) && (has_grace || *its_stamp < expiry) {
                    visit(*time, event, stamp.max(*its_stamp));
                }
            });
        }
    }

    fn prefetch_keep(&mut self, key: &K, time: Time) {
        self.events.prefetch_push(&(key.clone(), floor(time, self.width)));
    }

    fn prefetch_visit(&mut self, key: &K, times: RangeInclusive<Time>) {
        self.starts(&times).for_each(|start| self.events.prefetch_all(&(key.clone(), start)));
    }

    /// Gives an expiry to the key's latest stretch that no event at or after `watermark` can pair with.
    fn set_expiry(&mut self, key: &K, watermark: Time) {
        let within = watermark.saturating_sub(self.reach).saturating_sub(self.width);
        self.events.set_expiry(&(key.clone(), floor(within, self.width)), self.expiry(within));
    }
}

struct IntervalJoin<K, L, R> {
    lefts: Buckets<K, L>,
    rights: Buckets<K, R>,
    /// Only state of format 18 has any. Its events have no expiry until their timer fires.
    _expiries: Timers<K>,
    moment: Rc<Cell<Moment>>,
    within: RangeInclusive<Time>,
}

impl<K, L, R> IntervalJoin<K, L, R> {
    /// The times of the partners of a left event.
    fn right_times(&self, time: Time) -> RangeInclusive<Time> {
        time.saturating_add(*self.within.start())..=time.saturating_add(*self.within.end())
    }

    fn left_times(&self, time: Time) -> RangeInclusive<Time> {
        time.saturating_sub(*self.within.end())..=time.saturating_sub(*self.within.start())
    }
}

impl<K: Key, L: Data + Clone, R: Data + Clone> Process for IntervalJoin<K, L, R> {
    type Key = K;
    type In = Either<Stamped<L>, Stamped<R>>;
    type Out = (L, R);

    fn on_event(&mut self, key: &K, event: Self::In, out: &mut Out<'_, Self::Out>) {
        let time = out.time();
        let mut pair = |at: Time, left: &L, right: &R, stamp: Time| {
            out.emit_stamped(time.max(at), stamp, (left.clone(), right.clone()));
        };
        match event {
            Either::Left(left) => {
                let times = self.right_times(time);
                let expiry = self.lefts.expiry(time);
                self.rights.visit(key, times, (left.1, expiry), |at, it, stamp| {
                    pair(at, &left.0, it, stamp)
                });
                self.lefts.keep(key, time, left);
            }
            Either::Right(right) => {
                let times = self.left_times(time);
                let expiry = self.rights.expiry(time);
                self.lefts.visit(key, times, (right.1, expiry), |at, it, stamp| {
                    pair(at, it, &right.0, stamp)
                });
                self.rights.keep(key, time, right);
            }
        }
    }

    fn prefetch(&mut self, key: &K, event: &Self::In) {
        let time = self.moment.get().time;
        match event {
            Either::Left(_) => {
                self.rights.prefetch_visit(key, self.right_times(time));
                self.lefts.prefetch_keep(key, time);
            }
            Either::Right(_) => {
                self.lefts.prefetch_visit(key, self.left_times(time));
                self.rights.prefetch_keep(key, time);
            }
        }
    }

    fn on_timer(&mut self, key: &K, out: &mut Out<'_, Self::Out>) {
        self.lefts.set_expiry(key, out.time() + 1);
        self.rights.set_expiry(key, out.time() + 1);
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

    fn prefetch(&mut self, key: &K, _: &Self::In) {
        self.rows.prefetch(key);
    }
}
