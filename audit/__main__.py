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

from . import clocks, doctor, restores, run
from .ailments import AILMENTS
from .ambushes import AMBUSHES, HASTES
from .changes import CHANGES
from .clean_stops import CLEAN_STOPS
from .clients import LOGIN, settings
from .clocks import CLOCK_FAULTS
from .cluster import PASSWORD, Cluster, Hang, LocalCluster
from .faults import CUTS, KINDS, Faults
from .history import INPUTS, OUTPUTS, History
from .mechanisms import MECHANISMS, Mechanisms, count_merged_batches
from .neighbours import NEIGHBOURS
from .network import Network
from .operators import OPERATOR_FAULTS, OPERATORS, NewWorkers
from .past import live_through
from .sick import SICKNESSES
from .sieges import SIEGES
from .starts import start_roughly, writing_outputs
from .values import VALUE_FAULTS
from .workers import WORKER_FAULTS

FAULT_SETS = {"ambushes": AMBUSHES, "ailments": AILMENTS, "sieges": SIEGES, "clean_stops": CLEAN_STOPS, "clocks": CLOCK_FAULTS,
              "values": VALUE_FAULTS, "sicknesses": SICKNESSES}
BEYOND_ALL = ("fill_disk", "fail_reads", "kill_rack", *HASTES, *WORKER_FAULTS, *OPERATOR_FAULTS, *(fault for faults in FAULT_SETS.values() for fault in faults))
UNEVEN_WIDTHS = {"bids": 5, "impressions": 3, "clicks": 3, "budgets": 1, "charges": 4, "cutoffs": 1, "spend": 2, "unbilled": 4, "rejects": 1}


def some_of(everything, *extras):
    def names(text):
        sets = {"all": everything, "none": ()} | FAULT_SETS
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
    add("--job", default="", help="options for `tagline job start billing`, as one string")
    add("--faults", type=some_of(KINDS + CUTS, *BEYOND_ALL), default="all",
        help=f"all, none, or some of {KINDS + CUTS} and, beyond all, {BEYOND_ALL}")
    add("--must-meet", type=some_of(MECHANISMS), default="none", help=f"fail unless these were seen at work: some of {MECHANISMS}")
    add("--crowd", type=int, default=0, metavar="N", help="so many more producers, each with small batches for the same partitions")
    add("--bids-apart", action="store_true", help="give bids producers of their own")
    add("--heavy", action="store_true", help="pad some events to between 25 and 800 KB")
    add("--beside", type=some_of(NEIGHBOURS), default="none", help=f"other users: all, none, or some of {NEIGHBOURS}")
    add("--secure", action="store_true", help="with TLS, logins and intruders; with --cluster, TAGLINE_TLS must name a member's folder")
    add("--changes", type=some_of(CHANGES), default="none", help=f"made meanwhile: all, none, or some of {CHANGES}")
    add("--operators", type=some_of(OPERATORS), default="none", help=f"at work meanwhile, and all at once: all, none, or some of {OPERATORS}")
    add("--restore-on", type=lambda text: list(map(int, text.split(","))), default=[], metavar="NODES,...",
        help="for each number, then restore a backup on so many nodes, send the input after its cut again, and go on there")
    add("--try-backups", type=int, default=0, metavar="N", help="first restore so many other backups, and only let the job finish what each has")
    add("--old-format", type=int, metavar="N", help="create the cluster in this format, for the fault raise_format")
    add("--old-build", metavar="PROGRAM", help="with --old-format, run this earlier release until then, and not the same program with a limit")
    add("--topics-first", action="store_true", help="make topics of uneven widths, and start the job once clients use them")
    add("--rough-start", action="store_true", help="the same, with outputs written to as well, and faults during `job start`")
    add("--past", type=int, metavar="SECONDS", help="first let operators clash for so long under faults, and then clear up")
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
    options.has_releases = "release" in options.operators
    if (options.rough_start or options.past) and options.cluster:
        parser.error("--rough-start and --past make faults, so they need a cluster of their own")
    if options.operators and (options.changes or options.cluster):
        parser.error("--operators goes with neither --changes nor --cluster")
    if (options.restore_on or options.try_backups) and "backup" not in options.operators:
        parser.error("--restore-on and --try-backups need --operators backup")
    return options


def log_in(cluster):
    cluster.add_user("auditor", "--admin", "*")
    LOGIN.update({"security.protocol": "SASL_SSL", "sasl.mechanism": "SCRAM-SHA-512", "sasl.username": "auditor", "sasl.password": PASSWORD,
                  "ssl.ca.location": f"{os.environ['TAGLINE_TLS']}/ca.pem"})


