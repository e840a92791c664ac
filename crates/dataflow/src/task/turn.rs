//! A turn: a fraction of a millisecond of one task's work, after which others get theirs.

use std::collections::VecDeque;
use std::time::Duration;

use tagline_batch::Unpacker;
use tagline_log::Slice;
use tagline_state::Time;

use super::inputs::{Input, InputPosition};
use super::operator_chain::settle;
use super::sources::SourceSlice;
use super::{Origin, Task, TaskError};
use crate::graph::{InputGroup, position_of};
use crate::task::operator_chain::keep_received_clocks;

/// The events of each feed that one turn takes, and the least that it does for event time.
pub(super) const TURN_FUEL: usize = 512;
/// What a feed gets while event time has work left over, which thus cannot pile up without bound.
const RATIONED_FUEL: usize = 32;
/// Going on with a batch means unpacking it again, so it is not cut into more turns than this.
const BATCH_TURNS: usize = 4;

impl Task {
    /// Processes some of what it was offered, then some of what event time has made due.
    pub fn turn(&mut self, now: Duration, unpacker: &mut Unpacker) -> Result<(), TaskError> {
        let last_turn = std::mem::replace(&mut self.step.now, now);
        self.step.changelog_end = self.markers.end();
        if self.handover.is_under_way() && !self.handover_turn(now)? {
            return Ok(());
        }
        self.require_state_to_move();
        self.build_indexes(now);
        // Paced work that has only just fallen due is not left over.
        let is_behind =
            self.lanes.iter().any(|lane| lane.wake.is_some_and(|wake| wake <= last_turn));
        let (mut events, mut served) = (0, None);
        // A turn that finds events deferred takes no others, so that a commit can follow it.
        let takes_input = !self.step.is_deferring();
        let earlier_items = self.step.outbox.items();
        // Deferred events wait for every fetch, so more fetches pay only if many round trips would follow anyway.
        if takes_input || self.may_wait_long() {
            self.scout(unpacker);
        }
        // Those that the scout, a question or another task came upon are not this turn's.
        tagline_state::take_wide_bytes();
        self.start_wave();
        self.run_deferred();
        let is_closing = self.is_finishing_to_close();
        while let Some(feed) = self.inputs.feed_after(served).filter(|_| takes_input && !is_closing)
        {
            served = Some(feed);
            self.step.fuel = if is_behind { RATIONED_FUEL } else { TURN_FUEL };
            let (mut position, mut portions) = (Time::MIN, self.first_portion());
            while (self.step.fuel > 0 || !is_behind && self.refuel(&mut portions))
                && !self.is_blocked()
                && !self.step.awaits_schema()
            {
                let queue = self.inputs.queues.get_mut(&feed);
                let queue = queue.filter(|queue| !self.scout.holds_back(feed, queue));
                let Some(slice) = queue.and_then(VecDeque::pop_front) else { break };
                if self.handover.has_ended_for(&slice, &self.inputs) {
                    continue;
                }
                if self.reads_only_tables() && self.passes_over(&slice)? {
                    (position, self.step.fuel) =
                        (position_of(slice.mark.stamp), self.step.fuel - 1);
                    continue;
                }
                self.step.schemas.enter(feed);
                if self.waits_for_clocks(feed, &slice, unpacker)? {
                    if self.step.awaits_schema() {
                        self.inputs.queues.entry(feed).or_default().push_front(slice);
                    }
                    self.step.fuel -= 1;
                    continue;
                }
                position = position_of(slice.mark.stamp);
                self.step.read_to = self.step.read_to.max(position);
                let (done, is_finished) = self.consume(feed, &slice, unpacker)?;
                (events, self.step.fuel) = (events + done, self.step.fuel.saturating_sub(done + 1));
                if !is_finished {
                    self.inputs.queues.entry(feed).or_default().push_front(slice);
                }
            }
            self.lanes.raise_frontiers(
                feed,
                position,
                &self.inputs,
                &self.handover,
                &mut self.step,
            );
            if !self.reads_only_tables() {
                self.positions.iter_mut().for_each(|it| it.note_read(feed, position));
            }
        }
        self.step.origin = None;
        self.outputs += self.step.outbox.items() - earlier_items;
        self.clock_jump_check.end_overdue_waits(&self.inputs, &self.step);
        // If the events have filled a marker with state, it goes out before timers add to it.
        self.step.outbox.state_bytes = self.changelog.pending_bytes();
        // Event time gets more fuel than the events took, so it catches up with what they set.
        self.step.fuel = TURN_FUEL + 4 * events;
        // A chore could change an entry that is yet to be moved.
        let does_chores = !self.is_moving_state();
        let step = &mut self.step;
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            lane.wake.take_if(|_| lane.stage < self.handover.ended_stages);
            if lane.wake.is_none_or(|wake| wake > now) {
                continue;
            }
            step.wake = None;
            lane.enter(index, step);
            if takes_input {
                lane.show_source_clocks(step);
                lane.release_sorted(step)?;
            } else if !lane.sorters.is_empty() {
                step.wake_at(now);
            }
            if takes_input || !step.is_deferring() {
                while settle(&lane.graph, step) && does_chores && lane.do_chore(step) {}
            }
            lane.end_turn(step);
            (lane.wake, step.may_have_due) = (step.wake.take(), true);
        }
        self.commit_policy.is_forced |= is_closing;
        self.advance_forwarding();
        self.aging.follow_senders(&mut self.lanes, &mut self.commit_policy, &self.step);
        self.advance_positions();
        keep_received_clocks(&self.lanes, &mut self.received);
        self.watermark_senders.iter_mut().for_each(|it| it.read_clock(now));
        self.step.outbox.state_bytes = self.changelog.pending_bytes();
        self.end_wave(!takes_input);
        self.is_catching_up = self.indexing_due.is_some() && self.has_ready_input();
        Ok(())
    }

    /// When it next has work for a turn, if it is offered nothing more.
    pub(super) fn turn_due(&self) -> Option<Duration> {
        if self.handover.is_under_way() {
            let due = self.handover_due();
            if due.is_some() || self.handover.is_paused() {
                return due;
            }
        }
        match (self.is_blocked() || self.step.is_deferring(), self.has_ready_input()) {
            (true, _) => None,
            (false, true) => Some(Duration::ZERO),
            (false, false) => {
                let wakes = self.lanes.iter().filter_map(|lane| lane.wake);
                wakes.chain(self.clock_jump_check.deadline()).chain(self.indexing_due).min()
            }
        }
    }

    /// Whether a turn could take or scout any of what it was offered.
    fn has_ready_input(&self) -> bool {
        let is_ready = |(&feed, queue): (_, &VecDeque<_>)| {
            !queue.is_empty() && !self.scout.is_holding_back(feed, queue)
                || self.scout.has_work(feed, queue)
        };
        self.inputs.queues.iter().any(is_ready) && !self.step.awaits_schema()
    }

    /// Whether markers have to go out before it does any more.
    pub(super) fn is_blocked(&self) -> bool {
        self.step.outbox.is_full() || self.markers.has_queued() || self.commit_policy.is_forced
    }

    /// Processes the part of a slice that is new, or a start of that. Gives how many events that was,
    /// and whether it came to the end.
    fn consume(
        &mut self,
        feed: InputGroup,
        slice: &Slice,
        unpacker: &mut Unpacker,
    ) -> Result<(usize, bool), TaskError> {
        let (tag, shard, mark) = (slice.tag, slice.shard, slice.mark);
        if tag.is_ticks() {
            return Ok((0, self.take_tick(feed, slice)?));
        } else if tag.is_announcements() {
            return Ok((0, self.take_announcement(slice, unpacker)?));
        }
        let (_, input) = self.inputs.roles[&tag];
        let is_source = matches!(input, Input::Source { .. });
        self.catch_up.note_hold(slice);
        let here = self.inputs.position(tag, shard);
        let reached = here.or_else(|| Some(is_source.then(|| self.inputs.furthest(tag))??.0));
        let start = match reached {
            Some(reached)
                if reached.fits(&mark)
                    && !self.inputs.is_inside_gap(tag, reached.offset, &mark) =>
            {
                self.inputs.skip_gap(tag, reached.offset)
            }
            Some(_) => return Err(self.diverged(tag, shard)),
            // A stream may have been trimmed before the job started. Nothing else may lack records.
            None if is_source => self.start_at(tag, &mark)?,
            None => self.inputs.skip_gap(tag, 0),
        };
        let start = match self.accepted_losses_end(tag) {
            Some(end) => start.max(mark.offset.min(self.inputs.skip_gap(tag, end))),
            None => start,
        };
        if start >= mark.end_offset() {
            if is_source && here.is_some_and(|it| it.stamp == mark.stamp) {
                self.inputs.finished.insert((tag, shard), mark.stamp);
                self.hold_tracker.prepare_again();
            }
            return Ok((0, true));
        } else if start < mark.offset {
            return Err(TaskError::Lost(tag));
        } else if input.has_records() && self.wakes_up()
            || is_source && !self.lanes.settle_other_lanes(input.lane(), &mut self.step)
        {
            return Ok((0, false));
        }
        let most = self.step.fuel.max(mark.count as usize / BATCH_TURNS + 1);
        let mut end = mark.end_offset().min(start + most as u64);
        // Stop before the record that the last instance failed at, so that all up to it commits.
        let is_here = |it: &mut Origin| (it.tag, it.shard) == (tag, shard) && it.offset < end;
        // If nothing comes before it there is no marker, which would pass for a sign of life.
        if let Some(suspect) = self.suspect.take_if(is_here).filter(|it| it.offset >= start)
            && (suspect.offset > start || self.changelog.pending_bytes() > 0)
        {
            (end, self.commit_policy.is_forced) = (suspect.offset, true);
        }

        if is_source {
            self.note_input_batch(slice);
            self.approach(feed, input, slice);
        }
        let after_position = self.take_position(input, slice)?;
        let slice = after_position.as_ref().unwrap_or(slice);
        let is_for_handover = self.handover.is_for_handover(input, slice, &self.planned);
        let first_wanted = self.lanes.start_in(tag, input).offset;
        let lane = &mut self.lanes[input.lane()];
        lane.wake = Some(Duration::ZERO);
        let step = &mut self.step;
        lane.enter(input.lane(), step);
        // Timers have fuel of their own here, so that they seldom cut a batch into more turns.
        let allowance = TURN_FUEL + 4 * end.saturating_sub(start) as usize;
        let fuel = std::mem::replace(&mut step.fuel, allowance);
        let (mut offset, mut watermark, had_output) = (start, None, !step.outbox.is_empty());
        let mut uncapped = None;
        step.origin = Some(Origin::new(tag, shard, offset));
        match input {
            _ if after_position.is_some() && slice.data.is_empty() => offset += 1,
            _ if is_for_handover => {
                offset += self.receive_for_handover(input, slice, start..end)?
            }
            Input::Source { inlet, .. } if start < first_wanted => {
                offset = mark.end_offset().min(first_wanted);
                watermark = Some(lane.graph.inlets[inlet].clock.get()).filter(|&it| it > Time::MIN);
            }
            Input::Source { inlet, .. }
                if !lane.graph.span.contains(mark.logged_ms)
                    && lane.graph.inlets[inlet].frontier.is_none() =>
            {
                let clock = &lane.graph.inlets[inlet].clock;
                if lane.graph.span.has_ended_by(mark.logged_ms) {
                    clock.raise(Time::MAX);
                }
                (offset, watermark) = (mark.end_offset(), Some(clock.get()));
            }
            Input::Source { inlet, .. } => {
                let source = SourceSlice {
                    inlet,
                    slice,
                    // All that comes before a suspect record must be committed before that is touched.
                    upcoming: self.inputs.queues.get(&feed).filter(|_| self.suspect.is_none()),
                    birth: self.aging.birth(),
                    is_disproved: self.clock_jump_check.is_disproved(slice),
                    is_believed: self.clock_jump_check.is_believed(slice),
                };
                offset = lane.read(step, source, start..end, unpacker)?;
                let inlet = &lane.graph.inlets[inlet];
                watermark = Some(inlet.clock.get()).filter(|&time| time > Time::MIN);
                uncapped = inlet.held_back_from();
            }
            Input::Events { shuffle, .. } => {
                let origin = |taken| Origin::new(tag, shard, start + taken);
                let admit = |taken| (start + taken < end).then(|| origin(taken));
                let (items, skip) = ((shuffle, &slice.data[..]), start - mark.offset);
                offset += lane.receive(step, &mut self.watermark_mergers, items, skip, admit)?;
            }
            Input::Watermarks { .. } if self.aging.hears(tag) => {
                self.commit_policy.is_forced |= self.aging.receive(slice, input.lane(), lane)?;
                offset += 1;
            }
            Input::Watermarks { shuffle, .. } => {
                self.watermark_mergers
                    .get_mut(&shuffle)
                    .expect("made together")
                    .receive(step, &slice.data)?;
                offset += 1;
            }
            Input::ReturnedRejects => offset += lane.receive_rejects(step, slice, start..end)?,
            Input::Forwarded(channel) => {
                let forwarding = self.forwarding.as_mut().expect("made together");
                offset +=
                    forwarding.receive(&mut self.lanes, step, (channel, slice), (start, end))?;
                self.lanes[input.lane()].enter(input.lane(), step);
            }
        }
        let step = &mut self.step;
        settle(&self.lanes[input.lane()].graph, step);
        step.fuel = fuel.saturating_sub(allowance - step.fuel);
        if matches!(input, Input::Forwarded(_)) {
            self.aging.note_forwarded_age(&self.lanes, &mut self.commit_policy);
        }
        if offset == start && start < end {
            return Ok((0, false));
        }
        self.meter.note_slice();
        if input.has_records() && !self.handover.is_old(tag, &self.planned) {
            self.meter.note_records(offset - start);
            self.inputs.consumed +=
                self.inputs.count(tag, reached.map_or(0, |it| it.offset)..offset);
        }
        if !had_output && !self.step.outbox.is_empty() {
            self.meter.note_first_output(mark.stamp);
        }
        let reached = InputPosition { offset, stamp: mark.stamp, watermark, uncapped };
        self.inputs.set_position(tag, shard, reached);
        if is_source && offset == mark.end_offset() {
            self.inputs.finished.insert((tag, shard), mark.stamp);
        }
        Ok(((offset - start) as usize, offset == mark.end_offset()))
    }
}
