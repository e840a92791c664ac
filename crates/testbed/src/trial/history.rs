//! The audit that ends a run with faults: all nine streams are read again, and must hold exactly
//! what was acknowledged and what was read before, each record at its offset.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use kafka_protocol::records::Record;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

use crate::kafka::{self, Consumer, Delivery, Directory, Edge};
use crate::load::{Encoder, Script};
use crate::oracle::{Findings, Rule};
use crate::stream::Stream;

/// How long reading may go without progress.
const PATIENCE: Duration = Duration::from_secs(20);

/// The outputs that were read.
#[derive(Default)]
pub(super) struct History(BTreeMap<Stream, Prints>);

/// A fingerprint of each record of a stream, by partition and offset, or 0 for none.
#[derive(Clone, Default)]
struct Prints(BTreeMap<u32, Vec<u32>>);

impl History {
    pub fn note(&mut self, stream: Stream, delivery: &Delivery) {
        self.0.entry(stream).or_default().note(delivery, 0);
    }

    /// Returns how many records were read again. Those past their retention are left out.
    pub fn audit(&self, script: &Script, directory: &Directory, findings: &mut Findings) -> u64 {
        let mut count = 0;
        for stream in Stream::all() {
            let (rule, before) = if Stream::INPUTS.contains(&stream) {
                (Rule::Durability, Prints::of_input(script.clone(), stream))
            } else {
                (Rule::Permanence, self.0.get(&stream).cloned().unwrap_or_default())
            };
            // Retention may overtake a reader that starts at the very beginning.
            let (starts, after) = match read(directory, stream).or_else(|_| read(directory, stream))
            {
                Ok(found) => found,
                Err(error) => {
                    findings.add(rule, format!("{stream} cannot be read again: {error:#}"));
                    continue;
                }
            };
            for (partition, start) in (0..).zip(starts) {
                let (before, after) = (before.of(partition), after.of(partition));
                count += after.len() as u64;
                let start = (start as usize).min(before.len());
                let before = &before[start..];
                if before != after {
                    let same = before.iter().zip(after).take_while(|(a, b)| a == b).count();
                    let (offset, had, has) = (start + same, before.len(), after.len());
                    let what = format!("from offset {offset}, and has {has} records for {had}");
                    findings.add(rule, format!("{stream}/{partition} reads differently {what}"));
                }
            }
        }
        count
    }
}

impl Prints {
    fn of_input(mut script: Script, stream: Stream) -> Self {
        let (mut prints, mut encoder) = (Self::default(), Encoder::default());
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
        for Record { offset, key, value, .. } in &delivery.records {
            prints.resize((offset - start) as usize, 0);
            prints.push(fingerprint((key.as_deref(), value.as_deref())));
        }
    }

    fn of(&self, partition: u32) -> &[u32] {
        self.0.get(&partition).map_or(&[], Vec::as_slice)
    }
}

fn fingerprint(record: (Option<&[u8]>, Option<&[u8]>)) -> u32 {
    (FxBuildHasher.hash_one(record) as u32).max(1)
}

/// All that a stream holds now, and the offset at which each partition starts.
fn read(directory: &Directory, stream: Stream) -> Result<(Vec<i64>, Prints)> {
    let ends = kafka::offsets(directory, stream.name(), Edge::Latest)?;
    let starts = kafka::offsets(directory, stream.name(), Edge::Earliest)?;
    let consumer = Consumer::new(directory, stream.name(), &starts);
    let (prints, heard_at) = (Mutex::new(Prints::default()), Mutex::new(Instant::now()));
    let stop = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            consumer.run(&stop, |delivery| {
                prints.lock().note(&delivery, starts[delivery.partition as usize]);
                *heard_at.lock() = delivery.at;
            });
        });
        while !consumer.has_reached(&ends) && heard_at.lock().elapsed() < PATIENCE {
            thread::sleep(Duration::from_millis(10));
        }
        stop.store(true, Ordering::Relaxed);
    });
    if !consumer.has_reached(&ends) {
        bail!(consumer.last_trouble().unwrap_or_else(|| "nothing more came".into()));
    }
    Ok((starts, prints.into_inner()))
}
