//! Reading the changelogs of a new task's parents into it, until it takes over from them in a rescale.
//!
//! Each is followed as by a standby. Once the parents have been told to close, it is read from the leader
//! instead, since events wait from the closing marker until the task has seen that.

use tagline_dataflow::task::{Task, TaskError};
use tagline_log::{Answer, CallId, Failure, ReadKey, Source};

use super::changelog_reader::{ChangelogReader, Goal};
use super::fetcher::Fetcher;
use super::task_session::TaskSession;

#[derive(Default)]
pub(super) struct Inheritance {
    /// One for each of the task's [parents](Task::parents).
    readers: Vec<ParentReader>,
    /// Whether the task has been told that all of them have caught up.
    is_ready: bool,
    /// Whether some read may have something that has not been taken.
    is_readable: bool,
}

struct ParentReader {
    replay: ChangelogReader,
    goal: Goal,
    fetcher: Fetcher,
    is_close_behind: bool,
}

impl Inheritance {
    /// It reads nothing if the task has no parents.
    pub fn open(link: &mut TaskSession<'_>, task: &mut Task) -> Self {
        let readers = task.parents().map(|parent| ParentReader {
            replay: ChangelogReader::new(parent.changelog()),
            goal: Goal::ask(link, parent.changelog()),
            fetcher: Fetcher::default(),
            is_close_behind: false,
        });
        Self { readers: readers.collect(), ..Self::default() }
    }

    #[inline]
    pub fn is_under_way(&self) -> bool {
        !self.readers.is_empty()
    }

    #[inline]
    pub fn is_catching_up(&self) -> bool {
        self.is_under_way() && !self.is_ready
    }

    pub fn handle_readable(&mut self, read: ReadKey) {
        self.is_readable = self.is_under_way();
        self.readers.iter_mut().for_each(|reader| reader.fetcher.handle_readable(read));
    }

    pub fn handle_answer(
        &mut self,
        link: &mut TaskSession<'_>,
        task: &Task,
        call: CallId,
        result: &Result<Answer, Failure>,
    ) {
        for (parent, ParentReader { replay, goal, .. }) in self.readers.iter_mut().enumerate() {
            if *goal == Goal::Asked(call) {
                match goal.handle_answer(link, result) {
                    Some(last) if task.needs_only_recent_markers_of(parent) => {
                        replay.read_recent(link, last, None);
                    }
                    Some(_) => replay.read(link, None, Source::Follower),
                    None => {}
                }
                self.is_readable = true;
            }
        }
    }

    /// Whether it needs a turn.
    #[inline]
    pub fn has_backlog(&self, task: &Task) -> bool {
        let has_backlog = |it: &ParentReader| it.replay.has_backlog() || it.fetcher.has_backlog();
        (self.is_readable || self.readers.iter().any(has_backlog))
            && task.wants_markers_of_parents()
    }

    /// Gives each parent a turn's worth. `is_closing` says whether they have been told to close.
    pub fn turn(
        &mut self,
        link: &mut TaskSession<'_>,
        task: &mut Task,
        is_closing: bool,
    ) -> Result<(), TaskError> {
        if !task.wants_markers_of_parents() {
            return Ok(());
        }
        let mut has_all = true;
        self.is_readable = false;
        for (reader, parent) in self.readers.iter_mut().zip(task.parents()) {
            has_all &= reader.turn(link, parent, is_closing)?;
        }
        if has_all
            && !std::mem::replace(&mut self.is_ready, true)
            && !task.note_parents_followed()?
        {
            self.close(link);
            *self = Self::open(link, task);
        }
        Ok(())
    }

    pub fn close(&mut self, link: &mut TaskSession<'_>) {
        for ParentReader { mut replay, goal, mut fetcher, .. } in std::mem::take(self).readers {
            replay.close(link);
            goal.cancel(link);
            fetcher.close(link);
        }
    }
}

impl ParentReader {
    /// Says whether the parent has caught up, and has its indexes.
    fn turn(
        &mut self,
        link: &mut TaskSession<'_>,
        parent: &mut Task,
        is_closing: bool,
    ) -> Result<bool, TaskError> {
        if !self.replay.follow(link, parent, self.goal)? {
            return Ok(false);
        }
        if is_closing && !std::mem::replace(&mut self.is_close_behind, true) {
            self.replay.read_without_delay(link);
        }
        self.fetcher.fetch_indexes(link, parent)
    }
}
