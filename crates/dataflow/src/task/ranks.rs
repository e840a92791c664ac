//! What a [sorter](super::sorter) keeps in memory for its waiting events. A usual event allocates nothing.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use tagline_state::encoding::{put, take};
use tagline_state::{Hint, Time, prefetch_whole};

use super::sweep::Readiness;

/// A sender's queue keeps room for so many ranks while it is empty.
const IDLE_QUEUE_RANKS: usize = 16;

/// While so many ranks are in memory, a further event has only its [place](Places) there, unless it starts a run.
const MAX_WHOLE_RANKS: usize = 16 << 10;
const PLACES_CHUNK_BYTES: usize = 4000;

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
    /// The least of its watermarks for the members that need order.
    pub least: Time,
    /// Those of them that depend only on the input.
    pub exact: Times,
    pub sender: (usize, u32),
    pub arrival: u64,
    /// Its shuffle's [strand](super::sweep).
    pub strand: usize,
    /// Its sender's watermark for each member.
    pub watermarks: Times,
    /// Where the event was put.
    pub hint: Hint,
    /// The hash of its key, if that is of any use.
    pub key_hash: Option<u64>,
}

/// A strand, and who sent its events.
type Sender = (usize, (usize, u32));

/// An event's number of arrival, and where it was put. Its rank can be made again from what is stored there.
pub(super) type Place = (u64, Hint);

/// A queue of places. Each is kept as the step from the one before, which mostly takes two bytes.
#[derive(Default)]
struct Places {
    chunks: VecDeque<Vec<u8>>,
    /// How much of the first chunk has been taken.
    taken_bytes: usize,
    last_added: Place,
    last_taken: Place,
}

impl Places {
    fn push(&mut self, place: Place) {
        if self.chunks.back().is_none_or(|it| it.len() >= PLACES_CHUNK_BYTES) {
            self.chunks.push_back(Vec::new());
        }
        let (arrival, Hint(slot)) = std::mem::replace(&mut self.last_added, place);
        let step = (place.0.wrapping_sub(arrival), place.1.0.wrapping_sub(slot).cast_signed());
        put(self.chunks.back_mut().expect("there is a chunk with room"), &step);
    }

    fn pop(&mut self) -> Option<Place> {
        let chunk = self.chunks.front()?;
        let mut rest = &chunk[self.taken_bytes..];
        let step: (u64, i32) = take(&mut rest).expect("it was put there");
        self.taken_bytes = chunk.len() - rest.len();
        if rest.is_empty() {
            self.chunks.pop_front();
            self.taken_bytes = 0;
        }
        let (arrival, Hint(slot)) = self.last_taken;
        self.last_taken = (arrival.wrapping_add(step.0), Hint(slot.wrapping_add_signed(step.1)));
        Some(self.last_taken)
    }
}

/// Events of one sender, none of which has an earlier arrival or a lower watermark than the one before it.
#[derive(Default)]
struct Run {
    /// The ranks behind its head.
    ranks: VecDeque<Rank>,
    /// The events behind those.
    places: Places,
    last_arrival: u64,
    last_watermarks: Times,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Head {
    pub readiness: Readiness,
    pub rank: Rank,
    run: usize,
}

/// The events that [`Ranks`] stand for.
pub(super) trait Events {
    /// Makes an event's rank again.
    fn rank_at(&mut self, place: Place) -> Rank;

    /// Is told once of each rank, when it is first kept whole. No event has a lower watermark than all of those.
    fn note_whole(&mut self, rank: &Rank);

    /// Heads leave in this order first, and only then in that of their ranks.
    fn readiness(&self, rank: &Rank) -> Readiness;

    /// Is shown a rank that is among the next few to leave, and the one behind that.
    fn warm(&self, _next: &Rank, _later: Option<&Rank>) {}
}

/// A set of ranks. Those of one sender nearly always come in order, so it is a merge of sorted runs.
#[derive(Default)]
pub(super) struct Ranks {
    /// The first rank of each run that has any.
    heads: BinaryHeap<Reverse<Box<Head>>>,
    runs: Vec<Run>,
    free_runs: Vec<usize>,
    /// The run that each sender added to last.
    open: FxHashMap<Sender, usize>,
    len: usize,
    /// How many of those are only places.
    places: usize,
}

impl Ranks {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn memory_bytes(&self) -> usize {
        let chunks = self.runs.iter().flat_map(|run| &run.places.chunks);
        (self.len - self.places) * size_of::<Rank>() + chunks.map(Vec::capacity).sum::<usize>()
    }

    pub fn first(&self) -> Option<&Head> {
        self.heads.peek().map(|Reverse(head)| &**head)
    }

    /// The greatest watermark that any of a sender's ranks has for this member.
    pub fn greatest_of(&self, sender: (usize, u32), member: usize) -> Option<Time> {
        let heads = self.heads.iter().filter(|it| it.0.rank.sender == sender);
        heads.map(|it| self.runs[it.0.run].last_watermarks[member]).max()
    }

