//! What reports and summaries say, and when they are worth sending.

use std::cmp::Ordering;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_log::Tag;
use tagline_state::Time;
use tagline_state::encoding::put;

use crate::task::Part;
use crate::task::operator_chain::OperatorChain;
use crate::watermark::floor;

/// Age alone is news only when it passes a multiple of this, since that costs each idle task two commits.
const AGE_GRAIN_MS: Time = 5_000;
/// The same while the task dozes, if none of the job's state waits for age.
const DOZING_GRAIN_MS: Time = 60_000;
/// It is also rounded down to one such part of the grace, so that an idle job lets its shards rest.
const AGES_PER_GRACE: Time = 60;

/// How far a task is with [moving state](crate::api::Movable). A new job starts at the end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Phase {
    /// It sends away the entries that belong elsewhere.
    Sending,
    /// It waits until all tasks have done so, and then reconciles its keys.
    Sent,
    /// It waits for the others, so that no event that it forwards can overtake an entry.
    Reconciled,
    Running,
}

/// How far one task has come, or all of them.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Progress {
    pub phase: Phase,
    /// All that was logged before this reading of the job's age clock has been checked.
    pub age: Time,
    /// One for each place where the job checks keys, rounded down to what matters there.
    pub watermarks: Vec<Time>,
}

impl Progress {
    /// That of a task with these lanes. Time stands still for all tasks until the last is running.
    pub fn of(phase: Phase, age: Time, lanes: &[OperatorChain]) -> Self {
        let (graph, is_running) = (&lanes[0].graph, phase == Phase::Running);
        let watermark = |number: usize| {
            let grain = graph.forwards[number].arrived.grain().filter(|_| is_running)?;
            let least = lanes.iter().map(|lane| lane.graph.forwards[number].sent.get()).min()?;
            Some(floor(least, grain))
        };
        let watermarks = (0..graph.forwards.len()).map(|it| watermark(it).unwrap_or(Time::MIN));
        let step = (graph.promised_grace.get() / AGES_PER_GRACE).max(1);
        let age = match is_running {
            // The windows of the job's readers wait for it.
            true if graph.announces_age_from(1) && !lanes[0].is_dozing => {
                floor(age, step.min(AGE_GRAIN_MS))
            }
            true if graph.reads_age => floor(age, step),
            true if graph.announces_age_from(1) => floor(age, DOZING_GRAIN_MS),
            _ => 0,
        };
        Self { phase, age, watermarks: watermarks.collect() }
    }

    /// Takes each part of `other` that compares to its own as `wanted`.
    pub fn merge(&mut self, other: &Self, wanted: Ordering) {
        if other.phase.cmp(&self.phase) == wanted {
            self.phase = other.phase;
        }
        let times = self.watermarks.iter_mut().zip(&other.watermarks);
        for (own, other) in times.chain([(&mut self.age, &other.age)]) {
            if other.cmp(own) == wanted {
                *own = *other;
            }
        }
    }

    pub fn to_part(&self, tag: Tag, sender: u32) -> Part {
        let mut data = Vec::new();
        put(&mut data, &(sender, self));
        Part { tag, count: 1, data: data.into() }
    }

    fn gist(&self) -> (Phase, Time, &[Time]) {
        (self.phase, self.age / AGE_GRAIN_MS, &self.watermarks)
    }
}

/// What was last sent in reports or in summaries.
#[derive(Default)]
pub(super) struct Announcement {
    pub last: Option<Progress>,
    /// Whether there may be news.
    pub is_outdated: bool,
    not_before: Duration,
}

impl Announcement {
    pub fn is_news(&self, progress: &Progress) -> bool {
        self.last.as_ref().is_none_or(|last| last.gist() != progress.gist())
    }

    pub fn due(&self) -> Option<Duration> {
        self.is_outdated.then_some(self.not_before)
    }

    /// The progress to send now, if it is time and there is news.
    pub fn poll(
        &mut self,
        now: Duration,
        period: Duration,
        progress: impl FnOnce() -> Option<Progress>,
    ) -> Option<&Progress> {
        self.due().filter(|&due| due <= now)?;
        (self.is_outdated, self.not_before) = (false, now + period);
        let news = progress().filter(|it| self.is_news(it))?;
        Some(self.last.insert(news))
    }
}
