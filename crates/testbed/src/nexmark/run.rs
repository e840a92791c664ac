//! One timed run of a query whose job is running, on empty streams.
//!
//! Events are sent on a schedule that does not wait for the system, first to warm it up and then to
//! measure it. Each phase lasts until the output has ended, so the CPU that is counted is that of
//! the measured events, even if the system falls behind.

use std::collections::BTreeMap;
use std::num::Wrapping;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::Serialize;

use super::events::end_of_input;
use super::results::{FirstBids, Results};
use super::{Event, Generator, Query};
use crate::cluster::Process;
use crate::kafka::{self, Consumer, Delivery, Directory, Edge, Producer};

/// A sender that is behind still sends after so many.
const EVENTS_PER_PUMP: u64 = 1024;
const PUMP_GAP: Duration = Duration::from_micros(200);
const PATIENCE: Duration = Duration::from_secs(60);
/// In Kafka's protocol. An event has its time in its JSON.
const NO_TIMESTAMP: i64 = -1;

/// What is sent to each query.
pub(crate) struct Load {
    pub generator: Generator,
    /// Events a second.
    pub rate: u64,
    pub warmup_events: u64,
    pub measured_events: u64,
    pub linger: Duration,
    /// The output has ended once it has paused for this much longer than it ever did.
    pub settle: Duration,
}

#[derive(Serialize)]
pub(crate) struct Figures {
    pub query: &'static str,
    pub events_per_core_second: f64,
    /// Of each group of processes, from the first measured event to the last output.
    pub cpu_seconds: BTreeMap<String, f64>,
    /// How long that took.
    pub seconds: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub timed_records: u64,
    pub records: u64,
    pub rows: u64,
    pub digest: String,
}

/// When the output last had records, and the longest that it has paused in this phase.
#[derive(Clone, Copy)]
struct Activity {
    last: Instant,
    longest_pause: Duration,
}

struct Phase {
    time: Range<Instant>,
    cpu_seconds: BTreeMap<String, f64>,
}

struct Sender<'a> {
    load: &'a Load,
    /// For each stream, its producer and its partitions in turn.
    producers: Vec<(Producer, std::iter::Cycle<Range<u32>>)>,
    directory: &'a Directory,
    processes: &'a [(String, Process)],
    activity: &'a Mutex<Activity>,
    first_bids: FirstBids,
}

impl Load {
    /// Counts the CPU of `processes`, each under the name of its group.
    pub fn run(
        &self,
        bootstrap: &str,
        query: Query,
        processes: &[(String, Process)],
    ) -> Result<Figures> {
        let streams = || Event::STREAMS.into_iter().chain([query.name]);
        let directory = &Directory::open(bootstrap, streams())?;
        for stream in streams() {
            let ends = kafka::offsets(directory, stream, Edge::Latest)?;
            ensure!(ends.iter().all(|&end| end == 0), "the stream {stream} is not empty");
        }
        let activity = &Mutex::new(Activity::since(Instant::now()));
        let mut sender = Sender::open(self, directory, processes, activity)?;
        let starts = vec![0; partitions(directory, query.name).len()];
        let (consumer, stop) =
            (Consumer::new(directory, query.name, &starts), &AtomicBool::new(false));
        thread::scope(|scope| {
            let (outboxes, readers): (Vec<_>, Vec<_>) = (starts.iter().map(|_| channel()))
                .map(|(outbox, inbox)| (outbox, scope.spawn(|| read(inbox))))
                .unzip();
            scope.spawn(move || {
                consumer.run(stop, |delivery| {
                    activity.lock().note(delivery.at);
                    drop(outboxes[delivery.partition as usize].send(delivery));
                });
            });
            let phase =
                (sender.phase(0..self.warmup_events)).and_then(|_| sender.phase(self.measured()));
            stop.store(true, Ordering::Relaxed);
            let results = readers.into_iter().map(|it| it.join().expect("reading does not panic"));
            let results = results.collect::<Result<Vec<_>>>()?;
            self.figures(query, phase?, &results, &sender.first_bids)
        })
    }

    fn measured(&self) -> Range<u64> {
        self.warmup_events..self.warmup_events + self.measured_events
    }

    fn time_for(&self, events: u64) -> Duration {
        Duration::from_nanos(events * 1_000_000_000 / self.rate)
    }

