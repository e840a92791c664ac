"""What a partition says that it has can be fetched, while it is trimmed and moved, and its nodes fail. TAGLINE names the program."""

import contextlib
import json
import os
import random
import signal
import struct
import tempfile
import threading
import time
import unittest
from pathlib import Path

from confluent_kafka import Producer

from . import bounds
from .clients import settings
from .cluster import LocalCluster, wait_for
from .faults import Faults
from .history import History
from .probes import in_background
from .test_commands import PROGRAM
from .wire import EARLIEST, Connection, string

SEED, SECONDS, WIDTH = int(os.environ.get("SEED", 1)), 60, 3
FAULTS = ["kill_leader", "pause_leader", "kill_all", "wipe", "roll_back", "rolling_restart", "visitors", "stutter", "flip_bytes"]


class Bounds(unittest.TestCase):
    def start(self, *options):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-")))
        cluster = LocalCluster(PROGRAM, folder / "cluster", ["--workers", "0", *options])
        self.addCleanup(cluster.stop, signal.SIGKILL)
        return cluster

    def test_the_first_offset_is_right_at_the_moment_when_an_earlier_home_loses_its_last_record(self):
        """No faults. Record 0 is trimmed, record 1 ages out of the old shard, and record 2 is on the new one for three seconds more."""
        cluster, history, wrong, judged = self.start("--shards", "2"), History({}, 0, 0, 0), [], 0
        producer = Producer(settings(cluster.address) | {"enable.idempotence": True})

        def write(stream):
            producer.produce(stream, bytes(2000), partition=0)
            self.assertEqual(producer.flush(60), 0)

        def describe(stream):
            return json.loads(cluster.insist("stream", "describe", stream, "--json").stdout)["offsets"][0]

        def watch(stream, when, port, seen):
            topic = struct.pack(">i", 1) + string(stream)
            request = struct.pack(">i", -1) + topic + struct.pack(">i", 500) + struct.pack(">iq", 0, when) * 500
            with Connection("127.0.0.1", port, 60) as connection:
                while not any(offset != 1 for _, offset in set(seen)):
                    answers = struct.iter_unpack(">4xh8xq", connection.ask(2, 1, request)[len(topic) + 4 :])
                    seen.update((when, offset) for error, offset in answers if not error)

        for stream in (f"t{n}" for n in range(10)):
            cluster.insist("stream", "create", stream, "--partitions", 1)
            cluster.insist("stream", "alter", stream, "--partition-bytes", "1KiB")
            write(stream)
            write(stream)
            wait_for("a trim", lambda: describe(stream)["start"] == 1)
            cluster.insist("shard", "move", "--stream", stream, "--partition", 0, "--to", 3 - describe(stream)["shard"])
            time.sleep(3)
            write(stream)
            seen, questions = set(), [(when, cluster.port + node) for when in (EARLIEST, EARLIEST, EARLIEST, 0) for node in range(3)]
            watchers = [in_background(history, lambda it=it: watch(stream, *it, seen)) for it in questions]
            cluster.insist("stream", "alter", stream, "--retention", "3s")
            for watcher in watchers:
                watcher.join()
            if describe(stream)["start"] == 2:  # or else record 2 has gone as well, and any answer may have been true
                judged += 1
                wrong += [f"{stream}: {offset} for the time {when}" for when, offset in seen if offset not in (1, 2)]
        self.assertEqual(wrong + history.troubles, [])
        self.assertTrue(judged)

    def test_no_offset_is_out_of_range_until_the_first_has_passed_it(self):
        cluster = self.start("--shards", "24", "--disk-quota", "512MiB")  # for small files
        history, stopping, moves = History({}, 0, 0, 0), threading.Event(), []
        limits = {"small": ["--partition-bytes", "256KiB"], "large": ["--partition-bytes", "4MiB"], "brief": ["--retention", "3s"]}
        for stream, limit in limits.items():
            cluster.insist("stream", "create", stream, "--partitions", WIDTH)
            cluster.insist("stream", "alter", stream, *limit)

        def write():
            """With lulls, so that some homes get nothing, and some partitions are emptied."""
            chance, producer = random.Random(SEED), Producer(settings(cluster.address) | {"enable.idempotence": True, "linger.ms": 0})
            places = [(stream, partition) for stream in limits for partition in range(WIDTH)]
            while not stopping.is_set():
                busy, until = chance.sample(places, 6), time.time() + 4
                while time.time() < until:
                    if len(producer) < 500:
                        stream, partition = chance.choice(busy)
                        producer.produce(stream, bytes(chance.choice([10, 1000, 50_000])), partition=partition)
                    time.sleep(0.003)
                    producer.poll(0)
            self.assertEqual(producer.flush(120), 0)

        def move():
            chance = random.Random(SEED)
            while not stopping.wait(0.2):
                where = ["--stream", chance.choice(list(limits)), "--partition", chance.randrange(WIDTH), "--to", chance.randint(1, 24)]
                with cluster.changing:
                    moves.append(cluster.command("shard", "move", *where).returncode == 0)

        with contextlib.ExitStack() as ending:
            for thread in [in_background(history, work) for work in (write, move)]:
                ending.callback(thread.join)
            for stream in limits:
                ending.callback(lambda it=bounds.Bounds(cluster.address, history, stream, WIDTH, SEED, 0.002): print(it.stream, dict(it.stop())))
            ending.callback(stopping.set)
            faults = Faults(cluster, history, SEED)
            faults.run(FAULTS, time.time() + SECONDS)
            if sum(moves) <= 10:  # How many moves fit between the faults depends on the machine's speed.
                faults.run(FAULTS, time.time() + SECONDS)
        print(sum(moves), "moves")
        self.assertEqual([*history.troubles, *bounds.judge(history)][:5], [])
        self.assertGreater(sum(moves), 10)
        self.assertFalse([log.name for log in cluster.folder.glob("*.log") if "panicked" in log.read_text(errors="replace")])
