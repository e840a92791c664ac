"""What is unsupported or unsafe is refused whole, and a node that is alone, or whose log is not read, still answers. TAGLINE names the program."""

import fcntl
import os
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, NewTopic

from .clients import settings
from .cluster import Cluster, LocalCluster, forget_crash_notes, free_ports, wait_for
from .test_commands import PROGRAM
from .wire import Connection, batch, record

TRANSACTIONAL, CONTROL = 0x10, 0x20


class Refusals(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-")))

    def up(self, nodes):
        cluster = LocalCluster(PROGRAM, self.folder / "cluster", ["--shards", "1", "--workers", "0"], nodes)
        self.addCleanup(cluster.stop, signal.SIGKILL)
        return cluster

    def test_stray_transactional_batches_unknown_settings_and_placed_replicas_are_refused_and_leave_nothing(self):
        cluster = self.up(1)
        admin = AdminClient(settings(cluster.address))
        for topic, error in (
            (NewTopic("a", 1, config={"cleanup.policy": "archive"}), "INVALID_CONFIG"),
            (NewTopic("b", 1, config={"cleanup.policy": "compact,archive"}), "INVALID_CONFIG"),
            (NewTopic("c", 1, config={"message.timestamp.type": "ArrivalTime"}), "INVALID_CONFIG"),
            (NewTopic("d", 1, replica_assignment=[[1]]), "INVALID_REPLICA_ASSIGNMENT"),
        ):
            with self.assertRaisesRegex(KafkaException, error):
                admin.create_topics([topic])[topic.topic].result()
        self.assertEqual(cluster.widths(), {})
        cluster.insist("stream", "create", "t", "--partitions", 1)
        cluster.insist("stream", "write", "t", "plain")
        with Connection("127.0.0.1", cluster.port, 120) as connection:
            for attributes in (TRANSACTIONAL, TRANSACTIONAL | CONTROL):
                self.assertNotEqual(connection.produce("t", 0, batch(record(0, b"half"), 1, attributes))[0], 0)
        self.assertEqual(cluster.insist("stream", "read", "t").stdout.splitlines(), ["plain"])

    def test_nothing_listens_beyond_loopback_unless_it_is_told_how(self):
        port = free_ports()
        node = ["node", "--id", 1, "--dir", self.folder / "node", "--create", f"1=127.0.0.1:{port}"]
        for words in (node, ["worker", "--name", "w", "--cluster", self.up(1).address]):
            for host in ("0.0.0.0", "[::]"):
                answer = subprocess.run([PROGRAM, *map(str, words), "--listen", f"{host}:{port}"], capture_output=True, text=True, timeout=120)
                self.assertGreater(answer.returncode, 0)
                self.assertIn("--insecure", answer.stderr)

    def test_status_answers_from_one_node_and_names_the_remedy(self):
        cluster = self.up(3)
        cluster.insist("stream", "create", "t", "--partitions", 1)
        cluster.insist("stream", "write", "t", "kept")
        cluster.heal()
        survivor = Cluster(PROGRAM, f"127.0.0.1:{cluster.port}")
        with cluster.dead("node-2", "node-3"), cluster.by_hand() as start:
            wait_for("one node to be up", lambda: [node["id"] for node in survivor.status()["nodes"] if node["up"]] == [1])
            forget_crash_notes(cluster.folder / "node-2")
            start("node-2")
            wait_for("the remedy", lambda: any("tagline recover" in warning for warning in survivor.status()["warnings"]))
            survivor.insist("recover", "--lost", 3)
            self.assertEqual(survivor.insist("stream", "read", "t").stdout.splitlines(), ["kept"])

    def test_a_node_and_a_worker_go_on_while_nobody_reads_their_logs(self):
        unread, log = os.pipe()
        self.addCleanup(os.close, unread)
        self.addCleanup(os.close, log)
        os.write(log, bytes(fcntl.fcntl(log, fcntl.F_GETPIPE_SZ)))
        cluster = Cluster(PROGRAM, address := f"127.0.0.1:{free_ports()}")
        node = ["node", "--id", "1", "--dir", self.folder / "node", "--listen", address, "--create", f"1={address}"]
        for words in (node, ["worker", "--name", "w", "--cluster", address]):
            process = self.enterContext(subprocess.Popen([PROGRAM, *words], stdout=log, stderr=log, env=os.environ | {"TAGLINE_LOG": "trace"}))
            self.addCleanup(process.kill)
        cluster.insist("init")
        cluster.insist("job", "start", "billing", "--partitions", 1)
        cluster.insist("stream", "write", "clicks", "nonsense")
        wait_for("a reject", lambda: cluster.insist("stream", "read", "rejects").stdout)
