//! Watermarks that a [steady](crate::api::Source::steady) source has held back, once its partition is quiet.
//!
//! A task learns of the shard's steady time only from records. When none come, it lets the watermark
//! rise at the speed of real time, up to where it would be without the cap. The steady time runs about
//! that fast at least, so this lets no leap of the clocks through.

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_log::{ShardId, Tag};
use tagline_state::Time;

use super::Task;
use super::inputs::{Input, InputPosition};
use crate::graph::InputGroup;
use crate::task::inputs::Inputs;
use crate::task::lanes::Lanes;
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

/// A partition whose watermark is held back.
#[derive(Clone, Copy)]
struct HeldBack {
    tag: Tag,
    shard: ShardId,
    feed: InputGroup,
    lane: usize,
    inlet: usize,
    reached: InputPosition,
    uncapped: Time,
}

impl Lanes {
    /// Lets the watermarks that waited for a shard's leap to be believed follow it, as far as `limit`.
    pub(super) fn lift_provisional_watermarks(
        &mut self,
        shard: ShardId,
        limit: Time,
        inputs: &mut Inputs,
    ) {
        for held in self.held_back_watermarks(inputs) {
            if held.shard == shard && self[held.lane].graph.inlets[held.inlet].is_provisional {
                self.lift(held, |_| limit, inputs);
            }
        }
    }

    fn held_back_watermarks(&self, inputs: &Inputs) -> Vec<HeldBack> {
        let held_back = |(&tag, &(feed, input)): (&Tag, &(InputGroup, Input))| {
            let Input::Source { lane, inlet } = input else { return None };
            let uncapped = self[lane].graph.inlets[inlet].held_back_from()?;
            let (reached, shard) = inputs.furthest(tag)?;
            Some(HeldBack { tag, shard, feed, lane, inlet, reached, uncapped })
        };
        inputs.roles.iter().filter_map(held_back).collect()
    }

    /// Raises a watermark that is held back to what `to` makes of it, or to where it would be without its cap.
    fn lift(&mut self, held: HeldBack, to: impl FnOnce(Time) -> Time, inputs: &mut Inputs) {
        let lane = &mut self[held.lane];
        let inlet = &lane.graph.inlets[held.inlet];
        inlet.clock.raise(to(inlet.clock.get()).min(held.uncapped));
        let (watermark, uncapped) = (Some(inlet.clock.get()), inlet.held_back_from());
        let reached = InputPosition { watermark, uncapped, ..held.reached };
        inputs.reached.insert(&(held.tag, held.shard), reached);
        lane.wake = Some(Duration::ZERO);
    }
}

impl Task {
    /// Tells it the time, about once a second, and says whether it needs a turn for that.
    pub fn pass_time(&mut self, now: Duration) -> bool {
        let last_look = self.catch_up.last_look.replace(now).unwrap_or(now);
        let elapsed = now.saturating_sub(last_look).min(MAX_GAP);
        self.hold_tracker.pass_time(now);
        self.asked_tables.forget_idle(now);
        // While the log does not answer, a partition only seems quiet.
        let end = std::mem::replace(&mut self.catch_up.changelog_end, self.markers.end());
        let may_rise = self.markers.is_saved_to(end) && !self.step.is_deferring();
        let (before, mut has_risen) = (std::mem::take(&mut self.catch_up.offsets), false);
        for held in self.lanes.held_back_watermarks(&self.inputs) {
            let HeldBack { tag, feed, reached, .. } = held;
            self.catch_up.offsets.insert(tag, reached.offset);
            let is_quiet = before.get(&tag) == Some(&reached.offset)
                && self.inputs.queues[&feed].iter().all(|slice| slice.tag != tag);
            if may_rise && is_quiet {
                self.lanes.lift(
                    held,
                    |watermark| watermark.saturating_add(millis(elapsed)),
                    &mut self.inputs,
                );
                has_risen = true;
            }
        }
        has_risen
    }
}
