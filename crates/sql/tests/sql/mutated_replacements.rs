//! Each part of a query is changed in turn, alone and together with each other part. The replacement must then be
//! refused, name a loss, or write just what the new query would have written had it run from the start.
//!
//! In a query, `{old|new}` is such a part. `{=old|new}` is one that the manual says keeps all state. Parts that are
//! the same, or begin with the same `name:`, change together.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tagline_sql::SQL;
use tagline_stream::{JobSpec, Rehearsal, ReplacementSpec, Written};

use crate::harness::{contents, pass_log_time, refusal, spec};

const START: i64 = 1_800_000_000_000;
const STREAMS: [&str; 2] = ["a", "b"];
const TABLES: [&str; 2] = ["names", "labels"];
/// Each stream gets so many rows before the replacement, and as many after it.
const ROWS: i64 = 48;

/// `early` is an hour before `ts`. Only rows after the replacement are ever `blocked`.
const EVENTS: &str = "(id BIGINT, k BIGINT, j BIGINT, v BIGINT, w BIGINT, kind STRING, paid INT, blocked INT, ms BIGINT,
    ts AS TO_TIMESTAMP_LTZ(ms, 3), early AS TO_TIMESTAMP_LTZ(ms - 3600000, 3), arrival AS PROCTIME(),
    WATERMARK FOR {time:ts|early} AS {time:ts|early} - INTERVAL '{2|3}' SECOND)";
const VERSIONS: &str = "(k BIGINT PRIMARY KEY, name BIGINT, other BIGINT, ts TIMESTAMP(3),
    WATERMARK FOR ts AS ts - INTERVAL '3' SECOND)";
pub const APPENDED: &str = "CREATE TABLE r (x BIGINT, y BIGINT); INSERT INTO r";
pub const KEYED: &str = "CREATE TABLE r (x {BIGINT|INT} PRIMARY KEY, y BIGINT) {|WITH ('key.format' = 'json')}; INSERT INTO r";

/// A query with its alternatives.
pub struct Template(String);

impl Template {
    pub fn new(front: &str, output: &str, select: &str) -> Self {
        let events = STREAMS.map(|it| format!("CREATE TABLE {it} {EVENTS};"));
        let tables = TABLES.map(|it| format!("CREATE TABLE {it} {VERSIONS};"));
        Self(format!(
            "SET 'pipeline.name' = 'job'; {} {} CREATE VIEW s AS {front}; {output} SELECT {select}",
            events.concat(),
            tables.concat()
        ))
    }

    /// The text in which `is_changed` says of each part, given its name and whether it keeps all state.
    pub fn text(&self, mut is_changed: impl FnMut(&str, bool) -> bool) -> String {
        let mut pieces = self.0.split('{');
        let mut text = pieces.next().unwrap().to_owned();
        for piece in pieces {
            let (part, rest) = piece.split_once('}').unwrap();
            let (name, both) = part.split_once(':').unwrap_or((part, part));
            let (old, new) = both.trim_start_matches('=').split_once('|').unwrap();
            text += if is_changed(name, part.starts_with('=')) { new } else { old };
            text += rest;
        }
        text
    }

    fn check(&self) {
        let mut parts = BTreeMap::new();
        let old = self.text(|name, keeps| {
            parts.insert(name.to_owned(), keeps);
            false
        });
        let mut kept = 0;
        for (at, (one, keeps)) in parts.iter().enumerate() {
            for other in parts.keys().skip(at) {
                let new = self.text(|name, _| name == one || name == other);
                let objection = refusal(&new).or_else(|| {
                    replace(&spec(&old), &spec(&new), &format!("{one} and {other}"), true)
                });
                assert!(objection.is_none() || !keeps || one != other, "{one}: {objection:?}");
                kept += usize::from(objection.is_none());
            }
        }
        assert!(kept > 0 && kept < parts.len() * (parts.len() + 1) / 2, "{kept} were kept");
    }
}

