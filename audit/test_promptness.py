"""Promises that need a machine with time to spare, so `audit/all` makes this run last, and alone. TAGLINE names the program."""

import json
import os
import subprocess
import threading
import time
from itertools import combinations

from .test_avalanches import Billing
from .test_commands import PROGRAM
from .test_small_print import NODES


class Promptness(Billing):
    def nodes_up(self):
        answer = self.cluster.command("status", "--json")
        self.assertEqual(answer.returncode, 0, answer.stderr)
        return {f"node-{node['id']}" for node in json.loads(answer.stdout)["nodes"] if node["role"] == "log" and node["up"]}

    def test_status_says_within_two_seconds_which_nodes_are_down(self):
        self.start()
        slow = []
        for how in (self.cluster.paused, self.cluster.dead):
            for down in (*combinations(NODES, 1), *combinations(NODES, 2)):
                self.cluster.heal()
                with how(*down):
                    time.sleep(0.05)  # for the signals to take effect
                    began, up = time.monotonic(), self.nodes_up()
                    print(how.__name__, *down, f"{(took := time.monotonic() - began):.2f} s")
                self.assertEqual(up, set(NODES) - set(down))
                slow += [(how.__name__, down, took)] * (took >= 2)
        self.assertEqual(slow, [])

    def test_status_outwaits_a_majority_that_is_slow_by_a_second(self):
        self.start()
        for _ in range(3):
            self.cluster.heal()

            def stall():
                with self.cluster.paused(*NODES[1:]):
                    stalled.set()
                    time.sleep(1)

            stalled = threading.Event()
            (staller := threading.Thread(target=stall)).start()
            stalled.wait()
            up = self.nodes_up()
            staller.join()
            self.assertEqual(up, set(NODES))

    def test_a_benchmark_leaves_alone_a_cluster_that_only_the_environment_names(self):
        self.start()
        before = self.cluster.children()
        for line in ("billing --rate 1000 --seconds 1 --attribution 1s --lateness 500ms", "recovery --job tally --state-mb 1 --history-mb 2 --racks 2"):
            words, environment = [PROGRAM, "bench", *line.split(), "--workers", "2", "--tasks", "4"], os.environ | {"TAGLINE_CLUSTER": self.cluster.address}
            answer = subprocess.run(words, env=environment, capture_output=True, text=True, timeout=180)
            self.assertEqual((answer.returncode, self.count("impressions"), self.cluster.children()), (0, 0, before), answer.stderr)
