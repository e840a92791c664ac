//! State that expires by the log's time.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_sql::{Action, SQL, Session};
use tagline_stream::{Rehearsal, Scheduler};

use crate::harness::{contents, cramped, pass_log_time, refusal, select, third_version_job};

/// The rows' own times are all alike, and must not matter.
const TABLES: &str = "SET 'table.exec.state.ttl' = '1 min'; SET 'partitions' = '3';
    CREATE TABLE t (k INT, v INT, ts AS TO_TIMESTAMP_LTZ(0, 3), arrival AS PROCTIME(), WATERMARK FOR ts AS ts);
    CREATE TABLE u (k INT, v INT); CREATE TABLE keyed (k INT PRIMARY KEY, v INT);
    CREATE TABLE appended (k INT, v BIGINT) WITH ('topic' = 'o');
    CREATE TABLE upserted (k INT PRIMARY KEY, v BIGINT) WITH ('topic' = 'o');
    CREATE TABLE objects (k INT PRIMARY KEY, v BIGINT) WITH ('topic' = 'o', 'key.format' = 'json');
    CREATE TABLE pairs (k INT, v BIGINT, PRIMARY KEY (k, v)) WITH ('topic' = 'o');";

/// A query that is now refused still runs in the jobs of earlier releases.
fn job(sql: &str) -> Rehearsal {
    if refusal(sql).is_some() { third_version_job(sql) } else { crate::harness::job(sql) }
}

