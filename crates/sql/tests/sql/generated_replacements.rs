//! A generated query replaces another amid input and crashes. What they write must be, by plain loops, the old one's
//! result up to some cut in each partition, and the new one's after it.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tagline_sql::SQL;
use tagline_stream::{JobSpec, Rehearsal, ReplacementSpec, Scheduler};

use crate::harness::{contents, cramped, pass_log_time, spec};

const START: i64 = 1_800_000_000_000;
const PARTITIONS: i64 = 3;
const ROWS: i64 = 240;
/// The rows' own times are hours behind the log's.
const TABLES: &str = "SET 'pipeline.name' = 'job';
    CREATE TABLE t (id BIGINT, k BIGINT, v BIGINT, ms BIGINT, ts AS TO_TIMESTAMP_LTZ(ms, 3), arrival AS PROCTIME(),
        WATERMARK FOR ts AS ts);
    CREATE TABLE names (id BIGINT PRIMARY KEY, name INT);
    CREATE TABLE appended (k BIGINT, x BIGINT, y BIGINT, job INT);
    CREATE TABLE keyed (k BIGINT, x BIGINT, y BIGINT, job INT, PRIMARY KEY (k, x));
    CREATE TABLE best (k BIGINT PRIMARY KEY, x BIGINT, y BIGINT, job INT);";

/// Its `k` decides its partition, so each row of a result depends on only one partition's cut.
#[derive(Clone, Copy)]
struct Row {
    id: i64,
    k: i64,
    v: i64,
}

impl Row {
    fn ms(self) -> i64 {
        100 * self.id + 4_000 * (self.k % PARTITIONS)
    }
}

/// The `k`, `x` and `y` of a result's row.
type Output = [i64; 3];

/// What comes before a query's body.
#[derive(Clone, Copy, Debug)]
enum Front {
    /// Leaves out the rows whose `id` is a multiple of this.
    Filter(i64),
    /// These two pass on every row.
    Lookup,
    Union,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Body {
    Copy,
    /// The first row for each remainder of `v` by this.
    First(i64),
    /// The sum of so many earlier rows and this one.
    Running(usize),
    /// The sum in each window of so many seconds.
    Windows(i64),
    /// The rows that have the same `v`.
    Pairs,
    /// The sum for each remainder of `v` by this.
    Totals(i64),
    /// So many rows with the greatest `v`.
    Best(usize),
}

impl Body {
    fn random(rng: &mut SmallRng) -> Self {
        use Body::*;
        let (n, count) = (rng.random_range(2..5), rng.random_range(1..4));
        *[Copy, First(5 * n), Running(count), Windows(n), Pairs, Totals(n), Best(count + 1)]
            .choose(rng)
            .unwrap()
    }

    fn stream(self) -> &'static str {
        match self {
            // With any other key its sink would take retractions, and a new job's number would cost the state.
            Self::Best(1) => "best",
            Self::Totals(_) | Self::Best(_) => "keyed",
            _ => "appended",
        }
    }

    /// It reads `s`, and `#` is the job's number.
    fn select(self) -> String {
        let numbered = |by: String| format!("(SELECT *, ROW_NUMBER() OVER ({by}) AS n FROM s)");
        match self {
            Self::Copy => "k, id, v, # FROM s".into(),
            Self::First(n) => format!(
                "k, id, v, # FROM {} WHERE n = 1",
                numbered(format!("PARTITION BY k, MOD(v, {n}) ORDER BY arrival"))
            ),
            Self::Running(count) => format!(
                "k, id, SUM(v) OVER (PARTITION BY k ORDER BY arrival ROWS {count} PRECEDING), # FROM s"
            ),
            Self::Windows(n) => format!(
                "k, MIN(id), SUM(v), # FROM TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '{n}' SECOND) GROUP BY k, window_start, window_end"
            ),
            Self::Pairs => {
                "a.k, a.id, b.id, # FROM s a JOIN s b ON a.k = b.k AND a.v = b.v AND a.id < b.id"
                    .into()
            }
            Self::Totals(n) => format!("k, MOD(v, {n}), SUM(v), # FROM s GROUP BY k, MOD(v, {n})"),
            Self::Best(count) => format!(
                "k, n, id, # FROM {} WHERE n <= {count}",
                numbered("PARTITION BY k ORDER BY v DESC, id".into())
            ),
        }
    }

