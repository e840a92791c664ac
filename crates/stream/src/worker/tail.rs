//! One read of one changelog, which can be restarted in another way without missing or repeating a marker.

use std::collections::VecDeque;
use std::time::Duration;

use tagline_log::{
    Answer, CallId, Cursor, Failure, Position, Query, ReadKey, ReadSpec, ShardId, Slice, Source,
    Stamp, Start, Tag, TagInfo,
};

use super::link::Link;
use crate::task::Fault;

/// What a replay may have on the way. A standby, for which nobody is waiting, keeps less.
const TAKEOVER_WINDOW_BYTES: usize = 1 << 20;
const STANDBY_WINDOW_BYTES: usize = 128 << 10;
/// A standby needs no packet for each marker: a takeover fetches the last ones from the leader.
const STANDBY_PUSH_INTERVAL: Duration = Duration::from_millis(50);

/// Where a read starts whose first slice has this stamp, on whichever shard.
pub(super) fn starting_at(stamp: Stamp) -> Start {
    Start::After(Cursor::after(Position { stamp: stamp.previous(), shard: ShardId(u16::MAX) }))
}

pub(super) struct Tail {
    tag: Tag,
    /// The question of where the changelog ends.
    call: Option<CallId>,
    /// Where it ended when the replay began, which a standby must reach to count as caught up.
    pub goal: Option<Stamp>,
    read: Option<ReadKey>,
    queue: VecDeque<Slice>,
    /// Where to start, until a marker has been applied.
    pub from: Start,
    /// The last marker that was applied.
    pub applied: Option<Position>,
    /// The read has given all that it was asked for.
    has_ended: bool,
    /// Only the last marker is being read, to learn where to start.
    pub is_probing: bool,
    /// Whether it follows the leader, marker by marker.
    pub is_prompt: bool,
}

impl Tail {
    pub fn new(tag: Tag) -> Self {
        Self {
            tag,
            call: None,
            goal: None,
            read: None,
            queue: VecDeque::new(),
            from: Start::Earliest,
            applied: None,
            has_ended: false,
            is_probing: false,
            is_prompt: false,
        }
    }

    pub fn has_backlog(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn is_over(&self) -> bool {
        self.has_ended && self.queue.is_empty()
    }

    pub fn has_caught_up(&self) -> bool {
        self.goal.is_some_and(|goal| goal <= self.applied.unwrap_or_default().stamp)
    }

    /// Asks where the changelog ends.
    pub fn ask(&mut self, link: &mut Link<'_>) {
        self.call = Some(link.query(self.tag.anchor(), Query::Describe(vec![self.tag])));
    }

    /// Takes the answer to a call, if it is its own. Gives the goal if that is known now.
    pub fn handle_answer(
        &mut self,
        link: &mut Link<'_>,
        call: CallId,
        result: &Result<Answer, Failure>,
    ) -> Option<Stamp> {
        self.call.take_if(|own| *own == call)?;
        let info = match result {
            Ok(Answer::Tags(infos)) => infos.first(),
            _ => None,
        };
        if let Some(&TagInfo { tag, moved_to: Some(home), .. }) = info {
            self.call = Some(link.query(home, Query::Describe(vec![tag])));
            return None;
        }
        // A deleted tag has no last slice, only a trim point. Reading it is then an error, as it should be.
        let last = |info: &TagInfo| info.last.unwrap_or_default().stamp.max(info.trimmed);
        Some(*self.goal.insert(info.map(last).unwrap_or_default()))
    }

    /// Takes the goal from a fence instead.
    pub fn set_goal(&mut self, link: &mut Link<'_>, goal: Stamp) {
        self.call.take().into_iter().for_each(|call| link.cancel(call));
        self.goal = Some(goal);
    }

    /// Reads only the marker with this stamp.
    pub fn probe(&mut self, link: &mut Link<'_>, last: Stamp) {
        self.open(link, starting_at(last), Some(last), Source::Leader);
        self.is_probing = true;
    }

    /// Goes on from what has been applied. At first that is by default the oldest marker that is
    /// retained, which is never later than the last commit needs.
    pub fn read(&mut self, link: &mut Link<'_>, through: Option<Stamp>, source: Source) {
        let applied = self.applied.map(|position| Start::After(Cursor::after(position)));
        self.open(link, applied.unwrap_or_else(|| self.from.clone()), through, source);
    }

    fn open(&mut self, link: &mut Link<'_>, from: Start, through: Option<Stamp>, source: Source) {
        self.end_read(link);
        (self.is_probing, self.is_prompt) = (false, through.is_none() && source == Source::Leader);
        self.has_ended = through.is_some_and(|it| it <= self.applied.unwrap_or_default().stamp);
        let (window_bytes, push_interval) = match through.is_some() || self.is_prompt {
            true => (TAKEOVER_WINDOW_BYTES, Duration::ZERO),
            false => (STANDBY_WINDOW_BYTES, STANDBY_PUSH_INTERVAL),
        };
        let spec = ReadSpec::new([self.tag]);
        let spec = ReadSpec { from, through, source, window_bytes, push_interval, ..spec };
        self.read = (!self.has_ended).then(|| link.read(spec));
    }

    /// Whether it has a slice to [pop](Tail::pop). Fails if it fell so far behind that there is a gap.
    pub fn refill(&mut self, link: &mut Link<'_>) -> Result<bool, Fault> {
        if let (true, Some(read)) = (self.queue.is_empty(), self.read)
            && let Some(batch) = link.session.take(read)?
        {
            (self.queue, self.has_ended) = (batch.slices.into(), batch.ended);
        }
        Ok(self.has_backlog())
    }

    pub fn pop(&mut self) -> Slice {
        self.queue.pop_front().expect("it was refilled")
    }

    pub fn end_read(&mut self, link: &mut Link<'_>) {
        self.read.take().into_iter().for_each(|read| link.close_read(read));
        self.queue.clear();
        (self.has_ended, self.is_probing) = (false, false);
    }

    pub fn close(&mut self, link: &mut Link<'_>) {
        self.call.take().into_iter().for_each(|call| link.cancel(call));
        self.end_read(link);
    }
}
