//! Jobs that have windows over another job's output.

use std::time::Duration;

use serde_json::{Value, json};
use tagline_sql::SQL;
use tagline_stream::{JobSpec, Rehearsal, ReplacementSpec, Scheduler};

use crate::harness::{pass_log_time, spec};

const SHOPS: i64 = 12;
const PARTITIONS: u32 = 4;
const COUNTS: &str = "INSERT INTO seconds SELECT COUNT(*), window_start
    FROM TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY shop, window_start, window_end";
const JOIN: &str = "INSERT INTO seconds SELECT 1, a.ts FROM sales a JOIN sales b ON a.shop = b.shop AND a.ts = b.ts";
const DISTINCT: &str =
    "INSERT INTO seconds SELECT 1, ts FROM (SELECT DISTINCT shop, ts FROM sales)";
const SUMS: &str = "INSERT INTO fives SELECT SUM(n)
    FROM TUMBLE(TABLE seconds, DESCRIPTOR(ts), INTERVAL '5' SECOND) GROUP BY window_start, window_end";

fn statements(options: &str, insert: &str) -> String {
    format!(
        "CREATE TABLE sales (shop INT, s BIGINT, ts AS TO_TIMESTAMP_LTZ(s, 0), WATERMARK FOR ts AS ts);
        CREATE TABLE seconds (n BIGINT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) {options};
        CREATE TABLE fives (n BIGINT);
        SET 'partitions' = '{PARTITIONS}'; {insert}"
    )
}

fn job(tasks: u32, options: &str, insert: &str) -> Rehearsal {
    let sql = statements(options, &format!("SET 'tasks' = '{tasks}'; {insert}"));
    Rehearsal::with(SQL, &spec(&sql)).unwrap()
}

/// Each shop has a sale in each of these seconds.
fn sell(job: &mut Rehearsal, seconds: std::ops::Range<i64>) {
    for (second, shop) in seconds.flat_map(|second| (0..SHOPS).map(move |shop| (second, shop))) {
        let sale = json!({"shop": shop, "s": second}).to_string();
        job.send_batch("sales", shop as u32 % PARTITIONS, [(None, Some(sale.as_bytes()))]);
    }
}

/// The sums that the reader writes once it has all that the writer can give. It must reject nothing.
#[track_caller]
fn sums(writer: &mut Rehearsal, reader: &mut Rehearsal) -> Vec<i64> {
    writer.run();
    reader.receive_from(writer, "seconds");
    assert_eq!(reader.take::<Value>("fives-rejects"), [(); 0].map(|()| Value::Null));
    Vec::from_iter(reader.take::<Value>("fives").iter().map(|it| it["n"].as_i64().unwrap()))
}

#[test]
fn windows_are_whole_whether_the_writers_tasks_share_partitions_or_leave_some_empty() {
    for (insert, tasks) in [COUNTS, JOIN].into_iter().flat_map(|it| [1, 5, 8, 12].map(|n| (it, n)))
    {
        let (mut writer, mut reader) = (job(tasks, "", insert), job(5, "", SUMS));
        sell(&mut writer, 0..22);
        assert_eq!(sums(&mut writer, &mut reader), [5 * SHOPS; 4], "{tasks} tasks: {insert}");
    }
}

#[test]
fn windows_are_whole_through_crashes_and_rescales_of_both_jobs() {
    for seed in 0..24 {
        let insert = [COUNTS, JOIN][seed as usize % 2];
        let mut writer = Scheduler::new(job(8, "", insert), seed, 30);
        let mut reader = Scheduler::new(job(5, "", SUMS), seed, 30);
        for round in 0..14 {
            sell(writer.job(), 3 * round..3 * round + 3);
            let choice = (seed + round as u64) as usize;
            let (job, tasks) = match choice % 5 {
                0 => (&mut writer, [12, 6, 9][choice % 3]),
                _ => (&mut reader, [3, 6, 2][choice % 3]),
            };
            if choice % 5 < 2 && !job.job().is_rescaling() {
                job.drained().rescale(tasks).unwrap();
            }
            for _ in 0..10 {
                writer.run(150);
                reader.job().receive_from(writer.job(), "seconds");
                reader.run(60);
            }
        }
        assert_eq!(sums(writer.drained(), reader.drained()), [5 * SHOPS; 8], "seed {seed}");
    }
}

