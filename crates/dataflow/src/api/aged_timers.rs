//! Timers that wait for age as well as for the watermark.
//!
//! Such timers first wait in queues, which can overflow to disk. Forwarded events do not come in the order of their
//! births, so each period of age has a queue. A timer that is old enough is then [held](DatedTimers) until the
//! watermark has reached it and [older events](Arrivals) have stopped arriving, or until the horizon. After that it
//! is a plain timer.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tagline_state::encoding::{partition_hash, spell};
use tagline_state::{Grace, Key, Moment, Queues, Shed, ShedScope, Table, Time, TimeQueue};

use super::arrivals::Arrivals;
use super::dated_timers::{DatedTimers, Timer};
use super::timers::Timers;
use crate::graph::blocked_events::MAX_DEFERRED_DUE;

/// The length of a period. A timer may wait up to this long behind one that was born after it.
const PERIOD_MS: Time = 4_000;
/// Under a long grace, neighbouring periods share a queue, so that there are about this many.
const QUEUES_PER_GRACE: Time = 1024;
/// With so many held in memory, a timer that waits only for older events stays in its queue, as do all behind it.
const MAX_HELD: usize = 4096;
/// How many of a parent's timers a rescale's new task looks at in one turn.
const INHERITED_AT_ONCE: usize = 2048;

/// When a record was logged, by the clock that measures its age.
///
/// The default is the start of the job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Birth(pub(crate) Time);

/// Timers that no producer can fire early. Made by [`State::aged_timers`](super::process::State::aged_timers).
///
/// Each waits for the watermark, and until what set it is older than the job's
/// [grace](super::job::Job::grace). For up to the job's [horizon](super::job::Job::horizon), that grace starts again at
/// each event whose time is before the timer's, since its producer is still behind. The events that count are those
/// whose watermark the timers follow.
///
/// Use them to give up on an event that has not come. They hold no watermark back meanwhile, so what they emit is
/// usually late for any window that follows.
pub struct AgedTimers<K>(pub(super) Rc<RefCell<YoungTimers<K>>>);

impl<K: Key> AgedTimers<K> {
    pub(super) fn keep_on_demand(&self) {
        let young = &mut *self.0.borrow_mut();
        young.queues.keep_items_on_demand();
        young.is_on_demand = true;
    }

    /// Has [`Process::on_timer`](super::process::Process::on_timer) called for `key` once the watermark is at or
    /// above `time`, and the grace is over. That counts from the [birth](super::process::Out::birth) of what is being
    /// handled, or from [a later one](AgedTimers::grace_from). A timer that is set twice may fire twice.
    pub fn set(&mut self, key: &K, time: Time) {
        let young = &mut *self.0.borrow_mut();
        young.add(Birth(young.moment.get().birth), key, time);
    }

    /// The same for something that has [moved](super::Movable::on_entry) here, and has brought its birth. What older
    /// events had arrived in its last partition is not known here, so it should bring what
    /// [`AgedTimers::birth_to_move`] gave there. If its grace is over by the birth that it brings, that starts again.
    pub fn set_moved(&mut self, key: &K, time: Time, birth: Birth) {
        let young = &mut *self.0.borrow_mut();
        let is_over = birth < young.grace_start && young.grace.get() > 0;
        young.add(if is_over { Birth(young.moment.get().logged) } else { birth }, key, time);
    }

    /// The same for something that was born earlier. Such a timer stays in memory, and setting it twice
    /// is the same as once.
    ///
    /// Use this when a timer has fired for something that has not [waited](AgedTimers::has_waited) long enough.
    pub fn set_from(&mut self, key: &K, time: Time, birth: Birth) {
        let young = self.0.borrow();
        young.dated.borrow_mut().add((birth, key.clone(), time));
        young.note_birth(birth);
    }

    /// The watermark that these timers follow.
    pub fn watermark(&self) -> Time {
        self.0.borrow().timers.watermark()
    }

    /// Whatever was born before this is older than the job's grace.
    pub fn grace_start(&self) -> Birth {
        self.0.borrow().grace_start
    }

    /// Whether a timer for `time` that was set at `birth` has nothing left to wait for. The event that is being
    /// handled does not count yet.
    pub fn has_waited(&self, time: Time, birth: Birth) -> bool {
        time <= self.watermark() && self.grace_from(time, birth) < self.grace_start()
            || self.is_given_up(birth)
    }

