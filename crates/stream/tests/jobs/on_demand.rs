//! Timers, windows, sessions, joins and queues give the same answers when they do not fit in memory, and
//! are fetched on demand after each crash. A rehearsal fails if a key is used that was not announced.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_stream::{
    Budget, Job, Memory, Out, Process, Queues, Rehearsal, Sink, Sizes, Source, Time, Timers,
};

use crate::rehearse;

/// A key, a time, and a number.
type Event = (u32, Time, i64);

/// An event at this time closes everything before it.
const END: Time = 1 << 40;

fn cramped(define: fn(&mut Job), sizes: Sizes, seed: u64) -> Rehearsal {
    rehearse(define, 1, 1).with_memory(Memory::new(
        Budget::new(0),
        Box::new(Vec::new()),
        sizes,
        seed,
    ))
}

fn tiny(seed: u64) -> Sizes {
    Sizes { fingerprint_bits: [7, 32][seed as usize % 2], ..Sizes::TINY }
}

fn step_or_crash(job: &mut Rehearsal, rng: &mut SmallRng) {
    match rng.random_range(0..100) {
        0 => job.crash(),
        1..30 => _ = job.step(),
        _ => {}
    }
}

/// Sets a timer for the event's number, and says when each fires.
struct Alarms(Timers<u32>);

impl Process for Alarms {
    type Key = u32;
    type In = Event;
    type Out = (Time, u32);

    fn on_event(&mut self, key: &u32, (.., due): Event, _: &mut Out<'_, Self::Out>) {
        self.0.set(key, due);
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, Self::Out>) {
        out.emit((out.time() + 1, *key));
    }
}

fn timed_operators(job: &mut Job) {
    let mut read = |stream| job.read(Source::json(stream).timed_by(|event: &Event| event.1));
    let (events, partners) = (read("in"), read("partners"));
    let (for_alarms, events) = events.branch(Event::clone);
    let (for_windows, events) = events.branch(Event::clone);
    let (for_sessions, events) = events.branch(Event::clone);
    let (key, seconds) = (|event: &Event| event.0, Duration::from_secs);
    let (add, merge) =
        (|sum: &mut i64, event: Event| *sum += event.2, |sum: &mut i64, more: &i64| *sum += more);

    let alarms = for_alarms.key_by(key).already_partitioned();
    alarms.process(|state| Alarms(state.timers("alarms"))).write(Sink::json("alarms"));
    let windows = for_windows.key_by(key).hopping(seconds(4), seconds(2));
    windows.aggregate("windows", add, merge).write(Sink::json("windows"));
    let sessions = for_sessions.key_by(key).sessions(seconds(1));
    sessions.aggregate("sessions", add, merge).write(Sink::json("sessions"));
    let [events, partners] = [events, partners].map(|it| it.key_by(key).already_partitioned());
    events.interval_join("pairs", partners, -500..=1_500).write(Sink::json("pairs"));
}

/// Gives the alarms in their order, and all other rows sorted.
fn drive(
    job: &mut Rehearsal,
    seed: u64,
    mut between: impl FnMut(&mut Rehearsal),
) -> (Vec<(Time, u32)>, Vec<String>) {
    let mut rng = SmallRng::seed_from_u64(seed);
    for time in (0..20_000).step_by(5) {
        // Few different times, so that the same timer is often set again.
        let due = time / 2_000 * 2_000 + 2_000 * rng.random_range(1..4) + rng.random_range(0..2);
        job.send("in", "", &(rng.random_range(0..150_u32), time, due));
        job.send("partners", "", &(rng.random_range(0..150_u32), time, 0));
        between(job);
    }
    ["in", "partners"].iter().for_each(|stream| job.send(stream, "", &(0, END, END + 1)));
    (0..2_000).for_each(|_| between(job));
    let rows = ["windows", "sessions", "pairs"].map(|stream| job.take_records(stream));
    assert!(rows.iter().all(|rows| rows.len() > 500));
    let mut rows =
        Vec::from_iter(rows.concat().into_iter().map(|it| String::from_utf8(it.value).unwrap()));
    rows.sort();
    (job.take("alarms"), rows)
}

#[test]
fn timers_windows_sessions_and_joins_give_the_same_rows_with_no_memory_and_many_crashes() {
    for seed in 0..4 {
        let (mut expected_alarms, expected_rows) =
            drive(&mut rehearse(timed_operators, 1, 1), seed, |_| {});
        let mut rng = SmallRng::seed_from_u64(seed);
        let job = &mut cramped(timed_operators, tiny(seed), seed);
        let (mut alarms, rows) = drive(job, seed, |job| step_or_crash(job, &mut rng));
        assert!(alarms.is_sorted_by_key(|&(due, _)| due), "seed {seed}");
        alarms.sort_unstable();
        expected_alarms.sort_unstable();
        assert!(alarms == expected_alarms && rows == expected_rows, "seed {seed}");
    }
}

