//! Waiting to see whether a leap of the clocks was an outage or an error.
//!
//! After an outage a plain source's watermark must leap, or timers would fire between other events than
//! they would have. After wrong clocks it must not, or later events would be late. The log is the same for
//! both until the clocks are put right. So at the first record that would carry a watermark over a leap, its
//! feed stops and reads on for the slices' marks alone. Once they show that the clocks have gone back, or
//! have stayed for a while, the feed is read again from where it stopped.
//!
//! The feed may be quiet, so a wait that runs out ends with a question to the shard.
//!
//! A source that is [steady until then](crate::api::Source::steady_until_believed) stops no feed. Only its
//! watermark waits for the answer to that question.
//!
//! Nothing here is saved. A successor finds the same marks, or waits again.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::time::Duration;

use tagline_batch::{Batch, Unpacker};
use tagline_log::{Position, ShardClocks, ShardId, Slice, SliceMeta, Stamp};
use tagline_state::Time;

use super::inputs::Input;
use super::{Task, TaskError};
use crate::graph::InputGroup;
use crate::graph::OperatorContext;
use crate::message::{CLOCK_JITTER_MS, Message, WatermarkCap};
use crate::task::inputs::Inputs;
use crate::task::lanes::Lanes;
use crate::watermark::millis;

/// Clocks that keep their lead for this long are believed.
const PROBATION: Duration = Duration::from_secs(30);
/// The same where no record waits. It leaves time for the results to be out within [`PROBATION`].
const PROVISIONAL: Duration = Duration::from_secs(25);
/// The least time that a feed is given to deliver the marks that follow.
const MIN_WAIT: Duration = Duration::from_secs(1);
/// Well above the rounding of a mark's leads, and no more than the least leap.
const TOLERANCE_MS: Time = 20_000;

#[derive(Default)]
pub(super) struct ClockJumpCheck {
    trials: BTreeMap<InputGroup, HeldSlice>,
    /// On each shard, a slice that has gone on while its watermark waits.
    provisional: BTreeMap<ShardId, HeldSlice>,
    /// The [level] of the last leap that was believed on each shard.
    believed: BTreeMap<ShardId, Time>,
    /// The records of each shard's last leap that was taken back.
    disproved: BTreeMap<ShardId, Range<Stamp>>,
    /// The level of each shard's last leap and when it was first seen, so that shards share one wait.
    sighted: BTreeMap<ShardId, (Time, Duration)>,
}

/// A slice that waits.
struct HeldSlice {
    shard: ShardId,
    mark: SliceMeta,
    wait: Wait,
}

#[derive(Clone, Copy)]
enum Wait {
    /// For later slices, until this time.
    Until(Duration),
    /// For the shard's answer.
    ForAnswer,
}

impl HeldSlice {
    fn is_asking(&self) -> bool {
        matches!(self.wait, Wait::ForAnswer)
    }

    /// The end of the records whose leap a shard's answer takes back, if it does.
    fn disproved_until(&self, clocks: Option<ShardClocks>) -> Option<Stamp> {
        let clocks =
            clocks.filter(|it| (it.wall_ms as Time) < wall(&self.mark) - CLOCK_JITTER_MS)?;
        Some(clocks.last_stamp.max(self.mark.stamp).plus(1))
    }

    fn position(&self) -> Position {
        Position { stamp: self.mark.stamp, shard: self.shard }
    }
}

pub(super) fn steady(mark: &SliceMeta) -> Time {
    (mark.logged_ms as Time).saturating_sub(1000 * Time::from(mark.lead.logged_s()))
}

/// What the nodes' clocks showed, or the steady time if that is later.
fn wall(mark: &SliceMeta) -> Time {
    steady(mark).saturating_add(1000 * Time::from(mark.lead.wall_ahead_s()))
}

/// Stays the same while the steady time catches up with one leap at double speed, and rises with the next.
fn level(mark: &SliceMeta) -> Time {
    wall(mark) - steady(mark) / 2
}

/// Whether the clocks made another leap between two slices.
fn has_leapt_again(earlier: &SliceMeta, later: &SliceMeta) -> bool {
    level(later) > level(earlier) + TOLERANCE_MS
}

