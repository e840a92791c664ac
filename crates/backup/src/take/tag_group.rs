//! Some tags of one space on one shard, which are copied together in stamp order.
//!
//! They have files of their own, so what is in a file is trimmed at about the same time, and a later
//! backup can let go of it whole.

use std::collections::BTreeMap;

use tagline_log::backup::RetainedTag;
use tagline_log::{ShardId, Slice, SliceMeta, Stamp, Tag};

use super::Setback;
use super::draft::{Draft, OpenFile};

/// A node sets up a read of each tag for every page, so there are not too many in a group.
const MAX_TAGS: usize = 128;

pub(super) struct TagGroup {
    pub shard: ShardId,
    tags: BTreeMap<Tag, Copying>,
    /// Every slice at or below this has been read.
    through: Stamp,
    file: Option<OpenFile>,
}

#[derive(Clone)]
struct Copying {
    retained: RetainedTag,
    /// The last slice in the backup's files.
    saved: Option<SliceMeta>,
    /// Set until the shard has shown that slice again. That proves that it has the history from
    /// which the files were made: a rollback of its folders would have given it other stamps.
    is_unconfirmed: bool,
}

impl TagGroup {
    /// The groups of all that `draft` lacks of a shard, and the tags of which it lacks nothing.
    pub fn plan(
        shard: ShardId,
        retained: &[RetainedTag],
        draft: &mut Draft,
    ) -> (Vec<Self>, Vec<Tag>) {
        let saved = draft.keep_only(shard, retained);
        let (whole, lacking): (Vec<&RetainedTag>, _) =
            retained.iter().partition(|it| saved.get(&it.tag) == Some(&it.last));
        let group = |tags: &[&RetainedTag]| {
            let tags = BTreeMap::from_iter(tags.iter().map(|&retained| {
                let (saved, retained) = (saved.get(&retained.tag).copied(), retained.clone());
                (retained.tag, Copying { retained, saved, is_unconfirmed: saved.is_some() })
            }));
            Self { shard, tags, through: Stamp::ZERO, file: None }
        };
        let spaces = lacking.chunk_by(|first, second| first.tag.space() == second.tag.space());
        let groups = spaces.flat_map(|space| space.chunks(MAX_TAGS)).map(group).collect();
        (groups, whole.iter().map(|retained| retained.tag).collect())
    }

    /// How far the copy is ahead of the trim points at the cut. Those move on with time, so this is
    /// about how long after the cut a trim would have to wait for it.
    pub fn lead(&self) -> u64 {
        let lead = |copying: &Copying| self.after(copying).0 - copying.retained.trimmed.0;
        self.tags.values().map(lead).min().unwrap_or(u64::MAX)
    }

    /// About how much of their slices' data is left. A shard's state does not say how much lies
    /// after a trim point, so a tag that has one counts only from its first slice on.
    pub fn bytes_left(&self) -> u64 {
        let bytes_left = |&Copying { ref retained, saved, .. }| match saved {
            Some(saved) if saved != retained.last => {
                retained.total_bytes.saturating_sub(saved.bytes_before)
            }
            None if retained.trimmed == Stamp::ZERO => retained.total_bytes,
            _ => 0,
        };
        self.tags.values().map(bytes_left).sum()
    }

    /// Each tag, with the stamp through which its slices are no longer needed.
    pub fn copied(&self) -> impl Iterator<Item = (Tag, Stamp)> {
        self.tags.iter().map(|(&tag, copying)| (tag, self.after(copying)))
    }

    /// The tags that have more, each with the stamp to read after. None, once all is copied.
    pub fn wanted(&self) -> Vec<(Tag, Stamp)> {
        self.copied().filter(|&(_, after)| after < Stamp::MAX).collect()
    }

    fn after(&self, copying: &Copying) -> Stamp {
        self.through.max(match copying.saved {
            Some(saved) if saved == copying.retained.last => Stamp::MAX,
            _ if copying.retained.last.stamp <= self.through => Stamp::MAX,
            Some(saved) if copying.is_unconfirmed => saved.stamp.previous(),
            _ => copying.saved_through(),
        })
    }

    /// Checks a page and saves it. A file is closed once it has `file_bytes`.
    pub fn save(
        &mut self,
        page: Vec<Slice>,
        through: Stamp,
        draft: &mut Draft,
        file_bytes: u64,
    ) -> Result<(), Setback> {
        let (mut tags, mut slices) = (self.tags.clone(), Vec::with_capacity(page.len()));
        for slice in page {
            let mismatch = Setback::Mismatch(self.shard, slice.tag);
            let Some(copying) = tags.get_mut(&slice.tag) else { return Err(mismatch) };
            let is_repeat = std::mem::take(&mut copying.is_unconfirmed);
            match copying.saved.replace(slice.mark) {
                saved if is_repeat && saved == Some(slice.mark) => {}
                saved if !is_repeat && copying.retained.may_follow(saved, slice.mark) => {
                    slices.push(slice);
                }
                _ => return Err(mismatch),
            }
        }
        let is_cut_short = |copying: &&Copying| {
            copying.retained.last.stamp <= through && !copying.retained.may_end_with(copying.saved)
        };
        if let Some(copying) = tags.values().find(is_cut_short) {
            return Err(Setback::Mismatch(self.shard, copying.retained.tag));
        }
        if !slices.is_empty() {
            let mut file = self.file.take().map_or_else(|| draft.open_file(), Ok)?;
            draft.append(&mut file, &slices, |tag| self.tags[&tag].saved_through())?;
            self.file = Some(file);
        }
        (self.tags, self.through) = (tags, through.max(self.through));
        if self.file.as_ref().is_some_and(|file| file.len >= file_bytes) {
            self.close_file(draft);
        }
        Ok(())
    }

    /// Hands what has been copied to the draft.
    pub fn close_file(&mut self, draft: &mut Draft) {
        self.file.take().into_iter().for_each(|file| draft.close(self.shard, file));
    }
}

impl Copying {
    fn saved_through(&self) -> Stamp {
        self.saved.map_or(self.retained.trimmed, |saved| saved.stamp)
    }
}
