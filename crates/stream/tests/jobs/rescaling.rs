//! Giving a running job other tasks. That no operator's results change is in [`outages`](crate::outages).

use std::collections::BTreeMap;
use std::time::Duration;

use tagline_stream::{
    AgedTimers, Budget, Definition, Expiring, Job, JobSpec, Memory, Out, Partitioner, Process,
    Rehearsal, RescaleSpec, Scheduler, Sink, Sizes, Source, State, Stream, Table, Time,
};

use crate::rehearse;
use crate::state::Pages;

/// A key and a time.
type Event = (u32, Time);

fn events(job: &mut Job) -> Stream<Event> {
    job.read(Source::json("in").timed_by(|event: &Event| event.1))
}

fn number(count: &mut Time, (key, _): Event, out: &mut Out<'_, Event>) {
    *count += 1;
    out.emit((key, *count));
}

fn write(rows: Stream<Event>) {
    rows.write(Sink::json("out").keyed_by(|row: &Event| row.0));
}

fn counts(job: &mut Job) {
    write(events(job).key_by(|event| event.0).scan("counts", number));
}

fn cramped(job: Rehearsal) -> Rehearsal {
    job.with_memory(Memory::new(Budget::new(0), Box::<Pages>::default(), Sizes::TINY, 7))
}

fn refusal(job: &mut Rehearsal, tasks: u32) -> String {
    let error = job.rescale(tasks).unwrap_err().to_string();
    assert!(!job.is_rescaling());
    error
}

#[test]
fn each_key_counts_on_in_order_and_can_be_looked_up_through_rescales_and_crashes() {
    let jobs: [fn(&mut Job); 3] = [
        counts,
        |job| {
            let keyed = events(job).key_by(|event| event.0).partitioned_by(Partitioner::Crc32);
            write(keyed.scan("counts", number));
        },
        |job| {
            let counted = events(job).key_by(|event| event.0).scan("counts", number);
            write(counted.unordered().key_by(|row| row.0).shuffled());
        },
    ];
    for (seed, define) in (0..).zip(jobs.repeat(2)) {
        let mut cluster = Scheduler::new(cramped(rehearse(define, 9, 9)), seed, 100);
        let (mut latest, mut rescales) = (BTreeMap::<u32, Time>::new(), 0);
        for round in 0..2_000_u32 {
            cluster.job().send("in", &round.to_string(), &(round % 200, 0));
            cluster.run(60);
            rescales += u32::from(round % 7 == 0 && cluster.job().rescale(1 + round % 30).is_ok());
            let before = latest.get(&7).copied();
            if let Some(count) = cluster.job().look_up("counts", "7").unwrap() {
                assert!(Some(count) >= before, "a lookup went back");
                latest.insert(7, count);
            }
        }
        latest.clear();
        for (key, count) in cluster.drained().take::<Event>("out") {
            assert_eq!(latest.insert(key, count).unwrap_or(0) + 1, count, "key {key}, seed {seed}");
        }
        assert_eq!(latest, (0..200).map(|key| (key, 10)).collect());
        assert_eq!(cluster.job().look_up("counts", "7"), Ok(Some(10)));
        assert!(rescales > 3, "only {rescales} rescales with seed {seed}");
    }
}

/// Gives the time at which it last saw a key, if that was within a second.
struct Recent(Expiring<u32, (Time, String)>);

impl Process for Recent {
    type Key = u32;
    type In = Event;
    type Out = Event;

    fn on_event(&mut self, key: &u32, (_, time): Event, out: &mut Out<'_, Event>) {
        self.0.get(key).into_iter().for_each(|((before, _), _)| out.emit((*key, before)));
        self.0.insert(key, &(time, "ballast ".repeat(25)), time + 1_000);
    }

    fn prefetch(&mut self, key: &u32, _: &Event) {
        self.0.prefetch(key);
    }
}

