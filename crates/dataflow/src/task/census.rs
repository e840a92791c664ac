//! The least of the watermarks that a [sorter](super::sorter)'s waiting events have.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use tagline_state::Time;

/// A [`Census`] moves no more counts than this to make room for one.
const MAX_MOVED_COUNTS: usize = 64;

/// How many waiting events have each watermark. Nearly all come with one of the latest, and leave with the least.
#[derive(Default)]
pub(super) struct Census {
    /// In order. The counts at both ends are not zero.
    queue: VecDeque<(Time, usize)>,
    /// The watermarks that would have had to be inserted far from the end of that.
    stragglers: BTreeMap<Time, usize>,
    least: Option<Time>,
}

impl Census {
    pub fn least(&self) -> Option<Time> {
        self.least
    }

    /// Where the queue has the watermark, or where it would go.
    #[inline]
    fn search(&self, watermark: Time) -> Result<usize, usize> {
        let Some(&(last, _)) = self.queue.back().filter(|it| it.0 >= watermark) else {
            return Err(self.queue.len());
        };
        // That is the place if no millisecond is left out.
        let guess = (self.queue.len() - 1).saturating_sub(last.abs_diff(watermark) as usize);
        match self.queue[guess].0 == watermark {
            true => Ok(guess),
            false => self.queue.binary_search_by_key(&watermark, |it| it.0),
        }
    }

    #[inline]
    pub fn add(&mut self, watermark: Time) {
        match self.search(watermark) {
            Ok(at) => self.queue[at].1 += 1,
            Err(at) if self.queue.len() - at <= MAX_MOVED_COUNTS => {
                self.queue.insert(at, (watermark, 1))
            }
            Err(_) => *self.stragglers.entry(watermark).or_default() += 1,
        }
        self.least = Some(self.least.map_or(watermark, |least| least.min(watermark)));
    }

    #[inline]
    pub fn remove(&mut self, watermark: Time) {
        let is_first = self.queue.front().is_some_and(|it| it.0 == watermark);
        let place = if is_first { Some(0) } else { self.search(watermark).ok() };
        if let Some(count) = place.map(|at| &mut self.queue[at].1).filter(|it| **it > 0) {
            *count -= 1;
            if *count > 0 {
                return;
            }
            while self.queue.pop_front_if(|it| it.1 == 0).is_some() {}
            while self.queue.pop_back_if(|it| it.1 == 0).is_some() {}
        } else if let Entry::Occupied(mut count) = self.stragglers.entry(watermark) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
        let first = self.queue.front().map(|it| it.0);
        self.least = first.into_iter().chain(self.stragglers.keys().next().copied()).min();
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_census_knows_the_least_in_whatever_order_watermarks_come_and_go() {
        let (mut rng, mut census, mut all) =
            (SmallRng::seed_from_u64(1), Census::default(), Vec::new());
        for now in 0..20_000 {
            if all.is_empty() || rng.random_bool(if now % 4_000 < 2_000 { 0.7 } else { 0.3 }) {
                let most_behind = [3, 1_000][rng.random_range(0..2)];
                let watermark = now / 2 - rng.random_range(0..most_behind);
                census.add(watermark);
                all.insert(all.partition_point(|&it| it < watermark), watermark);
            } else {
                census.remove(all.remove(if rng.random() {
                    0
                } else {
                    rng.random_range(0..all.len())
                }));
            }
            assert_eq!(census.least(), all.first().copied());
        }
    }
}
