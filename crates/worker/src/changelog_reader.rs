//! Reading a task's changelog into it: for ever as a standby, or up to a fence to take over.

use std::collections::VecDeque;
use std::time::Duration;

use tagline_dataflow::task::{Task, TaskError};
use tagline_log::{
    Answer, CallId, Cursor, Failure, Position, Query, ReadError, ReadKey, ReadSpec, ShardId, Slice,
    Source, Stamp, Start, Tag, TagInfo,
};

use super::task_session::TaskSession;

/// How much of a changelog one turn applies.
const TURN_BYTES: usize = 128 << 10;
/// What a replay may have on the way. A standby, for which nobody is waiting, keeps less.
const TAKEOVER_WINDOW_BYTES: usize = 1 << 20;
const STANDBY_WINDOW_BYTES: usize = 128 << 10;
/// A standby needs no packet for each marker: a takeover fetches the last ones from the leader.
const STANDBY_PUSH_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct ChangelogReader {
    tag: Tag,
    /// Which follower serves a read without end.
    followed_at: Source,
    read: Option<ReadKey>,
    queue: VecDeque<Slice>,
    /// The last marker that was applied.
    applied: Option<Position>,
    /// The read has given all that it was asked for.
    has_ended: bool,
    /// While only the last marker is being read, to learn where to start: where to stop after that.
    last_only: Option<Option<Stamp>>,
    /// The same, while the read that starts there has given nothing.
    from_recent: Option<Option<Stamp>>,
    /// The marker with which that read must begin, unless it begins with the oldest.
    recent_start: Option<Stamp>,
}

/// Where a changelog ended when somebody began to follow it, which must be reached to count as caught up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    Asked(CallId),
    Known(Stamp),
}

impl Goal {
    pub fn ask(link: &mut TaskSession<'_>, tag: Tag) -> Self {
        Self::Asked(link.query(tag.anchor(), Query::Describe(vec![tag])))
    }

    /// Takes the answer to its question. Gives the stamp of the last marker, unless the tag has moved on.
    pub fn handle_answer(
        &mut self,
        link: &mut TaskSession<'_>,
        result: &Result<Answer, Failure>,
    ) -> Option<Stamp> {
        let info = match result {
            Ok(Answer::Tags(infos)) => infos.first(),
            _ => None,
        };
        if let Some(&TagInfo { tag, moved_to: Some(home), .. }) = info {
            *self = Self::Asked(link.query(home, Query::Describe(vec![tag])));
            return None;
        }
        let last = info.and_then(|it| it.last).unwrap_or_default().stamp;
        *self = Self::Known(last);
        Some(last)
    }

    pub fn cancel(self, link: &mut TaskSession<'_>) {
        if let Self::Asked(call) = self {
            link.cancel(call);
        }
    }
}

/// Where a read starts whose first slice has this stamp, on whichever shard.
pub(super) fn starting_at(stamp: Stamp) -> Start {
    Start::After(Cursor::after(Position { stamp: stamp.previous(), shard: ShardId(u16::MAX) }))
}

impl ChangelogReader {
    /// A reader of a task's own changelog. A standby runs beside the next leader, so it follows that node.
    pub fn new(tag: Tag) -> Self {
        let queue = VecDeque::new();
        Self {
            tag,
            followed_at: Source::NextLeader,
            read: None,
            queue,
            applied: None,
            has_ended: false,
            last_only: None,
            from_recent: None,
            recent_start: None,
        }
    }

    /// A reader of a parent's changelog in a rescale. Many new tasks read the same one at once, and a node limits
    /// the rate of replays, so all followers share them.
    pub fn of_parent(tag: Tag) -> Self {
        Self { followed_at: Source::Follower, ..Self::new(tag) }
    }

    pub fn applied(&self) -> Option<Position> {
        self.applied
    }

