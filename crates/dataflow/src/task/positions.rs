//! How far in the log the whole first stage has come, for [position timers](crate::api::PositionTimers).
//!
//! A task has passed a position once each of its feeds has reached a record or a tick there. It may yet be forwarded an
//! earlier event, so positions first go round as [reports and summaries](super::forwarding) do. Each task then tells the
//! next stage, in the tag of its ages, which is read behind its events.
//!
//! Nothing of this is saved, inherited or read from an earlier generation. Every tick is news, so all is soon said again.
//! A job without such timers sends nothing.
//!
//! ```text
//! slice = PREFIX, sender, position, [what the same marker has for the tag otherwise]
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tagline_log::{Slice, Tag};
use tagline_metadata::{Access, TaskId};
use tagline_state::Time;
use tagline_state::encoding::{DecodeError, put, take};

use super::forwarding::Channel;
use super::inputs::{Input, Inputs};
use super::operator_chain::OperatorChain;
use super::{Part, Task};
use crate::graph::InputGroup;
use crate::plan::PlannedJob;

/// The encoding of `u32::MAX`. Any other slice of these tags starts with the number of its sender.
const PREFIX: [u8; 5] = [0xff, 0xff, 0xff, 0xff, 0x0f];
/// The least time between two slices of one sender.
const MIN_PERIOD: Duration = Duration::from_millis(200);
/// The period allows this long for each pair of a sender and a receiver.
const PAIR_TIME: Duration = Duration::from_micros(20);

/// One position that a task sends to some tags whenever it has risen.
struct Sender {
    tags: BTreeSet<Tag>,
    period: Duration,
    reached: Time,
    sent: Time,
    not_before: Duration,
}

impl Sender {
    /// All who send to these tags, times all who read them, make so many `pairs`.
    fn new(tags: Vec<Tag>, pairs: u32) -> Self {
        let period = MIN_PERIOD.max(PAIR_TIME * pairs);
        Self {
            tags: tags.into_iter().collect(),
            period,
            reached: 0,
            sent: 0,
            not_before: Duration::ZERO,
        }
    }

    fn due(&self) -> Option<Duration> {
        (self.reached > self.sent && !self.tags.is_empty()).then_some(self.not_before)
    }

    fn send(&mut self, now: Duration, number: u32, outputs: &mut Vec<Part>) {
        if self.due().is_some_and(|due| due <= now) {
            (self.sent, self.not_before) = (self.reached, now + self.period);
            let mut data = PREFIX.to_vec();
            put(&mut data, &(number, self.sent));
            let is_own = |part: &mut Part| self.tags.contains(&part.tag);
            let mut others =
                BTreeMap::from_iter(outputs.extract_if(.., is_own).map(|it| (it.tag, it.data)));
            outputs.extend(self.tags.iter().map(|&tag| {
                let rest = others.remove(&tag).unwrap_or_default();
                Part { tag, count: 1, data: [&data[..], &rest].concat().into() }
            }));
        }
    }
}

pub(super) struct Positions {
    /// The task's number in its stage.
    number: u32,
    /// For each feed of partitions, the position of the last slice that this instance has begun.
    read: BTreeMap<InputGroup, Time>,
    /// The last position of each task of the first stage, in each tag of reports or ages that this task reads.
    heard: BTreeMap<Tag, Vec<Time>>,
    /// Whether the least of those in some tag may have risen.
    has_news: bool,
    /// All events that were forwarded from records before this position have arrived.
    arrived: Time,
    reports: Sender,
    summaries: Sender,
    announcements: Sender,
}

