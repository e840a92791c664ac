//! A store used at random, as replicas would use it, and checked against the true histories.
//!
//! `STORE_SEEDS=FROM..TO` chooses other seeds.

mod acts;
mod answers;
mod faults;
mod history;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tagline_log::{LogEnd, Seek, ShardId, Slice, SliceMeta, Stamp, TICK, Tag};
use tagline_store::*;

use self::history::{History, TAGS};
use crate::harness::identity;

const SHARDS: u16 = 3;
const STEPS: u32 = 4000;

#[test]
fn nothing_synced_is_lost_through_crashes_failed_syncs_and_full_disks() {
    run_seeds(false);
}

#[test]
fn flipped_bits_are_never_served_and_never_silently_dropped() {
    run_seeds(true);
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(Run::new(1, true).play(), Run::new(1, true).play());
}

fn run_seeds(flips_bits: bool) {
    let chosen = std::env::var("STORE_SEEDS").unwrap_or("0..40".into());
    let (from, to) = chosen.split_once("..").expect("STORE_SEEDS is FROM..TO");
    for seed in from.parse().unwrap()..to.parse().unwrap() {
        let outcome = std::panic::catch_unwind(|| Run::new(seed, flips_bits).play());
        assert!(outcome.is_ok(), "seed {seed} failed");
    }
}

/// What the stream of writes amounts to: the topology, and each shard's ballot and reach.
#[derive(Clone, Debug, Default, PartialEq)]
struct Written {
    topology: Option<Bytes>,
    shards: BTreeMap<ShardId, (DurableRaftState, LogEnd)>,
}

/// What a replica knows in one opening of the store.
#[derive(Default)]
struct Replica {
    end: LogEnd,
    /// How far its log is known to be the committed one, as of each write.
    matched: Vec<(WriteSeq, u64)>,
    applied: u64,
    is_catching_up: bool,
    trims: BTreeMap<Tag, Stamp>,
}

enum Asked {
    Read { tags: Vec<(Tag, Stamp)>, through: Stamp, max_bytes: usize, is_trimmed: bool },
    Seek { tag: Tag, seek: Seek, through: Stamp },
}

struct Run {
    random: StdRng,
    flips_bits: bool,
    flips: u32,
    disk: MemoryDisk,
    store: Store,
    openings: u32,
    now: Duration,
    jobs: Vec<IoJob>,
    done: Vec<IoResult>,
    histories: Vec<History>,
    replicas: BTreeMap<ShardId, Replica>,
    /// The highest trim of each tag ever.
    trims: BTreeMap<Tag, Stamp>,
    writes: Vec<(WriteSeq, Written)>,
    /// What was synced before the last batch was. Damage to the last batch looks like a torn tail.
    proven: WriteSeq,
    /// Each with whether its shard has been removed since.
    asked: BTreeMap<StoreReadId, (ShardId, Asked, bool)>,
    damaged: Vec<(ShardId, Tag, Stamp, Stamp)>,
    has_failed: bool,
}

/// Each opening has another salt, as on a node.
fn open(disk: &MemoryDisk, salt: u32) -> Result<(Store, Recovered), OpenError> {
    Store::open(Arc::new(disk.clone()), &identity(), StoreConfig { salt, ..StoreConfig::tiny() })
}

impl Run {
    fn new(seed: u64, flips_bits: bool) -> Self {
        let disk = MemoryDisk::new(seed);
        let history = |shard| History { shard: ShardId(shard), ..History::default() };
        Self {
            random: StdRng::seed_from_u64(seed),
            flips_bits,
            flips: 0,
            store: open(&disk, 0).unwrap().0,
            openings: 0,
            disk,
            now: Duration::ZERO,
            jobs: Vec::new(),
            done: Vec::new(),
            histories: (0..SHARDS).map(history).collect(),
            replicas: BTreeMap::new(),
            trims: BTreeMap::new(),
            writes: vec![Default::default()],
            proven: WriteSeq::default(),
            asked: BTreeMap::new(),
            damaged: Vec::new(),
            has_failed: false,
        }
    }