#[test]
fn large_state_that_expires_is_not_written_again_and_its_old_changelogs_shrink_as_it_goes() {
    fn define(job: &mut Job) {
        job.grace(Duration::ZERO);
        let keyed = events(job).key_by(|event| event.0).already_partitioned();
        write(keyed.process(|state| Recent(state.expiring("recent").on_demand())));
    }
    let mut job = rehearse(define, 4, 2);
    let send = |job: &mut Rehearsal, keys: std::ops::Range<u32>, time: Time| {
        keys.for_each(|key| job.send("in", &key.to_string(), &(key, time)));
        job.idle(4);
    };
    (0..100).for_each(|time| send(&mut job, 300 * time..300 * (time + 1), time.into()));
    let size = job.changelog_bytes();
    for tasks in [4, 1, 3] {
        job.rescale(tasks).unwrap();
        job.run();
        assert!(job.changelog_bytes_written() < size as u64 / 20);
        job.crash();
    }
    send(&mut job, 0..50, 100);
    assert_eq!(job.take::<Event>("out").len(), 50);

    // One task trims, after the others have raised their holds.
    (0..2).for_each(|_| send(&mut job, 50_000..50_020, 1_050));
    assert_eq!(job.take::<Event>("out").len(), 20);
    let left = job.changelog_bytes();
    assert!((size * 4 / 10..size * 6 / 10).contains(&left), "{left} of {size} bytes are left");
    job.crash();
    send(&mut job, 29_990..30_000, 1_050);
    assert_eq!(job.take::<Event>("out").len(), 10);
    send(&mut job, 50_000..50_020, 1_200);
    assert!(job.changelog_bytes() < size / 20);
}

/// Gives each key back once its event is older than the grace.
struct Echo(AgedTimers<u32>);

impl Process for Echo {
    type Key = u32;
    type In = Event;
    type Out = Event;

    fn on_event(&mut self, key: &u32, _: Event, _: &mut Out<'_, Event>) {
        self.0.set(key, 0);
    }

    fn on_timer(&mut self, key: &u32, out: &mut Out<'_, Event>) {
        out.emit((*key, 0));
    }
}

#[test]
fn aged_timers_keep_their_births_when_their_keys_are_split_and_merged() {
    fn define(job: &mut Job) {
        job.grace(Duration::from_secs(100));
        write(events(job).key_by(|event| event.0).process(|state| {
            state.divide_by_key();
            let timers = state.timers("timers");
            Echo(state.aged_timers("young", timers))
        }));
    }
    let mut job = rehearse(define, 1, 3);
    for (first, tasks) in [(0, 6), (40, 2)] {
        (first..first + 40).for_each(|key| job.send("in", "", &(key, 1 + key)));
        job.run();
        job.rescale(tasks).unwrap();
        job.pass_age(Duration::from_secs(40));
        assert_eq!(job.take::<Event>("out"), []);
    }
    for first in [0, 40] {
        job.pass_age(Duration::from_secs(40));
        let mut keys = Vec::from_iter(job.take::<Event>("out").into_iter().map(|row| row.0));
        keys.sort_unstable();
        assert_eq!(keys, Vec::from_iter(first..first + 40));
    }
}

/// Counts each key's events under that key plus this offset.
struct Shifted(Table<u32, Time>, u32);

impl Process for Shifted {
    type Key = u32;
    type In = Event;
    type Out = Event;

    fn on_event(&mut self, key: &u32, event: Event, out: &mut Out<'_, Event>) {
        number(&mut self.0.entry(&(key + self.1)), event, out);
    }
}

fn shifted(job: &mut Job, promise: fn(&mut State<u32>)) {
    write(events(job).key_by(|event| event.0).process(|state| {
        let process = Shifted(state.table("counts"), 1_000);
        promise(state);
        process
    }));
}

fn count_all(job: &mut Rehearsal) -> Vec<Time> {
    (0..30).for_each(|key| job.send("in", &key.to_string(), &(key, 0)));
    job.take::<Event>("out").into_iter().map(|row| row.1).collect()
}

