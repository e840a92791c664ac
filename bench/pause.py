#!/usr/bin/env python3
"""What a 400-task `billing` job costs when idle, and how it catches up after all its workers stop.

The workers get SIGSTOP 10 s into a load of 1,000,000 events/s, and SIGCONT 30 s later. The job
has caught up at the first second from which no second's p99 is over 150 ms.
"""

import json
import os
import signal
import subprocess
import tempfile
import time

from machine import cpu_seconds
from measure import TAGLINE

PORT = 19400
CLUSTER = ["--cluster", f"127.0.0.1:{PORT}"]
STOP_AT, RESUME_AT, SECONDS = 10, 40, 65


def tagline(*arguments):
    return subprocess.run([TAGLINE, *arguments, *CLUSTER], check=True, stdout=subprocess.PIPE).stdout


def measure_idle(log, workers, seconds=10):
    time.sleep(3)
    before = [cpu_seconds(log), cpu_seconds(workers)]
    time.sleep(seconds)
    cores = [(cpu_seconds(pids) - was) / seconds for pids, was in zip((log, workers), before)]
    print("idle: log {:.3f} cores, workers {:.3f} cores".format(*cores), flush=True)


def measure_catching_up(workers):
    load = ["--rate", "1000000", "--seconds", str(SECONDS), "--attribution", "60s", "--grace", "10s", "--json"]
    load += "--linger-bids 50ms --linger-impressions 50ms --linger-clicks 2ms".split()
    bench = subprocess.Popen([TAGLINE, "bench", "billing", *load, *CLUSTER], stdout=subprocess.PIPE)
    for wait, what in ((STOP_AT, signal.SIGSTOP), (RESUME_AT - STOP_AT, signal.SIGCONT)):
        time.sleep(wait)
        for pid in workers:
            os.kill(pid, what)
    report = json.loads(bench.communicate()[0])
    last_slow = max(it["second"] for it in report["timeline"] if it["charges"]["p99_ms"] > 150)
    print(f"caught up {last_slow + 1 - RESUME_AT} s after resuming;", "right" if report["correct"] else "WRONG")


def main():
    with tempfile.TemporaryDirectory() as folder:
        shape = ["--port", str(PORT), "--shards", "3", "--workers", "8"]
        with subprocess.Popen([TAGLINE, "up", "--dir", folder, *shape], stdout=subprocess.PIPE) as up:
            try:
                next(line for line in up.stdout if line.startswith(b"ready"))
                tagline(*"job start billing --tasks 400 --input-retention 10s --param attribution=60s --param grace=10s".split())
                nodes = json.loads(tagline("status", "--json"))["nodes"]
                log, workers = ([it["pid"] for it in nodes if it["role"] == role] for role in ("log", "worker"))
                measure_idle(log, workers)
                measure_catching_up(workers)
            finally:
                up.terminate()


if __name__ == "__main__":
    main()
