//! What a task lets the log forget.
//!
//! Pins are worked out at a commit, and given out a whole sweep after that commit was saved. So
//! they are safe whoever runs the task next, and a standby that is a little behind is not cut off.
//!
//! An instance may end before its second sweep. So its successor trims the changelog as far as the
//! commit that it restored allows, as soon as it has saved a marker of its own.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tagline_log::{HolderId, Position, ShardId, Stamp, Tag};
use tagline_metadata::TaskId;

use super::delayed_trims::SavedTrims;
use super::inputs::Input;
use super::watermark_catch_up::MAX_GAP;
use super::{Task, archives};
use crate::task::lanes::Lanes;
use crate::task::marker::Markers;
use tagline_state::Changelog;

/// A task that has gone idle repeats its trims of watermarks after so many sweeps. Each repeat wakes a shard.
const REPEAT_SWEEPS: [u32; 3] = [2, 4, 32];
/// Until a task has run for this long, it does not rely on sweeps to tell it the time.
const YOUTH: Duration = Duration::from_secs(1);
/// How long the old task of a rescale puts off trims of its changelog. A new task starts its copy again if one
/// overtakes it, but a rescale that is stuck must not fill the disks.
const COPY_TIME: Duration = Duration::from_secs(15 * 60);

/// Holds to place, and then trims to make.
#[derive(Default)]
pub struct HoldsAndTrims {
    /// The holds to set, each with the shard to ask.
    pub holds: Vec<(ShardId, HolderId, Tag, Stamp)>,
    /// How far to trim each tag, with the shard to ask.
    pub trims: Vec<(ShardId, Tag, Stamp)>,
}

impl HoldsAndTrims {
    fn add(&mut self, more: &Self) {
        self.holds.extend(&more.holds);
        self.trims.extend(&more.trims);
    }
}

#[derive(Default)]
pub(super) struct HoldTracker {
    /// Pins, with the place in the changelog up to which markers must be saved first.
    prepared: Option<(u64, HoldsAndTrims)>,
    /// The place at which pins were last prepared.
    prepared_at: Option<u64>,
    /// No pins are given out until markers are saved up to this place.
    withheld_until: u64,
    /// Pins are to be prepared at the next commit.
    is_wanted: bool,
    /// The offset up to which each tag of watermarks has been pinned, on each shard.
    watermarks: BTreeMap<(Tag, ShardId), u64>,
    /// The last trim of each such tag. Another reader's hold may have risen only after it was made.
    repeats: BTreeMap<(Tag, ShardId), HoldsAndTrims>,
    idle_sweeps: u32,
    /// Trims of the changelog that wait out the job's `history`, each with the time it is due.
    delayed: VecDeque<(Duration, Position)>,
    /// The same for those that then wait for [`COPY_TIME`].
    awaiting_copies: VecDeque<(Duration, Position)>,
    /// The clock for those. It leaves out the leaps of the worker's.
    running_time: Duration,
    /// What the worker's clock showed when that was last moved on.
    last_look: Option<Duration>,
    /// The trim of the changelog that earlier instances may not have lived to make, with the place
    /// up to which markers must be saved first.
    inherited: Option<(u64, Position)>,
    pub saved_trims: SavedTrims,
}

impl HoldTracker {
    pub fn pass_time(&mut self, now: Duration) {
        let last_look = self.last_look.replace(now).unwrap_or(now);
        self.running_time += now.saturating_sub(last_look).min(MAX_GAP);
    }

    /// Moves the clock on whenever that doubles it, so that half of even the shortest life counts.
    pub fn pass_time_if_young(&mut self, now: Duration) {
        let doubles = |last_look| now.saturating_sub(last_look) > self.running_time;
        if self.running_time < YOUTH && self.last_look.is_none_or(doubles) {
            self.pass_time(now);
        }
    }

    /// Has pins prepared at the next sweep, although nothing new has been committed.
    pub fn prepare_again(&mut self) {
        self.prepared_at = None;
    }

