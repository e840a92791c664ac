//! Writers and local tags that change shards, keeping their names.
//!
//! A [`Move`] is three commands. The new home *expects* them, and from then on has their users
//! wait. The old home *seals* them, and from then on says where they went. The new home *adopts*
//! what the seal returned, and carries on above it. Each can be repeated at any later time without
//! effect, so whoever finds a move unfinished simply starts it again.
//!
//! If the tags have more producers than one message can carry, the last two steps are taken several
//! times, each for the next range of producers. The seal has frozen what is known of those, and the
//! writers and tags come only with the last range. So nothing arrives before all of its producers.
//!
//! A recovery of the new home may lose earlier pieces, and with it the old home may lose its seal. So each
//! piece names the recovery that the first step reported, and after a later one its mover must start again. A new home
//! that is not recovered itself is told to [doubt](Command::DoubtSeals) the seals, which counts as such a recovery.
//!
//! A refusal is for good, even if its reason passes. Otherwise one mover could give up while
//! another seals, and nobody would adopt. If it was the seal that was refused, the new home is told
//! to *withdraw* what it expects.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::producers::MovedProducers;
use super::tags::MovedTag;
use super::transactions::MovedSlot;
use super::writers::Writer;
use super::{Effect, Effects, ShardState};
use crate::recovery::{Departure, Hop, LostMoves, MovedItem};
use crate::validation::LAST_STAMP;
use crate::{
    Answer, Command, FieldSince, Move, Moved, Position, Refusal, ShardId, ShardLimit, Stamp, Tag,
    WriterId,
};

/// A shard remembers at most so many moved tags, and as many writers.
const MAX_STAYS: usize = 100_000;
/// So many writers, tags and holds fit in one message, with room for holds that come after the
/// seal.
const MAX_MOVED: usize = 100_000;
/// A shard remembers so many moves that were given up, and takes all older ones for given up too.
pub(super) const MAX_GIVEN_UP: usize = 1000;

/// What a shard knew of the writers and tags that it has sealed: all of it, or the next piece.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovedState {
    from: ShardId,
    /// Above all that the writers saved and the tags got there.
    pub(crate) stamp: Stamp,
    pub(crate) logged_ms: u64,
    writers: Vec<(WriterId, Writer)>,
    tags: Vec<(Tag, MovedTag)>,
    producers: MovedProducers,
    /// Unless it is the last piece: the move, with its tags in order, and the first producer of the
    /// next piece. It then has no writers or tags.
    rest: Option<(Move, (u64, u64))>,
    /// The time of the new home's last recovery, as the first step gave it to the mover, who fills it in.
    #[serde(with = "FieldSince::<21>")]
    pub(crate) recovered_at: Stamp,
    /// Where the tags' staged batches are. Those stay behind.
    #[serde(with = "FieldSince::<22>")]
    slots: Vec<MovedSlot>,
    /// The jobs that were restored from a backup, so that a shard which was added since can tell their new input too.
    #[serde(with = "FieldSince::<23>")]
    restored_ticks: BTreeMap<u32, Stamp>,
}

impl MovedState {
    /// Where and how to ask for the next piece, once this one has been adopted.
    pub(crate) fn next_step(&self) -> Option<(ShardId, Command)> {
        let (what, first_producer) = self.rest.clone()?;
        Some((self.from, Command::SealRest { what, first_producer }))
    }

    /// How many writers, tags, holds and producers' windows it carries.
    #[allow(clippy::len_without_is_empty, reason = "only its size is asked for")]
    pub fn len(&self) -> usize {
        let tags: usize = self.tags.iter().map(|(_, tag)| 1 + tag.holds.len()).sum();
        let named = self.rest.as_ref().map_or(0, |(it, _)| it.writers.len() + it.tags.len());
        let slots: usize = self.slots.iter().map(MovedSlot::len).sum();
        self.writers.len() + tags + self.producers.len() + named + slots
    }

