//! The two common joins. Both are [`Process`]es.

use std::cell::Cell;
use std::iter::successors;
use std::marker::PhantomData;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tagline_state::schema::codec::Form;
use tagline_state::{Data, ExpiringLists, Grace, Key, Moment, Table, Time};

use crate::api::{Either, Keyed, Out, Process, State, Stream, Timers, Unfinished};
use crate::watermark::{Watermark, floor};

const BUCKETS_PER_INTERVAL: Time = 4;
/// Under a much longer grace, events go to an archive once they have been held for this much of it.
const INDEXED_GRACE_MS: Time = 3_600_000;
/// An event with more candidates than this is paired in steps, between which the task can commit.
const MAX_CANDIDATES_AT_ONCE: u64 = 256;
const CANDIDATES_PER_STEP: u64 = 16;
/// So is the rest of an event's candidates, once its pairs take this much.
const MAX_BYTES_AT_ONCE: usize = 256 << 10;
/// If a candidate is only in the log, so many are fetched together.
const CANDIDATES_PER_FETCH: u64 = 8 << 10;

impl<K: Key, L: Data + Clone> Keyed<K, L> {
    /// Every pair of events with the same key for which the right one's time, less the left
    /// one's, is `within` this many milliseconds. Either may come first. A pair has the later of
    /// the two times.
    ///
    /// A pair is missed only if the watermark had passed its second event for longer than the job's
    /// [grace](crate::api::Job::grace), and its first was logged longer ago than the grace and the interval
    /// together. So no producer's clock or delay costs another its pairs. For up to the job's
    /// [horizon](crate::api::Job::horizon), an event is also kept until a whole grace has passed in which no event
    /// arrived that is as early as its partners.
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
        left.connect(right).process_in_any_order(|state| {
            let sides = Sides {
                lefts: Buckets::new(state, &format!("{name} left"), width, most, &grace),
                rights: Buckets::new(
                    state,
                    &format!("{name} right"),
                    width,
                    least.saturating_neg(),
                    &grace,
                ),
                within,
            };
            state.wait_for_older_events();
            IntervalJoin {
                sides,
                _expiries: state.timers(&format!("{name} expiries")),
                unfinished: state.unfinished(&format!("{name} expiries")),
                moment: state.moment.clone(),
            }
        })
    }
}

/// An event, and the watermark that its partition had before it. The join's own is no further
/// when the event arrives.
type Stamped<T> = (T, Time);

impl<K: Key, L: Data> Keyed<K, L> {
    fn stamped(self, clock: &Watermark) -> Keyed<K, Stamped<L>> {
        self.stream.graph.borrow_mut().read_stamps(clock);
        let Self { stream, key_of, shuffle, .. } = self;
        let next = stream.sibling();
        let (outlet, present) = (next.outlet.clone(), clock.clone());
        stream.outlet.pass_scouted(move |run, batch| {
            let batch = run.filter_map(batch, |row| Some((row.event, present.get())));
            outlet.push_batch(run, batch);
        });
        let (outlet, clock) = (next.outlet.clone(), clock.clone());
        stream
            .outlet
            .attach_in_order(move |step, event| outlet.push(step, (event, step.stamp(&clock))));
        let key_of = Rc::new(move |event: &Stamped<L>| key_of(&event.0));
        Keyed { stream: next, key_of, shuffle, sides: None }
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

/// The events that one may pair with: the start of each stretch of time that has any, and their numbers there.
type Candidates = SmallVec<[(Time, Range<u64>); BUCKETS_PER_INTERVAL as usize + 1]>;

fn are_many(candidates: &Candidates) -> bool {
    candidates.iter().map(|(_, it)| it.end - it.start).sum::<u64>() > MAX_CANDIDATES_AT_ONCE
}

/// An event that is being paired in steps.
#[derive(Serialize, Deserialize)]
struct Pairing<K> {
    key: K,
    is_left: bool,
    /// As its side stores it. The side may have let it go already.
    event: (Form, Bytes),
    rest: Candidates,
}

impl<K> Pairing<K> {
    /// Up to so many of the first candidates that are left, all of one stretch.
    fn next(&self, most: u64) -> Candidates {
        let first = self.rest.iter().take(1);
        first.map(|(start, it)| (*start, it.start..it.end.min(it.start + most))).collect()
    }

    /// Notes that a step was given these first candidates, and has left some of them.
    fn note_step(&mut self, given: &Candidates, left: &Candidates) {
        for (rest, given) in self.rest.iter_mut().zip(given) {
            rest.1.start = left.first().map_or(given.1.end, |it| it.1.start);
        }
        self.rest.retain(|(_, numbers)| !numbers.is_empty());
    }
}

fn size_bytes(event: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(event).unwrap_or(0)
}

/// A key, some of its candidates, and after how many bytes of pairs the rest are to be left.
type Portion<'a, K> = (&'a K, Candidates, usize);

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
        events.arenas().into_iter().for_each(|it| state.add_archive(it, INDEXED_GRACE_MS));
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

