"""Promises that the documents make in one sentence each, and that no run can see. TAGLINE names the program."""

import collections
import contextlib
import json
import re
import signal
import struct
import time

from confluent_kafka import Consumer

from .clients import settings
from .cluster import wait_for
from .faults import Faults
from .history import History
from .test_avalanches import T, Billing
from .wire import EARLIEST, LATEST, Connection, batch, record

from table_parity import spoil_parity  # `cluster` has put its folder on the path.

OFFSET_OUT_OF_RANGE = 1
NODES = ["node-1", "node-2", "node-3"]


class SmallPrint(Billing):
    def ask(self, node, question, seconds=10):
        """None if the node does not answer."""
        with contextlib.suppress(OSError, struct.error), Connection("127.0.0.1", self.cluster.port + NODES.index(node), seconds) as connection:
            return question(connection)

    def write(self, value, nodes=NODES, seconds=10):
        """With acks=1, to whichever node takes it. Returns that node and the offset."""
        for node in nodes:
            answer = self.ask(node, lambda it: it.produce("t", 0, batch(record(0, value), 1), acks=1), seconds)
            if answer and not answer[0]:
                return node, answer[1]

    def test_acks_of_one_waits_for_a_majority(self):
        self.start()
        self.cluster.insist("stream", "create", "t", "--partitions", 1)
        acknowledged = {}
        for turn in range(5):
            leader, _ = wait_for("a leader", lambda: self.write(b"who leads?"))
            others = [node for node in NODES if node != leader]
            with self.cluster.paused(*others):
                time.sleep(0.05)  # for the signals to take effect, but not for the leader to step down
                self.assertIsNone(self.write(b"alone", [leader], 2))
            self.cluster.heal()
            leader, offset = wait_for("a leader", lambda: self.write(b"turn %d" % turn))
            with self.cluster.dead(leader):
                Faults(self.cluster, History({}, 0, 0, 0), 0)._replace(leader)
            self.cluster.heal()
            acknowledged[offset] = f"turn {turn}"
        values = self.cluster.insist("stream", "read", "t").stdout.splitlines()
        self.assertEqual({offset: values[offset] for offset in acknowledged}, acknowledged)

    def test_a_record_that_every_disk_has_lost_is_neither_skipped_nor_called_out_of_range(self):
        self.start()
        self.cluster.insist("stream", "create", "t", "--partitions", 1)
        for n in range(30):
            self.assertEqual(self.write(b"<record %d>" % n + bytes([65 + n]) * 20_000)[1], n)
        self.cluster.heal()
        with self.cluster.dead(*NODES):
            for path in (path for node in NODES for path in (self.cluster.folder / node).iterdir()):
                with path.open("r+b") as file:
                    for found in re.finditer(b"K{1000,}", file.read()):  # record 10
                        file.seek(found.start() + 500)
                        file.write(b"?")
                        spoil_parity(path)
        until = time.time() + 15
        while time.time() < until:
            for node in NODES:
                for when, truth in ((EARLIEST, 0), (LATEST, 30)):
                    error, offset = self.ask(node, lambda it: it.offset("t", 0, when), 1) or (True, None)
                    self.assertTrue(error or offset == truth, offset)
                for offset in (9, 10, 11):
                    error, records = self.ask(node, lambda it: it.fetch("t", 0, offset, 1 << 20), 1) or (None, b"")
                    self.assertNotEqual(error, OFFSET_OUT_OF_RANGE)
                    numbers = [int(number) for number in re.findall(rb"<record (\d+)>", records)]
                    self.assertEqual(numbers, list(range(offset, offset + len(numbers))))
                    self.assertNotIn(10, numbers)
        self.assertRegex(" ".join(map(str, self.cluster.status()["warnings"])), "damaged|lost")

    def test_a_cutoff_is_in_the_commit_of_its_charge_also_where_big_work_is_cut_into_pieces(self):
        """Each advertiser's one charge crosses its budget, so both outputs must be cut at the same offsets."""
        self.start("--param", "history=10m")  # or its first markers may be trimmed before they are asked for
        names = [f"{n:064}" for n in range(60_000)]
        self.send("budgets", ({"advertiser": name, "budget": 1, "ts": T} for name in names))
        self.send("impressions", ({"impression_id": name, "advertiser": name, "cpc": 1, "ts": T} for name in names))
        self.expect()
        self.send("clicks", ({"click_id": name, "impression_id": name, "ts": T} for name in names))
        self.cluster.signal(["worker-1", "worker-2"], signal.SIGKILL)
        self.expect(charges=len(names), cutoffs=len(names))
        for partition, part in enumerate(json.loads(self.cluster.insist("stream", "describe", "charges", "--json").stdout)["offsets"]):
            offset, commits = 0, 0
            while offset < part["end"]:
                charge, cutoff = (json.loads(self.cluster.insist("log", "explain", it, partition, offset, "--json").stdout) for it in ("charges", "cutoffs"))
                self.assertEqual((charge["position"], charge["output"]), (cutoff["position"], cutoff["output"]))
                offset, commits = charge["output"][1], commits + 1
            self.assertGreater(commits, 1)

    def test_a_stable_group_is_not_rebalanced_by_the_death_of_any_node_or_of_all(self):
        self.start()
        own = {"group.id": "calm", "session.timeout.ms": 120_000, "heartbeat.interval.ms": 300}
        own["metadata.recovery.strategy"] = "none"  # These kills can deadlock a librdkafka consumer that bootstraps again.
        members, events = [self.enterContext(contextlib.closing(Consumer(settings(self.cluster.address) | own))) for _ in range(2)], []

        def poll(seconds):
            until = time.time() + seconds
            while time.time() < until:
                for member in members:
                    member.poll(0.05)

        for member in members:
            member.subscribe(["charges"], on_assign=lambda *_: events.append("assigned"), on_revoke=lambda *_: events.append("revoked"))
        wait_for("each member to have a partition", lambda: poll(1) or all(len(member.assignment()) == 1 for member in members))
        events.clear()
        for victims in [*([node] for node in NODES), NODES]:
            with self.cluster.dead(*victims):
                poll(3)
            self.cluster.heal()
            poll(3)
        self.assertEqual(events, [])

    def test_a_move_does_not_restart_a_task(self):
        """A false suspicion may, so a move during which the controller gave up a worker or a task shows nothing."""
        self.start(up=["--colocate", "false"])
        self.cluster.insist("shard", "add", 12)

        def task():
            self.cluster.heal()
            return next(task for task in self.cluster.status()["tasks"] if task["name"] == "join-0")

        def suspicions():
            logs = "".join(log.read_text(errors="replace") for log in self.cluster.folder.glob("node-*.log"))
            return logs.count("gone silent") + logs.count("replacing a task that hangs")

        restarted = []
        for to in range(3, 15):
            suspected, instance = suspicions(), task()["instance"]
            self.cluster.insist("shard", "move", "--job", "billing", "--task", "join-0", "--to", to)
            wait_for("the move", lambda: task()["shard"] == to)
            has_restarted = task()["instance"] != instance
            restarted += [has_restarted] if suspicions() == suspected else []
            if len(restarted) == 4:
                break
        self.assertIn(False, restarted)

    def test_replicas_are_on_different_racks_also_once_a_lost_node_has_been_replaced(self):
        self.start(nodes=6, up=["--racks", "3", "--heal-after", "1s"])
        self.cluster.insist("shard", "add", 4)

        def spread(without=None):
            status = self.cluster.status()
            racks = {node["id"]: node["rack"] for node in status["nodes"]}
            counts = [sorted(collections.Counter(racks[id_] for id_ in shard["in_sync"] if id_ != without).values()) for shard in status["shards"]]
            sizes = [len(shard["replicas"]) for shard in status["shards"]]
            return counts[0] == [1, 2, 2] and all(count == [1, 1, 1] for count in counts[1:]) and sizes == list(map(sum, counts))

        wait_for("a replica on each rack", spread)
        with self.cluster.dead("node-1"):
            wait_for("a replica on each rack again", lambda: spread(without=1))
