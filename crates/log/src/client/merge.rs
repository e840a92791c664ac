//! One read: a subscription on each shard that writes its tags, merged for the reader.
//!
//! The read starts at its tags' anchors, which name the other shards. Every shard is asked for all
//! of the read's tags, whether or not it has joined them or they have moved there, so that one
//! stamp per shard is a complete cursor.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::moved_tags::MovedTags;
use super::read_turns::{Admission, Holding};
use super::read_window::ReadWindow;
use crate::protocol::{Delivery, MAX_WINDOW_BYTES, RequestId, Subscription};
use crate::{Cursor, Moved, NodeId, OffsetGaps, ShardId, Slice, Stamp, Tag};

/// A subscription must fit in one request, and takes at most 20 bytes for each tag.
const MAX_READ_TAGS: usize = 800_000;

/// What to read, and how.
#[derive(Clone, Debug)]
pub struct ReadSpec {
    /// The tags.
    pub tags: Vec<Tag>,
    /// How shards are merged.
    pub order: Order,
    /// Where to start.
    pub from: Start,
    /// Tags that start after a stamp of their own instead, on every shard. If slices after it were
    /// trimmed, the read fails.
    pub tag_starts: BTreeMap<Tag, Stamp>,
    /// The last stamp wanted. With none, the read follows the log for ever.
    pub through: Option<Stamp>,
    /// Which replica serves it.
    pub source: Source,
    /// How much each shard may send that has not been taken yet.
    pub window_bytes: usize,
    /// Whether a shard's window grows to what the reader takes from it in 200 ms, up to [`MAX_WINDOW_BYTES`].
    pub may_window_grow: bool,
    /// A node that has slices for the read more often than this gathers them into fewer packets.
    /// It adds at most this delay, up to 100 ms, and a tick. With zero, all are sent at once.
    pub push_interval: Duration,
    /// A tag whose slices come after all that precedes them in the log, even in a read that runs
    /// ahead. From each of them until every shard has reached it, the read is ordered.
    pub barrier_tag: Option<Tag>,
}

impl ReadSpec {
    /// Follows `tags` in position order, from the oldest retained slice, on the leaders.
    pub fn new(tags: impl IntoIterator<Item = Tag>) -> Self {
        Self {
            tags: tags.into_iter().collect(),
            order: Order::Ordered,
            from: Start::Earliest,
            tag_starts: BTreeMap::new(),
            through: None,
            source: Source::Leader,
            window_bytes: 1 << 20,
            may_window_grow: false,
            push_interval: Duration::ZERO,
            barrier_tag: None,
        }
    }

    /// The tags that decide which shards are read.
    pub(super) fn anchored_tags(&self) -> impl Iterator<Item = Tag> {
        self.tags.iter().copied().filter(|tag| !tag.is_ticks())
    }
}

/// How the slices of different shards are merged. One shard's always come in stamp order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// In position order, which means waiting for the slowest shard that writes the tags.
    Ordered,
    /// As they come, so a sick shard delays only its own writers. The order of each writer and of
    /// each local tag is kept across a [move](crate::Move), by waiting once for every shard.
    Ahead,
}

/// Where a read starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Start {
    /// At the oldest slices that are retained.
    Earliest,
    /// Just after a cursor. If slices after it were trimmed, the read fails.
    After(Cursor),
}

/// Which replica of each shard serves a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// The first to know of a commit.
    Leader,
    /// Some tens of milliseconds behind and rate-limited, but out of the leader's way, and on a
    /// connection apart from the session's other traffic.
    Follower,
    /// The same, but reads are shared out among the leader too. It is for history that events are waiting for.
    AnyReplica,
    /// As [`Source::Follower`], but from the one that would lead next. Standbys run on its machine.
    NextLeader,
    /// As [`Source::Follower`], for one of very many readers of the same tags, which has this number. The
    /// followers share them out, and they retry seldom, so that they leave the shard time to elect a leader.
    Crowd(u32),
}

/// The next slices of a read. A record's slices are never split between batches.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Batch {
    /// The slices.
    pub slices: Vec<Slice>,
    /// With these, the read has given everything at or below this stamp, from every shard.
    pub frontier: Stamp,
    /// Whether the read has reached its `through`. It is closed then.
    pub ended: bool,
    /// News of skipped offsets. A read tells of each gap no later than the slice that follows it.
    pub gaps: Vec<(Tag, OffsetGaps)>,
    /// News of its tags' moves. A read tells of each no later than the next slice of the shard that was left, and an
    /// ordered read no later than any slice with a higher stamp.
    pub moves: Vec<Moved>,
}

/// Why a read cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// A read never skips.
    #[error("slices of tag {0} were trimmed before they were read")]
    Trimmed(Tag),
    /// The client is a visitor, and its pass does not allow this.
    #[error("this login has no right to read that")]
    Forbidden,
    /// It has over 800,000 tags, or a node has over a million from this client, counting each
    /// read's once for each of its shards.
    #[error("too many tags are being read at once; read fewer, or use more clients")]
    TooManyTags,
}

