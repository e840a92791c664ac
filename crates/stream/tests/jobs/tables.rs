//! Tables, and joins as of an event's time.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_stream::{
    AsOf, Budget, Decoded, Definition, Job, JobSpec, Memory, Out, Rehearsal, Reject, Scheduler,
    Sink, Sizes, Source, Stream, TableSource, Time, VersionedTable, Window,
};

use crate::rehearse;
use crate::state::Pages;

/// A key, a time and a serial number.
type Event = (u32, Time, u32);
/// The time from which it holds, and a serial number.
type Row = (Time, u32);
/// The serial numbers of an event and of its row.
type Joined = (u32, Option<u32>);

fn events(job: &mut Job) -> Stream<Event> {
    job.read(Source::json("events").timed_by(|event: &Event| event.1))
}

fn source() -> TableSource<u32, Row> {
    TableSource::json("rows").timed_by(|row: &Row| row.0)
}

fn join(events: Stream<Event>, table: VersionedTable<u32, Row>, as_of: AsOf) -> Stream<Joined> {
    let joined = events.key_by(|event| event.0).left_join_as_of("rows", table, as_of);
    joined.map(|(event, row)| (event.2, row.map(|row| row.1)))
}

fn by_time(job: &mut Job) {
    join(events(job), job.read_table(source()), AsOf::EventTime).write(Sink::json("out"));
}

fn by_log(job: &mut Job) {
    job.grace(Duration::ZERO);
    join(events(job), job.read_table(source()), AsOf::LogOrder).write(Sink::json("out"));
}

fn delete(job: &mut Rehearsal, partition: u32, key: u32, time: Time) {
    job.set_log_time(time);
    job.send_batch("rows", partition, [(Some(key.to_string().as_bytes()), None)]);
    job.set_log_time(1 << 40);
}

#[test]
fn an_event_gets_the_version_of_its_time_and_nothing_after_a_deletion() {
    let mut job = rehearse(by_time, 1, 2);
    [(100, 1), (300, 3), (200, 2), (200, 22)].iter().for_each(|row| job.send("rows", "7", row));
    delete(&mut job, 0, 7, 400);
    job.send("rows", "7", &(500, 5));
    for (serial, time) in [99, 100, 299, 399, 400, 500, 150].into_iter().enumerate() {
        job.send("events", "", &(7, time, serial));
    }
    job.send("rows", "7", &(0, 9));
    let rows = Vec::from_iter(job.take::<Joined>("out").into_iter().map(|it| it.1));
    assert_eq!(rows, [None, Some(1), Some(22), Some(3), None, Some(5), Some(1)]);
}

#[test]
fn a_row_that_is_written_again_outlives_a_deletion_that_was_logged_after_its_time() {
    let mut job = rehearse(by_time, 1, 2);
    for key in [7, 8] {
        for serial in 1..=2 {
            delete(&mut job, 0, key, 400);
            job.send("rows", &key.to_string(), &(100 * serial, serial));
        }
    }
    delete(&mut job, 0, 8, 400);
    // By the last of these, the old versions have gone.
    for time in [400, 9_000_000, 9_000_001] {
        [7, 8].iter().for_each(|key| job.send("events", "", &(key, time, key)));
        assert_eq!(job.take::<Joined>("out"), [(7, Some(2)), (8, None)]);
        job.pass_age(Duration::from_hours(2));
        job.run();
    }
    let entries = job.into_tasks().1.into_iter().flat_map(|task| task.view(1, None));
    assert_eq!(Vec::from_iter(entries.map(|(state, _)| state)), ["rows", "rows spans"]);
}

#[test]
fn versions_that_came_far_out_of_order_are_shown_and_let_go_like_any_others() {
    for (hours, expected) in [(0, 100), (2, 1)] {
        let mut job = rehearse(by_time, 1, 2);
        (0..100).rev().for_each(|time| job.send("rows", "7", &(time, time)));
        for time in [9_000_000, 9_000_001] {
            job.send("events", "", &(7, time, 0));
            assert_eq!(job.take::<Joined>("out"), [(0, Some(99))]);
            job.pass_age(Duration::from_hours(hours));
            job.run();
        }
        let entries = job.into_tasks().1.into_iter().flat_map(|task| task.view(1, None));
        assert_eq!(entries.filter(|(state, _)| state == "rows").count(), expected);
    }
}

