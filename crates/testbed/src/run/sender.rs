//! The open loop: threads that hand each event to a producer when it is due, come what may.
//!
//! Every partition has one sender, so its content and offsets follow from the script however many
//! threads and machines share the work. Each stream has its own threads and connections, as the
//! services of an exchange would, so a click never queues behind a batch of bids.
//!
//! In a fleet, every producer writes to every partition instead. The order in a partition is then
//! not the script's, but no answer depends on that while no producer is behind by the lateness.

use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use humantime::parse_duration;

use super::{Plan, Shared};
use crate::kafka::{Directory, Producer};
use crate::load::{Encoder, Habits};
use crate::stream::Stream;

/// Well under what a thread can encode and compress.
const EVENTS_PER_THREAD: u64 = 750_000;
/// A thread looks at every partition of each of its producers in every turn.
const PRODUCERS_PER_THREAD: u32 = 34;
/// A sender that is behind still looks after its connections this often.
const BEATS_PER_TURN: u64 = 500;

/// How long producers wait to fill a batch: Kafka's `linger.ms`.
#[derive(Clone, Copy, Debug, clap::Args)]
pub(crate) struct Lingers {
    /// Linger of the bids producer
    #[arg(long = "linger-bids", id = "linger-bids", value_name = "TIME")]
    #[arg(default_value = "5ms", value_parser = parse_duration)]
    bids: Duration,
    /// Linger of the impressions producer
    #[arg(long = "linger-impressions", id = "linger-impressions", value_name = "TIME")]
    #[arg(default_value = "5ms", value_parser = parse_duration)]
    impressions: Duration,
    /// Linger of the clicks and budgets producers. It counts toward latency
    #[arg(long = "linger-clicks", id = "linger-clicks", value_name = "TIME")]
    #[arg(default_value = "5ms", value_parser = parse_duration)]
    clicks: Duration,
}

impl Lingers {
    pub(super) fn of(&self, stream: Stream) -> Duration {
        match stream {
            Stream::Bids => self.bids,
            Stream::Impressions => self.impressions,
            _ => self.clicks,
        }
    }
}

/// For trials that are about faults and changes, and not about the cost of small batches.
impl Default for Lingers {
    fn default() -> Self {
        let [bids, impressions, clicks] = [50, 50, 2].map(Duration::from_millis);
        Self { bids, impressions, clicks }
    }
}

/// One process's part in a run that is spread over several: 0 judges, and the others send.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    index: u32,
    pub senders: u32,
}

impl Share {
    pub fn judges(self) -> bool {
        self.index == 0
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = text.split_once('/');
        match parts.and_then(|(index, senders)| index.parse().ok().zip(senders.parse().ok())) {
            Some((index, senders @ 1..)) if index <= senders => Ok(Self { index, senders }),
            _ => Err("expected I/N, with I from 0 to N"),
        }
    }
}

/// Sends a part of one stream: the partitions, or in a fleet the producers, whose numbers leave
/// `remainder` when divided by `stride`.
pub(super) struct Sender {
    stream: Stream,
    stride: u32,
    remainder: u32,
    producers: Vec<Producer>,
    /// In a fleet, how many of the stream's senders still have events that are not acknowledged.
    unfinished: Option<Arc<AtomicU32>>,
    tick: Duration,
}

impl Sender {
    /// The senders of this process.
    pub fn all(plan: &Plan, directory: &Directory) -> Result<Vec<Self>> {
        let share = plan.spread.map_or(Share { index: 1, senders: 1 }, |(share, _)| share);
        let mut senders = Vec::new();
        for stream in plan.load.inputs().filter(|&it| !share.judges() && !plan.mixes(it)) {
            let linger = plan.lingers.of(stream);
            let percent = match stream {
                Stream::Bids => 70,
                Stream::Impressions => 28,
                Stream::Clicks => 2,
                _ => 0,
            };
            let rate = plan.load.rate * percent / 100 / u64::from(share.senders);
            let mut threads = (rate / EVENTS_PER_THREAD + 1) as u32;
            let fleet = plan.producers.filter(|_| stream.has_events());
            if let Some(size) = fleet {
                threads = threads.max(size.div_ceil(PRODUCERS_PER_THREAD)).min(size);
            }
            let unfinished = fleet.map(|_| Arc::new(AtomicU32::new(threads)));
            let open = || Producer::open(directory, stream.name(), linger);
            for thread in 0..threads {
                let producers = match fleet {
                    Some(size) => (thread..size)
                        .step_by(threads as usize)
                        .map(|_| open().map(Producer::in_a_fleet))
                        .collect::<Result<_>>()?,
                    None => vec![open()?],
                };
                senders.push(Self {
                    stream,
                    stride: threads * share.senders,
                    remainder: thread * share.senders + share.index - 1,
                    producers,
                    unfinished: unfinished.clone(),
                    tick: (linger / 4).clamp(Duration::from_micros(250), Duration::from_millis(2)),
                });
            }
        }
        Ok(senders)
    }

    pub fn stream(&self) -> Stream {
        self.stream
    }

    /// Returns once all its records are acknowledged. If it gives up, it stops the trial.
    pub fn run(mut self, shared: &Shared) -> Result<()> {
        self.send(shared).inspect_err(|_| shared.stop.store(true, Ordering::Relaxed))
    }

    fn send(&mut self, shared: &Shared) -> Result<()> {
        let (mut script, advertisers) = (shared.script.clone(), shared.script.advertisers());
        let (mut encoder, mut beat, mut has_finished) = (Encoder::new(&Habits::PLAIN), 0, false);
        while !shared.is_stopped() && (beat <= script.last_beat() || !self.is_idle()) {
            let (now, turn_end) = (Instant::now(), beat + BEATS_PER_TURN);
            script.end_at(shared.end());
            if beat <= script.last_beat() {
                let behind = now.saturating_duration_since(shared.start + script.due(beat));
                shared.behind_micros.fetch_max(behind.as_micros() as u64, Ordering::Relaxed);
            }
            let has_room = self.producers.iter().all(Producer::has_room);
            while beat < turn_end && beat <= script.last_beat() && has_room {
                let (due, ts) = (shared.start + script.due(beat), script.ts(beat));
                if due > now || beat == script.last_beat() && !self.may_close(&mut has_finished) {
                    break;
                }
                script.play(beat, self.stream, |partition, event| {
                    let (number, own) = if self.unfinished.is_some() {
                        let producer = shared.script.producer_of(beat, event);
                        (producer, producer / self.stride)
                    } else {
                        (partition, 0)
                    };
                    if number % self.stride == self.remainder {
                        let record = encoder.encode(event, advertisers);
                        self.producers[own as usize].push(partition, due, ts, record);
                    }
                });
                beat += 1;
            }
            for producer in &mut self.producers {
                producer.pump()?;
                shared.acknowledged.fetch_add(producer.take_acknowledged(), Ordering::Relaxed);
            }
            if beat < turn_end {
                thread::sleep(self.tick);
            }
        }
        Ok(())
    }

    fn is_idle(&self) -> bool {
        self.producers.iter().all(Producer::is_idle)
    }

    /// Whether the last heartbeats may go. In a fleet they wait for every producer's events, which
    /// would be late if they were overtaken.
    fn may_close(&self, has_finished: &mut bool) -> bool {
        let Some(unfinished) = &self.unfinished else { return true };
        if self.is_idle() && !std::mem::replace(has_finished, true) {
            unfinished.fetch_sub(1, Ordering::Relaxed);
        }
        unfinished.load(Ordering::Relaxed) == 0
    }
}
