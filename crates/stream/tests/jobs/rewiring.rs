//! Upgrades that change where events go: each is refused, or the job goes on as if undisturbed.

use std::time::Duration;

use tagline_stream::{
    AgedTimers, Definition, Job, JobSpec, Keyed, Out, Params, Process, Rehearsal, Rollout, Sink,
    Source, Stream, Time,
};

use crate::rehearse;

/// A key, and an event time.
type Event = (u32, Time);
type Define = fn(&mut Job);

const SECOND: Duration = Duration::from_secs(1);

fn source(stream: &str) -> Source<Event> {
    Source::json(stream).timed_by(|event: &Event| event.1)
}

fn read(job: &mut Job, stream: &str) -> Stream<Event> {
    job.read(source(stream))
}

fn keyed(job: &mut Job, stream: &str) -> Keyed<u32, Event> {
    read(job, stream).key_by(|it| it.0)
}

fn count(events: Keyed<u32, Event>) {
    events.tumbling(SECOND).count("counts").map(|it| it.value).write(Sink::json("counts"));
}

fn over(streams: &[(&str, u32)], define: Define) -> Rehearsal {
    let spec = JobSpec { partitions: Some(4), ..JobSpec::default() };
    Rehearsal::over(streams, Definition::new("test", define), &spec).unwrap()
}

fn upgrade(job: &mut Rehearsal, define: Define) -> Result<Vec<String>, String> {
    job.upgrade(Definition::new("test", define).version(2)).map_err(|it| it.to_string())
}

#[track_caller]
fn assert_refused(mut job: Rehearsal, define: Define, reason: &str) {
    let refusal = upgrade(&mut job, define).unwrap_err();
    assert!(refusal.contains(reason), "{refusal}");
}

fn send(job: &mut Rehearsal, stream: &str, partition: u32, event: Event) {
    let value = serde_json::to_vec(&event).unwrap();
    job.send_batch(stream, partition, [(None, Some(&value[..]))]);
}

fn deduplicate(job: &mut Job, streams: [&str; 2]) {
    for name in streams {
        keyed(job, name).deduplicate(name).write(Sink::json(&format!("first-{name}")));
    }
}

#[test]
fn keyed_operators_cannot_change_places() {
    let job = rehearse(|job| deduplicate(job, ["a", "b"]), 2, 3);
    assert_refused(job, |job| deduplicate(job, ["b", "a"]), "in their order");
}

#[test]
fn the_sides_of_a_join_cannot_change_places() {
    fn join(job: &mut Job, streams: [&str; 2], is_shuffled: bool) {
        let [left, right] = streams
            .map(|it| keyed(job, it))
            .map(|it| if is_shuffled { it } else { it.already_partitioned() });
        left.interval_join("pairs", right, -5..=5).write(Sink::json("pairs"));
    }
    let job = rehearse(|job| join(job, ["a", "b"], true), 2, 3);
    assert_refused(job, |job| join(job, ["b", "a"], true), "input b instead of input a");
    let job = rehearse(|job| join(job, ["a", "b"], false), 2, 2);
    assert_refused(job, |job| join(job, ["b", "a"], false), "input b instead of input a");
}

/// Numbers each key's events, and merges them with events that have no key.
fn number(job: &mut Job) -> Stream<Event> {
    let (events, others) = read(job, "a").branch(Clone::clone);
    let numbered = events.key_by(|it| it.0).scan("numbers", |count: &mut u32, event, out| {
        *count += 1;
        out.emit(event);
    });
    let (numbered, copies) = numbered.branch(Clone::clone);
    _ = numbered.merge(others);
    copies
}

#[test]
fn keys_stay_with_their_state_when_an_output_is_added_rolled_back_or_dropped() {
    let with: Define = |job| number(job).write(Sink::json("copies"));
    let without: Define = |job| {
        _ = number(job);
        job.drop_output("copies");
    };
    let assert_next = |job: &mut Rehearsal, number: u32| {
        (0..20).for_each(|key| send(job, "a", 0, (key, 0)));
        job.run();
        for key in 0..20 {
            assert_eq!(job.look_up("numbers", &key.to_string()).unwrap(), Some(number));
        }
    };
    let mut job = rehearse(without, 2, 8);
    assert_next(&mut job, 1);
    upgrade(&mut job, with).unwrap();
    assert_next(&mut job, 2);
    job.roll_back().unwrap();
    assert_next(&mut job, 3);

    let mut job = rehearse(with, 2, 8);
    assert_next(&mut job, 1);
    upgrade(&mut job, without).unwrap();
    assert_next(&mut job, 2);
    assert!(job.rescale(12).is_err());
}

