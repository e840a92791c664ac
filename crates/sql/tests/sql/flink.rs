//! Generated expressions, against the answers of Flink. Each agrees, is refused, or is a difference that docs/sql.md lists.
//!
//! `tests/sql/flink/generate.py` has recorded the answers. `FLINK_ANSWERS` may name another file that it has made.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use regex::Regex;
use serde_json::Value as Json;
use tagline_sql::{Action, Session};

use crate::harness::select_with_rejects;

/// What an engine gives for one row.
#[derive(Clone, Debug, PartialEq)]
enum Answer {
    Value(String),
    Null,
    Failure,
}

struct Sample {
    table: String,
    records: Vec<(&'static str, u32, String)>,
}

impl Sample {
    fn new(line: &[Json]) -> Self {
        let numbered = line[1..].iter().enumerate().map(|(number, row)| {
            let mut row = row.clone();
            row["id"] = number.into();
            ("t", 0, row.to_string())
        });
        let table = format!("CREATE TABLE t (id INT, {});", line[0].as_str().unwrap());
        Self { table, records: numbered.collect() }
    }

    /// The type, unless the expression is refused.
    fn type_of(&self, expr: &str) -> Option<String> {
        let sql = format!("{} CREATE VIEW v AS SELECT {expr} AS it FROM t; DESCRIBE v", self.table);
        let [Action::Print(column)] = &Session::default().prepare(&sql).ok()?[..] else { panic!() };
        Some(column["it ".len()..].into())
    }

