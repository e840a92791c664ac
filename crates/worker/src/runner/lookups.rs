//! Putting nodes' questions to a running task, between its turns.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::task::Poll;
use std::time::Duration;

use tagline_dataflow::task::OpenQuestion;
use tagline_log::protocol::NodeQuery;
use tagline_log::{NodeId, Session};
use tagline_metadata::{TaskAnswer, TaskQuestion};
use tagline_state::Unavailable;

use super::{Runner, State, message};
use crate::fetcher;
use crate::lookup_polls::LookupPolls;
use crate::task_session::TaskSession;

/// Beyond so many open questions, a task puts further ones off.
const MAX_OPEN: usize = 4096;

impl Runner {
    /// Takes a question. The task may be due for a turn after this.
    pub fn ask(
        &mut self,
        now: Duration,
        link: &mut TaskSession<'_>,
        polls: &mut LookupPolls,
        (node, question): (NodeId, TaskQuestion),
    ) {
        if self.questions.len() >= MAX_OPEN {
            return polls.answer(node, question.id, TaskAnswer::NotNow);
        }
        let is_behind = self.task.as_ref().is_some_and(|task| !task.has_reached(&question));
        let mut open = OpenQuestion::new(now, question);
        if let Poll::Ready(answer) = self.answer(now, link, &mut open) {
            return polls.answer(node, open.id(), answer);
        }
        self.questions.push((node, open));
        if is_behind && self.questions.len() == 1 {
            self.hurry_leader(link.session);
        }
    }

    pub fn has_questions(&self) -> bool {
        !self.questions.is_empty()
    }

    /// A leader keeps word of a saved marker until it has something else to send, so it is given a reason to.
    fn hurry_leader(&self, session: &mut Session) {
        let home = self.task.as_ref().map(|task| task.home());
        if let Some(leader) = home.and_then(|home| session.leader(home)) {
            session.inquire(leader, NodeQuery::Ends(Vec::new()));
        }
    }

    /// Goes on with the open questions. The task may be due for a turn after this.
    #[inline]
    pub fn answer_questions(
        &mut self,
        now: Duration,
        link: &mut TaskSession<'_>,
        polls: &mut LookupPolls,
    ) {
        for (node, mut open) in std::mem::take(&mut self.questions) {
            match self.answer(now, link, &mut open) {
                Poll::Ready(answer) => polls.answer(node, open.id(), answer),
                Poll::Pending => self.questions.push((node, open)),
            }
        }
    }

    /// A process that panics over a question has changed nothing, so its task goes on.
    fn answer(
        &mut self,
        now: Duration,
        link: &mut TaskSession<'_>,
        open: &mut OpenQuestion,
    ) -> Poll<TaskAnswer> {
        let (State::Running(..), Some(task)) = (&self.state, &mut self.task) else {
            return Poll::Ready(TaskAnswer::NotNow);
        };
        let answer = catch_unwind(AssertUnwindSafe(|| task.answer(now, open)));
        if matches!(answer, Ok(Poll::Pending)) {
            self.fetcher.send(link, task, fetcher::BLOCKS);
        }
        answer.unwrap_or_else(|panic| {
            Poll::Ready(match panic.downcast_ref() {
                Some(&why @ Unavailable::CacheDamaged) => {
                    self.handle_unavailable(now, link, why);
                    TaskAnswer::NotNow
                }
                Some(why) => TaskAnswer::Failed(why.to_string()),
                None => TaskAnswer::Failed(format!("the job panicked: {}", message(&*panic))),
            })
        })
    }
}
