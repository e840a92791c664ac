//! How a thread that runs tasks shows another thread that it is making progress.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tagline_metadata::{JobId, TaskId};

/// What a new turn adds to the count. The bits below count the beats within a turn.
const TURN: u64 = 1 << 44;
/// Beats count as progress only for so long in one turn, or a loop that never ends could go on beating.
const LONGEST_TURN: Duration = Duration::from_secs(60);

/// Written by one thread and read by its watchdog.
#[derive(Default)]
#[repr(align(64))]
pub struct ProgressCounter {
    count: AtomicU64,
    /// The task whose turn it is. No job has the id zero.
    task: AtomicU64,
}

thread_local! {
    static OWN: RefCell<Option<Arc<ProgressCounter>>> = const { RefCell::new(None) };
}

impl ProgressCounter {
    /// Makes it the one that the calling thread [beats](ProgressCounter::beat).
    pub fn attach_to_thread(self: &Arc<Self>) {
        OWN.set(Some(self.clone()));
    }

    /// Shows progress in the middle of a turn. One event can release any number of others, so a turn
    /// can be long without being stuck.
    pub fn beat() {
        OWN.with_borrow(|pulse| pulse.iter().for_each(|pulse| pulse.advance(1)));
    }

    /// How many events and items of queues `work` goes through, for tests that must not use a clock.
    #[doc(hidden)]
    pub fn beats_during(work: impl FnOnce()) -> u64 {
        let pulse = Arc::<Self>::default();
        pulse.attach_to_thread();
        work();
        pulse.read().0
    }

    fn advance(&self, by: u64) {
        self.count.store(self.count.load(Relaxed).wrapping_add(by), Relaxed);
    }

    /// Notes that the thread begins a turn of this task, or work of its own.
    pub fn note(&self, task: Option<TaskId>) {
        let packed = task.map_or(0, |task| u64::from(task.job.0) << 32 | u64::from(task.index));
        self.task.store(packed, Relaxed);
        self.advance(TURN);
    }

    /// A number that stays the same while the thread is stuck, and the task that it is in.
    pub fn read(&self) -> (u64, Option<TaskId>) {
        let packed = self.task.load(Relaxed);
        let task = TaskId { job: JobId((packed >> 32) as u32), index: packed as u32 };
        (self.count.load(Relaxed), (packed != 0).then_some(task))
    }
}

/// What a watchdog remembers of one thread's pulse.
#[derive(Default)]
pub struct ProgressWatch {
    count: u64,
    in_turn: Duration,
}

impl ProgressWatch {
    /// Takes the count, `elapsed` after the last one, and says whether the thread has made progress.
    pub fn has_advanced(&mut self, count: u64, elapsed: Duration) -> bool {
        let last = std::mem::replace(&mut self.count, count);
        self.in_turn =
            if last / TURN == count / TURN { self.in_turn + elapsed } else { Duration::ZERO };
        last != count && self.in_turn <= LONGEST_TURN
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::queues::Queues;

    #[test]
    fn going_through_a_long_queue_shows_progress_and_polling_an_empty_one_does_not() {
        let (pulse, mut queues) = (Arc::<ProgressCounter>::default(), Queues::<u8, u32>::new());
        (0..100).for_each(|item| queues.push(&0, item));
        pulse.attach_to_thread();
        queues.for_each(&0, |_| {});
        queues.retain(&0, |_| true);
        while queues.pop_if(&0, |_| true).is_some() {}
        assert_eq!(queues.pop_if(&0, |_| true), None);
        assert_eq!(pulse.read().0, 300);
    }

    #[test]
    fn a_turn_that_goes_round_a_queue_for_ever_stops_counting_as_progress() {
        let (pulse, mut watch) = (Arc::<ProgressCounter>::default(), ProgressWatch::default());
        pulse.attach_to_thread();
        for _ in 0..2 {
            pulse.note(None);
            let has_advanced = |_: &_| {
                ProgressCounter::beat();
                watch.has_advanced(pulse.read().0, Duration::from_secs(1))
            };
            assert_eq!((0..600).filter(has_advanced).count(), 61);
        }
    }
}
