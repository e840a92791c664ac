"""Connections between nodes that a router forgets while they are idle, as the one for snapshots mostly is. TAGLINE names the program."""

import signal
import tempfile
import time
import unittest
from pathlib import Path

from confluent_kafka import Producer

from .clients import settings
from .cluster import LocalCluster
from .faults import Faults
from .history import History
from .network import Network
from .probes import in_background
from .test_commands import PROGRAM


class Silence(unittest.TestCase):
    def test_a_wiped_node_catches_up_although_the_connection_that_brought_its_last_snapshot_is_silent_for_good(self):
        folder, history = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-"))), History({}, 0, 0, 0)
        cluster = LocalCluster(PROGRAM, folder / "cluster", ["--shards", "3", "--workers", "0"], network=Network())
        self.addCleanup(cluster.stop, signal.SIGKILL)
        cluster.insist("stream", "create", "t", "--partitions", 1)
        producer, sent, forgotten = Producer(settings(cluster.address) | {"enable.idempotence": True, "linger.ms": 0}), [], []

        def fail():
            for _ in range(4):
                time.sleep(4)
                forgotten.append(cluster.network.forget_idle(cluster.children(), 2))
                with cluster.dead("node-3"):
                    Faults(cluster, history, 0)._replace("node-3")
                cluster.heal()

        faults = in_background(history, fail)
        while faults.is_alive():
            sent.append(f"{len(sent):01000}")
            producer.produce("t", sent[-1], partition=0)
            producer.poll(0.001)
        print("forgotten:", forgotten)
        self.assertEqual(history.troubles, [])
        self.assertTrue(any(forgotten))
        self.assertEqual(producer.flush(120), 0)
        self.assertTrue(cluster.insist("stream", "read", "t").stdout.splitlines() == sent, "each record once, in order")
