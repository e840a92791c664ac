"""Nodes that boot before their disks are mounted, and disks that are mounted later. No disk is lost or changed."""

import random
import shutil
import signal
import time
from collections.abc import Callable
from contextlib import AbstractContextManager

from .cluster import Hang, LocalCluster, wait_for

MOUNTS = ("late_mount", "late_mounts", "missed_mounts")


class Mounts:
    """A part of `Faults`, which has these attributes."""

    cluster: LocalCluster
    nodes: list[str]
    random: random.Random
    _linger: Callable[[float], None]
    _outage: Callable[[str], AbstractContextManager[None]]

    def _swap_disks(self, *nodes: str) -> None:
        """Exchanges each node's folder for the one that is out of sight, which is empty at first."""
        for node in nodes:
            shown, hidden, passing = (self.cluster.folder / f"{node}{end}" for end in ("", ".hidden", ".passing"))
            hidden.mkdir(exist_ok=True)
            shown.rename(passing)
            hidden.rename(shown)
            passing.rename(hidden)

    def _forget_hidden_disks(self) -> None:
        self.cluster.heal()
        for hidden in self.cluster.folder.glob("*.hidden"):
            shutil.rmtree(hidden)

    def late_mount(self) -> None:
        """One node goes back and forth between its disk and the mount point. Any node may die while it is being enrolled."""
        node = self.random.choice(self.nodes)
        for _ in range(4):
            with self.cluster.dead(node):
                self._swap_disks(node)
            self._linger(self.random.choice([0.5, 3]))
            if self.random.random() < 0.5:
                self.cluster.signal([self.random.choice(self.nodes)], signal.SIGKILL)
        self._forget_hidden_disks()

    def late_mounts(self) -> None:
        """All nodes but one catch up on their mount points in turn. After a power cut their superseded disks are back."""
        laggard, *others = self.random.sample(self.nodes, len(self.nodes))
        for node in others:
            with self.cluster.dead(node):
                self._swap_disks(node)
            self.cluster.heal()
        with self.cluster.dead(laggard):
            time.sleep(3)
            self.cluster.signal(others, signal.SIGKILL)
            self._swap_disks(*others)
        with self._outage("a majority of superseded disks"):
            wait_for("a warning", lambda: any("not on the disk" in it for it in self.cluster.status()["warnings"]))
            time.sleep(2)
        with self.cluster.dead(*others):
            self._swap_disks(*others)
        self._forget_hidden_disks()

    def missed_mounts(self) -> None:
        """After a power cut no disk is mounted. The nodes must neither serve nor write anything."""
        with self.cluster.dead(*self.nodes):
            self._swap_disks(*self.nodes)
        with self._outage("a boot without any disk"):
            time.sleep(4)
        written = [path for node in self.nodes for path in (self.cluster.folder / node).iterdir()]
        with self.cluster.dead(*self.nodes):
            self._swap_disks(*self.nodes)
        self._forget_hidden_disks()
        if written:
            raise Hang(f"nodes without their disks wrote {written}")
