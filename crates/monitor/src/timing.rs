//! `/metrics/timing`: where this process's time goes. It has too many series for `/metrics`.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::SystemTime;

use tagline_log::{CpuTime, phases};

use crate::{Distribution, Labels, Metrics};

/// The unit of the kernel's figures in `stat`.
const TICK_US: u64 = 10_000;
const STATES: [&str; 3] = ["user", "kernel", "runnable"];

impl Metrics {
    /// How long each phase has taken in this process, and what its threads and its machine have done.
    pub fn of_timing() -> Self {
        let mut page = Self::default();
        let phases = phases::observed().map(|it| {
            let times = Distribution { sum: it.sum.as_secs_f64(), buckets: it.buckets };
            (vec![("phase", it.name.into())], times)
        });
        page.histogram("phase_seconds", "How long each phase of a record's way takes", phases);

        let mut kinds = BTreeMap::<String, [u64; 3]>::new();
        let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        for (name, times) in threads.filter_map(|it| thread_times(&it.path())) {
            let sums = kinds.entry(name).or_default();
            sums.iter_mut().zip(times).for_each(|(sum, time)| *sum += time);
        }
        let series = kinds.iter().flat_map(|(name, sums)| {
            let labels = |state: &str| vec![("thread", name.clone()), ("state", state.into())];
            STATES.map(labels).into_iter().zip(*sums)
        });
        page.counter("thread_microseconds", "Running, or waiting for a core", series);

        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        page.gauge("wall_clock_seconds", "The time on this machine", [(Labels::new(), wall)]);

        let io = fs::read_to_string("/proc/self/io").unwrap_or_default();
        let moved = ["read", "write"].into_iter().filter_map(|way| {
            let bytes = io.lines().find_map(|it| it.strip_prefix(way)?.strip_prefix("_bytes: "))?;
            Some((vec![("direction", way.into())], bytes.parse().ok()?))
        });
        page.counter("storage_bytes", "What the process has read from disks, and written", moved);

        let stolen = CpuTime::read().map(|it| (Labels::new(), it.withheld * TICK_US));
        page.counter("machine_stolen_microseconds", "CPU that the host has withheld", stolen);
        page
    }
}

/// A thread's name, and its time in each of [`STATES`].
fn thread_times(folder: &Path) -> Option<(String, [u64; 3])> {
    let stat = fs::read_to_string(folder.join("stat")).ok()?;
    let (name, rest) = stat.split_once('(')?.1.rsplit_once(')')?;
    let field = |text: &str, index| text.split_whitespace().nth(index)?.parse::<u64>().ok();
    let schedstat = fs::read_to_string(folder.join("schedstat")).unwrap_or_default();
    let runnable_us = field(&schedstat, 1).unwrap_or(0) / 1000;
    Some((name.into(), [field(rest, 11)? * TICK_US, field(rest, 12)? * TICK_US, runnable_us]))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tagline_log::phases::Phase;

    use super::*;

    #[test]
    fn the_page_has_the_phases_that_were_observed_and_each_thread() {
        phases::start_counting();
        [1, 3].into_iter().for_each(|ms| Phase::Commit.observe(Duration::from_millis(ms)));
        let scraper = std::thread::Builder::new().name("a (thread)".into());
        let page = scraper.spawn(|| Metrics::of_timing().into_text()).unwrap().join().unwrap();
        for line in [
            r#"tagline_phase_seconds_sum{phase="commit"} 0.004"#,
            r#"tagline_phase_seconds_bucket{le="0.002097152",phase="commit"} 1"#,
            r#"tagline_thread_microseconds_total{thread="a (thread)",state="user"} "#,
        ] {
            assert!(page.contains(line), "{line} is not in {page}");
        }
        assert!(!page.contains("task_turn"));
    }
}
