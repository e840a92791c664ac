//! Tells whether this node keeps a connection's producer from getting a job's input into the log.
//!
//! Age leaves out the time in which the log could not have taken a record's partner, so the job's clock
//! must then stand still. Records can wait in three places, and each has its sign:
//!
//! - In the node. A request stays unanswered for long, or is refused for the time being.
//! - In the socket. The next request is left unread for most of a period.
//! - In the producer, which opens only so many requests. It waits for slow answers for most of a period, and a
//!   partition's batches come later after their timestamps than before. Slow answers alone show nothing,
//!   since most producers then just send fuller requests.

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
/// A lag becomes usual in so many times its length. It may be only a step of the producer's clock,
/// which must not stop age for good.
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
}

#[derive(Default)]
struct Period {
    unread: Duration,
    /// For how long any request was open.
    busy: Duration,
    quick_answers: usize,
    slow_answers: usize,
    has_refused: bool,
}

/// How long after their timestamps a partition's batches come. Producers have a queue for each.
struct PartitionLag {
    /// The least in this period, and the greatest timestamp.
    current: Option<(i64, u64)>,
    /// The same for the last period that had a batch.
    last: Option<(i64, u64)>,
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
        }
    }

    /// Notes a batch for a partition of a job's input.
    pub fn note_batch(&mut self, now: Instant, tag: Tag, timestamp_ms: u64) {
        let wall_ms = self.connected.1 + (now - self.connected.0).as_millis() as i64;
        let lag_ms = wall_ms.saturating_sub_unsigned(timestamp_ms);
        let PartitionLag { current, .. } = self.partitions.entry(tag).or_insert(PartitionLag {
            current: None,
            last: None,
            usual_ms: lag_ms - lag_ms.clamp(0, MOST_INHERITED_MS),
            is_behind: false,
        });
        let known = current.unwrap_or((lag_ms, timestamp_ms));
        *current = Some((known.0.min(lag_ms), known.1.max(timestamp_ms)));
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
        let half = (now - std::mem::replace(&mut self.period_start, now)) / 2;
        let period = std::mem::take(&mut self.period);
        let is_unanswered = self.open.front().is_some_and(|&read| now > read + HARMLESS_WAIT);
        let holds_all = period.has_refused || is_unanswered || period.unread > half;
        let is_slow =
            holds_all || period.busy > half && period.slow_answers >= period.quick_answers;
        self.partitions.values_mut().for_each(|it| it.end_period(is_slow));
        let waiting = self.partitions.iter().filter(|(_, it)| holds_all || it.is_behind);
        let mut spaces = Vec::from_iter(waiting.map(|(tag, _)| tag.space()));
        spaces.sort_unstable();
        spaces.dedup();
        spaces
    }
}

impl PartitionLag {
    fn end_period(&mut self, is_slow: bool) {
        let (last, current) = (self.last, self.current.take());
        self.last = current.or(last);
        // The first period may have begun long before the producer turned to this node.
        let Some(last) = last else { return };
        // Without a batch, the partition may only be waiting for its turn.
        let (lag_ms, _) = current.unwrap_or(last);
        // Timestamps that stand still say nothing of when their records were made.
        let is_held = is_slow && current.is_none_or(|it| it.1 != last.1);
        let is_catching_up = self.is_behind && lag_ms < last.0;
        let forgiven_ms =
            self.usual_ms.saturating_add(PERIOD.as_millis() as i64 / FORGIVING_FACTOR);
        self.usual_ms = if is_held || is_catching_up { forgiven_ms.min(lag_ms) } else { lag_ms };
        self.is_behind = lag_ms.saturating_sub(self.usual_ms) > HARMLESS_WAIT.as_millis() as i64;
    }
}
