//! What a shard knows of each tag: where it ends, where it starts, who holds it, who else writes
//! it.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::moves::MoveTable;
use crate::format::FieldSince;
use crate::validation::MAX_COUNT;
use crate::{
    HolderId, Moved, OffsetGaps, Refusal, Seek, ShardId, ShardLimit, SliceMeta, Spaces, Stamp,
    Survivors, Tag, TagInfo,
};

/// Keeps a shard's state small enough to be sent in one message.
const MAX_TAGS: usize = 250_000;
/// Likewise, for the holds and guests of all its tags together.
const MAX_TIES: usize = 2_000_000;
/// A tag's holds are a sorted list, and each trim looks at all of them.
const MAX_HOLDS_OF_TAG: usize = 20_000;

#[derive(Default, Serialize, Deserialize)]
pub struct Tags {
    states: FxHashMap<Tag, TagState>,
    pub(super) stays: MoveTable<Tag>,
    /// How many holds and guests there are.
    ties: usize,
    retired: Spaces,
    /// Above every slice of a retired tag. It stands for their last stamps and their trim points.
    retired_through: Stamp,
    /// No local tag's next slice gets a lower offset.
    #[serde(with = "FieldSince::<19>")]
    pub(super) offset_floor: u64,
}

/// What every slice needs comes first, in the cache line of the map's key or the next.
#[derive(Default, Serialize, Deserialize)]
#[repr(C)]
struct TagState {
    /// All zeros while the tag has had no slice.
    last: SliceMeta,
    total_bytes: u64,
    /// On a guest: it was admitted, and stamps above that admission.
    joined: bool,
    /// Never above `last.stamp`, nor above a hold that was there when it was raised.
    trimmed: Stamp,
    holds: Vec<(HolderId, Stamp)>,
    /// On the anchor: the shards that it has admitted.
    guests: Vec<ShardId>,
    /// If it was moved here: the stamp and the offset at which. Earlier slices are elsewhere.
    arrival: (Stamp, u64),
    /// No slice below this offset has a stamp above `trimmed`.
    expired_below: u64,
    /// Without one that reaches the shard's floor, until the tag is written or leaves.
    #[serde(with = "FieldSince::<19>")]
    gaps: OffsetGaps,
    #[serde(with = "FieldSince::<19>")]
    survivors: Option<Box<Survivors>>,
}

impl TagState {
    /// What is left below [`MAX_COUNT`] is far more than one entry can add.
    fn is_used_up(&self) -> bool {
        self.last.offset.max(self.total_bytes) >= MAX_COUNT / 2
    }

    fn ties(&self) -> usize {
        self.holds.len() + self.guests.len()
    }
}

/// A copy of a tag's running figures, which can stay in registers while many slices are added.
pub(super) struct TagEnd {
    last: SliceMeta,
    offset: u64,
    total_bytes: u64,
}

impl TagEnd {
    /// Adds a slice of this length, and fills in its mark's running figures.
    #[inline(always)]
    pub fn push(&mut self, mark: SliceMeta, len: usize) -> SliceMeta {
        let peak_ms = self.last.peak_ms.max(mark.peak_ms);
        self.last =
            SliceMeta { offset: self.offset, peak_ms, bytes_before: self.total_bytes, ..mark };
        self.offset = self.last.end_offset();
        self.total_bytes += len as u64;
        self.last
    }
}

/// What a tag takes along to its next home.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MovedTag {
    last: SliceMeta,
    total_bytes: u64,
    pub holds: Vec<(HolderId, Stamp)>,
    #[serde(with = "FieldSince::<19>")]
    gaps: OffsetGaps,
    #[serde(with = "FieldSince::<19>")]
    survivors: Option<Box<Survivors>>,
}

impl MovedTag {
    pub fn end_offset(&self) -> u64 {
        self.last.end_offset()
    }

    pub fn is_sound(&self, sealed: Stamp) -> bool {
        self.last.stamp < sealed
            && self.last.offset.max(self.total_bytes) < MAX_COUNT
            && self.gaps.is_sound()
    }
}

impl Tags {
    /// Whether a shard that has stamped up to `last_stamp` could have come to this.
    pub(super) fn is_sound(&self, last_stamp: Stamp) -> bool {
        let is_sound = |it: &TagState| {
            [it.trimmed, it.last.stamp, last_stamp].is_sorted()
                && it.last.offset.max(it.total_bytes) < MAX_COUNT
                && it.gaps.is_sound()
        };
        self.states.values().all(is_sound)
            && self.ties == self.states.values().map(TagState::ties).sum::<usize>()
    }

