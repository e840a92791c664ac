#!/usr/bin/env python3
"""Generates queries, runs each as a job in Flink, and prints their final rows. It needs Java 17 and Maven.

The first line has the tables and their records. Each further line has a mode, a time zone, a query and its rows.
`crates/sql/tests/sql/flink_queries.rs` compares Tagline with such a file.
"""

import argparse
import json
import random
import re
import tempfile
from datetime import UTC, datetime, timedelta
from typing import Any

from generate import ask_flink

ZONES = ["UTC", "America/New_York", "America/New_York", "Asia/Kolkata", "Europe/London", "GMT+08:00"]
COLUMNS = ("id INT, k STRING, v INT, d DECIMAL(10, 2), is_tie BOOLEAN, place STRING, ms BIGINT, ts TIMESTAMP(3), lt AS TO_TIMESTAMP_LTZ(ms, 3), "
           "tags ARRAY<STRING>, items ARRAY<ROW<sku STRING, n INT>>, attrs MAP<STRING, INT>, geo ROW<city STRING, pos ROW<x INT, seen ARRAY<DATE>>>")
TABLES = {name: f"{COLUMNS}, WATERMARK FOR {time} AS {time} - INTERVAL '3' HOUR" for name, time in (("plain", "ts"), ("zoned", "lt"))}
# The clocks of New York change on the first two days, and those of London on the third.
DAYS = [datetime(2027, 3, 14, 7, tzinfo=UTC), datetime(2027, 11, 7, 6, tzinfo=UTC), datetime(2027, 10, 31, 1, tzinfo=UTC)]
CHOICES = {
    "aggregate": ["COUNT(*)", "COUNT(v)", "SUM(v)", "SUM(d)", "AVG(v)", "MIN(v)", "MAX(d)", "MAX(place)", "COUNT(DISTINCT v)", "SUM(DISTINCT v)"],
    "key": ["", "k, "],
    "timed": ["TABLE plain, DESCRIPTOR(ts)", "TABLE zoned, DESCRIPTOR(lt)"],
    "offset": ["", ", INTERVAL '30' MINUTE", ", INTERVAL '-7' HOUR", ", INTERVAL '5' HOUR"],
    "size": ["INTERVAL '1' DAY", "INTERVAL '6' HOUR", "INTERVAL '12' HOUR"],
    "step": ["INTERVAL '2' HOUR", "INTERVAL '3' HOUR", "INTERVAL '6' HOUR"],
    "window": ["TUMBLE(<timed>, <size><offset>)", "TUMBLE(<timed>, INTERVAL '1' HOUR)", "HOP(<timed>, <step>, <size><offset>)",
               *["CUMULATE(<timed>, <step>, <size><offset>)"] * 2],
    "partition": ["", "PARTITION BY k ", "PARTITION BY k, v > 2 "],
    "frame": ["", " ROWS UNBOUNDED PRECEDING", " ROWS BETWEEN 1 PRECEDING AND CURRENT ROW", " ROWS 4 PRECEDING",
              " RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW", " RANGE BETWEEN INTERVAL '9' HOUR PRECEDING AND CURRENT ROW"],
    "lag": ["LAG(v)", "LAG(place, 2)", "LAG(v, 1, id)", "LAG(d, 3, d)"],
    "filter": ["v > 2", "v IS NOT NULL", "id < 9", "id < 0", "k = 'a'", "v IS NULL OR v = 1", "d > 50"],
    "in": ["IN", "NOT IN"],
    "zone": ["'UTC'", "'America/New_York'", "'Europe/London'", "'GMT-03:30'", "place"],
    "time": ["lt", "CAST(lt AS TIMESTAMP(3))", "CAST(lt AS DATE)", "CAST(lt AS STRING)", "DATE_FORMAT(lt, 'yyyy-MM-dd HH:mm')", "EXTRACT(HOUR FROM lt)",
             "FLOOR(lt TO DAY)", "lt + INTERVAL '1' DAY", "CAST(ts AS TIMESTAMP_LTZ(3)) < lt", "CAST(CAST(ts AS STRING) AS TIMESTAMP_LTZ(3)) = lt",
             *["CONVERT_TZ(DATE_FORMAT(<wall>, 'yyyy-MM-dd HH:mm:ss'), <zone>, <zone>)", "CONVERT_TZ(CAST(<wall> AS STRING), <zone>, <zone>)"] * 2],
    "wall": ["ts", "ts - INTERVAL '5' HOUR"],
    "hash": ["MD5(k)", "SHA1(place)", "SHA224(k)", "SHA256(k || 'ä😀')", "SHA384(k)", "SHA512('')", "SHA2(place, 256)"],
    "nested": ["tags", "items", "attrs", "geo", "geo.city", "plain.geo.pos.x", "geo.pos.seen[1]", "tags[2]", "tags[v]", "items[1].sku", "attrs['b']", "attrs[k]",
               "CARDINALITY(tags)", "CARDINALITY(attrs)", "ARRAY_CONTAINS(tags, k)", "MAP_KEYS(attrs)", "MAP_VALUES(attrs)", "ARRAY[v, id]", "ARRAY[d, v]",
               "ROW(k, v)", "MAP['a', v, 'b', id]", "CAST(items AS STRING)", "CAST(geo AS STRING)", "CAST(attrs AS MAP<STRING, STRING>)", "geo IS NULL",
               "tags = ARRAY['a']", "COALESCE(tags, ARRAY[k])", "CAST(ROW(v, id) AS ROW<x BIGINT, y STRING>)"],
    "unnest": ["CROSS JOIN UNNEST(tags) AS u(x)", ", UNNEST(items) AS u(x, y)", "CROSS JOIN UNNEST(attrs) AS u(x, y)",
               "LEFT JOIN UNNEST(tags) AS u(x) ON TRUE", "CROSS JOIN UNNEST(tags) WITH ORDINALITY AS u(x, y)", "LEFT JOIN UNNEST(items) AS u(x, y) ON TRUE"],
    "order": ["v", "v DESC", "k, d DESC", "v NULLS LAST", "d - v DESC NULLS FIRST", "2", "geo.city DESC"],
    "limit": ["", " LIMIT 5", " LIMIT 4 OFFSET 3", " OFFSET 30 ROWS FETCH FIRST 9 ROWS ONLY"],
}
FORMS = [
    *["SELECT window_start, window_end, <aggregate>, <aggregate> FROM TABLE(<window>) GROUP BY <key>window_start, window_end"] * 5,
    "SELECT id, window_start, window_end FROM TABLE(<window>) WHERE MOD(id, 5) = 0",
    "SELECT window_end, id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY id DESC) AS n FROM TABLE(<window>)) WHERE n = 1",
    *["SELECT id, <aggregate> OVER w, <aggregate> OVER w FROM plain WINDOW w AS (<partition>ORDER BY ts<frame>)"] * 3,
    "SELECT id, <aggregate> OVER (<partition>ORDER BY lt<frame>) FROM zoned WHERE <filter>",
    "SELECT id, <lag> OVER (<partition>ORDER BY ts) FROM plain WHERE NOT is_tie",
    *["SELECT id FROM plain WHERE v <in> (SELECT v FROM zoned WHERE <filter>)"] * 2,
    "SELECT k, COUNT(*) FROM plain WHERE (<filter>) AND k <in> (SELECT k FROM plain GROUP BY k HAVING SUM(v) > 25) GROUP BY k",
    "SELECT id FROM plain WHERE (k, v) IN (SELECT k, v + 1 FROM plain WHERE <filter>)",
    *["SELECT id, <time>, <time> FROM plain"] * 2,
    "SELECT id, <hash> FROM plain WHERE id < 6",
    *["SELECT id, <nested>, <nested>, <nested> FROM plain WHERE id < 16"] * 3,
    "SELECT id, u.* FROM plain <unnest> WHERE id < 20",
    "SELECT u.x, <aggregate> FROM plain <unnest> GROUP BY u.x",
    "SELECT tags, COUNT(*) FROM plain WHERE <filter> GROUP BY tags",
    "SELECT * FROM (SELECT id, v FROM plain ORDER BY <order>, id LIMIT 5)",
    *["batch SELECT id, v FROM plain ORDER BY <order>, id<limit>"] * 2,
    "batch SELECT k, <aggregate> AS total FROM plain GROUP BY k ORDER BY total DESC, COUNT(*), k LIMIT 2",
]


