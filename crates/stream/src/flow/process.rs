//! Processes: a job's own logic, with state and timers.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use super::graph::{Graph, Operator, Outlet, Step};
use crate::state::{Agenda, Arena, Evictor, SharedStore, View};
use crate::task::Origin;
use crate::time::Clock;
use crate::{Data, Expiring, Key, Keyed, Pulse, Queues, Stream, Table, Time};

/// The fuel that dropping one block of expiring state takes.
const BLOCK_FUEL: usize = 16;

/// Logic that runs for each event of a [`Keyed`] stream, and when its timers fire.
///
/// All that one call does, to state and as output, is committed together or not at all. Only what
/// came from the [`State`] is saved: any other field is as new after a restart.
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

    /// Announces the keys that handling this event will use in maps and tables that are
    /// [on demand](Expiring::on_demand), by calling their [`prefetch`](Expiring::prefetch).
    ///
    /// It is called, perhaps more than once, before each event while some entries are still only in the
    /// log. The event is handled once those that it named are here. Using a key that was not announced
    /// is safe but slow: the task starts again, and reads all of its state first.
    fn prefetch(&mut self, _key: &Self::Key, _event: &Self::In) {}
}

/// Takes the events that a [`Process`] makes.
pub struct Out<'a, T> {
    step: &'a mut Step,
    outlet: &'a Outlet<T>,
    input: &'a Clock,
    /// The input's watermark when the event came, if it has had to wait.
    watermark_then: Option<Time>,
}

impl<T> Out<'_, T> {
    /// The event time of what is being handled.
    pub fn time(&self) -> Time {
        self.step.time
    }

    /// The watermark of all the process's input, as of this very record. Timers and expiry follow it
    /// a little later, by an amount that depends on how busy the task is.
    pub fn watermark(&self) -> Time {
        self.watermark_then.unwrap_or_else(|| self.input.get())
    }

    /// Makes an event with the time of what is being handled.
    pub fn emit(&mut self, event: T) {
        Pulse::beat();
        self.outlet.push(self.step, event);
    }

    /// Makes an event with a time of its own.
    pub fn emit_at(&mut self, time: Time, event: T) {
        Pulse::beat();
        self.outlet.push_at(self.step, time, event);
    }
}

/// One of two streams that were [connected](Keyed::connect).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The one on which `connect` was called.
    Left,
    /// Its argument.
    Right,
}

/// Event-time timers, for any number of keys. Made by [`State::timers`].
pub struct Timers<K> {
    agenda: Rc<RefCell<Agenda<K, ()>>>,
    clock: Clock,
    /// What the clock showed when the event in hand came, if that has had to wait.
    watermark_then: Rc<Cell<Option<Time>>>,
}

impl<K: Key> Timers<K> {
    /// Has [`Process::on_timer`] called for `key` once the watermark is at or above `time`.
    /// Setting the same timer twice is the same as once.
    pub fn set(&mut self, key: &K, time: Time) {
        self.agenda.borrow_mut().entry(time, key);
    }

    /// The watermark that these timers follow.
    pub fn watermark(&self) -> Time {
        self.watermark_then.get().unwrap_or_else(|| self.clock.get())
    }
}

/// Gives a new [`Process`] its state. Each piece has a name, by which a later version of the job
/// is checked against the state that it would inherit.
pub struct State<K> {
    graph: Rc<RefCell<Graph>>,
    stage: usize,
    clock: Clock,
    sides: Option<[Clock; 2]>,
    timers: Vec<Timers<K>>,
    arenas: Vec<Rc<RefCell<Arena>>>,
    evictors: Vec<Evictor>,
}

impl<K: Key> State<K> {
    /// A map whose entries stay until they are removed.
    pub fn table<Q: Data, V: Data>(&mut self, name: &str) -> Table<Q, V> {
        let mut table = Table::new();
        let overflow = self.add_overflow(&mut table);
        self.keep::<Q, V>("a table", name, table.store(), table.view());
        self.keep_overflow(overflow);
        table
    }

