//! Up to three operators that each pass single records on, before a lookup, an upsert, groups or windows. Each query is
//! run in every [way](Way), and held against plain loops.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tagline_sql::{Action, PLAN_PARAM, SQL, Session};
use tagline_stream::{JobSpec, Rehearsal, ReplacementSpec, Scheduler};

use crate::harness::{contents, cramped, job, pass_log_time, refusal, spec, third_version_job};

const START: i64 = 1_800_000_000_000;
const KEYS: i64 = 4;
const TABLES: &str = "SET 'partitions' = '3';
    CREATE TABLE t (id INT, k INT, n INT, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), arrival AS PROCTIME(), WATERMARK FOR ts AS ts);
    CREATE TABLE prices (k INT PRIMARY KEY, cents INT); CREATE TABLE priced (n INT, cents INT); CREATE TABLE sums (k INT, n INT);
    CREATE TABLE latest (k INT PRIMARY KEY, n INT); CREATE TABLE firsts (id INT, k INT, n INT, PRIMARY KEY (id, k));";
const COLUMNS: &str = "a.id, a.k, a.n, a.ts, a.arrival";

/// `n` counts the records in the log, and `cents` is the price that its `k` had when it was logged.
#[derive(Clone, Copy)]
struct Record {
    id: i64,
    k: i64,
    n: i64,
    cents: i64,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Filter,
    Unnest,
    FirstTwo,
    Deduplication,
    Over,
    Lookup,
}

impl Step {
    fn around(self, from: &str) -> String {
        let first = |keys, limit| {
            let number = format!("ROW_NUMBER() OVER (PARTITION BY {keys} ORDER BY arrival)");
            format!("(SELECT *, {number} r FROM ({from})) a WHERE r <= {limit}")
        };
        let source = match self {
            Self::Filter => format!("({from}) a WHERE MOD(n, 5) > 0"),
            Self::Unnest => format!("({from}) a, UNNEST(ARRAY[n, -1]) AS u(item) WHERE item >= 0"),
            Self::FirstTwo => first("id", 2),
            Self::Deduplication => first("id, ts", 1),
            Self::Over => format!(
                "(SELECT *, COUNT(*) OVER (PARTITION BY id ORDER BY arrival ROWS 9 PRECEDING) c FROM ({from})) a WHERE c <= 3"
            ),
            Self::Lookup => format!(
                "({from}) a JOIN prices FOR SYSTEM_TIME AS OF a.arrival p ON p.k = MOD(a.id, {KEYS}) AND p.cents >= 0"
            ),
        };
        format!("SELECT {COLUMNS} FROM {source}")
    }

    fn apply(self, mut records: Vec<Record>) -> Vec<Record> {
        let mut counts = BTreeMap::<i64, u32>::new();
        records.retain(|it| {
            let count = *counts.entry(it.id).and_modify(|it| *it += 1).or_insert(1);
            match self {
                Self::Filter => it.n % 5 > 0,
                Self::Unnest | Self::Lookup => true,
                Self::FirstTwo => count <= 2,
                Self::Deduplication => count == 1,
                Self::Over => count <= 3,
            }
        });
        records
    }
}

fn send(job: &mut Rehearsal, stream: &str, partition: i64, rows: &[serde_json::Value]) {
    let texts = Vec::from_iter(rows.iter().map(|it| it.to_string()));
    job.send_batch(
        stream,
        partition as u32 % 3,
        texts.iter().map(|it| (None, Some(it.as_bytes()))),
    );
}

/// Logs batches of records, each of which is followed by new prices. The job takes up to so many steps after each.
fn log(job: &mut Scheduler, rng: &mut SmallRng, has_prices: bool, steps: u32) -> Vec<Record> {
    let mut records = Vec::<Record>::new();
    for round in 0..40 {
        job.job().set_log_time(START + 100 * round);
        for k in (0..KEYS).filter(|_| has_prices) {
            send(job.job(), "prices", k, &[json!({"k": k, "cents": round})]);
        }
        // Rows of one batch tie in their times, so no two of them have one id.
        let ids = BTreeSet::from_iter((0..4).map(|_| round + rng.random_range(0..6)));
        let first = records.len();
        for (id, n) in ids.into_iter().zip(first as i64..) {
            records.push(Record { id, k: rng.random_range(0..KEYS + round / 4), n, cents: round });
        }
        let rows = records[first..]
            .iter()
            .map(|it| json!({"id": it.id, "k": it.k, "n": it.n, "ms": START}));
        job.job().set_log_time(START + 100 * round + 50);
        send(job.job(), "t", rng.random_range(0..3), &Vec::from_iter(rows));
        if round % 10 == 9 {
            pass_log_time(job.job(), START + 100 * round + 60);
        }
        job.run(rng.random_range(0..=steps));
    }
    records
}

fn finish(job: &mut Scheduler, output: &str, seconds: std::ops::Range<i64>) -> Vec<String> {
    for second in seconds {
        pass_log_time(job.drained(), START + 1_000 * second);
    }
    contents(job.drained().take_records(output))
}

