"""A job of one's own (medley.rs) under faults, and through an upgrade of its code. TAGLINE names the program, and MEDLEY the job's."""

import contextlib
import json
import os
import random
import signal
import subprocess
import tempfile
import time
import unittest
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition

from .clients import settings
from .cluster import Cluster, LocalCluster, wait_for
from .faults import Faults
from .history import History
from .probes import in_background
from .test_commands import PROGRAM

MEDLEY = os.environ.get("MEDLEY", "target/release/examples/medley")
FAULTS = ["kill_leader", "pause_leader", "pause_controller", "kill_all", "wipe", "roll_back", "stutter"]
WIDTH, LAST_KEY = 3, 10**6


class Jobs(unittest.TestCase):
    def test_every_operator_is_exact_with_a_task_for_each_part(self):
        self.play(1, "--tasks", 16, "--standbys", 1)

    def test_every_operator_is_exact_in_one_task_that_marks_by_the_clock(self):
        self.play(2, "--tasks", 1, "--param", "marker-interval=100ms")

    def play(self, seed, *options):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="audit-")))
        self.cluster = LocalCluster(PROGRAM, self.folder / "cluster", ["--shards", "3", "--workers", "0"])
        self.addCleanup(self.cluster.stop, signal.SIGKILL)
        self.random, self.workers, history = random.Random(seed), {}, History({}, 0, 0, 0)
        self.addCleanup(lambda: [(worker.kill(), worker.wait()) for worker in self.workers.values()])
        for name in "abc":
            self.hire(name)
        medley, faults = Cluster(MEDLEY, self.cluster.address), Faults(self.cluster, history, seed)
        medley.insist("start", "medley", "--partitions", WIDTH, *options)

        def fail_nodes():
            for turn in range(3):
                faults.run(FAULTS, time.time() + 0.1)
                self.cluster.insist("shard", "add")
                self.cluster.insist("shard", "rebalance")
                if turn == 1:
                    medley.insist("upgrade", "medley", env=os.environ | {"MEDLEY_NEW": "1"})

        def fail_workers():
            while disturbance.is_alive():
                time.sleep(self.random.uniform(0.5, 3))
                name = self.random.choice("abc")
                self.workers[name].send_signal(signal.SIGSTOP)
                time.sleep(self.random.choice([0, 0, 1.5]))
                self.workers[name].send_signal(signal.SIGCONT)
                if self.random.random() < 0.6:
                    self.hire(name)

        disturbance = in_background(history, fail_nodes)
        killer = in_background(history, fail_workers)
        left, right = self.send(random.Random(seed), killer.is_alive)
        self.assertEqual(history.troubles, [])
        self.judge(left, right)

    def hire(self, name):
        if old := self.workers.get(name):
            old.kill()
            old.wait()
        with (self.folder / "workers.log").open("a") as log:
            line = [MEDLEY, "worker", "--name", name, "--cluster", self.cluster.address]
            self.workers[name] = subprocess.Popen(line, stdout=log, stderr=log, env=os.environ | {"MEDLEY_NEW": "1"})

    def send(self, chance, wanted):
        """Events of all keys on all partitions, in order of time, so that none is late. A last one on each closes everything."""
        producer, sent, ts, id_ = Producer(settings(self.cluster.address) | {"enable.idempotence": True}), {"left": [], "right": []}, 10**6, 0
        while wanted():
            for _ in range(10):
                ts, id_, stream = ts + chance.choice([0, 0, 1, 10]), id_ + 1, chance.choice(list(sent))
                event = {"id": id_, "key": int(300 ** chance.random()) + chance.randrange(20), "ts": ts, "partition": chance.randrange(WIDTH)}
                producer.produce(stream, json.dumps(event), partition=event["partition"])
                sent[stream].append(event)
            producer.poll(0)
            time.sleep(0.01)
        for stream in sent:
            for partition in range(WIDTH):
                producer.produce(stream, json.dumps({"id": 0, "key": LAST_KEY + len(stream), "ts": ts + 60_000}), partition=partition)
        self.assertEqual(producer.flush(120), 0)
        return sent.values()

    def read(self, stream, enough):
        """All its rows, once they are enough and no more come."""
        rows, deadline = [], time.time() + 120
        with contextlib.closing(Consumer(settings(self.cluster.address) | {"group.id": "audit", "auto.offset.reset": "error"})) as consumer:
            consumer.assign([TopicPartition(stream, partition, 0) for partition in range(self.cluster.widths()[stream])])
            while (messages := consumer.consume(10_000, 2)) or not enough(rows) and time.time() < deadline:
                rows += [json.loads(message.value()) for message in messages]
        return rows

    def assert_holds(self, stream, due, shape=tuple):
        rows, due = Counter(map(shape, self.read(stream, lambda rows: len(rows) >= len(due)))), Counter(due)
        self.assertEqual((list(due - rows)[:5], list(rows - due)[:5]), ([], []), f"missing from {stream}, and too many")

    def judge(self, left, right):
        lefts, rights, window = _by(left, lambda e: e["key"]), _by(right, lambda e: e["key"]), lambda w: (w["key"], w["start"], w["end"], w["value"])
        wait_for("the job to be idle", lambda: all(task["phase"] == "running" and not task["lag"] for task in self.cluster.status()["tasks"]))
        self.judge_counts(left, lefts)
        hops = Counter()
        for event in right:
            for back in range(3):
                hops[event["key"], (event["ts"] // 1000 - back) * 1000] += event["id"]
        self.assert_holds("hopping", [(key, start, start + 3000, total) for (key, start), total in hops.items()], window)
        sessions = [(key, run) for key, events in rights.items() for run in _runs(events, 500)]
        self.assert_holds("sessions", [(key, run[0]["ts"], run[-1]["ts"] + 500, sum(e["id"] for e in run)) for key, run in sessions], window)
        near = _by(right, lambda e: (e["key"], e["ts"] // 500))
        pairs = [(a, b) for a in left for slot in (-1, 0, 1) for b in near[a["key"], a["ts"] // 500 + slot]]
        self.assert_holds("pairs", [(a["id"], b["id"]) for a, b in pairs if -200 <= b["ts"] - a["ts"] <= 300])
        # A later event may forestall a silence, if its partition is read early. Only a key's last silence is certain.
        last = {(key, events[-1]["ts"]) for key, events in lefts.items()}
        possible = {(key, run[-1]["ts"]) for key, events in lefts.items() for run in _runs(events, 999)}
        silent = [tuple(row) for row in self.read("silent", lambda rows: last <= set(map(tuple, rows)))]
        self.assertTrue(last <= set(silent) <= possible and len(silent) == len(set(silent)))

    def judge_counts(self, left, lefts):
        rows = [row for row in self.read("counted", lambda rows: len(rows) >= len(left) + WIDTH) if row[0]]
        self.assertTrue(sorted(row[0] for row in rows) == [event["id"] for event in left], "each event once")
        rows = {id_: row for id_, *row in rows}
        self.assertEqual({version for _, version, _ in rows.values()}, {1, 2})
        for key, events in lefts.items():
            counts, versions, recounts = zip(*sorted(rows[event["id"]] for event in events))
            self.assertTrue(list(counts) == list(range(1, len(events) + 1)), f"the counts of {key}")
            self.assertTrue(list(versions) == sorted(versions), f"{key} went back to the old version")
            self.assertTrue(list(recounts) == sorted(set(recounts)), f"the order of {key} across the second shuffle")
            for same in _by(events, lambda e: e["partition"]).values():
                self.assertTrue(all(rows[a["id"]] < rows[b["id"]] for a, b in pairwise(same)), f"the order of {key} in a partition")


def _by(events, what):
    groups = defaultdict(list)
    for event in events:
        groups[what(event)].append(event)
    return groups


def _runs(events, gap):
    """Splits them wherever one is `gap` or more after the last."""
    runs = [[events[0]]]
    for before, event in pairwise(events):
        if event["ts"] - before["ts"] >= gap:
            runs.append([])
        runs[-1].append(event)
    return runs
