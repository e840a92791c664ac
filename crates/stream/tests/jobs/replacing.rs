//! Jobs that take the place of others.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tagline_stream::{
    Definition, Job, JobSpec, Out, Partitioner, Process, Rehearsal, ReplacementSpec, Scheduler,
    Sink, Source, Stream, Table, Time, Timers,
};

use crate::rehearse;

/// An order, or its payment.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Event {
    order: u32,
    is_payment: bool,
    time: Time,
}

fn events(job: &mut Job) -> Stream<Event> {
    job.read(Source::json("in").timed_by(|event: &Event| event.time))
}

/// Names each order that is not paid within a second. That depends on the order of events and timers.
struct Reminders {
    unpaid: Table<u32, ()>,
    deadlines: Timers<u32>,
}

impl Process for Reminders {
    type Key = u32;
    type In = Event;
    type Out = u32;

    fn on_event(&mut self, order: &u32, event: Event, _: &mut Out<'_, u32>) {
        if event.is_payment {
            self.unpaid.remove(order);
        } else {
            self.unpaid.insert(order, ());
            self.deadlines.set(order, event.time + 1_000);
        }
    }

    fn on_timer(&mut self, order: &u32, out: &mut Out<'_, u32>) {
        self.unpaid.remove(order).into_iter().for_each(|()| out.emit(*order));
    }
}

fn remind(events: Stream<Event>) {
    let overdue = events.key_by(|it| it.order).process(|state| {
        state.divide_by_key();
        Reminders { unpaid: state.table("unpaid"), deadlines: state.timers("deadlines") }
    });
    overdue.write(Sink::json("overdue"));
}

fn count(name: &str, events: Stream<Event>) -> Stream<u64> {
    events.key_by(|it| it.order % 3).scan(name, |count: &mut u64, _, out| {
        *count += 1;
        out.emit(*count);
    })
}

fn version(number: u32, define: fn(&mut Job)) -> Definition {
    Definition::new("test", define).version(number)
}

fn send(job: &mut Rehearsal, partition: u32, event: Event) {
    job.send_batch("in", partition, [(None, Some(&serde_json::to_vec(&event).unwrap()[..]))]);
}

fn order(order: u32, time: Time) -> Event {
    Event { order, is_payment: false, time }
}

#[test]
fn events_that_wait_for_a_slow_partition_keep_their_place_among_the_timers() {
    let editions: [fn(&mut Job); 2] = [
        |job| remind(events(job)),
        // Its first shuffle is another, so that of the reminders gets a new number.
        |job| {
            let (events, copies) = events(job).branch(Event::clone);
            count("counts", copies).write(Sink::json("counts"));
            remind(events);
        },
    ];
    for seed in 0..12 {
        let (mut rng, tasks) = (SmallRng::seed_from_u64(seed), [1, 4, 7][seed as usize % 3]);
        let mut job = Scheduler::new(rehearse(editions[0], 2, tasks), seed, 20);
        let mut number = 1;
        for id in 0..200 {
            // Partition 1 is a minute ahead. Every other order is paid too late.
            let (partition, delay) = (id % 4 / 2, [500, 1_500][id as usize % 2]);
            let time = 2_000 * Time::from(id) + 60_000 * Time::from(partition);
            let payment = Event { is_payment: true, ..order(id, time + delay) };
            let tick = Event { is_payment: true, ..order(u32::MAX, time + delay) };
            [order(id, time), tick, payment]
                .into_iter()
                .for_each(|it| send(job.job(), partition, it));
            job.run(rng.random_range(0..200));
            if !job.job().is_rescaling() && rng.random_ratio(1, 8) {
                number += 1;
                let mut spec = ReplacementSpec::default();
                spec.job.tasks = rng.random_ratio(1, 3).then(|| rng.random_range(2..8));
                job.job()
                    .replace_with(version(number, editions[(number as usize + 1) % 2]), &spec)
                    .unwrap();
            }
        }
        (0..2).for_each(|it| send(job.job(), it, Event { is_payment: true, ..order(0, 900_000) }));
        let mut overdue = job.drained().take::<u32>("overdue");
        overdue.sort_unstable();
        assert!(number > 3, "seed {seed}");
        assert_eq!(overdue, Vec::from_iter((1..200).step_by(2)), "seed {seed}");
    }
}

