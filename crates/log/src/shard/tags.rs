//! What a shard knows of each tag: where it ends, where it starts, who holds it, who else writes it.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{HolderId, Mark, Refusal, ShardId, Stamp, Tag, TagInfo};

/// Keeps a shard's state small enough to be sent in one message.
const MAX_TAGS: usize = 250_000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tags(FxHashMap<Tag, TagState>);

#[derive(Default, Serialize, Deserialize)]
struct TagState {
    /// All zeros while the tag has had no slice.
    last: Mark,
    total_bytes: u64,
    /// Never above `last.stamp`, nor above a hold that was there when it was raised.
    trimmed: Stamp,
    holds: Vec<(HolderId, Stamp)>,
    /// On the anchor: the shards that it has admitted.
    guests: Vec<ShardId>,
    /// On a guest: it was admitted, and stamps above that admission.
    joined: bool,
}

impl Tags {
    pub fn last_stamp(&self, tag: Tag) -> Stamp {
        self.0.get(&tag).map_or(Stamp::ZERO, |state| state.last.stamp)
    }

    pub fn trimmed(&self, tag: Tag) -> Stamp {
        self.0.get(&tag).map_or(Stamp::ZERO, |state| state.trimmed)
    }

    pub fn guests(&self, tag: Tag) -> &[ShardId] {
        self.0.get(&tag).map_or(&[], |state| &state.guests)
    }

    /// Every tag that has had a slice, with its trim point and its last stamp.
    pub fn extents(&self) -> impl Iterator<Item = (Tag, Stamp, Stamp)> {
        let written = self.0.iter().filter(|(_, state)| state.last.count > 0);
        written.map(|(&tag, state)| (tag, state.trimmed, state.last.stamp))
    }

    pub fn describe(&self, tag: Tag) -> TagInfo {
        let unwritten = TagState::default();
        let state = self.0.get(&tag).unwrap_or(&unwritten);
        TagInfo {
            tag,
            last: (state.last.count > 0).then_some(state.last),
            total_bytes: state.total_bytes,
            trimmed: state.trimmed,
            holds: state.holds.clone(),
            guests: state.guests.clone(),
        }
    }

    pub fn list(&self) -> Vec<TagInfo> {
        let retained = self.extents().filter(|&(_, trimmed, last)| trimmed < last);
        let mut tags: Vec<_> = retained.map(|(tag, ..)| self.describe(tag)).collect();
        tags.sort_unstable_by_key(|info| info.tag);
        tags
    }

    pub(super) fn check_room(&self, tag: Tag) -> Result<(), Refusal> {
        let has_room = self.0.len() < MAX_TAGS || self.0.contains_key(&tag);
        has_room.then_some(()).ok_or(Refusal::TooManyTags)
    }

    #[inline]
    pub(super) fn check_write(&self, tag: Tag, shard: ShardId) -> Result<(), Refusal> {
        if tag.anchor() == shard {
            return self.check_room(tag);
        }
        let joined = self.0.get(&tag).is_some_and(|state| state.joined);
        joined.then_some(()).ok_or(Refusal::ForeignTag(tag))
    }

    /// Adds a slice of `len` bytes, and fills in the running figures of its mark.
    #[inline(always)]
    pub(super) fn extend(&mut self, tag: Tag, mark: Mark, len: usize) -> Mark {
        let state = self.0.entry(tag).or_default();
        let mark = Mark {
            offset: state.last.end_offset(),
            peak_ms: state.last.peak_ms.max(mark.peak_ms),
            bytes_before: state.total_bytes,
            ..mark
        };
        state.last = mark;
        state.total_bytes += len as u64;
        mark
    }

    /// True if `guest` is new to the tag.
    pub(super) fn admit(&mut self, tag: Tag, guest: ShardId) -> bool {
        let guests = &mut self.0.entry(tag).or_default().guests;
        let is_new = guest != tag.anchor() && !guests.contains(&guest);
        guests.extend(is_new.then_some(guest));
        is_new
    }

    pub(super) fn join(&mut self, tag: Tag) {
        self.0.entry(tag).or_default().joined = true;
    }

    pub(super) fn hold(&mut self, tag: Tag, holder: HolderId, stamp: Stamp) {
        let holds = &mut self.0.entry(tag).or_default().holds;
        match holds.binary_search_by_key(&holder, |&(holder, _)| holder) {
            Ok(at) => holds[at].1 = holds[at].1.max(stamp),
            Err(at) => holds.insert(at, (holder, stamp)),
        }
    }

    pub(super) fn release(&mut self, tag: Tag, holder: HolderId) {
        if let Some(state) = self.0.get_mut(&tag) {
            state.holds.retain(|&(other, _)| other != holder);
        }
    }

    /// The new trim point, if it has risen.
    pub(super) fn trim(&mut self, tag: Tag, wanted: Stamp) -> Option<Stamp> {
        let state = self.0.get_mut(&tag)?;
        let holds = state.holds.iter().map(|&(_, stamp)| stamp);
        let through = holds.fold(wanted.min(state.last.stamp), Stamp::min);
        (through > state.trimmed).then(|| {
            state.trimmed = through;
            through
        })
    }
}
