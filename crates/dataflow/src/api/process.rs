//! Processes: a job's own logic, with state and timers.

use std::any::TypeId;
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use tagline_state::encoding::put;
use tagline_state::{
    Backlog, BlockStore, Data, Evict, Evictor, ExpireBy, Expiring, ExpiringLists, Floor, Grace,
    Key, Moment, Offer, OfferKey, Once, ProgressCounter, Queues, SharedStore, Table, Time,
    TimeQueue, View, Warmer, key_hash,
};

use super::aged_timers::{AgedTimers, Birth, YoungTimers};
use super::archives::Archives;
use super::arrivals::Arrivals;
use super::chores::Chores;
use super::dated_timers::DatedTimers;
use super::keyed::Keyed;
use super::position_timers::PositionTimers;
use super::shortage::Shortage;
use super::stream::Stream;
use super::timers::{Side, TimerSignals, Timers};
use super::upkeep::Upkeep;
use crate::graph::annex::{AnnexKind, SavedWatermark};
use crate::graph::batch::{Row, RunAhead};
use crate::graph::blocked_events::{Action, MAX_DEFERRED_DUE, MAX_DEFERRED_SPAN_MS};
use crate::graph::cluster_format::ClusterFormat;
use crate::graph::division::Division;
use crate::graph::{Downstream, Due, Graph, Operator, OperatorContext};
use crate::watermark::{Watermark, millis};

/// The fuel that dropping one block of expiring state takes.
const BLOCK_FUEL: usize = 16;
/// The fuel that one step of moving cold state out of memory takes.
const COOLING_FUEL: usize = 64;
/// The fuel that one chore takes.
const CHORE_FUEL: usize = 128;
/// The fuel that one position timer takes.
const POSITION_FUEL: usize = 8;
/// The fuel that one step of background work takes.
const BACKGROUND_FUEL: usize = 8;

