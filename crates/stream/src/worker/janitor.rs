//! Holds, trims and the measuring of lag, for all of a thread's tasks at once.
//!
//! Each shard gets one round at a time: holds, then trims, then a question about where the tasks'
//! inputs end. What arises meanwhile is merged, so a shard that is down causes no backlog.

use std::collections::{BTreeMap, BTreeSet};

use tagline_control::TaskId;
use tagline_log::{
    Answer, CallId, Command, Failure, HolderId, Operation, Query, Session, ShardId, Stamp, Tag,
};

use crate::task::Pins;

#[derive(Default)]
struct Chores {
    holds: BTreeMap<(HolderId, Tag), Stamp>,
    trims: BTreeMap<Tag, Stamp>,
    measures: BTreeSet<(TaskId, Tag)>,
}

#[derive(Default)]
pub(super) struct Janitor {
    waiting: BTreeMap<ShardId, Chores>,
    /// Each round that is under way, by its current call, with what is left of it.
    rounds: BTreeMap<CallId, Round>,
}

struct Round {
    shard: ShardId,
    chores: Chores,
}

/// The offset at which one of a task's inputs ends on one shard.
pub(super) struct End {
    pub task: TaskId,
    pub input: (Tag, ShardId),
    pub offset: u64,
}

impl Janitor {
    pub fn pin(&mut self, pins: Pins) {
        for (shard, holder, tag, stamp) in pins.holds {
            let held =
                self.waiting.entry(shard).or_default().holds.entry((holder, tag)).or_default();
            *held = stamp.max(*held);
        }
        for (shard, tag, stamp) in pins.trims {
            self.waiting.entry(shard).or_default().trims.insert(tag, stamp);
        }
    }

    pub fn measure(&mut self, task: TaskId, (tag, shard): (Tag, ShardId)) {
        self.waiting.entry(shard).or_default().measures.insert((task, tag));
    }

    /// Starts a round on each shard that has chores and no round.
    pub fn start(&mut self, session: &mut Session) {
        let busy: BTreeSet<_> = self.rounds.values().map(|round| round.shard).collect();
        let free: Vec<_> = self.waiting.extract_if(.., |shard, _| !busy.contains(shard)).collect();
        free.into_iter().for_each(|(shard, chores)| self.go_on(Round { shard, chores }, session));
    }

    /// Takes the answer to a call. If it is one of the janitor's, the round goes on.
    pub fn handle_answer(
        &mut self,
        call: CallId,
        result: &Result<Answer, Failure>,
        session: &mut Session,
    ) -> Vec<End> {
        let Some(round) = self.rounds.remove(&call) else { return Vec::new() };
        match result {
            Ok(Answer::Tags(infos)) => {
                let end = |((task, tag), info): (_, &tagline_log::TagInfo)| End {
                    task,
                    input: (tag, round.shard),
                    offset: info.end_offset(),
                };
                return round.chores.measures.into_iter().zip(infos).map(end).collect();
            }
            Ok(_) => self.go_on(round, session),
            // No trim without its holds. The tasks' next pins will cover these.
            Err(failure) => tracing::warn!(shard = %round.shard, %failure, "cannot trim"),
        }
        Vec::new()
    }

    fn go_on(&mut self, mut round: Round, session: &mut Session) {
        let Chores { holds, trims, measures } = &mut round.chores;
        let operation: Operation = if !holds.is_empty() {
            let hold = |((holder, tag), stamp)| (holder, tag, stamp);
            Command::Hold(std::mem::take(holds).into_iter().map(hold).collect()).into()
        } else if !trims.is_empty() {
            Command::Trim(std::mem::take(trims).into_iter().collect()).into()
        } else if !measures.is_empty() {
            Query::Describe(measures.iter().map(|&(_, tag)| tag).collect()).into()
        } else {
            return;
        };
        self.rounds.insert(session.call(round.shard, operation), round);
    }
}
