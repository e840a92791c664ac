"""Runs billing, SQL jobs, compacted topics, lookups and Postgres sinks under faults and an operator's commands. Exits 0 only if all was right."""

import argparse
import itertools
import multiprocessing
import os
import pickle
import random
import re
import shlex
import shutil
import signal
import tempfile
import time
from collections import Counter
from pathlib import Path

from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic

from ..clients import settings
from ..cluster import Hang, LocalCluster, wait_for
from ..faults import CUTS, Faults
from ..history import History
from ..network import Network
from ..probes import in_background
from .commands import DISRUPTIVE, OLD_FORMAT, ROUTINE, Operator
from .judge import FOLLOWED, Evidence, judge, values
from .readers import Bidder, Follower, read_all
from .sinks import TABLES, Sinks
from .traffic import ATTRIBUTION_MS, PATIENCE_S, SHOPS, Traffic

FAULTS = ("kill_worker", "zombies", "kill_leader", "pause_leader", "kill_controller", "pause_controller", "kill_all", "pause_all", "wipe", "roll_back",
          "forgetful_majority", "no_majority", "flurry", "stutter", "crash_postgres")
FAULTS_IN_A_ROUND = 5
GRACE = "grace=40s"  # Short enough for state to expire in a run, and far longer than any producer here is late.


class Marathon(Faults):
    def __init__(self, cluster: LocalCluster, sinks: Sinks, history: History, options: argparse.Namespace) -> None:
        super().__init__(cluster, history, options.seed)
        self.options, self.sinks = options, sinks
        self.traffic = Traffic(cluster.address, history, options.seed, options.rate)
        self.operator = Operator(cluster, self.traffic, sinks, options.seed)

    def crash_postgres(self) -> None:
        self.sinks.postgres.crash()
        self.cluster.faults_landed += 1
        self._linger(3)
        self.sinks.postgres.start()

    def _start_billing(self) -> None:
        cluster, is_released = self.cluster, self.cluster.program != self.options.tagline
        shape = ["--partitions", 4, "--tasks", 7, "--standbys", self.options.seed % 2, "--param", f"attribution={ATTRIBUTION_MS}ms"]
        cluster.insist("job", "start", "billing", *shape, *([] if is_released else ["--param", GRACE]))
        self.traffic.start()
        if is_released:
            time.sleep(10)
            cluster.stop(signal.SIGKILL)
            cluster.program = self.options.tagline
            cluster.start()
            cluster.insist("job", "upgrade", "billing", "--param", GRACE)

    def _start_the_rest(self) -> None:
        admin, eager = AdminClient(settings(self.cluster.address)), {"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0.1"}
        for made in admin.create_topics([NewTopic(name, 4, config=eager) for name in ("prices", "shops")]).values():
            made.result()
        with self.traffic.pause:
            for city, shop in itertools.product(("old", "new"), range(SHOPS)):
                self.traffic.send("shops", f"s{shop}", {"shop": f"s{shop}", "city": f"{city}{shop}"})
            self.traffic.flush()
        self.cluster.insist("sql", input=f"SET 'standbys' = '{self.options.seed % 2}';\n" + Path(__file__).with_name("jobs.sql").read_text())
        for table in TABLES:
            self.sinks.create(table, 2)
        self.traffic.is_mixed = True

    def _operate(self, kind: str) -> None:
        print(time.strftime("%T"), "  begins", kind, flush=True)
        outcome = getattr(self.operator, kind)()
        print(time.strftime("%T"), "  ends", kind, "" if outcome is None else outcome, flush=True)
        if outcome is None or outcome:
            self.history.changes.append(kind)

    def _disturb(self) -> None:
        faults, routine, disruptive = (itertools.cycle(self.random.sample(kinds, len(kinds)))
                                       for kinds in (self.options.faults, self.options.routine, self.options.disruptive))
        for _ in range(self.options.rounds):
            kinds = list(itertools.islice(faults, FAULTS_IN_A_ROUND))
            thread = in_background(self.history, lambda kinds=kinds: self.run(kinds, time.time() + 1))
            try:
                while thread.is_alive():
                    self._operate(next(routine))
            finally:
                thread.join()
            self.cluster.heal()
            for kind in itertools.islice(disruptive, 1):
                self._operate(kind)
                self.cluster.heal()

    def _settle(self, follower: Follower) -> None:
        def is_quiet() -> bool:
            rows = sum(map(len, follower.reading.values()))
            time.sleep(8)
            return rows == sum(map(len, follower.reading.values())) and not any(task["lag"] for task in self.cluster.status()["tasks"])

        wait_for("all jobs and sinks to catch up", is_quiet, PATIENCE_S)

    def record(self) -> Evidence:
        cluster = self.cluster
        self._start_billing()
        self._start_the_rest()
        follower = Follower(cluster.address, self.history, cluster.widths(), FOLLOWED)
        bidder = Bidder(cluster.address, follower)
        follower.start()
        bidder.start()
        self._disturb()
        self.traffic.finish(widths := cluster.widths())
        self._settle(follower)
        tables = {table: self.sinks.rows(table) for table in TABLES}
        cluster.stop(signal.SIGKILL)  # so that the second reading comes from the disks
        cluster.start()
        final = read_all(cluster.address, widths, widths)
        return Evidence(self.traffic.records, follower.reading, final, tables, list(bidder.lookups), self.operator.restores)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m audit.marathon", description=__doc__)
    add = parser.add_argument
    add("--tagline", default="target/release/tagline", help="the program")
    add("--released", help="the last release, which starts billing and is killed under load")
    add("--seed", type=int, default=random.randrange(10**6), help="an odd one gives every task a standby")
    add("--rounds", type=int, default=6, help=f"each has {FAULTS_IN_A_ROUND} faults beside routine commands, and then a disruptive command")
    add("--rate", type=int, default=300, help="impressions a second; there are about six times as many records")
    add("--log-nodes", type=int, default=3)
    add("--up", default="--shards 2 --workers 3 --worker-threads 2", help="more options for `tagline up`, as one string")
    add("--faults", nargs="+", default=FAULTS, help=f"those of `python -m audit` that need no option, and crash_postgres; by default {FAULTS}")
    add("--routine", nargs="+", default=ROUTINE, choices=ROUTINE)
    add("--disruptive", nargs="*", default=DISRUPTIVE, choices=DISRUPTIVE)
    return parser.parse_args()


