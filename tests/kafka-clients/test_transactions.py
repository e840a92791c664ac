"""Each library's transactions are read whole or not at all, while leaders fail and partitions move."""

import itertools
import json
import os
import signal
import sys
import threading
import time
import unittest
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

# The checker would take the cases' module of the same name for this one.
harness: Any = __import__("harness")

TOPIC, PARTITIONS, RECORDS = "entries", 6, 6
EXAMPLE = Path(__file__).parents[2] / "examples/python/exactly_once.py"


class Teller(threading.Thread):
    """Has a client run one transaction after another."""

    def __init__(self, name: str, child: Any) -> None:
        super().__init__(name=name, daemon=True)
        self.child, self.is_over = child, False
        self.start()

    def run(self) -> None:
        for number in itertools.count():
            self.child.send([f"{self.name}-{number} {'abort' if number % 4 == 3 else 'commit'}"])
            while len(self.child.rows) <= number and self.child.process.poll() is None:
                time.sleep(0.01)
            if self.is_over or self.child.process.poll() is not None:
                return

    def committed(self) -> list[str]:
        return [label for label, outcome in map(str.split, self.child.values()) if outcome == "committed"]

    def wait_for_commits(self) -> None:
        goal = len(self.committed()) + 5
        harness.wait_until(f"{self.name} commits", lambda: len(self.committed()) >= goal)


@unittest.skipIf(os.environ.get("KAFKA"), "needs a Tagline cluster")
class Transactions(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = harness.Tagline(os.environ["TAGLINE"])
        self.addCleanup(self.cluster.stop)
        self.addCleanup(harness.Child.kill_all)
        self.cluster.wait_until_ready()
        self.cluster.run(f"stream create {TOPIC} --partitions {PARTITIONS}")

    def test_they_are_whole_while_leaders_are_killed_and_paused_and_partitions_move(self) -> None:
        def strike(wait_for_progress: Callable[[], None]) -> None:
            for shard, fault in (1, signal.SIGKILL), (2, signal.SIGSTOP), (3, signal.SIGKILL):
                wait_for_progress()
                leader = self.cluster.settled_leader(shard)
                os.kill(leader, fault)
                time.sleep(3)
                if fault == signal.SIGSTOP:
                    os.kill(leader, signal.SIGCONT)
            wait_for_progress()
            added = json.loads(self.cluster.run("shard add --json"))[-1]["id"]
            for partition in range(PARTITIONS):
                self.cluster.run(f"shard move --stream {TOPIC} --partition {partition} --to {added}")

        self.assert_whole(strike)

    def test_the_example_handles_each_transfer_once_although_it_is_killed(self) -> None:
        self.cluster.run("stream create transfers")
        transfers = [json.dumps({"from": "ann", "to": "bob", "amount": amount}) for amount in range(1, 301)]
        harness.GO.produce(self.cluster.addresses[0], "transfers").send(transfers).finish()

        def run_until(entries: int) -> None:
            example = harness.Child([sys.executable, EXAMPLE, self.cluster.addresses[0], "teller"])
            harness.wait_until(f"there are {entries} entries", lambda: example.values() or len(self.read(TOPIC)) >= entries)
            example.process.kill()

        for entries in 50, 200, 400, 600:
            run_until(entries)
        self.assertEqual(sorted(json.loads(it)["change"] for it in self.read(TOPIC)), [*range(-300, 0), *range(1, 301)])

    def read(self, topic: str) -> list[str]:
        return [json.loads(it)["value"] for it in self.cluster.run(f"stream read {topic} --json").splitlines()]

    def assert_whole(self, disturb: Callable[[Callable[[], None]], None]) -> None:
        bootstrap = ",".join(self.cluster.addresses)
        clients = [harness.GO, harness.JAVA, harness.PYTHON]
        tellers = [Teller(it.name, harness.Child([*it.program, "transact", bootstrap, TOPIC, it.name])) for it in clients]
        follower = harness.GO.consume(bootstrap, TOPIC, "follower")

        def wait_for_progress() -> None:
            for teller in tellers:
                teller.wait_for_commits()

        disturb(wait_for_progress)
        wait_for_progress()
        for teller in tellers:
            teller.is_over = True
            teller.join()
            teller.child.finish()

        expected = Counter(f"{label}/{nth}" for it in tellers for label in it.committed() for nth in range(RECORDS))
        self.assertEqual(Counter(self.read(TOPIC)), expected)
        follower.wait_for("everything", set(expected).issubset)
        self.assertEqual(set(follower.values()), set(expected))
