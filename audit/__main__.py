"""Runs billing under hostile traffic and faults, and judges what the clients saw. Exits 0 only if all was right."""

import argparse
import contextlib
import os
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

from confluent_kafka.admin import AdminClient, NewTopic

from . import clocks, doctor, leaps, run
from .ailments import AILMENTS
from .ambushes import AMBUSHES, HASTES
from .blackouts import BLACKOUTS, CONTROL_NODE_OFF
from .changes import CHANGES, RESCALES
from .clean_stops import CLEAN_STOPS
from .clients import FETCHING, LOGIN, settings
from .clocks import CLOCK_FAULTS
from .cluster import PASSWORD, Cluster, Hang, LocalCluster
from .faults import CUTS, KINDS, Faults
from .halts import HALTS, EntrySpoiler
from .history import INPUTS, OUTPUTS, History
from .leaps import LEAPS
from .mechanisms import MECHANISMS, Mechanisms, count_merged_batches
from .neighbours import NEIGHBOURS
from .network import Network
from .past import live_through
from .mounts import MOUNTS
from .restores import UNDONE
from .sick import SICKNESSES
from .sieges import LASTING, SIEGES
from .starts import start_roughly, writing_outputs
from .tenants import TENANTS
from .twins import FROZEN_TWIN, TWINS, UNMOUNTED
from .uneven import UNEVEN
from .values import VALUE_FAULTS
from .workers import WORKER_FAULTS

FAULT_SETS = {"ambushes": AMBUSHES, "ailments": AILMENTS, "sieges": SIEGES, "clean_stops": CLEAN_STOPS, "clocks": CLOCK_FAULTS,
              "values": VALUE_FAULTS, "sicknesses": SICKNESSES, "twins": TWINS, "leaps": LEAPS, "lasting": LASTING,
              "blackouts": BLACKOUTS, "halts": HALTS}
BEYOND_ALL = ("fill_disk", "fail_reads", "kill_rack", *MOUNTS, *UNMOUNTED, *UNDONE, *HASTES, *WORKER_FAULTS, *CONTROL_NODE_OFF, *FROZEN_TWIN, *UNEVEN,
              *(fault for faults in FAULT_SETS.values() for fault in faults))
UNEVEN_WIDTHS = {"bids": 5, "impressions": 3, "clicks": 3, "budgets": 1, "charges": 4, "cutoffs": 1, "spend": 2, "unbilled": 4, "rejects": 1}


def some_of(everything, *extras):
    def names(text):
        sets = {"all": everything, "none": (), "tenants": TENANTS} | FAULT_SETS
        chosen = [name for word in text.split(",") for name in sets.get(word, [word])]
        if unknown := set(chosen) - {*everything, *extras}:
            raise argparse.ArgumentTypeError(f"there is no {unknown}")
        return chosen

    return names