#[test]
fn a_window_cannot_begin_or_cease_to_merge_late_events() {
    let merging: Define = |job| {
        job.drop_state("counts");
        let windows = keyed(job, "a").tumbling(SECOND).merging_late_events();
        windows.count("counts").map(|it| it.value).write(Sink::json("counts"));
    };
    let plain: Define = |job| count(keyed(job, "a"));
    assert_refused(rehearse(merging, 2, 3), plain, "merging_late_events");
    assert_refused(rehearse(plain, 2, 3), merging, "merging_late_events");
}

#[test]
fn inputs_of_unequal_widths_cannot_come_to_be_joined_partition_by_partition() {
    let job = over(&[("a", 3), ("b", 2)], |job| _ = (read(job, "a"), read(job, "b")));
    let joined: Define = |job| {
        let [a, b] = ["a", "b"].map(|it| keyed(job, it).already_partitioned());
        a.interval_join("pairs", b, 0..=5).write(Sink::json("pairs"));
    };
    assert_refused(job, joined, "but have 3 and 2");
}

#[test]
fn a_window_cannot_gain_an_input_that_the_job_already_reads() {
    let apart: Define = |job| {
        count(keyed(job, "a"));
        _ = read(job, "b");
    };
    let merged: Define = |job| count(read(job, "a").merge(read(job, "b")).key_by(|it| it.0));
    assert_refused(rehearse(apart, 2, 3), merged, "input b would set event time back");
}

#[test]
fn every_partition_of_an_added_input_holds_open_a_window_whose_old_input_is_narrower() {
    let first: Define = |job| {
        _ = read(job, "wide");
        count(keyed(job, "a"));
    };
    let second: Define = |job| {
        _ = read(job, "wide");
        count(read(job, "a").merge(read(job, "b")).key_by(|it| it.0));
    };
    let mut job = over(&[("a", 1), ("wide", 4)], first);
    job.run();
    upgrade(&mut job, second).unwrap();
    (0..4).for_each(|partition| send(&mut job, "b", partition, (0, 0)));
    send(&mut job, "a", 0, (0, 1_000));
    for partition in 0..4 {
        assert_eq!(job.take::<u64>("counts"), [0; 0]);
        send(&mut job, "b", partition, (0, 1_000));
    }
    assert_eq!(job.take::<u64>("counts"), [4]);
}

#[test]
fn a_job_that_reads_one_partition_goes_on_when_an_input_is_added() {
    fn first(job: &mut Job) {
        keyed(job, "a").deduplicate_within("seen", SECOND).write(Sink::json("out"));
    }
    let mut job = over(&[("a", 1)], first);
    send(&mut job, "a", 0, (1, 0));
    job.run();
    upgrade(&mut job, |job| _ = (first(job), read(job, "b"))).unwrap();
    [1, 2].into_iter().for_each(|key| send(&mut job, "a", 0, (key, 1)));
    assert_eq!(job.take::<Event>("out").len(), 2);
}

#[test]
fn an_input_that_reads_ahead_and_is_behind_loses_nothing_when_a_first_window_orders_it() {
    fn first(job: &mut Job) -> Stream<Event> {
        job.read(source("b").ahead()).write(Sink::json("out"));
        read(job, "a")
    }
    let mut job = rehearse(|job| _ = first(job), 1, 1);
    (0..2_000).for_each(|time| send(&mut job, "b", 0, (0, time)));
    send(&mut job, "a", 0, (0, 0));
    job.step();
    upgrade(&mut job, |job| count(first(job).key_by(|it| it.0).already_partitioned())).unwrap();
    job.step();
    job.crash();
    assert_eq!(job.take::<Event>("out").len(), 2_000);
}