    pub fn last_stamp(&self, tag: Tag) -> Stamp {
        self.states.get(&tag).map_or_else(|| self.end_of_unknown(tag), |state| state.last.stamp)
    }

    /// The sum of the lengths of all the tag's slices, trimmed ones too.
    pub fn total_bytes(&self, tag: Tag) -> u64 {
        self.states.get(&tag).map_or(0, |state| state.total_bytes)
    }

    /// The offset that the tag's next slice will get.
    pub(super) fn end_offset(&self, tag: Tag) -> u64 {
        let end = self.states.get(&tag).map_or(0, |it| it.gaps.skip(it.last.end_offset()));
        end.max(self.floor_of(tag))
    }

    #[inline(always)]
    fn floor_of(&self, tag: Tag) -> u64 {
        if tag.is_shared() { 0 } else { self.offset_floor }
    }

    /// The tag's gaps. The floor adds one only if this, which is `shard`, is the tag's home.
    pub fn gaps(&self, tag: Tag, shard: ShardId) -> OffsetGaps {
        let state = self.states.get(&tag);
        let mut gaps = state.map(|it| it.gaps.clone()).unwrap_or_default();
        let to_floor = state.map_or(0, |it| it.last.end_offset())..self.floor_of(tag);
        if !to_floor.is_empty()
            && self.stays.get(tag).map_or(tag.anchor() == shard, |stay| stay.check().is_ok())
        {
            gaps.add(to_floor);
        }
        gaps
    }

    /// Records the gap after the tag's last slice, so that it goes along to the next home.
    pub(super) fn close_gap(&mut self, tag: Tag, shard: ShardId) {
        let gaps = self.gaps(tag, shard);
        if !gaps.is_empty() {
            self.states.entry(tag).or_default().gaps = gaps;
        }
    }

    /// The stamp and the offset at which the tag came here, and its last slice.
    pub(super) fn arrival_and_last(&self, tag: Tag) -> ((Stamp, u64), SliceMeta) {
        self.states.get(&tag).map(|it| (it.arrival, it.last)).unwrap_or_default()
    }

    /// Makes a gap of those of the tag's `offsets` on this shard whose slices a recovery has lost.
    ///
    /// A later home has survivors for those below `kept_below`, whose stamps end with `through`. If any of
    /// those is lost, they all count as trimmed, since only a trim sends a reader to the survivors.
    pub(super) fn skip_lost(
        &mut self,
        tag: Tag,
        offsets: std::ops::Range<u64>,
        (kept_below, through): (u64, Stamp),
    ) {
        let state = self.states.entry(tag).or_default();
        state.arrival.1 = state.arrival.1.max(offsets.start);
        let lost =
            state.last.end_offset().max(offsets.start)..offsets.end.min(crate::MAX_OFFSET_FLOOR);
        if lost.start < kept_below.min(lost.end) {
            state.trimmed = through.max(state.last.stamp.plus(1));
            let (stamp, offset) = (state.trimmed, kept_below.min(lost.end) - 1);
            state.last = SliceMeta {
                stamp,
                offset,
                count: 1,
                bytes_before: state.total_bytes,
                ..state.last
            };
        }
        state.gaps.add(lost.start.max(kept_below)..lost.end);
    }

    /// Whether one of those who hold the tag has got to its end, or it has never had a slice.
    pub fn is_read_to_end(&self, tag: Tag) -> bool {
        self.states.get(&tag).is_none_or(|TagState { last, holds, .. }| {
            last.stamp == Stamp::ZERO || holds.iter().any(|&(_, held)| held >= last.stamp)
        })
    }

    /// How far the furthest of those who hold the tag has got.
    pub fn furthest_hold(&self, tag: Tag) -> Stamp {
        let holds = self.states.get(&tag).into_iter().flat_map(|state| &state.holds);
        holds.map(|&(_, held)| held).max().unwrap_or_default()
    }

    pub fn trimmed(&self, tag: Tag) -> Stamp {
        self.states.get(&tag).map_or_else(|| self.end_of_unknown(tag), |state| state.trimmed)
    }

    fn end_of_unknown(&self, tag: Tag) -> Stamp {
        if self.retired.has(tag) { self.retired_through } else { Stamp::ZERO }
    }

    /// It rises whenever more is retired.
    pub(super) fn retired_through(&self) -> Stamp {
        self.retired_through
    }

    pub fn retired(&self) -> &Spaces {
        &self.retired
    }

