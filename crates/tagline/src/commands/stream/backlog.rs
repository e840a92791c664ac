//! Stops the age of a stream's jobs while the input of `tagline stream write` waits for the log.
//!
//! A line gets its timestamp when it is read, so no node can tell how long it was in a pipe or a file.
//! Its partner in a join would meanwhile grow older than the grace.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use tagline_metadata::{Admin, Catalog};
use tokio::time::sleep;

/// A wait of up to this does no harm, since a record's age starts several seconds after it was logged.
const HARMLESS_WAIT: Duration = Duration::from_secs(1);
/// A node keeps a report for several of these.
const REPORT_PERIOD: Duration = Duration::from_millis(500);
/// How often it looks for new jobs during a backlog.
const CATALOG_PERIOD: Duration = Duration::from_secs(2);
/// A read of this much may have left more behind, since a pipe of 64 KiB can be full with half of that.
const FULL_READ_BYTES: usize = 32 << 10;

/// For how long input may have been waiting. It does no I/O.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    /// The time spent saving, less that spent waiting for input, since a read last took all that there was.
    behind: Duration,
    /// When it began to save what it read last, unless it has finished.
    saving_since: Option<Instant>,
    may_have_more: bool,
}

impl Backlog {
    /// After a read that has waited so long for so many bytes.
    pub fn after_read(self, now: Instant, waited: Duration, bytes: usize) -> Self {
        let behind = self.behind.saturating_sub(waited);
        Self { behind, saving_since: Some(now), may_have_more: bytes >= FULL_READ_BYTES }
    }

    /// After all whole lines that were read have been saved.
    pub fn after_save(self, now: Instant) -> Self {
        let behind = if self.may_have_more { self.wait(now) } else { Duration::ZERO };
        Self { behind, saving_since: None, ..self }
    }

    fn wait(self, now: Instant) -> Duration {
        self.saving_since.map_or(Duration::ZERO, |since| self.behind + (now - since))
    }

    fn is_harmful(self, now: Instant) -> bool {
        self.wait(now) > HARMLESS_WAIT
    }
}

/// Tells the nodes whenever there is a backlog for the stream with this space.
pub async fn report(
    admin: &Admin,
    catalog: &Catalog,
    space: u32,
    is_user: bool,
    backlog: &Cell<Backlog>,
) -> Infallible {
    let until_harmful = async || {
        while !backlog.get().is_harmful(Instant::now()) {
            sleep(REPORT_PERIOD / 5).await;
        }
    };
    let clocks = RefCell::new(catalog.clocks_awaiting(&[space]));
    let follow_jobs = async {
        loop {
            until_harmful().await;
            if let Ok(catalog) = admin.catalog().await {
                clocks.replace(catalog.clocks_awaiting(&[space]));
            }
            sleep(CATALOG_PERIOD).await;
        }
    };
    let tell_nodes = async {
        loop {
            until_harmful().await;
            // A user may not see the jobs, so the nodes find them by the stream.
            let spaces = if is_user { vec![space] } else { clocks.borrow().clone() };
            if !spaces.is_empty() {
                admin.client().pause_age(spaces);
            }
            sleep(REPORT_PERIOD).await;
        }
    };
    tokio::select! { never = follow_jobs => never, never = tell_nodes => never }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether there is a backlog at the end of each round. A round waits so many milliseconds for so many
    /// bytes, and takes so many milliseconds to save them.
    fn verdicts(rounds: &[(u64, usize, u64)]) -> Vec<bool> {
        let (mut now, mut backlog) = (Instant::now(), Backlog::default());
        Vec::from_iter(rounds.iter().map(|&(wait_ms, bytes, save_ms)| {
            now += Duration::from_millis(wait_ms);
            backlog = backlog.after_read(now, Duration::from_millis(wait_ms), bytes);
            now += Duration::from_millis(save_ms);
            let is_harmful = backlog.is_harmful(now);
            backlog = backlog.after_save(now);
            assert!(!backlog.is_harmful(now + 60 * HARMLESS_WAIT), "silent input is no backlog");
            is_harmful
        }))
    }

    #[test]
    fn a_pipe_that_stays_full_is_a_backlog_until_a_read_has_emptied_it() {
        let (full, rest) = ((0, 64 << 10, 400), (0, 100, 400));
        let rounds = [full, full, full, full, rest, rest];
        assert_eq!(verdicts(&rounds), [false, false, true, true, true, false]);
    }

    #[test]
    fn a_line_that_takes_long_to_save_is_a_backlog() {
        assert_eq!(verdicts(&[(0, 100, 1_500), (0, 100, 2)]), [true, false]);
    }

    #[test]
    fn a_writer_that_keeps_up_has_no_backlog_though_commits_are_slow_or_input_comes_in_bursts() {
        for round in [(0, 10_000, 600), (50, 64 << 10, 20)] {
            assert!(!verdicts(&[round; 1_000]).contains(&true));
        }
    }

    #[test]
    #[should_panic(expected = "the backlog was missed")]
    fn known_issue_a_small_pipe_that_stays_full_is_a_backlog() {
        assert!(verdicts(&[(0, 8 << 10, 400); 100])[99], "the backlog was missed");
    }
}
