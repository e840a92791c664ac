//! A task starts only if the job that it builds of a stored plan has the shape that the job started with.

use tagline_sql::{Action, PLAN_PARAM, SQL, Session};

const TABLES: &str = "CREATE TABLE t (k INT, v INT, xs ARRAY<INT>, ts AS PROCTIME());
    CREATE TABLE keyed (k INT PRIMARY KEY, v INT, xs ARRAY<INT>); CREATE TABLE names (k INT PRIMARY KEY, n INT);
    CREATE TABLE appended (k INT, v BIGINT); CREATE TABLE upserted (k INT PRIMARY KEY, v BIGINT);
    CREATE TABLE pairs (k INT, v BIGINT, PRIMARY KEY (k, v));
    CREATE VIEW firsts AS SELECT k, v, xs, ts FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k, v ORDER BY ts) r FROM t) WHERE r = 1;
    CREATE VIEW named AS SELECT t.* FROM t JOIN names FOR SYSTEM_TIME AS OF t.ts AS n ON n.k = t.k;
    CREATE VIEW summed AS SELECT k, xs, ts, SUM(v) OVER (PARTITION BY k ORDER BY ts) AS v FROM t;
    CREATE VIEW united AS SELECT * FROM named UNION ALL SELECT * FROM firsts;";

/// A digest of the shape of a query's job, if its plan is of the third version.
fn digest(settings: &str, insert: &str) -> u64 {
    let actions = Session::default().prepare(&format!("{settings} {TABLES} INSERT INTO {insert}"));
    let Some(Action::Insert(insert)) = actions.unwrap().pop() else { panic!("it is an INSERT") };
    let mut params = insert.spec.params;
    params.get_mut(PLAN_PARAM).unwrap().replace_range(..1, "3");
    let release = SQL.release(&params).unwrap();
    let text = format!("{:?}", (release.shape, release.first_outputs));
    text.bytes().fold(0, |hash: u64, byte| hash.wrapping_mul(1_000_003) ^ u64::from(byte))
}

/// Each line of the file has the digests that format 22 gave a query without expiry and with it, and then the query.
#[test]
fn a_plan_of_the_third_version_keeps_its_jobs_shape() {
    let lines = include_str!("third-version-shapes.txt").lines();
    let changed = lines.filter_map(|line| {
        let (_, insert) = line.split_once('\t').unwrap();
        // A query that counts changes would be refused with expiry.
        let expiry =
            if insert.contains("COUNT") { "" } else { "SET 'table.exec.state.ttl' = '1h';" };
        let now = format!("{:016x} {:016x}\t{insert}", digest("", insert), digest(expiry, insert));
        (now != line).then_some(now)
    });
    let changed = Vec::from_iter(changed);
    assert!(changed.is_empty(), "these have changed:\n{}\n", changed.join("\n"));
}
