//! The open loop: threads that hand each event to a producer when it is due, come what may.
//!
//! Every partition has one sender, so its content and offsets follow from the script however many
//! threads and machines share the work. Each stream has its own threads and connections, as the
//! services of an exchange would, so a click never queues behind a batch of bids.

use std::str::FromStr;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use humantime::parse_duration;

use super::{Plan, Shared};
use crate::kafka::{Directory, Producer};
use crate::load::Encoder;
use crate::stream::Stream;

/// Well under what a thread can encode and compress.
const EVENTS_PER_THREAD: u64 = 750_000;
/// A sender that is behind still looks after its connections this often.
const BEATS_PER_TURN: u64 = 500;

/// How long producers wait to fill a batch: Kafka's `linger.ms`.
#[derive(Clone, Copy, Debug, clap::Args)]
pub(crate) struct Lingers {
    /// Linger of the bids producer
    #[arg(long = "linger-bids", id = "linger-bids", value_name = "TIME")]
    #[arg(default_value = "50ms", value_parser = parse_duration)]
    bids: Duration,
    /// Linger of the impressions producer
    #[arg(long = "linger-impressions", id = "linger-impressions", value_name = "TIME")]
    #[arg(default_value = "50ms", value_parser = parse_duration)]
    impressions: Duration,
    /// Linger of the clicks and budgets producers. It counts toward latency
    #[arg(long = "linger-clicks", id = "linger-clicks", value_name = "TIME")]
    #[arg(default_value = "2ms", value_parser = parse_duration)]
    clicks: Duration,
}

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

/// Sends the partitions of one stream that leave `remainder` when divided by `stride`.
pub(super) struct Sender {
    stream: Stream,
    stride: u32,
    remainder: u32,
    producer: Producer,
    tick: Duration,
}

impl Sender {
    /// The senders of this process.
    pub fn all(plan: &Plan, directory: &Directory) -> Result<Vec<Self>> {
        let share = plan.spread.map_or(Share { index: 1, senders: 1 }, |(share, _)| share);
        let mut senders = Vec::new();
        for stream in Stream::INPUTS.into_iter().filter(|_| !share.judges()) {
            let (percent, linger) = match stream {
                Stream::Bids => (70, plan.lingers.bids),
                Stream::Impressions => (28, plan.lingers.impressions),
                Stream::Clicks => (2, plan.lingers.clicks),
                _ => (0, plan.lingers.clicks),
            };
            let rate = plan.load.rate * percent / 100 / u64::from(share.senders);
            let threads = (rate / EVENTS_PER_THREAD + 1) as u32;
            for thread in 0..threads {
                senders.push(Self {
                    stream,
                    stride: threads * share.senders,
                    remainder: thread * share.senders + share.index - 1,
                    producer: Producer::open(directory, stream.name(), linger)?,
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
        let (mut encoder, mut beat) = (Encoder::default(), 0);
        while !shared.is_stopped() && (beat <= script.last_beat() || !self.producer.is_idle()) {
            let (now, turn_end) = (Instant::now(), beat + BEATS_PER_TURN);
            script.end_at(shared.end());
            if beat <= script.last_beat() {
                let behind = now.saturating_duration_since(shared.start + script.due(beat));
                shared.behind_micros.fetch_max(behind.as_micros() as u64, Ordering::Relaxed);
            }
            while beat < turn_end && beat <= script.last_beat() && self.producer.has_room() {
                let (due, ts) = (shared.start + script.due(beat), script.ts(beat));
                if due > now {
                    break;
                }
                script.play(beat, self.stream, |partition, event| {
                    if partition % self.stride == self.remainder {
                        self.producer.push(partition, due, ts, encoder.encode(event, advertisers));
                    }
                });
                beat += 1;
            }
            self.producer.pump()?;
            shared.acknowledged.fetch_add(self.producer.take_acknowledged(), Ordering::Relaxed);
            if beat < turn_end {
                thread::sleep(self.tick);
            }
        }
        Ok(())
    }
}