    #[inline]
    pub fn insert(&mut self, rank: Rank, events: &mut impl Events) {
        self.len += 1;
        let sender = (rank.strand, rank.sender);
        if let Some(run) = self.open.get(&sender).map(|&it| &mut self.runs[it])
            && run.last_arrival < rank.arrival
            && run.last_watermarks.iter().zip(&rank.watermarks).all(|(last, own)| last <= own)
        {
            run.last_arrival = rank.arrival;
            run.last_watermarks.copy_from_slice(&rank.watermarks);
            if self.len - self.places > MAX_WHOLE_RANKS || !run.places.chunks.is_empty() {
                self.places += 1;
                return run.places.push((rank.arrival, rank.hint));
            }
            events.note_whole(&rank);
            return run.ranks.push_back(rank);
        }
        let run = self.free_runs.pop().unwrap_or_else(|| {
            self.runs.push(Run::default());
            self.runs.len() - 1
        });
        self.runs[run].last_arrival = rank.arrival;
        self.runs[run].last_watermarks.clone_from(&rank.watermarks);
        self.open.insert(sender, run);
        events.note_whole(&rank);
        self.heads.push(Reverse(Box::new(Head { readiness: events.readiness(&rank), rank, run })));
    }

    #[inline]
    pub fn pop_first(&mut self, events: &mut impl Events) -> Option<Rank> {
        let mut head = self.heads.peek_mut()?;
        let run = &mut self.runs[head.0.run];
        self.len -= 1;
        let next = run.ranks.pop_front().or_else(|| {
            let rank = events.rank_at(run.places.pop()?);
            events.note_whole(&rank);
            self.places -= 1;
            Some(rank)
        });
        if let Some(next) = next {
            events.warm(&next, run.ranks.front());
            run.ranks.iter().skip(1).take(2).for_each(prefetch_whole);
            head.0.readiness = events.readiness(&next);
            return Some(std::mem::replace(&mut head.0.rank, next));
        }
        run.ranks.shrink_to(IDLE_QUEUE_RANKS);
        let Head { rank: first, run, .. } = *PeekMut::pop(head).0;
        let sender = (first.strand, first.sender);
        if self.open.get(&sender) == Some(&run) {
            self.open.remove(&sender);
        }
        self.free_runs.push(run);
        Some(first)
    }

    /// Asks again how ready each head is.
    pub fn judge_again(&mut self, events: &impl Events) {
        let mut heads = std::mem::take(&mut self.heads).into_vec();
        heads.iter_mut().for_each(|Reverse(head)| head.readiness = events.readiness(&head.rank));
        self.heads = heads.into();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn watermarks_and_events_are_stored_as_format_18_has_them() {
        let (times, event) = (vec![-1, Time::MAX, 7], [0x80; 200]);
        let ours = (Times::from_slice(&times), EventBytes(SmallVec::from_slice(&event)));
        let released = (times, bytes::Bytes::copy_from_slice(&event));
        assert_eq!(postcard::to_stdvec(&ours), postcard::to_stdvec(&released));
    }

    /// Whether each event is sorted, its sender and its watermarks; and how many ranks were kept whole.
    #[derive(Default)]
    struct Drawn(Vec<(bool, u32, [Time; 2])>, usize);

    impl Events for Drawn {
        fn rank_at(&mut self, (arrival, hint): Place) -> Rank {
            let (is_sorted, sender, [least, exact]) = self.0[arrival as usize];
            let (strand, sender) = (usize::from(is_sorted), (0, sender));
            let (watermarks, exact) = (Times::from([least, exact]), Times::from_slice(&[exact]));
            Rank {
                is_sorted,
                least,
                exact,
                sender,
                arrival,
                strand,
                watermarks,
                hint,
                key_hash: None,
            }
        }

        fn note_whole(&mut self, _: &Rank) {
            self.1 += 1;
        }

        fn readiness(&self, _: &Rank) -> Readiness {
            Readiness::Ahead
        }
    }

    /// Adds 50,000 ranks with the watermarks that `draw` gives, and takes some out after each.
    fn assert_order(pop_chance: f64, draw: fn(&mut SmallRng, Time) -> [Time; 2]) {
        let (mut rng, mut ranks, mut model) =
            (SmallRng::seed_from_u64(1), Ranks::default(), BTreeSet::new());
        let mut events = Drawn::default();
        for arrival in 0..50_000 {
            let (is_sorted, sender) = (rng.random_bool(0.9), rng.random_range(0..4));
            events.0.push((is_sorted, sender, draw(&mut rng, arrival as Time / 8)));
            let place = (arrival, Hint((arrival as u32).wrapping_pow(5)));
            ranks.insert(events.rank_at(place), &mut events);
            model.insert(events.rank_at(place));
            while rng.random_bool(pop_chance) || arrival == 49_999 && !model.is_empty() {
                assert!(ranks.first().map(|it| &it.rank) == model.first());
                assert!(ranks.pop_first(&mut events) == model.pop_first());
            }
            assert_eq!(ranks.len(), model.len());
        }
        assert_eq!(events.1, 50_000);
    }

    #[test]
    fn ranks_leave_in_order_even_if_a_sender_goes_back() {
        assert_order(0.51, |rng, now| [now - rng.random_range(0..2), rng.random_range(0..2)]);
    }

    #[test]
    fn ranks_leave_in_order_when_too_many_wait_to_be_kept_whole() {
        assert_order(0.3, |_, now| [now, 0]);
    }
}