    /// A queue for each key, whose items stay until they are taken.
    pub fn queues<Q: Data + Clone, V: Data>(&mut self, name: &str) -> Queues<Q, V> {
        let mut queues = Queues::new();
        let overflow = self.add_overflow(&mut queues.items);
        self.keep::<Q, V>("queues", name, queues.items.store(), queues.view());
        self.keep_overflow(overflow);
        let overflow = self.add_overflow(&mut queues.spans);
        let (name, spans) = (format!("{name} spans"), &queues.spans);
        self.keep::<Q, ()>("queues", &name, spans.store(), spans.view());
        self.keep_overflow(overflow);
        queues
    }

    /// A compact map whose entries expire with the watermark of all the process's input.
    pub fn expiring<Q: Data, V: Data>(&mut self, name: &str) -> Expiring<Q, V> {
        let arena = Rc::new(RefCell::new(Arena::new()));
        self.clock.demand(1);
        self.keep::<Q, V>("expiring", name, arena.clone(), Expiring::<Q, V>::view(arena.clone()));
        self.arenas.push(arena.clone());
        Expiring::new(arena)
    }

    /// Timers that follow the watermark of all the process's input.
    pub fn timers(&mut self, name: &str) -> Timers<K> {
        self.timers_by(name, self.clock.clone())
    }

    /// Timers that follow the watermark of one side alone, if the input has two.
    pub fn timers_on(&mut self, name: &str, side: Side) -> Timers<K> {
        let clock = self.sides.as_ref().map_or(&self.clock, |sides| &sides[side as usize]);
        self.timers_by(name, clock.clone())
    }

    fn timers_by(&mut self, name: &str, clock: Clock) -> Timers<K> {
        let agenda = Rc::new(RefCell::new(Agenda::new()));
        clock.demand(1);
        self.keep::<K, ()>("timers", name, agenda.clone(), Agenda::view(agenda.clone()));
        let watermark_then = Rc::<Cell<_>>::default();
        let own = Timers { agenda: agenda.clone(), clock: clock.clone(), watermark_then };
        let timers = Timers { agenda, clock, watermark_then: own.watermark_then.clone() };
        self.timers.push(own);
        timers
    }

    fn add_overflow<Q: Data, V: Data>(&mut self, table: &mut Table<Q, V>) -> SharedStore {
        let arena = Rc::new(RefCell::new(Arena::new()));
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
    }
}

struct Running<P: Process> {
    process: P,
    timers: Vec<Timers<P::Key>>,
    arenas: Vec<Rc<RefCell<Arena>>>,
    /// Whether no arena has anything that is only in the log. A running task's never get more of that.
    is_all_here: bool,
    evictors: Vec<Evictor>,
    input: Clock,
    output: Clock,
    outlet: Outlet<P::Out>,
    /// An event whose state is being fetched, and all that have come after it.
    waiting: VecDeque<Waiting<P>>,
}

/// An event, with all that would have been seen of time had it been handled at once.
struct Waiting<P: Process> {
    key: P::Key,
    event: P::In,
    time: Time,
    /// The record that is to blame if handling it panics.
    origin: Option<Origin>,
    watermark: Time,
    timers_watermarks: Vec<Time>,
}

impl<P: Process> Running<P> {
    #[inline]
    fn push(&mut self, step: &mut Step, key: P::Key, event: P::In) {
        self.is_all_here =
            self.is_all_here || self.arenas.iter().all(|it| it.borrow().is_all_here());
        if (self.is_all_here || self.is_ready_for(&key, &event)) && self.waiting.is_empty() {
            let (outlet, input) = (&self.outlet, &self.input);
            let out = &mut Out { step, outlet, input, watermark_then: None };
            return self.process.on_event(&key, event, out);
        }
        let (time, origin, watermark) = (step.time, step.origin, self.input.get());
        let timers_watermarks = self.timers.iter().map(Timers::watermark).collect();
        self.waiting.push_back(Waiting { key, event, time, origin, watermark, timers_watermarks });
        step.waiting_events += 1;
    }

    /// Whether the event's state is here. What is not is asked for.
    fn is_ready_for(&mut self, key: &P::Key, event: &P::In) -> bool {
        self.process.prefetch(key, event);
        self.arenas.iter().filter(|arena| arena.borrow_mut().take_missed()).count() == 0
    }

