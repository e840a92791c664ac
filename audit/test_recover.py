"""`tagline recover` under load, with right and wrong claims, and with crashes while it acts. SEED picks other moments and nodes."""

import contextlib
import json
import os
import pty
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import unittest
from pathlib import Path
from typing import Any

from confluent_kafka import Consumer, Producer, TopicPartition

from .clients import settings
from .cluster import LocalCluster, forget_crash_notes, wait_for
from .test_commands import PROGRAM

PARTITIONS = 2


class Traffic:
    """A producer of numbers and a consumer, which both run through whatever happens."""

    def __init__(self, address: str) -> None:
        self.acknowledged: set[int] = set()
        self.read: set[int] = set()
        self.sent = 0
        self._address, self._is_over = address, threading.Event()
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def _note(self, error: Any, message: Any) -> None:
        if error is None:
            self.acknowledged.add(int(message.value()))

    def _run(self) -> None:
        producer = Producer(settings(self._address) | {"acks": "all", "message.timeout.ms": 3000})
        consumer = Consumer(settings(self._address) | {"group.id": "unused", "enable.auto.commit": False, "auto.offset.reset": "latest"})
        consumer.assign([TopicPartition("numbers", partition, 0) for partition in range(PARTITIONS)])
        while not self._is_over.is_set():
            producer.produce("numbers", str(self.sent).encode(), partition=self.sent % PARTITIONS, on_delivery=self._note)
            self.sent += 1
            producer.poll(0)
            self.read.update(int(message.value() or 0) for message in consumer.consume(1000, 0.005) if not message.error())
        producer.purge()
        consumer.close()

    def flow(self) -> int:
        """Waits until a hundred new numbers have been acknowledged in each partition. Returns the first that may be one."""
        first = self.sent
        for partition in range(PARTITIONS):
            numbers = range(first + partition, 1 << 32, PARTITIONS)
            wait_for("records to be acknowledged", lambda numbers=numbers: sum(n in numbers for n in list(self.acknowledged)) >= 100)
        return first

    def stop(self) -> None:
        self._is_over.set()
        self._thread.join()


