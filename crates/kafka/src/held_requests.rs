//! Tells whether this node keeps a connection's records from getting into the log.
//!
//! Age leaves out the time in which the log could not have taken a record's partner, so the clocks of the jobs that
//! read those records must then stand still. The node goes only by what it does itself: it leaves a produce request
//! unanswered for long, refuses one for the time being, or leaves the next one unread. Records that wait in their
//! producer are no concern here, since a job sees that backlog in their times.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

/// How often a connection is judged.
const PERIOD: Duration = Duration::from_millis(500);
/// A wait of up to this does no harm, since a record's age starts several seconds after it was logged.
const HARMLESS_WAIT: Duration = Duration::from_secs(1);

/// One connection's produce requests. It does no I/O.
pub struct HeldRequests {
    /// The spaces of the jobs' inputs that the connection has written to.
    inputs: BTreeSet<u32>,
    /// When each unanswered request was read.
    open: VecDeque<Instant>,
    is_unread: bool,
    /// `unread` is counted up to here.
    counted: Instant,
    period_start: Instant,
    /// For how long in this period a request was left unread.
    unread: Duration,
    has_refused: bool,
}

impl HeldRequests {
    pub fn new(now: Instant) -> Self {
        Self {
            inputs: BTreeSet::new(),
            open: VecDeque::new(),
            is_unread: false,
            counted: now,
            period_start: now,
            unread: Duration::ZERO,
            has_refused: false,
        }
    }

    /// Notes a batch for the job's input that has this space.
    pub fn note_input(&mut self, space: u32) {
        self.inputs.insert(space);
    }

    /// Notes that a batch has to be sent again, because the node had no time or no room for it.
    pub fn note_refusal(&mut self) {
        self.has_refused = true;
    }

    /// Notes how many produce requests are unanswered from now on, and whether another is left unread.
    /// At the end of a period, gives the spaces of the inputs that were kept waiting in it.
    pub fn update(&mut self, now: Instant, open: usize, is_unread: bool) -> Vec<u32> {
        let time = now - std::mem::replace(&mut self.counted, now);
        if std::mem::replace(&mut self.is_unread, is_unread) {
            self.unread += time;
        }
        let was_held = now >= self.period_start + PERIOD && self.end_period(now);
        self.open.drain(..self.open.len().saturating_sub(open));
        self.open.resize(open, now);
        if was_held { self.inputs.iter().copied().collect() } else { Vec::new() }
    }

    /// When to call [`Self::update`] even if nothing has happened.
    pub fn due(&self) -> Option<Instant> {
        let may_wait = !self.open.is_empty() || self.has_refused;
        (may_wait && !self.inputs.is_empty()).then_some(self.period_start + PERIOD)
    }

    /// Says whether the node has held a request in the period.
    fn end_period(&mut self, now: Instant) -> bool {
        let length = now - std::mem::replace(&mut self.period_start, now);
        let was_unread = std::mem::take(&mut self.unread) > length / 2;
        let is_unanswered = self.open.front().is_some_and(|&read| now > read + HARMLESS_WAIT);
        std::mem::take(&mut self.has_refused) || was_unread || is_unanswered
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds, of ten, in which the input is said to wait. `scene` gives the number of open requests at each
    /// millisecond, and whether another is unread.
    fn held_seconds(scene: fn(u64) -> (usize, bool)) -> Vec<u64> {
        let start = Instant::now();
        let mut requests = HeldRequests::new(start);
        requests.note_input(7);
        let held = (0..10_000).filter(|&ms| {
            let (open, is_unread) = scene(ms);
            requests.update(start + Duration::from_millis(ms), open, is_unread) == [7]
        });
        Vec::from_iter(BTreeSet::from_iter(held.map(|ms| ms / 1_000)))
    }

    #[test]
    fn input_waits_while_a_request_is_unanswered_for_long_or_is_left_unread() {
        assert_eq!(
            held_seconds(|ms| (usize::from((2_000..5_900).contains(&ms)), false)),
            [3, 4, 5]
        );
        assert_eq!(
            held_seconds(|ms| (usize::from(ms % 100 > 0), (2_000..3_600).contains(&ms))),
            [2, 3]
        );
    }

    #[test]
    fn slow_answers_alone_never_stop_age() {
        assert!(held_seconds(|ms| (usize::from(ms % 900 > 0), false)).is_empty());
    }

    #[test]
    fn a_refusal_is_reported_once_even_if_the_producer_then_backs_off() {
        let start = Instant::now();
        let mut requests = HeldRequests::new(start);
        requests.note_input(7);
        requests.note_refusal();
        assert_eq!(requests.due(), Some(start + PERIOD));
        assert_eq!(requests.update(start + PERIOD, 0, false), [7]);
        assert_eq!(requests.due(), None);
    }
}
