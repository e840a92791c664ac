"""Records that break a job of one's own (`brittle` in medley.rs), and keys that it does not announce. MEDLEY names the job's program."""

import contextlib
import itertools
import json
import os
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition

from .clients import settings
from .cluster import Cluster, LocalCluster, wait_for
from .test_commands import PROGRAM
from .test_jobs import MEDLEY

WIDTH, MISREAD_ID = 2, 999_999_937


class Poison(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-")))
        self.cluster = LocalCluster(PROGRAM, self.folder / "cluster", ["--shards", "2", "--workers", "0"])
        self.addCleanup(self.cluster.stop, signal.SIGKILL)
        self.worker, self.ids, self.last, self.due = None, itertools.count(1), {}, []
        self.addCleanup(self.dismiss)
        self.hire()
        Cluster(MEDLEY, self.cluster.address).insist("start", "brittle", "--partitions", WIDTH, "--tasks", WIDTH)
        self.producer = Producer(settings(self.cluster.address) | {"enable.idempotence": True, "queue.buffering.max.messages": 0})

    def dismiss(self):
        if self.worker:
            self.worker.kill()
            self.worker.wait()

    def hire(self, **environment):
        self.dismiss()
        with (self.folder / "worker.log").open("a") as log:
            line = [MEDLEY, "worker", "--name", "a", "--cluster", self.cluster.address]
            self.worker = subprocess.Popen(line, stdout=log, stderr=log, env=os.environ | environment)

    def send(self, keys, poison="", id_=None):
        for key in keys:
            dose = {"id": id_ or next(self.ids), "key": key, "poison": poison}
            self.producer.produce("doses", json.dumps(dose), partition=key % WIDTH)
            self.due.append([dose["id"], self.last.get(key, 0), ""])
            self.last[key] = dose["id"]
        self.assertEqual(self.producer.flush(120), 0)

    def assert_output(self, due):
        rows, deadline = [], time.time() + 120
        with contextlib.closing(Consumer(settings(self.cluster.address) | {"group.id": "audit", "auto.offset.reset": "error"})) as consumer:
            consumer.assign([TopicPartition("chains", partition, 0) for partition in range(self.cluster.widths()["chains"])])
            while (messages := consumer.consume(10_000, 2)) or len(rows) < len(due) and time.time() < deadline:
                rows += [json.loads(message.value()) for message in messages]
        self.assertTrue(sorted(rows) == sorted(due), f"{len(rows)} rows for {len(due)}")

    def assert_stops_one_task(self, poison, *named):
        """The poison is record 10 of partition 0. It must outlast a kill of everything, and the other partition must go on."""
        self.send(range(20))
        self.assert_output(due := list(self.due))
        poison()
        self.send([0, 2])
        for pattern in named:
            wait_for(f"`job show` to say {pattern}", lambda: pattern in self.cluster.insist("job", "show", "brittle").stdout)
        self.cluster.signal(["node-1", "node-2", "node-3"], signal.SIGKILL)
        self.hire()
        self.send([1, 3])
        self.assert_output(due + self.due[-2:])

    def assert_goes_on_once_mended(self):
        self.hire(MEDLEY_MENDED="1")
        self.assert_output(self.due)

    def test_a_panic_commits_nothing_and_stops_only_its_task(self):
        self.assert_stops_one_task(lambda: self.send([0], "panic"), "poisoned", "doses", "offset 10")
        self.assert_goes_on_once_mended()

    def test_so_does_an_event_of_over_4_mib(self):
        self.assert_stops_one_task(lambda: self.send([0], "size"), "doses", "offset 10")
        self.assert_goes_on_once_mended()

    def test_so_does_a_record_that_cannot_be_decoded(self):
        self.assert_stops_one_task(lambda: self.producer.produce("doses", "{", partition=0), "doses", "offset 10")

    def test_state_that_cannot_be_read_back_is_not_committed(self):
        self.assert_stops_one_task(lambda: self.send([40], id_=MISREAD_ID), "LossyId")
        self.send([40])
        self.assert_goes_on_once_mended()

    def test_a_key_that_was_not_announced_is_found_after_each_takeover(self):
        """One task gets several times the state that it keeps decoded, in small steps, so that a successor starts from an index."""
        keys = range(1 << 60, (1 << 60) + 2_000_000, WIDTH)
        for first in range(0, len(keys), 5000):
            self.send(keys[first : first + 5000])
        for turn in range(2):
            self.assert_output(self.due)
            self.hire()
            self.send(keys[turn::101])
        self.assert_output(self.due)
        self.assertIn("prefetch", (self.folder / "worker.log").read_text())