/// Whether the clocks were put back between two slices.
fn has_gone_back(earlier: &SliceMeta, later: &SliceMeta) -> bool {
    // The steady time hides how far they fell. The logged time stays where they had been.
    let behind = |mark: &SliceMeta| (mark.logged_ms as Time - wall(mark)).max(0);
    (wall(earlier) - wall(later)).max(behind(later) - behind(earlier)) > CLOCK_JITTER_MS
}

impl ClockJumpCheck {
    /// Whether the clocks by which this slice was logged are known to have been ahead.
    pub fn is_disproved(&self, slice: &Slice) -> bool {
        self.disproved.get(&slice.shard).is_some_and(|it| it.contains(&slice.mark.stamp))
    }

    /// When a shard will be asked about a leap, if no further slice comes.
    pub fn deadline(&self) -> Option<Duration> {
        let deadline = |trial: &HeldSlice| match trial.wait {
            Wait::Until(deadline) => Some(deadline),
            Wait::ForAnswer => None,
        };
        self.trials.values().chain(self.provisional.values()).filter_map(deadline).min()
    }

    /// Whether this slice was logged after a leap that has lasted.
    pub fn is_believed(&self, slice: &Slice) -> bool {
        let covers = |believed: &Time| level(&slice.mark) <= believed + TOLERANCE_MS;
        slice.mark.lead.wall_ahead_s() > 0 && self.believed.get(&slice.shard).is_some_and(covers)
    }

    fn is_in_doubt(&self, slice: &Slice) -> bool {
        slice.mark.lead.wall_ahead_s() > 0 && !self.is_believed(slice) && !self.is_disproved(slice)
    }

    /// Gives the time at which the leap in this slice was first seen.
    fn sight(&mut self, slice: &Slice, now: Duration) -> Duration {
        let new = (level(&slice.mark), now);
        let known = self.sighted.entry(slice.shard).or_insert(new);
        if new.0 > known.0 + TOLERANCE_MS {
            *known = new;
        }
        known.1
    }

    /// Ends the feed's trial if this later slice decides it, and says whether it did.
    fn hear(&mut self, feed: InputGroup, slice: &Slice, now: Duration) -> bool {
        if self.is_in_doubt(slice) {
            self.sight(slice, now);
        }
        let trial = self.trials.get(&feed).expect("the feed waits");
        if slice.shard != trial.shard || slice.mark.stamp <= trial.mark.stamp {
            return false;
        }
        // A further leap is no time that has passed. The steady time has then run at double speed.
        let gain = match has_leapt_again(&trial.mark, &slice.mark) {
            true => (steady(&slice.mark) - steady(&trial.mark)) / 2,
            false => wall(&slice.mark) - wall(&trial.mark),
        };
        if has_gone_back(&trial.mark, &slice.mark) {
            self.disprove(feed, slice.mark.stamp);
        } else if gain >= millis(PROBATION) || slice.mark.lead.wall_ahead_s() == 0 {
            self.believe(feed);
        }
        !self.trials.contains_key(&feed)
    }

    /// Takes back the leap of the records from the one that waits up to `end`.
    fn disprove(&mut self, feed: InputGroup, end: Stamp) {
        let trial = self.trials.remove(&feed).expect("the feed waits");
        self.note_disproved(trial, end);
    }

    fn note_disproved(&mut self, HeldSlice { shard, mark, .. }: HeldSlice, end: Stamp) {
        self.sighted.remove(&shard);
        self.disproved.insert(shard, mark.stamp..end);
    }

    fn believe(&mut self, feed: InputGroup) {
        let trial = self.trials.remove(&feed).expect("the feed waits");
        self.note_believed(trial);
    }

    fn note_believed(&mut self, HeldSlice { shard, mark, .. }: HeldSlice) {
        let believed = self.believed.entry(shard).or_insert(Time::MIN);
        *believed = level(&mark).max(*believed);
    }