    /// The moves that it proves, if it is in the log of shard `to`, committed or not.
    pub fn hops(&self, to: ShardId) -> impl Iterator<Item = Hop> {
        let writers = self.writers.iter().map(|it| (MovedItem::Writer(it.0), 0));
        let tags = self.tags.iter().map(|(tag, it)| (MovedItem::Tag(*tag), it.end_offset()));
        let hop = move |(item, offset)| Hop {
            stamp: self.stamp,
            offset,
            ..Hop::new(item, self.from, to)
        };
        writers.chain(tags).map(hop)
    }

    /// Whether a shard could have made it.
    pub(crate) fn is_sound(&self) -> bool {
        self.writers.iter().all(|(_, writer)| writer.is_sound())
            && self.tags.iter().all(|(_, tag)| tag.is_sound(self.stamp))
            && self.slots.iter().all(MovedSlot::is_sound)
    }
}

/// The numbers of the moves that can no longer begin on a shard. None ever leaves it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct AbortedMoves(BTreeSet<u64>);

impl AbortedMoves {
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

/// The writers, or the tags, that have come to a shard or left it. None comes twice.
#[derive(Serialize, Deserialize)]
pub(super) struct MoveTable<K: Eq + Hash>(FxHashMap<K, MoveRecord>);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MoveRecord {
    pub from: Option<ShardId>,
    is_awaited: bool,
    /// The move that brings it, unless several have tried. Only that one can withdraw it.
    expected_by: Option<u64>,
    /// Where it went, and the stamp of the seal.
    pub left: Option<(ShardId, Stamp)>,
}

impl MoveRecord {
    /// Keeps the room of an item whose move a recovery has put in doubt. It may come from any shard.
    const RESERVED: Self = Self { from: None, is_awaited: true, expected_by: None, left: None };

    /// Whether it is here now.
    pub fn check(self) -> Result<(), Refusal> {
        match self.left {
            Some((to, _)) => Err(Refusal::Moved(to)),
            None if self.is_awaited => Err(Refusal::Busy),
            None => Ok(()),
        }
    }

    fn may_leave_for(self, shard: ShardId) -> bool {
        !self.is_awaited && self.left.is_none_or(|(to, _)| to == shard)
    }
}

impl<K: Eq + Hash> Default for MoveTable<K> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<K: Copy + Eq + Hash> MoveTable<K> {
    #[inline]
    pub fn get(&self, key: K) -> Option<MoveRecord> {
        self.0.get(&key).copied()
    }

    pub fn forget(&mut self, is_forgotten: impl Fn(&K) -> bool) {
        self.0.retain(|key, _| !is_forgotten(key));
    }

    fn all(&self, keys: &[K], holds: impl Fn(MoveRecord) -> bool) -> bool {
        keys.iter().all(|&key| self.get(key).is_some_and(&holds))
    }

    fn check_room(&self, keys: &[K]) -> Result<(), Refusal> {
        let new = keys.iter().filter(|key| !self.0.contains_key(key)).count();
        (self.0.len() + new <= MAX_STAYS).then_some(()).ok_or(Refusal::NoRoom(ShardLimit::Stays))
    }

    fn expect(&mut self, key: K, from: ShardId, number: u64, is_arrival_lost: bool) {
        let (from, expected_by) = (Some(from), Some(number));
        let new = MoveRecord { from, is_awaited: true, expected_by, left: None };
        let record = self.0.entry(key).or_insert(new);
        if *record == MoveRecord::RESERVED {
            *record = new;
        }
        record.expected_by =
            expected_by.filter(|_| is_arrival_lost || record.expected_by == expected_by);
    }

    fn stop_expecting(&mut self, shards: &[ShardId], keeps_room: bool) {
        let is_doubtful = |it: &&mut MoveRecord| {
            it.is_awaited && it.from.is_some_and(|from| shards.contains(&from))
        };
        self.0.values_mut().filter(is_doubtful).for_each(|it| *it = MoveRecord::RESERVED);
        self.0.retain(|_, record| keeps_room || *record != MoveRecord::RESERVED);
    }

