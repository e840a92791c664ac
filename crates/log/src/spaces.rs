//! Sets of spaces, kept as ranges so that a long history of deletions takes little room.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Tag;

/// A set of spaces, of [tags](Tag::space) or of [writers](crate::WriterId::space).
///
/// ```
/// # use tagline_log::{ShardId, Spaces, Tag};
/// let spaces = Spaces::from(vec![70..72, 64..70, 90..90]);
/// assert_eq!(spaces.ranges(), [64..72]);
/// assert!(spaces.has(Tag::local(ShardId(1), 71, 0)));
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Range<u32>>")]
pub struct Spaces(Vec<Range<u32>>);

impl Spaces {
    /// In order. None is empty, and no two touch.
    pub fn ranges(&self) -> &[Range<u32>] {
        &self.0
    }

    /// Whether the tag is in one of these spaces.
    #[inline]
    pub fn has(&self, tag: Tag) -> bool {
        self.contains(tag.space())
    }

    /// Whether `space` is one of them.
    #[inline]
    pub fn contains(&self, space: u32) -> bool {
        let first = self.0.partition_point(|range| range.end <= space);
        self.0.get(first).is_some_and(|range| range.start <= space)
    }

    /// The spaces that are in either.
    pub fn union(&self, other: &Self) -> Self {
        [self.ranges(), other.ranges()].concat().into()
    }
}

impl From<Vec<Range<u32>>> for Spaces {
    fn from(mut ranges: Vec<Range<u32>>) -> Self {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            if touches {
                kept.end = kept.end.max(next.end);
            }
            touches
        });
        Self(ranges)
    }
}
