//! Reading on from positions that several other tasks had reached.
//!
//! A feed is read in the log's order, so the furthest position that a task has reached itself is a cursor for
//! all of the feed's tags. Positions that it has inherited in a rescale are not: one parent may have been far
//! ahead of another. Until the task has passed them all, each partition is read from its own position, and each
//! other tag from its oldest slice.
//!
//! The same goes for a source that asks to read ahead and has to keep the log's order: under an earlier release it
//! may have had a feed of its own.

use std::collections::BTreeMap;

use tagline_log::{ShardId, Stamp, Tag};

use super::Task;
use super::inputs::{Input, InputPosition, Inputs};
use crate::StartOffset;
use crate::graph::InputGroup;
use crate::task::lanes::Lanes;

impl Inputs {
    /// Whether the task has read nothing of its own beyond this position.
    pub fn is_inherited(&self, input: (Tag, ShardId), position: &InputPosition) -> bool {
        self.inherited.get(&input) == Some(&position.stamp)
    }

    /// Whether some position of the feed is further than the task has read itself.
    pub fn lacks_cursor(&self, feed: InputGroup) -> bool {
        let mut positions =
            self.inherited.iter().filter(|((tag, _), _)| self.is_in(*tag, feed)).peekable();
        positions.peek().is_some() && {
            let cursor = self.cursor(feed);
            positions.any(|(&(_, shard), stamp)| cursor.on(shard) < stamp.previous())
        }
    }

    pub fn forget_passed_positions(&mut self) {
        let lacking =
            Vec::from_iter(self.queues.keys().copied().filter(|&feed| self.lacks_cursor(feed)));
        self.inherited.retain(|(tag, _), _| lacking.contains(&self.roles[tag].0));
    }

    /// Takes the positions in its partitions as inherited, if they may have been reached in separate feeds.
    pub(super) fn inherit_from_merged_feeds(&mut self, lanes: &Lanes) {
        if lanes.graph().inlets.iter().any(|it| it.feed != it.asked_feed) {
            let Inputs { reached, inherited, .. } = self;
            reached.for_each(|input, position| {
                inherited.extend((!input.0.is_shared()).then_some((input, position.stamp)));
            });
        }
    }
}

impl Lanes {
    /// A table is always read whole.
    #[inline]
    pub(super) fn start_in(&self, tag: Tag, input: Input) -> StartOffset {
        let Input::Source { inlet, .. } = input else { return StartOffset::default() };
        let source = &self.graph().inlets[inlet];
        source.frontier.as_ref().map_or(source.starts.of(tag.index()), |_| StartOffset::default())
    }
}

impl Task {
    /// If no [cursor](Task::subscription) will do for a feed: the stamps after which some of its tags go on.
    /// The others are read from their oldest slices. So are its ticks, if they have been trimmed further.
    pub fn separate_starts(&self, feed: InputGroup) -> Option<BTreeMap<Tag, Stamp>> {
        self.inputs.lacks_cursor(feed).then(|| {
            let ticks = self
                .aging
                .tick_holds(&self.inputs)
                .next()
                .map(|(_, stamp)| (self.planned.job.ticks(), stamp));
            self.partition_starts(feed).chain(ticks).collect()
        })
    }

    /// The stamp after which each of a feed's partitions, and each tag of their announcements, goes on from its own position.
    pub fn partition_starts(&self, feed: InputGroup) -> impl Iterator<Item = (Tag, Stamp)> {
        let partitions = self.inputs.partitions().filter(move |&(_, its_feed)| its_feed == feed);
        let start = |tag| match self.inputs.furthest(tag) {
            Some((reached, _)) => reached.stamp.previous(),
            None => self.start_offset(tag).unread_through,
        };
        partitions
            .map(move |(tag, _)| (tag, start(tag)))
            .chain(self.announcement_receiver.starts(feed))
    }

    /// The stamps after which it is to start those of a feed's partitions that it does not read whole, until it has.
    pub fn late_starts(&self, feed: InputGroup) -> impl Iterator<Item = (Tag, Stamp)> {
        let partitions = self.inputs.partitions().filter(move |&(_, its_feed)| its_feed == feed);
        let starts = partitions.map(|(tag, _)| (tag, self.start_offset(tag).unread_through));
        starts.filter(|&(tag, stamp)| stamp > Stamp::ZERO && self.inputs.furthest(tag).is_none())
    }

    /// Where its job starts in one of its partitions.
    pub fn start_offset(&self, partition: Tag) -> StartOffset {
        self.lanes.start_in(partition, self.inputs.roles[&partition].1)
    }
}