    fn withdraw(&mut self, number: u64) {
        self.0.retain(|_, stay| !(stay.is_awaited && stay.expected_by == Some(number)));
    }

    /// True the first time.
    fn leave(&mut self, key: K, to: ShardId, stamp: Stamp) -> bool {
        let left = &mut self.0.entry(key).or_default().left;
        left.get_or_insert((to, stamp)).1 == stamp
    }

    /// Records a departure that the shard has lost, if it has.
    fn restore_departure(&mut self, key: K, departure: &Departure, stamp: Stamp) {
        let record = self.0.entry(key).or_default();
        if record.left.is_none() {
            let (from, left) = (record.from.or(departure.came_from), Some((departure.to, stamp)));
            let expected_by = record.expected_by.filter(|_| !record.is_awaited);
            *record = MoveRecord { from, left, is_awaited: false, expected_by };
        }
    }

    fn is_awaited(&self, key: K, from: ShardId) -> bool {
        self.get(key).is_some_and(|stay| stay.is_awaited && stay.from == Some(from))
    }

    /// True the first time.
    fn arrive(&mut self, key: K, from: ShardId) -> bool {
        let stay = self.0.get_mut(&key).filter(|stay| stay.from == Some(from));
        stay.is_some_and(|stay| std::mem::take(&mut stay.is_awaited))
    }
}

impl ShardState {
    /// The shards from which it expects a move.
    pub fn expects_from(&self) -> BTreeSet<ShardId> {
        let records = self.writers.stays.0.values().chain(self.tags.stays.0.values());
        records.filter(|it| it.is_awaited).filter_map(|it| it.from).collect()
    }

    /// Every move that has been sealed here or adopted here.
    pub fn hops(&self) -> Vec<Hop> {
        let writers = self.writers.stays.0.iter().map(|(&id, it)| (MovedItem::Writer(id), it));
        let tags = self.tags.stays.0.iter().map(|(&tag, it)| (MovedItem::Tag(tag), it));
        let mut hops = Vec::new();
        for (item, record) in writers.chain(tags) {
            let ((stamp, offset), last) = match item {
                MovedItem::Tag(tag) => self.tags.arrival_and_last(tag),
                MovedItem::Writer(_) => Default::default(),
            };
            if let Some(from) = record.from.filter(|_| !record.is_awaited) {
                let is_adopted = self.lost_arrival(item, from).is_none();
                hops.push(Hop { item, from, to: self.shard, stamp, offset, is_adopted });
            }
            if let Some((to, stamp)) = record.left {
                let offset = offset.max(last.end_offset());
                hops.push(Hop { stamp, offset, ..Hop::new(item, self.shard, to) });
            }
        }
        hops
    }

    /// The item's record, if a recovery has restored its departure but lost its arrival. The shard must then adopt it
    /// again, though it stays gone. Otherwise a repeat of its next move would hand nothing over.
    fn lost_arrival(&self, item: MovedItem, from: ShardId) -> Option<MoveRecord> {
        let (record, is_blank) = match item {
            MovedItem::Writer(id) => (self.writers.stays.get(id), !self.writers.has(id)),
            MovedItem::Tag(tag) => {
                let ((arrival, _), last) = self.tags.arrival_and_last(tag);
                (self.tags.stays.get(tag), arrival.max(last.stamp) == Stamp::ZERO)
            }
        };
        let has_passed = |it: &MoveRecord| it.from == Some(from) && it.left.is_some();
        record.filter(|it| self.format >= 21 && is_blank && has_passed(it))
    }

    /// Until then, a mover may still be offering what a lost seal returned.
    fn is_expected_again(&self, item: MovedItem, from: ShardId) -> bool {
        self.lost_arrival(item, from).is_some_and(|it| it.expected_by.is_some())
    }

