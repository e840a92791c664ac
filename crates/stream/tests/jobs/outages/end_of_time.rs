//! Events that come after their partition's watermark has reached the end of time.

use std::time::Duration;

use tagline_stream::{Decoded, Job, Rehearsal, Reject, Sink, Source, Time};

use super::late_events::unsorted;
use super::{Event, Witness, by_key};
use crate::rehearse;

fn source() -> Source<Event> {
    // Only a heartbeat can carry a watermark beyond the logged time.
    Source::new("left", |message| {
        let event: Event = serde_json::from_slice(message.value.unwrap()).unwrap();
        Ok(if event.1 < 1_000 {
            Decoded::Event(event, event.1)
        } else {
            Decoded::Heartbeat(event.1)
        })
    })
}

fn define(job: &mut Job) {
    by_key(job.read(source())).process(Witness::new).write(Sink::json("out"));
}

/// Every partition leaps to `time`, has events of one key in turn, and then ends.
fn rows_after_a_leap(time: Time, is_live: bool) -> Vec<Vec<u8>> {
    let mut job = rehearse(define, 3, 5);
    let times = [time; 3].into_iter().chain(0..30).chain([Time::MAX; 3]);
    for (partition, time) in (0..3).cycle().zip(times) {
        let value = serde_json::to_vec(&(0, time)).unwrap();
        job.send_batch("left", partition, [(None, Some(&value[..]))]);
        if is_live {
            job.run();
        }
    }
    let mut rows = Vec::from_iter(job.take_records("out").into_iter().map(|it| it.value));
    rows.sort();
    assert!(rows.len() >= 30, "only {} rows", rows.len());
    rows
}

fn assert_timeless_after_a_leap(time: Time) {
    let [live, backlog] = [true, false].map(|is_live| rows_after_a_leap(time, is_live));
    assert!(live == backlog, "the rows are not those of a live run");
}

#[test]
fn events_behind_a_watermark_near_the_end_of_time_keep_their_order() {
    assert_timeless_after_a_leap(Time::MAX - 1_000);
}

/// Sends an event, the end of its partition, and another event.
fn end_too_early(define: fn(&mut Job)) -> Rehearsal {
    let mut job = rehearse(define, 2, 3);
    for (partition, time) in [(0, 1), (0, Time::MAX), (0, 2), (1, 3), (1, Time::MAX)] {
        job.send_batch("left", partition, [(None, Some(format!("[0,{time}]").as_bytes()))]);
        job.run();
        job.crash();
    }
    job
}

#[test]
#[should_panic(expected = "an event follows the heartbeat of Time::MAX that ended its partition")]
fn an_event_after_the_end_of_time_stops_a_job_that_would_have_to_sort_it() {
    rows_after_a_leap(Time::MAX, false);
}

#[test]
fn such_an_event_is_a_reject_in_a_job_that_takes_those() {
    let mut job = end_too_early(|job| {
        define(job);
        job.rejects().write(Sink::json("rejects"));
    });
    let rejects = job.take::<Reject>("rejects");
    assert_eq!(Vec::from_iter(rejects.iter().map(|it| (it.partition, it.offset))), [(0, 2)]);
    // Each of the other two events has a row, and so has its timer.
    assert_eq!(job.take::<Event>("out").len(), 4);
}

fn assert_rejected(define: fn(&mut Job)) {
    let rejects = end_too_early(define).take::<Reject>("rejects");
    assert_eq!(Vec::from_iter(rejects.iter().map(|it| (it.partition, it.offset))), [(0, 2)]);
}

/// No watermark could pass the one that it has, so it would wait for ever.
#[test]
fn such_an_event_is_a_reject_in_a_source_with_lateness_too() {
    assert_rejected(|job| {
        let events = job.read(source().lateness(Duration::from_secs(5)));
        by_key(events).process(Witness::new).write(Sink::json("out"));
        job.rejects().write(Sink::json("rejects"));
    });
}

#[test]
fn such_an_event_is_a_reject_in_a_job_that_sorts_only_late_events() {
    assert_rejected(|job| {
        let events = by_key(unsorted(by_key(job.read(source())))).already_partitioned();
        events.sessions(Duration::from_secs(1)).count("n").write(Sink::json("out"));
        job.rejects().write(Sink::json("rejects"));
    });
}

#[test]
fn such_an_event_is_only_late_in_a_job_that_sorts_nothing() {
    let mut job = end_too_early(|job| {
        let windows = by_key(job.read(source())).tumbling(Duration::from_secs(1));
        windows.count("n").map(|row| row.value).write(Sink::json("out"));
    });
    assert_eq!(job.take::<u64>("out"), [2, 1]);
}