#[test]
fn an_outage_of_the_writer_is_no_idleness() {
    let timeout = "WITH ('scan.watermark.idle-timeout' = '2s')";
    let (mut writer, mut reader) = (job(6, "", COUNTS), job(5, timeout, SUMS));
    reader.set_log_time(4_000);
    sell(&mut writer, 0..4);
    assert_eq!(sums(&mut writer, &mut reader), [0; 0]);
    (5..60).for_each(|second| pass_log_time(&mut reader, second * 1000));
    sell(&mut writer, 4..12);
    assert_eq!(sums(&mut writer, &mut reader), [5 * SHOPS; 2]);

    // With that timeout, the writer's watermark closes a window that no later row does.
    for partition in 0..PARTITIONS {
        writer.send_batch("sales", partition, [(None, Some(&br#"{"shop":0,"s":50}"#[..]))]);
    }
    assert_eq!(sums(&mut writer, &mut reader), [0; 0]);
    (0..5).for_each(|_| reader.pass_age(Duration::from_secs(1)));
    assert_eq!(sums(&mut writer, &mut reader), [2 * SHOPS]);
}

#[test]
fn records_of_clients_move_the_watermark_before_and_after_those_of_a_job() {
    let (mut writer, mut reader) = (job(6, "", COUNTS), job(5, "", SUMS));
    let produce = |reader: &mut Rehearsal, second: u32| {
        let row = format!(r#"{{"n":1,"ts":"1970-01-01 00:00:{second:02}"}}"#);
        (0..PARTITIONS)
            .for_each(|it| reader.send_batch("seconds", it, [(None, Some(row.as_bytes()))]));
    };
    [0, 5].into_iter().for_each(|second| produce(&mut reader, second));
    assert_eq!(sums(&mut writer, &mut reader), [4]);
    sell(&mut writer, 5..13);
    assert_eq!(sums(&mut writer, &mut reader), [4 + 5 * SHOPS]);
    produce(&mut reader, 15);
    assert_eq!(sums(&mut writer, &mut reader), [2 * SHOPS]);
}

#[test]
fn nothing_is_announced_until_the_upgrade_is_finished_and_then_stuck_windows_close() {
    let [mut writer, mut reader] = [(6, COUNTS), (5, SUMS)].map(|(tasks, insert)| {
        let mut job = job(tasks, "", insert);
        job.restart_with_format(21);
        job
    });
    sell(&mut writer, 0..12);
    writer.run();
    let is_marked =
        |data: &[u8]| tagline_batch::Batch::parse(data).is_ok_and(|it| it.is_announced());
    assert!(!writer.stored().any(|it| it.tag.is_announcements() || is_marked(&it.data)));
    assert_eq!(sums(&mut writer, &mut reader), [0; 0]);
    [&mut writer, &mut reader].into_iter().for_each(|job| job.restart_with_format(22));
    sell(&mut writer, 12..13);
    assert_eq!(sums(&mut writer, &mut reader), [5 * SHOPS; 2]);
}

/// Logs the sales of these seconds as they happen.
fn sell_live(writer: &mut Rehearsal, seconds: std::ops::Range<i64>) {
    for second in seconds {
        sell(writer, second..second + 1);
        writer.pass_age(Duration::from_secs(1));
    }
}

#[test]
fn the_backlog_of_a_job_without_event_time_makes_no_row_late_and_needs_no_idle_timeout() {
    for tasks in [1, 5, 8, 12] {
        let (mut writer, mut reader) = (job(tasks, "", DISTINCT), job(5, "", SUMS));
        sell_live(&mut writer, 0..22);
        let mut all = sums(&mut writer, &mut reader);
        (0..6).for_each(|_| writer.pass_age(Duration::from_secs(1)));
        all.extend(sums(&mut writer, &mut reader));
        assert_eq!(all, [5 * SHOPS; 4], "{tasks} tasks");
    }
}

#[test]
fn windows_over_a_job_without_event_time_are_whole_through_crashes_and_rescales() {
    for seed in 0..24 {
        let mut writer = Scheduler::new(job(8, "", DISTINCT), seed, 30);
        let mut reader = Scheduler::new(job(5, "", SUMS), seed, 30);
        for round in 0..8 {
            sell_live(writer.job(), 10 * round..10 * round + 10);
            let choice = (seed + round as u64) as usize;
            if choice.is_multiple_of(3) && !writer.job().is_rescaling() {
                writer.job().rescale([12, 6, 9, 5][choice % 4]).unwrap();
            }
            for _ in 0..10 {
                writer.run(150);
                reader.job().receive_from(writer.job(), "seconds");
                reader.run(60);
            }
        }
        // A crash may have cost the copy of the last row, so one more follows.
        sell_live(writer.drained(), 80..81);
        writer.job().run();
        (0..6).for_each(|_| writer.job().pass_age(Duration::from_secs(1)));
        assert_eq!(sums(writer.job(), reader.drained()), [5 * SHOPS; 16], "seed {seed}");
    }
}

const RELAYS: [&str; 4] = [
    "INSERT INTO relayed SELECT shop, ts FROM seconds WHERE n >= 0",
    "INSERT INTO relayed SELECT DISTINCT shop, ts FROM seconds",
    "INSERT INTO relayed SELECT shop, ts FROM
     (SELECT *, ROW_NUMBER() OVER (PARTITION BY shop, ts ORDER BY arrival) AS r FROM seconds) WHERE r = 1",
    "CREATE TABLE shops (shop INT PRIMARY KEY); INSERT INTO relayed SELECT c.shop, ts FROM seconds c
     LEFT JOIN shops FOR SYSTEM_TIME AS OF c.arrival AS s ON s.shop = c.shop",
];

const RELAYED_COUNTS: &str = "INSERT INTO fives SELECT COUNT(*)
    FROM TUMBLE(TABLE relayed, DESCRIPTOR(ts), INTERVAL '5' SECOND) GROUP BY window_start, window_end";

/// The jobs of a chain of three. The first gives a row for each shop and second, and the last counts those.
fn chain(first: &str, relay: &str, tasks: u32) -> [Rehearsal; 3] {
    [(tasks, first), (3, relay), (5, RELAYED_COUNTS)].map(|(tasks, insert)| {
        let tables = "DROP TABLE seconds; CREATE TABLE seconds (shop INT, n BIGINT, ts TIMESTAMP(3), arrival AS PROCTIME());
            CREATE TABLE relayed (shop INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts);";
        job(tasks, "", &format!("{tables} {insert}"))
    })
}

const FIRSTS: [&str; 2] = [
    "INSERT INTO seconds SELECT shop, COUNT(*), window_start
     FROM TUMBLE(TABLE sales, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY shop, window_start, window_end",
    "INSERT INTO seconds SELECT shop, 1, ts FROM (SELECT DISTINCT shop, ts FROM sales)",
];

/// Has the first job work off its backlog bit by bit, while time passes for the second. Gives the third's sums.
fn pass_backlog_on(
    [first, mut relay, mut reader]: [Rehearsal; 3],
    seed: u64,
    now: i64,
) -> Vec<i64> {
    let mut first = Scheduler::new(first, seed, 0);
    for round in 0..60 {
        match round {
            ..40 => first.run(40),
            _ => {
                pass_log_time(first.drained(), now + 1000 * round);
                // A backlog's last row need not be its latest, so one more second follows.
                sell(first.job(), if round == 45 { 42..43 } else { 0..0 });
                first.job().run();
            }
        }
        relay.receive_from(first.job(), "seconds");
        pass_log_time(&mut relay, now + 1000 * round);
        relay.run();
    }
    reader.receive_from(&mut relay, "relayed");
    assert_eq!(reader.take::<Value>("fives-rejects").len(), 0, "seed {seed}");
    Vec::from_iter(reader.take::<Value>("fives").iter().map(|it| it["n"].as_i64().unwrap()))
}

#[test]
fn a_job_without_event_time_keeps_the_backlog_of_its_input_from_making_rows_late() {
    for seed in 0..16 {
        let choice = seed as usize;
        let relay = RELAYS[if choice < 12 { choice % 3 } else { 3 }];
        let mut jobs = chain(FIRSTS[choice % 2], relay, [12, 3, 12][choice / 6]);
        sell_live(&mut jobs[0], 0..42);
        assert_eq!(pass_backlog_on(jobs, seed, 1_000_000), [5 * SHOPS; 8], "seed {seed}");
    }
}

/// Logs 42 seconds of sales as they happen, with one in the middle that is dated in the future.
fn sell_with_one_from_the_future(writer: &mut Rehearsal) {
    for second in 0..42 {
        writer.set_log_time(1000 * second);
        sell(writer, second..second + 1);
        if second == 12 {
            writer.send_batch("sales", 0, [(None, Some(&br#"{"shop":0,"s":900}"#[..]))]);
        }
        writer.pass_age(Duration::from_secs(1));
    }
}

#[test]
fn a_row_from_the_future_in_a_backlog_counts_as_of_when_its_input_was_logged() {
    for seed in 0..4 {
        let mut jobs = chain(FIRSTS[1], RELAYS[seed as usize % 2], 8);
        sell_with_one_from_the_future(&mut jobs[0]);
        let sums = pass_backlog_on(jobs, seed, 42_000);
        assert_eq!(sums[..8], [5 * SHOPS; 8], "seed {seed}");

        let (mut writer, mut reader) = (job(3 + seed as u32, "", DISTINCT), job(5, "", SUMS));
        sell_with_one_from_the_future(&mut writer);
        writer.run();
        (43..50).for_each(|second| pass_log_time(&mut writer, 1000 * second));
        assert_eq!(self::sums(&mut writer, &mut reader)[..8], [5 * SHOPS; 8], "seed {seed}");
    }
}

#[test]
fn windows_are_whole_while_their_writer_is_replaced_and_close_when_its_successor_announces_nothing()
{
    let mut writer = job(8, "", COUNTS);
    let mut reader = job(5, "WITH ('scan.watermark.idle-timeout' = '2s')", SUMS);
    let replace = |writer: &mut Rehearsal, insert: &str| {
        let job = spec(&statements("", insert));
        writer
            .replace_with(
                SQL,
                &ReplacementSpec { job: JobSpec { partitions: None, ..job }, reprocesses: false },
            )
            .unwrap();
    };
    sell(&mut writer, 0..8);
    replace(&mut writer, &COUNTS.replace("GROUP BY", "WHERE shop >= 0 GROUP BY"));
    sell(&mut writer, 8..16);
    assert_eq!(sums(&mut writer, &mut reader), [5 * SHOPS; 2]);

    replace(&mut writer, "INSERT INTO seconds SELECT 1, ts FROM sales");
    assert_eq!(sums(&mut writer, &mut reader), [0; 0]);
    (0..9).for_each(|second| pass_log_time(&mut reader, 4_000_000_000_000 + 1_000 * second));
    assert_eq!(sums(&mut writer, &mut reader), [5 * SHOPS]);
}

#[test]
fn a_filter_whose_output_is_wider_than_its_input_holds_no_window_back() {
    let [mut first, ..] = chain(FIRSTS[0], RELAYS[0], 8);
    let tables = "CREATE TABLE seconds (shop INT, n BIGINT, ts TIMESTAMP(3)); SET 'partitions' = '8';
        CREATE TABLE relayed (shop INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts); CREATE TABLE fives (n BIGINT);";
    let relay = spec(&format!("{tables} SET 'tasks' = '8'; {}", RELAYS[0]));
    let relay = Rehearsal::over(&[("seconds", PARTITIONS)], SQL, &relay).unwrap();
    let reader = Rehearsal::with(SQL, &spec(&format!("{tables} {RELAYED_COUNTS}"))).unwrap();
    sell_live(&mut first, 0..42);
    assert_eq!(pass_backlog_on([first, relay, reader], 0, 1_000_000), [5 * SHOPS; 8]);
}

#[test]
fn a_narrow_filter_of_producers_rows_holds_no_window_back_and_makes_no_row_late() {
    (0..3).for_each(check_narrow_filter_before_copies);
}

fn check_narrow_filter_before_copies(copies: usize) {
    let tables = "CREATE TABLE seconds (shop INT, s BIGINT, ts AS TO_TIMESTAMP_LTZ(s, 0)); CREATE TABLE fives (n BIGINT);
        CREATE TABLE relayed (shop INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts); SET 'partitions' = '4'; SET 'tasks' = '8';";
    let names = &["copy2", "copy1", "relayed"][2 - copies..];
    let tables = format!(
        "{tables} CREATE TABLE copy1 (shop INT, ts TIMESTAMP(3)); CREATE TABLE copy2 (shop INT, ts TIMESTAMP(3));"
    );
    let pass_on = |from: &str, to: &str| {
        spec(&format!(
            "{tables} SET 'tasks' = '4'; INSERT INTO {to} SELECT shop, ts FROM {from} WHERE shop >= 0"
        ))
    };
    let copy = |[from, to]: &[&str; 2]| Rehearsal::with(SQL, &pass_on(from, to)).unwrap();
    let (filter, mut copies) =
        (pass_on("seconds", names[0]), Vec::from_iter(names.array_windows().map(copy)));
    let mut filter = Rehearsal::over(&[("seconds", 2)], SQL, &filter).unwrap();
    let mut reader = Rehearsal::with(SQL, &spec(&format!("{tables} {RELAYED_COUNTS}"))).unwrap();
    // The second partition's producer is far behind the first's.
    for (partition, expected) in [(0, vec![]), (1, vec![10; 4])] {
        for second in 0..22 {
            let sale = json!({"shop": 1, "s": second}).to_string();
            filter.send_batch("seconds", partition, [(None, Some(sale.as_bytes()))]);
            filter.pass_age(Duration::from_secs(1));
            filter.idle(1);
        }
        let last = copies.iter_mut().zip(names).fold(&mut filter, |writer, (copy, stream)| {
            copy.receive_from(writer, stream);
            copy.idle(1);
            copy
        });
        reader.receive_from(last, "relayed");
        reader.crash();
        assert_eq!(reader.take::<Value>("fives-rejects").len(), 0);
        let counts = reader.take::<Value>("fives").into_iter().map(|it| it["n"].as_i64().unwrap());
        assert_eq!(Vec::from_iter(counts), expected);
    }
}

#[test]
fn windows_close_behind_a_copy_although_the_last_rows_of_its_backlog_are_old_ones() {
    let [mut first, mut relay, mut reader] = chain(FIRSTS[0], RELAYS[0], 8);
    for (round, (shop, seconds)) in (0..).zip([(1, 0..42), (2, 0..3)]) {
        for second in seconds.chain([100]) {
            let sale = json!({"shop": shop, "s": second}).to_string();
            let partitions = (0..PARTITIONS).filter(|it| it % 2 == shop % 2);
            partitions
                .for_each(|it| first.send_batch("sales", it, [(None, Some(sale.as_bytes()))]));
        }
        first.run();
        relay.set_log_time(1_000_000 + round);
        relay.receive_from(&mut first, "seconds");
    }
    // A slow task of the first job writes its row last.
    let old = json!({"shop": 2, "n": 1, "ts": "1970-01-01 00:00:00"}).to_string();
    relay.set_log_time(1_000_002);
    relay.set_announced(true);
    relay.send_batch("seconds", 0, [(None, Some(old.as_bytes()))]);
    for second in 1..20 {
        pass_log_time(&mut relay, 1_000_000 + 1_000 * second);
        relay.idle(1);
    }
    reader.receive_from(&mut relay, "relayed");
    assert_eq!(reader.take::<Value>("fives").len(), 8);
}

#[test]
fn a_lookup_announces_as_the_last_release_does_until_the_upgrade_is_finished() {
    let [_, mut relay, _] = chain(FIRSTS[0], RELAYS[3], 8);
    relay.restart_with_format(22);
    for (start, goes_by_age) in [(1_000_000, false), (2_000_000, true)] {
        for second in 0..9 {
            pass_log_time(&mut relay, start + 1_000 * second);
            relay.send_batch("seconds", 0, [(None, Some(&br#"{"shop":1}"#[..]))]);
            relay.idle(1);
        }
        let said = relay.stored().filter(|it| it.tag.is_announcements());
        let last = said.max_by_key(|it| it.mark.stamp).unwrap();
        // Four numbers come before its watermark. An age is far below the log's time.
        let ((_, watermark), _): (([u32; 4], i64), _) =
            postcard::take_from_bytes(&last.data).unwrap();
        assert_eq!(watermark < start, goes_by_age, "{watermark}");
        relay.raise_format();
    }
}
