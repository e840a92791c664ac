//! Measures the store alone, on a real disk. The figures are in `journal/storage.md`.
//!
//! ```text
//! cargo run --release -p tagline-store --example store_bench -- FOLDER LOAD SECONDS [STORES]
//! ```
//!
//! `LOAD` is `light`, `records`, `flood` or `job`. Each store has threads of its own, as a node's
//! has.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_log::{Identity, LogEnd, NodeId, ShardId, SliceMeta, Stamp, StoredSnapshot, TICK, Tag};
use tagline_store::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD: ShardId = ShardId(1);
/// What a record adds to its one slice.
const HEADER_BYTES: usize = 20;
const MAX_UNSYNCED_ENTRIES: usize = 256;

/// Slices of one size, spread at random over some tags.
#[derive(Clone, Copy)]
struct Flow {
    tags: u32,
    slice_bytes: usize,
    slices_per_entry: usize,
    entries_per_second: f64,
    life: Option<Duration>,
}

fn flows(load: &str) -> Option<Vec<Flow>> {
    let flow = |tags, slice_bytes, slices_per_entry, entries_per_second, life_s: Option<u64>| {
        let life = life_s.map(Duration::from_secs);
        Flow { tags, slice_bytes, slices_per_entry, entries_per_second, life }
    };
    Some(match load {
        "light" => vec![flow(1, 100, 1, 1e3, None)],
        "records" => vec![flow(1000, 100, 500, 2e3, None)],
        "flood" => vec![flow(1000, 100, 500, 2e4, None)],
        // Changelogs, Kafka batches and shuffles.
        "job" => vec![
            flow(100, 3000, 5, 2e3, None),
            flow(100, 8000, 6, 2e3, Some(10)),
            flow(10_000, 12, 1000, 2e3, Some(3)),
        ],
        _ => return None,
    })
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let usage = "usage: store_bench FOLDER light|records|flood|job SECONDS [STORES]";
    let [folder, load, seconds, rest @ ..] = &arguments[..] else { return eprintln!("{usage}") };
    let (flows, time) =
        (flows(load).expect(usage), Duration::from_secs(seconds.parse().expect(usage)));
    std::thread::scope(|scope| {
        for number in 0..rest.first().map_or(1, |stores| stores.parse().expect(usage)) {
            let (folder, flows) = (Path::new(folder).join(format!("store-{number}")), &flows);
            scope.spawn(move || measure(&folder, flows, time));
        }
    });
}

fn measure(folder: &Path, flows: &[Flow], time: Duration) {
    assert!(!folder.exists(), "{} is in the way", folder.display());
    let mut node = Node::open(folder);
    node.ingest(flows, time);
    node.read("at once");
    drop(node);

    // The entries after the last checkpoint are not applied again, so the next read lacks theirs.
    let started = Instant::now();
    let mut node = Node::open(folder);
    println!("reopened in {:.0?}", started.elapsed());
    let (mut rewritten, mut changed) = (0, Instant::now());
    while changed.elapsed() < 2 * StoreConfig::default().settle_time {
        node.turn(TICK);
        if std::mem::replace(&mut rewritten, node.store.usage().rewritten_bytes) != rewritten {
            changed = Instant::now();
        }
    }
    println!("at rest after {:.0?}: {:?}", changed - started, node.store.usage());
    node.read("at rest");
    drop(node);
    std::fs::remove_dir_all(folder).expect("the folder can be removed");
}

struct Node {
    store: Store,
    lanes: Vec<(mpsc::Sender<IoJob>, std::thread::JoinHandle<()>)>,
    done: mpsc::Receiver<IoResult>,
    started: Instant,
    next_tick: Duration,
    applied: u64,
}

impl Node {
    fn open(folder: &Path) -> Self {
        let disk = Arc::new(FileDisk::open(folder).expect("the folder can be used"));
        let identity =
            Identity { cluster: tagline_log::ClusterIdentity::new("bench", 1), node: NodeId(1) };
        let (store, _) = Store::open(disk, &identity, StoreConfig::default()).expect("it opens");
        let (finish, done) = mpsc::channel();
        let lane = |_| {
            let (finish, (queue, jobs)) = (finish.clone(), mpsc::channel::<IoJob>());
            let work = move || jobs.iter().for_each(|job| drop(finish.send(job.run())));
            (queue, std::thread::spawn(work))
        };
        let lanes = (0..3).map(lane).collect();
        Self { store, lanes, done, started: Instant::now(), next_tick: Duration::ZERO, applied: 0 }
    }

    /// Drives the store, waiting for at most one job. Returns a page if one is ready.
    fn turn(&mut self, patience: Duration) -> Option<Page> {
        if self.started.elapsed() >= self.next_tick {
            self.next_tick = self.started.elapsed() + TICK;
            self.store.handle_tick(self.started.elapsed());
        }
        while let Some(event) = self.store.poll_event() {
            match event {
                Event::WantsCheckpoint(shard) => {
                    let end = LogEnd { term: 1, index: self.applied };
                    self.store.checkpoint(shard, StoredSnapshot { end, state: Bytes::new() });
                }
                Event::Read { result: Ok(page), .. } => return Some(page),
                event => panic!("{event:?}"),
            }
        }
        while let Some(job) = self.store.poll_job() {
            self.lanes[job.class() as usize].0.send(job).expect("the lane is running");
        }
        self.done.recv_timeout(patience).into_iter().for_each(|done| self.store.handle_done(done));
        None
    }