    fn figures(
        &self,
        query: Query,
        phase: Phase,
        results: &[Results],
        first_bids: &FirstBids,
    ) -> Result<Figures> {
        let mut micros = Histogram::<u64>::new(3)?;
        for &(cause, at) in results.iter().flat_map(|it| &it.arrivals) {
            if let Some(number) =
                first_bids.resolve(cause).filter(|it| self.measured().contains(it))
            {
                let due = phase.time.start + self.time_for(number - self.warmup_events);
                let latency = at.checked_duration_since(due);
                let latency = latency
                    .with_context(|| format!("a row came before event {number}, its cause"))?;
                micros.record(latency.as_micros() as u64)?;
            }
        }
        ensure!(!micros.is_empty(), "there were too few events to time a row");
        let cpu_seconds: f64 = phase.cpu_seconds.values().sum();
        Ok(Figures {
            query: query.name,
            events_per_core_second: self.measured_events as f64 / cpu_seconds,
            cpu_seconds: phase.cpu_seconds,
            seconds: (phase.time.end - phase.time.start).as_secs_f64(),
            p50_ms: micros.value_at_quantile(0.5) as f64 / 1e3,
            p99_ms: micros.value_at_quantile(0.99) as f64 / 1e3,
            timed_records: micros.len(),
            records: results.iter().map(|it| it.records).sum(),
            rows: results.iter().map(|it| it.rows).sum(),
            digest: format!("{:016x}", results.iter().map(|it| it.digest).sum::<Wrapping<u64>>()),
        })
    }
}

fn partitions(directory: &Directory, stream: &str) -> Range<u32> {
    0..directory.partitions(stream).unwrap_or(0)
}

fn read(inbox: Receiver<Delivery>) -> Result<Results> {
    let mut results = Results::default();
    for Delivery { records, at, .. } in inbox {
        records.iter().try_for_each(|record| results.add(record, at))?;
    }
    Ok(results)
}

impl Activity {
    fn since(start: Instant) -> Self {
        Self { last: start, longest_pause: Duration::ZERO }
    }

    fn note(&mut self, at: Instant) {
        self.longest_pause = self.longest_pause.max(at.saturating_duration_since(self.last));
        self.last = self.last.max(at);
    }
}

impl<'a> Sender<'a> {
    fn open(
        load: &'a Load,
        directory: &'a Directory,
        processes: &'a [(String, Process)],
        activity: &'a Mutex<Activity>,
    ) -> Result<Self> {
        let open = |stream| {
            Ok((
                Producer::open(directory, stream, load.linger)?,
                partitions(directory, stream).cycle(),
            ))
        };
        let producers = Event::STREAMS.into_iter().map(open).collect::<Result<_>>()?;
        Ok(Self {
            load,
            producers,
            directory,
            processes,
            activity,
            first_bids: FirstBids::default(),
        })
    }

    /// Sends these events, and waits for the end of their output.
    fn phase(&mut self, events: Range<u64>) -> Result<Phase> {
        let (start, before) = (Instant::now(), self.cpu_seconds()?);
        *self.activity.lock() = Activity::since(start);
        self.send(start, events)?;
        let (mut end, mut cpu_seconds) = (Instant::now(), self.cpu_seconds()?);
        loop {
            let Activity { last, longest_pause } = *self.activity.lock();
            if last > end {
                (end, cpu_seconds) = (last, self.cpu_seconds()?);
            } else if last == start {
                ensure!(end.elapsed() < PATIENCE, "the job wrote nothing for {PATIENCE:?}");
            } else if end.elapsed() > longest_pause + self.load.settle {
                cpu_seconds.iter_mut().for_each(|(group, seconds)| *seconds -= before[group]);
                return Ok(Phase { time: start..end, cpu_seconds });
            }
            thread::sleep(Duration::from_millis(10));
        }
    }

    fn send(&mut self, start: Instant, events: Range<u64>) -> Result<()> {
        let (mut json, mut now) = (Vec::new(), start);
        for number in events.clone() {
            let due = start + self.load.time_for(number - events.start);
            if number % EVENTS_PER_PUMP == 0 {
                now = self.pump_after(Duration::ZERO)?;
            }
            while due > now || !self.producers.iter().all(|(it, _)| it.has_room()) {
                now = self.pump_after(PUMP_GAP)?;
            }
            let event = self.load.generator.event(number, &mut json);
            self.first_bids.note(number, event);
            let (producer, turns) = &mut self.producers[event.stream()];
            producer.push(turns.next().unwrap_or(0), now, NO_TIMESTAMP, (None, Some(&json)));
        }
        if events == self.load.measured() {
            let json = end_of_input(events.end);
            for ((producer, _), stream) in self.producers.iter_mut().zip(Event::STREAMS) {
                for partition in partitions(self.directory, stream) {
                    producer.push(partition, now, NO_TIMESTAMP, (None, Some(&json)));
                }
            }
        }
        while !self.producers.iter().all(|(it, _)| it.is_idle()) {
            self.pump_after(PUMP_GAP)?;
        }
        Ok(())
    }

    fn pump_after(&mut self, pause: Duration) -> Result<Instant> {
        thread::sleep(pause);
        self.producers.iter_mut().try_for_each(|(it, _)| it.pump())?;
        Ok(Instant::now())
    }

    fn cpu_seconds(&self) -> Result<BTreeMap<String, f64>> {
        let mut groups = BTreeMap::new();
        for (group, process) in self.processes {
            let usage =
                process.usage().with_context(|| format!("a process of the {group} has ended"))?;
            *groups.entry(group.clone()).or_default() += usage.cpu.as_secs_f64();
        }
        Ok(groups)
    }
}