    /// Handles the waiting events in order, as far as their state has come.
    fn handle_waiting(&mut self, step: &mut Step) {
        while let Some(waiting) = self.waiting.pop_front() {
            if !self.is_ready_for(&waiting.key, &waiting.event) {
                return self.waiting.push_front(waiting);
            }
            let Waiting { key, event, time, origin, watermark, timers_watermarks } = waiting;
            step.origin = origin;
            let timers = self.timers.iter().map(|timers| &timers.watermark_then);
            timers.clone().zip(timers_watermarks).for_each(|(it, then)| it.set(Some(then)));
            (step.time, step.waiting_events) = (time, step.waiting_events - 1);
            let (outlet, input, watermark_then) = (&self.outlet, &self.input, Some(watermark));
            self.process.on_event(&key, event, &mut Out { step, outlet, input, watermark_then });
            timers.for_each(|it| it.set(None));
            step.origin = None;
        }
    }
}

impl<P: Process> Operator for Running<P> {
    fn advance(&mut self, step: &mut Step) {
        self.handle_waiting(step);
        if !self.waiting.is_empty() {
            return;
        }
        loop {
            let due = self.timers.iter().filter_map(|timers| {
                Some((timers.agenda.borrow().due_by(timers.watermark())?, timers))
            });
            let Some((time, timers)) = due.min_by_key(|&(time, _)| time) else { break };
            if !step.spend(2) {
                return;
            }
            let (key, ()) = timers.agenda.borrow_mut().pop();
            step.time = time.saturating_sub(1);
            let (outlet, input) = (&self.outlet, &self.input);
            self.process.on_timer(&key, &mut Out { step, outlet, input, watermark_then: None });
        }
        // Only now, so that a timer still finds whatever had not expired by its time.
        let watermark = self.input.get();
        for arena in &self.arenas {
            while arena.borrow_mut().expire(watermark) && step.spend(BLOCK_FUEL) {}
        }
        for evict in &mut self.evictors {
            while evict() && step.spend(1) {}
        }
        self.output.raise(watermark);
    }
}

type Handler<S, T, U> = Box<dyn Fn(&mut S, T, &mut Out<'_, U>)>;

struct Scan<K, T, S, U> {
    states: Table<K, S>,
    handle: Handler<S, T, U>,
}

impl<K: Key, T: 'static, S: Data + Default, U: 'static> Process for Scan<K, T, S, U> {
    type Key = K;
    type In = T;
    type Out = U;

    fn on_event(&mut self, key: &K, event: T, out: &mut Out<'_, U>) {
        (self.handle)(&mut self.states.entry(key), event, out);
    }

    fn prefetch(&mut self, key: &K, _: &T) {
        self.states.prefetch(key);
    }
}

impl<K: Key, T: Data> Keyed<K, T> {
    /// Runs the [`Process`] that `make` returns. There is one for each partition, not each key.
    pub fn process<P>(self, make: impl FnOnce(&mut State<K>) -> P) -> Stream<P::Out>
    where
        P: Process<Key = K, In = T>,
    {
        let Self { stream, key_of, sides, .. } = self.gathered();
        let (graph, stage, input) = (stream.graph.clone(), stream.stage, stream.clock.clone());
        let (timers, arenas, evictors) = Default::default();
        let mut state =
            State { graph, stage, clock: input.clone(), sides, timers, arenas, evictors };
        let process = make(&mut state);
        let State { graph, timers, arenas, evictors, .. } = state;

        let output = Clock::behind(vec![input.clone()]);
        let next = Stream { clock: output.clone(), ..stream.sibling() };
        let outlet = next.outlet.clone();
        let waiting = VecDeque::new();
        let running = Running {
            process,
            timers,
            arenas,
            is_all_here: false,
            evictors,
            input,
            output,
            outlet,
            waiting,
        };
        let running = Rc::new(RefCell::new(running));
        graph.borrow_mut().operators.push((stage, running.clone()));
        let push =
            move |step: &mut Step, event| running.borrow_mut().push(step, key_of(&event), event);
        stream.outlet.attach(push);
        next
    }

    /// Handles each event with its key's state, which starts as the default and never expires.
    /// For anything more, see [`Keyed::process`].
    pub fn scan<S: Data + Default, U: 'static>(
        self,
        name: &str,
        handle: impl Fn(&mut S, T, &mut Out<'_, U>) + 'static,
    ) -> Stream<U> {
        self.process(|state| Scan {
            states: state.table(name).on_demand(),
            handle: Box::new(handle),
        })
    }
}