    pub fn guests(&self, tag: Tag) -> &[ShardId] {
        self.states.get(&tag).map_or(&[], |state| &state.guests)
    }

    /// The shared tags of other shards that this one may write.
    pub fn joined(&self) -> Vec<Tag> {
        self.states.iter().filter(|(_, state)| state.joined).map(|(&tag, _)| tag).collect()
    }

    pub fn holds(&self, tag: Tag) -> &[(HolderId, Stamp)] {
        self.states.get(&tag).map_or(&[], |state| &state.holds)
    }

    pub(super) fn survivors(&self, tag: Tag) -> Option<&Survivors> {
        self.states.get(&tag)?.survivors.as_deref()
    }

    pub(super) fn set_survivors(&mut self, tag: Tag, survivors: Option<Survivors>) {
        self.states.entry(tag).or_default().survivors = survivors.map(Box::new);
    }

    pub fn moved(&self, tag: Tag) -> Option<Moved> {
        self.stays.get(tag)?.left.map(|(to, stamp)| Moved { tag, to, stamp })
    }

    /// Whether a slice that is retained here meets the condition.
    pub fn could_meet(&self, tag: Tag, seek: Seek) -> bool {
        let is_retained = |it: &&TagState| it.last.stamp > it.trimmed.max(it.arrival.0);
        self.states.get(&tag).filter(is_retained).is_some_and(|it| seek.is_met_by(&it.last))
    }

    /// Every tag that has had a slice here, with its trim point and its last stamp.
    pub fn extents(&self) -> impl Iterator<Item = (Tag, Stamp, Stamp)> {
        let written = self.states.iter().filter(|(_, state)| state.last.stamp > state.arrival.0);
        written.map(|(&tag, state)| (tag, state.trimmed, state.last.stamp))
    }

    pub fn describe(&self, tag: Tag, shard: ShardId) -> TagInfo {
        let unwritten = TagState::default();
        let state = self.states.get(&tag).unwrap_or(&unwritten);
        TagInfo {
            first_lost: None,
            survivors: state.survivors.clone(),
            gaps: self.gaps(tag, shard),
            tag,
            last: (state.last.count > 0).then_some(state.last),
            total_bytes: state.total_bytes,
            trimmed: self.trimmed(tag),
            holds: state.holds.clone(),
            guests: state.guests.clone(),
            is_joined: state.joined,
            expired_below: state.expired_below,
            arrival_offset: state.arrival.1,
            moved_to: self.moved(tag).map(|it| it.to),
        }
    }

    /// Refuses if a tag is named so often that the answer would have more ties than a shard can.
    pub fn describe_all(&self, tags: &[Tag], shard: ShardId) -> Result<Vec<TagInfo>, Refusal> {
        let ties: usize =
            tags.iter().filter_map(|it| self.states.get(it)).map(TagState::ties).sum();
        (ties <= MAX_TIES).then_some(()).ok_or(Refusal::NoRoom(ShardLimit::Answer))?;
        Ok(tags.iter().map(|&tag| self.describe(tag, shard)).collect())
    }

    pub fn list(&self, shard: ShardId) -> Vec<TagInfo> {
        let retained = self.extents().filter(|&(_, trimmed, last)| trimmed < last);
        let mut tags: Vec<_> = retained.map(|(tag, ..)| self.describe(tag, shard)).collect();
        tags.sort_unstable_by_key(|info| info.tag);
        tags
    }

    /// How many more tags it can take.
    pub(super) fn room(&self) -> usize {
        MAX_TAGS.saturating_sub(self.states.len())
    }

    #[inline]
    pub(super) fn check_room(&self, tag: Tag) -> Result<(), Refusal> {
        let has_room = self.room() > 0 || self.states.contains_key(&tag);
        has_room.then_some(()).ok_or(Refusal::NoRoom(ShardLimit::Tags))
    }

    /// Raising a hold that is there is always allowed, since that is what lets data go.
    pub(super) fn check_room_for_holds(
        &self,
        holds: &[(HolderId, Tag, Stamp)],
    ) -> Result<(), Refusal> {
        let of = |tag| self.holds(tag);
        let new =
            holds.iter().filter(|it| of(it.1).binary_search_by_key(&it.0, |it| it.0).is_err());
        let mut tags: Vec<Tag> = new.map(|it| it.1).collect();
        tags.sort_unstable();
        for same in tags.chunk_by(Tag::eq) {
            self.check_room(same[0])?;
            if of(same[0]).len() + same.len() > MAX_HOLDS_OF_TAG {
                return Err(Refusal::NoRoom(ShardLimit::HoldsOfTag));
            }
        }
        self.check_room_for_ties(tags.len())
    }

