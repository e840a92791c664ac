//! What a [sorter](super::sorter) keeps in memory for its waiting events. A usual event allocates nothing.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use tagline_state::{Hint, Time, prefetch_whole};

/// A sender's queue keeps room for so many ranks while it is empty.
const IDLE_QUEUE_RANKS: usize = 16;

/// A [`Census`] moves no more counts than this to make room for one.
const MAX_MOVED_COUNTS: usize = 64;

/// A watermark for each of some shuffles. It is stored as a `Vec` is.
pub(super) type Times = SmallVec<[Time; 2]>;

/// An event as it was shuffled. It is stored as any string of bytes is.
#[derive(Clone)]
pub(super) struct EventBytes(pub SmallVec<[u8; 64]>);

impl Serialize for EventBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for EventBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(|bytes| Self(SmallVec::from_slice(bytes)))
    }
}

/// Where an event belongs among the others.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub is_sorted: bool,
    /// The least of `watermarks`.
    pub least: Time,
    /// Those of `watermarks` that depend only on the input.
    pub exact: Times,
    pub sender: (usize, u32),
    pub arrival: u64,
    /// Its sender's watermarks for the members that need order.
    pub watermarks: Times,
    /// Where the event was put.
    pub hint: Hint,
    /// The hash of its key, if that is of any use.
    pub key_hash: Option<u64>,
}

/// Whether events are sorted, and who sent them.
type Sender = (bool, (usize, u32));

/// A run's number, and the start of its last rank.
struct OpenRun {
    run: usize,
    least: Time,
    exact: Times,
}

/// A set of ranks. Those of one sender nearly always come in order, so it is a merge of sorted runs.
#[derive(Default)]
pub(super) struct Ranks {
    /// The first rank of each run that has any, and the run's number.
    heads: BinaryHeap<Reverse<Box<(Rank, usize)>>>,
    /// The ranks behind each head.
    runs: Vec<VecDeque<Rank>>,
    free_runs: Vec<usize>,
    /// The run that each sender added to last.
    open: FxHashMap<Sender, OpenRun>,
    len: usize,
}

impl Ranks {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn first(&self) -> Option<&Rank> {
        self.heads.peek().map(|Reverse(head)| &head.0)
    }

    /// Adds a rank. Those that differ only by their arrival must come in that order.
    #[inline]
    pub fn insert(&mut self, rank: Rank) {
        self.len += 1;
        let (sender, exact) = ((rank.is_sorted, rank.sender), Times::from_slice(&rank.exact));
        if let Some(last) = self.open.get_mut(&sender)
            && (last.least, &last.exact) <= (rank.least, &exact)
        {
            (last.least, last.exact) = (rank.least, exact);
            return self.runs[last.run].push_back(rank);
        }
        let run = self.free_runs.pop().unwrap_or_else(|| {
            self.runs.push(VecDeque::new());
            self.runs.len() - 1
        });
        self.open.insert(sender, OpenRun { run, least: rank.least, exact });
        self.heads.push(Reverse(Box::new((rank, run))));
    }

    /// Takes the first rank, and shows `warm` one that is now among the next few, and the one behind that.
    #[inline]
    pub fn pop_first(&mut self, warm: impl FnOnce(&Rank, Option<&Rank>)) -> Option<Rank> {
        let mut head = self.heads.peek_mut()?;
        let run = head.0.1;
        self.len -= 1;
        if let Some(next) = self.runs[run].pop_front() {
            warm(&next, self.runs[run].front());
            self.runs[run].iter().skip(1).take(2).for_each(prefetch_whole);
            return Some(std::mem::replace(&mut head.0.0, next));
        }
        let (first, _) = *PeekMut::pop(head).0;
        let sender = (first.is_sorted, first.sender);
        if self.open.get(&sender).is_some_and(|last| last.run == run) {
            self.open.remove(&sender);
        }
        self.runs[run].shrink_to(IDLE_QUEUE_RANKS);
        self.free_runs.push(run);
        Some(first)
    }
}

/// How many waiting events have each watermark. Nearly all come with one of the latest, and leave with the least.
#[derive(Default)]
pub(super) struct Census {
    /// In order. The counts at both ends are not zero.
    queue: VecDeque<(Time, usize)>,
    /// The watermarks that would have had to be inserted far from the end of that.
    stragglers: BTreeMap<Time, usize>,
    least: Option<Time>,
}

