//! A task's inputs, and how far it has come in each.
//!
//! Progress is state like any other, so a marker commits it with everything else. It is kept as an
//! offset for each tag on each shard. A read resumes just before the last record that was touched,
//! and whatever lies below an offset is skipped, so a commit may fall in the middle of a slice.
//!
//! The tags that a task takes over in a rescale were read by several tasks, each to another point. So
//! each such tag also has a cursor of its own, which counts until that of its feed has passed it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tagline_log::{Cursor, Position, ShardId, Slice, Stamp, Start, Tag};

use crate::flow::Feed;
use crate::state::SharedStore;
use crate::{Table, Time};

/// What a tag is to a task.
#[derive(Clone, Copy, Debug)]
pub(super) enum Input {
    /// A partition of a stream.
    Source { lane: usize, inlet: usize },
    /// The events of the shuffle with this number. `lane` is the first of the stage that receives
    /// them. An inherited tag is one that the generation before this one writes.
    Events { lane: usize, shuffle: usize, is_inherited: bool },
    /// Its senders' watermarks.
    Watermarks { lane: usize, shuffle: usize, is_inherited: bool },
}

impl Input {
    pub fn is_inherited(self) -> bool {
        matches!(
            self,
            Self::Events { is_inherited: true, .. } | Self::Watermarks { is_inherited: true, .. }
        )
    }
}

/// How far a task has come in one tag on one shard.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Reached {
    /// The first offset that has not been processed.
    pub offset: u64,
    /// The stamp of the last slice of which anything has.
    pub stamp: Stamp,
    /// A source partition's watermark.
    pub watermark: Option<Time>,
}

/// For each shard, the stamp through which a tag needs no reading, and how far it has been processed.
pub(super) type TagProgress = BTreeMap<ShardId, (Stamp, Option<Reached>)>;

pub(super) struct Inputs {
    pub roles: FxHashMap<Tag, (Feed, Input)>,
    /// For each feed that has tags, the slices that have been taken from the log and not finished.
    pub queues: BTreeMap<Feed, VecDeque<Slice>>,
    pub reached: Table<(Tag, ShardId), Reached>,
    /// The stamp through which a tag needs no reading, if that is not known from its feed's cursor.
    starts: Table<(Tag, ShardId), Stamp>,
    /// The same, quicker to look up.
    start_cursors: BTreeMap<Tag, Cursor>,
    /// Whether it has any [inherited](Input::is_inherited) tag.
    pub has_inherited: bool,
    /// See [`Progress::consumed`](tagline_control::lag::Progress::consumed).
    pub consumed: u64,
    /// Whether the feeds have changed, and the driver has not heard.
    pub is_regrouped: bool,
}

impl Inputs {
    pub fn new() -> Self {
        Self {
            roles: FxHashMap::default(),
            queues: BTreeMap::new(),
            reached: Table::new(),
            starts: Table::new(),
            start_cursors: BTreeMap::new(),
            has_inherited: false,
            consumed: 0,
            is_regrouped: false,
        }
    }

    pub fn add(&mut self, tag: Tag, feed: Feed, input: Input) {
        self.roles.insert(tag, (feed, input));
        self.queues.entry(feed).or_default();
        self.has_inherited |= input.is_inherited();
    }

    /// Called once its state has been replayed or inherited.
    pub fn resume(&mut self) {
        self.starts.for_each(|(tag, shard), &stamp| {
            self.start_cursors.entry(tag).or_default().advance(Position { stamp, shard });
        });
    }

    /// How far it has come in each tag.
    pub fn progress(&self) -> BTreeMap<Tag, TagProgress> {
        let mut shards = BTreeSet::new();
        self.reached.for_each(|(_, shard), _| _ = shards.insert(shard));
        self.starts.for_each(|(_, shard), _| _ = shards.insert(shard));
        let cursors = BTreeMap::from_iter(self.queues.keys().map(|&it| (it, self.cursor(it))));
        let mut all = BTreeMap::new();
        for (&tag, (feed, _)) in &self.roles {
            let on = |&shard| (shard, (self.start(tag, shard, &cursors[feed]), None));
            all.insert(tag, TagProgress::from_iter(shards.iter().map(on)));
        }
        self.reached.for_each(|(tag, shard), &reached| {
            all.entry(tag).or_default().entry(shard).or_default().1 = Some(reached);
        });
        all
    }

    /// Goes on with a tag, if it has it, from where the slowest of the parents that read it stopped.
    pub fn inherit(&mut self, tag: Tag, parents: &[TagProgress]) {
        let Some(&(_, input)) = self.roles.get(&tag) else { return };
        for &shard in parents[0].keys() {
            let each = || parents.iter().map(|it| it.get(&shard).copied().unwrap_or_default());
            let start = each().map(|(start, _)| start).min().unwrap_or_default();
            self.starts.insert(&(tag, shard), start);
            let slowest = each().map(|(_, it)| it).min_by_key(|it| it.map(|it| it.offset));
            if let Some(reached) = slowest.flatten() {
                self.reached.insert(&(tag, shard), reached);
            }
        }
        if let (Input::Source { .. }, Some((reached, _))) = (input, self.furthest(tag)) {
            self.consumed += reached.offset;
        }
    }

