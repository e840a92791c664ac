//! Jobs of release 0.5.0 whose state depends on its faults, against new jobs that get the same input.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tagline_sql::{CONVERT_PARAM, FormerResults, PLAN_PARAM, SQL};
use tagline_stream::{Rehearsal, Scheduler};

use crate::harness::{contents, cramped, job};
use crate::stored_plans::old_spec;

/// Release 0.5.0 found no number in a text that ends in a line feed.
fn number_in(text: &str) -> String {
    format!(r"CAST(REGEXP_EXTRACT({text}, '(\d+)$', 1) AS INT)")
}

/// `a` and `b` have primary keys, and `log` has none. In a query, `#(s)` stands for [`number_in`].
fn statements(query: &str, key: &str) -> String {
    let columns = "id INT, k INT, s STRING, w DECIMAL(38, 36)";
    let mut sql = format!(
        "CREATE TABLE a ({columns}, c AS #(s), PRIMARY KEY (id)); CREATE TABLE b ({columns}, PRIMARY KEY (id));
         CREATE TABLE log ({columns}); SET 'tasks' = '10';
         CREATE TABLE r (x INT, y INT, z INT, PRIMARY KEY ({key})); INSERT INTO r {query}"
    );
    while let Some((before, rest)) = sql.split_once("#(") {
        let (text, after) = rest.split_once(')').unwrap();
        sql = format!("{before}{}{after}", number_in(text));
    }
    sql
}

fn old_job(sql: &str) -> Rehearsal {
    Rehearsal::in_format(21, &[], SQL, &old_spec(sql, "2.")).unwrap()
}

fn send(job: &mut Rehearsal, stream: &str, (id, row): (i32, &Option<String>)) {
    let key = id.to_string();
    job.send_batch(stream, 0, [(Some(key.as_bytes()), row.as_deref().map(str::as_bytes))]);
}

/// Finishes the upgrade amid input, crashes and rescales. With seed 0, it does so only after the input.
fn check(query: &str, key: &str) {
    let sql = statements(query, key);
    let plan = &old_spec(&sql, "2.").params[PLAN_PARAM];
    assert_ne!(FormerResults::of(plan, false), Some(FormerResults::UntilAsked));
    let is_read = |it: &&str| query.split([' ', ')']).any(|word| word == *it);
    let streams = Vec::from_iter(["a", "b", "log"].into_iter().filter(is_read));
    let seeds = std::env::var("CONVERSION_SEEDS").map_or(6, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let (mut rng, mut new) = (SmallRng::seed_from_u64(seed), job(&sql));
        let old = if seed % 2 == 0 { old_job(&sql) } else { cramped(old_job(&sql)) };
        let mut old = Scheduler::new(old, seed, 20);
        // Either a join's key takes many steps, or a task's keys take many turns.
        let (keys, ids, records) = [(3, 150, 400), (300, 900, 1200)][seed as usize / 2 % 2];
        let finish = if seed == 0 { usize::MAX } else { records - rng.random_range(10..200) };
        for at in 0..records {
            let stream = streams[rng.random_range(0..streams.len())];
            let id = if stream == "log" { at as i32 } else { rng.random_range(0..ids) };
            let s = format!("{}{}", rng.random_range(0..9), ["", "\n"][rng.random_range(0..2)]);
            let k = Some(rng.random_range(0..keys)).filter(|&it| it > 0);
            let row =
                json!({"id": id, "k": k, "s": s, "w": (["1.5", "99.5"][rng.random_range(0..2)])});
            let row = (stream == "log" || rng.random_ratio(5, 6)).then(|| row.to_string());
            send(&mut new, stream, (id, &row));
            send(old.job(), stream, (id, &row));
            old.run(rng.random_range(0..if at < finish { 12 } else { 40 }));
            if at == finish {
                old.job().raise_format();
            } else if at == finish.saturating_add(3) && seed % 3 == 0 {
                // A worker may be late to hear of it.
                old.drained().restart_with_format(21);
            } else if at == finish.saturating_add(9) {
                old.job().raise_format();
            } else if at > finish && seed % 3 > 0 && rng.random_ratio(1, 12) {
                _ = old.job().rescale(rng.random_range(7..16));
            }
        }
        let (expected, old) = (contents(new.take_records("r")), old.drained());
        let mut records = old.take_records("r");
        if seed == 0 {
            assert_ne!(contents(records.clone()), expected, "it was converted too early");
            old.raise_format();
            records.extend(old.take_records("r"));
        }
        assert_eq!(contents(records), expected, "seed {seed}");
    }
}

#[test]
fn a_tables_rows_are_counted_again_under_their_corrected_keys_and_values() {
    check(
        "SELECT COALESCE(#(s), -1), COUNT(*), SUM(CEIL(w)) FROM b GROUP BY COALESCE(#(s), -1)",
        "x",
    );
}

#[test]
fn a_tables_computed_columns_are_corrected() {
    check(
        "SELECT COALESCE(c, -1), MAX(id), COUNT(DISTINCT c + k) FROM a GROUP BY COALESCE(c, -1)",
        "x",
    );
}

#[test]
fn the_rows_of_groups_are_converted() {
    check(
        "SELECT COALESCE(#(m), -1), SUM(n), 0 FROM (SELECT MAX(s) m, COUNT(*) n FROM b GROUP BY id % 40) GROUP BY COALESCE(#(m), -1)",
        "x",
    );
}

