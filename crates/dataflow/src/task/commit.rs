//! When a task marks.
//!
//! Output is marked at once, unless too many markers are in flight, so under load markers grow
//! instead of multiplying. Mere progress is marked slowly: losing it costs only work done again.
//! A new instance with a backlog marks its first progress at once, so that even very short lives get through that.

use std::time::Duration;

use tagline_log::Position;
use tagline_log::phases::Phase;
use tagline_metadata::lag::Progress;

use super::forwarding::Forwarding;
use super::marker::Marker;
use super::positions::Positions;
use super::{ANNOUNCEMENT_FORMAT, Task};

/// How long progress without output waits for a marker.
const PROGRESS_DELAY: Duration = Duration::from_millis(500);
/// The least time between a task's watermarks.
const WATERMARK_PERIOD: Duration = Duration::from_millis(100);

pub(super) struct CommitPolicy {
    /// The fixed time between commits, if there is one.
    interval: Option<Duration>,
    /// With a fixed interval, the time of the next commit.
    next_commit: Duration,
    next_watermark: Duration,
    /// Since when there have been changes that no marker has.
    changed_at: Option<Duration>,
    has_committed: bool,
    /// The job is new and the task has had no watermark yet. All get their first at once, so that
    /// is staggered like the end of a window.
    pub is_opening: bool,
    /// The task does nothing more until it has committed.
    pub is_forced: bool,
    /// A commit is due even if nothing has changed.
    pub is_wanted: bool,
    /// A lookup waits for the next commit.
    is_awaited: bool,
}

impl CommitPolicy {
    pub fn new(interval: Option<Duration>) -> Self {
        let (next_commit, next_watermark) = (Duration::ZERO, Duration::ZERO);
        Self {
            interval,
            next_commit,
            next_watermark,
            changed_at: None,
            has_committed: false,
            is_opening: false,
            is_forced: false,
            is_wanted: false,
            is_awaited: false,
        }
    }

    /// Has the next commit made without the delay of mere progress.
    pub fn hurry(&mut self, now: Duration) {
        self.changed_at.get_or_insert(now);
        self.is_awaited = true;
    }

    /// Has the next commit announce any new watermark, however recent the last one was.
    pub fn allow_watermarks(&mut self) {
        self.next_watermark = Duration::ZERO;
    }
}

impl Task {
    /// The next record to append, if one is due. Call it after every turn, until it gives none.
    pub fn poll_marker(&mut self, now: Duration) -> Option<Marker> {
        self.hold_tracker.pass_time_if_young(now);
        let has_news = self.may_announce()
            && self.announcement_senders.iter().any(|it| it.has_news(&self.lanes));
        if self.has_changes() || self.commit_policy.is_wanted || has_news {
            self.commit_policy.changed_at.get_or_insert(now);
        }
        if self.commit_policy.is_opening && self.watermark_senders.iter().any(|it| it.has_news()) {
            (self.commit_policy.is_opening, self.commit_policy.next_watermark) =
                (false, now + self.step.stagger);
        }
        if !self.markers.has_queued() && self.commit_due().is_some_and(|due| due <= now) {
            self.commit(now);
        }
        let mut marker = self.markers.poll()?;
        self.pages.load(&mut marker, &mut self.step.pages);
        Some(marker)
    }

    /// Notes that the oldest marker in flight was saved at this position.
    pub fn saved(&mut self, position: Position) {
        self.markers.saved(position, &mut self.changelog);
        self.pages.note_saved(position);
        self.asked_tables.note_saved(self.markers.committed_to());
        let phase = if self.lanes[0].stage == 0 { Phase::FirstStage } else { Phase::LaterStage };
        self.meter.note_saved(position.stamp, phase, |place| self.markers.is_saved_to(place));
    }

    /// When it next needs a turn or has a marker, unless slices come or a marker is saved first.
    pub fn due(&self) -> Option<Duration> {
        self.turn_due().into_iter().chain(self.commit_due()).min()
    }

    pub(super) fn has_changes(&self) -> bool {
        self.step.outbox.state_bytes > 0 || !self.step.outbox.is_empty()
    }

    fn may_announce(&self) -> bool {
        !(self.announcement_senders.is_empty() || self.handover.is_paused())
            && self.lanes.graph().cluster_format.has(ANNOUNCEMENT_FORMAT)
    }

    fn commit_due(&self) -> Option<Duration> {
        let has_room = self.markers.has_room(self.step.outbox.is_full());
        if !has_room || self.step.is_deferring() || self.handover.has_ended() {
            return None;
        } else if self.is_blocked() {
            return Some(Duration::ZERO);
        }
        let CommitPolicy { interval, next_commit, next_watermark, changed_at, .. } =
            self.commit_policy;
        let is_starting = !self.commit_policy.has_committed && self.has_backlog();
        let is_awaited = self.commit_policy.is_awaited || !self.step.outbox.is_empty();
        let is_prompt = interval.is_some() || is_starting || is_awaited;
        let changes = changed_at.map(|at| if is_prompt { at } else { at + PROGRESS_DELAY });
        let watermark =
            self.watermark_senders.iter().any(|it| it.has_news()).then_some(next_watermark);
        let progress = self.forwarding.as_ref().and_then(Forwarding::commit_due);
        let page = self.step.pages.front().map(|_| Duration::ZERO);
        let position = self.positions.as_ref().and_then(Positions::commit_due);
        [changes, watermark, progress, position, page]
            .into_iter()
            .flatten()
            .min()
            .map(|due| due.max(next_commit))
    }

    pub(super) fn commit(&mut self, now: Duration) {
        let is_whole = !self.lanes.iter().any(|lane| lane.buffers_events());
        assert!(is_whole, "a commit would leave out events that are only in memory");
        let (mut outputs, commit_policy) = (self.step.outbox.take(), &mut self.commit_policy);
        if now >= commit_policy.next_watermark {
            for announcer in self.watermark_senders.iter_mut().filter(|it| it.has_news()) {
                outputs.push(announcer.announce());
                commit_policy.next_watermark = now + WATERMARK_PERIOD;
            }
        }
        if let Some(forwarding) = &mut self.forwarding {
            forwarding.announce(now, &self.planned, &self.lanes, &mut outputs);
        }
        if let Some(interval) = commit_policy.interval {
            // On the beat, so that a driver's coarse timer does not stretch every interval.
            let on_beat = commit_policy.next_commit + interval;
            commit_policy.next_commit =
                if on_beat > now { on_beat.min(now + interval) } else { now + interval };
        }
        (commit_policy.changed_at, commit_policy.is_forced, commit_policy.is_wanted) =
            (None, false, false);
        (commit_policy.has_committed, commit_policy.is_awaited) = (true, false);
        if self.may_announce() {
            self.announcement_senders
                .iter_mut()
                .for_each(|it| it.announce(now, &self.lanes, &mut outputs));
        }
        let progress = Progress::new(self.inputs.consumed);
        outputs.extend(self.aging.commit(&self.lanes));
        self.positions.iter_mut().for_each(|it| it.announce(now, &mut outputs));
        self.hold_tracker.save_trim_point(&self.lanes, &self.changelog, &mut self.markers);
        self.markers.commit(&mut self.changelog, outputs, progress);
        if self.changelog.is_seal_due() {
            self.markers.commit(&mut self.changelog, Vec::new(), progress);
        }
        self.meter.note_commit(self.markers.end());
        self.note_commit();
    }
}