def main() -> bool:
    options, history, folder = arguments(), History({}, ATTRIBUTION_MS, 0, 0), Path(tempfile.mkdtemp(prefix="marathon-"))
    print(f"seed {options.seed}; the evidence is in {folder}, and stays there if anything is wrong", flush=True)
    network, environment = Network() if set(options.faults) & set(CUTS) else None, OLD_FORMAT if "upgrade_cluster" in options.disruptive else {}
    cluster = LocalCluster(options.released or options.tagline, folder / "cluster", shlex.split(options.up), options.log_nodes, network, environment)
    sinks, evidence = None, None
    try:
        sinks = Sinks(cluster)
        evidence = Marathon(cluster, sinks, history, options).record()
    except Hang as hang:
        history.troubles.append(("progress", str(hang)))
        (folder / "status.json").write_text(cluster.command("status", "--json").stdout)
    finally:
        cluster.stop(signal.SIGKILL)
        if sinks:
            sinks.postgres.close()
        for proxy in multiprocessing.active_children():
            proxy.kill()
    findings = list(history.troubles)
    for log in cluster.folder.glob("*.log"):
        crashes = re.findall(r"panicked at.*\n.*|.*this replica has stopped serving.*", log.read_text(errors="replace"))
        findings += [("no crashes", f"{log.name}: {crash}") for crash in crashes]
    if evidence:
        (folder / "evidence").write_bytes(pickle.dumps(evidence))
        findings += judge(evidence)
        print(f"{len(evidence.records)} records, {len(values(evidence.final, 'charges'))} charges, {len(evidence.lookups)} lookups; {dict(Counter(history.changes))}")
    counts: Counter[str] = Counter()
    for promise, what in findings:
        counts[promise] += 1
        if counts[promise] <= 3:
            print(f"BROKEN {promise}: {what:.1500}")
    print(f"broken: {dict(counts)}" if counts else "every promise was kept", flush=True)
    if not counts:
        shutil.rmtree(folder)
    return not counts


os._exit(0 if main() else 1)  # The consumer's thread is still inside librdkafka.