    /// The tags that were moved here and have their survivors here, with those.
    pub fn compacted_arrivals(&self) -> impl Iterator<Item = (Tag, &crate::Survivors)> {
        let arrivals = self.tags.stays.0.iter().filter(|(_, it)| it.from.is_some());
        let copies = arrivals.filter_map(|(&tag, _)| Some((tag, self.tags.survivors(tag)?)));
        copies.filter(|(_, copy)| copy.tag.anchor() == self.shard)
    }

    pub(super) fn make_up_for(&mut self, lost: LostMoves) {
        let LostMoves { departures, lossy_shards, guests } = lost;
        for (tag, guest) in guests {
            if tag.is_shared() && tag.anchor() == self.shard && !self.tags.retired().has(tag) {
                self.tags.admit(tag, guest);
            }
        }
        departures.into_iter().for_each(|it| self.note_departure(it));
        self.writers.stays.stop_expecting(&lossy_shards, self.format >= 21);
        self.tags.stays.stop_expecting(&lossy_shards, self.format >= 21);
    }

    pub(super) fn doubt_seals(&mut self, shards: &[ShardId]) {
        self.writers.stays.stop_expecting(shards, true);
        self.tags.stays.stop_expecting(shards, true);
        self.seal_doubts += 1;
    }

    /// Makes up for a seal that a recovery has lost. A new one would lie above what the next home has
    /// stored since.
    fn note_departure(&mut self, departure: Departure) {
        let mut stamp = departure.stamp.min(LAST_STAMP);
        match departure.item {
            MovedItem::Writer(id) if !self.writers.is_retired(id) => {
                self.writers.stays.restore_departure(id, &departure, stamp);
            }
            MovedItem::Tag(tag) if !self.tags.retired().has(tag) => {
                if self.tags.moved(tag).is_none() {
                    let through = departure.compacted_through.min(stamp.previous());
                    let compacted = (departure.compacted_below, through);
                    self.tags.skip_lost(tag, departure.offsets.clone(), compacted);
                }
                stamp = stamp.max(self.tags.last_stamp(tag).plus(1));
                self.tags.stays.restore_departure(tag, &departure, stamp);
            }
            MovedItem::Writer(_) | MovedItem::Tag(_) => {}
        }
        self.last_stamp = self.last_stamp.max(stamp);
    }

    /// What is known of the retired is gone, and that must not make a repeated step fail.
    fn without_retired(&self, mut what: Move) -> Move {
        what.writers.retain(|&writer| !self.writers.is_retired(writer));
        what.tags.retain(|&tag| !self.tags.retired().has(tag));
        what
    }

    fn is_so_of_all(&self, what: &Move, holds: impl Fn(MoveRecord) -> bool) -> bool {
        self.writers.stays.all(&what.writers, &holds) && self.tags.stays.all(&what.tags, &holds)
    }

    /// The time of the last recovery, which no earlier one shares, plus a nanosecond for each doubt of seals. Movers are told of it from format 21 on.
    fn recovered_at(&self) -> Option<Stamp> {
        let last = self.recoveries.last().filter(|_| self.format >= 21);
        let at = Stamp(last.map_or(0, |it| it.at_ms.saturating_mul(1_000_000)));
        (last.is_some() || self.seal_doubts > 0).then(|| at.plus(self.seal_doubts))
    }

    pub(super) fn expect(&mut self, what: Move) -> Result<Answer, Refusal> {
        let what = self.without_retired(what);
        // A repeat may come after the seal, when it is too late to refuse.
        if !self.is_so_of_all(&what, |stay| stay.expected_by == Some(what.number)) {
            self.given_up.judge(what.number, self.check_arrival(&what))?;
        }
        let Move { number, from, writers, tags, .. } = what;
        for writer in writers {
            let is_lost = self.lost_arrival(MovedItem::Writer(writer), from).is_some();
            self.writers.stays.expect(writer, from, number, is_lost);
        }
        for tag in tags {
            let is_lost = self.lost_arrival(MovedItem::Tag(tag), from).is_some();
            self.tags.stays.expect(tag, from, number, is_lost);
        }
        Ok(self.recovered_at().map_or(Answer::Done, Answer::Reached))
    }

