//! State survives crashes, and what a crash replays does not grow with history.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tagline_stream::{
    Budget, CacheFile, Expiring, Job, Memory, Out, Process, Queues, Rehearsal, Sink, Sizes, Source,
    Table, Time,
};

use crate::rehearse;
use Change::{Keep, Remove, Set};

/// Gives the key's value in each store, and then sets or removes it.
#[derive(Serialize, Deserialize)]
struct Swap {
    key: u32,
    table: Change<String>,
    expiring: Change<(String, Time)>,
    time: Time,
}

#[derive(Serialize, Deserialize)]
enum Change<V> {
    Keep,
    Set(V),
    Remove,
}

impl<V> Change<V> {
    fn random(rng: &mut SmallRng, changes: f64, of_which_sets: f64, value: V) -> Self {
        match rng.random_bool(changes).then(|| rng.random_bool(of_which_sets)) {
            None => Keep,
            Some(true) => Set(value),
            Some(false) => Remove,
        }
    }
}

type Seen = (Option<String>, Option<String>);

struct Stores(Table<u32, String>, Expiring<u32, String>);

impl Process for Stores {
    type Key = u32;
    type In = Swap;
    type Out = Seen;

    fn on_event(&mut self, key: &u32, swap: Swap, out: &mut Out<'_, Seen>) {
        // An entry may outlast its expiry until the end of a turn.
        let held = self.1.get(key).filter(|&(_, expiry)| expiry >= swap.time).map(|it| it.0);
        out.emit((self.0.get(key).map(|it| it.clone()), held));
        match swap.table {
            Set(value) => self.0.insert(key, value),
            Remove => drop(self.0.remove(key)),
            Keep => {}
        }
        match swap.expiring {
            Set((value, expiry)) => self.1.insert(key, &value, expiry),
            Remove => self.1.remove(key),
            Keep => {}
        }
    }

    fn prefetch(&mut self, key: &u32, _: &Swap) {
        self.0.prefetch(key);
        self.1.prefetch(key);
    }
}

/// A cache in memory.
#[derive(Default)]
pub(crate) struct Pages(BTreeMap<u64, Vec<u8>>);

impl CacheFile for Pages {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        self.0.insert(offset, bytes.to_vec());
        Ok(())
    }

    fn read(&mut self, offset: u64, bytes: &mut [u8]) -> std::io::Result<()> {
        bytes.copy_from_slice(&self.0[&offset][..bytes.len()]);
        Ok(())
    }
}

/// The job, with no memory for blocks of state.
fn cramped(sizes: Sizes) -> Rehearsal {
    rehearse(stores, 1, 1).with_memory(Memory::new(
        Budget::new(0),
        Box::<Pages>::default(),
        sizes,
        7,
    ))
}

fn stores(job: &mut Job) {
    job.grace(Duration::ZERO);
    let swaps = job.read(Source::json("in").timed_by(|swap: &Swap| swap.time));
    let keyed = swaps.key_by(|swap| swap.key).already_partitioned();
    keyed
        .process(|state| Stores(state.table("t").on_demand(), state.expiring("e").on_demand()))
        .write(Sink::json("out"));
}

/// Checks the job against plain maps, and gives the longest changelog that it saw.
fn check(job: &mut Rehearsal, steps: Time, swap: impl FnMut(&mut SmallRng, Time) -> Swap) -> usize {
    check_with_crashes(job, steps, 5_000, swap)
}

fn check_with_crashes(
    job: &mut Rehearsal,
    steps: Time,
    steps_a_crash: u32,
    mut swap: impl FnMut(&mut SmallRng, Time) -> Swap,
) -> usize {
    let (mut table, mut expiring) = (BTreeMap::new(), BTreeMap::<_, (String, Time)>::new());
    let (mut rng, mut expected, mut longest) = (SmallRng::seed_from_u64(1), Vec::new(), 0);
    for time in 0..steps {
        let swap = swap(&mut rng, time);
        job.send("in", "", &swap);
        let held = expiring.get(&swap.key).filter(|it| it.1 >= time).map(|it| it.0.clone());
        expected.push((table.get(&swap.key).cloned(), held));
        set(&mut table, swap.key, swap.table);
        set(&mut expiring, swap.key, swap.expiring);
        if rng.random_ratio(1, 40) {
            job.step();
            longest = longest.max(job.changelog_bytes());
        }
        if rng.random_ratio(1, steps_a_crash) {
            job.crash();
        }
    }
    assert!(job.take::<Seen>("out") == expected);
    longest
}

fn set<V>(map: &mut BTreeMap<u32, V>, key: u32, change: Change<V>) {
    match change {
        Set(value) => drop(map.insert(key, value)),
        Remove => drop(map.remove(&key)),
        Keep => {}
    }
}

fn text(time: Time, bytes: usize) -> String {
    format!("{time:0bytes$}")
}

