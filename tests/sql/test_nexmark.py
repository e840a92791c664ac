"""Nexmark's queries run as jobs, fed and read by Kafka clients, while workers and a log leader are killed. DuckDB gives the answers."""

import json
import os
import random
import re
import signal
import subprocess
import time
import unittest
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition
from local_cluster import ROOT, TAGLINE, Cluster

QUERIES = ROOT / "crates/testbed/src/nexmark/queries.sql"
EVENTS = 30_000
PARTITIONS = 3
START = datetime.fromisoformat("2024-03-09 23:58:00")
TYPES = {"ts": "TIMESTAMP", "expires": "TIMESTAMP"}
Event = tuple[str, dict[str, Any]]


def at(ms: int) -> str:
    return (START + timedelta(milliseconds=ms)).isoformat(" ", "milliseconds")


def events(rng: random.Random) -> Iterator[Event]:
    """The events of `tagline bench nexmark`, made harder: ten times as far apart, up to 3 s out of order, and with nulls and escapes."""
    lines = subprocess.check_output([TAGLINE, "bench", "nexmark", "--print-events", str(EVENTS)], text=True).splitlines()
    for number, (stream, text) in enumerate(line.split(" ", 1) for line in lines):
        # No two times are equal.
        ms = number * 10 + rng.choice([0, 1001, 2002, 2993])
        row = json.loads(text) | {"ts": at(ms)}
        if stream == "persons":
            row |= {"name": f'Zoë "{row["name"]}"', "state": None if rng.random() < 0.2 else row["state"]}
        elif stream == "auctions":
            row["expires"] = at(ms + rng.randrange(20_000))
        yield stream, row


def windows(call: re.Match[str]) -> str:
    """A window function as plain SQL."""
    table, lengths = call["table"], [1000 * int(seconds) for seconds in re.findall(r"\d+", call["lengths"])]
    slide, size = lengths[0], lengths[-1]
    if key := call["key"]:
        opens = f"SELECT *, COALESCE(ts > LAG(ts) OVER (PARTITION BY {key} ORDER BY ts) + to_milliseconds({size}), TRUE) AS opens FROM {table}"
        numbered = f"SELECT *, SUM(opens::INT) OVER (PARTITION BY {key} ORDER BY ts) AS number FROM ({opens})"
        bounds = f"MIN(ts) OVER whole AS window_start, MAX(ts) OVER whole + to_milliseconds({size}) AS window_end"
        return f"(SELECT *, {bounds} FROM ({numbered}) WINDOW whole AS (PARTITION BY {key}, number))"
    start = f"(epoch_ms(ts) // {slide} - back) * {slide}"
    bounds = f"epoch_ms({start}) AS window_start, epoch_ms({start} + {size}) AS window_end, epoch_ms({start} + {size} - 1) AS window_time"
    return f"(SELECT {table}.*, {bounds} FROM {table}, range({size // slide}) steps(back))"


def answers(sent: list[Event], folder: Path) -> dict[str, Counter[tuple[Any, ...]]]:
    db = duckdb.connect()
    db.execute("CREATE MACRO date_format(ts, pattern) AS IF(pattern = 'HH:mm', strftime(ts, '%H:%M'), strftime(ts, '%Y-%m-%d'))")
    db.execute("CREATE MACRO split_index(text, separator, index) AS split_part(text, separator, index + 1)")
    for stream in ("persons", "auctions", "bids"):
        rows, file = [row for to, row in sent if to == stream], folder / f"{stream}.json"
        file.write_text(json.dumps(rows))
        columns = {name: TYPES.get(name, "BIGINT" if isinstance(value, int) else "VARCHAR") for name, value in rows[0].items()}
        db.read_json(str(file), columns=columns).create(stream[:-1])
    call = r"(TUMBLE|HOP|SESSION)\(TABLE (?P<table>\w+)( PARTITION BY (?P<key>\w+))?, DESCRIPTOR\(ts\)(?P<lengths>[^)]*)\)"
    results = {}
    for name, query in re.findall(r"INSERT INTO (\w+) ([^;]*);", QUERIES.read_text()):
        found = db.execute(re.sub(call, windows, query)).fetchall()
        results[name] = Counter(tuple(it.isoformat(" ", "milliseconds") if isinstance(it, datetime) else it for it in row) for row in found)
    return results


class Nexmark(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = Cluster("--workers", "3")
        self.addCleanup(self.cluster.close)

    def kill(self, role: str, rng: random.Random) -> None:
        status = self.cluster.json("status")
        leaders = {shard["leader"] for shard in status["shards"]}
        nodes = [node for node in status["nodes"] if node["up"] and node["role"] == role and (role == "worker" or node["id"] in leaders)]
        os.kill(rng.choice(nodes)["pid"], signal.SIGKILL)

    def send(self, sent: list[Event], rng: random.Random) -> None:
        failures: list[Any] = []
        settings = {"bootstrap.servers": self.cluster.address, "enable.idempotence": True, "log_level": 0, "delivery.report.only.error": True}
        producer = Producer({**settings, "on_delivery": lambda error, _: failures.append(error)})
        faults = {EVENTS // 4: "worker", EVENTS // 2: "log", 3 * EVENTS // 4: "worker"}
        for number, (stream, row) in enumerate(sent):
            producer.produce(stream, json.dumps(row), partition=rng.randrange(PARTITIONS))
            if number in faults:
                self.kill(faults[number], rng)
            if number % 100 == 0:
                time.sleep(0.03)
        for stream in ("persons", "auctions", "bids"):
            for partition in range(PARTITIONS):
                producer.produce(stream, json.dumps({"ts": at(10**7)}), partition=partition)
        self.assertEqual((producer.flush(120), [it for it in failures if it]), (0, []))

    def test_every_result_is_duckdbs_although_workers_and_a_leader_are_killed(self) -> None:
        rng = random.Random(1)
        sent = list(events(rng))
        expected = answers(sent, self.cluster.folder)
        self.cluster.run("sql", "-e", f"SET 'partitions' = '{PARTITIONS}';\n{QUERIES.read_text()}")
        self.send(sent, rng)

        consumer = Consumer({"bootstrap.servers": self.cluster.address, "group.id": "judge", "enable.auto.commit": False, "log_level": 0})
        self.addCleanup(consumer.close)
        consumer.assign([TopicPartition(name, partition, OFFSET_BEGINNING) for name in expected for partition in range(PARTITIONS)])
        latest: dict[Any, dict[Any, Any]] = defaultdict(dict)

        def result(name: str) -> Counter[tuple[Any, ...]]:
            return Counter(tuple(json.loads(value, parse_float=Decimal).values()) for value in latest[name].values() if value is not None)

        deadline = time.monotonic() + 90
        while time.monotonic() < deadline:
            records = consumer.consume(100_000, 2)
            for record in records:
                if not record.error():
                    latest[record.topic()][record.partition(), record.key() or record.offset()] = record.value()
            if not records and all(result(name) == rows for name, rows in expected.items()):
                break
        for name, rows in expected.items():
            with self.subTest(name):
                self.assertTrue(rows, "the input gives this query no rows")
                self.assertEqual((list(rows - result(name))[:3], list(result(name) - rows)[:3]), ([], []), "missing and extra rows")
                self.assertEqual(self.cluster.records(f"{name}-rejects"), [])