#[test]
fn the_first_aged_timers_of_an_old_job_wait_for_the_grace_of_events_that_were_on_their_way() {
    struct GiveUp(Option<AgedTimers<u32>>);
    impl Process for GiveUp {
        type Key = u32;
        type In = Event;
        type Out = u32;

        fn on_event(&mut self, key: &u32, event: Event, _: &mut Out<u32>) {
            self.0.iter_mut().for_each(|timers| timers.set(key, event.1));
        }

        fn on_timer(&mut self, key: &u32, out: &mut Out<u32>) {
            out.emit(*key);
        }
    }
    fn define(job: &mut Job, is_aged: bool) {
        job.grace(40 * SECOND);
        let lost = keyed(job, "a").process(|state| {
            state.divide_by_key();
            let timers = state.timers("deadlines");
            GiveUp(is_aged.then(|| state.aged_timers("young", timers)))
        });
        lost.write(Sink::json("lost"));
    }
    let lost_after = |job: &mut Rehearsal, seconds: u32| {
        job.run();
        job.pass_age(seconds * SECOND);
        job.take::<u32>("lost")
    };
    let mut job = rehearse(|job| define(job, false), 1, 1);
    lost_after(&mut job, 100);
    send(&mut job, "a", 0, (7, 0));
    while !job.stored().any(|it| it.tag.is_shared() && !it.tag.is_ticks()) {
        job.step();
    }
    upgrade(&mut job, |job| define(job, true)).unwrap();
    assert_eq!(lost_after(&mut job, 30), [0; 0]);
    job.crash();
    assert_eq!(lost_after(&mut job, 20), [7]);
    job.rescale(2).unwrap();
    send(&mut job, "a", 0, (8, 0));
    assert_eq!(lost_after(&mut job, 30), [0; 0]);
    assert_eq!(lost_after(&mut job, 20), [8]);
}

#[test]
fn a_window_cannot_lose_an_input_that_a_rollback_would_give_back() {
    let merged: Define = |job| count(read(job, "a").merge(read(job, "b")).key_by(|it| it.0));
    let apart: Define = |job| {
        count(keyed(job, "a"));
        _ = read(job, "b");
    };
    assert_refused(rehearse(merged, 2, 3), apart, "no longer wait for input b");
    let filtered: Define =
        |job| count(read(job, "a").merge(read(job, "b").filter(|_| false)).key_by(|it| it.0));
    upgrade(&mut rehearse(merged, 2, 3), filtered).unwrap();
}

/// Why a job without a recorded wiring cannot go on with `second`: in a program without its first version, and in one with it.
fn refusals_without_a_record(first: Define, second: Define) -> [String; 2] {
    let spec = JobSpec { partitions: Some(2), tasks: Some(8), ..JobSpec::default() };
    let known = [Definition::new("test", second).version(2), Definition::new("test", first)];
    let (job, _) = Rehearsal::without_wiring(known[1], &spec).unwrap().into_tasks();
    [&known[..1], &known].map(|known| {
        let rollout = Rollout::upgrade(&job, &known[0], &Params::new(), known);
        rollout.err().map(|it| it.to_string()).unwrap_or_default()
    })
}

#[test]
fn a_job_without_a_record_is_upgraded_only_beside_its_present_code() {
    fn join(job: &mut Job, streams: [&str; 2]) {
        let [left, right] = streams.map(|it| keyed(job, it));
        left.interval_join("pairs", right, -5..=5).write(Sink::json("pairs"));
    }
    fn mixed(job: &mut Job) -> Stream<Event> {
        let (events, others) = read(job, "a").branch(Clone::clone);
        events.key_by(|it| it.0).deduplicate("seen").merge(others)
    }
    fn apart(job: &mut Job) {
        count(keyed(job, "a"));
        _ = read(job, "b");
    }
    let changes: [(Define, Define, &str); 3] = [
        (
            |job| count(read(job, "a").merge(read(job, "b")).key_by(|it| it.0)),
            apart,
            "no longer wait for input b",
        ),
        (|job| join(job, ["a", "b"]), |job| join(job, ["b", "a"]), "instead of input a"),
        (
            |job| mixed(job).write(Sink::json("out")),
            |job| mixed(job).write_aside(Sink::json("out")),
            "would lose the events",
        ),
    ];
    for (first, second, reason) in changes {
        let [alone, beside] = refusals_without_a_record(first, second);
        assert!(alone.contains("list version 1") && beside.contains(reason), "{alone}\n{beside}");
        assert_eq!(refusals_without_a_record(first, first)[1], "");
    }
}