fn start(spec: &JobSpec) -> Rehearsal {
    Rehearsal::with(SQL, &JobSpec { partitions: Some(2), ..spec.clone() }).unwrap()
}

/// What a job writes in the second half if it has run from the start, and how many rows it rejects.
pub fn run_alone(spec: &JobSpec) -> (Vec<Written>, usize) {
    let mut job = start(spec);
    let streams = existing(&job);
    send(&mut job, &streams, 0, true);
    job.take_records("r");
    let outcome = finish(&mut job, &streams);
    // This panics at a plan that no query could have, even where running it does not.
    let same = JobSpec { partitions: None, ..spec.clone() };
    _ = job.replace_with(SQL, &ReplacementSpec { job: same, reprocesses: false });
    outcome
}

fn existing(job: &Rehearsal) -> BTreeSet<&'static str> {
    STREAMS.into_iter().chain(TABLES).filter(|it| job.partitions(it) > 0).collect()
}

/// Sends the rows of one half to these streams, four in each second. Those of `b` are logged a little before those of `a`.
/// The version of a key is logged a second after the row that needs it.
fn send(job: &mut Rehearsal, streams: &BTreeSet<&str>, half: i64, has_ticks: bool) {
    let mut rng = SmallRng::seed_from_u64(half as u64);
    for step in half * ROWS..(half + 1) * ROWS {
        let now = START + 250 * step;
        if step % 4 == 0 && has_ticks {
            pass_log_time(job, now);
            job.run();
        }
        for (number, stream) in [(1, "b"), (0, "a")] {
            let [k, j, v, w, paid, blocked] =
                [6, 6, 99, 99, 3, 4].map(|it| rng.random_range(0..it));
            let kind = ["view", "click"][rng.random_range(0..2)];
            let row = json!({"id": 2 * step + number, "k": k, "j": j, "v": v, "w": w, "kind": kind, "paid": paid,
                "blocked": i64::from(half == 1 && blocked == 0), "ms": now});
            job.set_log_time(now + 2 - number);
            if streams.contains(stream) {
                job.send_batch(stream, step as u32 % 2, [(None, Some(row.to_string().as_bytes()))]);
            }
        }
        for (number, table) in (0..).zip(TABLES).filter(|it| streams.contains(it.1)) {
            let k = 2 * (step - 4);
            let row =
                json!({"k": k, "name": 1000 * number + step, "other": -step, "ts": "2020-01-01"});
            job.send(table, &k.to_string(), &row);
        }
    }
}

/// Gives what a job writes from the replacement on, and how many rows it rejects then.
fn finish(job: &mut Rehearsal, read_before: &BTreeSet<&str>) -> (Vec<Written>, usize) {
    let all = existing(job);
    send(job, &(&all - read_before), 0, false);
    send(job, &all, 1, true);
    for (number, stream) in (0..).zip(STREAMS).filter(|it| all.contains(it.1)) {
        for partition in 0..2 {
            let row = json!({"id": 1_000 + 2 * partition + number, "k": 9, "j": 9, "v": 0, "w": 0, "kind": "", "paid": 1,
                "blocked": 0, "ms": START + 3_700_000});
            job.set_log_time(START + 3_700_000 + i64::from(2 * partition + number));
            job.send_batch(stream, partition, [(None, Some(row.to_string().as_bytes()))]);
        }
    }
    for second in 3_701..3_708 {
        pass_log_time(job, START + 1_000 * second);
        job.run();
    }
    assert!(!job.is_rescaling());
    (job.take_records("r"), job.take_records("job-rejects").len())
}

