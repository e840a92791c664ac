//! Operators that pass retractions to each other while their state expires. Generated queries are held against plain loops.
//!
//! A sum of such rows is refused, so the tests of sums are of the jobs that earlier releases have started.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_stream::{Rehearsal, Scheduler};

use crate::harness::{contents, cramped, job, pass_log_time, refusal, third_version_job};

const TTL_SECONDS: i64 = 12;
/// A row's `v` is this to the power of its `id`, so a sum's digits tell how often it has each row.
const BASE: i64 = 256;
const IDS: i64 = 7;
const KEYS: i64 = 4;
const TABLES: &str = "SET 'table.exec.state.ttl' = '12 s'; SET 'partitions' = '3';
    CREATE TABLE facts (id BIGINT PRIMARY KEY, k BIGINT, v BIGINT); CREATE TABLE names (k BIGINT PRIMARY KEY, n BIGINT);
    CREATE TABLE log (k BIGINT, v BIGINT); CREATE TABLE totals (k BIGINT PRIMARY KEY, c BIGINT, s BIGINT);
    CREATE TABLE listed (id BIGINT PRIMARY KEY, k BIGINT, v BIGINT);";

/// The other column of each row of a table, by its key.
type Rows = BTreeMap<i64, i64>;

/// One of the operators that a query is made of. It keeps some of the rows, and may give them another `k`.
#[derive(Clone, Copy, Debug)]
enum Step {
    Join,
    LeftJoin,
    RightJoin,
    In,
    NotIn,
    First(usize),
    Numbered(usize),
    Grouped,
}

impl Step {
    fn random(rng: &mut SmallRng) -> Self {
        use Step::*;
        let limit = rng.random_range(1..4);
        [Join, LeftJoin, RightJoin, In, NotIn, First(limit), Numbered(limit), Grouped]
            [rng.random_range(0..8)]
    }

    fn around(self, from: &str) -> String {
        let ranked = |k, limit| {
            format!(
                "SELECT id, {k}, v FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY id) r FROM ({from})) WHERE r <= {limit}"
            )
        };
        let named = "SELECT id, COALESCE(n, 0) k, v FROM";
        match self {
            Self::Join => format!("{named} ({from}) a JOIN names ON a.k = names.k"),
            Self::LeftJoin => format!("{named} ({from}) a LEFT JOIN names ON a.k = names.k"),
            Self::RightJoin => format!("{named} names RIGHT JOIN ({from}) a ON a.k = names.k"),
            Self::In => format!("SELECT * FROM ({from}) WHERE k IN (SELECT n FROM names)"),
            Self::NotIn => format!("SELECT * FROM ({from}) WHERE k NOT IN (SELECT k FROM names)"),
            Self::First(limit) => ranked("k", limit),
            Self::Numbered(limit) => ranked("r k", limit),
            Self::Grouped => format!("SELECT id, k, MAX(v) v FROM ({from}) GROUP BY id, k"),
        }
    }

    fn apply(self, rows: Rows, names: &Rows) -> Rows {
        let new_key = |id: i64, k: i64| {
            let number = rows.range(..=id).filter(|it| *it.1 == k).count();
            match self {
                Self::Join => names.get(&k).copied(),
                Self::LeftJoin | Self::RightJoin => Some(*names.get(&k).unwrap_or(&0)),
                Self::In => names.values().any(|&it| it == k).then_some(k),
                Self::NotIn => (!names.contains_key(&k)).then_some(k),
                Self::First(limit) => (number <= limit).then_some(k),
                Self::Numbered(limit) => (number <= limit).then_some(number as i64),
                Self::Grouped => Some(k),
            }
        };
        rows.iter().filter_map(|(&id, &k)| Some((id, new_key(id, k)?))).collect()
    }
}

/// A job that takes the rows of some steps, amid crashes.
struct Trial {
    steps: Vec<Step>,
    /// Names the seed and the query.
    label: String,
    job: Scheduler,
    rng: SmallRng,
    second: i64,
    /// Those of `facts` and of `names`.
    tables: [Rows; 2],
    /// The last sum that was written for each `k`.
    sums: BTreeMap<i64, i64>,
}

impl Trial {
    /// One that sums them by their `k`, as an earlier release has started it.
    fn new(seed: u64) -> Self {
        let insert =
            |from: &str| format!("totals SELECT k, COUNT(*), SUM(v) FROM ({from}) GROUP BY k");
        let start = |sql: &str| {
            assert!(refusal(sql).is_some_and(|it| it.contains("twice")), "{sql}");
            Some(third_version_job(sql))
        };
        Self::with(seed, insert, start).unwrap()
    }

    /// One that writes them as they are, unless that is refused.
    fn listing(seed: u64) -> Option<Self> {
        Self::with(
            seed,
            |from| format!("listed {from}"),
            |sql| refusal(sql).is_none().then(|| job(sql)),
        )
    }

