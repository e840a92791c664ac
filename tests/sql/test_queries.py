"""Random whole queries, against DuckDB. The variables SEED and QUERIES choose other ones, and more."""

import json
import os
import random
import re
import unittest
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from typing import Any

import duckdb
from local_cluster import Cluster
from test_nexmark import at, windows

SEED = int(os.environ.get("SEED", "1"))
QUERIES = int(os.environ.get("QUERIES", "200"))
TABLES = ["r", "u", "w"]
COLUMNS = "k INT, v BIGINT, s STRING, ts TIMESTAMP"
WINDOW = r"(TUMBLE|HOP|SESSION)\(TABLE (?P<table>\w+)( PARTITION BY (?P<key>\w+))?, DESCRIPTOR\(ts\)(?P<lengths>[^)]*)\)"
TESTS = ["@v > 1", "@k <> 2", "@s IS NOT NULL", "@v <= @k", "(@k IS NULL OR @v < 5)", "@s >= @s", "COALESCE(@v, 0) < 4", "@s = 'a'", "1 = 1"]
AGGREGATES = ["COUNT(*)", "COUNT(s)", "SUM(v)", "MIN(v)", "MAX(v)", "COUNT(DISTINCT v)", "SUM(DISTINCT v)", "MAX(v) - MIN(k)", "SUM(v) FILTER (WHERE k > 2)"]


def seconds(count: int) -> str:
    return f"INTERVAL '{count}' SECOND"


class Query:
    """Every step has the columns k, v, s and ts, so any can feed any other. In a `timed` one, ts is the time of its rows."""

    def __init__(self, rng: random.Random) -> None:
        self.rng = rng
        self.steps: list[str] = []
        last = self.step(rng.randint(1, 3))
        columns = rng.sample(["k", "v", "s", "ts"], rng.randint(1, 4))
        self.text = f"WITH {', '.join(self.steps)} SELECT {', '.join(columns)} FROM {last}"

    def pick(self, *choices: str) -> str:
        return self.rng.choice(choices)

    def condition(self, word: str, *tables: str) -> str:
        test = re.sub("@", lambda _: self.pick(*tables or [""]), self.pick(*TESTS))
        return self.pick("", "", f" {word} {test}")

    def step(self, depth: int, timed: bool = False) -> str:
        if depth <= 0:
            return self.pick(*TABLES)
        kinds: list[Callable[[int, bool], str]] = [self.project, self.union, self.window, self.window_top]
        if not timed:
            kinds += [self.join, self.join, self.join_by_time, self.join_by_time, self.group, self.group, self.top, self.open_windows]
        text = self.rng.choice(kinds)(depth - 1, timed)
        self.steps.append(f"q{len(self.steps)} AS ({text})")
        return f"q{len(self.steps) - 1}"

    def project(self, depth: int, timed: bool) -> str:
        distinct, time = ("", "ts") if timed else (self.pick("", "DISTINCT "), self.pick("ts", f"ts + {seconds(3)}", f"ts - {seconds(4)}"))
        columns = f"{self.pick('k', 'v % 3')} AS k, {self.pick('v', 'k + v', 'COALESCE(v, 1)', '2')} AS v, s, {time} AS ts"
        return f"SELECT {distinct}{columns} FROM {self.step(depth, timed)} a{self.condition('WHERE', 'a.')}"

    def union(self, depth: int, timed: bool) -> str:
        union = "UNION ALL" if timed else self.pick("UNION", "UNION ALL")
        return f"SELECT * FROM {self.step(depth, timed)} {union} SELECT {self.pick('k, v', 'v, k')}, s, ts FROM {self.step(depth, timed)}"

    def fixed_windows(self, depth: int) -> str:
        lengths = self.rng.choice([[1], [4], [6], [2, 4], [2, 6], [4, 4]])
        return f"{'TUMBLE' if len(lengths) == 1 else 'HOP'}(TABLE {self.step(depth, True)}, DESCRIPTOR(ts), {', '.join(map(seconds, lengths))})"

    def grouping(self, source: str, keys: list[str], time: str) -> str:
        columns = f"{'k' if 'k' in keys else 'MIN(k)'} AS k, {self.pick(*AGGREGATES)} AS v, {'s' if 's' in keys else 'MAX(s)'} AS s, {time} AS ts"
        having = self.pick("", "", " HAVING COUNT(*) IN (0, 1, 3)", " HAVING SUM(a.v) > 2")
        return f"SELECT {columns} FROM {source}{' GROUP BY ' if keys else ''}{', '.join(keys)}{having}"

    def some_keys(self) -> list[str]:
        return self.rng.sample(["k", "s"], self.rng.choice([0, 1, 1, 2]))

    def group(self, depth: int, _: bool) -> str:
        return self.grouping(f"{self.step(depth)} a{self.condition('WHERE', 'a.')}", self.some_keys(), self.pick("MIN(ts)", "MAX(ts)"))

    def window(self, depth: int, timed: bool) -> str:
        bounds = ["window_start", "window_end"]
        if not timed and self.rng.random() < 0.3:
            sessions = f"SESSION(TABLE {self.step(depth, True)} PARTITION BY k, DESCRIPTOR(ts), {seconds(4)}) a"
            return self.grouping(sessions, ["k", *bounds], self.pick(*bounds))
        time = "window_time" if timed else self.pick(*bounds, "window_time", "MAX(ts)")
        return self.grouping(f"{self.fixed_windows(depth)} a{self.condition('WHERE', 'a.')}", [*self.some_keys(), *bounds, "window_time"], time)

    def open_windows(self, depth: int, _: bool) -> str:
        return f"SELECT k, v, s, {self.pick('ts', 'window_start', 'window_end', 'window_time')} AS ts FROM {self.fixed_windows(depth)}"

    def ranking(self, source: str, keys: list[str], time: str) -> str:
        # Rows that tie are equal, so the result does not depend on which of them wins.
        order = [f"{it} {self.pick('ASC', 'DESC')} NULLS {self.pick('FIRST', 'LAST')}" for it in self.rng.sample(["k", "v", "s", time], 4)]
        over = f"{'PARTITION BY ' if keys else ''}{', '.join(keys)} ORDER BY {', '.join(order)}"
        numbered = f"SELECT *, ROW_NUMBER() OVER ({over}) AS n FROM {source}{self.condition('WHERE')}"
        limit = self.pick("n = 1", "n = 2", "n <= 3", "n < 3", "4 > n", "n BETWEEN 2 AND 4", "n <= 4 AND n <> 2")
        return f"SELECT k, {self.pick('v', 'n')} AS v, s, {time} AS ts FROM ({numbered}) a WHERE {limit}{self.condition('AND', 'a.')}"

    def top(self, depth: int, _: bool) -> str:
        return self.ranking(self.step(depth), self.some_keys() + self.rng.choice([[], [], ["ts"]]), "ts")

    def window_top(self, depth: int, timed: bool) -> str:
        if timed:
            return self.ranking(self.fixed_windows(depth), [*self.some_keys(), "window_time"], "window_time")
        bounds = self.rng.sample(["window_start", "window_end"], self.rng.randint(1, 2))
        return self.ranking(self.fixed_windows(depth), self.some_keys() + bounds, self.pick("ts", "window_start", "window_end"))

    def pairs(self, left: str, right: str, on: str) -> str:
        kind = self.pick("INNER", "INNER", "INNER", "LEFT", "RIGHT", "FULL")
        columns = ", ".join(f"{self.pick('a.@', 'b.@', 'COALESCE(a.@, b.@)')} AS @".replace("@", it) for it in ("k", "v", "s", "ts"))
        source = f"{left} a {kind} JOIN {right} b ON {on}{self.condition('AND', 'a.', 'b.')}"
        if self.rng.random() < 0.2:
            source += f" {self.pick('INNER', 'LEFT', 'RIGHT')} JOIN {self.step(0)} c ON c.v = {self.pick('a.v', 'b.k')}{self.condition('AND', 'a.', 'b.', 'c.')}"
        return f"SELECT {columns} FROM {source}{self.condition('WHERE', 'a.', 'b.')}"

    def join(self, depth: int, _: bool) -> str:
        on = self.pick("a.k = b.k", "b.v = a.k", "a.k = b.k AND a.s = b.s", "a.k + 1 = b.v", "a.k * 1.0 = b.v")
        return self.pairs(self.step(depth), self.step(depth - self.rng.randrange(2)), on)

    def join_by_time(self, depth: int, _: bool) -> str:
        between = f"b.ts BETWEEN a.ts - {seconds(self.rng.randrange(5))} AND a.ts + {seconds(self.rng.randrange(5))}"
        on = self.pick("a.ts = b.ts", f"a.ts = b.ts + {seconds(4)}", f"a.s = b.s AND {between}", f"a.k = b.k AND a.ts > b.ts AND a.ts - {seconds(8)} < b.ts")
        return self.pairs(self.step(depth, self.rng.random() < 0.4), self.step(depth, self.rng.random() < 0.4), on)