/// Checks one replacement. Gives its refusal or its losses. If the queries `share_keys`, a result by key must write some of
/// the same keys before and after it.
pub fn replace(old: &JobSpec, new: &JobSpec, change: &str, share_keys: bool) -> Option<String> {
    let (mut job, mut reference) = (start(old), start(new));
    let read_before = existing(&job);
    let common = &read_before & &existing(&reference);
    let [before, expected_before] =
        [(&mut job, &read_before), (&mut reference, &common)].map(|(job, streams)| {
            send(job, streams, 0, true);
            job.take_records("r")
        });
    let spec =
        ReplacementSpec { job: JobSpec { partitions: None, ..new.clone() }, reprocesses: false };
    let mut losses = match job.replace_with(SQL, &spec) {
        Ok(replacement) => replacement.losses,
        Err(refusal) => return Some(refusal.to_string()),
    };
    // The old job has read all of its input, so only a loss of state excuses other rows.
    losses.retain(|it| !it.starts_with("no longer reads"));
    job.run();
    let [(written, rejects), (expected, _)] =
        [&mut job, &mut reference].map(|it| finish(it, &read_before));
    assert_eq!(rejects, 0, "{change}: every row was on time");
    if written.first().is_some_and(|it| it.key.is_some()) {
        let keys =
            |records: &[Written]| BTreeSet::from_iter(records.iter().map(|it| it.key.clone()));
        let is_shared = !keys(&before).is_disjoint(&keys(&written));
        assert!(is_shared || !share_keys, "{change}: the keys have other bytes");
        if losses.is_empty() {
            let touched = &keys(&expected) | &keys(&written);
            let [found, expected] = [[before, written], [expected_before, expected]].map(|all| {
                contents(all.concat().into_iter().filter(|it| touched.contains(&it.key)).collect())
            });
            assert_eq!(found, expected, "{change}");
        }
    } else if losses.is_empty() {
        assert!(expected.len() > 1, "{change} shows nothing");
        // With another watermark, a row can come out on the other side of the replacement.
        let [all, all_expected] = [[before, written.clone()], [expected_before, expected.clone()]];
        if contents(all.concat()) != contents(all_expected.concat()) {
            assert_eq!(contents(written), contents(expected), "{change}");
        }
    }
    (!losses.is_empty()).then(|| losses.join("; "))
}

const FRONT: &str = "SELECT * FROM {a|b} WHERE {=TRUE|blocked = 0}";
/// The same with a condition that the query has behind its operator before the replacement.
const MOVING_FRONT: &str =
    "SELECT * FROM {a|b} WHERE {=TRUE|blocked = 0} AND {moved:TRUE|paid > 0}";
const MOVING_BACK: &str = "{moved:paid > 0|TRUE}";

#[test]
fn groups() {
    let front = format!("{FRONT} {{=|UNION ALL SELECT * FROM b}}");
    let select = "{key:k|j}, {SUM|MAX}({|DISTINCT} {v|w}) {=|+ 0} FROM s GROUP BY {key:k|j}";
    Template::new(&front, KEYED, select).check();
}

#[test]
fn windows() {
    let front = format!("{FRONT} AND {{moved:TRUE|k <> 3}}");
    let select = "{key:k|j}, SUM({v|w}) {=|+ 0} FROM TUMBLE(TABLE s, DESCRIPTOR({time:ts|early}), INTERVAL '{5|10}' SECOND)
        GROUP BY {key:k|j}, window_start, window_end HAVING {key:k|j} <> {moved:3|-1} AND COUNT(*) > {=0|-1}";
    Template::new(&front, APPENDED, select).check();
}

/// Each condition leaves out the same windows before the aggregate as behind it.
#[test]
fn conditions_on_a_windows_times_and_values() {
    for (before, behind) in
        [("v > 90", "MAX(v) > 90"), ("SECOND(ts) >= 15", "SECOND(window_start) >= 15")]
    {
        let [old, new] = [false, true].map(|is_moved| {
            let front = format!("SELECT * FROM a WHERE {{moved:TRUE|{before}}}");
            let select = format!(
                "k, MAX(v) FROM TUMBLE(TABLE s, DESCRIPTOR(ts), INTERVAL '5' SECOND)
                 GROUP BY k, window_start, window_end HAVING {{moved:{behind}|TRUE}}"
            );
            spec(
                &Template::new(&front, APPENDED, &select)
                    .text(|name, _| is_moved && name == "moved"),
            )
        });
        assert!(replace(&old, &new, before, true).is_some_and(|it| it.contains("escape both")));
    }
}