    fn check_arrival(&self, what: &Move) -> Result<(), Refusal> {
        let &Move { from, to, ref writers, ref tags, .. } = what;
        let is_welcome = |stay: Option<MoveRecord>, is_new| {
            stay.map_or(is_new, |it| it.from == Some(from) || it == MoveRecord::RESERVED)
        };
        // If a recovery has lost an arrival, the task is fenced here again before that can be repeated.
        let is_native =
            |id| if self.format >= 21 { self.writers.has_saved(id) } else { self.writers.has(id) };
        let is_possible = to == self.shard
            && from != to
            && writers.iter().all(|&it| is_welcome(self.writers.stays.get(it), !is_native(it)))
            && tags.iter().all(|&it| {
                is_welcome(self.tags.stays.get(it), !it.is_shared() && it.anchor() != to)
            });
        is_possible.then_some(()).ok_or(Refusal::Unmovable)?;
        self.writers.stays.check_room(writers).and(self.tags.stays.check_room(tags))?;
        let mut new = tags.iter().filter(|&&tag| self.tags.stays.get(tag).is_none());
        new.try_for_each(|&tag| self.tags.check_room(tag))
    }

    pub(super) fn withdraw(&mut self, number: u64) {
        self.given_up.add(number);
        self.writers.stays.withdraw(number);
        self.tags.stays.withdraw(number);
    }

    fn check_departure(&self, what: &Move) -> Result<(), Refusal> {
        let &Move { from, to, ref writers, ref tags, .. } = what;
        let may_leave =
            |stay: Option<MoveRecord>, is_native| stay.map_or(is_native, |it| it.may_leave_for(to));
        let is_possible = from == self.shard
            && from != to
            && writers.iter().all(|&it| may_leave(self.writers.stays.get(it), true))
            && tags.iter().all(|&it| {
                may_leave(self.tags.stays.get(it), !it.is_shared() && it.anchor() == from)
            });
        is_possible.then_some(()).ok_or(Refusal::Unmovable)?;
        self.writers.stays.check_room(writers).and(self.tags.stays.check_room(tags))?;
        // What is sealed and cannot be adopted would wait for ever.
        let mut unsealed =
            Vec::from_iter(tags.iter().copied().filter(|&tag| self.tags.moved(tag).is_none()));
        unsealed.sort_unstable();
        let size: usize = unsealed.iter().map(|&tag| 1 + self.tags.holds(tag).len()).sum();
        let slots: usize = self.transactions.pack(&unsealed).iter().map(MovedSlot::len).sum();
        (writers.len() + size + slots <= MAX_MOVED)
            .then_some(())
            .ok_or(Refusal::NoRoom(ShardLimit::Move))
    }

    /// Gives the piece of the handover that begins with this producer.
    pub(super) fn seal(
        &mut self,
        what: Move,
        first_producer: (u64, u64),
        effects: &mut Effects,
    ) -> Result<MovedState, Refusal> {
        let mut what = self.without_retired(what);
        let has_left = |stay: MoveRecord| stay.left.is_some_and(|(to, _)| to == what.to);
        if !self.is_so_of_all(&what, has_left) {
            self.given_up.judge(what.number, self.check_departure(&what))?;
        }

        what.tags.sort_unstable();
        what.tags.dedup();
        let (&Move { to, ref writers, ref tags, .. }, from) = (&what, self.shard);
        tags.iter().for_each(|&tag| self.tags.close_gap(tag, from));
        let stamp = self.next_stamp();
        for &tag in tags.iter().filter(|&&tag| self.tags.stays.leave(tag, to, stamp)) {
            effects.others.push(Effect::Moved(Moved { tag, to, stamp }));
        }
        writers.iter().for_each(|&writer| _ = self.writers.stays.leave(writer, to, stamp));

        let (producers, next_producer) = self.producers.pack(tags, first_producer);
        let (writers, tags) =
            if next_producer.is_some() { (&[][..], &[][..]) } else { (&writers[..], &tags[..]) };
        let position = Position { stamp, shard: from };
        Ok(MovedState {
            from,
            stamp,
            logged_ms: self.clock.logged_ms(),
            writers: writers.iter().map(|&it| (it, self.writers.pack(it, position))).collect(),
            tags: tags.iter().map(|&tag| (tag, self.tags.pack(tag))).collect(),
            producers,
            slots: self.transactions.pack(tags),
            rest: next_producer.map(|next| (what, next)),
            recovered_at: Stamp::ZERO,
            restored_ticks: self.restored_ticks.clone(),
        })
    }

