//! The slices that every replica had lost, and that an operator has given up.
//!
//! Unlike a [gap](crate::OffsetGaps), their offsets had records. What came before and after them is
//! kept, with its offsets.

use serde::{Deserialize, Serialize};

use super::Tags;
use crate::{Stamp, Tag, TagInfo};

/// Some of a tag's slices on one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SliceRange {
    /// The tag.
    pub tag: Tag,
    /// The range begins above this stamp,
    pub after: Stamp,
    /// and ends with this one.
    pub through: Stamp,
}

/// In ascending order.
#[derive(Default, Serialize, Deserialize)]
pub struct Losses(Vec<SliceRange>);

impl Losses {
    /// Adds ranges, and forgets those that have been trimmed.
    pub(super) fn add(&mut self, ranges: Vec<SliceRange>, tags: &Tags) {
        self.0.extend(ranges);
        self.0.retain(|it| it.through > tags.trimmed(it.tag));
        self.0.sort_unstable();
        self.0.dedup();
    }

    /// Adds slices that a store has beyond the end of a recovered log. Readers must pass over them, but their
    /// offsets are a gap, and no loss. An empty range at the end of each says so.
    pub(super) fn add_unlogged(&mut self, ranges: Vec<SliceRange>, tags: &Tags) {
        let marked = ranges.into_iter().flat_map(|it| [it, SliceRange { after: it.through, ..it }]);
        self.add(marked.collect(), tags);
    }

    fn is_unlogged(&self, range: &SliceRange) -> bool {
        self.0.binary_search(&SliceRange { after: range.through, ..*range }).is_ok()
    }

    pub(super) fn of(&self, tag: Tag) -> impl Iterator<Item = &SliceRange> {
        let from = self.0.partition_point(|it| it.tag < tag);
        self.0[from..].iter().take_while(move |it| it.tag == tag)
    }

    /// Whether any stamp above `after`, and at or below `through`, was given up.
    pub fn overlaps(&self, tag: Tag, after: Stamp, through: Stamp) -> bool {
        self.of(tag).any(|it| it.after.max(after) < it.through.min(through))
    }

    /// Fills in [`TagInfo::first_lost`].
    pub fn annotate(&self, mut infos: Vec<TagInfo>) -> Vec<TagInfo> {
        for info in &mut infos {
            let first =
                self.of(info.tag).find(|it| it.through > info.trimmed && !self.is_unlogged(it));
            info.first_lost = first.map(|it| it.after.max(info.trimmed).plus(1));
        }
        infos
    }

    /// Moves a reader's stamp past what was given up just above it.
    pub fn skip(&self, tag: Tag, after: Stamp) -> Stamp {
        self.of(tag).fold(after, |at, it| if it.after <= at { at.max(it.through) } else { at })
    }
}