class Recover(unittest.TestCase):
    def up(self, nodes: int = 3, shards: int = PARTITIONS, workers: int = 0) -> list[int]:
        """Starts a cluster whose nodes are from then on started by hand. Returns them in a random order."""
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-")))
        self.cluster = LocalCluster(PROGRAM, folder / "cluster", ["--shards", str(shards), "--workers", str(workers)], nodes)
        self.addCleanup(self.cluster.stop, signal.SIGKILL)
        self.cluster.insist("stream", "create", "numbers", "--partitions", PARTITIONS)
        self.pids = {node: self.cluster.children()[f"node-{node}"] for node in range(1, nodes + 1)}
        self.enterContext(self.cluster.dead())
        self.by_hand = self.enterContext(self.cluster.by_hand())
        self.random = random.Random(f"{os.environ.get('SEED', '0')} {self.id()}")
        return self.random.sample(range(1, nodes + 1), nodes)

    def traffic(self) -> Traffic:
        traffic = Traffic(self.cluster.address)
        self.addCleanup(traffic.stop)
        traffic.flow()
        return traffic

    def folder(self, node: int) -> Path:
        return Path(self.cluster.folder / f"node-{node}")

    def start(self, node: int) -> Any:
        process = self.by_hand(f"node-{node}")
        self.pids[node] = process.pid
        return process

    def kill(self, *nodes: int) -> None:
        for node in nodes:
            os.kill(self.pids[node], signal.SIGKILL)
        time.sleep(0.3)

    def plan(self) -> Any:
        return json.loads(self.cluster.insist("recover", "--json").stdout)

    def recover(self, survivors: list[int], may_lose: bool) -> None:
        """Confirms plans until none is needed. The first runs are killed as they act, or one of the survivors is."""
        for attempt in range(8):
            wait_for("the survivors to answer", lambda: {it["id"] for it in self.cluster.status()["nodes"] if it["up"]} >= set(survivors))
            shown = self.plan()
            if attempt == 0:
                self.assertTrue(shown["plan"] and shown["may_lose_records"] == may_lose, shown["explanation"])
            if not shown["plan"]:
                return
            self.assertTrue(may_lose or not shown["may_lose_records"], shown["explanation"])
            line = [PROGRAM, "recover", "--confirm", shown["plan"], "--cluster", self.cluster.address]
            with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as command:
                if attempt < 3 and any(said.startswith("carrying out") for said in command.stdout or ()):
                    time.sleep(self.random.choice([0, 0.001, 0.003, 0.01, 0.05, 0.2]))
                    if victim := self.random.choice([0, *survivors]):
                        self.kill(victim)
                        self.start(victim)
                    command.kill()
                command.communicate()
        self.fail("the shards are still stopped")

    def stored(self) -> set[int]:
        return set(map(int, self.cluster.insist("stream", "read", "numbers").stdout.split()))

    def assert_goes_on(self, traffic: Traffic, kept: set[int]) -> None:
        """`kept` is still there, and so is all that is acknowledged from now on. The consumer skips none of that."""
        first = traffic.flow()
        new = {number for number in list(traffic.acknowledged) if number >= first}
        self.assertEqual((kept | new) - self.stored(), set())
        wait_for("the consumer to read every new record", lambda: new <= traffic.read)

    def assert_halts(self, node: int) -> None:
        log = self.cluster.folder / f"node-{node}.log"
        wait_for(f"node {node} to halt", lambda: "this node's disk was given up" in log.read_text(), 20)

    def test_after_a_power_cut_with_a_machine_gone_nothing_is_lost_or_skipped(self) -> None:
        gone, laggard, current = self.up()
        traffic = self.traffic()
        self.kill(laggard)
        traffic.flow()
        self.kill(gone, current)
        for node in laggard, current:
            self.start(node)
        self.recover([laggard, current], may_lose=False)
        acknowledged = set(traffic.acknowledged)
        self.assert_goes_on(traffic, acknowledged)
        self.assertEqual(acknowledged - traffic.read, set())
        self.start(gone)
        self.assert_halts(gone)

    def test_a_majority_that_was_only_frozen_halts_when_it_wakes(self) -> None:
        survivor, *frozen = self.up()
        traffic = self.traffic()
        shared = set(traffic.acknowledged)
        self.cluster.insist("wait")
        self.kill(survivor)
        traffic.flow()
        for node in frozen:
            os.kill(self.pids[node], signal.SIGSTOP)
        self.start(survivor)
        self.recover([survivor], may_lose=True)
        for node in frozen:
            os.kill(self.pids[node], signal.SIGCONT)
        for node in frozen:
            self.assert_halts(node)
        self.assert_goes_on(traffic, shared)

    def test_a_survivor_on_an_old_copy_loses_records_but_no_consumer_skips_new_ones(self) -> None:
        gone, laggard, restored = self.up()
        traffic = self.traffic()
        shared = set(traffic.acknowledged)
        self.cluster.insist("wait")
        self.kill(restored)
        copy = shutil.copytree(self.folder(restored), self.cluster.folder / "copy")
        self.start(restored)
        self.cluster.insist("wait")
        self.kill(laggard)
        traffic.flow()
        self.kill(gone, restored)
        shutil.rmtree(self.folder(restored))
        copy.rename(self.folder(restored))
        for node in laggard, restored:
            self.start(node)
        self.assertIn("unless one of the new voters runs on an old copy", self.cluster.insist("recover", "--lost", gone).stdout)
        self.assertTrue(set(traffic.read) - self.stored(), "nothing was lost, so this shows nothing")
        self.assert_goes_on(traffic, shared)

    def test_at_a_terminal_only_yes_confirms_the_plan(self) -> None:
        gone, restarted, _ = self.up()
        self.kill(gone, restarted)
        forget_crash_notes(self.folder(restarted))
        self.start(restarted)
        for answer in "y", "yes":
            ours, theirs = pty.openpty()
            self.addCleanup(os.close, ours)
            with subprocess.Popen([PROGRAM, "recover", "--cluster", self.cluster.address], stdin=theirs, stdout=theirs, stderr=theirs) as command:
                os.close(theirs)
                shown = b""
                while b"Type yes" not in shown:
                    shown += os.read(ours, 1 << 16)
                os.write(ours, f"{answer}\n".encode())
                with contextlib.suppress(OSError):
                    while os.read(ours, 1 << 16):
                        pass
            self.assertEqual(command.returncode == 0, answer == "yes")
            self.assertEqual(all(shard["leader"] for shard in self.cluster.status()["shards"]), answer == "yes")

    def test_a_job_that_has_read_lost_records_stops_and_says_so(self) -> None:
        nodes = self.up(nodes=4, shards=4, workers=2)
        self.cluster.insist("job", "start", "billing", "--partitions", 4, "--tasks", 8)
        self.cluster.insist("wait")
        status = self.cluster.status()
        # A ledger task keeps its own shard, and has read from one that goes back.
        kept = next(status["shards"][task["shard"]]["replicas"] for task in status["tasks"] if "ledger" in task["name"])
        harmed = next(shard["replicas"] for shard in status["shards"][1:] if set(shard["replicas"]) != set(kept))
        laggard, *gone = self.random.sample(harmed, len(harmed))
        self.cluster.insist("settings", "--heal-after", "1h")
        self.kill(laggard)
        now, ids = int(time.time() * 1000), [f"id-{number}" for number in range(200)]
        shown = [f"{it}={json.dumps({'impression_id': it, 'advertiser': it.upper(), 'cpc': 5, 'ts': now})}" for it in ids]
        clicked = [f"{it}={json.dumps({'click_id': it, 'impression_id': it, 'ts': now})}" for it in ids]
        self.cluster.insist("stream", "write", "impressions", "-K", "=", *shown)
        self.cluster.insist("stream", "write", "clicks", "-K", "=", *clicked)
        wait_for("the charges", lambda: len(self.cluster.insist("stream", "read", "charges").stdout.splitlines()) == len(ids))
        self.kill(*gone)
        self.start(laggard)
        self.recover([node for node in nodes if node not in gone], may_lose=True)

        def has_stopped() -> bool:
            return any("ledger" in it["name"] and "tagline recover" in (it["error"] or "") for it in self.cluster.status()["tasks"])

        wait_for("a ledger task to say why it has stopped", has_stopped)
