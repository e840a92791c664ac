//! A store used at random, as replicas would use it, and checked against the true histories.
//!
//! `STORE_SEEDS=FROM..TO` chooses other seeds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tagline_log::store::*;
use tagline_log::{Mark, Seek, ShardId, Slice, Stamp, TICK, Tag};

use crate::history::{History, TAGS};
use crate::rig::identity;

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
    shards: BTreeMap<ShardId, (Ballot, LogEnd)>,
}

/// What a replica knows in one opening of the store.
#[derive(Default)]
struct Replica {
    end: LogEnd,
    /// How far its log is known to be the committed one, as of each write.
    matched: Vec<(WriteMark, u64)>,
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
    now: Duration,
    jobs: Vec<Job>,
    done: Vec<Done>,
    histories: Vec<History>,
    replicas: BTreeMap<ShardId, Replica>,
    /// The highest trim of each tag ever.
    trims: BTreeMap<Tag, Stamp>,
    writes: Vec<(WriteMark, Written)>,
    /// What was synced before the last batch was. Damage to the last batch looks like a torn tail.
    proven: WriteMark,
    /// Each with whether its shard has been removed since.
    asked: BTreeMap<Ticket, (ShardId, Asked, bool)>,
    damaged: Vec<(ShardId, Tag, Stamp, Stamp)>,
    has_failed: bool,
}

fn open(disk: &MemoryDisk) -> Result<(Store, Recovered), OpenError> {
    Store::open(Arc::new(disk.clone()), &identity(), StoreConfig::tiny())
}

