"""What can go wrong inside a worker that lives on: its cache, and its threads."""

import contextlib
import ctypes
import os
import shutil
from pathlib import Path

from .cluster import Hang, wait_for
from .mechanisms import caches

WORKER_FAULTS = ("delete_cache", "damage_cache", "hang_thread")
RESTORING = b"restoring the task from the log"
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL = 17, 0x4206, 0x4207, 0x40000000


def spoil(cache, chance):
    """Changes most of a cache's pages in one of several ways, and returns which."""
    how = chance.choice(["flip", "zero", "cut short", "swap"])
    with cache.open("r+b", buffering=0) as file:
        size = os.fstat(file.fileno()).st_size
        if how == "cut short":
            file.truncate(chance.randrange(size // 2 + 1))
        elif how == "flip":
            for page in range(0, size, 4096):
                if byte := os.pread(file.fileno(), 1, at := page + chance.randrange(4096)):
                    os.pwrite(file.fileno(), bytes([byte[0] ^ 1]), at)
        else:  # swapped pages are each well formed
            os.pwrite(file.fileno(), bytes(size) if how == "zero" else os.pread(file.fileno(), size, 4096), 0)
    return how


@contextlib.contextmanager
def frozen_thread(thread):
    """Stops one thread of another process, which no signal can."""
    ptrace = ctypes.CDLL(None, use_errno=True).ptrace
    ptrace.argtypes = [ctypes.c_long] * 4
    if ptrace(PTRACE_SEIZE, thread, 0, 0) or ptrace(PTRACE_INTERRUPT, thread, 0, 0):
        raise Hang(f"the right to trace: {os.strerror(ctypes.get_errno())}")
    os.waitpid(thread, WAIT_ALL)
    try:
        yield
    finally:
        ptrace(PTRACE_DETACH, thread, 0, 0)


class Workers:
    """A part of `Faults`. The faults of caches need a small `--worker-memory`."""

    def _with_cache(self):
        pids = self.cluster.children()
        found = [(worker, cache) for worker in self.workers if worker in pids for cache in caches(pids[worker])]
        return found and self.random.choice(found)

    def delete_cache(self):
        worker, _ = wait_for("a worker to use its cache", self._with_cache)
        self._replace(worker)
        self.cluster.faults_landed += 1
        self._linger(3)

    def damage_cache(self):
        """Its task must notice, and be restored. The worker is killed in the end, since it gives up a cache that keeps being damaged."""

        def strike():
            worker, cache = wait_for("a worker to use its cache", self._with_cache)
            print(" ", spoil(cache, self.random), flush=True)
            self.cluster.faults_landed += 1
            self._linger(5)
            self.cluster.heal()
            self._linger(2)
            with self.cluster.dead(worker):
                pass

        logs = [self.cluster.folder / f"{worker}.log" for worker in self.workers]
        self._until_met("damage to a cache was met", lambda: sum(log.read_bytes().count(RESTORING) for log in logs), strike)

    def hang_thread(self):
        """A worker's task threads stand still while the rest of it runs, until the job has got round them. Then they wake, as zombies."""
        status = self.cluster.status()
        busy = self.random.choice(status["tasks"])["worker"]
        pid = next(node["pid"] for node in status["nodes"] if node["id"] == busy)
        threads = [int(name.parent.name) for name in Path(f"/proc/{pid}/task").glob("*/comm") if name.read_text().startswith("tasks-")]
        with contextlib.ExitStack() as frozen:
            for thread in threads:
                frozen.enter_context(frozen_thread(thread))
                self.cluster.faults_landed += 1
            self._outlast(f"{len(threads)} hung threads")
