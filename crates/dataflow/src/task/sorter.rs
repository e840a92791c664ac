//! Putting the shuffled events of several senders in an order that depends only on the input.
//!
//! Senders run at their own speeds, and after an outage one may be hours ahead of another. So each event
//! comes with the watermark that its sender had just before it, and events are taken in the order of
//! those, and then of their senders. That keeps each sender's own order, which sorting by event time
//! would not. An event is due once no sender can have another that comes before it. Until then it waits
//! here, as part of the task's state.
//!
//! The events of a shuffle that [needs no place in that order](Graph::bypasses_sorter) are due at once.
//! Some serial groups have [a rule of their own](super::sweep).

use std::cell::RefCell;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tagline_state::encoding::DecodeError;
use tagline_state::{BlockStore, Evict, Evictor, Hint, ProgressCounter, SharedStore, Table, Time};

use super::Origin;
use super::census::Census;
use super::ranks::{EventBytes, Events, Head, Place, Rank, Ranks, Times};
use super::sweep::{Readiness, Sweep};
use crate::graph::Graph;
use crate::graph::division::STEP_BYTES;
use crate::graph::key_warmer::KeyWarmer;
use crate::watermark::Watermark;

/// A task that resumes puts so many of the waiting events in their order of arrival at a time.
const RESUMED_RANKS: usize = 64 << 10;

#[derive(Clone, Serialize, Deserialize)]
struct Waiting {
    /// Its carrier, and its sender's number.
    sender: (usize, u32),
    /// Its sender's watermark for each member.
    watermarks: Times,
    shuffle: usize,
    /// Its time and itself, as they were shuffled.
    event: EventBytes,
    origin: Origin,
}

/// One shuffle of the group.
struct Member {
    shuffle: usize,
    needs_order: bool,
    is_sorted: bool,
    /// A sender's events keep their order among the members that have the same strand.
    strand: usize,
    is_followed_alone: bool,
    /// Whether its sender's watermark at each event depends only on the input. After an earlier sorter
    /// that holds only for the least of the members'.
    is_exact: bool,
    /// The least watermark that its senders have announced. No event that is still to come has less.
    announced: Watermark,
    /// The watermarks of the waiting events that hold it back, as far as their ranks are whole.
    census: Census,
}

/// The shuffles of a group, and their waiting events.
struct Group {
    members: Vec<Member>,
    /// By order of arrival.
    waiting: Table<u64, Waiting>,
    sweep: Option<Sweep>,
    warmer: Rc<KeyWarmer>,
}

impl Group {
    /// Shows `visit` the census of each member that the event holds back, and its watermark for that.
    #[inline(always)]
    fn for_each_held(&mut self, rank: &Rank, visit: impl Fn(&mut Census, Time)) {
        for (member, &watermark) in self.members.iter_mut().zip(&rank.watermarks) {
            if member.strand == rank.strand || !rank.is_sorted {
                visit(&mut member.census, watermark);
            }
        }
    }
}

impl Events for Group {
    fn rank_at(&mut self, (arrival, hint): Place) -> Rank {
        let read = |waiting: &Waiting| Rank { hint, ..rank(&self.members, arrival, waiting) };
        self.waiting.read_hinted(&arrival, hint, read).expect("only waiting events have places")
    }

    #[inline(always)]
    fn note_whole(&mut self, rank: &Rank) {
        self.for_each_held(rank, Census::add);
    }

    #[inline]
    fn readiness(&self, rank: &Rank) -> Readiness {
        self.sweep.as_ref().map_or(Readiness::Ahead, |it| it.readiness(rank))
    }

    #[inline]
    fn warm(&self, next: &Rank, later: Option<&Rank>) {
        self.waiting.warm(next.hint);
        self.warmer.warm([next.key_hash, later.and_then(|it| it.key_hash)]);
    }
}

/// The waiting events of one group of shuffles, in order.
pub(super) struct Sorter {
    group: Group,
    overflow: Rc<RefCell<BlockStore>>,
    evictor: Evictor,
    /// Not logged: it is rebuilt from the events.
    ranks: Ranks,
    next_arrival: u64,
    /// How many events still wait of those that arrived before this number.
    marked: (usize, u64),
    /// Whether every event has its sender's own watermark for every member.
    has_one_carrier: bool,
    /// In a parent's copy: the events that the child has yet to look at, latest first.
    uninherited: Option<Vec<Place>>,
}