/// A millisecond of the log, a stream, and the row's `k` and `v`.
type Record = (i64, &'static str, i64, i64);

fn send(job: &mut Rehearsal, partition: u32, (ms, stream, k, v): Record) {
    job.set_log_time(ms);
    job.send_batch(
        stream,
        partition,
        [(None, Some(json!({"k": k, "v": v}).to_string().as_bytes()))],
    );
}

/// What is written for records that come at these seconds, each as `v` or as a dash for a deletion. It must be the same
/// whether the job keeps up or finds them all waiting, and whether or not ticks come between them.
#[track_caller]
fn written(insert: &str, records: &[Record]) -> String {
    let outcomes = [(true, true), (true, false), (false, true)].map(|(keeps_up, has_ticks)| {
        let mut job = job(&format!("{TABLES} INSERT INTO {insert}"));
        for second in 0..records.last().unwrap().0 + 9 {
            if has_ticks || second > records.last().unwrap().0 {
                pass_log_time(&mut job, 1000 * second);
            }
            for &(_, stream, k, v) in records.iter().filter(|it| it.0 == second) {
                send(&mut job, 0, (1000 * second, stream, k, v));
            }
            if keeps_up {
                job.run();
            }
        }
        job.take_records("o")
    });
    let [live, others @ ..] = outcomes;
    let value = |json: &[u8]| {
        serde_json::from_slice::<Value>(json).map_or("-".into(), |it| it["v"].to_string())
    };
    let (values, expected) =
        (Vec::from_iter(live.iter().map(|it| value(&it.value))), contents(live));
    others.into_iter().for_each(|it| assert_eq!(contents(it), expected));
    values.join(" ")
}

fn of_one_key(seconds_and_values: &[(i64, i64)]) -> Vec<Record> {
    seconds_and_values.iter().map(|&(second, v)| (second, "t", 1, v)).collect()
}

#[test]
fn a_group_starts_again_once_it_has_had_no_row_for_that_long() {
    let records = of_one_key(&[(0, 1), (59, 1), (118, 1), (178, 1), (190, 1)]);
    for table in ["upserted", "objects"] {
        assert_eq!(
            written(&format!("{table} SELECT k, COUNT(*) FROM t GROUP BY k"), &records),
            "1 2 3 1 2"
        );
    }
}

#[test]
fn a_row_whose_group_has_started_again_is_deleted_if_it_no_longer_meets_its_condition() {
    let records = of_one_key(&[(0, 1), (10, 1), (20, 1), (100, 1)]);
    for table in ["upserted", "objects"] {
        let insert = format!("{table} SELECT k, COUNT(*) FROM t GROUP BY k HAVING COUNT(*) > 2");
        assert_eq!(written(&insert, &records), "- 3 -");
    }
}

#[test]
fn duplicates_do_not_keep_the_first_row_from_expiring() {
    let records = of_one_key(&[(0, 1), (30, 2), (59, 3), (60, 4), (70, 5)]);
    let first =
        "(SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY arrival) AS n FROM t) WHERE n = 1";
    assert_eq!(written(&format!("appended SELECT k, v FROM {first}"), &records), "1 4");
    assert_eq!(written("appended SELECT DISTINCT k, 7 FROM t", &records), "7 7");
}

#[test]
fn each_row_of_a_join_expires_by_itself_unless_it_comes_again() {
    let records = [
        (0, "u", 1, 1),
        (10, "u", 1, 2),
        (40, "u", 1, 3),
        (50, "u", 1, 2),
        (65, "t", 1, 0),
        (105, "t", 1, 10),
    ];
    let sorted = |text: String| {
        Vec::from_iter(std::collections::BTreeSet::from_iter(text.split(' ').map(String::from)))
    };
    assert_eq!(
        sorted(written("appended SELECT t.k, t.v + u.v FROM t JOIN u ON t.k = u.k", &records)),
        ["12", "2", "3"]
    );
    assert_eq!(
        written(
            "appended SELECT k, v FROM t WHERE k IN (SELECT k FROM u)",
            &[&records[..], &[(110, "t", 1, 20)]].concat()
        ),
        "0 10"
    );
}

#[test]
fn a_row_is_not_given_twice_because_its_value_has_left_a_subquery_and_comes_again() {
    let records = [(0, "u", 1, 1), (50, "t", 1, 5), (65, "t", 1, 6), (70, "u", 1, 1)];
    assert_eq!(
        written("appended SELECT k, v FROM t WHERE k IN (SELECT k FROM u)", &records),
        "5 6"
    );
}

#[test]
fn a_group_whose_result_stays_the_same_keeps_the_next_one_from_expiring() {
    let records = of_one_key(&[(0, 5), (50, 1), (100, 1), (150, 7)]);
    let insert = "upserted SELECT 0, SUM(most) FROM (SELECT k, MAX(v) AS most FROM t GROUP BY k)";
    assert_eq!(
        written(insert, &[&[(0, "t", 2, 100)], &records[..]].concat()).rsplit(' ').next(),
        Some("107")
    );
}

#[test]
fn a_running_total_starts_again() {
    let records = of_one_key(&[(0, 1), (50, 2), (110, 4), (120, 8)]);
    for frame in ["", "ROWS 5 PRECEDING"] {
        let insert = format!(
            "appended SELECT k, SUM(v) OVER (PARTITION BY k ORDER BY arrival {frame}) FROM t"
        );
        assert_eq!(written(&insert, &records), "1 3 4 12");
    }
}

const INSERTS: [&str; 16] = [
    "upserted SELECT k, COUNT(DISTINCT v) FROM t GROUP BY k",
    "objects SELECT k, SUM(v) FROM t GROUP BY k HAVING COUNT(*) > 1",
    "upserted SELECT k, v FROM t",
    "upserted SELECT v, k FROM keyed",
    "upserted SELECT MOD(v, 3), MIN(k) + COUNT(DISTINCT k) FROM keyed GROUP BY MOD(v, 3)",
    "upserted SELECT CAST(n AS INT), COUNT(*) FROM (SELECT k, COUNT(*) AS n FROM t GROUP BY k) GROUP BY n",
    "pairs SELECT t.k, t.v * 100 + u.v FROM t JOIN u ON t.k = u.k",
    "pairs SELECT t.k, t.v * 100 + COALESCE(keyed.v, 99) FROM t LEFT JOIN keyed ON t.k = keyed.k",
    "pairs SELECT k, v FROM t WHERE v NOT IN (SELECT v FROM u)",
    "pairs SELECT k, v FROM t WHERE v IN (SELECT v FROM keyed)",
    "pairs SELECT k, v FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY v) AS n FROM t) WHERE n <= 2",
    "upserted SELECT k, v FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY arrival DESC) AS n FROM t) WHERE n = 1",
    "upserted SELECT CAST(n AS INT), k FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY v, k) AS n FROM keyed) WHERE n <= 3",
    "appended SELECT k, v FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY arrival) AS n FROM t) WHERE n <= 2",
    "appended SELECT DISTINCT k, v FROM t",
    "appended SELECT k, COUNT(DISTINCT v) OVER w + LAG(v) OVER w FROM t WINDOW w AS (PARTITION BY k ORDER BY arrival)",
];

/// Logs two and a half minutes of records and ticks for the streams that `insert` reads, and calls `between` each second.
fn send_generated<J>(
    job: &mut J,
    (insert, seed): (&str, u64),
    rehearsal: fn(&mut J) -> &mut Rehearsal,
    between: impl Fn(&mut J, i64),
) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let streams = Vec::from_iter(
        ["t", "u", "keyed"]
            .into_iter()
            .filter(|it| insert.split([' ', ')']).any(|word| word == *it)),
    );
    for second in 0..160 {
        pass_log_time(rehearsal(job), 1000 * second);
        for ms in (0..1000).step_by(500).filter(|_| second < 150) {
            let (stream, k) = (
                streams[rng.random_range(0..streams.len())],
                rng.random_range(0..160) >> rng.random_range(0..6),
            );
            send(
                rehearsal(job),
                rng.random_range(0..3),
                (1000 * second + ms, stream, k, rng.random_range(0..40)),
            );
        }
        between(job, second);
    }
}