#[test]
fn any_mix_of_changes_survives_crashes() {
    check(&mut rehearse(stores, 1, 1), 60_000, |rng, time| {
        let bytes = if rng.random_ratio(1, 3_000) { 65_535 } else { rng.random_range(0..90) };
        let life = [-5, 0, 300, 4_000, 4_000, 4_000, 1 << 40][rng.random_range(0..7)];
        let (key, value) = (rng.random_range(0..3_000), text(time, bytes));
        let table = Change::random(rng, 0.6, 0.7, value.clone());
        let expiring = Change::random(rng, 0.8, 0.9, (value, time + life));
        Swap { key, table, expiring, time }
    });
}

#[test]
fn any_mix_of_changes_survives_crashes_when_nothing_is_in_memory_and_keys_collide() {
    for (keys, fingerprint_bits) in [(40, 3), (300, 7), (3_000, 12), (3_000, 32)] {
        let sizes = Sizes { block_bytes: 256, fingerprint_bits, ..Sizes::TINY };
        let mut job = cramped(sizes);
        // Crashes come often, so most strike a task that has not fetched everything yet.
        check_with_crashes(&mut job, 30_000, 150, |rng, time| {
            let bytes = if rng.random_ratio(1, 500) { 700 } else { rng.random_range(0..12) };
            let life = [-5, 0, 300, 4_000, 4_000, 4_000, 1 << 40][rng.random_range(0..7)];
            let (key, value) = (rng.random_range(0..keys), text(time, bytes));
            let table = Change::random(rng, 0.3, 0.7, value.clone());
            let expiring = Change::random(rng, 0.6, 0.8, (value, time + life));
            Swap { key, table, expiring, time }
        });
    }
}

#[test]
fn a_changelog_is_trimmed_though_no_instance_has_replayed_its_oldest_part() {
    let mut job = cramped(Sizes { block_bytes: 1024, index_blocks: 8, ..Sizes::USUAL });
    let longest = check_with_crashes(&mut job, 60_000, 1_000, |_, time| {
        let expiring = Set((text(time, 100), time + 10_000));
        Swap { key: time as u32, table: Keep, expiring, time }
    });
    // 1.1 MB is live, and 7 MB were written.
    assert!(longest < 1_400_000, "{longest}");
}

#[test]
fn a_large_table_is_kept_in_the_cache_and_its_changelog_does_not_grow_with_history() {
    let mut job = cramped(Sizes { decoded_bytes: 50_000, ..Sizes::USUAL });
    let before = job.memory_bytes();
    let longest = check(&mut job, 100_000, |rng, time| {
        let key = if time < 10_000 { time as u32 } else { rng.random_range(0..2_000) };
        Swap { key, table: Set(text(time, 200)), expiring: Keep, time }
    });
    // 2 MB is live, and 20 MB were written.
    assert!(longest < 7_000_000, "{longest}");
    assert!(job.memory_bytes() - before < 1_000_000, "{}", job.memory_bytes() - before);
}

#[test]
fn queues_keep_their_order_through_crashes_when_they_are_in_the_cache() {
    struct Delay(Queues<u32, u32>);

    /// An odd number joins its queue, and an even one takes the number at the front.
    impl Process for Delay {
        type Key = u32;
        type In = u32;
        type Out = Option<u32>;

        fn on_event(&mut self, key: &u32, number: u32, out: &mut Out<'_, Option<u32>>) {
            match number % 2 {
                1 => self.0.push(key, number),
                _ => out.emit(self.0.pop_if(key, |_| true)),
            }
        }
    }
    fn define(job: &mut Job) {
        let numbers = job.read(Source::<u32>::json("in")).key_by(|it| it / 2 % 50);
        let delayed = numbers.already_partitioned().process(|state| Delay(state.queues("q")));
        delayed.write(Sink::json("out"));
    }
    let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), Sizes::TINY, 7);
    let mut job = rehearse(define, 1, 1).with_memory(memory);
    let odd = || (1..4_000).step_by(2);
    for number in odd().chain((0..4_000).step_by(2)) {
        job.send("in", "", &number);
        match number % 100 {
            0..=1 => job.crash(),
            2..=9 => _ = job.step(),
            _ => {}
        }
    }
    assert!(job.take::<Option<u32>>("out").into_iter().eq(odd().map(Some)));
}

#[test]
fn an_entry_in_the_cache_takes_under_ten_bytes_of_memory() {
    let mut job = cramped(Sizes::USUAL);
    let before = job.memory_bytes();
    check_with_crashes(&mut job, 200_000, u32::MAX, |_, time| Swap {
        key: time as u32,
        table: Keep,
        expiring: Set((text(time, 16), 1 << 40)),
        time,
    });
    assert!(job.memory_bytes() - before < 10 * 200_000, "{}", job.memory_bytes() - before);
}

#[test]
fn expiries_at_both_ends_of_time_survive_crashes() {
    check(&mut rehearse(stores, 1, 1), 30_000, |rng, time| {
        let expiries = [Time::MIN, Time::MIN + 1, -1, time + 500, Time::MAX - 1, Time::MAX];
        let expiring = Set((text(time, 40), expiries[rng.random_range(0..expiries.len())]));
        Swap { key: rng.random_range(0..3_000), table: Keep, expiring, time }
    });
}

