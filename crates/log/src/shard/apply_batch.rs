//! The slices of consecutive appends, gathered so that they can be applied a tag at a time.
//!
//! A marker has one slice for each of many tags. Taken in that order, every slice would look up its
//! tag's state, its subscribers and its index, and wait for memory each time. Grouped by tag, each
//! of those is looked up once for the batch. So the busier a shard is, the less a slice costs.

use rustc_hash::FxHashMap;

use super::{Clock, Stored, Tags};
use crate::record::{PackedRun, PackedSlice};
use crate::{Refusal, SliceMeta, Stamp, Tag};

/// A batch that has this many slices, or this much data, takes no more runs. It then still fits in
/// the cache, and a subscriber, who takes all of its share or none, usually has credit for it.
const FULL_SLICES: usize = 8192;
const FULL_BYTES: usize = 256 << 10;
/// For guessing how much room a batch needs.
const SMALL_SLICE_BYTES: usize = 24;
const USUAL_TAGS: usize = 448;

pub(super) struct ApplyBatch<'a> {
    /// In stamp order.
    slices: Vec<Staged<'a>>,
    /// In the order of their first slices.
    tags: Vec<Tag>,
    /// Each tag's place in `tags`.
    places: FxHashMap<Tag, u32>,
    /// How much of the above belongs to runs that were accepted.
    accepted: Extent,
    /// The same with the run that is staged.
    staged: Extent,
}

#[derive(Clone, Copy, Default)]
struct Extent {
    slices: usize,
    tags: usize,
    bytes: usize,
}

struct Staged<'a> {
    stamp: Stamp,
    data: &'a [u8],
    count: u32,
    time_ms: Option<u64>,
    tag_place: u32,
}

impl<'a> ApplyBatch<'a> {
    /// An empty batch for runs of so many bytes in all.
    pub fn new(run_bytes: usize) -> Self {
        let slices = (run_bytes / SMALL_SLICE_BYTES).min(2 * FULL_SLICES);
        let tags = slices.min(USUAL_TAGS);
        Self {
            slices: Vec::with_capacity(slices),
            tags: Vec::with_capacity(tags),
            places: FxHashMap::with_capacity_and_hasher(tags, Default::default()),
            accepted: Extent::default(),
            staged: Extent::default(),
        }
    }

    /// It is also full if its tags could use up the shard's room, since they count only once it is
    /// drained. So no verdict depends on where a batch ends.
    pub fn is_full(&self, known: &Tags) -> bool {
        let Extent { slices, tags, bytes } = self.accepted;
        slices >= FULL_SLICES || bytes >= FULL_BYTES || tags >= known.room()
    }

    /// Decodes a run whose first record would get the stamp `first`, in place of any that was not
    /// accepted. Returns how many records it has, unless it is malformed.
    pub fn stage(&mut self, run: &'a [u8], first: Stamp) -> Option<u64> {
        self.discard_staged();
        let mut bytes = self.accepted.bytes;
        let records = PackedRun(run).walk(|PackedSlice { record, tag, count, time_ms, data }| {
            let tag_place = self.places.get(&tag).copied().unwrap_or_else(|| self.add_tag(tag));
            self.slices.push(Staged { stamp: first.plus(record), data, count, time_ms, tag_place });
            bytes += data.len();
        });
        self.staged = Extent { slices: self.slices.len(), tags: self.tags.len(), bytes };
        records
    }

    #[inline(never)]
    fn add_tag(&mut self, tag: Tag) -> u32 {
        let place = self.tags.len() as u32;
        self.places.insert(tag, place);
        self.tags.push(tag);
        place
    }

    fn discard_staged(&mut self) {
        self.slices.truncate(self.accepted.slices);
        self.tags.drain(self.accepted.tags..).for_each(|tag| _ = self.places.remove(&tag));
    }

    /// Adds the staged run to the batch, unless `check` refuses one of the tags that are new to the
    /// batch. Returns how many slices it has, and how much data.
    pub fn accept(
        &mut self,
        check: impl Fn(Tag) -> Result<(), Refusal>,
    ) -> Result<(usize, usize), Refusal> {
        self.tags[self.accepted.tags..].iter().try_for_each(|&tag| check(tag))?;
        let before = std::mem::replace(&mut self.accepted, self.staged);
        Ok((self.staged.slices - before.slices, self.staged.bytes - before.bytes))
    }