    fn answers(&self, expr: &str) -> Vec<Answer> {
        let sql = format!("{} SELECT id, '=' || CAST({expr} AS STRING) FROM t", self.table);
        let mut answers = vec![Answer::Failure; self.records.len()];
        for row in select_with_rejects(&sql, &self.records).0 {
            let (number, value) = row.split_once('|').unwrap();
            answers[number.parse::<usize>().unwrap()] =
                value.strip_prefix('=').map_or(Answer::Null, |it| Answer::Value(it.into()));
        }
        answers
    }
}

#[test]
fn generated_expressions_have_flinks_types_and_values() {
    let text = std::env::var("FLINK_ANSWERS").map(|path| std::fs::read_to_string(path).unwrap());
    let text = text.unwrap_or_else(|_| include_str!("flink-answers.txt").into());
    let mut lines = text.lines().map(|it| serde_json::from_str::<Vec<Json>>(it).unwrap());
    let sample = Sample::new(&lines.next().unwrap());
    // Operands come before their expressions, which are not judged on the rows in which an operand differs or fails.
    let mut differing = Vec::<(String, BTreeSet<usize>)>::new();
    let (mut unlisted, mut refused, mut agreed, mut all) = (Vec::new(), 0, 0, 0);
    for line in lines {
        let (expr, their_type) = (line[0].as_str().unwrap(), line[1].as_str().unwrap());
        all += sample.records.len();
        let Some(our_type) = sample.type_of(expr) else {
            refused += 1;
            differing.push((format!("({expr})"), (0..sample.records.len()).collect()));
            continue;
        };
        let operands = differing.iter().filter(|it| expr.contains(&it.0));
        let mut rows = BTreeSet::from_iter(operands.flat_map(|it| it.1.clone()));
        let is_same_type = our_type == plain_type(their_type);
        let is_wider = our_type == "BIGINT" && their_type.ends_with("INT");
        if is_listed_type(expr, &our_type, their_type) && !is_same_type {
            rows.extend(0..sample.records.len());
        } else if !is_same_type && !is_wider && rows.len() < sample.records.len() {
            unlisted.push(format!("{expr} is {our_type}, and in Flink {their_type}"));
        }
        let mut failed = BTreeSet::new();
        for (row, (ours, theirs)) in sample.answers(expr).iter().zip(&line[2..]).enumerate() {
            let theirs = match theirs {
                Json::String(value) => Answer::Value(value.clone()),
                Json::Null => Answer::Null,
                _ => Answer::Failure,
            };
            let record = serde_json::from_str(&sample.records[row].2).unwrap();
            let case = Case { expr, their_type, record, ours, theirs };
            failed.extend((*ours == Answer::Failure).then_some(row));
            if *ours == case.theirs {
                agreed += 1;
            } else if rows.insert(row) && !case.is_listed() {
                unlisted.push(case.to_string());
            }
        }
        rows.extend((0..sample.records.len()).filter(|it| !is_same_type || failed.contains(it)));
        differing.extend((!rows.is_empty()).then(|| (format!("({expr})"), rows)));
    }
    println!("{agreed} of {all} values agree, and {refused} expressions are refused");
    assert!(unlisted.is_empty(), "{} differ:\n{}", unlisted.len(), unlisted.join("\n"));
    assert!(agreed > all * 9 / 10, "only {agreed} of {all} values agree");
}

fn plain_type(ty: &str) -> &str {
    match ty {
        _ if ty.contains("CHAR") => "STRING",
        "TIMESTAMP_LTZ(3)" => "TIMESTAMP(3)",
        _ => ty,
    }
}

/// Whether `text` has a match of `pattern`.
fn has(text: &str, pattern: &str) -> bool {
    thread_local!(static COMPILED: RefCell<BTreeMap<String, Regex>> = RefCell::default());
    COMPILED.with_borrow_mut(|all| {
        all.entry(pattern.into()).or_insert_with(|| Regex::new(pattern).unwrap()).is_match(text)
    })
}

/// Whether the two types differ as docs/sql.md says, so that the values cannot agree either.
fn is_listed_type(expr: &str, ours: &str, theirs: &str) -> bool {
    let is_choice = has(expr, "^(CASE|COALESCE|IF|GREATEST|LEAST)");
    match (ours, theirs) {
        ("TIMESTAMP(3)", "DATE") => is_choice || has(expr, "' (HOUR|MINUTE|SECOND)$"),
        ("TIMESTAMP(3)" | "DATE", "TIMESTAMP(6)") => expr.starts_with("TIMESTAMPADD"),
        (_, "TINYINT" | "SMALLINT" | "INT" | "BIGINT") => {
            ours.starts_with("DECIMAL") && has(expr, "%|^MOD")
        }
        _ if !is_choice && has(expr, "%|^MOD") => {
            has(ours, r"^DECIMAL\(\d+, 0") && theirs.ends_with(", 0)")
        }
        _ => {
            is_choice
                && has(ours, r"^DECIMAL\(38, [1-6]\)")
                && has(theirs, r"^DECIMAL\(38, [0-5]\)")
        }
    }
}

struct Case<'a> {
    expr: &'a str,
    their_type: &'a str,
    record: Json,
    ours: &'a Answer,
    theirs: Answer,
}