#[test]
fn a_backlog_crashes_and_rescales_change_nothing_that_expires() {
    for (seed, insert) in (0..).zip(INSERTS) {
        let sql = format!("{TABLES} INSERT INTO {insert}");
        let [mut live, mut endless] = [&sql, &sql.replace("1 min", "0")].map(|it| job(it));
        for job in [&mut live, &mut endless] {
            send_generated(job, (insert, seed), |it| it, |job, _| job.run());
        }
        let mut behind = Scheduler::new(cramped(job(&sql)), seed, 20);
        send_generated(
            &mut behind,
            (insert, seed),
            Scheduler::job,
            |cluster, second| match second {
                40 | 120 if !cluster.job().is_rescaling() => {
                    _ = cluster.job().rescale(6 + second as u32 / 20).unwrap()
                }
                70..140 => {}
                _ => cluster.run(60),
            },
        );
        let expected = contents(live.take_records("o"));
        assert_eq!(contents(behind.drained().take_records("o")), expected, "{insert}");
        let shows_expiry = contents(endless.take_records("o")) != expected;
        assert_eq!(shows_expiry, ![2, 11].contains(&seed), "{insert}");
    }
}

#[test]
fn no_state_is_left_once_all_has_expired() {
    for (seed, insert) in (0..).zip(INSERTS) {
        let mut job = job(&format!("{TABLES} INSERT INTO {insert}"));
        send_generated(&mut job, (insert, seed), |it| it, |_, _| {});
        job.run();
        let most = job.state_bytes();
        (160..230).for_each(|second| pass_log_time(&mut job, 1000 * second));
        job.run();
        // The tasks' own positions and watermarks stay.
        assert!(
            job.state_bytes() < 1_500.min(most / 3),
            "{most} became {}: {insert}",
            job.state_bytes()
        );
    }
}

#[test]
fn it_ends_the_warnings_and_does_nothing_in_a_batch_or_without_such_state() {
    let insert = |sql: &str| match Session::default()
        .prepare(&format!("{TABLES} INSERT INTO {sql}"))
        .map(|mut it| it.pop())
    {
        Ok(Some(Action::Insert(insert))) => Ok(insert),
        other => Err(other.err().unwrap().to_string()),
    };
    let counts = insert(INSERTS[0]).unwrap();
    assert_eq!(
        (counts.warnings.len(), &*counts.spec.params["state-ttl"], counts.plan_for(21)),
        (0, "1m", Err(22))
    );
    assert!(!insert("appended SELECT k, v FROM t").unwrap().spec.params.contains_key("state-ttl"));
    assert_eq!(select(&format!("{TABLES} SELECT COUNT(*) FROM u"), &[("u", 0, "{}")]), ["1"]);
    let mixed = "appended SELECT u.k, u.v FROM TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' DAY) w JOIN u ON w.k = u.k";
    assert!(insert(mixed).is_err_and(|it| it.contains("two jobs")));
}