#[test]
fn waiting_events_take_effect_in_the_old_job_if_their_operator_goes() {
    let mut job = rehearse(
        |job| {
            let (events, _late) = events(job).key_by(|it| it.order).shuffled().split_late();
            events.map(|it| it.order).write(Sink::json("out"));
        },
        2,
        4,
    );
    (0..5).for_each(|id| send(&mut job, 0, order(id, 1_000 * Time::from(id))));
    assert_eq!(job.take::<u32>("out"), [0; 0]);
    job.replace(version(2, |job| events(job).map(|it| 100 + it.order).write(Sink::json("out"))))
        .unwrap();
    let mut written = job.take::<u32>("out");
    send(&mut job, 0, order(5, 0));
    written.extend(job.take::<u32>("out"));
    written.sort_unstable();
    assert_eq!(written, [0, 1, 2, 3, 4, 105]);
}

#[test]
fn a_window_that_is_complete_at_the_cut_is_written_although_it_is_then_dropped() {
    let windows = |job: &mut Job| {
        let counts =
            events(job).key_by(|it| it.order).tumbling(Duration::from_secs(1)).count("counts");
        counts.map(|it| it.value).write(Sink::json("out"));
    };
    for tasks in [1, 4] {
        let mut job = rehearse(windows, 2, tasks);
        for (partition, time) in [(0, 10), (1, 20), (0, 1_500), (1, 1_500)] {
            send(&mut job, partition, order(7, time));
        }
        job.step();
        let replaced = job
            .replace(version(2, |job| count("other", events(job)).write(Sink::json("out"))))
            .unwrap();
        assert_eq!(
            replaced.losses,
            [r#"drops state "counts", because the new job has none of that name"#]
        );
        assert_eq!(job.take::<u64>("out"), [2]);
    }
}

#[test]
fn a_loss_is_named_with_its_reason_unless_the_code_asks_for_it() {
    let old = |job: &mut Job| {
        job.param("least", 1);
        count("counts", events(job)).write(Sink::json("out"));
    };
    let losses =
        |new: fn(&mut Job)| rehearse(old, 2, 4).replace(version(2, new)).unwrap().losses.join("; ");
    assert_eq!(
        losses(
            |job| count("counts", events(job).filter(|it| it.is_payment)).write(Sink::json("out"))
        ),
        ""
    );
    assert!(
        losses(|job| count("counts", events(job)).write(Sink::json("other")))
            .contains("no longer writes out")
    );
    let changed = losses(|job| {
        job.param("least", 2);
        count("counts", events(job)).write(Sink::json("out"));
    });
    assert!(changed.contains("parameter least"), "{changed}");
    let retyped = losses(|job| {
        let counts = events(job)
            .key_by(|it| it.order % 3)
            .scan("counts", |it: &mut i64, _, out| out.emit(*it));
        counts.write(Sink::json("out"));
    });
    assert!(retyped.contains("values would be of another type"), "{retyped}");
    let unshuffled = losses(|job| {
        let keyed = events(job).key_by(|it| it.order % 3).already_partitioned();
        keyed.scan("counts", |it: &mut u64, _, out| out.emit(*it)).write(Sink::json("out"));
    });
    assert!(unshuffled.contains("for each input partition"), "{unshuffled}");
    let asked = losses(|job| {
        job.drop_state("counts");
        events(job).write(Sink::json("out"));
    });
    assert_eq!(asked, "");
}

#[test]
fn values_of_an_earlier_form_are_still_converted_after_a_replacement() {
    #[derive(Default, Serialize, Deserialize)]
    struct Before {
        count: u64,
    }
    #[derive(Default, Serialize, Deserialize)]
    struct After {
        count: u64,
        #[serde(default)]
        last: Time,
    }
    fn after(events: Stream<Event>) {
        let counts = events.key_by(|it| it.order).scan("counts", |it: &mut After, event, out| {
            *it = After { count: it.count + 1, last: event.time };
            out.emit(it.count);
        });
        counts.write(Sink::json("out"));
    }
    let before = |job: &mut Job| {
        let counts = events(job).key_by(|it| it.order).scan("counts", |it: &mut Before, _, out| {
            it.count += 1;
            out.emit(it.count);
        });
        counts.write(Sink::json("out"));
    };
    let longer = version(3, |job| after(events(job).key_by(|it| it.time).shuffled().unordered()));
    let mut job = rehearse(before, 2, 4);
    send(&mut job, 0, order(7, 0));
    assert_eq!(job.take::<u64>("out"), [1]);
    job.upgrade(version(2, |job| after(events(job)))).unwrap();
    assert!(job.replace(longer).unwrap_err().to_string().contains("tagline job finalize"));
    job.finalize().unwrap();
    assert_eq!(job.replace(longer).unwrap().losses, [""; 0]);
    job.run();
    job.crash();
    assert_eq!(job.look_up::<After>("counts", "7").unwrap().unwrap().count, 1);
    send(&mut job, 0, order(7, 5));
    assert_eq!(job.take::<u64>("out"), [2]);
}

#[test]
fn a_job_that_forwards_misplaced_events_can_be_replaced_only_by_one_that_expects_them() {
    let forwarding = |job: &mut Job| {
        events(job)
            .key_by(|it| it.order)
            .partitioned_by(Partitioner::Crc32)
            .shuffled()
            .write(Sink::json("out"));
    };
    let refusal =
        rehearse(forwarding, 2, 2).replace(version(2, |job| events(job).write(Sink::json("out"))));
    assert!(refusal.unwrap_err().to_string().contains("partitioned_by"));
}

#[test]
fn a_new_input_is_read_from_its_start_while_the_old_one_goes_on() {
    let spec = JobSpec { partitions: Some(1), tasks: Some(2), ..JobSpec::default() };
    let old = version(1, |job| count("counts", events(job)).write(Sink::json("out")));
    let mut job = Rehearsal::over(&[("more", 3)], old, &spec).unwrap();
    (0..3).for_each(|it| {
        job.send_batch("more", it, [(None, Some(&serde_json::to_vec(&order(0, 0)).unwrap()[..]))])
    });
    send(&mut job, 0, order(0, 0));
    assert_eq!(job.take::<u64>("out"), [1]);
    let both = version(2, |job| {
        let all = events(job).merge(job.read(Source::json("more")));
        count("counts", all).write(Sink::json("out"));
    });
    assert_eq!(job.replace(both).unwrap().losses, [""; 0]);
    send(&mut job, 0, order(0, 0));
    assert_eq!(job.take::<u64>("out"), [2, 3, 4, 5]);
}

fn other_events(job: &mut Job) -> Stream<Event> {
    job.read(Source::json("other").timed_by(|event: &Event| event.time))
}

#[test]
fn a_process_that_loses_its_timers_to_a_new_input_keeps_nothing_that_waits_for_them() {
    let mut job = rehearse(|job| remind(events(job)), 2, 4);
    let both = version(2, |job| remind(events(job).merge(other_events(job))));
    let losses = job.replace(both).unwrap().losses;
    assert!(
        losses.len() == 2 && losses[0].contains(r#"its process loses state "deadlines""#),
        "{losses:?}"
    );
}

#[test]
fn it_takes_consent_to_leave_an_input_and_to_come_back_to_it() {
    let first = |job: &mut Job| events(job).write(Sink::json("out"));
    let mut job = rehearse(first, 1, 1);
    let losses =
        job.replace(version(2, |job| other_events(job).write(Sink::json("out")))).unwrap().losses;
    assert!(losses.len() == 1 && losses[0].starts_with("no longer reads in,"), "{losses:?}");
    job.run();
    let losses = job.replace(version(3, first)).unwrap().losses;
    assert!(losses.iter().any(|it| it.contains("may take records again")), "{losses:?}");
}

#[test]
fn a_job_goes_back_to_an_output_only_if_it_would_write_no_result_again() {
    let mut job = rehearse(|job| events(job).write(Sink::json("out")), 1, 1);
    job.replace(version(2, |job| events(job).write(Sink::json("elsewhere")))).unwrap();
    job.run();
    let more = version(3, |job| events(job).merge(other_events(job)).write(Sink::json("out")));
    assert!(job.replace(more).unwrap_err().to_string().contains("--reprocess"));
    job.replace(version(3, |job| events(job).write(Sink::json("out")))).unwrap();
}

#[test]
fn another_version_starts_a_watermark_anew_if_no_state_goes_by_it() {
    fn windows(job: &mut Job, name: &str, time: fn(&Event) -> Time) {
        let events = job.read(Source::json("in").timed_by(time)).key_by(|it| it.order);
        events
            .tumbling(Duration::from_secs(1))
            .count(name)
            .map(|it| it.value)
            .write(Sink::json("out"));
    }
    let mut job = rehearse(|job| windows(job, "shipped", |it| it.time + 3_600_000), 1, 1);
    send(&mut job, 0, order(7, 0));
    job.run();
    job.replace(version(2, |job| windows(job, "placed", |it| it.time))).unwrap();
    job.run();
    [100, 200, 300, 5_000].into_iter().for_each(|time| send(&mut job, 0, order(7, time)));
    assert_eq!(job.take::<u64>("out"), [3]);
}