pub(super) struct Merge {
    pub spec: ReadSpec,
    pub inlets: BTreeMap<ShardId, Inlet>,
    pub failure: Option<ReadError>,
    /// The reader was told that there is something to take, and has not come for it yet.
    pub announced: bool,
    pub holding: Holding,
    trails: MovedTags,
    /// The highest [`Delivery::barrier`], seal of one of the tags, or slice of the barrier tag.
    pub barrier: Stamp,
    /// The frontier of the last batch.
    given: Stamp,
    /// For the next batch.
    gaps: BTreeMap<Tag, OffsetGaps>,
}

/// What has come from one shard.
pub(super) struct Inlet {
    tags: Vec<(Tag, Option<Stamp>)>,
    pub queue: VecDeque<Slice>,
    frontier: Stamp,
    /// The highest stamp that the shard was asked to reach.
    nudged: Stamp,
    pub window: ReadWindow,
    pub admission: Admission,
    pub subscription: Option<(NodeId, RequestId)>,
    /// How many subscriptions have failed, to try another replica each time.
    pub failures: u64,
}

impl Merge {
    pub fn new(mut spec: ReadSpec) -> Self {
        spec.tags.sort_unstable();
        spec.tags.dedup();
        spec.through = spec.through.filter(|&stamp| stamp < Stamp::MAX);
        spec.window_bytes = spec.window_bytes.clamp(1, MAX_WINDOW_BYTES);
        let anchors: Vec<_> = spec.anchored_tags().map(Tag::anchor).collect();
        let mut merge = Self {
            trails: MovedTags::new(&spec),
            failure: (spec.tags.len() > MAX_READ_TAGS).then_some(ReadError::TooManyTags),
            spec,
            inlets: BTreeMap::new(),
            announced: false,
            holding: Holding::default(),
            barrier: Stamp::ZERO,
            given: Stamp::ZERO,
            gaps: BTreeMap::new(),
        };
        anchors.into_iter().for_each(|shard| merge.add_inlet(shard));
        merge
    }

    fn add_inlet(&mut self, shard: ShardId) {
        let Self { spec, inlets, .. } = self;
        inlets.entry(shard).or_insert_with(|| {
            let after = match &spec.from {
                Start::Earliest => None,
                Start::After(cursor) => Some(cursor.on(shard)),
            };
            let start = |&tag| (tag, spec.tag_starts.get(&tag).copied().or(after));
            Inlet {
                tags: spec.tags.iter().map(start).collect(),
                queue: VecDeque::new(),
                // Not `after`: an anchor's frontier counts only once it has named its guests.
                frontier: Stamp::ZERO,
                nudged: Stamp::ZERO,
                window: ReadWindow::new(spec.window_bytes, spec.may_window_grow),
                admission: Admission::Open,
                subscription: None,
                failures: 0,
            }
        });
    }

    /// A subscription that carries on where `shard`'s last one stopped, unless it has one.
    pub fn resume(&mut self, shard: ShardId, window_limit: usize) -> Option<Subscription> {
        let inlet = self.inlets.get_mut(&shard)?;
        let queued: usize = inlet.queue.iter().map(Slice::weight).sum();
        if inlet.subscription.is_some() || self.failure.is_some() {
            return None;
        }
        inlet.nudged = Stamp::ZERO;
        let window_bytes = inlet.window.restart(queued, window_limit);
        let resumed = |&(tag, after): &(Tag, Option<Stamp>)| {
            (tag, after.map(|after| after.max(inlet.frontier)))
        };
        Some(Subscription {
            shard,
            tags: inlet.tags.iter().map(resumed).collect(),
            through: self.spec.through.unwrap_or(Stamp::MAX),
            leader_only: self.spec.source == Source::Leader,
            window_bytes: window_bytes as u32,
            push_interval_us: self.spec.push_interval.as_micros().try_into().unwrap_or(u32::MAX),
        })
    }