#[test]
fn behind_a_window_it_goes_by_the_rows_own_times() {
    let mut job = job("SET 'table.exec.state.ttl' = '1 min';
        CREATE TABLE t (k INT, v INT, ts AS TO_TIMESTAMP_LTZ(v, 0), WATERMARK FOR ts AS ts); CREATE TABLE o (k INT PRIMARY KEY, v BIGINT);
        INSERT INTO o SELECT k, COUNT(*) FROM
        (SELECT k FROM TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '10' SECOND) GROUP BY k, window_start, window_end) GROUP BY k");
    let mut counts = Vec::new();
    for second in [0, 50, 100, 170, 180, 190] {
        send(&mut job, 0, (1_000_000, "t", 1, second));
        counts.extend(job.take::<Value>("o").iter().map(|it| it["v"].as_i64().unwrap()));
    }
    assert_eq!(counts, [1, 2, 3, 1, 2]);
}

const COUNTS: &str = "INSERT INTO upserted SELECT k, COUNT(*) FROM u GROUP BY k";

#[test]
fn a_pause_of_one_partition_among_old_records_wipes_no_key_that_another_keeps_busy() {
    let mut job = job(&format!("{TABLES} {COUNTS}"));
    for second in (0..=200).step_by(10) {
        (0..if second % 100 == 0 { 3 } else { 1 })
            .for_each(|partition| send(&mut job, partition, (1000 * second, "u", 1, 0)));
    }
    (201..205).for_each(|second| pass_log_time(&mut job, 1000 * second));
    assert_eq!(contents(job.take_records("o")), [r#"{"k":1,"v":27}"#]);
}

#[test]
fn a_row_that_is_dated_ahead_wipes_no_state() {
    let from =
        "(SELECT t.k, t.v FROM t LEFT JOIN names FOR SYSTEM_TIME AS OF t.ts AS n ON n.k = t.k)";
    for (query, expected) in [
        (format!("SELECT k, COUNT(*) FROM {from} GROUP BY k"), 4),
        (format!("SELECT k, COUNT(DISTINCT v) FROM {from} GROUP BY k"), 2),
        (format!("SELECT a.k, COUNT(*) FROM {from} a JOIN {from} b ON a.k = b.k GROUP BY a.k"), 16),
        (
            format!(
                "SELECT k, v FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY v) r FROM {from}) WHERE r = 1"
            ),
            10,
        ),
    ] {
        let mut job = job(&format!(
            "SET 'table.exec.state.ttl' = '1 min'; CREATE TABLE names (k INT PRIMARY KEY); CREATE TABLE o (k INT PRIMARY KEY, v BIGINT);
            CREATE TABLE t (k INT, v INT, ts AS TO_TIMESTAMP_LTZ(v, 0), WATERMARK FOR ts AS ts - INTERVAL '5' SECOND); INSERT INTO o {query}"
        ));
        for (second, k, v) in
            [(10, 1, 10), (10, 1, 10), (11, 1, 7_200), (12, 1, 10), (20, 2, 20), (30, 2, 30)]
        {
            send(&mut job, 0, (1000 * second, "t", k, v));
            pass_log_time(&mut job, 1000 * second + 500);
        }
        assert_eq!(
            contents(job.take_records("o"))[0],
            format!(r#"{{"k":1,"v":{expected}}}"#),
            "{query}"
        );
    }
}

#[test]
fn an_upgrade_to_a_time_of_zero_keeps_state_for_ever() {
    let sql = format!("{TABLES} {COUNTS}");
    let mut job = job(&sql);
    for second in [0, 100, 10_000] {
        send(&mut job, 0, (1000 * second, "u", 1, 0));
        (1..4).for_each(|it| pass_log_time(&mut job, 1000 * (second + it)));
        job.run();
        if second == 0 {
            job.upgrade_with(SQL, &[("state-ttl", "0")]).unwrap();
        }
    }
    assert_eq!(contents(job.take_records("o")), [r#"{"k":1,"v":3}"#]);
}

#[test]
fn a_unit_that_may_be_minutes_or_months_is_refused() {
    for statement in [
        "SET 'table.exec.state.ttl' = '30M'",
        "SET 'grace' = '1h 30 M'",
        "CREATE TABLE t (ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('scan.watermark.idle-timeout' = '1M')",
    ] {
        assert!(
            refusal(statement).is_some_and(|it| it.contains("minutes or months")),
            "{statement}"
        );
        assert_eq!(refusal(&statement.replace("M'", "min'")), None);
    }
}

#[test]
fn a_query_is_refused_only_if_a_row_that_expires_and_comes_again_could_count_twice() {
    for (at, insert) in INSERTS.iter().enumerate() {
        let why = refusal(&format!("{TABLES} INSERT INTO {insert}"));
        assert_eq!(
            why.is_some_and(|it| it.contains("counted twice")),
            [4, 5, 9].contains(&at),
            "{insert}"
        );
        assert_eq!(
            refusal(&format!("{} INSERT INTO {insert}", TABLES.replace("1 min", "0"))),
            None
        );
    }
    let top = |from| {
        let ranked = format!("SELECT *, ROW_NUMBER() OVER (ORDER BY v) AS n FROM ({from})");
        refusal(&format!("{TABLES} INSERT INTO pairs SELECT k, v FROM ({ranked}) WHERE n <= 2"))
    };
    assert_eq!(top("SELECT k, COUNT(*) AS v FROM t GROUP BY k"), None);
    assert_eq!(top("SELECT t.k, u.v FROM t LEFT JOIN u ON t.k = u.k"), None);
    let why = top("SELECT u.k, keyed.v FROM u JOIN keyed ON u.k = keyed.k");
    assert!(why.is_some_and(|it| it.contains("kept twice")));
}

#[test]
fn a_shorter_time_frees_the_state_that_was_written_under_the_longer_one() {
    for (seed, insert) in (0..).zip(INSERTS).step_by(3) {
        let mut job = job(&format!("{} INSERT INTO {insert}", TABLES.replace("1 min", "36h")));
        send_generated(&mut job, (insert, seed), |it| it, |_, _| {});
        job.run();
        let most = job.state_bytes();
        job.upgrade_with(SQL, &[("state-ttl", "5s")]).unwrap();
        (160..163).for_each(|second| pass_log_time(&mut job, 1000 * second));
        job.run();
        let left = job.state_bytes();
        assert!(left < 1_500.min(most / 3), "{most} became {left}: {insert}");
    }
}

/// What the result has after these records, of which the last is a deletion in `keyed`.
fn after_deletion(
    mut job: Rehearsal,
    records: &[Record],
    (deleted_at, key): (i64, &str),
) -> Vec<String> {
    for second in 0..deleted_at + 10 {
        pass_log_time(&mut job, 1000 * second);
        for &(_, stream, k, v) in records.iter().filter(|it| it.0 == second) {
            send(&mut job, 0, (1000 * second, stream, k, v));
        }
        if second == deleted_at {
            job.send_batch("keyed", 0, [(Some(key.as_bytes()), None)]);
        }
        job.run();
    }
    contents(job.take_records("o"))
}

const JOINED: &str = "SELECT keyed.k, keyed.v FROM keyed JOIN u ON keyed.k = u.k";

#[test]
fn a_joined_row_that_has_expired_and_come_again_is_deleted_for_good() {
    let outer = "SELECT keyed.k, keyed.v FROM keyed LEFT JOIN u ON keyed.k = u.k";
    let among = "SELECT k, v FROM keyed WHERE k IN (SELECT k FROM u)";
    for query in [JOINED, outer, among] {
        // With so many partners, a row expires in steps.
        for (partners, again) in [(1, 90), (1, 100), (50, 90)] {
            let partners = (0..partners).map(|v| (50, "u", 1, v));
            let records =
                Vec::from_iter(partners.chain([(0, "keyed", 1, 100), (70, "keyed", 1, again)]));
            let job = job(&format!("{TABLES} INSERT INTO upserted {query}"));
            assert_eq!(after_deletion(job, &records, (80, "1")), [""; 0], "{query}");
        }
    }
}

#[test]
fn a_row_whose_partner_has_expired_come_again_and_been_deleted_is_shown_without_one() {
    for join in ["u LEFT JOIN keyed", "keyed RIGHT JOIN u", "u FULL JOIN keyed"] {
        let query =
            format!("SELECT COALESCE(u.k, 9), COALESCE(keyed.v, -1) FROM {join} ON keyed.k = u.k");
        let records = [(0, "keyed", 1, 100), (50, "u", 1, 0), (70, "keyed", 1, 90)];
        let job = job(&format!("{TABLES} INSERT INTO upserted {query}"));
        assert_eq!(after_deletion(job, &records, (80, "1")), [r#"{"k":1,"v":-1}"#], "{join}");
    }
}

#[test]
fn a_row_whose_partner_has_expired_keeps_its_last_pair_until_it_is_deleted() {
    let insert = "INSERT INTO upserted SELECT keyed.k, u.v FROM keyed LEFT JOIN u ON keyed.k = u.k";
    let records = [(0, "u", 1, 7), (50, "keyed", 1, 0)];
    for (deleted, rows) in [("9", vec![r#"{"k":1,"v":7}"#]), ("1", vec![])] {
        assert_eq!(
            after_deletion(job(&format!("{TABLES} {insert}")), &records, (80, deleted)),
            rows
        );
    }
}

#[test]
fn a_row_that_expires_and_comes_again_beside_one_that_is_alike_counts_once() {
    let sources = [
        "keyed",
        "(SELECT v FROM keyed WHERE k < 3 UNION ALL SELECT v FROM keyed WHERE k > 3)",
        "(SELECT MAX(v) v FROM t GROUP BY k)",
        "(SELECT v FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY v DESC) r FROM t) WHERE r = 1)",
    ];
    for from in sources {
        let stream = if from.contains("keyed") { "keyed" } else { "t" };
        let ranked = format!(
            "SELECT r, v FROM (SELECT v, ROW_NUMBER() OVER (ORDER BY v) r FROM {from}) WHERE r <= 3"
        );
        let joined = format!("SELECT a.v, u.v FROM {from} a JOIN u ON a.v = u.k");
        let alike = [(0, stream, 1, 5), (40, stream, 2, 5), (65, "u", 5, 0), (70, stream, 1, 5)];
        let records = [&alike[..], &[(75, stream, 1, 6), (76, stream, 2, 7)]].concat();
        let rows = |query: &str| {
            let sql = format!("{TABLES} INSERT INTO upserted {query}");
            let Some(Action::Insert(insert)) = Session::default().prepare(&sql).unwrap().pop()
            else {
                panic!()
            };
            assert!(insert.has_plan_of(&crate::harness::third_version_spec(&sql).params));
            let mut job = job(&sql);
            let is_read = |it: &&Record| query.contains("JOIN") || it.1 != "u";
            let records = Vec::from_iter(records.iter().filter(is_read).copied());
            for second in 0..80 {
                pass_log_time(&mut job, 1000 * second);
                for &(_, stream, k, v) in records.iter().filter(|it| it.0 == second) {
                    send(&mut job, 0, (1000 * second, stream, k, v));
                }
            }
            contents(job.take_records("o"))
        };
        assert_eq!(rows(&ranked), [r#"{"k":1,"v":6}"#, r#"{"k":2,"v":7}"#], "{from}");
        assert_eq!(rows(&joined), [""; 0], "{from}");
    }
}

/// The pair that comes last has the oldest row, and so expires first.
const LAST_EXPIRES_FIRST: [Record; 4] =
    [(0, "keyed", 1, 0), (20, "keyed", 2, 0), (30, "u", 2, 5), (40, "u", 1, 6)];

/// What a result has in the end if all pairs share its one key.
fn last_of_pairs(records: &[Record]) -> Vec<String> {
    let insert = "INSERT INTO upserted SELECT 0, u.v FROM keyed JOIN u ON keyed.k = u.k";
    after_deletion(job(&format!("{TABLES} {insert}")), records, (200, "9"))
}

#[test]
fn expiry_writes_no_earlier_row_over_the_last_one_of_a_key() {
    let at_once = [(0, "u", 1, 2), (0, "u", 1, 3), (0, "u", 1, 1), (2, "keyed", 1, 0)];
    assert_eq!(last_of_pairs(&at_once), [r#"{"k":0,"v":1}"#]);
    assert_eq!(last_of_pairs(&LAST_EXPIRES_FIRST), [r#"{"k":0,"v":6}"#]);
}

#[test]
fn a_row_that_equals_the_one_behind_an_expired_row_is_written() {
    let rows = last_of_pairs(&[&LAST_EXPIRES_FIRST[..], &[(70, "u", 2, 5)]].concat());
    assert_eq!(rows, [r#"{"k":0,"v":5}"#]);
}

#[test]
fn both_sides_of_a_busy_key_can_expire_at_once() {
    let query = "SELECT keyed.k, u.v FROM keyed JOIN u ON keyed.v = u.k";
    let both = (0..40).flat_map(|it| [(0, "keyed", it, 7), (0, "u", 7, it)]);
    let later = [(30, "u", 7, 99), (70, "keyed", 1, 7)];
    let job = job(&format!("{TABLES} INSERT INTO upserted {query}"));
    let rows = after_deletion(job, &Vec::from_iter(both.chain(later)), (80, "1"));
    assert_eq!(rows.len(), 39);
    assert!(
        rows.iter().all(|it| it.ends_with(r#""v":99}"#) && !it.contains(r#""k":1,"#)),
        "{rows:?}"
    );
}

#[test]
fn a_row_that_has_moved_up_expired_and_come_again_is_deleted_for_good() {
    let query =
        "SELECT k, v FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY v) r FROM keyed) WHERE r <= 2";
    let first = [(0, "keyed", 1, 30), (0, "keyed", 2, 10), (0, "keyed", 3, 20)];
    let records = [&first[..], &[(50, "keyed", 2, 99), (70, "keyed", 1, 40)]].concat();
    let rows =
        after_deletion(job(&format!("{TABLES} INSERT INTO upserted {query}")), &records, (80, "1"));
    assert!(rows.iter().all(|it| !it.contains(r#""k":1,"#)), "{rows:?}");
}

/// A worker of that format would take a notice of expiry for a retraction.
#[test]
fn in_format_22_a_join_tells_the_sink_of_no_expiry() {
    let spec = crate::harness::spec(&format!("{TABLES} INSERT INTO upserted {JOINED}"));
    let job = Rehearsal::in_format(22, &[], SQL, &spec).unwrap();
    let records = [(0, "keyed", 1, 100), (50, "u", 1, 0), (70, "keyed", 1, 90)];
    assert_eq!(after_deletion(job, &records, (80, "1")), [r#"{"k":1,"v":100}"#]);
}

#[test]
fn a_time_of_zero_is_stored_as_one_that_the_last_release_reads_alike() {
    let params = crate::harness::spec(&format!("{TABLES} {COUNTS}")).params;
    for (given, stored) in [("0", "10000years"), ("5s", "5s")] {
        assert_eq!(
            SQL.inherit(&params, vec![("state-ttl".into(), given.into())])["state-ttl"],
            stored
        );
    }
}

#[test]
fn a_parameter_in_minutes_or_months_is_refused_when_it_is_typed_and_kept_when_it_is_stored() {
    let mut params = crate::harness::spec(&format!("{TABLES} {COUNTS}")).params;
    let typed = |params: &_, name: &str, value: &str| {
        SQL.inherit_typed(params, vec![(name.into(), value.into())]).map_err(|it| it.to_string())
    };
    for name in ["state-ttl", "grace", "horizon", "history", "marker-interval"] {
        assert!(typed(&params, name, "30M").unwrap_err().contains("minutes or months"), "{name}");
    }
    assert!(typed(&params, "sql", "30M").is_ok(), "a text is no duration");
    params.insert("state-ttl".into(), "30M".into());
    let upgraded = typed(&params, "grace", "30min").unwrap();
    assert_eq!(upgraded["state-ttl"], "30M");
    assert!(SQL.build(&upgraded).is_ok());
}
