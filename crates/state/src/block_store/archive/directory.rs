//! The list of an archive's segments, which is all that the changelog has of it.

use std::collections::{BTreeSet, VecDeque};

use tagline_log::{ShardId, Stamp, Tag};

use super::super::cutoff::Cutoff;
use super::segment::Segment;
use crate::encoding::Time;
use crate::{SharedStore, Table};

pub(super) struct Directory {
    saved: Table<u64, Segment>,
    /// How far each tag can be trimmed on each shard.
    trims: Table<(Tag, ShardId), Stamp>,
    /// The blocks before this one may have entries that were removed later.
    removals_end: Table<(), u64>,
    /// No entry of the inbox has had a later expiry.
    inbox_expiry: Table<(), Time>,
    /// What `saved` has, in the order of the numbers. That is the order in which each tag's were written.
    segments: VecDeque<(u64, Segment)>,
    is_loaded: bool,
    latest_expiry: Time,
    latest_in_inbox: Time,
}

impl Directory {
    pub fn new() -> Self {
        Self {
            saved: Table::of_own_types(),
            trims: Table::of_own_types(),
            removals_end: Table::of_own_types(),
            inbox_expiry: Table::of_own_types(),
            segments: VecDeque::new(),
            is_loaded: false,
            latest_expiry: Time::MIN,
            latest_in_inbox: Time::MIN,
        }
    }

    pub fn stores(&self) -> [SharedStore; 3] {
        [self.saved.store(), self.trims.store(), self.removals_end.store()]
    }

    pub fn inbox_store(&self) -> SharedStore {
        self.inbox_expiry.store()
    }

    /// Call this once the replay is over, and before anything else.
    pub fn load(&mut self) {
        if !std::mem::replace(&mut self.is_loaded, true) {
            self.segments = self.saved_segments().into();
            self.find_latest_expiry();
            self.inbox_expiry.for_each(|(), &expiry| self.latest_in_inbox = expiry);
        }
    }

    fn saved_segments(&self) -> Vec<(u64, Segment)> {
        let mut segments = Vec::new();
        self.saved.for_each(|number, segment| segments.push((number, segment.clone())));
        segments.sort_unstable_by_key(|it| it.0);
        segments
    }

    fn find_latest_expiry(&mut self) {
        self.latest_expiry = self.iter().map(|it| *it.expiries.end()).max().unwrap_or(Time::MIN);
    }

    /// No entry of a segment or of the inbox has a later expiry.
    #[inline]
    pub fn latest_expiry(&self) -> Time {
        self.latest_expiry.max(self.latest_in_inbox)
    }

    pub fn latest_in_inbox(&self) -> Time {
        self.latest_in_inbox
    }

    pub fn note_in_inbox(&mut self, expiry: Time) {
        if expiry > self.latest_in_inbox {
            self.latest_in_inbox = expiry;
            self.inbox_expiry.insert(&(), expiry);
        }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Segment> + Clone {
        self.segments.iter().map(|it| &it.1)
    }

    pub fn push(&mut self, segment: Segment) {
        let number = self.segments.back().map_or(0, |it| it.0 + 1);
        self.latest_expiry = self.latest_expiry.max(*segment.expiries.end());
        self.saved.insert(&number, segment.clone());
        self.segments.push_back((number, segment));
    }

    /// Drops the first segment, and lets its pages be trimmed.
    pub fn pop(&mut self) {
        let Some((number, segment)) = self.segments.pop_front() else { return };
        self.saved.remove(&number);
        for end in segment.ends.iter().filter(|_| !segment.is_shared) {
            self.trims.insert(&(segment.tag, end.shard), end.stamp);
        }
        if *segment.expiries.end() == self.latest_expiry {
            self.find_latest_expiry();
        }
    }

    /// Whether all of the first segment is gone.
    pub fn starts_with_expired(&self, cutoff: Cutoff) -> bool {
        self.iter().next().is_some_and(|it| !cutoff.holds(*it.expiries.end(), *it.births.end()))
    }

    pub fn trims(&self) -> Vec<(ShardId, Tag, Stamp)> {
        let mut trims = Vec::new();
        self.trims.for_each(|(tag, shard), &stamp| trims.push((shard, tag, stamp)));
        trims
    }

    pub fn removals_end(&mut self) -> u64 {
        self.removals_end.get(&()).map_or(0, |it| *it)
    }

    pub fn note_removal(&mut self, next_block: u64) {
        if self.removals_end() != next_block {
            self.removals_end.insert(&(), next_block);
        }
    }

    /// Has a directory that is still empty take on those of a rescale's old tasks, which have only been replayed.
    pub fn inherit(&mut self, parents: &[&Self], is_shared: bool) {
        self.load();
        let mut all =
            Vec::from_iter(parents.iter().flat_map(|it| it.saved_segments()).map(|it| it.1));
        all.sort_by_key(|it| (it.head().1, it.tag));
        all.dedup_by_key(|it| it.head());
        let tags = BTreeSet::from_iter(all.iter().map(|it| it.tag));
        all.into_iter()
            .for_each(|it| self.push(Segment { is_shared: is_shared || it.is_shared, ..it }));
        for parent in parents {
            for (shard, tag, stamp) in parent.trims().into_iter().filter(|it| tags.contains(&it.1))
            {
                self.trims.insert(&(tag, shard), stamp);
            }
            parent.removals_end.for_each(|(), &end| self.removals_end.insert(&(), end));
            parent.inbox_expiry.for_each(|(), &expiry| self.note_in_inbox(expiry));
        }
    }
}