def arguments():
    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    add = parser.add_argument
    add("--tagline", default="target/release/tagline", help="the program")
    add("--cluster", help="use this cluster, whose billing streams must be empty, and make no faults")
    add("--clock-error-ms", type=int, default=5, help="how far its clocks may be from this machine's")
    add("--log-nodes", type=int, default=3)
    add("--up", default="", help="more options for `tagline up`, as one string")
    add("--job", default="", help="options for `tagline job start billing`, as one string; `grace` is 10s unless it is given")
    add("--faults", type=some_of(KINDS + CUTS, *BEYOND_ALL), default="all",
        help=f"all, none, or some of {KINDS + CUTS} and, beyond all, {BEYOND_ALL}")
    add("--must-meet", type=some_of(MECHANISMS), default="none", help=f"fail unless these were seen at work: some of {MECHANISMS}")
    add("--crowd", type=int, default=0, metavar="N", help="so many more producers, each with small batches for the same partitions")
    add("--bids-apart", action="store_true", help="give bids producers of their own")
    add("--heavy", action="store_true", help="pad some events to between 25 and 800 KB")
    add("--beside", type=some_of(NEIGHBOURS, *TENANTS, "leavers"), default="none",
        help=f"other users: all, none, or some of {NEIGHBOURS} and, beyond all, leavers and the tenants {TENANTS}")
    add("--secure", action="store_true", help="with TLS, logins and intruders; with --cluster, TAGLINE_TLS must name a member's folder")
    add("--changes", type=some_of(CHANGES, *RESCALES, "add_adjustments"), default="none",
        help=f"made meanwhile: all, none, or some of {CHANGES} and, beyond all, add_adjustments and {RESCALES}")
    add("--topics-first", action="store_true", help="make topics of uneven widths, and start the job once clients use them")
    add("--rough-start", action="store_true", help="the same, with outputs written to as well, and faults during `job start`")
    add("--past", type=int, metavar="SECONDS", help="first let operators clash for so long under faults, and then clear up")
    add("--restored", action="store_true", help="first take a backup or a cold copy, go on under load, and run `tagline restore` on it")
    add("--rolled-back", action="store_true", help="first copy all nodes' folders, go on under load, and copy them back while the workers run")
    add("--read-through", action="store_true", help="with --restored, two consumers run through the restore, and one of them is paused")
    add("--no-rebootstrap", action="store_true", help="the consumers of the job's streams and of remade topics keep the nodes that they know")
    add("--lulls", action="store_true", help="let one side of the join fall silent now and then")
    add("--seconds", type=int, default=60, help="at least; a round of faults is always finished")
    add("--rate", type=int, default=3000, help="records a second")
    add("--speed", type=int, default=30, help="of event time; at 1 it is the real time, and some clocks are ahead")
    add("--cores", type=int, help="keep the clients and the cluster to so many")
    add("--seed", type=int, default=random.randrange(10**6))
    add("--doctor", action="store_true", help="then show that the judges catch each of a list of forgeries")
    add("--judge", type=Path, metavar="HISTORY", help="judge what a run of yours kept; with --cluster, after reading all again")
    add("--keep", type=Path, metavar="HISTORY", help="save the history here, whatever the verdict")
    options = parser.parse_args()
    if (options.rough_start or options.past or options.restored or options.rolled_back) and options.cluster:
        parser.error("--rough-start, --past, --restored and --rolled-back make faults, so they need a cluster of their own")
    return options


def log_in(cluster):
    cluster.add_user("auditor", "--admin", "*")
    LOGIN.update({"security.protocol": "SASL_SSL", "sasl.mechanism": "SCRAM-SHA-512", "sasl.username": "auditor", "sasl.password": PASSWORD,
                  "ssl.ca.location": f"{os.environ['TAGLINE_TLS']}/ca.pem"})


def prepare(cluster, options):
    """Returns an empty history, and what is to be done once traffic flows."""
    if options.secure:
        log_in(cluster)
    job = options.job if "grace=" in options.job else f"{options.job} --param grace=10s"
    times = {"attribution": 600_000, "lateness": 5000, "skew": 5000, "grace": 3_600_000}
    for name, number, unit in re.findall(r"(attribution|lateness|grace|skew)=(\d+)(ms|s|m|h)", job):
        times[name] = int(number) * {"ms": 1, "s": 1000, "m": 60_000, "h": 3_600_000}[unit]
    if options.speed == 1 and times["lateness"] > 20 * 60_000:
        sys.exit("in real time, no heartbeat can be far enough ahead to end a run with over 20m of lateness")
    partitioner = re.findall(r"partitioner=(\w+)", job)
    history = History({}, times["attribution"], times["lateness"], options.clock_error_ms, times["grace"], times["skew"], *partitioner)
    history.is_grace_auto = "grace=auto" in job
    if options.past:
        live_through(cluster, history, options.seed, options.past)
    words = ["job", "start", "billing", *shlex.split(job)]

    def start_job():
        answer = cluster.command(*words)
        if answer.returncode:
            raise Hang(f"job start: {answer.stderr}")
        print(answer.stdout.strip(), flush=True)
        history.widths.update(cluster.widths())

    def start_later():
        with writing_outputs(cluster.address, history) if options.rough_start else contextlib.nullcontext():
            time.sleep(3)
            if not options.rough_start:
                return start_job()
            start_roughly(cluster, Faults(cluster, history, options.seed), words + [f"--take-over={name}" for name in OUTPUTS])
            history.widths.update(cluster.widths())

    if not options.topics_first and not options.rough_start:
        start_job()
        return history, lambda: None
    history.widths.update(UNEVEN_WIDTHS)
    admin = AdminClient(settings(cluster.address))
    for made in admin.create_topics([NewTopic(*topic) for topic in UNEVEN_WIDTHS.items()]).values():
        made.result()
    return history, start_later


@contextlib.contextmanager
def noting_hangs(history):
    try:
        yield
    except Hang as hang:
        history.troubles.append(("progress", str(hang)))


