//! An arena by itself, with a changelog and a cache that count what they are asked for.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_log::{Position, Stamp};

use super::{BlockStore, Entry, ExpireBy, Span};
use crate::age::Grace;
use crate::cache::{CacheFile, UnnamedFile};
use crate::encoding::Time;
use crate::memory::{Budget, Memory, Sizes};
use crate::schema::codec::Form;
use crate::{Store, StoreCopy};

#[derive(Default)]
struct Counts {
    cache_reads: Cell<u64>,
    cache_bytes: Cell<u64>,
    log_bytes_read: Cell<u64>,
}

struct CountedFile(UnnamedFile, Rc<Counts>);

impl CacheFile for CountedFile {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        self.1.cache_bytes.update(|it| it.max(offset + bytes.len() as u64));
        self.0.write(offset, bytes)
    }

    fn read(&mut self, offset: u64, bytes: &mut [u8]) -> std::io::Result<()> {
        self.1.cache_reads.update(|it| it + 1);
        self.0.read(offset, bytes)
    }
}

struct Harness {
    arena: BlockStore,
    make: Box<dyn Fn() -> BlockStore>,
    /// Each delta by its place. Its stamp is one more than that.
    log: BTreeMap<u64, Vec<u8>>,
    end: u64,
    counts: Rc<Counts>,
}

impl Harness {
    /// No budget limits its memory.
    fn new(sizes: Sizes, grace: Time, lifetime: Time, expire_by: ExpireBy) -> Self {
        let counts = Rc::<Counts>::default();
        let file = CountedFile(UnnamedFile::new(std::env::temp_dir()), counts.clone());
        let memory = Memory::new(Budget::new(usize::MAX), Box::new(file), sizes, 7);
        let make = Box::new(move || {
            let mut arena = BlockStore::new();
            arena.hold_for(Grace::of(grace), lifetime, expire_by);
            arena.attach(&memory);
            arena
        });
        let mut arena = make();
        arena.resume();
        Self { arena, make, log: BTreeMap::new(), end: 0, counts }
    }

    fn commit(&mut self) {
        // Staged fingerprints are entered so slowly that writes, expiry and sealing all meet them.
        while self.arena.drop_expired_block() || self.arena.cool() && self.arena.staged.is_none() {}
        self.serve_fetches();
        self.arena.prepare_commit(self.end, 0, true);
        let mut delta = Vec::new();
        self.arena.write_delta(self.end, &mut delta);
        note_saved(&mut self.arena, self.end);
        let oldest = self.arena.oldest().unwrap_or(self.end);
        self.log.extract_if(..oldest, |_, _| true).for_each(drop);
        self.end += self.log.entry(self.end).or_insert(delta).len() as u64;
    }

    fn serve_fetches(&mut self) {
        while let Some(span) = self.arena.poll_fetch() {
            let deltas = self.log.range(span.from.0 - 1..span.through.0);
            let deltas = Vec::from_iter(deltas.map(|(_, delta)| &delta[..]));
            let bytes: usize = deltas.iter().map(|delta| delta.len()).sum();
            self.counts.log_bytes_read.update(|it| it + bytes as u64);
            assert_eq!(self.arena.supply(span, &deltas), Ok(true));
        }
    }

    fn take_over(&mut self, is_recent_only: bool) {
        let from = self.arena.recent_from().filter(|_| is_recent_only).unwrap_or(0);
        self.arena = (self.make)();
        for (&place, delta) in self.log.range(from..) {
            self.counts.log_bytes_read.update(|it| it + delta.len() as u64);
            self.arena.apply(place, delta).unwrap();
            note_saved(&mut self.arena, place);
        }
        self.arena.fetch_indexes();
        self.serve_fetches();
        assert!(self.arena.is_restored());
        self.arena.resume();
    }

    fn get(&mut self, key: &[u8]) -> Option<(Vec<u8>, Time, Time)> {
        if !self.arena.is_all_here() {
            self.arena.prefetch(key);
            self.serve_fetches();
        }
        self.arena.get(key).map(|it| (it.value.to_vec(), it.expiry, it.born))
    }

    /// Holds new keys as billing holds impressions, and looks each up first.
    fn feed(&mut self, seconds: std::ops::Range<Time>, per_second: Time, lifetime: Time) {
        for number in seconds.start * per_second..seconds.end * per_second {
            let (key, now) = (number.to_le_bytes(), number * 1000 / per_second);
            if number % 100 == 0 {
                self.arena.expire(now, now - now % 1000);
                self.arena.raise_floor(now - self.arena.least_age() + lifetime - 1000);
                self.commit();
            }
            assert!(self.get(&key).is_none());
            let (expiry, born) = (now + lifetime, now - now % 1000);
            self.arena.write(Entry { expiry, born, ..Entry::lasting(&key, Form::FIRST, &[7; 11]) });
        }
        self.commit();
    }
}