def records(rng: random.Random) -> list[dict[str, Any]]:
    """They are in the order of their times, give or take two hours. Each whose time is that of an earlier one is a tie."""

    def maybe(value: Any) -> Any:
        return None if rng.random() < 0.12 else value

    times = sorted(day + timedelta(minutes=15 * rng.choice([rng.randint(-6, 6), rng.randint(-50, 50)])) for day in DAYS for _ in range(14))
    times.sort(key=lambda it: it + timedelta(minutes=rng.randint(0, 119)))
    return [{
        "id": number, "k": maybe(rng.choice("abc")), "v": maybe(rng.randint(1, 5)), "d": maybe(rng.randint(0, 400) / 4), "is_tie": time in times[:number],
        "place": rng.choice(ZONES), "ms": int(time.timestamp() * 1000), "ts": time.strftime("%Y-%m-%d %H:%M:%S.000"),
        "tags": maybe([maybe(rng.choice("abc")) for _ in range(rng.randint(0, 3))]),
        "items": maybe([{"n": maybe(rng.randint(1, 3)), "sku": rng.choice("xy"), "other": 1} for _ in range(rng.randint(0, 2))]),
        "attrs": maybe({it: maybe(rng.randint(0, 9)) for it in sorted(rng.sample("abc", rng.randint(0, 3)))}),
        "geo": maybe({"city": maybe(rng.choice(["Oslo", "Lima"])), "pos": maybe({"x": number, "seen": [time.strftime("%Y-%m-%d")]})}),
    } for number, time in enumerate(times)]


def expand(rng: random.Random, form: str) -> str:
    return re.sub(r"<([a-z]+)>", lambda it: expand(rng, rng.choice(CHOICES[it[1]])), form)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=120, help="how many queries")
    args = parser.parse_args()
    rng = random.Random(args.seed)
    rows = records(rng)
    forms = [expand(rng, FORMS[it % len(FORMS)]) for it in range(args.count)]
    queries = [["batch" if it.startswith("batch") else "streaming", rng.choice(ZONES), it.removeprefix("batch ")] for it in forms]
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        print(*map(json.dumps, rows), sep="\n", file=file, flush=True)
        source = f"WITH ('connector' = 'filesystem', 'path' = 'file://{file.name}', 'format' = 'json')"
        tables = [f"CREATE TABLE {name} ({columns})" for name, columns in TABLES.items()]
        # While its watermark moves, Flink loses rows of windows that have an offset, or are in a zone. So it moves only at the end.
        held = [it.replace("'3' HOUR", "'999' DAY(3)") for it in tables]
        answers = ask_flink("Queries.java", [json.dumps([f"{it} {source}" for it in held]), *map(json.dumps, queries)])
    lines = [["; ".join(tables), *rows], *([*query, json.loads(answer)] for query, answer in zip(queries, answers, strict=True) if answer != "null")]
    print(*(json.dumps(it, ensure_ascii=False, separators=(",", ":")) for it in lines), sep="\n")


if __name__ == "__main__":
    main()
