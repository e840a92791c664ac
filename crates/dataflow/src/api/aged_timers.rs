//! Timers that wait for age as well as for the watermark.
//!
//! Such timers first wait in queues, which can overflow to disk. Each becomes a plain timer once it is
//! old enough. Forwarded events do not come in the order of their births, so each period of age has a queue.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tagline_state::encoding::{partition_hash, spell};
use tagline_state::{Grace, Key, Moment, Queues, Time, TimeQueue};

use super::timers::Timers;

/// The length of a period. A timer may wait up to this long behind one that was born after it.
const PERIOD_MS: Time = 4_000;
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
/// [grace](super::job::Job::grace). Use them to give up on an event that has not come. They hold no watermark
/// back meanwhile, so what they emit is usually late for any window that follows.
pub struct AgedTimers<K>(pub(super) Rc<RefCell<YoungTimers<K>>>);

impl<K: Key> AgedTimers<K> {
    /// Has [`Process::on_timer`](super::process::Process::on_timer) called for `key` once the watermark is at or
    /// above `time`, and the [birth](super::process::Out::birth) of what is being handled is before
    /// [`AgedTimers::grace_start`]. A timer that is set twice may fire twice.
    pub fn set(&mut self, key: &K, time: Time) {
        let birth = Birth(self.0.borrow().moment.get().birth);
        self.set_moved(key, time, birth);
    }

    /// The same for something that has [moved](super::Movable::on_entry) here, and has brought its birth.
    pub fn set_moved(&mut self, key: &K, time: Time, birth: Birth) {
        let young = &mut *self.0.borrow_mut();
        young.push(birth, key.clone(), time);
        young.note_birth(birth);
    }

    /// The same for something that was born earlier. Such a timer stays in memory, and setting it twice
    /// is the same as once.
    ///
    /// A timer that is old enough does not wait again if an upgrade then lengthens the grace. Use this
    /// when a timer has fired for something that is not before [`AgedTimers::grace_start`].
    pub fn set_from(&mut self, key: &K, time: Time, birth: Birth) {
        let young = self.0.borrow();
        young.backdated.borrow_mut().entry(birth.0, &(key.clone(), time));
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
}

/// The aged timers that are not old enough yet.
pub(super) struct YoungTimers<K> {
    queues: Queues<Time, (Birth, K, Time)>,
    /// The periods whose queues are not empty.
    pub periods: Rc<RefCell<TimeQueue<(), ()>>>,
    /// Those of [`AgedTimers::set_from`], each under its birth.
    pub backdated: Rc<RefCell<TimeQueue<(K, Time), ()>>>,
    timers: Timers<K>,
    grace: Grace,
    moment: Rc<Cell<Moment>>,
    grace_start: Birth,
    /// None in the queue was born before this.
    next_birth: Birth,
    /// In a parent that has closed: the period and the number of each timer that its child has yet to look at.
    uninherited: Option<Box<dyn Iterator<Item = (Time, u64)>>>,
}

impl<K: Key> YoungTimers<K> {
    pub fn new(
        queues: Queues<Time, (Birth, K, Time)>,
        timers: Timers<K>,
        grace: Grace,
        moment: Rc<Cell<Moment>>,
    ) -> Self {
        let [grace_start, next_birth] = [Birth(Time::MIN); 2];
        let backdated = Rc::new(RefCell::new(TimeQueue::new()));
        let periods = Rc::new(RefCell::new(TimeQueue::new()));
        Self {
            queues,
            periods,
            backdated,
            timers,
            grace,
            moment,
            grace_start,
            next_birth,
            uninherited: None,
        }
    }

    fn push(&mut self, birth: Birth, key: K, time: Time) {
        let period = birth.0 / PERIOD_MS;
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

    /// Takes the lane's settled age, and says whether the first timer is old enough at that.
    #[inline]
    pub fn poll(&mut self, age: Time) -> bool {
        self.grace_start = Birth(age.saturating_sub(self.grace.get()));
        if self.next_birth < self.grace_start {
            self.next_birth = self.first_birth().unwrap_or(Birth(Time::MAX));
        }
        self.next_birth < self.grace_start || self.has_old_backdated()
    }

    fn note_birth(&self, birth: Birth) {
        if birth <= self.grace_start {
            self.timers.signals.may_be_due.set(true);
        }
    }

    fn first_birth(&mut self) -> Option<Birth> {
        let period = self.periods.borrow().due_by(Time::MAX)?;
        let front = self.queues.numbers(&period).start;
        self.queues.get(&period, front).map(|it| it.0)
    }

    fn pop_old(&mut self) -> Option<(K, Time)> {
        let period = self.periods.borrow().due_by(Time::MAX)?;
        let (_, key, time) =
            self.queues.pop_if(&period, |(birth, ..)| *birth < self.grace_start)?;
        if self.queues.numbers(&period).is_empty() {
            self.periods.borrow_mut().pop();
        }
        Some((key, time))
    }

    #[inline]
    fn has_old_backdated(&self) -> bool {
        self.backdated.borrow().due_by(self.grace_start.0.saturating_sub(1)).is_some()
    }

    /// Leaves the first timer to the watermark, if it is old enough. Says whether it was.
    pub fn promote(&mut self) -> bool {
        self.pop_old()
            .or_else(|| self.has_old_backdated().then(|| self.backdated.borrow_mut().pop().0))
            .map(|(key, time)| self.timers.set(&key, time))
            .is_some()
    }
}