impl Census {
    pub fn least(&self) -> Option<Time> {
        self.least
    }

    pub fn greatest(&self) -> Option<Time> {
        self.stragglers.keys().next_back().copied().max(self.queue.back().map(|it| it.0))
    }

    /// Where the queue has the watermark, or where it would go.
    #[inline]
    fn search(&self, watermark: Time) -> Result<usize, usize> {
        let Some(&(last, _)) = self.queue.back().filter(|it| it.0 >= watermark) else {
            return Err(self.queue.len());
        };
        // That is the place if no millisecond is left out.
        let guess = (self.queue.len() - 1).saturating_sub(last.abs_diff(watermark) as usize);
        match self.queue[guess].0 == watermark {
            true => Ok(guess),
            false => self.queue.binary_search_by_key(&watermark, |it| it.0),
        }
    }

    #[inline]
    pub fn add(&mut self, watermark: Time) {
        match self.search(watermark) {
            Ok(at) => self.queue[at].1 += 1,
            Err(at) if self.queue.len() - at <= MAX_MOVED_COUNTS => {
                self.queue.insert(at, (watermark, 1))
            }
            Err(_) => *self.stragglers.entry(watermark).or_default() += 1,
        }
        self.least = Some(self.least.map_or(watermark, |least| least.min(watermark)));
    }

    #[inline]
    pub fn remove(&mut self, watermark: Time) {
        let is_first = self.queue.front().is_some_and(|it| it.0 == watermark);
        let place = if is_first { Some(0) } else { self.search(watermark).ok() };
        if let Some(count) = place.map(|at| &mut self.queue[at].1).filter(|it| **it > 0) {
            *count -= 1;
            if *count > 0 {
                return;
            }
            while self.queue.pop_front_if(|it| it.1 == 0).is_some() {}
            while self.queue.pop_back_if(|it| it.1 == 0).is_some() {}
        } else if let Entry::Occupied(mut count) = self.stragglers.entry(watermark) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        let first = self.queue.front().map(|it| it.0);
        self.least = first.into_iter().chain(self.stragglers.keys().next().copied()).min();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_census_knows_the_least_and_the_greatest_in_whatever_order_watermarks_come_and_go() {
        let (mut rng, mut census, mut all) =
            (SmallRng::seed_from_u64(1), Census::default(), Vec::new());
        for now in 0..20_000 {
            if all.is_empty() || rng.random_bool(if now % 4_000 < 2_000 { 0.7 } else { 0.3 }) {
                let most_behind = [3, 1_000][rng.random_range(0..2)];
                let watermark = now / 2 - rng.random_range(0..most_behind);
                census.add(watermark);
                all.insert(all.partition_point(|&it| it < watermark), watermark);
            } else {
                census.remove(all.remove(if rng.random() {
                    0
                } else {
                    rng.random_range(0..all.len())
                }));
            }
            assert_eq!(
                (census.least(), census.greatest()),
                (all.first().copied(), all.last().copied())
            );
        }
    }

    #[test]
    fn watermarks_and_events_are_stored_as_format_18_has_them() {
        let (times, event) = (vec![-1, Time::MAX, 7], [0x80; 200]);
        let ours = (Times::from_slice(&times), EventBytes(SmallVec::from_slice(&event)));
        let released = (times, bytes::Bytes::copy_from_slice(&event));
        assert_eq!(postcard::to_stdvec(&ours), postcard::to_stdvec(&released));
    }

    #[test]
    fn ranks_leave_in_order_even_if_a_sender_goes_back() {
        let (mut rng, mut ranks, mut model) =
            (SmallRng::seed_from_u64(1), Ranks::default(), BTreeSet::new());
        for arrival in 0..50_000 {
            let (is_sorted, sender) = (rng.random_bool(0.9), (0, rng.random_range(0..4)));
            let (least, exact) =
                (arrival as Time / 8 - rng.random_range(0..2), rng.random_range(0..2));
            let rank = || {
                let (exact, watermarks, hint) =
                    (Times::from_slice(&[exact]), Times::new(), Hint::default());
                Rank { is_sorted, least, exact, sender, arrival, watermarks, hint, key_hash: None }
            };
            ranks.insert(rank());
            model.insert(rank());
            while rng.random_bool(0.51) {
                assert!(
                    ranks.first() == model.first()
                        && ranks.pop_first(|_, _| {}) == model.pop_first()
                );
            }
            assert_eq!(ranks.len(), model.len());
        }
    }
}
