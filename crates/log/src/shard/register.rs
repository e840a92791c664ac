//! The writers, or the tags, that have come to a shard, are about to, or have left it.
//!
//! Each move of one has a higher number than its last. So the numbers tell a step that comes late
//! from a step of a later move between the same two shards. A move that was left unfinished can also
//! be finished by such a later one.

use std::hash::Hash;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Move, Refusal, ShardId, Stamp};

#[derive(Serialize, Deserialize)]
pub(super) struct Register<K: Eq + Hash>(FxHashMap<K, Stay>);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Stay {
    /// The number of the move that last brought it, or is bringing it.
    pub brought_by: Option<u64>,
    /// The shard that it is awaited from, if it is.
    awaited_from: Option<ShardId>,
    /// Several moves are bringing it, so none of them can withdraw it.
    is_contested: bool,
    /// How it last left, unless it has been adopted again since.
    pub left: Option<Departure>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Departure {
    /// The move's number.
    pub number: u64,
    pub to: ShardId,
    /// The stamp of the seal.
    pub stamp: Stamp,
}

impl Stay {
    /// Whether it is here now.
    pub fn check(self) -> Result<(), Refusal> {
        match self.left {
            // The shard that it went to may be pointing back here already.
            _ if self.awaited_from.is_some() => Err(Refusal::Busy),
            Some(left) => Err(Refusal::Moved(left.to)),
            None => Ok(()),
        }
    }

    pub fn has_left_by(self, number: u64) -> bool {
        self.left.is_some_and(|left| left.number == number)
    }

    pub fn may_come_by(self, what: &Move) -> bool {
        let is_away = self.awaited_from.map_or(self.left.is_some(), |from| from == what.from);
        is_away && self.left.is_none_or(|left| left.number < what.number)
    }

    pub fn may_leave_by(self, what: &Move) -> bool {
        self.awaited_from.is_none()
            && self.brought_by < Some(what.number)
            && self.left.is_none_or(|left| left.to == what.to && left.number <= what.number)
    }
}

impl<K: Eq + Hash> Default for Register<K> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<K: Copy + Eq + Hash> Register<K> {
    #[inline]
    pub fn get(&self, key: K) -> Option<Stay> {
        self.0.get(&key).copied()
    }

    pub fn forget(&mut self, is_forgotten: impl Fn(&K) -> bool) {
        self.0.retain(|key, _| !is_forgotten(key));
    }

    pub fn all(&self, keys: &[K], holds: impl Fn(Stay) -> bool) -> bool {
        keys.iter().all(|&key| self.get(key).is_some_and(&holds))
    }

    /// How many it would have with these.
    pub fn len_with(&self, keys: &[K]) -> usize {
        self.0.len() + keys.iter().filter(|key| !self.0.contains_key(key)).count()
    }

    pub fn expect(&mut self, key: K, from: ShardId, number: u64) {
        let stay = self.0.entry(key).or_default();
        stay.is_contested |= stay.awaited_from.is_some() && stay.brought_by != Some(number);
        (stay.brought_by, stay.awaited_from) = (stay.brought_by.max(Some(number)), Some(from));
    }

    pub fn withdraw(&mut self, number: u64) {
        self.0.retain(|_, stay| {
            let is_withdrawn = stay.awaited_from.is_some()
                && stay.brought_by == Some(number)
                && !stay.is_contested;
            if is_withdrawn {
                (stay.brought_by, stay.awaited_from) = (None, None);
            }
            !is_withdrawn || stay.left.is_some()
        });
    }

    /// True the first time.
    pub fn leave(&mut self, key: K, departure: Departure) -> bool {
        let left = &mut self.0.entry(key).or_default().left;
        let is_first = left.is_none();
        left.get_or_insert(departure);
        is_first
    }

    /// The number of the move that has sealed it.
    pub fn sealed_by(&self, key: K) -> u64 {
        self.get(key).and_then(|stay| stay.left).expect("it has been sealed").number
    }

    /// Whether it is awaited from that shard, and was sealed there since it was last here.
    pub fn awaits(&self, key: K, from: ShardId, sealed_by: u64) -> bool {
        self.get(key).is_some_and(|stay| {
            stay.awaited_from == Some(from) && stay.left.is_none_or(|left| left.number < sealed_by)
        })
    }

    pub fn arrive(&mut self, key: K) {
        let stay = self.0.get_mut(&key).expect("only what is awaited arrives");
        *stay = Stay { brought_by: stay.brought_by, ..Stay::default() };
    }
}