    /// Adds the accepted slices to their tags, hands each tag's to `take` with the batch's first
    /// stamp, and empties the batch.
    pub fn drain(
        &mut self,
        known: &mut Tags,
        (clock, format): (&Clock, u32),
        take: &mut impl FnMut(Stamp, &[Stored<'a>]),
    ) {
        self.discard_staged();
        let Some(&Staged { stamp: batch_start, .. }) = self.slices.first() else { return };
        let (logged_ms, lead) = (clock.logged_ms(), clock.lead(format));
        let ((order, ends), mut stored, mut start) = (self.sort(), Vec::new(), 0);
        for (&tag, end) in self.tags.iter().zip(ends) {
            let places = &order[std::mem::replace(&mut start, end)..end];
            stored.clear();
            known.extend(tag, |end| {
                for &place in places {
                    let Staged { stamp, data, count, time_ms, .. } = self.slices[place as usize];
                    let peak_ms = time_ms.unwrap_or(logged_ms);
                    let mark = SliceMeta {
                        stamp,
                        count,
                        logged_ms,
                        peak_ms,
                        lead,
                        ..SliceMeta::default()
                    };
                    stored.push(Stored { tag, mark: end.push(mark, data.len()), data });
                }
            });
            take(batch_start, &stored);
        }
        self.places.clear();
        self.tags.clear();
        self.slices.clear();
        self.accepted = Extent::default();
    }

    /// A counting sort. Gives the places of the slices in order of tag, and where each tag's end.
    fn sort(&self) -> (Vec<u32>, Vec<usize>) {
        let mut cursors = vec![0; self.tags.len()];
        self.slices.iter().for_each(|slice| cursors[slice.tag_place as usize] += 1);
        cursors.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let mut order = vec![0; self.slices.len()];
        for (place, slice) in (0..).zip(&self.slices) {
            let cursor = &mut cursors[slice.tag_place as usize];
            order[*cursor] = place;
            *cursor += 1;
        }
        (order, cursors)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::super::{ClockReading, Proposal, ShardState};
    use super::*;
    use crate::{Answer, Append, Command, NodeId, Record, ShardId, WriterId};

    const HERE: ShardId = ShardId(1);
    const WRITERS: u64 = 3;

    type Outcome = (Vec<Result<Answer, Refusal>>, Vec<(Stamp, Tag, SliceMeta, Vec<u8>)>, u64);

    /// The answers, the slices and the state's digest, after proposals of `len` commands each.
    fn apply(commands: &[Command<&[u8]>], len: usize) -> Outcome {
        let (mut state, mut answers, mut slices) =
            (ShardState::new(HERE, &[NodeId(1)]), vec![], vec![]);
        for commands in commands.chunks(len).map(<[_]>::to_vec) {
            let (floor, ceiling, clock) = (Stamp::ZERO, Stamp::ZERO, ClockReading::default());
            let note = |batch_start, stored: &[Stored]| {
                assert!(
                    stored.iter().all(|it| it.tag == stored[0].tag && it.mark.stamp >= batch_start)
                );
                slices.extend(
                    stored.iter().map(|it| (it.mark.stamp, it.tag, it.mark, it.data.to_vec())),
                );
            };
            answers.extend(state.apply(Proposal { floor, ceiling, clock, commands }, note).0);
        }
        slices.sort_by_key(|&(stamp, tag, ..)| (stamp, tag));
        (answers, slices, super::super::digest::digest(&(&state.tags, state.counters), 0))
    }

    proptest! {
        #[test]
        fn appends_have_the_same_effect_in_one_batch_as_one_by_one(
            steps in vec((0..WRITERS, 1..5u64, btree_set(0..8u32, 1..4), 0..12u8), 1..40),
        ) {
            // The last tag cannot be written here.
            let tag = |index| Tag::local(ShardId(1 + index as u16 / 7), 100, index);
            let runs = Vec::from_iter(steps.iter().map(|(_, first, tags, kind)| {
                let mut run = Vec::new();
                let add = |record: Record, &index| record.with(tag(index), vec![*kind; *first as usize]);
                tags.iter().fold(Record::new(), add).pack_into(&mut run);
                run.extend((*kind == 0).then_some(9));
                run
            }));
            let fence = |id| Command::Fence { writer: WriterId(id), claim: 0, token: 1 };
            let mut commands = Vec::from_iter((0..WRITERS).map(fence));
            for (&(id, first, _, kind), run) in steps.iter().zip(&runs) {
                let (writer, after, run) = (WriterId(id), Stamp::ZERO, &run[..]);
                let append = Append { writer, instance: 1, token: 1, first, after, reserved: false, run, is_bound: false };
                commands.push(Command::Append(append));
                commands.extend((kind == 1).then(|| Command::Trim(vec![(tag(0), Stamp::MAX)])));
            }
            prop_assert_eq!(apply(&commands, commands.len()), apply(&commands, 1));
        }
    }
}
