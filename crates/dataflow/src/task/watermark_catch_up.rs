//! Watermarks that a [steady](crate::api::Source::steady) source has held back, once its partition is quiet.
//!
//! A task learns of the shard's steady time only from records. When none come, it lets the watermark
//! rise at the speed of real time, up to where it would be without the cap. The steady time runs about
//! that fast at least, so this lets no leap of the clocks through.
//!
//! Any source's watermark is also held back while a slice has a [hold](tagline_log::ClockLead::hold_s). Only the log
//! can say when that ends, so such a watermark follows the ticks of its shard instead.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::{ShardId, Slice, Tag};
use tagline_state::Time;

use super::Task;
use super::clock_jump::steady;
use super::inputs::{Input, InputPosition};
use crate::graph::InputGroup;
use crate::message::hold;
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
    /// The shards on which a slice has had a hold, and no tick has ended that.
    holding: BTreeSet<ShardId>,
}

impl CatchUp {
    pub fn is_holding(&self, shard: ShardId) -> bool {
        self.holding.contains(&shard)
    }

    #[inline]
    pub fn note_hold(&mut self, slice: &Slice) {
        if slice.mark.lead.hold_s() > 0 {
            self.holding.insert(slice.shard);
        }
    }
}

/// The logged time of a tick, less its hold.
pub(super) fn held_time(tick: &Slice) -> Time {
    (tick.mark.logged_ms as Time).saturating_sub(hold(&tick.mark))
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
    /// Lets the watermarks that a hold has kept back rise as far as a record in the place of this tick could take them.
    pub(super) fn follow_hold(&mut self, feed: InputGroup, tick: &Slice) {
        self.catch_up.note_hold(tick);
        if self.catch_up.holding.is_empty() {
            return;
        }
        let time = steady(&tick.mark).min(held_time(tick));
        for held in self.lanes.held_back_watermarks(&self.inputs) {
            if held.feed == feed
                && self.catch_up.is_holding(held.shard)
                && tick.mark.stamp > held.reached.stamp
                && self.inputs.is_from_home(held.tag, feed, tick)
            {
                let lateness = self.lanes[held.lane].graph.inlets[held.inlet].lateness;
                self.lanes.lift(held, |_| time.saturating_sub(lateness), &mut self.inputs);
            }
        }
        if hold(&tick.mark) == 0 {
            self.catch_up.holding.remove(&tick.shard);
        }
    }

    /// Tells it the time, about once a second, and says whether it needs a turn for that.
    pub fn pass_time(&mut self, now: Duration) -> bool {
        let last_look = self.catch_up.last_look.replace(now).unwrap_or(now);
        let elapsed = now.saturating_sub(last_look).min(MAX_GAP);
        self.hold_tracker.pass_time(now);
        self.asked_tables.forget_idle(now);
        self.searcher.tidy(&self.changelog);
        // While the log does not answer, a partition only seems quiet.
        let end = std::mem::replace(&mut self.catch_up.changelog_end, self.markers.end());
        let may_rise = self.markers.is_saved_to(end) && !self.step.is_deferring();
        let (before, mut has_risen) = (std::mem::take(&mut self.catch_up.offsets), false);
        for held in self.lanes.held_back_watermarks(&self.inputs) {
            let HeldBack { tag, feed, reached, .. } = held;
            self.catch_up.offsets.insert(tag, reached.offset);
            let is_quiet = before.get(&tag) == Some(&reached.offset)
                && self.inputs.queues[&feed].iter().all(|slice| slice.tag != tag);
            if may_rise && is_quiet && !self.catch_up.is_holding(held.shard) {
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