/// Follows 100 s of a changelog, and takes over. Gives the bytes of memory and cache that it had until then.
fn follow_and_take_over(keeps_only_indexes: bool) -> u64 {
    let mut store = Harness::new(Sizes::USUAL, 3_600_000, 600_000, ExpireBy::Watermark);
    store.feed(0..100, 3000, 600_000);
    store.arena = (store.make)();
    store.arena.is_on_demand = true;
    if keeps_only_indexes {
        store.arena.keep_only_indexes();
    }
    for (&place, delta) in &store.log {
        store.arena.apply(place, delta).unwrap();
        note_saved(&mut store.arena, place);
    }
    let bytes = store.arena.memory_bytes() as u64 + store.counts.cache_bytes.get();
    store.arena.fetch_indexes();
    assert!(!store.arena.is_fetching() && store.arena.is_restored());
    store.arena.resume();

    let has = |store: &mut Harness, number: Time| store.get(&number.to_le_bytes()).is_some();
    assert!((290_000..300_000).all(|number| has(&mut store, number)));
    assert_eq!(store.counts.log_bytes_read.get(), 0, "it has kept the newest entries");
    assert!((0..290_000).all(|number| has(&mut store, number)));
    bytes
}

#[test]
fn a_standby_with_only_indexes_is_far_smaller_and_has_nothing_to_load() {
    let [full, light] = [false, true].map(follow_and_take_over);
    println!("{full} and {light} bytes for 300,000 entries");
    assert!(light < full * 2 / 5, "{light} of {full} bytes");
}

fn note_saved(arena: &mut BlockStore, place: u64) {
    let stamp = Stamp(place + 1);
    let position = Position { stamp, ..Position::default() };
    arena.note_saved(place, position, Span { from: stamp, through: stamp });
}

#[test]
fn exactly_the_entries_above_the_cutoff_are_found_through_takeovers_and_collisions() {
    for (seed, keys, fingerprint_bits) in [(1, 300, 5), (2, 3_000, 10), (3, 30_000, 32), (4, 9, 32)]
    {
        let sizes = Sizes { block_bytes: 256, fingerprint_bits, ..Sizes::TINY };
        let mut store = Harness::new(sizes, 8_000, 0, ExpireBy::Watermark);
        let (mut rng, mut model) = (SmallRng::seed_from_u64(seed), BTreeMap::new());
        for now in 0..40_000 {
            store.arena.expire(now, now);
            let (key, cutoff) =
                (rng.random_range(0..keys as u32).to_le_bytes(), store.arena.cutoff());
            assert!(cutoff.born == now - 8_000 && cutoff.expiry < now - 8_000);
            assert!(now < 10_000 || cutoff.expiry > now - 9_100, "the samples were lost");
            let held = model.get(&key).filter(|&&(_, expiry, born)| cutoff.holds(expiry, born));
            assert_eq!(store.get(&key).as_ref(), held, "seed {seed} at {now}");
            if rng.random_ratio(1, 8) {
                store.arena.write(Entry::removal(&key));
                model.remove(&key);
            } else {
                let life = [-20_000, 0, 300, 300, 300, 300, 300, 9_000][rng.random_range(0..8)];
                let (value, expiry) =
                    (now.to_le_bytes()[..rng.random_range(0..8)].to_vec(), now + life);
                store.arena.write(Entry {
                    expiry,
                    born: now,
                    ..Entry::lasting(&key, Form::FIRST, &value)
                });
                model.insert(key, (value, expiry, now));
            }
            if rng.random_ratio(1, 20) {
                store.commit();
                if rng.random_ratio(1, 100) {
                    store.take_over(rng.random_ratio(3, 4));
                }
            }
        }
        assert!(keys < 1_000 || store.counts.cache_reads.get() > 1_000, "little was cold");
    }
}

#[test]
fn what_is_held_only_for_its_age_takes_little_memory_and_few_reads_however_long_the_grace() {
    for (grace_s, per_second) in [(300, 2_000), (3_000, 200)] {
        let mut store = Harness::new(Sizes::USUAL, 1000 * grace_s, 1000, ExpireBy::Floor);
        store.feed(0..2 * grace_s, per_second, 1000);
        let held = (grace_s * per_second) as u64;
        assert!(store.counts.cache_reads.get() < 2 * held / 40);
        assert!(store.counts.cache_bytes.get() < 40 * held);
        assert!((store.arena.memory_bytes() as u64) < 4 * held);
        for is_recent_only in [true, false] {
            store.take_over(is_recent_only);
            assert!(!is_recent_only || store.counts.log_bytes_read.get() < 6 * held);
            assert!((store.arena.memory_bytes() as u64) < 11 * held, "while they are staged");
            while store.arena.enter_some_staged() {}
            assert!((store.arena.memory_bytes() as u64) < 4 * held);
            let mut keys = (held..2 * held).step_by(101);
            assert!(keys.all(|key| store.get(&key.to_le_bytes()).is_some()));
        }
    }
}