    fn result(self, rows: &[Row]) -> BTreeSet<Output> {
        let sum = |rows: &[Row]| rows.iter().map(|it| it.v).sum();
        let mut groups = BTreeMap::<_, Vec<Row>>::new();
        for &row in rows {
            let part = match self {
                Self::First(n) | Self::Totals(n) => row.v % n,
                Self::Windows(n) => row.ms() / (1000 * n),
                Self::Pairs => row.v,
                _ => 0,
            };
            groups.entry((row.k, part)).or_default().push(row);
        }
        let mut result = BTreeSet::new();
        for ((k, part), mut rows) in groups {
            match self {
                Self::Copy => result.extend(rows.iter().map(|it| [k, it.id, it.v])),
                Self::First(_) => result.extend([[k, rows[0].id, rows[0].v]]),
                Self::Running(count) => result.extend(
                    (0..rows.len())
                        .map(|at| [k, rows[at].id, sum(&rows[at.saturating_sub(count)..=at])]),
                ),
                Self::Windows(_) => result.extend([[k, rows[0].id, sum(&rows)]]),
                Self::Pairs => {
                    for (at, later) in rows.iter().enumerate() {
                        result.extend(rows[..at].iter().map(|it| [k, it.id, later.id]));
                    }
                }
                Self::Totals(_) => result.extend([[k, part, sum(&rows)]]),
                Self::Best(count) => {
                    rows.sort_by_key(|it| (-it.v, it.id));
                    result.extend((1..).zip(&rows).take(count).map(|(n, it)| [k, n, it.id]));
                }
            }
        }
        result
    }
}

#[derive(Debug)]
struct Query {
    fronts: Vec<Front>,
    body: Body,
}

impl Query {
    fn random(rng: &mut SmallRng, body: Body) -> Self {
        let count = rng.random_range(0..3);
        let front = |_| match rng.random_range(0..6) {
            0 => Front::Lookup,
            1 => Front::Union,
            n => Front::Filter(n),
        };
        Self { fronts: (0..count).map(front).collect(), body }
    }

    fn statements(&self, number: usize) -> String {
        let mut views = String::from("CREATE VIEW s0 AS SELECT * FROM t;");
        for (at, front) in self.fronts.iter().enumerate() {
            let all = format!("SELECT s.* FROM s{at} s");
            let view = match front {
                Front::Filter(n) => format!("{all} WHERE MOD(id, {n}) <> 0"),
                Front::Lookup => format!(
                    "{all} LEFT JOIN names FOR SYSTEM_TIME AS OF s.arrival AS n ON n.id = s.id WHERE n.name IS NULL"
                ),
                Front::Union => format!("{all} WHERE v < 9 UNION ALL {all} WHERE v >= 9"),
            };
            views += &format!("CREATE VIEW s{} AS {view};", at + 1);
        }
        let (last, stream) = (self.fronts.len(), self.body.stream());
        let select = self.body.select().replace('#', &number.to_string());
        format!(
            "{TABLES} {views} CREATE VIEW s AS SELECT * FROM s{last}; INSERT INTO {stream} SELECT {select}"
        )
    }

    fn passed(&self, rows: &[Row]) -> Vec<Row> {
        let stops = |row: &Row, front: &Front| matches!(front, Front::Filter(n) if row.id % n == 0);
        rows.iter().copied().filter(|row| !self.fronts.iter().any(|it| stops(row, it))).collect()
    }
}

/// Whether the two jobs have written these rows for a partition that was cut into these parts.
fn agrees([old, new]: &[Query; 2], parts: [&[Row]; 2], written: &[BTreeSet<Output>; 2]) -> bool {
    let passed = [old.passed(parts[0]), new.passed(parts[1])];
    if old.body == new.body && old.body != Body::Copy {
        let all = BTreeSet::from_iter(written.iter().flatten().copied());
        return written[0].is_disjoint(&written[1]) && all == new.body.result(&passed.concat());
    }
    let (mut before, after) = (old.body.result(&passed[0]), new.body.result(&passed[1]));
    if [old, new].iter().all(|it| it.body.stream() == "keyed") {
        before.retain(|row| after.iter().all(|it| it[..2] != row[..2]));
    } else if let Body::Windows(_) = old.body {
        // Those that were still open are dropped, and they are the later ones.
        before.retain(|row| written[0].iter().any(|it| it[0] == row[0] && it[1] >= row[1]));
    }
    *written == [before, after]
}

fn send(job: &mut Rehearsal, row: Row) {
    let json = json!({"id": row.id, "k": row.k, "v": row.v, "ms": row.ms()}).to_string();
    job.send_batch("t", (row.k % PARTITIONS) as u32, [(None, Some(json.as_bytes()))]);
}

