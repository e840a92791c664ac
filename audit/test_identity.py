"""Two clusters with the same name and addresses, whose disks get mixed up. TAGLINE names the program."""

import signal
import time

from confluent_kafka import Producer

from .clients import settings
from .history import History
from .probes import in_background
from .test_avalanches import Billing

NODES = ("node-1", "node-2", "node-3")


class Twins(Billing):
    def setUp(self):
        """A twin is created by a mistaken `init` on empty folders, and gets later terms and a longer log than the real cluster has."""
        self.start()
        self.cluster.insist("stream", "create", "t", "--partitions", 1)
        self.sent, self.id = [f"real {n}" for n in range(100)], self.cluster.status()["cluster_id"]
        self.send("t", self.sent)
        del self.producer
        with self.cluster.dead(*NODES):
            self.move(NODES, "", ".real")
            for turn in range(3):
                with self.cluster.by_hand() as start:
                    for node in NODES:
                        start(node)
                    self.cluster.insist("init")
                    self.cluster.insist("stream", "create", "t", "--partitions", 1, unless=["exists"])
                    self.cluster.insist("stream", "write", "t", input="twin\n" * 1000)
                    twin = self.cluster.status()
                    self.assertNotEqual(twin["cluster_id"], self.id)
                    self.assertEqual([node for node in twin["nodes"] if node["role"] == "worker"], [], "a worker has joined the twin")
            self.move(NODES, "", ".twin")
            self.move(NODES, ".real", "")
        self.cluster.heal()

    def move(self, nodes, old, new):
        for node in nodes:
            (self.cluster.folder / f"{node}{old}").rename(self.cluster.folder / f"{node}{new}")

    def files(self, node):
        return {path.name: path.read_bytes() for path in (self.cluster.folder / node).iterdir()}

    def judge(self):
        self.cluster.heal()
        self.assertEqual(self.cluster.status()["cluster_id"], self.id)
        self.assertTrue(self.cluster.insist("stream", "read", "t").stdout.splitlines() == self.sent, "the real records, each once and in order")

    def test_under_load_a_twins_folder_is_refused_unchanged_or_at_least_never_heard(self):
        producer, history = Producer(settings(self.cluster.address) | {"enable.idempotence": True}), History({}, 0, 0, 0)

        def mix_up():
            with self.cluster.dead("node-1"), self.cluster.by_hand() as start:
                self.move(["node-1"], "", ".real"), self.move(["node-1"], ".twin", "")
                before = self.files("node-1")
                self.assertNotEqual(start("node-1").wait(60), 0)
                self.assertTrue(self.files("node-1") == before, "the folder is unchanged")
                with self.cluster.paused("node-2", "node-3"):  # it hears nobody, and so starts
                    stranger = start("node-1")
                    time.sleep(6)
                time.sleep(6)
                stranger.send_signal(signal.SIGKILL), stranger.wait()
                self.move(["node-1"], "", ".twin"), self.move(["node-1"], ".real", "")

        faults = in_background(history, mix_up)
        while faults.is_alive():
            self.sent.append(f"real {len(self.sent)}")
            producer.produce("t", self.sent[-1], partition=0)
            producer.poll(0), time.sleep(0.002)
        self.assertEqual((history.troubles, producer.flush(120)), ([], 0))
        self.judge()

    def test_founders_that_know_the_id_wait_for_their_disks(self):
        with self.cluster.dead(*NODES):
            self.move(NODES, "", ".real")
            with self.cluster.by_hand() as start:
                nodes = [start(node, "--cluster-id", self.id) for node in NODES]
                time.sleep(6)
                self.assertEqual([node.poll() for node in nodes], [None] * 3)
            self.assertEqual([path for node in NODES for path in self.cluster.folder.glob(f"{node}/*")], [])
            self.move(NODES, ".real", "")
        self.judge()