    /// What to give out in a sweep that has no new pins.
    fn repeat(&mut self) -> Option<HoldsAndTrims> {
        self.idle_sweeps = self.idle_sweeps.saturating_add(1);
        let is_due = REPEAT_SWEEPS.contains(&self.idle_sweeps) && self.prepared.is_none();
        (is_due && !self.repeats.is_empty()).then(|| {
            let mut pins = HoldsAndTrims::default();
            self.repeats.values().for_each(|repeat| pins.add(repeat));
            pins
        })
    }

    /// Takes a trim that is safe now, and gives the last one that has waited long enough.
    fn delay(
        &mut self,
        history: Duration,
        is_copied: bool,
        trim: Option<Position>,
    ) -> Option<Position> {
        let now = self.running_time;
        let pass = |queue: &mut VecDeque<_>, wait, trim: Option<Position>| {
            queue.extend(trim.map(|it| (now.saturating_add(wait), it)));
            let due = queue.partition_point(|&(at, _)| at <= now);
            queue.drain(..due).next_back().map(|(_, trim)| trim)
        };
        let trim = pass(&mut self.delayed, history, trim);
        match is_copied {
            true => pass(&mut self.awaiting_copies, COPY_TIME, trim),
            false => trim.or(self.awaiting_copies.drain(..).next_back().map(|it| it.1)),
        }
    }

    /// Takes over the trims of earlier instances. Called when the replay has ended, so that all that
    /// the task knows is in saved markers.
    pub(super) fn inherit_trims(
        &mut self,
        lanes: &Lanes,
        changelog: &Changelog,
        markers: &mut Markers,
    ) {
        let history = lanes.graph().history;
        self.delayed = self.saved_trims.resume(history).collect();
        let trim = match history.is_zero() {
            true => markers.trim_point(changelog.needed_from()),
            false => self.delayed.iter().rfind(|it| it.0.is_zero()).map(|it| it.1),
        };
        self.inherited = trim.map(|trim| (markers.end() + 1, trim));
    }

    /// Whether that marker, if it was asked for, has been saved.
    pub(super) fn is_confirmed(&self, markers: &Markers) -> bool {
        markers.is_saved_to(self.withheld_until)
    }

    /// Called just before a commit.
    pub(super) fn save_trim_point(
        &mut self,
        lanes: &Lanes,
        changelog: &Changelog,
        markers: &mut Markers,
    ) {
        let (now, history) = (self.running_time, lanes[0].graph.history);
        let trim = || markers.trim_point(changelog.needed_from());
        self.saved_trims.note(now, history, trim);
    }
}

impl Task {
    /// Gives the inherited trim once, when a saved marker shows that the log has what was replayed.
    pub fn poll_inherited_trim(&mut self) -> Option<(ShardId, Tag, Stamp)> {
        let HoldTracker { inherited, withheld_until, .. } = &mut self.hold_tracker;
        let (_, trim) =
            inherited.take_if(|(place, _)| self.markers.is_saved_to(*place.max(withheld_until)))?;
        (!self.handover.is_outgoing).then(|| (trim.shard, self.markers.tag(), trim.stamp))
    }

    /// Gives the pins that an earlier sweep asked for, and asks for new ones if anything changed.
    pub fn sweep(&mut self) -> Option<HoldsAndTrims> {
        // Once its first stage has ended, its cursors pass input that it leaves to another.
        if !self.hold_tracker.is_confirmed(&self.markers)
            || self.handover.has_ended()
            || self.handover.ended_stages > 0
            || self.reads_only_tables()
        {
            return None;
        }
        let ready =
            self.hold_tracker.prepared.take_if(|(place, _)| self.markers.is_saved_to(*place));
        let has_moved = self.hold_tracker.prepared_at != Some(self.markers.end());
        self.hold_tracker.is_wanted = has_moved && self.hold_tracker.prepared.is_none();
        if !self.has_changes() {
            self.note_commit();
        }
        let Some((_, pins)) = ready else { return self.hold_tracker.repeat() };
        self.hold_tracker.idle_sweeps = 0;
        Some(pins)
    }