def prepare(cluster, options):
    """Returns an empty history, and what is to be done once traffic flows."""
    if options.secure:
        log_in(cluster)
    times = {"attribution": 600_000, "lateness": 5000}
    for name, number, unit in re.findall(r"(attribution|lateness)=(\d+)(ms|s|m|h)", options.job):
        times[name] = int(number) * {"ms": 1, "s": 1000, "m": 60_000, "h": 3_600_000}[unit]
    if options.speed == 1 and times["lateness"] > 20 * 60_000:
        sys.exit("in real time, no heartbeat can be far enough ahead to end a run with over 20m of lateness")
    history = History({}, times["attribution"], times["lateness"], options.clock_error_ms)
    if options.past:
        live_through(cluster, history, options.seed, options.past)
    words = ["job", "start", "billing", *shlex.split(options.job)]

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
            start_roughly(cluster, Faults(cluster, history, options.seed), words)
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
    """Yields the history of the first cluster, and then that of each which was restored from the one before."""
    up = shlex.split(options.up) + ["--secure"] * options.secure
    history, workload = live(options, folder / "cluster", up, options.log_nodes)
    yield history
    up = shlex.split(re.sub(r"--(shards|replicas) \d+", "", options.up))
    calm = argparse.Namespace(**vars(options) | {"faults": [], "operators": [], "beside": [], "must_meet": [], "seconds": 0})
    for backup in restores.hardest_first(history, options.seed)[1 : 1 + options.try_backups]:
        place = folder / "tried"
        yield live(calm, place, up, 3, restores.restore(options.tagline, history, backup, place, 3), restores.Ended(workload))[0]
        shutil.rmtree(place)
    for life, nodes in enumerate(options.restore_on, 1):
        backup, place = restores.hardest_first(history, options.seed)[0], folder / f"restored-{life}"
        resumed = restores.Resumed(workload, history, backup)
        history, _ = live(options, place, up, nodes, restores.restore(options.tagline, history, backup, place, nodes), resumed)
        yield history


def live(options, place, up, nodes, history=None, workload=None):
    """One cluster's run. One that was restored has a history already, and a job."""
    network = Network() if set(options.faults) & {*CUTS, "outlast_cut"} else None
    environment = clocks.environment(place, nodes) if set(options.faults) & set(CLOCK_FAULTS) else {}
    program = options.tagline
    if options.old_format and not history:
        program, environment["TAGLINE_MAX_FORMAT"] = options.old_build or program, str(options.old_format)
    cluster = LocalCluster(program, place, up, nodes, network, environment, roams="new_addresses" in options.faults)
    cluster.next_program = options.tagline
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(cluster.stop, signal.SIGKILL)
        if options.secure:
            os.environ["TAGLINE_TLS"] = str(cluster.folder / "tls" / "localhost")
        history, start_job = (history, lambda: None) if history else prepare(cluster, options)
        workload, seed = workload or run.new_workload(history, options), options.seed + len(history.sends)
        faults, mechanisms = Faults(cluster, history, seed), Mechanisms(cluster, history)
        if new_workers := options.has_releases and NewWorkers(cluster, history, seed):
            cleanup.callback(new_workers.close)

        def make_faults():
            faults.run(options.faults, time.time() + options.seconds)
            if new_workers:
                new_workers.is_calm = True

        with noting_hangs(history):
            run.record(cluster, history, options, start_job, make_faults, workload)
            mechanisms.stop()
            (place.parent / "status.json").write_text(cluster.command("status", "--json").stdout)
            cluster.stop(signal.SIGKILL)  # so that the second reading comes from the disks
            cluster.start()
            run.reread(cluster, history)
    restores.verify_all(options.tagline, history)
    for log in cluster.folder.glob("*.log"):
        for panic in re.findall(r"panicked at.*\n.*", log.read_text(errors="replace")):
            history.troubles.append(("no crashes", f"{log.name}: {panic}"))
        for halt in re.findall(r".*this replica has stopped serving.*", log.read_text(errors="replace")):
            history.troubles.append(("replicas agree", f"{log.name}: {halt}"))
    count_merged_batches(history)
    history.troubles += [("coverage", f"no {name} were seen at work") for name in options.must_meet if not history.met.get(name)]
    return history, workload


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
    for history in [audit_given(options)] if options.cluster else audit_own(options, folder):
        history.save(options.keep or folder / "history")
        if not report(history) or options.doctor and not doctor.all_caught(history):
            return False
    shutil.rmtree(folder)
    return True


sys.exit(0 if main() else 1)