def row(rng: random.Random, number: int) -> dict[str, Any]:
    """Times are up to 3 s out of order, and many are at the edge of a window."""
    values = {"k": rng.randrange(6), "v": rng.randint(-1, 8), "s": rng.choice("abc")}
    time = at(1000 * (number + rng.randrange(3)) + rng.choice([0, 0, 0, 1, 999]))
    return {name: None if rng.random() < 0.15 else value for name, value in values.items()} | {"ts": time}


class Queries(unittest.TestCase):
    def test_random_queries_have_duckdbs_rows(self) -> None:
        rng, cluster, db = random.Random(SEED), Cluster("--log-nodes", "1", "--workers", "0"), duckdb.connect(config={"threads": 1})
        self.addCleanup(cluster.close)
        tables = "SET 'execution.runtime-mode' = 'batch';"
        for partitions, name in enumerate(TABLES, 1):
            rows = [row(rng, number) for number in range(30)]
            cluster.run("stream", "create", name, "--partitions", str(partitions))
            for start in range(0, len(rows), 6):
                cluster.run("stream", "write", name, "-p", str(rng.randrange(partitions)), *map(json.dumps, rows[start : start + 6]))
            db.execute(f"CREATE TABLE {name} ({COLUMNS})")
            db.executemany(f"INSERT INTO {name} VALUES (?, ?, ?, ?)", [list(it.values()) for it in rows])
            tables += f"CREATE TABLE {name} ({COLUMNS}, WATERMARK FOR ts AS ts - {seconds(3)});"
        queries = [Query(rng).text for _ in range(QUERIES)]
        with ThreadPoolExecutor(3) as pool:
            for query, output in [(it, pool.submit(cluster.run, "sql", "--json", "-e", tables + it)) for it in queries]:
                with self.subTest(query):
                    answer = db.execute(re.sub(WINDOW, windows, query)).fetchall()
                    wanted = Counter(tuple(it.isoformat(" ", "milliseconds") if isinstance(it, datetime) else it for it in values) for values in answer)
                    found = Counter(tuple(json.loads(line).values()) for line in output.result().splitlines())
                    self.assertEqual((list(wanted - found)[:3], list(found - wanted)[:3]), ([], []), "missing and extra rows")