    /// Whether the timers that were set at `birth` have been [shed](super::Shortage::shed_oldest) for lack of room.
    pub fn is_given_up(&self, birth: Birth) -> bool {
        birth < self.0.borrow().given_up_before.unwrap_or(Birth(Time::MIN))
    }

    /// The birth from which the grace of such a timer now counts.
    pub fn grace_from(&self, time: Time, birth: Birth) -> Birth {
        self.0.borrow().grace_from(time, birth)
    }

    /// The same for a timer that is about to move. The births of older events are rounded up by a part of the grace, which
    /// an upgrade may shorten. So this is no later than the present, unless the timer's own birth is.
    pub fn birth_to_move(&self, time: Time, birth: Birth) -> Birth {
        let now = Birth(self.0.borrow().moment.get().logged);
        self.grace_from(time, birth).min(now).max(birth)
    }

    /// How much of such a timer's grace is left, in milliseconds of age.
    pub fn grace_left(&self, time: Time, birth: Birth) -> Time {
        let young = self.0.borrow();
        let left = young.grace_from(time, birth).0.saturating_sub(young.grace_start.0);
        left.clamp(0, young.grace.get())
    }

    /// The least time of the events that were born within the grace, or `Time::MAX` if none was. Timers for later
    /// times wait, unless they have reached the horizon. Unlike a watermark, it can fall.
    pub fn least_recent_time(&self) -> Time {
        self.0.borrow().arrivals.borrow().least_time()
    }

    /// Has the event that is being handled count as one with this time.
    pub(crate) fn note_arrival(&mut self, time: Time) {
        let young = self.0.borrow();
        young.arrivals.borrow_mut().note(young.moment.get().birth, time);
    }
}

/// Timers that are shed as merely old have their grace shortened, and still wait for the watermark and for older events.
/// Any others fire at once.
impl<K: Key> Shed for AgedTimers<K> {
    fn oldest_birth(&mut self, scope: ShedScope) -> Option<Time> {
        let young = &mut *self.0.borrow_mut();
        let births = [young.first_birth(), young.dated.borrow().first_birth()];
        let oldest = births.into_iter().flatten().min()?;
        Some(if scope == ShedScope::All { oldest } else { oldest.max(young.grace_start) }.0)
    }

    fn shed_before(&mut self, birth: Time, scope: ShedScope) {
        let young = &mut *self.0.borrow_mut();
        if scope == ShedScope::All && Birth(birth) > young.given_up_before() {
            young.given_up_before = Some(Birth(birth));
            young.given_up.insert(&(), Birth(birth));
        } else if scope == ShedScope::Passed && Birth(birth) > young.grace_start {
            (young.grace_start, young.least_grace_start) = (Birth(birth), Some(Birth(birth)));
            young.shortened.insert(&(), Birth(birth));
        }
    }
}

/// The aged timers that are not plain ones yet.
pub(super) struct YoungTimers<K> {
    queues: Queues<Time, Timer<K>>,
    is_on_demand: bool,
    /// The periods whose queues are not empty.
    pub periods: Rc<RefCell<TimeQueue<(), ()>>>,
    /// Those that have left the queues, and those of [`AgedTimers::set_from`].
    pub dated: Rc<RefCell<DatedTimers<K>>>,
    pub arrivals: Rc<RefCell<Arrivals>>,
    timers: Timers<K>,
    grace: Grace,
    horizon: Grace,
    moment: Rc<Cell<Moment>>,
    grace_start: Birth,
    /// Timers that were born before this wait for nothing.
    pub given_up: Table<(), Birth>,
    /// What that table has, once it has been looked up.
    given_up_before: Option<Birth>,
    /// Timers that were born before this need no more age, since disks were short of room.
    pub shortened: Table<(), Birth>,
    /// What that table has, once it has been looked up.
    least_grace_start: Option<Birth>,
    /// None in the queue was born before this.
    next_birth: Birth,
    /// In a parent that has closed: the period and the number of each timer that its child has yet to look at.
    uninherited: Option<Box<dyn Iterator<Item = (Time, u64)>>>,
}

