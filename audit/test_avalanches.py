"""Legal input that releases a great deal at once, while workers and nodes die. Each has one right answer. TAGLINE names the program."""

import contextlib
import json
import random
import signal
import tempfile
import threading
import time
import unittest
from collections import Counter
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition

from .clients import settings
from .cluster import LocalCluster, wait_for
from .faults import Faults
from .history import EVENTS, OUTPUTS, History
from .probes import in_background
from .test_commands import PROGRAM

T = 1_700_000_040_000  # the start of a window
AGING_S = 20  # after which a job whose grace is a second holds clicks only for the watermark
FAULTS = ["kill_worker", "kill_leader", "kill_worker", "pause_leader", "kill_all", "wipe"]


def wide(number):
    """An id of 64 bytes, which JSON makes far longer."""
    return f"{number:x}".rjust(64, "\x01")


class Billing(unittest.TestCase):
    def start(self, *options, up=(), nodes=3):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-")))
        self.cluster = LocalCluster(PROGRAM, folder / "cluster", ["--shards", "2", "--workers", "2", *up], nodes)
        self.addCleanup(self.cluster.stop, signal.SIGKILL)
        self.cluster.insist("job", "start", "billing", "--partitions", 2, *options)
        own = {"enable.idempotence": True, "queue.buffering.max.messages": 0, "compression.type": "zstd", "linger.ms": 100,
               "message.max.bytes": 31_000_000, "batch.size": 3_000_000, "batch.num.messages": 1_000_000}
        self.producer = Producer(settings(self.cluster.address) | own)

    def send(self, stream, events, partition=0):
        for event in events:
            value = json.dumps(event) if isinstance(event, dict) else event
            self.producer.produce(stream, value, partition=partition)
        self.assertEqual(self.producer.flush(120), 0)

    def advance(self, ts, streams=EVENTS):
        for stream in streams:
            for partition in range(2):
                self.producer.produce(stream, json.dumps({"heartbeat": True, "ts": ts}), partition=partition)
        self.assertEqual(self.producer.flush(120), 0)

    def count(self, stream):
        return sum(part["end"] for part in json.loads(self.cluster.insist("stream", "describe", stream, "--json").stdout)["offsets"])

    def expect(self, **counts):
        """Waits for exactly so many rows, and none in the other outputs. Returns them by stream, each partition's in order."""
        for stream, count in counts.items():
            wait_for(f"{count} rows of {stream}", lambda: self.count(stream) >= count, 180)
        wait_for("the job to be idle", lambda: all(task["phase"] == "running" and not task["lag"] for task in self.cluster.status()["tasks"]))
        time.sleep(1)
        self.assertEqual({stream: self.count(stream) for stream in OUTPUTS}, dict.fromkeys(OUTPUTS, 0) | counts)
        for log in self.cluster.folder.glob("*.log"):
            self.assertNotIn("panicked", log.read_text(errors="replace"))
        return self.read(**counts)

    def read(self, **counts):
        rows, left = {stream: [] for stream in counts}, sum(counts.values())
        own = {"group.id": "audit", "auto.offset.reset": "error", "fetch.queue.backoff.ms": 10, "check.crcs": True}
        with contextlib.closing(Consumer(settings(self.cluster.address) | own)) as consumer:
            consumer.assign([TopicPartition(stream, partition, 0) for stream in counts for partition in range(2)])
            while left:
                messages = consumer.consume(min(left, 10_000), 60)
                self.assertTrue(messages and not any(message.error() for message in messages))
                for message in messages:
                    rows[message.topic()].append(json.loads(message.value()))
                left -= len(messages)
        return rows


