//! An outage delays results and never changes them: each operator gets the same input live, after a
//! backlog and across takeovers, and must give the same output.

mod end_of_time;
mod generated;
mod late_events;
mod mutated;
mod one_side;
mod partly_sorted;
mod side_by_side;
mod windows_and_joins;

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_stream::{
    Budget, Definition, Either, Expiring, Job, JobSpec, Keyed, Memory, Out, Process, Rehearsal,
    Scheduler, Side, Sink, Sizes, Source, State, Stream, Table, Time, Timers,
};

use crate::rehearse;
use crate::state::Pages;

/// A key and a time.
type Event = (u32, Time);

const STREAMS: [&str; 2] = ["left", "right"];
const LATENESS_MS: Time = 20;
/// Partitions and tasks.
const LAYOUTS: [(u32, u32); 5] = [(1, 1), (1, 3), (3, 1), (3, 5), (2, 9)];

fn source(stream: &str) -> Source<Event> {
    let source = Source::json(stream).timed_by(|event: &Event| event.1);
    source.lateness(Duration::from_millis(LATENESS_MS as u64))
}

fn read(job: &mut Job, stream: &str) -> Stream<Event> {
    job.read(source(stream))
}

fn by_key(events: Stream<Event>) -> Keyed<u32, Event> {
    events.key_by(|event| event.0)
}

fn merged(job: &mut Job) -> Stream<Event> {
    read(job, "left").merge(read(job, "right"))
}

fn connected(job: &mut Job) -> Keyed<u32, Either<Event, Event>> {
    by_key(read(job, "left")).connect(by_key(read(job, "right")))
}

/// Gives a digest of all that it has been shown of a key, in order, so that any difference shows.
struct Witness<T> {
    digests: Table<u32, u32>,
    recent: Option<Expiring<u32, Time>>,
    timers: Timers<u32>,
    events: std::marker::PhantomData<T>,
}

impl<T> Witness<T> {
    fn new(state: &mut State<u32>) -> Self {
        let (recent, timers) = (state.expiring("recent").on_demand(), state.timers("timers"));
        Self::with(state, Some(recent), timers)
    }

    fn of_left(state: &mut State<u32>) -> Self {
        let timers = state.timers_on("timers", Side::Left);
        Self::with(state, None, timers)
    }

    fn with(
        state: &mut State<u32>,
        recent: Option<Expiring<u32, Time>>,
        timers: Timers<u32>,
    ) -> Self {
        state.divide_by_key();
        Self { digests: state.table("digests"), recent, timers, events: Default::default() }
    }

    fn note(&mut self, key: &u32, more: [Time; 2], out: &mut Out<'_, Event>) {
        let mut digest = self.digests.entry(key);
        for fact in more.into_iter().chain([out.time()]) {
            *digest = digest.wrapping_mul(31).wrapping_add(fact as u32);
        }
        out.emit((*key, Time::from(*digest)));
    }
}

