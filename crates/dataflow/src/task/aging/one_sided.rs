//! The spells of age in which full disks took [only one input](tagline_metadata::ticker::ONE_SIDED) of the job.
//!
//! Aged timers give up on records of the other inputs, so they leave these spells out of the grace.

use std::ops::Range;

use tagline_log::Tag;
use tagline_state::Time;

use super::first_grace::SavedAges;

/// Beyond so many, the two that are closest become one. That only makes timers wait longer.
const MAX_SPELLS: usize = 64;

/// They are saved among the senders' ages, under the tag of the job's ticks and the highest numbers.
pub(super) struct OneSidedSpells {
    ticks: Tag,
    /// In order and apart.
    pub spells: Vec<Range<Time>>,
}

impl OneSidedSpells {
    pub fn load(ticks: Tag, saved: &SavedAges) -> Self {
        let mut ends = Vec::new();
        saved.for_each(|(tag, number), &age| {
            let place = (u32::MAX - number) as usize;
            ends.extend((tag == ticks && place < 2 * MAX_SPELLS).then_some((place, age)));
        });
        ends.sort_unstable();
        Self { ticks, spells: ends.as_chunks().0.iter().map(|[from, to]| from.1..to.1).collect() }
    }

    pub fn add(&mut self, new: Range<Time>, saved: &mut SavedAges) {
        let (before, spells) = (self.spells.len(), &mut self.spells);
        spells.insert(spells.partition_point(|it| it.start <= new.start), new);
        if spells.len() > MAX_SPELLS {
            let closest = (1..spells.len()).min_by_key(|&it| spells[it].start - spells[it - 1].end);
            closest.into_iter().for_each(|it| spells[it].start = spells[it - 1].start);
        }
        spells.dedup_by(|later, earlier| {
            let overlaps = later.start <= earlier.end;
            if overlaps {
                earlier.end = earlier.end.max(later.end);
            }
            overlaps
        });
        let mut ends = spells.iter().flat_map(|it| [it.start, it.end]);
        for place in 0..2 * before.max(spells.len()) as u32 {
            let key = (self.ticks, u32::MAX - place);
            match ends.next() {
                Some(age) if saved.get(&key).is_some_and(|it| *it == age) => {}
                Some(age) => saved.insert(&key, age),
                None => _ = saved.remove(&key),
            }
        }
    }
}