    pub(super) fn check_room_for_guest(&self, guest: ShardId, tags: &[Tag]) -> Result<(), Refusal> {
        self.check_room_for_ties(
            tags.iter().filter(|&&it| !self.guests(it).contains(&guest)).count(),
        )
    }

    fn check_room_for_ties(&self, new: usize) -> Result<(), Refusal> {
        (new == 0 || self.ties + new <= MAX_TIES)
            .then_some(())
            .ok_or(Refusal::NoRoom(ShardLimit::Ties))
    }

    #[inline(always)]
    pub(super) fn check_write(&self, tag: Tag, shard: ShardId) -> Result<(), Refusal> {
        if self.retired.has(tag) {
            return Err(Refusal::Retired(tag));
        } else if self.states.get(&tag).is_some_and(TagState::is_used_up) {
            return Err(Refusal::NoRoom(ShardLimit::Offsets));
        } else if let Some(stay) = self.stays.get(tag) {
            return stay.check();
        } else if tag.anchor() == shard {
            return self.check_room(tag);
        }
        let joined = self.states.get(&tag).is_some_and(|state| state.joined);
        joined.then_some(()).ok_or(Refusal::ForeignTag(tag))
    }

    /// Has `add` give the tag its next slices.
    #[inline(always)]
    pub(super) fn extend<T>(&mut self, tag: Tag, add: impl FnOnce(&mut TagEnd) -> T) -> T {
        let floor = self.floor_of(tag);
        let state = self.states.entry(tag).or_default();
        if state.last.end_offset() < floor {
            state.gaps.add(state.last.end_offset()..floor);
        }
        let offset = state.gaps.skip(state.last.end_offset());
        let mut end = TagEnd { last: state.last, offset, total_bytes: state.total_bytes };
        let added = add(&mut end);
        (state.last, state.total_bytes) = (end.last, end.total_bytes);
        added
    }

    /// True if `guest` is new to the tag.
    pub(super) fn admit(&mut self, tag: Tag, guest: ShardId) -> bool {
        let guests = &mut self.states.entry(tag).or_default().guests;
        let is_new = guest != tag.anchor() && !guests.contains(&guest);
        guests.extend(is_new.then_some(guest));
        self.ties += usize::from(is_new);
        is_new
    }

    pub(super) fn join(&mut self, tag: Tag) {
        self.states.entry(tag).or_default().joined = true;
    }

    pub(super) fn hold(&mut self, tag: Tag, holder: HolderId, stamp: Stamp) {
        let holds = &mut self.states.entry(tag).or_default().holds;
        match holds.binary_search_by_key(&holder, |&(holder, _)| holder) {
            Ok(at) => holds[at].1 = holds[at].1.max(stamp),
            Err(at) => {
                holds.insert(at, (holder, stamp));
                self.ties += 1;
            }
        }
    }

    pub(super) fn release(&mut self, tag: Tag, holder: HolderId) {
        if let Some(state) = self.states.get_mut(&tag) {
            self.ties -= state.holds.extract_if(.., |it| it.0 == holder).count();
        }
    }

    pub(super) fn retire(&mut self, spaces: &Spaces, stamp: Stamp) -> Result<(), Refusal> {
        let retired = self.retired.union(spaces);
        if retired.ranges().len() > MAX_TAGS {
            return Err(Refusal::NoRoom(ShardLimit::Retirements));
        } else if retired != self.retired {
            (self.retired, self.retired_through) = (retired, stamp);
        }
        let forgotten = self.states.extract_if(|&tag, _| spaces.has(tag));
        self.ties -= forgotten.map(|(_, it)| it.ties()).sum::<usize>();
        self.stays.forget(|&tag| spaces.has(tag));
        Ok(())
    }

    pub(super) fn pack(&self, tag: Tag) -> MovedTag {
        let unwritten = TagState::default();
        let TagState { last, total_bytes, holds, gaps, survivors, .. } =
            self.states.get(&tag).unwrap_or(&unwritten);
        MovedTag {
            last: *last,
            total_bytes: *total_bytes,
            holds: holds.clone(),
            gaps: gaps.clone(),
            survivors: survivors.clone(),
        }
    }