/// What takes the rows of the stacked operators.
#[derive(Clone, Copy, Debug)]
enum End {
    Priced,
    Latest,
    Sums,
    Windows,
    /// By event time, which only an idle timeout moves. All rows are in one window.
    IdleWindows,
}

impl End {
    /// Its table, and the query that writes that.
    fn around(self, from: &str) -> (&'static str, String) {
        match self {
            Self::Priced => (
                "priced",
                format!(
                    "SELECT n, cents FROM ({from}) a JOIN prices FOR SYSTEM_TIME AS OF a.arrival p ON p.k = MOD(a.k, {KEYS})"
                ),
            ),
            Self::Latest => ("latest", format!("SELECT k, n FROM ({from})")),
            Self::Sums => ("latest", format!("SELECT k, SUM(n) FROM ({from}) GROUP BY k")),
            Self::Windows | Self::IdleWindows => {
                let time = if let Self::Windows = self { "arrival" } else { "ts" };
                let query = format!(
                    "WITH stacked AS ({from}) SELECT k, SUM(n) FROM TUMBLE(TABLE stacked, DESCRIPTOR({time}), INTERVAL '1' SECOND)
                     GROUP BY k, window_start, window_end"
                );
                ("sums", query)
            }
        }
    }

    fn tables(self, way: Way) -> String {
        // The pauses make rows late for the job that is replaced, and must not for its successor.
        let seconds = if let Way::Reprocessed = way { 1 } else { 5 };
        let end = match self {
            Self::Windows => ")".into(),
            Self::IdleWindows => format!(
                ", WATERMARK FOR ts AS ts) WITH ('scan.watermark.idle-timeout' = '{seconds}s')"
            ),
            _ => return TABLES.into(),
        };
        TABLES.replace(", WATERMARK FOR ts AS ts)", &end)
    }