    fn with(
        seed: u64,
        insert: fn(&str) -> String,
        start: fn(&str) -> Option<Rehearsal>,
    ) -> Option<Self> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let steps = Vec::from_iter((0..=seed % 3).map(|_| Step::random(&mut rng)));
        let from = steps.iter().fold("SELECT * FROM facts".into(), |it: String, by| by.around(&it));
        let query = insert(&from);
        let job = start(&format!("{TABLES} INSERT INTO {query}"))?;
        let job = if seed.is_multiple_of(4) { cramped(job) } else { job };
        Some(Self {
            steps,
            label: format!("seed {seed}: {query}"),
            job: Scheduler::new(job, seed, 20),
            rng,
            second: 0,
            tables: Default::default(),
            sums: BTreeMap::new(),
        })
    }

    /// Logs a key's row as it is now, or its deletion.
    fn send(&mut self, table: usize, key: i64) {
        let row = self.tables[table].get(&key).map(|other| match table {
            0 => json!({"id": key, "k": other, "v": BASE.pow(key as u32)}).to_string(),
            _ => json!({"k": key, "n": other}).to_string(),
        });
        if table == 0 || self.label.contains("names") {
            let text = key.to_string();
            let record = (Some(text.as_bytes()), row.as_deref().map(str::as_bytes));
            self.job.job().send_batch(["facts", "names"][table], key as u32 % 3, [record]);
        }
    }

    /// In each second, a key's row changes with the first chance in a hundred. It comes again unchanged with the second,
    /// and with a hundred only once in half of its time to live.
    fn pass(&mut self, seconds: i64, changes: u32, repeats: u32) {
        for _ in 0..seconds {
            self.second += 1;
            pass_log_time(self.job.job(), 1000 * self.second);
            let keys = (0..IDS).map(|it| (0, it)).chain((0..KEYS).map(|it| (1, it)));
            for (number, (table, key)) in (0..).zip(keys) {
                let is_changed = self.rng.random_ratio(changes, 100);
                if is_changed && self.rng.random_ratio(1, 4) {
                    self.tables[table].remove(&key);
                } else if is_changed {
                    self.tables[table].insert(key, self.rng.random_range(0..KEYS));
                }
                let is_due = (self.second + number) % (TTL_SECONDS / 2) == 0;
                if is_changed || is_due && self.rng.random_ratio(repeats, 100) {
                    self.job.job().set_log_time(1000 * self.second + 80 * number);
                    self.send(table, key);
                }
            }
            self.job.run(self.rng.random_range(0..60));
        }
    }

    /// Lets the job take all input. Each row that it has written must be the count and the sum of some rows.
    fn settle(&mut self) {
        self.pass(3, 0, 100);
        for record in self.job.drained().take_records("totals") {
            let key = String::from_utf8(record.key.unwrap()).unwrap().parse().unwrap();
            let Ok(row) = serde_json::from_slice::<Value>(&record.value) else {
                self.sums.remove(&key);
                continue;
            };
            let [count, sum] = ["c", "s"].map(|it| row[it].as_i64().unwrap());
            let digits: i64 = (0..IDS).map(|id| copies(sum, id)).sum();
            assert!(sum > 0 && digits == count, "{row} in {}", self.label);
            self.sums.insert(key, sum);
        }
    }

    /// The rows that the query would sum if nothing expired.
    fn expected(&self) -> Rows {
        let [facts, names] = &self.tables;
        self.steps.iter().fold(facts.clone(), |rows, it| it.apply(rows, names))
    }
}

fn copies(sum: i64, id: i64) -> i64 {
    sum / BASE.pow(id as u32) % BASE
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("EXPIRY_SEEDS").map_or(48, |it| it.parse().unwrap())
}

#[test]
fn expiry_changes_no_sum_while_every_row_comes_again_in_time() {
    for mut trial in seeds().map(Trial::new) {
        for (seconds, changes) in [(3, 50), (20, 0), (4, 15), (20, 1), (4, 15)] {
            trial.pass(seconds, changes, 100);
            trial.settle();
            let mut sums = BTreeMap::new();
            for (id, k) in trial.expected() {
                *sums.entry(k).or_default() += BASE.pow(id as u32);
            }
            assert_eq!(trial.sums, sums, "at {} s in {}", trial.second, trial.label);
        }
    }
}

