//! Joining each event to the version of a table's row that held at its time.
//!
//! An event sees exactly the versions that come before its *horizon* in the log's total order. That is its own
//! position, plus the table's wait. It stays in a [`DelayLine`] until all of those have arrived, and any later
//! ones that have arrived too are hidden from it. So neither side's backlog changes a result.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tagline_state::{Data, Grace, Key, Queues, Time};

use super::delay_line::DelayLine;
use super::late_events::first_free;
use crate::api::{AgedTimers, Birth, Either, Keyed, Out, Process, Stream, VersionedTable};
use crate::graph::{Downstream, InputGroup};
use crate::watermark::Watermark;

/// Which version of its row an event is [joined](Keyed::join_as_of) to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AsOf {
    /// The one with the greatest time that is not after the event's. Of several, the last in the log.
    EventTime,
    /// The last one before the event in the log, whatever their times.
    LogOrder,
}

impl<K: Key, L: Data + Clone> Keyed<K, L> {
    /// Each event with the row that its key had at the time. An event that finds none is dropped.
    /// See [`Keyed::left_join_as_of`].
    pub fn join_as_of<R: Data + Clone>(
        self,
        name: &str,
        table: VersionedTable<K, R>,
        as_of: AsOf,
    ) -> Stream<(L, R)> {
        self.left_join_as_of(name, table, as_of).filter_map(|(event, row)| Some((event, row?)))
    }

    /// Each event with the row that its key had at the time, unless there was none or it had been deleted.
    /// Events keep their times, their order and their watermark.
    ///
    /// An event chooses among the versions that were logged before it, or within the table's
    /// [wait](crate::TableSource::wait_for_versions) after it, however far each stream has been read. A version
    /// is let go once the watermark is the job's [grace](crate::Job::grace) beyond the time of the next, and that
    /// was logged longer ago than the grace. An event that comes later still may find no row.
    pub fn left_join_as_of<R: Data + Clone>(
        self,
        name: &str,
        table: VersionedTable<K, R>,
        as_of: AsOf,
    ) -> Stream<(L, Option<R>)> {
        let Self { stream, key_of, .. } = self;
        let (graph, stage, event_key) = (stream.graph.clone(), stream.stage + 1, key_of.clone());
        graph.borrow_mut().constants.push((format!("join {name:?}"), format!("as of {as_of:?}")));
        // The two shuffles form no group, so that no version waits in a sorter for the events' watermark.
        let events = stream.shuffle_by(stage, InputGroup::Ahead, move |event| event_key(event));
        let versions = table.versions.shuffle_by(stage, InputGroup::Ahead, |it| it.0.clone());
        events.clock.demand_positions();
        versions.clock.demand_positions();
        versions.clock.demand(1);

        let output = Watermark::behind(vec![events.clock.clone()]);
        let both: Stream<Input<K, L, R>> = Stream { clock: output.clone(), ..events.sibling() };
        let (delayed, outlet) = (Downstream::new(), both.outlet.clone());
        delayed.attach(move |step, event| outlet.push(step, Either::Left(event)));
        let outlet = both.outlet.clone();
        versions.outlet.attach(move |step, (key, row)| {
            let record = step.origin.and_then(|it| it.record).expect("a version is a record");
            let version = Version {
                time: if as_of == AsOf::EventTime { step.time } else { Time::MIN },
                position: step.position(),
                record: (record.partition, record.offset),
                birth: Birth(step.birth()),
                row,
            };
            outlet.push(step, Either::Right((key, version)));
        });

        let has_untimed_deletions = table.has_untimed_deletions && as_of == AsOf::EventTime;
        let event_key = key_of.clone();
        let keyed = both.key_by(move |it| match it {
            Either::Left((event, _)) => event_key(event),
            Either::Right((key, _)) => key.clone(),
        });
        keyed.still_partitioned().process_in_any_order(|state| {
            state.divide_by_key();
            let place = graph.borrow().stores.len();
            let line = Rc::new(DelayLine {
                queue: RefCell::new(state.queues(&format!("{name} waiting events"))),
                key_of,
                wait_ns: Time::try_from(table.wait.as_nanos()).unwrap_or(Time::MAX),
                frontier: versions.clock,
                input: events.clock,
                output,
                outlet: delayed,
            });
            let (entrance, timers) = (line.clone(), state.timers(&format!("{name} expiries")));
            events.outlet.attach_in_order(move |step, event| entrance.push(step, event));
            let expiries = state.aged_timers(&format!("{name} young expiries"), timers);
            let (versions, graph) = (state.queues(name), &mut *graph.borrow_mut());
            line.clone().add_to(graph, stage, place);
            AsOfJoin { versions, expiries, line, grace: graph.grace.clone(), has_untimed_deletions }
        })
    }
}

/// An event with its horizon, or a key's new version.
type Input<K, L, R> = Either<(L, Time), (K, Version<R>)>;

#[derive(Clone, Serialize, Deserialize)]
struct Version<R> {
    /// From when it holds. As of the log's order, that is always.
    time: Time,
    position: Time,
    /// Its partition and offset.
    record: (u32, u64),
    birth: Birth,
    row: Option<R>,
}