    /// The candidates of an event that has this stamp, and whose partners have these times.
    fn candidates(&mut self, key: &K, times: &RangeInclusive<Time>, stamp: Time) -> Candidates {
        let mut candidates = Candidates::new();
        for start in self.starts(times) {
            if self.grace.get() > 0 || self.expiry(start) > stamp {
                let numbers = self.events.numbers(&(key.clone(), start), self.expiry(start));
                candidates.extend((!numbers.is_empty()).then_some((start, numbers)));
            }
        }
        candidates
    }

    /// Visits the partners among the candidates of an event that has this stamp and expiry.
    ///
    /// With no grace, those are only the ones for which neither of the two could have been let go before
    /// the other came. So even then the order in which they came does not matter.
    ///
    /// `visit` gives each pair's size. This gives the candidates that are left.
    fn visit(
        &mut self,
        (key, mut candidates, most_bytes): Portion<'_, K>,
        times: RangeInclusive<Time>,
        (stamp, expiry): (Time, Time),
        mut visit: impl FnMut(Time, &T, Time) -> usize,
    ) -> Candidates {
        let (has_grace, mut bytes) = (self.grace.get() > 0, 0);
        candidates.retain(|(start, numbers)| {
            let (list, list_expiry) = ((key.clone(), *start), self.expiry(*start));
            while bytes < most_bytes
                && let Some(number) = numbers.next()
            {
                self.events.visit((&list, number), list_expiry, |(time, (event, its_stamp))| {
                    if times.contains(time) && (has_grace || *its_stamp < expiry) {
                        bytes += visit(*time, event, stamp.max(*its_stamp));
                    }
                });
            }
            numbers.start < numbers.end
        });
        candidates
    }

    fn encode(&self, event: &(Time, Stamped<T>)) -> (Form, Bytes) {
        let (codec, mut bytes) = (self.events.codec(), Vec::new());
        codec.put(&mut bytes, event);
        (codec.form(), bytes.into())
    }

    fn decode(&self, (form, bytes): &(Form, Bytes)) -> Stamped<T> {
        self.events.codec().recall::<(Time, Stamped<T>)>(*form, bytes).1
    }

    /// Whether events with this time or a later one may be in an archive.
    #[inline]
    fn may_have_archived(&self, time: Time) -> bool {
        self.expiry(time) <= self.events.latest_archived()
    }

    fn prefetch_keep(&mut self, key: &K, time: Time) {
        self.events.prefetch_push(&(key.clone(), floor(time, self.width)), self.expiry(time));
    }

    /// Gives the [candidates](Buckets::candidates), or else asks for what is needed to know them.
    fn prefetch_candidates(
        &mut self,
        key: &K,
        times: RangeInclusive<Time>,
        stamp: Time,
    ) -> Option<Candidates> {
        let starts = self.starts(&times);
        let missing =
            starts.filter(|&it| !self.events.prefetch_numbers(&(key.clone(), it), self.expiry(it)));
        (missing.count() == 0).then(|| self.candidates(key, &times, stamp))
    }

    /// Asks for those that are only in the log, and says whether all are here.
    fn prefetch_visit(&mut self, key: &K, candidates: Candidates) -> bool {
        candidates.into_iter().fold(true, |are_here, (start, numbers)| {
            self.events.prefetch_items(&(key.clone(), start), self.expiry(start), numbers)
                && are_here
        })
    }

    /// Gives an expiry to the key's latest stretch that no event at or after `watermark` can pair with.
    fn set_expiry(&mut self, key: &K, watermark: Time) {
        let within = watermark.saturating_sub(self.reach).saturating_sub(self.width);
        self.events.set_expiry(&(key.clone(), floor(within, self.width)), self.expiry(within));
    }
}

struct IntervalJoin<K, L, R> {
    sides: Sides<K, L, R>,
    /// Only state of format 18 has any. Its events have no expiry until their timer fires.
    _expiries: Timers<K>,
    unfinished: Unfinished<Pairing<K>>,
    moment: Rc<Cell<Moment>>,
}

struct Sides<K, L, R> {
    lefts: Buckets<K, L>,
    rights: Buckets<K, R>,
    within: RangeInclusive<Time>,
}

impl<K: Key, L: Data + Clone, R: Data + Clone> Sides<K, L, R> {
    fn pair_left(
        &mut self,
        with: Portion<'_, K>,
        left: &Stamped<L>,
        out: &mut Out<'_, (L, R)>,
    ) -> Candidates {
        let time = out.time();
        let (times, expiry) = (self.right_times(time), self.lefts.expiry(time));
        self.rights.visit(with, times, (left.1, expiry), |at, right, stamp| {
            out.emit_stamped(time.max(at), stamp, (left.0.clone(), right.clone()));
            size_bytes(&(&left.0, right))
        })
    }

