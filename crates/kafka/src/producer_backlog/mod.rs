//! Tells whether this node keeps a connection's producer from getting a job's input into the log.
//!
//! Age leaves out the time in which the log could not have taken a record's partner, so the job's clock
//! must then stand still. Records can wait in three places, and each has its sign:
//!
//! - In the node. A request stays unanswered for long, or is refused for the time being.
//! - In the socket. The next request is left unread for most of a period.
//! - In the producer, which opens only so many requests. It is at that limit for most of a period, and its
//!   batches come later after their timestamps than before it got there. The limit alone shows nothing,
//!   since most producers then just send fuller requests.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;
use tokio::time::Instant;

/// How often a connection is judged.
const PERIOD: Duration = Duration::from_millis(500);
/// A wait of up to this does no harm, since a record's age starts several seconds after it was logged.
const HARMLESS_WAIT: Duration = Duration::from_secs(1);

/// One connection's waits. It does no I/O.
pub struct ProducerBacklog {
    connected: Instant,
    streams: SmallVec<[StreamLag; 2]>,
    /// When each unanswered produce request was read.
    open: VecDeque<Instant>,
    /// The most that were open at once, which is taken for the producer's limit.
    most_open: usize,
    is_unread: bool,
    /// The period's times are counted up to here.
    counted: Instant,
    period_start: Instant,
    period: Period,
}

#[derive(Default)]
struct Period {
    unread: Duration,
    at_limit: Duration,
    has_refused: bool,
}

/// How long after their timestamps a stream's batches come. The clocks differ, so only changes count.
struct StreamLag {
    space: u32,
    /// The least in this period, and the greatest timestamp.
    current: Option<(i64, u64)>,
    /// The same for the last period that had a batch.
    last: (i64, u64),
    /// The least since the producer was last free to send.
    usual_ms: i64,
    is_behind: bool,
}

impl ProducerBacklog {
    pub fn new(now: Instant) -> Self {
        Self {
            connected: now,
            streams: SmallVec::new(),
            open: VecDeque::new(),
            most_open: 1,
            is_unread: false,
            counted: now,
            period_start: now,
            period: Period::default(),
        }
    }

    /// Notes a batch of the job's input with this space.
    pub fn note_batch(&mut self, now: Instant, space: u32, timestamp_ms: u64) {
        let lag_ms =
            ((now - self.connected).as_millis() as i64).saturating_sub_unsigned(timestamp_ms);
        let new = (lag_ms, timestamp_ms);
        match self.streams.iter_mut().find(|it| it.space == space) {
            Some(StreamLag { current, .. }) => {
                let known = current.unwrap_or(new);
                *current = Some((known.0.min(lag_ms), known.1.max(timestamp_ms)));
            }
            None => self.streams.push(StreamLag {
                space,
                current: Some(new),
                last: new,
                usual_ms: lag_ms,
                is_behind: false,
            }),
        }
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
        if self.is_unread || self.open.len() >= self.most_open {
            self.period.at_limit += time;
        }
        let waiting =
            if now >= self.period_start + PERIOD { self.end_period(now) } else { Vec::new() };
        self.open.drain(..self.open.len().saturating_sub(open));
        self.open.resize(open, now);
        (self.most_open, self.is_unread) = (self.most_open.max(open), is_unread);
        waiting
    }

    /// When to call [`Self::update`] even if nothing has happened.
    pub fn due(&self) -> Option<Instant> {
        let may_wait = !self.open.is_empty() || self.period.has_refused;
        (may_wait && !self.streams.is_empty()).then_some(self.period_start + PERIOD)
    }

    fn end_period(&mut self, now: Instant) -> Vec<u32> {
        let half = (now - std::mem::replace(&mut self.period_start, now)) / 2;
        let Period { unread, at_limit, has_refused } = std::mem::take(&mut self.period);
        let is_unanswered = self.open.front().is_some_and(|&read| now > read + HARMLESS_WAIT);
        let holds_all = has_refused || is_unanswered || unread > half;
        self.streams.iter_mut().for_each(|it| it.end_period(at_limit > half));
        self.streams.iter().filter(|it| holds_all || it.is_behind).map(|it| it.space).collect()
    }
}

impl StreamLag {
    fn end_period(&mut self, was_at_limit: bool) {
        let Some((lag_ms, timestamp_ms)) = self.current.take() else {
            self.is_behind = false;
            return;
        };
        let last = std::mem::replace(&mut self.last, (lag_ms, timestamp_ms));
        // Timestamps that stand still say nothing of when their records were made.
        let is_held = was_at_limit && timestamp_ms != last.1;
        let is_catching_up = self.is_behind && lag_ms < last.0;
        self.usual_ms = if is_held || is_catching_up { self.usual_ms.min(lag_ms) } else { lag_ms };
        self.is_behind = lag_ms.saturating_sub(self.usual_ms) > HARMLESS_WAIT.as_millis() as i64;
    }
}
