//! Drives and checks the `tally` job, whose state is overwritten and never expires.
//!
//! Each record of `touches` overwrites its key's block, and must give one row of `tallies` with
//! the key's next count, and word that the block was as the last touch had left it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::Deserialize;

use crate::kafka::{Consumer, Delivery, Directory, Producer};

const TOUCHES: &str = "touches";
const TALLIES: &str = "tallies";
/// Every partition is touched this often, so that every task has something to commit.
const PULSE: Duration = Duration::from_millis(100);
/// The most touches of a partition that may be unanswered.
const WINDOW: u64 = 100;
const PATIENCE: Duration = Duration::from_secs(60);

/// The traffic of a run.
pub(crate) struct Tally {
    partitions: Vec<Mutex<Partition>>,
    failure: Mutex<Option<anyhow::Error>>,
}

/// Its keys are touched in turn.
struct Partition {
    /// The count last read for each key.
    counts: Vec<u64>,
    wanted: u64,
    sent: u64,
    read: u64,
}

#[derive(Deserialize)]
struct Row {
    key: String,
    count: u64,
    intact: bool,
}

impl Tally {
    /// Keeps traffic going while `scenario` runs, with `keys[p]` keys in partition `p`.
    pub fn run<T>(
        bootstrap: &str,
        keys: &[u64],
        scenario: impl FnOnce(&Self) -> Result<T>,
    ) -> Result<T> {
        let directory = Directory::open(bootstrap, [TOUCHES, TALLIES].into_iter())?;
        let producer = Producer::open(&directory, TOUCHES, Duration::from_millis(5))?;
        let consumer = Consumer::new(&directory, TALLIES, &vec![0; keys.len()]);
        let partition = |&keys: &u64| {
            Mutex::new(Partition { counts: vec![0; keys as usize], wanted: 0, sent: 0, read: 0 })
        };
        let tally = Self { partitions: keys.iter().map(partition).collect(), failure: None.into() };
        let stop = AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(|| tally.note(tally.send(producer, &stop)));
            scope.spawn(|| consumer.run(&stop, |delivery| tally.note(tally.check(&delivery))));
            let outcome = scenario(&tally);
            stop.store(true, Ordering::Relaxed);
            outcome
        })
    }

    /// Touches each key `rounds(partition)` times, and waits for the answers. `progress` is told
    /// how many are outstanding. Fails if any answer so far was wrong.
    pub fn touch(&self, rounds: impl Fn(u32) -> u64, progress: impl Fn(u64)) -> Result<()> {
        let raise = |(index, partition): (u32, &Mutex<Partition>)| {
            let mut partition = partition.lock();
            partition.wanted += rounds(index) * partition.counts.len() as u64;
            partition.wanted
        };
        let goals: Vec<_> = (0..).zip(&self.partitions).map(raise).collect();
        let (mut least, mut moved_at) = (u64::MAX, Instant::now());
        while least > 0 {
            sleep(Duration::from_millis(50));
            let pairs = goals.iter().zip(&self.partitions);
            let left = pairs.map(|(goal, it)| goal.saturating_sub(it.lock().read)).sum();
            if let Some(failure) = self.failure.lock().take() {
                return Err(failure);
            }
            if left < least {
                (least, moved_at) = (left, Instant::now());
                progress(left);
            }
            ensure!(moved_at.elapsed() < PATIENCE, "{left} touches were never answered");
        }
        Ok(())
    }

    fn send(&self, mut producer: Producer, stop: &AtomicBool) -> Result<()> {
        let mut pulse_at = Instant::now();
        while !stop.load(Ordering::Relaxed) {
            let now = Instant::now();
            let has_pulse = now >= pulse_at;
            if has_pulse {
                pulse_at = now + PULSE;
            }
            for (index, partition) in (0..).zip(&self.partitions) {
                let mut partition = partition.lock();
                partition.wanted += u64::from(has_pulse);
                // Two touches of a key in one marker would be logged as one.
                let keys = partition.counts.len() as u64;
                while partition.sent < partition.wanted.min(partition.read + WINDOW.min(keys)) {
                    let key = format!("{index}-{}", partition.sent % keys);
                    producer.push(index, now, 0, (Some(key.as_bytes()), Some(b"touch")));
                    partition.sent += 1;
                }
            }
            producer.pump()?;
            sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    fn check(&self, delivery: &Delivery) -> Result<()> {
        let mut partition = self.partitions[delivery.partition as usize].lock();
        for record in &delivery.records {
            let Row { key, count, intact } =
                serde_json::from_slice(record.value.as_deref().unwrap_or_default())?;
            let number = key.strip_prefix(&format!("{}-", delivery.partition));
            let last = number.and_then(|it| partition.counts.get_mut(it.parse::<usize>().ok()?));
            let last =
                std::mem::replace(last.with_context(|| format!("{key} is no key here"))?, count);
            ensure!(count == last + 1, "the count of {key} went from {last} to {count}");
            ensure!(intact, "the block of {key} was not as touch {last} had left it");
            partition.read += 1;
            ensure!(partition.read <= partition.sent, "{key} has more tallies than touches");
        }
        Ok(())
    }

    fn note(&self, outcome: Result<()>) {
        if let Err(failure) = outcome {
            self.failure.lock().get_or_insert(failure);
        }
    }
}
