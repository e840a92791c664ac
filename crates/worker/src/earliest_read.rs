//! Reading each of a task's inputs from its own start, when something before its cursor has been trimmed.
//!
//! Each partition's homes are asked where it starts. If it was compacted beyond what the task has read,
//! its survivors come first. One ordinary read then goes on from there.

use std::collections::BTreeSet;

use tagline_compaction::{CatchUp, Error};
use tagline_dataflow::graph::InputGroup;
use tagline_dataflow::task::{Task, TaskError};
use tagline_log::{
    Answer, CallId, Failure, Query, ReadError, ReadKey, ReadSpec, ShardId, Slice, Tag, TagInfo,
};

use super::gap_check::GapCheck;
use super::task_session::TaskSession;

pub(super) struct EarliestRead {
    feed: InputGroup,
    spec: ReadSpec,
    /// The questions that are open, each with what the partition's earlier homes have said.
    questions: Vec<(CallId, Tag, ShardId, Option<TagInfo>)>,
    partitions: Vec<TagInfo>,
    /// What the partitions' homes said for the attempt before, which failed as trimmed.
    earlier: Option<(Vec<TagInfo>, ReadError)>,
    catch_up: Option<(CatchUp, Vec<ReadKey>)>,
}

pub(super) enum Polled {
    /// The session has to bring something first.
    Pending,
    /// Survivors are about to come.
    Planned,
    Slices(Vec<Slice>),
    /// This read goes on from here.
    Over(ReadSpec),
}

impl EarliestRead {
    pub fn start(link: &mut TaskSession<'_>, feed: InputGroup, spec: ReadSpec) -> Self {
        let ask = |&tag: &Tag| {
            (link.query(tag.anchor(), Query::Describe(vec![tag])), tag, tag.anchor(), None)
        };
        let questions = spec.tags.iter().filter(|tag| !tag.is_shared()).map(ask).collect();
        Self { feed, spec, questions, partitions: Vec::new(), earlier: None, catch_up: None }
    }

    /// Begins again because of `error`. If no partition has changed meanwhile, that error is final.
    pub fn restart(&mut self, link: &mut TaskSession<'_>, error: ReadError) {
        self.close(link);
        let earlier = Some((std::mem::take(&mut self.partitions), error));
        *self = Self { earlier, ..Self::start(link, self.feed, self.spec.clone()) };
    }

    /// Whether it is reading by what its partitions' homes have said.
    pub fn has_begun(&self) -> bool {
        self.catch_up.is_some()
    }

    pub fn partitions(&self) -> &[TagInfo] {
        &self.partitions
    }

    pub fn has_read(&self, read: ReadKey) -> bool {
        self.catch_up.as_ref().is_some_and(|(_, reads)| reads.contains(&read))
    }

    /// True if the call was its own.
    pub fn handle_answer(
        &mut self,
        link: &mut TaskSession<'_>,
        call: CallId,
        result: &Result<Answer, Failure>,
    ) -> bool {
        let Some(at) = self.questions.iter().position(|it| it.0 == call) else { return false };
        let (_, tag, mut home, mut known) = self.questions.swap_remove(at);
        if let Ok(Answer::Tags(infos)) = result
            && let Some(whole) =
                known.take().into_iter().chain(infos.clone()).reduce(TagInfo::followed_by)
        {
            let Some(next) = whole.moved_to else {
                self.partitions.push(whole);
                return true;
            };
            (home, known) = (next, Some(whole));
        }
        self.questions.push((link.query(home, Query::Describe(vec![tag])), tag, home, known));
        true
    }

    /// The task must have finished all that it was offered.
    pub fn poll(
        &mut self,
        link: &mut TaskSession<'_>,
        task: &mut Task,
    ) -> Result<Polled, TaskError> {
        if !self.questions.is_empty() {
            return Ok(Polled::Pending);
        } else if self.catch_up.is_none() && self.begin(link, task)? {
            return Ok(Polled::Planned);
        }
        let (catch_up, reads) = self.catch_up.as_mut().expect("it has begun");
        while let Some(awaited) = catch_up.awaited() {
            let taken = match link.session.take(reads[awaited]) {
                Ok(Some(batch)) => {
                    task.note_moves(&batch.moves);
                    catch_up.handle_batch(awaited, batch)
                }
                Ok(None) => return Ok(Polled::Pending),
                Err(error @ ReadError::Trimmed(_)) => {
                    self.restart(link, error);
                    return Ok(Polled::Pending);
                }
                Err(error) => return Err(error.into()),
            };
            if matches!(taken, Err(Error::GivenUp(tag)) if task.reached_offset(tag) < task.accepted_losses_end(tag))
            {
                continue;
            }
            taken.map_err(|error| match error {
                Error::GivenUp(tag) => {
                    let copy = self
                        .partitions
                        .iter()
                        .find(|it| it.tag == tag)
                        .and_then(|it| it.live_survivors());
                    TaskError::SurvivorsGivenUp {
                        name: task.name_of(tag),
                        end: copy.map_or(0, |it| it.offsets.end),
                    }
                }
                Error::Batch(error) => error.into(),
                _ => tagline_batch::BatchError::Malformed("its survivors cannot be decoded").into(),
            })?;
        }
        let (slices, rest) = (catch_up.take(), catch_up.rest());
        if !slices.is_empty() {
            return Ok(Polled::Slices(slices));
        }
        self.close(link);
        Ok(Polled::Over(rest))
    }

    /// Asks whether the task's next records are still there, unless survivors stand for them.
    pub fn gap_check(&self, link: &mut TaskSession<'_>, task: &Task) -> GapCheck {
        let mut tags = BTreeSet::from_iter(&self.spec.tags);
        for info in &self.partitions {
            let reached = task.reached_offset(info.tag).map(|it| info.gaps.skip(it));
            if info.live_survivors().is_some_and(|it| Some(it.offsets.start) <= reached) {
                tags.remove(&info.tag);
            }
        }
        let offsets = task.offsets().into_iter();
        GapCheck::ask(link, offsets.filter(|(it, offset)| *offset > 0 && tags.contains(&it.0)))
    }

    /// True if there are survivors to read.
    fn begin(&mut self, link: &mut TaskSession<'_>, task: &mut Task) -> Result<bool, TaskError> {
        self.partitions.sort_unstable_by_key(|it| it.tag);
        let start = |it: &TagInfo| (it.trimmed, it.survivors.clone());
        if let Some((earlier, error)) = self.earlier.take()
            && earlier.iter().map(start).eq(self.partitions.iter().map(start))
        {
            return Err(error.into());
        }
        self.partitions.iter().try_for_each(|it| task.check_period(it))?;
        let skipping = self.partitions.iter().filter(|it| !it.gaps.is_empty());
        task.note_gaps(&Vec::from_iter(skipping.map(|it| (it.tag, it.gaps.clone()))));
        // The task may have gone on since an earlier attempt.
        self.spec.tag_starts = task.partition_starts(self.feed).collect();
        let reached = self.partitions.iter().map(|it| (it.clone(), task.reached_offset(it.tag)));
        let catch_up = CatchUp::new(self.spec.clone(), &Vec::from_iter(reached));
        let reads = catch_up.reads().map(|spec| link.read(spec)).collect();
        Ok(!self.catch_up.insert((catch_up, reads)).1.is_empty())
    }

    pub fn close(&mut self, link: &mut TaskSession<'_>) {
        self.questions.drain(..).for_each(|(call, ..)| link.cancel(call));
        self.catch_up.take().into_iter().flat_map(|it| it.1).for_each(|read| link.close_read(read));
    }
}
