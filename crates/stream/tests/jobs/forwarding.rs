//! Events that producers have put in the wrong partitions give the same results as any others.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tagline_stream::{
    AgedTimers, Budget, Definition, Either, Job, JobSpec, Keyed, Memory, Out, Partitioner, Process,
    Rehearsal, Scheduler, Sink, Sizes, Source, Table, Time, Timers, Window,
};

use crate::rehearse;
use crate::state::Pages;

const PARTITIONER: Partitioner = Partitioner::Fnv1a;
const WINDOW_MS: Time = 100;
const WINDOW: Duration = Duration::from_millis(WINDOW_MS as u64);
const END: Time = 1_000_000;
/// Partitions and tasks.
const LAYOUTS: [(u32, u32); 4] = [(1, 1), (4, 1), (5, 2), (5, 5)];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Event {
    key: u32,
    /// Where it was sent.
    partition: u32,
    time: Time,
}

fn checked(job: &mut Job, stream: &str) -> Keyed<u32, Event> {
    let events = job.read(Source::json(stream).timed_by(|event: &Event| event.time));
    events.filter(|event| event.time < END).key_by(|event| event.key).partitioned_by(PARTITIONER)
}

fn own_partition(key: u32, partitions: u32) -> u32 {
    PARTITIONER.partition(key.to_string().as_bytes(), partitions)
}

fn send(job: &mut Rehearsal, stream: &str, events: &[Event]) {
    let values = Vec::from_iter(events.iter().map(|event| serde_json::to_vec(event).unwrap()));
    job.send_batch(stream, events[0].partition, values.iter().map(|it| (None, Some(&it[..]))));
}

fn end(job: &mut Rehearsal, stream: &str, partitions: u32) {
    (0..partitions).for_each(|it| send(job, stream, &[Event { key: 0, partition: it, time: END }]));
}

/// Sends events to random partitions, in the order of their times, while tasks run at their own speeds and
/// crash. Gives the job, and what each stream was sent.
fn play<const N: usize>(
    define: fn(&mut Job),
    streams: [&str; N],
    (partitions, tasks): (u32, u32),
    seed: u64,
) -> (Scheduler, [Vec<Event>; N]) {
    let memory = Memory::new(Budget::new(0), Box::new(Pages::default()), Sizes::TINY, seed);
    let job = rehearse(define, partitions, tasks).with_memory(memory);
    let (mut cluster, mut rng) = (Scheduler::new(job, seed, 30), SmallRng::seed_from_u64(seed));
    let (mut sent, mut times) = (streams.map(|_| Vec::new()), 0..);
    for _ in 0..300 {
        let (stream, partition) = (rng.random_range(0..N), rng.random_range(0..partitions));
        let times = times.by_ref().take(rng.random_range(1..8));
        let events = Vec::from_iter(times.map(|time| Event {
            key: rng.random_range(0..20),
            partition,
            time,
        }));
        send(cluster.job(), streams[stream], &events);
        sent[stream].extend(events);
        cluster.run(rng.random_range(0..60));
    }
    streams.iter().for_each(|stream| end(cluster.job(), stream, partitions));
    cluster.run(3000);
    (cluster, sent)
}

fn trials() -> impl Iterator<Item = ((u32, u32), u64)> {
    LAYOUTS.into_iter().cycle().zip(0..24)
}

/// Each key, the start of a window, and how many events it had there.
fn window_counts(events: &[Event]) -> Vec<(u32, Time, u64)> {
    let mut counts = BTreeMap::new();
    for event in events {
        *counts.entry((event.key, event.time / WINDOW_MS * WINDOW_MS)).or_default() += 1;
    }
    counts.into_iter().map(|((key, start), count)| (key, start, count)).collect()
}

fn take_windows(job: &mut Rehearsal) -> Vec<(u32, Time, u64)> {
    let rows = job.take::<Window<u32, u64>>("out").into_iter();
    sorted(rows.map(|row| (row.key, row.start, row.value)).collect())
}

fn sorted<T: Ord>(mut items: Vec<T>) -> Vec<T> {
    items.sort_unstable();
    items
}

fn number(job: &mut Job) {
    let numbered = checked(job, "in").scan("counts", |count: &mut u32, event, out| {
        *count += 1;
        out.emit((event, *count));
    });
    numbered.write(Sink::json("out"));
}

#[test]
fn each_event_reaches_its_own_partition_once_and_in_the_order_of_the_one_that_it_was_sent_to() {
    for (layout, seed) in trials() {
        let (mut cluster, [sent]) = play(number, ["in"], layout, seed);
        let (mut counts, mut latest, mut seen) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        for row in cluster.drained().take_records("out") {
            let (event, count): (Event, u32) = serde_json::from_slice(&row.value).unwrap();
            assert_eq!(row.partition, own_partition(event.key, layout.0));
            assert_eq!(counts.insert(event.key, count).unwrap_or(0), count - 1, "seed {seed}");
            assert!(latest.insert((event.key, event.partition), event.time) < Some(event.time));
            seen.push(event);
        }
        assert_eq!(sorted(seen), sorted(sent), "seed {seed}");
    }
}

