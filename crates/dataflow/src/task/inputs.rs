//! A task's inputs, and how far it has come in each.
//!
//! Progress is state like any other, so a marker commits it with everything else. It is kept as an
//! offset for each tag on each shard. A read resumes just before the last record that was touched,
//! and whatever lies below an offset is skipped, so a commit may fall in the middle of a slice.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tagline_log::{Cursor, OffsetGaps, Position, ShardId, Slice, Stamp, Tag};
use tagline_state::{Hint, SharedStore, Table, Time};

use super::alignment_backlog::Backlog;
use super::forwarding::Channel;
use super::homes::Moves;
use crate::graph::InputGroup;

/// What a tag is to a task.
#[derive(Clone, Copy, Debug)]
pub(super) enum Input {
    /// A partition of a stream.
    Source { lane: usize, inlet: usize },
    /// The events of the shuffle with this number, and of those that it carries.
    Events { lane: usize, shuffle: usize },
    /// Its senders' watermarks.
    Watermarks { lane: usize, shuffle: usize },
    /// What the tasks of the first stage send each other.
    Forwarded(Channel),
    /// The records that later stages have rejected.
    ReturnedRejects,
}

impl Input {
    /// The lane that takes it, or the first of several.
    pub fn lane(self) -> usize {
        match self {
            Self::Source { lane, .. }
            | Self::Events { lane, .. }
            | Self::Watermarks { lane, .. } => lane,
            Self::Forwarded(_) | Self::ReturnedRejects => 0,
        }
    }

    /// Whether it has records or events, as opposed to word of progress.
    pub fn has_records(self) -> bool {
        !matches!(
            self,
            Self::Watermarks { .. } | Self::Forwarded(Channel::Reports | Channel::Summaries)
        )
    }
}

/// How far a task has come in one tag on one shard.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct InputPosition {
    /// The first offset that has not been processed.
    pub offset: u64,
    /// The stamp of the last slice of which anything has.
    pub stamp: Stamp,
    /// A source partition's watermark.
    pub watermark: Option<Time>,
    /// What that would be, if a leap of the clocks did not hold it back.
    pub uncapped: Option<Time>,
}

pub(super) struct Inputs {
    pub roles: FxHashMap<Tag, (InputGroup, Input)>,
    /// For each feed that has tags, the slices that have been taken from the log and not finished.
    pub queues: BTreeMap<InputGroup, VecDeque<Slice>>,
    pub reached: Table<(Tag, ShardId), InputPosition>,
    /// Where `reached` has the entries that have been used.
    places: FxHashMap<(Tag, ShardId), Hint>,
    /// For each partition on each home, the stamp of the last slice that this instance knows to be wholly processed.
    pub finished: FxHashMap<(Tag, ShardId), Stamp>,
    pub backlogs: Table<Tag, Backlog>,
    /// The stamps of the positions that it took over in a rescale, as far as it may not have passed them.
    pub inherited: BTreeMap<(Tag, ShardId), Stamp>,
    /// See [`Progress::consumed`](tagline_metadata::lag::Progress::consumed).
    pub consumed: u64,
    /// Whether the feeds have been emptied to be read again, and the driver has not heard.
    pub is_rewound: bool,
    /// The skipped offsets of the partitions that have any. Every read tells of them afresh.
    pub gaps: BTreeMap<Tag, OffsetGaps>,
    pub moves: Moves,
    /// For the partitions that this instance has started: records below this offset had been deleted.
    pub first_offsets: BTreeMap<Tag, u64>,
}

impl Inputs {
    pub fn new() -> Self {
        let (roles, queues, gaps) = Default::default();
        Self {
            roles,
            queues,
            reached: Table::of_own_types(),
            places: FxHashMap::default(),
            finished: FxHashMap::default(),
            consumed: 0,
            backlogs: Table::new(),
            inherited: BTreeMap::new(),
            is_rewound: false,
            gaps,
            moves: Moves::new(),
            first_offsets: BTreeMap::new(),
        }
    }

    fn place(&mut self, input: (Tag, ShardId)) -> Option<Hint> {
        self.places.get(&input).copied().or_else(|| {
            self.reached.hint(&input).inspect(|&place| _ = self.places.insert(input, place))
        })
    }

    /// How far a tag has been processed on a shard, if it has been at all.
    pub fn position(&mut self, tag: Tag, shard: ShardId) -> Option<InputPosition> {
        self.place((tag, shard)).map(|place| self.reached.get_at(place))
    }

    pub fn set_position(&mut self, tag: Tag, shard: ShardId, position: InputPosition) {
        match self.place((tag, shard)) {
            Some(place) => self.reached.set_at(place, position),
            None => self.reached.insert(&(tag, shard), position),
        }
    }

