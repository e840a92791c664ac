"""Second processes with a node's id, and nodes that start before their disks are mounted."""

import contextlib
import shutil
import signal
import subprocess
import time

from .cluster import free_ports

TWINS = ("replaced_node_returns", "backup_tried_elsewhere")
UNMOUNTED = ("unmounted_shard",)


class Twins:
    """A part of `Faults`. A twin may refuse to start, or exit."""

    @contextlib.contextmanager
    def _twin(self, node, folder):
        """Runs the node's own command line on another folder and port. The folder is deleted afterwards."""
        words = (self.cluster.folder / f"{node}.args").read_text().splitlines()
        words[words.index("--dir") + 1] = str(folder)
        words[words.index("--listen") + 1] = f"127.0.0.1:{free_ports()}"
        with (self.cluster.folder / f"twin-of-{node}.log").open("a") as log:
            with subprocess.Popen([self.cluster.program, *words], stdout=log, stderr=log) as twin:
                try:
                    yield twin
                finally:
                    print(f"  the twin of {node}", "ran to the end" if twin.poll() is None else f"exited with {twin.returncode}", flush=True)
                    twin.kill()
        shutil.rmtree(folder)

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
