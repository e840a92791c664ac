//! Upgrades that add operators, shuffles, inputs and outputs, or change a gap, and those that are refused.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_stream::{
    Definition, Job, JobSpec, Rehearsal, Scheduler, Sink, Source, Stream, Time, Window,
};

use crate::rehearse;

/// A key, and an event time.
type Event = (u32, Time);

const KEYS: u32 = 5;
const SECOND: Duration = Duration::from_secs(1);

fn read(job: &mut Job, stream: &str) -> Stream<Event> {
    job.read(Source::json(stream).timed_by(|event: &Event| event.1))
}

/// Writes each event with how many its key has had.
fn number(events: Stream<Event>, name: &str) -> Stream<(Event, u64)> {
    let numbered = events.key_by(|it| it.0).scan(name, |count: &mut u64, event, out| {
        *count += 1;
        out.emit((event, *count));
    });
    let (numbered, copies) = numbered.branch(Clone::clone);
    numbered.write(Sink::json(name).keyed_by(|it: &(Event, u64)| it.0.0));
    copies
}

fn count(events: Stream<Event>, size: Duration) {
    events.key_by(|it| it.0).tumbling(size).count("counts").write(Sink::json("counts"));
}

fn visits(events: Stream<Event>, gap: Duration) {
    events.key_by(|it| it.0).sessions(gap).count("visits").write(Sink::json("visits"));
}

fn first(job: &mut Job) {
    _ = number(read(job, "a"), "numbers");
}

/// Adds an input to the old operator, an output behind the old shuffle, and windows behind a new one.
fn second(job: &mut Job) -> Stream<Event> {
    let (added, copies) = read(job, "b").branch(Clone::clone);
    number(added.merge(read(job, "a")), "numbers").write(Sink::json("copies"));
    let (copies, more) = copies.branch(Clone::clone);
    count(copies, SECOND);
    more
}

/// Adds sessions, whose shuffle is sorted, on a further input.
fn third(job: &mut Job) {
    _ = second(job);
    visits(read(job, "c"), SECOND);
}

fn upgrade(job: &mut Rehearsal, define: fn(&mut Job)) -> Result<Vec<String>, String> {
    job.upgrade(Definition::new("test", define).version(2)).map_err(|it| it.to_string())
}

fn send(job: &mut Rehearsal, stream: &str, partition: u32, event: Event) {
    let value = serde_json::to_vec(&event).unwrap();
    job.send_batch(stream, partition, [(None, Some(&value[..]))]);
}

#[test]
fn added_inputs_shuffles_and_outputs_lose_nothing_and_old_state_goes_on_through_any_crashes() {
    const ROUND: Time = 40;
    for seed in 0..30 {
        let (partitions, tasks) = [(1, 1), (3, 1), (3, 3), (4, 7)][seed as usize % 4];
        let mut job = rehearse(first, partitions, tasks);
        let versions: [fn(&mut Job); 3] = [first, |job| _ = second(job), third];
        let streams = ["c", "b", "a"];
        for (round, define) in versions.into_iter().enumerate() {
            upgrade(&mut job, define).unwrap();
            let mut cluster = Scheduler::new(job, seed, 300);
            for time in (0..ROUND).map(|it| 100 * (round as Time * ROUND + it)) {
                let key = (time / 100) as u32 % KEYS;
                for stream in &streams[2 - round..] {
                    send(cluster.job(), stream, key % partitions, (key, time));
                }
                cluster.run(20);
            }
            job = std::mem::replace(cluster.drained(), rehearse(first, 1, 1));
        }
        for stream in streams {
            (0..partitions).for_each(|it| send(&mut job, stream, it, (KEYS, 1_000_000)));
        }
        let mut counts = BTreeMap::<u32, u64>::new();
        for ((key, _), count) in job.take::<(Event, u64)>("numbers") {
            assert_eq!(counts.insert(key, count).unwrap_or(0) + 1, count, "seed {seed}");
        }
        counts.remove(&KEYS);
        assert_eq!(counts.values().sum::<u64>(), 5 * ROUND as u64, "seed {seed}");
        assert!(job.take_records("copies").len() >= 4 * ROUND as usize, "seed {seed}");
        let mut sizes =
            |stream| Vec::from_iter(job.take::<Window<u32, u64>>(stream).iter().map(|it| it.value));
        assert_eq!(sizes("counts"), [2; 40], "seed {seed}");
        assert_eq!(sizes("visits"), [8; 5], "seed {seed}");
    }
}