    pub fn has_backlog(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn is_over(&self) -> bool {
        self.has_ended && self.queue.is_empty()
    }

    /// Goes on from what has been applied. At first that is the oldest marker that is retained,
    /// which is never later than the last commit needs.
    pub fn read(&mut self, link: &mut TaskSession<'_>, through: Option<Stamp>, source: Source) {
        let from = self.applied.map_or(Start::Earliest, |it| Start::After(Cursor::after(it)));
        self.read_from(link, from, through, source);
    }

    /// Goes on following the changelog, but gets each marker as soon as it is saved.
    pub fn read_without_delay(&mut self, link: &mut TaskSession<'_>) {
        self.close(link);
        let from = self.applied.map_or(Start::Earliest, |it| Start::After(Cursor::after(it)));
        self.read = Some(link.read(ReadSpec { from, ..ReadSpec::new([self.tag]) }));
    }

    /// A [turn](ChangelogReader::turn) of a read without end. Says whether it has caught up.
    pub fn follow(
        &mut self,
        link: &mut TaskSession<'_>,
        task: &mut Task,
        goal: Goal,
    ) -> Result<bool, TaskError> {
        self.turn(link, task)?;
        // It ends only if a restore has undone the marker that it asked for.
        if self.is_over() {
            return Err(TaskError::Lost(self.tag));
        }
        Ok(matches!(goal, Goal::Known(goal) if goal <= self.applied.unwrap_or_default().stamp))
    }

    /// Reads the last marker, and then from where that says that the recent ones start.
    pub fn read_recent(&mut self, link: &mut TaskSession<'_>, last: Stamp, through: Option<Stamp>) {
        if last == Stamp::ZERO {
            return self.read(link, through, Source::Follower);
        }
        self.read_from(link, starting_at(last), Some(last), Source::Leader);
        self.last_only = Some(through);
    }

    fn read_from(
        &mut self,
        link: &mut TaskSession<'_>,
        from: Start,
        through: Option<Stamp>,
        source: Source,
    ) {
        self.close(link);
        (self.last_only, self.from_recent) = (None, None);
        self.has_ended = through.is_some_and(|it| it <= self.applied.unwrap_or_default().stamp);
        let spec = ReadSpec {
            from,
            through,
            source: if through.is_none() && source == Source::Follower {
                self.followed_at
            } else {
                source
            },
            window_bytes: through.map_or(STANDBY_WINDOW_BYTES, |_| TAKEOVER_WINDOW_BYTES),
            push_interval: through.map_or(STANDBY_PUSH_INTERVAL, |_| Duration::ZERO),
            ..ReadSpec::new([self.tag])
        };
        self.read = (!self.has_ended).then(|| link.read(spec));
    }

    /// Applies a turn's worth. Fails if a standby fell so far behind that there is a gap.
    pub fn turn(&mut self, link: &mut TaskSession<'_>, task: &mut Task) -> Result<(), TaskError> {
        let mut bytes = 0;
        while self.refill(link, task)? && bytes < TURN_BYTES {
            let slice = self.queue.pop_front().expect("just refilled");
            if let Some(through) = self.last_only.take() {
                self.recent_start = task.recent_start(&slice)?;
                let from = self.recent_start.map_or(Start::Earliest, starting_at);
                let source = through.map_or(Source::Follower, |_| Source::AnyReplica);
                self.read_from(link, from, through, source);
                self.from_recent = Some(through);
                continue;
            }
            task.replay(&slice)?;
            (bytes, self.applied) = (bytes + slice.weight(), Some(slice.position()));
        }
        Ok(())
    }

    fn refill(&mut self, link: &mut TaskSession<'_>, task: &mut Task) -> Result<bool, TaskError> {
        let Some(read) = self.read.filter(|_| self.queue.is_empty()) else {
            return Ok(self.has_backlog());
        };
        let is_late = |first: &Slice| self.recent_start.is_some_and(|it| it < first.mark.stamp);
        match (link.session.take(read), self.from_recent) {
            (Ok(None), _) => {}
            // A recovery has lost that marker. Only a whole replay finds out what the state lacks.
            (Ok(Some(batch)), Some(through)) if batch.slices.first().is_some_and(is_late) => {
                task.start_at_oldest();
                self.read(link, through, Source::Follower);
            }
            (Ok(Some(batch)), _) => {
                self.from_recent.take_if(|_| !batch.slices.is_empty());
                (self.queue, self.has_ended) = (batch.slices.into(), batch.ended);
            }
            // Any instance may trim to anywhere before what is needed, which can be after that start.
            (Err(ReadError::Trimmed(_)), Some(through)) => {
                task.start_at_oldest();
                self.read(link, through, Source::Follower);
            }
            (Err(error), _) => return Err(error.into()),
        }
        Ok(self.has_backlog())
    }

    pub fn close(&mut self, link: &mut TaskSession<'_>) {
        self.read.take().into_iter().for_each(|read| link.close_read(read));
        self.queue.clear();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tagline_log::protocol::Request;
    use tagline_log::{NodeId, Placement, Session, Topology, Transmit};
    use tagline_metadata::{JobId, TaskId};

    use super::*;

    /// How many of ten readers of one changelog go to each node. Node 1 leads.
    fn reads_by_node(new_reader: fn(Tag) -> ChangelogReader) -> Vec<(u32, usize)> {
        let (home, nodes) = (ShardId(1), [1, 2, 3].map(NodeId));
        let mut topology = Topology::default();
        topology.nodes.extend(nodes.map(|node| (node, String::new())));
        topology.shards.insert(home, Placement::new(nodes.into()));
        let (session, owners) = (&mut Session::new(topology, 0), &mut Default::default());
        for index in 0..10 {
            let link = &mut TaskSession { session, owners, task: TaskId { job: JobId(1), index } };
            new_reader(Tag::local(home, 1, 0)).read(link, None, Source::Follower);
        }
        let mut reads = BTreeMap::new();
        while let Some(transmit) = session.poll_transmit() {
            if let Transmit::Send(node, Request::Subscribe(..)) = transmit {
                *reads.entry(node.0).or_default() += 1;
            }
        }
        Vec::from_iter(reads)
    }

    #[test]
    fn new_tasks_share_the_followers_and_standbys_read_from_the_next_leader() {
        assert_eq!(reads_by_node(ChangelogReader::of_parent), [(2, 5), (3, 5)]);
        assert_eq!(reads_by_node(ChangelogReader::new), [(2, 10)]);
    }
}