impl Sorter {
    pub fn new(graph: &Graph, members: Vec<usize>) -> Self {
        let sweep = Sweep::of(graph, &members);
        let member = |(at, shuffle): (usize, usize)| Member {
            shuffle,
            needs_order: graph.shuffles[shuffle].received.needs_order(),
            is_sorted: !graph.bypasses_sorter(shuffle),
            strand: sweep
                .as_ref()
                .map_or(graph.bypasses_sorter(shuffle).into(), |it| it.strands[at]),
            is_followed_alone: graph.shuffles[shuffle].received.is_followed_alone(),
            is_exact: graph.shuffles[shuffle].previous.is_none(),
            announced: Watermark::behind(Vec::new()),
            census: Census::default(),
        };
        let (mut waiting, overflow) =
            (Table::without_index(), Rc::new(RefCell::new(BlockStore::new())));
        let evictor = waiting.overflow_to(overflow.clone());
        let has_one_carrier = members.iter().all(|&it| graph.carrier(it) == members[0]);
        let members = members.into_iter().enumerate().map(member).collect();
        Self {
            group: Group { members, waiting, sweep, warmer: graph.key_warmer.clone() },
            overflow,
            evictor,
            ranks: Ranks::default(),
            next_arrival: 0,
            marked: (0, 0),
            has_one_carrier,
            uninherited: None,
        }
    }

    pub fn stores(&self) -> [SharedStore; 2] {
        [self.group.waiting.store(), self.overflow.clone()]
    }

    pub fn first_shuffle(&self) -> usize {
        self.group.members[0].shuffle
    }

    pub fn is_empty(&self) -> bool {
        self.ranks.len() == 0
    }

    pub fn sorts(&self, shuffle: usize) -> bool {
        self.announced(shuffle).is_some()
    }

    /// The clock for the watermarks that a shuffle's senders announce, if it is one of the group.
    pub fn announced(&self, shuffle: usize) -> Option<&Watermark> {
        self.group.members.iter().find(|it| it.shuffle == shuffle).map(|it| &it.announced)
    }

    /// Drops what it has inherited so far.
    pub fn clear(&mut self) {
        self.stores().iter().for_each(|store| store.borrow_mut().clear());
    }

    /// Before it resumes, takes those of a parent's next waiting events that pass a test of their shuffle, their
    /// sender and their bytes. `heir_of` gives its own number for each of the parent's shuffles. Says whether that was all of them.
    pub fn inherit(
        &mut self,
        parent: &mut Self,
        heir_of: impl Fn(usize) -> Option<usize>,
        mut is_own: impl FnMut(usize, u32, &[u8]) -> Result<bool, DecodeError>,
    ) -> Result<bool, DecodeError> {
        let (theirs, mut bytes) = (&mut parent.group.waiting, 0);
        let places = parent.uninherited.get_or_insert_with(|| {
            let mut places = Vec::new();
            theirs.for_each_hinted(|arrival, _, hint| {
                ProgressCounter::beat();
                places.push((arrival, hint));
            });
            places.sort_unstable_by_key(|it| std::cmp::Reverse(it.0));
            places
        });
        while bytes < STEP_BYTES
            && let Some((arrival, hint)) = places.pop()
        {
            let mut waiting =
                theirs.read_hinted(&arrival, hint, Waiting::clone).expect("it was listed");
            for shuffle in [&mut waiting.shuffle, &mut waiting.sender.0] {
                *shuffle = heir_of(*shuffle).ok_or(DecodeError)?;
            }
            bytes += size_of::<Waiting>() + waiting.event.0.len();
            if is_own(waiting.shuffle, waiting.sender.1, &waiting.event.0)? {
                self.group.waiting.insert_new(&self.next_arrival, waiting);
                self.next_arrival += 1;
            }
        }
        self.group.waiting.evict_surplus();
        Ok(places.is_empty())
    }

    /// About how much memory it takes beside its stores.
    pub fn memory_bytes(&self) -> usize {
        self.ranks.memory_bytes()
    }