    /// Has it commit soon, whether or not anything has changed, and give out no pins until that is
    /// saved. Those that it has given out are taken to be lost.
    pub fn confirm_with_marker(&mut self) {
        self.commit_policy.is_wanted = true;
        self.hold_tracker.withheld_until = self.markers.end() + 1;
        self.hold_tracker.watermarks.clear();
    }

    /// Called when all that the task has done is in markers.
    pub(super) fn note_commit(&mut self) {
        if std::mem::take(&mut self.hold_tracker.is_wanted) {
            self.hold_tracker.prepared_at = Some(self.markers.end());
            self.hold_tracker.prepared = Some((self.markers.end(), self.pins()));
            self.prepare_handover_report();
        }
    }

    fn pins(&mut self) -> HoldsAndTrims {
        let (stages, number) = self.planned.place();
        let cursors: BTreeMap<_, _> =
            self.inputs.queues.keys().map(|&it| (it, self.inputs.cursor(it))).collect();
        let mut pins = HoldsAndTrims::default();
        let old_tags = Vec::from_iter(
            self.inputs.roles.keys().copied().filter(|&it| self.handover.is_old(it, &self.planned)),
        );
        self.inputs.reached.for_each(|(tag, shard), reached| {
            let (feed, input) = self.inputs.roles[&tag];
            let mut stamp = cursors[&feed].on(shard);
            if self.inputs.is_inherited((tag, shard), reached) {
                stamp = stamp.max(reached.stamp.previous());
            }
            if self.inputs.finished.get(&(tag, shard)) == Some(&reached.stamp) {
                stamp = stamp.max(reached.stamp);
            }
            let own = (shard, self.planned.id.holder(), tag, stamp);
            match input {
                // Other tasks read it too, and it is deleted when the rescale ends.
                _ if old_tags.contains(&tag) => {}
                // The stream's retention trims it, and the hold keeps that behind the job.
                Input::Source { .. } => pins.holds.push(own),
                Input::Events { .. } | Input::Forwarded(_) | Input::ReturnedRejects => {
                    pins.trims.push((shard, tag, stamp));
                }
                // On each shard one reader trims, having made sure that all have a hold, so the
                // slowest decides.
                Input::Watermarks { .. } => {
                    let before = self.hold_tracker.watermarks.insert((tag, shard), reached.offset);
                    if before == Some(reached.offset) {
                        return;
                    }
                    pins.holds.push(own);
                    let readers = self.planned.layout.stages[stages.start].tasks;
                    if u32::from(shard.0) % readers == number {
                        let indices = (self.planned.id.index - number..).take(readers as usize);
                        let holders =
                            indices.map(|index| TaskId { index, ..self.planned.id }.holder());
                        let holds = holders.map(|it| (shard, it, tag, Stamp::ZERO)).collect();
                        let trim = HoldsAndTrims { holds, trims: vec![(shard, tag, stamp)] };
                        pins.add(&trim);
                        if readers > 1 {
                            self.hold_tracker.repeats.insert((tag, shard), trim);
                        }
                    }
                }
            }
        });
        let (holder, ticks) = (self.planned.id.holder(), self.planned.job.ticks());
        pins.holds.extend(
            self.aging.tick_holds(&self.inputs).map(|(shard, stamp)| (shard, holder, ticks, stamp)),
        );
        let (tag, trim) =
            (self.markers.tag(), self.markers.trim_point(self.changelog.needed_from()));
        let trim =
            self.hold_tracker.delay(self.lanes[0].graph.history, self.handover.is_outgoing, trim);
        pins.trims.extend(trim.map(|it| (it.shard, tag, it.stamp)));
        self.handover.pin_ancestors(&mut pins, &self.changelog);
        pins.trims.extend(
            archives::trims(&self.lanes).filter(|it| self.handover.may_trim(it.1, &self.planned)),
        );
        pins
    }
}