/// Gives the rows that were sent, the ids from which to which the cuts may be, and the rows of the results.
fn run(seed: u64, rng: &mut SmallRng, queries: &[Query; 2]) -> (Vec<Row>, [i64; 2], Vec<Value>) {
    let ttl = ["", "SET 'table.exec.state.ttl' = '1 d';"].choose(rng).unwrap().to_string();
    let specs = [0, 1].map(|it| spec(&(ttl.clone() + &queries[it].statements(it))));
    let [old_tasks, new_tasks] = [0, 1].map(|it| {
        let has_stages = queries[it].body != Body::Copy;
        [None, Some(1), Some(9), Some(14)].choose(rng).unwrap().filter(|&it| it == 1 || has_stages)
    });
    let [old, new] = specs;
    let job =
        Rehearsal::with(SQL, &JobSpec { partitions: Some(3), tasks: old_tasks, ..old }).unwrap();
    let mut job = Scheduler::new(if seed.is_multiple_of(3) { cramped(job) } else { job }, seed, 20);
    let new = ReplacementSpec {
        job: JobSpec { partitions: None, tasks: new_tasks, ..new },
        reprocesses: false,
    };
    let (mut rows, mut cuts, start) = (Vec::new(), [0, ROWS], rng.random_range(60..140));
    for id in 0..ROWS {
        if id % 20 == 0 {
            pass_log_time(job.job(), START + 50 * id);
        }
        job.job().set_log_time(START + 50 * id + 1);
        rows.push(Row { id, k: rng.random_range(0..6), v: rng.random_range(0..20) });
        send(job.job(), rows[id as usize]);
        job.run(rng.random_range(0..150));
        if id == start - 20 {
            job.drained().run();
            cuts[0] = id;
        } else if id == start {
            let losses = job.job().replace_with(SQL, &new).unwrap().losses;
            let is_free = |it: &String| it.contains("versions of a table");
            assert!(queries[0].body != queries[1].body || losses.iter().all(is_free), "{losses:?}");
        } else if id > start && !job.job().is_rescaling() {
            cuts[1] = cuts[1].min(id + 1);
        }
    }
    let job = job.drained();
    job.run();
    // These rows close all windows, and no filter stops them.
    (0..PARTITIONS).for_each(|k| send(job, Row { id: 6_001, k: 900 + k, v: 0 }));
    for second in 100..106 {
        pass_log_time(job, START + 1_000 * second);
        job.run();
    }
    assert_eq!(job.take_records("job-rejects").len(), 0);
    let streams = BTreeSet::from_iter(queries.iter().map(|it| it.body.stream()));
    let written = streams.into_iter().flat_map(|it| contents(job.take_records(it)));
    (rows, cuts, written.map(|it| serde_json::from_str(&it).unwrap()).collect())
}

fn check(seed: u64, mut rng: SmallRng, [old, new]: [Body; 2]) {
    let queries = [old, new].map(|body| Query::random(&mut rng, body));
    println!("seed {seed}: {queries:?}");
    let (rows, [first, last], results) = run(seed, &mut rng, &queries);
    for partition in 0..PARTITIONS {
        let mut written = [BTreeSet::new(), BTreeSet::new()];
        for row in &results {
            let [k, x, y, job] = ["k", "x", "y", "job"].map(|it| row[it].as_i64().unwrap());
            if k % PARTITIONS == partition && k < 900 {
                assert!(written[job as usize].insert([k, x, y]), "{row} was written twice");
            }
        }
        let rows = Vec::from_iter(rows.iter().copied().filter(|it| it.k % PARTITIONS == partition));
        let parts = |cut| rows.split_at(rows.partition_point(|it| it.id < cut)).into();
        let has_cut = (first..=last).any(|cut| agrees(&queries, parts(cut), &written));
        assert!(has_cut, "no cut of partition {partition} in {first}..={last} gives {written:?}");
    }
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("REPLACEMENT_SEEDS").map_or(60, |it| it.parse().unwrap())
}

#[test]
fn outputs_are_the_old_querys_up_to_one_cut_and_the_new_ones_after_it() {
    for seed in seeds() {
        let mut rng = SmallRng::seed_from_u64(seed);
        let old = Body::random(&mut rng);
        let new = if seed % 2 == 0 { old } else { Body::random(&mut rng) };
        check(seed, rng, [old, new]);
    }
}

/// It has an operator of its own, with other state.
#[test]
fn so_are_they_if_either_query_keeps_only_the_best_row() {
    for seed in seeds().step_by(4) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (best, other) = (Body::Best(1), Body::random(&mut rng));
        check(seed, rng.clone(), [best, best]);
        check(seed, rng, if seed % 8 == 0 { [best, other] } else { [other, best] });
    }
}
