#!/usr/bin/env python3
"""Times the control plane from outside, on an idle billing job. See journal/liveness.md.

    bench/control.py    400 tasks on 8 workers: kill and pause workers and the controller

Build first: cargo build --release. For a thousand workers, see `tagline bench crowd`.

Times end when `tagline status` shows the tasks running, so they include its polling and the
workers' next reports.
"""
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time

TAGLINE = os.environ.get("TAGLINE", "target/release/tagline")
PORT = int(os.environ.get("PORT", "23450"))
os.environ["TAGLINE_CLUSTER"] = ",".join(f"127.0.0.1:{PORT + i}" for i in range(3))


def tagline(line):
    return subprocess.run([TAGLINE, *line.split()], check=True, stdout=subprocess.PIPE).stdout


def status():
    return json.loads(tagline("status --json"))


@contextlib.contextmanager
def cluster(options):
    with tempfile.TemporaryDirectory(prefix="control-") as folder:
        line = f"up --dir {folder} --port {PORT} {options}".split()
        up = subprocess.Popen([TAGLINE, *line], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        try:
            with timed("up"):
                assert up.stdout.readline().startswith(b"ready")
            yield
        finally:
            up.terminate()
            up.wait()


@contextlib.contextmanager
def timed(what):
    start = time.monotonic()
    yield
    print(f"{what}: {(time.monotonic() - start) * 1000:.0f} ms", flush=True)


def cores(paths, seconds=5):
    """The cores that these /proc entries use, each, over some seconds."""
    def ticks(path):
        with open(f"/proc/{path}/stat") as stat:
            return sum(map(int, stat.read().rsplit(")")[1].split()[11:13]))
    before = [ticks(path) for path in paths]
    time.sleep(seconds)
    return [(ticks(path) - was) / seconds / os.sysconf("SC_CLK_TCK") for path, was in zip(paths, before)]


def report_cores(what):
    now = status()
    pid = next(node["pid"] for node in now["nodes"] if node["id"] == now["controller"])
    logs, workers = ({n["pid"] for n in now["nodes"] if n["up"] and n["role"] == r} for r in ("log", "worker"))
    own, whole, *rest = cores([f"{pid}/task/{pid}", pid, *logs, *workers])
    print(f"{what}: controller thread {own:.3f} cores, its node {whole:.3f}, "
          f"all log nodes {sum(rest[:len(logs)]):.3f}, all workers {sum(rest[len(logs):]):.3f}", flush=True)


def seats(now):
    return {task["name"]: (task["worker"], task["instance"]) for task in now["tasks"]}


def hit(what, victims, how, before):
    """Signals some workers, and waits until their tasks run again."""
    old = seats(before)
    lost = {name for name, (worker, _) in old.items() if worker in [it["id"] for it in victims]}
    with timed(f"{what}, {len(lost)} tasks running again"):
        for pid in {victim["pid"] for victim in victims}:
            os.kill(pid, how)
        while True:
            tasks = [task for task in status()["tasks"] if task["name"] in lost]
            if all(it["phase"] == "running" and it["instance"] > old[it["name"]][1] for it in tasks):
                break
    report_moved(old, lost)


def report_moved(old, expected=()):
    moved = [name for name, seat in seats(status()).items() if seat != old[name] and name not in expected]
    print(f"  other tasks moved: {len(moved)}", flush=True)


def takeover():
    with cluster("--workers 8 --racks 8 --shards 6"):
        report_cores("no job")
        with timed("job start"):
            tagline("job start billing --tasks 400 --standbys 1")
        time.sleep(3)
        report_cores("idle job")
        for turn in range(6):
            now = status()
            victim = [node for node in now["nodes"] if node["role"] == "worker"][turn]
            how = [signal.SIGKILL, signal.SIGSTOP][turn % 2]
            hit(f"worker {how.name}", [victim], how, now)
            if how == signal.SIGSTOP:
                os.kill(victim["pid"], signal.SIGCONT)
            time.sleep(5)
        for how, seconds in [(signal.SIGSTOP, 0.2), (signal.SIGSTOP, 0.5), (signal.SIGSTOP, 3), (signal.SIGKILL, 0)]:
            now = status()
            pid = next(node["pid"] for node in now["nodes"] if node["id"] == now["controller"])
            os.kill(pid, how)
            time.sleep(seconds)
            if how == signal.SIGSTOP:
                os.kill(pid, signal.SIGCONT)
            time.sleep(5)
            print(f"controller {how.name} for {seconds} s")
            report_moved(seats(now))
        now = status()
        for node in now["nodes"]:
            if node["role"] == "log":
                os.kill(node["pid"], signal.SIGKILL)
        time.sleep(5)
        print("all log nodes killed")
        report_moved(seats(now))
    for how in [signal.SIGKILL, signal.SIGSTOP] * 2:
        with cluster("--workers 8 --racks 8 --shards 6 --no-restart"):
            tagline("job start billing --tasks 400 --standbys 1")
            time.sleep(3)
            now = status()
            rack = next(node["rack"] for node in now["nodes"] if node["id"] == now["controller"])
            hit(f"the controller's rack, {how.name}", [n for n in now["nodes"] if n["rack"] == rack], how, now)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    takeover()