#[test]
fn two_windows_that_differ_only_in_their_conditions() {
    let count = |number, kind| {
        format!(
            "{number}, SUM(v) FROM TUMBLE(TABLE s, DESCRIPTOR({{time:ts|early}}), INTERVAL '5' SECOND) WHERE kind = '{kind}'
             GROUP BY window_start, window_end"
        )
    };
    let [first, second] = [
        count("{=order:1|2}", "{=order:view|click}"),
        count("{=order:2|1}", "{=order:click|view}"),
    ];
    Template::new(FRONT, APPENDED, &format!("{first} UNION ALL SELECT {second}")).check();
}

#[test]
fn joins() {
    for interval in [
        "",
        "AND x.{time:ts|early} BETWEEN y.{time:ts|early} - INTERVAL '{range:4|6}' SECOND AND y.{time:ts|early} + INTERVAL '{range:4|6}' SECOND",
    ] {
        let side =
            |kind| format!("(SELECT * FROM s WHERE kind = '{kind}' AND {{=side:TRUE|id >= 0}})");
        let select = format!(
            "{{swap:x|y}}.id, {{swap:y|x}}.id {{=|+ 0}} FROM {} x JOIN {} y ON x.{{key:k|j}} = y.{{key:k|j}} {interval}",
            side("{swap:view|click}"),
            side("{swap:click|view}"),
        );
        Template::new(FRONT, APPENDED, &select).check();
    }
}

#[test]
fn joins_of_two_streams() {
    let select =
        "x.id, y.id {=|+ 0} FROM {swap:a|b} x JOIN {swap:b|a} y ON x.k = y.k {|AND x.v < y.v}
        WHERE {moved:x.paid + 0 * y.id > 0|x.paid > 0}";
    Template::new("SELECT * FROM a", APPENDED, select).check();
}

#[test]
fn running_sums() {
    let select = format!(
        "10 * id + paid, n {{=|+ 0}} FROM (SELECT id, paid, COUNT(*) OVER (PARTITION BY {{k|j}} ORDER BY {{time:ts|early}}
         ROWS {{2|3}} PRECEDING) AS n FROM s) WHERE {MOVING_BACK}"
    );
    Template::new(MOVING_FRONT, APPENDED, &select).check();
}

#[test]
fn first_rows() {
    let select = format!(
        "id, paid {{=|+ 0}} FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY {{id|id / 4}} ORDER BY arrival) AS n FROM s)
         WHERE n = 1 AND {MOVING_BACK}"
    );
    Template::new(MOVING_FRONT, APPENDED, &select).check();
}

/// The rows of `b` are older than those of `a`, and have the same offsets.
const BOTH: &str = "{|SELECT * FROM b UNION ALL} SELECT * FROM {a|b} WHERE {=TRUE|blocked = 0}";

#[test]
fn last_rows() {
    let select = "{key:k|j}, {v|w} FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY {key:k|j} ORDER BY arrival DESC) AS n FROM s) WHERE n = 1";
    Template::new(BOTH, KEYED, select).check();
}

#[test]
fn upserts() {
    let front = format!("{BOTH} {{=|UNION ALL SELECT * FROM b}}");
    Template::new(&front, KEYED, "MOD(id / 2, 60), id {=|+ 0} FROM s").check();
}

#[test]
fn lookups() {
    let front = "SELECT * FROM a WHERE {=TRUE|blocked = 0} AND {=moved:TRUE|paid > 0}";
    let select = "id, n.{name|other} {=|+ 0} FROM s LEFT JOIN {names|labels} FOR SYSTEM_TIME AS OF s.arrival AS n ON n.k = s.id
        WHERE {=moved:COALESCE(n.k, 0) * 0 + paid > 0|TRUE}";
    Template::new(front, APPENDED, select).check();
}
