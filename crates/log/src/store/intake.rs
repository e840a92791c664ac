//! Slices that have been indexed, on their way into their tags' tails.
//!
//! Finding a slice's tail and packing it there costs more than all else that a replica does with a
//! small slice. So the store's own thread only lists them. When there are many, a job packs them by
//! tag, and each tail then takes all of its own in one step. Whoever needs the tails sooner
//! [settles](Shards::settle) the list without waiting for the job, and the result is the same.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::item::Item;
use super::shard::Shards;
use super::tail::Sequel;
use crate::{ShardId, Tag};

/// If the job is so slow that this many lots are waiting, the store's thread does its work.
const MAX_LOTS: usize = 4;

type Lot = Vec<(ShardId, Tag, Item)>;

#[derive(Default)]
pub(super) struct Intake {
    /// What the job is packing, unless that was settled meanwhile.
    older: Option<Arc<Lot>>,
    newer: Lot,
    /// An empty list whose room is used again.
    spare: Lot,
    is_job_out: bool,
}

/// The job: one lot, and then its slices by tag. A tag's sequels are in order.
pub(super) struct Sorting {
    lot: Arc<Lot>,
    run_len: usize,
    sequels: Vec<(ShardId, Tag, Sequel)>,
}

impl Sorting {
    pub fn run(&mut self) {
        let mut latest = FxHashMap::<_, usize>::default();
        for &(shard, tag, item) in self.lot.iter() {
            let at = latest.entry((shard, tag)).or_insert(usize::MAX);
            if !self.sequels.get_mut(*at).is_some_and(|it| it.2.take(item, self.run_len)) {
                *at = self.sequels.len();
                self.sequels.push((shard, tag, Sequel::new(item)));
            }
        }
    }
}

impl Shards {
    /// Lists slices of shards that are present.
    pub fn take_in(
        &mut self,
        items: impl IntoIterator<Item = (ShardId, Tag, Item)>,
        lot_len: usize,
    ) {
        self.intake.newer.extend(items);
        if self.intake.newer.len() >= MAX_LOTS * lot_len {
            self.settle();
        }
    }

    pub fn poll_sorting(&mut self, lot_len: usize) -> Option<Sorting> {
        let intake = &mut self.intake;
        (!intake.is_job_out && intake.newer.len() >= lot_len).then(|| {
            let spare = std::mem::take(&mut intake.spare);
            let lot = Arc::new(std::mem::replace(&mut intake.newer, spare));
            (intake.older, intake.is_job_out) = (Some(lot.clone()), true);
            Sorting { lot, run_len: self.run_len, sequels: Vec::new() }
        })
    }

    pub fn handle_sorted(&mut self, Sorting { lot, run_len, sequels }: Sorting) {
        if self.intake.older.take().is_some() {
            for (shard, tag, sequel) in &sequels {
                let shard = self.present.get_mut(shard).expect("a shard settles before it goes");
                self.items += shard.tails.entry(*tag).or_default().index_all(sequel, run_len);
            }
        }
        self.intake.spare = Arc::into_inner(lot).unwrap_or_default();
        self.intake.spare.clear();
        self.intake.is_job_out = false;
    }

    /// Brings the tails up to date. It must come before their slices are looked at or trimmed.
    pub fn settle(&mut self) {
        let older = self.intake.older.take();
        let lots = older.as_deref().into_iter().chain([&self.intake.newer]);
        for items in lots.flat_map(|lot| lot.chunk_by(|a, b| a.0 == b.0)) {
            let shard = self.present.get_mut(&items[0].0).expect("a shard settles before it goes");
            for &(_, tag, item) in items {
                let is_new = shard.tails.entry(tag).or_default().index(item, self.run_len);
                self.items += u64::from(is_new);
            }
        }
        self.intake.newer.clear();
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::store::FileName;
    use crate::store::page::Place;
    use crate::{Mark, Stamp};

    const SHARD: ShardId = ShardId(1);

    fn shards() -> Shards {
        let mut shards = Shards { run_len: 4, ..Shards::default() };
        shards.admit(SHARD);
        shards
    }

    fn contents(mut shards: Shards) -> (u64, Vec<(Tag, Stamp, Vec<Item>)>) {
        shards.settle();
        let tails = shards.present[&SHARD].tails.iter().map(|(&tag, tail)| {
            let runs = Vec::from_iter(tail.runs_between(Stamp::ZERO, Stamp::MAX));
            assert!(runs.iter().all(|run| run.items().count() <= shards.run_len));
            (tag, tail.held, runs.iter().flat_map(|run| run.items()).collect())
        });
        let mut tails = Vec::from_iter(tails);
        tails.sort_by_key(|it| it.0);
        (shards.items, tails)
    }

    proptest! {
        #[test]
        fn tails_are_the_same_whether_or_not_a_job_sorted_their_slices_and_repeats(
            steps in prop::collection::vec((0..3u64, 0..6u64, 0..24u8), 0..200),
        ) {
            let (mut plain, mut helped, mut job) = (shards(), shards(), None::<Sorting>);
            for (nth, (tag, back, turn)) in (10..).zip(steps) {
                let mark = Mark { stamp: Stamp(nth - back), offset: nth, ..Mark::default() };
                let item = Item { mark, place: Place::at(FileName::Segment, 9 * nth, 5) };
                plain.take_in([(SHARD, Tag::from_bits(tag), item)], 1);
                helped.take_in([(SHARD, Tag::from_bits(tag), item)], 8);
                job = job.or_else(|| helped.poll_sorting(8));
                if turn == 0 {
                    helped.settle();
                } else if let Some(mut sorting) = job.take_if(|_| turn < 5) {
                    sorting.run();
                    helped.handle_sorted(sorting);
                }
            }
            prop_assert_eq!(contents(plain), contents(helped));
        }
    }
}
