//! Letting age pass in a rehearsal.

use std::time::Duration;

use tagline_metadata::ticker::Reading;
use tagline_state::encoding::{put, recall};

use super::Rehearsal;
use crate::task::Part;
use crate::watermark::millis;

impl Rehearsal {
    /// Makes every record that has been sent so much older. Nothing else does, so without this no
    /// [grace](crate::api::Job::grace) ever ends.
    ///
    /// It logs a tick, and does not run the job. State after a shuffle may need some seconds more.
    pub fn pass_age(&mut self, by: Duration) {
        let (tag, mut data) = (self.wiring.job.ticks(), Vec::new());
        let last = self.log.get(&tag).and_then(|tail| tail.slices.back());
        let before_ms = last.map_or(0, |tick| recall::<Reading>(&tick.data).passed_ms);
        let passed_ms = millis(Duration::from_millis(before_ms).saturating_add(by)) as u64;
        put(&mut data, &Reading { passed_ms, bound_ms: passed_ms });
        self.append(vec![Part { tag, count: 1, data: data.into() }]);
    }
}
