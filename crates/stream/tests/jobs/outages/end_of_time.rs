//! Events that come after their partition's watermark has reached the end of time.

use tagline_stream::{Decoded, Job, Sink, Source, Time};

use super::{Event, Witness, by_key};
use crate::rehearse;

fn define(job: &mut Job) {
    // Only a heartbeat can carry a watermark beyond the logged time.
    let source = Source::new("left", |message| {
        let event: Event = serde_json::from_slice(message.value.unwrap()).unwrap();
        Ok(if event.1 < 1_000 {
            Decoded::Event(event, event.1)
        } else {
            Decoded::Heartbeat(event.1)
        })
    });
    by_key(job.read(source)).process(Witness::new).write(Sink::json("out"));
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

/// No watermark can be later, so such events cannot wait for those of other partitions.
#[test]
#[should_panic(expected = "the rows are not those of a live run")]
fn known_issue_events_behind_a_watermark_at_the_end_of_time_depend_on_timing() {
    assert_timeless_after_a_leap(Time::MAX);
}
