//! Jobs whose plans are of the first version.

use serde_json::json;
use tagline_sql::{Action, PLAN_PARAM, SQL, Session};
use tagline_stream::Rehearsal;

use crate::harness::{contents, spec};

#[test]
fn an_old_job_computes_what_it_may_retract_as_it_always_has() {
    let sql = |key| {
        format!(
            "CREATE TABLE t (k INT {key}, p DECIMAL(38, 18)); CREATE TABLE r (k INT PRIMARY KEY, n DECIMAL(9, 2));
             INSERT INTO r SELECT 1, SUM(p * p) FROM t"
        )
    };
    for (version, sum) in [("2.", "404.00"), ("1.", "4.00")] {
        let mut spec = spec(&sql("PRIMARY KEY"));
        spec.params.get_mut(PLAN_PARAM).unwrap().replace_range(..2, version);
        let mut job = Rehearsal::with(SQL, &spec).unwrap();
        for p in [2, 20] {
            job.send("t", "", &json!({"k": p, "p": p}));
        }
        assert_eq!(contents(job.take_records("r")), [format!(r#"{{"k":1,"n":{sum}}}"#)]);
    }
    for (key, format) in [("", None), ("PRIMARY KEY", Some(21))] {
        let actions = Session::default().prepare(&sql(key)).unwrap();
        assert!(matches!(&actions[..], [Action::Insert(it)] if it.plan_for(20).err() == format));
    }
}

/// The plans in the file are those that the last release of format 20 stored for these queries.
#[test]
fn an_old_job_is_resumed_by_its_statement_and_writes_what_it_did() {
    for line in include_str!("first-version-plans.txt").lines() {
        let [sql, plan, row] = Vec::from_iter(line.split('\t'))[..] else { panic!("{line}") };
        let mut old = spec(sql);
        assert_ne!(old.params.insert(PLAN_PARAM.into(), plan.into()).unwrap(), plan, "{sql}");
        for (sql, is_same) in [(sql, true), (&sql.replace("f DOUBLE", "f DOUBLE NOT NULL"), false)]
        {
            let actions = Session::default().prepare(sql).unwrap();
            assert!(
                matches!(&actions[..], [Action::Insert(it)] if it.has_plan_of(&old.params) == is_same),
                "{sql}"
            );
        }
        let release = SQL.release(&old.params).unwrap();
        assert_eq!(release.fixed[PLAN_PARAM], plan);
        let mut accumulators = release.shape.iter().filter(|it| it.0.ends_with("accumulators[]"));
        let variants = "one of Empty | Count | Exact | Float | Extreme | Distinct";
        assert_eq!(
            accumulators.any(|it| it.1 == variants),
            sql.contains("AVG") || sql.contains("SUM")
        );
        let mut job = Rehearsal::with(SQL, &old).unwrap();
        job.send("t", "", &json!({"s": "ñ 1", "d": "2027-01-03", "f": 1e7, "n": 3}));
        assert_eq!(contents(job.take_records("r")).concat(), row, "{sql}");
    }
}

#[test]
fn an_old_job_takes_the_deletions_that_it_took_before() {
    for (ty, id, key, left) in [
        ("BIGINT", "123", "\0\0\0\0\u{1}123", 0),
        ("BIGINT", "123", "\0\0\0\0\u{0}123", 1),
        ("STRING", "\"a\"", "\"a\"", 0),
    ] {
        let mut spec = spec(&format!(
            "CREATE TABLE t (k {ty} PRIMARY KEY); CREATE TABLE r (k {ty} PRIMARY KEY); INSERT INTO r SELECT k FROM t"
        ));
        spec.params.get_mut(PLAN_PARAM).unwrap().replace_range(..2, "1.");
        let mut job = Rehearsal::with(SQL, &spec).unwrap();
        job.send("t", key, &json!({"k": id}));
        job.send_batch("t", 0, [(Some(key.as_bytes()), None)]);
        assert_eq!(contents(job.take_records("r")).len(), left, "{key:?}");
    }
}

#[test]
fn a_new_job_is_not_resumed_with_another_key_format() {
    let sql = |read: &str, written: &str| {
        format!(
            "CREATE TABLE t (k STRING PRIMARY KEY) {read}; CREATE TABLE r (k STRING PRIMARY KEY) {written}; INSERT INTO r SELECT k FROM t"
        )
    };
    let (job, option) = (spec(&sql("", "")), "WITH ('key.format' = 'json')");
    for changed in [sql(option, ""), sql("", option)] {
        let actions = Session::default().prepare(&changed).unwrap();
        assert!(matches!(&actions[..], [Action::Insert(it)] if !it.has_plan_of(&job.params)));
    }
}

#[test]
fn an_old_job_rounds_its_keys_as_it_always_has() {
    for query in [
        "SELECT ROUND(f, 2), ROUND(f, 2) FROM t",
        "SELECT ROUND(f, 2), SUM(ROUND(f, 2)) FROM t GROUP BY ROUND(f, 2)",
        "SELECT cents, SUM(ROUND(f, 2)) FROM t GROUP BY cents",
    ] {
        let mut spec = spec(&format!(
            "CREATE TABLE t (f DOUBLE, cents AS ROUND(f, 2)); CREATE TABLE r (k DOUBLE PRIMARY KEY, v DOUBLE); INSERT INTO r {query}"
        ));
        spec.params.get_mut(PLAN_PARAM).unwrap().replace_range(..2, "1.");
        let mut job = Rehearsal::with(SQL, &spec).unwrap();
        job.send("t", "", &json!({"f": 0.285}));
        assert_eq!(contents(job.take_records("r")), [r#"{"k":0.28,"v":0.29}"#], "{query}");
    }
}

#[test]
fn an_old_job_makes_the_keys_that_it_did_of_connects_dates() {
    for (version, day) in [("1.", "20822"), ("2.", "2027-01-04")] {
        let mut spec = spec(
            "CREATE TABLE t (k STRING); CREATE TABLE r (k STRING PRIMARY KEY, n BIGINT); INSERT INTO r SELECT k, COUNT(*) FROM t GROUP BY k",
        );
        spec.params.get_mut(PLAN_PARAM).unwrap().replace_range(..2, version);
        let mut job = Rehearsal::with(SQL, &spec).unwrap();
        let field = json!({"field": "k", "type": "int32", "name": "io.debezium.time.Date"});
        job.send("t", "", &json!({"schema": {"fields": [field]}, "payload": {"k": 20822}}));
        let rows = contents(job.take_records("r")).concat();
        assert!(rows.contains(day), "{rows}");
    }
}
