#!/usr/bin/env python3
"""Counts the TCP segments that an idle cluster sends, by who sends them to whom.

    bench/idle.py 48    48 nodes, shards and workers, with the billing job running and no input

It runs in a network namespace of its own, so nothing else is counted. Build first:
cargo build --release. See journal/idle-traffic.md.
"""
import collections
import json
import os
import re
import subprocess
import sys
import tempfile
import time

TAGLINE = os.environ.get("TAGLINE", "target/release/tagline")
PORT = 25000
SETTLE_SECONDS = int(os.environ.get("SETTLE_SECONDS", "25"))
COUNT_SECONDS = int(os.environ.get("COUNT_SECONDS", "60"))
os.environ["TAGLINE_CLUSTER"] = f"127.0.0.1:{PORT}"


def run(*words):
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def all_segments():
    with open("/proc/net/snmp") as file:
        names, values = (line.split() for line in file if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")])


def sockets():
    """For each end of each connection: its process, and its segments in all and with data."""
    found = {}
    for line in run("ss", "-tinpHO", "state", "established").splitlines():
        number = lambda name: int((re.findall(rf"\b{name}(\d+)", line) or [0])[0])
        ends = tuple(line.split()[2:4])
        found[ends] = (number("pid="), number("segs_out:"), number("data_segs_out:"))
    return found


def count():
    status = json.loads(run(TAGLINE, "status", "--json"))
    controller = next(shard["leader"] for shard in status["shards"] if shard["id"] == 0)
    role = lambda node: "controller" if node["id"] == controller else node["role"]
    roles = {node["pid"]: role(node) for node in status["nodes"]}
    time.sleep(SETTLE_SECONDS)
    before, total = sockets(), all_segments()
    time.sleep(COUNT_SECONDS)
    total, after = all_segments() - total, sockets()

    links, segments, with_data = (collections.Counter() for _ in range(3))
    for ends, (pid, sent, sent_data) in after.items():
        other = after.get(ends[::-1], [0])[0]
        kind = " and ".join(sorted(roles.get(end, "other") for end in (pid, other)))
        _, earlier, earlier_data = before.get(ends, (0, 0, 0))
        links[kind] += 0.5
        segments[kind] += sent - earlier
        with_data[kind] += sent_data - earlier_data
    print(f"{'between':24}{'connections':>12}{'segments/s':>12}{'with data':>12}")
    for kind in sorted(links):
        rates = (segments[kind] / COUNT_SECONDS, with_data[kind] / COUNT_SECONDS)
        print(f"{kind:24}{links[kind]:12.0f}{rates[0]:12.0f}{rates[1]:12.0f}")
    print(f"{'all':24}{sum(links.values()):12.0f}{total / COUNT_SECONDS:12.0f}")


def main(size, job_options):
    run("ip", "link", "set", "lo", "up")
    with tempfile.TemporaryDirectory(prefix="idle-") as folder:
        line = f"up --dir {folder} --port {PORT} --log-nodes {size} --shards {size} --workers {size}"
        up = subprocess.Popen(
            [TAGLINE, *line.split()], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )
        try:
            assert up.stdout.readline().startswith(b"ready")
            run(TAGLINE, "job", "start", "billing", *job_options)
            count()
        finally:
            up.terminate()
            up.wait()


if "IN_NAMESPACE" in os.environ:
    main(int(sys.argv[1]), sys.argv[2:])
else:
    os.execvpe("unshare", ["unshare", "-rn", *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
