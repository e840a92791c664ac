//! Where partitions and tasks are now, in a cluster that has grown.
//!
//! A tag keeps the name that it was created with, which has its first home in it. So streams and
//! plans never change when something moves, and no worker needs to be told. A task is wherever its
//! changelog is. The log itself leads from a first home to the present one; this is a shortcut.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tagline_log::recovery::{Hop, MovedItem};
use tagline_log::{Move, ShardId, Tag};

use crate::{Catalog, Movable, Stream};

/// All that has been added or moved since the cluster was founded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Locations {
    /// Each added shard, and how many jobs had been created before it.
    shards: OrdMap<ShardId, u32>,
    /// Each moved tag's later homes, likewise.
    trails: OrdMap<Tag, Vec<(ShardId, u32)>>,
    /// The moves that may have begun and are not known to be over, by the version that listed them.
    under_way: OrdMap<u64, Arc<Move>>,
    moves_made: u64,
}

impl Catalog {
    /// The shard that writes a partition or a changelog, as of the last move that has ended.
    #[inline]
    pub fn home(&self, tag: Tag) -> ShardId {
        self.trail(tag).last().map_or(tag.anchor(), |&(shard, _)| shard)
    }

    /// How often a partition or a changelog has been moved.
    pub fn times_moved(&self, tag: Tag) -> usize {
        self.trail(tag).len()
    }

    /// Whether `shard` is or was the tag's home.
    pub fn has_been_on(&self, tag: Tag, shard: ShardId) -> bool {
        tag.anchor() == shard || self.trail(tag).iter().any(|&(home, _)| home == shard)
    }

    /// The tags that have been moved to `shard` and are still there.
    pub fn moved_to(&self, shard: ShardId) -> impl Iterator<Item = Tag> {
        let trails = self.growth.trails.iter();
        trails.filter(move |it| it.1.last().is_some_and(|it| it.0 == shard)).map(|it| *it.0)
    }

    /// The shards that these tags have been on or are being moved to, with repeats.
    pub(crate) fn shards_of(
        &self,
        tags: impl Iterator<Item = Tag>,
    ) -> impl Iterator<Item = ShardId> {
        let moving = self.moves().flat_map(|(_, what)| what.tags.iter().map(|&tag| (tag, what.to)));
        let moving = BTreeMap::from_iter(moving);
        tags.flat_map(move |tag| {
            let later = self.trail(tag).iter().map(|&(home, _)| home);
            later.chain([tag.anchor()]).chain(moving.get(&tag).copied())
        })
    }

    /// Whether any of a stream's partitions has been moved, or is being.
    pub fn has_moved(&self, stream: &Stream) -> bool {
        let mut moving = self.moves().flat_map(|(_, what)| &what.tags);
        stream.tags().any(|tag| !self.trail(tag).is_empty())
            || moving.any(|tag| tag.space() == stream.space)
    }

    /// The moves that the controller has yet to see through, each with its number.
    pub fn moves(&self) -> impl Iterator<Item = (u64, &Move)> {
        self.growth.under_way.iter().map(|(&number, what)| (number, &**what))
    }

    /// Every move that has been made of a partition or a task which still exists.
    pub fn hops(&self) -> Vec<Hop> {
        let tags = self.growth.trails.keys().map(|&tag| (MovedItem::Tag(tag), tag));
        let writers = self.jobs.values().flat_map(|job| {
            job.tasks().map(|(id, _)| (MovedItem::Writer(id.writer()), job.changelog(id.index)))
        });
        let mut hops = Vec::new();
        for (item, tag) in tags.chain(writers) {
            let later = self.trail(tag).iter().map(|&(home, _)| home);
            let earlier = [tag.anchor()].into_iter().chain(later.clone());
            hops.extend(earlier.zip(later).map(|(from, to)| Hop::new(item, from, to)));
        }
        hops
    }

    /// The partition that a tag is, or the task whose changelog it is.
    pub fn movable(&self, tag: Tag) -> Option<Movable> {
        if let Some(stream) = self.stream_in(tag.space()) {
            let partition = (0..stream.partitions()).find(|&it| stream.tag(it) == Some(tag))?;
            return Some(Movable::Partition { stream: stream.name.clone(), partition });
        }
        self.jobs.values().find_map(|job| {
            let (_, task) = job.tasks().find(|(id, _)| job.changelog(id.index) == tag)?;
            Some(Movable::Task { job: job.plan.name.clone(), task: task.name.clone() })
        })
    }

    /// How many moves have been made.
    pub fn moves_made(&self) -> u64 {
        self.growth.moves_made
    }

    /// The data shards that the cluster was founded with, for what is spread by a hash.
    pub fn first_shards(&self) -> Vec<ShardId> {
        let added = &self.growth.shards;
        self.data_shards().into_iter().filter(|shard| !added.contains_key(shard)).collect()
    }

    /// The data shards that the job of this name was planned for, or would be if it is new.
    pub fn shards_as_planned(&self, job: &str) -> Vec<ShardId> {
        let (is_earlier, added) = (self.is_before(job), &self.growth.shards);
        let was_there = |shard: &ShardId| added.get(shard).is_none_or(|&jobs| is_earlier(jobs));
        self.data_shards().into_iter().filter(was_there).collect()
    }

    /// Where a stream's partitions were when the job of this name was planned, or are if it is new.
    pub fn homes_as_planned(&self, job: &str, stream: &Stream) -> Vec<ShardId> {
        let is_earlier = self.is_before(job);
        let home = |tag: Tag| {
            self.trail(tag).iter().rfind(|it| is_earlier(it.1)).map_or(tag.anchor(), |it| it.0)
        };
        stream.tags().map(home).collect()
    }

    /// Tells whether a job was still to come when so many had been created.
    fn is_before(&self, job: &str) -> impl Fn(u32) -> bool + use<> {
        let id = self.job(job).map_or(self.next_job(), |job| job.id);
        move |jobs| jobs < id.0
    }

    fn trail(&self, tag: Tag) -> &[(ShardId, u32)] {
        self.growth.trails.get(&tag).map_or(&[], Vec::as_slice)
    }

    pub(super) fn note_added(&mut self, shard: ShardId) {
        self.growth.shards.insert(shard, self.jobs_used);
    }

    pub(super) fn begin_move(&mut self, what: Arc<Move>) {
        self.growth.under_way.insert(self.version, what);
    }

    pub(super) fn end_move(&mut self, number: u64, is_made: bool) {
        let Some(what) = self.growth.under_way.remove(&number).filter(|_| is_made) else { return };
        self.growth.moves_made += 1;
        for &tag in &what.tags {
            if !self.is_dead_space(tag.space()) {
                self.growth.trails.entry(tag).or_default().push((what.to, self.jobs_used));
                self.raise_epoch_for_move(tag, &what);
            }
        }
    }

    /// Called when a stream or a job is gone.
    pub(super) fn forget_dead_trails(&mut self) {
        let tags = self.growth.trails.keys().copied();
        for tag in Vec::from_iter(tags.filter(|tag| self.is_dead_space(tag.space()))) {
            self.growth.trails.remove(&tag);
            self.forget_epoch(tag);
        }
    }
}
