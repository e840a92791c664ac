//! Holds, trims and the measuring of lag, for all of a thread's tasks at once.
//!
//! Each shard gets one round at a time: holds, then trims, then a question about where the tasks'
//! inputs end. What arises meanwhile is merged, so a shard that is down causes no backlog. Only
//! the first trim of each instance's changelog does not wait its turn.
//!
//! Holds and trims follow from markers, and would delete what a log that is restored from a backup
//! still needs. So all chores are dropped when a connection breaks, and tasks hand them in afresh.
//!
//! A shuffle's receiver has a few slices on every shard. Were all those shards visited in every
//! sweep, chores would outnumber events in a large cluster, so they take turns. How many have one
//! in a sweep follows the work that the tasks have done, since that is what leaves something to trim.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_dataflow::task::HoldsAndTrims;
use tagline_log::{
    Answer, CallId, Command, Failure, HolderId, OffsetGaps, Operation, Query, Session, ShardId,
    Stamp, Tag, TagInfo,
};
use tagline_metadata::TaskId;

/// A shard whose chores can wait is visited once in so many sweeps, if the tasks are busy enough.
const MAX_SWEEPS_WAITED: usize = 16;
/// So many such shards are visited in a sweep anyway, which in a small cluster is all of them.
const MIN_VISITS: usize = 4;
/// Beyond those, each visit takes this many processed records.
const RECORDS_PER_VISIT: u64 = 1000;

#[derive(Default)]
struct MaintenanceWork {
    /// They are for a stream or a changelog, or for a task that is behind.
    is_pressing: bool,
    holds: BTreeMap<(HolderId, Tag), Stamp>,
    trims: BTreeMap<Tag, Stamp>,
    measures: BTreeMap<(TaskId, Tag), Seen>,
}

#[derive(Default)]
pub(super) struct LogMaintenance {
    waiting: BTreeMap<ShardId, MaintenanceWork>,
    /// Each round that is under way, by its current call, with what is left of it.
    rounds: BTreeMap<CallId, Round>,
    /// The shards in `waiting`, the one that has waited longest first.
    turns: Vec<ShardId>,
    /// How many records the tasks have processed since the last sweep.
    records: u64,
}

struct Round {
    shard: ShardId,
    chores: MaintenanceWork,
}

/// The offset at which one of a task's inputs ends on one shard, or zero if none of it is left.
pub(super) struct End {
    pub task: TaskId,
    pub input: (Tag, ShardId),
    pub offset: u64,
    pub gaps: OffsetGaps,
    /// Set if it ends before a slice that the task had read when it asked, to when that was.
    pub lacks_slice_seen_at: Option<Duration>,
}

/// The stamp of the last slice of a tag that a task had read at some time. Zero if there was none.
#[derive(Clone, Copy)]
pub(super) struct Seen {
    pub stamp: Stamp,
    pub at: Duration,
}

impl LogMaintenance {
    /// Forgets every chore, and ignores the answers to those that are under way.
    pub fn clear(&mut self) {
        *self = Self::default();
    }

    pub fn note_work(&mut self, records: u64) {
        self.records += records;
    }

    pub fn pin(&mut self, pins: HoldsAndTrims) {
        for (shard, holder, tag, stamp) in pins.holds {
            let held = self.chores(tag, shard).holds.entry((holder, tag)).or_default();
            *held = stamp.max(*held);
        }
        for (shard, tag, stamp) in pins.trims {
            self.chores(tag, shard).trims.insert(tag, stamp);
        }
    }

    /// Trims a changelog in a round of its own, for a task that may not live until the next sweep.
    pub fn trim_now(&mut self, (shard, tag, stamp): (ShardId, Tag, Stamp), session: &mut Session) {
        let chores = MaintenanceWork { trims: [(tag, stamp)].into(), ..MaintenanceWork::default() };
        self.go_on(Round { shard, chores }, session);
    }

    pub fn measure(
        &mut self,
        task: TaskId,
        (tag, shard): (Tag, ShardId),
        seen: Seen,
        is_behind: bool,
    ) {
        let chores = self.chores(tag, shard);
        chores.measures.insert((task, tag), seen);
        chores.is_pressing |= is_behind;
    }

    fn chores(&mut self, tag: Tag, shard: ShardId) -> &mut MaintenanceWork {
        let chores = self.waiting.entry(shard).or_insert_with(|| {
            self.turns.push(shard);
            MaintenanceWork::default()
        });
        chores.is_pressing |= !tag.is_shared();
        chores
    }