    /// Refuses a handover that began before this shard's last recovery, or that it does not expect. Its mover must start again.
    pub(super) fn check_expected(&self, handover: &MovedState) -> Result<(), Refusal> {
        let (writers, tags) = (&self.writers, &self.tags);
        let knows_writer = |id| writers.stays.get(id).is_some() || writers.is_retired(id);
        let knows_tag = |tag| tags.stays.get(tag).is_some() || tags.retired().has(tag);
        let is_known = handover.writers.iter().all(|it| knows_writer(it.0))
            && handover.tags.iter().all(|it| knows_tag(it.0));
        let is_current = handover.recovered_at == self.recovered_at().unwrap_or_default();
        (is_known && is_current || self.format < 21).then_some(()).ok_or(Refusal::GivenUp)
    }

    pub(super) fn adopt(&mut self, handover: MovedState, effects: &mut Effects) {
        let MovedState {
            from,
            stamp,
            logged_ms,
            mut writers,
            mut tags,
            producers,
            rest,
            slots,
            restored_ticks,
            ..
        } = handover;
        if let Some((Move { mut tags, .. }, _)) = rest {
            // A tag that has arrived may have been written since, so a late piece must not touch it.
            tags.retain(|&tag| {
                self.tags.stays.is_awaited(tag, from)
                    || self.is_expected_again(MovedItem::Tag(tag), from)
            });
            if !tags.is_empty() {
                let is_awaited = |tag| tags.binary_search(&tag).is_ok();
                let now_ms = self.clock.uptime_ms();
                self.producers.unpack(producers, is_awaited, now_ms, self.tags.retired());
            }
            return;
        }
        writers.retain(|&(writer, _)| {
            self.writers.stays.arrive(writer, from)
                || self.is_expected_again(MovedItem::Writer(writer), from)
        });
        tags.retain(|&(tag, _)| {
            self.tags.stays.arrive(tag, from) || self.is_expected_again(MovedItem::Tag(tag), from)
        });
        if writers.is_empty() && tags.is_empty() {
            return;
        }
        self.last_stamp = self.last_stamp.max(stamp);
        self.move_clock(|clock| clock.raise_to(logged_ms));
        for (space, restored) in restored_ticks {
            self.restored_ticks.entry(space).or_insert(restored);
        }
        self.barrier = self.next_stamp();
        let has_arrived = |tag| tags.binary_search_by_key(&tag, |it| it.0).is_ok();
        self.producers.unpack(producers, has_arrived, self.clock.uptime_ms(), self.tags.retired());
        self.transactions.unpack(slots, has_arrived, self.shard, self.clock.uptime_ms());
        writers.into_iter().for_each(|(id, writer)| self.writers.unpack(id, writer));
        let mut has_gaps = false;
        for (tag, moved) in tags {
            self.tags.unpack(tag, moved, self.barrier);
            has_gaps |= !self.tags.gaps(tag, self.shard).is_empty();
        }
        effects.others.extend(has_gaps.then_some(Effect::OffsetsSkipped));
    }
}