    fn pair_right(
        &mut self,
        with: Portion<'_, K>,
        right: &Stamped<R>,
        out: &mut Out<'_, (L, R)>,
    ) -> Candidates {
        let time = out.time();
        let (times, expiry) = (self.left_times(time), self.rights.expiry(time));
        self.lefts.visit(with, times, (right.1, expiry), |at, left, stamp| {
            out.emit_stamped(time.max(at), stamp, (left.clone(), right.0.clone()));
            size_bytes(&(left, &right.0))
        })
    }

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
        let most_bytes =
            if self.unfinished.must_take(true) { MAX_BYTES_AT_ONCE } else { usize::MAX };
        match event {
            Either::Left(left) => {
                let mut rest =
                    self.sides.rights.candidates(key, &self.sides.right_times(time), left.1);
                if !self.unfinished.must_take(are_many(&rest)) {
                    rest = self.sides.pair_left((key, rest, most_bytes), &left, out);
                }
                if !rest.is_empty() {
                    let event = self.sides.lefts.encode(&(time, left.clone()));
                    self.unfinished
                        .push(Pairing { key: key.clone(), is_left: true, event, rest }, out);
                }
                self.sides.lefts.keep(key, time, left);
            }
            Either::Right(right) => {
                let mut rest =
                    self.sides.lefts.candidates(key, &self.sides.left_times(time), right.1);
                if !self.unfinished.must_take(are_many(&rest)) {
                    rest = self.sides.pair_right((key, rest, most_bytes), &right, out);
                }
                if !rest.is_empty() {
                    let event = self.sides.rights.encode(&(time, right.clone()));
                    self.unfinished
                        .push(Pairing { key: key.clone(), is_left: false, event, rest }, out);
                }
                self.sides.rights.keep(key, time, right);
            }
        }
    }

    fn prefetch(&mut self, key: &K, event: &Self::In) {
        let time = self.moment.get().time;
        match event {
            Either::Left((_, stamp)) => {
                let all = self.sides.rights.prefetch_candidates(
                    key,
                    self.sides.right_times(time),
                    *stamp,
                );
                let at_once = all.filter(|it| !self.unfinished.must_take(are_many(it)));
                self.sides.rights.prefetch_visit(key, at_once.unwrap_or_default());
                self.sides.lefts.prefetch_keep(key, time);
            }
            Either::Right((_, stamp)) => {
                let all =
                    self.sides.lefts.prefetch_candidates(key, self.sides.left_times(time), *stamp);
                let at_once = all.filter(|it| !self.unfinished.must_take(are_many(it)));
                self.sides.lefts.prefetch_visit(key, at_once.unwrap_or_default());
                self.sides.rights.prefetch_keep(key, time);
            }
        }
    }

    fn prefetch_archived(&mut self, key: &K, event: &Self::In, time: Time) {
        let Sides { lefts, rights, .. } = &self.sides;
        let is_old = match event {
            Either::Left(_) => {
                lefts.may_have_archived(time)
                    || rights.may_have_archived(*self.sides.right_times(time).start())
            }
            Either::Right(_) => {
                rights.may_have_archived(time)
                    || lefts.may_have_archived(*self.sides.left_times(time).start())
            }
        };
        if is_old {
            self.prefetch(key, event);
        }
    }

    fn has_unfinished(&mut self) -> bool {
        self.unfinished.has_any()
    }

    fn prefetch_unfinished(&mut self) {
        self.unfinished.inspect(|pairing| {
            let mut prefetch = |count| match pairing.is_left {
                true => self.sides.rights.prefetch_visit(&pairing.key, pairing.next(count)),
                false => self.sides.lefts.prefetch_visit(&pairing.key, pairing.next(count)),
            };
            if !prefetch(CANDIDATES_PER_STEP) {
                prefetch(CANDIDATES_PER_FETCH);
            }
        });
    }

    fn go_on(&mut self, out: &mut Out<'_, Self::Out>) {
        self.unfinished.go_on(out, |pairing, out| {
            let next = pairing.next(CANDIDATES_PER_STEP);
            let (sides, Pairing { key, event, .. }) = (&mut self.sides, &*pairing);
            let portion = (key, next.clone(), MAX_BYTES_AT_ONCE);
            let left = match pairing.is_left {
                true => sides.pair_left(portion, &sides.lefts.decode(event), out),
                false => sides.pair_right(portion, &sides.rights.decode(event), out),
            };
            pairing.note_step(&next, &left);
            pairing.rest.is_empty()
        });
    }

    fn on_timer(&mut self, key: &K, out: &mut Out<'_, Self::Out>) {
        self.sides.lefts.set_expiry(key, out.time() + 1);
        self.sides.rights.set_expiry(key, out.time() + 1);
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