impl<T: 'static> Process for Witness<T> {
    type Key = u32;
    type In = T;
    type Out = Event;

    fn on_event(&mut self, key: &u32, _: T, out: &mut Out<'_, Event>) {
        let mut facts = [self.timers.watermark(), 0];
        if let Some(recent) = &mut self.recent {
            facts[1] = recent.get(key).map_or(out.watermark(), |it| it.0);
            recent.insert(key, &out.time(), out.time() + 100);
        }
        self.timers.set(key, out.time() + 60);
        self.note(key, facts, out);
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, Event>) {
        let watermark = if self.recent.is_some() { self.timers.watermark() } else { 0 };
        self.note(key, [watermark, -1], out);
    }

    fn prefetch(&mut self, key: &u32, _: &T) {
        self.recent.iter_mut().for_each(|recent| recent.prefetch(key));
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Timing {
    Live,
    Backlog,
    Takeovers,
    Scheduled,
    /// The same, with one rescale after another.
    Rescaled,
}

const TIMINGS: [Timing; 5] =
    [Timing::Live, Timing::Backlog, Timing::Takeovers, Timing::Scheduled, Timing::Rescaled];

/// The job's rows, sorted. Events are up to `disorder_ms` behind the latest.
fn play(job: Rehearsal, widths: [u32; 2], disorder_ms: Time, timing: Timing) -> Vec<Vec<u8>> {
    play_until(job, widths, disorder_ms, timing, &[100_000])
}

/// The same, ending with an event of key 1,000 in every partition at each of these times.
fn play_until(
    job: Rehearsal,
    widths: [u32; 2],
    disorder_ms: Time,
    timing: Timing,
    ends: &[Time],
) -> Vec<Vec<u8>> {
    let (mut cluster, mut faults) = (Scheduler::new(job, 7, 20), SmallRng::seed_from_u64(6));
    let mut input = SmallRng::seed_from_u64(5);
    let mut send = |stream, partition, event: Event| {
        let (job, value) = (cluster.job(), serde_json::to_vec(&event).unwrap());
        job.send_batch(stream, partition, [(None, Some(&value[..]))]);
        match (timing, faults.random_range(0..100)) {
            (Timing::Live, _) => job.run(),
            (Timing::Takeovers, 0..2) => job.crash(),
            (Timing::Takeovers, 2..8) => _ = job.step(),
            (Timing::Scheduled | Timing::Rescaled, 0..10) => cluster.run(50),
            (Timing::Rescaled, tasks @ 10..19) if !job.is_rescaling() => _ = job.rescale(tasks - 9),
            _ => {}
        }
    };
    for now in (0..4_000).map(|it| it / 4 * 10) {
        // Times are coarse, so that partitions often have equal watermarks.
        let time = now - input.random_range(0..=disorder_ms / 10) * 10;
        let side = input.random_range(0..2);
        let (stream, partitions) = (STREAMS[side], widths[side]);
        // The first partition has most of the events, so the others finish a backlog long before it.
        let partition = input.random_range(0..2 * partitions).saturating_sub(partitions);
        send(stream, partition, (input.random_range(0..30), time));
    }
    for &end in ends {
        for (stream, partitions) in STREAMS.into_iter().zip(widths) {
            (0..partitions).for_each(|partition| send(stream, partition, (1_000, end)));
        }
    }
    let rows = cluster.drained().take_records("out");
    let mut rows = Vec::from_iter(rows.into_iter().map(|it| it.value));
    rows.sort();
    rows
}

fn assert_timeless_in(layouts: &[(u32, u32)], disorder_ms: Time, define: fn(&mut Job)) {
    assert_same_rows(&TIMINGS, layouts, disorder_ms, define);
}

/// The same, and the rows must not depend on how many tasks the job starts with either.
fn assert_timeless_for_any_tasks(layouts: &[(u32, u32)], define: fn(&mut Job)) {
    assert_timeless_in(layouts, 150, define);
    let [few, many] = [2, 10].map(|it| play(rehearse(define, 3, it), [3; 2], 150, Timing::Live));
    assert!(few == many, "the rows depend on the number of tasks");
}

fn no_memory() -> Memory {
    Memory::new(Budget::new(0), Box::<Pages>::default(), Sizes::TINY, 7)
}

fn assert_same_rows(
    timings: &[Timing],
    layouts: &[(u32, u32)],
    disorder_ms: Time,
    define: fn(&mut Job),
) {
    for &(partitions, tasks) in layouts {
        let mut runs = timings.iter().map(|&timing| {
            let job = rehearse(define, partitions, tasks).with_memory(no_memory());
            (timing, play(job, [partitions; 2], disorder_ms, timing))
        });
        let live = runs.next().unwrap();
        assert!(live.1.len() > 100, "only {} rows", live.1.len());
        for (timing, rows) in runs {
            let layout = format!("{partitions} partitions and {tasks} tasks");
            assert!(rows == live.1, "the rows are not those of a live run: {timing:?}, {layout}");
        }
    }
}

/// Even with events that are far behind the watermark.
fn assert_timeless(define: fn(&mut Job)) {
    assert_timeless_in(&LAYOUTS, 150, define);
}

#[test]
fn timers_and_expiry_within_a_partition() {
    assert_timeless_in(&[(1, 1), (3, 2)], 150, |job| {
        by_key(merged(job)).already_partitioned().process(Witness::new).write(Sink::json("out"));
    });
}

#[test]
fn timers_and_expiry_after_a_shuffle() {
    assert_timeless(|job| by_key(merged(job)).process(Witness::new).write(Sink::json("out")));
}

#[test]
fn timers_and_expiry_after_a_shuffle_that_runs_ahead() {
    assert_timeless(|job| {
        by_key(merged(job)).ahead().process(Witness::new).write(Sink::json("out"))
    });
}

#[test]
fn timers_and_expiry_of_connected_streams() {
    assert_timeless(|job| connected(job).process(Witness::new).write(Sink::json("out")));
}

/// The same where the two streams have these numbers of partitions.
fn assert_timeless_with_widths(widths: [u32; 2], define: fn(&mut Job)) {
    let streams = [0, 1].map(|side| (STREAMS[side], widths[side]));
    let spec = JobSpec { partitions: Some(3), tasks: Some(5), ..JobSpec::default() };
    let [live, others @ ..] = TIMINGS.map(|timing| {
        let job = Rehearsal::over(&streams, Definition::new("test", define), &spec).unwrap();
        play(job, widths, 150, timing)
    });
    assert!(live.len() > 100, "only {} rows", live.len());
    assert!(
        others.iter().all(|it| *it == live),
        "the rows are not those of a live run: {widths:?}"
    );
}

#[test]
fn timers_and_expiry_of_merged_streams_of_unequal_widths() {
    assert_timeless_with_widths([3, 1], |job| {
        by_key(merged(job)).process(Witness::new).write(Sink::json("out"));
    });
}

#[test]
fn timers_and_expiry_of_connected_streams_of_unequal_widths() {
    for widths in [[3, 1], [2, 3]] {
        assert_timeless_with_widths(widths, |job| {
            connected(job).process(Witness::new).write(Sink::json("out"));
        });
    }
}

#[test]
fn timers_of_the_wider_side() {
    assert_timeless_with_widths([3, 1], |job| {
        connected(job).process(Witness::of_left).write(Sink::json("out"));
    });
}

#[test]
fn timers_of_one_side() {
    assert_timeless(|job| connected(job).process(Witness::of_left).write(Sink::json("out")));
}

/// Has timers for each side, and tells of their order, and of what each finds expired.
struct Sides([Timers<u32>; 2], Expiring<u32, Time>);

impl Sides {
    fn new(state: &mut State<u32>) -> Self {
        let timers = [state.timers_on("left", Side::Left), state.timers_on("right", Side::Right)];
        Self(timers, state.expiring("last"))
    }
}

impl Process for Sides {
    type Key = u32;
    type In = Either<Event, Event>;
    type Out = (u32, Option<Time>, Time);

    fn on_event(&mut self, key: &u32, event: Self::In, out: &mut Out<'_, Self::Out>) {
        self.0[usize::from(matches!(event, Either::Right(_)))].set(key, out.time() + 60);
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, Self::Out>) {
        out.emit((*key, self.1.get(key).map(|it| it.0), out.time()));
        self.1.insert(key, &out.time(), out.time() + 50);
    }
}

#[test]
fn timers_of_both_sides_and_expiry_within_a_partition() {
    assert_timeless_in(&[(1, 1), (3, 2)], 150, |job| {
        let [left, right] = STREAMS.map(|it| by_key(read(job, it)).already_partitioned());
        left.connect(right).process(Sides::new).write(Sink::json("out"));
    });
}

#[test]
fn timers_of_one_side_beside_expiry_by_both() {
    assert_timeless_for_any_tasks(&LAYOUTS, |job| {
        let make = |state: &mut State<u32>| {
            let (recent, timers) =
                (state.expiring("recent"), state.timers_on("timers", Side::Left));
            Witness::with(state, Some(recent), timers)
        };
        connected(job).process(make).write(Sink::json("out"));
    });
}

#[test]
fn timers_behind_a_scan_and_a_second_shuffle() {
    assert_timeless(|job| {
        let passed = by_key(merged(job)).scan("none", |_: &mut u8, event, out| out.emit(event));
        passed.key_by(|event| event.0 % 7).process(Witness::new).write(Sink::json("out"));
    });
}

#[test]
fn timers_behind_other_timers() {
    assert_timeless(|job| {
        let first = by_key(merged(job)).process(Witness::new);
        let second = by_key(first).already_partitioned().process(Witness::new);
        by_key(second).process(Witness::new).write(Sink::json("out"));
    });
}

#[test]
fn timers_behind_a_middle_stage_of_several_tasks() {
    assert_timeless(|job| {
        let first = by_key(merged(job)).process(Witness::new).unordered();
        first.key_by(|event| event.0 % 7).process(Witness::new).write(Sink::json("out"));
    });
    assert_timeless(|job| {
        let deep = by_key(by_key(read(job, "left")).shuffled().unordered());
        deep.connect(by_key(read(job, "right"))).process(Witness::new).write(Sink::json("out"));
    });
}

#[test]
fn timers_behind_windows() {
    assert_timeless_in(&LAYOUTS, LATENESS_MS, |job| {
        let counts = by_key(merged(job)).tumbling(Duration::from_millis(50)).count("n");
        counts.key_by(|row| row.key % 7).process(Witness::new).write(Sink::json("out"));
    });
}

#[test]
fn timers_behind_timers_and_windows_of_many_keys_that_fall_due_together() {
    // Each row's key shows in the time of what the second process sees.
    fn witness(rows: Stream<u32>) {
        let rows = rows.key_by(|_| 0_u32).scan("none", |_: &mut u8, key, out| {
            out.emit_at(out.time() + Time::from(key), key);
        });
        rows.key_by(|_| 0).already_partitioned().process(Witness::new).write(Sink::json("out"));
    }
    assert_timeless(|job| witness(by_key(merged(job)).process(Witness::new).map(|row| row.0)));
    assert_timeless_in(&LAYOUTS, LATENESS_MS, |job| {
        let counts = by_key(merged(job)).tumbling(Duration::from_millis(50)).count("n");
        witness(counts.map(|row| row.key));
    });
}

#[test]
fn timers_of_streams_from_different_stages() {
    assert_timeless(|job| {
        let deep = by_key(by_key(read(job, "left")).shuffled());
        deep.connect(by_key(read(job, "right"))).process(Witness::new).write(Sink::json("out"));
    });
}

#[test]
fn events_that_wait_for_a_quiet_partition_survive_takeovers_and_leave_nothing_behind() {
    fn define(job: &mut Job) {
        let (on_time, _) = by_key(read(job, "left")).shuffled().split_late();
        on_time.write(Sink::json("out"));
    }
    let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), Sizes::TINY, 7);
    let mut job = rehearse(define, 2, 3).with_memory(memory);
    let send = |job: &mut Rehearsal, partition, time: Time| {
        job.send_batch("left", partition, [(None, Some(format!("[0,{time}]").as_bytes()))]);
    };
    for time in 0..30_000 {
        send(&mut job, 0, time);
        if time % 100 == 0 {
            job.run();
        }
        if time % 7_000 == 0 {
            job.crash();
        }
    }
    assert_eq!(job.take::<Event>("out"), []);
    let waiting_bytes = job.changelog_bytes();
    send(&mut job, 1, 100_000);
    let times = job.take::<Event>("out").into_iter().map(|it| it.1);
    assert!(times.filter(|&time| time < 100_000).eq(0..30_000));
    for time in 100_000..101_000 {
        (0..2).for_each(|partition| send(&mut job, partition, time));
        job.run();
    }
    assert!(job.changelog_bytes() * 10 < waiting_bytes, "{}", job.changelog_bytes());
    assert!(job.state_bytes() < 10_000, "{}", job.state_bytes());
}
