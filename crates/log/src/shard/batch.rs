//! The slices of consecutive appends, gathered so that they can be applied a tag at a time.
//!
//! A marker has one slice for each of many tags. Taken in that order, every slice would look up its
//! tag's state, its subscribers and its index, and wait for memory each time. Grouped by tag, each
//! of those is looked up once for the batch. So the busier a shard is, the less a slice costs.

use rustc_hash::FxHashMap;

use super::{Stored, Tags};
use crate::record::{PackedRun, PackedSlice};
use crate::{Mark, Refusal, Stamp, Tag};

/// A batch that has this many slices, or this much data, takes no more runs. It then still fits in
/// the cache, and a subscriber, who takes all of its share or none, usually has credit for it.
const FULL_SLICES: usize = 8192;
const FULL_BYTES: usize = 256 << 10;
/// For guessing how much room a batch needs.
const SMALL_SLICE_BYTES: usize = 24;
const USUAL_TAGS: usize = 448;
const NONE: u32 = u32::MAX;

pub(super) struct Batch<'a> {
    /// In stamp order.
    slices: Vec<Staged<'a>>,
    /// How many of them belong to runs that were accepted, and how much data those have.
    accepted: usize,
    bytes: usize,
    /// For each tag, the places of its first and last slices.
    groups: Vec<(u32, u32)>,
    group_of: FxHashMap<Tag, u32>,
    /// Room for one group's slices.
    stored: Vec<Stored<'a>>,
}

struct Staged<'a> {
    tag: Tag,
    stamp: Stamp,
    data: &'a [u8],
    count: u32,
    /// Its tag's group until its run is accepted, and from then on the place of the tag's next slice.
    link: u32,
}

impl<'a> Batch<'a> {
    /// An empty batch for runs of so many bytes in all.
    pub fn new(run_bytes: usize) -> Self {
        let slices = (run_bytes / SMALL_SLICE_BYTES).min(2 * FULL_SLICES);
        let tags = slices.min(USUAL_TAGS);
        Self {
            slices: Vec::with_capacity(slices),
            accepted: 0,
            bytes: 0,
            groups: Vec::with_capacity(tags),
            group_of: FxHashMap::with_capacity_and_hasher(tags, Default::default()),
            stored: Vec::new(),
        }
    }

    /// It is also full if its tags could use up the shard's room, since they count only once it is
    /// drained. So no verdict depends on where a batch ends.
    pub fn is_full(&self, tags: &Tags) -> bool {
        self.accepted >= FULL_SLICES || self.bytes >= FULL_BYTES || self.groups.len() >= tags.room()
    }

    /// Decodes a run whose first record would get the stamp `first`, in place of any that was not
    /// accepted. Returns how many records it has, unless it is malformed.
    pub fn stage(&mut self, run: &'a [u8], first: Stamp) -> Option<u64> {
        self.slices.truncate(self.accepted);
        PackedRun(run).walk(|PackedSlice { record, tag, count, data }| {
            let link = self.group_of.get(&tag).copied().unwrap_or(NONE);
            self.slices.push(Staged { tag, stamp: first.plus(record), data, count, link });
        })
    }

    /// Adds the staged run to the batch, unless `check` refuses one of the tags that are new to the
    /// batch. Returns how many slices it has, and how much data.
    pub fn accept(
        &mut self,
        check: impl Fn(Tag) -> Result<(), Refusal>,
    ) -> Result<(usize, usize), Refusal> {
        let (places, bytes_before) = (self.accepted..self.slices.len(), self.bytes);
        let mut new = self.slices[places.clone()].iter().filter(|slice| slice.link == NONE);
        new.try_for_each(|slice| check(slice.tag))?;
        for place in places.clone() {
            let slice = &mut self.slices[place];
            self.bytes += slice.data.len();
            let group = match std::mem::replace(&mut slice.link, NONE) {
                NONE => *self.group_of.entry(slice.tag).or_insert(self.groups.len() as u32),
                group => group,
            };
            let place = place as u32;
            match self.groups.get_mut(group as usize) {
                Some((_, last)) => {
                    self.slices[std::mem::replace(last, place) as usize].link = place
                }
                None => self.groups.push((place, place)),
            }
        }
        self.accepted = places.end;
        Ok((places.len(), self.bytes - bytes_before))
    }

    /// Adds the accepted slices to their tags, hands each tag's to `take` with the batch's first
    /// stamp, and empties the batch.
    pub fn drain(
        &mut self,
        tags: &mut Tags,
        logged_ms: u64,
        take: &mut impl FnMut(Stamp, &[Stored<'a>]),
    ) {
        for (mut place, _) in self.groups.drain(..) {
            let tag = self.slices[place as usize].tag;
            let mut extend = tags.extender(tag);
            self.stored.clear();
            while let Some(&Staged { stamp, data, count, link, .. }) =
                self.slices.get(place as usize)
            {
                let mark = Mark { stamp, count, logged_ms, peak_ms: logged_ms, ..Mark::default() };
                self.stored.push(Stored { tag, mark: extend(mark, data.len()), data });
                place = link;
            }
            take(self.slices[0].stamp, &self.stored);
        }
        self.group_of.clear();
        (self.accepted, self.bytes) = (0, 0);
    }
}
