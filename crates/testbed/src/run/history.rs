//! The audit that ends a run with faults: all nine streams are read again, and must hold exactly
//! what was acknowledged and what was read before, each record at its offset.
//!
//! Outputs that will not last until then are read again on the way, when they are half as old as
//! their retention. No output may leave its stream before it has been read twice.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

use super::Shared;
use crate::kafka::{self, Consumer, Delivery, Directory, Edge, Record};
use crate::load::{Encoder, Habits, Script};
use crate::oracle::{Findings, Rule};
use crate::stream::Stream;

/// How long reading may go without progress.
const PATIENCE: Duration = Duration::from_secs(20);
/// How often outputs that expire are read again.
const REVIEW_GAP: Duration = Duration::from_secs(5);

/// How often retention may overtake the last reading of one stream.
const MAX_RACES: u32 = 8;

#[derive(Debug)]
struct Overtaken;

impl std::fmt::Display for Overtaken {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("retention overtook the reader")
    }
}

/// An offset for each partition of each output.
type Offsets = BTreeMap<Stream, Vec<i64>>;

/// The outputs that were read, and the inputs whose offsets do not follow from the script.
#[derive(Default)]
pub(super) struct History {
    prints: BTreeMap<Stream, Prints>,
    /// Everything below these has been read twice.
    reviewed: Offsets,
}

/// A fingerprint of each record of a stream, by partition and offset, or 0 for none.
#[derive(Clone, Default)]
struct Prints(BTreeMap<u32, Vec<u32>>);

impl History {
    pub fn note(&mut self, stream: Stream, delivery: &Delivery) {
        self.prints.entry(stream).or_default().note(delivery, 0);
    }

    pub fn note_input(&mut self, stream: Stream, partition: u32, offset: u64, print: u32) {
        let prints = self.prints.entry(stream).or_default().0.entry(partition).or_default();
        prints.resize(prints.len().max(offset as usize + 1), 0);
        prints[offset as usize] = print;
    }

    /// Returns how many records were read again. Inputs past their retention are left out.
    pub fn audit(&self, script: &Script, directory: &Directory, findings: &mut Findings) -> u64 {
        let mut count = 0;
        for stream in script.load().streams() {
            let noted = self.prints.get(&stream).cloned();
            let (rule, before) = if Stream::INPUTS.contains(&stream) {
                (
                    Rule::Durability,
                    noted.unwrap_or_else(|| Prints::of_input(script.clone(), stream)),
                )
            } else {
                (Rule::Permanence, noted.unwrap_or_default())
            };
            let (starts, after) = match retry_if_overtaken(|| read_all(directory, stream)) {
                Ok(found) => found,
                Err(error) => {
                    findings.add(rule, format!("{stream} cannot be read again: {error:#}"));
                    continue;
                }
            };
            for (partition, start) in (0..).zip(starts) {
                let reviewed = self.reviewed.get(&stream).map_or(0, |it| it[partition as usize]);
                if rule == Rule::Permanence && start > reviewed {
                    let what = format!("offsets {reviewed} to {start} before their second reading");
                    findings.add(rule, format!("{stream}/{partition} has lost {what}"));
                }
                let (before, after) = (before.of(partition), after.of(partition));
                count += after.len() as u64;
                if let Some(what) = difference(before, start, after) {
                    findings.add(rule, format!("{stream}/{partition} {what}"));
                }
            }
        }
        count
    }

    fn ends(&self, directory: &Directory) -> Offsets {
        let of_stream = |(&stream, prints): (&Stream, &Prints)| {
            let partitions = 0..directory.partitions(stream.name()).unwrap_or(0);
            (stream, partitions.map(|it| prints.of(it).len() as i64).collect())
        };
        self.prints.iter().filter(|it| Stream::OUTPUTS.contains(it.0)).map(of_stream).collect()
    }
}

/// Reads each output again once it is `age` old, until the trial stops.
pub(super) fn review(shared: &Shared, directory: &Directory, age: Duration) {
    let mut due = VecDeque::<(Duration, Offsets)>::new();
    while !shared.is_stopped() {
        thread::sleep(REVIEW_GAP);
        due.push_back((shared.now() + age, shared.history.lock().ends(directory)));
        while let Some((_, ends)) = due.pop_front_if(|(at, _)| *at <= shared.now()) {
            ends.into_iter().for_each(|(stream, ends)| reread(shared, directory, stream, ends));
        }
    }
}

/// What faults keep from being read is left to the next time, or to the audit.
fn reread(shared: &Shared, directory: &Directory, stream: Stream, ends: Vec<i64>) {
    let reviewed = shared.history.lock().reviewed.get(&stream).cloned();
    let starts = reviewed.unwrap_or_else(|| vec![0; ends.len()]);
    let Ok(after) = read(directory, stream, &starts, &ends) else { return };
    // In the judge's order.
    let (mut oracle, mut history) = (shared.oracle.lock(), shared.history.lock());
    for (partition, (&start, &end)) in (0..).zip(starts.iter().zip(&ends)) {
        let before = &history.prints[&stream].of(partition)[..end as usize];
        let after = after.of(partition);
        let after = &after[..after.len().min((end - start) as usize)];
        if let Some(what) = difference(before, start, after) {
            oracle.findings.add(Rule::Permanence, format!("{stream}/{partition} {what}"));
        }
    }
    history.reviewed.insert(stream, ends);
}

