//! The steps by which tags and writers moved between shards.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tagline_log::{Move, ShardId, Stamp};

use super::entry::Handover;
use super::producers::Producers;
use super::state::State;

#[derive(Serialize, Deserialize)]
pub struct Stays<K: Ord>(pub BTreeMap<K, Stay>);

/// What a shard knows of a tag or a writer that has come to it, or left it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Stay {
    from: Option<ShardId>,
    is_awaited: bool,
    expected_by: Option<u64>,
    left: Option<(ShardId, Stamp)>,
}

impl Stay {
    pub fn is_here(self) -> bool {
        self.left.is_none() && !self.is_awaited
    }
}

impl<K: Ord> Default for Stays<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Copy + Ord> Stays<K> {
    pub fn get(&self, key: K) -> Option<Stay> {
        self.0.get(&key).copied()
    }

    fn expect(&mut self, keys: &[K], &Move { number, from, .. }: &Move) {
        let new =
            Stay { from: Some(from), is_awaited: true, expected_by: Some(number), left: None };
        for &key in keys {
            self.0.entry(key).or_insert(new).expected_by.take_if(|it| *it != number);
        }
    }

    fn withdraw(&mut self, number: u64) {
        self.0.retain(|_, stay| !(stay.is_awaited && stay.expected_by == Some(number)));
    }

    fn leave(&mut self, keys: &[K], to: ShardId, stamp: Stamp) {
        for &key in keys {
            self.0.entry(key).or_default().left.get_or_insert((to, stamp));
        }
    }

    fn arrive(&mut self, key: K, from: ShardId) -> bool {
        let stay = self.0.get_mut(&key).filter(|stay| stay.from == Some(from));
        stay.is_some_and(|stay| std::mem::take(&mut stay.is_awaited))
    }
}

impl State {
    /// Gives what is left of a move without what has been deleted, if a step of it is to be taken. A step
    /// that is not `is_done` needs each stay to `fit`, and whatever has none to be native to the right shard.
    fn judge(
        &mut self,
        mut what: Move,
        is_done: impl Fn(Stay) -> bool,
        fits: impl Fn(Stay) -> bool,
    ) -> Option<Move> {
        let Self { writers, tags, shard, .. } = &*self;
        what.writers.retain(|it| !writers.retired.contains(it.space()));
        what.tags.retain(|&it| !tags.retired.has(it));
        let is_leaving = what.from == *shard;
        let of_writers = what
            .writers
            .iter()
            .map(|it| (writers.stays.get(*it), is_leaving || !writers.states.contains_key(it)));
        let of_tags = what.tags.iter().map(|&it| {
            (tags.stays.get(it), !it.is_shared() && (it.anchor() == *shard) == is_leaving)
        });
        let stays = Vec::from_iter(of_writers.chain(of_tags));
        let is_possible = !self.given_up.contains(&what.number)
            && stays.iter().all(|&(stay, is_fit)| stay.map_or(is_fit, &fits));
        if is_possible || stays.iter().all(|(stay, _)| stay.is_some_and(&is_done)) {
            return Some(what);
        }
        self.given_up.insert(what.number);
        None
    }

    pub fn expect(&mut self, what: Move) {
        let (number, from) = (Some(what.number), Some(what.from));
        if let Some(what) = self.judge(what, |it| it.expected_by == number, |it| it.from == from) {
            self.writers.stays.expect(&what.writers, &what);
            self.tags.stays.expect(&what.tags, &what);
        }
    }

    pub fn withdraw(&mut self, number: u64) {
        self.given_up.insert(number);
        self.writers.stays.withdraw(number);
        self.tags.stays.withdraw(number);
    }

    pub fn seal(&mut self, what: Move) {
        let to = what.to;
        let has_left = |stay: Stay| stay.left.is_some_and(|it| it.0 == to);
        if let Some(what) = self.judge(what, has_left, |it| it.is_here() || has_left(it)) {
            let stamp = self.next_stamp();
            self.writers.stays.leave(&what.writers, to, stamp);
            self.tags.stays.leave(&what.tags, to, stamp);
        }
    }

    pub fn adopt(&mut self, handover: Handover<impl Into<Producers>>) {
        let Handover { from, stamp, logged_ms, mut writers, mut tags, producers } = handover;
        writers.retain(|&(writer, _)| self.writers.stays.arrive(writer, from));
        tags.retain(|&(tag, _)| self.tags.stays.arrive(tag, from));
        if writers.is_empty() && tags.is_empty() {
            return;
        }
        self.raise_stamp(stamp);
        self.clock.raise_to(logged_ms);
        self.barrier = self.next_stamp();
        let has_arrived = |tag| tags.binary_search_by_key(&tag, |it| it.0).is_ok();
        self.producers.adopt(producers.into(), has_arrived);
        self.writers.states.extend(writers);
        for (tag, moved) in tags {
            let state = self.tags.of(tag);
            (state.last, state.total_bytes) = (moved.last, moved.total_bytes);
            state.arrival = (self.barrier, moved.last.end_offset());
            moved.holds.into_iter().for_each(|(holder, at)| self.tags.hold(tag, holder, at));
        }
    }
}
