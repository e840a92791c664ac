"""Random expressions, against DuckDB."""

import json
import random
import re
import unittest
from datetime import datetime
from decimal import Decimal
from typing import Any

import duckdb
from local_cluster import Cluster

COLUMNS = "id INT, i BIGINT, j BIGINT, d DECIMAL(6, 2), s STRING, t STRING, b BOOLEAN, ts TIMESTAMP"
LEAVES = {
    "int": ["i", "j", "CAST(3 AS BIGINT)", "CAST(0 AS BIGINT)"],
    "decimal": ["d", "0.5", "12.345"],
    "text": ["s", "t", "'ab'", "''"],
    "bool": ["b", "TRUE", "FALSE"],
    "time": ["ts", "TIMESTAMP '1999-12-31 23:59:59.999'"],
}
ANY = ["COALESCE(<T>, <T>)", "NULLIF(<T>, <T>)", "CASE WHEN <bool> THEN <T> WHEN <bool> THEN <T> END", "CASE <int> WHEN <int> THEN <T> ELSE <T> END"]
TESTS = ["<T> = <T>", "<T> <> <T>", "<T> < <T>", "<T> >= <T>", "<T> IS NULL", "<T> IS DISTINCT FROM <T>", "<T> NOT IN (<T>, <T>)", "<T> BETWEEN <T> AND <T>"]
# Where the dialects differ, DuckDB's form follows an arrow.
FORMS = {
    "int": [
        *["<int> + <int>", "<int> - <int>", "<int> * <int>", "<int> % NULLIF(<int>, 0)", "<int> / NULLIF(<int>, 0) => <int> // NULLIF(<int>, 0)"],
        *["ABS(<int>)", "- <int>", "CHAR_LENGTH(<text>)", "POSITION(<text> IN <text>)", "CAST(<decimal> AS BIGINT) => CAST(TRUNC(<decimal>) AS BIGINT)"],
        *[f"EXTRACT({unit} FROM <time>)" for unit in ("QUARTER", "MONTH", "WEEK", "DAY", "DOY", "HOUR", "MINUTE", "SECOND")],
    ],
    "decimal": [
        *["<decimal> + <decimal>", "<decimal> - <int>", "d * <decimal> => CAST(d AS DECIMAL(20, 2)) * <decimal>"],
        *["ROUND(<decimal>, 1)", "FLOOR(<decimal>)", "CEIL(<decimal>)", "- <decimal>", "CAST(<decimal> AS DECIMAL(24, 1))"],
    ],
    "text": [
        *["<text> || <text>", "UPPER(<text>)", "LOWER(<text>)", "TRIM(<text>)", "REPLACE(<text>, <text>, <text>)"],
        *["SUBSTRING(<text>, CAST(1 + ABS(<int> % 3) AS INT), CAST(ABS(<int> % 4) AS INT))", "CAST(<int> AS STRING)"],
    ],
    "bool": [
        *["<bool> AND <bool>", "<bool> OR <bool>", "NOT <bool>", "<bool> IS NOT FALSE", "<text> LIKE '%a_'", "<int> < <decimal>"],
        *[test.replace("<T>", f"<{kind}>") for test in TESTS for kind in LEAVES],
    ],
    "time": ["<time> + INTERVAL '90' MINUTE", "<time> - INTERVAL '400' DAY", "FLOOR(<time> TO HOUR) => date_trunc('hour', <time>)"],
}


def expression(rng: random.Random, kind: str, depth: int) -> list[str]:
    """The same expression for Tagline and for DuckDB."""
    if depth == 0 or rng.random() < 0.15:
        return [rng.choice(LEAVES[kind])] * 2
    ours, _, theirs = rng.choice(FORMS[kind] + ANY).replace("<T>", f"<{kind}>").partition(" => ")
    operands = [expression(rng, it, depth - 1) for it in re.findall(r"<(\w+)>", ours)]
    return ["(" + re.sub(r"<\w+>", "{}", form).format(*(it[side] for it in operands)) + ")" for side, form in enumerate([ours, theirs or ours])]


def row(rng: random.Random, number: int) -> dict[str, Any]:
    values = {
        **{name: rng.randint(-9, 9) for name in "ij"},
        "d": str(Decimal(rng.randint(-400, 400) * 5) / 100),
        **{name: "".join(rng.choices("aAb é%", k=rng.randrange(5))) for name in "st"},
        "b": rng.random() < 0.5,
        "ts": f"{rng.randint(1960, 2030)}-{rng.choice(['01-01', '02-28', '12-31'])} {rng.randrange(24):02}:59:07.{rng.randrange(1000):03}",
    }
    return {"id": number} | {name: None if rng.random() < 0.15 else value for name, value in values.items()}


class Expressions(unittest.TestCase):
    def test_random_expressions_have_duckdbs_values(self) -> None:
        rng, cluster, db = random.Random(1), Cluster("--log-nodes", "1", "--workers", "0"), duckdb.connect()
        self.addCleanup(cluster.close)
        rows = [row(rng, number) for number in range(40)]
        cluster.run("stream", "create", "r", "--partitions", "1")
        cluster.run("stream", "write", "r", *map(json.dumps, rows))
        db.execute(f"CREATE TABLE r ({COLUMNS})")
        db.executemany("INSERT INTO r VALUES (?, ?, ?, ?, ?, ?, ?, ?)", [list(it.values()) for it in rows])
        for _ in range(40):
            pairs = [expression(rng, rng.choice(list(LEAVES)), 3) for _ in range(50)]
            ours, theirs = ("SELECT " + ", ".join(f"{it[side]} AS c{at}" for at, it in enumerate(pairs)) + " FROM r" for side in (0, 1))
            lines = cluster.run("sql", "--json", "-e", f"SET 'execution.runtime-mode' = 'batch'; CREATE TABLE r ({COLUMNS}); {ours}").splitlines()
            for given, line, expected in zip(rows, lines, db.execute(f"{theirs} ORDER BY id").fetchall(), strict=True):
                for pair, found, wanted in zip(pairs, json.loads(line, parse_float=Decimal).values(), expected, strict=True):
                    text = wanted.isoformat(" ", "milliseconds") if isinstance(wanted, datetime) else wanted
                    self.assertEqual(found, text, f"{pair[0]} of {given}")
