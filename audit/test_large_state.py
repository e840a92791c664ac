"""State that is far beyond the workers' memory, and clicks that reach all over it while workers, caches and nodes fail. TAGLINE names the program."""

import os
import random
import signal
import time
from pathlib import Path

from confluent_kafka import Producer

from .clients import settings
from .cluster import wait_for
from .faults import Faults
from .history import History
from .mechanisms import caches, metrics
from .test_avalanches import Billing, T
from .workers import RESTORING, spoil

IMPRESSIONS, CLICKS_A_ROUND = 400_000, 3000


def name(number):
    return f"{number * 0x9E3779B97F4A7C15F39CC0605CEDC835**2 % 2**256:064x}"


class LargeState(Billing):
    def hold(self, *options, memory="1MiB", count=IMPRESSIONS):
        self.start(*options, up=["--worker-memory", memory])
        self.seed = int(os.environ.get("SEED", 1))
        self.random, self.faults = random.Random(self.seed), Faults(self.cluster, History({}, 0, 0, 0), self.seed)
        self.held, self.charged, self.duplicates = 0, set(), []
        self.impress(count)
        self.expect()

    def impress(self, count):
        for partition in range(2):
            numbers = range(self.held + partition, self.held + count, 2)
            self.send("impressions", ({"impression_id": name(n), "advertiser": f"a{n % 50}", "cpc": n, "ts": T + n // 100} for n in numbers), partition)
        self.held += count

    def click(self, count=CLICKS_A_ROUND):
        """Some are for impressions that were charged before, so an old copy of an entry would charge them again."""
        numbers = self.random.sample(range(self.held), count) + self.random.sample(sorted(self.charged), min(len(self.charged), count // 3))
        for n in numbers:
            self.duplicates.append(n) if n in self.charged else self.charged.add(n)
        for partition in range(2):
            self.send("clicks", ({"click_id": "c", "impression_id": name(n), "ts": T + 30_000} for n in numbers if n % 2 == partition), partition)

    def judge(self):
        rows = self.expect(charges=len(self.charged), unbilled=len(self.duplicates))
        charges = sorted((row["amount"], row["impression_id"], row["advertiser"]) for row in rows["charges"])
        self.assertTrue(charges == [(n, name(n), f"a{n % 50}") for n in sorted(self.charged)], "each impression is charged once, at its price")
        unbilled = sorted((row["impression_id"], row["reason"]) for row in rows["unbilled"])
        self.assertTrue(unbilled == sorted((name(n), "duplicate") for n in self.duplicates), "all other clicks are duplicates")

    def all_caches(self):
        return [cache for process, pid in self.cluster.children().items() if process in self.faults.workers for cache in caches(pid)]

    def restores(self):
        return sum((self.cluster.folder / f"{worker}.log").read_bytes().count(RESTORING) for worker in self.faults.workers)

    def test_a_cache_that_is_deleted_or_damaged_changes_no_answer(self):
        self.hold()
        for turn in range(8):
            before = self.restores()
            for cache in wait_for("a cache", self.all_caches):
                print(spoil(cache, self.random), flush=True)
            for worker in self.faults.workers if turn % 2 else ():
                self.faults._replace(worker)
            self.click(), self.impress(20_000), self.click()
            wait_for("the damage to be met", lambda: self.restores() > before)
            self.judge()
            if turn % 2:  # a worker gives up a cache that was damaged three times
                self.cluster.signal(self.faults.workers, signal.SIGKILL)
                self.cluster.heal()
                self.impress(60_000), self.click()
                self.judge()

    def test_takeovers_in_the_middle_of_fetching_state_change_no_answer(self):
        self.hold("--standbys", 1)
        wait_for("a cache", self.all_caches)
        for fault in ("kill_worker", "kill_all", "wipe", "pause_leader", "stop_job", "flurry", "roll_back", "resume", "kill_worker"):
            self.cluster.signal(self.faults.workers, signal.SIGKILL)
            self.click(), self.impress(10_000)
            time.sleep(self.random.random())
            self.click()
            getattr(self.faults, fault)()
            self.click()
            self.cluster.heal()
        self.judge()

    def test_a_successor_runs_before_it_has_read_most_of_its_state(self):
        """The log is read by whole markers, so the state is built up as under a steady load, with clicks that keep markers small."""
        self.hold(memory="4GiB", count=0)
        self.producer = Producer(settings(self.cluster.address) | {"enable.idempotence": True, "linger.ms": 1})
        while self.held < IMPRESSIONS // 2:
            self.impress(200), self.click(6)
        self.judge()
        state_bytes = sum(task["state_bytes"] for task in self.cluster.status()["tasks"])
        self.cluster.signal(self.faults.workers, signal.SIGKILL)
        self.cluster.heal()
        self.click(30)
        self.judge()
        workers = [node for node in self.cluster.status()["nodes"] if Path(node["dir"]).name in self.faults.workers]
        moved = sum(count for node in workers for series, count in metrics(node["address"]).items() if series.startswith("tagline_network_bytes"))
        print(f"{moved:.0f} bytes were sent and received, for {state_bytes} of state")
        self.assertTrue(0 < moved < state_bytes / 2)
        self.click()
        self.judge()
