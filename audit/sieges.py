"""Faults of one process that do not end until the job has got round them. All the others end by themselves, and so could hide a stall."""

import json
import time

from .cluster import wait_for

SIEGES = ("outlast_pause", "outlast_death", "outlast_cut")
LASTING = ("outlast_one_link", "outlast_workers_link", "outlast_hung_disk")
PATIENCE_S, BEHIND = 45, 300


class Sieges:
    """A part of `Faults`. It needs two workers and three replicas."""

    def _outlast(self, what):
        def ends():
            return [part["end"] for part in json.loads(self.cluster.insist("stream", "describe", "charges", "--json").stdout)["offsets"]]

        def all_tasks_keep_up():
            return all(task["phase"] == "running" and task["lag"] < BEHIND for task in self.cluster.status()["tasks"])

        began = time.time()
        time.sleep(3)
        before = ends()
        wait_for(f"charges in every partition despite {what}", lambda: all(now > then for then, now in zip(before, ends())), PATIENCE_S)
        wait_for(f"every task to keep up despite {what}", all_tasks_keep_up, PATIENCE_S)
        print(f"  outlasted {what} in {time.time() - began:.0f} s", flush=True)

    def _victim(self):
        return self.random.choice([self.leader(), self.leader(control=True), self.random.choice(self.workers)])

    def outlast_pause(self):
        with self.cluster.paused(victim := self._victim()):
            self._outlast(f"the pause of {victim}")

    def outlast_death(self):
        with self.cluster.dead(victim := self._victim()):
            self._outlast(f"the death of {victim}")

    def outlast_cut(self):
        sides, both_ways = self.random.sample([[self._victim()], self.nodes + self.workers], 2), self.random.random() < 0.4
        with self._cut(*sides, both_ways):
            self._outlast(f"a cut from {sides[0]} to {sides[1]}{' and back' * both_ways}")

    def outlast_one_link(self):
        """Two nodes cannot reach each other, and everybody else reaches both."""
        leader = self.leader()
        peer = self.random.choice([node for node in self.nodes if node != leader])
        with self._cut([leader], [peer]):
            self._outlast(f"the cut between {leader} and {peer}")

    def outlast_workers_link(self):
        with self._cut([worker := self.random.choice(self.workers)], [leader := self.leader()]):
            self._outlast(f"the cut between {worker} and {leader}")

    def outlast_hung_disk(self):
        """A leader's disk neither syncs nor reads, and meanwhile a worker's tasks must be taken over."""
        with self._tampering(leader := self.leader(), "fsync,fdatasync,pread64,preadv", "delay_enter=200s"):
            self._linger(2)
            with self.cluster.dead(worker := self.random.choice(self.workers)):
                self._outlast(f"the hung disk of {leader} and the death of {worker}")