    /// Starts the wait of a provisional watermark, if this slice, which is in doubt, has one.
    fn watch_provisional(
        &mut self,
        slice: &Slice,
        lanes: &Lanes,
        inputs: &Inputs,
        step: &OperatorContext,
    ) {
        let is_provisional = matches!(
            inputs.roles.get(&slice.tag),
            Some(&(_, Input::Source { lane, inlet })) if lanes[lane].graph.inlets[inlet].is_provisional
        );
        // A quiet partition that follows the log's clock waits for the same answer.
        let mut inlets = lanes.iter().flat_map(|lane| &lane.graph.inlets);
        if is_provisional || inlets.any(|it| it.is_timed_by_log && it.clock.is_awaited()) {
            let wait = Wait::Until(self.sight(slice, step.now) + PROVISIONAL);
            let (shard, mark) = (slice.shard, slice.mark);
            self.provisional.entry(shard).or_insert(HeldSlice { shard, mark, wait });
        }
    }

    /// Ends that wait if this later slice shows that the clocks have not kept to the leap. Another one has a wait of its own.
    fn review_provisional(&mut self, slice: &Slice) {
        let Entry::Occupied(trial) = self.provisional.entry(slice.shard) else { return };
        let first = trial.get().mark;
        if slice.mark.stamp > first.stamp && has_gone_back(&first, &slice.mark) {
            let trial = trial.remove();
            self.note_disproved(trial, slice.mark.stamp);
        } else if slice.mark.lead.wall_ahead_s() > 0 && has_leapt_again(&first, &slice.mark) {
            trial.remove();
        }
    }

    /// Ends that wait with the shard's answer.
    fn decide_provisional(
        &mut self,
        trial: HeldSlice,
        clocks: Option<ShardClocks>,
        is_holding: bool,
        lanes: &mut Lanes,
        inputs: &mut Inputs,
    ) {
        if let Some(end) = trial.disproved_until(clocks) {
            return self.note_disproved(trial, end);
        }
        let wall_ms = clocks.map_or(wall(&trial.mark), |it| it.wall_ms as Time);
        if !is_holding {
            let limit = wall_ms.saturating_add(TOLERANCE_MS);
            lanes.lift_provisional_watermarks(trial.shard, limit, inputs);
        }
        self.note_believed(trial);
    }

    /// Has the shard asked about each leap that no slice has decided in time.
    pub(super) fn end_overdue_waits(&mut self, inputs: &Inputs, step: &OperatorContext) {
        for trial in self.provisional.values_mut() {
            if matches!(trial.wait, Wait::Until(deadline) if deadline <= step.now) {
                trial.wait = Wait::ForAnswer;
            }
        }
        for (feed, trial) in &mut self.trials {
            if matches!(trial.wait, Wait::Until(deadline) if deadline <= step.now)
                && inputs.queues.get(feed).is_none_or(|queue| queue.is_empty())
            {
                trial.wait = Wait::ForAnswer;
            }
        }
    }
}