#[test]
fn a_deletion_with_a_time_of_its_own_also_ends_an_older_row_that_is_logged_after_it() {
    fn define(job: &mut Job) {
        let table = job.read_table(TableSource::new("rows", |message| {
            let row: Row = serde_json::from_slice(message.value.unwrap()).unwrap();
            Ok(Decoded::Event((7, (row.1 > 0).then_some(row)), row.0))
        }));
        join(events(job), table, AsOf::EventTime).write(Sink::json("out"));
    }
    let mut job = rehearse(define, 1, 2);
    [(400, 0), (100, 1)].iter().for_each(|row| job.send("rows", "", row));
    [399, 400].iter().for_each(|time| job.send("events", "", &(7, time, time)));
    assert_eq!(job.take::<Joined>("out"), [(399, Some(1)), (400, None)]);
}

#[test]
fn a_quiet_table_with_empty_partitions_holds_no_window_back() {
    fn define(job: &mut Job) {
        let table = job.read_table(source());
        let joined = events(job).key_by(|it| it.0).join_as_of("rows", table, AsOf::EventTime);
        let windows = joined.key_by(|(_, row)| row.1).tumbling(Duration::from_secs(1));
        windows.count("counts").write(Sink::json("out"));
    }
    for (partitions, tasks) in [(1, 1), (1, 6), (5, 6)] {
        let spec = JobSpec { partitions: Some(2), tasks: Some(tasks), ..JobSpec::default() };
        let streams = [("rows", partitions), ("events", 2)];
        let mut job = Rehearsal::over(&streams, Definition::new("test", define), &spec).unwrap();
        job.send_batch("rows", 0, [(Some(&b"7"[..]), Some(&b"[0,1]"[..]))]);
        for partition in 0..2 {
            let values = [&b"[7,10,0]"[..], b"[8,10,0]", b"[7,1000,0]"];
            job.send_batch("events", partition, values.map(|it| (None, Some(it))));
        }
        let window = Window { key: 1, start: 0, end: 1_000, value: 2 };
        assert_eq!(job.take::<Window<u32, u64>>("out"), [window]);
    }
}

#[test]
fn an_event_waits_for_versions_as_long_as_the_table_asks_and_no_longer() {
    fn define(job: &mut Job) {
        let table = job.read_table(source().wait_for_versions(Duration::from_secs(5)));
        join(events(job), table, AsOf::EventTime).write(Sink::json("out"));
    }
    let mut job = rehearse(define, 3, 5);
    job.send("events", "", &(7, 100, 0));
    job.pass_age(Duration::from_secs(4));
    job.send("rows", "7", &(50, 1));
    assert_eq!(job.take::<Joined>("out"), []);
    job.crash();
    job.pass_age(Duration::from_secs(2));
    job.send("rows", "7", &(60, 2));
    assert_eq!(job.take::<Joined>("out"), [(0, Some(1))]);
}

#[test]
fn old_versions_and_deleted_rows_go_once_both_the_watermark_and_their_age_allow() {
    let mut job = rehearse(by_time, 1, 2);
    for serial in 0..2_000 {
        job.send("rows", "7", &(serial, serial));
        job.send("rows", &(100 + serial).to_string(), &(0, 0));
        delete(&mut job, 0, 100 + serial, 1);
    }
    job.send("events", "", &(7, 3_000, 0));
    // What is shuffled in one commit with a tick counts as no older than that tick.
    job.run();
    job.pass_age(Duration::from_hours(2));
    job.run();
    job.send("events", "", &(7, 5, 1));
    assert_eq!(job.take::<Joined>("out"), [(0, Some(1_999)), (1, Some(5))]);

    // That old event has started the grace again.
    job.pass_age(Duration::from_hours(2));
    job.run();
    job.send("events", "", &(7, 3_603_000, 2));
    job.run();
    job.send("events", "", &(7, 5, 3));
    job.send("events", "", &(7, 2_000, 4));
    assert_eq!(job.take::<Joined>("out"), [(2, Some(1_999)), (3, None), (4, Some(1_999))]);
    let entries = job.into_tasks().1.into_iter().flat_map(|task| task.view(1, None));
    assert_eq!(Vec::from_iter(entries.map(|(state, _)| state)), ["rows", "rows spans"]);
}

