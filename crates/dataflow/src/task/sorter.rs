//! Putting the shuffled events of several senders in an order that depends only on the input.
//!
//! Senders run at their own speeds, and after an outage one may be hours ahead of another. So each event
//! comes with the watermark that its sender had just before it, and events are taken in the order of
//! those, and then of their senders. That keeps each sender's own order, which sorting by event time
//! would not. An event is due once no sender can have another that comes before it. Until then it waits
//! here, as part of the task's state.
//!
//! The events of a shuffle that [needs no place in that order](Graph::bypasses_sorter) are due at once.

use std::cell::RefCell;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tagline_state::encoding::DecodeError;
use tagline_state::{BlockStore, Evict, Evictor, Hint, SharedStore, Table, Time};

use super::Origin;
use super::ranks::{Census, EventBytes, Rank, Ranks, Times};
use crate::graph::Graph;
use crate::graph::key_warmer::KeyWarmer;
use crate::watermark::Watermark;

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
    is_followed_alone: bool,
    /// Whether its sender's watermark at each event depends only on the input. After an earlier sorter
    /// that holds only for the least of the members'.
    is_exact: bool,
    /// The least watermark that its senders have announced. No event that is still to come has less.
    announced: Watermark,
    /// How many waiting events have each watermark.
    census: Census,
}

/// The waiting events of one group of shuffles.
pub(super) struct Sorter {
    members: Vec<Member>,
    /// By order of arrival.
    waiting: Table<u64, Waiting>,
    overflow: Rc<RefCell<BlockStore>>,
    evictor: Evictor,
    /// Not logged: it is rebuilt from the events.
    ranks: Ranks,
    next_arrival: u64,
    /// How many events still wait of those that arrived before this number.
    marked: (usize, u64),
    /// Whether every event has its sender's own watermark for every member.
    has_one_carrier: bool,
}

impl Sorter {
    pub fn new(graph: &Graph, members: Vec<usize>) -> Self {
        let member = |shuffle: usize| Member {
            shuffle,
            needs_order: graph.shuffles[shuffle].received.needs_order(),
            is_sorted: !graph.bypasses_sorter(shuffle),
            is_followed_alone: graph.shuffles[shuffle].received.is_followed_alone(),
            is_exact: graph.shuffles[shuffle].previous.is_none(),
            announced: Watermark::behind(Vec::new()),
            census: Census::default(),
        };
        let (mut waiting, overflow) =
            (Table::without_index(), Rc::new(RefCell::new(BlockStore::new())));
        let evictor = waiting.overflow_to(overflow.clone());
        let has_one_carrier = members.iter().all(|&it| graph.carrier(it) == members[0]);
        let members = members.into_iter().map(member).collect();
        Self {
            members,
            waiting,
            overflow,
            evictor,
            ranks: Ranks::default(),
            next_arrival: 0,
            marked: (0, 0),
            has_one_carrier,
        }
    }

    pub fn stores(&self) -> [SharedStore; 2] {
        [self.waiting.store(), self.overflow.clone()]
    }

    pub fn sorts(&self, shuffle: usize) -> bool {
        self.announced(shuffle).is_some()
    }

    /// The clock for the watermarks that a shuffle's senders announce, if it is one of the group.
    pub fn announced(&self, shuffle: usize) -> Option<&Watermark> {
        self.members.iter().find(|it| it.shuffle == shuffle).map(|it| &it.announced)
    }

    /// Before it resumes, takes those of a parent's waiting events that pass a test of their shuffle, their
    /// sender and their bytes.
    pub fn inherit(
        &mut self,
        parent: &Self,
        mut is_own: impl FnMut(usize, u32, &[u8]) -> Result<bool, DecodeError>,
    ) -> Result<(), DecodeError> {
        let mut events = std::collections::BTreeMap::new();
        parent.waiting.for_each(|arrival, waiting| events.extend([(arrival, waiting.clone())]));
        for waiting in events.into_values() {
            if is_own(waiting.shuffle, waiting.sender.1, &waiting.event.0)? {
                self.waiting.insert_new(&self.next_arrival, waiting);
                self.next_arrival += 1;
            }
        }
        Ok(())
    }

    pub fn resume(&mut self) {
        let mut ranks = Vec::new();
        self.waiting.for_each_hinted(|arrival, waiting, hint| {
            ranks.push(Rank { hint, ..enlist(&mut self.members, arrival, waiting) });
            self.next_arrival = self.next_arrival.max(arrival + 1);
        });
        ranks.sort_unstable();
        ranks.into_iter().for_each(|rank| self.ranks.insert(rank));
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
        let watermarks = self.member_watermarks(watermarks);
        let event = EventBytes(smallvec::SmallVec::from_slice(event));
        let waiting = Waiting { sender, watermarks, shuffle, event, origin };
        let rank = enlist(&mut self.members, self.next_arrival, &waiting);
        let hint = self.waiting.insert_new(&self.next_arrival, waiting);
        self.ranks.insert(Rank { hint, key_hash, ..rank });
        self.next_arrival += 1;
    }

