//! Work that a shard could not take, and when to try it again.
//!
//! For as long as an election may take, that is at every tick. Then the pauses grow: a thousand
//! clients that each ask a hundred times a second can be what keeps a log from coming back.

use std::collections::{BTreeMap, BTreeSet};

use super::session::Work;
use crate::ShardId;

/// How long a shard's trouble lasts before the pauses grow.
const EAGER_TICKS: u64 = 50;
/// From then on they are this part of the time that has passed.
const PAUSE_DIVISOR: u64 = 4;
const MAX_PAUSE_TICKS: u64 = 30;
/// Trouble that nobody has met for this long is taken to be over.
const FORGET_TICKS: u64 = 100;
/// A crowd's clients together try about so many times in a tick.
const CROWD_TRIES_PER_TICK: u64 = 10;

#[derive(Default)]
pub(super) struct Backoff(BTreeMap<ShardId, ShardBackoff>);

/// A shard that has taken nothing since a tick.
struct ShardBackoff {
    since: u64,
    /// The tick at which `work` is next tried, or was last.
    due: u64,
    work: BTreeSet<Work>,
}

impl Backoff {
    pub fn park(&mut self, now: u64, shard: ShardId, work: Work) {
        let new = || ShardBackoff { since: now, due: now, work: BTreeSet::new() };
        let trouble = self.0.entry(shard).or_insert_with(new);
        if trouble.work.is_empty() {
            let pause = (now - trouble.since).saturating_sub(EAGER_TICKS) / PAUSE_DIVISOR;
            trouble.due = now + pause.clamp(1, MAX_PAUSE_TICKS);
        }
        trouble.work.insert(work);
    }

    /// Puts off the shard's work further, since so many `clients` are trying the same.
    pub fn make_way(&mut self, now: u64, shard: ShardId, clients: usize) {
        if let Some(trouble) = self.0.get_mut(&shard) {
            trouble.due = trouble.due.max(now + clients as u64 / CROWD_TRIES_PER_TICK);
        }
    }

    pub fn holds(&self, work: Work) -> bool {
        self.0.values().any(|trouble| trouble.work.contains(&work))
    }

    /// Notes that `shard` has taken something, so that what waits for it is due at the next tick.
    pub fn relieve(&mut self, now: u64, shard: ShardId) {
        if let Some(trouble) = self.0.get_mut(&shard) {
            (trouble.since, trouble.due) = (now, trouble.due.min(now + 1));
        }
    }

    /// The shards that work is waiting for, or was a moment ago.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.0.keys().copied()
    }

    /// For how many ticks the oldest trouble has lasted.
    pub fn longest_trouble(&self, now: u64) -> u64 {
        self.0.values().map(|trouble| now - trouble.since).max().unwrap_or_default()
    }

    /// The first tick at which something is due.
    pub fn next_due(&self) -> Option<u64> {
        self.0.values().filter(|it| !it.work.is_empty()).map(|it| it.due).min()
    }

    pub fn take_due(&mut self, now: u64) -> BTreeSet<Work> {
        self.0.retain(|_, it| !it.work.is_empty() || now < it.due + FORGET_TICKS);
        let due = self.0.values_mut().filter(|it| it.due <= now);
        due.flat_map(|it| std::mem::take(&mut it.work)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::CallId;

    const DOWN: ShardId = ShardId(1);

    /// The ticks at which a call is tried, if `shard` refuses it each time.
    fn tries(parking: &mut Backoff, shard: ShardId, ticks: std::ops::Range<u64>) -> Vec<u64> {
        let work = Work::Call(CallId(shard.0.into()));
        parking.park(ticks.start, shard, work);
        let is_tried = |&now: &u64| {
            let is_due = parking.take_due(now).contains(&work);
            parking.park(now, shard, work);
            is_due
        };
        ticks.filter(is_tried).collect()
    }

    #[test]
    fn an_election_is_waited_out_eagerly_and_an_outage_is_not() {
        let tries = tries(&mut Backoff::default(), DOWN, 0..1000);
        assert!(tries.iter().copied().take(50).eq(1..=50));
        assert!(tries.iter().filter(|&&tick| tick >= 700).count() == 10);
    }

    #[test]
    fn one_shards_outage_slows_nothing_once_it_is_over_and_no_other_shard() {
        let mut parking = Backoff::default();
        tries(&mut parking, DOWN, 0..1000);
        assert_eq!(tries(&mut parking, ShardId(2), 1000..1004), [1001, 1002, 1003]);
        parking.relieve(1004, DOWN);
        assert_eq!(tries(&mut parking, DOWN, 1004..1008), [1005, 1006, 1007]);
    }
}
