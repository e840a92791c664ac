"""Disks of unequal size that fill while nodes die and pause. Their sizes are quotas."""

import contextlib
import json
import signal
import time
from collections import Counter

from confluent_kafka import KafkaException, Producer

from .clients import settings
from .cluster import Hang

UNEVEN = ("fill_uneven_disks",)
SIZES_MIB = (160, 224, 448, 448, 160)
WIDTH = 6


def lack_room(cluster, stream, partitions):
    """Whether ballast keeps most replicas of each of these partitions full. A node that says so with a third of its quota free does not count."""
    if not (quotas := cluster.ballasted):
        return False
    places, status = json.loads(cluster.insist("stream", "describe", stream, "--json").stdout)["offsets"], cluster.status()
    full = {node["id"] for node in status["nodes"] if node["disk_full"] and 3 * node["disk_bytes"] > 2 * (quotas[f"node-{node['id']}"] << 20)}
    refusing = {shard["id"] for shard in status["shards"] if 2 * len(full.intersection(shard["replicas"])) > len(shard["replicas"])}
    return all(places[partition]["shard"] in refusing for partition in partitions)


class Uneven:
    """A part of `Faults`, for three to five nodes to which `up` gives no quota."""

    def fill_uneven_disks(self):
        """Ballast is written until no partition takes any. Once it has been deleted, the job must keep up again on the same disks."""
        sizes = dict(zip(self.random.sample(self.nodes, len(self.nodes)), SIZES_MIB))
        self.cluster.insist("stream", "create", "ballast", "--partitions", WIDTH, unless=["exists"])
        with self.cluster.dead(*self.nodes), self.cluster.by_hand() as start:
            processes = {node: start(node, "--disk-quota", f"{size}MiB") for node, size in sizes.items()}

            def strike():
                process = processes[node := self.random.choice(self.nodes)]
                self.cluster.signal_pid(process.pid, signal.SIGSTOP)
                self._linger(2)
                if self.random.random() < 0.5:
                    process.send_signal(signal.SIGCONT)
                else:
                    process.kill()
                    process.wait()
                    processes[node] = start(node, "--disk-quota", f"{sizes[node]}MiB")

            self._outlast("a restart on smaller disks")
            self.cluster.ballasted = sizes
            try:
                print(f"  {self._pour(strike)} MiB filled {sizes}", flush=True)
                if not any(node["disk_full"] for node in self.cluster.status()["nodes"]):
                    raise Hang("a full disk, since ballast was refused")
                strike()
                self.cluster.insist("stream", "delete", "ballast", unless=["there is no"])
            finally:
                self.cluster.ballasted = {}
            strike()
            self._outlast("disks that were full")
            self.cluster.insist("wait", "--timeout", "30s")
            if ended := [node for node, process in processes.items() if process.poll() is not None]:
                raise Hang(f"{ended} to outlive a full disk")

    def _pour(self, strike):
        """Returns the MiB that were acknowledged before ten seconds passed without any."""
        producer, answers = Producer(settings(self.cluster.address) | {"message.timeout.ms": 2000}), Counter()
        noise, taken, strikes = self.random.randbytes(1 << 17), time.time(), 0
        while time.time() < taken + 10:
            before = answers[None]
            for number in range(16 * WIDTH):
                with contextlib.suppress(KafkaException):
                    producer.produce("ballast", noise, partition=number % WIDTH, on_delivery=lambda error, _: answers.update([error and "refused"]))
            producer.flush(5)
            if answers[None] // 512 > strikes:
                strikes += 1
                strike()
            taken = time.time() if answers[None] > before else taken
        return answers[None] // 8
