//! Generated queries, against the rows that Flink's jobs gave for them.
//!
//! `tests/sql/flink/queries.py` has recorded those. `FLINK_QUERIES` may name another file that it has made.

use serde_json::Value as Json;
use tagline_sql::{Action, Session};

/// The final rows of a query. Records of one time are in one partition, so that they keep their order.
fn rows_of(sql: &str, records: &[Json]) -> Result<Vec<String>, String> {
    let mut actions = Session::default().prepare(sql).map_err(|it| it.to_string())?;
    let Some(Action::Select(select)) = actions.pop() else { panic!("it is a SELECT") };
    let mut run =
        select.start(&Vec::from_iter(select.streams().into_iter().map(|it| (it, 3)))).unwrap();
    let (mut changes, mut rows) = (Vec::new(), Vec::new());
    for record in records {
        let (ms, text) = (record["ms"].as_i64().unwrap(), record.to_string());
        for stream in select.streams() {
            run.feed(
                (stream, (ms / 900_000 % 3) as u32),
                1_900_000_000_000,
                [(None, Some(text.as_bytes()))],
            );
        }
        changes.extend(run.take_rows());
    }
    run.end();
    for change in changes.into_iter().chain(run.take_rows()) {
        let row = change.values.join("|");
        match change.is_retraction {
            true => _ = rows.remove(rows.iter().position(|it| *it == row).expect("it was given")),
            false => rows.push(row),
        }
    }
    run.take_rejects().pop().map_or(Ok(rows), Err)
}

fn with_sorted_parts(value: &str) -> String {
    let mut parts = Vec::from_iter(value.trim_matches(['[', ']', '{', '}']).split(", "));
    parts.sort();
    parts.join(", ")
}

#[test]
fn generated_queries_have_flinks_rows() {
    let text = std::env::var("FLINK_QUERIES").map(|path| std::fs::read_to_string(path).unwrap());
    let text = text.unwrap_or_else(|_| include_str!("flink-queries.txt").into());
    let mut lines = text.lines();
    let first: Vec<Json> = serde_json::from_str(lines.next().unwrap()).unwrap();
    let (tables, mut differing, mut count) = (first[0].as_str().unwrap(), Vec::new(), 0);
    for line in lines {
        let (mode, zone, query, mut theirs): (String, String, String, Vec<String>) =
            serde_json::from_str(line).unwrap();
        let settings = format!(
            "SET 'execution.runtime-mode' = '{mode}'; SET 'table.local-time-zone' = '{zone}'"
        );
        let mut ours = rows_of(&format!("{settings}; {tables}; {query}"), &first[1..])
            .unwrap_or_else(|it| vec![it]);
        // Flink has a map's entries in any order.
        if query.replace("attrs[", "").contains("attrs") && !query.contains("UNNEST") {
            for row in ours.iter_mut().chain(&mut theirs) {
                *row = Vec::from_iter(row.split('|').map(with_sorted_parts)).join("|");
            }
        }
        if mode != "batch" {
            ours.sort();
            theirs.sort();
        }
        let only = |one: &[String], other: &[String]| {
            Vec::from_iter(one.iter().filter(|it| !other.contains(it)).take(3).cloned())
        };
        if ours != theirs {
            differing.push(format!(
                "{query} in {zone}\n  here: {:?}\n  in Flink: {:?}",
                only(&ours, &theirs),
                only(&theirs, &ours)
            ));
        }
        count += 1;
    }
    assert!(
        differing.is_empty(),
        "{} of {count} differ:\n{}",
        differing.len(),
        differing.join("\n")
    );
    assert!(count > 100, "{count}");
}
