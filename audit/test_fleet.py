"""bench/fleet's load, from 50 franz-go producers with every answer checked, while log nodes and workers are killed and paused.

It needs Go. TAGLINE names the program, and SEED picks other faults.
"""

import json
import os
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from .cluster import LocalCluster
from .faults import Faults
from .history import History
from .mechanisms import Mechanisms
from .test_commands import PROGRAM

RATE, PRODUCERS, SECONDS = 200_000, 50, 40
GRACE = "30s"  # longer than any outage, so that no click has an excuse for losing its charge
RIGHT_BUT_RATE_NOT_HELD = 3


class Fleet(unittest.TestCase):
    def run_under(self, kinds, *load, up=(), job=()):
        folder, history = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-"))), History({}, 0, 0, 0)
        subprocess.run(["go", "build", "-buildvcs=false", "-o", folder / "fleet"], cwd=Path(__file__).parent.parent / "bench/fleet", check=True)
        cluster = LocalCluster(PROGRAM, folder / "cluster", ["--shards", "3", "--workers", "3", "--worker-threads", "2", *up])
        self.addCleanup(cluster.stop, signal.SIGKILL)
        cluster.insist("job", "start", "billing", "--partitions", 24, "--param", "attribution=60s", "--param", f"grace={GRACE}", *job)
        line = [folder / "fleet", "--brokers", cluster.address, "--rate", RATE, "--producers", PRODUCERS, "--seconds", SECONDS, "--warmup", 2, "--grace", GRACE, *load]
        fleet, mechanisms = self.enterContext(subprocess.Popen(list(map(str, line)), stdout=subprocess.PIPE, text=True)), Mechanisms(cluster, history)
        self.addCleanup(fleet.kill)
        time.sleep(6)
        Faults(cluster, history, int(os.environ.get("SEED", 1))).run(kinds, time.time() + SECONDS - 20)
        report = json.loads(fleet.communicate(timeout=300)[0])
        mechanisms.stop()
        print(report, history.met, flush=True)
        self.assertIn(fleet.returncode, (0, RIGHT_BUT_RATE_NOT_HELD))
        self.assertEqual((history.troubles, report["late_clicks"]), ([], 0))
        for log in cluster.folder.glob("*.log"):
            self.assertNotRegex(log.read_text(errors="replace"), "panicked|stopped serving")
        return history.met

    def test_every_answer_is_right_while_nodes_and_workers_die_and_pause(self):
        self.run_under(["kill_leader", "pause_leader", "kill_worker", "zombies", "kill_all", "kill_controller"])

    def test_the_same_with_bids_apart_little_memory_and_lost_disks(self):
        faults = ["kill_leader", "pause_leader", "kill_worker", "wipe", "roll_back", "delete_cache"]
        met = self.run_under(faults, "--separate-bids", "--linger", "50ms", up=["--worker-memory", "1MiB"], job=["--standbys", 1])
        self.assertTrue(met["caches"] and met["value_logs"])