    fn ingest(&mut self, flows: &[Flow], time: Duration) {
        let mut random = SmallRng::seed_from_u64(1);
        let noise: Bytes = (0..1 << 20).map(|_| random.random::<u8>()).collect();
        let (mut sent, mut unsynced) = (vec![0.0; flows.len()], VecDeque::new());
        let mut marks: Vec<_> =
            flows.iter().map(|it| vec![SliceMeta::default(); it.tags as usize]).collect();
        let (mut latencies, mut slices, mut indexing) = (Vec::new(), 0, Duration::ZERO);
        let (mut next_trim, mut peak_bytes, mut applied) = (Duration::ZERO, 0, Vec::new());
        while self.started.elapsed() < time {
            let now = self.started.elapsed();
            for (kind, flow) in flows.iter().enumerate() {
                while sent[kind] < now.as_secs_f64() * flow.entries_per_second
                    && unsynced.len() < MAX_UNSYNCED_ENTRIES
                {
                    let data =
                        noise.slice(..flow.slices_per_entry * (HEADER_BYTES + flow.slice_bytes));
                    let index = self.applied + unsynced.len() as u64 + 1;
                    self.store.append(SHARD, vec![Entry { term: 1, index, kind: 0, data }]);
                    unsynced.push_back((self.store.written(), Instant::now(), kind));
                    sent[kind] += 1.0;
                }
            }
            self.turn(Duration::from_micros(200));
            let (synced, synced_at) = (self.store.synced(), Instant::now());
            while let Some((_, queued_at, kind)) = unsynced.pop_front_if(|it| it.0 <= synced) {
                latencies.push(synced_at - queued_at);
                self.applied += 1;
                let (flow, first_stamp) = (flows[kind], self.started.elapsed().as_nanos() as u64);
                for slice in 0..flow.slices_per_entry {
                    let index = random.random_range(0..flow.tags);
                    let mark = &mut marks[kind][index as usize];
                    let stamp = Stamp(first_stamp + slice as u64).max(mark.stamp.plus(1));
                    *mark =
                        SliceMeta { stamp, count: 1, logged_ms: now.as_millis() as u64, ..*mark };
                    let end = (slice + 1) * (HEADER_BYTES + flow.slice_bytes);
                    let tag = Tag::local(SHARD, kind as u32, index);
                    applied.push((end - flow.slice_bytes..end, tag, *mark));
                    mark.offset += 1;
                    mark.bytes_before += flow.slice_bytes as u64;
                }
                let started = Instant::now();
                for (within, tag, mark) in applied.drain(..) {
                    self.store.index(SHARD, self.applied, tag, [(within, mark)]);
                }
                indexing += started.elapsed();
                slices += flow.slices_per_entry as u32;
            }
            if now >= next_trim {
                next_trim += Duration::from_secs(1);
                peak_bytes = peak_bytes.max(self.store.usage().disk_bytes);
                self.trim(flows, now);
            }
        }
        latencies.sort_unstable();
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|q| latencies[((latencies.len() - 1) as f64 * q) as usize]);
        println!(
            "{:.0} slices/s, {:.0?} to index each; sync p50 {p50:.2?} p99 {p99:.2?} p99.9 {p999:.2?} max {max:.2?}\n\
             peak {} MB; {:?}",
            f64::from(slices) / time.as_secs_f64(),
            indexing / slices,
            peak_bytes / 1_000_000,
            self.store.usage(),
        );
    }

    fn trim(&mut self, flows: &[Flow], now: Duration) {
        for (kind, flow) in (0..).zip(flows) {
            let Some(expired) = flow.life.and_then(|life| now.checked_sub(life)) else { continue };
            let through = Stamp(expired.as_nanos() as u64);
            (0..flow.tags)
                .for_each(|index| self.store.trim(SHARD, Tag::local(SHARD, kind, index), through));
        }
    }

    /// Reads all of one tag of the first flow, a megabyte at a time.
    fn read(&mut self, when: &str) {
        let (started, tag) = (Instant::now(), Tag::local(SHARD, 0, 0));
        let (mut after, mut bytes) = (Stamp::ZERO, 0);
        while after < Stamp::MAX {
            self.store.read(SHARD, vec![(tag, after)], Stamp::MAX, 1 << 20);
            let page =
                std::iter::repeat_with(|| self.turn(TICK)).flatten().next().expect("it ends");
            bytes += page.slices.iter().map(|slice| slice.data.len()).sum::<usize>();
            after = page.through;
        }
        println!("read one tag {when}: {:.1} MB in {:.1?}", bytes as f64 / 1e6, started.elapsed());
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        for (queue, thread) in self.lanes.drain(..) {
            drop(queue);
            thread.join().expect("no job panics");
        }
    }
}
