//! What the producer table keeps for each [owner](crate::ProducerSequence::owner): how much of the table it
//! takes, and enough about its forgotten producers to know when a batch could be a retry of theirs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// A producer's owner, and its id among that owner's.
pub(super) type Key = (u64, u64);

/// An amount of the table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Usage {
    pub producers: usize,
    pub pairs: usize,
}

/// Upper bounds on all that was forgotten of one owner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EvictedBounds {
    pub highest_id: u64,
    /// No batch that was forgotten declared a later time. A retry declares the same time again.
    pub peak_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Quotas {
    usage: BTreeMap<u64, Usage>,
    /// The part of an owner's usage that moves have brought although it had no room. It counts against
    /// that owner alone, so the others have the room that they would have had if it had been refused.
    excess: BTreeMap<u64, Usage>,
    forgotten: BTreeMap<u64, EvictedBounds>,
}

/// What an owner may add to the table.
#[derive(Clone, Copy)]
pub(super) struct QuotaLeft {
    pub for_producer: bool,
    pub for_pair: bool,
}

impl Quotas {
    pub fn usage(&self, owner: u64) -> Usage {
        self.usage.get(&owner).copied().unwrap_or_default()
    }

    /// How many owners have a producer in the table.
    pub fn count(&self) -> usize {
        self.usage.len()
    }

    pub fn room(&self, owner: u64, mut total: Usage, limit: Usage) -> QuotaLeft {
        for (_, excess) in self.excess.iter().filter(|it| *it.0 != owner) {
            total.producers -= excess.producers;
            total.pairs -= excess.pairs;
        }
        let own = self.usage(owner);
        QuotaLeft {
            for_producer: has_room(own.producers, total.producers, limit.producers),
            for_pair: has_room(own.pairs, total.pairs, limit.pairs),
        }
    }

    /// Notes as excess what an owner has been charged since it had `before`, unless it had room then.
    pub fn note_excess(&mut self, owner: u64, before: Usage, room: QuotaLeft) {
        let now = self.usage(owner);
        let producers = if room.for_producer { 0 } else { now.producers - before.producers };
        let pairs = if room.for_pair { 0 } else { now.pairs - before.pairs };
        if producers + pairs > 0 {
            let excess = self.excess.entry(owner).or_default();
            excess.producers += producers;
            excess.pairs += pairs;
        }
    }

    pub fn charge(&mut self, owner: u64, more: Usage) {
        let usage = self.usage.entry(owner).or_default();
        usage.producers += more.producers;
        usage.pairs += more.pairs;
    }

    /// Takes it off the owner's excess first.
    pub fn refund(&mut self, owner: u64, less: Usage) {
        if let Some(excess) = self.excess.get_mut(&owner) {
            excess.producers = excess.producers.saturating_sub(less.producers);
            excess.pairs = excess.pairs.saturating_sub(less.pairs);
            if *excess == Usage::default() {
                self.excess.remove(&owner);
            }
        }
        let usage = self.usage.get_mut(&owner).expect("it was charged");
        usage.producers -= less.producers;
        usage.pairs -= less.pairs;
        if usage.producers == 0 {
            self.usage.remove(&owner);
        }
    }

    /// Whether the charges are right for producers with so many pairs each.
    pub fn adds_up(&self, producers: impl Iterator<Item = (Key, usize)>) -> bool {
        let mut counted = Self::default();
        producers.for_each(|(key, pairs)| counted.charge(key.0, Usage { producers: 1, pairs }));
        let is_part_of_usage = |(&owner, excess): (&u64, &Usage)| {
            let usage = self.usage(owner);
            excess.producers <= usage.producers && excess.pairs <= usage.pairs
        };
        counted.usage == self.usage && self.excess.iter().all(is_part_of_usage)
    }

    pub fn note_forgotten(&mut self, owner: u64, more: EvictedBounds) {
        let forgotten = self.forgotten.entry(owner).or_default();
        forgotten.highest_id = forgotten.highest_id.max(more.highest_id);
        forgotten.peak_ms = forgotten.peak_ms.max(more.peak_ms);
    }

    pub fn all_forgotten(&self) -> Vec<(u64, EvictedBounds)> {
        self.forgotten.iter().map(|(&owner, &forgotten)| (owner, forgotten)).collect()
    }

    /// If this producer may have been forgotten, the latest time that its batches can have declared.
    pub fn doubt_ms(&self, (owner, id): Key) -> Option<u64> {
        self.forgotten.get(&owner).filter(|it| id <= it.highest_id).map(|it| it.peak_ms)
    }
}

/// Whether an owner that has `own` of the `total` may take more. Alone, it may take `limit`. The
/// more it has the sooner it is refused, so it never takes the last room from one that has less,
/// and the total stays below one and a half times the limit, but for the excess of moves.
fn has_room(own: usize, total: usize, limit: usize) -> bool {
    own + 2 * total < 3 * limit
}