#[test]
fn a_query_that_is_accepted_has_each_row_right_as_soon_as_all_have_come_again() {
    let trials = Vec::from_iter(seeds().chain(1_000..1_100).filter_map(Trial::listing));
    assert!(trials.len() > 20, "only {} are accepted", trials.len());
    for mut trial in trials {
        let mut records = Vec::new();
        for _ in 0..3 {
            trial.pass(3, 50, 0);
            trial.pass(30, 5, 30);
            trial.pass(TTL_SECONDS / 2 + 2, 0, 100);
            records.extend(trial.job.drained().take_records("listed"));
            let rows = contents(records.clone());
            for (id, k) in trial.expected() {
                let row = format!(r#"{{"id":{id},"k":{k},"v":{}}}"#, BASE.pow(id as u32));
                assert!(rows.contains(&row), "{row} at {} s in {}", trial.second, trial.label);
            }
        }
    }
}

#[test]
fn a_row_that_is_deleted_after_it_has_come_again_leaves_no_earlier_version() {
    for mut trial in seeds().chain(1_000..1_100).filter_map(Trial::listing) {
        for _ in 0..3 {
            trial.pass(3, 50, 0);
            trial.pass(20, 10, 30);
            trial.pass(TTL_SECONDS / 2, 0, 100);
            let (shown, all) = (trial.expected(), std::mem::take(&mut trial.tables[0]));
            trial.pass(1, 0, 0);
            all.keys().for_each(|&id| trial.send(0, id));
            trial.pass(3, 0, 0);
            let rows = contents(trial.job.drained().take_records("listed"));
            let is_left = |id| rows.iter().any(|it| it.starts_with(&format!(r#"{{"id":{id},"#)));
            assert!(
                !shown.keys().any(is_left),
                "{rows:?} at {} s in {}",
                trial.second,
                trial.label
            );
        }
    }
}

#[test]
fn an_old_jobs_sum_may_keep_rows_that_have_expired_but_never_lacks_one_that_has_not() {
    for mut trial in seeds().map(Trial::new) {
        // A row that has expired and comes again can be there twice, and push another out of a later top-N.
        let later = trial.steps.iter().skip_while(|it| matches!(it, Step::In | Step::NotIn));
        let can_lack = later.skip(1).any(|it| matches!(it, Step::First(_) | Step::Numbered(_)));
        trial.pass(3, 50, 0);
        trial.pass(60, 5, 30);
        // Rows that an operator has forgotten leave the next one a time to live later.
        trial.pass(TTL_SECONDS * (1 + trial.steps.len() as i64), 0, 100);
        for changes in [0, 15, 15] {
            trial.pass(3, changes, 100);
            trial.settle();
            let expected = trial.expected();
            let has_surplus = trial.sums.iter().any(|(k, &sum)| {
                (0..IDS).any(|id| copies(sum, id) > i64::from(expected.get(&id) == Some(k)))
            });
            for (id, k) in expected {
                let sum = trial.sums.get(&k).copied().unwrap_or(0);
                assert!(
                    can_lack && has_surplus || copies(sum, id) > 0,
                    "row {id} at {} s in {}",
                    trial.second,
                    trial.label
                );
            }
        }
    }
}

/// The last rows for these records, each with its millisecond, stream and partition. A tick comes every second.
fn totals(query: &str, records: &[(i64, &str, u32, Value)]) -> Vec<String> {
    let mut job = third_version_job(&format!("{TABLES} INSERT INTO totals {query}"));
    for second in 0..records.last().unwrap().0 / 1000 + 4 {
        pass_log_time(&mut job, 1000 * second);
        for (ms, stream, partition, row) in records.iter().filter(|it| it.0 / 1000 == second) {
            job.set_log_time(*ms);
            job.send_batch(stream, *partition, [(None, Some(row.to_string().as_bytes()))]);
        }
    }
    contents(job.take_records("totals"))
}

#[test]
fn a_row_that_stays_among_the_first_keeps_its_group_from_expiring() {
    let query = "SELECT MOD(v, 2), COUNT(*), SUM(v) FROM
        (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY v) r FROM log) WHERE r <= 2 GROUP BY MOD(v, 2)";
    let records = [(0, 1, 100), (8, 1, 7), (16, 2, 10), (17, 1, 5)];
    let records = records.map(|(second, k, v)| (1000 * second, "log", 0, json!({"k": k, "v": v})));
    assert_eq!(totals(query, &records[..3])[0], r#"{"k":0,"c":2,"s":110}"#);
    assert_eq!(totals(query, &records), [r#"{"k":0,"c":1,"s":10}"#, r#"{"k":1,"c":2,"s":12}"#]);
}

#[test]
fn a_group_that_has_just_started_again_passes_over_an_earlier_retraction_from_another_partition() {
    for (sum, expected) in [("SUM(v)", 11), ("COUNT(*)", 2)] {
        for (one, other) in [(0, 1), (1, 0)] {
            let fact =
                |ms, partition, id, v| (ms, "facts", partition, json!({"id": id, "k": 0, "v": v}));
            // The last row takes its turn by the one before it in its partition, which has another group.
            let ahead = (12_100, "facts", one, json!({"id": 9, "k": 9, "v": 9}));
            let records = [
                fact(500, one, 1, 100),
                ahead,
                fact(12_400, one, 1, 1),
                fact(12_600, other, 2, 10),
            ];
            let query = format!("SELECT k, COUNT(*), {sum} FROM facts GROUP BY k");
            assert_eq!(totals(&query, &records)[0], format!(r#"{{"k":0,"c":2,"s":{expected}}}"#));
        }
    }
}