#[test]
fn as_of_the_logs_order_versions_go_even_if_no_event_ever_comes() {
    let mut job = rehearse(by_log, 2, 3);
    (0..2_000).for_each(|serial| job.send("rows", "7", &(0, serial)));
    job.run();
    let full = job.state_bytes();
    job.pass_age(Duration::from_secs(60));
    job.run();
    assert!(job.state_bytes() < full / 20, "{} of {full} bytes are left", job.state_bytes());
}

#[test]
fn a_record_without_a_fitting_key_is_rejected() {
    fn define(job: &mut Job) {
        job.rejects().write(Sink::json("bad"));
        by_time(job);
    }
    let mut job = rehearse(define, 1, 1);
    job.send_batch("rows", 0, [(None, None), (Some(&b"seven"[..]), Some(&b"[0,0]"[..]))]);
    let errors = Vec::from_iter(job.take::<Reject>("bad").into_iter().map(|it| it.error));
    let bad_key = "bad key \"seven\": invalid digit found in string";
    assert_eq!(errors, ["a table's record needs a key that is text", bad_key]);
}

#[test]
fn a_replay_from_some_time_reads_the_whole_table() {
    let params = [("replay.from".into(), "2100-01-01T00:00:00Z".into())].into();
    let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
    let mut job = Rehearsal::with(Definition::new("test", by_time), &spec).unwrap();
    job.send("rows", "7", &(0, 1));
    job.send("events", "", &(7, 5, 0));
    job.set_log_time(5_000_000_000_000);
    job.send("events", "", &(7, 5, 1));
    assert_eq!(job.take::<Joined>("out"), [(1, Some(1))]);
}

/// Sends random events, versions and deletions while tasks run in any order, crash and are rescaled. Gives each event
/// with what it must be joined to.
fn stir(
    define: fn(&mut Job),
    as_of: AsOf,
    (input_seed, seed): (u64, u64),
) -> (Scheduler, Vec<(Event, Option<u32>)>) {
    let memory = Memory::new(Budget::new(0), Box::<Pages>::default(), Sizes::TINY, 7);
    let job = rehearse(define, 4, [1, 8, 12][seed as usize % 3]).with_memory(memory);
    let (mut cluster, mut rng) =
        (Scheduler::new(job, seed, 30), SmallRng::seed_from_u64(input_seed));
    let (mut versions, mut expected) = (Vec::<(u32, Time, Option<u32>)>::new(), Vec::new());
    for serial in 0..600 {
        let (key, partition) = (rng.random_range(0..8), rng.random_range(0..4));
        let (time, job) = (10 * Time::from(serial) + rng.random_range(0..300), cluster.job());
        match rng.random_range(0..20) {
            0 => job.pass_age(Duration::from_secs(3)),
            1 => {
                delete(job, partition, key, time);
                versions.push((key, time, None));
            }
            2..8 => {
                job.send("rows", &key.to_string(), &(time, serial));
                versions.push((key, time, Some(serial)));
            }
            _ => {
                job.send("events", &serial.to_string(), &(key, time, serial));
                let own = versions.iter().filter(|it| it.0 == key);
                let found = match as_of {
                    AsOf::EventTime => {
                        let seen = Vec::from_iter(own.filter(|it| it.1 <= time));
                        let rows = (0..seen.len()).filter(|&at| seen[at].2.is_some());
                        // Whatever follows the newest row, both in the log and in time, is a deletion.
                        let stays = |&at: &usize| seen[at + 1..].iter().all(|it| it.1 < seen[at].1);
                        rows.max_by_key(|&at| seen[at].1).filter(stays).map(|at| seen[at])
                    }
                    AsOf::LogOrder => own.max_by_key(|_| 0),
                };
                expected.push(((key, time, serial), found.and_then(|it| it.2)));
            }
        }
        // Now and then the job falls far behind.
        cluster.run(if (u64::from(serial) / 60 + seed) % 4 == 0 { 1 } else { 80 });
        if seed % 2 == 1 && serial % 7 == 0 {
            _ = cluster.job().rescale(1 + serial % 13);
        }
    }
    (cluster, expected)
}

