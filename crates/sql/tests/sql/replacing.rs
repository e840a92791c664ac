//! Queries that take the place of others.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_sql::SQL;
use tagline_stream::{JobSpec, Rehearsal, Replacement, ReplacementSpec, Scheduler};

use crate::harness::{contents, cramped, job, pass_log_time, spec};
use crate::stored_plans::old_spec;

const START: i64 = 1_800_000_000_000;
const TABLES: &str = "
    CREATE TABLE t (id INT, k INT, v INT, ip STRING, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), arrival AS PROCTIME(),
        WATERMARK FOR ts AS ts - INTERVAL '1' SECOND);
    CREATE TABLE names (k INT PRIMARY KEY, name INT);
    CREATE TABLE appended (x BIGINT, y BIGINT);
    CREATE TABLE keyed (x BIGINT PRIMARY KEY, y BIGINT);";

/// Views `s` that all give every row of `t`, if no id repeats and none has that address.
const FRONTS: [&str; 4] = [
    "SELECT * FROM t",
    "SELECT * FROM t WHERE id >= 0",
    "SELECT * FROM t WHERE ip <> '10.0.0.1'",
    "SELECT t.* FROM t LEFT JOIN names FOR SYSTEM_TIME AS OF t.arrival AS n ON n.k = t.id WHERE n.name IS NULL OR n.name >= 0",
];

fn statements(front: &str, insert: &str) -> String {
    format!("{TABLES} CREATE VIEW s AS {front}; SET 'pipeline.name' = 'job'; INSERT INTO {insert}")
}

fn replace(job: &mut Rehearsal, sql: &str, tasks: Option<u32>) -> Replacement {
    let job_spec = JobSpec { partitions: None, tasks, ..spec(sql) };
    let spec = ReplacementSpec { job: job_spec, reprocesses: false };
    job.replace_with(SQL, &spec).unwrap_or_else(|error| panic!("{error}: {sql}"))
}

fn send(job: &mut Rehearsal, partition: u32, row: &Value) {
    job.send_batch("t", partition, [(None, Some(row.to_string().as_bytes()))]);
}

fn name(job: &mut Rehearsal, k: i32, name: i32) {
    job.send("names", &k.to_string(), &json!({"k": k, "name": name}));
}

/// Replaces a query again and again by one with another front, amid crashes. Its result must be an undisturbed job's.
fn check(insert: &str, fronts: &[&str]) {
    let output = insert.split(' ').next().unwrap();
    for seed in 0..std::env::var("REPLACEMENT_SEEDS").map_or(6, |it| it.parse().unwrap()) {
        let (mut rng, sql) = (SmallRng::seed_from_u64(seed), statements(fronts[0], insert));
        let tasks = [Some(1), None, Some(11)][seed as usize % 3]
            .filter(|&it| it == 1 || insert.contains("BY"));
        let start =
            || Rehearsal::with(SQL, &JobSpec { partitions: Some(3), tasks, ..spec(&sql) }).unwrap();
        let (mut calm, job) = (start(), if seed % 2 == 0 { start() } else { cramped(start()) });
        let (mut job, mut replacements) = (Scheduler::new(job, seed, 20), 0);
        if insert.contains("names") {
            (0..7).for_each(|k| {
                [&mut calm, job.job()].into_iter().for_each(|it| name(it, k, 10 * k))
            });
        }
        for id in 0..600 {
            // The partitions' times are far apart, so many events wait for the slowest.
            let (partition, now) = (rng.random_range(0..3), START + 1_000 + 50 * id);
            let ms = 100 * id + 4_000 * i64::from(partition) + rng.random_range(0..900);
            let row = json!({"id": id, "k": rng.random_range(0..7), "v": rng.random_range(0..99), "ip": "", "ms": ms});
            for job in [&mut calm, job.job()] {
                if id % 20 == 0 {
                    pass_log_time(job, now);
                }
                job.set_log_time(now);
                send(job, partition, &row);
            }
            job.run(rng.random_range(0..150));
            if !job.job().is_rescaling() && rng.random_ratio(1, 20) {
                let sql = statements(fronts.choose(&mut rng).unwrap(), insert);
                let tasks =
                    rng.random_ratio(1, 4).then(|| *[1, 6, 9, 14].choose(&mut rng).unwrap());
                let has_stages = sql.contains("JOIN") || insert.contains("GROUP BY");
                let losses = replace(job.job(), &sql, tasks.filter(|_| has_stages)).losses;
                assert!(losses.iter().all(|it| it.contains("versions of a table")), "{losses:?}");
                replacements += 1;
            }
        }
        assert!(replacements > 1, "seed {seed} had only {replacements}");
        let [expected, found] = [&mut calm, job.drained()].map(|job| {
            (0..3).for_each(|it| {
                send(job, it, &json!({"id": 1000 + it, "k": 9, "v": 0, "ip": "", "ms": 900_000}))
            });
            for second in 100..104 {
                job.run();
                pass_log_time(job, START + 1_000 * second);
            }
            assert_eq!(job.take::<Value>("job-rejects"), [(); 0].map(|()| Value::Null));
            contents(job.take_records(output))
        });
        assert!(expected.len() > 3, "{expected:?}");
        assert_eq!(found, expected, "seed {seed}");
    }
}