#[test]
fn a_process_that_has_not_said_whose_its_entries_are_keeps_its_tasks() {
    let mut job = rehearse(|job| shifted(job, |_| {}), 4, 6);
    assert_eq!(count_all(&mut job), [1; 30]);
    let error = refusal(&mut job, 7);
    assert!(error.contains("3 to 6 tasks") && error.contains(r#"its state "counts""#), "{error}");
    assert!(job.rescale(3).unwrap()[1].starts_with("stage stage1 keeps 2 tasks, because"));
    assert_eq!(count_all(&mut job), [2; 30]);
}

#[test]
fn entries_follow_the_key_that_their_process_names() {
    let mut job =
        rehearse(|job| shifted(job, |it| it.divide_by("counts", |key: u32| key - 1_000)), 4, 6);
    for (count, tasks) in (1..).zip([11, 1, 7, 5]) {
        assert_eq!(count_all(&mut job), [count; 30]);
        job.rescale(tasks).unwrap();
        job.run();
    }
}

#[test]
#[should_panic = "has an entry under a key that its task does not handle"]
fn a_promise_that_is_seen_to_be_false_stops_a_rescale_before_any_task_closes() {
    let mut job = rehearse(|job| shifted(job, State::divide_by_key), 4, 6);
    count_all(&mut job);
    job.rescale(9).unwrap();
    job.run();
}

#[test]
fn a_number_of_tasks_that_cannot_be_met_is_refused_with_each_stages_reason() {
    let mut job = rehearse(|job| write(events(job)), 4, 2);
    assert!(refusal(&mut job, 5).ends_with("each task needs a partition, and it has 4"));
    assert!(refusal(&mut job, 0).starts_with("it can have 1 to 4 tasks, and not 0"));

    let twice = |job: &mut Job| {
        write(events(job).key_by(|it| it.0).shuffled().key_by(|it| it.1).shuffled())
    };
    let error = refusal(&mut rehearse(twice, 4, 6), 2);
    assert!(
        error.contains("stage1 can have only 1 task, because it gets events by one key"),
        "{error}"
    );

    job.rescale(3).unwrap();
    assert!(job.rescale(4).unwrap_err().to_string().contains("is being rescaled"));
}

fn wider(input_partitions: u32) -> RescaleSpec {
    RescaleSpec { input_partitions: Some(input_partitions), ..RescaleSpec::default() }
}

#[test]
fn a_window_waits_for_the_partitions_that_its_input_has_gained() {
    fn define(job: &mut Job) {
        let windows =
            events(job).key_by(|event| event.0).tumbling(Duration::from_secs(1)).count("counts");
        write(windows.map(|row| (row.key, row.value as Time)));
    }
    let send = |job: &mut Rehearsal, partition, time: Time| {
        job.send_batch("in", partition, [(None, Some(format!("[7,{time}]").as_bytes()))]);
    };
    for before in [1, 2] {
        let mut job = rehearse(define, before, 4);
        (0..before).for_each(|partition| send(&mut job, partition, 500));
        job.rescale_with(&wider(3)).unwrap();
        assert_eq!(job.partitions("in"), before);
        job.run();
        (0..before).for_each(|partition| send(&mut job, partition, 1_500));
        assert_eq!(job.take::<Event>("out"), []);
        for time in [600, 1_600] {
            (before..3).for_each(|partition| send(&mut job, partition, time));
        }
        assert_eq!(job.take::<Event>("out"), [(7, 3)]);
    }
}

/// With more tasks than input partitions, some parents have no watermark of their own to pass on.
#[test]
fn an_event_for_a_closed_window_is_late_in_a_partition_that_the_input_has_gained() {
    fn define(job: &mut Job) {
        let (punctual, late) = events(job).split_late();
        late.write(Sink::json("late"));
        let windows = punctual.key_by(|it| it.0).tumbling(Duration::from_secs(1)).count("counts");
        write(windows.map(|row| (row.key, row.value as Time)));
    }
    let send_to_all = |job: &mut Rehearsal, time: Time| {
        for partition in 0..job.partitions("in") {
            job.send_batch("in", partition, [(None, Some(format!("[7,{time}]").as_bytes()))]);
        }
    };
    for (before, outputs, tasks) in [(1, 1, 2), (2, 2, 1), (2, 2, 4), (2, 4, 8), (1, 4, 8)] {
        let spec = JobSpec { partitions: Some(outputs), tasks: Some(tasks), ..JobSpec::default() };
        let definition = Definition::new("test", define);
        let mut job = Rehearsal::over(&[("in", before)], definition, &spec).unwrap();
        [500, 1_500].into_iter().for_each(|time| send_to_all(&mut job, time));
        assert_eq!(job.take::<Event>("out"), [(7, before.into())]);
        for spec in [wider(5), RescaleSpec::tasks(9), wider(7)] {
            job.rescale_with(&spec).unwrap();
            job.run();
            job.crash();
        }
        [600, 2_500].into_iter().for_each(|time| send_to_all(&mut job, time));
        assert_eq!(job.take::<Event>("late").len(), 7, "{before}, {outputs}, {tasks}");
        assert_eq!(job.take::<Event>("out"), [(7, before.into())]);
    }
}

#[test]
fn inputs_gain_no_partitions_if_a_key_would_be_parted_from_its_state() {
    let refusal = |define, partitions| {
        rehearse(define, 2, 2).rescale_with(&wider(partitions)).unwrap_err().to_string()
    };
    let trusting = |job: &mut Job| {
        write(events(job).key_by(|it| it.0).already_partitioned().scan("counts", number))
    };
    let checking = |job: &mut Job| {
        write(
            events(job).key_by(|it| it.0).partitioned_by(Partitioner::Crc32).scan("counts", number),
        );
    };
    assert!(refusal(trusting, 3).contains("first upgrade it to `partitioned_by`"));
    assert!(refusal(checking, 3).contains("`process_movable`"));
    assert!(refusal(counts, 1).contains("can only be added"));
}

#[test]
fn young_aged_timers_are_handed_over_in_many_commits_and_a_crash_between_those_loses_none() {
    const TIMERS: u32 = 60_000;
    struct Wait(AgedTimers<String>);
    impl Process for Wait {
        type Key = String;
        type In = u32;
        type Out = u32;

        fn on_event(&mut self, key: &String, _: u32, _: &mut Out<u32>) {
            self.0.set(key, 0);
        }

        fn on_timer(&mut self, key: &String, out: &mut Out<u32>) {
            out.emit(key.parse().unwrap());
        }
    }
    fn define(job: &mut Job) {
        job.grace(Duration::from_secs(10));
        let numbers = events(job).flat_map(|it| 500 * it.0..TIMERS.min(500 * it.0 + 500));
        let keyed = numbers.key_by(|it| format!("{it:0200}"));
        let fired = keyed.process(|state| {
            state.divide_by_key();
            let timers = state.timers("due");
            Wait(state.aged_timers("young", timers))
        });
        fired.write(Sink::json("out"));
    }
    let cache = Box::<Pages>::default();
    let sizes = Sizes { decoded_bytes: 64 << 10, ..Sizes::USUAL };
    let memory = Memory::new(Budget::new(1 << 20), cache, sizes, 7);
    let mut job = rehearse(define, 2, 3).with_memory(memory);
    for number in 0..TIMERS / 500 + 4 {
        let event = format!("[{number},{}]", 1_000 * number);
        job.send_batch("in", number % 2, [(None, Some(event.as_bytes()))]);
        job.run();
    }
    job.rescale(4).unwrap();
    let (mut steps, mut peak) = (0, 0);
    while job.step() {
        (steps, peak) = (steps + 1, job.memory_bytes().max(peak));
        if steps == 20 {
            job.crash();
        }
    }
    assert!(peak < 200 * u64::from(TIMERS), "the tasks took {peak} bytes");
    job.pass_age(Duration::from_secs(30));
    let mut fired = job.take::<u32>("out");
    fired.sort_unstable();
    assert!(fired.into_iter().eq(0..TIMERS));
}

#[test]
fn a_job_from_before_recorded_wirings_finds_late_events_in_a_new_partition() {
    let definition = Definition::new("test", |job| write(events(job).split_late().1));
    let spec = JobSpec { partitions: Some(2), ..JobSpec::default() };
    let mut job = Rehearsal::without_wiring(definition, &spec).unwrap();
    (0..2).for_each(|it| job.send_batch("in", it, [(None, Some(&b"[7,1000]"[..]))]));
    job.run();
    job.rescale_with(&wider(3)).unwrap();
    job.run();
    job.send_batch("in", 2, [(None, Some(&b"[7,500]"[..]))]);
    assert_eq!(job.take::<Event>("out"), [(7, 500)]);
}
