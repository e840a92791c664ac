//! Each operator gets one hot key at two sizes. What it costs may grow no faster than the job needs.

mod operators;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_stream::{
    Budget, Job, Memory, Out, Process, ProgressCounter, Rehearsal, Scheduler, Sink, Sizes,
    SortedLists, Source, Stream, Time, Timers,
};

use crate::rehearse;
use crate::state::Pages;

/// A key and a time.
type Event = (u32, Time);

fn read(job: &mut Job, stream: &str) -> Stream<Event> {
    job.read(Source::json(stream).timed_by(|event: &Event| event.1))
}

/// Sends one batch with an event of the hot key at each of these times.
fn send(
    job: &mut Rehearsal,
    (stream, partition): (&str, u32),
    times: impl IntoIterator<Item = Time>,
) {
    let values = Vec::from_iter(times.into_iter().map(|time| format!("[7,{time}]")));
    job.send_batch(stream, partition, values.iter().map(|value| (None, Some(value.as_bytes()))));
}

/// The most memory that a job takes while so many events, in batches of this size, wait for a quiet partition.
fn memory_of_waiting(events: Time, batch: Time) -> u64 {
    let define = |job: &mut Job| {
        read(job, "in").key_by(|it| it.0).shuffled().split_late().0.write(Sink::json("out"));
    };
    let sizes = Sizes { decoded_bytes: 10_000, ..Sizes::USUAL };
    let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), sizes, 7);
    let (mut job, mut most) = (rehearse(define, 2, 2).with_memory(memory), 0);
    (0..events / batch).for_each(|it| send(&mut job, ("in", 0), it * batch..(it + 1) * batch));
    while job.step() {
        most = most.max(job.memory_bytes());
    }
    job.crash();
    most = most.max(job.memory_bytes());
    (0..2).for_each(|partition| send(&mut job, ("in", partition), [events]));
    let times = job.take::<Event>("out").into_iter().map(|it| it.1);
    assert!(times.filter(|&time| time < events).eq(0..events));
    most
}

fn assert_waiting_takes_little_memory(batch: Time) {
    let [few, many] = [40_000, 400_000].map(|events| memory_of_waiting(events, batch));
    let each = many.saturating_sub(few) / 360_000;
    assert!(each < 20, "each further event took {each} bytes");
}

#[test]
fn events_that_wait_for_a_quiet_partition_take_a_few_bytes_of_memory_each() {
    assert_waiting_takes_little_memory(100);
}

#[test]
fn so_do_those_of_a_backlog_of_large_batches() {
    assert_waiting_takes_little_memory(40_000);
}

#[derive(Debug)]
struct Cost {
    /// Events, timers and stored items that were handled.
    work: u64,
    logged_bytes: u64,
    largest_slice_bytes: usize,
}

/// Runs the job until it has done all that it was sent.
fn cost_of(job: &mut Rehearsal) -> Cost {
    let (before, mut largest_slice_bytes) = (job.changelog_bytes_written(), 0);
    let work = ProgressCounter::beats_during(|| {
        while job.step() {
            let slices = job.stored();
            largest_slice_bytes =
                slices.map(|it| it.data.len()).fold(largest_slice_bytes, usize::max);
        }
    });
    Cost { work, logged_bytes: job.changelog_bytes_written() - before, largest_slice_bytes }
}

/// Ten times the size may cost twenty times as much, and no commit may fill a slice.
fn assert_linear(size: Time, cost_at: impl Fn(Time) -> Cost) {
    let [small, large] = [size, 10 * size].map(cost_at);
    assert!(large.largest_slice_bytes < 1 << 20, "{large:?}");
    assert!(large.work <= 20 * small.work, "{small:?} became {large:?}");
    assert!(
        large.logged_bytes <= 20 * small.logged_bytes.max(10_000),
        "{small:?} became {large:?}"
    );
}

/// Gives the rows of an undisturbed run, which must also be those of one with crashes and rescales.
fn assert_undisturbed(define: fn(&mut Job), send_all: impl Fn(&mut Rehearsal)) -> Vec<Vec<u8>> {
    let rows = |job: &mut Rehearsal| {
        Vec::from_iter(job.take_records("out").into_iter().map(|it| it.value))
    };
    let mut job = rehearse(define, 1, 3);
    send_all(&mut job);
    let new = rows(&mut job);
    for seed in 0..3 {
        let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), Sizes::TINY, 7);
        let mut cluster = Scheduler::new(rehearse(define, 1, 3).with_memory(memory), seed, 100);
        send_all(cluster.job());
        for round in 0..60 {
            cluster.run(20);
            if round % 10 == 9 && !cluster.job().is_rescaling() {
                _ = cluster.job().rescale(3 + round % 3);
            }
        }
        assert!(rows(cluster.drained()) == new, "the rows differ for seed {seed}");
    }
    new
}

/// Gives a row for each millisecond from an event's time up to zero, by a timer that sets the next.
struct Meter(Timers<u32>);

impl Process for Meter {
    type Key = u32;
    type In = Event;
    type Out = (Time, Time, String);