#[test]
fn an_input_cannot_join_a_sorted_shuffle_since_later_events_would_overtake_those_that_wait() {
    fn sorted(events: Stream<Event>) {
        let (timely, late) = events.key_by(|it| it.0).shuffled().split_late();
        timely.merge(late).write(Sink::json("sorted").keyed_by(|it: &Event| it.0));
    }
    let mut job = rehearse(|job| sorted(read(job, "a")), 2, 3);
    let refusal = upgrade(&mut job, |job| sorted(read(job, "a").merge(read(job, "b"))));
    assert!(refusal.unwrap_err().contains(r#"events that wait for their turn at "sorted""#));
}

#[test]
fn a_new_input_is_read_from_its_oldest_record_however_far_the_others_have_been_read() {
    let spec = JobSpec { partitions: Some(1), ..JobSpec::default() };
    let mut job =
        Rehearsal::over(&[("b", 1), ("c", 2)], Definition::new("test", first), &spec).unwrap();
    ["b", "a", "a"].iter().for_each(|stream| send(&mut job, stream, 0, (0, 0)));
    job.run();
    upgrade(&mut job, |job| _ = second(job)).unwrap();
    assert_eq!(job.take_records("numbers").len(), 3);
    assert!(
        upgrade(&mut job, third)
            .unwrap_err()
            .contains("input c would be new, and it has 2 partitions")
    );
}

#[test]
fn an_upgrade_says_what_it_adds_in_the_names_that_the_job_gave() {
    let changes = upgrade(&mut rehearse(first, 2, 3), |job| _ = second(job)).unwrap();
    let expected = [
        r#"state "counts" is added"#,
        "input b is added, from its oldest record",
        "output copies is added",
        "output counts is added",
        r#"a shuffle to "counts" is added"#,
    ];
    assert_eq!(changes, expected);
}

#[test]
fn an_output_behind_a_shuffle_can_be_added_rolled_back_added_again_and_dropped() {
    let with_copies = |job: &mut Job| number(read(job, "a"), "numbers").write(Sink::json("copies"));
    let mut job = rehearse(first, 2, 3);
    let copied = |job: &mut Rehearsal| {
        send(job, "a", 0, (0, 0));
        job.take::<(Event, u64)>("copies").pop().map(|it| it.1)
    };
    upgrade(&mut job, with_copies).unwrap();
    assert_eq!(copied(&mut job), Some(1));
    job.roll_back().unwrap();
    assert_eq!(copied(&mut job), None);
    upgrade(&mut job, with_copies).unwrap();
    job.finalize().unwrap();
    assert_eq!(copied(&mut job), Some(3));
    assert!(upgrade(&mut job, first).unwrap_err().contains(r#"say job.drop_output("copies")"#));
    let without = |job: &mut Job| {
        first(job);
        job.drop_output("copies");
    };
    assert_eq!(upgrade(&mut job, without).unwrap(), ["output copies is no longer written"]);
    assert_eq!(copied(&mut job), None);
}

#[test]
fn an_added_sorter_does_not_break_ties_by_the_number_of_tasks() {
    /// Gives the rows of sessions, whose stage has many tasks since no timers follow it.
    fn rows(job: &mut Job) -> Stream<u32> {
        let events = job.read(Source::json("in").timed_by(|event: &(u32, Time)| event.1));
        let rows = events.key_by(|it| it.0).sessions(SECOND).count("visits");
        let (keys, copies) = rows.map(|row| row.key).branch(Clone::clone);
        let by_parity = copies.key_by(|it| it % 2);
        by_parity.scan("seen", |_: &mut u8, it, out| out.emit(it)).write(Sink::json("seen"));
        keys
    }
    fn sort(keys: Stream<u32>) {
        keys.key_by(|_| 0_u8).shuffled().split_late().0.write(Sink::json("sorted"));
    }
    let start = |tasks| rehearse(|job| _ = rows(job), 4, tasks);
    let refusal = upgrade(&mut start(12), |job| sort(rows(job))).unwrap_err();
    assert!(refusal.contains("would depend on the number of tasks"), "{refusal}");
    upgrade(&mut start(12), |job| sort(rows(job).unordered())).unwrap();
    upgrade(&mut start(1), |job| sort(rows(job))).unwrap();
}

#[test]
fn what_cannot_be_carried_over_is_refused_with_one_reason_that_says_what_to_do() {
    fn both(job: &mut Job, size: Duration) {
        first(job);
        count(read(job, "b"), size);
    }
    type Define = fn(&mut Job);
    let cases: [(Define, &str); 6] = [
        (|job| both(job, 2 * SECOND), r#"window "counts" was 1000 ms, every 1000 ms and would be"#),
        (
            |job| {
                _ = number(read(job, "c"), "others");
                both(job, SECOND);
            },
            r#"would come before "counts"; declare it after"#,
        ),
        (
            |job| {
                let numbered = number(read(job, "a"), "numbers");
                count(read(job, "b"), SECOND);
                _ = number(numbered.map(|it| it.0), "again");
            },
            r#"the key_by before "again" would need a further stage"#,
        ),
        (
            |job| {
                let (events, copies) = read(job, "a").branch(Clone::clone);
                _ = number(events, "numbers");
                count(copies, SECOND);
            },
            "input b would be gone; keep reading it",
        ),
        (
            |job| {
                first(job);
                _ = read(job, "b");
                job.drop_state("counts");
                job.drop_output("counts");
            },
            "a key_by would be gone",
        ),
        (
            |job| {
                _ = number(read(job, "a"), "numbers").split_late();
                count(read(job, "b"), SECOND);
            },
            r#"the shuffle to "numbers": what follows would use event time in another way"#,
        ),
    ];
    let mut job = rehearse(|job| both(job, SECOND), 2, 3);
    for (number, (define, reason)) in (1..).zip(cases) {
        let refusal = upgrade(&mut job, define).unwrap_err();
        assert!(refusal.contains(reason) && !refusal.contains('\n'), "{refusal}");
        send(&mut job, "a", 0, (0, 0));
        assert_eq!(job.take::<(Event, u64)>("numbers"), [((0, 0), number)]);
    }
}

#[test]
fn open_sessions_go_on_under_another_gap() {
    fn define(job: &mut Job) {
        let gap = job.duration("gap", 40 * SECOND);
        job.adjustable("gap");
        visits(read(job, "a"), gap);
    }
    let mut job = rehearse(define, 1, 2);
    let mut view = |gap: &str, seconds: &[Time]| {
        job.upgrade_with(Definition::new("test", define), &[("gap", gap)])?;
        seconds.iter().for_each(|second| send(&mut job, "a", 0, (0, 1000 * second)));
        let visits = job.take::<Window<u32, u64>>("visits");
        Ok::<_, tagline_stream::PlanError>(Vec::from_iter(
            visits.iter().map(|it| (it.start / 1000, it.end / 1000, it.value)),
        ))
    };
    assert_eq!(view("40s", &[0, 30]).unwrap(), []);
    assert_eq!(view("5m", &[60, 300]).unwrap(), []);
    assert_eq!(
        view("10s", &[595, 700, 711, 900]).unwrap(),
        [(0, 605, 5), (700, 710, 1), (711, 721, 1)]
    );
    assert!(view("9s", &[]).unwrap_err().to_string().contains("can shrink only to 10000 ms"));
}

#[test]
fn an_enum_gains_a_last_variant_by_itself_and_a_type_changes_by_a_function_with_no_way_back() {
    #[derive(Debug, Serialize, Deserialize)]
    enum Plan {
        Free(u32),
    }
    #[derive(Debug, Serialize, Deserialize)]
    enum WiderPlan {
        Free(u32),
        Paid(u32),
    }
    fn keep<T: tagline_stream::Data + std::fmt::Debug>(job: &mut Job, make: fn(u32) -> T) {
        let keyed = read(job, "a").map(move |it| make(it.0)).key_by(|_| 0);
        let lists = keyed.scan("plans", |all: &mut Vec<T>, plan, out| {
            all.push(plan);
            out.emit(format!("{all:?}"));
        });
        lists.write(Sink::json("lists"));
    }
    let mut job = rehearse(|job| keep(job, Plan::Free), 1, 2);
    let list = |job: &mut Rehearsal, key| {
        send(job, "a", 0, (key, 0));
        job.take::<String>("lists").remove(0)
    };
    assert_eq!(list(&mut job, 1), "[Free(1)]");
    let changes = upgrade(&mut job, |job| keep(job, WiderPlan::Paid)).unwrap();
    assert_eq!(changes[1], r#"the shuffle to "plans": event::Paid is added"#);
    assert!(job.roll_back().is_err());
    assert_eq!(list(&mut job, 2), "[Free(1), Paid(2)]");
    let as_text = |job: &mut Job| {
        job.convert_one_way(|plan: WiderPlan| format!("{plan:?}").to_lowercase());
        keep(job, |it| it.to_string());
    };
    upgrade(&mut job, as_text).unwrap();
    assert!(job.roll_back().is_err());
    assert_eq!(list(&mut job, 3), r#"["free(1)", "paid(2)", "3"]"#);
}
