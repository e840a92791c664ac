//! Tells whether this node keeps a connection's producer from getting a job's input into the log.
//!
//! Age leaves out the time in which the log could not have taken a record's partner, so the job's clock
//! must then stand still. Records can wait in three places, and each has its sign:
//!
//! - In the node. A request stays unanswered for long, or is refused for the time being.
//! - In the socket. The next request is left unread for most of a period.
//! - In the producer, which opens only so many requests. It waits for slow answers for most of a period, and a
//!   partition's batches come later after their timestamps than before. Or, since timestamps may stand still or
//!   jump, its batches have stopped growing and bring fewer records a second than before. Slow answers alone
//!   show nothing, since most producers then just send fuller requests.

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
/// If most answers take less than this, a producer that falls behind does so by itself.
const SLOW_ANSWER: Duration = Duration::from_millis(20);
/// A producer counts as held for so long after a slow period, since a backlog outlasts a few quick answers.
const HELD_FOR: Duration = Duration::from_secs(3);
/// Timestamps that stand still for up to this may be those of one burst, which is still waiting.
const LONGEST_BURST: Duration = Duration::from_secs(60);
/// Unless batches are full, a lag becomes usual in so many times its length. It may be only a step of the
/// producer's clock, which must not stop age for good.
const FORGIVING_FACTOR: i64 = 20;
/// A producer may bring its backlog from another connection. So up to this much of a partition's first lag
/// counts as one, although the clocks may merely differ.
const MOST_INHERITED_MS: i64 = 60_000;

/// One connection's waits. It does no I/O.
pub struct ProducerBacklog {
    /// When the connection began, also by the wall clock.
    connected: (Instant, i64),
    partitions: FxHashMap<Tag, PartitionLag>,
    /// When each unanswered produce request was read.
    open: VecDeque<Instant>,
    is_unread: bool,
    /// The period's times are counted up to here.
    counted: Instant,
    period_start: Instant,
    period: Period,
    last_batch: Instant,
    held_until: Instant,
    shortfall: Shortfall,
}

#[derive(Default)]
struct Period {
    unread: Duration,
    /// For how long any request was open.
    busy: Duration,
    quick_answers: usize,
    slow_answers: usize,
    has_refused: bool,
    records: u64,
}

/// The records that a held producer has not sent, if it still makes them as fast as when it was free.
#[derive(Default)]
struct Shortfall {
    usual_per_second: f64,
    records: f64,
}

/// A partition's batches in one period.
#[derive(Clone, Copy)]
struct Batches {
    least_lag_ms: i64,
    greatest_timestamp_ms: u64,
    fewest_records: u32,
}

/// How long after their timestamps a partition's batches come. Producers have a queue for each.
struct PartitionLag {
    current: Option<Batches>,
    /// Those of the last period that had any.
    last: Option<Batches>,
    /// When the timestamps last changed.
    moved: Option<Instant>,
    /// The most records in a batch since the producer was last free to send.
    most_records: u32,
    /// About the least since the producer was last free to send.
    usual_ms: i64,
    is_behind: bool,
}

impl ProducerBacklog {
    pub fn new(now: Instant, wall_ms: i64) -> Self {
        Self {
            connected: (now, wall_ms),
            partitions: FxHashMap::default(),
            open: VecDeque::new(),
            is_unread: false,
            counted: now,
            period_start: now,
            period: Period::default(),
            last_batch: now,
            held_until: now,
            shortfall: Shortfall::default(),
        }
    }

    /// Notes a batch for a partition of a job's input.
    pub fn note_batch(&mut self, now: Instant, tag: Tag, timestamp_ms: u64, records: u32) {
        let wall_ms = self.connected.1 + (now - self.connected.0).as_millis() as i64;
        let lag_ms = wall_ms.saturating_sub_unsigned(timestamp_ms);
        let partition = self.partitions.entry(tag).or_insert(PartitionLag {
            current: None,
            last: None,
            moved: None,
            most_records: 0,
            usual_ms: lag_ms - lag_ms.clamp(0, MOST_INHERITED_MS),
            is_behind: false,
        });
        let known = partition.current;
        partition.current = Some(Batches {
            least_lag_ms: known.map_or(lag_ms, |it| it.least_lag_ms.min(lag_ms)),
            greatest_timestamp_ms: known.map_or(0, |it| it.greatest_timestamp_ms).max(timestamp_ms),
            fewest_records: known.map_or(records, |it| it.fewest_records.min(records)),
        });
        partition.most_records = partition.most_records.max(records);
        self.period.records += u64::from(records);
        self.last_batch = now;
    }

    /// Notes that a batch has to be sent again, because the node had no time or no room for it.
    pub fn note_refusal(&mut self) {
        self.period.has_refused = true;
    }

