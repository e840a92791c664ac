//! Each field of a generated query's stored plan is changed in turn, and the job is replaced by the result. That must be
//! refused, name a loss, or write just what the changed plan would have written had it run from the start.
//!
//! A field is changed through its bytes, so one that a plan gains later is covered without a word here. Conditions are left
//! alone, since those may change although state is kept. [`crate::mutated_replacements`] covers them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::panic::catch_unwind;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use tagline_sql::{PLAN_PARAM, plan_fields};
use tagline_stream::JobSpec;

use crate::harness::{refusal, spec};
use crate::mutated_replacements::{APPENDED, KEYED, Template, replace, run_alone};

/// The path of the first field in which two plans differ, and its two values.
fn difference(old: &Value, new: &Value) -> Option<String> {
    let within = |name: &dyn Display, old, new| Some(format!("/{name}{}", difference(old, new)?));
    match (old, new) {
        (Value::Array(old), Value::Array(new)) if old.len() == new.len() => {
            old.iter().zip(new).enumerate().find_map(|(at, (old, new))| within(&at, old, new))
        }
        (Value::Object(old), Value::Object(new)) if old.keys().eq(new.keys()) => {
            old.iter().find_map(|(name, old)| within(name, old, &new[name]))
        }
        _ => (old != new).then(|| format!(" from {old} to {new}")),
    }
}

/// Whether a table has two columns of one name, which no statement can declare.
fn repeats_a_name(fields: &Value) -> bool {
    match fields {
        Value::Object(parts) => {
            let columns = parts.get("columns").and_then(Value::as_array).into_iter().flatten();
            let mut names = BTreeSet::new();
            columns.filter_map(|it| it[0]["name"].as_str()).any(|it| !names.insert(it))
                || parts.values().any(repeats_a_name)
        }
        Value::Array(parts) => parts.iter().any(repeats_a_name),
        _ => false,
    }
}

/// The job with each plan that differs from its own by a small step in one byte, and that change in words.
/// A signed number takes a step of two to keep its sign. A name gets only one other spelling.
fn mutants(job: &JobSpec) -> impl Iterator<Item = (JobSpec, String)> {
    let (version, text) = job.params[PLAN_PARAM].split_at(2);
    let bytes = URL_SAFE_NO_PAD.decode(text).unwrap();
    let (old, mut renamed) = (plan_fields(&job.params[PLAN_PARAM]).unwrap(), BTreeSet::new());
    let steps = (0..bytes.len()).flat_map(|at| [-1, 1, 2].map(|step| (at, step)));
    steps.filter_map(move |(at, step)| {
        let (mut mutant, mut bytes) = (job.clone(), bytes.clone());
        bytes[at] = bytes[at].checked_add_signed(step)?;
        let plan = format!("{version}{}", URL_SAFE_NO_PAD.encode(bytes));
        let change = difference(&old, &plan_fields(&plan).filter(|it| !repeats_a_name(it))?)?;
        let (path, _) = change.split_once(' ')?;
        let is_condition = path.contains("/Filter") || path.contains("/condition");
        // A node's width follows from its operator.
        let is_derived = path.ends_with("/width");
        let is_repeat = path.ends_with("/name") && !renamed.insert(path.to_owned());
        mutant.params.insert(PLAN_PARAM.into(), plan);
        (!(is_condition || is_derived || is_repeat)).then_some((mutant, change))
    })
}

/// Whether the plan is one that a query could have, as far as a run shows.
fn is_sound(job: &JobSpec) -> bool {
    catch_unwind(|| run_alone(job)).is_ok_and(|(rows, rejects)| rows.len() > 1 && rejects == 0)
}

/// Draws a query from each seed, by choosing among the template's alternatives.
fn check(output: &str, select: &str) {
    let template = Template::new("SELECT * FROM {a|b}", output, select);
    for seed in 0..std::env::var("PLAN_SEEDS").map_or(1, |it| it.parse().unwrap()) {
        let (mut rng, mut chosen) = (SmallRng::seed_from_u64(seed), BTreeMap::new());
        let sql = template
            .text(|name, _| *chosen.entry(name.to_owned()).or_insert_with(|| rng.random_bool(0.5)));
        assert_eq!(refusal(&sql), None);
        let (old, mut kept, mut dropped) = (spec(&sql), 0, 0);
        for (new, change) in mutants(&old).filter(|it| is_sound(&it.0)) {
            let change = format!("{change}, in {sql}");
            *(if replace(&old, &new, &change, false).is_none() {
                &mut kept
            } else {
                &mut dropped
            }) += 1;
        }
        println!("{kept} mutants kept all state, and {dropped} did not");
        assert!(kept > 10 && dropped > 10, "{kept} and {dropped}: {sql}");
    }
}

#[test]
fn groups() {
    check(KEYED, "{key:k|j}, {SUM|MAX}({|DISTINCT} {v|w} + 1) FROM s GROUP BY {key:k|j}");
}

#[test]
fn windows() {
    check(
        APPENDED,
        "{key:k|j}, {SUM|MIN}({v|w}) FROM {kind:TUMBLE|HOP}(TABLE s, DESCRIPTOR({time:ts|early}), {kind:|INTERVAL '5' SECOND,} INTERVAL '10' SECOND)
         GROUP BY {key:k|j}, window_start, window_end",
    );
}

#[test]
fn joins() {
    check(APPENDED, "x.id, y.id FROM a x JOIN b y ON x.{k|j} = y.{j|k} AND x.paid = y.paid");
}

#[test]
fn interval_joins() {
    check(
        APPENDED,
        "x.id, y.id FROM a x JOIN b y ON x.{k|j} = y.{j|k}
         AND x.{time:ts|early} BETWEEN y.{time:ts|early} - INTERVAL '{2|3}' SECOND AND y.{time:ts|early} + INTERVAL '1' SECOND",
    );
}

#[test]
fn running_sums() {
    check(
        APPENDED,
        "id, {SUM|MAX}({v|w}) OVER (PARTITION BY {k|j} ORDER BY {time:ts|early} ROWS {2|3} PRECEDING) FROM s",
    );
}

#[test]
fn top_rows() {
    check(
        KEYED,
        "id, {v|w} FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY {k|j} ORDER BY {v|w} {|DESC}, id) AS n FROM s) WHERE n <= {2|3}",
    );
}

#[test]
fn upserts() {
    check(KEYED, "{k|j}, id FROM s");
}