#[test]
fn a_successor_starts_before_it_has_entered_its_indexes_and_finds_every_key_meanwhile() {
    // The second has mostly cold blocks.
    for lifetime in [600_000, 1_000] {
        let mut store = Harness::new(Sizes::USUAL, 600_000, lifetime, ExpireBy::Floor);
        store.feed(0..100, 2_000, lifetime);
        let cache_bytes = store.counts.cache_bytes.replace(0);
        store.take_over(true);
        assert_eq!(cache_bytes > 0, lifetime == 1_000);
        assert_eq!(store.counts.cache_bytes.get(), 0, "it waited for runs to be written");
        let mut steps = 0;
        while store.arena.staged.is_some() {
            for key in (steps..210_000_i64).step_by(97) {
                assert_eq!(store.get(&key.to_le_bytes()).is_some(), key < 200_000, "{key}");
            }
            steps += i64::from(store.arena.cool());
        }
        assert!(steps > 30, "{steps} steps");
        assert_eq!(store.arena.live_keys < 50_000, lifetime == 1_000);
    }
}

#[test]
fn a_successor_without_room_stages_only_a_part_of_its_cold_index_at_once() {
    let mut store = Harness::new(Sizes::USUAL, 600_000, 1_000, ExpireBy::Floor);
    store.feed(0..300, 2_000, 1_000);
    let memory = store.arena.ring.memory.clone();
    memory.budget().allow(0);
    store.take_over(true);
    assert!(store.arena.memory_bytes() < 5 * 600_000, "{}", store.arena.memory_bytes());
    assert!((0..600_000_i64).step_by(101).all(|key| store.get(&key.to_le_bytes()).is_some()));
    drop(store);
    assert_eq!(memory.budget().resident_bytes(), 0);
}

#[test]
fn a_standby_finds_cold_entries_though_the_last_index_that_it_awaited_was_trimmed() {
    let sizes = Sizes { block_bytes: 256, fingerprint_bits: 32, ..Sizes::TINY };
    for full_s in 100..104 {
        let mut store = Harness::new(sizes, 100_000, 1_000, ExpireBy::Floor);
        store.feed(0..full_s, 100, 1_000);
        let mut standby = (store.make)();
        let replay = |standby: &mut BlockStore, store: &Harness, from: u64| {
            for (&place, delta) in store.log.range(from..) {
                standby.apply(place, delta).unwrap();
                note_saved(standby, place);
            }
        };
        replay(&mut standby, &store, store.arena.recent_from().unwrap());
        standby.fetch_indexes();
        let oldest = standby.poll_fetch().unwrap();

        let (replayed, later) = (store.end, 1_000 * (full_s + 10));
        store.arena.expire(later, later);
        store.arena.raise_floor(later - 101_000);
        store.commit();
        replay(&mut standby, &store, replayed);
        while let Some(span) = standby.poll_fetch() {
            let deltas = store.log.range(span.from.0 - 1..span.through.0);
            let deltas = Vec::from_iter(deltas.map(|(_, delta)| &delta[..]));
            assert_eq!(standby.supply(span, &deltas), Ok(true));
        }
        assert_eq!(standby.supply(oldest, &[]), Ok(true));
        standby.resume();
        store.arena = standby;
        assert!((2_000..100 * full_s).all(|key| store.get(&key.to_le_bytes()).is_some()));
    }
}

#[test]
#[ignore = "prints the figures in journal/cold-state.md; run it with --release and --nocapture"]
fn figures_for_one_partition_of_billing() {
    const PER_SECOND: Time = 3_000;
    for (lifetime_s, grace_s) in [(60, 10), (660, 0), (60, 600), (600, 0), (4_200, 0), (600, 3_600)]
    {
        let (lifetime, full_s) = (1000 * lifetime_s, lifetime_s + grace_s);
        let mut store = Harness::new(Sizes::USUAL, 1000 * grace_s, lifetime, ExpireBy::Floor);
        store.feed(0..full_s, PER_SECOND, lifetime);
        let (start, reads) = (Instant::now(), store.counts.cache_reads.get());
        store.feed(full_s..2 * full_s, PER_SECOND, lifetime);
        let each = |count: u64| count as f64 / (full_s * PER_SECOND) as f64;
        print!(
            "{lifetime_s} s + {grace_s} s, for each entry: {:.0} ns, {:.3} reads; {:.1} B of memory, {:.1} of cache, {:.1} of log. ",
            each(start.elapsed().as_nanos() as u64),
            each(store.counts.cache_reads.get() - reads),
            each(store.arena.memory_bytes() as u64),
            each(store.counts.cache_bytes.get()),
            each(store.end / 2),
        );
        let start = Instant::now();
        store.take_over(true);
        println!(
            "Takeover: {:.0?}, {} kB",
            start.elapsed(),
            store.counts.log_bytes_read.get() / 1000
        );
    }
}