    /// Takes in a delivery and its unpacked slices, and returns the shards that were not known before.
    pub fn accept(
        &mut self,
        shard: ShardId,
        mut delivery: Delivery,
        slices: Vec<Slice>,
    ) -> Vec<ShardId> {
        for &(tag, start) in &delivery.starts {
            if !self.trails.start(tag, shard, start) {
                self.failure = Some(ReadError::Trimmed(tag));
            }
        }
        // What follows a gap is never handed on, and the frontier stays before it.
        if self.failure.is_some() {
            return Vec::new();
        }
        self.barrier = self.barrier.max(delivery.barrier);
        for (tag, gaps) in &delivery.gaps {
            self.gaps.entry(*tag).or_default().merge(gaps);
        }
        if let Some(tag) = self.spec.barrier_tag
            && let Some(last) = slices.iter().rfind(|slice| slice.tag == tag)
        {
            self.barrier = self.barrier.max(last.mark.stamp);
        }
        for moved in delivery.moves {
            self.trails.follow(shard, moved);
            self.barrier = self.barrier.max(moved.stamp);
            delivery.guests.push(moved.to);
        }
        let inlet = self.inlets.get_mut(&shard).expect("deliveries come to inlets");
        for (tag, start) in delivery.starts {
            if let Ok(at) = inlet.tags.binary_search_by_key(&tag, |&(tag, _)| tag) {
                inlet.tags[at].1 = Some(start);
            }
        }
        if inlet.queue.is_empty() {
            inlet.queue = slices.into();
        } else {
            inlet.queue.extend(slices);
        }
        inlet.frontier = inlet.frontier.max(delivery.frontier);
        delivery.guests.retain(|guest| !self.inlets.contains_key(guest));
        delivery.guests.iter().for_each(|&guest| self.add_inlet(guest));
        delivery.guests
    }

    fn frontier(&self) -> Stamp {
        let frontiers = self.inlets.iter().map(|(&shard, inlet)| (shard, inlet.frontier));
        let live = frontiers.filter(|&(shard, frontier)| !self.trails.is_spent(shard, frontier));
        live.map(|(_, frontier)| frontier).min().unwrap_or(Stamp::MAX).max(self.given)
    }

    /// The highest stamp that may be handed to the reader.
    fn limit(&self) -> Stamp {
        if self.is_ordered() { self.frontier() } else { Stamp::MAX }
    }

    fn is_ordered(&self) -> bool {
        self.spec.order == Order::Ordered
            || self.given < self.barrier && self.frontier() < self.barrier
    }

    fn has_ended(&self) -> bool {
        self.spec.through.is_some_and(|through| self.frontier() >= through)
    }

    pub fn is_readable(&self) -> bool {
        let limit = self.limit();
        let mut heads = self.inlets.values().filter_map(|inlet| inlet.queue.front());
        heads.any(|head| head.mark.stamp <= limit) || self.failure.is_some() || self.has_ended()
    }

    pub fn peek(&mut self) -> impl Iterator<Item = &Slice> {
        self.announced = false;
        let is_open = self.failure.is_none() && !self.has_ended();
        self.inlets.values().filter(move |_| is_open).flat_map(|inlet| &inlet.queue)
    }

    pub fn take(&mut self, tick: u64, window_limit: usize) -> Result<Option<Batch>, ReadError> {
        self.announced = false;
        let (limit, mut slices) = (self.limit(), Vec::new());
        for inlet in self.inlets.values_mut().filter(|inlet| !inlet.queue.is_empty()) {
            let ready = inlet.queue.partition_point(|slice| slice.mark.stamp <= limit);
            let bytes = inlet.queue.range(..ready).map(Slice::weight).sum();
            inlet.window.note_taken(tick, bytes, window_limit);
            self.holding.dequeued_bytes += bytes;
            if slices.is_empty() && ready == inlet.queue.len() {
                slices = std::mem::take(&mut inlet.queue).into();
            } else {
                slices.extend(inlet.queue.drain(..ready));
            }
        }
        let is_in_order = self.spec.order == Order::Ordered || self.given < self.barrier;
        if is_in_order && self.inlets.len() > 1 {
            slices.sort_by_key(Slice::position);
        }
        self.trails.pass(&mut slices);
        let ended = self.has_ended();
        if slices.is_empty() && !ended {
            return self.failure.map_or(Ok(None), Err);
        }
        self.given = self.frontier();
        let gaps = Vec::from_iter(std::mem::take(&mut self.gaps));
        let moves = self.trails.take_news();
        Ok(Some(Batch { slices, frontier: self.given, ended, gaps, moves }))
    }

    /// The shards that hold the reader back, with the stamp that each should reach.
    /// A shard is nudged again only once it has done what it was last asked.
    pub fn nudges(&mut self) -> impl Iterator<Item = (ShardId, NodeId, RequestId, Stamp)> {
        let tails = self.inlets.values().filter_map(|inlet| inlet.queue.back());
        let wanted = match (self.spec.through, self.spec.order) {
            (Some(through), _) => through,
            (None, Order::Ordered) => tails.map(|tail| tail.mark.stamp).max().unwrap_or_default(),
            (None, Order::Ahead) if self.given < self.barrier => self.barrier,
            (None, Order::Ahead) => Stamp::ZERO,
        };
        let trails = &self.trails;
        let inlets = self.inlets.iter_mut().take_while(move |_| wanted > Stamp::ZERO);
        inlets.filter_map(move |(&shard, inlet)| {
            let (node, id) = inlet.subscription?;
            let is_due = inlet.nudged <= inlet.frontier && inlet.frontier < wanted;
            (is_due && !trails.is_spent(shard, inlet.frontier)).then(|| {
                inlet.nudged = wanted;
                (shard, node, id, wanted)
            })
        })
    }
}
