#!/usr/bin/env python3
"""Prints where a running cluster's time goes, from the /metrics/timing of its nodes and workers on any machines.

    bench/phases.py --seconds 60 log-1:9092 log-2:9092 log-3:9092 worker-1:9100 worker-2:9100

`bench/billing --phases` runs it for its own cluster, and adds what the load saw. docs/monitoring.md explains the phases.
"""

import argparse
import re
import statistics
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

SERIES = re.compile(r"^tagline_(\w+)(?:\{(.*)\})? (\S+)$", re.MULTILINE)
LABEL = re.compile(r'\w+="([^"]*)"')
ON_THE_WAY = ["producer", "urgent_queue", "normal_queue", "proposal", "sync", "commit", "input_taken", "first_stage", "shuffle_taken", "later_stage", "fetched"]
BESIDE = ["run_queue", "task_turn", "log_turn", "wal_write", "value_write", "store_read", "store_upkeep"]
PAUSES = ["await_beat", "await_disk", "await_message"]
# The columns of the slowest seconds.
SUSPECTS = {"producer": "prod", "commit": "commit", "wal_write": "wal", "value_write": "value", "log_turn": "logturn", "run_queue": "runq", "task_turn": "turn", "store_upkeep": "upkeep"}
BY_WALL_CLOCKS = ["producer", "input_taken", "first_stage", "shuffle_taken", "later_stage", "fetched"]
MAX_SKEW_MS = 1
SLOWEST_SHOWN = 8
LEAST_CORES_SHOWN = 0.03

# Each series' value, by its name and the values of its labels.
Page = dict[tuple[str, ...], float]
Second = dict[str, Any]


def fetch(url: str) -> str:
    """Adds two series of its own, which say when the page was asked for and when it had come."""
    try:
        asked = time.time()
        with urllib.request.urlopen(url, timeout=5) as page:
            return f"tagline_asked {asked}\ntagline_answered {time.time()}\n{page.read().decode()}"
    except OSError:
        return ""


def parse(text: str) -> Page:
    return {(name, *LABEL.findall(labels)): float(value) for name, labels, value in SERIES.findall(text)}


def rise(before: str, after: str) -> Page:
    """Nothing, if the process did not answer both times."""
    earlier = parse(before)
    return {key: value - earlier.get(key, 0) for key, value in parse(after).items() if earlier}


class Times:
    """One phase, summed over some pages. Times are in milliseconds."""

    def __init__(self, phase: str, pages: Iterable[Page]) -> None:
        self.count = self.sum = 0.0
        self.below: defaultdict[float, float] = defaultdict(float)
        for page in pages:
            self.count += page.get(("phase_seconds_count", phase), 0)
            self.sum += 1000 * page.get(("phase_seconds_sum", phase), 0)
            for key, count in page.items():
                if key[0] == "phase_seconds_bucket" and key[2] == phase:
                    self.below[1000 * float(key[1])] += count
        self.mean = self.sum / max(1, self.count)

    def quantile(self, share: float) -> float:
        low = fewer = 0.0
        for high, count in sorted(self.below.items()):
            if count >= share * self.count > 0:
                return low if high == float("inf") else low + (high - low) * (share * self.count - fewer) / (count - fewer)
            low, fewer = high, count
        return 0


def figure(value: float) -> str:
    return f"{value:.{2 if value < 1 else 1 if value < 30 else 0}f}"


def table(heads: Sequence[str], rows: Iterable[Sequence[str | float]]) -> str:
    lines = [heads, ["-"] * len(heads), *([it if isinstance(it, str) else figure(it) for it in row] for row in rows)]
    return "\n".join(f"|{'|'.join(line)}|" for line in lines)