    /// Notes how many produce requests are unanswered from now on, and whether another is left unread.
    /// At the end of a period, gives the spaces of the inputs that were kept waiting in it.
    pub fn update(&mut self, now: Instant, open: usize, is_unread: bool) -> Vec<u32> {
        let time = now - std::mem::replace(&mut self.counted, now);
        if self.is_unread {
            self.period.unread += time;
        }
        if !self.open.is_empty() {
            self.period.busy += time;
        }
        let waiting =
            if now >= self.period_start + PERIOD { self.end_period(now) } else { Vec::new() };
        for read in self.open.drain(..self.open.len().saturating_sub(open)) {
            match now < read + SLOW_ANSWER {
                true => self.period.quick_answers += 1,
                false => self.period.slow_answers += 1,
            }
        }
        self.open.resize(open, now);
        self.is_unread = is_unread;
        waiting
    }

    /// When to call [`Self::update`] even if nothing has happened.
    pub fn due(&self) -> Option<Instant> {
        let may_wait = !self.open.is_empty() || self.period.has_refused;
        (may_wait && !self.partitions.is_empty()).then_some(self.period_start + PERIOD)
    }

    fn end_period(&mut self, now: Instant) -> Vec<u32> {
        let length = now - std::mem::replace(&mut self.period_start, now);
        let (period, half) = (std::mem::take(&mut self.period), length / 2);
        let is_unanswered = self.open.front().is_some_and(|&read| now > read + HARMLESS_WAIT);
        let holds_all = period.has_refused || is_unanswered || period.unread > half;
        let is_slow =
            holds_all || period.busy > half && period.slow_answers >= period.quick_answers;
        if is_slow {
            self.held_until = now + HELD_FOR;
        }
        let is_held = now < self.held_until;
        let may_have_more = match period.records {
            // It may have turned to streams that no job reads.
            0 if !holds_all && now > self.last_batch + HELD_FOR => false,
            0 => self.partitions.values().any(|it| it.may_have_more_after(it.last)),
            _ => self.partitions.values().any(|it| it.may_have_more_after(it.current)),
        };
        self.shortfall.end_period(length, period.records, is_held, may_have_more);
        let holds_all = holds_all || self.shortfall.is_harmful();
        self.partitions.values_mut().for_each(|it| it.end_period(now, is_held));
        let waiting = self.partitions.iter().filter(|(_, it)| holds_all || it.is_behind);
        let mut spaces = Vec::from_iter(waiting.map(|(tag, _)| tag.space()));
        spaces.sort_unstable();
        spaces.dedup();
        spaces
    }
}

impl Shortfall {
    fn end_period(&mut self, length: Duration, records: u64, is_held: bool, may_have_more: bool) {
        let missing = self.usual_per_second * length.as_secs_f64() - records as f64;
        let is_catching_up = -missing > records as f64 / 8.0;
        if may_have_more && (is_held || is_catching_up) {
            self.records = (self.records + missing).max(0.0);
        } else {
            self.records = 0.0;
        }
        if !is_held {
            // The mean of about the last four periods.
            self.usual_per_second -= missing / length.max(4 * PERIOD).as_secs_f64();
        }
    }

    fn is_harmful(&self) -> bool {
        self.records > self.usual_per_second * HARMLESS_WAIT.as_secs_f64()
    }
}

impl PartitionLag {
    /// A batch that is clearly smaller than an earlier one has emptied the producer's queue.
    fn are_full(&self, batches: Batches) -> bool {
        batches.fewest_records >= self.most_records - self.most_records / 4
    }

    /// Whether neither the sizes of these batches nor their timestamps show that the producer keeps up.
    fn may_have_more_after(&self, batches: Option<Batches>) -> bool {
        batches.is_some_and(|it| {
            self.are_full(it) && it.least_lag_ms.unsigned_abs() > HARMLESS_WAIT.as_millis() as u64
        })
    }

    fn end_period(&mut self, now: Instant, is_held: bool) {
        let (last, current) = (self.last, self.current.take());
        self.last = current.or(last);
        // The first period may have begun long before the producer turned to this node.
        let Some(last) = last else { return };
        // Without a batch, the partition may only be waiting for its turn.
        let Batches { least_lag_ms: lag_ms, greatest_timestamp_ms, .. } = current.unwrap_or(last);
        if greatest_timestamp_ms != last.greatest_timestamp_ms {
            self.moved = Some(now);
        }
        // Timestamps that never move say nothing of when their records were made.
        let is_telling = current.is_none() || self.moved.is_some_and(|it| now < it + LONGEST_BURST);
        let is_catching_up = self.is_behind && lag_ms < last.least_lag_ms;
        let is_full = self.most_records > 1 && current.is_some_and(|it| self.are_full(it));
        let forgiven_ms = if is_full { 0 } else { PERIOD.as_millis() as i64 / FORGIVING_FACTOR };
        self.usual_ms = match is_held && is_telling || is_catching_up {
            true => self.usual_ms.saturating_add(forgiven_ms).min(lag_ms),
            false => lag_ms,
        };
        self.is_behind = lag_ms.saturating_sub(self.usual_ms) > HARMLESS_WAIT.as_millis() as i64;
        if !is_held {
            self.most_records = 0;
        }
    }
}
