//! Timers that follow one side alone, after a shuffle: what they see of the other side, and their order.

use super::*;

/// Has the timers of both sides, and a later process that shows in which order all of them fired.
fn write_order(events: Keyed<u32, Either<Event, Event>>) {
    let rows = events.process(Sides::new).map(|(key, last, _)| (key, last.unwrap_or(-1)));
    let rows = by_key(rows).already_partitioned().scan("sums", |sum: &mut u32, row, out| {
        *sum = sum.wrapping_mul(31).wrapping_add(row.1 as u32);
        out.emit_at(out.time() + Time::from(*sum % 3), row);
    });
    by_key(rows).already_partitioned().process(Witness::new).write(Sink::json("out"));
}

#[test]
fn timers_of_the_narrower_side() {
    assert_timeless_with_widths([1, 3], |job| {
        connected(job).process(Witness::of_left).write(Sink::json("out"));
    });
}

#[test]
fn the_order_of_two_sides_timers() {
    assert_timeless(|job| connected(job).process(Sides::new).write(Sink::json("out")));
}

#[test]
fn what_follows_one_sides_timers() {
    assert_timeless(|job| {
        let rows = by_key(connected(job).process(Witness::of_left));
        rows.already_partitioned().process(Witness::new).write(Sink::json("out"));
    });
}

#[test]
fn streams_of_unequal_widths() {
    for widths in [[1, 3], [3, 2], [1, 1]] {
        assert_timeless_with_widths(widths, |job| write_order(connected(job)));
    }
}

#[test]
fn a_shuffle_that_runs_ahead() {
    assert_timeless(|job| {
        let [left, right] = STREAMS.map(|it| by_key(read(job, it)).ahead());
        write_order(left.connect(right));
    });
}

#[test]
fn senders_that_have_timers_and_state_on_demand() {
    assert_timeless(|job| {
        let [left, right] = STREAMS.map(|it| by_key(read(job, it)).already_partitioned());
        let [left, right] = [left, right].map(|it| by_key(it.process(Witness::new)));
        write_order(left.connect(right));
    });
}

#[test]
fn sides_from_different_stages() {
    assert_timeless(|job| {
        let deep = by_key(by_key(read(job, "left")).process(Witness::new).unordered());
        write_order(deep.connect(by_key(read(job, "right"))));
    });
}

fn rows_of_left(job: &mut Job) -> Keyed<u32, Event> {
    let rows = by_key(read(job, "left")).tumbling(Duration::from_millis(50)).count("n");
    by_key(rows.map(|it| (it.key, it.value as Time)))
}

#[test]
fn a_side_that_is_a_windows_rows() {
    assert_timeless(|job| write_order(rows_of_left(job).connect(by_key(read(job, "right")))));
}

#[test]
fn a_side_that_is_a_windows_rows_with_no_further_shuffle() {
    assert_timeless(|job| {
        let right = by_key(by_key(read(job, "right")).shuffled()).already_partitioned();
        write_order(rows_of_left(job).already_partitioned().connect(right));
    });
}

#[test]
fn a_further_shuffle_after_the_timers() {
    assert_timeless(|job| {
        let rows = connected(job).process(Sides::new).unordered();
        let rows = rows.map(|(key, last, _)| (key % 7, last.unwrap_or(-1)));
        by_key(rows).process(Witness::new).write(Sink::json("out"));
    });
}

#[test]
fn they_fire_while_the_other_side_is_quiet_and_only_once_every_partition_has_come_as_far() {
    for (partitions, tasks) in LAYOUTS {
        let define = |job: &mut Job| connected(job).process(Sides::new).write(Sink::json("out"));
        let mut job = rehearse(define, partitions, tasks);
        job.send_batch("left", 0, [(None, Some(&b"[5,100]"[..]))]);
        for partition in 0..partitions {
            assert_eq!(job.take_records("out").len(), 0);
            job.crash();
            job.send_batch("left", partition, [(None, Some(&b"[6,1000]"[..]))]);
        }
        assert_eq!(job.take::<(u32, Option<Time>, Time)>("out"), [(5, None, 159)]);
    }
}

/// The job of `the_order_of_two_sides_timers`, except that one source reads ahead.
#[test]
fn timers_of_one_side_behind_a_source_that_reads_ahead() {
    assert_timeless(|job| {
        let left = by_key(job.read(source("left").ahead()));
        left.connect(by_key(read(job, "right"))).process(Sides::new).write(Sink::json("out"));
    });
}

#[test]
fn timers_of_both_sides_behind_a_source_that_reads_ahead() {
    assert_timeless(|job| {
        let events = job.read(source("left").ahead()).merge(read(job, "right"));
        by_key(events).process(Witness::new).write(Sink::json("out"));
    });
}
