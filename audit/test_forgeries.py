"""Messages between nodes are changed on the way, and given right checksums. A shard may suffer, but no node may crash at every start.

TAGLINE names the program, and SEED picks other changes.
"""

import contextlib
import os
import random
import signal
import subprocess
import tempfile
import time
import unittest
import warnings
from pathlib import Path

from .cluster import LocalCluster, wait_for
from .forger import Forger
from .test_commands import PROGRAM

NODES = ("node-1", "node-2", "node-3")


class RandomForger(Forger):
    def __init__(self, seed):
        self.random, self.share = random.Random(seed), 0

    def forge(self, body, is_inbound):
        if is_chosen := is_inbound and self.random.random() < self.share:
            at = self.random.randrange(min(len(body), self.random.choice([40, 200, len(body)])))
            body[at : at + 1] = self.random.choice([[body[at] ^ 1 << self.random.randrange(7)], [0], [127], b"\xff" * 9 + b"\x01"])
        return is_chosen


class Forgeries(unittest.TestCase):
    def test_nodes_start_again_after_forged_messages(self):
        warnings.simplefilter("ignore", ResourceWarning)  # a proxy's sockets are closed when its threads end
        for turn in range(8):
            with self.subTest(turn):
                self.forge(RandomForger(f"{os.environ.get('SEED')} {turn}"))

    def forge(self, forger):
        folder = Path(tempfile.mkdtemp(prefix="audit-"))
        cluster = LocalCluster(PROGRAM, folder / "cluster", ["--shards", "2", "--workers", "1"], network=forger)
        try:
            cluster.insist("job", "start", "billing", "--partitions", 2)
            forger.share, until = 0.05, time.time() + 10
            while time.time() < until:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    subprocess.run([PROGRAM, "stream", "write", "clicks", "a", "b", "--cluster", cluster.address], capture_output=True, timeout=1)
            forger.share = 0
            print(forger.forged, "forged", flush=True)
            self.assertTrue(forger.forged)
            cluster.signal(NODES, signal.SIGKILL)

            def stay_up():
                before = cluster.children()
                time.sleep(6)
                return all(node in before and before[node] == cluster.children().get(node) for node in NODES)

            wait_for(f"the nodes of {folder} to stay up", stay_up, 40)
        finally:
            cluster.stop(signal.SIGKILL)
