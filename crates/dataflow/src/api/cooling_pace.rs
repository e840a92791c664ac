//! How fast a process moves cold state out of memory.
//!
//! Half a minute's worth of blocks can turn cold at once, in every task of a thread. Each step writes to a file,
//! so at full speed they would leave events no time. A backlog therefore goes at a slow, steady pace, plus
//! two steps for each new block, so that it shrinks at any rate of input.

use std::time::Duration;

/// The steady pace is one step in this time.
const PERIOD: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct CoolingPace {
    /// When the next period starts, if there is a backlog.
    resumes_at: Option<Duration>,
    /// How many blocks the stores had ever made, at the last visit.
    blocks: Option<u64>,
}

impl CoolingPace {
    /// How many steps this visit may take.
    pub fn allow(&mut self, now: Duration, blocks: u64) -> u64 {
        let new_blocks = blocks.saturating_sub(self.blocks.replace(blocks).unwrap_or(blocks));
        2 * new_blocks + u64::from(self.resumes_at.is_none_or(|at| at <= now))
    }

    /// Notes whether the visit used all of its steps, and gives the time of the next if so.
    pub fn finish(&mut self, now: Duration, has_backlog: bool) -> Option<Duration> {
        let next = self.resumes_at.filter(|&at| at > now).unwrap_or(now + PERIOD);
        self.resumes_at = has_backlog.then_some(next);
        self.resumes_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The steps of a second with a backlog, and a turn in each millisecond.
    fn steps(blocks_per_turn: u64) -> u64 {
        let mut pace = CoolingPace::default();
        let visit = |ms: u64| {
            let now = Duration::from_millis(ms);
            let steps = pace.allow(now, ms * blocks_per_turn);
            assert!(pace.finish(now, true) > Some(now));
            steps
        };
        (0..1000).map(visit).sum()
    }

    #[test]
    fn a_backlog_goes_slowly_but_faster_than_state_grows() {
        assert_eq!([0, 3].map(steps), [100, 100 + 2 * 3 * 999]);
    }
}
