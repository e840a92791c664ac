//! Writers and local tags that change shards, keeping their names.
//!
//! A [`Move`] is three commands. The new home *expects* them, and from then on has their users
//! wait. The old home *seals* them, and from then on says where they went. The new home *adopts*
//! what the seal returned, and carries on above it. Each can be repeated at any later time without
//! effect, so whoever finds a move unfinished simply starts it again.
//!
//! They may come back. The shard then keeps what it knows of the earlier [visit](crate::Visit).
//!
//! A refusal is for good, even if its reason passes. Otherwise one mover could give up while
//! another seals, and nobody would adopt. If it was the seal that was refused, the new home is told
//! to *withdraw* what it expects.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::producers::MovedProducers;
use super::register::{Departure, Stay};
use super::tags::MovedTag;
use super::writers::Writer;
use super::{Effect, Effects, ShardState};
use crate::{Capacity, Move, Moved, Position, Refusal, ShardId, Stamp, Tag, WriterId};

/// A shard remembers at most so many moved tags, as many writers, and as many returns of tags.
const MAX_STAYS: usize = 100_000;
/// So many writers, tags and holds fit in one message, with room for holds that come after the
/// seal.
const MAX_MOVED: usize = 100_000;
/// A shard remembers so many moves that were given up, and takes all older ones for given up too.
pub(super) const MAX_GIVEN_UP: usize = 1000;

/// All that a shard knew of the writers and tags that it has sealed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The move's number.
    number: u64,
    from: ShardId,
    /// Above all that the writers saved and the tags got there.
    pub(crate) stamp: Stamp,
    pub(crate) logged_ms: u64,
    /// Each with the number of the move that sealed it, which may be an earlier one.
    writers: Vec<(WriterId, u64, Writer)>,
    tags: Vec<(Tag, u64, MovedTag)>,
    producers: MovedProducers,
}

impl Handover {
    /// How many writers, tags, holds and producers' windows it carries.
    pub(crate) fn len(&self) -> usize {
        let tags: usize = self.tags.iter().map(|(_, _, tag)| 1 + tag.holds.len()).sum();
        self.writers.len() + tags + self.producers.len()
    }

    /// Whether a shard could have made it.
    pub(crate) fn is_sound(&self) -> bool {
        self.writers.iter().all(|(_, _, writer)| writer.is_sound())
            && self.tags.iter().all(|(_, _, tag)| tag.is_sound(self.stamp))
    }
}

/// The numbers of the moves that can no longer begin on a shard. None ever leaves it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct GivenUp(BTreeSet<u64>);

impl GivenUp {
    fn has(&self, number: u64) -> bool {
        self.0.contains(&number) || self.0.len() >= MAX_GIVEN_UP && Some(&number) < self.0.first()
    }

    fn add(&mut self, number: u64) {
        self.0.insert(number);
        if self.0.len() > MAX_GIVEN_UP {
            self.0.pop_first();
        }
    }

    /// Makes the verdict on a step that has not been taken before a lasting one.
    fn judge(&mut self, number: u64, verdict: Result<(), Refusal>) -> Result<(), Refusal> {
        let verdict = if self.has(number) { Err(Refusal::GivenUp) } else { verdict };
        verdict.inspect_err(|_| self.add(number))
    }
}

impl ShardState {
    /// What is known of the retired is gone, and that must not make a repeated step fail.
    fn without_retired(&self, mut what: Move) -> Move {
        what.writers.retain(|&writer| !self.writers.is_retired(writer));
        what.tags.retain(|&tag| !self.tags.retired().has(tag));
        what
    }

    fn is_so_of_all(&self, what: &Move, holds: impl Fn(Stay) -> bool) -> bool {
        self.writers.stays.all(&what.writers, &holds) && self.tags.stays.all(&what.tags, &holds)
    }

    pub(super) fn expect(&mut self, what: Move) -> Result<(), Refusal> {
        let what = self.without_retired(what);
        // A repeat may come after the seal, when it is too late to refuse.
        if self.is_so_of_all(&what, |stay| stay.brought_by == Some(what.number)) {
            return Ok(());
        }
        self.given_up.judge(what.number, self.check_arrival(&what))?;
        let Move { number, from, writers, tags, .. } = what;
        writers.into_iter().for_each(|writer| self.writers.stays.expect(writer, from, number));
        tags.into_iter().for_each(|tag| self.tags.stays.expect(tag, from, number));
        Ok(())
    }

    fn check_arrival(&self, what: &Move) -> Result<(), Refusal> {
        let &Move { from, to, ref writers, ref tags, .. } = what;
        let is_welcome =
            |stay: Option<Stay>, is_new| stay.map_or(is_new, |it| it.may_come_by(what));
        let is_possible = to == self.shard
            && from != to
            && writers
                .iter()
                .all(|&it| is_welcome(self.writers.stays.get(it), !self.writers.has(it)))
            && tags.iter().all(|&it| {
                is_welcome(self.tags.stays.get(it), !it.is_shared() && it.anchor() != to)
            });
        is_possible.then_some(()).ok_or(Refusal::Unmovable)?;
        let returning = tags.iter().filter(|&&tag| self.tags.moved(tag).is_some()).count();
        self.check_room_for_stays(
            what,
            if returning > 0 { self.tags.returns() + returning } else { 0 },
        )?;
        let mut new = tags.iter().filter(|&&tag| self.tags.stays.get(tag).is_none());
        new.try_for_each(|&tag| self.tags.check_room(tag))
    }

