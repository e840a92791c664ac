//! Finding out whether a trim has taken records that a task has not read.
//!
//! The task would notice by the offset of the tag's next slice. By then it may have taken ticks and other
//! tags' records that come after the missing ones, and fired timers for want of those. So a feed that met
//! a trim takes nothing until the log has said where each of its tags goes on.

use tagline_log::{Answer, CallId, Failure, Query, Seek, ShardId, Tag};

use super::task_session::TaskSession;

#[derive(Default)]
pub(super) struct GapCheck {
    questions: Vec<Question>,
    lost: Option<Tag>,
}

struct Question {
    call: CallId,
    tag: Tag,
    shard: ShardId,
    /// The first offset that the task has not read.
    offset: u64,
}

impl GapCheck {
    /// Asks about these inputs, each of which has been read up to an offset.
    pub fn ask(
        link: &mut TaskSession<'_>,
        inputs: impl Iterator<Item = ((Tag, ShardId), u64)>,
    ) -> Self {
        let ask = |((tag, shard), offset)| Question {
            call: link.query(shard, Query::Describe(vec![tag])),
            tag,
            shard,
            offset,
        };
        Self { questions: inputs.map(ask).collect(), lost: None }
    }

    pub fn handle_answer(
        &mut self,
        link: &mut TaskSession<'_>,
        call: CallId,
        result: &Result<Answer, Failure>,
    ) {
        let Some(at) = self.questions.iter().position(|it| it.call == call) else { return };
        let Question { tag, mut shard, mut offset, .. } = self.questions.swap_remove(at);
        match result {
            Ok(Answer::Tags(infos)) => {
                let Some(info) = infos.first() else { return };
                offset = info.gaps.skip(offset);
                let query = match info.moved_to {
                    _ if offset < info.end_offset() => Query::Seek(tag, Seek::Offset(offset)),
                    Some(next) => {
                        shard = next;
                        Query::Describe(vec![tag])
                    }
                    None => return,
                };
                let call = link.query(shard, query);
                self.questions.push(Question { call, tag, shard, offset });
            }
            Ok(Answer::Found(next)) if next.is_none_or(|it| it.offset > offset) => {
                self.lost = Some(tag);
            }
            // Whatever has a question refused has the read refused too.
            _ => {}
        }
    }

    pub fn is_answered(&self) -> bool {
        self.questions.is_empty()
    }

    /// A tag whose next records are gone.
    pub fn lost(&self) -> Option<Tag> {
        self.lost
    }

    pub fn close(self, link: &mut TaskSession<'_>) {
        self.questions.into_iter().for_each(|question| link.cancel(question.call));
    }
}
