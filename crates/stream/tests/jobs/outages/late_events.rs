//! Late events behind a shuffle that is left unsorted, because its events are written out too.

use tagline_stream::Window;

use super::*;

const SPAN: Duration = Duration::from_millis(50);
const WIDE: [(u32, u32); 2] = [(3, 1), (3, 8)];
/// For jobs of four stages.
const DEEP: [(u32, u32); 4] = [(1, 1), (1, 4), (3, 1), (3, 9)];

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

fn rows_of(events: Keyed<u32, Event>) -> Stream<Event> {
    events.tumbling(SPAN).count("n").map(|it| (it.key, it.start))
}

fn left(job: &mut Job) -> Keyed<u32, Event> {
    by_key(read(job, "left"))
}

fn unsorted_right(job: &mut Job) -> Stream<Event> {
    unsorted(by_key(read(job, "right")))
}

fn write_counts(events: Stream<Event>) {
    events.key_by(|it| it.0 % 7).tumbling(2 * SPAN).count("m").write(Sink::json("out"));
}

#[test]
fn a_window_of_rows_and_of_events_that_are_written_out_too() {
    let define = |job: &mut Job| write_counts(rows_of(left(job)).merge(unsorted_right(job)));
    assert_timeless_in(&WIDE, 150, define);
    assert_timeless(define);
}

#[test]
fn sessions_of_rows_and_of_such_events() {
    assert_timeless(|job| write_digests(rows_of(left(job)).merge(unsorted_right(job))));
}

#[test]
fn rows_that_meet_such_events_after_a_further_shuffle() {
    assert_timeless_in(&DEEP, 150, |job| {
        write_counts(by_key(rows_of(left(job))).shuffled().merge(unsorted_right(job)));
    });
}

#[test]
fn rows_that_meet_such_events_with_no_shuffle_of_their_own() {
    assert_timeless(|job| {
        let rows = rows_of(by_key(unsorted(left(job))).already_partitioned());
        write_counts(rows.merge(unsorted_right(job)));
    });
}

#[test]
fn rows_that_wait_for_their_state_after_they_have_met_such_events() {
    assert_timeless(|job| {
        let events = by_key(rows_of(left(job)).merge(unsorted_right(job))).already_partitioned();
        write_counts(events.scan("seen", |seen: &mut u32, event, out| {
            *seen += 1;
            out.emit(event);
        }));
    });
}

#[test]
fn a_window_of_sessions_and_of_such_events() {
    assert_timeless(|job| {
        let sessions = left(job).sessions(SPAN).count("n").map(|it| (it.key, it.start));
        write_counts(sessions.merge(unsorted_right(job)));
    });
}

#[test]
fn a_window_of_the_pairs_of_rows_and_such_events() {
    assert_timeless(|job| {
        let [rows, events] =
            [rows_of(left(job)), unsorted_right(job)].map(|it| by_key(it).already_partitioned());
        write_counts(rows.interval_join("pairs", events, -30..=60).map(|pair| pair.0));
    });
}

#[test]
fn a_window_of_rows_and_of_shuffled_events_that_are_not_written_out() {
    assert_timeless(|job| {
        write_counts(rows_of(left(job)).merge(by_key(read(job, "right")).shuffled()));
    });
}

#[test]
fn a_window_of_two_windows_rows_that_are_shuffled_apart() {
    assert_timeless_in(&DEEP, 150, |job| {
        let [left, right] = STREAMS.map(|it| by_key(rows_of(by_key(read(job, it)))).shuffled());
        write_counts(left.merge(right));
    });
}

#[test]
fn a_window_of_one_of_two_shuffles_that_are_written_to_one_stream() {
    assert_timeless(|job| {
        write_counts(unsorted(left(job)));
        write_counts(unsorted_right(job));
    });
}

#[test]
fn sessions_of_two_windows_rows_that_are_shuffled_apart() {
    assert_timeless_in(&DEEP, 150, |job| {
        let [left, right] = STREAMS.map(|it| by_key(rows_of(by_key(read(job, it)))).shuffled());
        write_digests(left.merge(right));
    });
}
