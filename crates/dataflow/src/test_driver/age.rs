//! Letting age pass in a rehearsal.

use std::time::Duration;

use tagline_log::{Fullness, HolderId};
use tagline_metadata::ticker::Reading;
use tagline_metadata::{RoomNotice, TickNote};
use tagline_state::encoding::take;

use super::Rehearsal;
use crate::task::Part;
use crate::watermark::millis;

/// One step moves stamps no further than this, so that they cannot run out.
const LONGEST_WAIT: Duration = Duration::from_hours(24 * 365);
/// How far positions move each time that a job with position timers is run.
const POSITIONS_STEP: Duration = Duration::from_secs(10);

impl Rehearsal {
    /// Makes every record that has been sent so much older. Nothing else does, so without this no
    /// [grace](crate::api::Job::grace) ever ends.
    ///
    /// It logs a tick, and does not run the job. State after a shuffle may need some seconds more.
    pub fn pass_age(&mut self, by: Duration) {
        self.log_tick(by, TickNote::default());
    }

    /// Logs one notice that disks are short of room, for [`Process::on_shortage`](crate::api::Process::on_shortage).
    /// It does not run the job.
    pub fn announce_shortage(&mut self, fullness: Fullness) {
        self.log_tick(Duration::ZERO, RoomNotice::for_all(fullness, self.stamp).into());
    }

    /// The names by which a notice addresses the job's tasks.
    #[doc(hidden)]
    pub fn holders(&self) -> Vec<HolderId> {
        self.planned.job.tasks().map(|(task, _)| task.holder()).collect()
    }

    /// Logs a tick that adds so much age, and has this note. A notice's stamp is filled in.
    #[doc(hidden)]
    pub fn log_tick(&mut self, by: Duration, mut note: TickNote) {
        note.shortage.iter_mut().for_each(|it| it.after = self.stamp);
        let tag = self.planned.job.ticks();
        let last = self.log.get(&tag).and_then(|tail| tail.slices.back());
        let reading = last.map(|tick| take::<Reading>(&mut &tick.data[..]).expect("it is a tick"));
        let before_ms = reading.map_or(0, |it| it.passed_ms);
        let passed_ms = millis(Duration::from_millis(before_ms).saturating_add(by)) as u64;
        let data = Reading { passed_ms, bound_ms: passed_ms }.encode(&note);
        if self.reads_tables() || self.tracks_positions() {
            // Their waits are measured in stamps, which a real log takes from its clock.
            self.stamp = self.stamp.plus(by.min(LONGEST_WAIT).as_nanos() as u64);
        }
        self.append(vec![Part { tag, count: 1, data }]);
    }

    /// Logs the ticks by which each stage learns how far the job's tables have been read, as a cluster does every second.
    pub(super) fn tick_for_tables(&mut self) {
        for _ in 0..if self.reads_tables() { self.planned.layout.stages.len() } else { 0 } {
            self.pass_age(Duration::ZERO);
            while self.step() {}
        }
    }

    /// Lets some seconds pass in the log's positions, but not in age, so that the timers which wait for those fire.
    pub(super) fn tick_for_positions(&mut self) {
        if self.tracks_positions() {
            self.stamp = self.stamp.plus(POSITIONS_STEP.as_nanos() as u64);
            self.pass_age(Duration::ZERO);
            while self.step() {}
        }
    }

    fn tracks_positions(&self) -> bool {
        self.tasks.iter().any(|reader| reader.task.graph().tracks_positions())
    }

    fn reads_tables(&self) -> bool {
        self.tasks.iter().any(|reader| reader.task.graph().reads_tables())
    }
}