    fn play(mut self) -> Usage {
        let calm = self.random.random_range(1..8);
        for _ in 0..STEPS {
            let shard = ShardId(self.random.random_range(0..SHARDS));
            match self.random.random_range(0..1000) {
                0..8 if self.random.random_ratio(1, calm) => self.strike(),
                0..10 => self.mend(),
                10..12 => self.set_topology(),
                12..150 => self.tick(),
                150..700 => self.work(),
                _ => self.act(shard),
            }
            self.collect();
            if self.has_failed {
                self.restart();
            }
        }
        self.check_end()
    }

    fn tick(&mut self) {
        self.now += TICK * self.random.random_range(1..8);
        self.store.handle_tick(self.now);
    }

    /// Runs some job, or hands some job back.
    fn work(&mut self) {
        let choice = self.random.random_range(0..(self.jobs.len() + self.done.len()).max(1));
        if choice < self.jobs.len() {
            self.done.push(self.jobs.swap_remove(choice).run());
        } else if !self.done.is_empty() {
            let before = self.store.synced();
            self.store.handle_done(self.done.swap_remove(choice - self.jobs.len()));
            if self.store.synced() > before {
                self.proven = before;
            }
        }
    }

    fn collect(&mut self) {
        while let Some(event) = self.store.poll_event() {
            match event {
                Event::Read { ticket, result } => self.check_read(ticket, result),
                Event::Found { ticket, result } => self.check_seek(ticket, result),
                Event::WantsCheckpoint(shard) => self.checkpoint(shard),
                Event::Damaged { shard, tag, after, through } => {
                    assert!(self.flips > 0, "damage was reported on a sound disk");
                    self.damaged.push((shard, tag, after, through));
                }
                Event::Failed(_) => self.has_failed = true,
                Event::Readable { .. } => panic!("no read fails on this disk"),
            }
        }
        self.jobs.extend(std::iter::from_fn(|| self.store.poll_job()));
    }

    fn settle(&mut self) {
        for _ in 0..400 {
            self.tick();
            self.collect();
            while !self.jobs.is_empty() || !self.done.is_empty() {
                self.work();
                self.collect();
            }
            self.mend();
        }
        assert!(!self.has_failed && self.asked.is_empty(), "a question was never answered");
    }

    /// Once faults stop, everything can be read; and once everything is trimmed, the disk empties.
    fn check_end(mut self) -> Usage {
        self.disk.revive();
        self.disk.set_capacity(1 << 40);
        self.restart_until_sound();
        let shards: Vec<ShardId> = self.replicas.keys().copied().collect();
        shards.iter().for_each(|&shard| self.catch_up(shard));
        self.settle();
        assert_eq!(self.store.synced(), self.store.written());
        self.flips = 0;
        let tags =
            shards.iter().flat_map(|&shard| (0..TAGS).map(move |it| Tag::local(shard, 70, it)));
        for tag in tags.clone() {
            let (tags, max_bytes) = (vec![(tag, self.highest_trim(tag))], usize::MAX);
            let (shard, through) = (tag.anchor(), Stamp::MAX);
            let ticket = self.store.read(shard, tags.clone(), through, max_bytes);
            self.asked.insert(
                ticket,
                (shard, Asked::Read { tags, through, max_bytes, is_trimmed: false }, false),
            );
        }
        self.settle();
        tags.for_each(|tag| self.store.trim(tag.anchor(), tag, Stamp::MAX));
        self.settle();
        let usage = self.store.usage();
        assert!(usage.tables == 0 && usage.segments <= 1, "space was not given back: {usage:?}");
        let mut files = self.disk.list().unwrap();
        files.retain(|file, _| !matches!(file, FileName::Owner(_)));
        assert!(files.len() <= 4, "files were left: {files:?}");
        usage
    }

    fn restart_until_sound(&mut self) {
        // Jobs that ran before the faults stopped may yet report them.
        while !self.done.is_empty() {
            self.work();
        }
        self.collect();
        if self.has_failed || self.random.random() {
            self.restart();
            self.disk.revive();
        }
    }
}