def spread(values: dict[str, float]) -> list[str | float]:
    """The value that half are within, that of nine in ten, the highest, and whose that is."""
    names = sorted(values, key=values.__getitem__)
    return [values[names[(len(names) - 1) // 2]], values[names[-(len(names) // 10) - 1]], values[names[-1]], names[-1]]


class Recorder(threading.Thread):
    """Keeps each process's page at each second from `start` on. They are parsed only afterwards, to leave the machine alone."""

    def __init__(self, urls: dict[str, str], start: int, seconds: int) -> None:
        super().__init__(daemon=True)
        self.urls, self.seconds = urls, range(start, start + seconds + 1)
        self.pages: list[dict[str, str]] = []
        self.task_pages: list[dict[str, str]] = []

    def run(self) -> None:
        with ThreadPoolExecutor(min(64, len(self.urls))) as pool:
            for second in self.seconds:
                time.sleep(max(0, second - time.time()))
                self.pages.append(dict(zip(self.urls, pool.map(fetch, (f"{url}/metrics/timing" for url in self.urls.values())))))
                if second in (self.seconds[0], self.seconds[-1]):
                    workers = [name for name, page in self.pages[-1].items() if "task_turn" in page]
                    self.task_pages.append(dict(zip(workers, pool.map(fetch, (f"{self.urls[name]}/metrics" for name in workers)))))

    def between(self, first: int, last: int) -> dict[str, Page]:
        return {name: rise(self.pages[first][name], self.pages[last][name]) for name in self.urls}

    def report(self, timeline: Sequence[Second] = (), probe_ms: Sequence[float] = ()) -> str:
        """Takes the load's account of the same seconds, and the longest sync of an outsider in each, if there are any."""
        whole, seconds = self.between(0, -1), len(self.pages) - 1
        parts = [phase_table(whole, seconds, timeline), self.task_table(seconds), thread_table(whole, seconds), self.slow_table(timeline, probe_ms)]
        if (skew_ms := self.least_skew_ms()) > MAX_SKEW_MS:
            parts.append(f"The clocks differ by {figure(skew_ms)} ms or more, which spoils {', '.join(BY_WALL_CLOCKS)}.")
        return "\n\n".join(parts)

    def least_skew_ms(self) -> float:
        """Each clock was read between the asking and the answer, which bounds how far it is from this machine's."""
        pages = [page for second in self.pages[:5] for text in second.values() if ("wall_clock_seconds",) in (page := parse(text))]
        ahead_at_least = max((it["wall_clock_seconds",] - it["answered",] for it in pages), default=0)
        ahead_at_most = min((it["wall_clock_seconds",] - it["asked",] for it in pages), default=0)
        return 1000 * (ahead_at_least - ahead_at_most)

    def task_table(self, seconds: int) -> str:
        means: defaultdict[str, dict[str, float]] = defaultdict(dict)
        rates, (first, last) = {}, self.task_pages
        for worker in first.keys() & last.keys():
            page = rise(first[worker], last[worker])
            for (name, *labels), count in page.items():
                if name == "task_latency_seconds_count" and count > 0:
                    task = f"{labels[1]} on {worker}"
                    means[labels[1].rpartition("-")[0]][task] = 1000 * page["task_latency_seconds_sum", *labels] / count
                    rates[task] = page["task_records_total", *labels] / seconds
        rows: list[list[str | float]] = []
        for stage, tasks in sorted(means.items()):
            *times, slowest = spread(tasks)
            rows.append([stage, str(len(tasks)), *times, slowest, rates[str(slowest)], statistics.median(rates[it] for it in tasks)])
        return table(["stage", "tasks", "half", "90%", "last", "which", "its records/s", "usual"], rows)

    def slow_table(self, timeline: Sequence[Second], probe_ms: Sequence[float]) -> str:
        """Each suspect's longest time in the seconds that were slowest, and in the median one."""
        seconds = [self.between(it, it + 1) for it in range(len(self.pages) - 1)]
        p99s = [it["p99_ms"] for it in timeline] or [Times("first_stage", it.values()).quantile(0.99) for it in seconds]
        ranked = sorted(range(min(len(seconds), len(p99s))), key=p99s.__getitem__)
        rows: list[list[str | float]] = []
        for index in [ranked[len(ranked) // 2], *sorted(ranked[-SLOWEST_SHOWN:])]:
            pages = seconds[index].values()
            label = "median" if not rows else str(timeline[index]["second"] if timeline else index)
            stolen = max(page.get(("machine_stolen_microseconds_total",), 0) for page in pages) / 1e6
            longest = [Times(phase, pages).quantile(1) for phase in SUSPECTS]
            moved = [sum(page.get(("storage_bytes_total", way), 0) for page in pages) / 1e6 for way in ("write", "read")]
            rows.append([label, p99s[index], *longest, *moved, stolen, probe_ms[index] if probe_ms else ""])
        return table(["second", "p99", *SUSPECTS.values(), "MB out", "MB in", "stolen", "probe"], rows)


def phase_table(pages: dict[str, Page], seconds: int, timeline: Sequence[Second]) -> str:
    rows: list[list[str | float]] = []
    for phase in ON_THE_WAY + BESIDE:
        if (times := Times(phase, pages.values())).count:
            means = {name: own.mean for name, page in pages.items() if (own := Times(phase, [page])).count}
            rows.append([phase, times.count / seconds, times.mean, *(times.quantile(it) for it in (0.5, 0.9, 0.99)), *spread(means)])
    for name, part in (("sent", "sent"), ("acknowledged", "acknowledged"), ("charged", None)) if timeline else ():
        p50, p99 = (statistics.median((it[part] if part else it)[key] for it in timeline) for key in ("p50_ms", "p99_ms"))
        rows.append([f"load: {name}", "", "", p50, "", p99])
    return table(["phase, ms", "a second", "mean", "p50", "p90", "p99", "half", "90%", "last", "which"], rows)


def thread_table(pages: dict[str, Page], seconds: int) -> str:
    """In cores, summed over the processes."""
    cores: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for page in pages.values():
        for (name, *labels), value in page.items():
            if name == "thread_microseconds_total":
                cores[re.sub(r"-\d+$", "", labels[0])][labels[1]] += int(value)
    rows: list[list[str | float]] = [
        [name, *(times[state] / 1e6 / seconds for state in ("user", "kernel", "runnable"))]
        for name, times in sorted(cores.items())
        if times.total() >= LEAST_CORES_SHOWN * 1e6 * seconds
    ]

    def shares(phases: Iterable[str]) -> str:
        return ", ".join(f"{it} {figure(Times(it, pages.values()).sum / 1000 / seconds)}" for it in phases)

    return f"{table(['threads, cores', 'user', 'kernel', 'runnable'], rows)}\n\nseconds a second: {shares(['log_turn', *PAUSES, 'task_turn', *BESIDE[3:]])}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seconds", type=int, default=30, help="(default: %(default)s)")
    parser.add_argument("addresses", nargs="+", metavar="HOST:PORT", help="each node's port, and each worker's --listen, of a cluster that is not secured")
    options = parser.parse_args()
    recorder = Recorder({it: f"http://{it}" for it in options.addresses}, int(time.time()) + 1, options.seconds)
    recorder.run()
    if silent := [name for name, page in recorder.between(0, -1).items() if not page]:
        print(f"These did not answer at the start or at the end, and are left out: {' '.join(silent)}\n")
    if len(silent) < len(options.addresses):
        print(recorder.report())


if __name__ == "__main__":
    main()