#[test]
fn each_row_is_copied_once() {
    check("appended SELECT id, v FROM s", &FRONTS);
}

#[test]
fn totals_go_on() {
    check("keyed SELECT k, SUM(v) + COUNT(DISTINCT v) FROM s GROUP BY k", &FRONTS);
}

#[test]
fn totals_of_totals_go_on() {
    check(
        "keyed SELECT MOD(n, 50), COUNT(*) FROM (SELECT SUM(v) AS n FROM s GROUP BY k) GROUP BY MOD(n, 50)",
        &FRONTS,
    );
}

#[test]
fn open_windows_go_on() {
    for window in [
        "TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '5' SECOND)",
        "SESSION(TABLE s PARTITION BY k, DESCRIPTOR(ts), INTERVAL '1' SECOND)",
    ] {
        check(
            &format!(
                "appended SELECT k, SUM(v) FROM {window} GROUP BY k, window_start, window_end"
            ),
            &FRONTS,
        );
    }
}

#[test]
fn joins_go_on() {
    let interval = "AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '2' SECOND";
    check(
        &format!("appended SELECT a.id, b.id FROM s a JOIN s b ON a.k = b.k {interval}"),
        &FRONTS[..3],
    );
    check("keyed SELECT id, name FROM s JOIN names ON s.k = names.k", &FRONTS[..3]);
    let lookup = "JOIN names FOR SYSTEM_TIME AS OF s.arrival AS n ON s.k = n.k";
    check(&format!("appended SELECT id, name FROM s {lookup}"), &FRONTS[..3]);
}

#[test]
fn first_rows_are_remembered_although_the_filter_behind_them_needs_other_columns() {
    let first = |filter| {
        format!(
            "SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k, v ORDER BY arrival) AS n FROM t) WHERE n = 1 {filter}"
        )
    };
    check(
        "appended SELECT id, v FROM s",
        &[&first(""), &first("AND ip <> '10.0.0.1'"), &first("AND ms >= 0")],
    );
}

