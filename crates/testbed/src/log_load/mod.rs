//! Load on the raw log through its Rust client, with a live reader on every tag.
//!
//! Every slice names its writer, its number among that writer's slices of that tag, and when it
//! was due. So each reader can tell a lost, doubled, reordered or garbled slice by itself.

mod readers;
mod selective;
mod writers;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Barrier, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde::Serialize;
use tagline_log::{Client, ClusterIdentity, Order, ShardId, Stamp, Tag, Topology, Transport};

use crate::oracle::{Latencies, Summary};

/// The space of tags that the catalog leaves to benchmarks.
const SPACE: u32 = 63;
/// How long the cluster may go without settling anything that is outstanding when a run ends.
const PATIENCE: Duration = Duration::from_secs(60);

/// A rate is held if this much of it was both saved and read after the warm-up.
const LEAST_SHARE_OF_RATE: f64 = 0.99;

/// What to write.
#[derive(Clone, Debug)]
pub(crate) struct Traffic {
    pub writers: usize,
    /// Records a second in all, open loop. With none, as many as the cluster takes.
    pub rate: Option<f64>,
    pub tags: usize,
    pub tags_per_record: usize,
    pub slice_bytes: usize,
    /// With an order, every writer writes every tag. Without, each tag stays on one shard.
    pub shared: Option<Order>,
    /// Whether readers trim what they have read, as a job's tasks do.
    pub trim: bool,
    /// When all readers stand still, as a stopped process would.
    pub readers_pause: Range<Duration>,
    pub duration: Duration,
    /// Whole seconds at the start that are checked, but left out of the figures.
    pub warmup: Duration,
    /// For writers, and as many again for readers.
    pub threads: usize,
}

/// How a run went.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Outcome {
    /// Records a second that were both saved and read.
    pub per_second: f64,
    /// Whether that is the rate that was asked for, if any was.
    pub held: bool,
    /// Records saved a second. It is higher when readers fall behind.
    pub saved_per_second: f64,
    /// Records saved in each second after the warm-up.
    pub each_saved: Vec<u64>,
    /// From when a record was due until a reader has its slice.
    #[serde(flatten)]
    pub latency: Summary,
    pub worst_second_p99_ms: f64,
    /// That of the records which were due in each second after the warm-up.
    pub each_p99_ms: Vec<f64>,
    /// Slices that were lost, doubled, out of order or garbled.
    pub wrong: u64,
}

/// A cluster to put load on.
pub(crate) struct Target {
    cluster: ClusterIdentity,
    topology: Topology,
    shards: Vec<ShardId>,
}

/// What the threads of one run share.
struct Run<'a> {
    target: &'a Target,
    traffic: &'a Traffic,
    tags: Vec<Tag>,
    /// Passed when all writers and readers are connected.
    ready: Barrier,
    started: OnceLock<Instant>,
    /// Records saved.
    saved: AtomicU64,
    /// Slices written and read. Once all writers have finished, they must become equal.
    written: AtomicU64,
    read: AtomicU64,
    is_over: AtomicBool,
    wrong: AtomicU64,
    latencies: Mutex<Latencies>,
}

impl Target {
    pub fn connect(address: &str) -> Result<Self> {
        let (cluster, topology) = block_on(tagline_log::discover(address))?;
        let shards = topology.shards.keys().copied().filter(|&it| it != ShardId::CONTROL).collect();
        Ok(Self { cluster, topology, shards })
    }

    pub fn run(&self, traffic: &Traffic) -> Result<Outcome> {
        let reach = if traffic.shared.is_some() { 1 } else { self.shards.len() };
        ensure!(
            traffic.tags_per_record * reach <= traffic.tags,
            "a record needs more tags than there are"
        );
        let run = Run {
            target: self,
            traffic,
            tags: self.fresh_tags(traffic.tags, traffic.shared.is_some()),
            ready: Barrier::new(2 * traffic.threads + 1),
            started: OnceLock::new(),
            saved: AtomicU64::new(0),
            written: AtomicU64::new(0),
            read: AtomicU64::new(0),
            is_over: AtomicBool::new(false),
            wrong: AtomicU64::new(0),
            latencies: Mutex::default(),
        };
        let outcome = run.play();
        block_on(self.discard(&run.tags))?;
        outcome
    }

    /// Tags that no other run uses, spread over the shards in turn.
    fn fresh_tags(&self, count: usize, shared: bool) -> Vec<Tag> {
        let first = rand::random_range(0..Tag::MAX_INDEX - count as u32);
        let make = if shared { Tag::shared } else { Tag::local };
        (0..count).map(|nth| make(self.home(nth), SPACE, first + nth as u32)).collect()
    }

    fn home(&self, nth: usize) -> ShardId {
        self.shards[nth % self.shards.len()]
    }

    fn session(&self) -> (Transport, tagline_log::Session) {
        Transport::new(self.cluster.clone(), self.topology.clone())
    }

