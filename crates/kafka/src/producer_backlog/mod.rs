//! Tells whether this node keeps a connection's producer from getting a job's input into the log.
//!
//! Age leaves out the time in which the log could not have taken a record's partner, so the job's clock must then stand
//! still. That goes only by what the node itself does: it leaves a request unanswered for long, refuses one for the time
//! being, or leaves the next one unread for most of a period.
//!
//! A backlog inside a producer looks just like a producer that keeps up and whose clock is slow, so it stops no clock. Its
//! records arrive with old times, and jobs wait for those by themselves. It only ends the pacing of its answers.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tagline_log::Tag;
use tokio::time::Instant;

/// How often a connection is judged.
const PERIOD: Duration = Duration::from_millis(500);
/// A wait of up to this does no harm, since a record's age starts several seconds after it was logged.
const HARMLESS_WAIT: Duration = Duration::from_secs(1);

/// One connection's waits. It does no I/O.
pub struct ProducerBacklog {
    connected: Instant,
    partitions: FxHashMap<Tag, PartitionLag>,
    /// When each unanswered produce request was read.
    open: VecDeque<Instant>,
    is_unread: bool,
    /// The period's times are counted up to here.
    counted: Instant,
    period_start: Instant,
    /// For how long a request has been left unread in this period.
    unread: Duration,
    has_refused: bool,
}

/// What a period has shown.
#[derive(Debug, Default, PartialEq)]
pub struct Verdict {
    /// The spaces of the inputs that the node has kept waiting.
    pub kept_waiting: Vec<u32>,
    /// Whether it did, or the producer has fallen further behind its own timestamps.
    pub is_behind: bool,
}

/// How long after their timestamps a partition's batches come, up to a constant.
struct PartitionLag {
    least_in_period_ms: Option<i64>,
    /// The least since the producer was last found behind.
    usual_ms: i64,
}

impl ProducerBacklog {
    pub fn new(now: Instant) -> Self {
        Self {
            connected: now,
            partitions: FxHashMap::default(),
            open: VecDeque::new(),
            is_unread: false,
            counted: now,
            period_start: now,
            unread: Duration::ZERO,
            has_refused: false,
        }
    }

    /// Notes a batch for a partition of a job's input.
    pub fn note_batch(&mut self, now: Instant, tag: Tag, timestamp_ms: u64) {
        let lag_ms =
            ((now - self.connected).as_millis() as i64).saturating_sub_unsigned(timestamp_ms);
        let first = PartitionLag { least_in_period_ms: None, usual_ms: lag_ms };
        let least = &mut self.partitions.entry(tag).or_insert(first).least_in_period_ms;
        *least = Some(least.map_or(lag_ms, |it| it.min(lag_ms)));
    }

    /// Notes that a batch has to be sent again, because the node had no time or no room for it.
    pub fn note_refusal(&mut self) {
        self.has_refused = true;
    }

    /// Notes how many produce requests are unanswered from now on, and whether another is left unread. The verdict is empty
    /// unless a period has ended.
    pub fn update(&mut self, now: Instant, open: usize, is_unread: bool) -> Verdict {
        let time = now - std::mem::replace(&mut self.counted, now);
        if std::mem::replace(&mut self.is_unread, is_unread) {
            self.unread += time;
        }
        let verdict = (now >= self.period_start + PERIOD).then(|| self.end_period(now));
        self.open.drain(..self.open.len().saturating_sub(open));
        self.open.resize(open, now);
        verdict.unwrap_or_default()
    }

    /// When to call [`Self::update`] even if nothing has happened.
    pub fn due(&self) -> Option<Instant> {
        let may_wait = !self.open.is_empty() || self.has_refused;
        (may_wait && !self.partitions.is_empty()).then_some(self.period_start + PERIOD)
    }

    fn end_period(&mut self, now: Instant) -> Verdict {
        let length = now - std::mem::replace(&mut self.period_start, now);
        let is_unanswered = self.open.front().is_some_and(|&read| now > read + HARMLESS_WAIT);
        let is_unread = std::mem::take(&mut self.unread) > length / 2;
        let holds = std::mem::take(&mut self.has_refused) || is_unanswered || is_unread;
        let mut kept_waiting =
            Vec::from_iter(self.partitions.keys().filter(|_| holds).map(|it| it.space()));
        kept_waiting.sort_unstable();
        kept_waiting.dedup();
        let behind = self.partitions.values_mut().filter_map(|it| it.end_period().then_some(()));
        Verdict { is_behind: behind.count() > 0 || !kept_waiting.is_empty(), kept_waiting }
    }
}

impl PartitionLag {
    /// Says whether its batches have come clearly later than before.
    fn end_period(&mut self) -> bool {
        let Some(lag_ms) = self.least_in_period_ms.take() else { return false };
        let is_behind = lag_ms.saturating_sub(self.usual_ms) > HARMLESS_WAIT.as_millis() as i64;
        self.usual_ms = if is_behind { lag_ms } else { self.usual_ms.min(lag_ms) };
        is_behind
    }
}