    /// The first of a tag's offsets from `offset` on that was not skipped.
    #[inline]
    pub fn skip_gap(&self, tag: Tag, offset: u64) -> u64 {
        self.gaps.get(&tag).map_or(offset, |gaps| gaps.skip(offset))
    }

    /// Whether a cursor at `offset`, which `next` follows, has read records that are now part of a gap,
    /// because a recovery has lost them.
    #[inline]
    pub fn is_inside_gap(&self, tag: Tag, offset: u64, next: &tagline_log::SliceMeta) -> bool {
        (1..next.offset).contains(&offset) && self.skip_gap(tag, offset - 1) > offset
    }

    /// How many records a tag has at these offsets.
    #[inline]
    pub fn count(&self, tag: Tag, offsets: std::ops::Range<u64>) -> u64 {
        let dense = offsets.end.saturating_sub(offsets.start);
        self.gaps.get(&tag).map_or(dense, |gaps| gaps.count(offsets))
    }

    pub fn add(&mut self, tag: Tag, feed: InputGroup, input: Input) {
        self.roles.insert(tag, (feed, input));
        self.queues.entry(feed).or_default();
    }

    /// Forgets a tag. The feeds must be rewound after this.
    pub fn remove(&mut self, tag: Tag) {
        let mut inputs = Vec::new();
        self.reached.for_each(|input, _| inputs.extend((input.0 == tag).then_some(input)));
        for input in inputs {
            self.reached.remove(&input);
            self.places.remove(&input);
            self.inherited.remove(&input);
        }
        self.roles.remove(&tag);
    }

    /// Empties the feeds, so that they are read again from their cursors.
    pub fn rewind(&mut self) {
        self.queues.values_mut().for_each(VecDeque::clear);
        self.is_rewound = true;
    }

    /// Whether the feed reads this tag.
    pub fn is_in(&self, tag: Tag, feed: InputGroup) -> bool {
        feed == self.roles[&tag].0
    }

    /// The feed with slices that is served after this one, or first.
    pub fn feed_after(&self, feed: Option<InputGroup>) -> Option<InputGroup> {
        let from = feed.map_or(Bound::Unbounded, Bound::Excluded);
        self.queues
            .range((from, Bound::Unbounded))
            .find(|it| !it.1.is_empty())
            .map(|(&feed, _)| feed)
    }

    pub fn store(&self) -> SharedStore {
        self.reached.store()
    }

    pub fn tags(&self, feed: InputGroup) -> Vec<Tag> {
        self.roles.keys().copied().filter(|&tag| self.is_in(tag, feed)).collect()
    }

    /// The partitions of streams, each with its feed.
    pub fn partitions(&self) -> impl Iterator<Item = (Tag, InputGroup)> {
        let sources = self.roles.iter().filter(|(_, role)| matches!(role.1, Input::Source { .. }));
        sources.map(|(&tag, role)| (tag, role.0))
    }

    /// A point in the feed behind which everything has been processed.
    pub fn cursor(&self, feed: InputGroup) -> Cursor {
        let (mut cursor, limit) =
            (Cursor::default(), self.backlog_start(feed).unwrap_or(Stamp::MAX));
        self.reached.for_each(|(tag, shard), reached| {
            if self.is_in(tag, feed) && !self.is_inherited((tag, shard), reached) {
                cursor.advance(Position { stamp: reached.stamp.min(limit).previous(), shard });
            }
        });
        cursor
    }

    /// How far a partition has been processed on any of its homes, and the last of them on which
    /// it was read, if it has been.
    pub fn furthest(&self, partition: Tag) -> Option<(InputPosition, ShardId)> {
        let mut furthest: Option<(InputPosition, ShardId)> = None;
        self.reached.for_each(|(tag, shard), &reached| {
            let is_further =
                |(other, home): (InputPosition, _)| (other.offset, home) < (reached.offset, shard);
            if tag == partition && furthest.is_none_or(is_further) {
                furthest = Some((reached, shard));
            }
        });
        furthest
    }

    pub fn offer(&mut self, feed: InputGroup, mut slices: Vec<Slice>) {
        // Within a record, a watermark must come after the events that it covers.
        let records = slices.chunk_by_mut(|a, b| a.position() == b.position());
        records.for_each(|record| record.sort_unstable_by_key(|slice| slice.tag));
        self.queues.get_mut(&feed).expect("only the task's feeds are read").extend(slices);
    }

    pub fn has_backlog(&self) -> bool {
        self.queues.values().any(|queue| !queue.is_empty())
    }
}
