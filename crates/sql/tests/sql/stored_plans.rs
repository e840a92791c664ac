//! Jobs whose plans are of earlier versions.

use serde_json::json;
use tagline_sql::{Action, FormerResults, PLAN_PARAM, QUERY_PARAM, SQL, Session};
use tagline_stream::{JobSpec, Rehearsal};

use crate::harness::{contents, spec};

fn keeps_former_results(plan: &str) -> bool {
    FormerResults::of(plan, false).is_some()
}

/// The job of release 0.5.0 for a query, with its plan marked as one of this version. Each line of the file has a query
/// with its spaces squeezed, and that plan.
pub fn old_spec(sql: &str, version: &str) -> JobSpec {
    let query = Vec::from_iter(sql.split_whitespace()).join(" ");
    let mut lines = include_str!("former-plans.txt").lines().filter_map(|it| it.split_once('\t'));
    let (_, plan) = lines.find(|it| it.0 == query).expect("the file has its plan");
    with_plan(sql, &format!("{version}{}", &plan[2..]))
}

/// The job that has this statement's text and settings, and this plan.
fn with_plan(sql: &str, plan: &str) -> JobSpec {
    let text = sql[sql.find("INSERT").expect("it is an INSERT")..].to_owned();
    let params = [(PLAN_PARAM.into(), plan.into()), (QUERY_PARAM.into(), text)].into();
    let tasks =
        sql.split_once("SET 'tasks' = '").and_then(|it| it.1.split_once('\'')?.0.parse().ok());
    JobSpec { params, tasks, partitions: Some(1), name: Some("r".into()), ..JobSpec::default() }
}

fn resumes(mut session: Session, sql: &str, job: &JobSpec) -> bool {
    session
        .prepare(sql)
        .is_ok_and(|it| matches!(&it[..], [Action::Insert(it)] if it.has_plan_of(&job.params)))
}

/// Each line of the file has a query, the plan that release 0.5.0 stored for it, what becomes of that, and its value now.
#[test]
fn a_job_of_format_21_is_resumed_and_corrected_unless_its_state_depends_on_a_fault() {
    for line in include_str!("second-version-plans.txt").lines() {
        let [sql, plan, fate, value] = Vec::from_iter(line.split('\t'))[..] else {
            panic!("{line}")
        };
        let old = with_plan(sql, plan);
        assert_eq!(resumes(Session::default(), sql, &old), fate != "refused", "{sql}");
        assert!(!resumes(Session::default(), &sql.replace("a DECIMAL(12", "a DECIMAL(13"), &old));
        assert_eq!(keeps_former_results(plan), fate == "kept", "{sql}");

        let mut job = Rehearsal::in_format(21, &[], SQL, &old).unwrap();
        let w = format!("5{:037}", 0);
        let row = json!({"k": 1, "s": "2027-1-3\n", "a": 250, "w": w, "d": "2027-01-03", "ms": 1_798_761_600});
        job.send("t", "", &row);
        let values = job.take::<serde_json::Value>("r");
        assert_eq!(values.last().map_or("", |it| it["v"].as_str().unwrap()), value, "{sql}");
    }
}

#[test]
fn an_old_job_is_known_by_its_text_only_if_that_says_all_that_it_does() {
    let line = include_str!("second-version-plans.txt").lines().next().unwrap();
    let [sql, plan, ..] = Vec::from_iter(line.split('\t'))[..] else { panic!("{line}") };
    let resumes =
        |sql: &str, stored: &str| resumes(Session::default(), sql, &with_plan(stored, plan));
    assert!(resumes(sql, sql));
    assert!(!resumes(&sql.replace("0.30", "0.31"), sql));
    let over_view = sql
        .replace("FROM t", "FROM few")
        .replace("INSERT", "CREATE VIEW few AS SELECT * FROM t WHERE k > 5; INSERT");
    assert!(!resumes(&over_view, &over_view));
}