    pub fn resume(&mut self) {
        // Adding ranks looks no event up, so the group can do without its table meanwhile.
        let table = std::mem::replace(&mut self.group.waiting, Table::without_index());
        let mut ranks = Vec::new();
        table.for_each_hinted(|arrival, waiting, hint| {
            ranks.push(Rank { hint, ..rank(&self.group.members, arrival, waiting) });
            self.next_arrival = self.next_arrival.max(arrival + 1);
            if ranks.len() == RESUMED_RANKS {
                self.add_resumed(&mut ranks);
            }
        });
        self.add_resumed(&mut ranks);
        self.group.waiting = table;
    }

    fn add_resumed(&mut self, ranks: &mut Vec<Rank>) {
        ProgressCounter::beat();
        ranks.sort_unstable_by_key(|it| it.arrival);
        ranks.drain(..).for_each(|rank| self.ranks.insert(rank, &mut self.group));
    }

    /// Takes an event, with its sender's watermarks for the shuffles of its carrier.
    pub fn add(
        &mut self,
        sender: (usize, u32),
        watermarks: &[(usize, Time)],
        (shuffle, event): (usize, &[u8]),
        origin: Origin,
        key_hash: Option<u64>,
    ) {
        let watermarks = self.member_watermarks(sender, watermarks);
        let event = EventBytes(smallvec::SmallVec::from_slice(event));
        let waiting = Waiting { sender, watermarks, shuffle, event, origin };
        let rank = rank(&self.group.members, self.next_arrival, &waiting);
        let hint = self.group.waiting.insert_new(&self.next_arrival, waiting);
        self.ranks.insert(Rank { hint, key_hash, ..rank }, &mut self.group);
        self.next_arrival += 1;
    }

    /// The watermark for each member of an event that came with these.
    #[inline]
    fn member_watermarks(&self, sender: (usize, u32), watermarks: &[(usize, Time)]) -> Times {
        let mut own = Times::new();
        for (member, &(shuffle, watermark)) in self.group.members.iter().zip(watermarks) {
            if member.shuffle == shuffle && watermark < Time::MAX {
                own.push(watermark);
            }
        }
        if own.len() == self.group.members.len() {
            own
        } else {
            self.inferred_watermarks(sender, watermarks)
        }
    }

    fn inferred_watermarks(&self, sender: (usize, u32), watermarks: &[(usize, Time)]) -> Times {
        let orders =
            |shuffle| self.group.members.iter().any(|it| it.shuffle == shuffle && it.needs_order);
        // A member that comes from another stage is held to the least that this sender has. If any of those
        // need order, only they count, since no event waits for the others to be announced.
        let has_ordered = watermarks.iter().any(|it| orders(it.0));
        let counted = watermarks.iter().filter(|it| !has_ordered || orders(it.0));
        let least = counted.map(|it| it.1).min().unwrap_or(Time::MIN);
        let has_rank = watermarks.iter().any(|&(shuffle, own)| own < Time::MAX && orders(shuffle));
        let of = |(at, member): (usize, &Member)| match watermarks
            .iter()
            .find(|it| it.0 == member.shuffle)
        {
            Some(&(_, own)) if own < Time::MAX => own,
            None if least < Time::MAX => least,
            // The sender has no partition of that stream, so its other streams say where the event belongs.
            Some(_) if has_rank && !member.is_followed_alone => Time::MAX,
            // Nothing says so, and the others' watermarks would never get as far as the sender's.
            _ => {
                self.ranks.greatest_of(sender, at).unwrap_or(Time::MIN).max(member.announced.get())
            }
        };
        self.group.members.iter().enumerate().map(of).collect()
    }

    /// Each shuffle, and its watermark as of the next event, whether that has come or not.
    pub fn watermarks(&mut self) -> impl Iterator<Item = (usize, Time)> {
        let Group { members, sweep, .. } = &mut self.group;
        if sweep.as_mut().is_some_and(|it| it.follow(|at| members[at].announced.get())) {
            self.ranks.judge_again(&self.group);
        }
        let passed = match self.ranks.first() {
            Some(&Head { readiness: Readiness::Passed(time), .. }) => time,
            _ => Time::MAX,
        };
        self.group.members.iter().map(move |member| {
            let waiting = member.census.least().unwrap_or(Time::MAX);
            (member.shuffle, waiting.min(passed).min(member.announced.get()))
        })
    }