impl<K: Key> YoungTimers<K> {
    pub fn new(
        queues: Queues<Time, Timer<K>>,
        timers: Timers<K>,
        [grace, horizon]: [Grace; 2],
        moment: Rc<Cell<Moment>>,
    ) -> Self {
        let [grace_start, next_birth] = [Birth(Time::MIN); 2];
        let periods = Rc::new(RefCell::new(TimeQueue::new()));
        Self {
            queues,
            is_on_demand: false,
            periods,
            dated: Rc::new(RefCell::new(DatedTimers::new())),
            arrivals: Rc::new(RefCell::new(Arrivals::new(grace.clone()))),
            timers,
            grace,
            horizon,
            moment,
            grace_start,
            given_up: Table::of_own_types(),
            given_up_before: None,
            shortened: Table::of_own_types(),
            least_grace_start: None,
            next_birth,
            uninherited: None,
        }
    }

    fn add(&mut self, birth: Birth, key: &K, time: Time) {
        self.push(birth, key.clone(), time);
        self.note_birth(birth);
    }

    fn push(&mut self, birth: Birth, key: K, time: Time) {
        let sharers = (self.grace.get() / PERIOD_MS / QUEUES_PER_GRACE).max(1);
        let period = birth.0 / PERIOD_MS / sharers * sharers;
        if self.queues.numbers(&period).is_empty() {
            self.periods.borrow_mut().entry(period, &());
        }
        self.queues.push(&period, (birth, key, time));
        self.next_birth = self.next_birth.min(birth);
    }

    /// Queues those of a parent's next timers whose keys have a hash that `has` accepts. Says whether it has no more.
    pub fn inherit(own: &dyn Any, parents: &[&dyn Any], has: &dyn Fn(u32) -> bool) -> bool {
        parents.iter().all(|&parent| Self::inherit_from(own, parent, has))
    }

    fn inherit_from(own: &dyn Any, parent: &dyn Any, has: &dyn Fn(u32) -> bool) -> bool {
        let [mut own, mut parent] = [own, parent].map(|it| {
            it.downcast_ref::<RefCell<Self>>().expect("the graphs are alike").borrow_mut()
        });
        let Self { queues, uninherited, .. } = &mut *parent;
        let places = uninherited.get_or_insert_with(|| {
            let mut spans = BTreeMap::new();
            queues.spans.for_each(|period, numbers| spans.extend([(period, numbers.clone())]));
            Box::new(spans.into_iter().flat_map(|(period, all)| all.map(move |it| (period, it))))
        });
        let (mut taken, mut text) = (0, Vec::new());
        for (period, number) in places.take(INHERITED_AT_ONCE) {
            let (birth, key, time) = &*queues.get(&period, number).expect("a span has no gaps");
            spell(&mut text, key);
            if has(partition_hash(&text)) {
                own.push(*birth, key.clone(), *time);
            }
            taken += 1;
        }
        own.queues.items.evict_surplus();
        taken < INHERITED_AT_ONCE
    }

    /// Takes the lane's settled age, and says whether there is a timer to [promote](YoungTimers::promote). The arrivals
    /// must have been given that age.
    #[inline]
    pub fn poll(&mut self, age: Time) -> bool {
        let Self { shortened, least_grace_start, .. } = self;
        let least = *least_grace_start
            .get_or_insert_with(|| shortened.get(&()).map_or(Birth(Time::MIN), |it| *it));
        self.grace_start = Birth(age.saturating_sub(self.grace.get())).max(least);
        if self.grace_start == least {
            self.arrivals.borrow_mut().forget_before(least.0);
        }
        let (old_before, free_before) = self.limits();
        if self.next_birth < old_before {
            self.next_birth = self.first_period_start().unwrap_or(Birth(Time::MAX));
        }
        if self.next_birth < old_before {
            if !self.is_first_here() {
                return true;
            }
            self.next_birth = self.first().map_or(Birth(Time::MAX), |it| it.0);
        }
        let mut dated = self.dated.borrow_mut();
        dated.load();
        dated.hold_born_before(old_before);
        let has_free = dated.has_free(self.reached(), free_before);
        drop(dated);
        has_free || self.next_birth < old_before && !self.is_queue_blocked()
    }

    /// Whether the first timer in the queues must stay there, so that a producer that is always late costs no memory.
    fn is_queue_blocked(&mut self) -> bool {
        self.dated.borrow().held_count() >= MAX_HELD
            && self.first().is_some_and(|(birth, time)| {
                birth >= self.limits().1 && time > self.reached() && time <= self.timers.clock.get()
            })
    }

