//! Asking quiet shards for the last shuffled record that a task has read there, before it takes much later ones.
//!
//! If a recovery has lost that record, its sender produces it again, and may by then be on another shard. The
//! task would count it twice before it noticed the loss. So the task waits for the answer, if any shard of its
//! read has taken part in a move. The read has then had to wait for all its shards anyway. Otherwise no sender has
//! moved, and a shard that does not answer soon is not waited for.

use std::time::Duration;

use tagline_dataflow::task::{Task, TaskError};
use tagline_log::{Answer, CallId, Failure, Position, Query, Seek, ShardId, Slice, Tag};

use super::task_session::TaskSession;

const PATIENCE: Duration = Duration::from_millis(200);

pub(super) struct RepeatCheck {
    slices: Vec<Slice>,
    questions: Vec<(CallId, Tag, Position)>,
    lost: Option<(Tag, ShardId)>,
    deadline: Option<Duration>,
}

impl RepeatCheck {
    pub fn ask(
        now: Duration,
        link: &mut TaskSession<'_>,
        records: Vec<(Tag, Position)>,
        slices: Vec<Slice>,
        may_have_moved: bool,
    ) -> Self {
        let ask = |(tag, at): (Tag, Position)| {
            (link.query(at.shard, Query::Seek(tag, Seek::Stamp(at.stamp))), tag, at)
        };
        let questions = records.into_iter().map(ask).collect();
        Self {
            slices,
            questions,
            lost: None,
            deadline: (!may_have_moved).then_some(now + PATIENCE),
        }
    }

    pub fn handle_answer(
        &mut self,
        link: &mut TaskSession<'_>,
        call: CallId,
        result: &Result<Answer, Failure>,
    ) {
        let Some(nth) = self.questions.iter().position(|it| it.0 == call) else { return };
        let (_, tag, at) = self.questions.swap_remove(nth);
        match result {
            Ok(Answer::Found(found)) if found.is_none_or(|it| it.stamp != at.stamp) => {
                self.questions.push((link.query(at.shard, Query::Describe(vec![tag])), tag, at));
            }
            Ok(Answer::Tags(infos)) if infos.iter().any(|it| it.trimmed < at.stamp) => {
                self.lost = Some((tag, at.shard));
            }
            _ => {}
        }
    }

    /// When it can be finished without further answers.
    pub fn due(&self) -> Option<Duration> {
        if self.questions.is_empty() { Some(Duration::ZERO) } else { self.deadline }
    }

    /// The slices, unless they may repeat what the task has had.
    pub fn finish(
        mut self,
        link: &mut TaskSession<'_>,
        task: &Task,
    ) -> Result<Vec<Slice>, TaskError> {
        self.close(link);
        self.lost.map_or(Ok(self.slices), |(tag, shard)| Err(task.diverged(tag, shard)))
    }

    pub fn close(&mut self, link: &mut TaskSession<'_>) {
        self.questions.drain(..).for_each(|(call, ..)| link.cancel(call));
    }
}