#[test]
fn a_copy_that_is_asked_for_one_key_again_and_again_shows_each_change() {
    let mut store = Harness::new(Sizes::TINY, 0, 0, ExpireBy::Watermark);
    let (mut copy, mut rng) = ((store.make)(), SmallRng::seed_from_u64(1));
    for number in 0..2_000_u32 {
        let value = rng.random_ratio(3, 4).then(|| number.to_le_bytes().to_vec());
        let entry = value.as_ref().map(|value| Entry::lasting(b"acme", Form::FIRST, value));
        store.arena.write(entry.unwrap_or(Entry::removal(b"acme")));
        let place = store.end;
        store.commit();
        copy.apply(place, &store.log[&place]).unwrap();
        assert_eq!(copy.get(b"acme").map(|it| it.value.to_vec()), value, "commit {number}");
    }
}

#[test]
fn an_entry_that_a_reset_floor_brings_back_takes_no_colliding_key_with_it_when_it_goes() {
    for key in 1..20 {
        let sizes = Sizes { fingerprint_bits: 1, ..Sizes::TINY };
        let arena = &mut Harness::new(sizes, 1_000, 1_000, ExpireBy::Floor).arena;
        let (old, new) = ([0], [key]);
        let entry = |key, time| Entry { expiry: time, born: time, ..Entry::removal(key) };
        arena.write(entry(&old, 10));
        arena.expire(9_000, 9_000);
        arena.raise_floor(10);
        arena.write(entry(&new, 9_000));
        arena.close_block();
        arena.reset_floor();
        arena.write(Entry::removal(&old));
        assert!(arena.get(&new).is_some());
    }
}

/// Two stores whose keys often collide are copied into a third, which must then have just what they have.
/// Key `k` belongs to parent `k % 2`. `finally` is done to the first parent before its last commit.
fn check_merge(finally: impl Fn(&mut BlockStore)) {
    for seed in 0..200 {
        let sizes = Sizes { block_bytes: 64, fingerprint_bits: 5, ..Sizes::TINY };
        let new = || Harness::new(sizes, 0, 0, ExpireBy::Watermark);
        let (mut parents, child) = ([new(), new()], Rc::new(RefCell::new(new().arena)));
        let copies = [0, 1].map(|parent| {
            let has_key = Box::new(move |key: &[u8]| key[0] % 2 == parent);
            RefCell::new(StoreCopy::new(child.clone(), Box::new(|_| true), has_key))
        });
        let mut rng = SmallRng::seed_from_u64(seed);
        for _ in 0..100 {
            let (key, expiry) = ([rng.random_range(0..40_u8)], rng.random_range(0..1_000));
            let entry = Entry { expiry, born: -1, ..Entry::removal(&key) };
            parents[usize::from(key[0] % 2)].arena.write(entry);
        }
        let follow = |parent: &mut Harness, copy: &RefCell<StoreCopy>| {
            let place = parent.end;
            parent.commit();
            copy.borrow_mut().apply(place, &parent.log[&place]).unwrap();
        };
        parents.iter_mut().zip(&copies).for_each(|(parent, copy)| follow(parent, copy));
        finally(&mut parents[0].arena);
        follow(&mut parents[0], &copies[0]);
        StoreCopy::finish(&copies.each_ref().map(RefCell::borrow));
        for key in 0..40 {
            let expected = parents[usize::from(key % 2)].get(&[key]).map(|it| it.1);
            let found = child.borrow_mut().get(&[key]).map(|it| it.expiry);
            assert_eq!(found, expected, "seed {seed}, key {key}");
        }
    }
}

#[test]
fn a_merge_brings_back_no_colliding_entry_of_a_parent_that_was_emptied() {
    check_merge(|parent| {
        (0..40).for_each(|key| parent.write(Entry::removal(&[key])));
        while !parent.is_empty() {
            parent.renew_oldest();
        }
    });
}

#[test]
fn a_merge_brings_back_no_colliding_entry_that_only_the_faster_parent_had_let_go() {
    check_merge(|parent| parent.expire(300, 0));
}
