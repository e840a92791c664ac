//! A task's turn in a rehearsal, and what becomes of a turn that is given up.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use tagline_state::Unavailable;

use super::{Reader, Rehearsal};
use crate::task::{Task, TaskError};

impl Rehearsal {
    /// Gives a task a turn. Says whether it had to start again with all of its state
    /// instead, as it would on a worker.
    pub(super) fn turn(&mut self, reader: &mut Reader) -> Result<bool, TaskError> {
        let turn = AssertUnwindSafe(|| reader.task.turn(self.now, &mut self.unpacker));
        let panic = match catch_unwind(turn) {
            Ok(outcome) => return outcome.map(|()| false),
            Err(panic) => panic,
        };
        let why = match panic.downcast_ref::<Unavailable>() {
            Some(&why @ (Unavailable::TooMuchDeferred | Unavailable::Moving)) => why,
            Some(why) => panic!("{why}"),
            None => resume_unwind(panic),
        };
        let mut task = Task::new(
            &self.definition,
            self.next_wiring(&reader.task).clone(),
            reader.task.id().index,
        )?;
        task.attach(&self.memory);
        let mut changelog = self.log.get(&task.changelog()).into_iter().flat_map(|it| &it.slices);
        changelog.try_for_each(|slice| task.replay(slice))?;
        *reader = self.take_over(task)?;
        reader.task.load_state_after(why);
        Ok(true)
    }
}