class Avalanches(Billing):
    @contextlib.contextmanager
    def crumbling(self, stream):
        """Afterwards, kills something whenever the stream has grown, so that each death falls in the middle of the avalanche."""
        seen, chance = self.count(stream), random.Random(1)
        yield
        deadline, deaths = time.time() + 5, 0
        while time.time() < deadline and deaths < 12:
            if (count := self.count(stream)) > seen:
                self.cluster.signal(["worker-1", "worker-2", chance.choice(["node-1", "node-2", "node-3", ""])], signal.SIGKILL)
                deadline, deaths, seen = time.time() + 5, deaths + 1, self.count(stream)
        print(f"{deaths} deaths", end=" ", flush=True)
        self.assertGreater(deaths, 0)

    def test_one_impression_frees_a_host_of_clicks_each_with_one_outcome_and_in_order(self):
        self.start("--standbys", 1, "--param", "skew=0s", "--param", "grace=1s")
        count = 200_000
        self.send("clicks", ({"click_id": wide(n), "impression_id": wide(0), "ts": T + 5 - n % 7} for n in range(count)))
        time.sleep(AGING_S)
        with self.crumbling("unbilled"):
            self.send("impressions", [{"impression_id": wide(0), "advertiser": "a", "cpc": 7, "ts": T}])
            self.advance(T + 5000, ["impressions"])
        rows = self.expect(charges=1, unbilled=count - 1)
        self.assertEqual(rows["charges"][0]["click_id"], wide(0))
        due = [(wide(n), "no_impression" if n % 7 == 6 else "duplicate") for n in range(1, count)]
        self.assertTrue([(row["click_id"], row["reason"]) for row in rows["unbilled"]] == due)

    def test_one_heartbeat_closes_a_host_of_windows_each_with_one_row(self):
        self.start("--tasks", 4)
        places = [(wide(n), T) for n in range(150_000)] + [("a", T - 60_000 * n) for n in range(100_000)]
        for partition in range(2):
            self.send("bids", ({"bid_id": "b", "advertiser": name, "price": 1, "ts": ts} for name, ts in places), partition)
        with self.crumbling("spend"):
            self.advance(T + 65_000)
        rows = self.expect(spend=len(places))["spend"]
        self.assertTrue(Counter((row["advertiser"], row["window_start"], row["bids"]) for row in rows) == Counter((*p, 2) for p in places))

    def test_a_few_small_batches_hold_a_host_of_bad_records_each_with_one_reject(self):
        self.start("--tasks", 1)
        count = 1_000_000
        with self.crumbling("rejects"):
            self.send("clicks", [None] * count)
        self.assertTrue(sorted(row["offset"] for row in self.expect(rejects=count)["rejects"]) == list(range(count)))

    def test_large_state_outlives_its_input_its_workers_and_its_shards(self):
        self.start("--tasks", 4, "--input-retention", "1s", "--param", "attribution=1h")
        count, names, history, sent = 600_000, 50_000, History({}, 0, 0, 0), threading.Event()
        faults = Faults(self.cluster, history, 1)

        def disturb():
            while not sent.is_set() and not history.troubles:
                faults.run(FAULTS, time.time() + 0.1)
                self.cluster.insist("shard", "add", 2)
                self.cluster.insist("shard", "rebalance")

        disturbance = in_background(history, disturb)
        self.send("budgets", ({"advertiser": wide(n), "budget": 2 * 10**9, "ts": 0} for n in range(names)))
        for p in range(2):
            self.send("impressions", ({"impression_id": wide(n), "advertiser": wide(n % names), "cpc": 10**9, "ts": T + n} for n in range(p, count, 2)), p)
        time.sleep(10)
        for p in range(2):
            self.send("clicks", ({"click_id": "c", "impression_id": wide(n), "ts": T + count} for n in range(p, count, 2)), p)
        sent.set()
        disturbance.join()
        self.assertEqual(history.troubles, [])
        rows, ledgers = self.expect(charges=count, cutoffs=names), Counter()
        for row in rows["charges"]:
            ledgers[row["advertiser"]] += 1
            self.assertEqual((row["seq"], row["total"]), (ledgers[row["advertiser"]], ledgers[row["advertiser"]] * 10**9))
        self.assertTrue({(r["impression_id"], r["advertiser"]) for r in rows["charges"]} == {(wide(n), wide(n % names)) for n in range(count)})
        self.assertTrue({(row["advertiser"], row["seq"]) for row in rows["cutoffs"]} == {(wide(n), 2) for n in range(names)})