#[test]
fn the_first_rows_of_a_top_n_are_converted() {
    for (table, limit) in [("log", 1), ("log", 40), ("b", 3)] {
        let ranked =
            format!("SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY id DESC) n FROM {table}");
        check(
            &format!(
                "SELECT n, SUM(#(s)), SUM(CEIL(w)) FROM ({ranked}) WHERE n <= {limit} GROUP BY n"
            ),
            "x",
        );
    }
}

#[test]
fn the_pairs_of_a_join_are_converted_with_the_rows_that_have_no_partner() {
    for join in ["JOIN", "LEFT JOIN", "FULL JOIN"] {
        let pairs = format!("a {join} b ON a.k = b.k AND #(a.s || b.s) % 7 = a.id % 9");
        check(
            &format!(
                "SELECT COALESCE(#(a.s), -1), COUNT(*), SUM(#(b.s)) FROM {pairs} GROUP BY COALESCE(#(a.s), -1)"
            ),
            "x",
        );
    }
}

#[test]
fn rows_move_to_their_corrected_keys_in_a_join() {
    check(
        "SELECT COALESCE(a.id, -1), COALESCE(b.id, -1), #(a.s) FROM a FULL JOIN b ON #(a.s) = b.id",
        "x, y",
    );
    check(
        "SELECT log.id, b.id, #(log.s) FROM log JOIN b ON log.id % 9 = #(b.s) AND b.id < 20",
        "x, y",
    );
}

#[test]
fn rows_are_converted_through_a_union_and_two_outer_joins() {
    let both = "(SELECT id, k, s FROM a UNION ALL SELECT id + 500, k, s FROM b) u";
    let counts = |name| format!("LEFT JOIN (SELECT k FROM b GROUP BY k) {name} ON u.k = {name}.k");
    check(
        &format!(
            "SELECT u.id % 5, SUM(#(u.s)), COUNT(q.k) FROM {both} {} {} GROUP BY u.id % 5",
            counts("p"),
            counts("q")
        ),
        "x",
    );
}

#[test]
fn a_table_that_is_upserted_by_another_key_keeps_the_order_of_the_log() {
    check("SELECT COALESCE(#(s), -1), id, CEIL(w) FROM b", "x");
}

#[test]
fn an_upsert_that_an_earlier_release_got_wrong_is_written_again() {
    check(
        "SELECT id % 7, id % 4, SUM(CEIL(w)) + #(m) FROM (SELECT id, MAX(w) w, MAX(s) m FROM b GROUP BY id) GROUP BY id % 7, id % 4, m HAVING m = '1\n'",
        "x, y",
    );
    let groups =
        "SELECT id % 7 p, id % 4 q, MAX(s) m, SUM(CEIL(w)) n FROM b GROUP BY id % 7, id % 4";
    check(&format!("SELECT p, q, n + #(m) FROM ({groups})"), "y, x");
    let ranked = "SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY id) n FROM b WHERE CEIL(w) > 0 AND k > 0";
    check(&format!("SELECT k, n, #(s) FROM ({ranked}) WHERE n <= 5"), "x, y");
}

#[test]
fn a_conversion_writes_and_rejects_nothing_for_a_row_that_stays_as_it_is() {
    let mut job = old_job(&statements("SELECT id, 10 / #(s), 0 FROM b", "x"));
    for (id, s) in [(1, "0"), (2, "5"), (3, "2\n"), (4, "0\n")] {
        job.send("b", &id.to_string(), &json!({"id": id, "s": s}));
    }
    assert_eq!([job.take_records("r").len(), job.take_records("r-rejects").len()], [3, 1]);
    job.raise_format();
    job.run();
    job.crash();
    let records = job.take_records("r");
    assert_eq!([records.len(), job.take_records("r-rejects").len()], [2, 1]);
    assert_eq!(contents(records), [r#"{"x":3,"y":5,"z":0}"#]);
}

#[test]
fn a_job_that_has_made_keys_of_rows_which_it_did_not_keep_is_converted_only_when_asked() {
    let counts = |from| {
        format!("SELECT COALESCE(#(s), -1), COUNT(*), 0 FROM {from} GROUP BY COALESCE(#(s), -1)")
    };
    for from in [
        "log",
        "(SELECT s FROM log UNION ALL SELECT s FROM b)",
        "(SELECT log.s FROM log LEFT JOIN b ON log.k = b.k)",
    ] {
        let sql = statements(&counts(from), "x");
        let plan = &old_spec(&sql, "2.").params[PLAN_PARAM];
        assert_eq!(
            [false, true].map(|it| FormerResults::of(plan, it)),
            [Some(FormerResults::UntilAsked), None]
        );
        let mut job = old_job(&sql);
        job.raise_format();
        job.send("log", "", &json!({"s": "7\n"}));
        job.run();
        job.upgrade_with(SQL, &[(CONVERT_PARAM, "true")]).unwrap();
        job.send("log", "", &json!({"s": "7\n"}));
        assert_eq!(
            contents(job.take_records("r")),
            [r#"{"x":-1,"y":1,"z":0}"#, r#"{"x":7,"y":1,"z":0}"#]
        );
    }
}
