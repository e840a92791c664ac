//! Giving a rescale's new task a hold of its own wherever an old task may have one on its input.
//!
//! The old holds are released when the rescale ends, and a task's ordinary holds follow its commits only
//! after some seconds. So a task does not report that it has settled until it has seen its own holds in
//! the log. Each home of a partition is asked in turn, and asked again after a hold has been placed
//! there, since the partition may have moved on meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use tagline_dataflow::task::Task;
use tagline_log::{Answer, CallId, Command, Failure, Query, ShardId, Stamp, Tag, TagInfo};
use tagline_metadata::{Access, Job, JobId};

use super::task_session::TaskSession;

pub(super) struct HoldTransfer {
    old_generation: JobId,
    /// Each partition that the job has read, with each home on which it has.
    read: BTreeSet<(Tag, ShardId)>,
    /// The call that is under way for each unfinished partition, and the home that it has gone to.
    calls: BTreeMap<CallId, (Tag, ShardId)>,
}

impl HoldTransfer {
    /// The task must have taken over, so that it knows all that its parents have read.
    pub fn start(link: &mut TaskSession<'_>, task: &Task, job: &Job, old: JobId) -> Self {
        let partitions = BTreeSet::from_iter(job.partitions(link.task, Access::Read));
        let read = task.last_read().into_keys().filter(|(tag, _)| partitions.contains(tag));
        let mut transfer =
            Self { old_generation: old, read: read.collect(), calls: BTreeMap::new() };
        for tag in BTreeSet::from_iter(transfer.read.iter().map(|&(tag, _)| tag)) {
            transfer.ask(link, tag, tag.anchor());
        }
        transfer
    }

    pub fn is_done(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn handle_answer(
        &mut self,
        link: &mut TaskSession<'_>,
        call: CallId,
        result: &Result<Answer, Failure>,
    ) {
        let Some((tag, home)) = self.calls.remove(&call) else { return };
        let Ok(Answer::Tags(infos)) = result else { return self.ask(link, tag, home) };
        let holder = link.task.holder();
        for info in infos {
            let is_held = info.holds.iter().any(|it| it.0 == holder);
            if let Some(stamp) = self.wanted_hold(info, home).filter(|_| !is_held) {
                let call = link.command(home, Command::Hold(vec![(holder, tag, stamp)]));
                self.calls.insert(call, (tag, home));
            } else if let Some(next) = info.moved_to {
                self.ask(link, tag, next);
            }
        }
    }

    /// The old task's hold. If that may still be on its way, the new task keeps everything for now.
    fn wanted_hold(&self, info: &TagInfo, home: ShardId) -> Option<Stamp> {
        let old = info.holds.iter().find(|it| JobId::of_holder(it.0) == self.old_generation);
        let may_come = info.moved_to.is_none() || self.read.contains(&(info.tag, home));
        old.map(|&(_, stamp)| stamp).or(may_come.then_some(Stamp::ZERO))
    }

    fn ask(&mut self, link: &mut TaskSession<'_>, tag: Tag, home: ShardId) {
        self.calls.insert(link.query(home, Query::Describe(vec![tag])), (tag, home));
    }

    pub fn close(self, link: &mut TaskSession<'_>) {
        self.calls.into_keys().for_each(|call| link.cancel(call));
    }
}