    /// Forgets the tags that `is_over` picks, and says whether any had been read. The feeds must be
    /// [regrouped](Inputs::regroup) after that.
    pub fn remove(&mut self, is_over: impl Fn(Input) -> bool) -> bool {
        let mut had_progress = false;
        self.reached.for_each(|(tag, _), _| had_progress |= is_over(self.roles[&tag].1));
        // The feeds' cursors may rest on those tags, and the others have been trimmed by them.
        for (tag, progress) in self.progress().into_iter().filter(|_| had_progress) {
            for (shard, (start, _)) in progress {
                if is_over(self.roles[&tag].1) {
                    self.starts.remove(&(tag, shard));
                    self.reached.remove(&(tag, shard));
                } else {
                    self.starts.insert(&(tag, shard), start);
                }
            }
        }
        self.roles.retain(|_, &mut (_, input)| !is_over(input));
        self.has_inherited = self.roles.values().any(|(_, input)| input.is_inherited());
        self.start_cursors.clear();
        self.resume();
        had_progress
    }

    /// Empties the feeds, and has a second one for each of these partitions and for no other.
    pub fn regroup(&mut self, apart: Vec<Tag>) {
        let feeds =
            self.roles.values().map(|role| role.0).chain(apart.into_iter().map(Feed::Apart));
        self.queues = feeds.map(|feed| (feed, VecDeque::new())).collect();
    }

    /// Whether the feed reads this tag.
    pub fn is_in(&self, tag: Tag, feed: Feed) -> bool {
        feed == self.roles[&tag].0 || feed == Feed::Apart(tag)
    }

    /// The feed that is served after this one, or first.
    pub fn feed_after(&self, feed: Option<Feed>) -> Option<Feed> {
        let from = feed.map_or(Bound::Unbounded, Bound::Excluded);
        self.queues.range((from, Bound::Unbounded)).next().map(|(&feed, _)| feed)
    }

    pub fn store(&self) -> SharedStore {
        self.reached.store()
    }

    pub fn starts_store(&self) -> SharedStore {
        self.starts.store()
    }

    pub fn tags(&self, feed: Feed) -> Vec<Tag> {
        self.roles.keys().copied().filter(|&tag| self.is_in(tag, feed)).collect()
    }

    /// Shows `visit` the stamp of the last slice that the feed has read of each tag on each shard. What
    /// another task read says nothing of this one's other tags, and is left out.
    pub fn for_each_read(&self, feed: Feed, mut visit: impl FnMut(Tag, ShardId, Stamp)) {
        self.reached.for_each(|(tag, shard), reached| {
            let start = self.start_cursors.get(&tag).filter(|_| feed != Feed::Apart(tag));
            // A second feed may be working off a backlog that another task's first feed passed.
            let is_own = |start: &Cursor| {
                start.on(shard) < reached.stamp.previous()
                    && !self.queues.contains_key(&Feed::Apart(tag))
            };
            if self.is_in(tag, feed) && start.is_none_or(is_own) {
                visit(tag, shard, reached.stamp);
            }
        });
    }

    /// A point in the feed behind which everything has been processed.
    pub fn cursor(&self, feed: Feed) -> Cursor {
        let mut cursor = Cursor::default();
        self.for_each_read(feed, |_, shard, stamp| {
            cursor.advance(Position { stamp: stamp.previous(), shard });
        });
        cursor
    }

    /// The stamp through which a tag needs no reading on a shard, given the cursor of its usual feed.
    pub fn start(&self, tag: Tag, shard: ShardId, cursor: &Cursor) -> Stamp {
        let own = self.start_cursors.get(&tag).map(|start| start.on(shard));
        cursor.on(shard).max(own.unwrap_or_default())
    }

    /// Where a read of the feed goes on.
    pub fn read_start(&self, feed: Feed) -> Start {
        if self.start_cursors.is_empty() || matches!(feed, Feed::Apart(_)) {
            return Start::After(self.cursor(feed));
        }
        let cursor = |progress: TagProgress| {
            let mut cursor = Cursor::default();
            progress
                .into_iter()
                .for_each(|(shard, (stamp, _))| cursor.advance(Position { stamp, shard }));
            cursor
        };
        Start::AfterEach(self.progress().into_iter().map(|(tag, it)| (tag, cursor(it))).collect())
    }

    /// How far a partition has been processed on any of its homes, and the last of them on which
    /// it was read, if it has been.
    pub fn furthest(&self, partition: Tag) -> Option<(Reached, ShardId)> {
        let mut furthest: Option<(Reached, ShardId)> = None;
        self.reached.for_each(|(tag, shard), &reached| {
            let is_further =
                |(other, home): (Reached, _)| (other.offset, home) < (reached.offset, shard);
            if tag == partition && furthest.is_none_or(is_further) {
                furthest = Some((reached, shard));
            }
        });
        furthest
    }

    pub fn offer(&mut self, feed: Feed, mut slices: Vec<Slice>) {
        // Within a record, a watermark must come after the events that it covers.
        let records = slices.chunk_by_mut(|a, b| a.position() == b.position());
        records.for_each(|record| record.sort_unstable_by_key(|slice| slice.tag));
        self.queues.get_mut(&feed).expect("only the task's feeds are read").extend(slices);
    }

    pub fn has_backlog(&self) -> bool {
        self.queues.values().any(|queue| !queue.is_empty())
    }
}
