//! Late events behind a shuffle that is left unsorted, because its events are written out too.

use tagline_stream::Window;

use super::*;

const SPAN: Duration = Duration::from_millis(50);
const WIDE: [(u32, u32); 2] = [(3, 1), (3, 8)];

/// The events, after such a shuffle.
pub(super) fn unsorted(events: Keyed<u32, Event>) -> Stream<Event> {
    let (events, copies) = events.shuffled().branch(Event::clone);
    copies.write(Sink::json("prompt"));
    events
}

/// Sessions whose rows show in which order their events were merged.
fn write_digests(events: Stream<Event>) {
    let add = |digest: &mut u32, event: Event| *digest = digest.wrapping_add(event.1 as u32);
    let merge = |digest: &mut u32, other: &u32| {
        *digest = digest.wrapping_mul(31).wrapping_add(*other);
    };
    by_key(events).sessions(SPAN).aggregate("n", add, merge).write(Sink::json("out"));
}

#[test]
fn late_events_of_timers_that_differ_only_in_their_values() {
    assert_timeless_in(&[(3, 20)], 150, |job| {
        let made = by_key(merged(job)).process(Witness::new).unordered();
        let made = by_key(made).already_partitioned().scan("none", |_: &mut u8, (_, it), out| {
            out.emit_at(out.time() - 30, (it as u32 % 7, it));
        });
        write_digests(unsorted(by_key(made)));
    });
}

#[test]
fn late_events_of_one_record_that_come_by_way_of_different_tasks() {
    assert_timeless_in(&[(3, 20)], 150, |job| {
        let twins = merged(job).flat_map(|(key, _)| [0, 1].map(|it| (key + it, Time::from(key))));
        let twins = by_key(twins).shuffled().unordered();
        write_digests(unsorted(by_key(twins.map(|(via, key)| (key as u32, Time::from(via))))));
    });
}

#[test]
fn a_second_window_behind_one_with_no_shuffle_of_its_own() {
    assert_timeless_in(&WIDE, 150, |job| {
        let events = by_key(unsorted(by_key(merged(job)))).already_partitioned();
        let keys = events.tumbling(SPAN).count("n").map(|row| row.key % 7);
        keys.key_by(u32::clone).tumbling(2 * SPAN).count("m").write(Sink::json("out"));
    });
}

#[test]
fn a_second_window_behind_one_with_a_shuffle_of_its_own() {
    assert_timeless_in(&WIDE, 150, |job| {
        let keys = by_key(unsorted(by_key(merged(job)))).tumbling(SPAN).count("n");
        keys.key_by(|it| it.key % 7).tumbling(2 * SPAN).count("m").write(Sink::json("out"));
    });
}

#[test]
fn sessions_of_rows_that_are_written_out_too() {
    assert_timeless_in(&WIDE, 150, |job| {
        let rows = by_key(merged(job)).tumbling(SPAN).count("n");
        write_digests(unsorted(by_key(rows.map(|it| (it.key % 7, Time::from(it.key))))));
    });
}

#[test]
fn sessions_of_streams_of_unequal_widths_that_are_shuffled_apart() {
    assert_timeless_with_widths([3, 1], |job| {
        let [left, right] = STREAMS.map(|it| unsorted(by_key(read(job, it))));
        write_digests(left.merge(right));
    });
}

#[test]
fn sessions_of_pairs() {
    assert_timeless_in(&WIDE, 150, |job| {
        let [left, right] = STREAMS.map(|it| by_key(read(job, it)));
        let (pairs, copies) = left.interval_join("pairs", right, -30..=60).branch(|it| it.0);
        copies.write(Sink::json("prompt"));
        write_digests(pairs.map(|(left, right)| (left.0, right.1)));
    });
}

fn sessions(job: &mut Job) {
    let events = by_key(unsorted(by_key(read(job, "left"))));
    events.sessions(SPAN).count("n").write(Sink::json("out"));
}

/// The starts of the sessions that come out once a partition has had these events, and a takeover.
fn starts_after(job: &mut Rehearsal, partition: u32, times: &[Time]) -> Vec<Time> {
    for time in times {
        job.send_batch("left", partition, [(None, Some(format!("[0,{time}]").as_bytes()))]);
    }
    job.run();
    job.crash();
    Vec::from_iter(job.take::<Window<u32, u64>>("out").into_iter().map(|it| it.start))
}

#[test]
fn a_late_event_does_not_wait_in_a_job_of_one_partition() {
    assert_eq!(starts_after(&mut rehearse(sessions, 1, 3), 0, &[1_000, 10]), [10]);
}

#[test]
fn a_late_event_waits_across_takeovers_only_until_every_partition_is_beyond_its_stamp() {
    let mut job = rehearse(sessions, 2, 4);
    assert_eq!(starts_after(&mut job, 0, &[1_000, 10, 1_001]), [0; 0]);
    assert_eq!(starts_after(&mut job, 1, &[1_000]), [0; 0]);
    assert_eq!(starts_after(&mut job, 1, &[1_001]), [10]);
}

/// The first window's panes are left unsorted along with the other stream, and its rows have no stamps.
#[test]
#[should_panic(expected = "the rows are not those of a live run")]
fn known_issue_a_window_of_rows_and_of_events_that_are_written_out_too_depends_on_timing() {
    assert_timeless_in(&WIDE, 150, |job| {
        let rows = by_key(read(job, "left")).tumbling(SPAN).count("n").map(|it| (it.key, it.start));
        let events = rows.merge(unsorted(by_key(read(job, "right"))));
        events.key_by(|it| it.0 % 7).tumbling(2 * SPAN).count("m").write(Sink::json("out"));
    });
}
