//! The earliest event times that have lately reached a process.
//!
//! A producer's backlog shows in the log as events with old times. Whatever waits for a time that they have not
//! reached goes on waiting, until a whole grace has passed without one (`journal/waiting-on-evidence.md`).

use std::collections::VecDeque;

use tagline_state::{Age, Grace, SharedStore, Table, Time};

/// Births are rounded up to whole seconds of about one such part of the grace, which limits the steps to twice as many.
const STEPS_PER_GRACE: Time = 1024;

/// The least time among the events that were born at or after `birth`.
#[derive(Clone, Copy)]
struct Step {
    birth: Time,
    time: Time,
}

/// What is kept depends only on the events' births and times, and not on their order.
pub(crate) struct Arrivals {
    /// The time of each step, by its birth.
    saved: Table<Time, Time>,
    /// The same in order, once they have been loaded. Both births and times rise.
    steps: VecDeque<Step>,
    is_loaded: bool,
    is_fitted: bool,
    /// Events that were born before this no longer count.
    grace_start: Time,
    grace: Grace,
}

impl Arrivals {
    pub fn new(grace: Grace) -> Self {
        let (saved, steps) = (Table::of_own_types(), VecDeque::new());
        Self { saved, steps, is_loaded: false, is_fitted: false, grace_start: Time::MIN, grace }
    }

    pub fn store(&self) -> SharedStore {
        self.saved.store()
    }

    /// Notes an event. Says whether that has lowered [`Arrivals::least_time`].
    #[inline]
    pub fn note(&mut self, birth: Time, time: Time) -> bool {
        let is_covered = self.steps.back().is_some_and(|it| birth <= it.birth && time >= it.time);
        !is_covered && self.grace.get() > 0 && self.add(birth, time)
    }

    fn add(&mut self, birth: Time, time: Time) -> bool {
        self.load();
        let birth = self.round_up(birth);
        let (least, next) = (self.least_time(), self.steps.partition_point(|it| it.birth < birth));
        if birth < self.grace_start || self.steps.get(next).is_some_and(|it| it.time <= time) {
            return false;
        }
        let start = self.steps.partition_point(|it| it.time < time);
        let end = self.steps.partition_point(|it| it.birth <= birth);
        for outdone in self.steps.drain(start..end).filter(|it| it.birth != birth) {
            self.saved.remove(&outdone.birth);
        }
        self.steps.insert(start, Step { birth, time });
        self.saved.insert(&birth, time);
        time < least
    }

    fn round_up(&self, birth: Time) -> Time {
        let period = (self.grace.get() / STEPS_PER_GRACE / 1_000 * 1_000).max(1);
        birth.saturating_add(birth.wrapping_neg().rem_euclid(period))
    }

    /// Adds the events that a parent in a rescale had noted.
    pub fn inherit(&mut self, parent: &Self) {
        parent.saved.for_each(|birth, &time| _ = self.add(birth, time));
    }

    /// Takes the lane's age, and forgets the events that are older than the grace by then.
    #[inline]
    pub fn advance(&mut self, age: Age) {
        self.load();
        if !std::mem::replace(&mut self.is_fitted, true) {
            self.fit_to_grace(age.logged);
        }
        self.forget_before(age.settled.saturating_sub(self.grace.get()));
    }

    /// Forgets the events that were born before this.
    #[inline]
    pub fn forget_before(&mut self, birth: Time) {
        self.grace_start = birth;
        while let Some(old) = self.steps.pop_front_if(|it| it.birth < self.grace_start) {
            self.saved.remove(&old.birth);
        }
    }

    /// An upgrade may have shortened the grace, by which births were rounded up, or have left none.
    #[cold]
    fn fit_to_grace(&mut self, logged: Time) {
        let last = if self.grace.get() > 0 { self.round_up(logged) } else { Time::MIN };
        let start = self.steps.partition_point(|it| it.birth <= last);
        let ahead = self.steps.split_off(start);
        ahead.iter().for_each(|it| _ = self.saved.remove(&it.birth));
        ahead.front().inspect(|it| _ = self.note(logged, it.time));
    }

    /// The least time of the events that were born within the grace, or `Time::MAX` if none was.
    #[inline]
    pub fn least_time(&self) -> Time {
        self.steps.front().map_or(Time::MAX, |it| it.time)
    }

    /// The last birth of those of them that are before this time.
    pub fn last_birth_before(&self, time: Time) -> Option<Time> {
        let end = self.steps.partition_point(|it| it.time < time);
        Some(self.steps[end.checked_sub(1)?].birth)
    }

    /// A worker of format 21 passes over these entries, so after a way back they may be of several instances. A step
    /// that a later one outdoes is then dropped.
    #[inline]
    fn load(&mut self) {
        if !self.is_loaded {
            self.is_loaded = true;
            let mut steps = Vec::new();
            self.saved.for_each(|birth, &time| steps.push(Step { birth, time }));
            steps.sort_unstable_by_key(|it| it.birth);
            for step in steps.into_iter().rev() {
                match self.steps.front().is_none_or(|later| step.time < later.time) {
                    true => self.steps.push_front(step),
                    false => _ = self.saved.remove(&step.birth),
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_answers_as_a_list_of_all_events_does_and_so_does_an_heir() {
        let (mut rng, grace) = (SmallRng::seed_from_u64(1), 50);
        let (mut arrivals, mut events) = (Arrivals::new(Grace::of(grace)), Vec::new());
        for age in 0..3_000 {
            arrivals.advance(Age { logged: age + 10, settled: age });
            for _ in 0..rng.random_range(0..3) {
                let event = (age + rng.random_range(-60..10), age - rng.random_range(0..100));
                arrivals.note(event.0, event.1);
                events.push(event);
            }
            events.retain(|&(birth, _)| birth >= age - grace);
            let mut heir = Arrivals::new(Grace::of(grace));
            heir.inherit(&arrivals);
            let time = age - rng.random_range(0..150);
            let last = events.iter().filter(|it| it.1 < time).map(|it| it.0).max();
            let least = events.iter().map(|it| it.1).min().unwrap_or(Time::MAX);
            for it in [&arrivals, &heir] {
                assert_eq!((it.least_time(), it.last_birth_before(time)), (least, last));
            }
        }
    }

    #[test]
    fn a_long_grace_takes_few_steps() {
        let day = 86_400_000;
        let mut arrivals = Arrivals::new(Grace::of(day));
        (0..day).step_by(1_000).for_each(|now| _ = arrivals.note(now, now));
        assert!(arrivals.steps.len() <= 2 * STEPS_PER_GRACE as usize);
        assert!(arrivals.last_birth_before(1_001) >= Some(1_000));
    }
}