impl Run {
    fn new(seed: u64, flips_bits: bool) -> Self {
        let disk = MemoryDisk::new(seed);
        let history = |shard| History { shard: ShardId(shard), ..History::default() };
        Self {
            random: StdRng::seed_from_u64(seed),
            flips_bits,
            flips: 0,
            store: open(&disk).unwrap().0,
            disk,
            now: Duration::ZERO,
            jobs: Vec::new(),
            done: Vec::new(),
            histories: (0..SHARDS).map(history).collect(),
            replicas: BTreeMap::new(),
            trims: BTreeMap::new(),
            writes: vec![Default::default()],
            proven: WriteMark::default(),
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

    fn record(&mut self, change: impl FnOnce(&mut Written)) {
        let mut written = self.writes[self.writes.len() - 1].1.clone();
        change(&mut written);
        self.writes.push((self.store.written(), written));
    }

    fn set_topology(&mut self) {
        let topology = Bytes::from(format!("{:?}", self.now));
        self.store.set_topology(topology.clone());
        self.record(|written| written.topology = Some(topology));
    }

    fn act(&mut self, shard: ShardId) {
        let tag = self.histories[shard.0 as usize].tag(self.random.random_range(0..TAGS));
        let choice =
            if self.replicas.contains_key(&shard) { self.random.random_range(0..400) } else { 0 };
        match choice {
            0..8 => {
                let ballot = Ballot { term: self.random.random(), vote: 2 };
                self.store.set_ballot(shard, ballot);
                self.replicas.entry(shard).or_default();
                self.record(|written| written.shards.entry(shard).or_default().0 = ballot);
            }
            8 => {
                self.store.remove_shard(shard);
                assert_eq!(self.store.held_through(shard, tag), Stamp::ZERO);
                self.replicas.remove(&shard);
                self.damaged.retain(|it| it.0 != shard);
                self.asked.values_mut().for_each(|it| it.2 |= it.0 == shard);
                self.record(|written| written.shards.retain(|&it, _| it != shard));
            }
            9..13 => self.catch_up(shard),
            13..25 => self.import(shard, tag, false),
            25..35 => self.checkpoint(shard),
            35..60 => self.trim(shard, tag),
            60..160 => self.append(shard),
            160..260 => self.apply(shard),
            260..350 => self.read(shard),
            _ => self.seek(shard, tag),
        }
    }

    fn note_end(&mut self, shard: ShardId, end: LogEnd, matched: u64) {
        let replica = self.replicas.get_mut(&shard).unwrap();
        replica.end = end;
        replica.matched.push((self.store.written(), matched));
        let lost =
            replica.is_catching_up.then(|| self.writes[self.writes.len() - 1].1.shards[&shard].1);
        self.record(|written| {
            written.shards.get_mut(&shard).unwrap().1 = end.max(lost.unwrap_or(end))
        });
        if lost.is_some_and(|lost| end >= lost) {
            self.store.forget_loss(shard);
            self.replicas.get_mut(&shard).unwrap().is_catching_up = false;
        }
    }

    fn append(&mut self, shard: ShardId) {
        for _ in 0..self.random.random_range(1..4) {
            let (history, replica) =
                (&mut self.histories[shard.0 as usize], &self.replicas[&shard]);
            let mut matched = replica.matched.last().map_or(0, |it| it.1);
            let is_current = matched == history.end().index;
            let entry = if is_current && self.random.random_ratio(1, 6) {
                history.propose(replica.end, vec![0xAB; self.random.random_range(0..200)])
            } else {
                if is_current {
                    history.commit(&mut self.random);
                }
                matched += 1;
                history.committed[matched as usize - 1].entry.clone()
            };
            let end = LogEnd { term: entry.term, index: entry.index };
            self.store.append(shard, vec![entry]);
            self.note_end(shard, end, matched);
        }
    }

    fn apply(&mut self, shard: ShardId) {
        let (history, replica) =
            (&self.histories[shard.0 as usize], self.replicas.get_mut(&shard).unwrap());
        let synced =
            replica.matched.iter().rfind(|it| it.0 <= self.store.synced()).map_or(0, |it| it.1);
        while replica.applied < synced && self.random.random_ratio(9, 10) {
            replica.applied += 1;
            for (within, slice) in &history.committed[replica.applied as usize - 1].slices {
                self.store.index(shard, replica.applied, within.clone(), slice.tag, slice.mark);
            }
        }
    }

    fn checkpoint(&mut self, shard: ShardId) {
        if let Some(replica) = self.replicas.get(&shard).filter(|replica| replica.applied > 0) {
            self.store
                .checkpoint(shard, self.histories[shard.0 as usize].checkpoint_at(replica.applied));
        }
    }

    /// Copies on from about where the store says that it stops.
    fn import(&mut self, shard: ShardId, tag: Tag, to_the_end: bool) {
        let held = self.store.held_through(shard, tag);
        let after = Stamp(held.0.saturating_sub(self.random.random_range(0..2) * 1000));
        let mut slices = self.histories[shard.0 as usize].between(tag, after, Stamp::MAX);
        slices.truncate(if to_the_end { usize::MAX } else { 5 });
        self.store.import(slices);
    }

    fn catch_up(&mut self, shard: ShardId) {
        for _ in 0..self.random.random_range(1..10) {
            self.histories[shard.0 as usize].commit(&mut self.random);
        }
        for index in 0..TAGS {
            self.import(shard, self.histories[shard.0 as usize].tag(index), true);
        }
        let history = &self.histories[shard.0 as usize];
        let end = history.end();
        self.store.reset(shard, history.checkpoint_at(end.index));
        self.replicas.get_mut(&shard).unwrap().applied = end.index;
        self.note_end(shard, end, end.index);
    }

    fn applied_stamp(&self, shard: ShardId) -> Stamp {
        self.histories[shard.0 as usize].stamp_at(self.replicas[&shard].applied)
    }

    fn any_stamp(&mut self, shard: ShardId) -> Stamp {
        let top = self.applied_stamp(shard).0;
        let reach = if self.random.random() { top } else { top.min(2000) };
        Stamp(top - self.random.random_range(0..=reach))
    }

    /// Half the tags are never trimmed.
    fn trim(&mut self, shard: ShardId, tag: Tag) {
        if tag.index().is_multiple_of(2) {
            let through = self.any_stamp(shard).max(self.highest_trim(tag));
            self.store.trim(shard, tag, through);
            self.trims.insert(tag, through);
            self.replicas.get_mut(&shard).unwrap().trims.insert(tag, through);
        }
    }

    fn highest_trim(&self, tag: Tag) -> Stamp {
        self.trims.get(&tag).copied().unwrap_or_default()
    }

    fn read(&mut self, shard: ShardId) {
        let mut tags = Vec::new();
        for index in (0..TAGS).rev() {
            let tag = self.histories[shard.0 as usize].tag(index);
            match self.random.random_range(0..8) {
                0 => tags.push((tag, self.any_stamp(shard))),
                1 | 2 => tags.push((tag, self.any_stamp(shard).max(self.highest_trim(tag)))),
                _ => {}
            }
        }
        let (through, max_bytes) = (self.any_stamp(shard), self.random.random_range(0..5000));
        let trims = &self.replicas[&shard].trims;
        let is_trimmed = tags.iter().any(|(tag, after)| Some(after) < trims.get(tag));
        let ticket = self.store.read(shard, tags.clone(), through, max_bytes);
        self.asked
            .insert(ticket, (shard, Asked::Read { tags, through, max_bytes, is_trimmed }, false));
    }

    fn seek(&mut self, shard: ShardId, tag: Tag) {
        let stamp = self.any_stamp(shard);
        let near = self.histories[shard.0 as usize].between(tag, stamp, Stamp::MAX);
        let mark = near.first().map_or(Mark { offset: 1 << 40, ..Mark::default() }, |it| it.mark);
        let seek = match self.random.random_range(0..5) {
            0 => Seek::Stamp(stamp),
            1 => Seek::Offset(mark.offset + 1),
            2 => Seek::LoggedMs(mark.logged_ms),
            3 => Seek::PeakMs(mark.peak_ms),
            _ => Seek::BytesBefore(mark.bytes_before),
        };
        let asked = Asked::Seek { tag, seek, through: self.applied_stamp(shard) };
        self.asked.insert(self.store.seek(shard, tag, seek), (shard, asked, false));
    }

    fn mend(&mut self) {
        for (shard, tag, after, through) in std::mem::take(&mut self.damaged) {
            self.store.import(self.histories[shard.0 as usize].between(tag, after, through));
            self.store.mended(shard, tag, after, through);
        }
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
            }
        }
        self.jobs.extend(std::iter::from_fn(|| self.store.poll_job()));
    }