fn check_joins(define: fn(&mut Job), as_of: AsOf) {
    for seed in 0..SEEDS {
        let (mut cluster, expected) = stir(define, as_of, (seed, seed));
        let mut joined = cluster.drained().take::<Joined>("out");
        joined.sort_unstable();
        let expected = Vec::from_iter(expected.into_iter().map(|(event, row)| (event.2, row)));
        assert_eq!(joined, expected, "seed {seed}");
    }
}

const SEEDS: u64 = 6;

#[test]
fn no_timing_crash_or_rescale_changes_a_join_by_event_time() {
    check_joins(by_time, AsOf::EventTime);
}

#[test]
fn nor_one_by_the_logs_order_even_with_no_grace() {
    check_joins(by_log, AsOf::LogOrder);
}

#[test]
fn nor_one_behind_a_scan_and_another_join() {
    fn define(job: &mut Job) {
        let (first, second) = job.read_table(source()).branch();
        let pass = |count: &mut u32, event, out: &mut Out<'_, Event>| {
            *count += 1;
            out.emit(event);
        };
        let scanned = events(job).key_by(|it| it.2 % 50).scan("counts", pass).unordered();
        let joined = scanned.key_by(|it| it.2 % 8).left_join_as_of("first", first, AsOf::LogOrder);
        join(joined.map(|it| it.0).unordered(), second, AsOf::EventTime).write(Sink::json("out"));
    }
    check_joins(define, AsOf::EventTime);
}

fn end(job: &mut Rehearsal) {
    (0..4).for_each(|it| job.send_batch("events", it, [(None, Some(&b"[99,99000,0]"[..]))]));
}

#[test]
fn windows_and_lateness_behind_a_join_depend_only_on_the_input() {
    fn sums(job: &mut Job) {
        let joined = join(events(job), job.read_table(source()), AsOf::EventTime);
        let add = |sum: &mut u32, (_, row): Joined| *sum += row.unwrap_or(0);
        let windows = joined.key_by(|_| 0).tumbling(Duration::from_millis(500));
        let sums = windows.aggregate("sums", add, |sum, more| *sum += more);
        sums.map(|it| (it.start, it.value)).write(Sink::json("out"));
    }
    fn late(job: &mut Job) {
        let (_, late) = join(events(job), job.read_table(source()), AsOf::EventTime).split_late();
        late.map(|it| (it.0, 0)).write(Sink::json("out"));
    }
    fn late_without_a_join(job: &mut Job) {
        _ = job.read_table(source());
        let (_, late) = events(job).key_by(|it| it.0).shuffled().split_late();
        late.map(|it| (it.2, 0)).write(Sink::json("out"));
    }
    let run = |define, seed| {
        let (mut cluster, expected) = stir(define, AsOf::EventTime, (1, seed));
        end(cluster.drained());
        let mut rows = cluster.job().take::<(Time, u32)>("out");
        rows.sort_unstable();
        (rows, expected)
    };
    let (rows, expected) = run(sums, 0);
    let [mut totals, mut model] = [(); 2].map(|()| BTreeMap::<Time, u32>::new());
    rows.iter().for_each(|&(start, sum)| *totals.entry(start).or_default() += sum);
    for (event, row) in expected {
        *model.entry(event.1 / 500 * 500).or_default() += row.unwrap_or(0);
    }
    assert_eq!(totals, model);
    let (late_events, _) = run(late_without_a_join, 0);
    assert!(late_events.len() > 20 && rows.len() > totals.len());
    for seed in 1..SEEDS {
        assert_eq!(run(sums, seed).0, rows, "seed {seed}");
        assert_eq!(run(late, seed).0, late_events, "seed {seed}");
    }
}