    /// The watermark for each member of an event that came with these.
    #[inline]
    fn member_watermarks(&self, watermarks: &[(usize, Time)]) -> Times {
        let mut own = Times::new();
        for (member, &(shuffle, watermark)) in self.members.iter().zip(watermarks) {
            if member.shuffle == shuffle && watermark < Time::MAX {
                own.push(watermark);
            }
        }
        if own.len() == self.members.len() { own } else { self.inferred_watermarks(watermarks) }
    }

    fn inferred_watermarks(&self, watermarks: &[(usize, Time)]) -> Times {
        let orders =
            |shuffle| self.members.iter().any(|it| it.shuffle == shuffle && it.needs_order);
        // A member that comes from another stage is held to the least that this sender has. If any of those
        // need order, only they count, since no event waits for the others to be announced.
        let has_ordered = watermarks.iter().any(|it| orders(it.0));
        let counted = watermarks.iter().filter(|it| !has_ordered || orders(it.0));
        let least = counted.map(|it| it.1).min().unwrap_or(Time::MIN);
        let has_rank = watermarks.iter().any(|&(shuffle, own)| own < Time::MAX && orders(shuffle));
        let of = |member: &Member| match watermarks.iter().find(|it| it.0 == member.shuffle) {
            Some(&(_, own)) if own < Time::MAX => own,
            None if least < Time::MAX => least,
            // The sender has no partition of that stream, so its other streams say where the event belongs.
            Some(_) if has_rank && !member.is_followed_alone => Time::MAX,
            // Nothing says so, and the others' watermarks would never get as far as the sender's.
            _ => member.census.greatest().unwrap_or(Time::MIN).max(member.announced.get()),
        };
        self.members.iter().map(of).collect()
    }

    /// Each shuffle, and its watermark as of the next event, whether that has come or not.
    pub fn watermarks(&self) -> impl Iterator<Item = (usize, Time)> {
        self.members.iter().map(|member| {
            let waiting = member.census.least().unwrap_or(Time::MAX);
            (member.shuffle, waiting.min(member.announced.get()))
        })
    }

    /// Whether the first event ranks before any that is still to come, and every timer that is to fire
    /// before it can.
    pub fn has_due(&self) -> bool {
        let Some(first) = self.ranks.first() else { return false };
        if !first.is_sorted {
            return true;
        }
        let members = || self.members.iter().filter(|it| it.needs_order).zip(&first.watermarks);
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
    pub fn pop(&mut self, warmer: &KeyWarmer) -> (usize, EventBytes, Origin) {
        let warm = |next: &Rank, later: Option<&Rank>| {
            self.waiting.warm(next.hint);
            warmer.warm([next.key_hash, later.and_then(|it| it.key_hash)]);
        };
        let first = self.ranks.pop_first(warm).expect("an event is due");
        self.marked.0 -= usize::from(first.arrival < self.marked.1);
        let waiting = self
            .waiting
            .remove_hinted(&first.arrival, first.hint)
            .expect("only waiting events have ranks");
        for (member, &watermark) in self.members.iter_mut().zip(&waiting.watermarks) {
            if member.is_sorted || !first.is_sorted {
                member.census.remove(watermark);
            }
        }
        (waiting.shuffle, waiting.event, waiting.origin)
    }

    /// Frees a block of events that have left, or moves an event to where the worker's budget applies.
    /// Says whether there was anything to do.
    pub fn tidy(&mut self) -> bool {
        let has_dropped = self.overflow.borrow_mut().drop_expired_block();
        has_dropped || (self.evictor)(Evict::Surplus)
    }
}

/// Counts an event in each member's census, and gives its rank.
#[inline(always)]
fn enlist(members: &mut [Member], arrival: u64, waiting: &Waiting) -> Rank {
    let (mut watermarks, mut exact) = (Times::new(), Times::new());
    let is_sorted = members.iter().any(|it| it.shuffle == waiting.shuffle && it.is_sorted);
    for (member, &watermark) in members.iter_mut().zip(&waiting.watermarks) {
        if member.is_sorted || !is_sorted {
            member.census.add(watermark);
        }
        if member.needs_order {
            watermarks.push(watermark);
        }
        if member.needs_order && member.is_exact {
            exact.push(watermark);
        }
    }
    let least = watermarks.iter().copied().min().unwrap_or(Time::MAX);
    Rank {
        is_sorted,
        least,
        exact,
        sender: waiting.sender,
        arrival,
        watermarks,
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
