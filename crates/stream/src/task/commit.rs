//! When a task marks.
//!
//! Output is marked at once, unless too many markers are in flight, so under load markers grow
//! instead of multiplying. Mere progress is marked slowly: losing it costs only work done again.

use std::time::Duration;

use tagline_control::lag::Progress;
use tagline_log::Position;

use super::Task;
use super::marker::Marker;

/// How long progress without output waits for a marker.
const PROGRESS_DELAY: Duration = Duration::from_millis(500);
/// The same while it renews state that it has inherited.
const RENEWAL_DELAY: Duration = Duration::from_millis(10);
/// The least time between a task's watermarks.
const WATERMARK_PERIOD: Duration = Duration::from_millis(100);
/// The least time between the markers of a task whose job is on at least so many shards. There a marker
/// costs a packet for each reader that it has output for, and such clusters are of small machines.
const WIDE_JOB_GAP: Duration = Duration::from_millis(4);
const WIDE_JOB_SHARDS: usize = 32;

pub(super) struct Cadence {
    /// The fixed time between commits, if there is one.
    interval: Option<Duration>,
    /// Otherwise the least time between them.
    gap: Duration,
    /// No commit comes before this, unless the task can do nothing more without one.
    next_commit: Duration,
    next_watermark: Duration,
    /// Since when there have been changes that no marker has.
    changed_at: Option<Duration>,
    /// The job is new and the task has had no watermark yet. All get their first at once, so that
    /// is staggered like the end of a window.
    pub is_opening: bool,
    /// The task does nothing more until it has committed.
    pub is_forced: bool,
    /// A commit is due even if nothing has changed.
    pub is_wanted: bool,
    /// The last commit left inherited state to be renewed.
    pub is_renewing: bool,
    /// The task takes no more input, and its next commit is its last.
    pub is_closing: bool,
}

impl Cadence {
    pub fn new(interval: Option<Duration>, job_shards: usize) -> Self {
        let (next_commit, next_watermark) = (Duration::ZERO, Duration::ZERO);
        Self {
            interval,
            gap: if job_shards < WIDE_JOB_SHARDS { Duration::ZERO } else { WIDE_JOB_GAP },
            next_commit,
            next_watermark,
            changed_at: None,
            is_opening: false,
            is_forced: false,
            is_wanted: false,
            is_renewing: false,
            is_closing: false,
        }
    }
}

impl Task {
    /// The next record to append, if one is due. Call it after every turn, until it gives none.
    pub fn poll_marker(&mut self, now: Duration) -> Option<Marker> {
        if self.has_changes() || self.cadence.is_wanted || self.cadence.is_renewing {
            self.cadence.changed_at.get_or_insert(now);
        }
        if self.cadence.is_opening && self.announcers.iter().any(|it| it.has_news()) {
            (self.cadence.is_opening, self.cadence.next_watermark) =
                (false, now + self.step.stagger);
        }
        if !self.markers.has_queued() && self.commit_due().is_some_and(|due| due <= now) {
            self.commit(now);
            if self.cadence.is_closing {
                self.queue_last_marker();
            }
        }
        self.markers.poll()
    }

    /// Notes that the oldest marker in flight was saved at this position.
    pub fn saved(&mut self, position: Position) {
        self.markers.saved(position, &self.changelog);
        self.inheritance.note_saved(&self.markers);
        self.meter.note_saved(position.stamp, |place| self.markers.is_saved_to(place));
    }

    /// When it next needs a turn or has a marker, unless slices come or a marker is saved first.
    pub fn due(&self) -> Option<Duration> {
        self.turn_due().into_iter().chain(self.commit_due()).min()
    }

    pub(super) fn has_changes(&self) -> bool {
        self.step.outbox.state_bytes > 0 || !self.step.outbox.is_empty()
    }

    fn commit_due(&self) -> Option<Duration> {
        let is_over = self.markers.bequest().is_some() && !self.markers.has_queued();
        if !self.markers.has_room() || self.step.waiting_events > 0 || is_over {
            return None;
        } else if self.is_blocked() {
            return Some(Duration::ZERO);
        }
        let Cadence { interval, next_commit, next_watermark, changed_at, .. } = self.cadence;
        let is_prompt = interval.is_some() || !self.step.outbox.is_empty();
        let delay = if self.cadence.is_renewing { RENEWAL_DELAY } else { PROGRESS_DELAY };
        let changes = changed_at.map(|at| if is_prompt { at } else { at + delay });
        let watermark = self.announcers.iter().any(|it| it.has_news()).then_some(next_watermark);
        changes.into_iter().chain(watermark).min().map(|due| due.max(next_commit))
    }

    fn commit(&mut self, now: Duration) {
        let (mut outputs, cadence) = (self.step.outbox.take(), &mut self.cadence);
        if now >= cadence.next_watermark {
            for announcer in self.announcers.iter_mut().filter(|it| it.has_news()) {
                outputs.push(announcer.announce());
                cadence.next_watermark = now + WATERMARK_PERIOD;
            }
        }
        if let Some(interval) = cadence.interval {
            // On the beat, so that a driver's coarse timer does not stretch every interval.
            let on_beat = cadence.next_commit + interval;
            cadence.next_commit =
                if on_beat > now { on_beat.min(now + interval) } else { now + interval };
        } else {
            cadence.next_commit = now + cadence.gap;
        }
        (cadence.is_forced, cadence.is_wanted) = (false, false);
        let progress = Progress { consumed: self.inputs.consumed, paced: self.paced_records() };
        self.markers.commit(&mut self.changelog, outputs, progress);
        self.meter.note_commit(self.markers.end());
        self.note_commit();
        self.review_inheritance();
        self.cadence.is_renewing = self.changelog.is_renewing_inherited();
        self.cadence.changed_at = self.cadence.is_renewing.then_some(now);
    }
}
