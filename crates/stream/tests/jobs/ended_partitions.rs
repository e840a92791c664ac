//! A partition that is added beside one that has ended must still hold time back.

use std::time::Duration;

use tagline_stream::{
    Decoded, Definition, Job, Rehearsal, RescaleSpec, Sink, Source, Stream, Time, Window,
};

use crate::rehearse;

/// A record is a time, and says whether it is an event.
fn read(job: &mut Job, stream: &str) -> Stream<u32> {
    job.read(Source::new(stream, |message| {
        let (time, is_event) = serde_json::from_slice(message.value.unwrap()).unwrap();
        Ok(if is_event { Decoded::Event(7, time) } else { Decoded::Heartbeat(time) })
    }))
}

const STREAMS: [&str; 3] = ["a", "b", "c"];

fn count<const INPUTS: usize, const IS_SESSION: bool>(job: &mut Job) {
    let events = STREAMS[..INPUTS].iter().map(|it| read(job, it)).reduce(Stream::merge).unwrap();
    let (keyed, span) = (events.key_by(u32::clone), Duration::from_millis(100));
    let rows =
        if IS_SESSION { keyed.sessions(span).count("n") } else { keyed.tumbling(span).count("n") };
    rows.write(Sink::json("out"));
}

fn send(job: &mut Rehearsal, stream: &str, partition: u32, record: (Time, bool)) {
    job.send_batch(stream, partition, [(None, Some(&serde_json::to_vec(&record).unwrap()[..]))]);
    job.run();
}

/// Has each partition in turn get an event and pass its window, which must give one row in the end.
fn assert_all_hold_time(job: &mut Rehearsal, stream: &str, partitions: &[u32], time: Time) {
    for &partition in partitions {
        assert!(job.take_records("out").is_empty(), "a window closed before {stream} {partition}");
        send(job, stream, partition, (time, true));
        send(job, stream, partition, (time + 500, false));
    }
    let rows = job.take::<Window<u32, usize>>("out");
    assert_eq!(Vec::from_iter(rows.iter().map(|it| it.value)), [partitions.len()]);
}

#[test]
fn a_partition_that_a_rescale_adds_is_not_born_ended() {
    for define in [count::<1, false>, count::<1, true>] {
        for (tasks, ended) in [(4, 0), (4, 1), (2, 1), (1, 0)] {
            let mut job = rehearse(define, 2, tasks);
            send(&mut job, "a", ended, (Time::MAX, false));
            assert_all_hold_time(&mut job, "a", &[1 - ended], 1_000);
            let spec = RescaleSpec { input_partitions: Some(4), ..RescaleSpec::tasks(tasks) };
            job.rescale_with(&spec).unwrap();
            for time in [2_000, 3_000] {
                assert_all_hold_time(&mut job, "a", &[1 - ended, 2, 3], time);
                job.crash();
            }
        }
    }
}

#[test]
fn each_input_that_is_added_beside_ended_partitions_holds_windows_open() {
    let versions: [fn(&mut Job); 3] = [count::<1, false>, count::<2, false>, count::<3, false>];
    for tasks in [6, 4] {
        let mut job = rehearse(versions[0], 3, tasks);
        for at in 1..3 {
            (1..3).for_each(|it| send(&mut job, STREAMS[at - 1], it, (Time::MAX, false)));
            job.upgrade(Definition::new("test", versions[at]).version(1 + at as u32)).unwrap();
            send(&mut job, STREAMS[at - 1], 0, (Time::MAX, false));
            assert_all_hold_time(&mut job, STREAMS[at], &[0, 1, 2], 1_000 * at as Time);
        }
    }
}

/// Partition `fast` is at `fast_time` and the other at 1,000, when each of two new ones gets an event at `time`.
/// Gives how many of those were late, and the counts of the windows.
fn add_beside(tasks: u32, (fast, fast_time): (u32, Time), time: Time) -> (usize, Vec<usize>) {
    let define = |job: &mut Job| {
        let (punctual, late) = read(job, "a").split_late();
        late.write(Sink::json("late"));
        let windows = punctual.key_by(u32::clone).tumbling(Duration::from_millis(100));
        windows.count("n").write(Sink::json("out"));
    };
    let mut job = rehearse(define, 2, tasks);
    send(&mut job, "a", fast, (fast_time, false));
    send(&mut job, "a", 1 - fast, (1_000, false));
    let spec = RescaleSpec { input_partitions: Some(4), ..RescaleSpec::tasks(tasks + 2) };
    job.rescale_with(&spec).unwrap();
    job.run();
    job.crash();
    send(&mut job, "a", 1 - fast, (9_000, false));
    for record in [(time, true), (9_000, false)] {
        (2..4).for_each(|partition| send(&mut job, "a", partition, record));
    }
    let rows = job.take::<Window<u32, usize>>("out");
    (job.take_records("late").len(), rows.iter().map(|it| it.value).collect())
}

#[test]
fn a_job_that_sets_no_events_apart_also_starts_a_new_partition_at_the_slowest_old_one() {
    for (tasks, fast) in [(4, 0), (4, 1), (8, 1), (2, 1), (1, 0)] {
        // A late event gets a row of its own, so a window that is closed has two more.
        for (fast_time, time, counts) in [(5_000, 2_000, &[2][..]), (Time::MAX, 500, &[1, 1])] {
            let mut job = rehearse(count::<1, false>, 2, tasks);
            send(&mut job, "a", fast, (fast_time, false));
            send(&mut job, "a", 1 - fast, (1_000, false));
            let spec = RescaleSpec { input_partitions: Some(4), ..RescaleSpec::tasks(tasks + 2) };
            job.rescale_with(&spec).unwrap();
            job.run();
            job.crash();
            send(&mut job, "a", 1 - fast, (9_000, false));
            for record in [(time, true), (9_000, false)] {
                (2..4).for_each(|partition| send(&mut job, "a", partition, record));
            }
            let rows = job.take::<Window<u32, usize>>("out");
            let values = Vec::from_iter(rows.iter().map(|it| it.value));
            assert_eq!(values, counts, "{tasks}, {fast}, {time}");
        }
    }
}

#[test]
fn an_event_is_punctual_in_a_new_partition_if_it_is_in_the_slowest_old_one() {
    for (tasks, fast) in [(4, 0), (4, 1), (8, 1), (2, 1), (1, 0)] {
        assert_eq!(add_beside(tasks, (fast, 5_000), 2_000), (0, vec![2]), "{tasks}, {fast}");
    }
}

#[test]
fn an_event_for_a_closed_window_is_late_in_a_partition_that_is_added_beside_an_ended_one() {
    for (tasks, fast) in [(4, 0), (4, 1), (8, 1), (2, 1), (1, 0)] {
        assert_eq!(add_beside(tasks, (fast, Time::MAX), 500), (2, vec![]), "{tasks}, {fast}");
    }
}
