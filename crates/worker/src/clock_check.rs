//! Asking a shard what its nodes' clocks show, for a task that waits at a leap of them.

use tagline_dataflow::task::Task;
use tagline_log::{Answer, CallId, Failure, Position, Query, ShardClocks};

use super::task_session::TaskSession;

pub(super) struct ClockCheck {
    /// The slice that waits.
    question: Position,
    call: CallId,
    clocks: Option<ShardClocks>,
    is_answered: bool,
}

impl ClockCheck {
    /// Puts the task's question, if it has one.
    pub fn ask(link: &mut TaskSession<'_>, task: &Task) -> Option<Self> {
        let question = task.clock_question()?;
        let call = link.query(question.shard, Query::Clocks);
        Some(Self { question, call, clocks: None, is_answered: false })
    }

    /// A failure is final, since the session has retried all that could go better another time.
    pub fn handle_answer(&mut self, call: CallId, result: &Result<Answer, Failure>) {
        if call == self.call {
            self.is_answered = true;
            if let Ok(Answer::Clocks(clocks)) = result {
                self.clocks = Some(*clocks);
            }
        }
    }

    pub fn is_answered(&self) -> bool {
        self.is_answered
    }

    pub fn finish(self, task: &mut Task) {
        task.hear_of_clocks(self.question, self.clocks);
    }

    pub fn close(self, link: &mut TaskSession<'_>) {
        link.cancel(self.call);
    }
}