impl Lanes {
    /// Whether a new record of the slice takes a watermark that results wait for beyond the steady time, or
    /// may do so once the task has its schema.
    fn would_leap(
        &mut self,
        slice: &Slice,
        inputs: &Inputs,
        step: &mut OperatorContext,
        unpacker: &mut Unpacker,
    ) -> Result<bool, TaskError> {
        let Some(&(_, Input::Source { lane, inlet })) = inputs.roles.get(&slice.tag) else {
            return Ok(false);
        };
        let inlet = &mut self[lane].graph.inlets[inlet];
        if !(inlet.has_probation && inlet.clock.is_awaited()) {
            return Ok(false);
        }
        step.origin = None;
        let (mark, partition) = (slice.mark, slice.tag.index());
        let start = inputs.furthest(slice.tag).map_or(mark.offset, |it| it.0.offset);
        for record in unpacker.records(Batch::parse(&slice.data)?)? {
            let (record, logged) = (record?, mark.logged_ms as Time);
            let (offset, headers) = (mark.offset + u64::from(record.index), record.headers());
            if offset < start {
                continue;
            }
            let message = Message {
                key: record.key,
                value: record.value,
                headers,
                partition,
                offset,
                logged,
            };
            let believed =
                inlet.intake.peek(step, &message, WatermarkCap::new(&mark, record.timestamp_ms));
            let capped =
                inlet.intake.peek(step, &message, WatermarkCap::new(&mark, 0).disproved(true));
            if believed > capped.max(Some(inlet.clock.get())) || step.awaits_schema() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Task {
    /// Says whether the slice at the front of a feed has to wait, or is behind one that does. It is
    /// then dropped, and will be offered again, unless it only waits for a schema.
    pub(super) fn waits_for_clocks(
        &mut self,
        feed: InputGroup,
        slice: &Slice,
        unpacker: &mut Unpacker,
    ) -> Result<bool, TaskError> {
        let now = self.step.now;
        self.clock_jump_check.review_provisional(slice);
        if self.clock_jump_check.trials.contains_key(&feed) {
            if self.clock_jump_check.hear(feed, slice, now) {
                self.inputs.rewind();
            }
            return Ok(true);
        }
        if !self.clock_jump_check.is_in_doubt(slice) {
            return Ok(false);
        } else if !self.lanes.would_leap(slice, &self.inputs, &mut self.step, unpacker)? {
            self.clock_jump_check.watch_provisional(slice, &self.lanes, &self.inputs, &self.step);
            return Ok(false);
        } else if self.step.awaits_schema() {
            return Ok(true);
        }
        let deadline = (self.clock_jump_check.sight(slice, now) + PROBATION).max(now + MIN_WAIT);
        let (task, shard, mark) = (self.planned.id, slice.shard, slice.mark);
        tracing::info!(?task, %shard, "the clocks have leapt; waiting to see whether they stay");
        let trial = HeldSlice { shard, mark, wait: Wait::Until(deadline) };
        self.clock_jump_check.trials.insert(feed, trial);
        Ok(true)
    }

    /// A slice that waits until the task [hears of the clocks](Task::hear_of_clocks) of its shard.
    pub fn clock_question(&self) -> Option<Position> {
        let ClockJumpCheck { trials, provisional, .. } = &self.clock_jump_check;
        trials
            .values()
            .chain(provisional.values())
            .find(|it| it.is_asking())
            .map(HeldSlice::position)
    }

    /// Takes a shard's answer, if it gave one. The leap is believed unless the clocks have gone back.
    pub fn hear_of_clocks(&mut self, question: Position, clocks: Option<ShardClocks>) {
        let is_answered = |trial: &HeldSlice| trial.position() == question && trial.is_asking();
        if let Entry::Occupied(trial) = self.clock_jump_check.provisional.entry(question.shard)
            && is_answered(trial.get())
        {
            let trial = trial.remove();
            self.clock_jump_check.decide_provisional(
                trial,
                clocks,
                self.catch_up.is_holding(question.shard),
                &mut self.lanes,
                &mut self.inputs,
            );
        }
        let Some((&feed, trial)) = self.clock_jump_check.trials.iter().find(|it| is_answered(it.1))
        else {
            return;
        };
        match trial.disproved_until(clocks) {
            Some(end) => self.clock_jump_check.disprove(feed, end),
            None => self.clock_jump_check.believe(feed),
        }
        self.inputs.rewind();
    }
}

#[cfg(test)]
mod tests {
    use tagline_log::ClockLead;

    use super::*;

    /// The mark of a slice that is logged `after_s` into a step, which is undone just then or else stays.
    fn mark(step_s: u32, after_s: u32, is_undone: bool) -> SliceMeta {
        let logged_s = step_s.saturating_sub(after_s);
        let lead = ClockLead::new(logged_s, if is_undone { 0 } else { logged_s as i32 });
        SliceMeta {
            logged_ms: 1000 * u64::from(9000 + step_s + after_s),
            lead,
            ..SliceMeta::default()
        }
    }

    #[test]
    fn a_step_that_is_undone_does_not_pass_for_one_that_the_steady_time_has_caught_up_with() {
        for (step_s, after_s) in [(25, 3), (35, 10), (59, 22), (300, 10)] {
            let first = mark(step_s, 0, false);
            assert!(has_gone_back(&first, &mark(step_s, after_s, true)), "{step_s} s");
            assert!((0..400).all(|it| !has_gone_back(&first, &mark(step_s, it, false))));
        }
    }
}