def audit_given(options):
    cluster = Cluster(options.tagline, options.cluster)
    history, start_job = prepare(cluster, options)
    with noting_hangs(history):
        run.record(cluster, history, options, start_job, lambda: None)
        run.reread(cluster, history)
    return history


def audit_own(options, folder):
    network = Network() if set(options.faults) & {*CUTS, *FROZEN_TWIN, "outlast_cut", "outlast_one_link", "outlast_workers_link"} else None
    if halts_replicas := set(options.faults) & set(HALTS):
        if network or options.secure:
            sys.exit("entries are spoilt by other proxies than those that cut links, and only in plain text")
        network = EntrySpoiler(options.seed)
    shims = leaps if set(options.faults) & set(LEAPS) else clocks if set(options.faults) & set(CLOCK_FAULTS) else None
    environment = shims.environment(folder / "cluster", options.log_nodes) if shims else {}
    up = shlex.split(options.up) + ["--secure"] * options.secure
    cluster = LocalCluster(options.tagline, folder / "cluster", up, options.log_nodes, network, environment)
    try:
        if options.secure:
            os.environ["TAGLINE_TLS"] = str(cluster.folder / "tls" / "localhost")
        history, start_job = prepare(cluster, options)
        faults, mechanisms = Faults(cluster, history, options.seed), Mechanisms(cluster, history)
        with noting_hangs(history):
            run.record(cluster, history, options, start_job, lambda: faults.run(options.faults, time.time() + options.seconds),
                       faults.live_twice if options.restored or options.rolled_back else None)
            mechanisms.stop()
            (folder / "status.json").write_text(cluster.command("status", "--json").stdout)
            cluster.stop(signal.SIGKILL)  # so that the second reading comes from the disks
            cluster.start()
            run.reread(cluster, history)
    finally:
        cluster.stop(signal.SIGKILL)
    for log in cluster.folder.glob("*.log"):
        for panic in re.findall(r"panicked at.*\n.*", log.read_text(errors="replace")):
            history.troubles.append(("no crashes", f"{log.name}: {panic}"))
        for halt in re.findall(r".*this replica has stopped serving.*", log.read_text(errors="replace")):
            if not halts_replicas:
                history.troubles.append(("replicas agree", f"{log.name}: {halt}"))
    count_merged_batches(history)
    history.troubles += [("coverage", f"no {name} were seen at work") for name in options.must_meet if not history.met.get(name)]
    return history


def report(history):
    print("sent:", dict(Counter(send.error or send.outcome for send in history.sends)))
    if history.early:
        print("sent to outputs:", dict(Counter(send.error or send.outcome for send in history.early)))
    print("read:", {stream: len(history.rows(stream)) for stream in OUTPUTS})
    print(f"beside: {sum(map(bool, history.appends))} raw appends, {sum(saved for _, saved, _ in history.commits)} group commits,",
          f"{len(history.ends)} end offsets; changes: {dict(Counter(history.changes))}")
    print("seen at work:", history.met)
    print("stored again under a new epoch:", sum(len(rows) - len({r.send for r in rows}) for (s, _), rows in history.final.items() if s in INPUTS))
    counts = Counter()
    for promise, what in run.verdict(history):
        counts[promise] += 1
        if counts[promise] <= 3:
            print(f"BROKEN {promise}: {what:.1500}")
    print(f"broken: {dict(counts)}" if counts else "every promise was kept")
    return not counts


def main():
    options = arguments()
    if options.no_rebootstrap:
        FETCHING["metadata.recovery.strategy"] = "none"
    if options.cores:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    if options.judge:
        history = History.load(options.judge)
        if options.cluster:
            with noting_hangs(history):
                cluster = Cluster(options.tagline, options.cluster)
                if options.secure:
                    log_in(cluster)
                run.reread(cluster, history)
        return report(history) and (not options.doctor or doctor.all_caught(history))
    folder = Path(tempfile.mkdtemp(prefix="audit-"))
    print(f"seed {options.seed}; the evidence is in {folder}, and stays there if anything is wrong", flush=True)
    history = audit_given(options) if options.cluster else audit_own(options, folder)
    history.save(options.keep or folder / "history")
    right = report(history) and (not options.doctor or doctor.all_caught(history))
    if right:
        shutil.rmtree(folder)
    return right


sys.exit(0 if main() else 1)