#[test]
fn a_changed_filter_takes_over_at_the_cut_and_the_counts_behind_it_go_on() {
    let count = |blocked| {
        statements(
            &format!("SELECT * FROM t WHERE ip NOT IN ({blocked})"),
            "keyed SELECT k, COUNT(*) FROM s GROUP BY k",
        )
    };
    let mut job = job(&count("'a'"));
    let click = |job: &mut Rehearsal| {
        ["a", "b", "c"].iter().for_each(|ip| send(job, 0, &json!({"k": 1, "ip": ip, "ms": 0})));
        job.run();
        job.look_up::<String>("keyed", "1").unwrap().unwrap()
    };
    assert_eq!(click(&mut job), r#"{"x":1,"y":2}"#);
    assert_eq!(replace(&mut job, &count("'a', 'b'"), None).losses, [""; 0]);
    while job.step() {
        assert_eq!(job.look_up::<String>("keyed", "1").unwrap().unwrap(), r#"{"x":1,"y":2}"#);
    }
    assert_eq!(click(&mut job), r#"{"x":1,"y":3}"#);
}

#[test]
fn state_that_would_mean_something_else_is_named_as_a_loss() {
    let sums = "keyed SELECT k, SUM(v) FROM t GROUP BY k";
    let window = |size| {
        format!(
            "appended SELECT k, SUM(v) FROM TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '{size}' SECOND) GROUP BY k, window_start, window_end"
        )
    };
    let of_names =
        |filter| format!("keyed SELECT name, COUNT(*) FROM names {filter} GROUP BY name");
    let pair = |a, b| {
        let count = |least| {
            format!(
                "(SELECT k, COUNT(*) AS n FROM TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND) WHERE v > {least} GROUP BY k, window_start, window_end)"
            )
        };
        format!("appended SELECT * FROM {} UNION ALL SELECT * FROM {}", count(a), count(b))
    };
    for (old, new, lost) in [
        (sums, "keyed SELECT k, SUM(v) + 1 FROM t GROUP BY k HAVING SUM(v) > 5", 0),
        (sums, "keyed SELECT k, SUM(id) FROM t GROUP BY k", 1),
        (sums, "keyed SELECT k, SUM(2 * v) FROM t GROUP BY k", 1),
        (sums, "keyed SELECT id, SUM(v) FROM t GROUP BY id", 1),
        (sums, "keyed SELECT k, MAX(v) FROM t GROUP BY k", 1),
        // The new aggregate would get retractions of rows that it has never had.
        (
            sums,
            "keyed SELECT n, COUNT(*) FROM (SELECT SUM(v) AS n FROM t GROUP BY k) GROUP BY n",
            1,
        ),
        (&window(5), &window(10), 1),
        (&of_names(""), &of_names("WHERE k > 1"), 1),
        (&pair(1, 2), &pair(2, 1), 0),
        (&pair(1, 2), &pair(1, 3), 0),
        (&pair(1, 2), &pair(3, 4), 2),
        (sums, "appended SELECT k, v FROM t", 3),
    ] {
        let [old, new] = [old, new].map(|it| statements(FRONTS[0], it));
        let losses = replace(&mut job(&old), &new, None).losses;
        assert_eq!(losses.len(), lost, "{new}: {losses:?}");
    }
}

#[test]
fn a_table_is_read_again_for_an_operator_that_starts_empty() {
    let count = |filter| {
        statements(
            FRONTS[0],
            &format!("keyed SELECT name, COUNT(*) FROM names {filter} GROUP BY name"),
        )
    };
    let mut job = job(&count(""));
    (0..4).for_each(|k| name(&mut job, k, 7));
    let mut records = job.take_records("keyed");
    replace(&mut job, &count("WHERE k > 0"), None);
    job.run();
    name(&mut job, 1, 8);
    records.extend(job.take_records("keyed"));
    assert_eq!(contents(records), [r#"{"x":7,"y":2}"#, r#"{"x":8,"y":1}"#]);
}

#[test]
fn a_job_whose_keys_have_a_fault_of_its_release_is_mended_by_reading_its_input_again() {
    let sql = r"CREATE TABLE log (s STRING); CREATE TABLE r (x INT PRIMARY KEY, y BIGINT);
        CREATE VIEW numbers AS SELECT COALESCE(CAST(REGEXP_EXTRACT(s, '(\d+)$', 1) AS INT), 1) AS x FROM log;
        INSERT INTO r SELECT x, COUNT(*) FROM numbers GROUP BY x";
    let mut job = Rehearsal::in_format(21, &[], SQL, &old_spec(sql, "2.")).unwrap();
    ["1", "2", "2\n"].iter().for_each(|s| job.send("log", "", &json!({"s": s})));
    let mut records = job.take_records("r");
    assert_eq!(contents(records.clone()), [r#"{"x":1,"y":2}"#, r#"{"x":2,"y":1}"#]);
    job.raise_format();
    let again = ReplacementSpec { job: spec(sql), reprocesses: true };
    assert_eq!(job.replace_with(SQL, &again).unwrap().losses.len(), 2);
    records.extend(job.take_records("r"));
    assert_eq!(contents(records), [r#"{"x":1,"y":1}"#, r#"{"x":2,"y":2}"#]);
}

#[test]
fn rows_that_may_not_have_been_converted_yet_are_not_kept() {
    let sql = r"CREATE TABLE items (id INT PRIMARY KEY, s STRING); CREATE TABLE r (x INT PRIMARY KEY, y BIGINT);
        INSERT INTO r SELECT 0, SUM(COALESCE(CAST(REGEXP_EXTRACT(s, '(\d+)$', 1) AS INT), 0)) FROM items GROUP BY id / 10000";
    let mut job = Rehearsal::in_format(21, &[], SQL, &old_spec(sql, "2.")).unwrap();
    (0..3000).for_each(|id| job.send("items", &id.to_string(), &json!({"id": id, "s": "2\n"})));
    let mut records = job.take_records("r");
    job.raise_format();
    let replaced =
        job.replace_with(SQL, &ReplacementSpec { job: spec(sql), reprocesses: false }).unwrap();
    assert!(
        replaced.changes.iter().any(|it| it.contains("reads items again")),
        "{:?}",
        replaced.changes
    );
    job.send("items", "7", &json!({"id": 7, "s": "3"}));
    records.extend(job.take_records("r"));
    assert_eq!(contents(records), [r#"{"x":0,"y":6001}"#]);
}

#[test]
fn groups_that_only_a_former_function_follows_are_kept() {
    let sql = r"CREATE TABLE log (k INT, s STRING); CREATE TABLE r (x INT PRIMARY KEY, y BIGINT);
        INSERT INTO r SELECT k, COUNT(*) + COALESCE(CAST(REGEXP_EXTRACT(MAX(s), '(\d+)$', 1) AS INT), 0) FROM log GROUP BY k";
    let mut job = Rehearsal::in_format(21, &[], SQL, &old_spec(sql, "2.")).unwrap();
    job.send("log", "", &json!({"k": 1, "s": "20\n"}));
    job.raise_format();
    let mut records = job.take_records("r");
    let replaced =
        job.replace_with(SQL, &ReplacementSpec { job: spec(sql), reprocesses: false }).unwrap();
    assert_eq!(replaced.losses, [""; 0]);
    job.run();
    job.crash();
    job.send("log", "", &json!({"k": 1, "s": "1"}));
    records.extend(job.take_records("r"));
    assert_eq!(contents(records), [r#"{"x":1,"y":22}"#]);
}

const TTL: &str = "SET 'table.exec.state.ttl' = '1h';";
const WINDOWS: &str = "keyed SELECT k, SUM(v) FROM TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY k, window_start, window_end";

/// Sends a row of each `k`, `v` and second, three hours before the log's time, and lets that pass.
fn send_behind(job: &mut Rehearsal, rows: &[(i32, i32, i64)]) {
    for &(k, v, second) in rows {
        let now = START + 10_000 * second;
        job.set_log_time(now);
        send(job, 0, &json!({"k": k, "v": v, "ms": START - 10_800_000 + 1_000 * second}));
        for tick in 1..5 {
            pass_log_time(job, now + 1_000 * tick);
            job.run();
        }
    }
}

#[test]
fn windows_inherit_no_watermark_from_a_query_that_went_by_the_log() {
    let first = "keyed SELECT k, v FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY arrival) AS n FROM s) WHERE n = 1";
    let sums = "keyed SELECT k, SUM(v) FROM s GROUP BY k";
    for (ttl, front, old) in [(TTL, 0, sums), (TTL, 3, sums), (TTL, 0, first), ("", 3, first)] {
        let [old, new] = [old, WINDOWS].map(|it| ttl.to_owned() + &statements(FRONTS[front], it));
        let mut job = job(&old);
        send_behind(&mut job, &[(1, 1, 0)]);
        replace(&mut job, &new, None);
        job.run();
        send_behind(&mut job, &[(2, 1, 5), (2, 10, 5), (3, 0, 9)]);
        assert_eq!(job.take_records("job-rejects").len(), 0, "{old}");
        assert_eq!(contents(job.take_records("keyed")), [r#"{"x":1,"y":1}"#, r#"{"x":2,"y":11}"#]);
    }
}

#[test]
fn groups_that_would_expire_by_another_time_are_named_as_a_loss_and_new_ones_last() {
    let by_event_time = FRONTS[3].replace("t.arrival", "t.ts");
    let sums =
        |front| TTL.to_owned() + &statements(front, "keyed SELECT k, SUM(v) FROM s GROUP BY k");
    let other_time = sums(&by_event_time).replace("(ms, 3)", "(ms + 1, 3)");
    for (old, new, why) in [
        (sums(FRONTS[0]), sums(&by_event_time), "went by the log's time in t"),
        (sums(&by_event_time), sums(FRONTS[0]), "went by event time in t"),
        (sums(&by_event_time), other_time, "nothing that computes the same"),
    ] {
        let mut job = job(&old);
        send_behind(&mut job, &[(1, 1, 0), (9, 0, 3)]);
        let losses = replace(&mut job, &new, None).losses;
        assert!(
            losses.iter().any(|it| it.contains("the groups") && it.contains(why)),
            "{losses:?}"
        );
        job.run();
        send_behind(&mut job, &[(2, 10, 5), (2, 10, 8), (2, 10, 11), (9, 0, 15), (9, 0, 19)]);
        assert_eq!(job.look_up::<String>("keyed", "2").unwrap().unwrap(), r#"{"x":2,"y":30}"#);
    }
}

#[test]
fn no_row_escapes_a_filter_that_moves_from_behind_a_lookup_to_before_it() {
    let lookup = |from: &str| {
        format!(
            "SELECT a.* FROM {from} a LEFT JOIN names FOR SYSTEM_TIME AS OF a.arrival AS n ON n.k = a.id"
        )
    };
    let [old, new] = [
        lookup("t") + " WHERE COALESCE(n.name, a.v) > 0",
        lookup("(SELECT * FROM t WHERE v > 0)") + " WHERE n.name IS NULL",
    ]
    .map(|it| statements(&it, "appended SELECT id, v FROM s"));
    for seed in 0..8 {
        let job = Rehearsal::with(SQL, &JobSpec { partitions: Some(3), ..spec(&old) }).unwrap();
        let mut job = Scheduler::new(job, seed, 0);
        for id in 0..120 {
            send(job.job(), id % 3, &json!({"id": id, "v": id % 2, "ms": 0}));
            job.run(100);
            if id == 40 {
                replace(job.job(), &new, None);
            }
        }
        let rows = job.drained().take::<Value>("appended");
        assert!(rows.len() == 60 && rows.iter().all(|it| it["y"] == 1), "seed {seed}: {rows:?}");
    }
}

/// A row of the result is `id` and the name that was logged for it a second later, by another task.
#[test]
fn rows_that_the_old_job_must_finish_get_their_versions_amid_crashes() {
    let query = |column: &str| {
        format!(
            "SET 'pipeline.name' = 'job'; CREATE TABLE t (id INT, arrival AS PROCTIME()); CREATE TABLE r (x INT, y INT);
             CREATE TABLE names (k INT PRIMARY KEY, a INT, b INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '3' SECOND);
             INSERT INTO r SELECT id, n.{column} FROM t LEFT JOIN names FOR SYSTEM_TIME AS OF t.arrival AS n ON n.k = t.id"
        )
    };
    for seed in 0..24 {
        let (mut rng, tasks) =
            (SmallRng::seed_from_u64(seed), [Some(1), None, Some(7)][seed as usize % 3]);
        let job =
            Rehearsal::with(SQL, &JobSpec { partitions: Some(3), tasks, ..spec(&query("a")) });
        let (mut job, mut replacements) = (Scheduler::new(job.unwrap(), seed, 20), 0);
        for id in 0..210 {
            if id % 10 == 0 {
                pass_log_time(job.job(), START + 100 * id);
            }
            if id < 200 {
                send(job.job(), rng.random_range(0..3), &json!({"id": id}));
            }
            let k = id - 10;
            job.job().send(
                "names",
                &k.to_string(),
                &json!({"k": k, "a": k, "b": k, "ts": "2020-01-01"}),
            );
            job.run(rng.random_range(0..150));
            if id % 30 == 15 && !job.job().is_rescaling() {
                replacements += 1;
                replace(job.job(), &query(["a", "b"][replacements % 2]), None);
            }
        }
        let job = job.drained();
        for second in 30..40 {
            pass_log_time(job, START + 1_000 * second);
            job.run();
        }
        let mut rows = Vec::from_iter(
            job.take::<Value>("r").iter().map(|it| (it["x"].as_i64(), it["y"].as_i64())),
        );
        rows.sort_unstable();
        assert!(replacements > 0 && !job.is_rescaling(), "seed {seed}");
        assert_eq!(rows, Vec::from_iter((0..200).map(|id| (Some(id), Some(id)))), "seed {seed}");
    }
}

#[test]
fn reprocessing_takes_no_earlier_pause_for_idleness() {
    let counts = "CREATE TABLE t (ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), WATERMARK FOR ts AS ts)
            WITH ('scan.watermark.idle-timeout' = '1s');
        CREATE TABLE r (n BIGINT);
        INSERT INTO r SELECT COUNT(*) FROM TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' MINUTE) GROUP BY window_start, window_end";
    let (mut job, mut seconds) = (job(counts), 0..);
    let mut pause = |job: &mut Rehearsal| {
        for second in seconds.by_ref().take(8) {
            pass_log_time(job, START + 1_000 * second);
            job.step();
        }
    };
    for minute in 0..3 {
        pause(&mut job);
        send(&mut job, 0, &json!({"ms": 60_000 * minute}));
    }
    pause(&mut job);
    assert_eq!(job.take_records("r-rejects").len(), 3);
    job.replace_with(SQL, &ReplacementSpec { job: spec(counts), reprocesses: true }).unwrap();
    job.run();
    pause(&mut job);
    assert_eq!(contents(job.take_records("r")), [r#"{"n":1}"#; 3]);
}

#[test]
fn a_condition_cannot_move_in_front_of_held_rows_in_several_steps_either() {
    let pairs = |front: usize, behind: &str| {
        let join = "SELECT a.id AS x, b.id AS y FROM s a JOIN s b ON a.k = b.k";
        statements(FRONTS[front], &format!("appended SELECT x, y FROM ({join}) {behind}"))
    };
    let mut job = job(&pairs(0, "WHERE x + y > 0"));
    for step in [pairs(1, "WHERE x + y > 0"), pairs(1, "WHERE x + y > 0 AND x + y < 99")] {
        assert_eq!(replace(&mut job, &step, None).losses, [""; 0]);
        job.run();
    }
    let losses = replace(&mut job, &pairs(1, "WHERE x + y < 99"), None).losses;
    assert!(losses.len() == 1 && losses[0].contains("escape both"), "{losses:?}");
    job.run();
    assert_eq!(replace(&mut job, &pairs(1, ""), None).losses, [""; 0]);
}