    fn check_read(&mut self, ticket: Ticket, result: Result<Page, ReadFailure>) {
        let Some((shard, Asked::Read { tags, through, max_bytes, is_trimmed }, is_removed)) =
            self.asked.remove(&ticket)
        else {
            panic!("{ticket:?} was not a read");
        };
        let page = match result {
            Ok(page) => page,
            Err(ReadFailure::Damaged) => return assert!(self.flips > 0 || is_removed),
            Err(ReadFailure::Trimmed(tag)) => {
                return assert!(tags.iter().any(|it| it.0 == tag && it.1 < self.highest_trim(tag)));
            }
        };
        assert!(!is_trimmed && page.through <= through);
        let history = &self.histories[shard.0 as usize];
        let expected =
            tags.iter().flat_map(|&(tag, after)| history.between(tag, after, page.through));
        let mut expected: Vec<Slice> = expected.collect();
        expected.sort_by_key(|slice| (slice.mark.stamp, slice.tag));
        let stamps = |all: &[Slice]| Vec::from_iter(all.iter().map(|it| it.mark.stamp.0));
        assert_eq!(stamps(&page.slices), stamps(&expected), "in a read of {tags:?}");
        assert!(page.slices == expected, "a read of {tags:?} through {} is wrong", page.through);
        let weight = |slices: &[Slice]| slices.iter().map(Slice::weight).sum::<usize>();
        let last = expected.last().map(|slice| slice.mark.stamp);
        let before_last = expected.partition_point(|slice| Some(slice.mark.stamp) < last);
        assert!(weight(&expected[..before_last]) <= max_bytes, "a page is too large");
        let is_full = last.is_some() && weight(&expected) >= max_bytes;
        assert!(page.through == through || is_full || self.flips > 0, "a page is too small");
    }