impl Positions {
    /// Gives nothing for a task that has no part in this. `forwards` says whether it takes forwarded events.
    pub fn new(
        planned: &PlannedJob,
        lanes: &[OperatorChain],
        inputs: &Inputs,
        (number, forwards): (u32, bool),
    ) -> Option<Self> {
        let (graph, stages) = (&lanes[0].graph, &planned.layout.stages);
        if graph.positioned_shuffles.is_empty() || lanes[0].stage > 1 {
            return None;
        }
        let tasks = stages[0].tasks;
        // A task without partitions makes no events, and reads no ticks.
        let unheard = Vec::from_iter((0..tasks).map(|index| {
            let mut own =
                planned.job.partitions(TaskId { job: planned.job.id, index }, Access::Read);
            if own.next().is_some() { 0 } else { Time::MAX }
        }));
        let ages = Vec::from_iter(graph.positioned_shuffles.iter().map(|&it| planned.ages(it, 1)));
        let reports = Vec::from_iter(forwards.then(|| planned.progress_reports()));
        let heard = ages.iter().chain(&reports).filter(|it| inputs.roles.contains_key(it));
        let summed = if forwards && number == 0 { 0..tasks } else { 0..0 };
        let summaries = summed.map(|it| planned.progress_summaries(it)).collect();
        Some(Self {
            number,
            read: inputs.partitions().map(|(_, feed)| (feed, 0)).collect(),
            heard: heard.map(|&tag| (tag, unheard.clone())).collect(),
            has_news: false,
            arrived: if forwards { 0 } else { Time::MAX },
            reports: Sender::new(reports, tasks),
            summaries: Sender::new(summaries, tasks),
            announcements: Sender::new(
                if lanes[0].stage == 0 { ages } else { Vec::new() },
                tasks * stages[1].tasks,
            ),
        })
    }

    /// The tags in which it tells the next stage.
    pub fn destinations(&self) -> impl Iterator<Item = Tag> {
        self.announcements.tags.iter().copied()
    }

    /// Notes that the task has begun a slice at this position. Such a job reads its partitions in the log's order.
    pub fn note_read(&mut self, feed: InputGroup, position: Time) {
        self.read.entry(feed).and_modify(|it| *it = position.max(*it));
    }

    fn receive(
        &mut self,
        input: Input,
        tag: Tag,
        (sender, position): (u32, Time),
    ) -> Result<(), DecodeError> {
        if matches!(input, Input::Forwarded(Channel::Summaries)) {
            self.arrived = self.arrived.max(position);
        } else if let Some(heard) = self.heard.get_mut(&tag) {
            *heard.get_mut(sender as usize).ok_or(DecodeError)? = position;
            self.has_news = true;
        }
        Ok(())
    }

    /// The least position that was heard in the tag of reports, or in the others.
    fn least_heard(&self, in_reports: bool) -> Option<Time> {
        let tags = self.heard.iter().filter(|it| self.reports.tags.contains(it.0) == in_reports);
        tags.flat_map(|it| it.1).min().copied()
    }

    /// When it next needs a commit.
    pub fn commit_due(&self) -> Option<Duration> {
        [&self.reports, &self.summaries, &self.announcements].iter().filter_map(|it| it.due()).min()
    }

    /// Adds the positions that are due, behind all other `outputs` of a commit.
    pub fn announce(&mut self, now: Duration, outputs: &mut Vec<Part>) {
        for sender in [&mut self.reports, &mut self.summaries, &mut self.announcements] {
            sender.send(now, self.number, outputs);
        }
    }
}

impl Task {
    /// Takes the position that a slice of this input starts with, if it has one. Gives the rest of such a slice.
    #[inline]
    pub(super) fn take_position(
        &mut self,
        input: Input,
        slice: &Slice,
    ) -> Result<Option<Slice>, DecodeError> {
        let Some(mut rest) = slice.data.strip_prefix(&PREFIX).filter(|_| !input.has_records())
        else {
            return Ok(None);
        };
        let (heard, is_old) = (take(&mut rest)?, self.handover.is_old(slice.tag, &self.planned));
        if let Some(positions) = self.positions.as_mut().filter(|_| !is_old) {
            positions.receive(input, slice.tag, heard)?;
        }
        Ok(Some(Slice { data: slice.data.slice_ref(rest), ..*slice }))
    }

    /// Ends a turn by passing on what it has read and heard, unless events that came before that still wait.
    pub(super) fn advance_positions(&mut self) {
        let Some(positions) = self.positions.as_mut().filter(|_| !self.step.is_deferring()) else {
            return;
        };
        if !self.lanes[0].graph.tracks_positions() {
            return;
        }
        let read = positions.read.values().min().copied().unwrap_or(0);
        positions.reports.reached = read;
        positions.announcements.reached = read.min(positions.arrived);
        // The old generation's events come in other tags.
        if self.handover.is_draining() || !std::mem::take(&mut positions.has_news) {
            return;
        }
        positions.summaries.reached = positions.least_heard(true).unwrap_or(0);
        if let Some(lane) = self.lanes.iter_mut().find(|lane| lane.stage == 1)
            && let Some(passed) = positions.least_heard(false)
            && passed > lane.graph.passed.get()
        {
            lane.graph.passed.set(passed);
            lane.wake = Some(Duration::ZERO);
        }
    }
}
