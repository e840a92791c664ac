//! Joining each event to the version of a table's row that held at its time.
//!
//! An event sees exactly the versions that come before its *horizon* in the log's total order. That is its own
//! position, plus the table's wait. It stays in a [`DelayLine`] until all of those have arrived, and any later
//! ones that have arrived too are hidden from it. So neither side's backlog changes a result.

use std::cell::RefCell;
use std::rc::Rc;

use tagline_state::{Data, Grace, Key, Time};

use super::delay_line::DelayLine;
use super::versions::{Version, Versions};
use crate::api::{AgedTimers, Birth, Counted, Either, Keyed, Out, Process, Stream, VersionedTable};
use crate::graph::keeping::TableJoin;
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
    /// was logged longer ago than the grace. For up to the job's [horizon](crate::Job::horizon), that grace starts again
    /// at each event that is earlier than the next version. An event that comes later still may find no row.
    pub fn left_join_as_of<R: Data + Clone>(
        self,
        name: &str,
        table: VersionedTable<K, R>,
        as_of: AsOf,
    ) -> Stream<(L, Option<R>)> {
        let Self { stream, key_of, .. } = self;
        let (graph, stage, event_key) = (stream.graph.clone(), stream.stage + 1, key_of.clone());
        graph.borrow_mut().constants.push((format!("join {name:?}"), format!("as of {as_of:?}")));
        let inlets = table.versions.inlets.iter();
        let join = |&inlet| TableJoin { name: name.into(), inlet, wait: table.wait };
        graph.borrow_mut().table_joins.extend(inlets.map(join));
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
                queue: RefCell::new(state.queues(&TableJoin::queue_of(name))),
                key_of,
                wait_ns: Time::try_from(table.wait.as_nanos()).unwrap_or(Time::MAX),
                frontier: versions.clock,
                input: events.clock,
                output,
                outlet: delayed,
                inherited: 0.into(),
            });
            let (entrance, timers) = (line.clone(), state.timers(&format!("{name} expiries")));
            events.outlet.attach_in_order(move |step, event| entrance.push(step, event));
            let expiries = state.aged_timers_counting(
                &format!("{name} young expiries"),
                timers,
                Counted::None,
            );
            let (versions, graph) = (Versions::new(state, name), &mut *graph.borrow_mut());
            line.clone().add_to(graph, stage, place);
            AsOfJoin { versions, expiries, line, grace: graph.grace.clone(), has_untimed_deletions }
        })
    }
}

/// An event with its horizon, or a key's new version.
type Input<K, L, R> = Either<(L, Time), (K, Version<R>)>;

struct AsOfJoin<K, L, R> {
    versions: Versions<K, R>,
    expiries: AgedTimers<K>,
    line: Rc<DelayLine<K, L>>,
    grace: Grace,
    /// Whether a deletion spares a row that was logged after it.
    has_untimed_deletions: bool,
}

impl<K: Key, L: Data + Clone, R: Data + Clone> AsOfJoin<K, L, R> {
    /// The row of the last version that is neither after this time nor beyond the horizon.
    fn find(&mut self, key: &K, time: Time, horizon: Time) -> Option<R> {
        let end_of = |time| (time, (horizon, (0, 0)));
        let (mut end, mut last_deletion) = (end_of(time), None);
        loop {
            let place = self.versions.last_of(key, |rank| *rank < end)?;
            // This skips the versions of one time that are all beyond the horizon.
            end = place.rank.min(end_of(place.rank.0));
            let (_, logged @ (position, _)) = place.rank;
            if position >= horizon {
                continue;
            }
            let row = self.versions.read(key, place, |it| it.row.clone());
            if row.is_some() || !self.has_untimed_deletions {
                return row.filter(|_| Some(logged) > last_deletion);
            }
            last_deletion = last_deletion.max(Some(logged));
        }
    }

    fn insert(&mut self, key: &K, version: Version<R>) {
        let (time, is_deletion) = (version.time, version.row.is_none());
        self.versions.insert(key, version);
        let [_, second] = self.versions.first_two(key);
        if second.is_some() || is_deletion {
            self.expiries.set(key, self.expiry(second.map_or(time, |it| time.max(it.rank.0))));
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
                out.emit((event, self.find(key, out.time(), horizon)));
                // It starts the grace again of the versions that are later than itself.
                self.expiries.note_arrival(out.time().saturating_add(self.grace.get()));
            }
            Either::Right((_, version)) => self.insert(key, version),
        }
    }

    /// Lets a key's first version go once no event can miss the second. A deletion needs no second.
    fn on_timer(&mut self, key: &K, _: &mut Out<'_, Self::Out>) {
        let old = self.expiries.grace_start().min(Birth(self.line.settled_age()));
        while let [Some(first), second] = self.versions.first_two(key) {
            let has_row = self.versions.read(key, first, |it| it.row.is_some());
            let Some(decisive) = (if has_row { second } else { Some(first) }) else { return };
            let (time, birth, is_deletion) =
                self.versions.read(key, decisive, |it| (it.time, it.birth, it.row.is_none()));
            if self.expiry(time) > self.expiries.watermark() {
                return;
            } else if self.expiries.grace_from(self.expiry(time), birth) >= old {
                return self.expiries.set(key, self.expiry(time));
            }
            // A row outlasts a deletion that has spared it.
            let is_spared =
                self.has_untimed_deletions && is_deletion && decisive.rank.1 < first.rank.1;
            self.versions.remove(key, if is_spared { decisive } else { first });
        }
    }
}