type LogPlace = (Time, (u32, u64));

impl<R> Version<R> {
    fn log_place(&self) -> LogPlace {
        (self.position, self.record)
    }

    fn rank(&self) -> (Time, LogPlace) {
        (self.time, self.log_place())
    }
}

struct AsOfJoin<K, L, R> {
    /// Each key's, by rank.
    versions: Queues<K, Version<R>>,
    expiries: AgedTimers<K>,
    line: Rc<DelayLine<K, L>>,
    grace: Grace,
    /// Whether a deletion spares a row that was logged after it.
    has_untimed_deletions: bool,
}

impl<K: Key, L: Data + Clone, R: Data + Clone> AsOfJoin<K, L, R> {
    fn read<U>(&mut self, key: &K, number: u64, read: impl FnOnce(&Version<R>) -> U) -> U {
        read(&self.versions.get(key, number).expect("the number is a version's"))
    }

    fn find(&mut self, key: &K, time: Time, horizon: Time) -> Option<R> {
        let (mut numbers, mut last_deletion) = (self.versions.numbers(key), None);
        loop {
            numbers.end = self.last_visible(key, numbers.clone(), time, horizon)?;
            let (place, row) =
                self.read(key, numbers.end, |it| (Some(it.log_place()), it.row.clone()));
            if row.is_some() || !self.has_untimed_deletions {
                return row.filter(|_| place > last_deletion);
            }
            last_deletion = last_deletion.max(place);
        }
    }

    /// The last of these versions that is neither after this time nor beyond the horizon.
    fn last_visible(
        &mut self,
        key: &K,
        numbers: Range<u64>,
        time: Time,
        horizon: Time,
    ) -> Option<u64> {
        let (mut end, mut time) = (numbers.end, time);
        // Each pass skips the versions of one time that are all beyond the horizon.
        while end > numbers.start {
            let last = self.read(key, end - 1, |it| (it.time, it.position));
            time = time.min(last.0);
            if last < (time, horizon) {
                return Some(end - 1);
            }
            end = first_free(numbers.start as usize..end as usize - 1, |number| {
                self.read(key, number as u64, |it| (it.time, it.position) < (time, horizon))
            }) as u64;
        }
        None
    }

    /// Versions nearly always come in order. One that does not moves all that rank after it.
    fn insert(&mut self, key: &K, version: Version<R>) {
        let numbers = self.versions.numbers(key);
        self.versions.push(key, version.clone());
        let mut place = numbers.end;
        while place > numbers.start && self.read(key, place - 1, Version::rank) > version.rank() {
            let later = self.read(key, place - 1, Version::clone);
            *self.versions.get_mut(key, place).expect("it is numbered") = later;
            place -= 1;
        }
        if !numbers.is_empty() || version.row.is_none() {
            let second = self.read(key, numbers.end.min(numbers.start + 1), |it| it.time);
            self.expiries.set(key, self.expiry(version.time.max(second)));
        }
        if place < numbers.end {
            *self.versions.get_mut(key, place).expect("it is numbered") = version;
        }
    }

    /// The watermark from which no event is expected that is earlier than a version of this time.
    fn expiry(&self, time: Time) -> Time {
        if time == Time::MIN { time } else { time.saturating_add(self.grace.get()) }
    }
}

impl<K: Key, L: Data + Clone, R: Data + Clone> Process for AsOfJoin<K, L, R> {
    type Key = K;
    type In = Input<K, L, R>;
    type Out = (L, Option<R>);

    fn on_event(&mut self, key: &K, input: Self::In, out: &mut Out<'_, Self::Out>) {
        match input {
            Either::Left((event, horizon)) => {
                out.emit((event, self.find(key, out.time(), horizon)))
            }
            Either::Right((_, version)) => self.insert(key, version),
        }
    }

    /// Lets a key's first version go once no event can miss the second. A deletion needs no second.
    fn on_timer(&mut self, key: &K, _: &mut Out<'_, Self::Out>) {
        let old = self.expiries.grace_start().min(Birth(self.line.settled_age()));
        while let Some(first) = self.versions.numbers(key).next() {
            let decisive = first + self.read(key, first, |it| u64::from(it.row.is_some()));
            let found = self.versions.get(key, decisive).map(|it| (it.time, it.birth));
            let Some((time, birth)) = found else { return };
            if self.expiry(time) > self.expiries.watermark() {
                return;
            } else if birth >= old {
                return self.expiries.set(key, self.expiry(time));
            }
            let gone = self.versions.pop_if(key, |_| true).expect("it is numbered");
            // A row takes the place of a deletion that has spared it.
            let spares = |it: &Version<R>| it.row.is_none() && it.log_place() < gone.log_place();
            if self.has_untimed_deletions && gone.row.is_some() && self.read(key, decisive, spares)
            {
                *self.versions.get_mut(key, decisive).expect("it is numbered") = gone;
            }
        }
    }
}
