"""Promises about what a long life or a long silence costs. They take too long for every change. TAGLINE names the program."""

import json
import signal
import tempfile
import time
import unittest
from pathlib import Path

from confluent_kafka import Producer

from .clients import settings
from .cluster import LocalCluster, wait_for
from .mechanisms import caches
from .test_commands import PROGRAM

MOST_TAGS = 250_000


class Limits(unittest.TestCase):
    def setUp(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-")))
        self.cluster = LocalCluster(PROGRAM, folder / "cluster", ["--shards", "1", "--workers", "1", "--worker-memory", "1MiB"])
        self.addCleanup(self.cluster.stop, signal.SIGKILL)

    def store(self, records):
        """Each (stream, partition, value) must be acknowledged. Returns their offsets."""
        answers = []
        producer = Producer(settings(self.cluster.address) | {"enable.idempotence": True, "queue.buffering.max.messages": 0})
        for stream, partition, value in records:
            producer.produce(stream, value, partition=partition, on_delivery=lambda error, message: answers.append((error, message.offset())))
        self.assertEqual(producer.flush(120), 0)
        self.assertEqual({error for error, _ in answers}, {None})
        return [offset for _, offset in answers]

    def test_a_shard_outlives_more_tags_than_it_can_hold_at_once(self):
        width = 4000
        for life in range(MOST_TAGS * 11 // 10 // width):
            self.cluster.insist("stream", "create", "wide", "--partitions", width, unless=["exists"])
            self.assertEqual(set(self.store(("wide", partition, b"x") for partition in range(width))), {0})
            self.cluster.insist("stream", "delete", "wide", unless=["there is no"])
            if life % 10 == 5:
                self.cluster.signal(["node-1", "node-2", "node-3"], signal.SIGKILL)

    def test_impressions_take_little_memory_while_clicks_are_silent_and_then_all_are_charged(self):
        self.cluster.insist("job", "start", "billing", "--partitions", 1, "--param", "attribution=10s", "--param", "grace=1s")
        count, origin = 300_000, int(time.time() * 1000) - 10_000_000

        def events(stream, **fields):
            return ((stream, 0, json.dumps({"impression_id": f"i{n}", "ts": origin + 20 * n} | fields)) for n in range(count))

        def charges():
            return json.loads(self.cluster.insist("stream", "describe", "charges", "--json").stdout)["offsets"][0]["end"]

        self.store(events("impressions", advertiser="a", cpc=1))
        time.sleep(4)
        on_disk = sum(cache.stat().st_size for cache in caches(self.cluster.children()["worker-1"]))
        state_bytes = max(task["state_bytes"] for task in self.cluster.status()["tasks"])
        self.assertTrue(state_bytes - on_disk < 1 << 20 and state_bytes > 4 << 20, f"{on_disk} of {state_bytes} bytes are on disk")
        for _ in range(2):
            self.cluster.signal(["worker-1"], signal.SIGKILL)
            time.sleep(4)
        self.store(events("clicks", click_id="c"))
        wait_for("every click to be charged", lambda: charges() >= count)
        self.assertEqual(charges(), count)
