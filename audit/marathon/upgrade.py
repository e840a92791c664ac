"""The upgrade from the last release, as docs/upgrading.md describes it, under load."""

import os
import random
import signal
import subprocess
import time

from ..cluster import Hang, LocalCluster, running, wait_for
from .schemas import PATIENCE_S

UNDER_WAY = "to restart"  # `upgrade status` says so while both releases run


def _is_whole(cluster: LocalCluster, pids: set[int]) -> bool:
    """`tagline wait` also waits for preferred leaders, which do not return while a busy machine makes one node's disk seem slow."""
    status = cluster.status()
    return (pids <= {node["pid"] for node in status["nodes"] if node["up"]}
            and all(shard["leader"] and set(shard["in_sync"]) == set(shard["replicas"]) for shard in status["shards"])
            and all(task["phase"] == "running" for task in status["tasks"]))


def roll(cluster: LocalCluster, program: str, chance: random.Random, is_hasty: bool) -> None:
    """Restarts a node and a worker with this program, the same with the release again, and then all with this program. Half are killed."""
    release, pids = cluster.program, cluster.children()
    pioneers = [chance.choice([name for name in sorted(pids) if name.startswith(role)]) for role in ("node", "worker")]
    with cluster.dead(), cluster.by_hand() as start:
        for cluster.program, names in ((program, pioneers), (release, pioneers), (program, chance.sample(sorted(pids), len(pids)))):
            for name in names:
                os.kill(pids[name], chance.choice([signal.SIGTERM, signal.SIGKILL]))
                wait_for(f"{name} to stop", lambda name=name: not running(pids[name]))
                pids[name] = start(name).pid
                wait_for(f"{name} to be back", lambda: _is_whole(cluster, set(pids.values())), PATIENCE_S)
                if not is_hasty:
                    cluster.insist("wait", "--timeout", "30s")
            if names is pioneers and cluster.program == program and UNDER_WAY not in (said := cluster.insist("upgrade", "status").stdout):
                raise Hang(f"the two releases do not run side by side: {said}")
        cluster.up.kill()
    cluster.up.wait()
    cluster.start()


def stop_everything(cluster: LocalCluster, program: str) -> None:
    cluster.stop(signal.SIGKILL)
    cluster.program = program
    cluster.start()


def finish(cluster: LocalCluster, chance: random.Random) -> None:
    """A node is killed during the first attempt."""
    with subprocess.Popen([cluster.program, "upgrade", "finish", "--cluster", cluster.address], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
        time.sleep(0.1 * chance.random() ** 2)
        cluster.signal([f"node-{chance.randint(1, cluster.nodes)}"], signal.SIGKILL)
    cluster.insist("upgrade", "finish")