    pub(super) fn unpack(&mut self, tag: Tag, moved: MovedTag, stamp: Stamp) {
        let state = self.states.entry(tag).or_default();
        let lost_here = std::mem::replace(&mut state.gaps, moved.gaps);
        if self.stays.get(tag).is_some_and(|it| it.left.is_some()) {
            state.gaps.merge(&lost_here);
        }
        (state.last, state.total_bytes) = (moved.last, moved.total_bytes);
        state.survivors = moved.survivors;
        state.arrival = (stamp, moved.last.end_offset());
        moved.holds.into_iter().for_each(|(holder, above)| self.hold(tag, holder, above));
    }

    /// Takes note that no slice below `offset` has a stamp above `through`, if that has been trimmed.
    pub(super) fn note_expired(&mut self, tag: Tag, through: Stamp, offset: u64) {
        if let Some(state) = self.states.get_mut(&tag).filter(|it| through <= it.trimmed) {
            state.expired_below = state.expired_below.max(offset.min(state.last.end_offset()));
        }
    }

    /// How far holds let a tag be trimmed towards `wanted`, if that is any further than it is.
    pub(super) fn trim_point(&self, tag: Tag, wanted: Stamp) -> Option<Stamp> {
        let state = self.states.get(&tag)?;
        let holds = state.holds.iter().map(|&(_, stamp)| stamp);
        let through = holds.fold(wanted.min(state.last.stamp), Stamp::min);
        (through > state.trimmed.max(state.arrival.0)).then_some(through)
    }

    /// The new trim point, if it has risen.
    pub(super) fn trim(&mut self, tag: Tag, wanted: Stamp) -> Option<Stamp> {
        let through = self.trim_point(tag, wanted)?;
        self.states.get_mut(&tag)?.trimmed = through;
        Some(through)
    }

    /// Gives up each compacted copy that was trimmed while it was in use. Its partition could never be read otherwise.
    pub(super) fn forget_trimmed_survivors(&mut self) {
        let is_broken = |copy: &&Survivors| {
            let is_held = self.holds(copy.tag).iter().any(|it| it.0 == Survivors::HOLDER);
            is_held && self.trimmed(copy.tag) >= copy.first
        };
        let broken = |&tag| Some((tag, self.survivors(tag).filter(is_broken)?.clone()));
        for (tag, copy) in Vec::from_iter(self.states.keys().filter_map(broken)) {
            self.set_survivors(tag, None);
            self.release(copy.tag, Survivors::HOLDER);
            self.trim_despite_holds(copy.tag, copy.last);
        }
    }

    /// Notes a trim that has happened already.
    pub(super) fn trim_despite_holds(&mut self, tag: Tag, through: Stamp) {
        if let Some(state) = self.states.get_mut(&tag) {
            state.trimmed = state.trimmed.max(through.min(state.last.stamp));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only a member of the cluster can send a handover, and no honest one comes near this offset.
    #[test]
    fn a_write_after_a_forged_handover_leaves_a_state_that_replicas_load() {
        let (shard, mut tags) = (ShardId(1), Tags::default());
        let tag = Tag::local(shard, 100, 0);
        let last =
            SliceMeta { stamp: Stamp(1), offset: MAX_COUNT - 1, count: 1, ..SliceMeta::default() };
        let moved = MovedTag {
            last,
            total_bytes: 0,
            holds: Vec::new(),
            gaps: OffsetGaps::default(),
            survivors: None,
        };
        if moved.is_sound(Stamp(2)) {
            tags.unpack(tag, moved, Stamp(2));
        }
        assert!(tags.is_sound(Stamp(2)));
        if tags.check_write(tag, shard).is_ok() {
            tags.extend(tag, |end| {
                end.push(SliceMeta { stamp: Stamp(3), count: 1, ..SliceMeta::default() }, 1)
            });
        }
        assert!(tags.is_sound(Stamp(3)), "no replica could start from this state");
    }

    #[test]
    fn offsets_count_as_expired_only_once_their_trim_has_been_made() {
        let (tag, mut tags) = (Tag::local(ShardId(1), 100, 0), Tags::default());
        for stamp in 1..=9 {
            tags.extend(tag, |end| {
                end.push(SliceMeta { stamp: Stamp(stamp), count: 10, ..SliceMeta::default() }, 1)
            });
        }
        tags.hold(tag, HolderId(1), Stamp(5));
        let mut expire = |through, offset| {
            tags.trim(tag, Stamp(through));
            tags.note_expired(tag, Stamp(through), offset);
            tags.describe(tag, ShardId(1)).expired_below
        };
        assert_eq!(expire(3, 30), 30);
        assert_eq!(expire(7, 70), 30, "a hold keeps some of those");
        assert_eq!(expire(5, 50), 50);
        assert_eq!(expire(4, 40), 50, "a late trim has lowered it");
    }
}
