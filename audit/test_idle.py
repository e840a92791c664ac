"""Faults that strike a cluster once it has gone idle, with no client connected. TAGLINE names the program, and SEED picks other faults.

In the runs with traffic no shard is ever idle: even an empty fetch costs a commit.
"""

import contextlib
import json
import os
import re
import signal
import struct
import tempfile
import time
import urllib.request
from pathlib import Path

from confluent_kafka import Producer

from .clients import settings
from .cluster import LocalCluster, wait_for
from .faults import Faults
from .history import History
from .network import Network
from .test_avalanches import Billing, T
from .test_commands import PROGRAM
from .wire import LATEST, Connection

BURST, PATIENCE_S = 50, 30
IDLE_S = 2  # A shard stops its heartbeats after 1.5 s, and an idle job's next tick comes after 3 s.


class Idle(Billing):
    def setUp(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-")))
        self.cluster = LocalCluster(PROGRAM, folder / "cluster", ["--shards", "2", "--workers", "2"], network=Network())
        self.addCleanup(self.cluster.stop, signal.SIGKILL)
        self.cluster.insist("job", "start", "billing", "--partitions", 2)
        self.faults, self.clicks = Faults(self.cluster, History({}, 0, 0, 0), int(os.environ.get("SEED", 1))), 0
        self.nodes = self.faults.nodes
        self.bill()

    def tearDown(self):
        self.cluster.heal()
        self.bill()
        self.cluster.stop(signal.SIGKILL)
        self.cluster.start()
        charges = self.expect(charges=self.clicks)["charges"]
        self.assertEqual([(row["seq"], row["total"]) for row in charges], [(n, n * 7) for n in range(1, self.clicks + 1)])
        self.assertEqual(sorted(int(row["click_id"]) for row in charges), list(range(self.clicks)))

    def address(self, node):
        return self.cluster.address.split(",")[self.nodes.index(node)]

    def produce(self, via, seconds):
        """Sends a burst from a new producer, which is gone afterwards. Returns how many records were acknowledged."""
        own = {"enable.idempotence": True, "request.timeout.ms": 2000, "socket.timeout.ms": 2000, "socket.connection.setup.timeout.ms": 1000}
        producer, saved = Producer(settings(",".join(map(self.address, via))) | own), []
        for n in range(self.clicks, self.clicks + BURST):
            events = {"impressions": {"advertiser": "a", "cpc": 7}, "clicks": {"click_id": str(n)}}
            for stream, event in events.items():
                value = json.dumps(event | {"impression_id": str(n), "ts": T})
                producer.produce(stream, value, partition=n % 2, on_delivery=lambda error, _: saved.append(not error))
        self.clicks += BURST
        for wait in seconds:
            producer.flush(wait)
            yield sum(saved)

    def bill(self, via=None):
        self.assertEqual(list(self.produce(via or self.nodes, [PATIENCE_S])), [2 * BURST])
        wait_for("the burst's charges", lambda: self.count("charges") >= self.clicks, PATIENCE_S)

    def leads(self, node):
        """The data shards that a node leads, by its log. To ask for the status, or for the controller's metrics, would wake them."""
        changes = re.findall(r"leadership changed shard=([1-9]\d*) term=(\d+) leading=(\w+)", (self.cluster.folder / f"{node}.log").read_text())
        last = {int(shard): (int(term), leading) for shard, term, leading in changes}
        return {shard: term for shard, (term, leading) in last.items() if leading == "true"}

    def leaders(self):
        claims = sorted((term, shard, node) for node in self.nodes for shard, term in self.leads(node).items())
        return {shard: node for _, shard, node in claims}

    def go_idle(self):
        """Waits until no node has written anything for some time. Returns the leader of a data shard, and then the other nodes."""

        def is_idle():
            with contextlib.suppress(FileNotFoundError):
                return max(path.stat().st_mtime for path in self.cluster.folder.glob("node-*/*")) < time.time() - IDLE_S

        wait_for("the shards to be idle", is_idle, 60)
        leader = self.leaders()[self.faults.random.choice([1, 2])]
        return leader, *self.faults.random.sample([node for node in self.nodes if node != leader], len(self.nodes) - 1)

    def await_leaders(self, nodes):
        wait_for(f"{nodes} to lead both shards, with no client's help", lambda: set(self.leaders().values()) <= set(nodes), PATIENCE_S)

    def is_ready(self, node):
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{self.address(node)}/readyz", timeout=2):
            return True

    def ends(self, node):
        """What one node says of the ends of `clicks`, where it gives no error."""
        host, port = self.address(node).split(":")
        for partition in range(2):
            with contextlib.suppress(OSError, struct.error), Connection(host, int(port), 3) as connection:
                error, end = connection.offset("clicks", partition, LATEST)
                yield from [end] * (not error)


class Leaders(Idle):
    def test_an_idle_leader_that_freezes_dies_or_is_cut_off_is_replaced_and_does_not_mislead(self):
        cut_off = lambda node: self.faults._cut([node], self.nodes + self.faults.workers)
        for fault in (self.cluster.paused, self.cluster.dead, cut_off, self.cluster.paused):
            self.cluster.insist("wait")
            leader, *others = self.go_idle()
            with fault(leader):
                self.await_leaders(others)
                self.bill(others)
                said = list(self.ends(leader)) if fault is cut_off else []
            self.assertLessEqual({*said, *self.ends(leader)}, {self.clicks // 2})

    def test_an_idle_leader_whose_followers_have_gone_acknowledges_nothing(self):
        leader, *others = self.go_idle()
        with self.cluster.paused(*others):
            time.sleep(0.5)
            saved = self.produce([leader], [4, 60])
            self.assertEqual(next(saved), 0)
        self.assertEqual(next(saved), 2 * BURST)


class Disks(Idle):
    def test_a_node_that_returns_to_idle_shards_with_an_old_or_empty_disk_catches_up_unasked(self):
        for which, is_wiped in ((0, True), (1, False), (2, True), (0, False)):
            node = self.go_idle()[which]
            copy = None if is_wiped else self.faults._copy(node)
            self.bill()
            self.go_idle()
            with self.cluster.dead(node):
                self.faults._replace(node, copy)
            wait_for(f"{node} to catch up", lambda: self.is_ready(node), PATIENCE_S)
            with self.cluster.paused(other := self.faults.random.choice([it for it in self.nodes if it != node])):
                self.bill([it for it in self.nodes if it != other])
            self.cluster.heal()

    def test_a_majority_that_forgot_while_idle_acknowledges_nothing(self):
        behind, forgetful, witness = self.go_idle()
        copy = self.faults._copy(forgetful)
        with contextlib.ExitStack() as asleep:
            with self.cluster.paused(behind):
                self.bill([forgetful, witness])
                self.go_idle()
                asleep.enter_context(self.cluster.paused(witness))
                with self.cluster.dead(forgetful):
                    self.faults._replace(forgetful, copy)
            saved = self.produce([behind, forgetful], [6, 60])
            self.assertEqual(next(saved), 0)
        self.assertEqual(next(saved), 2 * BURST)


class Workers(Idle):
    def test_input_that_comes_after_an_idle_worker_froze_died_or_was_cut_off_is_processed(self):
        cut_off = lambda worker: self.faults._cut([worker], self.nodes)
        for fault in (self.cluster.paused, self.cluster.dead, cut_off):
            self.cluster.insist("wait")
            status = self.cluster.status()
            busy = self.faults.random.choice(status["tasks"])["worker"]
            self.go_idle()
            with fault(next(Path(node["dir"]).name for node in status["nodes"] if node["id"] == busy)):
                self.bill()

    def test_idle_tasks_find_their_new_leader_by_themselves(self):
        leader, *others = self.go_idle()
        with self.cluster.paused(leader):
            self.await_leaders(others)
            self.go_idle()
            self.bill(others)
        self.go_idle()