#[test]
fn overwritten_state_replays_about_twice_its_size_though_most_keys_are_never_touched_again() {
    let longest = check(&mut rehearse(stores, 1, 1), 100_000, |rng, time| {
        let key = if time < 5_000 { time as u32 } else { rng.random_range(0..500) };
        Swap { key, table: Set(text(time, 200)), expiring: Keep, time }
    });
    // 1 MB is live, and 20 MB were written.
    assert!(longest < 3_000_000, "{longest}");
}

#[test]
fn expiring_state_replays_about_its_size_though_a_few_entries_never_expire() {
    let longest = check(&mut rehearse(stores, 1, 1), 100_000, |rng, time| {
        let life = if time % 1_000 == 0 { 1 << 40 } else { 10_000 };
        let key = if time % 7 == 0 { rng.random_range(0..=time / 1_000) * 1_000 } else { time };
        let expiring = if key == time { Set((text(time, 100), time + life)) } else { Keep };
        Swap { key: key as u32, table: Keep, expiring, time }
    });
    // 1 MB is live, and 10 MB were written.
    assert!(longest < 1_500_000, "{longest}");
}

#[test]
fn a_step_whose_output_is_larger_than_any_record_is_committed_once_wherever_a_crash_falls() {
    fn define(job: &mut Job) {
        let rows =
            job.read(Source::json("in")).flat_map(|rows: Time| (0..rows).map(|it| text(it, 1_000)));
        rows.write(Sink::json("out"));
    }
    for steps in 0..18 {
        let mut job = rehearse(define, 1, 1);
        job.send("in", "", &9_000);
        (0..steps).for_each(|_| _ = job.step());
        job.crash();
        assert!(job.take::<String>("out").into_iter().eq((0..9_000).map(|it| text(it, 1_000))));
    }
}

#[test]
fn a_commit_in_the_middle_of_a_batch_resumes_there() {
    fn define(job: &mut Job) {
        job.read(Source::<u32>::json("in")).key_by(|_| 0).shuffled().write(Sink::json("out"));
    }
    let mut job = rehearse(define, 1, 2);
    let values: Vec<_> = (0..20_000).map(|it| it.to_string()).collect();
    job.send_batch("in", 0, values.iter().map(|it| (None, Some(it.as_bytes()))));
    while job.step() {
        job.crash();
    }
    assert!(job.take::<u32>("out").into_iter().eq(0..20_000));
}

#[test]
fn a_key_is_found_by_each_of_its_borrowed_forms() {
    struct Echo(Table<[u8; 2], ()>, Expiring<[u8; 2], ()>, Table<String, ()>, Table<Vec<u8>, ()>);
    impl Process for Echo {
        type Key = u8;
        type In = u8;
        type Out = [bool; 6];

        fn on_event(&mut self, _: &u8, _: u8, out: &mut Out<'_, [bool; 6]>) {
            let Self(table, expiring, texts, lists) = self;
            let id = [1, 7];
            table.insert(&id, ());
            expiring.insert(&id, &(), Time::MAX);
            texts.insert(&"id".into(), ());
            lists.insert(&id.into(), ());
            let is_in_table = table.get(&id[..]).is_some();
            let is_part_missing = table.get(&id[1..]).is_none();
            let is_listed = lists.get_mut(&id[..]).is_some();
            let is_named = texts.remove("id").is_some();
            let (is_kept, is_removed) =
                (expiring.get(&id[..]).is_some(), table.remove(&id[..]).is_some());
            out.emit([is_in_table, is_part_missing, is_listed, is_named, is_kept, is_removed]);
        }
    }
    let mut job = Rehearsal::new(tagline_stream::Definition::new("echo", |job| {
        job.read(Source::json("in"))
            .key_by(u8::clone)
            .process(|it| Echo(it.table("a"), it.expiring("b"), it.table("c"), it.table("d")))
            .write(Sink::json("out"));
    }));
    job.send("in", "", &0);
    assert_eq!(job.take::<[bool; 6]>("out"), [[true; 6]]);
}

#[test]
fn the_first_event_after_a_pause_sees_no_entry_that_expired_during_it() {
    struct Debounce(Expiring<u8, ()>);
    impl Process for Debounce {
        type Key = u8;
        type In = Time;
        type Out = Time;

        fn on_event(&mut self, key: &u8, time: Time, out: &mut Out<Time>) {
            if self.0.get(key).is_none() {
                self.0.insert(key, &(), time + 60);
                out.emit(time);
            }
        }
    }
    let define = |job: &mut Job| {
        let presses = job.read(Source::json("in").timed_by(|&time: &Time| time)).key_by(|_| 0);
        presses.process(|state| Debounce(state.expiring("seen"))).write(Sink::json("out"));
    };
    let mut job = rehearse(define, 1, 2);
    [0, 60, 61, 900, 1_800].iter().for_each(|time| job.send("in", "", time));
    assert_eq!(job.take::<Time>("out"), [0, 61, 900, 1_800]);
}