    fn check_seek(&mut self, ticket: Ticket, result: Result<Option<Mark>, ReadFailure>) {
        let Some((shard, Asked::Seek { tag, seek, through }, is_removed)) =
            self.asked.remove(&ticket)
        else {
            panic!("{ticket:?} was not a seek");
        };
        let Ok(found) = result else { return assert!(self.flips > 0 || is_removed) };
        let history = &self.histories[shard.0 as usize];
        if let Some(mark) = found {
            assert!(seek.is_met_by(&mark) && history.slices[&tag].iter().any(|it| it.mark == mark));
        }
        let before = found.map_or(through, |mark| mark.stamp.previous().min(through));
        let passed = history.between(tag, self.highest_trim(tag), before);
        assert!(
            !passed.iter().any(|it| seek.is_met_by(&it.mark)),
            "{seek:?} in {tag} went too far"
        );
    }

    fn strike(&mut self) {
        match self.random.random_range(0..if self.flips_bits { 12 } else { 6 }) {
            0 => self.restart(),
            1 | 2 => self.disk.fail_after(self.random.random_range(0..30)),
            3 => self.disk.fail_next_sync(),
            4 => self.disk.set_capacity(self.disk.used_bytes() + self.random.random_range(0..9000)),
            5 => self.disk.set_capacity(1 << 40),
            _ => self.flips += u32::from(self.disk.flip_bit().is_some()),
        }
    }

    fn restart(&mut self) {
        let floor = if self.flips > 0 { self.proven } else { self.store.synced() };
        let first = self.writes.partition_point(|it| it.0 <= floor) - 1;
        let mut possible: Vec<Written> = self.writes.drain(..).skip(first).map(|it| it.1).collect();
        (self.jobs, self.done, self.asked, self.damaged) = Default::default();
        let (store, recovered) = loop {
            if self.random.random_ratio(1, 4) {
                self.disk.revive()
            } else {
                self.disk.crash()
            }
            if self.random.random_ratio(1, 4) {
                self.disk.fail_after(self.random.random_range(0..20));
            }
            match open(&self.disk) {
                Ok(opened) => break opened,
                Err(OpenError::Io { .. }) => self.disk.set_capacity(1 << 40),
                Err(OpenError::Damaged { .. }) if self.flips > 0 => {
                    self.disk.wipe();
                    possible = vec![Written::default()];
                }
                Err(error) => panic!("{error}"),
            }
        };
        (self.store, self.has_failed, self.proven) = (store, false, WriteMark::default());
        self.replicas.clear();
        let mut found = Written { topology: recovered.topology, ..Written::default() };
        for (shard, log) in recovered.shards {
            let end = self.resume(shard, &log);
            found.shards.insert(shard, (log.ballot, end.max(log.lost_through.unwrap_or(end))));
        }
        // A shard that was removed and made anew may be found as it was before.
        let covers = |written: &Written| {
            let mut pairs = found.shards.values().zip(written.shards.values());
            found.shards.keys().eq(written.shards.keys())
                && pairs.all(|(a, b)| a.0 == b.0 && a.1 >= b.1)
        };
        let is_possible =
            possible.contains(&found) || self.flips > 0 && possible.iter().any(covers);
        assert!(is_possible, "recovered {found:?}, but had synced {:?}", possible[0]);
        self.writes.push((WriteMark::default(), found));
    }

    fn resume(&mut self, shard: ShardId, log: &RecoveredShard) -> LogEnd {
        assert!(
            log.lost_through.is_none() || self.flips > 0,
            "a loss was reported on a sound disk"
        );
        let history = &self.histories[shard.0 as usize];
        let mut end = log.checkpoint.as_ref().map_or_else(LogEnd::default, |it| it.end);
        let (applied, mut matched) = (end.index, end.index);
        assert!(log.checkpoint.as_ref().is_none_or(|it| *it == history.checkpoint_at(applied)));
        for entry in &log.entries {
            assert_eq!(history.proposed[&entry.term], (entry.clone(), end.term));
            end = LogEnd { term: entry.term, index: entry.index };
            matched +=
                u64::from(end.index <= history.end().index && history.end_at(end.index) == end);
        }
        let trims = BTreeMap::new();
        let (matched, is_catching_up) =
            (vec![(WriteMark::default(), matched)], log.lost_through.is_some());
        self.replicas.insert(shard, Replica { end, matched, applied, is_catching_up, trims });
        end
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
        assert!(self.disk.list().unwrap().len() <= 4, "files were left: {:?}", self.disk.list());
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
