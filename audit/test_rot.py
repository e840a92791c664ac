"""A leader whose disk fails some reads, again and again, may refuse to answer but never leave something out. TAGLINE names the program."""

import contextlib
import json
import random
import signal
import subprocess
import time

from .faults import Faults
from .history import History
from .test_avalanches import Billing


class Rot(Billing):
    def test_a_partition_keeps_its_start_and_its_records_while_what_was_repaired_is_damaged_again(self):
        self.start(up=["--disk-quota", "256MiB"])  # for small files
        self.cluster.insist("stream", "create", "t", "--partitions", 1)
        self.cluster.insist("stream", "alter", "t", "--partition-bytes", "24MiB")
        chance = random.Random(1)
        for n in range(300):
            self.producer.produce("t", json.dumps({"n": n, "x": chance.randbytes(100_000).hex()}), partition=0)
            self.producer.flush(60)
        time.sleep(5)

        def describe():
            with contextlib.suppress(subprocess.TimeoutExpired, subprocess.CalledProcessError):
                line = [self.cluster.program, "stream", "describe", "t", "--json", "--cluster", self.cluster.address]
                return json.loads(subprocess.check_output(line, timeout=2, stderr=subprocess.DEVNULL))["offsets"][0]

        def read():
            return [json.loads(line)["n"] for line in self.cluster.command("stream", "read", "t").stdout.splitlines()]

        before, faults = describe(), Faults(self.cluster, History({}, 0, 0, 0), 1)
        leader = next(f"node-{shard['leader']}" for shard in self.cluster.status()["shards"] if shard["id"] == before["shard"])
        self.assertGreater(before["start"], 0)
        reads_failed = 0
        for every in (3, 7, 7, 20, 50):
            landed = self.cluster.faults_landed
            with faults._tampering(leader, "pread64,preadv", f"error=EIO:when=1+{every}"):
                reader = faults._begin("stream", "read", "t")  # so that the damage is met
                until = time.time() + 4
                while time.time() < until:
                    if now := describe():
                        self.assertEqual(now["start"], before["start"])
                reader.kill()
                reader.communicate()
            reads_failed += self.cluster.faults_landed - landed
            self.cluster.signal([leader], signal.SIGKILL)
            self.cluster.heal()
            self.cluster.insist("wait")
            self.assertEqual(read(), list(range(before["start"], 300)))
        self.assertGreater(reads_failed, 0)