impl Case<'_> {
    /// Whether docs/sql.md lists the difference, or names it as a fault of Flink's.
    fn is_listed(&self) -> bool {
        use Answer::{Failure, Null, Value};
        let is = |pattern| has(self.expr, pattern);
        let operands = Vec::from_iter(self.operands().filter_map(|it| it.1.as_str())).join("|");
        let reads = |pattern| has(&operands, pattern);
        let number = |text: &str| text.parse::<f64>().unwrap_or(f64::NAN);
        let is_integer = self.their_type.ends_with("INT");
        let is_by_value = match (self.ours, &self.theirs) {
            // Flink's integers wrap round.
            (Value(ours), Value(_))
                if is_integer && ours.parse::<i64>().is_ok_and(|it| !self.fits(it)) =>
            {
                true
            }
            (Failure, Value(_)) if is_integer && reads(r"\d{10}") => true,
            (Failure | Null, Value(_)) if is_integer => {
                is("^(TRY_)?CAST") && !is("^(TRY_)?CAST.numeral")
            }
            // Its decimals are null if they do not fit, and its doubles may be infinite.
            (Failure, Null) if self.their_type.starts_with("DECIMAL") => true,
            (Failure, Value(theirs)) if theirs.is_empty() => self.their_type.starts_with("DECIMAL"),
            (Value(_), Failure) if is("%|^MOD") => reads(r"\d{36}"),
            (Failure | Null, Value(theirs)) if self.their_type == "DOUBLE" => {
                !number(theirs).is_finite()
            }
            (Value(ours), Value(theirs))
                if self.their_type == "DOUBLE" || is(r"^CAST\(.* AS STRING\)$") =>
            {
                (number(ours) - number(theirs)).abs() <= number(theirs).abs() * 4.0 * f64::EPSILON
            }
            (Value(ours), Value(theirs)) if is(r"^TO_TIMESTAMP_LTZ.*0\)$") => {
                theirs.ends_with(".000") && !ours.ends_with(".000")
            }
            // Its years go round after 9999.
            (Failure, Value(theirs)) => theirs.starts_with("0000-"),
            (Null, Failure) => is("^(GREATEST|LEAST)"),
            _ => false,
        };
        let takes_text = is(r"^((TRY_)?CAST|TO_TIMESTAMP)\((written|numeral)");
        is_by_value
            || takes_text
                && reads(r"\n|^(1d|1e3|t|2027(-01|0103)?)$|^ .*-|T|\+02|02-30| 24:|:60| 09:05$")
            || is(
                "^(EXTRACT|YEAR|QUARTER|MONTH|WEEK|DAYOF|HOUR|MINUTE|SECOND|CAST|FLOOR|CEIL|DATE_FORMAT)",
            ) && (reads("(0001|1582|1969)-") || is(r"\(\(|FROM \(") && reads("1970-|(^|\\|)-"))
            || is(r"^(EXTRACT\()?(HOUR|MINUTE|SECOND)( FROM |\()(d|DATE|\()")
            || is("^CEIL.* TO ") && self.their_type == "DATE"
            || is("^(REPLACE|SPLIT_INDEX)") && (is(r"''|, \(") || reads(r"(^|\|)(\||$)"))
            || is("^JSON_VALUE") && reads(r"\d[eE]|-0\.0|\} x")
            || is(r"^TRIM\(BOTH") && reads(r" |^\|*$")
            || is(r"^NULLIF") && is(r"d38_")
            || is(r"^('.*'|\(.*'.*\)) (NOT )?IN \(")
            || is(r" IN \(") && is(r"\b(d\d\w+|f|g)\b|\d\.\d|\de")
            || is(r"^\S+ \S+ d38_0$|^d38_0 \S+ \S+$")
                && self.their_type == "BOOLEAN"
                && reads(r"\.5")
            || is(" LIKE ") && reads(r"\n")
            || is("^REGEXP") && reads("😀")
    }

    /// Whether Flink's type of integers holds this one.
    fn fits(&self, integer: i64) -> bool {
        match self.their_type {
            "TINYINT" => i8::try_from(integer).is_ok(),
            "SMALLINT" => i16::try_from(integer).is_ok(),
            "INT" => i32::try_from(integer).is_ok(),
            _ => true,
        }
    }

    /// The columns that the expression reads, with their values.
    fn operands(&self) -> impl Iterator<Item = (&String, &Json)> {
        let words = || self.expr.split(|it: char| !it.is_alphanumeric() && it != '_');
        self.record.as_object().unwrap().iter().filter(move |it| words().any(|word| word == it.0))
    }
}

impl std::fmt::Display for Case<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { expr, ours, theirs, .. } = self;
        let operands =
            Vec::from_iter(self.operands().map(|(name, value)| format!("{name}={value}")));
        write!(f, "{expr} gives {ours:?}, and in Flink {theirs:?}, for {}", operands.join(" "))
    }
}
