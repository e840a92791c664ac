//! Whose turn it is.
//!
//! Turns come in rounds, between which the thread looks at the network. Tasks that have just got urgent
//! input go first, and their round ends with them, so that their markers leave together and at once.
//!
//! The others take turns in order. But one task after a shuffle may have a large share of all events,
//! and on an overloaded thread an equal share of turns would leave it ever further behind the tasks
//! that feed it. So those that cannot keep up with their shuffle get every other turn.

use std::collections::VecDeque;

use tagline_metadata::TaskId;

/// The most turns of either kind in a round.
const URGENT_TURNS: usize = 16;
const OTHER_TURNS: usize = 8;
/// The others are passed over in no more rounds in a row than this.
const MAX_ROUNDS_PASSED: usize = 1;

/// Why a task needs a turn.
#[derive(Clone, Copy)]
pub(super) enum Need {
    Urgent,
    Swamped,
    Ordinary,
}

#[derive(Default)]
pub(super) struct RunQueue {
    urgent: VecDeque<TaskId>,
    ordinary: VecDeque<TaskId>,
    swamped: VecDeque<TaskId>,
    favours_swamped: bool,
    /// The turns that are left in this round, for urgent tasks and for others.
    turns: (usize, usize),
    rounds_passed: usize,
}

impl RunQueue {
    pub fn push(&mut self, task: TaskId, need: Need) {
        match need {
            Need::Urgent => self.urgent.push_back(task),
            Need::Swamped => self.swamped.push_back(task),
            Need::Ordinary => self.ordinary.push_back(task),
        }
    }

    pub fn start_round(&mut self) {
        let passes_others = !self.urgent.is_empty()
            && self.swamped.is_empty()
            && self.rounds_passed < MAX_ROUNDS_PASSED;
        self.rounds_passed =
            if passes_others && !self.ordinary.is_empty() { self.rounds_passed + 1 } else { 0 };
        let urgent = self.urgent.len().min(URGENT_TURNS);
        self.turns = (urgent, if passes_others { 0 } else { OTHER_TURNS.max(2 * urgent) });
    }

    /// The next task, unless the round is over.
    pub fn pop(&mut self) -> Option<TaskId> {
        if let Some(left) = self.turns.0.checked_sub(1) {
            self.turns.0 = left;
            return self.urgent.pop_front();
        }
        self.turns.1 = self.turns.1.checked_sub(1)?;
        self.favours_swamped ^= true;
        match self.favours_swamped {
            true => self.swamped.pop_front().or_else(|| self.ordinary.pop_front()),
            false => self.ordinary.pop_front().or_else(|| self.swamped.pop_front()),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.ordinary.is_empty() && self.swamped.is_empty()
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
        for _ in 0..200 / OTHER_TURNS {
            queue.start_round();
            while let Some(task) = queue.pop() {
                turns[task.index as usize] += 1;
                queue.push(task, need(task.index));
            }
        }
        assert_eq!(turns, [10, 10, 10, 10, 10, 10, 10, 10, 10, 10, 100]);
    }

    #[test]
    fn an_urgent_task_has_a_round_to_itself_but_starves_nobody() {
        let mut queue = RunQueue::default();
        queue.push(task(0), Need::Ordinary);
        let rounds = [1, 2].map(|index| {
            queue.push(task(index), Need::Urgent);
            queue.start_round();
            Vec::from_iter(std::iter::from_fn(|| Some(queue.pop()?.index)))
        });
        assert_eq!(rounds, [vec![1], vec![2, 0]]);
    }
}
