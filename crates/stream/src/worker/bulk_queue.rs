//! The tasks that have bulk input to process, and how many turns they get for it.
//!
//! They get one turn whenever no task has urgent work, and then the network is looked at again. So
//! urgent input waits for one turn at most, and no marker waits for bulk work before it is sent. A
//! thread that is never without urgent work still gives them a share.

use std::collections::VecDeque;
use std::time::Duration;

use tagline_control::TaskId;

/// On a thread with no time to spare, bulk input still gets a turn this often.
const BUSY_GAP: Duration = Duration::from_millis(1);
/// It gets several turns at a time once a task has waited this long.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);
const OVERDUE_TURNS: usize = 8;
/// A task keeps its place for this many turns, because its counters are in the cache.
const CONSECUTIVE_TURNS: usize = 16;

#[derive(Default)]
pub(super) struct BulkQueue {
    /// Each with the time at which it joined the back.
    tasks: VecDeque<(TaskId, Duration)>,
    /// How many turns the first has had.
    turns: usize,
    served_at: Duration,
}

impl BulkQueue {
    pub fn push(&mut self, now: Duration, task: TaskId) {
        self.tasks.push_back((task, now));
    }

    /// How many turns to give before the network is looked at again.
    pub fn allowance(&self, now: Duration, has_urgent_work: bool) -> usize {
        match self.tasks.front() {
            None => 0,
            Some(_) if !has_urgent_work => 1,
            Some(_) if now < self.served_at + BUSY_GAP => 0,
            Some(&(_, since)) if now < since + OVERDUE_AFTER => 1,
            Some(_) => OVERDUE_TURNS,
        }
    }

    /// The task whose turn it is. It stays in the queue until [`BulkQueue::finish`].
    pub fn next(&mut self, now: Duration) -> Option<TaskId> {
        if self.turns == CONSECUTIVE_TURNS {
            let (task, _) = *self.tasks.front()?;
            self.finish();
            self.push(now, task);
        }
        let &(task, _) = self.tasks.front()?;
        (self.turns, self.served_at) = (self.turns + 1, now);
        Some(task)
    }

    /// Takes out the task that had the last turn.
    pub fn finish(&mut self) {
        self.tasks.pop_front();
        self.turns = 0;
    }

    pub fn remove(&mut self, task: TaskId) {
        self.tasks.retain(|&(other, _)| other != task);
        self.turns = 0;
    }

    pub fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use tagline_control::JobId;

    use super::*;

    fn queue_of(tasks: u32) -> BulkQueue {
        let mut queue = BulkQueue::default();
        (0..tasks).for_each(|index| queue.push(Duration::ZERO, TaskId { job: JobId(1), index }));
        queue
    }

    #[test]
    fn bulk_work_yields_to_urgent_work_and_gets_more_the_longer_it_has_waited() {
        let (mut queue, ms) = (queue_of(1), Duration::from_millis);
        queue.next(ms(10));
        assert_eq!(queue.allowance(ms(10), false), 1);
        assert_eq!([10, 11, 1000].map(|now| queue.allowance(ms(now), true)), [0, 1, OVERDUE_TURNS]);
    }

    #[test]
    fn a_task_that_is_never_finished_does_not_keep_the_others_waiting() {
        let (mut queue, mut turns) = (queue_of(3), [0; 3]);
        for _ in 0..6 * CONSECUTIVE_TURNS {
            turns[queue.next(Duration::ZERO).unwrap().index as usize] += 1;
        }
        assert_eq!(turns, [2 * CONSECUTIVE_TURNS; 3]);
    }
}
