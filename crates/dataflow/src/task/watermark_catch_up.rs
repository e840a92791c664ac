//! Watermarks that a [steady](crate::api::Source::steady) source has held back, once its partition is quiet.
//!
//! A task learns of the shard's steady time only from records. When none come, it lets the watermark
//! rise at the speed of real time, up to where it would be without the cap. The steady time runs about
//! that fast at least, so this lets no leap of the clocks through.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::Tag;

use super::Task;
use super::inputs::{Input, InputPosition};
use crate::watermark::millis;

/// After a longer gap between two looks at the clock, the worker was paused or its clock has jumped.
pub(super) const MAX_GAP: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct CatchUp {
    last_look: Option<Duration>,
    /// The end of the changelog at that look.
    changelog_end: u64,
    /// How far each partition whose watermark was held back had been processed then.
    offsets: BTreeMap<Tag, u64>,
}

impl Task {
    /// Tells it the time, about once a second, and says whether it needs a turn for that.
    pub fn pass_time(&mut self, now: Duration) -> bool {
        let last_look = self.catch_up.last_look.replace(now).unwrap_or(now);
        let elapsed = now.saturating_sub(last_look).min(MAX_GAP);
        self.pinning.pass_time(now);
        // While the log does not answer, a partition only seems quiet.
        let end = std::mem::replace(&mut self.catch_up.changelog_end, self.markers.end());
        let may_rise = self.markers.is_saved_to(end) && !self.step.is_deferring();
        let (before, mut has_risen) = (std::mem::take(&mut self.catch_up.offsets), false);
        for (&tag, &(feed, input)) in &self.inputs.roles {
            let Input::Source { lane, inlet } = input else { continue };
            let lane = &mut self.lanes[lane];
            let inlet = &lane.graph.inlets[inlet];
            let Some(uncapped) = inlet.held_back_from() else { continue };
            let Some((reached, shard)) = self.inputs.furthest(tag) else { continue };
            self.catch_up.offsets.insert(tag, reached.offset);
            let is_quiet = before.get(&tag) == Some(&reached.offset)
                && self.inputs.queues[&feed].iter().all(|slice| slice.tag != tag);
            if may_rise && is_quiet {
                inlet.clock.raise(inlet.clock.get().saturating_add(millis(elapsed)).min(uncapped));
                let (watermark, uncapped) = (Some(inlet.clock.get()), inlet.held_back_from());
                let reached = InputPosition { watermark, uncapped, ..reached };
                self.inputs.reached.insert(&(tag, shard), reached);
                (lane.wake, has_risen) = (Some(Duration::ZERO), true);
            }
        }
        has_risen
    }
}
