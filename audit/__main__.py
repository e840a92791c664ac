"""Runs billing under hostile traffic and faults, and judges what the clients saw. Exits 0 only if all was right."""

import argparse
import random
import re
import shlex
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from . import doctor, run
from .cluster import Cluster, Hang, LocalCluster
from .faults import KINDS, Faults
from .history import OUTPUTS, History


def arguments():
    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    add = parser.add_argument
    add("--tagline", default="target/release/tagline", help="the program")
    add("--cluster", help="use this cluster, whose billing streams must be empty, and make no faults")
    add("--clock-error-ms", type=int, default=5, help="how far its clocks may be from this machine's")
    add("--log-nodes", type=int, default=3)
    add("--up", default="", help="more options for `tagline up`, as one string")
    add("--job", default="", help="options for `tagline job start billing`, as one string")
    add("--faults", default=",".join(KINDS), help="any of the default ones and fill_disk, or none")
    add("--seconds", type=int, default=60, help="at least; a round of faults is always finished")
    add("--rate", type=int, default=3000, help="records a second")
    add("--speed", type=int, default=30, help="of event time; at 1 it is the real time, and some clocks are ahead")
    add("--seed", type=int, default=random.randrange(10**6))
    add("--doctor", action="store_true", help="then show that the judges catch each of a list of forgeries")
    add("--judge", type=Path, metavar="HISTORY", help="only judge the history that an earlier run of yours kept")
    return parser.parse_args()


def start_job(cluster, options):
    """Returns an empty history for it."""
    answer = cluster.command("job", "start", "billing", *shlex.split(options.job))
    if answer.returncode:
        raise Hang(f"job start: {answer.stderr}")
    print(answer.stdout.strip())
    times = {"attribution": 600_000, "lateness": 5000}
    for name, number, unit in re.findall(r"(attribution|lateness)=(\d+)(ms|s|m|h)", options.job):
        times[name] = int(number) * {"ms": 1, "s": 1000, "m": 60_000, "h": 3_600_000}[unit]
    if options.speed == 1 and times["lateness"] > 20 * 60_000:
        sys.exit("in real time, no heartbeat can be far enough ahead to end a run with over 20m of lateness")
    partitions = int(re.search(r"^clicks\s+(\d+)", cluster.command("stream", "list").stdout, re.MULTILINE)[1])
    return History(partitions, times["attribution"], times["lateness"], options.clock_error_ms)


def audit_given(options):
    cluster = Cluster(options.tagline, options.cluster)
    history = start_job(cluster, options)
    run.record(cluster, history, options, lambda: None)
    run.reread(cluster, history)
    return history


def audit_own(options, folder):
    cluster = LocalCluster(options.tagline, folder / "cluster", shlex.split(options.up), options.log_nodes)
    try:
        history = start_job(cluster, options)
        kinds = [kind for kind in options.faults.split(",") if kind != "none"]
        faults = Faults(cluster, history, options.seed)
        try:
            run.record(cluster, history, options, lambda: faults.run(kinds, time.time() + options.seconds))
            (folder / "status.json").write_text(cluster.command("status", "--json").stdout)
            cluster.stop(signal.SIGKILL)  # so that the second reading comes from the disks
            cluster.start()
            run.reread(cluster, history)
        except Hang as hang:
            history.troubles.append(("progress", str(hang)))
    finally:
        cluster.stop(signal.SIGKILL)
    for log in cluster.folder.glob("*.log"):
        for panic in re.findall(r"panicked at.*\n.*", log.read_text(errors="replace")):
            history.troubles.append(("no crashes", f"{log.name}: {panic}"))
    return history


def report(history):
    print("sent:", dict(Counter(send.error or send.outcome for send in history.sends)))
    print("read:", {stream: len(history.rows(stream)) for stream in OUTPUTS})
    print(f"beside: {sum(map(bool, history.appends))} raw appends, {sum(saved for _, saved, _ in history.commits)} group commits")
    counts = Counter()
    for promise, what in run.verdict(history):
        counts[promise] += 1
        if counts[promise] <= 3:
            print(f"BROKEN {promise}: {what:.1500}")
    print(f"broken: {dict(counts)}" if counts else "every promise was kept")
    return not counts


def main():
    options = arguments()
    if options.judge:
        history = History.load(options.judge)
        return report(history) and (not options.doctor or doctor.all_caught(history))
    folder = Path(tempfile.mkdtemp(prefix="audit-"))
    print(f"seed {options.seed}; the evidence is in {folder}, and stays there if anything is wrong", flush=True)
    history = audit_given(options) if options.cluster else audit_own(options, folder)
    history.save(folder / "history")
    right = report(history) and (not options.doctor or doctor.all_caught(history))
    if right:
        shutil.rmtree(folder)
    return right


sys.exit(0 if main() else 1)
