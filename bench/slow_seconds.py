"""Finds where the slow seconds of a run waited: in which step of a click's path, and for which thread, core or disk."""

import contextlib
import os
import re
import statistics
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

POLLS_PER_SECOND = 50
SLOWEST_SHOWN = 7
# The busy threads of each kind, by the start of their names.
THREADS = {"log": "log\n", "kafka": "kafka", "tasks": "tasks-"}
LATENCY = re.compile(r'^tagline_task_latency_seconds_(sum|count)\{.*task="([a-z]+).*\} (\S+)$', re.MULTILINE)

Second = dict[str, Any]


def metrics_address(pid: int) -> str:
    arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    return arguments[arguments.index("--listen") + 1]


def thread_name(thread: Path) -> str:
    """Nothing, if the thread has ended."""
    try:
        return (thread / "comm").read_text()
    except OSError:
        return ""


class SyncProbe(threading.Thread):
    """Overwrites and syncs one block of its own, to show how long the disk keeps an outsider waiting."""

    def __init__(self, seconds: range, file: Path) -> None:
        super().__init__(daemon=True)
        self.seconds = seconds
        self.file = file
        self.longest_ms: defaultdict[int, float] = defaultdict(float)

    def run(self) -> None:
        with self.file.open("wb") as file:
            while (began := time.time()) < self.seconds[-1]:
                os.pwrite(file.fileno(), bytes(4096), 0)
                os.fdatasync(file.fileno())
                ended = time.time()
                for second in range(int(began) - self.seconds[0], int(ended) - self.seconds[0] + 1):
                    self.longest_ms[second] = max(self.longest_ms[second], 1000 * (ended - began))
                time.sleep(1 / POLLS_PER_SECOND)


class Tracer(threading.Thread):
    """Reads counters at each second from `start` on. In between, it looks for busy threads that the kernel has blocked."""

    def __init__(self, start: int, seconds: int, processes: dict[str, list[int]], disk: Path, folder: Path) -> None:
        super().__init__(daemon=True)
        self.seconds = range(start, start + seconds + 1)
        self.disk = disk / "stat"
        self.probe = SyncProbe(self.seconds, folder / "probe")
        self.addresses = [metrics_address(pid) for pid in processes["workers"]]
        self.threads = {
            thread: kind
            for pid in processes["log"] + processes["workers"]
            for thread in Path(f"/proc/{pid}/task").iterdir()
            for kind, name in THREADS.items()
            if thread_name(thread).startswith(name)
        }
        self.counters: list[dict[object, float]] = []
        self.blocked: defaultdict[int, Counter[str]] = defaultdict(Counter)

    def run(self) -> None:
        self.probe.start()
        # A process that has died is reported by the caller.
        with contextlib.suppress(OSError):
            for second in self.seconds:
                while time.time() < second:
                    self.blocked[len(self.counters) - 1].update(self.blocked_threads())
                    time.sleep(1 / POLLS_PER_SECOND)
                self.counters.append(self.read_counters())

    def blocked_threads(self) -> list[str]:
        blocked = (it for it in self.threads if (it / "stat").read_text().rpartition(")")[2].startswith(" D"))
        return [f"{self.threads[it]}:{(it / 'wchan').read_text()}" for it in blocked]

    def read_counters(self) -> dict[object, float]:
        counters: dict[object, float] = defaultdict(float)
        for thread in self.threads:
            counters[thread, "ran"], counters[thread, "queued"], _ = map(int, (thread / "schedstat").read_text().split())
            counters[thread, "kernel"] = 1e7 * int((thread / "stat").read_text().rpartition(")")[2].split()[12])
        counters["stolen"] = int(Path("/proc/stat").read_text().split()[8])
        if self.disk.exists():
            counters["disk"] = int(self.disk.read_text().split()[10])
        for address in self.addresses:
            with urllib.request.urlopen(f"http://{address}/metrics", timeout=5) as page:
                for part, stage, value in LATENCY.findall(page.read().decode()):
                    counters[stage, part] += float(value)
        return counters

    def annotate(self, timeline: list[Second]) -> None:
        """Adds `waits` and `blocked` to each second. bench/fleet/README.md says what they mean."""
        for second, before, after in zip(timeline, self.counters, self.counters[1:]):
            rise = defaultdict(float, {key: after[key] - before[key] for key in after})
            waits = {"p50": second["p50_ms"], "p99": second["p99_ms"], "sent99": second["sent"]["p99_ms"]}
            waits |= {"ack50": second["acknowledged"]["p50_ms"], "ack99": second["acknowledged"]["p99_ms"]}
            for stage in ("join", "ledger"):
                waits[stage] = 1000 * rise[stage, "sum"] / max(1, rise[stage, "count"])
            for kind in THREADS:
                for name, counter in ((kind, "ran"), (f"{kind[0]}.sys", "kernel"), (f"{kind[0]}.wait", "queued")):
                    waits[name] = max((rise[it, counter] / 1e7 for it, its in self.threads.items() if its == kind), default=0)
            waits |= {"stolen": rise["stolen"], "MiB": second["disk_mib"], "depth": rise["disk"] / 1000}
            waits["probe"] = self.probe.longest_ms[second["second"]]
            second["waits"] = {name: round(value, 1) for name, value in waits.items()}
            second["blocked"] = {place: polls * 1000 // POLLS_PER_SECOND for place, polls in self.blocked[second["second"]].most_common()}


def table(timeline: list[Second]) -> str:
    """The median of each column, and the slowest seconds."""
    seconds = [it for it in timeline if "waits" in it]
    names = list(seconds[0]["waits"])

    def row(label: object, values: list[float]) -> str:
        cells = (f"{value:{len(name)}.{int(value < 10 and len(name) > 3)}f}" for name, value in zip(names, values))
        return f"{label!s:>6} {' '.join(cells)}"

    lines = [f"second {' '.join(names)}", row("median", [statistics.median(it["waits"][name] for it in seconds) for name in names])]
    for it in sorted(sorted(seconds, key=lambda it: it["p99_ms"])[-SLOWEST_SHOWN:], key=lambda it: it["second"]):
        blocked = "".join(f" {place} {ms}" for place, ms in list(it["blocked"].items())[:1])
        lines.append(row(it["second"], list(it["waits"].values())) + blocked)
    return "\n".join([*lines, "each second's p99: " + " ".join(f"{it['p99_ms']:.0f}" for it in seconds)])
