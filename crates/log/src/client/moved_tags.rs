//! What one read knows of where its local tags have moved.
//!
//! It serves three ends. A shard that all the tags have left must not hold the reader back. Ticks
//! count only from shards that have one of the tags, since only those are read in order. And a
//! tag's homes are trimmed one by one, so an earlier one may still have slices that are followed by
//! a gap: a read from the oldest slice starts after the gap, or fails if it is too late for that.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashSet;

use super::{ReadSpec, Start};
use crate::{Moved, ShardId, Slice, Stamp, Tag};

#[derive(Default)]
pub(super) struct MovedTags {
    /// Any shard may write these, at any time.
    has_shared_tags: bool,
    homes: BTreeMap<ShardId, Home>,
    /// The moves that are counted in `homes`, by the shard that was left.
    known: BTreeSet<(Tag, ShardId)>,
    /// Those of which the reader has not been told.
    news: Vec<Moved>,
    /// For a read from the oldest slices: the tags of which it has had any.
    begun: Option<FxHashSet<Tag>>,
    /// A later home has trimmed the tag through this stamp.
    floors: BTreeMap<Tag, Stamp>,
}

#[derive(Default)]
struct Home {
    /// How many of the tags live there. Too low while a move to it is known only from its far end,
    /// but then the shard that has yet to tell of that move holds the reader back.
    tags: isize,
    last_seal: Option<Stamp>,
    /// The stamp of each move to or from it, and what that added to `tags`.
    moves: Vec<(Stamp, isize)>,
}

impl Home {
    fn had_tags_at(&self, stamp: Stamp) -> bool {
        let later = self.moves.iter().filter(|it| it.0 > stamp);
        self.tags > later.map(|it| it.1).sum()
    }
}

impl MovedTags {
    pub fn new(spec: &ReadSpec) -> Self {
        let has_shared_tags = spec.anchored_tags().any(Tag::is_shared);
        let begun = (spec.from == Start::Earliest).then(FxHashSet::default);
        let mut trails = Self { has_shared_tags, begun, ..Self::default() };
        spec.anchored_tags()
            .for_each(|tag| trails.homes.entry(tag.anchor()).or_default().tags += 1);
        trails
    }

    pub fn follow(&mut self, from: ShardId, moved: Moved) {
        if self.known.insert((moved.tag, from)) {
            self.news.push(moved);
            let entered = self.homes.entry(moved.to).or_default();
            entered.tags += 1;
            entered.moves.push((moved.stamp, 1));
            let left = self.homes.entry(from).or_default();
            left.moves.push((moved.stamp, -1));
            (left.tags, left.last_seal) = (left.tags - 1, left.last_seal.max(Some(moved.stamp)));
        }
    }

    pub fn take_news(&mut self) -> Vec<Moved> {
        std::mem::take(&mut self.news)
    }

    /// Whether a shard that has come to `frontier` has no more for the read, until a tag moves
    /// there.
    #[inline]
    pub fn is_spent(&self, shard: ShardId, frontier: Stamp) -> bool {
        let is_over =
            |home: &Home| home.tags == 0 && home.last_seal.is_some_and(|it| it <= frontier);
        !self.known.is_empty()
            && !self.has_shared_tags
            && self.homes.get(&shard).is_some_and(is_over)
    }

    /// Notes where a tag's retained slices start on a shard. False if the reader would skip some.
    pub fn start(&mut self, tag: Tag, shard: ShardId, after: Stamp) -> bool {
        if tag.is_shared() || tag.anchor() == shard || after == Stamp::ZERO {
            return true;
        }
        let floor = self.floors.entry(tag).or_default();
        *floor = after.max(*floor);
        !self.begun.as_ref().is_some_and(|begun| begun.contains(&tag))
    }

    /// Sees the slices that are about to be handed on, and takes out those before a gap, and the ticks
    /// of other shards.
    pub fn pass(&mut self, slices: &mut Vec<Slice>) {
        if !self.known.is_empty() {
            let is_home = |it: &Slice| {
                self.homes.get(&it.shard).is_some_and(|home| home.had_tags_at(it.mark.stamp))
            };
            slices.retain(|it| !it.tag.is_ticks() || is_home(it));
        }
        let Some(begun) = &mut self.begun else { return };
        if !self.floors.is_empty() {
            slices.retain(|it| self.floors.get(&it.tag).is_none_or(|&floor| floor < it.mark.stamp));
        }
        begun.extend(slices.iter().map(|slice| slice.tag).filter(|tag| !tag.is_shared()));
    }
}
