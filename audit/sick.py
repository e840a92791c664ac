"""A log node that lives, but whose disk is far slower than its peers'. These need the right to trace, and three replicas."""

import contextlib

from .ailments import SYNCS
from .cluster import wait_for
from .mechanisms import metrics

SICKNESSES = ("slow_disk", "slow_disk_and_death", "slow_disk_moves_on")
SYNC_DELAY = "delay_enter=80ms"


class Sick:
    """A part of `Faults`."""

    @contextlib.contextmanager
    def _slow_disk(self, node):
        """Lasts until the node has called itself sick, and has handed over every lead."""
        id_ = self.nodes.index(node) + 1
        address = self.cluster.address.split(",")[id_ - 1]
        with self._tampering(node, SYNCS, SYNC_DELAY):
            wait_for(f"{node} to call itself sick", lambda: any(count for name, count in metrics(address).items() if name.startswith("tagline_sick")), 30)
            wait_for(f"{node} to lead nothing", lambda: all(shard["leader"] not in (id_, None) for shard in self.cluster.status()["shards"]), 30)
            yield

    def slow_disk(self):
        with self._slow_disk(node := self.leader()):
            self._outlast(f"the slow disk of {node}")

    def slow_disk_and_death(self):
        """No commit was waiting for the sick node, and now each one must."""
        with self._slow_disk(node := self.leader()):
            how = self.random.choice([self.cluster.dead, self.cluster.paused])
            with how(other := self.leader()):
                self._outlast(f"the slow disk of {node} and the loss of {other}")

    def slow_disk_moves_on(self):
        """The node that took over falls sick in turn, while the first is not yet trusted again."""
        for _ in range(3):
            with self._slow_disk(self.leader()):
                self._linger(1)
        self._outlast("three slow disks in turn")