#[test]
fn an_event_in_its_own_partition_has_its_result_in_the_first_marker() {
    let mut job = rehearse(number, 4, 4);
    let key = (0..).find(|&key| own_partition(key, 4) == 0).unwrap();
    send(&mut job, "in", &[Event { key, partition: 0, time: 0 }]);
    job.step();
    let result = job.stored().find(|slice| slice.data.windows(4).any(|it| it == b"},1]"));
    assert_eq!(result.unwrap().mark.stamp.0, 2);
}

/// Counts by window with timers of its own, so that a timer that fires too early gives a second row.
struct Counter {
    counts: Table<(u32, Time), u64>,
    /// Never emptied, so that events have to wait for it after a crash.
    history: Table<(u32, Time), Event>,
    ends: Timers<u32>,
}

impl Process for Counter {
    type Key = u32;
    type In = Event;
    type Out = Window<u32, u64>;

    fn on_event(&mut self, &key: &u32, event: Event, _: &mut Out<'_, Self::Out>) {
        let end = (event.time / WINDOW_MS + 1) * WINDOW_MS;
        *self.counts.entry(&(key, end)) += 1;
        self.history.insert(&(key, event.time % 16), event);
        self.ends.set(&key, end);
    }

    fn on_timer(&mut self, &key: &u32, out: &mut Out<'_, Self::Out>) {
        let end = out.time() + 1;
        let value = self.counts.remove(&(key, end)).unwrap();
        out.emit(Window { key, start: end - WINDOW_MS, end, value });
    }

    fn prefetch(&mut self, &key: &u32, event: &Event) {
        self.history.prefetch(&(key, event.time % 16));
    }
}

fn count_by_timers(job: &mut Job) {
    let rows = checked(job, "in").process(|state| Counter {
        counts: state.table("counts"),
        history: state.table("history").on_demand(),
        ends: state.timers("ends"),
    });
    rows.write(Sink::json("out"));
}

fn count_in_place(job: &mut Job) {
    checked(job, "in").tumbling(WINDOW).count("counts").write(Sink::json("out"));
}

fn count_after_a_shuffle(job: &mut Job) {
    let events = checked(job, "in").shuffled().key_by(|event| event.key);
    events.tumbling(WINDOW).count("counts").write(Sink::json("out"));
}

#[test]
fn no_timer_fires_and_no_window_closes_while_an_earlier_event_is_on_its_way() {
    for define in [count_by_timers, count_in_place, count_after_a_shuffle] {
        for (layout, seed) in trials() {
            let (mut cluster, [sent]) = play(define, ["in"], layout, seed);
            assert_eq!(take_windows(cluster.drained()), window_counts(&sent), "seed {seed}");
        }
    }
}

#[test]
fn an_event_is_late_by_the_partition_that_it_was_sent_to_wherever_it_is_handled() {
    for define in [count_in_place, count_after_a_shuffle] {
        for partition in [0, 1] {
            let mut job = rehearse(define, 2, 2);
            send(&mut job, "in", &[10, 20, 150, 30].map(|time| Event { key: 7, partition, time }));
            send(&mut job, "in", &[Event { key: 7, partition: 1 - partition, time: 40 }]);
            end(&mut job, "in", 2);
            assert_eq!(take_windows(&mut job), [(7, 0, 1), (7, 0, 3), (7, 100, 1)]);
        }
    }
}

#[test]
fn an_interval_join_finds_every_pair_whichever_partitions_the_two_are_in() {
    let define = |job: &mut Job| {
        let [left, right] = ["left", "right"].map(|stream| checked(job, stream));
        left.interval_join("pairs", right, -20..=50).write(Sink::json("out"));
    };
    for (layout, seed) in trials() {
        let (mut cluster, [lefts, rights]) = play(define, ["left", "right"], layout, seed);
        let all = lefts.iter().flat_map(|&left| rights.iter().map(move |&right| (left, right)));
        let due = all.filter(|(l, r)| l.key == r.key && (-20..=50).contains(&(r.time - l.time)));
        let pairs = cluster.drained().take::<(Event, Event)>("out");
        assert_eq!(sorted(pairs), sorted(due.collect()), "seed {seed}");
    }
}

/// Says of each key whether its second event came before its first was given up.
struct Pairing {
    waiting: Table<u32, ()>,
    deadlines: AgedTimers<u32>,
}

impl Process for Pairing {
    type Key = u32;
    type In = Either<Event, Event>;
    type Out = (u32, bool);