    #[inline]
    fn given_up_before(&mut self) -> Birth {
        let Self { given_up, given_up_before, .. } = self;
        *given_up_before.get_or_insert_with(|| given_up.get(&()).map_or(Birth(Time::MIN), |it| *it))
    }

    /// The births before which timers need no more age, and before which they do not wait for older events.
    #[inline]
    fn limits(&mut self) -> (Birth, Birth) {
        let given_up = self.given_up_before();
        (self.grace_start.max(given_up), self.horizon_start().max(given_up))
    }

    /// No timer for a time up to this waits for the watermark, or for older events. Without a grace, none is held.
    #[inline]
    fn reached(&self) -> Time {
        match self.grace.get() {
            0 => Time::MAX,
            _ => self.timers.clock.watch().min(self.arrivals.borrow().least_time()),
        }
    }

    /// A timer that was born before this waits only for the watermark.
    #[inline]
    fn horizon_start(&self) -> Birth {
        Birth(self.grace_start.0.saturating_sub(self.horizon.get()))
    }

    fn grace_from(&self, time: Time, birth: Birth) -> Birth {
        let last = self.arrivals.borrow().last_birth_before(time).unwrap_or(birth.0);
        Birth(last.clamp(birth.0, birth.0.saturating_add(self.horizon.get())))
    }

    /// Whether too many timers for one commit may be freed by this age, or by the watermark once deferred events have
    /// raised it.
    pub fn may_free_much(&self, age: Time) -> bool {
        let reached = self.timers.clock.ceiling().min(self.arrivals.borrow().least_time());
        let old_before = Birth(age.saturating_sub(self.grace.get())).max(self.grace_start);
        self.next_birth < old_before.max(self.given_up_before.unwrap_or(old_before))
            || self.dated.borrow().has_more_free_than(MAX_DEFERRED_DUE, reached)
    }

    fn note_birth(&self, birth: Birth) {
        if birth <= self.grace_start || Some(birth) < self.given_up_before {
            self.timers.signals.may_be_due.set(true);
        }
    }

    /// No timer in the queues was born before this.
    fn first_period_start(&self) -> Option<Birth> {
        let period = self.periods.borrow().due_by(Time::MAX)?;
        Some(Birth(if period > 0 { period * PERIOD_MS } else { Time::MIN }))
    }

    /// When the first timer in the queues was born, or a little earlier if that is only in the log.
    fn first_birth(&mut self) -> Option<Birth> {
        match self.is_first_here() {
            true => self.first().map(|it| it.0),
            false => Some(self.first_period_start()?.max(self.given_up_before()).max(Birth(0))),
        }
    }

    /// Whether the first timer in the queues can be read. If not, it is asked for.
    fn is_first_here(&mut self) -> bool {
        let period = self.periods.borrow().due_by(Time::MAX).filter(|_| self.is_on_demand);
        period.is_none_or(|period| {
            let front = self.queues.numbers(&period).start;
            self.queues.items.try_prefetch(&(period, front))
        })
    }

    /// The birth and the time of the first timer in the queues.
    fn first(&mut self) -> Option<(Birth, Time)> {
        let period = self.periods.borrow().due_by(Time::MAX)?;
        let front = self.queues.numbers(&period).start;
        self.queues.get(&period, front).map(|it| (it.0, it.2))
    }

    fn pop_old(&mut self) -> Option<Timer<K>> {
        let (old_before, _) = self.limits();
        if self.next_birth >= old_before || !self.is_first_here() || self.is_queue_blocked() {
            return None;
        }
        let period = self.periods.borrow().due_by(Time::MAX)?;
        let timer = self.queues.pop_if(&period, |(birth, ..)| *birth < old_before)?;
        if self.queues.numbers(&period).is_empty() {
            self.periods.borrow_mut().pop();
        }
        Some(timer)
    }

    /// Takes one timer a step further, if any is ready for that. Says whether one was.
    pub fn promote(&mut self) -> bool {
        let (reached, (_, free_before)) = (self.reached(), self.limits());
        let free = self.dated.borrow_mut().pop_free(reached, free_before);
        let is_free = free.is_some();
        let Some((birth, key, time)) = free.or_else(|| self.pop_old()) else { return false };
        match is_free || time <= reached {
            _ if birth < self.given_up_before() => {
                self.timers.set(&key, time.min(self.timers.clock.get()))
            }
            true => self.timers.set(&key, time),
            false => self.dated.borrow_mut().add((birth, key, time)),
        }
        true
    }
}
