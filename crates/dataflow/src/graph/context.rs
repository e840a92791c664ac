//! What operators know of the event that is being pushed, and of the turn.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_log::{ShardId, Stamp, Tag};
use tagline_state::{Age, Page, Time};

use super::blocked_events::BlockedEvent;
use super::inline_watermarks::InlineWatermarkSender;
use super::outbox::Outbox;
use crate::api::SharedArena;
use crate::graph::input_meter::RejectedEvents;
use crate::watermark::Watermark;

/// One input of the task: a record, or a shuffled event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub(crate) tag: Tag,
    pub(crate) shard: ShardId,
    pub(crate) offset: u64,
    /// The record of a stream that it is, or was made from. What a window or a timer made has none.
    pub record: Option<StreamRecord>,
    /// The [stamp](OperatorContext::stamp) that it brought through a shuffle.
    #[serde(skip)]
    pub stamp: Option<Time>,
    /// Its [birth](OperatorContext::birth), unless it has come through a shuffle.
    #[serde(skip)]
    pub birth: Option<Time>,
    /// Its [position](OperatorContext::position), or zero if that is not known.
    #[serde(skip)]
    pub position: Time,
}

impl Origin {
    pub(crate) fn new(tag: Tag, shard: ShardId, offset: u64) -> Self {
        Self { tag, shard, offset, record: None, stamp: None, birth: None, position: 0 }
    }

    /// Makes it another record of the same partition.
    #[inline(always)]
    pub(crate) fn move_to(&mut self, offset: u64) {
        self.offset = offset;
        self.record.iter_mut().for_each(|record| record.offset = offset);
    }
}

/// A stamp as a clock can show it.
pub(crate) fn position_of(stamp: Stamp) -> Time {
    Time::try_from(stamp.0).unwrap_or(Time::MAX)
}

/// One record of a stream that the job reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamRecord {
    pub(crate) inlet: u32,
    pub(crate) partition: u32,
    pub(crate) offset: u64,
}

/// What operators share while a task runs them.
pub struct OperatorContext {
    /// The event time of whatever is being pushed.
    pub time: Time,
    /// The record that it came from.
    pub origin: Option<Origin>,
    /// The [stamp](OperatorContext::stamp) of what comes from a window or a timer, or else `Time::MIN`.
    pub row_stamp: Time,
    /// Nothing that the task has read comes after this [position](OperatorContext::position).
    pub read_to: Time,
    /// The place at which its changelog ended when this turn began.
    pub(crate) changelog_end: u64,
    /// The task's age clock, as of whatever is being pushed.
    pub age: Age,
    /// The worker's monotonic time. It may affect only when things happen.
    pub now: Duration,
    /// How much more work fits in this turn, in units of about one event.
    pub fuel: usize,
    /// When an operator that left work undone wants to go on.
    pub wake: Option<Duration>,
    /// The lane that is being run.
    pub lane: usize,
    /// Whether that lane's operators must be [polled](super::Operator::poll) before its next event.
    pub may_have_due: bool,
    /// An event that waits for its state, and all that is to happen after it. Their input counts as
    /// read, so the task must not commit until there is none.
    pub deferred: VecDeque<BlockedEvent>,
    /// Whether a timer has set another, or a step was taken with an unfinished event, since the task last went
    /// on with what is deferred.
    pub has_repeating_timers: bool,
    /// How long this task puts off what all of its stage would otherwise send at once.
    pub stagger: Duration,
    /// How many lanes the task's stage has in all of its tasks. Lanes that send serial shuffles count as one.
    pub stage_lanes: usize,
    /// One for each carrier of shuffles whose watermarks travel among their events.
    pub serial_announcers: Vec<InlineWatermarkSender>,
    /// What its operators have rejected, for `status` and the metrics.
    pub rejected: RejectedEvents,
    /// What its sources know of the schema registry.
    pub schemas: super::task_schemas::TaskSchemas,
    /// Whether the task is [moving state](crate::api::Movable) between partitions.
    pub(crate) is_moving_state: bool,
    /// Pages of archives that wait for a marker, each with its store.
    pub(crate) pages: VecDeque<(SharedArena, Page)>,
    /// What the next marker will carry.
    pub outbox: Outbox,
}

impl OperatorContext {
    /// The watermark that the event's own partition had before it. After a shuffle, `clock` is behind
    /// that by as much as the slowest sender happens to be.
    #[inline]
    pub fn stamp(&self, clock: &Watermark) -> Time {
        clock.get().max(self.origin.and_then(|origin| origin.stamp).unwrap_or(self.row_stamp))
    }

    /// The age by which the event was logged. [`Age::logged`] never goes back, so it is far later than
    /// this once a task that is ahead has forwarded anything.
    #[inline]
    pub fn birth(&self) -> Time {
        self.origin.and_then(|origin| origin.birth).unwrap_or(self.age.logged)
    }

    /// The stamp of the event's input record, which is its place in the log's total order. If it has no such
    /// record or was forwarded, a place that is not before any record that it was made of.
    pub fn position(&self) -> Time {
        self.origin.map(|origin| origin.position).filter(|&it| it > 0).unwrap_or(self.read_to)
    }

    /// Counts the wide values that stores have just given towards the next marker, so that a few of them end the turn.
    #[inline]
    pub(crate) fn count_wide_values(&mut self) {
        self.outbox.state_bytes += tagline_state::take_wide_bytes();
    }

    /// Takes fuel for one piece of work. If the turn is over, asks for another instead.
    pub fn spend(&mut self, fuel: usize) -> bool {
        let may = self.fuel > 0 && !self.outbox.is_full();
        match may {
            true => self.fuel = self.fuel.saturating_sub(fuel),
            false => self.wake_at(self.now),
        }
        may
    }

    /// Asks for a turn no later than `at`.
    pub fn wake_at(&mut self, at: Duration) {
        self.wake = Some(self.wake.map_or(at, |wake| wake.min(at)));
    }
}