/// Logic that runs for each event of a [`Keyed`] stream, and when its timers fire.
///
/// All that one call does, to state and as output, is committed together or not at all. Only what
/// came from the [`State`] is saved: any other field is as new after a restart.
///
/// Before each event, every timer that the watermark has reached fires and every entry that it has
/// passed expires. So that this depends only on the input, a process with timers or expiring state that
/// is fed by several partitions takes their events in the order of those partitions' watermarks. An event
/// then waits until every partition's watermark is above the one that its own had before it.
pub trait Process: 'static {
    /// What its events are grouped by.
    type Key: Key;
    /// The events that it takes.
    type In;
    /// The events that it makes.
    type Out: 'static;

    /// Handles one event.
    fn on_event(&mut self, key: &Self::Key, event: Self::In, out: &mut Out<'_, Self::Out>);

    /// Handles a timer. [`Out::time`] is the last millisecond before the one it was set for.
    fn on_timer(&mut self, _key: &Self::Key, _out: &mut Out<'_, Self::Out>) {}

    /// Does one of its [`Chores`].
    fn on_chore(&mut self, _key: &Self::Key, _out: &mut Out<'_, Self::Out>) {}

    /// Handles one of its [`PositionTimers`]. [`Out::time`] is the timer's position, in milliseconds.
    fn on_position(&mut self, _key: &Self::Key, _out: &mut Out<'_, Self::Out>) {}

    /// Called when the log's disks are short of room, so that the process can give up some state. If it does not, and
    /// they fill, producers are refused. Only processes that come before the job's first shuffle are called.
    ///
    /// The notice is a record of the log, so a replay gets it between the same events.
    fn on_shortage(&mut self, _shortage: &mut Shortage) {}

    /// The same while a majority of the replicas has room, so that only one replica is at stake.
    #[doc(hidden)]
    fn on_one_replicas_shortage(&mut self, _shortage: &mut Shortage) {}

    /// Called at the end of each of its task's turns, which take up to some hundreds of events. No commit comes within a
    /// turn, so until now the process may hold events back in a plain field, to emit only the last of each key.
    ///
    /// The watermark may have passed those events. They must go only to sinks, or through shuffles to processes
    /// that do not follow event time.
    #[doc(hidden)]
    fn on_turn_end(&mut self, _out: &mut Out<'_, Self::Out>) {}

    /// Announces the keys that handling this event will use in maps and tables that are
    /// [on demand](Expiring::on_demand), by calling their [`prefetch`](Expiring::prefetch).
    ///
    /// It is called, perhaps more than once, before each event while some entries are still only in the
    /// log. The event is handled once those that it named are here. Using a key that was not announced
    /// is safe but slow: the task starts again, and reads all of its state first.
    ///
    /// It may also be called for many events before any of them is handled, so that their
    /// lookups wait for the log or for memory together. It must do nothing but announce keys.
    fn prefetch(&mut self, _key: &Self::Key, _event: &Self::In) {}

    /// As [`Process::prefetch`], for the next call of [`Process::on_timer`], [`Process::on_chore`] or [`Process::on_position`].
    fn prefetch_timer(&mut self, _key: &Self::Key) {}

    /// Announces the lookups in [archives](State::archived) that handling this event will make, by calling
    /// [`Expiring::prefetch_archived`] or [`Once::prefetch_archived`]. `time` is the event's.
    ///
    /// It is called, perhaps more than once, before each event while anything is archived, once all that
    /// [`Process::prefetch`] has announced is here. A lookup that was not
    /// announced is safe but slow: the task starts again, copies its archives to its worker, and archives no more.
    fn prefetch_archived(&mut self, _key: &Self::Key, _event: &Self::In, _time: Time) {}

    /// Says what it knows of a key, as JSON, if it [answers](State::answers). It is called between events, and must change
    /// nothing. The answer is given once all that it could have seen is committed. `None` gives a 404.
    fn answer(&mut self, _key: &Self::Key) -> Option<String> {
        None
    }

    /// Announces all that [`Process::answer`] will read in maps that are on demand, and in archives. It is called again
    /// whenever something has had to be fetched, so it may stop at the first key that is not here. No event waits for those.
    /// What it leaves out is fetched when the answer comes to it, at one round trip for each piece.
    fn prefetch_answer(&mut self, _key: &Self::Key) {}

    /// Whether it has [unfinished](super::Unfinished) events.
    #[doc(hidden)]
    fn has_unfinished(&mut self) -> bool {
        false
    }

    /// As [`Process::prefetch`], for the next call of [`Process::go_on`].
    #[doc(hidden)]
    fn prefetch_unfinished(&mut self) {}

    /// Takes a small step with the first of its unfinished events.
    #[doc(hidden)]
    fn go_on(&mut self, _out: &mut Out<'_, Self::Out>) {}

    /// Whether it has work that goes through all of its state. That is then fetched.
    #[doc(hidden)]
    fn has_background_work(&mut self) -> bool {
        false
    }

    /// Takes a small step with that work, when it could do one of its [`Chores`]. [`Out::time`] is when the last
    /// record that its task has read was logged.
    #[doc(hidden)]
    fn do_background_work(&mut self, _out: &mut Out<'_, Self::Out>) {}
}

/// Takes the events that a [`Process`] makes.
pub struct Out<'a, T> {
    pub(crate) step: &'a mut OperatorContext,
    outlet: &'a Downstream<T>,
    input: &'a Watermark,
    /// How far time has come for the timer that is being handled, if one is.
    firing: Option<Time>,
}

impl<T> Out<'_, T> {
    /// The event time of what is being handled.
    pub fn time(&self) -> Time {
        self.step.time
    }

    /// When what is being handled was logged, by the clock that [aged timers](AgedTimers) follow.
    pub fn birth(&self) -> Birth {
        Birth(self.step.birth())
    }

    /// All that was born before these has been handled, forwarded events too, and nothing that was born after them has.
    #[doc(hidden)]
    pub fn unsettled_births(&self) -> std::ops::RangeInclusive<Birth> {
        Birth(self.step.age.settled)..=Birth(self.step.age.logged).max(self.birth())
    }

    /// The [position](PositionTimers) of the record that is being handled, before the job's first shuffle. Unless
    /// the job has position timers, that of a forwarded event may be later.
    pub fn position(&self) -> Time {
        self.step.position()
    }

    /// The watermark of all the process's input, as of this very record or timer.
    ///
    /// Without timers or expiring state, events from several partitions do not wait for each other, so
    /// it is then only as far as the task has heard from all of them. Each tells it once in a millisecond for
    /// each pair of a sending and a receiving task, and at most ten times a second.
    pub fn watermark(&self) -> Time {
        self.input.get().min(self.firing.unwrap_or(Time::MAX))
    }

    /// Makes an event with the time of what is being handled.
    pub fn emit(&mut self, event: T) {
        ProgressCounter::beat();
        self.outlet.push(self.step, event);
    }

    /// Makes an event with a time and a [stamp](OperatorContext::stamp) of its own.
    pub(crate) fn emit_stamped(&mut self, time: Time, stamp: Time, event: T) {
        let origin = self.step.origin;
        self.step.origin.iter_mut().for_each(|it| it.stamp = Some(stamp));
        ProgressCounter::beat();
        self.step.with_row_stamp(stamp, |step| self.outlet.push_at(step, time, event));
        self.step.origin = origin;
    }

    /// Makes an event with a time of its own.
    pub fn emit_at(&mut self, time: Time, event: T) {
        ProgressCounter::beat();
        self.outlet.push_at(self.step, time, event);
    }
}

/// Gives a new [`Process`] its state. Each piece has a name, by which a later version of the job
/// is checked against the state that it would inherit.
pub struct State<K> {
    pub(super) graph: Rc<RefCell<Graph>>,
    stage: usize,
    clock: Watermark,
    sides: Option<[Watermark; 2]>,
    /// The clocks that its timers and expiry follow.
    followed: Vec<Watermark>,
    signals: Rc<TimerSignals>,
    timers: Vec<Timers<K>>,
    young_timers: Vec<Rc<RefCell<YoungTimers<K>>>>,
    arrivals: Vec<(Rc<RefCell<Arrivals>>, Counted)>,
    chores: Vec<Chores<K>>,
    position_timers: Vec<PositionTimers<K>>,
    arenas: Vec<Rc<RefCell<BlockStore>>>,
    pub(super) archives: Archives,
    evictors: Vec<Evictor>,
    warmers: Vec<Warmer>,
    floors: Vec<Rc<RefCell<Floor>>>,
    pub(crate) moment: Rc<Cell<Moment>>,
    /// Its stores that have keys of its own type, by their places in the graph, and how each could be divided.
    keyed_stores: Vec<(usize, Division)>,
    is_divided_by_key: bool,
    /// If it can have overdue work, the place in the graph of the store that keeps its watermark meanwhile.
    pub(super) watermark_host: Option<usize>,
    maps: Vec<Map>,
    pub(super) answers_as: Option<String>,
    /// The places in the graph of the stores in which events are [in transit](State::in_transit), and their timers.
    in_transit: Option<(std::ops::Range<usize>, usize)>,
}

/// The events that a process notes among some [`Arrivals`] once it has handled them.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Counted {
    All,
    Of(Side),
    /// Its own code notes those that count.
    None,
}

/// A table, queues or an expiring map, and the places in the graph of its stores.
struct Map {
    name: String,
    keys: TypeId,
    places: std::ops::Range<usize>,
}

impl<K: Key> State<K> {
    /// A map whose entries stay until they are removed.
    pub fn table<Q: Data, V: Data>(&mut self, name: &str) -> Table<Q, V> {
        let mut table = Table::new();
        let overflow = self.add_overflow(&mut table);
        self.keep::<Q, V>("a table", name, table.store(), table.view());
        self.keep_overflow(overflow);
        self.graph.borrow_mut().stores.last_mut().expect("it was kept").committed =
            Some(table.committed());
        self.note_map::<Q>(name, 1);
        self.warmers.extend((TypeId::of::<Q>() == TypeId::of::<K>()).then(|| table.warmer()));
        table
    }

    /// A queue for each key, whose items stay until they are taken.
    pub fn queues<Q: Data + Clone, V: Data>(&mut self, name: &str) -> Queues<Q, V> {
        let mut queues = Queues::new();
        let overflow = self.add_overflow(&mut queues.items);
        self.keep::<Q, V>("queues", name, queues.items.store(), queues.view());
        self.keep_overflow(overflow);
        let overflow = self.add_overflow(&mut queues.spans);
        let spans = &queues.spans;
        self.keep::<Q, ()>("queues", &format!("{name} spans"), spans.store(), spans.view());
        self.keep_overflow(overflow);
        self.note_map::<Q>(name, 2);
        queues
    }

    /// A compact map whose entries expire with the watermark of all the process's input. Each is held
    /// for the job's [grace](super::job::Job::grace) after that has passed it, and after it was written.
    pub fn expiring<Q: Data, V: Data>(&mut self, name: &str) -> Expiring<Q, V> {
        let arena = self.keep_arena::<Q, V>(name, 0, ExpireBy::Watermark);
        Expiring::new(arena, None, self.moment.clone())
    }

    /// The same for keys that must be taken only once, however late they come again. Its
    /// [floor](Expiring::floor) rises only to the expiries of entries that it lets go, so that input
    /// at or below it can be refused.
    ///
    /// An entry is held until the watermark has passed it, and for `lifetime` and the job's
    /// [grace](super::job::Job::grace) after it was written.
    pub fn expiring_once<Q: Data, V: Data>(
        &mut self,
        name: &str,
        lifetime: Duration,
    ) -> Expiring<Q, V> {
        let arena = self.keep_arena::<Q, V>(name, millis(lifetime), ExpireBy::Floor);
        self.add_floor(name, arena)
    }

    /// Remembers events by their keys and times for the job's [horizon](super::job::Job::horizon), and says of each
    /// whether it is new, seen, or too old to tell.
    pub fn once<Q: Data>(&mut self, name: &str) -> Once<Q> {
        self.noted_once(name)
    }

    pub(super) fn noted_once<Q: Data, N: Data + Default + PartialEq>(
        &mut self,
        name: &str,
    ) -> Once<Q, N> {
        let mut arena = BlockStore::new();
        arena.hold_for(self.graph.borrow().horizon.clone(), 0, ExpireBy::Floor);
        let arena = self.add_arena::<Q, tagline_state::Events<N>>(name, arena);
        let times = self.add_floor(name, arena);
        let floor = self.floors.last().expect("it was just added").clone();
        let inherit = Division::InSteps(floor, |own, parents, _| {
            Floor::inherit(own, parents);
            true
        });
        self.graph.borrow_mut().divide_last(inherit);
        Once::new(times)
    }

    fn add_floor<Q: Data, V: Data>(
        &mut self,
        name: &str,
        arena: Rc<RefCell<BlockStore>>,
    ) -> Expiring<Q, V> {
        let floor = Floor::new(arena.clone());
        let (name, offers) = (format!("{name} floor"), &floor.offers);
        self.keep::<OfferKey, Offer>("a floor", &name, offers.store(), offers.view());
        let reason = "is one for all keys of a task, as `expiring_once` has it";
        self.graph.borrow_mut().divide_last(Division::Impossible(reason));
        self.floors.push(Rc::new(RefCell::new(floor)));
        Expiring::new(arena, self.floors.last().cloned(), self.moment.clone())
    }

    /// A list for each key. Its items are held for `lifetime` and the grace, as well as until they expire.
    pub(crate) fn expiring_lists<Q: Data + Clone, V: Data>(
        &mut self,
        name: &str,
        lifetime: Time,
    ) -> ExpiringLists<Q, V> {
        let (queues, grace) = (self.queues(name), self.graph.borrow().grace.clone());
        self.read_age();
        self.graph.borrow_mut().lifetimes.push((self.stage, lifetime));
        ExpiringLists::new(queues, &grace, lifetime, &self.moment)
    }

    /// Notes that each value of this store is a `V` and a stamp, which a migration has to add.
    pub(crate) fn note_stamped<V: Data>(&self, name: &str) {
        let skip = |input: &mut &[u8]| tagline_state::encoding::take::<V>(input).map(drop);
        self.graph.borrow_mut().stamped_stores.push((name.into(), skip));
    }

    /// Notes that the process gives up on its events as they age.
    fn read_age(&self) {
        let mut graph = self.graph.borrow_mut();
        graph.read_age(self.stage);
        let inlets = graph.inlets.iter_mut().filter(|it| self.clock.follows(&it.clock));
        let inlets = Vec::from_iter(inlets);
        let are_joined = inlets.len() > 1;
        for inlet in inlets {
            inlet.feeds_aged_state = true;
            inlet.is_joined |= are_joined;
        }
    }

    fn keep_arena<Q: Data, V: Data>(
        &mut self,
        name: &str,
        lifetime: Time,
        expire_by: ExpireBy,
    ) -> Rc<RefCell<BlockStore>> {
        let mut arena = BlockStore::new();
        arena.hold_for(self.graph.borrow().grace.clone(), lifetime, expire_by);
        self.graph.borrow_mut().lifetimes.push((self.stage, lifetime));
        self.add_arena::<Q, V>(name, arena)
    }

    fn add_arena<Q: Data, V: Data>(
        &mut self,
        name: &str,
        arena: BlockStore,
    ) -> Rc<RefCell<BlockStore>> {
        let arena = Rc::new(RefCell::new(arena));
        self.read_age();
        self.followed.push(self.clock.clone());
        self.keep::<Q, V>("expiring", name, arena.clone(), Expiring::<Q, V>::view(arena.clone()));
        self.note_map::<Q>(name, 1);
        self.arenas.push(arena.clone());
        arena
    }

    /// Timers that follow the watermark of all the process's input.
    pub fn timers(&mut self, name: &str) -> Timers<K> {
        self.timers_by(name, self.clock.clone(), None)
    }

    /// Timers that follow the watermark of one side alone, if the input has two.
    ///
    /// What they find of the other side depends on the order of the records in the log. So if a shuffle comes
    /// before them, every earlier stage has only one task, which keeps that order.
    pub fn timers_on(&mut self, name: &str, side: Side) -> Timers<K> {
        let clock = self.sides.as_ref().map_or(&self.clock, |sides| &sides[side as usize]);
        if self.sides.is_some() {
            clock.follow_alone();
        }
        self.timers_by(name, clock.clone(), self.sides.as_ref().map(|_| side))
    }

    /// Timers that wait for what `timers` wait for, and for the job's [grace](super::job::Job::grace) as well.
    pub fn aged_timers(&mut self, name: &str, timers: Timers<K>) -> AgedTimers<K> {
        let counted = timers.side.map_or(Counted::All, Counted::Of);
        self.aged_timers_counting(name, timers, counted)
    }

    /// The same for a process that may have millions. Before the job's first shuffle, all but the newest then stay on
    /// disk until they are old enough, and a takeover reads only their index.
    ///
    /// It is not the default, because events then wait while a successor fetches the timers that come due
    /// (`journal/waiting-clicks-on-demand.md`).
    pub fn aged_timers_on_demand(&mut self, name: &str, timers: Timers<K>) -> AgedTimers<K> {
        let timers = self.aged_timers(name, timers);
        if self.stage == 0 {
            timers.keep_on_demand();
        }
        timers
    }

    /// As [`State::aged_timers`], whose grace only these events start again.
    pub(crate) fn aged_timers_counting(
        &mut self,
        name: &str,
        timers: Timers<K>,
        counted: Counted,
    ) -> AgedTimers<K> {
        self.read_age();
        let graph = self.graph.borrow();
        let (limits, first) = ([graph.grace.clone(), graph.horizon.clone()], graph.stores.len());
        drop(graph);
        let young = YoungTimers::new(self.queues(name), timers, limits, self.moment.clone());
        let (periods, view) = (young.periods.clone(), TimeQueue::view(young.periods.clone()));
        self.keep::<(), ()>("timers", &format!("{name} periods"), periods, view);
        self.keep_arrivals(young.arrivals.clone(), counted);
        for annex in [young.given_up.store(), young.shortened.store()] {
            self.graph
                .borrow_mut()
                .host(&format!("{name} periods"))
                .add_annex(AnnexKind::Own, annex);
        }
        let (store, view) = (young.dated.borrow().store(), DatedTimers::view(young.dated.clone()));
        self.keep::<(K, Time), ()>("timers", &format!("{name} backdated"), store, view);
        let young = Rc::new(RefCell::new(young));
        let queued = Division::InSteps(young.clone(), YoungTimers::<K>::inherit);
        let divisions =
            [queued, Division::Derived, Division::Derived, Division::by_timed_key::<K>()];
        self.keyed_stores.extend((first..).zip(divisions));
        self.young_timers.push(young.clone());
        AgedTimers(young)
    }

    /// Has its expiring state outlast the grace while events arrive that are no later than its expiries. A process
    /// with aged timers does so anyway, so that they find what they were set for.
    pub(crate) fn wait_for_older_events(&mut self) {
        let arrivals = Arrivals::new(self.graph.borrow().grace.clone());
        self.keep_arrivals(Rc::new(RefCell::new(arrivals)), Counted::All);
    }

    /// Keeps them in an annex of the store that was kept last. Workers of format 21 pass over an annex that they do
    /// not know, so this need not wait for format 22.
    fn keep_arrivals(&mut self, arrivals: Rc<RefCell<Arrivals>>, counted: Counted) {
        let graph = &mut *self.graph.borrow_mut();
        let host = graph.stores.last_mut().expect("one was kept");
        host.add_annex(AnnexKind::Merged, arrivals.borrow().store());
        graph.arrivals.push((self.stage, arrivals.clone()));
        self.arrivals.push((arrivals, counted));
    }

    /// The keys for which the process has put work off, so that no one call does too much.
    pub fn chores(&mut self, name: &str) -> Chores<K> {
        let agenda = Rc::new(RefCell::new(TimeQueue::new()));
        self.keep::<K, ()>("chores", name, agenda.clone(), TimeQueue::view(agenda.clone()));
        self.may_divide_last(Division::by_timed_key::<K>());
        self.chores.push(Chores(agenda.clone()));
        Chores(agenda)
    }

    /// Timers that wait for the job's first stage to pass a position in the log.
    ///
    /// The process must come after exactly one shuffle, whose events do not wait for the watermark. The job then reads
    /// no source [ahead](super::Source::ahead), and its tasks commit a few times for each tick even when they are idle.
    pub fn position_timers(&mut self, name: &str) -> PositionTimers<K> {
        let agenda = Rc::new(RefCell::new(TimeQueue::new()));
        let view = TimeQueue::view(agenda.clone());
        self.keep::<K, ()>("position timers", name, agenda.clone(), view);
        self.may_divide_last(Division::by_timed_key::<K>());
        let graph = &mut *self.graph.borrow_mut();
        let shuffles = graph.shuffles.iter().enumerate();
        let feeding = shuffles.filter(|it| self.clock.follows(&it.1.received));
        graph.positioned_shuffles.extend(feeding.map(|it| it.0));
        if self.stage != 1 {
            graph.refusal =
                Some(format!("the position timers {name:?} must come after exactly one shuffle"));
        }
        let timers = || PositionTimers { agenda: agenda.clone(), passed: graph.passed.clone() };
        self.position_timers.push(timers());
        timers()
    }

    /// Promises that while the process handles a key, it sets timers and chores only for that key, and uses
    /// only that key in each map whose keys are of its own key type.
    ///
    /// After a shuffle, `tagline job rescale` can then give each key's state to the key's new task. Without
    /// the promise, that stage keeps its number of tasks.
    pub fn divide_by_key(&mut self) {
        self.is_divided_by_key = true;
    }

    /// Promises that each entry of the state with this name is used only while the process handles the key
    /// that `key_of` gives for it. That state must have been made already, with keys of type `Q`.
    pub fn divide_by<Q: Data>(&mut self, name: &str, key_of: impl Fn(Q) -> K + 'static) {
        let (mut graph, division) = (self.graph.borrow_mut(), Division::by(key_of));
        let found = self.maps.iter().filter(|it| it.name == name && it.keys == TypeId::of::<Q>());
        let places = Vec::from_iter(found.flat_map(|it| it.places.clone()));
        if places.is_empty() {
            let keys = std::any::type_name::<Q>();
            graph.refusal = Some(format!(
                "divide_by names {name:?}, but the process has no such map with keys of type {keys}"
            ));
        }
        places.iter().for_each(|&place| graph.stores[place].division = division.clone());
        self.keyed_stores.retain(|(place, _)| !places.contains(place));
    }

    /// Notes how the store that was kept last is divided, if the process [allows that](State::divide_by_key).
    pub(super) fn may_divide_last(&mut self, division: Division) {
        self.keyed_stores.push((self.graph.borrow().stores.len() - 1, division));
    }

    /// Notes that the last `stores` stores are one map, all of whose keys start with a `Q`.
    fn note_map<Q: Data>(&mut self, name: &str, stores: usize) {
        let end = self.graph.borrow().stores.len();
        let (keys, places) = (TypeId::of::<Q>(), end - stores..end);
        let keyed = places.clone().filter(|_| keys == TypeId::of::<K>());
        self.keyed_stores.extend(keyed.map(|place| (place, Division::by(|key: K| key))));
        self.maps.push(Map { name: name.into(), keys, places });
    }

    /// Makes a process, and asks for its events in the order of the clocks that its state follows.
    pub(super) fn in_order<P>(&mut self, make: impl FnOnce(&mut Self) -> P) -> P {
        let process = make(self);
        self.followed.iter().for_each(Watermark::demand_order);
        process
    }

    fn timers_by(&mut self, name: &str, clock: Watermark, side: Option<Side>) -> Timers<K> {
        let agenda = Rc::new(RefCell::new(TimeQueue::new()));
        self.followed.push(clock.clone());
        self.keep::<K, ()>("timers", name, agenda.clone(), TimeQueue::view(agenda.clone()));
        self.may_divide_last(Division::by_timed_key::<K>());
        self.watermark_host.get_or_insert(self.graph.borrow().stores.len() - 1);
        let (signals, reach) = (self.signals.clone(), Rc::<Cell<_>>::default());
        let timers = || Timers {
            agenda: agenda.clone(),
            clock: clock.clone(),
            side,
            signals: signals.clone(),
            reach: reach.clone(),
        };
        self.timers.push(timers());
        timers()
    }

    /// Makes state in which events only wait for some timers, which are made last. If a job that replaces this one
    /// cannot take those events, the timers fire early.
    #[doc(hidden)]
    pub fn in_transit<T>(
        &mut self,
        make: impl FnOnce(&mut Self) -> (T, Timers<K>),
    ) -> (T, Timers<K>) {
        let first = self.graph.borrow().stores.len();
        let made = make(self);
        self.in_transit = Some((first..self.graph.borrow().stores.len(), self.timers.len() - 1));
        made
    }

    /// The format that the cluster uses, which rises at `tagline upgrade finish`.
    #[doc(hidden)]
    pub fn cluster_format(&self) -> ClusterFormat {
        self.graph.borrow().cluster_format.clone()
    }

    /// A table in annexes of the store with this name. Its types must never change.
    #[doc(hidden)]
    pub fn annexed_table<Q: Data, V: Data>(&mut self, host: &str) -> Table<(K, Q), V> {
        self.annex(host, AnnexKind::Keyed)
    }

    /// The same for a few entries that are one task's own. The new tasks of a rescale start without them.
    #[doc(hidden)]
    pub fn annexed_task_table<Q: Data, V: Data>(&mut self, host: &str) -> Table<Q, V> {
        let table = Table::of_own_types();
        self.graph.borrow_mut().host(host).add_annex(AnnexKind::Own, table.store());
        table
    }

    /// Has inspections show the entries of such a table as further entries of its host.
    #[doc(hidden)]
    pub fn show_with_host<Q: Data, V: Data>(&mut self, host: &str, table: &Table<(K, Q), V>) {
        let (mut graph, annexed) = (self.graph.borrow_mut(), table.view_by_first_part());
        let view = &mut graph.host(host).view;
        let own = std::mem::replace(view, Box::new(|_| {}));
        *view = Box::new(move |viewer| {
            own(viewer);
            annexed(viewer);
        });
    }

    pub(crate) fn annex<Q: Data, V: Data>(&mut self, host: &str, kind: AnnexKind) -> Table<Q, V> {
        let mut table = Table::new();
        let stores = [table.store(), self.add_overflow(&mut table)];
        stores.into_iter().for_each(|it| self.graph.borrow_mut().host(host).add_annex(kind, it));
        table
    }

    fn add_overflow<Q: Data, V: Data>(&mut self, table: &mut Table<Q, V>) -> SharedStore {
        let arena = Rc::new(RefCell::new(BlockStore::new()));
        self.evictors.push(table.overflow_to(arena.clone()));
        self.arenas.push(arena.clone());
        arena
    }

    /// Makes it part of the store that was kept last.
    fn keep_overflow(&mut self, overflow: SharedStore) {
        self.graph.borrow_mut().stores.last_mut().expect("one was kept").overflow = Some(overflow);
    }

    fn keep<Q: Data, V: Data>(&mut self, kind: &str, name: &str, store: SharedStore, view: View) {
        self.graph.borrow_mut().keep::<Q, V>((self.stage, kind, name), store, view);
        let inputs = self.sides.as_ref().map_or(std::slice::from_ref(&self.clock), |sides| sides);
        self.graph.borrow_mut().feed_last(inputs);
    }
}

pub(super) struct Running<P: Process> {
    process: P,
    timers: Vec<Timers<P::Key>>,
    young_timers: Vec<Rc<RefCell<YoungTimers<P::Key>>>>,
    arrivals: Vec<(Rc<RefCell<Arrivals>>, Counted)>,
    side_of: Option<fn(&P::In) -> Side>,
    horizon: Grace,
    chores: Vec<Chores<P::Key>>,
    position_timers: Vec<PositionTimers<P::Key>>,
    arenas: Vec<Rc<RefCell<BlockStore>>>,
    archives: Archives,
    /// Whether no arena has anything that is only in the log. A running task's never get more of that.
    is_all_here: bool,
    is_after_shuffle: bool,
    /// Whether the process has been called since its last [`Process::on_turn_end`].
    is_in_turn: bool,
    /// Whether the process had unfinished events when it was last polled.
    has_unfinished: bool,
    /// For the tables with keys of its own type, in which a timer most likely looks its key up.
    warmers: Vec<Warmer>,
    evictors: Vec<Evictor>,
    floors: Vec<Rc<RefCell<Floor>>>,
    moment: Rc<Cell<Moment>>,
    /// The watermark, the age and the least recent time that the arenas were last given.
    expired_to: Option<(Time, Time, Time)>,
    upkeep: Upkeep,
    input: Watermark,
    output: Watermark,
    saved_output: Option<SavedWatermark>,
    outlet: Downstream<P::Out>,
    signals: Rc<TimerSignals>,
}

impl<P: Process> Running<P> {
    /// Handles an event, or defers it if its state is being fetched or another event waits.
    #[inline]
    fn push(this: &Rc<RefCell<Self>>, step: &mut OperatorContext, key: P::Key, event: P::In) {
        let running = &mut *this.borrow_mut();
        running.show_stores(step);
        let is_ready = running.is_ready_for(
            |it| it.prefetch(&key, &event),
            |it| it.prefetch_archived(&key, &event, step.time),
        );
        if is_ready && !step.is_deferring() {
            let Self { process, outlet, input, side_of, .. } = running;
            let side = side_of.map_or(Counted::All, |side_of| Counted::Of(side_of(&event)));
            process.on_event(&key, event, &mut Out { step, outlet, input, firing: None });
            let Moment { time, birth, .. } = running.moment.get();
            for (arrivals, counted) in &running.arrivals {
                if *counted == side || *counted == Counted::All {
                    step.may_have_due |= arrivals.borrow_mut().note(birth, time);
                }
            }
            step.may_have_due |= running.signals.may_be_due.take();
            return step.count_wide_values();
        }
        step.count_wide_values();
        let this = this.clone();
        step.defer(Action::Call(Box::new(move |step| Self::push(&this, step, key, event))));
    }

    /// Asks for the state that a batch will need, and counts the events that lack some.
    fn scout(
        &mut self,
        run: &mut RunAhead<'_>,
        batch: &[Row<P::In>],
        key_of: &dyn Fn(&P::In) -> P::Key,
    ) {
        let (present, mut misses) = (self.moment.get(), 0);
        let is_exact =
            self.check_all_here() || run.scouting.as_ref().is_some_and(|it| it.is_thorough);
        run.for_each(batch, |&Row { time, ref event, .. }| {
            let key = key_of(event);
            self.moment.set(Moment { time, ..present });
            if !is_exact {
                return self.process.prefetch(&key, event);
            }
            let announce_archived = |it: &mut P| it.prefetch_archived(&key, event, time);
            misses +=
                u64::from(!self.is_ready_for(|it| it.prefetch(&key, event), announce_archived));
        });
        self.moment.set(present);
        run.scouting.iter_mut().for_each(|it| it.misses += misses);
    }

    /// Starts the cache misses of a batch's lookups. Unless the process announces those, they are taken to be of
    /// each event's own key.
    fn prefetch(
        &mut self,
        run: &mut RunAhead<'_>,
        batch: &[Row<P::In>],
        key_of: &dyn Fn(&P::In) -> P::Key,
        announces_keys: bool,
    ) {
        if !self.is_all_here || batch.len() == 1 {
            return;
        }
        if announces_keys {
            run.for_each(batch, |row| self.process.prefetch(&key_of(&row.event), &row.event));
        } else if !self.warmers.is_empty() {
            let mut key = Vec::new();
            run.for_each(batch, |row| {
                key.clear();
                put(&mut key, &key_of(&row.event));
                self.warmers.iter().for_each(|warm| _ = warm([None, Some(key_hash(&key))]));
            });
        }
    }

    /// Tells its stores what is about to be handled.
    #[inline]
    fn show_stores(&mut self, step: &OperatorContext) {
        self.is_in_turn = true;
        self.moment.set(Moment { time: step.time, logged: step.age.logged, birth: step.birth() });
    }

    /// Calls the process for something other than an event. All of its state must be here.
    pub fn call<R>(
        &mut self,
        step: &mut OperatorContext,
        call: impl FnOnce(&mut P, &mut Out<'_, P::Out>) -> R,
    ) -> R {
        (step.time, step.may_have_due) = (Time::MIN, true);
        self.show_stores(step);
        let Self { process, outlet, input, .. } = self;
        call(process, &mut Out { step, outlet, input, firing: None })
    }

    #[inline]
    fn check_all_here(&mut self) -> bool {
        self.is_all_here =
            self.is_all_here || self.arenas.iter().all(|it| it.borrow().is_all_here());
        self.is_all_here
    }

    /// Whether the state that the process announces is here. What is not is asked for.
    #[inline]
    fn is_ready_for(
        &mut self,
        announce: impl FnOnce(&mut P),
        announce_archived: impl FnOnce(&mut P),
    ) -> bool {
        let take_missed = |arenas: &[Rc<RefCell<BlockStore>>]| {
            arenas.iter().filter(|arena| arena.borrow_mut().take_missed()).count() > 0
        };
        if !self.check_all_here() {
            announce(&mut self.process);
            if take_missed(&self.arenas) {
                return false;
            }
        }
        if !self.archives.has_entries() {
            return true;
        }
        announce_archived(&mut self.process);
        !take_missed(&self.archives.arenas)
    }

    /// The process's answer for a key, once the state that it needs is here.
    pub(super) fn answer(&mut self, key: &P::Key) -> Poll<Option<String>> {
        match self.is_ready_for(|it| it.prefetch_answer(key), |it| it.prefetch_answer(key)) {
            true => Poll::Ready(self.process.answer(key)),
            false => Poll::Pending,
        }
    }

    /// Takes a step with an unfinished event, or has the task wait for the state that this needs.
    fn go_on(&mut self, step: &mut OperatorContext) {
        if !self.is_ready_for(P::prefetch_unfinished, P::prefetch_unfinished) {
            return step.wait_for_state();
        }
        step.has_repeating_timers = true;
        self.call(step, P::go_on);
    }

    /// Takes a step with the process's background work, if all state is here and the turn allows. Says whether it did.
    fn do_background_work(&mut self, step: &mut OperatorContext) -> bool {
        if !self.arenas.iter().all(|it| it.borrow().is_all_here()) {
            let idle = self.arenas.iter().filter(|it| !it.borrow().is_fetching());
            idle.for_each(|it| it.borrow_mut().fetch_all());
            return false;
        }
        let work = |process: &mut P, out: &mut Out<'_, P::Out>| {
            out.step.time = out.step.read_to / 1_000_000;
            process.do_background_work(out);
        };
        step.spend(BACKGROUND_FUEL).then(|| self.call(step, work)).is_some()
    }

    /// Fires a position timer, if one is due, its state is here and the turn allows. Says whether it did.
    fn fire_position_timer(&mut self, step: &mut OperatorContext) -> bool {
        let first = self.position_timers.iter().find_map(|it| Some((it.due()?, it.agenda.clone())));
        let Some((position, agenda)) = first.filter(|_| step.spend(POSITION_FUEL)) else {
            return false;
        };
        let (key, ()) = agenda.borrow_mut().pop();
        if !self.is_ready_for(|it| it.prefetch_timer(&key), |_| {}) {
            agenda.borrow_mut().entry(position, &key);
            return false;
        }
        (step.time, step.may_have_due) = (position / 1_000_000, true);
        self.show_stores(step);
        let (outlet, input) = (&self.outlet, &self.input);
        self.process.on_position(&key, &mut Out { step, outlet, input, firing: None });
        true
    }

    /// Fires the first of the timers with this number, whatever the watermark. Says whether there was one.
    fn fire_early(&mut self, step: &mut OperatorContext, at: usize) -> bool {
        let time = self.timers[at].agenda.borrow().due_by(Time::MAX);
        time.map(|time| self.fire_timer(step, time, at)).is_some()
    }

    /// Fires the first of those timers, which is for this time, or has the task wait for the state that it needs.
    #[inline(always)]
    fn fire_timer(&mut self, step: &mut OperatorContext, time: Time, at: usize) {
        let (key, ()) = self.timers[at].agenda.borrow_mut().pop();
        if !self.is_ready_for(|it| it.prefetch_timer(&key), |_| {}) {
            self.timers[at].agenda.borrow_mut().add_later(time, &key);
            return step.wait_for_state();
        }
        if !self.warmers.is_empty() {
            let agenda = self.timers[at].agenda.borrow();
            let upcoming = agenda.upcoming();
            self.warmers.iter().for_each(|warm| _ = warm(upcoming));
        }
        // How far the watermark has run beyond the timer depends on when the task heard of it.
        let firing = Some(time.max(self.output.get()));
        self.signals.firing.set(firing);
        step.time = time.saturating_sub(1);
        self.show_stores(step);
        let (outlet, input) = (&self.outlet, &self.input);
        let count = || self.timers.iter().map(|it| it.agenda.borrow().len()).sum::<usize>();
        let before = count();
        let has_stamp = self.is_after_shuffle && self.output.needs_row_stamps();
        step.with_row_stamp(if has_stamp { self.output.get() } else { Time::MIN }, |step| {
            self.process.on_timer(&key, &mut Out { step, outlet, input, firing });
        });
        step.has_repeating_timers |= count() > before;
        self.signals.firing.set(None);
        step.count_wide_values();
    }

    /// The time of the first timer that is due, and which of the timers have it.
    #[inline]
    fn next_timer(&self) -> Option<(Time, usize)> {
        let due = |it: &Timers<_>| it.agenda.borrow().due_by(it.clock.watch());
        self.timers.iter().enumerate().filter_map(|(at, it)| Some((due(it)?, at))).min()
    }
}

impl<P: Process> Operator for Running<P> {
    fn poll(&mut self, step: &mut OperatorContext) -> Option<Due> {
        self.saved_output.iter_mut().for_each(|it| _ = it.restore());
        self.has_unfinished = self.process.has_unfinished();
        if self.has_unfinished {
            return Some(Due::UNFINISHED);
        }
        let next = self.next_timer().map(|(time, _)| time);
        let due = Due::holding_back(next, &self.input, &self.output);
        // Expiry follows the output, so that a timer still finds whatever had not expired by its time.
        let (watermark, age) = (self.output.get(), step.age.settled);
        let mut least_time = Time::MAX;
        for (arrivals, _) in &self.arrivals {
            let mut arrivals = arrivals.borrow_mut();
            arrivals.advance(step.age);
            least_time = least_time.min(arrivals.least_time());
        }
        let mut has_aged = false;
        self.young_timers.iter().for_each(|young| has_aged |= young.borrow_mut().poll(age));
        // So does an aged timer.
        if has_aged || due.is_some_and(|it| it.is_overdue) && !self.young_timers.is_empty() {
            return due.or(Some(Due { time: watermark, is_overdue: false }));
        }
        let before = self.expired_to.replace((watermark, age, least_time));
        if before != self.expired_to {
            let backlog = Backlog { least_time, horizon: self.horizon.get() };
            self.arenas
                .iter()
                .for_each(|it| it.borrow_mut().expire_behind(watermark, age, backlog));
            self.floors.iter().for_each(|floor| floor.borrow_mut().advance());
            self.upkeep.is_due = self.upkeep.is_due
                || before.is_none_or(|it| it.1 != age)
                || self.arenas.iter().any(|arena| arena.borrow().may_have_expired_block());
        }
        due
    }

    fn fire(&mut self, step: &mut OperatorContext) {
        if self.has_unfinished {
            return self.go_on(step);
        }
        let Some((time, at)) = self.next_timer() else {
            if !self.young_timers.iter().any(|young| young.borrow_mut().promote()) {
                let is_fetching = self.arenas.iter().any(|it| it.borrow().is_fetching());
                assert!(is_fetching, "a timer is due, has come of age, or is being fetched");
                step.wait_for_state();
            }
            return;
        };
        self.fire_timer(step, time, at);
    }

    fn may_have_much_due(&self, step: &OperatorContext) -> bool {
        let mut young = self.young_timers.iter();
        if self.has_unfinished || young.any(|it| it.borrow().may_free_much(step.age.settled)) {
            return true;
        }
        self.timers.iter().any(|Timers { agenda, clock, .. }| {
            agenda.borrow_mut().add_pending();
            let (agenda, ceiling) = (agenda.borrow(), clock.ceiling());
            // The first limit is for the timers that deferred events will set.
            ceiling.saturating_sub(clock.get()) > MAX_DEFERRED_SPAN_MS
                || agenda.has_more_due_than(MAX_DEFERRED_DUE, ceiling)
                || agenda.is_further_behind_than(MAX_DEFERRED_SPAN_MS, ceiling)
        })
    }

    fn do_chore(&mut self, step: &mut OperatorContext) -> bool {
        if let Some(timers) = self.timers.iter_mut().find(|it| it.has_one_too_late())
            && step.spend(BACKGROUND_FUEL)
        {
            timers.bring_last_forward();
            step.may_have_due = true;
            return true;
        }
        if self.fire_position_timer(step)
            || self.process.has_background_work() && self.do_background_work(step)
        {
            return true;
        }
        let first = self.chores.iter().find_map(|it| Some((it.next()?, it)));
        let Some((time, chores)) = first.filter(|_| step.spend(CHORE_FUEL)) else { return false };
        let chores = chores.0.clone();
        let (key, ()) = chores.borrow_mut().pop();
        if !self.is_ready_for(|it| it.prefetch_timer(&key), |_| {}) {
            chores.borrow_mut().add_later(time, &key);
            return false;
        }
        (step.time, step.may_have_due) = (time, true);
        self.show_stores(step);
        let (outlet, input) = (&self.outlet, &self.input);
        self.process.on_chore(&key, &mut Out { step, outlet, input, firing: None });
        true
    }

    fn shed(&mut self, step: &mut OperatorContext, shortage: &mut Shortage) {
        match shortage.need {
            tagline_metadata::Need::OneVoter => self.process.on_one_replicas_shortage(shortage),
            tagline_metadata::Need::Majority(_) => self.process.on_shortage(shortage),
        }
        (self.upkeep.is_due, step.may_have_due) = (true, true);
    }

    fn buffers_events(&self) -> bool {
        self.is_in_turn
    }

    fn advance(&mut self, step: &mut OperatorContext) {
        self.is_in_turn = false;
        let (outlet, input) = (&self.outlet, &self.input);
        self.process.on_turn_end(&mut Out { step, outlet, input, firing: None });
        if let Some(saved) = &mut self.saved_output {
            saved.restore();
            let is_overdue =
                |it: &Timers<_>| it.agenda.borrow().due_by(self.output.get()).is_some();
            saved.save_if(self.process.has_unfinished() || self.timers.iter().any(is_overdue));
        }
        if !self.upkeep.starts(step) && self.is_all_here {
            return;
        }
        let blocks = self.arenas.iter().map(|it| it.borrow().blocks_made()).sum();
        let mut cooling_steps = self.upkeep.cooling.allow(step.now, blocks);
        for arena in &self.arenas {
            while arena.borrow_mut().drop_expired_block() && step.spend(BLOCK_FUEL) {}
            // Cooling would first build the index, for which the task has a pace of its own.
            while cooling_steps > 0 && !arena.borrow().has_staged() && arena.borrow_mut().cool() {
                cooling_steps = if step.spend(COOLING_FUEL) { cooling_steps - 1 } else { 0 };
            }
        }
        for evict in &mut self.evictors {
            while evict(Evict::Surplus) && step.spend(1) {}
            // On a backlog, every turn may end without fuel or with a full marker.
            while evict(Evict::Growth) {}
        }
        let decoded_bytes =
            self.arenas.first().map_or(u64::MAX, |it| it.borrow().sizes().decoded_bytes);
        self.upkeep.ends(step, decoded_bytes, cooling_steps == 0);
        self.upkeep.is_due |= self.archives.work(step, blocks);
    }
}

impl<K: Key, T: Data> Keyed<K, T> {
    /// Runs the [`Process`] that `make` returns. There is one for each partition, not each key.
    pub fn process<P>(self, make: impl FnOnce(&mut State<K>) -> P) -> Stream<P::Out>
    where
        P: Process<Key = K, In = T>,
    {
        self.process_in_any_order(|state| state.in_order(make))
    }

    /// The same for a process that makes the same events in whatever order its own and its timers
    /// come. Its events need not wait for the watermark.
    pub(crate) fn process_in_any_order<P>(
        self,
        make: impl FnOnce(&mut State<K>) -> P,
    ) -> Stream<P::Out>
    where
        P: Process<Key = K, In = T>,
    {
        self.start_process(make).0
    }

    pub(super) fn start_process<P>(
        self,
        make: impl FnOnce(&mut State<K>) -> P,
    ) -> (Stream<P::Out>, Rc<RefCell<Running<P>>>)
    where
        P: Process<Key = K, In = T>,
    {
        let Self { stream, key_of, sides, .. } = self.gathered();
        let (graph, stage, input) = (stream.graph.clone(), stream.stage, stream.clock.clone());
        let (followed, signals, timers, chores, arenas, evictors) = Default::default();
        let clock = input.clone();
        let (sides, side_of) = sides.map(|it| (it.clocks, it.side_of)).unzip();
        let mut state = State {
            archives: Archives::default(),
            graph,
            stage,
            clock,
            sides,
            followed,
            signals,
            timers,
            chores,
            arenas,
            evictors,
            position_timers: Vec::new(),
            young_timers: Vec::new(),
            arrivals: Vec::new(),
            floors: Vec::new(),
            warmers: Vec::new(),
            moment: Rc::default(),
            keyed_stores: Vec::new(),
            is_divided_by_key: false,
            watermark_host: None,
            maps: Vec::new(),
            answers_as: None,
            in_transit: None,
        };
        let first_store = state.graph.borrow().stores.len();
        let process = make(&mut state);
        let stores = first_store..state.graph.borrow().stores.len();
        state.graph.borrow_mut().processes.push(stores);
        for (place, division) in state.keyed_stores.drain(..).filter(|_| state.is_divided_by_key) {
            state.graph.borrow_mut().stores[place].division = division;
        }
        let State { graph, followed, signals, timers, chores, arenas, evictors, .. } = state;
        followed.iter().for_each(|clock| graph.borrow_mut().read_time(clock, 1));
        graph
            .borrow()
            .key_warmer
            .tables
            .borrow_mut()
            .extend(state.warmers.iter().map(|it| (stage, it.clone())));
        // Any process may ask for `Out::watermark`.
        input.observe();

        let output = Watermark::behind(vec![input.clone()]);
        let next = Stream { clock: output.clone(), ..stream.sibling() };
        let outlet = next.outlet.clone();
        let save = |host: usize| SavedWatermark::new(&mut graph.borrow_mut().stores[host], &output);
        let horizon = graph.borrow().horizon.clone();
        let running = Running {
            saved_output: state.watermark_host.map(save),
            process,
            timers,
            chores,
            arenas,
            archives: state.archives,
            is_all_here: false,
            is_after_shuffle: stage > 0,
            is_in_turn: false,
            has_unfinished: false,
            evictors,
            position_timers: state.position_timers,
            young_timers: state.young_timers,
            arrivals: state.arrivals,
            side_of,
            horizon,
            floors: state.floors,
            warmers: state.warmers,
            moment: state.moment,
            expired_to: None,
            upkeep: Upkeep::default(),
            input,
            output,
            outlet,
            signals,
        };
        let running = Rc::new(RefCell::new(running));
        graph.borrow_mut().operators.push((stage, running.clone()));
        if let Some(name) = state.answers_as {
            let place = (name, stage, &stream.clock);
            super::answers::add(&mut graph.borrow_mut(), place, running.clone());
        }
        if let Some((places, timers)) = state.in_transit {
            let this = running.clone();
            let flush = move |step: &mut _| this.borrow_mut().fire_early(step, timers);
            graph.borrow_mut().note_in_transit(places, Rc::new(flush));
        }
        let (this, batch_key_of) = (running.clone(), key_of.clone());
        let announces_keys = running.borrow().arenas.iter().any(|it| it.borrow().is_on_demand);
        if announces_keys {
            graph.borrow_mut().announcing_inputs.push((stage, stream.clock.clone()));
        }
        stream.outlet.attach_batches(move |run, batch| {
            match run.is_scouting() {
                true => this.borrow_mut().scout(run, &batch, &*batch_key_of),
                false => this.borrow_mut().prefetch(run, &batch, &*batch_key_of, announces_keys),
            }
            batch
        });
        let this = running.clone();
        stream.outlet.attach(move |step, event| Running::push(&this, step, key_of(&event), event));
        (next, running)
    }
}
