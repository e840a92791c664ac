//! Whose turn it is.
//!
//! Tasks take turns in order. But one task after a shuffle may have a large share of all events,
//! and on an overloaded thread an equal share of turns would leave it ever further behind the tasks
//! that feed it. So those that cannot keep up with their shuffle get every other turn.

use std::collections::VecDeque;

use tagline_metadata::TaskId;

#[derive(Default)]
pub(super) struct RunQueue {
    ordinary: VecDeque<TaskId>,
    swamped: VecDeque<TaskId>,
    favours_swamped: bool,
}

impl RunQueue {
    pub fn push(&mut self, task: TaskId, is_swamped: bool) {
        if is_swamped { &mut self.swamped } else { &mut self.ordinary }.push_back(task);
    }

    pub fn pop(&mut self) -> Option<TaskId> {
        self.favours_swamped ^= true;
        match self.favours_swamped {
            true => self.swamped.pop_front().or_else(|| self.ordinary.pop_front()),
            false => self.ordinary.pop_front().or_else(|| self.swamped.pop_front()),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.ordinary.is_empty() && self.swamped.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use tagline_metadata::JobId;

    use super::*;

    #[test]
    fn a_swamped_task_gets_half_of_the_turns_and_the_others_share_the_rest() {
        let (mut rota, mut turns) = (RunQueue::default(), [0; 11]);
        (0..11).for_each(|index| rota.push(TaskId { job: JobId(1), index }, index == 10));
        for _ in 0..100 {
            let task = rota.pop().unwrap();
            turns[task.index as usize] += 1;
            rota.push(task, task.index == 10);
        }
        assert_eq!(turns, [5, 5, 5, 5, 5, 5, 5, 5, 5, 5, 50]);
    }
}
