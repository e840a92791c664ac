//! The gaps that one request of a backfill names, which are filled together in the order of stamps.
//!
//! Each page costs a round trip, and opens a block of every tag that is named. So batches grow while they end within
//! a few pages, and one that takes many pages is split.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tagline_log::shard::ShardState;
use tagline_log::{NodeId, ShardId, Slice, SliceMeta, SliceRange, Stamp, Tag};
use tagline_store::Store;

/// How many gaps a batch takes.
pub(super) const LEAST_LEN: usize = 64;
const MOST_LEN: usize = 65_536;
const FEW_PAGES: u32 = 4;
const MANY_PAGES: u32 = 16;

#[derive(Default)]
pub(super) struct Batch {
    /// As the store was last told of them. Their tags differ, and ascend.
    gaps: Vec<SliceRange>,
    /// All of their slices up to here have been imported.
    copied_through: Stamp,
    last_slices: FxHashMap<Tag, SliceMeta>,
    pages: u32,
    /// The peers that were asked in vain since the last page, and whether each said that it lacks slices.
    pub failures: BTreeMap<NodeId, bool>,
    has_failed: bool,
}

/// Moves a stamp past what has been trimmed, or given up by an operator.
fn skip_needless(
    tag: Tag,
    after: Stamp,
    shard: ShardId,
    state: &ShardState,
    store: &Store,
) -> Stamp {
    state.losses.skip(tag, after.max(store.trimmed(shard, tag)))
}

impl Batch {
    pub fn new(gaps: Vec<SliceRange>) -> Self {
        Self { gaps, ..Self::default() }
    }

    pub fn gaps(&self) -> &[SliceRange] {
        &self.gaps
    }

    /// Where the last of its gaps ends.
    pub fn through(&self) -> Stamp {
        self.gaps.iter().map(|gap| gap.through).max().unwrap_or_default()
    }

    /// The tags that still lack slices, each with the stamp after which it does.
    pub fn rest(&self, shard: ShardId, state: &ShardState, store: &Store) -> Vec<(Tag, Stamp)> {
        let rest = |gap: SliceRange| {
            let after = skip_needless(gap.tag, gap.after, shard, state, store);
            (after < gap.through).then_some((gap.tag, after))
        };
        self.uncopied().filter_map(rest).collect()
    }

    /// What has not been imported of its gaps.
    pub fn uncopied(&self) -> impl Iterator<Item = SliceRange> {
        let rest =
            |&gap: &SliceRange| SliceRange { after: self.copied_through.max(gap.after), ..gap };
        self.gaps.iter().map(rest).filter(|gap| gap.after < gap.through)
    }

    /// Notes a page that ends at `through`, and leaves in it only the slices that are in the gaps.
    /// Gives the tags that it continues, each with its last slice before the page and its first in it.
    pub fn take_page(
        &mut self,
        slices: &mut Vec<Slice>,
        through: Stamp,
    ) -> Vec<(Tag, SliceMeta, SliceMeta)> {
        slices.retain(|slice| {
            let found = self.gaps.binary_search_by_key(&slice.tag, |gap| gap.tag);
            found.is_ok_and(|at| slice.mark.stamp <= self.gaps[at].through)
        });
        let seam = |&Slice { tag, mark, .. }: &Slice| {
            let last = self.last_slices.insert(tag, mark)?;
            (last.stamp <= self.copied_through).then_some((tag, last, mark))
        };
        let seams = slices.iter().filter_map(seam).collect();
        self.copied_through = self.copied_through.max(through);
        (self.pages, self.has_failed) = (self.pages + 1, false);
        self.failures.clear();
        seams
    }

    /// Narrows the store's gaps to what is left, so that readers and a restart need not wait for the rest.
    pub fn note_progress(&mut self, shard: ShardId, state: &ShardState, store: &mut Store) {
        self.gaps.retain_mut(|gap| {
            let copied = gap.after.max(self.copied_through);
            let after = skip_needless(gap.tag, copied, shard, state, store);
            if gap.after < after {
                store.fill_gap(shard, *gap, after);
                gap.after = after;
            }
            after < gap.through
        });
    }

    /// Whether it is half of a batch that no peer could serve, and has had no page since.
    pub fn is_put_off(&self) -> bool {
        self.has_failed
    }

    pub fn is_too_long(&self) -> bool {
        self.pages >= MANY_PAGES && self.gaps.len() >= 2 * LEAST_LEN
    }

    /// The length for the batch after this one, which has ended.
    pub fn next_len(&self, len: usize) -> usize {
        if (1..=FEW_PAGES).contains(&self.pages) { MOST_LEN.min(2 * len) } else { len }
    }

    /// Its progress must have been noted.
    pub fn halves(mut self, has_failed: bool) -> impl DoubleEndedIterator<Item = Self> {
        let second = self.gaps.split_off(self.gaps.len() / 2);
        [self.gaps, second].into_iter().map(move |gaps| {
            let last_slices = self.last_slices.clone();
            Self { has_failed, last_slices, copied_through: self.copied_through, ..Self::new(gaps) }
        })
    }
}