#[test]
fn an_old_jobs_upserts_are_corrected_whatever_they_replace() {
    let sql = "CREATE TABLE t (f DOUBLE); CREATE TABLE r (k INT PRIMARY KEY, v DOUBLE);
               INSERT INTO r SELECT k, ROUND(SUM(f), 2) FROM (SELECT f, CAST(f AS INT) k FROM t) GROUP BY k";
    let mut job = Rehearsal::with(SQL, &old_spec(sql, "1.")).unwrap();
    job.send("t", "", &json!({"f": 0.285}));
    assert_eq!(contents(job.take_records("r")), [r#"{"k":0,"v":0.29}"#]);
}

#[test]
fn an_old_job_computes_what_it_may_retract_as_it_always_has_until_the_upgrade_is_finished() {
    let sql = |key| {
        format!(
            "CREATE TABLE t (k INT {key}, p DECIMAL(38, 18)); CREATE TABLE r (k INT PRIMARY KEY, n DECIMAL(9, 2));
             INSERT INTO r SELECT 1, SUM(p * p) FROM t"
        )
    };
    for (version, sum) in [("2.", "404.00"), ("1.", "4.00")] {
        let spec = old_spec(&sql("PRIMARY KEY"), version);
        let mut job = Rehearsal::in_format(21, &[], SQL, &spec).unwrap();
        for p in [2, 20] {
            job.send("t", "", &json!({"k": p, "p": p}));
        }
        let mut records = job.take_records("r");
        assert_eq!(contents(records.clone()), [format!(r#"{{"k":1,"n":{sum}}}"#)]);
        job.raise_format();
        records.extend(job.take_records("r"));
        assert_eq!(contents(records), [r#"{"k":1,"n":404.00}"#]);
    }
}

/// The plans in the file are those that the last release of format 20 stored for these queries.
#[test]
fn an_old_job_is_resumed_by_its_statement_and_writes_corrected_texts() {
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
fn a_new_job_is_not_resumed_with_another_format() {
    let sql = |read: &str, written: &str| {
        format!(
            "CREATE TABLE t (k STRING PRIMARY KEY) {read}; CREATE TABLE r (k STRING PRIMARY KEY) {written}; INSERT INTO r SELECT k FROM t"
        )
    };
    let (job, option) = (spec(&sql("", "")), "WITH ('key.format' = 'json')");
    for changed in [sql(option, ""), sql("", option), sql("", "WITH ('format' = 'protobuf')")] {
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

#[test]
fn an_old_jobs_retractions_depend_on_ceil_only_if_its_operand_has_38_digits() {
    for (digits, is_kept) in [(38, true), (37, false)] {
        let sql = format!(
            "CREATE TABLE t (k INT PRIMARY KEY, p DECIMAL({digits}, 36)); CREATE TABLE r (k INT PRIMARY KEY, n DECIMAL(9, 0));
             INSERT INTO r SELECT 1, SUM(CEIL(p)) FROM t"
        );
        assert_eq!(keeps_former_results(&old_spec(&sql, "2.").params[PLAN_PARAM]), is_kept);
    }
}

#[test]
fn an_old_filter_keeps_the_meaning_of_a_pattern_that_was_written_for_rusts_syntax() {
    for (pattern, passed) in [("(?i)münchen", 1), (r"^\p{Alpha}+$", 3)] {
        let sql = format!(
            "CREATE TABLE t (s STRING); CREATE TABLE r (s STRING); INSERT INTO r SELECT s FROM t WHERE REGEXP(s, '{pattern}')"
        );
        let mut job = Rehearsal::with(SQL, &old_spec(&sql, "2.")).unwrap();
        ["MÜNCHEN", "Zürich", "Oslo"].iter().for_each(|s| job.send("t", "", &json!({"s": s})));
        assert_eq!(job.take_records("r").len(), passed, "{pattern}");
    }
}
