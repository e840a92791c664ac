"""Prints a line of JSON at intervals, with this machine's counters and those of the given processes. See README.md."""

import argparse
import contextlib
import json
import os
import re
import socket
import time
from collections import defaultdict
from pathlib import Path

SAMPLES_PER_SCRAPE = 5
METRIC = re.compile(r"^tagline_(\w+)(?:\{(.*)\})? (\S+)$", re.MULTILINE)
# Series that differ only in other labels are added up.
KEPT_LABEL = re.compile(r'\b(?:le|api|direction|phase|step|stage|task)="([A-Za-z+_ ]+|[0-9.]+)')
LEFT_OUT = re.compile(r"replica_(?!leader|in_sync|bytes)|stream_|process_|task_(watermark|instance|rejects|late_)|kafka.*bucket")

Counters = dict[str, float]


def machine(folder: str) -> Counters:
    """Times are in seconds, and sizes in bytes."""
    user, nice, system, idle, iowait, irq, softirq, steal = (int(it) / 100 for it in Path("/proc/stat").read_text().split()[1:9])
    counters = {"user": user + nice, "system": system + irq + softirq, "idle": idle, "iowait": iowait, "steal": steal}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, fields = line.split(":")
        numbers = [int(it) for it in fields.split()]
        if name.strip() != "lo" and numbers[0]:
            counters |= {f"{name.strip()}.{key}": numbers[at] for key, at in (("in", 0), ("packets_in", 1), ("out", 8), ("packets_out", 9))}
    device = os.stat(folder).st_dev
    with contextlib.suppress(OSError):
        disk = [int(it) for it in Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()]
        counters |= {"disk_read": 512 * disk[2], "disk_written": 512 * disk[6], "disk_busy": disk[9] / 1000}
    room = os.statvfs(folder)
    counters["disk_free"] = room.f_bavail * room.f_frsize
    counters["memory_available"] = 1024 * int(Path("/proc/meminfo").read_text().splitlines()[2].split()[1])
    counters["sockets"] = int(Path("/proc/net/sockstat").read_text().splitlines()[1].split()[2])
    return counters


def threads(pids: list[str]) -> Counters:
    """The seconds for which threads of each name ran, and waited for a core. Those that run tasks are kept apart."""
    counters: Counters = defaultdict(float)
    for number, pid in enumerate(pids):
        for thread in Path(f"/proc/{pid}/task").glob("*"):
            with contextlib.suppress(OSError):
                name = f"main-{number}" if thread.name == pid else (thread / "comm").read_text().strip()
                ran, queued, _ = (thread / "schedstat").read_text().split()
                counters[f"{name}.ran"] += int(ran) / 1e9
                counters[f"{name}.queued"] += int(queued) / 1e9
    return {name: round(seconds, 3) for name, seconds in counters.items() if seconds >= 0.05}


def metrics(address: str) -> Counters:
    counters: Counters = defaultdict(float)
    host, port = address.split(":")
    with contextlib.suppress(OSError), socket.create_connection((host, int(port)), timeout=0.4) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
        for name, labels, value in METRIC.findall(connection.makefile().read()):
            if not LEFT_OUT.match(name) and float(value):
                counters[":".join([name, *KEPT_LABEL.findall(labels)])] += float(value)
    return {name: round(value, 3) for name, value in counters.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", default=".", help="a folder on the disk to watch")
    parser.add_argument("--every", type=int, default=1, metavar="SECONDS")
    parser.add_argument("processes", nargs="*", metavar="PID=HOST:PORT", help="a process, and where it serves its metrics")
    options = parser.parse_args()
    processes = dict(it.split("=") for it in options.processes)
    while True:
        time.sleep(options.every - time.time() % options.every)
        now = time.time()
        sample: dict[str, object] = {"at": round(now, 2), **{name: round(it, 3) for name, it in machine(options.dir).items()}, **threads(list(processes))}
        if int(now) % (SAMPLES_PER_SCRAPE * options.every) == 0:
            for kind, address in zip(("node", "worker"), processes.values()):
                sample |= {f"{kind}.{name}": value for name, value in metrics(address).items()}
        print(json.dumps(sample, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
