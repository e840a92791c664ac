"""Nexmark's queries 12 and 13, whose answers depend on when each record was logged. Workers and a log leader are killed."""

import json
import os
import random
import signal
import time
import unittest
from collections import Counter
from typing import Any

import duckdb
from confluent_kafka import Producer
from local_cluster import Cluster, wait_for

BIDS = 6000
KEYS = 100
QUERIES = """
SET 'partitions' = '3';
CREATE TABLE bids (id BIGINT, auction BIGINT, bidder BIGINT, arrival AS PROCTIME());
CREATE TABLE side_input (k BIGINT PRIMARY KEY, v STRING);

-- This job tells the judge when each bid was logged.
CREATE TABLE arrivals (bidder BIGINT, arrival TIMESTAMP(3));
INSERT INTO arrivals SELECT bidder, arrival FROM bids;

CREATE TABLE q12 (bidder BIGINT, n BIGINT, since TIMESTAMP(3));
INSERT INTO q12 SELECT bidder, COUNT(*), window_start FROM TUMBLE(TABLE bids, DESCRIPTOR(arrival), INTERVAL '1' SECOND)
GROUP BY bidder, window_start, window_end;

CREATE TABLE q13 (id BIGINT, v STRING);
INSERT INTO q13 SELECT b.id, s.v FROM bids b JOIN side_input FOR SYSTEM_TIME AS OF b.arrival AS s ON MOD(b.auction, 100) = s.k;
"""


class LogTime(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = Cluster("--workers", "3")
        self.addCleanup(self.cluster.close)

    def kill(self, role: str, rng: random.Random) -> None:
        status = self.cluster.json("status")
        leaders = {shard["leader"] for shard in status["shards"]}
        nodes = [node for node in status["nodes"] if node["up"] and node["role"] == role and (role == "worker" or node["id"] in leaders)]
        os.kill(rng.choice(nodes)["pid"], signal.SIGKILL)

    def rows(self, stream: str) -> Counter[tuple[Any, ...]]:
        lines = self.cluster.run("stream", "read", stream).splitlines()
        return Counter(tuple(json.loads(line).values()) for line in lines)

    def send(self, rng: random.Random) -> Counter[tuple[int, str]]:
        """Changes the side input between three rounds of bids, with a fault in each. Gives the answer to query 13."""
        failures: list[Any] = []
        settings = {"bootstrap.servers": self.cluster.address, "enable.idempotence": True, "log_level": 0}
        producer = Producer({**settings, "on_delivery": lambda error, _: failures.append(error)})
        table: dict[int, str | None] = {}
        joined: Counter[tuple[int, str]] = Counter()
        for turn, role in enumerate(["worker", "worker", "log"]):
            for key in rng.sample(range(KEYS), KEYS // 2):
                table[key] = f"{key} in round {turn}" if rng.random() < 0.8 else None
                producer.produce("side_input", table[key] and json.dumps({"k": key, "v": table[key]}), str(key))
            for number in range(turn * BIDS // 3, (turn + 1) * BIDS // 3):
                if number % 200 == 0:
                    self.assertEqual(producer.flush(120), 0)
                    time.sleep(0.1)
                auction = rng.randrange(10_000)
                producer.produce("bids", json.dumps({"id": number, "auction": auction, "bidder": rng.randrange(30)}), partition=number % 3)
                if value := table.get(auction % KEYS):
                    joined[number, value] += 1
                if number % (BIDS // 3) == 900:
                    self.kill(role, rng)
            self.assertEqual((producer.flush(120), [it for it in failures if it]), (0, []))
        return joined

    def test_windows_of_arrival_close_by_themselves_and_each_bid_gets_the_row_that_was_logged_before_it(self) -> None:
        self.cluster.run("sql", "-e", QUERIES)
        joined = self.send(random.Random(1))
        wait_for("all arrivals", lambda: self.rows("arrivals").total() >= BIDS)
        wait_for("all windows", lambda: sum(row[1] for row in self.rows("q12").elements()) >= BIDS)
        wait_for("all joined bids", lambda: self.rows("q13").total() >= joined.total())
        self.assertEqual(self.rows("q13"), joined)

        file = self.cluster.folder / "arrivals.json"
        file.write_text(self.cluster.run("stream", "read", "arrivals"))
        arrivals = duckdb.read_json(str(file), columns={"bidder": "BIGINT", "arrival": "TIMESTAMP"})
        windows = arrivals.query("bids", "SELECT bidder, COUNT(*), strftime(arrival, '%Y-%m-%d %H:%M:%S.000') FROM bids GROUP BY ALL")
        self.assertEqual(self.rows("q12"), Counter(windows.fetchall()))

        shown = self.cluster.run("job", "show", "q13")
        self.assertTrue("INSERT INTO q13 SELECT b.id" in shown and "plan=" not in shown, shown)
        self.cluster.run("job", "stop", "q13")
        self.cluster.run("sql", "-e", QUERIES.replace("SELECT", "select"))