    /// Whether the first event ranks before any that is still to come, and every timer that is to fire
    /// before it can. Ask for the [watermarks](Sorter::watermarks) first.
    pub fn has_due(&self) -> bool {
        let Some(Head { rank: first, readiness, .. }) = self.ranks.first() else { return false };
        if self.group.sweep.is_some() {
            return *readiness != Readiness::Ahead;
        } else if !first.is_sorted {
            return true;
        }
        let members =
            || self.group.members.iter().zip(&first.watermarks).filter(|it| it.0.needs_order);
        let is_reached = |(it, &own): (&Member, &Time)| it.announced.get() >= own;
        let least = members().map(|(it, _)| it.announced.get()).min().unwrap_or(Time::MAX);
        if least > first.least || least == Time::MAX {
            return members().filter(|(it, _)| it.is_followed_alone).all(is_reached);
        }
        // This lets events pass while one of two connected streams is quiet.
        self.has_one_carrier
            && members().all(|it| it.0.is_exact && is_reached(it))
            && members().any(|(it, &own)| it.announced.get() > own)
    }

    /// Marks the events that wait now, and no others.
    pub fn mark_waiting(&mut self) {
        self.marked = (self.ranks.len(), self.next_arrival);
    }

    pub fn has_marked(&self) -> bool {
        self.marked.0 > 0
    }

    /// Takes out the first event, and gives it with its shuffle and its record. There must be one.
    pub fn pop(&mut self) -> (usize, EventBytes, Origin) {
        let first = self.ranks.pop_first(&mut self.group).expect("an event is due");
        self.marked.0 -= usize::from(first.arrival < self.marked.1);
        let waiting = self
            .group
            .waiting
            .remove_hinted(&first.arrival, first.hint)
            .expect("only waiting events have ranks");
        self.group.for_each_held(&first, Census::remove);
        (waiting.shuffle, waiting.event, waiting.origin)
    }

    /// Frees a block of events that have left, or moves an event to where the worker's budget applies.
    /// Says whether there was anything to do.
    pub fn tidy(&mut self) -> bool {
        let has_dropped = self.overflow.borrow_mut().drop_expired_block();
        has_dropped || (self.evictor)(Evict::Surplus)
    }

    /// Moves as many events there as have come since the last turn. A turn on a backlog has no fuel left to tidy.
    pub fn evict_growth(&mut self) {
        while (self.evictor)(Evict::Growth) {}
    }
}

#[inline(always)]
fn rank(members: &[Member], arrival: u64, waiting: &Waiting) -> Rank {
    let own = members.iter().find(|it| it.shuffle == waiting.shuffle).expect("it is of the group");
    let (mut least, mut exact) = (Time::MAX, Times::new());
    for (member, &watermark) in
        members.iter().zip(&waiting.watermarks).filter(|it| it.0.needs_order)
    {
        least = least.min(watermark);
        if member.is_exact {
            exact.push(watermark);
        }
    }
    Rank {
        is_sorted: own.is_sorted,
        least,
        exact,
        sender: waiting.sender,
        arrival,
        strand: own.strand,
        watermarks: Times::from_slice(&waiting.watermarks),
        hint: Hint::default(),
        key_hash: None,
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::{ShardId, Tag};

    use super::*;
    use crate::api::{Definition, Job, Source};
    use crate::graph::Params;

    #[test]
    fn the_events_of_a_sender_with_no_partition_of_the_followed_stream_do_not_wait_for_ever() {
        let define = |job: &mut Job| {
            _ = job.read(Source::json("in")).key_by(u32::clone).shuffled().split_late();
        };
        let graph = Definition::new("late", define).build(&Params::new()).unwrap();
        let (mut sorter, shard) = (Sorter::new(&graph, vec![0]), ShardId::CONTROL);
        let origin = Origin::new(Tag::local(shard, 1, 0), shard, 0);
        sorter.announced(0).unwrap().raise(5);
        sorter.add((0, 1), &[(0, Time::MAX)], (0, b"event"), origin, None);
        sorter.announced(0).unwrap().raise(6);
        assert!(sorter.has_due());
    }
}