/// How a partition that now reads as `after`, from offset `start`, differs from what it was.
fn difference(before: &[u32], start: i64, after: &[u32]) -> Option<String> {
    let start = (start as usize).min(before.len());
    let before = &before[start..];
    (before != after).then(|| {
        let same = before.iter().zip(after).take_while(|(a, b)| a == b).count();
        let (offset, had, has) = (start + same, before.len(), after.len());
        format!("reads differently from offset {offset}, and has {has} records for {had}")
    })
}

impl Prints {
    fn of_input(mut script: Script, stream: Stream) -> Self {
        let (mut prints, mut encoder) = (Self::default(), Encoder::new(&Habits::PLAIN));
        let advertisers = script.advertisers().clone();
        for beat in 0..=script.last_beat() {
            script.play(beat, stream, |partition, event| {
                let print = fingerprint(encoder.encode(event, &advertisers));
                prints.0.entry(partition).or_default().push(print);
            });
        }
        prints
    }

    /// Offsets are counted from `start`.
    fn note(&mut self, delivery: &Delivery, start: i64) {
        let prints = self.0.entry(delivery.partition).or_default();
        for Record { offset, key, value } in &delivery.records {
            prints.resize((offset - start) as usize, 0);
            prints.push(fingerprint((key.as_deref(), value.as_deref())));
        }
    }

    fn of(&self, partition: u32) -> &[u32] {
        self.0.get(&partition).map_or(&[], Vec::as_slice)
    }
}

pub(super) fn fingerprint(record: (Option<&[u8]>, Option<&[u8]>)) -> u32 {
    (FxBuildHasher.hash_one(record) as u32).max(1)
}

/// Tries twice, not counting the few tries in which retention overtook the reader.
fn retry_if_overtaken<T>(mut read: impl FnMut() -> Result<T>) -> Result<T> {
    let (mut spare_tries, mut spare_races) = (1, MAX_RACES);
    loop {
        match read() {
            Err(error) if error.is::<Overtaken>() && spare_races > 0 => spare_races -= 1,
            Err(_) if spare_tries > 0 => spare_tries -= 1,
            result => return result,
        }
    }
}

/// All that a stream holds now, and the offset at which each partition starts.
fn read_all(directory: &Directory, stream: Stream) -> Result<(Vec<i64>, Prints)> {
    let ends = kafka::offsets(directory, stream.name(), Edge::Latest)?;
    let starts = kafka::offsets(directory, stream.name(), Edge::Earliest)?;
    let prints = read(directory, stream, &starts, &ends);
    Ok((starts.clone(), prints.with_context(|| format!("it began at {starts:?}"))?))
}

/// Whether a reader was told that it is out of range, and a partition now starts beyond it.
fn is_overtaken(consumer: &Consumer, directory: &Directory, stream: Stream) -> bool {
    consumer.last_trouble().is_some_and(|it| it.contains("OffsetOutOfRange"))
        && kafka::offsets(directory, stream.name(), Edge::Earliest)
            .is_ok_and(|starts| !consumer.has_reached(&starts))
}

/// Each partition from its start, at least as far as its end.
fn read(directory: &Directory, stream: Stream, starts: &[i64], ends: &[i64]) -> Result<Prints> {
    let consumer = Consumer::new(directory, stream.name(), starts);
    let (prints, heard_at) = (Mutex::new(Prints::default()), Mutex::new(Instant::now()));
    let stop = AtomicBool::new(false);
    let mut was_overtaken = false;
    thread::scope(|scope| {
        scope.spawn(|| {
            consumer.run(&stop, |delivery| {
                prints.lock().note(&delivery, starts[delivery.partition as usize]);
                *heard_at.lock() = delivery.at;
            });
        });
        while !consumer.has_reached(ends) && heard_at.lock().elapsed() < PATIENCE {
            // Waiting would only let retention remove more of what is to be checked.
            was_overtaken = is_overtaken(&consumer, directory, stream);
            if was_overtaken {
                break;
            }
            thread::sleep(Duration::from_millis(10));
        }
        stop.store(true, Ordering::Relaxed);
    });
    if !consumer.has_reached(ends) {
        let error = anyhow!(consumer.last_trouble().unwrap_or_else(|| "nothing more came".into()));
        return Err(if was_overtaken { error.context(Overtaken) } else { error });
    }
    Ok(prints.into_inner())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_reader_that_retention_has_overtaken_gets_further_tries() {
        let tries = |error: fn() -> anyhow::Error| {
            let mut count = 0;
            let result = retry_if_overtaken::<()>(|| {
                count += 1;
                Err(error())
            });
            assert!(result.is_err());
            count
        };
        assert_eq!(tries(|| anyhow!("OffsetOutOfRange")), 2);
        let overtaken = || anyhow!("OffsetOutOfRange").context(Overtaken).context("it began at 0");
        assert_eq!(tries(overtaken), 2 + MAX_RACES);
    }
}
