"""Evidence that a mechanism was really in play, since a run that never reaches it passes for nothing. `--must-meet` demands some."""

import contextlib
import os
import re
import threading
import urllib.request
from collections import Counter
from pathlib import Path

from .history import INPUTS
from .probes import in_background

MECHANISMS = ("merged_batches", "retries", "value_logs", "caches", "cells", "stages_apart")
VALUE_LOG_SHIFT = 29  # the bits of a segment's number above these say which value log it is of


def metrics(address):
    """Each series of a node or worker, as {'name{labels}': value}. It is empty if the process does not answer."""
    with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{address}/metrics", timeout=2) as page:
        return {name: float(value) for name, value in re.findall(r"^(tagline_\S+) (\S+)$", page.read().decode(), re.MULTILINE)}
    return {}


def value_segments(folder):
    return sorted(path for path in folder.glob("*.segment") if int(path.stem) >> VALUE_LOG_SHIFT)


def caches(pid):
    """The paths by which a worker's cache can be opened, although it has no name. An empty one is left out."""
    found = []
    for descriptor in Path(f"/proc/{pid}/fd").glob("*"):
        with contextlib.suppress(OSError):
            if os.readlink(descriptor).endswith("(deleted)") and descriptor.is_file() and descriptor.stat().st_size:
                found.append(descriptor)
    return found


class Mechanisms:
    """Notes in `history.met` the most that it has seen of each, on a cluster that we started."""

    def __init__(self, cluster, history):
        self.cluster, self.met, self.stopping = cluster, history.met, threading.Event()
        self.thread = in_background(history, self._watch)

    def _watch(self):
        while not self.stopping.wait(3):
            with contextlib.suppress(OSError):
                self._note("value_logs", sum(len(value_segments(folder)) for folder in self.cluster.folder.glob("node-*/")))
            self._note("caches", sum(len(caches(pid)) for name, pid in self.cluster.children().items() if name.startswith("worker")))

    def _note(self, name, count):
        self.met[name] = max(self.met.get(name, 0), int(count))

    def stop(self):
        self.stopping.set()
        self.thread.join()
        status = self.cluster.status()
        if "--secure" not in self.cluster.options:
            for address in self.cluster.address.split(","):
                self._note("retries", sum(count for name, count in metrics(address).items() if name.startswith("tagline_replica_repeats")))
        replicas = Counter(node for shard in status["shards"] if shard["id"] for node in shard["wanted"])
        self._note("cells", (len(status["shards"]) - 1) * (len(replicas) > 3 and set(replicas.values()) == {1}))
        joins, ledgers = ({task["shard"] for task in status["tasks"] if task["name"].startswith(stage)} for stage in ("join", "ledger"))
        self._note("stages_apart", len(ledgers) * joins.isdisjoint(ledgers))


def count_merged_batches(history):
    """Those that hold records of several producers."""
    batches = ((history.final[place], batch) for place in history.places(*INPUTS) for batch in history.batches.get(place, ()) if batch.is_merged)
    history.met["merged_batches"] = sum(len({history.sends[row.send].producer for row in rows[batch.offset : batch.offset + batch.count]}) > 1 for rows, batch in batches)
