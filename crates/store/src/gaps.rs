//! The ranges of slices that a shard is known to lack, through damage or because it has yet to copy them.
//!
//! A replica that follows its leader before it has copied the shard has a gap in every tag, so
//! nothing that concerns one tag may look at the gaps of the others.

use std::collections::BTreeMap;

use bytes::Bytes;
use tagline_log::{ShardId, SliceRange, Stamp, Tag};

use super::shard_meta::{Gap, Shard};
use super::wal_frame::Head;
use super::{DurableRaftState, Event, Store};

/// One shard's gaps. Those of a tag may overlap, or be equal.
#[derive(Clone, Default)]
pub(super) struct Gaps(BTreeMap<Tag, Vec<Gap>>);

impl Gaps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = Gap> {
        self.0.values().flatten().copied()
    }

    pub fn of(&self, tag: Tag) -> impl Iterator<Item = Gap> {
        self.0.get(&tag).into_iter().flatten().copied()
    }

    pub fn push(&mut self, gap: Gap) {
        self.0.entry(gap.tag).or_default().push(gap);
    }

    /// Takes out one gap that equals `gap`, and says whether there was any.
    pub fn remove(&mut self, gap: Gap) -> bool {
        let mut is_found = false;
        self.retain_of(gap.tag, |it| *it != gap || std::mem::replace(&mut is_found, true));
        is_found
    }

    /// Keeps those of a tag's gaps that `keep` accepts. It may narrow them.
    pub fn retain_of(&mut self, tag: Tag, keep: impl FnMut(&mut Gap) -> bool) {
        if let Some(gaps) = self.0.get_mut(&tag) {
            gaps.retain_mut(keep);
            if gaps.is_empty() {
                self.0.remove(&tag);
            }
        }
    }

    pub fn retain_tags(&mut self, keep: impl Fn(Tag) -> bool) {
        self.0.retain(|&tag, _| keep(tag));
    }
}

impl FromIterator<Gap> for Gaps {
    fn from_iter<I: IntoIterator<Item = Gap>>(gaps: I) -> Self {
        let mut all = Self::default();
        gaps.into_iter().for_each(|gap| all.push(gap));
        all
    }
}

impl From<SliceRange> for Gap {
    fn from(SliceRange { tag, after, through }: SliceRange) -> Self {
        Self { tag, after, through }
    }
}

impl Shard {
    /// Applies the data of a ballot's frame. In a replay, the manifest may list parts of those gaps already.
    pub fn add_uncopied(&mut self, data: &[u8]) {
        let ranges: Vec<SliceRange> =
            tagline_log::format::decode(data).expect("the frame's checksums are right");
        for range in ranges {
            if let Some(gap) = Gap::from(range).within(self.trimmed(range.tag), Stamp::MAX) {
                self.gaps.retain_of(gap.tag, |it| it.after < gap.after || it.through > gap.through);
                self.gaps.push(gap);
            }
        }
    }
}

impl Store {
    /// Records a ballot and, in the same write, ranges that the owner will copy later. They are gaps like
    /// those of damage, but are reported only after a restart. The cluster must have format 22.
    pub fn note_uncopied(&mut self, id: ShardId, ballot: DurableRaftState, ranges: &[SliceRange]) {
        self.write(Head::Ballot(id, ballot), Bytes::from(tagline_log::format::encode(&ranges)));
    }

    /// Withdraws the shard's [`Event::Damaged`]s that are still to be told, and gives their ranges instead.
    pub fn take_damage_reports(&mut self, id: ShardId) -> Vec<SliceRange> {
        let mut ranges = Vec::new();
        self.events.retain(|event| match *event {
            Event::Damaged { shard, tag, after, through } if shard == id => {
                ranges.push(SliceRange { tag, after, through });
                false
            }
            _ => true,
        });
        ranges
    }

    /// Declares that the slices of a gap have been imported up to `through`. The rest stays a gap,
    /// and a doubt if it was one. Says whether the gap was still open.
    pub fn fill_gap(&mut self, id: ShardId, range: SliceRange, through: Stamp) -> bool {
        let Some(shard) = self.shards.present.get_mut(&id) else { return false };
        let left = Gap::from(range).within(shard.trimmed(range.tag), Stamp::MAX);
        let kept_table = shard.doubts.iter().find(|it| Some(it.1) == left).map(|it| it.0);
        let Some(gap) = shard.close_gap(range.into()) else { return false };
        shard.mended.extend(gap.within(Stamp::ZERO, through).map(|it| (self.cuts.next_cut(), it)));
        if let Some(rest) = gap.within(through, Stamp::MAX) {
            shard.gaps.push(rest);
            shard.doubts.extend(kept_table.map(|table| (table, rest)));
        }
        self.cuts.note_change();
        true
    }

    /// Forgets the gaps that begin beyond both a tag's newest slice and `claimed`, where the owner's state
    /// has it end. They were noted for a snapshot that was never installed. Gives their ranges.
    pub fn forget_unclaimed_gaps(
        &mut self,
        id: ShardId,
        claimed: impl Fn(Tag) -> Stamp,
    ) -> Vec<SliceRange> {
        let is_unclaimed =
            |gap: &Gap| gap.after >= claimed(gap.tag).max(self.held_through(id, gap.tag));
        let gaps = self.shards.present.get(&id).into_iter().flat_map(|shard| shard.gaps.iter());
        let unclaimed = Gaps::from_iter(gaps.filter(is_unclaimed));
        if let Some(shard) = self.shards.present.get_mut(&id).filter(|_| !unclaimed.is_empty()) {
            unclaimed.iter().for_each(|gap| _ = shard.close_gap(gap));
            self.events.retain(|event| match *event {
                Event::Damaged { tag, .. } => unclaimed.of(tag).all(|it| it.report(id) != *event),
                _ => true,
            });
            self.cuts.hasten_cut();
        }
        let range = |Gap { tag, after, through }| SliceRange { tag, after, through };
        unclaimed.iter().map(range).collect()
    }

    /// The stamp up to which each of a tag's slices is here, was trimmed, or is in a gap.
    pub fn accounted_through(&self, id: ShardId, tag: Tag) -> Stamp {
        let gaps = self.shards.present.get(&id).into_iter().flat_map(|shard| shard.gaps.of(tag));
        gaps.map(|gap| gap.through).fold(self.held_through(id, tag), Stamp::max)
    }
}
