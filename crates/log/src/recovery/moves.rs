//! The moves between shards that a recovery may lose.
//!
//! A move is recorded by its old home, its new home and the catalog. Any one of those records proves that
//! the old home has sealed it. A recovered shard that lacks the seal must not take itself for the home
//! again, so its rewrite stores the [departure](LostMoves). One that lacks the adoption only refuses writes, until
//! the move is [repeated](KnownMoves::unfinished).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Survey;
use crate::{FieldSince, Move, ShardId, Stamp, Tag, WriterId};

/// One of the things that a [`Move`] takes to another shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MovedItem {
    /// A local tag.
    Tag(Tag),
    /// A writer.
    Writer(WriterId),
}

/// What one source knows of one item's move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hop {
    /// What moved.
    pub item: MovedItem,
    /// Its old home.
    pub from: ShardId,
    /// Its new home.
    pub to: ShardId,
    /// A stamp between its slices on the two, or zero if the source knows of none.
    pub stamp: Stamp,
    /// Where its slices on the old home end, or zero if the source does not know.
    pub offset: u64,
    /// Whether the source is the new home, and has adopted it.
    pub is_adopted: bool,
}

impl Hop {
    /// A move of which nothing is known but that it was made.
    pub fn new(item: MovedItem, from: ShardId, to: ShardId) -> Self {
        Self { item, from, to, stamp: Stamp::ZERO, offset: 0, is_adopted: false }
    }
}

/// What a shard that is being recovered is told of moves, and of writers on other shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostMoves {
    pub(crate) departures: Vec<Departure>,
    /// The shards that may lose entries in the same recovery. It stops expecting anything from those,
    /// since a mover may still be offering it what a lost seal returned.
    pub(crate) lossy_shards: Vec<ShardId>,
    /// Its shared tags, each with a shard that has joined it for a writer that lives there.
    #[serde(with = "FieldSince::<21>")]
    pub(crate) guests: Vec<(Tag, ShardId)>,
}

/// An item that has left a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Departure {
    pub(crate) item: MovedItem,
    /// The home before this shard, if there was one. The shard may have lost the arrival too.
    pub(crate) came_from: Option<ShardId>,
    pub(crate) to: ShardId,
    pub(crate) stamp: Stamp,
    /// The offsets that it got on this shard, as far as they are known.
    pub(crate) offsets: Range<u64>,
    /// Survivors on a later home stand for the offsets below this, so those are not lost.
    #[serde(with = "FieldSince::<21>")]
    pub(crate) compacted_below: u64,
    /// The stamp through which they do.
    #[serde(with = "FieldSince::<21>")]
    pub(crate) compacted_through: Stamp,
}

/// Every move that any source knows of, by item and old home. No item is on a shard twice.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KnownMoves {
    hops: BTreeMap<MovedItem, BTreeMap<ShardId, Hop>>,
    /// The offset below which, and the stamp through which, each home has compacted each tag that it was given.
    compacted_below: BTreeMap<(MovedItem, ShardId), (u64, Stamp)>,
}

impl KnownMoves {
    /// Those that the surveyed replicas know of.
    pub fn of(surveys: &[Survey]) -> Self {
        let mut moves = Self::default();
        for log in surveys.iter().flat_map(|it| &it.logs) {
            moves.extend(log.hops.iter().copied());
            for (&(tag, end), &(_, through)) in
                log.compacted_below.iter().zip(&log.compacted_arrivals)
            {
                moves.note_compacted(tag, log.shard, end, through);
            }
        }
        moves
    }

    /// Notes that survivors on `home` stand for a tag's offsets below `end`, and its slices through a stamp.
    pub(crate) fn note_compacted(&mut self, tag: Tag, home: ShardId, end: u64, through: Stamp) {
        let known = self.compacted_below.entry((MovedItem::Tag(tag), home)).or_default();
        *known = (end, through).max(*known);
    }

    /// Adds what another source knows.
    pub fn extend(&mut self, hops: impl IntoIterator<Item = Hop>) {
        for hop in hops {
            let known = self.hops.entry(hop.item).or_default().entry(hop.from).or_insert(hop);
            if known.to == hop.to {
                known.stamp = known.stamp.max(hop.stamp);
                known.offset = known.offset.max(hop.offset);
                known.is_adopted |= hop.is_adopted;
            }
        }
    }

    /// Each item's moves, in the order in which they were made.
    pub fn trails(&self) -> impl Iterator<Item = Vec<Hop>> {
        self.hops.iter().map(|(&item, hops)| trail(item, hops.clone()))
    }

    /// All that has left `shard`.
    pub(crate) fn departures(&self, shard: ShardId) -> Vec<Departure> {
        let departure = |trail: Vec<Hop>| {
            let nth = trail.iter().position(|hop| hop.from == shard)?;
            let (Hop { item, to, stamp, offset, .. }, arrival) = (trail[nth], trail[..nth].last());
            let offsets = arrival.map_or(0, |it| it.offset)..offset;
            let copies =
                trail[nth..].iter().filter_map(|it| self.compacted_below.get(&(item, it.to)));
            let (came_from, (compacted_below, compacted_through)) =
                (arrival.map(|it| it.from), copies.max().copied().unwrap_or_default());
            Some(Departure {
                item,
                came_from,
                to,
                stamp,
                offsets,
                compacted_below,
                compacted_through,
            })
        };
        self.trails().filter_map(departure).collect()
    }

    /// The moves that no new home has adopted, in an order in which they can be made again.
    pub fn unfinished(&self, number: u64) -> Vec<Move> {
        let mut moves = BTreeMap::new();
        for trail in self.trails() {
            let unadopted = trail.into_iter().filter(|hop| !hop.is_adopted);
            for (nth, Hop { item, from, to, .. }) in unadopted.enumerate() {
                let empty = || Move { number, from, to, writers: Vec::new(), tags: Vec::new() };
                let what = moves.entry((nth, from, to)).or_insert_with(empty);
                match item {
                    MovedItem::Tag(tag) => what.tags.push(tag),
                    MovedItem::Writer(writer) => what.writers.push(writer),
                }
            }
        }
        moves.into_values().collect()
    }
}

/// Puts an item's hops in order. Where every record of one is lost, its neighbours show that it was made.
fn trail(item: MovedItem, mut hops: BTreeMap<ShardId, Hop>) -> Vec<Hop> {
    let mut trail = Vec::new();
    let mut home = if let MovedItem::Tag(tag) = item { Some(tag.anchor()) } else { None };
    loop {
        if let Some(hop) = home.and_then(|home| hops.remove(&home)) {
            trail.push(hop);
            home = Some(hop.to);
            continue;
        }
        let entered = BTreeSet::from_iter(hops.values().map(|hop| hop.to));
        let starts = hops.values().filter(|hop| !entered.contains(&hop.from));
        let Some(next) = starts.min_by_key(|hop| hop.stamp) else { break };
        trail.extend(home.replace(next.from).map(|from| Hop::new(item, from, next.from)));
    }
    // Neither end remembers such a hop, so all that the new home was given is lost.
    for nth in (1..trail.len()).rev() {
        if trail[nth - 1].stamp == Stamp::ZERO {
            trail[nth - 1].offset = trail[nth].offset;
        }
    }
    trail
}
