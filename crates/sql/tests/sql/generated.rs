//! Generated queries over a table with updates, deletions and wide decimals. A job, a bare `SELECT` and plain loops must agree.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tagline_sql::{Action, Session};
use tagline_stream::Scheduler;

use crate::harness::{contents, cramped_job, job};

/// No two rows of a result have the same `id`. The value `v` is in millionths, and never negative.
#[derive(Clone)]
struct Row {
    id: String,
    k: i128,
    v: i128,
}

impl Row {
    fn json(&self) -> String {
        let (whole, fraction) = (self.v / 1_000_000, self.v % 1_000_000);
        format!(
            r#"{{"id":{},"k":{},"v":{whole}.{fraction:06}000000000000}}"#,
            json!(self.id),
            self.k
        )
    }
}

/// A record's partition, key and value.
type Record = (u32, String, Option<String>);

/// Some records, and the rows that they leave, in the order of the log.
fn input(rng: &mut SmallRng, key_format: &str) -> (Vec<Record>, Vec<Row>) {
    let (mut records, mut rows) = (Vec::new(), Vec::<Row>::new());
    for _ in 0..120 {
        let name = rng.random_range(0..8).to_string();
        let ids = [
            json!(name).to_string(),
            json!({"id": name}).to_string(),
            format!("\u{feff}{name}"),
            name,
        ];
        let id = ids.choose(rng).unwrap().clone();
        let key = match key_format {
            "raw" => id.clone(),
            _ => [json!(id), json!({"id": id})].choose(rng).unwrap().to_string(),
        };
        rows.retain(|it| it.id != id);
        let row = Row { id, k: rng.random_range(0..9), v: rng.random_range(0..50_000_000) };
        let row = rng.random_bool(0.7).then_some(row);
        records.push((rng.random_range(0..3), key, row.as_ref().map(Row::json)));
        rows.extend(row);
    }
    (records, rows)
}

/// Steps with lower numbers only filter and compute, so the last of a key's rows in the log counts.
const PLAIN_STEPS: u32 = 3;

/// A query around `from`, which turns its rows into those that it leaves in `rows`.
fn step(number: u32, n: i128, from: &str, rows: &mut Vec<Row>) -> String {
    let before = rows.clone();
    let group = |k| before.iter().filter(move |it| it.k == k);
    match number {
        0 => {
            rows.retain(|it| it.v > n * 1_000_000 || it.k == n);
            format!("SELECT * FROM ({from}) WHERE v > {n} OR k = {n}")
        }
        1 => {
            rows.iter_mut().for_each(|it| it.v = (it.v * it.v + 500_000) / 1_000_000);
            rows.retain(|it| it.v < 10_i128.pow(12));
            format!(
                "SELECT id, k, CAST(v * v AS DECIMAL(38, 18)) v FROM ({from}) WHERE v * v < 1000000"
            )
        }
        2 => {
            rows.iter_mut().for_each(|it| it.k = (it.k + it.v / 1_000_000) % n);
            format!("SELECT id, (k + CAST(v AS BIGINT)) % {n} k, v FROM ({from})")
        }
        3 => {
            rows.retain(|row| group(row.k).all(|it| it.id <= row.id));
            rows.iter_mut().for_each(|row| row.v = group(row.k).map(|it| it.v).sum());
            format!("SELECT MAX(id) id, k, SUM(v) v FROM ({from}) GROUP BY k")
        }
        4 => {
            rows.retain(|row| {
                group(row.k).filter(|it| (it.v, &it.id) < (row.v, &row.id)).count() < 2
            });
            format!(
                "SELECT id, k, v FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY v, id) n FROM ({from})) WHERE n <= 2"
            )
        }
        _ => {
            rows.iter_mut()
                .for_each(|row| row.v = group(row.k + 1).map(|it| it.v).max().unwrap_or(row.v));
            format!(
                "SELECT id, a.k, COALESCE(most, v) v FROM ({from}) a LEFT JOIN (SELECT k, MAX(v) most FROM ({from}) GROUP BY k) b ON b.k = a.k + 1"
            )
        }
    }
}

/// The rows that a `SELECT` has given and not retracted, sorted.
fn selected(sql: &str, records: &[Record]) -> Vec<String> {
    let mut actions = Session::default().prepare(sql).unwrap_or_else(|error| panic!("{error}"));
    let Some(Action::Select(select)) = actions.pop() else { panic!("it is a SELECT") };
    let (mut run, mut changes) = (select.start(&[("t", 3)]).unwrap(), Vec::new());
    for (logged, (partition, key, value)) in (0..).zip(records) {
        run.feed(
            ("t", *partition),
            logged,
            [(Some(key.as_bytes()), value.as_deref().map(str::as_bytes))],
        );
        changes.extend(run.take_rows());
    }
    run.end();
    let mut rows = Vec::new();
    for change in changes.into_iter().chain(run.take_rows()) {
        match change.is_retraction {
            true => _ = rows.remove(rows.iter().position(|it| *it == change.json).unwrap()),
            false => rows.push(change.json),
        }
    }
    rows.sort();
    rows
}

#[test]
fn a_job_and_a_bare_select_give_the_rows_of_the_reference() {
    for seed in 0..60 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let [read, written] = [(); 2].map(|()| *["raw", "json"].choose(&mut rng).unwrap());
        let (records, mut rows) = input(&mut rng, read);
        let steps = Vec::from_iter((0..=seed % 3).map(|_| rng.random_range(0..6)));
        let query = steps.iter().fold("SELECT * FROM t".into(), |from: String, &number| {
            step(number, rng.random_range(2..9), &from, &mut rows)
        });
        let is_rekeyed = steps.iter().all(|&it| it < PLAIN_STEPS);
        let (key, written) = if is_rekeyed { ("k", "json") } else { ("id", written) };
        let tables = [("t", "id", read), ("r", key, written)].map(|(name, key, format)| {
            format!("CREATE TABLE {name} (id STRING, k BIGINT, v DECIMAL(38, 18), PRIMARY KEY ({key})) WITH ('key.format' = '{format}');")
        });
        let (tables, sorted) = (tables.concat(), |rows: &[Row]| {
            let mut all = Vec::from_iter(rows.iter().map(Row::json));
            all.sort();
            all
        });
        for mode in ["batch", "streaming"] {
            let sql = format!("{tables} SET 'execution.runtime-mode' = '{mode}'; {query}");
            assert_eq!(selected(&sql, &records), sorted(&rows), "seed {seed}: {sql}");
        }

        let sql = format!("{tables} SET 'partitions' = '3'; INSERT INTO r {query}");
        let job = if seed % 4 == 0 { cramped_job(&sql) } else { job(&sql) };
        let mut scheduler = Scheduler::new(job, seed, 20);
        for (logged, (partition, key, value)) in (0..).zip(&records) {
            let record = (Some(key.as_bytes()), value.as_deref().map(str::as_bytes));
            scheduler.job().set_log_time(logged);
            scheduler.job().send_batch("t", *partition, [record]);
            scheduler.run(rng.random_range(0..10));
            if logged == 60 {
                _ = scheduler.job().rescale(rng.random_range(3..20));
            }
        }
        if is_rekeyed {
            rows =
                BTreeMap::from_iter(rows.into_iter().map(|it| (it.k, it))).into_values().collect();
        }
        assert_eq!(
            contents(scheduler.drained().take_records("r")),
            sorted(&rows),
            "seed {seed}: {sql}"
        );
    }
}
