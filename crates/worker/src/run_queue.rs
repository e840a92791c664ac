//! Whose turn it is.
//!
//! Turns come in rounds, between which the thread looks at the network.
//!
//! Tasks take turns in order. But one task after a shuffle may have a large share of all events,
//! and on an overloaded thread an equal share of turns would leave it ever further behind the tasks
//! that feed it. So those that cannot keep up with their shuffle get every other turn. So do those
//! that are taking over, since none of their events is served until they have read their state.

use std::collections::VecDeque;

use tagline_metadata::TaskId;

/// The most turns in a round.
const ROUND_TURNS: usize = 20;

/// Why a task needs a turn.
#[derive(Clone, Copy)]
pub(super) enum Need {
    Swamped,
    Ordinary,
}

#[derive(Default)]
pub(super) struct RunQueue {
    ordinary: VecDeque<TaskId>,
    swamped: VecDeque<TaskId>,
    favours_swamped: bool,
    /// The turns that are left in this round.
    turns: usize,
}

impl RunQueue {
    pub fn push(&mut self, task: TaskId, need: Need) {
        match need {
            Need::Swamped => self.swamped.push_back(task),
            Need::Ordinary => self.ordinary.push_back(task),
        }
    }

    pub fn start_round(&mut self) {
        self.turns = ROUND_TURNS;
    }

    /// The next task, unless the round is over.
    pub fn pop(&mut self) -> Option<TaskId> {
        self.turns = self.turns.checked_sub(1)?;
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

    fn task(index: u32) -> TaskId {
        TaskId { job: JobId(1), index }
    }

    #[test]
    fn a_swamped_task_gets_half_of_the_turns_and_the_others_share_the_rest() {
        let (mut queue, mut turns) = (RunQueue::default(), [0; 11]);
        let need = |index| if index == 10 { Need::Swamped } else { Need::Ordinary };
        (0..11).for_each(|index| queue.push(task(index), need(index)));
        for _ in 0..200 / ROUND_TURNS {
            queue.start_round();
            while let Some(task) = queue.pop() {
                turns[task.index as usize] += 1;
                queue.push(task, need(task.index));
            }
        }
        assert_eq!(turns, [10, 10, 10, 10, 10, 10, 10, 10, 10, 10, 100]);
    }
}