    fn client(&self) -> Client {
        let (transport, session) = self.session();
        Client::spawn(transport, session).with_patience(PATIENCE)
    }

    async fn discard(&self, tags: &[Tag]) -> Result<()> {
        let (client, trims) =
            (self.client(), Vec::from_iter(tags.iter().map(|&tag| (tag, Stamp::MAX))));
        for &shard in &self.shards {
            client.call(shard, tagline_log::Command::Trim(trims.clone())).await?;
        }
        Ok(())
    }
}

impl Run<'_> {
    fn play(&self) -> Result<Outcome> {
        let ([saved_per_second, per_second], each_saved) = thread::scope(|scope| {
            let threads = 0..self.traffic.threads;
            for nth in threads.clone() {
                scope.spawn(move || block_on(readers::run(self, nth)));
            }
            let writers: Vec<_> =
                threads.map(|nth| scope.spawn(move || writers::run(self, nth))).collect();
            let rates = self.measure_rates();
            let results: Vec<_> =
                writers.into_iter().map(|it| it.join().expect("writers do not panic")).collect();
            self.wait_for_readers();
            self.is_over.store(true, Relaxed);
            results.into_iter().collect::<Result<()>>().map(|()| rates)
        })?;
        let (latencies, seconds) = (self.latencies.lock(), self.traffic.duration.as_secs().max(1));
        let warmup = self.traffic.warmup.as_secs();
        let each_p99 = (warmup..seconds).map(|second| latencies.summary(second..second + 1).p99_ms);
        Ok(Outcome {
            per_second,
            saved_per_second,
            each_saved,
            held: self.traffic.rate.is_none_or(|rate| per_second >= LEAST_SHARE_OF_RATE * rate),
            latency: latencies.summary(warmup..seconds + 1),
            worst_second_p99_ms: each_p99.clone().fold(0.0, f64::max),
            each_p99_ms: each_p99.collect(),
            wrong: self.wrong.load(Relaxed)
                + self.read.load(Relaxed).abs_diff(self.written.load(Relaxed)),
        })
    }

    /// Records a second after the warm-up: those saved, and those both saved and read. Also those saved in each second.
    fn measure_rates(&self) -> ([f64; 2], Vec<u64>) {
        let started = self.start();
        let sample = |time: Duration| {
            thread::sleep(time.saturating_sub(started.elapsed()));
            let read = self.read.load(Relaxed) / self.traffic.tags_per_record as u64;
            let saved = self.saved.load(Relaxed);
            (started.elapsed(), [saved, saved.min(read)])
        };
        let seconds = self.traffic.warmup.as_secs()..=self.traffic.duration.as_secs();
        let samples = Vec::from_iter(seconds.map(Duration::from_secs).map(sample));
        let [(from, before), (to, after)] = [samples[0], samples[samples.len() - 1]];
        let rate = |nth: usize| (after[nth] - before[nth]) as f64 / (to - from).as_secs_f64();
        ([0, 1].map(rate), samples.windows(2).map(|pair| pair[1].1[0] - pair[0].1[0]).collect())
    }

    /// Readers that are far behind are waited for as long as they advance.
    fn wait_for_readers(&self) {
        let (mut read, mut advanced_at) = (0, Instant::now());
        while read < self.written.load(Relaxed) && advanced_at.elapsed() < PATIENCE {
            thread::sleep(Duration::from_millis(10));
            if std::mem::replace(&mut read, self.read.load(Relaxed)) < read {
                advanced_at = Instant::now();
            }
        }
    }

    /// Waits for the other threads, and starts the clock.
    fn start(&self) -> Instant {
        self.ready.wait();
        *self.started.get_or_init(Instant::now)
    }
}

/// The start of every slice. The rest is filler that follows from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Label {
    writer: u32,
    number: u32,
    due: Duration,
}

impl Label {
    const BYTES: usize = 16;

    fn write(self, len: usize, out: &mut bytes::BytesMut) {
        let [writer, number] = [self.writer, self.number].map(u128::from);
        let mut word = writer | number << 32 | self.due.as_nanos() << 64;
        for start in (0..len).step_by(Self::BYTES) {
            out.extend_from_slice(&word.to_le_bytes()[..Self::BYTES.min(len - start)]);
            word = Self::scramble(word);
        }
    }

    /// None unless all of `data` is as [`Label::write`] made it.
    fn read(data: &[u8]) -> Option<Self> {
        let first = u128::from_le_bytes(*data.first_chunk()?);
        let words = std::iter::successors(Some(first), |&word| Some(Self::scramble(word)));
        let is_intact = data
            .chunks(Self::BYTES)
            .zip(words)
            .all(|(it, word)| word.to_le_bytes().starts_with(it));
        let due = Duration::from_nanos((first >> 64) as u64);
        is_intact.then_some(Self { writer: first as u32, number: (first >> 32) as u32, due })
    }

    fn scramble(word: u128) -> u128 {
        word.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835).rotate_left(61).wrapping_add(1)
    }
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.expect("a runtime can be made").block_on(work)
}