    /// Starts a round on each shard that has none, if its chores are pressing or it has its turn.
    pub fn start(&mut self, session: &mut Session) {
        let busy: BTreeSet<_> = self.rounds.values().map(|round| round.shard).collect();
        let shards = session.topology().shards.len();
        let earned = (std::mem::take(&mut self.records) / RECORDS_PER_VISIT) as usize;
        let mut visits = 0..shards.div_ceil(MAX_SWEEPS_WAITED).min(earned).max(MIN_VISITS);
        let is_due = |shard: &mut ShardId| {
            !busy.contains(shard) && (self.waiting[shard].is_pressing || visits.next().is_some())
        };
        for shard in Vec::from_iter(self.turns.extract_if(.., is_due)) {
            let chores = self.waiting.remove(&shard).expect("a shard with a turn has chores");
            self.go_on(Round { shard, chores }, session);
        }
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
                let end = |(((task, tag), seen), info): ((_, Seen), &TagInfo)| {
                    // A deleted tag has no last slice, only a trim point.
                    let last = info.last.unwrap_or_default().stamp.max(info.trimmed);
                    // A task that starts after all was trimmed never comes to the end, and is not behind.
                    let offset = if last > info.trimmed { info.end_offset() } else { 0 };
                    End {
                        task,
                        input: (tag, round.shard),
                        offset,
                        gaps: info.gaps.clone(),
                        lacks_slice_seen_at: (last < seen.stamp).then_some(seen.at),
                    }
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
        let MaintenanceWork { holds, trims, measures, .. } = &mut round.chores;
        let operation: Operation = if !holds.is_empty() {
            let hold = |((holder, tag), stamp)| (holder, tag, stamp);
            Command::Hold(std::mem::take(holds).into_iter().map(hold).collect()).into()
        } else if !trims.is_empty() {
            Command::Trim(std::mem::take(trims).into_iter().collect()).into()
        } else if !measures.is_empty() {
            Query::Describe(measures.keys().map(|&(_, tag)| tag).collect()).into()
        } else {
            return;
        };
        self.rounds.insert(session.call_while_connected(round.shard, operation), round);
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::protocol::Request;
    use tagline_log::{NodeId, Placement, Topology, Transmit};

    use super::*;

    #[test]
    fn visits_follow_the_work_done_and_not_the_number_of_shards() {
        let (node, all) = (NodeId(1), || (0..320).map(ShardId));
        let shards = all().map(|shard| (shard, Placement::new(vec![node]))).collect();
        let topology = Topology {
            version: 1,
            nodes: [(node, String::new())].into(),
            shards,
            ..Topology::default()
        };
        let visits = [100, 10_000, 1_000_000].map(|records| {
            let mut log_maintenance = LogMaintenance::default();
            let trims = all().map(|shard| (shard, Tag::shared(ShardId(1), 1, 0), Stamp(1)));
            log_maintenance.pin(HoldsAndTrims { holds: Vec::new(), trims: trims.collect() });
            log_maintenance.note_work(records);
            log_maintenance.start(&mut Session::new(topology.clone(), 0));
            log_maintenance.rounds.len()
        });
        assert_eq!(visits, [MIN_VISITS, 10, 320 / MAX_SWEEPS_WAITED]);
    }

    #[test]
    fn a_shuffles_shards_take_turns_and_a_changelogs_does_not_wait() {
        let (node, home, all) = (NodeId(1), ShardId(63), || (0..64).map(ShardId));
        let shards = all().map(|shard| (shard, Placement::new(vec![node]))).collect();
        let topology = Topology {
            version: 1,
            nodes: [(node, String::new())].into(),
            shards,
            ..Topology::default()
        };
        let (mut session, mut log_maintenance) =
            (Session::new(topology, 0), LogMaintenance::default());
        let mut visited = BTreeSet::new();
        for _ in 0..MAX_SWEEPS_WAITED {
            let shuffle = all().map(|shard| (shard, Tag::shared(home, 1, 0), Stamp(1)));
            let trims = shuffle.chain([(home, Tag::local(home, 2, 0), Stamp(1))]).collect();
            log_maintenance.pin(HoldsAndTrims { holds: Vec::new(), trims });
            log_maintenance.start(&mut session);
            log_maintenance.rounds.clear();

            let mut called = Vec::new();
            while let Some(Transmit::Send(_, Request::Call(_, shard, _))) = session.poll_transmit()
            {
                called.push(shard);
            }
            assert!(called.contains(&home) && called.len() == MIN_VISITS + 1, "{called:?}");
            visited.extend(called);
        }
        assert!(visited.into_iter().eq(all()));
    }
}
