"""Java and franz-go producers and consumers at their defaults, through every kind of crash, pause and cut, while their partitions move.

It needs Maven and Go. TAGLINE names the program, and SEED picks other faults.
"""

import os
import random
import signal
import subprocess
import tempfile
import time
import unittest
from collections import Counter
from itertools import pairwise
from pathlib import Path
from unittest import mock

from .cluster import PASSWORD, LocalCluster, wait_for
from .faults import CUTS, Faults
from .history import History
from .network import Network
from .probes import in_background
from .test_commands import PROGRAM

SOURCES, WIDTH = Path(__file__).resolve().parent.parent / "tests/kafka-clients", 4
FAULTS = ["kill_leader", "pause_leader", "kill_controller", "pause_controller", "kill_all", "pause_all", "wipe", "roll_back",
          "forgetful_majority", "no_majority", "flurry", "rolling_restart", "stutter", *CUTS]


class OtherClients(unittest.TestCase):
    def setUp(self):
        self.folder = folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-")))
        subprocess.run(["mvn", "-q", "-B", "dependency:copy-dependencies", f"-DoutputDirectory={folder}/jars"], cwd=SOURCES / "java", check=True)
        subprocess.run(["javac", "-XDignore.symbol.file", "-cp", f"{folder}/jars/*", "-d", folder, "Client.java"], cwd=SOURCES / "java", check=True)
        subprocess.run(["go", "build", "-buildvcs=false", "-o", folder / "franz-go"], cwd=SOURCES / "go", check=True)
        self.programs = {"java": ["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", f"{folder}/jars/*:{folder}", "Client"], "go": [folder / "franz-go"]}

    def test_both_in_plain_text(self):
        self.start_cluster()
        self.play(["java", "go"], "")

    def test_java_with_tls_and_a_password(self):
        self.start_cluster("--secure")
        self.enterContext(mock.patch.dict(os.environ, TAGLINE_TLS=str(member := self.cluster.folder / "tls/localhost")))
        self.cluster.add_user("ann", "--read", "events", "--write", "events")
        login = f'org.apache.kafka.common.security.scram.ScramLoginModule required username="ann" password="{PASSWORD}";'
        self.play(["java"], "security.protocol=SASL_SSL\nsasl.mechanism=SCRAM-SHA-512\nssl.truststore.type=PEM\n"
                            f"ssl.truststore.location={member}/ca.pem\nsasl.jaas.config={login}")

    def start_cluster(self, *options):
        self.cluster = LocalCluster(PROGRAM, self.folder / "cluster", ["--shards", "3", "--workers", "2", *options], network=Network())
        self.addCleanup(self.cluster.stop, signal.SIGKILL)

    def start(self, name, client, command, last_word, settings):
        address = self.cluster.address if client == "java" else self.cluster.address.split(",")[0]
        with (self.folder / f"{name}.rows").open("w") as rows:
            child = subprocess.Popen([*self.programs[client], command, address, "events", last_word], stdin=subprocess.PIPE, stdout=rows,
                                     text=True, env=os.environ | {"CLIENT_SETTINGS": settings})
        self.addCleanup(self.enterContext(child).kill)
        return child

    def rows(self, name):
        """The (partition, offset, value) of each whole line that a client has printed."""
        lines = (self.folder / f"{name}.rows").read_text().split("\n")[:-1]
        return [(int(partition), int(offset), value) for partition, offset, value in map(str.split, lines)]

    def play(self, clients, settings):
        seed, history, sent = int(os.environ.get("SEED", 1)), History({}, 0, 0, 0), 0
        self.cluster.insist("stream", "create", "events", "--partitions", WIDTH)
        producers = {f"{it}-{codec}": self.start(f"{it}-{codec}", it, "produce", codec, settings) for it in clients for codec in ("none", "gzip")}
        for client in clients:
            self.start(f"{client}-reader", client, "consume", f"events-{client}", settings)

        def move():
            chance = random.Random(seed)
            while faults.is_alive():
                time.sleep(3)
                with self.cluster.changing:
                    self.cluster.command("shard", "move", "--stream", "events", "--partition", chance.randrange(WIDTH), "--to", chance.randint(1, 3))

        faults = in_background(history, lambda: Faults(self.cluster, history, seed).run(FAULTS, time.time() + 0.1))
        moves = in_background(history, move)
        while moves.is_alive():
            for name, producer in producers.items():
                print(*(f"{name}/{sent + n:08}" for n in range(10)), sep="\n", file=producer.stdin, flush=True)
            sent += 10
            time.sleep(0.05)
        self.assertEqual(history.troubles, [])
        for name, producer in producers.items():
            producer.stdin.close()
            self.assertEqual(producer.wait(120), 0, name)
        self.judge(clients, producers, sent)

    def judge(self, clients, producers, sent):
        acknowledged = sorted(row for name in producers for row in self.rows(name))
        print(len(acknowledged), "acknowledged", flush=True)
        self.assertTrue(sorted(row[2] for row in acknowledged) == sorted(f"{name}/{n:08}" for name in producers for n in range(sent)), "each once")
        ends = Counter(row[0] for row in acknowledged)
        self.assertTrue([row[:2] for row in acknowledged] == [(it, n) for it in sorted(ends) for n in range(ends[it])], "offsets have no gaps")
        for name in producers:
            own = [row for row in acknowledged if row[2].startswith(name)]
            self.assertTrue(all(a[2] < b[2] for a, b in pairwise(own) if a[0] == b[0]), f"the order of {name}")
        for client in clients:  # A consumer that has lost its place in the group reads again from its last commit.
            wait_for(f"{client} to read everything", lambda: len(set(self.rows(f"{client}-reader"))) >= len(acknowledged), 120)
            self.assertTrue(set(self.rows(f"{client}-reader")) == set(acknowledged), f"{client} read just what was acknowledged")
