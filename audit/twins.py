"""Second processes with a node's id, and nodes that start before their disks are mounted."""

import contextlib
import shutil
import signal
import subprocess
import time

from .cluster import Hang, free_ports, wait_for

TWINS = ("replaced_node_returns", "backup_tried_elsewhere")
FROZEN_TWIN = ("frozen_twin_wakes",)  # this needs a network of proxies
UNMOUNTED = ("unmounted_shard",)


class Twins:
    """A part of `Faults`. A twin may refuse to start, or exit."""

    @contextlib.contextmanager
    def _twin(self, node, folder, port=None):
        """Runs the node's own command line on another folder and port. The folder is deleted afterwards, if it is still there."""
        words = (self.cluster.folder / f"{node}.args").read_text().splitlines()
        words[words.index("--dir") + 1] = str(folder)
        words[words.index("--listen") + 1] = f"127.0.0.1:{port or free_ports()}"
        with (self.cluster.folder / f"twin-of-{node}.log").open("a") as log:
            with subprocess.Popen([self.cluster.program, *words], stdout=log, stderr=log) as twin:
                try:
                    yield twin
                finally:
                    print(f"  the twin of {node}", "ran to the end" if twin.poll() is None else f"exited with {twin.returncode}", flush=True)
                    twin.kill()
        shutil.rmtree(folder, ignore_errors=True)

    def replaced_node_returns(self):
        """An empty node takes a dead one's place. The old machine is switched on, and is alone with one node, and then apart with it."""
        replaced, partner, *others = self.random.sample(self.nodes, len(self.nodes))
        with self.cluster.dead(replaced):
            old = (self.cluster.folder / replaced).rename(self.cluster.folder.with_name("old"))
        self.cluster.heal()
        with self._twin(replaced, old) as twin, contextlib.ExitStack() as apart:
            time.sleep(self.random.choice([0, 1, 6]))
            with self.cluster.paused(replaced, *others):
                with self._outage("a majority of which one was a twin"):
                    time.sleep(6)
                apart.enter_context(self.cluster.paused(partner))
                twin.send_signal(signal.SIGSTOP)
            time.sleep(4)
            twin.send_signal(signal.SIGCONT)

    def frozen_twin_wakes(self):
        """A leader freezes, and an empty node takes its id and address. It wakes with its connections open, and is alone with one node."""
        frozen, port, folder = self.leader(), free_ports(), self.cluster.folder.with_name("new")
        partner, *others = self.random.sample([node for node in self.nodes if node != frozen], len(self.nodes) - 1)

        def is_replaced():
            status = self.cluster.status()
            return any(node["pid"] == new.pid for node in status["nodes"]) and all(set(s["in_sync"]) == set(s["replicas"]) for s in status["shards"])

        with self.cluster.dead(), self.cluster.network.readdressed(frozen, port):
            self.cluster.signal([frozen], signal.SIGSTOP)
            with self._twin(frozen, folder, port) as new:
                wait_for("the new node to catch up", is_replaced)
                if self.random.random() < 0.5:
                    self.cluster.signal([frozen], signal.SIGCONT)
                    self._linger(3)
                new.send_signal(signal.SIGSTOP)
                with contextlib.ExitStack() as apart:
                    with self.cluster.paused(*others):
                        with self._outage("a majority of which one had been replaced while it was frozen"):
                            self.cluster.signal([frozen], signal.SIGCONT)
                            time.sleep(9)
                        apart.enter_context(self.cluster.paused(partner))
                        self.cluster.signal([frozen], signal.SIGKILL)
                    new.send_signal(signal.SIGCONT)
                    time.sleep(5)
                self._outlast(f"the twin of {frozen}")
                if new.poll() is not None:
                    raise Hang(f"the new {frozen} to outlive the old one")
                new.kill()
                new.wait()
                self._replace(frozen, folder)

    def backup_tried_elsewhere(self):
        """Copies of all folders are started beside the cluster, which meanwhile loses a leader."""
        with self.cluster.dead(*self.nodes):
            copies = {node: shutil.copytree(self.cluster.folder / node, self.cluster.folder.with_name(f"spare-{node}")) for node in self.nodes}
        self.cluster.heal()
        with contextlib.ExitStack() as spares:
            for node, copy in copies.items():
                spares.enter_context(self._twin(node, copy))
            self._linger(5)
            self.kill_leader()
            time.sleep(5)

    def unmounted_shard(self):
        """After a power cut, most or all of one shard's nodes start on empty folders. It needs over twice as many nodes as replicas."""
        replicas = self.random.choice([shard["replicas"] for shard in self.cluster.status()["shards"] if shard["id"]])
        nodes = [f"node-{id_}" for id_ in self.random.sample(replicas, self.random.choice([len(replicas) // 2 + 1, len(replicas)]))]
        with self.cluster.dead(*self.nodes):
            disks = {node: (self.cluster.folder / node).rename(self.cluster.folder.with_name(f"disk-of-{node}")) for node in nodes}
        time.sleep(10)
        for node, disk in disks.items():
            with self.cluster.dead(node):
                self._replace(node, disk)
            self._linger(3)
