//! Whatever a statement says must reach its job. So any change to it changes the job, or is refused.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tagline_sql::{Action, QUERY_PARAM, Session};

/// In these texts, braces hold choices that all mean something else. Those after a `!` are not supported today.
const TABLES: &str = "
    {|SET 'pipeline.name' = 'other';} {|SET 'tasks' = '5';} {|SET 'partitions' = '5';} {|SET 'standbys' = '0';|SET 'standbys' = '1';}
    {|SET 'grace' = '2h';} {|SET 'marker-interval' = '1s';} {!SET 'execution.runtime-mode' = 'batch';|SET 'table.exec.state.ttl' = '1h';}
    CREATE TABLE t (k STRING {|NOT NULL!DEFAULT 'a'|METADATA|UNIQUE}, v {INT|BIGINT|DECIMAL(9, 2)|DECIMAL(9, 3)|DOUBLE!INT UNSIGNED},
        ts TIMESTAMP({3!6}), arrival AS PROCTIME(), WATERMARK FOR ts AS ts {|- INTERVAL '1' SECOND|- INTERVAL '1' MINUTE!+ INTERVAL '1' SECOND})
    {!PARTITIONED BY (k)} WITH ('topic' = '{t|u}', 'connector' = '{kafka!upsert-kafka|jdbc}', 'format' = '{json!csv|canal-json}',
        'scan.startup.mode' = '{earliest-offset!latest-offset|group-offsets}', 'scan.watermark.idle-timeout' = '{0s|1s|2s}'
        {!, 'key.format' = 'json'|, 'json.ignore-parse-errors' = 'true'|, 'properties.group.id' = 'g'});
    CREATE TABLE r (k STRING, v DOUBLE {, PRIMARY KEY (k)|NOT NULL, PRIMARY KEY (k)|, PRIMARY KEY (v)})
    WITH ('value.format' = '{json!avro}' {|, 'key.format' = 'json'!, 'value.fields-include' = 'EXCEPT_KEY'});
    INSERT {INTO!OVERWRITE} r {!/*+ OPTIONS('topic' = 's') */|PARTITION (k = 'a')}";

/// This is defined only for the queries that read it.
const KEYED_TABLE: &str = "
    CREATE TABLE d (k STRING PRIMARY KEY, w INT) WITH ({!'topic' = 'e',} 'topic' = 'd' {|, 'key.format' = 'raw'|, 'key.format' = 'json'!, 'key.format' = 'avro'});";

const QUERIES: [&str; 7] = [
    "SELECT {|DISTINCT!TOP 1|DISTINCT ON (k)} k, {v|-v|ROUND(v, -1)|TRY_CAST(k AS INT)|CAST(k AS INT)!SUM(v) OVER ()}
     FROM t {!/*+ OPTIONS('topic' = 's') */|TABLESAMPLE BERNOULLI (5)|WITH (NOLOCK)|FOR SYSTEM_TIME AS OF ts}
     WHERE k {|NOT} {LIKE!ILIKE|SIMILAR TO} 'a#%' {|ESCAPE '#'} {AND|OR} v {|NOT} BETWEEN {!SYMMETRIC} 1 AND {2|3}
     {!ORDER BY k|LIMIT 1|OFFSET 1|FETCH FIRST 1 ROW ONLY|FOR UPDATE|QUALIFY v > 1|WINDOW w AS ()}",
    "SELECT k, {SUM|COUNT|AVG}({|DISTINCT} v {!ORDER BY v|IGNORE NULLS}) {|FILTER (WHERE v > 1)} FROM t
     GROUP BY {k|k, v!ROLLUP (k)|k WITH ROLLUP|1|ALL} {|HAVING MIN(v) > 1|HAVING MAX(v) > 1}",
    "SELECT t.k, w FROM t {|LEFT|RIGHT|FULL!NATURAL|LEFT SEMI|LEFT ANTI} JOIN d ON d.k = t.k {|AND w > v} {|WHERE v > 1}",
    "SELECT {!/*+ LOOKUP('table' = 'd') */} t.k, w FROM t {|LEFT!RIGHT|FULL} JOIN d
     {|FOR SYSTEM_TIME AS OF t.ts|FOR SYSTEM_TIME AS OF t.arrival!FOR SYSTEM_TIME AS OF t.ts - INTERVAL '1' DAY} ON d.k = t.k {|AND w > v}",
    "SELECT k, COUNT(*) FROM TABLE({TUMBLE(TABLE t, DESCRIPTOR(ts)|HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND|SESSION(TABLE t PARTITION BY k, DESCRIPTOR(ts)\
     !TUMBLE(TABLE t PARTITION BY k, DESCRIPTOR(ts)|TUMBLE(DISTINCT TABLE t, DESCRIPTOR(ts)|TUMBLE(TABLE t, DESCRIPTOR(ts) FILTER (WHERE v > 1)|TUMBLE(TABLE t, DESCRIPTOR(arrival)},
     INTERVAL '{2|3}' {SECOND|HOUR!MONTH}) {!FILTER (WHERE v > 1)}) GROUP BY k, window_start, window_end",
    "SELECT k, v FROM (SELECT *, {ROW_NUMBER!RANK}() {!FILTER (WHERE v > 1)} OVER ({|PARTITION BY k} ORDER BY v {|DESC|NULLS LAST|DESC NULLS FIRST} {|, ts}
     {!ROWS 1 PRECEDING}) AS n FROM t) WHERE n {<|<=|=!>} {3|5}",
    "WITH {!RECURSIVE} w AS (SELECT k, v FROM t {|WHERE v > 1!LIMIT 1}) SELECT * {!EXCEPT (v)} FROM w
     {UNION|UNION ALL!EXCEPT|INTERSECT|UNION ALL BY NAME} SELECT * FROM d",
];

fn job_of(parts: &[&str]) -> Result<impl PartialEq + use<>, String> {
    let mut actions = Session::default().prepare(&parts.concat()).map_err(|it| it.to_string())?;
    let Some(Action::Insert(insert)) = actions.pop() else { panic!("it is an INSERT") };
    let mut spec = insert.spec;
    spec.params.remove(QUERY_PARAM);
    Ok((spec.name, spec.tasks, spec.partitions, insert.standbys, insert.startups, spec.params))
}

#[test]
fn changing_any_option_or_clause_changes_the_job_or_is_refused() {
    let mut ignored = Vec::new();
    for (seed, query) in (0..28).zip(QUERIES.iter().cycle()) {
        let keyed = if query.contains(" d") { KEYED_TABLE } else { "" };
        let (mut rng, text) = (SmallRng::seed_from_u64(seed), format!("{keyed} {TABLES} {query}"));
        let places = Vec::from_iter(text.split(['{', '}']));
        let supported =
            places.iter().map(|it| Vec::from_iter(it.split('!').next().unwrap().split('|')));
        let chosen = Vec::from_iter(supported.map(|it| *it.choose(&mut rng).unwrap()));
        let job = job_of(&chosen).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        for (at, choices) in places.iter().enumerate() {
            for other in choices.split(['|', '!']).filter(|&it| it != chosen[at]) {
                let mut mutant = chosen.clone();
                mutant[at] = other;
                ignored.extend(
                    job_of(&mutant)
                        .is_ok_and(|it| it == job)
                        .then(|| format!("seed {seed}: {other}")),
                );
            }
        }
    }
    assert_eq!(ignored, [""; 0]);
}