#[test]
fn a_host_of_timers_and_open_windows_take_little_memory_and_are_mostly_not_read_at_a_takeover() {
    const KEYS: u32 = 150_000;
    fn define(job: &mut Job) {
        let events = job.read(Source::json("in").timed_by(|event: &Event| event.1));
        let (alarms, windows) = events.branch(Event::clone);
        let key = |event: &Event| format!("{:040}", event.0);
        let windows = windows.key_by(key).already_partitioned().tumbling(Duration::from_secs(60));
        windows.count("counts").map(|window| window.value).write(Sink::json("counts"));
        let alarms = alarms.key_by(|event| event.0).already_partitioned();
        alarms.process(|state| Alarms(state.timers("alarms"))).write(Sink::json("alarms"));
    }
    let mut job = cramped(define, Sizes { decoded_bytes: 20_000, ..Sizes::USUAL }, 7);
    let before = job.memory_bytes();
    for key in (0..KEYS).chain(0..1_000) {
        job.send("in", "", &(key, 0, 1_000 + key * 7 % 10_000));
        if key % 200 == 0 {
            job.step();
        }
    }
    job.run();
    let (memory_bytes, state_bytes) = (job.memory_bytes() - before, job.state_bytes());
    assert!(memory_bytes < state_bytes / 5, "{memory_bytes} for {state_bytes}");
    job.crash();
    assert!(
        job.changelog_bytes_read() < state_bytes / 2,
        "{} of {state_bytes}",
        job.changelog_bytes_read()
    );

    job.send("in", "", &(0, END, END + 1));
    let counts = job.take::<u32>("counts");
    assert_eq!((counts.len() as u32, counts.iter().sum()), (KEYS, KEYS + 1_000));
    let alarms = job.take::<(Time, u32)>("alarms");
    assert!(alarms.len() as u32 == KEYS && alarms.is_sorted_by_key(|&(due, _)| due));
}

/// Adds one to each item of a queue, and keeps it unless that makes it a multiple of `divisor`.
fn sift(item: &mut i64, divisor: i64) -> bool {
    *item += 1;
    *item % divisor != 0
}

/// A positive number joins its key's queue, and zero takes the front. A negative one takes its first
/// multiple if it is even, and otherwise sifts the queue.
struct Sieve(Queues<u32, i64>);

impl Process for Sieve {
    type Key = u32;
    type In = Event;
    type Out = Vec<i64>;

    fn on_event(&mut self, key: &u32, (.., number): Event, out: &mut Out<'_, Vec<i64>>) {
        match number {
            1.. => return self.0.push(key, number),
            0 => return out.emit(Vec::from_iter(self.0.pop_if(key, |_| true))),
            _ if number % 2 == 0 => {
                out.emit(Vec::from_iter(self.0.take_first(key, |item| item % number == 0)))
            }
            _ => self.0.retain(key, |item| sift(item, -number)),
        }
        let mut items = Vec::new();
        self.0.for_each(key, |&item| items.push(item));
        out.emit(items);
    }

    fn prefetch(&mut self, key: &u32, _: &Event) {
        self.0.prefetch(key);
    }
}

#[test]
fn queues_that_are_fetched_on_demand_match_plain_ones_whichever_items_are_dropped() {
    fn define(job: &mut Job) {
        let events = job.read(Source::<Event>::json("in")).key_by(|it| it.0).already_partitioned();
        events.process(|state| Sieve(state.queues("q").on_demand())).write(Sink::json("out"));
    }
    for seed in 0..4 {
        let (mut job, mut rng) = (cramped(define, tiny(seed), seed), SmallRng::seed_from_u64(seed));
        let (mut queues, mut expected) = (BTreeMap::<u32, VecDeque<i64>>::new(), Vec::new());
        for _ in 0..10_000 {
            let key = rng.random_range(0..20_u32);
            let (queue, divisor) = (queues.entry(key).or_default(), rng.random_range(1..20));
            let number = [0, 0, -divisor].get(rng.random_range(0..15)).copied();
            let number = number.unwrap_or_else(|| rng.random_range(1..1_000));
            match number {
                1.. => queue.push_back(number),
                0 => expected.push(Vec::from_iter(queue.pop_front())),
                _ if number % 2 == 0 => {
                    let first = queue.iter().position(|item| item % number == 0);
                    expected.push(Vec::from_iter(first.and_then(|at| queue.remove(at))));
                    expected.push(queue.clone().into());
                }
                _ => {
                    queue.retain_mut(|item| sift(item, divisor));
                    expected.push(queue.clone().into());
                }
            }
            job.send("in", "", &(key, 0, number));
            step_or_crash(&mut job, &mut rng);
        }
        assert!(job.take::<Vec<i64>>("out") == expected, "seed {seed}");
    }
}

#[test]
fn going_through_a_long_queue_neither_decodes_it_into_memory_nor_logs_items_that_stay_the_same() {
    struct Line(Queues<u32, String>);

    impl Process for Line {
        type Key = u32;
        type In = u32;
        type Out = u32;

        fn on_event(&mut self, key: &u32, number: u32, _: &mut Out<'_, u32>) {
            match number {
                0 => self.0.retain(key, |item| item.parse::<u32>().unwrap() > 1),
                _ => self.0.push(key, format!("{number:0100}")),
            }
        }
    }
    fn define(job: &mut Job) {
        let numbers = job.read(Source::<u32>::json("in")).key_by(|_| 0).already_partitioned();
        numbers.process(|state| Line(state.queues("q"))).write(Sink::json("out"));
    }
    let mut job = cramped(define, Sizes { decoded_bytes: 20_000, ..Sizes::USUAL }, 7);
    (1..=20_000).for_each(|number| job.send("in", "", &number));
    // The items of the last commit are still decoded. This moves them to blocks too.
    job.run();
    job.send("in", "", &0);
    job.run();
    let before = (job.memory_bytes(), job.changelog_bytes_written());
    job.send("in", "", &0);
    job.run();
    assert!(job.memory_bytes() < before.0 + 100_000);
    // 2 MB is live.
    assert!(job.changelog_bytes_written() < before.1 + 300_000);
}
