//! Finding out where a task starts a partition, once it has the first slice.
//!
//! Records are deleted up to any offset, but only whole slices are trimmed, so the start can be inside that slice.
//!
//! Earlier records may have expired before the job started, which is in order. If an operator has
//! given them up instead, the task must stop, as at any other gap. Offsets do not tell the two apart,
//! so each home of the partition is asked in turn. That is done after the slice has come, since the
//! read may have been waiting for that very loss to be accepted.

use tagline_dataflow::task::{Task, TaskError};
use tagline_log::{Answer, CallId, Failure, Query, ShardId, Slice, Stamp, Tag};

use super::task_session::TaskSession;

pub(super) struct StartOffsetCheck {
    slices: Vec<Slice>,
    questions: Vec<Question>,
    /// The first offsets of the partitions whose last homes have answered.
    starts: Vec<(Tag, u64)>,
    /// The partitions whose first slices follow records that were given up.
    broken: Vec<Tag>,
}

struct Question {
    call: CallId,
    tag: Tag,
    home: ShardId,
    /// The stamp of the first slice that came.
    first: Stamp,
    /// What the earlier homes have said.
    first_lost: Option<Stamp>,
    expired_below: u64,
}

impl StartOffsetCheck {
    /// Keeps `slices` back, and asks about the partitions that begin in them at these stamps.
    pub fn ask(link: &mut TaskSession<'_>, firsts: Vec<(Tag, Stamp)>, slices: Vec<Slice>) -> Self {
        let ask = |(tag, first): (Tag, Stamp)| {
            let call = link.query(tag.anchor(), Query::Describe(vec![tag]));
            Question { call, tag, home: tag.anchor(), first, first_lost: None, expired_below: 0 }
        };
        Self {
            slices,
            questions: firsts.into_iter().map(ask).collect(),
            starts: Vec::new(),
            broken: Vec::new(),
        }
    }

    pub fn handle_answer(
        &mut self,
        link: &mut TaskSession<'_>,
        call: CallId,
        result: &Result<Answer, Failure>,
    ) {
        let Some(at) = self.questions.iter().position(|it| it.call == call) else { return };
        let question = &mut self.questions[at];
        if let Ok(Answer::Tags(infos)) = result
            && let [info] = &infos[..]
        {
            question.first_lost = info.first_lost_since(question.first_lost);
            question.expired_below = question.expired_below.max(info.expired_below);
            let Some(next) = info.moved_to else {
                if question.first_lost.is_some_and(|lost| lost < question.first) {
                    self.broken.push(question.tag);
                }
                self.starts.push((question.tag, question.expired_below));
                self.questions.swap_remove(at);
                return;
            };
            question.home = next;
        }
        question.call = link.query(question.home, Query::Describe(vec![question.tag]));
    }

    pub fn is_answered(&self) -> bool {
        self.questions.is_empty()
    }

    /// The slices, unless taking them would skip records that have not expired, and whose loss the job has not accepted.
    pub fn finish(self, task: &mut Task) -> Result<Vec<Slice>, TaskError> {
        self.starts.into_iter().for_each(|(tag, offset)| task.note_first_offset(tag, offset));
        let is_accepted = |tag| {
            let first = self.slices.iter().find(|slice| slice.tag == tag);
            let unwanted = task
                .accepted_losses_end(tag)
                .max(Some(task.start_offset(tag).offset).filter(|&it| it > 0));
            first.is_some_and(|it| Some(it.mark.offset) <= unwanted)
        };
        let broken = self.broken.into_iter().find(|&tag| !is_accepted(tag));
        broken.map_or(Ok(self.slices), |tag| Err(TaskError::GivenUp(task.name_of(tag))))
    }

    pub fn close(self, link: &mut TaskSession<'_>) {
        self.questions.into_iter().for_each(|question| link.cancel(question.call));
    }
}