    fn on_event(&mut self, key: &u32, event: Event, _: &mut Out<'_, Self::Out>) {
        self.0.set(key, event.1);
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, Self::Out>) {
        out.emit((out.time(), out.watermark(), "x".repeat(100)));
        if out.time() < -2 {
            self.0.set(key, out.time() + 2);
        }
    }
}

fn meter(job: &mut Job) {
    let rows = read(job, "in").key_by(|it| it.0).process(|state| {
        state.divide_by_key();
        Meter(state.timers("ticks"))
    });
    rows.write(Sink::json("out"));
}

#[test]
fn the_repeating_timer_of_a_late_event_fires_in_small_commits() {
    assert_linear(4_000, |ticks| {
        let mut job = rehearse(meter, 1, 2);
        send(&mut job, ("in", 0), [500, -ticks, 900]);
        cost_of(&mut job)
    });
}

#[test]
fn it_sees_the_same_watermark_after_a_takeover() {
    let rows =
        assert_undisturbed(meter, |job| send(job, ("in", 0), [500, -20_000, 900, -9_000, 950]));
    assert_eq!(rows.len(), 29_003);
}

fn pairs(job: &mut Job) -> Stream<(Event, Event)> {
    let [left, right] = ["left", "right"].map(|it| read(job, it).key_by(|it| it.0));
    left.interval_join("pairs", right, 0..=100_000)
}

#[test]
fn an_event_with_many_partners_is_paired_in_small_commits_after_a_takeover() {
    assert_linear(4_000, |partners| {
        let define = |job: &mut Job| pairs(job).map(|_| "x".repeat(100)).write(Sink::json("out"));
        let sizes = Sizes { fingerprint_bits: 32, ..Sizes::TINY };
        let memory = Memory::new(Budget::new(usize::MAX), Box::<Pages>::default(), sizes, 7);
        let mut job = rehearse(define, 1, 2).with_memory(memory);
        for first in (0..partners).step_by(100) {
            send(&mut job, ("left", 0), first..first + 100);
            job.run();
        }
        job.crash();
        send(&mut job, ("right", 0), [partners]);
        let cost = cost_of(&mut job);
        assert_eq!(job.take_records("out").len() as Time, partners);
        cost
    });
}

#[test]
fn such_pairs_keep_their_order_and_are_on_time_for_a_window() {
    let send_all = |job: &mut Rehearsal| {
        send(job, ("left", 0), 0..6_000);
        send(job, ("right", 0), [5_000, 6_000, 102_000]);
        send(job, ("right", 0), 300_000..300_500);
        send(job, ("left", 0), [300_100, 300_200, 900_000]);
        send(job, ("right", 0), [2_000_000]);
    };
    let rows = assert_undisturbed(|job| pairs(job).write(Sink::json("out")), send_all);
    assert_eq!(rows.len(), 5_001 + 6_000 + 4_000 + 400 + 300);
    let counts = |job: &mut Job| {
        job.grace(std::time::Duration::ZERO);
        let windows = pairs(job).key_by(|it| it.0.0).tumbling(std::time::Duration::from_secs(1));
        windows.count("counts").write(Sink::json("out"));
    };
    assert_eq!(assert_undisturbed(counts, send_all).len(), 4);
}

/// Does the same to a sorted list and to a vector. Each event has the percentage of changes that add a row.
struct ListBesideModel(SortedLists<u32, u32>, Vec<u32>);

impl Process for ListBesideModel {
    type Key = u32;
    type In = Event;
    type Out = usize;

    fn on_event(&mut self, key: &u32, (_, percent): Event, out: &mut Out<'_, usize>) {
        let (Self(list, model), mut rng) = (self, SmallRng::seed_from_u64(percent as u64));
        for _ in 0..50_000 {
            let row = rng.random_range(0..600);
            if rng.random_range(0..100) < percent {
                list.insert(key, row, u32::le);
                model.insert(model.partition_point(|&it| it <= row), row);
            } else if row % 2 == 0 {
                assert_eq!(list.pop(key), model.pop());
            } else {
                let expected = model.binary_search(&(row / 2)).ok().map(|at| model.remove(at));
                assert_eq!(list.remove(key, |it| it.cmp(&(row / 2))), expected);
            }
        }
        assert!(list.first(key, usize::MAX) == *model);
        out.emit(model.len());
    }
}

#[test]
fn a_sorted_list_stays_in_order_as_it_grows_by_levels_and_is_emptied() {
    let define = |job: &mut Job| {
        let events = read(job, "in").key_by(|it| it.0).already_partitioned();
        let sizes = events.process(|state| ListBesideModel(state.sorted_lists("list"), Vec::new()));
        sizes.write(Sink::json("out"));
    };
    let mut job = rehearse(define, 1, 1);
    send(&mut job, ("in", 0), [100, 20, 51, 0, 0, 90]);
    assert!(matches!(job.take::<usize>("out")[..], [50_000, _, _, _, 0, 30_000..50_000]));
}