    fn check_room_for_stays(&self, what: &Move, returns: usize) -> Result<(), Refusal> {
        let stays =
            self.writers.stays.len_with(&what.writers).max(self.tags.stays.len_with(&what.tags));
        (stays.max(returns) <= MAX_STAYS).then_some(()).ok_or(Refusal::NoRoom(Capacity::Stays))
    }

    pub(super) fn withdraw(&mut self, number: u64) {
        self.given_up.add(number);
        self.writers.stays.withdraw(number);
        self.tags.stays.withdraw(number);
    }

    fn check_departure(&self, what: &Move) -> Result<(), Refusal> {
        let &Move { from, to, ref writers, ref tags, .. } = what;
        let may_leave =
            |stay: Option<Stay>, is_native| stay.map_or(is_native, |it| it.may_leave_by(what));
        let is_possible = from == self.shard
            && from != to
            && writers.iter().all(|&it| may_leave(self.writers.stays.get(it), true))
            && tags.iter().all(|&it| {
                may_leave(self.tags.stays.get(it), !it.is_shared() && it.anchor() == from)
            });
        is_possible.then_some(()).ok_or(Refusal::Unmovable)?;
        self.check_room_for_stays(what, 0)?;
        // What is sealed and cannot be adopted would wait for ever.
        let unsealed = tags.iter().filter(|&&tag| self.tags.moved(tag).is_none());
        let size: usize = unsealed.map(|&tag| 1 + self.tags.holds(tag).len()).sum();
        (writers.len() + size <= MAX_MOVED).then_some(()).ok_or(Refusal::NoRoom(Capacity::Move))
    }

    pub(super) fn seal(&mut self, what: Move, effects: &mut Effects) -> Result<Handover, Refusal> {
        let what = self.without_retired(what);
        if !self.is_so_of_all(&what, |stay| stay.has_left_by(what.number)) {
            self.given_up.judge(what.number, self.check_departure(&what))?;
        }

        let (Move { number, to, writers, mut tags, .. }, from) = (what, self.shard);
        tags.sort_unstable();
        tags.dedup();
        let producers = self.producers.pack(&tags)?;

        let stamp = self.next_stamp();
        let departure = Departure { number, to, stamp };
        for &tag in tags.iter().filter(|&&tag| self.tags.stays.leave(tag, departure)) {
            effects.others.push(Effect::Moved(Moved { tag, to, stamp }));
        }
        writers.iter().for_each(|&writer| _ = self.writers.stays.leave(writer, departure));
        let position = Position { stamp, shard: from };
        Ok(Handover {
            number,
            from,
            stamp,
            logged_ms: self.clock.logged_ms(),
            writers: writers
                .into_iter()
                .map(|it| (it, self.writers.stays.sealed_by(it), self.writers.pack(it, position)))
                .collect(),
            producers,
            tags: tags
                .into_iter()
                .map(|tag| (tag, self.tags.stays.sealed_by(tag), self.tags.pack(tag)))
                .collect(),
        })
    }

    pub(super) fn adopt(&mut self, handover: Handover) {
        let number = handover.number;
        self.take_in(handover);
        // What the move still expects had left its source long before, and has been here since.
        self.writers.stays.withdraw(number);
        self.tags.stays.withdraw(number);
    }

    fn take_in(&mut self, handover: Handover) {
        let Handover { from, stamp, logged_ms, mut writers, mut tags, producers, .. } = handover;
        writers.retain(|&(writer, by, _)| self.writers.stays.awaits(writer, from, by));
        tags.retain(|&(tag, by, _)| self.tags.stays.awaits(tag, from, by));
        if writers.is_empty() && tags.is_empty() {
            return;
        }
        self.last_stamp = self.last_stamp.max(stamp);
        self.clock.raise_to(logged_ms);
        self.barrier = self.next_stamp();
        let has_arrived = |tag| tags.binary_search_by_key(&tag, |it| it.0).is_ok();
        if tags.iter().any(|&(tag, ..)| self.tags.moved(tag).is_some()) {
            self.producers.forget_tags(has_arrived);
        }
        self.producers.unpack(producers, has_arrived, self.clock.uptime_ms(), self.tags.retired());
        for (id, _, writer) in writers {
            self.writers.unpack(id, writer);
            self.writers.stays.arrive(id);
        }
        for (tag, _, moved) in tags {
            self.tags.unpack(tag, moved, self.barrier, self.tags.moved(tag));
            self.tags.stays.arrive(tag);
        }
    }
}