    fn on_event(&mut self, key: &u32, _: Self::In, out: &mut Out<'_, Self::Out>) {
        if self.waiting.remove(key).is_some() {
            return out.emit((*key, true));
        }
        self.waiting.insert(key, ());
        self.deadlines.set(key, out.time());
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, Self::Out>) {
        self.waiting.remove(key).into_iter().for_each(|()| out.emit((*key, false)));
    }
}

#[test]
fn age_gives_up_on_no_partner_that_was_logged_within_the_grace_however_far_apart_the_tasks_are() {
    const KEYS: u32 = 120;
    const STEP: Duration = Duration::from_secs(10);
    let define = |job: &mut Job| {
        job.grace(3 * STEP);
        let both = checked(job, "left").connect(checked(job, "right"));
        let outcomes = both.process(|state| {
            let timers = state.timers("deadlines");
            Pairing {
                waiting: state.table("waiting"),
                deadlines: state.aged_timers("young", timers),
            }
        });
        outcomes.write(Sink::json("out"));
    };
    let has_partner = |key: u32| !key.is_multiple_of(5);
    for ((partitions, tasks), seed) in trials() {
        let mut cluster = Scheduler::new(rehearse(define, partitions, tasks), seed, 30);
        let mut rng = SmallRng::seed_from_u64(seed);
        ["left", "right"].iter().for_each(|stream| end(cluster.job(), stream, partitions));
        for step in 0..KEYS + 3 {
            let right = step.checked_sub(3).filter(|&key| has_partner(key));
            for (stream, key) in [("left", (step < KEYS).then_some(step)), ("right", right)] {
                let partition = rng.random_range(0..partitions);
                key.inspect(|&key| {
                    send(cluster.job(), stream, &[Event { key, partition, time: 0 }])
                });
            }
            cluster.job().pass_age(STEP);
            cluster.run(rng.random_range(0..10 + 10 * seed as u32));
        }
        let job = cluster.drained();
        job.run();
        job.pass_age(4 * STEP);
        let due = Vec::from_iter((0..KEYS).map(|key| (key, has_partner(key))));
        assert_eq!(sorted(job.take::<(u32, bool)>("out")), due, "seed {seed}");
    }
}

#[test]
fn own_partitions_are_those_of_the_checked_stream_even_if_the_job_has_more() {
    let define = |job: &mut Job| {
        job.read(Source::<u32>::json("wide")).write(Sink::json("copies"));
        count_by_timers(job);
    };
    let (streams, spec) = ([("in", 3), ("wide", 8)], JobSpec::default());
    let mut job = Rehearsal::over(&streams, Definition::new("test", define), &spec).unwrap();
    (0..20).for_each(|key| send(&mut job, "in", &[Event { key, partition: 0, time: 0 }]));
    end(&mut job, "in", 3);
    let partitions = job.take_records("out").into_iter().map(|row| row.partition);
    assert!(partitions.eq(sorted((0..20).map(|key| own_partition(key, 3)).collect())));
}

#[test]
fn events_that_are_checked_again_by_another_key_are_shuffled() {
    let define = |job: &mut Job| {
        let by_parity = checked(job, "in").shuffled().key_by(|event| event.key % 2);
        let windows = by_parity.partitioned_by(PARTITIONER).tumbling(WINDOW);
        windows.count("counts").write(Sink::json("out"));
    };
    let (mut cluster, [sent]) = play(define, ["in"], (3, 5), 0);
    let by_parity = Vec::from_iter(sent.iter().map(|&it| Event { key: it.key % 2, ..it }));
    assert_eq!(take_windows(cluster.drained()), window_counts(&by_parity));
}

#[test]
fn a_job_that_names_two_partitioners_is_refused() {
    let define = |job: &mut Job| {
        let rows = job.read(Source::json("rows")).key_by(u32::clone);
        _ = checked(job, "in").table_join("rows", rows.partitioned_by(Partitioner::Crc32));
    };
    let refusal = Rehearsal::with(Definition::new("test", define), &JobSpec::default()).err();
    assert!(refusal.unwrap().to_string().contains("the partitioners fnv1a and crc32"));
}

#[test]
fn word_of_progress_takes_two_slices_for_each_task_and_none_while_nothing_happens() {
    const TASKS: u32 = 200;
    let mut job = rehearse(count_by_timers, TASKS, TASKS);
    let shared_slices = |job: &mut Rehearsal| {
        job.idle(10);
        job.stored().filter(|slice| slice.tag.is_shared()).count() as u32
    };
    let at_start = shared_slices(&mut job);
    assert_eq!(shared_slices(&mut job), at_start);
    end(&mut job, "in", TASKS);
    assert_eq!(shared_slices(&mut job), at_start + 2 * TASKS);
}