    fn apply(self, records: &[Record]) -> Vec<String> {
        // By key and second.
        let mut values = BTreeMap::<_, i64>::new();
        for &Record { k, n, cents, .. } in records {
            match self {
                Self::Priced => _ = values.insert((n, 0), cents),
                Self::Latest => _ = values.insert((k, 0), n),
                Self::Sums | Self::IdleWindows => *values.entry((k, 0)).or_default() += n,
                Self::Windows => *values.entry((k, cents / 10)).or_default() += n,
            }
        }
        let [key, value] = if let Self::Priced = self { ["n", "cents"] } else { ["k", "n"] };
        let rows = values.iter().map(|((k, _), v)| format!(r#"{{"{key}":{k},"{value}":{v}}}"#));
        let mut rows = Vec::from_iter(rows);
        rows.sort();
        rows
    }
}

#[derive(Clone, Copy, Debug)]
enum Way {
    /// The job keeps up with its input.
    Live,
    /// It finds all records waiting.
    Backlog,
    /// It has read them once, and is replaced by itself with `--reprocess`.
    Reprocessed,
    /// It falls behind, and has this many tasks more than it needs.
    WithTasks(u32),
}

impl Way {
    /// The rows of the output in the end, and the records that they are from.
    fn run(self, sql: &str, output: &str, seed: u64) -> (Vec<String>, Vec<Record>) {
        let mut spec = spec(sql);
        if let Self::WithTasks(more) = self {
            spec.tasks = Some(job(sql).holders().len() as u32 + more);
        }
        let job = Rehearsal::with(SQL, &spec).unwrap();
        let mut job =
            Scheduler::new(if seed.is_multiple_of(5) { cramped(job) } else { job }, seed, 10);
        let steps_between = match self {
            Self::Live | Self::Reprocessed => 400,
            Self::WithTasks(_) => 40,
            Self::Backlog => 0,
        };
        let has_prices = job.job().partitions("prices") > 0;
        let records = log(&mut job, &mut SmallRng::seed_from_u64(seed), has_prices, steps_between);
        if let Self::Reprocessed = self {
            finish(&mut job, output, 5..10);
            let again =
                ReplacementSpec { job: JobSpec { partitions: None, ..spec }, reprocesses: true };
            job.drained().replace_with(SQL, &again).unwrap();
            job.run(2_000);
        }
        (finish(&mut job, output, 10..15), records)
    }
}

#[test]
fn a_row_gets_the_price_of_its_record_and_the_last_record_of_a_key_counts() {
    use Step::*;
    let ends = [End::Priced, End::Latest, End::Sums, End::Windows, End::IdleWindows];
    let mut counts = ends.map(|_| 0);
    for seed in 0..std::env::var("STACKED_SEEDS").map_or(120, |it| it.parse().unwrap()) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let all = [Filter, Unnest, FirstTwo, Deduplication, Over, Lookup];
        let steps = Vec::from_iter((0..=seed % 3).map(|_| all[rng.random_range(0..all.len())]));
        let from = steps.iter().fold("SELECT * FROM t".into(), |it: String, by| by.around(&it));
        let at = [0, 1, 0, 1, 2, 3, 4, 4][seed as usize % 8];
        let (end, (output, query)) = (ends[at], ends[at].around(&from));
        let sql = |way| format!("{} INSERT INTO {output} {query}", end.tables(way));
        // The rows of some operators have no time, and others cannot go together with a watermark.
        if matches!(end, End::Windows | End::IdleWindows) && refusal(&sql(Way::Live)).is_some() {
            continue;
        }
        counts[at] += 1;
        let other_tasks = Way::WithTasks(rng.random_range(1..6));
        for way in [Way::Live, Way::Backlog, Way::Reprocessed, other_tasks] {
            let (rows, records) = way.run(&sql(way), output, seed);
            let kept = steps.iter().fold(records, |records, it| it.apply(records));
            assert_eq!(rows, end.apply(&kept), "seed {seed}: {steps:?} into {end:?}, {way:?}");
        }
    }
    assert!(counts.iter().all(|&it| it > 2), "{counts:?} queries were accepted");
}

fn firsts() -> String {
    format!(
        "{TABLES} SET 'tasks' = '6'; INSERT INTO firsts SELECT id, k, n FROM
        (SELECT *, ROW_NUMBER() OVER (PARTITION BY id, k ORDER BY arrival) r FROM t) WHERE r = 1"
    )
}

#[track_caller]
fn assert_found(job: &mut Rehearsal, rows: &[String]) {
    assert!(rows.len() > 50);
    for row in rows {
        let key = format!("{}}}", row.split_once(r#","n""#).unwrap().0);
        assert_eq!(job.look_up::<String>("firsts", &key).unwrap().as_ref(), Some(row));
    }
}

#[test]
fn the_first_rows_of_a_key_of_two_columns_are_found_before_and_after_a_rescale() {
    let mut job = Scheduler::new(job(&firsts()), 1, 0);
    log(&mut job, &mut SmallRng::seed_from_u64(1), false, 100);
    let rows = finish(&mut job, "firsts", 5..10);
    assert_found(job.drained(), &rows);
    job.job().rescale(9).unwrap();
    job.job().run();
    assert!(!job.job().is_rescaling());
    assert_found(job.drained(), &rows);
}

#[test]
fn an_old_job_with_misplaced_rows_is_resumed_by_its_statement_and_a_replacement_drops_only_those() {
    let Some(Action::Insert(insert)) = Session::default().prepare(&firsts()).unwrap().pop() else {
        panic!("it is an INSERT")
    };
    let mut old = insert.spec.params.clone();
    old.get_mut(PLAN_PARAM).unwrap().replace_range(..1, "3");
    assert!(insert.has_plan_of(&old));
    assert_eq!(insert.plan_for(22), Err(23));

    let mut job = Scheduler::new(third_version_job(&firsts()), 1, 0);
    log(&mut job, &mut SmallRng::seed_from_u64(1), false, 100);
    finish(&mut job, "firsts", 5..10);
    let new = ReplacementSpec {
        job: JobSpec { partitions: None, ..spec(&firsts()) },
        reprocesses: false,
    };
    let losses = job.drained().replace_with(SQL, &new).unwrap().losses;
    assert!(matches!(&losses[..], [only] if only.contains("that lookups find")), "{losses:?}");
    job.drained().run();
    job.job().rescale(9).unwrap();
    job.job().run();
    assert!(!job.drained().is_rescaling());
}

#[test]
fn the_last_record_counts_among_the_items_of_a_table_with_a_key() {
    let sql = "SET 'partitions' = '3'; CREATE TABLE t (id INT PRIMARY KEY, n INT, ks ARRAY<INT>);
        CREATE TABLE latest (k INT PRIMARY KEY, n INT); INSERT INTO latest SELECT k, n FROM t, UNNEST(ks) AS u(k)";
    for seed in 0..4 {
        let mut job = Scheduler::new(job(sql), seed, 0);
        for n in 0..30 {
            job.job().set_log_time(START + n);
            send(job.job(), "t", n, &[json!({"id": n, "n": n, "ks": [1]})]);
        }
        job.run(500);
        assert_eq!(finish(&mut job, "latest", 5..10), [r#"{"k":1,"n":29}"#], "seed {seed}");
    }
}

#[test]
fn a_lookup_by_arrival_is_refused_behind_rows_that_wait_for_event_time() {
    let from = "(SELECT *, COUNT(*) OVER (PARTITION BY id ORDER BY ts) c FROM t)";
    let sql = |time| {
        format!(
            "{TABLES} SELECT c, cents FROM {from} a JOIN prices FOR SYSTEM_TIME AS OF a.{time} p ON p.k = a.k"
        )
    };
    assert!(refusal(&sql("arrival")).is_some_and(|it| it.contains("Look the rows up first")));
    assert_eq!(refusal(&sql("ts")), None);
}
